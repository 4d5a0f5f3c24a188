//! One site's share of one job, and how a chunk is handed from one share to another.

use std::{collections::BTreeMap, time::Duration};

use gridspan_model::{ChunkSet, Site, Time, cost::Pace};
use gridspan_planner::ChunkQueue;
use gridspan_protocol::message::{Clearance, JobReport, Outputs};

use super::cross_check::Standing;

/// One site's part in one job: its chunks and its latest report.
#[derive(Default)]
pub struct Share {
    pub chunks: ChunkSet,
    /// The part of `chunks` that directives give the site. It leaves out the chunks that are moving
    /// here, until their old site has given them up.
    pub directed: ChunkSet,
    /// What the site may believe its share to be: that in its last report, and in all directives
    /// since.
    pub claimed: ChunkSet,
    /// What it has started after another site had.
    pub backups: ChunkSet,
    /// Its chunks at the last plan, in order.
    pub queue: ChunkQueue,
    /// The site's latest report; until its first, a guess.
    pub report: JobReport,
    pub reported_at: Time,
    pub has_reported: bool,
    pub present: bool,
    /// The chunks credited to the site.
    pub computed: ChunkSet,
    /// How long one chunk's partial takes from the site to the reducers.
    pub saving_time: Duration,
    pub saving_interval: Duration,
    pub least_early_chunks: u64,
    /// Its pace at each of the plans, thinned.
    pub paces: Vec<Pace>,
    /// As last reported, by this leader or an earlier one.
    pub outputs: Option<Outputs>,
    /// When it was first given chunks that it could compute.
    pub first_chunks_at: Option<Time>,
    pub standing: Standing,
    pub clearance: Clearance,
    /// Its work may have been combined with other sites'.
    pub is_released: bool,
}

impl Share {
    pub fn waiting(&self) -> ChunkSet {
        self.chunks.clone().without(&self.report.started)
    }

    /// How many chunks its nodes are running or have queued. An absent site's count as lost.
    pub fn dispatched(&self) -> u64 {
        if self.present { self.report.dispatched } else { 0 }
    }

    /// Leaves the site what it has started, and no nodes for the plan to count on.
    pub fn drain(&mut self) {
        self.chunks = self.chunks.shared_with(&self.report.started);
        (self.report.slots, self.report.idle_slots, self.report.dispatched) = (0, 0, 0);
    }

    /// Takes up what a new report says of the site's outputs. Work that it is to discard is struck
    /// from the report.
    pub fn note_outputs(&mut self, report: &mut JobReport) {
        self.is_released |= report.is_released;
        let has_discarded = report.outputs.is_none() && report.computed.is_empty();
        if self.standing == Standing::Unproven && (has_discarded || self.is_released) {
            self.standing = Standing::Unchecked;
        }
        match self.standing {
            Standing::Unproven | Standing::Odd(_) => strike_work(report),
            _ => self.outputs = report.outputs.or(self.outputs),
        }
    }

    /// Forgets the site's work, and how fast it seemed.
    pub fn drop_work(&mut self) {
        (self.outputs, self.computed, self.chunks, self.paces) = Default::default();
        strike_work(&mut self.report);
    }

    /// The chunks that have been taken from the site, but that it may still start because it has
    /// not yet been told.
    pub fn leaving(&self) -> ChunkSet {
        self.claimed.clone().without(&self.chunks).without(&self.report.started)
    }

    pub fn remove(&mut self, chunks: &ChunkSet) {
        self.chunks = std::mem::take(&mut self.chunks).without(chunks);
    }
}

fn strike_work(report: &mut JobReport) {
    (report.started, report.computed, report.pace) = Default::default();
    (report.slots, report.idle_slots, report.dispatched) = (0, 0, 0);
}

/// A chunk that moves is given to its new site only once the old one has reported giving it up.
/// Otherwise both may start it.
pub fn direct(shares: &mut BTreeMap<Site, Share>) {
    let present = shares.values().filter(|share| share.present);
    let leaving = present.fold(ChunkSet::default(), |all, share| all.with(&share.leaving()));
    for share in shares.values_mut() {
        share.directed = share.chunks.clone().without(&leaving.clone().without(&share.claimed));
        share.claimed.extend(share.directed.ranges());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_chunk_reaches_its_new_site_only_once_the_old_one_has_given_it_up() {
        let [old, new] = ["old", "new"].map(|name| name.parse::<Site>().unwrap());
        let share = |chunks: ChunkSet| Share { chunks, present: true, ..Share::default() };
        let mut shares =
            BTreeMap::from([(old, share((0..10).into())), (new, share((10..12).into()))]);
        direct(&mut shares);
        // The old site has not even reported on its share yet.
        shares.get_mut(&old).unwrap().remove(&(5..10).into());
        shares.get_mut(&new).unwrap().chunks.insert(5..10);
        let mut directed = |change: fn(&mut Share)| {
            change(shares.get_mut(&old).unwrap());
            direct(&mut shares);
            [old, new].map(|site| shares[&site].directed.clone())
        };
        assert_eq!(directed(|_| ()), [(0..5).into(), (10..12).into()]);
        assert_eq!(directed(|old| old.claimed = (0..8).into())[1], (8..12).into());
        assert_eq!(directed(|old| old.present = false)[1], (5..12).into());
    }
}
