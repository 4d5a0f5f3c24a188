//! MPI jobs as their users see them: through `gridspan mpirun`, on three sites of two nodes.

mod changes;
mod checkpoints;
mod conflicts;
mod crashes;
mod deliveries;
mod environment;
mod errors;
mod files;
mod launching;
mod losses;
mod neighbours;
mod one_site;
mod origin;
mod placing;
mod programs;
mod reads;
mod restarts;
mod rows;
mod slots;
mod unshared;
mod unsynced;
mod versions;

use std::{
    fs,
    path::{Path, PathBuf},
    process::{Child, Stdio},
};

use gridspan_lab::testing::{THREE_SITES, TestLab, site, wait_until};
use procfs::process::Process;
use serde_json::Value;

const BINARY: &str = env!("GRIDSPAN_PROGRAM");
const SOURCES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/mpi");
const MPIS: [&str; 2] = ["openmpi", "mpich"];

/// A user at one site, in the folder that it exports and that no other site can see.
struct User {
    lab: TestLab,
    at: &'static str,
}

/// `gridspan mpirun` in the background.
struct Running<'a> {
    user: &'a User,
    id: &'static str,
    command: Child,
}

impl User {
    fn at(at: &'static str) -> Self {
        Self::on(THREE_SITES, at)
    }

    fn on(topology: &str, at: &'static str) -> Self {
        Self { lab: TestLab::up(BINARY, topology), at }
    }

    /// Each host has a file system of its own, which can be filled.
    fn with_small_disks(at: &'static str) -> Self {
        let lab = TestLab::up_with(BINARY, THREE_SITES, |options| options.disk_mib = Some(128));
        Self { lab, at }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.lab.dir(site(self.at)).join(name)
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap_or_default()
    }

    #[track_caller]
    fn run(&self, script: &str) -> String {
        self.lab.run(self.at, script)
    }

    /// The lines that the ranks print, sorted.
    #[track_caller]
    fn mpirun(&self, arguments: &str) -> Vec<String> {
        let output = self.run(&format!("timeout 300 gridspan mpirun {arguments}"));
        let mut lines: Vec<_> = output.lines().map(String::from).collect();
        lines.sort();
        lines
    }

    #[track_caller]
    fn fails(&self, arguments: &str, code: i32, words: &str) {
        let output = self.lab.attempt(self.at, &format!("timeout 120 gridspan mpirun {arguments}"));
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(code), "`{arguments}` said: {stderr}");
        assert!(stderr.contains(words), "`{arguments}` did not say `{words}`: {stderr}");
    }

    /// Its output goes to `ID.out` and `ID.err`.
    fn start(&self, id: &'static str, arguments: &str) -> Running<'_> {
        let mark = self.lab.shared().join(id);
        let options = format!("--id {id} -x MARK={}", mark.display());
        let script = format!("exec gridspan mpirun {options} {arguments} >{id}.out 2>{id}.err");
        let command = self.lab.shell(self.at, &script).stdin(Stdio::null()).spawn().unwrap();
        Running { user: self, id, command }
    }

    fn compile(&self, compiler: &str, mpi: &str, source: &str, program: &str) {
        self.run(&format!("{compiler}.{mpi} -o {program} {SOURCES}/{source}"));
    }

    /// The payload that has entered these sites. Bytes on the wire also grow with the time taken.
    fn received_at(&self, sites: &[&str]) -> u64 {
        let at = |site: &&str| self.lab.metric(site, "gridspan_link_payload_received_bytes_total");
        sites.iter().map(at).sum::<usize>() as u64
    }

    /// A file for which programs wait.
    fn gate(&self) -> String {
        self.lab.shared().join("gate").display().to_string()
    }

    fn open_gate(&self) {
        fs::write(self.gate(), "").unwrap();
    }
}

impl Running<'_> {
    /// Waits for the job to be accepted, and for a scheduler to answer.
    #[track_caller]
    fn status(&self) -> Value {
        let mut status = Value::Null;
        wait_until("the job has a status", || {
            let said =
                self.user.lab.attempt(self.user.at, &format!("gridspan status {} --json", self.id));
            status = serde_json::from_slice(&said.stdout).unwrap_or_default();
            !status["state"].is_null()
        });
        status
    }

    fn output(&self) -> String {
        self.user.read(&format!("{}.out", self.id))
    }

    #[track_caller]
    fn wait_for_lines(&self, count: usize) {
        wait_until("the ranks have printed", || self.output().matches('\n').count() >= count);
    }

    /// The processes of the ranks that have this in their environment, by the machine's own ids.
    fn processes(&self, variable: &str) -> Vec<i32> {
        let mark = format!("MARK={}", self.user.lab.shared().join(self.id).display());
        let is_rank = |folder: &Path| {
            let environment = fs::read_to_string(folder.join("environ")).unwrap_or_default();
            [&mark, variable]
                .iter()
                .all(|wanted| environment.split('\0').any(|entry| entry == *wanted))
        };
        let folders =
            fs::read_dir("/proc").unwrap().flatten().filter(|entry| is_rank(&entry.path()));
        folders.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).collect()
    }

    /// The rank's first process. One look may miss it, since a process shows no environment during
    /// an `exec`, and its children may have lower ids.
    #[track_caller]
    fn rank(&self, rank: usize) -> i32 {
        let mut first = None;
        wait_until(&format!("rank {rank} is running"), || {
            let mut found = self.processes(&format!("GRIDSPAN_RANK={rank}")).into_iter();
            first = found.find(|&process| is_child_of_sandbox(process).unwrap_or(false));
            first.is_some()
        });
        first.unwrap()
    }

    #[track_caller]
    fn kill_rank(&self, rank: usize) {
        signal(self.rank(rank), libc::SIGKILL);
    }

    #[track_caller]
    fn expect_exit(&mut self, code: i32) {
        wait_until("mpirun has ended", || self.command.try_wait().unwrap().is_some());
        let said = self.user.read(&format!("{}.err", self.id));
        assert_eq!(self.command.wait().unwrap().code(), Some(code), "{}{said}", self.output());
    }
}

impl Drop for Running<'_> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let script =
                format!("timeout 10 tail {0}.out {0}.err; timeout 10 gridspan status {0}", self.id);
            let said = self.user.lab.shell(self.user.at, &script).output();
            eprintln!(
                "{}",
                String::from_utf8_lossy(&said.map(|said| said.stdout).unwrap_or_default())
            );
        }
    }
}

/// A sandbox's first process has the id 1 there.
fn is_child_of_sandbox(process: i32) -> procfs::ProcResult<bool> {
    let parent = Process::new(Process::new(process)?.stat()?.ppid)?;
    Ok(parent.status()?.nspid.is_some_and(|ids| ids.ends_with(&[1])))
}

fn signal(process: i32, signal: i32) {
    // SAFETY: touches no memory.
    assert_eq!(unsafe { libc::kill(process, signal) }, 0);
}
