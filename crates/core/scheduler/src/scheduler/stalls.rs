//! Jobs that cannot progress, and so must not keep others waiting.

use std::collections::{BTreeMap, BTreeSet};

use gridspan_catalog::{
    View,
    files::{NO_ROOM, WholeFiles},
    tuning::{ABSENCE, LONG_WAIT},
};
use gridspan_model::{JobId, Site, Time, job::Earlier};

use super::{job::ScheduledJob, share::Share, sites::Sites};

/// Whether a job is unable to progress, and since when.
#[derive(Default)]
pub struct Stall {
    /// A site that is out of touch, and holds chunks that are yet to be started.
    pub lost_source: Option<Site>,
    since: Option<Time>,
    pub is_lasting: bool,
    /// Since when no site has had a slot for it. Ranks count as the reason only if it has failed elsewhere.
    slotless_since: Option<Time>,
    has_lasting_lack_of_slots: bool,
    /// It has been parked before it had written anything, so it must reserve its room again.
    pub has_left_room: bool,
}

impl Stall {
    /// Whether it gives its room, and its place in its user's queue, to other jobs.
    pub fn is_parked(&self) -> bool {
        self.is_lasting || self.has_lasting_lack_of_slots
    }
}

/// The stalled readers that are to wait for their inputs anew, and so drop their files at the gateways. A
/// repair for which they wait may otherwise wait for that room for ever.
pub fn readers_in_the_way(
    now: Time,
    view: View,
    jobs: &BTreeMap<JobId, ScheduledJob>,
) -> Vec<JobId> {
    let stuck =
        || jobs.values().filter(|run| run.stall.since.is_some_and(|since| now - since > LONG_WAIT));
    let lacks_room = |run: &&ScheduledJob| {
        let mut obstacles =
            run.present().filter_map(|(_, share)| share.report.waiting_for.as_ref());
        obstacles.any(|why| why.contains(NO_ROOM))
    };
    let is_repair = |run: &&ScheduledJob| {
        run.work.chain.keeping.as_ref().is_some_and(|keeping| keeping.repair.is_some())
    };
    let owners =
        BTreeSet::from_iter(stuck().filter(is_repair).filter(lacks_room).map(|run| run.spec.owner));
    let is_in_the_way = |run: &&ScheduledJob| {
        let is_open = |earlier: &Earlier| {
            let entry = view
                .catalog
                .named(run.spec.owner, &earlier.job)
                .and_then(|job| view.catalog.job(job));
            entry.is_some_and(|entry| entry.ending.is_none())
        };
        owners.contains(&run.spec.owner)
            && WholeFiles::are_large(&run.work)
            && run.work.earlier().any(is_open)
    };
    stuck().filter(is_in_the_way).map(ScheduledJob::job).collect()
}

impl ScheduledJob {
    /// A job is stalled if it runs nothing because its input or its files cannot be had. One that
    /// only waits for its turn is not.
    pub(super) fn note_stall(&mut self, now: Time, site_cores: &BTreeMap<Site, u64>) {
        self.move_tasks_to_a_live_site(site_cores);
        let mut lost = self.sources.iter().filter(|source| !site_cores.contains_key(&source.site));
        let lost =
            lost.find(|source| !source.chunks.shared_with(&self.ledger.unstarted()).is_empty());
        let lost_source = lost.map(|source| source.site);
        let is_blocked = self.present().any(|(_, share)| share.report.waiting_for.is_some());
        let is_idle = self.present().all(|(_, share)| share.report.dispatched == 0);
        let is_stalled = is_idle && (lost_source.is_some() || is_blocked) && self.has_work_left();
        let since = is_stalled.then(|| self.stall.since.unwrap_or(now));
        let is_lasting = since.is_some_and(|since| now - since >= ABSENCE);
        self.stall = Stall { lost_source, since, is_lasting, ..self.stall };
    }

    /// Its nodes may have died, or be drained, or no policy may admit it. Ranks give their slots back by
    /// themselves, unless they wait for a job that lacks room.
    pub(super) fn note_lack_of_slots(
        &mut self,
        now: Time,
        view: View,
        sites: &Sites,
        do_ranks_lack_room: bool,
    ) {
        let needs = &self.work.needs;
        let is_closed = |(site, share): (Site, &Share)| {
            let is_lent = sites.has_ranks(site) && needs.allows_site(site) && !do_ranks_lack_room;
            share.has_reported && share.report.slots == 0 && !is_lent
        };
        let lacks_slots = self.is_admitted()
            && self.has_work_left()
            && self.present().all(|(_, share)| share.report.dispatched == 0)
            && (self.present().all(is_closed) || !sites.have_nodes_for(view, needs));
        let lacks_slots = lacks_slots || self.awaited_ranks().is_some();
        let since = lacks_slots.then(|| self.stall.slotless_since.unwrap_or(now));
        self.stall.slotless_since = since;
        self.stall.has_lasting_lack_of_slots = since.is_some_and(|since| now - since >= ABSENCE);
        self.stall.has_left_room |= self.stall.is_parked();
        // What it has written would stay, and might keep the job that it waits for from ending.
        self.stall.has_left_room &= self.ledger.kept().is_empty();
    }

    /// Whether it is using slots, or could if other jobs left it some.
    pub(super) fn can_use_slots(&self, view: View, sites: &Sites) -> bool {
        self.present().any(|(_, share)| share.report.dispatched > 0)
            || !self.stall.is_lasting
                && self.has_work_left()
                && !self.awaits_trials_only()
                && sites.have_nodes_for(view, &self.work.needs)
    }

    /// The plan wants a source for every chunk. For tasks with no input any site will do, and a site
    /// finds another holder of a held input by itself.
    fn move_tasks_to_a_live_site(&mut self, site_cores: &BTreeMap<Site, u64>) {
        let holder = self
            .sources
            .iter()
            .map(|source| source.site)
            .find(|site| site_cores.contains_key(site));
        if !self.work.survey.is_exported()
            && let Some(live) = holder.or(site_cores.keys().next().copied())
        {
            let lost = self.sources.iter_mut().filter(|it| !site_cores.contains_key(&it.site));
            lost.for_each(|source| source.site = live);
        }
    }
}
