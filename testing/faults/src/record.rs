//! A file of JSON lines with what users sent and got back, on the wall clock.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::Write,
    path::{Path, PathBuf},
    sync::{LazyLock, Mutex},
    time::{Duration, Instant, UNIX_EPOCH},
};

use anyhow::{Context, Result};
use gridspan_checkers::{Call, History, Outage, Site};
use serde::{Deserialize, Serialize};

use crate::job::TestJob;

/// The wall clock is read once, so that a later jump of it lengthens no call.
static START: LazyLock<(Duration, Instant)> =
    LazyLock::new(|| (UNIX_EPOCH.elapsed().unwrap_or_default(), Instant::now()));

/// One line of a record.
#[derive(Serialize, Deserialize)]
pub(crate) enum Entry {
    Job(TestJob),
    /// A call that may change something is also written before it is made, with an unknown answer,
    /// in case its recorder dies.
    Call(Call),
    /// An answer that no fault can excuse, such as "bad input" for a sound job.
    Unexpected(String),
}

/// An open record. Every line is synced as it is added.
pub struct Record {
    file: Mutex<File>,
    clock_offset_s: f64,
}

impl Record {
    pub fn append_to(path: &Path, clock_offset_s: f64) -> Result<Self> {
        let file = File::options().create(true).append(true).open(path);
        let mut file = file.with_context(|| path.display().to_string())?;
        // A power cut may have left half a line.
        writeln!(file)?;
        Ok(Self { file: Mutex::new(file), clock_offset_s })
    }

    pub fn now_s(&self) -> f64 {
        let (wall_clock, start) = *START;
        (wall_clock + start.elapsed()).as_secs_f64() + self.clock_offset_s
    }

    pub(crate) fn add(&self, entry: &Entry) -> Result<()> {
        let line = serde_json::to_string(entry)? + "\n";
        let mut file = self.file.lock().unwrap();
        file.write_all(line.as_bytes())?;
        Ok(file.sync_data()?)
    }
}

/// Any number of records, merged.
#[derive(Default)]
pub struct Records {
    pub specs: Vec<TestJob>,
    pub calls: Vec<Call>,
    pub torn_lines: usize,
    unexpected: Vec<String>,
}

impl Records {
    pub fn read(paths: &[PathBuf]) -> Result<Self> {
        let (mut records, mut calls) = (Self::default(), BTreeMap::new());
        for path in paths {
            let bytes = fs::read(path).with_context(|| path.display().to_string())?;
            for line in bytes.split(|&byte| byte == b'\n').filter(|line| !line.is_empty()) {
                match serde_json::from_slice(line) {
                    Ok(Entry::Job(spec)) => records.specs.push(spec),
                    Ok(Entry::Call(call)) => {
                        let key = (call.start_s.to_bits(), call.site.clone(), call.job.clone());
                        calls.insert(key, call);
                    }
                    Ok(Entry::Unexpected(what)) => records.unexpected.push(what),
                    Err(_) => records.torn_lines += 1,
                }
            }
        }
        Ok(Self { calls: calls.into_values().collect(), ..records })
    }

    /// Every violation of a promise, in words.
    pub fn judge(
        &self,
        replicas: Vec<Site>,
        links: Vec<[Site; 2]>,
        faults: Vec<Outage>,
    ) -> Vec<String> {
        let (jobs, calls) = (self.specs.iter().map(TestJob::job).collect(), self.calls.clone());
        let history = History { replicas, links, jobs, calls, faults, inspections: Vec::new() };
        let violations = gridspan_checkers::check(&history);
        violations.iter().map(ToString::to_string).chain(self.unexpected.clone()).collect()
    }
}
