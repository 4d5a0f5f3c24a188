//! Gives memory that the node no longer uses back to the system, during a job as well as after it.

use std::{sync::Arc, time::Duration};

use gridspan_io::tasks::{blocking, ticks};

use super::Context;

/// Pages that short chunks use again and again are kept. Preparing them anew this seldom costs
/// under a percent of a core for each hundred megabytes.
const INTERVAL: Duration = Duration::from_secs(3);

/// Runs for ever.
pub async fn give_back(context: Arc<Context>) {
    let (mut ticks, mut had_jobs) = (ticks(INTERVAL), false);
    loop {
        ticks.tick().await;
        let has_jobs = !context.jobs.lock().unwrap().is_empty();
        if std::mem::replace(&mut had_jobs, has_jobs) || has_jobs {
            let pool = context.pool.clone();
            let jobs = Vec::from_iter(context.jobs.lock().unwrap().values().cloned());
            blocking(move || {
                jobs.iter().for_each(|job| job.tiles.drop_spare_boxes());
                pool.trim_idle();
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
