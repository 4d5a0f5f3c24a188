//! Brings the finished work of a job that has failed or was cancelled on to the replicas.
//!
//! It only saves time: whatever does not arrive is computed again if the job is resumed.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use gridspan_catalog::{
    Catalog, Command, View,
    homes::Homes,
    tuning::{ABSENCE, SALVAGE_TIMEOUT, SLOW_ROUND},
};
use gridspan_model::{ChunkSet, JobId, Peer, Site, Time, job::JobSpec};
use gridspan_protocol::message::{JobDirective, JobReport, Leadership};
use gridspan_reduce::reducer::{Inventory, Reducer};

use super::{inheritance::Inherited, reducers};

/// Time for a site's leader to be missed, and for the next to hear what its nodes hold.
const CHANGE_OF_LEADER: Duration = ABSENCE.saturating_mul(3);

/// The jobs that are being salvaged.
#[derive(Default)]
pub struct Salvages(BTreeMap<JobId, Salvage>);

struct Salvage {
    began: Time,
    at_sites: BTreeMap<Site, Holding>,
    /// The sites with chunks that were shown as computed and not saved. These are awaited through
    /// a change of leader, and the new one is told of the job.
    awaited: BTreeSet<Site>,
    saved: ChunkSet,
    /// What some replica has. A second upload of that would only compete with its copies.
    delivered: ChunkSet,
    /// The most chunks that the replicas have held between them, and since when.
    most_held: (u64, Time),
    next_proposal: Time,
    /// The replicas may still be reading what the job took over.
    inherited: Inherited,
}

/// What a site's nodes hold or are still computing, by its leader's latest report.
struct Holding {
    chunks: ChunkSet,
    leader: Peer,
    reported_at: Time,
    /// A new leader's first report on a job may come before its nodes' inventories.
    is_first: bool,
}

impl Salvages {
    pub fn handle_report(&mut self, now: Time, leader: Peer, reports: &BTreeMap<JobId, JobReport>) {
        for (job, salvage) in &mut self.0 {
            let is_awaited = salvage.awaited.contains(&leader.site);
            let started = reports.get(job).map(|report| report.started.clone());
            let Some(chunks) = started.or((!is_awaited).then(ChunkSet::default)) else { continue };
            let earlier = salvage.at_sites.get(&leader.site);
            let is_first = is_awaited && earlier.is_none_or(|earlier| earlier.leader != leader);
            salvage
                .at_sites
                .insert(leader.site, Holding { chunks, leader, reported_at: now, is_first });
        }
    }

    /// Returns the entries that end salvages. `needed` are the replicas that should have
    /// everything.
    pub fn advance(
        &mut self,
        now: Time,
        view: View,
        reducer: &Reducer,
        needed: &[Peer],
    ) -> Vec<Command> {
        let mut earlier = std::mem::take(&mut self.0);
        let mut commands = Vec::new();
        for job in view.catalog.salvaging_jobs() {
            let mut salvage =
                earlier.remove(&job).unwrap_or_else(|| Salvage::new(now, view.catalog, job));
            let inventories = reducer.inventories(now, view, job);
            let anywhere;
            (anywhere, salvage.saved) = reducers::coverage(&inventories);
            salvage.delivered = anywhere.clone();
            let held = inventories.iter().map(|(_, inventory)| inventory.chunks.count()).sum();
            if held > salvage.most_held.0 {
                salvage.most_held = (held, now);
            }
            salvage.inherited.gives_up(now, &anywhere);
            let is_whole = !salvage.inherited.is_awaited()
                && have_all(needed, &inventories, &anywhere)
                && salvage.has_emptied_sites(now, view);
            if (is_whole || now - salvage.most_held.1 > SALVAGE_TIMEOUT)
                && now >= salvage.next_proposal
            {
                salvage.next_proposal = now + SLOW_ROUND;
                commands.push(Command::Salvaged { job, chunks: anywhere.count() });
            }
            self.0.insert(job, salvage);
        }
        commands
    }

    /// `describe` gives a job's description, if the site's leader lacks it.
    pub fn directives(
        &self,
        site: Site,
        mut describe: impl FnMut(JobId) -> Option<Arc<JobSpec>>,
    ) -> impl Iterator<Item = JobDirective> {
        self.0.iter().map(move |(&job, salvage)| JobDirective {
            job,
            spec: salvage.awaited.contains(&site).then(|| describe(job)).flatten(),
            is_stopped: true,
            share: Some(ChunkSet::default()),
            saved: salvage.saved.clone(),
            delivered: salvage.delivered.clone(),
            ..JobDirective::default()
        })
    }
}

/// Whether the `needed` replicas have these chunks. One without room would be awaited in vain.
fn have_all(needed: &[Peer], inventories: &[(Peer, &Inventory)], chunks: &ChunkSet) -> bool {
    let is_done = |it: &Inventory| it.chunks == *chunks || it.holding.disk_trouble.is_some();
    needed.iter().all(|&peer| inventories.iter().any(|it| it.0 == peer && is_done(it.1)))
}

impl Salvage {
    fn new(now: Time, catalog: &Catalog, job: JobId) -> Self {
        let ending = catalog.job(job).and_then(|entry| entry.ending.as_ref());
        let sites = ending.iter().flat_map(|ending| &ending.job_record.progress.sites);
        // A partial that has a home counts as saved, and its second copy is still on its node.
        let work = catalog.job(job).and_then(|entry| entry.divisible());
        let has_homes = work.is_some_and(|work| Homes::of(work).are_used());
        let holders = sites.filter(|site| site.unsaved > 0 || has_homes && site.chunks > 0);
        let awaited = holders.map(|site| site.site).collect();
        let (at_sites, saved, delivered) = Default::default();
        Self {
            began: now,
            at_sites,
            awaited,
            saved,
            delivered,
            most_held: (0, now),
            next_proposal: now,
            inherited: catalog.job(job).map(|entry| Inherited::new(now, entry)).unwrap_or_default(),
        }
    }

    fn has_emptied_sites(&self, now: Time, view: View) -> bool {
        view.catalog.leaderships().all(|Leadership { gateway, .. }| {
            let is_awaited = self.awaited.contains(&gateway.site);
            let longest_silence = if is_awaited { CHANGE_OF_LEADER } else { ABSENCE };
            match self.at_sites.get(&gateway.site) {
                Some(holding) => {
                    now - holding.reported_at > longest_silence
                        || !holding.is_first
                            && holding.chunks.clone().without(&self.saved).is_empty()
                }
                None => {
                    now - self.began > longest_silence
                        || !is_awaited && !view.network.reachable.contains(&gateway)
                }
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use gridspan_catalog::{Ending, examples};
    use gridspan_model::{
        job::{Cell, Input, Operator, Output, Run, SiteFile, Survey},
        status::{JobRecord, Outcome, SiteProgress},
    };

    use super::*;

    /// Its first report after a cancel may lack the job, as a new leader's does.
    #[test]
    fn a_site_whose_saved_chunks_have_their_second_copies_on_its_nodes_is_awaited() {
        let leader = examples::peer("a", gridspan_model::Role::Gateway, "g");
        let is_taken_for_empty = |cells| {
            let spec = examples::spec("night", |work| {
                let file =
                    SiteFile { site: leader.site, path: "/in".into(), bytes: 1 << 30, stamp: 0 };
                let runs = vec![Run { bytes: 1 << 27, repeat: 8 }];
                work.survey = Survey::of(&[Input { file, header_bytes: 0, runs }]);
                work.output = Output::Cells {
                    operator: Operator::Sum,
                    cell: Cell::F32,
                    cells,
                    windows: true,
                };
            });
            let mut catalog = Catalog::default();
            let job = catalog.next_job();
            catalog.apply(Command::Submit(spec));
            let mut job_record = JobRecord::default();
            job_record.progress.sites.push(SiteProgress {
                site: leader.site,
                slots: 1,
                busy_slots: 0,
                chunks: 3,
                unsaved: 0,
                planned: 8,
                set_aside: None,
                chunk_s: None,
                started_s: None,
                finished_s: None,
                forecast_s: None,
            });
            let ending = Ending { outcome: Outcome::Cancelled, job_record: Arc::new(job_record) };
            catalog.apply(Command::End { job, ending });
            let now = Time::default();
            let mut salvages = Salvages([(job, Salvage::new(now, &catalog, job))].into());
            salvages.handle_report(now, leader, &BTreeMap::new());
            salvages.0[&job].at_sites.contains_key(&leader.site)
        };
        assert!(!is_taken_for_empty(10_000_000));
        assert!(is_taken_for_empty(10), "a small result's partials have no homes");
    }

    #[test]
    fn a_replica_without_room_is_not_awaited() {
        let peers = ["a", "b"].map(|it| Peer {
            site: it.parse().unwrap(),
            role: gridspan_model::Role::Replica,
            name: "r0".parse().unwrap(),
        });
        let chunks = ChunkSet::from(0..2);
        let whole = Inventory { chunks: chunks.clone(), holding: <_>::default() };
        let mut empty = Inventory { chunks: ChunkSet::default(), holding: <_>::default() };
        assert!(!have_all(&peers, &[(peers[0], &whole), (peers[1], &empty)], &chunks));
        empty.holding.disk_trouble = Some("no room".into());
        assert!(have_all(&peers, &[(peers[0], &whole), (peers[1], &empty)], &chunks));
    }
}
