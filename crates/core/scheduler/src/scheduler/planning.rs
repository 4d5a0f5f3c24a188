//! Plans are worked out by the replica's driver, on another thread.
//!
//! One may take seconds in a large consortium, and the thread that runs the scheduler also sends
//! the log's heartbeats. So a job asks a question, carries on with its last plan, and applies the
//! answer to whatever chunks are then still unstarted. It has one question open at a time.

use std::{collections::BTreeMap, time::Duration};

use gridspan_model::{ChunkSet, JobId, Site, Time};
use gridspan_planner::{InitialState, Plan, Problem};

/// The questions of one of the scheduler's rounds.
#[derive(Clone, Debug)]
pub struct Questions {
    pub(super) term: u64,
    pub(super) of_jobs: Vec<(JobId, Question)>,
}

/// The answers to [`Questions`].
#[derive(Clone, Debug)]
pub struct Answers {
    pub(super) term: u64,
    pub(super) of_jobs: Vec<(JobId, Answer)>,
}

#[derive(Clone, Debug)]
pub(super) enum Question {
    /// The search for the finishing time begins at `guess_s`.
    Shares { problem: Problem, guess_s: f64 },
    /// What each site should have cached for the next job.
    Caches(InitialState),
}

#[derive(Clone, Debug)]
pub(super) enum Answer {
    Shares { plan: Plan, is_listed: bool },
    Caches(BTreeMap<Site, ChunkSet>),
}

impl Questions {
    /// It may take seconds.
    pub fn answer(self) -> Answers {
        let answer = |question| match question {
            Question::Shares { problem, guess_s } => {
                Answer::Shares { plan: problem.solve(guess_s), is_listed: problem.is_listed }
            }
            Question::Caches(next_job) => Answer::Caches(next_job.best_caches()),
        };
        let of_jobs = self.of_jobs.into_iter().map(|(job, question)| (job, answer(question)));
        Answers { term: self.term, of_jobs: of_jobs.collect() }
    }
}

impl Answers {
    /// The work that the plans took, in the planner's units. The simulator charges time for it.
    pub fn effort(&self) -> f64 {
        let efforts = self.of_jobs.iter().map(|(_, answer)| match answer {
            Answer::Shares { plan, .. } => plan.effort,
            Answer::Caches(_) => 0.0,
        });
        efforts.sum()
    }
}

/// When a job last had a plan, and whether it is due another.
pub(super) struct Replanning {
    planned_at: Time,
    /// A plan that is not stale is kept for at least this long.
    pause: Duration,
    /// When the question was asked that the planner has yet to answer.
    asked_at: Option<Time>,
    /// Something has happened that the plan did not foresee.
    is_stale: bool,
}

impl Replanning {
    pub fn new(now: Time) -> Self {
        Self { planned_at: now, pause: Duration::ZERO, asked_at: None, is_stale: true }
    }

    /// It runs from the question, since the plan knows of nothing later.
    pub fn age_of_plan(&self, now: Time) -> Duration {
        now - self.planned_at
    }

    pub fn set_pause(&mut self, pause: Duration) {
        self.pause = pause;
    }

    pub fn outdate_if(&mut self, is_unforeseen: bool) {
        self.is_stale |= is_unforeseen;
    }

    pub fn may_ask(&self, now: Time) -> bool {
        self.asked_at.is_none() && (self.is_stale || self.age_of_plan(now) >= self.pause)
    }

    /// Whether the plan is stale or older than its `lifetime`. The caller then makes the next one.
    pub fn take_due(&mut self, now: Time, lifetime: Duration) -> bool {
        std::mem::take(&mut self.is_stale) || self.age_of_plan(now) >= lifetime
    }

    pub fn note_question(&mut self, now: Time) {
        assert!(self.asked_at.replace(now).is_none(), "a job has one question open at a time");
    }

    pub fn note_answer(&mut self, answer: &Answer) {
        let asked_at = self.asked_at.take().expect("only questions are answered");
        if matches!(answer, Answer::Shares { .. }) {
            self.planned_at = asked_at;
        }
    }
}
