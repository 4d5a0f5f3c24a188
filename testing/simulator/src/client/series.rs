//! Stands in for the client's part of `--incremental`.

use std::{collections::BTreeSet, rc::Rc, sync::Arc};

use gridspan_model::{
    Chunk, Digest, InputDigest,
    job::{JobSpec, Origin},
};
use gridspan_protocol::{
    request::{Request, Response},
    series::{Candidates, Key, Keys, Reuse},
};

use crate::{
    job::{Outputs, SimulatedJob},
    world::{SiteIndex, World},
};

impl World {
    /// Passes on the request that submits the job, or the answer that keeps it from being made.
    pub(super) fn prepare_submission(
        &mut self,
        site: SiteIndex,
        (spec, job): (Arc<JobSpec>, Rc<SimulatedJob>),
        then: impl FnOnce(&mut Self, Result<Request, Response>) + 'static,
    ) {
        let Some(name) = job.work.series.clone() else {
            return then(self, Ok(Request::Submit(spec)));
        };
        self.ask(site, Request::Series(name), move |world, response| {
            let Response::Series(series) = response else { return then(world, Err(response)) };
            let keys = Vec::from_iter((0..job.work.chunks()).map(|chunk| world.key(&job, chunk)));
            let trusts_stamps = world.chance(0.7);
            let offers = series.jobs.iter().map(|earlier| {
                let on_disks = world.disks.values().flat_map(|disk| &disk.partials);
                let kept = on_disks.filter(|((owner, _), _)| *owner == earlier.job);
                let kept = kept.map(|(&(_, id), (_, partial))| (id, partial.inputs));
                earlier.candidates(kept.collect(), &keys, trusts_stamps)
            });
            let inheritance =
                Candidates::best(offers.collect(), |chunk| Some(job.input(chunk))).map(Arc::new);
            let keys = Some(Arc::new(Keys::of(&keys, trusts_stamps)));
            let reuse = Reuse { keys, inheritance, file_digests: BTreeSet::new() };
            then(world, Ok(Request::SubmitToSeries(spec, reuse)));
        });
    }

    /// The first cell of an exact output stands for the chunk's bytes, and the others for all else
    /// that its kernel sees. In a night, the model's stamp stands for its edited stretch.
    fn key(&self, job: &SimulatedJob, chunk: Chunk) -> Key {
        let mut setting = blake3::Hasher::new();
        if let Outputs::Exact { job, .. } = &job.outputs {
            job.outputs[chunk as usize].bits[1..]
                .iter()
                .for_each(|it| _ = setting.update(&it.to_le_bytes()));
        } else if let Origin::Exported(model) = &job.work.files[0].origin {
            let window = job.region(chunk).map_or(0..model.bytes, |region| region[0].clone());
            let is_edited = window.start < self.edited.end && self.edited.start < window.end;
            setting.update(&(model.stamp * u64::from(is_edited)).to_le_bytes());
        }
        let setting = InputDigest::of(chunk, Digest(setting.finalize().into()));
        Key { setting, stamp: InputDigest::of(chunk, job.input(chunk)) }
    }
}
