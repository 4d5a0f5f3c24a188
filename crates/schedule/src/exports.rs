//! Which host exports which folder. The log keeps this, since a host that is down cannot say that
//! it has part of a survey, and a gateway may have lost its disk.

use std::{collections::BTreeMap, path::PathBuf};

use gridspan_model::{Digest, Site};
use serde::{Deserialize, Serialize};

/// Ten folders on each of 5,000 hosts. It bounds what one site can add to every snapshot.
pub const MOST_FOLDERS_A_SITE: usize = 50_000;

/// A folder on one machine, under names that outlast that machine's disks.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    pub host: String,
    /// Tells apart machines that were given the same name.
    pub address: String,
    pub folder: PathBuf,
}

/// Equal for two hosts only if they see the same files in a folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Volume(pub Digest);

pub type Exports = BTreeMap<Place, Volume>;

/// For each place, what is there now, or `None` to forget it.
pub type Changes = BTreeMap<Place, Option<Volume>>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Register(BTreeMap<Site, Exports>);

impl Register {
    pub fn of(&self, site: Site) -> &Exports {
        static NONE: Exports = Exports::new();
        self.0.get(&site).unwrap_or(&NONE)
    }

    /// Those of the changes that would change something.
    pub fn news(&self, site: Site, changes: &Changes) -> Changes {
        let known = self.of(site);
        let news = changes.iter().filter(|(place, volume)| known.get(place) != volume.as_ref());
        news.map(|(place, &volume)| (place.clone(), volume)).collect()
    }

    pub fn amend(&mut self, site: Site, changes: Changes) {
        let known = self.0.entry(site).or_default();
        for (place, volume) in changes {
            match volume {
                Some(volume) => known.insert(place, volume),
                None => known.remove(&place),
            };
        }
    }
}
