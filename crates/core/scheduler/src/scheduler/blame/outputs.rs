//! Who is to blame when a host's output differs from the reference.

use std::collections::{BTreeMap, BTreeSet};

use gridspan_model::Site;
use gridspan_protocol::message::Specimen;

use crate::tuning::is_far_sooner;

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
    /// | differs, or is far quicker, without being cut short | | random, in its values or its time |
    /// | otherwise | mostly agree with the original | upheld |
    /// | | mostly agree with another | overturned |
    /// | | are three or more, and all differ | random: they depend on the site |
    /// | | have no majority | undecidable |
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
            None if votes.len() > 2 && votes.iter().all(|(_, it)| supporters(it) == 1) => {
                let mut lengths = Vec::from_iter(votes.iter().map(|it| it.1.fingerprint.length()));
                lengths.sort_unstable();
                ReferenceVerdict::Random { length: lengths[lengths.len() / 2] }
            }
            None => ReferenceVerdict::Undecidable,
        }
    }

    fn length_if_random(&self) -> Option<u64> {
        let repeat = self.answers.get(&self.witness)?.as_ref()?;
        let [first, second] = [&self.original, repeat].map(|it| it.fingerprint.length());
        let is_quick = is_far_sooner(repeat.took, self.original.took);
        let is_cut_short = repeat.fingerprint.is_empty() || is_quick && second < first;
        let differs = !repeat.fingerprint.agrees_with(&self.original.fingerprint);
        let length = first.min(second).saturating_sub(first.abs_diff(second));
        ((differs || is_quick) && !is_cut_short).then_some(length)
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
