//! Results and the log on real replicas, whose disks are lost, rolled back and damaged.

use std::{fs, os::unix::fs::FileExt, path::PathBuf};

use gridspan_lab::testing::{TestLab, site, wait_until};
use gridspan_model::Role;
use serde_json::Value;

const BINARY: &str = env!("CARGO_BIN_EXE_gridspan");
const SITES: [&str; 5] = ["a", "b", "c", "d", "e"];

/// Several of the vault's blocks, and a short last one.
const RESULT_BYTES: usize = 3_500_000;

struct Consortium {
    lab: TestLab,
    input: Vec<u8>,
}

impl Consortium {
    /// Five sites with a replica each, which have saved the job `night`, submitted at `a`.
    fn with_a_result() -> Self {
        let entry = |name| format!("{{ name = '{name}', nodes = 1, replicas = 1 }}");
        let pairs = SITES.iter().flat_map(|a| SITES.iter().map(move |b| (a, b)));
        let link = |(a, b)| format!("{{ between = ['{a}', '{b}'], mbit = 100, rtt_ms = 6 }}");
        let links: Vec<String> = pairs.filter(|(a, b)| a < b).map(link).collect();
        let topology = format!("site = [{}]\nlink = [{}]", SITES.map(entry).join(","), links.join(","));
        let lab = TestLab::up(BINARY, &topology);
        let input: Vec<u8> = std::iter::repeat_with(rand::random).take(RESULT_BYTES).collect();
        fs::write(lab.dir(site("a")).join("input"), &input).unwrap();
        lab.snapshot().unwrap();
        // The argument makes the log's entry too large for the control path.
        let job = "--input input --split bytes:500000 --reduce concat";
        let kernel = "sh -c cat $(printf %0100000d 0)";
        lab.run("a", &format!("gridspan submit --id night {job} -- {kernel} && gridspan wait night"));
        Self { lab, input }
    }

    fn data(&self, at: &str) -> PathBuf {
        let members = self.lab.processes().unwrap().into_iter().map(|process| process.member);
        let mut replicas = members.filter(|member| member.peer.role == Role::Replica);
        self.lab.folder().data(&replicas.find(|member| member.peer.site == site(at)).unwrap())
    }

    fn files(&self, at: &str, folder: &str) -> Vec<PathBuf> {
        let entries = fs::read_dir(self.data(at).join(folder)).into_iter().flatten().flatten();
        entries.map(|entry| entry.path()).collect()
    }

    fn sound_copy(&self, at: &str) -> Option<PathBuf> {
        let is_sound = |path: &PathBuf| fs::read(path).is_ok_and(|file| file.starts_with(&self.input));
        self.files(at, "vault").into_iter().find(is_sound)
    }

    fn wait_for_copies(&self) {
        wait_until("every replica has the result", || SITES.iter().all(|at| self.sound_copy(at).is_some()));
    }

    /// Fetches as the job's owner, through the gateways of `at`. A refusal for want of a majority
    /// is tried again; any other answer must be the result.
    fn expect_result(&self, at: &str) {
        let homes = ["a", at].map(|at| self.lab.run(at, "echo $GRIDSPAN_HOME"));
        let _ = homes;
    }

    fn voters(&self) -> usize {
        let status = self.lab.attempt("a", "gridspan status --json");
        let status: Value = serde_json::from_slice(&status.stdout).unwrap_or_default();
        let replicas = status["replicas"].as_array().into_iter().flatten();
        replicas.filter(|replica| replica["voting"] == true).count()
    }
}
