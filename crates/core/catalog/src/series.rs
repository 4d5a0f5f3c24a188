//! Which jobs of each `--incremental` series keep their partials for the next.

use std::{collections::BTreeSet, sync::Arc};

use gridspan_model::{
    JobId, Peer,
    job::{JobSpec, OrderedBy},
};
use gridspan_protocol::{
    recovery::Record,
    series::{Earlier, Keys, Reuse},
};

use super::{Catalog, Class, Entry};

/// A user's older series lose their blocks, which bounds what the replicas keep.
const SERIES_A_USER: usize = 8;

/// A series' latest job that has a result, and those after it that have failed, up to this many.
const JOBS_A_SERIES: usize = 4;

impl Entry {
    /// The name of its series, if it has ended and the replicas keep its partials for that.
    pub fn blocks_kept_for(&self) -> Option<&str> {
        self.ending.as_ref().and(self.kept.keys.as_ref())?;
        self.divisible()?.series.as_deref()
    }

    /// A job is resumed with the same kernel and files, though its input may have been repaired.
    pub(super) fn keys_for_resumption(&self, spec: &JobSpec) -> Option<Arc<Keys>> {
        let work = spec.work.divisible()?;
        let mut keys =
            self.kept.keys.as_deref().filter(|keys| keys.are_for(work.chunks()))?.clone();
        // The keys stand for what the job first allowed, and for its first order, so now they must
        // match no later job's.
        let first = self.divisible()?;
        if work.acceptance != first.acceptance
            || !work.survey.order.agrees_with(&first.survey.order)
        {
            keys.blocks.iter_mut().for_each(|key| key.setting = <_>::default());
        }
        self.has_sound_blocks().then(|| Arc::new(Keys { trusts_stamps: false, ..keys }))
    }

    /// False if its kernels may have read other files or programs than its keys stand for, or if
    /// work that was found wrong is among them.
    fn has_sound_blocks(&self) -> bool {
        let files = BTreeSet::from_iter(self.kept.file_digests.iter().map(|&(file, _)| file));
        files.len() == self.kept.file_digests.len()
            && self.kept.misfit.is_none()
            && !self.is_tainted()
            && !self.kept.is_discredited
    }
}

impl Catalog {
    /// The latest first.
    pub fn series(&self, user: Peer, name: &str) -> Vec<Earlier> {
        let is_offered = |entry: &Entry| {
            entry.belongs_to(user)
                && entry.blocks_kept_for() == Some(name)
                && entry.has_sound_blocks()
        };
        let describe = |(job, entry): (JobId, &Entry)| {
            let (name, skipped) = (entry.spec.name.clone(), entry.kept.skipped.clone());
            Some(Earlier { job, name, keys: entry.kept.keys.clone()?, skipped })
        };
        self.of_class(Class::HasBlocks)
            .rev()
            .filter(|(_, entry)| is_offered(entry))
            .filter_map(describe)
            .collect()
    }

    /// Whether the series' latest job has its order from a release that knew only the survey's.
    pub fn has_unstated_order(&self, user: Peer, name: &str) -> bool {
        let mut ended = self.of_class(Class::HasBlocks).rev().map(|(_, entry)| entry);
        let latest =
            ended.find(|entry| entry.belongs_to(user) && entry.blocks_kept_for() == Some(name));
        latest
            .and_then(Entry::divisible)
            .is_some_and(|work| work.survey.order.by == OrderedBy::Unstated)
    }

    /// A job inherits only from its own user's series, whatever its client asks for.
    pub(super) fn submit_to_series(&mut self, spec: Arc<JobSpec>, reuse: Reuse) {
        let Some(name) = spec.work.divisible().and_then(|work| work.series.as_ref()) else {
            return;
        };
        if self.named(spec.owner, &spec.name).is_some() {
            return;
        }
        let Reuse { keys, inheritance, file_digests } = reuse;
        let offered = self.series(spec.owner, name);
        let inheritance =
            inheritance.filter(|it| offered.iter().any(|earlier| earlier.job == it.from));
        let earlier = inheritance.as_ref().and_then(|inheritance| self.job(inheritance.from));
        let kept = earlier.map(|entry| self.record_after(&entry.kept)).unwrap_or_default();
        self.admit(spec, Record { keys, inheritance, file_digests, ..kept });
    }

    /// For when `job` has failed for wrong work, and had taken some over. Blocks are handed down from
    /// job to job, so any other that has ended in its series may have the same.
    pub(super) fn discredit_series(&mut self, job: JobId) {
        let series = |entry: &Entry| Some((entry.spec.owner, entry.divisible()?.series.clone()?));
        let Some(tainted) = self.job(job).and_then(series) else { return };
        for entry in self.jobs.values_mut().filter(|entry| entry.ending.is_some()) {
            entry.kept.is_discredited |= series(entry).is_some_and(|it| it == tainted);
        }
    }

    /// For when `job` has ended.
    pub(super) fn drop_superseded_blocks(&mut self, job: JobId) {
        let ended = self.job(job).filter(|entry| entry.blocks_kept_for().is_some());
        let Some(user) = ended.map(|entry| entry.spec.owner) else { return };
        // Each series' name, and how many more of its jobs may keep their blocks.
        let mut series: Vec<(String, usize)> = Vec::new();
        let own = self.of_class(Class::HasBlocks).rev().filter(|(_, entry)| entry.belongs_to(user));
        for job in Vec::from_iter(own.map(|(job, _)| job)) {
            let entry = self.jobs.get_mut(&job).expect("it is in an index");
            let Some(name) = entry.blocks_kept_for() else { continue };
            let place = series.iter().position(|(known, _)| known == name).unwrap_or_else(|| {
                series.push((name.into(), JOBS_A_SERIES));
                series.len() - 1
            });
            let room = &mut series[place].1;
            if *room == 0 || place >= SERIES_A_USER {
                entry.kept.keys = None;
            } else {
                *room = if entry.resumable().is_some() { *room - 1 } else { 0 };
            }
        }
    }
}
