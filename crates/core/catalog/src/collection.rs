//! Which jobs' partials the replicas hold.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use gridspan_model::{JobId, job::Divisible};
use gridspan_protocol::recovery::Inheritance;

use crate::{Catalog, Class};

/// The jobs whose partials a replica holds.
#[derive(Clone, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Collection {
    /// Those whose partials come and go.
    pub open: BTreeMap<JobId, Arc<Divisible>>,
    /// What some of them take over from other jobs' folders, as they are opened.
    pub inheritances: BTreeMap<JobId, Arc<Inheritance>>,
    /// Those that may be resumed. `None` while the replica does not know, and so removes nothing.
    pub stopped: Option<BTreeSet<JobId>>,
    /// Those that are done, and whose partials the next job of their series may reuse. They can be
    /// computed again, so a replica that is short of room drops them.
    pub reusable: BTreeSet<JobId>,
}

impl Collection {
    pub fn of(catalog: &Catalog) -> Self {
        let mut collection = Self::default();
        for (job, entry, work) in catalog.collected_jobs() {
            collection.open.insert(job, work.clone());
            collection.inheritances.extend(entry.kept.inheritance.clone().map(|it| (job, it)));
        }
        let reusable = catalog.of_class(Class::HasBlocks);
        collection.reusable = reusable.map(|(job, _)| job).collect();
        Self { stopped: Some(catalog.stopped_jobs().collect()), ..collection }
    }

    pub fn has_the_jobs_of(&self, other: &Self) -> bool {
        self.open.keys().eq(other.open.keys())
            && (&self.stopped, &self.reusable) == (&other.stopped, &other.reusable)
    }

    pub fn keeps(&self, job: JobId) -> bool {
        self.open.contains_key(&job)
            || self.reusable.contains(&job)
            || self.stopped.as_ref().is_none_or(|it| it.contains(&job))
    }
}
