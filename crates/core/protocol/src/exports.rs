//! Which host exports which folder. The log keeps this, since a host that is down cannot say that
//! it has part of a survey, and a gateway may have lost its disk.

use std::{collections::BTreeMap, path::PathBuf};

use gridspan_model::{Site, export::Source, volume::Volume};
use serde::{Deserialize, Serialize};

use crate::get::Machine;

/// Ten folders on each of 5,000 hosts. It bounds what one site can add to every snapshot.
pub const MOST_FOLDERS_A_SITE: usize = 50_000;

/// A folder on one machine, under names that outlast that machine's disks.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HostFolder {
    pub host: String,
    /// Tells apart machines that were given the same name.
    pub address: String,
    pub folder: PathBuf,
}

impl HostFolder {
    /// For a `readable` folder. It is the site's and no host's: any host that lists it may serve it
    /// to a view, and no input lies in it.
    pub fn readable(folder: PathBuf) -> Self {
        Self { host: String::new(), address: String::new(), folder }
    }

    pub fn is_readable(&self) -> bool {
        self.host.is_empty() && self.address.is_empty()
    }
}

/// Those of the `folders` that lie in no other, in order.
pub fn outermost(folders: impl IntoIterator<Item = PathBuf>) -> Vec<PathBuf> {
    let mut all = Vec::from_iter(folders);
    all.sort();
    all.dedup_by(|inner, outer| inner.starts_with(outer));
    all
}

/// Exported folders, and the storage behind each.
pub type Exports = BTreeMap<HostFolder, Volume>;

/// Files that the same machines read.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ListedReaders {
    /// Those that have listed the files.
    pub finders: Vec<Machine>,
    /// Others that export the same storage. They may still lack a file that lies behind a link.
    pub sharers: Vec<Machine>,
    /// A hash of each file's path and stamp.
    pub files: Vec<u64>,
}

/// What a site says of a folder from which others have copies.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FolderRules {
    pub presence: Presence,
    /// The limits on its way down from its export, and in the listed folders below it.
    pub sources: Vec<Source>,
    /// Some of those below it have gone, or have been replaced.
    pub lacks_inner: bool,
    /// Why one of those files of rules, which is there, cannot be read.
    pub mistake: Option<String>,
}

/// What is at a listed folder's path. A later one is the better answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Presence {
    /// No host exports it any more.
    Withdrawn,
    /// Its hosts are down, or its disk fails.
    #[default]
    Unknown,
    /// Nothing, or another folder, which may be a copy of it.
    Namesake,
    Same,
}

impl From<Presence> for FolderRules {
    fn from(presence: Presence) -> Self {
        Self { presence, ..Self::default() }
    }
}

/// Changes to one site's exports.
pub type Changes = BTreeMap<HostFolder, Change>;

/// A change to what is recorded of one exported folder.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Change {
    /// A daemon has started or searched, and found this there.
    Announce(Volume),
    /// A daemon has stopped, and found no file there but perhaps the marker.
    Withdraw(Volume),
    /// An operator gives up what was there. This is there now, if the host is up.
    Overrule(Option<Volume>),
}

impl Change {
    /// A host whose disk is missing or has been emptied cannot change the record of what was on it.
    fn applied_to(self, known: Option<Volume>) -> Option<Volume> {
        let is_trusted = |now: Volume| known.is_none_or(|known| now.has_kept(known));
        match self {
            Self::Announce(volume) if is_trusted(volume) => Some(volume),
            Self::Withdraw(volume) if is_trusted(volume) => None,
            Self::Announce(_) | Self::Withdraw(_) => known,
            Self::Overrule(volume) => volume,
        }
    }
}

/// The log's record of every site's exports.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ExportTable(BTreeMap<Site, Exports>);

impl ExportTable {
    pub fn of(&self, site: Site) -> &Exports {
        static NONE: Exports = Exports::new();
        self.0.get(&site).unwrap_or(&NONE)
    }

    /// What a view of the site shows.
    pub fn viewed_at(&self, site: Site) -> Vec<PathBuf> {
        outermost(self.of(site).keys().map(|place| place.folder.clone()))
    }

    /// Those of the changes that would change something.
    pub fn effective_changes(&self, site: Site, changes: &Changes) -> Changes {
        let known = self.of(site);
        let effective = changes.iter().filter(|(place, change)| {
            let before = known.get(place).copied();
            change.applied_to(before) != before
        });
        effective.map(|(place, &change)| (place.clone(), change)).collect()
    }

    pub fn amend(&mut self, site: Site, changes: Changes) {
        let known = self.0.entry(site).or_default();
        for (place, change) in changes {
            let after = change.applied_to(known.remove(&place));
            known.extend(after.map(|volume| (place, volume)));
        }
    }
}
