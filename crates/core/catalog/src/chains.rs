//! Jobs that wait for what other jobs make.
//!
//! A waiting job is a queued row that stands in no line. It learns what each earlier job has made in
//! the entry that ends that job, so no removal can come between. A daemon then divides the input,
//! and with the finished description the job joins the queue.

use std::sync::Arc;

use gridspan_model::{
    JobId, Site,
    export::Rules,
    job::{Divisible, Earlier, JobSpec, Made, Stage, Work},
    status::{JobRecord, Outcome},
};
use gridspan_protocol::chain::ChainStep;

use super::{Catalog, Class, Ending, Entry, Reopening};

/// With the rest of a description, this much fits in one message. A job that could not be sent would
/// hold up all the due jobs behind it.
const MOST_LINEAGE_BYTES: usize = 14 << 20;
/// What an entry of a lineage takes besides its job's id.
const BYTES_A_SOURCE: usize = 44;

impl Entry {
    /// Its work, if it is open and its description is not finished.
    pub fn waiting(&self) -> Option<&Arc<Divisible>> {
        self.divisible().filter(|work| work.chain.is_waiting && self.ending.is_none())
    }

    /// The first job for which it waits that has not ended.
    pub fn awaited(&self) -> Option<&Earlier> {
        self.waiting()?.earlier().find(|earlier| earlier.made.is_none())
    }

    pub fn is_kept(&self) -> bool {
        self.divisible().is_some_and(|work| work.chain.keeping.is_some())
    }

    pub fn stage(&self) -> Option<&Stage> {
        self.divisible()?.chain.keeping.as_ref()?.stage.as_ref()
    }

    fn lineage_bytes_with(&self, news: &[Option<Made>]) -> usize {
        let known = self.divisible().into_iter().flat_map(|work| work.earlier());
        let all = known.map(|earlier| &earlier.made).chain(news).flatten();
        all.flat_map(|made| made.lineage.keys()).map(|(id, _)| id.len() + BYTES_A_SOURCE).sum()
    }

    /// In a user's words, if it is waiting.
    pub fn wait_in_chain(&self) -> Option<String> {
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
    pub fn needs_step(&self, step: &ChainStep) -> bool {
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
            &ChainStep::ComputeAgain { lost, site, reader } => {
                self.needs_step(&ChainStep::Repair { lost, site, reader: Some(reader) })
            }
            &ChainStep::Repair { lost, reader, .. } => {
                let has_kept = |entry: &Entry| {
                    entry.is_kept() && entry.ending.is_some() && entry.resumable().is_none()
                };
                reader.is_none_or(|reader| open(reader).is_some())
                    && self.job(lost).is_some_and(has_kept)
            }
            &ChainStep::StartAgain(job) => open(job).and_then(Entry::divisible).is_some(),
            ChainStep::Hear { job, exporter, rules } => {
                let keeping =
                    self.job(*job).and_then(|entry| entry.divisible()?.chain.keeping.as_ref());
                keeping.is_some_and(|keeping| keeping.rules_from(*exporter) != *rules)
            }
            &ChainStep::LeaveNodes { job, site } => {
                let stage = self.job(job).and_then(Entry::stage);
                stage.is_some_and(|stage| stage.may_be_on_nodes_at(site))
            }
            ChainStep::PassOver { job, site } => {
                let stage = self.job(*job).and_then(Entry::stage);
                stage.is_some_and(|stage| {
                    stage.reserves.contains(site) && !stage.passed_over.contains(site)
                })
            }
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
                let job = self.next_job();
                self.repair(lost, site, Some(reader));
                // The entries that follow must do what they did, or later jobs would change numbers.
                self.change(job, |entry| {
                    entry.before_repair = None;
                    entry.kept.reads.listings.clear();
                    entry.kept.reads.settled.clear();
                });
            }
            ChainStep::Repair { lost, site, reader } => {
                let job = self.next_job();
                self.repair(lost, site, reader);
                self.widen_doubtful_repair(job);
            }
            ChainStep::StartAgain(job) => self.reopen(job, Reopening::WaitAgain),
            ChainStep::Hear { job, exporter, rules } => self.hear(job, exporter, rules),
            ChainStep::LeaveNodes { job, site } => self.change(job, |entry| {
                let exporters = work_of(&mut entry.spec).whole_survey().holders().collect();
                let stage = stage_of(entry);
                stage.on_gateways.insert(site);
                stage.give_reserve_if_of_0_5(exporters);
            }),
            ChainStep::PassOver { job, site } => {
                self.change(job, |entry| _ = stage_of(entry).passed_over.insert(site))
            }
        }
    }

    /// A finished stage loses the holders that must clear it. With none left it has failed, so that no job waits for it.
    fn hear(&mut self, job: JobId, exporter: Site, rules: Rules) {
        let entry = self.jobs.get_mut(&job).expect("the step is needed");
        let is_whole = entry.is_whole();
        let keeping = work_of(&mut entry.spec).chain.keeping.as_mut().expect("the step is needed");
        if let Some(stage) = &mut keeping.stage {
            stage.reserves.retain(|&site| rules.lets_keep_at(site));
        }
        keeping.heard.insert(exporter, rules);
        let (Some(mut stage), Some(ending), true) =
            (keeping.stage.clone(), &mut entry.ending, is_whole)
        else {
            return;
        };
        stage.holders.retain(|&holder| keeping.may_lie_at(holder));
        match stage.holders.is_empty() && stage.reserves.is_empty() {
            true => {
                ending.outcome =
                    Outcome::Failed("its export has withdrawn it from its holders".into())
            }
            false => keeping.stage = Some(stage),
        }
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
            Ok(news) if entry.lineage_bytes_with(&news) > MOST_LINEAGE_BYTES => {
                let why = "too many intermediate jobs have gone into its inputs: let several jobs each read some of them";
                self.fail_in_chain(job, why.into());
            }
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

    pub(super) fn fail_in_chain(&mut self, job: JobId, why: String) {
        let job_record = Arc::new(JobRecord::default());
        self.end(job, Ending { outcome: Outcome::Failed(why), job_record });
    }
}

fn stage_of(entry: &mut Entry) -> &mut Stage {
    let keeping = work_of(&mut entry.spec).chain.keeping.as_mut();
    keeping.and_then(|keeping| keeping.stage.as_mut()).expect("the step is needed")
}

pub(super) fn work_of(spec: &mut Arc<JobSpec>) -> &mut Divisible {
    match &mut Arc::make_mut(spec).work {
        Work::Divisible(work) => Arc::make_mut(work),
        _ => unreachable!("only divisible jobs are in chains"),
    }
}
