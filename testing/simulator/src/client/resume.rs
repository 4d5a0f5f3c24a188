//! Stands in for `gridspan resume`.

use std::{collections::BTreeSet, rc::Rc, sync::Arc};

use gridspan_checkers::Answer;
use gridspan_model::job::{JobSpec, Work};
use gridspan_protocol::{
    recovery::{Inheritance, Resumption},
    request::{Request, Response},
};

use super::id_of;
use crate::{
    job::SimulatedJob,
    world::{SiteIndex, World},
};

impl World {
    /// Carries on the stopped job of the same id as `job`, whose input is now `job`'s.
    pub fn resume_job(
        &mut self,
        site: SiteIndex,
        job: Rc<SimulatedJob>,
        then: impl FnOnce(&mut Self, Answer) + 'static,
    ) {
        let record = self.submission_recorder(site, &job, then);
        let work = Work::Divisible(job.work.clone());
        self.ask(site, Request::Status(id_of(&job.name)), move |world, response| match response {
            Response::Job(status) if status.spec.work != work => {
                let on_disks = world.disks.values().flat_map(|disk| &disk.partials);
                let kept = on_disks.filter(|((owner, _), _)| *owner == status.job);
                let kept: BTreeSet<_> = kept.map(|(&(_, id), (_, it))| (id, it.inputs)).collect();
                let digests: Vec<_> = (0..job.work.chunks()).map(|it| job.input(it)).collect();
                let inheritance =
                    Arc::new(Inheritance::new(status.job, kept, job.tree(), &digests));
                let spec = Arc::new(JobSpec { work, ..JobSpec::clone(&status.spec) });
                world.ask(site, Request::Resume(Resumption::new(spec, inheritance)), record);
            }
            response => record(world, response),
        });
    }
}
