//! What a rank's closes of matching files say of the step that it is at.
//!
//! A close that leaves the file as it was is a *look*. The rank may only have read the file, or may
//! have had nothing to write at that step. So ranks' checkpoints of one number are known to be of one
//! step only if their looks fell alike, or if they were taken at one *moment*: after the same
//! collective call of all ranks, and the same closes since.

/// One rank's closes in this incarnation.
#[derive(Clone, Copy, Default)]
pub struct Closes {
    /// A digest of where the looks fell. Zero if there was none.
    pub looks: u64,
    /// A digest of `calls`, and of the closes since the last of them.
    pub moment: u64,
    /// How many collective calls of all ranks came before the latest close.
    calls: u64,
    has_looked_since_call: bool,
    has_written_since_call: bool,
    has_written: bool,
}

impl Closes {
    /// Comes before a close. Returns whether the rank seems to have had a step with nothing to write,
    /// which takes a number. A wrong guess only parts the ranks' moments, so that they are skipped.
    pub fn follow_calls(&mut self, calls: u64) -> bool {
        if calls <= self.calls {
            return false;
        }
        let has_only_looked = self.has_looked_since_call && !self.has_written_since_call;
        let looks = if has_only_looked { digest(self.looks, !self.calls) } else { self.looks };
        let has_written = self.has_written;
        *self = Self { looks, moment: digest(0, calls), calls, has_written, ..Self::default() };
        // Before its first write, a rank is more likely to be reading its restart file.
        has_only_looked && has_written
    }

    /// `latest` is the number of the rank's latest checkpoint.
    pub fn look(&mut self, latest: u64) {
        self.looks = digest(self.looks, latest);
        self.moment = digest(self.moment, 0);
        self.has_looked_since_call = true;
    }

    pub fn write(&mut self) {
        self.moment = digest(self.moment, u64::MAX);
        self.has_written_since_call = true;
        self.has_written = true;
    }
}

fn digest(earlier: u64, next: u64) -> u64 {
    let hash = blake3::hash([earlier, next].map(u64::to_le_bytes).as_flattened());
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("32 bytes"))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use gridspan_protocol::gang::Contents;

    use super::*;

    /// The numbers of the checkpoints that may be saved. `l` is a look, `w` a write, and `|` a
    /// collective call.
    fn saved(ranks: [&str; 2]) -> Vec<u64> {
        let taken = ranks.map(|events| {
            let (mut closes, mut taken) = (Closes::default(), BTreeMap::new());
            let (mut calls, mut latest) = (0, 0);
            for event in events.chars() {
                if event == '|' {
                    calls += 1;
                    continue;
                }
                latest += u64::from(closes.follow_calls(calls));
                if event == 'l' {
                    closes.look(latest);
                    continue;
                }
                closes.write();
                latest += 1;
                let mut list = Contents::default();
                list.looks.insert(closes.looks);
                list.moments.insert(closes.moment);
                taken.insert(latest, list);
            }
            taken
        });
        let is_saved = |number: &u64| {
            let lists = Vec::from_iter(taken.iter().filter_map(|it| it.get(number)));
            lists.len() == 2 && !Contents::may_be_out_of_step(lists.into_iter())
        };
        taken[0].keys().copied().filter(is_saved).collect()
    }

    #[test]
    fn looks_of_different_ranks_do_not_cancel_out() {
        assert_eq!(saved(["lwwww", "wwlww"]), [0; 0]);
        assert_eq!(saved(["l|w|w|w", "|l|w|w"]), [0; 0]);
        assert_eq!(saved(["lw|w|w", "l|w|w"]), [0; 0]);
        assert_eq!(saved(["www|www|www", "www|lww|www"]), [1, 2, 3]);
    }

    #[test]
    fn a_collective_call_shows_that_ranks_are_in_step_again() {
        assert_eq!(saved(["ll|w|w|w", "l|w|w|w"]), [1, 2, 3]);
        assert_eq!(saved(["w|w|w|w", "w|l|w|w"]), [1, 3, 4]);
        assert_eq!(saved(["l|w|w|w|w", "|w|l|w|w"]), [1, 3, 4]);
        // HDF5, where only one rank's file is left from an earlier run.
        assert_eq!(saved(["lw|lw|lw", "w|lw|lw"]), [2, 3]);
    }

    #[test]
    fn ranks_that_write_in_turn_are_paired_only_while_their_looks_fall_alike() {
        assert_eq!(saved(["l|lw||lw||", "l||lw||lw|"]), [1, 2]);
        assert_eq!(saved(["w|l|w|w|", "|w|w|w|w"]), [1]);
    }
}
