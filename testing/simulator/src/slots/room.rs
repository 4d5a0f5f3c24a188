//! Jobs whose results compete for the replicas' room.

use gridspan_model::job::{Cell, JobSpec, Operator, Output};
use gridspan_scheduler::replica::Event;

use super::*;

fn follow_large(world: &mut World, name: &str) {
    follow_as_large(world, job(name, 4, 3.0));
}

/// Each chunk writes a tenth of a result of 200 MB, so the job reserves 400 MB.
fn follow_as_large(world: &mut World, job: Submission) {
    let entered = enter_as_large(world, job);
    world.submit_and_wait(0, entered);
}

fn enter_as_large(world: &mut World, job: Submission) -> Rc<SimulatedJob> {
    let image = Image { gb: 0.2, dtype: Dtype::F32, aperture: 0.1 };
    drop(Submission { image: Some(image), ..job }.enter(world));
    let entered = world.jobs.last_mut().unwrap();
    Arc::make_mut(&mut Rc::get_mut(entered).unwrap().work).output = Output::Cells {
        operator: Operator::Sum,
        cell: Cell::F32,
        cells: image.geometry(None, 1).cells(),
        windows: true,
    };
    entered.clone()
}

fn announce_room(world: &mut World, bytes: u64) {
    for pid in world.with_role(Role::Replica) {
        world.tell_replica(world.processes[pid].incarnation, Event::Room(bytes));
    }
    world.run_for(seconds(0.5));
}

fn await_results(world: &mut World, count: usize) {
    assert!(world.run_until(seconds(200.0), |world| world.clients.results().count() == count));
}

#[test]
fn jobs_that_do_not_fit_together_take_turns_and_hold_up_no_small_one() {
    let mut world = consortium(&[4; 3], 2);
    announce_room(&mut world, 700_000_000);
    follow_large(&mut world, "ada.first");
    world.run_for(seconds(1.0));
    follow_large(&mut world, "bob.second");
    job("bob.small", 1, 0.1).follow(&mut world);
    await_results(&mut world, 1);
    assert!(world.clients.endings.contains_key("bob.small"));
    let why = world.job_record_of("bob.second").progress.waiting_for.unwrap_or_default();
    assert!(why.contains("needs 400000000 bytes on the replicas"), "{why}");
    await_results(&mut world, 3);
    let first_ended = world.kernels("ada.first").filter_map(|run| run.ended).max();
    assert!(world.kernels("bob.second").map(|run| run.began).min() > first_ended);
}

#[test]
fn a_user_whose_results_have_nearly_filled_the_replicas_leaves_the_rest_to_others() {
    let mut world = consortium(&[4; 3], 2);
    follow_large(&mut world, "ada.first");
    await_results(&mut world, 1);
    announce_room(&mut world, 240_000_000);
    let Response::Job(first) = world.answer(Request::Status("ada.first".into())) else {
        panic!("it is gone")
    };
    let again = JobSpec { name: "ada.second".into(), ..JobSpec::clone(&first.spec) };
    let answer = world.answer(Request::Submit(again.into()));
    assert!(
        matches!(&answer, Response::Rejected(why) if why.contains("take 200000000 bytes")),
        "{answer:?}"
    );
    follow_large(&mut world, "bob.first");
    await_results(&mut world, 2);
}

#[test]
fn a_job_that_no_node_can_run_gives_up_its_room_and_waits_for_it_again() {
    let mut world = consortium(&[4; 3], 2);
    announce_room(&mut world, 700_000_000);
    world.kill_all(world.at(2, Role::Node), Death::Killed, None, Some(seconds(10.0)));
    world.run_for(seconds(1.0));
    let sites = [world.topology.sites[2].name].into();
    follow_as_large(&mut world, job("ada.first", 4, 3.0).needing(|needs| needs.sites = sites));
    world.run_for(seconds(1.0));
    follow_as_large(&mut world, job("bob.second", 4, 20.0));
    world.run_for(seconds(7.0));
    assert!(world.kernels("bob").count() > 0, "Bob's job has not begun");
    await_results(&mut world, 2);
    let second_ended = world.kernels("bob").filter_map(|run| run.ended).max();
    assert!(world.kernels("ada").map(|run| run.began).min() > second_ended);
}

#[test]
fn a_job_that_ranks_starve_gives_its_room_to_their_own() {
    let mut world = consortium(&[2; 3], 1);
    announce_room(&mut world, 700_000_000);
    let ranks = world.hold_slots(6, 120.0);
    follow_large(&mut world, "bob.other");
    world.run_for(seconds(5.0));
    let step = enter_as_large(&mut world, job("ada.step", 4, 3.0));
    world.follow_among(ranks, step);
    world.saves_within("ada.step", 80.0);
    assert_eq!(world.kernels("bob").count(), 0);
    world.saves_within("bob.other", 200.0);
}
