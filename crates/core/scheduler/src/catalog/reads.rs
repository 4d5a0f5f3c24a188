//! Keeps what ended jobs have read. An optimiser runs thousands that all use the same software, so
//! each list of it is kept once.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use gridspan_model::JobId;
use gridspan_protocol::{
    reads::{Reads, Rule, Table},
    recovery::Record,
};

use super::Catalog;

impl Catalog {
    /// For when `job` has ended.
    pub(super) fn share_reads(&mut self, job: JobId) {
        let Some(kept) = self.jobs.get_mut(&job).map(|entry| &mut entry.kept) else { return };
        let known = self.shared_reads.len();
        for (&site, table) in &mut kept.reads.sites {
            let (data, software): (Table, Table) = std::mem::take(Arc::make_mut(table))
                .into_iter()
                .partition(|(_, (_, rule))| matches!(rule, Rule::Everywhere | Rule::Written));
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
    pub(crate) fn reads_of(&self, kept: &Record) -> Reads {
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

    /// What the job begins with that takes over the partials of one with this record.
    pub(super) fn record_after(&self, kept: &Record) -> Record {
        Record { reads: self.reads_of(kept), ..kept.clone().for_successor() }
    }
}

/// The lists of software that ended jobs have read, by number.
pub(super) type SharedReads = BTreeMap<u64, Arc<Table>>;
