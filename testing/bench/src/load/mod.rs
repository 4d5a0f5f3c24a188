//! Measurements of a lab under other loads than one night: none, many jobs at once, and many nights
//! in a row. Each prints its figures as it goes.

mod idle;
mod queue;
mod soak;

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use gridspan_lab::{Lab, Options};
use gridspan_model::workload::Event;
use gridspan_paced::{Record, SITE_PLACEHOLDER, now_s};
pub use idle::idle;
pub use queue::{Queue, queue};
pub use soak::{nights_with, soak};

use crate::{
    Client, Night, Part, Tolerance, check, generate,
    progress::records_file,
    run::{RESULT_FILE, choose_folder},
};

/// Only a hang takes this long.
const JOB_TIMEOUT: Duration = Duration::from_secs(3600);
const MEGABYTE: f64 = 1e6;

/// A night as one user's job, with its files in a folder of its name at each site.
struct Task<'a> {
    lab: &'a Lab,
    night: Night,
    name: String,
    user: String,
    priority: i8,
}

impl<'a> Task<'a> {
    fn prepare(lab: &'a Lab, night: Night, name: String, user: String) -> Result<Self> {
        for site in lab.options().sites() {
            generate(&night, site, Part::WHOLE, &lab.dir(site).join(&name))?;
        }
        Ok(Self { lab, night, name, user, priority: 0 })
    }

    fn as_user<T>(&self, id: &str, act: impl FnOnce(Client) -> Result<T>) -> Result<T> {
        let gridspan = || self.lab.gridspan_as(self.night.workload.model.at, &self.user);
        act(Client { gridspan: &gridspan, id, deadline: Instant::now() + JOB_TIMEOUT })
    }

    /// Returns the time, on the records' clock, at which the result was saved.
    fn run(&self, id: &str) -> Result<f64> {
        let folder = self.lab.folder().export(SITE_PLACEHOLDER).join(&self.name);
        let records = records_file(self.lab, &self.name, SITE_PLACEHOLDER).display().to_string();
        self.as_user(id, |client| {
            let folder = folder.to_string_lossy();
            client.submit_at_priority(&self.night, &folder, Some(records), self.priority)?;
            client.wait().map(|()| now_s())
        })
    }

    fn check(&self, id: &str) -> Result<()> {
        let result = self.lab.dir(self.night.workload.model.at).join(&self.name).join(RESULT_FILE);
        self.as_user(id, |client| client.fetch(&result))?;
        let verdict = check(&self.night, &result, Part::WHOLE, Tolerance::EveryBit)?;
        ensure!(verdict.is_correct(), "{id}: {verdict}");
        Ok(std::fs::remove_file(result)?)
    }

    fn records(&self) -> Vec<Record> {
        let file = |site| records_file(self.lab, &self.name, site);
        let texts = self.lab.options().sites().flat_map(|site| std::fs::read_to_string(file(site)));
        texts.flat_map(|text| Vec::from_iter(text.lines().filter_map(Record::parse))).collect()
    }

    fn first_start_s(&self) -> f64 {
        self.records().iter().map(|record| record.started_s).fold(f64::INFINITY, f64::min)
    }
}

fn lab_for(night: &Night, options: Options) -> Result<Lab> {
    Lab::up(choose_folder(&night.workload)?, Options { seed: night.seed, ..options })
}

fn event(lab: &Lab, fields: &str) -> Result<Event> {
    Ok(Event::parse(&format!("{{ {fields} }}"), &lab.options().topology)?)
}

pub(crate) fn require_no_crash(lab: &Lab) -> Result<()> {
    let crashes = lab.crashes()?;
    ensure!(crashes.is_empty(), "daemons ended by themselves: {crashes:?}");
    Ok(())
}
