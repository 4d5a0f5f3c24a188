//! One run of `ledger.c` on a lab of its own, as a user at `west` sees it.

use std::{
    collections::BTreeMap,
    fs,
    path::PathBuf,
    process::{Child, Stdio},
    sync::OnceLock,
    thread,
};

use gridspan_checkers::{
    folder::Tree,
    ranks::{Incarnation, MpiRun, check_ranks},
};
use gridspan_lab::{
    Host,
    testing::{THREE_SITES, TestLab, site, wait_until},
};
use serde_json::Value;
use tempfile::TempDir;

use crate::{
    folder,
    logs::{Logs, RANKS},
};

pub const STEPS: u64 = 30;
/// Its broadcast and its reduce carry 4 MB, from and to rank 1.
pub const HEAVY_STEP: u64 = 7;

const BINARY: &str = env!("GRIDSPAN_PROGRAM");
pub const SOURCE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/ranks/ledger.c");
const HOME: &str = "west";
const ELSEWHERE: &str = "north";

/// A lab, the job on it, and what its user has been told so far.
pub struct Trial {
    pub lab: TestLab,
    pub logs: Logs,
    folder: TempDir,
    /// The job's folder, if the ranks work on files.
    pub files: Option<PathBuf>,
    /// The replicas whose disks have been full. One that cannot write its log stops, by design.
    pub may_stop: Vec<Host>,
    mpirun: Option<Child>,
    /// By incarnation.
    seen_saved: BTreeMap<usize, u64>,
}

impl Trial {
    pub fn prepare(mpi: &str) -> Self {
        Self::on(TestLab::up(BINARY, THREE_SITES), mpi)
    }

    /// The ranks also work on files, and each host has a disk that can be filled.
    pub fn with_files(mpi: &str) -> Self {
        let lab = TestLab::up_with(BINARY, THREE_SITES, |options| options.disk_mib = Some(128));
        let mut trial = Self::on(lab, mpi);
        folder::submit(trial.files.insert(trial.lab.dir(site(HOME)).join("work")));
        trial
    }

    fn on(lab: TestLab, mpi: &str) -> Self {
        lab.run(HOME, &format!("mpicc.{mpi} -O1 -o ledger {SOURCE}"));
        let folder = TempDir::with_prefix_in("ranks-", lab.shared()).unwrap();
        Self {
            lab,
            logs: Logs(folder.path().into()),
            folder,
            files: None,
            may_stop: Vec::new(),
            mpirun: None,
            seen_saved: [].into(),
        }
    }

    /// Unless the options say otherwise, north has ranks 0 and 1, east 2 and 3, and west 4 and 5.
    pub fn start(&mut self, way: &str, options: &str) {
        let (folder, ranks) = (self.logs.0.display(), RANKS.len());
        // With files, each step changes all of them before its restart file.
        let state = if self.files.is_some() { "--restart-files '*'" } else { "" };
        let trigger =
            if way == "call" { "".into() } else { format!("--checkpoint-{way} 'state*' {state}") };
        let (enter, files, up) = match self.files {
            Some(_) => ("cd work", "-x FILES=1", ".."),
            None => (":", "", "."),
        };
        let order = if options.contains("--map-by") { "" } else { "--map-by site" };
        let script = format!(
            "{enter}; exec gridspan mpirun --id ledger -n {ranks} {order} {files} {trigger} {options} \
             -x GRIDSPAN_COLLECTIVE_LOG={folder} {up}/ledger {way} {STEPS} {HEAVY_STEP} {folder} \
             >{folder}/mpirun.txt 2>&1"
        );
        self.mpirun = Some(self.lab.shell(HOME, &script).stdin(Stdio::null()).spawn().unwrap());
    }

    /// Null if no scheduler answers. The checkpoint that it reports is a promise, and is noted.
    pub fn status(&mut self) -> Value {
        let said = self.lab.attempt(HOME, "timeout 20 gridspan status ledger --json").stdout;
        let status = serde_json::from_slice::<Value>(&said).unwrap_or_default()["mpi"].take();
        if let Some((incarnation, saved)) =
            status["restarts"].as_u64().zip(status["checkpoint"].as_u64())
        {
            let seen = self.seen_saved.entry(incarnation as usize).or_default();
            *seen = saved.max(*seen);
        }
        status
    }

    #[track_caller]
    pub fn wait_until_saved(&mut self, checkpoint: u64) {
        wait_until("the checkpoint is saved", || self.status()["checkpoint"] == checkpoint);
    }

    #[track_caller]
    pub fn wait_until_reached(&self, incarnation: usize, phase: &str) {
        wait_until(&format!("all reach {phase}"), || self.logs.all_reached(incarnation, phase));
    }

    pub fn has_ended(&mut self) -> bool {
        self.mpirun.as_mut().unwrap().try_wait().unwrap().is_some()
    }

    /// Waits for the job's end, and gathers all that the ranks and the user have seen.
    pub fn record(&mut self) -> MpiRun {
        wait_until("mpirun has ended", || self.has_ended());
        let mut status = Value::Null;
        wait_until("the scheduler answers", || {
            status = self.status();
            !status.is_null()
        });
        let reported = status["incarnations"].as_array().unwrap();
        assert!(
            self.logs.latest() < reported.len(),
            "ranks ran that the scheduler knows nothing of"
        );
        let incarnation = |(number, report): (usize, &Value)| Incarnation {
            from_checkpoint: report["from_checkpoint"].as_u64().unwrap(),
            seen_saved: self.seen_saved.get(&number).copied().unwrap_or(0),
            ranks: RANKS.map(|rank| self.logs.of(number, rank)).collect(),
        };
        let incarnations = reported.iter().enumerate().map(incarnation).collect();
        let is_done = self.mpirun.as_mut().unwrap().wait().unwrap().success();
        MpiRun { job: "ledger".into(), incarnations, outputs: is_done.then(|| self.fetch()) }
    }

    /// Demands that the job is done, that it broke no promise, and that no rank is left.
    #[track_caller]
    pub fn finish(&mut self) -> MpiRun {
        let run = self.record();
        assert_eq!(check_ranks(&run, undisturbed()), [], "promise 3 is broken");
        assert!(run.outputs.is_some(), "the job failed: {}", self.said());
        let differences = self.folder_differences();
        assert!(differences.is_empty(), "the folder is not as on one machine: {differences:#?}");
        let is_gone = |incarnation| self.logs.living(incarnation) == 0;
        wait_until("every rank is gone", || (0..run.incarnations.len()).all(is_gone));
        let crashes = self.lab.crashes().unwrap();
        for member in crashes.iter().map(|it| &it.member) {
            let log = fs::read_to_string(self.lab.folder().log(member)).unwrap();
            let stops = log.matches("cannot write the log: No space left").count();
            let ends = crashes.iter().filter(|it| it.member == *member).count();
            let is_by_design = self.may_stop.contains(&member.host) && ends <= stops;
            assert!(is_by_design, "{} ended by itself", member.peer);
        }
        run
    }

    /// In the user's folder, and in a copy of it as submitted into which another site fetches the result.
    pub fn folder_differences(&self) -> Vec<String> {
        let Some(own) = &self.files else { return Vec::new() };
        let copy = self.lab.dir(site(ELSEWHERE)).join("copy");
        folder::submit(&copy);
        let fetch = || self.lab.attempt(ELSEWHERE, "gridspan fetch ledger --output copy");
        wait_until("another site has fetched the result", || fetch().status.success());
        let trees = [own, &copy].map(|it| Tree::read(it).unwrap());
        trees.iter().flat_map(|tree| tree.differences(folder::on_one_machine())).collect()
    }

    pub fn said(&self) -> String {
        fs::read_to_string(self.logs.0.join("mpirun.txt")).unwrap_or_default()
    }

    fn fetch(&self) -> BTreeMap<String, Vec<u8>> {
        self.lab.run(HOME, "gridspan fetch ledger --output fetched");
        let files = fs::read_dir(self.lab.dir(site(HOME)).join("fetched")).unwrap().flatten();
        files
            .filter(|it| {
                self.files.is_none() || it.file_name().to_string_lossy().starts_with("rank")
            })
            .map(|it| (it.file_name().into_string().unwrap(), fs::read(it.path()).unwrap()))
            .collect()
    }
}

impl Drop for Trial {
    fn drop(&mut self) {
        if thread::panicking() {
            self.folder.disable_cleanup(true);
            let status = self.lab.attempt(HOME, "timeout 5 gridspan status ledger").stdout;
            let (status, logs) = (String::from_utf8_lossy(&status), self.logs.0.display());
            eprintln!("{status}{}the ranks' logs are in {logs}", self.said());
        }
    }
}

/// One serves for both MPIs and every way of checkpointing, since none may change a bit.
pub fn undisturbed() -> &'static MpiRun {
    static RUN: OnceLock<MpiRun> = OnceLock::new();
    RUN.get_or_init(|| {
        let mut trial = Trial::prepare("mpich");
        trial.start("call", "");
        let run = trial.record();
        assert_eq!(run.outputs.as_ref().map(BTreeMap::len), Some(RANKS.len()));
        assert_eq!(run.incarnations.len(), 1);
        assert!(
            run.incarnations[0].ranks.iter().all(|it| it.collectives.len() as u64 >= 5 * STEPS)
        );
        assert_eq!(check_ranks(&run, &run), []);
        run
    })
}
