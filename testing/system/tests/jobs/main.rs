//! Divisible jobs as their users see them: through the command line, on a lab and with `--local`.

mod arrays;
mod bad_input;
mod c_library;
mod chains;
mod checkpoints;
mod crashes;
mod crop;
mod failing_fast;
mod faults;
mod generated;
mod incremental;
mod installations;
mod kept_work;
mod leftovers;
mod lifecycle;
mod local_inputs;
mod long_lived;
mod many_files;
mod named_results;
mod needs;
mod node_sets;
mod objects;
mod odd_sites;
mod old_machines;
mod one_chunk;
mod order;
mod own_files;
mod pipelines;
mod prefixes;
mod reads;
mod results;
mod sharing;
mod software;
mod task_arrays;
mod traces;
mod versions;
mod view;
mod watching;

use std::{fs, path::PathBuf, process::Output};

use gridspan_lab::testing::{THREE_SITES, TestLab, site, wait_until};
use serde_json::Value;

const BINARY: &str = env!("GRIDSPAN_PROGRAM");

/// Eight chunks of one byte, from the file that [`Workstation::new`] writes.
const EIGHT: &str = "--input eight --split bytes:1 --reduce concat";

/// A user at the site `north`, in the folder that it exports.
struct Workstation {
    lab: TestLab,
}

impl Workstation {
    fn new() -> Self {
        Self::on(THREE_SITES)
    }

    fn on(topology: &str) -> Self {
        let workstation = Self { lab: TestLab::up(BINARY, topology) };
        workstation.write("eight", b"abcdefgh");
        workstation
    }

    fn path(&self, name: &str) -> PathBuf {
        self.lab.dir(site("north")).join(name)
    }

    fn write(&self, name: &str, bytes: impl AsRef<[u8]>) {
        fs::write(self.path(name), bytes).unwrap();
    }

    fn read(&self, name: &str) -> Vec<u8> {
        fs::read(self.path(name)).unwrap()
    }

    #[track_caller]
    fn run(&self, script: &str) -> String {
        self.lab.run("north", script)
    }

    #[track_caller]
    fn json(&self, script: &str) -> Value {
        serde_json::from_str(&self.run(script)).unwrap()
    }

    /// Demands that the cluster and `--local` both give exactly these bytes.
    #[track_caller]
    fn expect(&self, job: &str, expected: &[u8]) {
        for (flag, name) in [("", "cluster.out"), ("--local", "local.out")] {
            self.run(&format!("gridspan run {flag} --output {name} {job}"));
            assert!(self.read(name) == expected, "`{flag} {job}` gave other bytes");
            fs::remove_file(self.path(name)).unwrap();
        }
    }

    #[track_caller]
    fn fails(&self, script: &str, code: i32, words: &[&str]) -> String {
        failure(script, &self.lab.attempt("north", script), code, words)
    }

    fn wait_until_computed(&self, id: &str, chunks: u64) {
        wait_until("chunks are computed", || {
            let status = self.lab.attempt("north", &format!("gridspan status {id} --json"));
            let status: Value = serde_json::from_slice(&status.stdout).unwrap_or_default();
            status["computed"].as_u64() >= Some(chunks)
        });
    }

    /// Options for a `cat` whose last chunk waits until [`open_gate`](Self::open_gate).
    fn gated(&self) -> String {
        let gate = self.gate().display().to_string();
        format!("-- sh -c 'while [ $GRIDSPAN_CHUNK = 7 -a ! -e {gate} ]; do sleep .05; done; cat'")
    }

    /// Outside every export, where all the sites can see it.
    fn gate(&self) -> PathBuf {
        self.outside("gate")
    }

    fn open_gate(&self) {
        fs::write(self.gate(), "").unwrap();
    }

    fn outside(&self, name: &str) -> PathBuf {
        self.lab.shared().join(name)
    }
}

/// Demands the exit code, and that standard error has all the words. Returns standard error.
#[track_caller]
fn failure(what: &str, output: &Output, code: i32, words: &[&str]) -> String {
    let stderr = String::from_utf8_lossy(&output.stderr).into_owned();
    assert_eq!(output.status.code(), Some(code), "`{what}` said: {stderr}");
    for word in words {
        assert!(stderr.contains(word), "`{what}` did not mention `{word}`: {stderr}");
    }
    stderr
}
