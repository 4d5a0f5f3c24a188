//! Results that are made in tiles: what crosses the links, and losses at every step of a save.

use std::{rc::Rc, sync::Arc, time::Duration};

use gridspan_checkers::CheckedJob;
use gridspan_model::{
    job::{Blob, Cell, Operator, Output},
    status::Outcome,
    workload::{Action, Compute, Victim},
};

use super::{
    scenario::slide,
    tests::{await_outcome, consortium},
};
use crate::{
    job::{Outputs, SimulatedJob, describe},
    world::World,
};

const CHUNKS: usize = 3;
const CELLS: usize = 96;
const CELL_BYTES: u64 = 128 << 10;
const RESULT_BYTES: u64 = CELLS as u64 * CELL_BYTES;

/// Each chunk writes so many cells, further on than the one before.
fn sliding(width: usize) -> CheckedJob {
    let mut job = CheckedJob::fragile("job", CHUNKS, CELLS);
    slide(&mut job, width);
    job
}

/// Each of three sites has a replica, and one node.
fn begin(checked: CheckedJob) -> World {
    let mut world = consortium([1, 1, 1]);
    let mut work = describe(0, [(world.topology.sites[0].name, CHUNKS as u64)], 1000, None, None);
    Arc::make_mut(&mut work).output = Output::Cells {
        operator: Operator::Sum,
        cell: Cell::F64,
        cells: RESULT_BYTES / 8,
        windows: true,
    };
    let job = Rc::new(SimulatedJob {
        name: "job".into(),
        priority: 0,
        work,
        compute: Compute { node_seconds_per_gb: 4e6, spread: 0.0, hot: Vec::new() },
        crop: None,
        outputs: Outputs::Exact { job: checked, cell_bytes: CELL_BYTES },
        doomed: <_>::default(),
    });
    world.jobs.push(job.clone());
    world.submit_and_wait(0, job);
    world
}

fn result(world: &mut World) -> Blob {
    match await_outcome(world) {
        Outcome::Saved(result) => result,
        other => panic!("{other:?}"),
    }
}

/// Kills the victim for good once so many slices and tiles have arrived, unless the job ends first.
fn lose(world: &mut World, what: Victim, site: usize, transfers: u64) {
    let deadline = world.now + Duration::from_secs(60);
    while world.totals.slices.count + world.totals.tiles.count < transfers
        && world.clients.endings.is_empty()
    {
        assert!(world.now < deadline, "the save has stopped");
        world.run_for(Duration::from_millis(1));
    }
    let site = Some(world.topology.sites[site].name);
    world.apply(Action::Kill { what, site, fraction: None, disk: None }, None);
}

#[test]
fn a_partials_bytes_cross_to_one_replica_and_only_tiles_to_the_other_reducer() {
    for width in [CELLS / 2, CELLS] {
        let mut world = begin(sliding(width));
        assert_eq!(
            result(&mut world).digest.0,
            *blake3::hash(&sliding(width).reference()).as_bytes()
        );
        let totals = &world.totals;
        assert_eq!(totals.copies.bytes, 0, "width {width}");
        assert!(
            (1..totals.uploads.bytes).contains(&totals.slices.bytes),
            "width {width}: {}",
            totals.slices
        );
        assert!(
            (1..2 * RESULT_BYTES).contains(&totals.tiles.bytes),
            "width {width}: {}",
            totals.tiles
        );
    }
}

#[test]
fn an_owner_may_be_lost_at_any_step_of_the_save() {
    for width in [CELLS / 2, CELLS] {
        let expected = blake3::hash(&sliding(width).reference());
        for transfers in 1..36 {
            let mut world = begin(sliding(width));
            let what = if transfers % 3 == 0 { Victim::Site } else { Victim::Replica };
            lose(&mut world, what, 1 + transfers as usize % 2, transfers);
            assert_eq!(result(&mut world).digest.0, *expected.as_bytes(), "{width}, {transfers}");
        }
    }
}

/// The simulated seal asserts that all tiles were made from the same attempts.
#[test]
fn tiles_are_made_again_if_a_lost_sites_chunk_then_gives_other_bits() {
    let mut made_again = 0;
    for transfers in 1..36 {
        let mut world = begin(CheckedJob { is_repeatable: false, ..sliding(CELLS) });
        lose(&mut world, Victim::Site, 1 + transfers as usize % 2, transfers);
        result(&mut world);
        made_again += world.faults.injected.noted("a tile was made again from another attempt");
    }
    assert!(made_again > 0, "no tile had been made from the lost attempt");
}

#[cfg(feature = "planted")]
#[test]
#[should_panic(expected = "was made from other partials than the rest")]
fn tiles_mix_two_attempts_without_its_fix() {
    gridspan_model::planted::Bug::TileNamedByCount.plant();
    tiles_are_made_again_if_a_lost_sites_chunk_then_gives_other_bits();
}
