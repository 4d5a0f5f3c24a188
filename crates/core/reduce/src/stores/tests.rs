use std::{collections::BTreeMap, sync::Arc};

use gridspan_catalog::{
    Collection,
    examples::{peer, spec},
};
use gridspan_model::{
    ChunkSet, JobId, Peer, Role,
    job::{self, Cell, Operator},
};
use gridspan_protocol::message::CombineFault;

use super::*;
use crate::reducer::{Effect, Event, TileFault, TileOrder};

const JOB: JobId = JobId(1);
const GB: u64 = 1_000_000_000;

fn log_host() -> Peer {
    peer("a", Role::Replica, "r")
}

fn store(number: usize) -> Peer {
    peer("a", Role::Store, &format!("s{}", 5 * number))
}

/// Hosts with so much room each, and then a job of 8 GB.
fn placement(rooms: &[u64]) -> Placement {
    let mut placement = Placement::new(log_host());
    rooms.iter().enumerate().for_each(|(number, &room)| placement.join(store(number), room, &[]));
    let output =
        job::Output::Cells { operator: Operator::Sum, cell: Cell::F64, cells: GB, windows: true };
    let work = Arc::clone(spec("night", |work| work.output = output).work.divisible().unwrap());
    placement.collect(&Collection { open: [(JOB, work)].into(), ..Collection::default() });
    placement
}

fn make(placement: &mut Placement, tile: usize) -> Peer {
    let order = TileOrder::Make { tile, ingredients: Vec::new() };
    assert!(placement.route(Effect::Tiles { job: JOB, order }).is_none());
    placement.locate(JOB, Sought::Tile(tile))
}

fn outputs(placement: &mut Placement) -> Vec<Output> {
    std::iter::from_fn(|| placement.poll()).collect()
}

#[test]
fn tiles_are_dealt_in_proportion_to_the_hosts_room() {
    let rooms = [[50 * GB; 8].as_slice(), &[100 * GB, 0]].concat();
    let mut placement = placement(&rooms);
    let mut counts = BTreeMap::<Peer, u64>::new();
    (0..100).for_each(|tile| *counts.entry(make(&mut placement, tile)).or_default() += 1);
    let expected = (0..9).map(|number| (store(number), rooms[number] / (5 * GB)));
    assert_eq!(counts, expected.collect());
}

#[test]
fn a_tile_that_a_full_disk_refuses_goes_to_another_host() {
    let mut placement = placement(&[50 * GB; 2]);
    let full = make(&mut placement, 7);
    placement.report_room(full, 0);
    placement.hear(
        full,
        Event::Made { job: JOB, tile: 7, outcome: Err(TileFault::Disk("full".into())) },
    );
    let last = outputs(&mut placement).pop();
    assert!(
        matches!(&last, Some(Output::Tell(Event::TilesLost { tiles, .. })) if *tiles == [7]),
        "{last:?}"
    );
    assert_ne!(make(&mut placement, 7), full);
}

#[test]
fn store_hosts_keep_an_ended_jobs_partials_until_its_result_has_been_made() {
    let mut placement = placement(&[50 * GB]);
    placement.route(Effect::Finish { job: JOB, parts: Vec::new(), left_out: ChunkSet::default() });
    placement.collect(&Collection { stopped: Some([].into()), ..Collection::default() });
    let drops_it = |output: &Output| matches!(output, Output::Collect(_, jobs) if !jobs.keeps(JOB));
    assert!(!outputs(&mut placement).iter().any(drops_it));
    let outcome = Err(CombineFault::Disk("full".into()));
    placement.note(log_host(), &Event::Finished { job: JOB, outcome });
    assert!(outputs(&mut placement).iter().any(drops_it));
}

#[test]
fn a_job_that_is_too_large_for_the_store_hosts_goes_to_the_log_host_if_that_is_larger() {
    for (own_room, host) in [(100 * GB, log_host()), (5 * GB, store(0))] {
        let mut placement = placement(&[15 * GB]);
        placement.report_own_room(own_room);
        assert_eq!(placement.place_partial(JOB, 8 * GB), host);
        let order = TileOrder::Make { tile: 0, ingredients: Vec::new() };
        placement.route(Effect::Tiles { job: JOB, order });
        assert_eq!(placement.locate(JOB, Sought::Tile(0)), host);
    }
}

#[test]
fn a_job_of_many_chunks_is_spread_from_its_first_partial_although_its_result_is_not_large() {
    let hosts = |chunks, result_bytes: u64| {
        let mut placement = Placement::new(log_host());
        placement.join(store(0), 50 * GB, &[]);
        let spec = spec("league", |work| {
            let (operator, cell) = (Operator::Sum, Cell::F64);
            work.output =
                job::Output::Cells { operator, cell, cells: result_bytes / 8, windows: true };
            work.survey.stretches[0].chunks = chunks;
        });
        let open = [(JOB, Arc::clone(spec.work.divisible().unwrap()))].into();
        placement.collect(&Collection { open, ..Collection::default() });
        let order = TileOrder::Make { tile: 0, ingredients: Vec::new() };
        placement.route(Effect::Tiles { job: JOB, order });
        [placement.place_partial(JOB, 5 << 20), placement.locate(JOB, Sought::Tile(0))]
    };
    assert_eq!(hosts(800_000, 400_000_000), [store(0); 2]);
    assert_eq!(hosts(10, 400_000_000), [log_host(); 2]);
    assert_eq!(hosts(800_000, 40_000_000), [log_host(); 2]);
}
