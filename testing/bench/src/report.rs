//! A run's figures. Times are in seconds after the job was submitted.

use std::{collections::BTreeMap, fmt, path::PathBuf};

use anyhow::Result;
use gridspan_lab::Lab;
use gridspan_model::{Rate, Role, Site, workload::SiteSpec};
use gridspan_paced::Record;
use gridspan_report::Table;
use serde::Serialize;

use crate::{
    JobStatus, Night, Settings, Verdict,
    events::Firing,
    run::{Observation, is_in_memory},
};

/// A benchmark's figures. They are of its last run, except for `correct`, `events` and `runs`,
/// which cover all runs.
#[derive(Serialize)]
pub struct Report {
    pub(crate) makespan_s: f64,
    pub(crate) floor_s: f64,
    /// The floor, or more if gateways, the result's way to a majority or the costliest chunk bind.
    pub(crate) limit_s: f64,
    pub(crate) ratio: f64,
    pub(crate) correct: bool,
    #[serde(skip)]
    pub(crate) verdict: Verdict,
    pub(crate) result_digest: String,
    pub(crate) events_fired: usize,
    #[serde(flatten)]
    pub(crate) settings: Settings,
    pub(crate) seed: u64,
    /// Always: the kernels slept out their costs.
    paced: bool,
    pub(crate) mtu: u16,
    tcp: Option<String>,
    block_udp: bool,
    pub(crate) hosts: u32,
    pub(crate) lab: PathBuf,
    pub(crate) lab_in_memory: bool,
    pub(crate) chunks: u64,
    pub(crate) chunks_computed_twice: u64,
    /// Of the kernels that ran to their end.
    pub(crate) kernels_per_chunk: f64,
    /// The share of all slots' time in which a kernel ran to its end.
    pub(crate) node_utilisation: f64,
    /// How much longer than their costs the kernels took. Above 1, the machine was short of cores.
    pub(crate) kernel_time_over_cost: f64,
    /// How long after its due time the mean packet arrived. Near 0.2 unless the emulator fell behind.
    pub(crate) emulator_late_ms: f64,
    pub(crate) wide_area_bytes: u64,
    pub(crate) wide_area_over_survey: f64,
    /// Of daemons that ended although no event told them to.
    pub(crate) crashes: usize,
    pub(crate) sites: BTreeMap<Site, SiteReport>,
    pub(crate) links: Vec<LinkReport>,
    pub(crate) servers: Vec<ServerReport>,
    pub(crate) node_cores: f64,
    pub(crate) node_peak_memory_bytes: u64,
    pub(crate) events: Vec<Firing>,
    pub(crate) runs: Vec<RunReport>,
    /// Gridspan's own account, as `gridspan report` gives it.
    #[serde(rename = "where")]
    pub(crate) table: Option<Table>,
}

/// The figures of a run that has timed out or failed. They travel as the context of its error.
#[derive(Debug, Serialize)]
pub struct Unfinished {
    /// Always false.
    finished: bool,
    floor_s: f64,
    limit_s: f64,
    #[serde(rename = "where")]
    pub table: Option<Table>,
}

impl Unfinished {
    pub fn new(floor_s: f64, limit_s: f64, table: Option<Table>) -> Self {
        Self { finished: false, floor_s, limit_s, table }
    }
}

impl fmt::Display for Unfinished {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("the job has no result")
    }
}

/// One of the workload's runs.
#[derive(Serialize)]
pub(crate) struct RunReport {
    pub(crate) makespan_s: f64,
    pub(crate) wide_area_bytes: u64,
    pub(crate) correct: bool,
    #[serde(rename = "where")]
    table: Option<Table>,
}

/// `chunks` and `finished_s` are Gridspan's own account. The rest comes from the kernels' records.
#[derive(Serialize)]
pub(crate) struct SiteReport {
    pub(crate) nodes: u32,
    pub(crate) chunks: u64,
    pub(crate) finished_s: f64,
    pub(crate) kernels_run: u64,
    pub(crate) first_started_s: f64,
    pub(crate) last_ended_s: f64,
    pub(crate) utilisation: f64,
}

#[derive(Serialize)]
pub(crate) struct LinkReport {
    pub(crate) from: Site,
    pub(crate) to: Site,
    /// In the topology, before any event.
    pub(crate) mbit: f64,
    pub(crate) bytes: u64,
    /// The share of that rate which it carried, over the whole makespan.
    pub(crate) used: f64,
}

/// A gateway or a replica.
#[derive(Serialize)]
pub(crate) struct ServerReport {
    pub(crate) peer: String,
    /// On average over the makespan.
    pub(crate) cores: f64,
    pub(crate) peak_memory_bytes: u64,
}

impl Report {
    pub(crate) fn new(
        lab: &Lab,
        night: &Night,
        settings: &Settings,
        seen: Observation,
        status: Option<JobStatus>,
        (verdict, result_digest): (Verdict, String),
    ) -> Result<Self> {
        let (options, makespan_s) = (lab.options(), seen.makespan.as_secs_f64());
        let records: Vec<_> = seen.progress.records.values().flatten().copied().collect();
        let slots: f64 = options.topology.sites.iter().map(slots).sum();
        let site = |spec: &SiteSpec| (spec.name, site_report(spec, &seen, status.as_ref()));
        let links = link_reports(lab, &seen);
        let wide_area_bytes = links.iter().map(|link| link.bytes).sum();
        let node_usage = usage(&seen, |role| role == Role::Node);
        let floor_s = settings.floor_of(night);
        Ok(Self {
            makespan_s,
            floor_s,
            limit_s: settings.limit_of(night),
            ratio: makespan_s / floor_s,
            correct: verdict.is_correct(),
            verdict,
            result_digest,
            events_fired: seen.firings.iter().filter(|firing| firing.fired_s.is_some()).count(),
            settings: settings.clone(),
            seed: night.seed,
            paced: true,
            mtu: options.mtu,
            tcp: options.tcp.clone(),
            block_udp: options.block_udp,
            hosts: options.hosts,
            lab: lab.folder().root().to_owned(),
            lab_in_memory: is_in_memory(lab.folder().root()),
            chunks: night.workload.survey.chunks_of_a_run(),
            chunks_computed_twice: (records.len() - seen.progress.computed.len()) as u64,
            kernels_per_chunk: records.len() as f64 / seen.progress.computed.len().max(1) as f64,
            node_utilisation: busy_s(&records) / (slots * makespan_s),
            kernel_time_over_cost: busy_s(&records)
                / records.iter().map(|it| it.cost_s).sum::<f64>(),
            emulator_late_ms: mean_lateness_ms(&seen),
            wide_area_bytes,
            wide_area_over_survey: wide_area_bytes as f64 / night.workload.survey.bytes() as f64,
            crashes: lab.crashes()?.len(),
            sites: options.topology.sites.iter().map(site).collect(),
            links,
            servers: usage(&seen, |role| role != Role::Node),
            node_cores: node_usage.iter().map(|node| node.cores).sum(),
            node_peak_memory_bytes: node_usage
                .iter()
                .map(|it| it.peak_memory_bytes)
                .max()
                .unwrap_or(0),
            events: seen.firings,
            runs: vec![RunReport {
                makespan_s,
                wide_area_bytes,
                correct: verdict.is_correct(),
                table: seen.table.clone(),
            }],
            table: seen.table,
        })
    }

    /// The report of a series that ends with this run.
    pub(crate) fn after(self, earlier: Option<Self>) -> Self {
        let Some(Self { correct, events_fired, events, mut runs, .. }) = earlier else {
            return self;
        };
        runs.extend(self.runs);
        Self { correct: correct && self.correct, events_fired, events, runs, ..self }
    }

    /// Whether the run is valid: its result is correct, and all its events fired.
    pub fn counts(&self) -> bool {
        self.correct && self.events_fired == self.events.len()
    }
}

fn mean_lateness_ms(seen: &Observation) -> f64 {
    let [before, after] = seen.lateness;
    let packets = (after.packets - before.packets).max(1);
    (after.microseconds - before.microseconds) as f64 / 1e3 / packets as f64
}

fn slots(site: &SiteSpec) -> f64 {
    site.total_slots() as f64
}

fn busy_s(records: &[Record]) -> f64 {
    records.iter().fold(0.0, |sum, record| sum + record.ended_s - record.started_s)
}

fn site_report(spec: &SiteSpec, seen: &Observation, status: Option<&JobStatus>) -> SiteReport {
    let records = seen.progress.records.get(&spec.name).map_or(&[][..], Vec::as_slice);
    let since_start = |time: Option<f64>| time.map_or(0.0, |time| time - seen.started_s);
    let last_ended_s = since_start(records.iter().map(|it| it.ended_s).reduce(f64::max));
    let kernels_run = records.len() as u64;
    let (chunks, finished_s) = status.map_or((kernels_run, last_ended_s), |status| {
        let reported = status.sites.iter().find(|reported| reported.site == spec.name);
        reported.map_or((0, 0.0), |reported| {
            (reported.chunks, reported.finished_s.unwrap_or(last_ended_s))
        })
    });
    SiteReport {
        nodes: spec.nodes,
        chunks,
        finished_s,
        kernels_run,
        first_started_s: since_start(records.iter().map(|it| it.started_s).reduce(f64::min)),
        last_ended_s,
        utilisation: busy_s(records) / (slots(spec).max(1.0) * seen.makespan.as_secs_f64()),
    }
}

fn link_reports(lab: &Lab, seen: &Observation) -> Vec<LinkReport> {
    let [before, after] = &seen.bytes;
    let reports = before.iter().zip(after).filter_map(|(before, after)| {
        let (from, to, bytes) = (after.from, after.to, after.bytes - before.bytes);
        let mbit =
            lab.options().topology.directed_links().find(|it| (it.from, it.to) == (from, to))?.mbit;
        Some(LinkReport {
            from,
            to,
            mbit,
            bytes,
            used: Rate::of(bytes, seen.makespan).mbit() / mbit,
        })
    });
    reports.collect()
}

fn usage(seen: &Observation, wanted: impl Fn(Role) -> bool) -> Vec<ServerReport> {
    let [before, after] = &seen.processes;
    // Nodes that were added meanwhile come last, and had used nothing before.
    let cpu_before = before.iter().map(|process| process.usage.cpu_s).chain(std::iter::repeat(0.0));
    let processes = after.iter().zip(cpu_before).filter(|(it, _)| wanted(it.member.peer.role));
    let reports = processes.map(|(process, cpu_before)| ServerReport {
        peer: process.member.peer.to_string(),
        cores: (process.usage.cpu_s - cpu_before).max(0.0) / seen.makespan.as_secs_f64(),
        peak_memory_bytes: process.usage.peak_memory_bytes,
    });
    reports.collect()
}
