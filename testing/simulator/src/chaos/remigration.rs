//! One survey is run three times, while it is rewritten in places and the caches fail.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use gridspan_model::job::{Divisible, Kernel};
use gridspan_nemesis::{Fault, Generator, Step, Trigger, log_uniform};
use rand::{Rng, seq::IndexedRandom};

use super::{inject::take_step, profiles, scenario, settle, users::Users};
use crate::{
    job::{Outputs, SimulatedJob},
    world::World,
};

const RUNS: usize = 3;

pub fn play(world: &mut World, generator: &mut Generator) -> Result<(), String> {
    let first = scenario::job(world, 3.0);
    world.caches.rewrites.insert(first.name.clone(), BTreeMap::new());
    let (survey_bytes, mut first) = (first.work.survey.bytes(), Some(first));
    for site in 0..world.topology.sites.len() {
        let bytes = survey_bytes as f64 * log_uniform(0.1..8.0, &mut world.random);
        world.give_cache(site, bytes as u64);
    }
    for run in 0..RUNS {
        let job = first.take().unwrap_or_else(|| again(world));
        let (users, window, hits) =
            (Users::default(), world.some_seconds(1.0..4.0), world.caches.hits);
        let before = world.caches.disks.clone();
        for _ in 0..world.random.random_range(0..=run * 2) {
            // Early, while the job still reads from the caches.
            let trigger = Trigger::At(window.mul_f64(world.random.random::<f64>().powi(3)));
            take_step(world, &users, trigger, Step::Inject(generator.draw(profiles::CACHES)));
        }
        if world.chance(0.3) {
            let trigger = Trigger::At(generator.time_within(window));
            take_step(world, &users, trigger, Step::Inject(generator.draw(profiles::MAIN.choices)));
        }
        let site = world.random.random_range(0..world.topology.sites.len());
        users.follow(world, site, job);
        world.run_for(window);
        users.stop_arriving();
        world.heal();
        settle(world, &users)?;
        if world.caches.hits > hits {
            world.count_note("a job used a cache");
        }
        world.caches.backup = before;
    }
    Ok(())
}

/// The latest job on a cached survey once more, after some chunks have been written to through a mapping.
fn again(world: &mut World) -> SimulatedJob {
    let jobs = || world.jobs.iter().rev();
    let last = jobs()
        .find(|it| world.caches.rewrites.contains_key(&it.name))
        .expect("one has run")
        .clone();
    let (index, mut rewrites) = (world.jobs.len(), world.caches.rewrites[&last.name].clone());
    let (name, share) =
        (format!("job{index}"), *[0.0, 0.1, 1.0].choose(&mut world.random).expect("not empty"));
    for chunk in (0..last.work.chunks()).filter(|_| world.chance(share)) {
        *rewrites.entry(chunk).or_default() += 1;
    }
    if share > 0.0 {
        world.count_fault(Fault::RewriteSurvey);
    }
    world.caches.rewrites.insert(name.clone(), rewrites);
    let Outputs::Exact { job, cell_bytes } = &last.outputs else { unreachable!("it is checked") };
    let job = gridspan_checkers::CheckedJob { id: name.clone(), may_fail: false, ..job.clone() };
    world.history.jobs.push(job.clone());
    let kernel =
        Kernel { timeout: last.work.kernel.timeout, ..Kernel::installed(&index.to_string()) };
    SimulatedJob {
        name,
        priority: last.priority,
        work: Arc::new(Divisible { kernel, ..(*last.work).clone() }),
        compute: last.compute.clone(),
        crop: last.crop,
        outputs: Outputs::Exact { job, cell_bytes: cell_bytes / 64 * 64 + index as u64 },
        doomed: BTreeSet::new(),
    }
}
