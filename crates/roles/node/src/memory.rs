//! Gives memory that the node no longer uses back to the system, during a job as well as after it,
//! and takes no more than the host has left.

use std::{sync::Arc, time::Duration};

use gridspan_io::tasks::{blocking, ticks};

use gridspan_protocol::message::Usage;
use gridspan_storage::partial::Pool;

use super::{Context, session::host_usage};

const INTERVAL: Duration = Duration::from_secs(3);

/// Partials' pages are kept for so many intervals. A node that adds up a run of chunks needs its
/// most only every few chunks, and a fresh page costs as much as reading an output into it.
const INTERVALS_FOR_PAGES: u64 = 5;

/// Chunks and partials leave this part of the host's memory free, and are files instead. A node's own
/// limit knows nothing of the host's other nodes, or of kernels that take more than they asked for.
const PARTS_TO_STAY_FREE: u64 = 16;

/// Runs for ever.
pub async fn give_back(context: Arc<Context>) {
    let (mut ticks, mut had_jobs) = (ticks(INTERVAL), false);
    for round in 0u64.. {
        ticks.tick().await;
        if let Some(host) = host_usage() {
            fit_to_host(&context.pool, host);
        }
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

fn fit_to_host(pool: &Pool, Usage { used_mib, total_mib }: Usage) {
    let spare_mib = (total_mib - total_mib / PARTS_TO_STAY_FREE).saturating_sub(used_mib);
    pool.limit_growth(spare_mib << 20);
}

/// The C library keeps all that has been freed below its highest live allocation.
fn trim_heap() {
    #[cfg(target_env = "gnu")]
    // SAFETY: it takes the allocator's own locks, and touches only free memory.
    unsafe {
        libc::malloc_trim(0);
    }
}

#[cfg(test)]
mod tests {
    use gridspan_storage::partial::MemoryBudget;

    use super::*;

    #[test]
    fn a_node_takes_only_the_memory_that_its_host_has_left() {
        let budget = MemoryBudget { pool: Arc::default(), limit_bytes: 1000 << 20 };
        let note_used = |used_mib| fit_to_host(&budget.pool, Usage { used_mib, total_mib: 16_000 });
        let reserve = |mib: u64| budget.reserve(mib << 20);

        let _held = reserve(300).unwrap();
        note_used(14_900);
        assert!(reserve(101).is_none());
        let last = reserve(100).unwrap();

        note_used(15_500);
        assert!(reserve(1).is_none());
        drop(last);
        assert!(reserve(100).is_some(), "what it gives up it may use again");

        note_used(2000);
        assert!(reserve(700).is_some() && reserve(701).is_none(), "its own limit still holds");
    }
}
