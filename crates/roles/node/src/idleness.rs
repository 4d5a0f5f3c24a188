//! Tells the site's leader of a kernel that has long done nothing, and so may hang.

use std::convert::Infallible;

use gridspan_catalog::tuning::{IDLE_REPORT_INTERVAL, LONG_WAIT};
use gridspan_executor::Observed;
use gridspan_model::{Chunk, JobId};
use gridspan_site::worker::Event;
use tokio::time::sleep;

use super::Context;

pub async fn report(
    context: &Context,
    job: JobId,
    chunk: Chunk,
    observed: &Observed,
) -> Infallible {
    loop {
        sleep(IDLE_REPORT_INTERVAL).await;
        let idle_for = observed.idle_for();
        if idle_for >= LONG_WAIT {
            let _ = context.for_worker.send(Event::Idle { job, chunk, idle_for }).await;
        }
    }
}
