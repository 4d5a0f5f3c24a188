//! Random chains under edits, upgrades, lost outputs, cancels and resumes. Each output states the versions
//! of its input and its programs, and no success may mix them.

use std::{collections::BTreeSet, sync::Mutex};

use gridspan_lab::testing::wait_until;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::empty_caches;
use crate::reads::Sites;

const CHAINS: u64 = 8;
const CHUNKS: usize = 6;

/// A survey, and the jobs `a`, `b` and `c`, of which each reads the one before.
struct Chain<'a> {
    sites: &'a Sites,
    number: u64,
    random: StdRng,
    /// What has been done to it.
    story: Vec<String>,
    edits: u32,
}

impl Chain<'_> {
    /// `@` stands for the chain's number.
    fn attempt(&mut self, script: &str) -> Option<String> {
        let script = script.replace('@', &self.number.to_string());
        let output = self.sites.workstation.lab.attempt("north", &script);
        self.story.push(format!("{script}: {}", String::from_utf8_lossy(&output.stderr)));
        assert!(matches!(output.status.code(), Some(0..=2)), "{}", self.story.join("\n"));
        output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
    }

    fn require(&mut self, script: &str) {
        assert!(self.attempt(script).is_some(), "{}", self.story.join("\n"));
    }

    fn install(&mut self, job: &str) {
        self.story.push(format!("the program of {job} gets version {}", self.edits));
        let program = format!("#!/bin/sh\nprintf '%-31s\\n' \"$(xargs) {job}{}\"", self.edits);
        static DRAFT: Mutex<()> = Mutex::new(());
        let _alone = DRAFT.lock();
        self.sites.install(&format!("{job}{}", self.number), &program);
    }

    fn write_survey(&mut self, then: &str) {
        self.require(&format!("seq -f '%g s{}' {CHUNKS} 1<>survey@; {then}", self.edits));
    }

    fn command(job: &str, input: &str) -> String {
        format!("gridspan submit --id {job}@ -i {input} --reduce concat -- ./kernel {job}@")
    }

    fn begin(&mut self) {
        self.write_survey("touch -r kernel survey@");
        ["a", "b", "c"].into_iter().for_each(|job| self.install(job));
        let kind = ["", "--intermediate"].choose(&mut self.random).unwrap();
        self.require(&Self::command("a", "survey@ --split bytes:5 --intermediate"));
        self.require(&Self::command("b", &format!("job:a@ --split bytes:32 {kind}")));
        self.disturb("a");
        self.attempt("timeout 200 gridspan wait b@");
    }

    fn edit(&mut self) {
        self.edits += 1;
        match *["a", "b", "c", "survey", "date"].choose(&mut self.random).unwrap() {
            "survey" => self.write_survey("true"),
            "date" => self.write_survey("touch -r kernel survey@"),
            job => self.install(job),
        }
    }

    /// Once the job has done some of its work, or has ended.
    fn disturb(&mut self, job: &str) {
        let ask = format!("gridspan status {job}{} --json", self.number);
        wait_until("the job has begun", || {
            let output = self.sites.workstation.lab.attempt("north", &ask);
            let status: serde_json::Value =
                serde_json::from_slice(&output.stdout).unwrap_or_default();
            status["computed"] != 0
                || ["failed", "cancelled"].iter().any(|state| status["state"] == *state)
        });
        let is_cancelled = self.random.random_bool(0.4);
        if is_cancelled {
            self.attempt(&format!("gridspan cancel {job}@"));
        }
        if self.random.random_bool(0.25) {
            self.edit();
        }
        if is_cancelled {
            self.resume();
        }
    }

    fn resume(&mut self) {
        self.attempt("gridspan resume a@; gridspan resume b@; gridspan resume c@");
    }

    /// Whether it has succeeded.
    fn finish(&mut self) -> bool {
        if self.random.random_bool(0.5) {
            self.edit();
        }
        let input = ["job:a@", "job:b@", "job:a@ job:b@"].choose(&mut self.random).unwrap();
        self.attempt(&Self::command("c", &format!("{input} --split bytes:32")));
        self.disturb("c");
        let fetch = "timeout 200 gridspan wait c@ && gridspan fetch c@ -o /dev/stdout";
        let result = self.attempt(fetch).or_else(|| {
            self.resume();
            self.attempt(fetch)
        });
        let story = self.story.join("\n");
        let Some(result) = result else {
            assert!(self.edits > 0, "a sound chain has failed: {story}");
            return false;
        };
        let numbers = result.lines().map(|row| row[..1].parse::<usize>().unwrap());
        assert!(numbers.eq(input.split(' ').flat_map(|_| 1..=CHUNKS)), "{result}{story}");
        let versions =
            BTreeSet::from_iter(result.lines().flat_map(|row| row.split_whitespace().skip(1)));
        let sources = BTreeSet::from_iter(versions.iter().map(|version| &version[..1]));
        assert_eq!(versions.len(), sources.len(), "versions are mixed:\n{result}{story}");
        true
    }
}

/// `$GRIDSPAN_SEED` draws other chains.
#[test]
fn no_random_chain_mixes_versions() {
    let seed: u64 = std::env::var("GRIDSPAN_SEED").map_or(1, |seed| seed.parse().unwrap());
    println!("to replay: GRIDSPAN_SEED={seed}");
    let sites = &Sites::new();
    sites.kernel("sleep .1; $apps/$1");
    let mut chains = Vec::from_iter((0..CHAINS).map(|number| {
        let random = StdRng::seed_from_u64(seed * CHAINS + number);
        Chain { sites, number, random, story: Vec::new(), edits: 0 }
    }));
    std::thread::scope(|scope| {
        chains.iter_mut().for_each(|chain| drop(scope.spawn(|| chain.begin())))
    });
    empty_caches(&sites.workstation, &[["north", "east", "west"][seed as usize % 3]]);
    let successes = std::thread::scope(|scope| {
        let threads = Vec::from_iter(chains.iter_mut().map(|chain| scope.spawn(|| chain.finish())));
        Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap()))
    });
    println!("successes: {successes:?}");
}
