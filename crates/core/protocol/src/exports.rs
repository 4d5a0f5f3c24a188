//! Which host exports which folder. The log keeps this, since a host that is down cannot say that
//! it has part of a survey, and a gateway may have lost its disk.

use std::{collections::BTreeMap, path::PathBuf};

use gridspan_model::{Site, export::Rules, volume::Volume};
use serde::{Deserialize, Serialize};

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

/// Exported folders, and the storage behind each.
pub type Exports = BTreeMap<HostFolder, Volume>;

/// What a site says of a folder from which others have copies.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FolderRules {
    Known(Rules),
    /// Only another folder of its path is there, which may be a copy of it.
    OfNamesake(Rules),
    /// No host exports it any more.
    Withdrawn,
    /// Its hosts are down, or its disk fails.
    Unknown,
    /// A file of rules is there, and cannot be read. This says why.
    Mistaken(String),
}

/// What one host says of a listed folder whose path it exports.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HostRules {
    /// It has that very folder, and not only one of its path.
    pub is_same: bool,
    /// The folder's own come first, and then those of the listed folders below it that matter.
    pub each: Vec<FolderRules>,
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
