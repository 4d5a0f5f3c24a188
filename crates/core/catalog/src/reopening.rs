//! Opens a job again under a new number, so that nothing counts that is still sent under the old one.
//!
//! Its old work is kept with all the evidence of what made it, or else none of that work counts.

use std::sync::Arc;

use gridspan_model::{
    Digest, JobId, Site,
    job::{Blob, JobSpec, Repair},
    status::{Outcome, Progress},
};
use gridspan_protocol::{
    reads::{Reads, Source, Use},
    recovery::{Record, Resumption},
};
use serde::{Deserialize, Serialize};

use super::{Catalog, Ending, Entry, MOST_FORERUNNERS, chains::work_of};

/// Outputs that have been lost so often would be lost again, so their readers fail instead.
const MOST_REPAIRS: usize = 32;

/// Why a job is opened again.
pub(super) enum Reopening {
    /// Its user carries it on.
    Resume(Resumption),
    /// The outputs that one site had are computed again, and the others stay.
    Repair(Repair),
    /// Work has used the wrong versions of these, or perhaps of its input. A partial does not say which sites have gone into it,
    /// so none is kept, and nor is any output.
    Overrule(Vec<(Use, (Digest, Source))>),
    /// An output that it reads has been computed again, and is not what it was.
    WaitAgain,
    /// The software that made its other outputs is gone, so all are computed with what is there now.
    Renew,
}

/// A kept job as it was when a reader missed some of its outputs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BeforeRepair {
    spec: Arc<JobSpec>,
    ending: Ending,
    kept: Record,
    /// The first number of the repair.
    since: JobId,
    is_renewed: bool,
}

impl BeforeRepair {
    pub(super) fn blobs(&self) -> impl Iterator<Item = Blob> {
        self.spec.work.uploads().into_iter().chain(self.ending.outcome.result())
    }

    /// Its description for all its input, with these earlier receipts.
    fn whole_spec(&self, repair: Option<Repair>) -> Arc<JobSpec> {
        let mut spec = self.spec.clone();
        let work = work_of(&mut spec);
        work.abandon_repair();
        work.chain.keeping.as_mut().expect("only kept jobs are repaired").repair = repair;
        spec
    }
}

impl Entry {
    /// Whether it is a repair that has failed because a file has been replaced since its job ran. A site that merely
    /// differs from its user's does not count.
    fn has_outlived_its_software(&self) -> bool {
        let lacks_home = |record: &Record| {
            record.reads.exclusions.iter().any(|exclusion| exclusion.site == self.spec.owner.site)
        };
        let has_failed = matches!(self.ending, Some(Ending { outcome: Outcome::Failed(_), .. }));
        self.before_repair.as_ref().is_some_and(|before| {
            let is_replaced =
                self.kept.misfit.is_some() || lacks_home(&self.kept) && !lacks_home(&before.kept);
            has_failed && is_replaced && !before.is_renewed
        })
    }
}

impl Catalog {
    pub(super) fn reopen(&mut self, job: JobId, why: Reopening) {
        let entry = self.jobs.remove(&job).expect("the caller has found it");
        let evidence = self.record_after(&entry.kept);
        let began_as = entry.kept.began_as.or(Some(job));
        let mut before_repair = entry.before_repair.clone();
        let removed_sources = entry.removed_sources.clone();
        let mut from_nothing = before_repair
            .as_ref()
            .map_or_else(|| entry.spec.clone(), |before| before.whole_spec(None));
        let (spec, record) = match why {
            Reopening::Resume(Resumption { spec, mut inheritance, file_digests }) => {
                if entry.kept.is_discredited {
                    Arc::make_mut(&mut inheritance).partials.clear();
                }
                let keys = entry.keys_for_resumption(&spec);
                let kept = match inheritance.partials.is_empty() {
                    true => Record::default(),
                    false => {
                        Record { file_digests: &evidence.file_digests | &file_digests, ..evidence }
                    }
                };
                (spec, Record { inheritance: Some(inheritance), keys, ..kept })
            }
            Reopening::Repair(repair) => {
                let Entry { mut spec, ending, mut kept, .. } = entry;
                kept.forerunners.push(job);
                kept.forerunners.drain(..kept.forerunners.len().saturating_sub(MOST_FORERUNNERS));
                let forerunners = kept.forerunners.clone();
                let work = work_of(&mut spec);
                // With no site left, its exports refuse it and say why.
                for rules in work.chain.keeping.iter().flat_map(|keeping| keeping.heard.values()) {
                    let mut needs = work.needs.clone();
                    if rules.confine(&mut needs).is_ok() {
                        work.needs = needs;
                    }
                }
                // The catalog's lists of software last only while a job's own record names them.
                let kept =
                    Record { reads: evidence.reads.clone(), shared_reads: <_>::default(), ..kept };
                before_repair = ending.map(|ending| {
                    BeforeRepair {
                        spec: spec.clone(),
                        ending,
                        kept,
                        since: self.next_job(),
                        is_renewed: false,
                    }
                    .into()
                });
                let work = work_of(&mut spec);
                work.chain.keeping.as_mut().expect("it is kept").repair = Some(repair);
                work.chain.whole.get_or_insert_with(|| work.survey.clone().into());
                work.chain.is_waiting = true;
                (spec, Record { began_as, forerunners, ..evidence })
            }
            Reopening::Overrule(winners) => {
                let Record { reads, file_digests, keys, .. } = entry.kept;
                let Reads { mut settled, mut exclusions, .. } = reads;
                exclusions.retain(|exclusion| {
                    winners.iter().all(|(used, _)| used.path != exclusion.path)
                });
                settled.extend(winners);
                let reads = Reads { settled, exclusions, ..Reads::default() };
                (from_nothing, Record { reads, began_as, file_digests, keys, ..Record::default() })
            }
            Reopening::Renew => {
                before_repair.iter_mut().for_each(|before| before.is_renewed = true);
                // Her site's version takes the place of the user's only if it has replaced one of them.
                let Reads { mut settled, exclusions, .. } = entry.kept.reads;
                settled.retain(|_, (_, source)| *source == Source::Client);
                let mut at_home = exclusions.iter().filter(|it| it.site == entry.spec.owner.site);
                if at_home.any(|exclusion| settled.contains_key(&Use::of_program(&exclusion.path)))
                {
                    settled.clear();
                    Arc::make_mut(&mut from_nothing).programs.clear();
                }
                let reads = Reads { settled, ..Reads::default() };
                (from_nothing, Record { began_as, reads, ..evidence.for_successor() })
            }
            Reopening::WaitAgain => {
                work_of(&mut from_nothing).wait_again();
                (from_nothing, Record { began_as, ..evidence })
            }
        };
        let job = self.next_job();
        self.admit(spec, record);
        self.change(job, |entry| {
            entry.before_repair = before_repair;
            entry.removed_sources = removed_sources;
        });
    }

    /// Has the outputs that `lost` kept at `site` computed again, or fails the reader if that is in vain.
    pub(super) fn repair(&mut self, lost: JobId, site: Site, reader: Option<JobId>) {
        let entry = &self.jobs[&lost];
        let keeping = entry.divisible().and_then(|work| work.chain.keeping.as_ref());
        let keeping = keeping.expect("the step is needed");
        let mut receipts = keeping.repair.clone().map(|repair| repair.receipts).unwrap_or_default();
        receipts.extend(entry.ending.as_ref().and_then(|ending| ending.outcome.result()));
        // A repair that reads these outputs is as new as its start, however old its job is.
        let began_as = reader.map(|number| {
            let reader = &self.jobs[&number];
            let repair = reader.before_repair.as_ref().map(|before| before.since);
            repair.or(reader.kept.began_as).unwrap_or(number)
        });
        let why = match &entry.failed_repair {
            // For a later reader it is tried again, since the user may have mended the cause.
            Some((why, later)) if began_as.is_some_and(|reader| reader < *later) => {
                format!("an output is lost, and cannot be computed again: {why}")
            }
            _ if receipts.len() > MOST_REPAIRS => {
                format!(
                    "its outputs have been lost {MOST_REPAIRS} times: run it without --intermediate"
                )
            }
            _ => return self.reopen(lost, Reopening::Repair(Repair { lost_at: site, receipts })),
        };
        if let Some(reader) = reader {
            self.fail_in_chain(reader, format!("job:{}: {why}", keeping.job));
        }
    }

    /// If `job` computes lost outputs again, and stamps do not show that its input is still that of the
    /// others, it computes them all. So it does if an earlier release made those.
    pub(super) fn widen_doubtful_repair(&mut self, job: JobId) {
        let is_doubtful = |entry: &Entry| {
            let (Some(before), Some(work)) = (&entry.before_repair, entry.divisible()) else {
                return false;
            };
            let may_have_changed = work.survey.is_exported()
                && (entry.kept.verifies_input(work) || before.kept.is_input_touched);
            work.chain.whole.is_some() && (may_have_changed || before.kept.is_discredited)
        };
        if self.job(job).is_some_and(is_doubtful) {
            self.reopen(job, Reopening::Overrule(Vec::new()));
        }
    }

    /// For when `job` has ended. If it was a repair, it is a job on all its input again. If that has
    /// failed, it is as it was before, since the outputs that were missed may yet come back.
    pub(super) fn end_repair(&mut self, job: JobId) {
        if self.job(job).is_some_and(Entry::has_outlived_its_software) {
            return self.reopen(job, Reopening::Renew);
        }
        let later = self.next_job();
        let Some(entry) = self.jobs.get_mut(&job) else { return };
        let (Some(before), Some(ending)) = (entry.before_repair.take(), &mut entry.ending) else {
            return;
        };
        let why = match &ending.outcome {
            Outcome::Saved(_) => {
                let keeping =
                    entry.spec.work.divisible().and_then(|work| work.chain.keeping.as_ref());
                if let Some(repair) = keeping.and_then(|keeping| keeping.repair.clone()) {
                    // After a repair by release 0.5, only that repair's figures are left.
                    let was_whole =
                        before.spec.work.divisible().is_some_and(|work| work.chain.whole.is_none());
                    let inputs = before.ending.job_record.progress.inputs.filter(|_| was_whole);
                    entry.spec = before.whole_spec(Some(repair));
                    let chunks = work_of(&mut entry.spec).chunks();
                    let progress = &mut Arc::make_mut(&mut ending.job_record).progress;
                    *progress = Progress {
                        chunks,
                        computed: chunks,
                        saved: chunks,
                        inputs,
                        ..progress.clone()
                    };
                }
                return;
            }
            Outcome::Failed(why) => why.clone(),
            Outcome::Incomplete { .. } => "its kernel has failed on some of them".into(),
            Outcome::Cancelled => "that was cancelled".into(),
        };
        *ending = before.ending;
        entry.spec = before.spec;
        entry.kept = Record { began_as: entry.kept.began_as, ..before.kept };
        entry.failed_repair = Some((why, later));
    }
}

#[cfg(test)]
mod tests;
