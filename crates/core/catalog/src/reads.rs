//! Each job's register of what its kernels have read outside it. An optimiser runs thousands of jobs
//! that all use the same software, so each ended job's list of that is kept once.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    sync::Arc,
};

use gridspan_model::{
    Digest, JobId, Site,
    job::{JobSpec, Kernel, Work},
    status::Outcome,
};
use gridspan_protocol::{
    reads::{Depth, Reads, Report, Rule, Ruling, State, Table, Use, Verdict},
    recovery::Record,
};

use super::{Catalog, Entry, Reopening};

impl Catalog {
    /// `None` if the report must first be entered in the log.
    pub fn verdict_on(&self, job: JobId, site: Site, report: &Report) -> Option<Verdict> {
        let Some(entry) = self.job(job) else { return Some(Verdict::Void) };
        let is_closed = entry.ending.is_some() || entry.kept.misfit.is_some();
        // An ended job's attempts are salvaged, if they have used nothing new.
        let ended = entry.ending.as_ref().map(|_| self.reads_of(&entry.kept));
        let reads = ended.as_ref().unwrap_or(&entry.kept.reads);
        match rule_on(reads, &entry.spec, site, report) {
            Ruling::Known => Some(Verdict::Admitted),
            _ if is_closed => Some(Verdict::Void),
            Ruling::Ask(uses) => Some(Verdict::Ask(uses)),
            Ruling::Exclude { used, why, settled: None }
                if reads.has_excluded(site, &used, &report.host) =>
            {
                Some(Verdict::Excluded(used, why))
            }
            Ruling::Add | Ruling::Exclude { .. } | Ruling::Overrule(_) | Ruling::Fail(_) => None,
        }
    }

    pub(super) fn enter_reads(&mut self, job: JobId, site: Site, report: Report) {
        let Some(Entry { spec, kept, .. }) = self.open_mut(job) else { return };
        match rule_on(&kept.reads, spec, site, &report) {
            _ if kept.misfit.is_some() => {}
            Ruling::Known | Ruling::Ask(_) => {}
            Ruling::Add => kept.reads.add(site, report),
            Ruling::Exclude { used, why, settled } => {
                kept.reads.settled.extend(settled.map(|version| (used.clone(), version)));
                kept.reads.exclude(site, used, report.host, why);
            }
            Ruling::Overrule(winners) => self.reopen(job, Reopening::Overrule(winners)),
            Ruling::Fail(why) => kept.misfit = Some(why),
        }
    }

    /// Whether `job` is the one that had the number `earlier`, given that they have one name.
    pub fn is_start_of(&self, job: JobId, earlier: JobId) -> bool {
        let began_as = self.job(job).and_then(|entry| entry.kept.began_as);
        (began_as.unwrap_or(job)..=job).contains(&earlier)
    }

    /// For when `job` has ended.
    pub(super) fn share_reads(&mut self, job: JobId) {
        let Some(Entry { spec, kept, ending, .. }) = self.jobs.get_mut(&job) else { return };
        let is_whole =
            matches!(ending, Some(ending) if matches!(ending.outcome, Outcome::Saved(_)));
        // Outputs that are computed again must fit those that are left.
        let is_kept = spec.work.divisible().is_some_and(|work| work.chain.keeping.is_some());
        // No later job can take over its work.
        if is_whole && kept.keys.is_none() && !is_kept {
            kept.reads.listings.clear();
        }
        if let Some(work) = spec.work.divisible() {
            summarise(kept, &work.kernel);
        }
        if !is_kept {
            kept.reads.settled.clear();
        }
        let known = self.shared_reads.len();
        for (&site, table) in &mut kept.reads.sites {
            let (software, data): (Table, Table) =
                std::mem::take(Arc::make_mut(table)).into_iter().partition(is_likely_shared);
            let same = self.shared_reads.iter().rfind(|(_, known)| ***known == software);
            let number = same.map(|(&number, _)| number).unwrap_or_else(|| {
                let number = self.shared_reads.keys().next_back().map_or(0, |last| last + 1);
                self.shared_reads.insert(number, Arc::new(software));
                number
            });
            kept.shared_reads.insert(site, number);
            *table = Arc::new(data);
        }
        if self.shared_reads.len() > known {
            let used = self.jobs.values().flat_map(|entry| entry.kept.shared_reads.values());
            let used = BTreeSet::from_iter(used);
            self.shared_reads.retain(|number, _| used.contains(number));
        }
    }

    /// All that the job has read, whether it has ended or not.
    pub fn reads_of(&self, kept: &Record) -> Reads {
        let mut reads = kept.reads.clone();
        for (&site, number) in &kept.shared_reads {
            match self.shared_reads.get(number) {
                Some(shared) => {
                    Arc::make_mut(reads.sites.entry(site).or_default()).extend(Table::clone(shared))
                }
                None => reads.is_partial = true,
            }
        }
        reads
    }

    /// Whether a new job's view would have a folder that this one's has not. No pin says what its
    /// kernels have missed there.
    pub fn has_outgrown_view_of(&self, spec: &JobSpec) -> bool {
        let view = spec.work.divisible().and_then(|work| work.kernel.view.as_ref());
        view.is_some_and(|view| {
            let was_viewed = |now: &PathBuf| view.folders.iter().any(|then| now.starts_with(then));
            !self.exports().viewed_at(view.site).iter().all(was_viewed)
        })
    }

    /// Whether the job has opened or missed anything that must be the same everywhere.
    pub fn has_compared_reads(&self, kept: &Record) -> bool {
        if !kept.reads.pins.is_empty() {
            return true;
        }
        let shared = kept.shared_reads.values().filter_map(|number| self.shared_reads.get(number));
        let mut entries = kept.reads.sites.values().chain(shared).flat_map(|table| table.iter());
        entries.any(|(used, (states, rule))| {
            let counts = |state: &State| match state.contents {
                Some(_) => used.depth == Depth::Opened,
                None => used.may_be_data(),
            };
            *rule == Rule::Everywhere && states.iter().any(counts)
        })
    }

    /// What the job begins with that takes over the partials of one with this record.
    pub(super) fn record_after(&self, kept: &Record) -> Record {
        let forerunners = kept.forerunners.clone();
        Record { reads: self.reads_of(kept), forerunners, ..kept.clone().for_successor() }
    }
}

fn rule_on(reads: &Reads, spec: &JobSpec, site: Site, report: &Report) -> Ruling {
    match spec.work {
        Work::Divisible(_) => reads.rule_on(spec.owner.site, site, report),
        Work::Mpi(_) => reads.rule_on_ranks(site, report),
    }
}

/// Whether the user's next job will probably have the same entry. Only the catalog's size depends on it.
fn is_likely_shared((used, (_, rule)): &(Use, (BTreeSet<State>, Rule))) -> bool {
    let is_installed = |part| ["bin", "lib", "lib64", "include"].iter().any(|name| part == *name);
    *rule != Rule::Everywhere || used.path().iter().any(is_installed)
}

/// Fills in what users are told that a result was made from.
fn summarise(kept: &mut Record, kernel: &Kernel) {
    let texts = || kernel.arguments.iter().chain(kernel.environment.iter().map(|(_, value)| value));
    for (&site, table) in &kept.reads.sites {
        let mut software = blake3::Hasher::new();
        for (used, (states, rule)) in table.iter().filter(|(used, _)| used.depth == Depth::Opened) {
            let is_named = *rule == Rule::Everywhere
                && used.path().to_str().is_some_and(|path| texts().any(|text| text.contains(path)));
            for digest in states.iter().flat_map(|state| state.contents) {
                if is_named {
                    kept.named_files.entry(used.path().into()).or_insert((digest, site));
                } else if !rule.is_loose() {
                    software.update(&digest.0);
                }
            }
        }
        kept.programs.insert(site, [Digest(software.finalize().into())].into());
    }
}

/// The lists of software that ended jobs have read, by number.
pub(super) type SharedReads = BTreeMap<u64, Arc<Table>>;
