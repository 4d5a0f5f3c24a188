//! One pair of gateways' part in a link that several pairs use at once.

use gridspan_model::{Rate, Time};

/// What a link has carried beyond its cap is made up for in about this time.
const REPAYMENT_S: f64 = 0.5;

/// The other pairs of gateways on a link.
#[derive(Clone, Copy, Default)]
pub struct Siblings {
    /// What they are sending together.
    pub rate: Rate,
    pub count: usize,
}

impl Siblings {
    /// Each pair's part if all get the same. Whatever a link needs only once, such as its least window,
    /// is divided by this. Otherwise several pairs would overdrive a link that one pair does not.
    pub fn equal_part(&self) -> f64 {
        1.0 / (self.count + 1) as f64
    }
}

/// Its present part, and at least an equal one. So pairs that all have plenty to send end up alike.
pub fn part(own: Rate, siblings: Siblings, link: Rate) -> f64 {
    present_part(own, siblings.rate, link).max(siblings.equal_part())
}

/// What the pair has now, and half of what nobody uses. So one that is alone gets the whole link.
pub fn present_part(own: Rate, others: Rate, link: Rate) -> f64 {
    let [own, others, link] = [own, others, link].map(|rate| rate.bytes_per_second);
    let spare = (link - own - others).max(0.0) / 2.0;
    (own + spare) / (own + spare + others).max(1.0)
}

/// What all the pairs together have sent beyond a link's cap. Their parts can add up to more than
/// the whole, since each hears of the others late, and control frames and acknowledgements go
/// beside the bulk.
#[derive(Default)]
pub struct Overdraft {
    bytes: f64,
    /// When it was last updated, and all that this pair had sent by then.
    last: Option<(Time, u64)>,
}

impl Overdraft {
    /// What the pairs may divide among them now, so that the cap holds on average.
    pub fn left_of(&mut self, cap: Rate, now: Time, sent_bytes: u64, others: Rate) -> Rate {
        let [others, cap] = [others, cap].map(|rate| rate.bytes_per_second);
        let (then, before_bytes) =
            self.last.replace((now, sent_bytes)).unwrap_or((now, sent_bytes));
        let own_bytes = sent_bytes.saturating_sub(before_bytes) as f64;
        let beyond_bytes = own_bytes + (others - cap) * (now - then).as_secs_f64();
        self.bytes = (self.bytes + beyond_bytes).clamp(0.0, cap * REPAYMENT_S);
        Rate { bytes_per_second: cap - self.bytes / REPAYMENT_S }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn pairs_that_take_turns_keep_to_the_cap_together() {
        let (cap, tick) = (Rate { bytes_per_second: 1e6 }, Duration::from_millis(50));
        let mut overdrafts = [Overdraft::default(), Overdraft::default()];
        let (mut rates, mut bytes) = ([Rate::default(); 2], [0, 0]);
        for step in 0..400 {
            let heard = rates;
            for (pair, overdraft) in overdrafts.iter_mut().enumerate() {
                let siblings = Siblings { rate: heard[1 - pair], count: 1 };
                let left = overdraft.left_of(
                    cap,
                    Time::default() + tick * step,
                    bytes[pair],
                    siblings.rate,
                );
                // The second pair has something to send for two ticks in four.
                let wanted = f64::from(pair == 0 || step % 4 < 2);
                rates[pair] =
                    super::super::scaled(left, wanted * part(heard[pair], siblings, left));
                bytes[pair] += rates[pair].bytes_in(tick);
            }
        }
        assert!((17_000_000..20_200_000).contains(&(bytes[0] + bytes[1])), "{bytes:?}");
    }
}
