//! What a replica's decisions may look at.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use gridspan_model::{
    JobId, Network, Peer, Site,
    job::{Divisible, JobSpec, Work},
};

use crate::catalog::Catalog;

#[derive(Clone, Copy)]
pub struct View<'a> {
    pub catalog: &'a Catalog,
    pub network: &'a Network,
    pub voters: &'a [Peer],
    /// Sites that finish what they have started, and get no more.
    pub draining: &'a BTreeSet<Site>,
    /// Since the Unix epoch. Only for the times that users are shown.
    pub wall_clock: Duration,
}

impl<'a> View<'a> {
    /// The divisible jobs that have not ended, oldest first.
    pub fn divisible_jobs(
        self,
    ) -> impl Iterator<Item = (JobId, &'a Arc<JobSpec>, &'a Arc<Divisible>)> {
        self.catalog.open_jobs().filter_map(|(id, spec)| {
            let Work::Divisible(work) = &spec.work else { return None };
            Some((id, spec, work))
        })
    }
}
