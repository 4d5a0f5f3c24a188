//! The work that waits for slots, for the sites that can ask their batch systems for more.

use gridspan_catalog::{Catalog, Entry};
use gridspan_model::{JobId, Needs, job::Work};
use gridspan_protocol::site::Backlog;

use crate::scheduler::Scheduler;

/// No batch system brings a node sooner.
const LEAST_TIME_LEFT_S: f64 = 30.0;

/// Keeps the answer small. Later jobs are told of as these end.
const MOST_JOBS: usize = 1000;

/// Of the jobs that may run at the site.
pub fn of(scheduler: &Scheduler, catalog: &Catalog, site: gridspan_model::Site) -> Vec<Backlog> {
    let open = catalog.jobs().filter(|(_, entry)| entry.ending.is_none());
    let waiting = open.filter_map(|(job, entry)| of_job(scheduler, job, entry));
    let is_wanted = |backlog: &Backlog| backlog.slots > 0 && backlog.needs.allows_site(site);
    waiting.filter(is_wanted).take(MOST_JOBS).collect()
}

fn of_job(scheduler: &Scheduler, job: JobId, entry: &Entry) -> Option<Backlog> {
    let user = entry.spec.owner.user();
    if let Some(work) =
        entry.spec.work.divisible().filter(|_| scheduler.closing_check_lacks_a_node(job))
    {
        let home = Some(entry.spec.owner.site).filter(|&home| work.needs.allows_site(home));
        let sites = entry.kept.reads.sites.keys().copied().chain(home).collect();
        let needs = Needs { sites, ..work.needs.clone() };
        return Some(Backlog { job, user, needs, slots: 1, spans_nodes: false });
    }
    match &entry.spec.work {
        Work::Divisible(_) if entry.waiting().is_some() => None,
        Work::Divisible(work) => {
            let mut chunks = work.chunks();
            if entry.spec.is_lease {
                let granted =
                    scheduler.grant_of(job).iter().flatten().map(|(_, slots)| slots).sum();
                chunks = chunks.saturating_sub(granted);
            } else if let Some(progress) = scheduler.job_record(job).map(|record| &record.progress)
            {
                let left_s = progress.forecast_s.map(|end_s| end_s - progress.elapsed_s);
                left_s.is_none_or(|left_s| left_s > LEAST_TIME_LEFT_S).then_some(())?;
                let running: u64 = progress.sites.iter().map(|site| site.busy_slots).sum();
                chunks = chunks.saturating_sub(progress.computed + running);
            }
            let nodes = u64::from(work.needs.nodes.get());
            let slots = chunks.saturating_mul(nodes);
            Some(Backlog { job, user, needs: work.needs.clone(), slots, spans_nodes: nodes > 1 })
        }
        Work::Mpi(work) => {
            let needs = Needs { sites: work.sites.iter().copied().collect(), ..work.needs.clone() };
            let waits = entry.gang.live().is_none();
            waits.then_some(Backlog {
                job,
                user,
                needs,
                slots: work.ranks.into(),
                spans_nodes: true,
            })
        }
    }
}
