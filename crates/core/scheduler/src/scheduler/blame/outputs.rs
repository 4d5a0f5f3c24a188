//! Who is to blame when a host's output differs from the reference.

use std::collections::{BTreeMap, BTreeSet};

use gridspan_model::Site;
use gridspan_protocol::message::Specimen;

use crate::tuning::is_far_sooner;

/// The name of a site or a host changes an output's length by less than this part of it.
const NAME_PART: u64 = 16;

/// The outputs that sites have given for the reference's chunk.
#[derive(Debug)]
pub struct Comparison {
    /// The site that gave the reference.
    pub witness: Site,
    pub original: Specimen,
    /// Those of doubted hosts, which differ from the original.
    pub dissents: BTreeMap<Site, Specimen>,
    /// The witness's is its second output. `None` where the kernel failed.
    pub answers: BTreeMap<Site, Option<Specimen>>,
}

/// What a [`Comparison`] shows.
#[derive(Clone, Debug, PartialEq)]
pub enum ReferenceVerdict {
    /// Nothing yet: these sites are to compute the chunk.
    Ask(BTreeSet<Site>),
    Upheld,
    /// The kernel's values are not repeatable. A right output has about this many, or more.
    Random {
        length: u64,
    },
    /// Most agree with what this site gave.
    Overturned(Site, Specimen),
    /// The outputs differ, and none has a majority.
    Undecidable,
}

impl Comparison {
    /// `able` are the sites that may yet answer. Silence counts for nobody.
    ///
    /// | the witness's repeat | the full outputs | verdict |
    /// | --- | --- | --- |
    /// | is yet to come | | ask |
    /// | differs, and is neither cut short nor a doubted host's message | | random |
    /// | otherwise | mostly agree with the original | upheld |
    /// | | mostly agree with another | overturned |
    /// | | are three or more and all differ, but most resemble the original | random: they depend on the site |
    /// | is the same, and far quicker | resemble the original, which was only held up | the same |
    /// | | have no majority otherwise | undecidable |
    ///
    /// Nothing in the outputs breaks a tie. The longer may end in an error message, and bytes that
    /// are close as one type of number may be far apart as the type that they have.
    pub fn verdict(&self, able: &BTreeSet<Site>) -> ReferenceVerdict {
        let has_spoken = |site: &Site| {
            self.answers.contains_key(site)
                || *site != self.witness && self.dissents.contains_key(site)
        };
        let awaited: BTreeSet<Site> = able.iter().copied().filter(|it| !has_spoken(it)).collect();
        if awaited.contains(&self.witness) {
            return ReferenceVerdict::Ask(awaited);
        }
        if let Some(length) = self.length_if_random() {
            return ReferenceVerdict::Random { length };
        }
        let votes = self.votes();
        let supporters = |output: &Specimen| {
            votes.iter().filter(|(_, it)| it.fingerprint.agrees_with(&output.fingerprint)).count()
        };
        let has_majority = |output: &Specimen| 2 * supporters(output) > votes.len() + awaited.len();
        match votes.iter().find(|(_, it)| has_majority(it)) {
            Some(_) if has_majority(&self.original) => ReferenceVerdict::Upheld,
            Some(&(site, output)) => ReferenceVerdict::Overturned(site, output.clone()),
            None if !awaited.is_empty() => ReferenceVerdict::Ask(awaited),
            None => {
                let all_differ = votes.len() > 2 && votes.iter().all(|(_, it)| supporters(it) == 1);
                match self.length_if_by_site().filter(|_| all_differ || self.was_held_up()) {
                    Some(length) => ReferenceVerdict::Random { length },
                    None => ReferenceVerdict::Undecidable,
                }
            }
        }
    }

    fn repeat(&self) -> Option<&Specimen> {
        self.answers.get(&self.witness)?.as_ref()
    }

    /// Whether the witness has given the original again, in a time that would have been doubted.
    fn was_held_up(&self) -> bool {
        self.repeat().is_some_and(|it| {
            it.fingerprint.agrees_with(&self.original.fingerprint)
                && is_far_sooner(it.took, self.original.took)
        })
    }

    /// The least length of a right output, if most resemble the original and the rest are shorter.
    /// Error messages also differ from site to site, and must not say what a right length is.
    fn length_if_by_site(&self) -> Option<u64> {
        let usual = self.original.fingerprint.length();
        let resembles = |output: &Specimen| {
            let length = output.fingerprint.length();
            let part = if is_far_sooner(output.took, self.original.took) { NAME_PART } else { 2 };
            length.abs_diff(usual) <= length.max(usual) / part
        };
        let outputs = self.votes().into_iter().map(|(_, output)| output);
        let (like, unlike): (Vec<_>, Vec<_>) = outputs.partition(|it| resembles(it));
        let least = like.iter().map(|it| it.fingerprint.length()).min()?;
        let are_shorter = unlike.iter().all(|it| it.fingerprint.length() < least);
        (like.len() > unlike.len() && are_shorter).then_some(least)
    }

    fn length_if_random(&self) -> Option<u64> {
        let repeat = self.repeat()?;
        let [first, second] = [&self.original, repeat].map(|it| it.fingerprint.length());
        let is_quick = is_far_sooner(repeat.took, self.original.took);
        let is_cut_short = repeat.fingerprint.is_empty() || is_quick && second < first;
        let differs = !repeat.fingerprint.agrees_with(&self.original.fingerprint);
        let length = first.min(second).saturating_sub(first.abs_diff(second));
        // An outage that has reached the witness too, and whose message is longer than a result.
        let is_same_message = |it: &Specimen| {
            it.fingerprint.agrees_with(&repeat.fingerprint)
                || it.fingerprint.length() == second && second / 2 > first
        };
        let is_message = is_quick && second > first && self.dissents.values().any(is_same_message);
        (differs && !is_cut_short && !is_message).then_some(length)
    }

    /// One full output for each site, and the dissent of a host at the witness's own.
    fn votes(&self) -> Vec<(Site, &Specimen)> {
        let is_other = |site| site != self.witness && !self.dissents.contains_key(&site);
        let answers = self.answers.iter().filter(|(site, _)| is_other(**site));
        let all = [(self.witness, &self.original)]
            .into_iter()
            .chain(self.dissents.iter().map(|(&site, it)| (site, it)))
            .chain(answers.filter_map(|(&site, answer)| Some((site, answer.as_ref()?))));
        all.filter(|(_, it)| !it.fingerprint.is_empty()).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use gridspan_model::Fingerprint;

    use super::*;
    use crate::scheduler::blame::{all_rows, site};

    #[derive(Clone, Copy, Debug, PartialEq)]
    enum Kernel {
        Writes(&'static str),
        Fails,
        Away,
    }

    fn specimen(text: &str) -> Specimen {
        let fingerprint = Fingerprint::of(None, text.as_bytes());
        Specimen { chunk: 0, took: Duration::from_secs(1), fingerprint, build: 0 }
    }

    /// Asks the sites as the table says, until it has a verdict. The witness is the first, which
    /// has written "right" once. The second has written "wrong".
    fn compare(kernels: &[Kernel]) -> ReferenceVerdict {
        let kernels: BTreeMap<_, _> = (0..).map(site).zip(kernels).collect();
        let able = kernels.iter().filter(|it| **it.1 != Kernel::Away).map(|it| *it.0).collect();
        let mut comparison = Comparison {
            witness: site(0),
            original: specimen("right"),
            dissents: [(site(1), specimen("wrong"))].into(),
            answers: BTreeMap::new(),
        };
        loop {
            let verdict = comparison.verdict(&able);
            let ReferenceVerdict::Ask(asked) = verdict else { return verdict };
            let &next = asked.last().expect("somebody is asked");
            let answer = match kernels[&next] {
                Kernel::Writes(text) => Some(specimen(text)),
                _ => None,
            };
            assert!(able.contains(&next) && comparison.answers.insert(next, answer).is_none());
        }
    }

    #[test]
    fn neither_a_like_beginning_nor_like_bytes_break_a_tie() {
        let verdict = |original: &[u8], dissent: &[u8], millis| {
            let of = |bytes| Specimen { fingerprint: Fingerprint::of(None, bytes), ..specimen("") };
            let dissent = Specimen { took: Duration::from_millis(millis), ..of(dissent) };
            let comparison = Comparison {
                witness: site(0),
                original: of(original),
                dissents: [(site(1), dissent)].into(),
                answers: [(site(0), Some(of(original)))].into(),
            };
            comparison.verdict(&BTreeSet::new())
        };
        let error = b"# shot 1\nerror: the licence server does not answer\n";
        for sound in [&b"# shot 1\nrow 1\n"[..], b"# shot 1\n"] {
            assert_eq!(verdict(error, sound, 5), ReferenceVerdict::Undecidable);
        }
        let [right, wrong] = [[7.5f32, 2.25], [0.0, 2.25]].map(|it| it.map(f32::to_le_bytes));
        let verdict = verdict(right.as_flattened(), wrong.as_flattened(), 900);
        assert_eq!(verdict, ReferenceVerdict::Undecidable);
    }

    fn at_once(text: &str) -> Specimen {
        Specimen { took: Duration::from_millis(1), ..specimen(text) }
    }

    /// The witness has written "shot 1 row a" in a second, and `repeat` when it was asked again.
    fn verdict_on(repeat: Specimen, others: &[Specimen]) -> ReferenceVerdict {
        let comparison = Comparison {
            witness: site(0),
            original: specimen("shot 1 row a"),
            dissents: (1..).map(site).zip(others.iter().cloned()).collect(),
            answers: [(site(0), Some(repeat))].into(),
        };
        comparison.verdict(&BTreeSet::new())
    }

    #[test]
    fn errors_that_name_their_sites_do_not_pass_for_outputs_that_do() {
        let verdict = |others: [Specimen; 2]| verdict_on(specimen("shot 1 row a"), &others);
        let by_site = ReferenceVerdict::Random { length: 4 };
        assert_eq!(verdict([at_once("shot 1 row b"), at_once("shot 1 row c")]), by_site);
        assert_eq!(verdict([specimen("shot 1 row b"), at_once("error c")]), by_site);
        for errors in [
            [at_once("error b"), at_once("error c")],
            [specimen("error-b"), specimen("error-c")],
            [specimen("shot 1 row b"), at_once("the licence server of c is down")],
        ] {
            assert_eq!(verdict(errors), ReferenceVerdict::Undecidable);
        }
    }

    #[test]
    fn a_quick_and_exact_repeat_leaves_the_vote_in_force() {
        let verdict = |others: &[Specimen]| verdict_on(at_once("shot 1 row a"), others);
        let error = at_once("the licence server is down");
        assert_eq!(verdict(&[error.clone(), specimen("shot 1 row a")]), ReferenceVerdict::Upheld);
        assert_eq!(verdict(&[error]), ReferenceVerdict::Undecidable);
        assert_eq!(verdict(&[at_once("shot 1 row b")]), ReferenceVerdict::Random { length: 4 });
    }

    #[test]
    fn a_long_error_that_the_witness_has_come_to_give_too_is_no_random_output() {
        let error = at_once("the licence server is down");
        assert_eq!(verdict_on(error.clone(), &[error]), ReferenceVerdict::Undecidable);
        let error =
            |site| at_once(&format!("the licence server of {site} does not answer, so try later"));
        assert_eq!(
            verdict_on(error("a"), &[error("b"), error("c")]),
            ReferenceVerdict::Undecidable
        );
    }

    #[test]
    fn every_comparison_among_up_to_five_sites_ends_in_a_sound_verdict() {
        use Kernel::*;
        let kinds = [Writes("right"), Writes("wrong"), Writes("other"), Writes(""), Fails, Away];
        for kernels in (2..=5).flat_map(|sites| all_rows(&kinds, sites)) {
            let votes = |kernel| {
                let others = kernels[2..].iter().filter(|&&it| it == kernel).count();
                others + usize::from(kinds[..2].contains(&kernel))
            };
            let wins = |kernel| 2 * votes(kernel) > kinds[..3].iter().map(|&it| votes(it)).sum();
            let is_random = kinds[1..3].contains(&kernels[0]);
            let all_differ = kinds[..3].iter().all(|&it| votes(it) == 1);
            let is_sound = match compare(&kernels) {
                ReferenceVerdict::Random { .. } => is_random || all_differ,
                _ if is_random => false,
                ReferenceVerdict::Upheld => wins(kinds[0]),
                ReferenceVerdict::Overturned(_, output) => {
                    ["wrong", "other"].iter().any(|it| output == specimen(it) && wins(Writes(it)))
                }
                ReferenceVerdict::Undecidable => !kinds[..3].iter().any(|&it| wins(it)),
                ReferenceVerdict::Ask(_) => false,
            };
            assert!(is_sound, "{kernels:?} gave {:?}", compare(&kernels));
        }
    }
}
