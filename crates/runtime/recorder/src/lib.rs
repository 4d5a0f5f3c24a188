//! This process's counters, and their history. Any code may [`count`]. A daemon also takes readings,
//! so that it can say later how much each counter grew while some job ran.
//!
//! Nothing is decided by them, and they go with the process.

mod history;
mod system;

use std::{
    ops::Range,
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, UNIX_EPOCH},
};

pub use gridspan_model::counters::Purpose;
use gridspan_model::counters::{Counter, Counts, HostCounter};

use self::history::{History, Reading};
pub use self::system::interface_bytes;

const PURPOSES: [Purpose; 9] = {
    use Purpose::*;
    [Control, Input, Files, Partials, Results, Users, Ranks, Relayed, Probes]
};

/// The counters that have no purpose.
const OTHERS: [Counter; 13] = [
    Counter::Dropped,
    Counter::Resent,
    Counter::FetchedAgain,
    Counter::FetchedInVain,
    Counter::Processor,
    Counter::DiskRead,
    Counter::DiskWritten,
    Counter::Host(HostCounter::Busy),
    Counter::Host(HostCounter::Idle),
    Counter::Host(HostCounter::WaitingForDisks),
    Counter::Host(HostCounter::Stolen),
    Counter::Host(HostCounter::Received),
    Counter::Host(HostCounter::Sent),
];

const COUNTERS: usize = 3 * PURPOSES.len() + OTHERS.len();

static TOTALS: [AtomicU64; COUNTERS] = [const { AtomicU64::new(0) }; COUNTERS];
static HISTORY: Mutex<History> = Mutex::new(History::new());

/// What a process did in some period.
pub struct Growth {
    pub counts: Counts,
    pub peak_memory_bytes: u64,
}

pub fn count(counter: Counter, amount: u64) {
    TOTALS[place_of(counter)].fetch_add(amount, Ordering::Relaxed);
}

/// To be called wherever bulk bytes are written to a file.
pub fn count_written(purpose: Purpose, bytes: u64) {
    count(Counter::Written(purpose), bytes);
}

/// All that has been received and sent for jobs' data so far.
pub fn bulk_bytes() -> u64 {
    let bulk =
        PURPOSES.into_iter().filter(|own| !matches!(own, Purpose::Control | Purpose::Probes));
    let counters = bulk.flat_map(|purpose| [Counter::Received(purpose), Counter::Sent(purpose)]);
    counters.map(|counter| TOTALS[place_of(counter)].load(Ordering::Relaxed)).sum()
}

/// Adds the counters' present values to the history. It reads a few files in `/proc`, and no disk.
pub fn take_reading() {
    let mut history = HISTORY.lock().unwrap();
    let raise = |counter, total| _ = TOTALS[place_of(counter)].fetch_max(total, Ordering::Relaxed);
    let memory_bytes = system::read(raise);
    let totals = TOTALS.each_ref().map(|total| total.load(Ordering::Relaxed));
    history.add(Reading { at: UNIX_EPOCH.elapsed().unwrap_or_default(), totals, memory_bytes });
}

/// The period is in time since the Unix epoch.
pub fn growth_in(period: Range<Duration>) -> Growth {
    take_reading();
    let history = HISTORY.lock().unwrap();
    let before = history.totals_at(period.start);
    let after = history.totals_at(period.end);
    let grown = |counter| {
        let place = place_of(counter);
        (counter, after[place].saturating_sub(before[place]))
    };
    Growth {
        counts: all_counters().map(grown).filter(|&(_, amount)| amount > 0).collect(),
        peak_memory_bytes: history.peak_memory_bytes(period),
    }
}

/// In the order of their places.
fn all_counters() -> impl Iterator<Item = Counter> {
    let kinds = [Counter::Received, Counter::Sent, Counter::Written];
    kinds.into_iter().flat_map(|kind| PURPOSES.map(kind)).chain(OTHERS)
}

fn place_of(counter: Counter) -> usize {
    match counter {
        Counter::Received(purpose) => purpose as usize,
        Counter::Sent(purpose) => PURPOSES.len() + purpose as usize,
        Counter::Written(purpose) => 2 * PURPOSES.len() + purpose as usize,
        other => {
            let place = OTHERS.iter().position(|&listed| listed == other);
            3 * PURPOSES.len() + place.expect("every counter is listed")
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_counter_has_a_place_of_its_own() {
        assert_eq!(Vec::from_iter(all_counters().map(place_of)), Vec::from_iter(0..COUNTERS));
    }
}
