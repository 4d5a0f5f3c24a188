//! Which jobs may use the nodes of which ranks.
//!
//! Ranks keep their slots while they wait for a job, so that job must be able to use them. The log has
//! the jobs that ranks have submitted. Those for which they only wait, and the jobs that any of these
//! read, are worked out here. A new scheduler hears the waits again, since their clients ask it.

use std::collections::{BTreeMap, BTreeSet};

use gridspan_catalog::{Catalog, Class};
use gridspan_model::JobId;

/// For each open job that running ranks depend on, their MPI jobs.
pub type Lenders = BTreeMap<JobId, BTreeSet<JobId>>;

/// The ids of their owners' jobs for which the ranks of each MPI job have waited.
#[derive(Default)]
pub struct Waits(BTreeMap<JobId, BTreeSet<String>>);

impl Waits {
    pub fn note(&mut self, ranks: JobId, name: String) {
        self.0.entry(ranks).or_default().insert(name);
    }

    /// Also forgets the waits that are over.
    pub fn lenders(&mut self, catalog: &Catalog) -> Lenders {
        let is_open = |job: &JobId| catalog.job(*job).is_some_and(|entry| entry.ending.is_none());
        let mut needed = Vec::new();
        self.0.retain(|&ranks, names| {
            let running = catalog.job(ranks).filter(|_| catalog.running_ranks(ranks).is_some());
            let Some(entry) = running else { return false };
            names.retain(|name| {
                let job = catalog.named(entry.spec.owner, name).filter(is_open);
                job.inspect(|&job| needed.push((job, ranks))).is_some()
            });
            !names.is_empty()
        });
        if catalog.count(Class::Gang) > 0 {
            let classes = [Class::Started, Class::Waiting, Class::Due];
            for (job, entry) in classes.into_iter().flat_map(|class| catalog.of_class(class)) {
                needed.extend(catalog.running_parent(&entry.spec).map(|(ranks, _)| (job, ranks)));
            }
        }
        let mut lenders = Lenders::new();
        while let Some((job, ranks)) = needed.pop() {
            let entry = catalog.job(job).expect("it is open");
            let Some(work) = entry.divisible().filter(|_| !entry.spec.is_lease) else { continue };
            if !lenders.entry(job).or_default().insert(ranks) {
                continue;
            }
            let earlier = work.earlier().filter_map(|it| catalog.named(entry.spec.owner, &it.job));
            needed.extend(earlier.filter(is_open).map(|job| (job, ranks)));
        }
        lenders
    }
}
