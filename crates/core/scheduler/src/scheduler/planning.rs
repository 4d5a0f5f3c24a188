//! Plans are worked out by the replica's driver, on another thread.
//!
//! One may take seconds in a large consortium, and the thread that runs the scheduler also sends
//! the log's heartbeats. So a job asks a question, carries on with its last plan, and applies the
//! answer to whatever chunks are then still unstarted. It has one question open at a time.

use std::collections::BTreeMap;

use gridspan_model::{ChunkSet, JobId, Site};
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
    Shares(Plan),
    Caches(BTreeMap<Site, ChunkSet>),
}

impl Questions {
    /// It may take seconds.
    pub fn answer(self) -> Answers {
        let answer = |question| match question {
            Question::Shares { problem, guess_s } => Answer::Shares(problem.solve(guess_s)),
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
            Answer::Shares(plan) => plan.effort,
            Answer::Caches(_) => 0.0,
        });
        efforts.sum()
    }
}
