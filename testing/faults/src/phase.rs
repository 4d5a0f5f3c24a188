//! A job that is watched, so that a fault hits in a chosen phase or else the trial fails.
//!
//! A reduce and a save are over in milliseconds. So the replicas' disks are made to hang in them,
//! which shows that they have begun, and keeps them from ending until the fault is in force.

use std::{collections::BTreeSet, fs, os::unix::fs::MetadataExt};

use anyhow::{Result, bail, ensure};
use gridspan_checkers::{Answer, State};
use gridspan_lab::Status;
use gridspan_model::{
    Role,
    workload::{Action, Event},
};
use gridspan_nemesis::Phase;
use rand::RngCore;
use walkdir::WalkDir;

use gridspan_lab::IoFault;

use crate::{TIMEOUT, job::TestJob, trial::Trial, wait_until};

/// Where watched jobs are submitted. No busy user works there.
pub const HOME: &str = "a";
pub const CHUNKS: usize = 120;
/// Larger than any other job's result, by which its save is told from theirs.
pub const CELLS: usize = 2048;
const MODEL_BYTES: usize = 6 << 20;
/// The model then takes three seconds to leave its site, or more.
const BROADCAST_MBIT: u32 = 4;

/// Those that can be observed from outside.
pub const PHASES: [Phase; 4] = [Phase::Broadcast, Phase::Midway, Phase::Reduce, Phase::Save];

/// A job whose kernels leave marks in a shared folder, from which its phase is read.
pub struct WatchedJob<'a> {
    trial: &'a Trial,
    pub spec: TestJob,
    number: u64,
}

impl<'a> WatchedJob<'a> {
    /// Submits a job, and calls `fault` in that phase of it, with the leaders as they are.
    pub fn inject_in(
        trial: &'a Trial,
        phase: Phase,
        fault: impl FnOnce(&Status) -> Result<()>,
    ) -> Result<Self> {
        let job = Self::submit(trial, phase)?;
        match phase {
            Phase::Broadcast => job.in_broadcast(fault),
            Phase::Midway => job.midway(fault),
            Phase::Reduce | Phase::Save => job.at_the_end(phase, fault),
            _ => bail!("a lab cannot aim a fault at {phase:?}"),
        }?;
        trial.note(&format!("phase: {phase:?}").to_lowercase());
        job.open_gate()?;
        Ok(job)
    }

    /// Its last chunk waits until the gate is opened.
    pub fn submit(trial: &'a Trial, phase: Phase) -> Result<Self> {
        Self::submit_sized(trial, phase, CELLS)
    }

    pub fn submit_sized(trial: &'a Trial, phase: Phase, cells: usize) -> Result<Self> {
        let (id, user) = (trial.new_id("watched"), trial.user(HOME));
        let fragile = (phase != Phase::Midway).then_some(cells);
        let mut spec = TestJob::new(&id, CHUNKS, fragile, 0.0);
        let files = marks(trial, &id, "$GRIDSPAN_SITE");
        let mut check = String::new();
        if phase == Phase::Broadcast {
            let mut model = vec![0; MODEL_BYTES];
            rand::rng().fill_bytes(&mut model);
            let name = spec.model.insert(format!("{id}.model"));
            let copy = trial.lab.shared().join(name.as_str());
            [user.folder.join(name), copy.clone()]
                .iter()
                .try_for_each(|to| fs::write(to, &model))?;
            // A kernel that is given a wrong model spoils its output.
            check = format!(
                "cmp {{model}} {} >&2 || exec head -c {} /dev/zero; ",
                copy.display(),
                8 * cells
            );
            set_links_from_home(trial, Some(BROADCAST_MBIT))?;
        }
        let (last, sleep_s) = (CHUNKS - 1, if phase == Phase::Midway { 0.25 } else { 0.05 });
        spec.kernel = format!(
            "echo $GRIDSPAN_CHUNK >>{files}.begun; sleep {sleep_s}
             while [ $GRIDSPAN_CHUNK = {last} -a ! -e {files}.open ]; do sleep 0.1; done
             {check}cat; echo $GRIDSPAN_CHUNK >>{files}.ended"
        );
        user.prepare(&spec)?;
        Ok(Self { number: user.submit_until_accepted(&spec)?, trial, spec })
    }

    fn in_broadcast(&self, fault: impl FnOnce(&Status) -> Result<()>) -> Result<()> {
        let leaders = self.trial.lab.status()?;
        wait_until("a piece of the model has crossed a link", || Ok(self.model_has_left()))?;
        fault(&leaders)?;
        let mut away = self.trial.sites().into_iter().filter(|&site| site != HOME);
        ensure!(away.all(|site| self.begun_at(site).is_empty()), "the fault missed the broadcast");
        set_links_from_home(self.trial, None)
    }

    fn model_has_left(&self) -> bool {
        let lab = &self.trial.lab;
        let away = lab.options().all_hosts().filter(|host| host.site.to_string() != HOME);
        let copies =
            away.map(|host| lab.folder().host_data(&host).join(format!("jobs/{}", self.number)));
        let entries = copies.flat_map(|copy| WalkDir::new(copy).follow_links(true));
        let mut files = entries.flatten().flat_map(|entry| entry.metadata());
        files.any(|file| file.is_file() && file.blocks() > 0)
    }

    fn midway(&self, fault: impl FnOnce(&Status) -> Result<()>) -> Result<()> {
        let leaders = self.trial.lab.status()?;
        wait_until("some chunks are computed", || Ok(self.ended().len() >= CHUNKS / 8))?;
        fault(&leaders)?;
        ensure!(self.ended().len() < CHUNKS - 1, "the fault missed the chunks in flight");
        Ok(())
    }

    fn at_the_end(&self, phase: Phase, fault: impl FnOnce(&Status) -> Result<()>) -> Result<()> {
        let (fault_injection, replicas) =
            (&self.trial.fault_injection, &self.trial.hosts(Role::Replica));
        wait_until("most chunks are computed", || Ok(self.ended().len() >= CHUNKS * 3 / 4))?;
        match phase {
            Phase::Save => {
                fault_injection.start(replicas, IoFault::HangSyncs, "/blob_store/", 8 * CELLS)?
            }
            _ => self.hold_partials()?,
        }
        self.open_gate()?;
        let has_begun = || Ok(self.ended().len() == CHUNKS && fault_injection.has_hit(replicas));
        wait_until(&format!("the {phase:?} of {} has begun", self.spec.id), has_begun)?;
        self.expect_running()?;
        fault(&self.trial.lab.status()?)?;
        fault_injection.stop(replicas)
    }

    /// From now on none of the job's work becomes safe, until the replicas' I/O fault is stopped.
    pub fn hold_partials(&self) -> Result<()> {
        let (replicas, folder) =
            (self.trial.hosts(Role::Replica), format!("/partials/{}/", self.number));
        self.trial.fault_injection.start(&replicas, IoFault::HangWrites, &folder, 0)
    }

    pub fn open_gate(&self) -> Result<()> {
        let gate = |site| marks(self.trial, &self.spec.id, site) + ".open";
        Ok(self.trial.sites().into_iter().try_for_each(|site| fs::write(gate(site), ""))?)
    }

    pub fn expect_running(&self) -> Result<()> {
        let answer = self.trial.user(HOME).status(&self.spec.id)?;
        let has_ended =
            matches!(&answer, Answer::Job { state, .. } if *state != Some(State::Running));
        ensure!(!has_ended, "{} has ended before it can have been saved: {answer:?}", self.spec.id);
        Ok(())
    }

    /// Demands that the job is done, with whatever faults are in force.
    pub fn finish_at(&self, site: &str) -> Result<()> {
        let (user, id) = (self.trial.user(site), &self.spec.id);
        let answer = user.wait(id, TIMEOUT.as_secs_f64())?;
        let is_done = matches!(answer, Answer::Job { state: Some(State::Done(_)), .. });
        ensure!(is_done, "{id} is not done: {answer:?} {}", user.report(&["status", id])?);
        user.audit(id).map(drop)
    }

    /// One entry each time that a kernel started there.
    pub fn begun_at(&self, site: &str) -> Vec<usize> {
        self.lines(site, "begun")
    }

    pub fn ended_at(&self, site: &str) -> Vec<usize> {
        self.lines(site, "ended")
    }

    pub fn ended(&self) -> BTreeSet<usize> {
        self.trial.sites().into_iter().flat_map(|site| self.ended_at(site)).collect()
    }

    /// How many of these chunks have been computed more than once.
    pub fn redone(&self, chunks: &[usize]) -> usize {
        let all =
            Vec::from_iter(self.trial.sites().into_iter().flat_map(|site| self.ended_at(site)));
        chunks.iter().filter(|&chunk| all.iter().filter(|&it| it == chunk).count() > 1).count()
    }

    fn lines(&self, site: &str, kind: &str) -> Vec<usize> {
        let file = format!("{}.{kind}", marks(self.trial, &self.spec.id, site));
        fs::read_to_string(file).unwrap_or_default().lines().flat_map(str::parse).collect()
    }
}

/// The stem of the files through which the trial and the job's kernels at a site signal each other.
fn marks(trial: &Trial, id: &str, site: &str) -> String {
    trial.lab.shared().join(format!("{id}-at-{site}")).display().to_string()
}

/// To that rate, or else back to the topology's.
fn set_links_from_home(trial: &Trial, mbit: Option<u32>) -> Result<()> {
    let links = trial.lab.options().topology.links.iter();
    for link in links.filter(|link| link.between[0].to_string() == HOME) {
        let (mbit, mbit_back) = (mbit.map_or(link.mbit, f64::from), Some(link.mbit));
        let action = Action::Link { between: link.between, mbit, mbit_back };
        trial.lab.apply(&Event { at_s: None, when: None, action, for_s: None })?;
    }
    Ok(())
}
