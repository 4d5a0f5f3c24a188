//! Surveys with bad shots, and users who skip them, or repair them and resume.
//!
//! The history has each resumed job as one of its own, `job0#1` after `job0`, with its own reference.

use std::{collections::BTreeSet, rc::Rc, sync::Arc};

use gridspan_checkers::{Answer, State};
use gridspan_model::{
    Chunk,
    job::{Divisible, Survey},
};
use rand::Rng;

use super::users::{Users, any_site};
use crate::{
    job::{Outputs, SimulatedJob},
    world::World,
};

/// In the seeds from this one on, most jobs have bad shots.
pub const FIRST_SEED: u64 = 1 << 32;

const MOST_RESUMPTIONS: usize = 3;

/// Gives a job that was just described up to three bad shots, and perhaps leave to skip some.
pub fn spoil(world: &mut World, job: &mut SimulatedJob) {
    let (chunks, bad) = (job.work.chunks(), world.random.random_range(0..=3));
    job.doomed = (0..bad).map(|_| world.random.random_range(0..chunks)).collect();
    Arc::make_mut(&mut job.work).skip_failed =
        world.random.random_range(0..=3u64).saturating_sub(1);
    world.history.jobs.pop();
    describe(world, job);
}

fn describe(world: &mut World, job: &mut SimulatedJob) {
    let Outputs::Exact { job: truth, .. } = &mut job.outputs else { return };
    truth.id.clone_from(&job.name);
    truth.bad_chunks = job.doomed.iter().map(|&chunk| chunk as usize).collect();
    truth.skip_failed = job.work.skip_failed as usize;
    truth.may_fail = truth.bad_chunks.len() > truth.skip_failed;
    world.history.jobs.push(truth.clone());
}

/// The job after some bad shots have been repaired. Some good ones are replaced as well.
pub(super) fn repaired(world: &mut World, earlier: &SimulatedJob) -> SimulatedJob {
    let (id, resumptions) = earlier.name.split_once('#').unwrap_or((&earlier.name, "0"));
    let number = resumptions.parse::<u8>().expect("it was written here") + 1;
    let chunks = earlier.work.chunks();
    let mut changed: BTreeSet<Chunk> =
        earlier.doomed.iter().copied().filter(|_| world.chance(0.7)).collect();
    changed
        .extend((0..world.random.random_range(0..3)).map(|_| world.random.random_range(0..chunks)));
    let Outputs::Exact { job: truth, cell_bytes } = &earlier.outputs else {
        unreachable!("every seed's jobs are exact")
    };
    let mut truth = truth.clone();
    for &chunk in &changed {
        truth.outputs[chunk as usize].bits.iter_mut().for_each(|bits| *bits += 2);
    }
    let mut survey: Survey = earlier.work.survey.clone();
    survey.manifest.blob.digest.0[0] = survey.manifest.blob.digest.0[0].wrapping_add(1);
    let skip_failed = earlier.work.skip_failed + u64::from(world.chance(0.3));
    let mut job = SimulatedJob {
        name: format!("{id}#{number}"),
        priority: earlier.priority,
        work: Arc::new(Divisible { survey, skip_failed, ..Divisible::clone(&earlier.work) }),
        compute: earlier.compute.clone(),
        crop: earlier.crop,
        outputs: Outputs::Exact { job: truth, cell_bytes: *cell_bytes },
        doomed: &earlier.doomed - &changed,
    };
    describe(world, &mut job);
    job
}

impl Users {
    /// Resumes a job that has stopped, in a seed with bad shots.
    pub(super) fn carry_on(
        &self,
        world: &mut World,
        job: &Rc<SimulatedJob>,
        state: Option<&State>,
    ) {
        let has_stopped = matches!(state, Some(State::Failed(_) | State::Cancelled));
        let may = world.has_bad_shots && !job.name.ends_with(&format!("#{MOST_RESUMPTIONS}"));
        if !(has_stopped && may) {
            return;
        }
        let next = Rc::new(repaired(world, job));
        world.count_note("a job was resumed on repaired input");
        world.jobs.push(next.clone());
        self.expect(&next);
        // An impatient user resumes a job that is still being salvaged.
        let (users, delay) = (self.clone(), world.some_seconds(0.0..2.0));
        world.after(delay, move |world| users.resume(world, next));
    }

    fn resume(self, world: &mut World, job: Rc<SimulatedJob>) {
        let site = any_site(world);
        world.resume_job(site, job.clone(), move |world, answer| match answer {
            Answer::Job { .. } => {
                cancel_perhaps(world, &self, &job);
                self.wait(world, job);
            }
            _ => self.resume(world, job),
        });
    }
}

pub(super) fn cancel_perhaps(world: &mut World, users: &Users, job: &SimulatedJob) {
    let (users, name, delay) = (users.clone(), job.name.clone(), world.some_seconds(0.0..4.0));
    world.after(delay, move |world| {
        if users.faults_are_allowed() && world.chance(0.3) {
            let site = any_site(world);
            world.cancel(site, &name);
        }
    });
}
