//! Users of MPI jobs, and the checks of what their ranks saw.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use gridspan_checkers::{
    Promise, Violation,
    ranks::{MpiRun, check_ranks},
};
use gridspan_model::{
    Needs,
    job::{JobSpec, Work},
    mpi::{Folder, MapBy, Mpi, Trigger},
    status::Outcome,
};
use gridspan_nemesis::log_uniform;
use gridspan_protocol::{
    gang::{Record, record},
    request::{JobStatus, Request, Response},
};
use rand::Rng;

use super::users::any_site;
use crate::{client::user, process::Program, program::RankProgram, world::World};

const POLL: Duration = Duration::from_millis(300);

/// What the users of MPI jobs are waiting for, and have been told.
#[derive(Default)]
pub struct MpiUsers {
    pending: BTreeSet<String>,
    /// The files of each job that was reported done.
    done: BTreeMap<String, Arc<Folder>>,
    violations: Vec<Violation>,
}

impl MpiUsers {
    pub fn are_done(&self) -> bool {
        self.pending.is_empty()
    }
}

/// Submits a job after the delay, and follows it to its end.
pub fn arrive(world: &mut World, delay: Duration) {
    arrive_as(world, delay, |_, _| {});
}

/// The same, with a say in the program and its outage limit.
pub fn arrive_as(
    world: &mut World,
    delay: Duration,
    change: impl FnOnce(&mut RankProgram, &mut Duration),
) {
    let slots: u32 = world.topology.sites.iter().map(|site| site.nodes * site.slots).sum();
    let (name, random) = (format!("mpi{}", world.gangs.runs.len()), &mut world.random);
    let ranks = random.random_range(1..=slots.min(24));
    let (checkpoints, steps_a_checkpoint) =
        (random.random_range(1..=12), random.random_range(1..=3));
    let fails_at =
        (random.random_range(0..ranks), random.random_range(0..checkpoints * steps_a_checkpoint));
    let mut program = RankProgram {
        name: name.clone(),
        ranks,
        checkpoints,
        steps_a_checkpoint,
        step_time: Duration::from_secs_f64(log_uniform(0.01..0.3, random)),
        file_bytes: log_uniform(1e2..3e5, random) as u64,
        fails_at: random.random_bool(0.1).then_some(fails_at),
    };
    let map_by = if random.random() { MapBy::Site } else { MapBy::RoundRobin };
    let mut outage_limit = Duration::from_secs_f64(random.random_range(1.0..6.0));
    change(&mut program, &mut outage_limit);
    let work = Mpi {
        ranks: program.ranks,
        needs: Needs::default(),
        sites: Vec::new(),
        map_by,
        reproducible: false,
        command: vec![name.clone()],
        environment: Vec::new(),
        directory: "/".into(),
        mark: None,
        files: Folder::new(),
        pins: BTreeMap::new(),
        abi: None,
        trigger: Trigger::Call,
        restart_files: Vec::new(),
        site_builds: false,
        output_dir: Some("out".into()),
        max_restarts: 100,
        outage_limit,
        folder: Default::default(),
        programs: Default::default(),
        inherited: Default::default(),
        in_place: None,
        counts_restarts_anew: Default::default(),
        rerun_code: None,
        umask: Default::default(),
        stack_bytes: Default::default(),
        software_essence: Default::default(),
    };
    let spec = Arc::new(JobSpec {
        name: name.clone(),
        priority: random.random_range(-1..=1),
        owner: user(world, &name),
        parent: None,
        uploaded_from: Vec::new(),
        owner_revoked_before: <_>::default(),
        step_of: None,
        keep: None,
        is_lease: false,
        submission: Default::default(),
        globs: Default::default(),
        programs: Default::default(),
        submitted_at: world.wall_clock(world.processes[0].incarnation),
        work: Work::Mpi(Arc::new(work)),
    });
    let run = MpiRun { job: name.clone(), ..MpiRun::default() };
    world.gangs.runs.insert(name.clone(), (Rc::new(program), run));
    world.mpi_users.pending.insert(name);
    world.after(delay, |world| follow(world, spec, false));
}

fn follow(world: &mut World, spec: Arc<JobSpec>, is_accepted: bool) {
    let (site, name) = (any_site(world), spec.name.clone());
    let request = if is_accepted { Request::Status(name) } else { Request::Submit(spec.clone()) };
    world.ask(site, request, move |world, response| {
        match &response {
            Response::Job(status) => hear(world, status),
            Response::NoSuchJob => breach(world, &spec.name, Promise::Saved, "it has vanished"),
            Response::Unknown | Response::Unavailable { .. } => {}
            other => panic!("a sound MPI job was answered with {other:?}"),
        }
        let is_accepted = is_accepted || matches!(response, Response::Job(_));
        if world.mpi_users.pending.contains(&spec.name) {
            world.after(POLL, move |world| follow(world, spec, is_accepted));
        }
    });
}

fn breach(world: &mut World, job: &str, promise: Promise, what: &str) {
    world.mpi_users.pending.remove(job);
    world.mpi_users.violations.push(Violation { promise, job: job.into(), what: what.into() });
}

/// Each running replica's record of the job.
fn records<'a>(world: &'a World, status: &JobStatus) -> impl Iterator<Item = &'a Record> {
    world.processes.iter().filter_map(|process| match &process.program {
        Program::Replica(driver) => Some(&driver.replica.catalog()?.job(status.job)?.gang),
        _ => None,
    })
}

fn hear(world: &mut World, status: &JobStatus) {
    let name = &status.spec.name;
    let was_synced = |blob| {
        let copies = world.clients.synced.range((blob, 0)..=(blob, usize::MAX));
        world.is_saving_majority(copies.map(|&(_, pid)| pid))
    };
    if !records(world, status).flat_map(Record::saved).all(was_synced) {
        return breach(world, name, Promise::Saved, "files count as saved before they were synced");
    }
    let progress = status.job_record.progress.mpi.clone().unwrap_or_default();
    let (program, run) = world.gangs.runs.get_mut(name).expect("it was described");
    if let Some(latest) = progress.incarnations.len().checked_sub(1) {
        run.incarnations.resize_with(run.incarnations.len().max(latest + 1), Default::default);
        let seen_saved = &mut run.incarnations[latest].seen_saved;
        *seen_saved = progress.checkpoint.max(*seen_saved);
    }
    // An incarnation that no site began has no word of its own on this.
    for (log, it) in run.incarnations.iter_mut().zip(&progress.incarnations) {
        log.from_checkpoint = it.from_checkpoint;
    }
    let must_fail = program.fails_at.is_some();
    let Some(outcome) = &status.outcome else { return };
    match outcome {
        Outcome::Saved(result) if !must_fail => {
            let is_it = |outputs: &Arc<Folder>| record::summary(outputs) == *result;
            let outputs = records(world, status).find_map(|it| it.outputs.clone().filter(is_it));
            // Whoever answered may have died since.
            let Some(outputs) = outputs else { return };
            world.mpi_users.done.insert(name.clone(), outputs);
            world.count_note(match progress.incarnations.last() {
                Some(last) if last.from_checkpoint > 0 => "an MPI job was done from a checkpoint",
                _ => "an MPI job was done from its beginning",
            });
        }
        Outcome::Failed(_) if must_fail && progress.exit_code == Some(3) => {
            world.count_note("an MPI program failed")
        }
        Outcome::Failed(why)
            if why.starts_with("too many ranks") && progress.incarnations.is_empty() =>
        {
            world.count_note("an MPI job found too few slots")
        }
        other => breach(world, name, Promise::Ranks, &format!("it ended as {other:?}")),
    }
    world.mpi_users.pending.remove(name);
}

/// From the disks of the replicas that are alive. A file with no sound copy there is left out.
fn outputs_of(world: &World, files: &Folder) -> BTreeMap<String, Vec<u8>> {
    let disks = || world.disks.iter().filter(|(pid, _)| world.processes[**pid].is_alive());
    let read =
        |blob| disks().find_map(|(_, disk)| disk.blob_store.get(&blob).filter(|it| it.sound));
    let found = files.iter().filter_map(|(path, file)| Some((path, read(file.blob)?)));
    found.map(|(path, copy)| (path.display().to_string(), copy.values.to_vec())).collect()
}

/// After the audit's faults.
pub fn check(world: &World) -> Vec<Violation> {
    let mut violations = world.mpi_users.violations.clone();
    for (name, (program, run)) in &world.gangs.runs {
        let outputs = world.mpi_users.done.get(name).map(|files| outputs_of(world, files));
        violations.extend(check_ranks(&MpiRun { outputs, ..run.clone() }, &program.undisturbed()));
    }
    violations
}
