//! MPI jobs beside chunks that hang, and on replicas that lose their disks.

use gridspan_model::{
    JobId,
    workload::{Action, Disk, Victim},
};

use super::*;
use crate::{chaos::mpi, process::Program};

/// The only job, once a replica knows of it.
fn accepted(world: &mut World) -> JobId {
    let find = |world: &World| {
        world.processes.iter().find_map(|process| match &process.program {
            Program::Replica(driver) => Some(driver.replica.catalog()?.open_jobs().next()?.0),
            _ => None,
        })
    };
    while find(world).is_none() {
        world.run_for(seconds(0.001));
    }
    find(world).unwrap()
}

fn arrive(world: &mut World, ranks: u32) {
    mpi::arrive_as(world, Duration::ZERO, |program, outage_limit| {
        *outage_limit = seconds(30.0);
        (program.ranks, program.fails_at, program.file_bytes) = (ranks, None, 1000);
        (program.checkpoints, program.steps_a_checkpoint) = (1, 1);
    });
}

/// The ranks take every slot on which the chunk could be repeated.
#[test]
fn ranks_do_not_wait_for_ever_for_a_chunk_that_hangs() {
    let mut world = consortium(&[1, 1, 0], 1);
    world.alter(0, |machine| machine.slowness = Some(1e6));
    job("job", 1, 1.0).priority(-1).follow(&mut world);
    world.run_for(seconds(1.0));
    assert_eq!(world.kernels("job").count(), 1);
    arrive(&mut world, 2);
    assert!(world.run_until(seconds(60.0), |world| world.mpi_users.are_done()));
    assert!(mpi::check(&world).is_empty());
}

/// Site `a` has stored its files, and `d` is held up. Meanwhile one disk after another is damaged,
/// each once the one before has recovered.
#[test]
fn files_that_were_lost_before_every_site_had_stored_its_own_are_not_sealed() {
    let mut world = consortium(&[1, 0, 0, 1], 1);
    arrive(&mut world, 2);
    let job = accepted(&mut world);
    let has_draft = |world: &World| {
        world.processes.iter().any(|process| match &process.program {
            Program::Replica(driver) => driver
                .replica
                .catalog()
                .is_some_and(|catalog| catalog.job(job).is_some_and(|it| it.gang.draft.is_some())),
            _ => false,
        })
    };
    while !has_draft(&world) {
        world.run_for(seconds(0.001));
    }
    world.pause_all(world.at(3, Role::Gateway), Some(seconds(25.0)));
    world.run_for(seconds(1.0));
    assert!(world.disks.values().filter(|disk| !disk.blob_store.is_empty()).count() >= 2);
    for replica in world.with_role(Role::Replica) {
        world.kill_all(vec![replica], Death::PowerCut, Some(Disk::Corrupt), Some(seconds(0.1)));
        assert!(world.run_until(seconds(10.0), |world| world.faults.recovering.is_none()));
    }
    assert!(world.run_until(seconds(90.0), |world| world.mpi_users.are_done()));
    assert!(mpi::check(&world).is_empty(), "{:?}", mpi::check(&world));
}

#[test]
fn a_new_scheduler_launches_the_ranks_that_the_last_one_placed() {
    let mut world = consortium(&[0, 0, 0, 2], 1);
    arrive(&mut world, 2);
    // Not before, since the user may be at that site.
    let job = accepted(&mut world);
    let sites = vec![world.topology.sites[3].name];
    world.apply(Action::Partition { sites, one_way: None }, Some(seconds(5.0)));
    let starts = |world: &World| {
        let each = world.processes.iter().filter_map(|process| match &process.program {
            Program::Replica(driver) => driver.replica.catalog()?.job(job),
            _ => None,
        });
        each.map(|job| job.gang.incarnations.len()).max().unwrap_or(0)
    };
    assert!(world.run_until(seconds(2.0), |world| starts(world) == 1));
    world.run_for(seconds(0.2));
    assert!(
        world.gangs.runs.values().all(|(_, run)| run.incarnations.is_empty()),
        "they have begun"
    );
    let scheduler = world.victims(Victim::Scheduler, None, None);
    world.kill_all(scheduler, Death::PowerCut, None, None);
    assert!(world.run_until(seconds(60.0), |world| world.mpi_users.are_done()));
    assert!(mpi::check(&world).is_empty());
    assert_eq!(starts(&world), 1);
}

impl World {
    /// Starts an MPI job that takes so many slots for so long. Returns its number once its ranks run.
    pub(super) fn hold_slots(&mut self, ranks: u32, for_s: f64) -> gridspan_model::JobId {
        let name = format!("mpi{}", self.gangs.runs.len());
        mpi::arrive_as(self, Duration::ZERO, |program, outage_limit| {
            *outage_limit = seconds(30.0);
            (program.ranks, program.fails_at, program.file_bytes) = (ranks, None, 1000);
            (program.checkpoints, program.steps_a_checkpoint) = (1, for_s as _);
            program.step_time = seconds(1.0);
        });
        self.run_for(seconds(5.0));
        let Response::Job(status) = self.answer(Request::Status(name)) else { panic!() };
        status.job
    }

    /// Submits the job as one of the `ranks` would, and waits for it.
    pub(super) fn follow_among(&mut self, ranks: gridspan_model::JobId, job: Rc<SimulatedJob>) {
        let spec = self.spec(&job.name, Work::Divisible(job.work.clone()));
        self.answer(Request::Submit(JobSpec { parent: Some(ranks), ..spec }.into()));
        self.submit_and_wait(0, job);
    }
}

#[test]
fn each_mpi_job_that_waits_for_a_job_lends_it_its_nodes() {
    let (mut world, [first, second]) = super::verify::with_ranks_at_two_sites(500.0);
    let sites = [world.topology.sites[1].name].into();
    let tables = job("tables", 2, 1.0).needing(|needs| needs.sites = sites).enter(&mut world);
    world.follow_among(first, tables);
    world.run_for(seconds(10.0));
    assert_eq!(world.kernels("tables").count(), 0);
    world.ask(0, Request::WaitAmongRanks("tables".into(), second), |_, _| {});
    world.saves_within("tables", 30.0);
}
