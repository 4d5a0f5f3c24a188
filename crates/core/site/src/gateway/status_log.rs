//! What a site keeps of a job only to tell the scheduler.

use std::time::Duration;

use gridspan_catalog::tuning::{ABSENCE, SLICE};
use gridspan_model::{
    Chunk, ChunkSet, Time,
    status::{NoteKind, SlowChunk},
};
use gridspan_protocol::message::JobReport;

/// Bounds the notes of kernels' output in a report. Notes of all kinds are bounded at twice this.
const NOTES_PER_REPORT: usize = 8;
const FAILURES_IN_FULL: u64 = 16;
const FAILURE_INTERVAL: Duration = Duration::from_secs(1);

/// One job's progress, notes and faults at one site, for the next report.
#[derive(Default)]
pub struct StatusLog {
    pub computed: ChunkSet,
    /// Where the next report's part of those begins.
    next_reported: Chunk,
    last_computed: Option<Time>,
    output_bytes: u64,
    /// With the times at which they ended.
    slowest: Vec<(SlowChunk, Time)>,
    failure: Option<String>,
    /// For how long chunks have waited with none running. It falls only slowly once they are taken
    /// away, or the site would get the same chunks back.
    stalled: Duration,
    reviewed: Time,
    obstacle: Option<(Time, String)>,
    notes: Vec<(NoteKind, String)>,
    /// How many, and when the last.
    failures_noted: (u64, Time),
}

impl StatusLog {
    pub fn new(now: Time) -> Self {
        Self { reviewed: now, ..Self::default() }
    }

    pub fn note(&mut self, kind: NoteKind, text: String) {
        if self.notes.len() < NOTES_PER_REPORT * if kind == NoteKind::Output { 1 } else { 2 } {
            self.notes.push((kind, text));
        }
    }

    /// Notes a kernel's first failures, and then one a second, so that a site at which every chunk
    /// fails does not push all else out of the job's log.
    pub fn note_failure(&mut self, now: Time, text: String) {
        let (count, last) = self.failures_noted;
        if count < FAILURES_IN_FULL || now - last >= FAILURE_INTERVAL {
            self.failures_noted = (count + 1, now);
            self.note(NoteKind::Fault, text);
        }
    }

    pub fn note_output(&mut self, now: Time, chunk: SlowChunk, bytes: u64) {
        chunk.rank(now, &mut self.slowest);
        (self.last_computed, self.output_bytes) = (Some(now), bytes);
        self.end_stall();
    }

    /// Says what the job is waiting for.
    pub fn note_obstacle(&mut self, now: Time, text: String) {
        self.obstacle = Some((now, text));
    }

    /// The first reason stands.
    pub fn fail(&mut self, why: String) {
        self.failure.get_or_insert(why);
    }

    pub fn has_failed(&self) -> bool {
        self.failure.is_some()
    }

    pub fn review(&mut self, now: Time, is_working: bool, any_waiting: bool) {
        let elapsed = now - std::mem::replace(&mut self.reviewed, now);
        self.stalled = match (is_working, any_waiting) {
            (true, _) => Duration::ZERO,
            (false, true) => self.stalled + elapsed,
            (false, false) => self.stalled.saturating_sub(elapsed / 2),
        };
    }

    pub fn end_stall(&mut self) {
        self.stalled = Duration::ZERO;
    }

    /// Its part of a report. Each note is given once.
    pub fn report(&mut self, now: Time) -> JobReport {
        let obstacle = self.obstacle.clone().filter(|(at, _)| now - *at < ABSENCE);
        // A large site has too many ranges for one report. Each report has the next of them, and
        // the scheduler takes their union.
        let mut ranges = self.computed.within(self.next_reported..Chunk::MAX);
        let computed = ranges.by_ref().take(SLICE).collect();
        self.next_reported = ranges.next().map_or(0, |range| range.start);
        JobReport {
            stalled: self.stalled,
            computed,
            since_computed: self.last_computed.map(|at| now - at),
            output_bytes: self.output_bytes,
            slowest: self.slowest.iter().map(|&(chunk, at)| (chunk, now - at)).collect(),
            failure: self.failure.clone(),
            waiting_for: obstacle.map(|(_, text)| text),
            notes: std::mem::take(&mut self.notes),
            ..JobReport::default()
        }
    }
}
