//! What users are told about a running job. Nothing is decided by it.

use std::collections::{BTreeMap, BTreeSet};

use gridspan_catalog::View;
use gridspan_model::{
    Site, Time,
    status::{
        JobRecord, LinkSample, MemoryUse, Note, NoteKind, Progress, Sample, SiteProgress,
        SiteSample, SlowChunk,
    },
};
use gridspan_protocol::{gang::Availability, message::JobReport};

use super::{job::ScheduledJob, share::Share};
use crate::stopwatch::Stopwatch;

/// A job's samples go to every replica when it ends, so they stay within about 100 kB.
const MOST_SAMPLES: usize = 160;
/// Each sample has every link, so a consortium of very many links keeps fewer, down to a handful.
const MOST_LINK_SAMPLES: usize = 16_384;
const LEAST_SAMPLES: usize = 4;
const MOST_NOTES: usize = 300;
const MOST_NOTE_BYTES: usize = 2000;
const FIRST_SAMPLE_INTERVAL_S: f64 = 0.25;
/// Moves between the same two sites within this time are told as one.
const MOVE_WINDOW_S: f64 = 2.0;

/// Builds a job's record: its progress, its notes and its samples over time.
pub struct JobHistory {
    job_record: JobRecord,
    stopwatch: Stopwatch,
    sample_interval_s: f64,
    absent: BTreeSet<Site>,
    /// When each site started its first chunk, and finished its latest.
    spans_s: BTreeMap<Site, (Option<f64>, Option<f64>)>,
    readings: BTreeMap<Site, Reading>,
    /// The move that the latest note tells of, if it tells of one.
    last_move: Option<(Site, Site, u64)>,
    /// Whether to say, as soon as the time is known, that a new scheduler has taken over.
    inherited: bool,
    /// The most nodes of each site that the user has been told cannot run the job's software.
    unfit_nodes: BTreeMap<Site, u32>,
}

/// What samples take from a site's latest report.
#[derive(Clone, Copy, Default)]
struct Reading {
    memory: MemoryUse,
    idle_slots: u64,
    has_files: bool,
}

impl JobHistory {
    pub fn new(chunks: u64, inherited: bool) -> Self {
        Self {
            job_record: JobRecord {
                progress: Progress { chunks, ..Progress::default() },
                ..JobRecord::default()
            },
            sample_interval_s: FIRST_SAMPLE_INTERVAL_S,
            stopwatch: Stopwatch::default(),
            absent: BTreeSet::new(),
            spans_s: BTreeMap::new(),
            readings: BTreeMap::new(),
            last_move: None,
            inherited,
            unfit_nodes: BTreeMap::new(),
        }
    }

    pub fn job_record(&self) -> &JobRecord {
        &self.job_record
    }

    pub fn into_samples(self) -> Vec<Sample> {
        self.job_record.samples
    }

    /// The time before the first chunk started, and since the last one ended.
    pub fn overhead_s(&self) -> f64 {
        let first_s = self.spans_s.values().filter_map(|span| span.0).reduce(f64::min);
        let last_s = self.spans_s.values().filter_map(|span| span.1).reduce(f64::max);
        let since_s = last_s.map(|last_s| (self.job_record.progress.elapsed_s - last_s).max(0.0));
        first_s.unwrap_or(0.0) + since_s.unwrap_or(0.0)
    }

    pub fn handle_report(&mut self, at_s: f64, site: Site, report: &mut JobReport) {
        let (started_s, finished_s) = self.spans_s.entry(site).or_default();
        *started_s = started_s.or((!report.started.is_empty()).then_some(at_s));
        *finished_s = report.since_computed.map(|ago| at_s - ago.as_secs_f64()).or(*finished_s);
        let JobReport { memory, idle_slots, has_files, .. } = *report;
        self.readings.insert(site, Reading { memory, idle_slots, has_files });
        // A site's new leader knows only the chunks that it has seen end.
        let slowest = self.job_record.slowest.entry(site).or_default();
        for (chunk, ago) in std::mem::take(&mut report.slowest) {
            chunk.rank(at_s - ago.as_secs_f64(), slowest);
        }
        let lagging = report.stragglers.iter().map(|it| it.chunk).take(SlowChunk::NAMED);
        self.job_record.lagging.insert(site, lagging.collect());
        for (kind, text) in std::mem::take(&mut report.notes) {
            let dropped_file = &mut self.job_record.progress.dropped_file;
            if kind == NoteKind::Output && dropped_file.is_none() {
                *dropped_file = gridspan_model::status::dropped_file_in(&text);
            }
            self.note(at_s, Some(site), kind, text);
        }
    }

    pub fn note_presence(&mut self, at_s: f64, site: Site, present: bool) {
        let changed = if present { self.absent.remove(&site) } else { self.absent.insert(site) };
        if changed {
            self.readings.remove(&site);
            let text = if present { "the site is back" } else { "the site is out of reach" };
            self.note(at_s, Some(site), NoteKind::Fault, text.into());
        }
    }

    pub fn note_move(&mut self, at_s: f64, from: Site, to: Site, mut chunks: u64) {
        let is_recent = |note: &mut Note| at_s - note.at_s < MOVE_WINDOW_S;
        if let Some((.., earlier)) = self.last_move.filter(|last| (last.0, last.1) == (from, to))
            && self.job_record.notes.pop_if(is_recent).is_some()
        {
            chunks += earlier;
        }
        let text = format!("{chunks} chunks move from {from} to {to}");
        self.note(at_s, Some(from), NoteKind::Move, text);
        self.last_move = Some((from, to, chunks));
    }

    /// When there are too many, the oldest of the most common kind goes.
    fn note(&mut self, at_s: f64, site: Option<Site>, kind: NoteKind, mut text: String) {
        self.last_move = None;
        let notes = &mut self.job_record.notes;
        text.truncate(text.floor_char_boundary(MOST_NOTE_BYTES));
        notes.push(Note { at_s, site, kind, text });
        if notes.len() > MOST_NOTES {
            let kinds = [NoteKind::Fault, NoteKind::Move, NoteKind::Output].into_iter();
            let common = kinds.max_by_key(|&kind| notes.iter().filter(|n| n.kind == kind).count());
            notes.remove(notes.iter().position(|note| Some(note.kind) == common).unwrap_or(0));
        }
    }

    fn record(&mut self, view: View, progress: Progress) {
        let at_s = progress.elapsed_s;
        if std::mem::take(&mut self.inherited) {
            self.note(at_s, None, NoteKind::Fault, "a new scheduler has taken over".into());
        }
        let samples = &mut self.job_record.samples;
        let is_due = samples.last().is_none_or(|last| at_s - last.at_s >= self.sample_interval_s);
        if is_due && !progress.is_queued {
            samples.push(sample(view, &progress, &self.readings));
        }
        if samples.len() > most_samples(view.network.links.len()) {
            *samples = samples.drain(..).step_by(2).collect();
            self.sample_interval_s *= 2.0;
        }
        self.job_record.progress = progress;
    }
}

/// All but the samples, which the replicas keep beside the log.
pub fn record_for_the_log(record: &JobRecord) -> JobRecord {
    JobRecord { samples: Vec::new(), ..record.clone() }
}

fn most_samples(links: usize) -> usize {
    (MOST_LINK_SAMPLES / links.max(1)).clamp(LEAST_SAMPLES, MOST_SAMPLES)
}

fn sample(view: View, progress: &Progress, readings: &BTreeMap<Site, Reading>) -> Sample {
    // A site counts its idle slots at another moment than its busy ones, so the two need not add up.
    let is_alone = view.catalog.count_open_jobs() <= 1;
    let sites = progress.sites.iter().map(
        |&SiteProgress { site, chunks, planned, busy_slots, slots, .. }| {
            let Reading { memory, idle_slots, has_files } =
                readings.get(&site).copied().unwrap_or_default();
            SiteSample {
                site,
                chunks,
                planned,
                busy_slots,
                memory,
                slots,
                idle_slots: if is_alone { slots.saturating_sub(busy_slots) } else { idle_slots },
                has_files,
            }
        },
    );
    let links = view.network.links.iter().map(|link| LinkSample {
        from: link.from,
        to: link.to,
        capacity_mbit: link.capacity.mbit() as f32,
        used_mbit: link.used.mbit() as f32,
    });
    Sample {
        at_s: progress.elapsed_s,
        sites: sites.collect(),
        links: links.collect(),
        computed: progress.computed,
        saved: progress.saved,
    }
}

impl ScheduledJob {
    pub(super) fn elapsed_s(&self, view: View) -> f64 {
        self.job_history.stopwatch.elapsed_s(self.spec.submitted_at, view.wall_clock)
    }

    pub(super) fn note_fault(&mut self, view: View, site: Option<Site>, text: String) {
        self.job_history.note(self.elapsed_s(view), site, NoteKind::Fault, text);
    }

    /// Says why a site's nodes cannot run the job's software, whenever there are more of them than
    /// before. The site could say so itself, but a short job may end before it is heard.
    pub(super) fn note_unfit_nodes(&mut self, view: View, site: Site, nodes: &Availability) {
        let needs = &self.work.needs;
        if needs.platform == Default::default() || !needs.allows_site(site) {
            return;
        }
        let mut reasons = BTreeMap::<String, u32>::new();
        for group in &nodes.groups {
            if let Some(why) = group.resources.platform.lacks(&needs.platform) {
                let count = reasons.entry(why).or_default();
                *count = count.saturating_add(group.nodes);
            }
        }
        let count = reasons.values().copied().fold(0, u32::saturating_add);
        let told = self.job_history.unfit_nodes.entry(site).or_default();
        if count <= *told {
            return;
        }
        *told = count;
        for (why, count) in reasons {
            let text = match count {
                1 => format!("a node is left out: it {why}"),
                _ => format!("{count} nodes are left out: each {why}"),
            };
            self.note_fault(view, Some(site), text);
        }
    }

    pub(super) fn update_history(&mut self, now: Time, view: View) {
        self.job_history.stopwatch.follow(now, view.wall_clock);
        let elapsed_s = self.elapsed_s(view);
        let timed = self.shares.values().any(|share| share.report.pace.is_some());
        let planned = timed && self.plan.stranded.is_empty() && !self.plan.flows.is_empty();
        let forecast_s = elapsed_s + self.plan.finish_s - (now - self.planned_at).as_secs_f64();
        let forecast_s = match planned {
            true => Some(forecast_s),
            false => {
                self.job_record().progress.forecast_s.filter(|_| self.plan.stranded.is_empty())
            }
        };
        let computed = self.present().fold(self.ledger.kept(), |all, (_, share)| {
            all.with(&share.computed.shared_with(&share.report.started))
        });
        let sites =
            self.shares.iter().map(|(&site, share)| self.site_progress(site, share, forecast_s));
        let progress = Progress {
            is_kept: self.work.chain.keeping.is_some(),
            mpi: None,
            reused: self.reused(),
            chunks: self.tree.chunks(),
            computed: computed.count(),
            saved: self.safe_chunks().count(),
            elapsed_s,
            forecast_s: forecast_s.map(|forecast_s| forecast_s.max(elapsed_s)),
            bottleneck: timed.then(|| self.plan.bottleneck.to_string()),
            waiting_for: self.disk_trouble.clone().or_else(|| self.waiting_for()),
            is_queued: !self.is_admitted() && self.stall.lost_source.is_none(),
            stall: None,
            skipped: Default::default(),
            first_nan: self.first_nan,
            dropped_file: self.job_record().progress.dropped_file.clone(),
            inputs: self.inputs,
            failed_attempts: self.failure_count.total,
            first_failure: self.failure_count.first.clone(),
            differing_builds: view
                .catalog
                .job(self.job())
                .map(|it| it.kept.differing_builds())
                .unwrap_or_default(),
            sites: sites.collect(),
            arriving: Vec::from_iter(self.present().filter_map(|(site, share)| {
                Some((site, share.report.arriving.clone().filter(|_| share.report.slots > 0)?))
            })),
        };
        self.job_history.record(view, progress);
    }

    fn site_progress(&self, site: Site, share: &Share, forecast_s: Option<f64>) -> SiteProgress {
        let (started_s, finished_s) =
            self.job_history.spans_s.get(&site).copied().unwrap_or_default();
        let slots = if share.present { share.report.slots } else { 0 };
        let (chunks, planned) = (share.computed.count(), self.expected_of(site));
        SiteProgress {
            site,
            slots,
            busy_slots: share.dispatched().min(slots),
            chunks,
            unsaved: share
                .computed
                .shared_with(&share.report.started)
                .without(&self.safe_chunks())
                .count(),
            planned,
            set_aside: self.failures.set_aside.get(&site).cloned(),
            chunk_s: share.report.pace.map(|pace| pace.mean.as_secs_f64()),
            started_s,
            finished_s,
            forecast_s: if planned > chunks { forecast_s } else { finished_s },
        }
    }

    fn waiting_for(&self) -> Option<String> {
        if let Some(site) = self.unverified {
            return Some(format!("{site} is hashing the input, to show that it has not changed"));
        }
        if let Some(why) = self.closing.waiting_for() {
            return Some(why);
        }
        let obstacle = self.present().find_map(|(_, share)| share.report.waiting_for.clone());
        let out_of_reach = |site: Site| format!("the input at {site} is out of reach");
        if !self.is_admitted() {
            let why = self.stall.lost_source.map(out_of_reach);
            return why.or(Some(super::BEHIND_OTHERS.into()));
        }
        let obstacle = obstacle.or_else(|| self.awaited_ranks());
        let has_no_slot = self.present().all(|(_, share)| share.report.slots == 0);
        let shortage = self.present().find_map(|(_, share)| share.report.shortage.clone());
        let obstacle = obstacle.or(shortage.filter(|_| has_no_slot));
        let obstacle =
            obstacle.or_else(|| self.awaited_comparison().filter(|_| !self.has_work_left()));
        match self.plan.stranded.first() {
            Some(_)
                if has_no_slot
                    && self.present().any(|(_, share)| share.report.site_fault.is_some()) =>
            {
                obstacle.or(Some("the kernel has failed on every node that has tried it".into()))
            }
            Some(_) if has_no_slot => {
                obstacle.or(Some("no site has a node that can run it".into()))
            }
            Some(&site) => Some(out_of_reach(site)),
            // Chunks in a cache are not stranded, but their source must confirm them.
            None => obstacle
                .or(self.stall.lost_source.filter(|_| self.stall.is_lasting).map(out_of_reach))
                .or_else(|| self.awaited_trial().filter(|_| !self.has_work_left()))
                .or_else(|| self.overdue_chunk().filter(|_| !self.has_work_left())),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn moves_are_told_as_one_but_never_replace_a_preemption() {
        let [from, to] = ["a", "b"].map(|name| name.parse::<Site>().unwrap());
        let mut history = JobHistory::new(100, false);
        history.note_move(1.0, from, to, 4);
        history.note_move(1.1, from, to, 4);
        let notes = vec![(NoteKind::Move, "chunk 7 made way".into())];
        history.handle_report(1.2, from, &mut JobReport { notes, ..JobReport::default() });
        history.note_move(1.3, from, to, 2);
        let texts = Vec::from_iter(history.job_record().notes.iter().map(|note| &note.text));
        assert_eq!(
            texts,
            ["8 chunks move from a to b", "chunk 7 made way", "2 chunks move from a to b"]
        );
    }
}
