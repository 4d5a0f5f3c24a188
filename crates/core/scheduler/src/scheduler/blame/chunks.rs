//! Whether a chunk that has failed is itself to blame.

use std::collections::BTreeMap;

use gridspan_catalog::tuning::MAX_FAILURES;
use gridspan_model::{Site, planted::Bug};

/// What has come of the chunk at one site.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Trial {
    Untried,
    /// It has run there for a long time, which its cost may yet explain.
    Late,
    /// It has run there for longer than any cost could explain.
    Hung,
    /// It has failed on so many nodes, which the site has yet to rule out as the cause.
    Undecided(u64),
    /// It has failed on so many nodes, and they are not the cause.
    Failed(u64),
}

/// What a site has shown with the job's other chunks.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Record {
    /// The kernel fails on all its nodes.
    Faulty,
    Unproven,
    /// It has finished some.
    Proven,
}

/// Whether a site could try the chunk.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Reach {
    Able,
    /// It has been able to run the job, and may come back.
    Away,
    Never,
}

/// One site's evidence about one chunk.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Testimony {
    pub trial: Trial,
    pub record: Record,
    pub reach: Reach,
}

/// What is to be done about the chunk.
#[derive(Clone, Debug, PartialEq)]
pub enum ChunkVerdict {
    /// The first of these sites that its caller prefers is to try it.
    TryAtOne(Vec<Site>),
    /// These sites have failed it, and have yet to say whether their nodes were to blame.
    Undecided(Vec<Site>),
    /// It has failed wherever it can be tried just now, but other nodes may come before the deadline.
    Wait,
    Condemn,
}

impl Testimony {
    /// On how many nodes the chunk has conclusively failed.
    fn nodes(self) -> u64 {
        if let Trial::Failed(nodes) = self.trial { nodes } else { 0 }
    }

    pub fn has_failed(self) -> bool {
        matches!(self.trial, Trial::Undecided(_) | Trial::Failed(_))
    }

    pub fn may_try(self) -> bool {
        self.reach == Reach::Able && matches!(self.trial, Trial::Untried | Trial::Late)
    }
}

/// The first row that applies gives the verdict. `expects_other_nodes` is whether the job may ever
/// have more than one node.
///
/// | the chunk has failed | and | verdict |
/// | --- | --- | --- |
/// | at two proven sites, on three nodes | | condemn |
/// | | a site can try it | try it there |
/// | | a site that can run it is undecided | let that one decide |
/// | | a site that cannot run it is undecided | wait |
/// | at two proven sites | | condemn |
/// | on one node | other nodes may come | wait |
/// | | a site that has not failed it hangs or is away | wait |
/// | everywhere else | | condemn |
pub fn judge_chunk(sites: &BTreeMap<Site, Testimony>, expects_other_nodes: bool) -> ChunkVerdict {
    let those = |holds: fn(Testimony) -> bool| -> Vec<Site> {
        sites.iter().filter(|(_, it)| holds(**it)).map(|(&site, _)| site).collect()
    };
    let nodes: u64 = sites.values().map(|it| it.nodes()).sum();
    let is_confirmed = those(|it| it.nodes() > 0 && it.record == Record::Proven).len() >= 2;
    let untried = those(Testimony::may_try);
    let deciding = those(|it| matches!(it.trial, Trial::Undecided(_)) && it.reach == Reach::Able);
    let undecided = those(|it| matches!(it.trial, Trial::Undecided(_)));
    let missed = those(|it| !it.has_failed() && it.reach != Reach::Never);
    match () {
        _ if is_confirmed && nodes >= MAX_FAILURES as u64 => ChunkVerdict::Condemn,
        _ if Bug::OneSiteCondemns.is_planted() => ChunkVerdict::Condemn,
        _ if !untried.is_empty() => ChunkVerdict::TryAtOne(untried),
        _ if !deciding.is_empty() || nodes == 0 => ChunkVerdict::Undecided(deciding),
        _ if !undecided.is_empty() => ChunkVerdict::Wait,
        _ if is_confirmed => ChunkVerdict::Condemn,
        _ if nodes == 1 && expects_other_nodes || !missed.is_empty() => ChunkVerdict::Wait,
        _ => ChunkVerdict::Condemn,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scheduler::blame::{all_rows, site};

    fn testimonies() -> Vec<Testimony> {
        use Reach::*;
        use Record::*;
        use Trial::*;
        let trials = [Untried, Late, Hung, Undecided(1), Failed(1), Failed(2)];
        let records =
            trials.into_iter().flat_map(|it| [Faulty, Unproven, Proven].map(|record| (it, record)));
        let all = records.flat_map(|(trial, record)| {
            [Able, Away, Never].map(|reach| Testimony { trial, record, reach })
        });
        all.collect()
    }

    /// Some 300,000 cases.
    #[test]
    fn among_up_to_three_sites_no_chunk_is_wrongly_condemned_and_none_is_left_with_nobody() {
        let testimonies = testimonies();
        let rows = (1..=3).flat_map(|sites| all_rows(&testimonies, sites));
        for (row, expects_other_nodes) in rows.flat_map(|row| [(row.clone(), false), (row, true)]) {
            let sites: BTreeMap<Site, Testimony> =
                (0..).map(site).zip(row.iter().copied()).collect();
            let failed = || row.iter().filter(|it| matches!(it.trial, Trial::Failed(_)));
            let at_two_proven = failed().filter(|it| it.record == Record::Proven).count() >= 2;
            let is_left = |it: &&Testimony| it.reach != Reach::Never && it.nodes() == 0;
            let is_everywhere = failed().count() > 0 && row.iter().filter(is_left).count() == 0;
            let is_on_one_node = failed().map(|it| it.nodes()).sum::<u64>() == 1;
            let verdict = judge_chunk(&sites, expects_other_nodes);
            let is_sound = match &verdict {
                ChunkVerdict::Condemn => {
                    at_two_proven || is_everywhere && !(is_on_one_node && expects_other_nodes)
                }
                ChunkVerdict::TryAtOne(able) => {
                    !able.is_empty() && able.iter().all(|it| sites[it].may_try())
                }
                // With nobody to decide it, no failure counts, and the chunk is like any other.
                ChunkVerdict::Undecided(deciding) => {
                    deciding.iter().all(|it| sites[it].reach == Reach::Able)
                        && (!deciding.is_empty() || failed().count() == 0)
                }
                // The wait ends in a condemnation, so it needs a failure, and nobody left to ask.
                ChunkVerdict::Wait => failed().count() > 0 && !row.iter().any(|it| it.may_try()),
            };
            assert!(is_sound, "{row:?} gave {verdict:?}");
        }
    }
}
