//! Fires a workload's events while its job runs.

use std::{
    sync::{Mutex, OnceLock},
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use gridspan_lab::{Lab, Status};
use gridspan_model::{
    Peer,
    workload::{Event, Phase, Workload},
};
use serde::Serialize;

use crate::progress::Progress;

/// A save can be over in a few round trips, so its beginning must be seen at once.
const TICK: Duration = Duration::from_millis(2);
/// For the same reason the leaders are looked up beforehand, from this share of the chunks on.
const POLL_LEADERS_FROM: f64 = 0.95;
const POLL_LEADERS_INTERVAL: Duration = Duration::from_millis(200);
const REDUCE_FROM: f64 = 0.99;

/// When one of a workload's events took effect, and whom it hit.
#[derive(Serialize)]
pub(crate) struct Firing {
    pub(crate) event: String,
    /// None if it did not take effect while the job ran.
    pub(crate) fired_s: Option<f64>,
    pub(crate) victims: Vec<Peer>,
}

/// Applies a workload's events to a lab when they are due.
pub(crate) struct EventRunner<'a> {
    lab: &'a Lab,
    workload: &'a Workload,
    /// Whom each event hit, if it was applied before the start.
    hit_before: Vec<Option<Vec<Peer>>>,
    start: Instant,
    end: OnceLock<Instant>,
    recent_status: Mutex<Option<Status>>,
}

impl<'a> EventRunner<'a> {
    /// Applies the events that hold from the start, and then starts the job's clock.
    pub(crate) fn new(lab: &'a Lab, workload: &'a Workload) -> Result<Self> {
        let apply = |event: &Event| (event.when == Some(Phase::Start)).then(|| lab.apply(event));
        let hit_before =
            workload.events.iter().map(|event| apply(event).transpose()).collect::<Result<_>>()?;
        let (end, recent_status) = Default::default();
        Ok(Self { lab, workload, hit_before, start: Instant::now(), end, recent_status })
    }

    /// Returns the makespan, and what became of each event.
    pub(crate) fn run_beside(
        &self,
        progress: &mut Progress,
        job: impl FnOnce() -> Result<()>,
    ) -> Result<(Duration, Vec<Firing>)> {
        thread::scope(|scope| {
            let firings = scope.spawn(|| self.fire_when_due(progress));
            let outcome = job();
            let end = *self.end.get_or_init(Instant::now);
            let firings = firings.join().expect("it does not panic");
            outcome.and(firings).map(|firings| (end - self.start, firings))
        })
    }

    fn fire_when_due(&self, progress: &mut Progress) -> Result<Vec<Firing>> {
        let (events, chunks) = (&self.workload.events, self.workload.survey.chunks_of_a_run());
        thread::scope(|scope| {
            let (mut threads, mut poller) = (Vec::from_iter(events.iter().map(|_| None)), None);
            for (handle, victims) in threads.iter_mut().zip(self.hit_before.clone()) {
                *handle = victims.map(|victims| scope.spawn(|| Some((self.start, victims))));
            }
            while self.end.get().is_none() && threads.iter().any(Option::is_none) {
                progress.catch_up()?;
                let done = progress.computed.len() as f64 / chunks as f64;
                if done >= POLL_LEADERS_FROM && !self.lab.options().bare {
                    poller.get_or_insert_with(|| scope.spawn(|| self.poll_leaders()));
                }
                for (handle, event) in threads.iter_mut().zip(events) {
                    if self.is_due(event, done) {
                        handle.get_or_insert_with(|| scope.spawn(|| self.fire(event)));
                    }
                }
                thread::sleep(TICK);
            }
            let outcomes =
                threads.into_iter().map(|handle| handle?.join().expect("it does not panic"));
            Ok(events.iter().zip(outcomes).map(|(event, hit)| self.firing(event, hit)).collect())
        })
    }

    fn is_due(&self, event: &Event, done: f64) -> bool {
        match event.when {
            Some(Phase::Start) => false,
            Some(Phase::Reduce) => done >= REDUCE_FROM,
            Some(Phase::Save) => done >= 1.0,
            None => event.at_s.is_some_and(|at_s| self.start.elapsed().as_secs_f64() >= at_s),
        }
    }

    fn poll_leaders(&self) {
        while self.end.get().is_none() {
            let status = self.lab.status().ok();
            *self.recent_status.lock().unwrap() = status;
            thread::sleep(POLL_LEADERS_INTERVAL);
        }
    }

    fn fire(&self, event: &Event) -> Option<(Instant, Vec<Peer>)> {
        let status = self.recent_status.lock().unwrap().clone();
        let victims = self.lab.apply_knowing(event, status.as_ref());
        let victims = victims.inspect_err(|error| eprintln!("{error:#}")).ok()?;
        Some((Instant::now(), victims))
    }

    fn firing(&self, event: &Event, hit: Option<(Instant, Vec<Peer>)>) -> Firing {
        let (time, victims) = hit.filter(|(time, _)| self.end.wait() > time).unzip();
        let fired_s = time.map(|time| (time - self.start).as_secs_f64());
        Firing { event: event.to_string(), fired_s, victims: victims.unwrap_or_default() }
    }
}
