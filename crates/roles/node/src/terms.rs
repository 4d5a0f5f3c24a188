//! Ends the waiting kernels that the site's terms no longer allow. Its leader stops those that run.

use std::sync::Arc;

use gridspan_model::policy::Terms;

use super::Context;

pub async fn obey(context: Arc<Context>, terms: Arc<Terms>) {
    for job in context.jobs.lock().unwrap().values() {
        if !terms.admits(job.owner) || terms.evicted.contains(&job.id) {
            job.runner.lock().unwrap().iter().for_each(|(.., runner)| runner.stop_idle_kernels());
        }
    }
    context.warm.stop_where(|owner| !terms.admits(owner));
}
