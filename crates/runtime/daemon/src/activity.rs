//! A daemon's own part in the answer to `gridspan report`.

use std::time::Duration;

use gridspan_io::tasks::ticks;
use gridspan_model::Peer;
use gridspan_protocol::activity::{Load, Query};

use crate::health;

const TICK: Duration = Duration::from_secs(1);

/// While no bulk bytes move, only one tick in so many takes a reading. A host may run many nodes.
const QUIET_TICKS: u32 = 5;

/// Takes readings of the daemon's counters for ever.
pub async fn record() {
    let mut ticks = ticks(TICK);
    let mut last_bytes = 0;
    for number in (0..QUIET_TICKS).cycle() {
        ticks.tick().await;
        let bytes = gridspan_recorder::bulk_bytes();
        if std::mem::replace(&mut last_bytes, bytes) != bytes || number == 0 {
            gridspan_recorder::take_reading();
        }
    }
}

pub fn load(peer: Peer, query: &Query) -> Load {
    let growth = gridspan_recorder::growth_in(query.period.clone());
    Load {
        peer,
        host: health::host_name(),
        daemons: 1,
        counts: growth.counts,
        peak_memory_bytes: growth.peak_memory_bytes,
        has_files_s: None,
    }
}
