//! Whether a site whose outputs are doubted is to blame.

use std::collections::{BTreeMap, BTreeSet};

use gridspan_model::{Fingerprint, Site};
use gridspan_protocol::message::Specimen;

use crate::scheduler::cross_check::is_far_sooner;

/// The outputs that sites have given for one chunk.
#[derive(Debug)]
pub struct Comparison {
    /// The site that computed the chunk as part of its share.
    pub witness: Site,
    pub original: Specimen,
    /// The witness's is its second output. `None` where the kernel failed.
    pub answers: BTreeMap<Site, Option<Specimen>>,
}

/// What a [`Comparison`] shows about a site whose outputs are doubted.
#[derive(Clone, Debug, PartialEq)]
pub enum SiteVerdict {
    /// Nothing yet: these sites are to compute the chunk.
    Ask(BTreeSet<Site>),
    Right,
    /// It is right, and these others are odd.
    Outvotes(BTreeSet<Site>),
    Odd,
    /// An output that the verdict needs is not coming.
    Silent,
    /// The outputs differ, and none has a majority.
    Undecidable,
}

impl Comparison {
    /// `able` are the sites that may yet answer.
    ///
    /// | the site's output | the witness's repeat | most full outputs | verdict |
    /// | --- | --- | --- | --- |
    /// | none | | | silent |
    /// | empty | | | odd |
    /// | agrees | | | right |
    /// | differs | none | | silent |
    /// | differs | differs, or is far quicker | | right: the kernel or its time is random |
    /// | differs | agrees | agree with the site's | outvotes the rest |
    /// | differs | agrees | agree with another | odd |
    /// | differs | agrees | do not agree | undecidable |
    pub fn verdict(&self, site: Site, able: &BTreeSet<Site>) -> SiteVerdict {
        let awaited: BTreeSet<Site> =
            able.iter().copied().filter(|it| !self.answers.contains_key(it)).collect();
        let answer_of = |site| self.answers.get(&site).copied().flatten();
        let original = &self.original.fingerprint;
        let output = match answer_of(site) {
            None if awaited.contains(&site) => return SiteVerdict::Ask([site].into()),
            None => return SiteVerdict::Silent,
            Some(answer) if answer.fingerprint.is_empty() => return SiteVerdict::Odd,
            Some(answer) if answer.fingerprint.agrees_with(original) => return SiteVerdict::Right,
            Some(answer) => answer.fingerprint,
        };
        let is_random = |repeat: Specimen| {
            !repeat.fingerprint.agrees_with(original)
                || is_far_sooner(repeat.took, self.original.took)
        };
        let votes = self.votes();
        let supporters = |output| votes.values().filter(|it| it.agrees_with(output)).count();
        let has_majority = |output| 2 * supporters(output) > votes.len() + awaited.len();
        match answer_of(self.witness) {
            None if awaited.contains(&self.witness) => SiteVerdict::Ask(awaited),
            None => SiteVerdict::Silent,
            Some(repeat) if !repeat.fingerprint.is_empty() && is_random(repeat) => {
                SiteVerdict::Right
            }
            _ if has_majority(&output) => {
                let others = votes.iter().filter(|(_, it)| !it.agrees_with(&output));
                SiteVerdict::Outvotes(others.map(|(&site, _)| site).collect())
            }
            _ if votes.values().any(has_majority) => SiteVerdict::Odd,
            _ if awaited.is_empty() => SiteVerdict::Undecidable,
            _ => SiteVerdict::Ask(awaited),
        }
    }

    /// Each site's output, leaving out the empty ones.
    fn votes(&self) -> BTreeMap<Site, Fingerprint> {
        let answers = self.answers.iter().filter_map(|(&site, answer)| Some((site, (*answer)?)));
        let all =
            answers.chain([(self.witness, self.original)]).map(|(site, it)| (site, it.fingerprint));
        all.filter(|(_, output)| !output.is_empty()).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::scheduler::blame::{all_rows, site};

    #[derive(Clone, Copy, Debug, PartialEq)]
    enum Kernel {
        Writes(&'static str),
        Fails,
        Away,
    }

    /// Asks the sites as the table says, until it has a verdict on the second. The witness is the
    /// first, which has written "right" once.
    fn compare(kernels: &[Kernel]) -> SiteVerdict {
        let specimen = |text: &str| Specimen {
            chunk: 0,
            took: Duration::from_secs(1),
            fingerprint: Fingerprint::of(None, text.as_bytes()),
        };
        let kernels: BTreeMap<_, _> = (0..).map(site).zip(kernels).collect();
        let able = kernels.iter().filter(|it| **it.1 != Kernel::Away).map(|it| *it.0).collect();
        let mut comparison =
            Comparison { witness: site(0), original: specimen("right"), answers: BTreeMap::new() };
        loop {
            let verdict = comparison.verdict(site(1), &able);
            let SiteVerdict::Ask(asked) = verdict else { return verdict };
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
            let (repeat, doubted) = (kernels[0], kernels[1]);
            let votes = |kernel| {
                let others = kernels[1..].iter().filter(|&&it| it == kernel).count();
                others + usize::from(kernel == kinds[0])
            };
            let wins = |kernel| 2 * votes(kernel) > kinds[..3].iter().map(|&it| votes(it)).sum();
            let is_random = kinds[1..3].contains(&repeat);
            let is_full = kinds[..3].contains(&doubted);
            let is_sound = match compare(&kernels) {
                SiteVerdict::Right => doubted == kinds[0] || is_full && is_random,
                SiteVerdict::Outvotes(odd) => is_full && wins(doubted) && odd.contains(&site(0)),
                SiteVerdict::Odd => {
                    doubted == Writes("") || is_full && !is_random && !wins(doubted)
                }
                SiteVerdict::Silent => {
                    [repeat, doubted].iter().any(|it| matches!(it, Fails | Away))
                }
                SiteVerdict::Undecidable => !is_random && !kinds[..3].iter().any(|&it| wins(it)),
                SiteVerdict::Ask(_) => false,
            };
            assert!(is_sound, "{kernels:?} gave {:?}", compare(&kernels));
        }
    }
}
