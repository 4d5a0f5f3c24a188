//! Jobs that wait for what other jobs make.
//!
//! A waiting job is a queued row that stands in no line. It learns what each earlier job has made in
//! the entry that ends that job, so no removal can come between. A daemon then divides the input,
//! and with the finished description the job joins the queue.

use std::sync::Arc;

use gridspan_model::{
    JobId, Site,
    job::{Divisible, Earlier, JobSpec, Made, Repair, Work},
    status::{JobRecord, Outcome},
};
use gridspan_protocol::{chain::ChainStep, recovery::Record};

use super::{Catalog, Class, Ending, Entry};

/// Outputs that have been lost so often would be lost again, so their readers fail instead.
const MOST_REPAIRS: usize = 32;

impl Entry {
    /// Its work, if it is open and its description is not finished.
    pub(crate) fn waiting(&self) -> Option<&Arc<Divisible>> {
        self.divisible().filter(|work| work.chain.is_waiting && self.ending.is_none())
    }

    /// The first job for which it waits that has not ended.
    pub(crate) fn awaited(&self) -> Option<&Earlier> {
        self.waiting()?.earlier().find(|earlier| earlier.made.is_none())
    }

    pub(crate) fn is_kept(&self) -> bool {
        self.divisible().is_some_and(|work| work.chain.keeping.is_some())
    }

    /// In a user's words, if it is waiting.
    pub(crate) fn wait_in_chain(&self) -> Option<String> {
        let first = self.waiting()?.earlier().next();
        Some(match (self.awaited(), first) {
            (Some(earlier), _) => format!("{earlier} has not ended"),
            (None, Some(first)) => format!("what {first} has made is being read and divided"),
            (None, None) => "its lost outputs are being listed".into(),
        })
    }
}

impl Catalog {
    /// Whether the step would change anything. It no longer does once it has been taken.
    pub(crate) fn needs_step(&self, step: &ChainStep) -> bool {
        let open = |job| self.job(job).filter(|entry| entry.ending.is_none());
        match step {
            ChainStep::Describe(job, described) => {
                self.job(*job).and_then(Entry::waiting).is_some_and(|waiting| {
                    let fits = |work: &Arc<Divisible>| {
                        !work.chain.is_waiting && work.earlier().eq(waiting.earlier())
                    };
                    described.iter().all(fits)
                })
            }
            &ChainStep::ComputeAgain { lost, reader, .. } => {
                let has_kept = |entry: &Entry| {
                    entry.is_kept() && entry.ending.is_some() && entry.resumable().is_none()
                };
                open(reader).is_some() && self.job(lost).is_some_and(has_kept)
            }
            &ChainStep::StartAgain(job) => open(job).and_then(Entry::divisible).is_some(),
        }
    }

    pub(super) fn take_step(&mut self, step: ChainStep) {
        if !self.needs_step(&step) {
            return;
        }
        match step {
            ChainStep::Describe(job, Ok(work)) => self
                .change(job, |entry| Arc::make_mut(&mut entry.spec).work = Work::Divisible(work)),
            ChainStep::Describe(job, Err(why)) => self.fail_in_chain(job, why),
            ChainStep::ComputeAgain { lost, site, reader } => {
                self.compute_again(lost, site, reader)
            }
            ChainStep::StartAgain(job) => self.renumber(job, Divisible::wait_again),
        }
    }

    fn compute_again(&mut self, lost: JobId, site: Site, reader: JobId) {
        let keeping = self.jobs[&lost].divisible().and_then(|work| work.chain.keeping.as_ref());
        let keeping = keeping.expect("the step is needed");
        let mut receipts = keeping.repair.clone().map(|repair| repair.receipts).unwrap_or_default();
        receipts
            .extend(self.jobs[&lost].ending.as_ref().and_then(|ending| ending.outcome.result()));
        if receipts.len() > MOST_REPAIRS {
            let why = format!(
                "job:{}: its outputs have been lost {MOST_REPAIRS} times: run it without --intermediate",
                keeping.job
            );
            return self.fail_in_chain(reader, why);
        }
        self.renumber(lost, |work| {
            work.chain.keeping.as_mut().expect("it was just read").repair =
                Some(Repair { lost_at: site, receipts });
            work.chain.whole.get_or_insert_with(|| work.survey.clone().into());
            work.chain.is_waiting = true;
        });
    }

    /// Opens the job under a new number, so that nothing counts that was computed under the old one.
    fn renumber(&mut self, job: JobId, change: impl FnOnce(&mut Divisible)) {
        let Entry { mut spec, kept, .. } = self.jobs.remove(&job).expect("the step is needed");
        change(work_of(&mut spec));
        let began_as = kept.began_as.or(Some(job));
        self.admit(spec, Record { began_as, ..self.record_after(&kept) });
    }

    /// Tells the waiting jobs of those that have ended, and fails those that wait in vain.
    pub(super) fn settle_chains(&mut self) {
        loop {
            self.jobs.reindex();
            let before = self.count(Class::Waiting);
            for job in Vec::from_iter(self.jobs.of_class(Class::Waiting)) {
                self.settle(job);
                self.jobs.reindex();
            }
            if self.count(Class::Waiting) == before {
                return;
            }
        }
    }

    fn settle(&mut self, job: JobId) {
        let entry = &self.jobs[&job];
        let awaited = entry.waiting().into_iter().flat_map(|work| work.earlier());
        let awaited = awaited.filter(|earlier| earlier.made.is_none());
        let news: Result<Vec<_>, _> = awaited.map(|earlier| self.made_by(entry, earlier)).collect();
        match news {
            Err(why) => self.fail_in_chain(job, why),
            Ok(news) if news.iter().all(Option::is_none) => {}
            Ok(news) => self.change(job, |entry| {
                let all = work_of(&mut entry.spec).earlier_mut();
                let awaited = all.filter(|earlier| earlier.made.is_none());
                awaited.zip(news).for_each(|(earlier, made)| earlier.made = made);
            }),
        }
    }

    fn made_by(&self, reader: &Entry, earlier: &Earlier) -> Result<Option<Made>, String> {
        let number =
            self.named(reader.spec.owner, &earlier.job).ok_or_else(|| earlier.removed())?;
        let Entry { spec, ending, .. } = &self.jobs[&number];
        earlier.look_at(number, spec, ending.as_ref().map(|ending| &ending.outcome))
    }

    fn fail_in_chain(&mut self, job: JobId, why: String) {
        let job_record = Arc::new(JobRecord::default());
        self.end(job, Ending { outcome: Outcome::Failed(why), job_record });
    }
}

pub(super) fn work_of(spec: &mut Arc<JobSpec>) -> &mut Divisible {
    match &mut Arc::make_mut(spec).work {
        Work::Divisible(work) => Arc::make_mut(work),
        _ => unreachable!("only divisible jobs are in chains"),
    }
}
