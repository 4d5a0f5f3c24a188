//! A replica's disk, and the ways in which it lies.

use std::{collections::BTreeMap, time::Duration};

use gridspan_model::{JobId, PartialId, Peer, job::Blob};
use gridspan_scheduler::replica::Durable;
use rand::Rng;

use super::stores::StoreDisks;
use crate::job::Partial;

/// As the daemon's: a partial is synced only once it has lasted this long.
const PARTIALS_SYNCED_AFTER: Duration = Duration::from_secs(10);

/// The contents of a replica's disk.
#[derive(Clone, Default)]
pub struct Disk {
    /// Grows when the replica loses its identity, and again when it has been given another.
    pub era: u32,
    /// Only what is synced.
    pub log: Option<Durable>,
    /// Likewise.
    pub blob_store: BTreeMap<Blob, Partial>,
    /// Each with the time when it was written.
    pub partials: BTreeMap<(JobId, PartialId), (Duration, Partial)>,
    /// Which of those partials, and which pieces of those blobs, lie on store hosts.
    pub(super) stores: StoreDisks,
}

impl Disk {
    pub fn founded(me: Peer, founders: Vec<Peer>) -> Self {
        Self { log: Durable::found(me, founders), ..Self::default() }
    }

    pub fn has_sound(&self, blob: Blob) -> bool {
        self.blob_store.get(&blob).is_some_and(|copy| copy.sound)
    }

    /// Each unsynced file is lost, torn or, by luck, whole.
    pub fn lose_power(&mut self, now: Duration, random: &mut impl Rng) {
        self.partials.retain(|_, (written, partial)| {
            let synced = now - *written > PARTIALS_SYNCED_AFTER;
            partial.sound &= synced || random.random();
            synced || random.random()
        });
    }

    /// Nothing passes its checksum.
    pub fn corrupt(&mut self) {
        self.log = None;
        self.blob_store.values_mut().for_each(|copy| copy.sound = false);
        self.partials.values_mut().for_each(|(_, partial)| partial.sound = false);
    }
}
