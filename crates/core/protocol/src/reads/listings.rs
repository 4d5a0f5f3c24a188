//! The modules that Python has not found.
//!
//! It looks for one in a folder's listing and never names it, so no path records the miss. Each module
//! that any host has read is therefore held against every host's listings.

use std::{
    collections::{BTreeMap, BTreeSet},
    ffi::OsStr,
    path::Path,
};

use gridspan_model::{Digest, Site, folder::RawPath};
use serde::{Deserialize, Serialize};

use super::{Depth, Reads, Report, Rule, Source, Use};

/// The names that a host has in a folder of modules.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Listing {
    /// Its path, or its name below `modules` if the search paths lead to it.
    folder: RawPath,
    names: BTreeSet<u32>,
}

/// For each folder, the names that all hosts have there, and the last site that had fewer than others.
pub type Listings = BTreeMap<RawPath, (BTreeSet<u32>, Site)>;

/// All that it takes to find a miss between separate registers: names, by their folders' hashes.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Modules {
    read: BTreeSet<(u32, u32)>,
    listed_by_all: BTreeMap<u32, BTreeSet<u32>>,
}

/// A module that one side has read and the other lacks.
pub(super) enum Miss {
    /// The reporting host lacks it, in the folder of the entry `searched`.
    Here {
        searched: Use,
        module: Use,
        read_by: Source,
    },
    Elsewhere {
        module: Use,
        digest: Digest,
        site: Site,
    },
}

impl Listing {
    pub fn new<'a>(folder: &Path, names: impl Iterator<Item = &'a OsStr>) -> Self {
        Self { folder: RawPath::new(folder), names: names.map(hashed).collect() }
    }
}

impl Modules {
    pub fn of(reads: &Reads) -> Self {
        let steps = reads.found_everywhere().flat_map(|(module, _)| steps_to(module));
        let read = steps.map(|(folder, name)| (hashed(folder.as_os_str()), hashed(name)));
        let mut modules = Self { read: read.collect(), ..Self::default() };
        for (folder, (names, _)) in &reads.listings {
            modules.narrow(hashed(folder.as_os_str()), names.clone());
        }
        modules
    }

    /// Adds another register's. Returns whether every host has all the modules that any has read.
    pub fn merge(&mut self, other: Self) -> bool {
        self.read.extend(other.read);
        other.listed_by_all.into_iter().for_each(|(folder, names)| self.narrow(folder, names));
        let is_listed = |(folder, name): &(u32, u32)| {
            self.listed_by_all.get(folder).is_none_or(|names| names.contains(name))
        };
        self.read.iter().all(is_listed)
    }

    fn narrow(&mut self, folder: u32, names: BTreeSet<u32>) {
        self.listed_by_all
            .entry(folder)
            .and_modify(|known| *known = &*known & &names)
            .or_insert(names);
    }
}

fn hashed(name: &OsStr) -> u32 {
    u32::from_le_bytes(blake3::hash(name.as_encoded_bytes()).as_bytes().as_chunks().0[0])
}

/// For a module: each folder above it, with the name there that leads to it.
fn steps_to(used: &Use) -> impl Iterator<Item = (RawPath, &OsStr)> {
    let is_module = matches!(used.depth, Depth::Opened | Depth::Named)
        && used.path().extension().is_some_and(|end| end == "py" || end == "so");
    let steps = used.path().ancestors().take_while(move |_| is_module);
    steps.filter_map(|step| Some((RawPath::new(step.parent()?), step.file_name()?)))
}

impl Reads {
    pub(super) fn narrowing<'a>(
        &'a self,
        report: &'a Report,
    ) -> impl Iterator<Item = (&'a Use, &'a Listing)> {
        report.listings.iter().filter(|(_, listing)| {
            let known = self.listings.get(&listing.folder);
            known.is_none_or(|(names, _)| !names.is_subset(&listing.names))
        })
    }

    pub(super) fn add_listing(&mut self, site: Site, Listing { folder, names }: Listing) {
        let (known, last) = self.listings.entry(folder).or_insert_with(|| (names.clone(), site));
        if !known.is_subset(&names) {
            (*known, *last) = (&*known & &names, site);
        }
    }

    /// Those of the reporting host come first.
    pub(super) fn misses<'a>(&'a self, report: &'a Report) -> impl Iterator<Item = Miss> {
        let compared = report.uses.iter().filter(|(_, (_, rule))| *rule == Rule::Everywhere);
        let elsewhere = compared.filter_map(|(module, (state, _))| {
            let digest = state.contents?;
            steps_to(module).find_map(|(folder, name)| {
                let &(ref names, site) = self.listings.get(&folder)?;
                let miss = || Miss::Elsewhere { module: module.clone(), digest, site };
                (!names.contains(&hashed(name))).then(miss)
            })
        });
        self.missed_by(report).into_iter().chain(elsewhere)
    }

    /// What has been found, and must be at every site.
    fn found_everywhere(&self) -> impl Iterator<Item = (&Use, Source)> {
        self.sites.iter().flat_map(|(&site, table)| {
            let found = table.iter().filter(|(_, (states, rule))| {
                *rule == Rule::Everywhere && states.iter().any(|state| state.contents.is_some())
            });
            found.map(move |(used, _)| (used, Source::Site(site)))
        })
    }

    fn missed_by(&self, report: &Report) -> Option<Miss> {
        let by_folder = self.narrowing(report).map(|entry| (&entry.1.folder, entry));
        let listings = Some(BTreeMap::from_iter(by_folder)).filter(|all| !all.is_empty())?;
        let settled = self.settled.iter().map(|(used, &(_, source))| (used, source));
        settled.chain(self.found_everywhere()).find_map(|(module, read_by)| {
            steps_to(module).find_map(|(folder, name)| {
                let &(searched, listing) = listings.get(&folder)?;
                let miss =
                    || Miss::Here { searched: searched.clone(), module: module.clone(), read_by };
                (!listing.names.contains(&hashed(name))).then(miss)
            })
        })
    }
}
