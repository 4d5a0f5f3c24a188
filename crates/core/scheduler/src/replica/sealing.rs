//! Holds back the seal of an MPI job's files until the replicas themselves say that they have them.
//!
//! The sites' word is not enough. Their confirmations may be minutes old by the time that the
//! slowest has stored its part, and since then a replica may have lost its disk or its vote.

use std::{collections::BTreeMap, time::Duration};

use gridspan_catalog::{
    Catalog, Command,
    copies::{
        are_at_two_sites,
        roll_call::{RollCalls, Standing, Subject},
    },
    tuning::{ABSENCE, LONG_WAIT},
};
use gridspan_model::{JobId, Rate, Time, planted::Bug};
use gridspan_protocol::gang::{FileSet, GangId, Step};

/// Files that the replicas copy more slowly than this, in megabits a second, are taken to be lost.
const LEAST_MBIT: f64 = 4.0;

/// The seals that the scheduler has asked for, and that are not yet proposed.
#[derive(Default)]
pub struct Seals(BTreeMap<GangId, Seal>);

struct Seal {
    file_set: FileSet,
    asked_at: Time,
    /// How long its files may take to be copied, and from when that counts.
    limit: Duration,
    copying_since: Time,
}

impl Seals {
    pub fn hold(
        &mut self,
        now: Time,
        catalog: &Catalog,
        roll_calls: &mut RollCalls,
        gang: GangId,
        file_set: FileSet,
    ) {
        let Some(entry) = catalog.job(gang.job) else { return };
        if self.0.get(&gang).is_none_or(|seal| seal.file_set != file_set) {
            let blobs = || entry.gang.drafted();
            let bytes = blobs().fold(0, |sum: u64, blob| sum.saturating_add(blob.bytes));
            let limit = LONG_WAIT.saturating_add(Rate::from_mbit(LEAST_MBIT).time_for(bytes));
            roll_calls.begin(now, Subject::Draft(gang), blobs().collect(), <_>::default());
            self.0.insert(gang, Seal { file_set, asked_at: now, limit, copying_since: now });
        }
    }

    /// The seals that may be proposed now, and the halts of jobs whose files are lost.
    pub fn release(&mut self, now: Time, catalog: &Catalog, calls: &RollCalls) -> Vec<Command> {
        let mut commands = Vec::new();
        self.0.retain(|&gang, seal| {
            let call = calls.get(Subject::Draft(gang));
            let Some(call) = call.filter(|_| is_drafted(catalog, gang, seal.file_set)) else {
                return false;
            };
            // No restart would help while the replicas wait for one at a second site.
            if !are_at_two_sites(calls.roll.voters.iter().copied()) {
                seal.copying_since = now;
            }
            let step = match call.standing() {
                Standing::Saved => Step::Seal(seal.file_set),
                _ if Bug::CheckpointSealedEarly.is_planted() => Step::Seal(seal.file_set),
                Standing::Short | Standing::Unseen if now - seal.copying_since <= seal.limit => {
                    return true;
                }
                _ => Step::Halt("replicas lost files that were being saved".into()),
            };
            commands.push(Command::Gang(gang, step));
            false
        });
        commands
    }

    pub fn holds(&self, gang: GangId) -> bool {
        self.0.contains_key(&gang)
    }

    /// Whether the job has waited for long enough that its user should be told why.
    pub fn delays(&self, now: Time, job: JobId) -> bool {
        self.0.iter().any(|(gang, seal)| gang.job == job && now - seal.asked_at > ABSENCE)
    }
}

fn is_drafted(catalog: &Catalog, gang: GangId, file_set: FileSet) -> bool {
    catalog.job(gang.job).is_some_and(|entry| {
        entry.gang.live().is_some_and(|(live, _)| live == gang.incarnation)
            && entry.gang.draft.as_ref().is_some_and(|(drafted, _)| *drafted == file_set)
    })
}
