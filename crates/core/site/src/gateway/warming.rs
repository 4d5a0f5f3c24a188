//! Warms the site's cache while no job runs, one survey at a time and the latest first.
//!
//! A site that computed less than its best share did so because its links were full, so its cache
//! cannot be warmed during the job. Between jobs the links are idle. What is to be fetched is kept
//! nowhere else: a leader that dies forgets it, and the survey's next job works it out again.

use std::{collections::BTreeMap, sync::Arc};

use gridspan_model::{
    JobId,
    export::Access,
    job::{Survey, Work},
};

use super::Effect;
use gridspan_protocol::{cache::Warming, message::Directive};

/// Older ones are forgotten.
const MOST_WAITING: usize = 8;

/// What a site has yet to fetch for later jobs.
#[derive(Default)]
pub struct Warmer {
    /// What each open job would leave to do if it ended now.
    open: BTreeMap<JobId, Warming>,
    /// The latest last.
    waiting: Vec<Arc<Warming>>,
    under_way: Option<Arc<Warming>>,
    /// Whether this gateway leads, and no job is open.
    may_fetch: bool,
}

impl Warmer {
    pub fn apply_directive(&mut self, directive: &Directive, is_leading: bool) {
        if !is_leading {
            self.clear();
        }
        for job_directive in directive.jobs.iter().filter(|_| is_leading) {
            if let Some(spec) = &job_directive.spec
                && let Work::Divisible(work) = &spec.work
            {
                // This job changes what is cached, and its end says what to do then.
                self.forget(&work.survey);
                let access = Access::of_job(spec.owner.user(), work);
                let (survey, chunks) = (work.survey.clone(), Default::default());
                self.open.insert(job_directive.job, Warming { survey, access, chunks });
            }
            self.open
                .entry(job_directive.job)
                .and_modify(|it| it.chunks.clone_from(&job_directive.to_cache));
        }
        let has_ended = |job: &JobId| directive.open.binary_search(job).is_err();
        let ended: Vec<_> = self.open.extract_if(.., |job, _| has_ended(job)).collect();
        ended.into_iter().for_each(|(_, warming)| self.add(Arc::new(warming)));
        self.may_fetch = is_leading && directive.open.is_empty();
    }

    pub fn add(&mut self, warming: Arc<Warming>) {
        self.forget(&warming.survey);
        self.waiting.extend((!warming.chunks.is_empty()).then_some(warming));
        self.waiting.drain(..self.waiting.len().saturating_sub(MOST_WAITING));
    }

    fn forget(&mut self, survey: &Survey) {
        self.waiting.retain(|it| it.survey.manifest.blob != survey.manifest.blob);
    }

    /// The one under way is done, or cannot be.
    pub fn finish(&mut self) {
        if let Some(warming) = self.under_way.take() {
            self.forget(&warming.survey);
        }
    }

    /// A cache that somebody has cleared is not filled again until a later job asks. Open jobs are
    /// forgotten too, since a user hears of a job's end before its sites do.
    pub fn clear(&mut self) {
        self.open.clear();
        self.waiting.clear();
    }

    pub fn poll(&mut self) -> Option<Effect> {
        let due = self.waiting.last().filter(|_| self.may_fetch);
        if due.map(Arc::as_ptr) == self.under_way.as_ref().map(Arc::as_ptr) {
            return None;
        }
        self.under_way = due.cloned();
        Some(Effect::Warm(due.cloned()))
    }
}

#[cfg(test)]
mod tests {
    use gridspan_model::{Needs, Peer, Role};

    use super::*;

    #[test]
    fn a_cache_stays_empty_if_it_is_cleared_before_the_site_hears_of_a_jobs_end() {
        let site = "north".parse().unwrap();
        let user = Peer { site, role: Role::User, name: "ada".parse().unwrap() }.user();
        let no_job_is_open = Directive {
            withdrawn: Vec::new(),
            lineage: Vec::new(),
            policy_facts: Default::default(),
            serial: Default::default(),
            leadership: None,
            leaders: BTreeMap::new(),
            reducers: Default::default(),
            next_job: JobId(2),
            open: Vec::new(),
            jobs: Vec::new(),
            gangs: Vec::new(),
            voters: Vec::new(),
        };
        for is_cleared in [false, true] {
            let access = Access::new(user, &Needs::default());
            let warming = Warming { survey: Survey::of(&[]), access, chunks: (0..8).into() };
            let mut warmer = Warmer { open: [(JobId(1), warming)].into(), ..Warmer::default() };
            if is_cleared {
                warmer.clear();
            }
            warmer.apply_directive(&no_job_is_open, true);
            assert_eq!(warmer.poll().is_none(), is_cleared);
        }
    }
}
