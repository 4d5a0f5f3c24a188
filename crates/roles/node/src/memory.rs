//! Gives memory that the node no longer uses back to the system, during a job as well as after it.

use std::{sync::Arc, time::Duration};

use gridspan_io::tasks::{blocking, ticks};

use super::Context;

const INTERVAL: Duration = Duration::from_secs(3);

/// Partials' pages are kept for so many intervals. A node that adds up a run of chunks needs its
/// most only every few chunks, and a fresh page costs as much as reading an output into it.
const INTERVALS_FOR_PAGES: u64 = 5;

/// Runs for ever.
pub async fn give_back(context: Arc<Context>) {
    let (mut ticks, mut had_jobs) = (ticks(INTERVAL), false);
    for round in 0u64.. {
        ticks.tick().await;
        let has_jobs = !context.jobs.lock().unwrap().is_empty();
        if std::mem::replace(&mut had_jobs, has_jobs) || has_jobs {
            let pool = context.pool.clone();
            let jobs = Vec::from_iter(context.jobs.lock().unwrap().values().cloned());
            blocking(move || {
                jobs.iter().for_each(|job| job.tiles.drop_spare_boxes());
                if !has_jobs || round.is_multiple_of(INTERVALS_FOR_PAGES) {
                    pool.trim_idle();
                }
                trim_heap();
            })
            .await;
        }
    }
}

/// The C library keeps all that has been freed below its highest live allocation.
fn trim_heap() {
    #[cfg(target_env = "gnu")]
    // SAFETY: it takes the allocator's own locks, and touches only free memory.
    unsafe {
        libc::malloc_trim(0);
    }
}
