//! Measures for how long a rank of a job on several sites waits in MPI calls.
//!
//! Nothing says for whom a call has waited: a neighbour may itself be waiting for another site. So
//! every call counts that lasts longer than a message takes within a site.

use std::{
    cell::Cell,
    sync::{
        OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

const LONGEST_LOCAL_WAIT: Duration = Duration::from_millis(1);

static STARTED: OnceLock<Instant> = OnceLock::new();
static WAITED_MICROSECONDS: AtomicU64 = AtomicU64::new(0);

thread_local! {
    /// Only the thread that called `MPI_Init` is timed, and only in its outermost call.
    static IS_DUE: Cell<bool> = const { Cell::new(false) };
}

pub fn start() {
    STARTED.get_or_init(Instant::now);
    IS_DUE.set(true);
}

pub fn timed<T>(call: impl FnOnce() -> T) -> T {
    if STARTED.get().is_none() || !IS_DUE.replace(false) {
        return call();
    }
    let began = Instant::now();
    let result = call();
    let took = began.elapsed();
    if took > LONGEST_LOCAL_WAIT {
        WAITED_MICROSECONDS.fetch_add(took.as_micros() as u64, Relaxed);
    }
    IS_DUE.set(true);
    result
}

/// The time waited, and the whole time since [`start`]. `None` if that was not called.
pub fn so_far() -> Option<(Duration, Duration)> {
    Some((Duration::from_micros(WAITED_MICROSECONDS.load(Relaxed)), STARTED.get()?.elapsed()))
}
