//! One `--incremental` series, whose survey grows and is rewritten, and whose cropped model is
//! edited, while faults go on.

use std::{collections::BTreeSet, sync::Arc};

use gridspan_checkers::CheckedJob;
use gridspan_model::workload::Geometry;
use gridspan_nemesis::{Generator, Step, Trigger, log_uniform};
use rand::{Rng, seq::IndexedRandom};

use super::{inject::take_step, profiles, repairs::cancel_perhaps, scenario, settle, users::Users};
use crate::{
    job::{Outputs, SimulatedJob, crop, describe},
    world::World,
};

const RUNS: usize = 4;

pub fn play(world: &mut World, generator: &mut Generator) -> Result<(), String> {
    let pattern = scenario::job(world, 3.0);
    let mut whole = world.history.jobs.pop().expect("it was just described");
    let mut chunks = world.random.random_range(1..=whole.outputs.len());
    for _ in 0..RUNS {
        let job = next_job(world, &pattern, &whole, chunks);
        let (users, window) = (Users::default(), world.some_seconds(1.0..4.0));
        for _ in 0..world.random.random_range(0..=2) {
            let trigger = Trigger::At(generator.time_within(window));
            take_step(world, &users, trigger, Step::Inject(generator.draw(profiles::MAIN.choices)));
        }
        cancel_perhaps(world, &users, &job);
        let site = world.random.random_range(0..world.topology.sites.len());
        users.follow(world, site, job);
        world.run_for(window);
        users.stop_arriving();
        world.heal();
        settle(world, &users)?;
        if world.clients.job_record.progress.reused > 0 {
            world.count_note("a job reused an earlier one's work");
        }
        chunks = world.random.random_range(chunks.max(2) - 1..=whole.outputs.len());
        change_some_chunks(world, &mut whole);
    }
    Ok(())
}

/// An output's first cell stands for its chunk's bytes, and the others for the model.
fn change_some_chunks(world: &mut World, whole: &mut CheckedJob) {
    let share = *[0.0, 0.05, 0.3].choose(&mut world.random).expect("not empty");
    for output in &mut whole.outputs {
        let (bytes, model) = output.bits.split_at_mut(1);
        for cells in [bytes, model] {
            let change = if world.chance(share) { 2 } else { 0 };
            cells.iter_mut().for_each(|bits| *bits += change);
        }
    }
}

/// On the first so many `chunks` of the `whole` survey.
fn next_job(
    world: &mut World,
    pattern: &SimulatedJob,
    whole: &CheckedJob,
    chunks: usize,
) -> SimulatedJob {
    let Outputs::Exact { cell_bytes, .. } = pattern.outputs else { unreachable!("it is checked") };
    let (index, earlier) = (world.jobs.len(), &pattern.work);
    let name = format!("job{index}");
    let outputs = whole.outputs[..chunks].to_vec();
    let cells = outputs.iter().map(|output| output.first + output.bits.len()).max().unwrap_or(0);
    let job = CheckedJob { id: name.clone(), outputs, cells, may_fail: false, ..whole.clone() };
    world.history.jobs.push(job.clone());
    let at = world.topology.sites.choose(&mut world.random).expect("there are sites").name;
    let model_bytes = log_uniform(1e4..4e6, &mut world.random) as u64;
    let model = Some((at, model_bytes));
    let holding = [(earlier.survey.stretches[0].site, chunks as u64)];
    let mut work =
        describe(index, holding, earlier.mean_chunk_bytes(), model, earlier.kernel.timeout);
    let aperture = world.random.random_range(0.01..0.5);
    let windows = Geometry::sliding(model_bytes, aperture, chunks as u64);
    crop(Arc::make_mut(&mut work), windows);
    Arc::make_mut(&mut work).series = Some("line".into());
    SimulatedJob {
        name,
        priority: 0,
        work,
        compute: pattern.compute.clone(),
        crop: Some(windows),
        outputs: Outputs::Exact { job, cell_bytes },
        doomed: BTreeSet::new(),
    }
}
