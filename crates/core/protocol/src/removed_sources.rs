//! What a job remembers of the removed jobs that it was made from, so that its result replaces none of
//! their files.

use std::{collections::BTreeSet, path::PathBuf};

use gridspan_model::job::{JobSpec, Manifest, SiteFile};
use serde::{Deserialize, Serialize};

use crate::recovery::NamedFiles;

/// Bounds what a loop of thousands of jobs hands down. The earliest stay, since raw data comes first.
const MOST_OF_A_KIND: usize = 64;

/// All that the removed jobs behind one job have read.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RemovedSources {
    /// The ids of other jobs, which may still exist.
    pub jobs: BTreeSet<String>,
    pub inputs: Vec<Manifest>,
    pub exported: Vec<SiteFile>,
    /// On the user's machine.
    pub uploaded_from: Vec<PathBuf>,
    /// What their commands named, and their kernels read.
    pub named: Vec<PathBuf>,
}

impl RemovedSources {
    /// Takes over from a job that is being removed, which had `its` own.
    pub fn inherit(&mut self, removed: &JobSpec, its: &Self, named: &NamedFiles) {
        add(&mut self.named, its.named.iter().chain(named.keys()));
        let Some(work) = removed.work.divisible() else { return };
        self.jobs.extend(work.earlier().map(|earlier| &earlier.job).chain(&its.jobs).cloned());
        self.jobs.remove(&removed.name);
        let survey = work.whole_survey();
        let manifest = survey.is_exported().then_some(&survey.manifest);
        add(&mut self.inputs, its.inputs.iter().chain(manifest));
        add(&mut self.exported, its.exported.iter().chain(work.exported_files()));
        let originals = removed.uploaded_from.iter().map(|(_, path)| path);
        add(&mut self.uploaded_from, its.uploaded_from.iter().chain(originals));
    }
}

fn add<'a, T: Clone + PartialEq + 'a>(known: &mut Vec<T>, more: impl Iterator<Item = &'a T>) {
    for item in more {
        if known.len() < MOST_OF_A_KIND && !known.contains(item) {
            known.push(item.clone());
        }
    }
}
