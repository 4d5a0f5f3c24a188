//! Where a gateway has kept outputs. A folder may have the only copy of a stage, so it is still read
//! when the settings no longer name it, and what it had is not called lost while its disk is not mounted.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
};

use gridspan_daemon::records;
use gridspan_model::config::CacheDisk;
use gridspan_protocol::cache::DatasetId;

use super::{
    disk::{Disk, keeps_outputs},
    place::{Place, folder_of},
};

/// In the data folder: a record for each place that may keep outputs.
const NOTE: &str = ".gridspan-caches";

/// The kept datasets that each place last had.
pub struct FolderNote {
    path: PathBuf,
    places: BTreeMap<Place, BTreeSet<DatasetId>>,
    saved: Vec<u8>,
    /// The folders that the settings no longer name.
    pub former: BTreeSet<PathBuf>,
}

impl FolderNote {
    /// Also notes the present `disks`, for a later start.
    pub fn open(disks: &[CacheDisk], data: &Path) -> io::Result<Self> {
        let path = data.join(NOTE);
        let saved = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            bytes => bytes?,
        };
        let mut places = BTreeMap::<Place, BTreeSet<_>>::from_iter(records::read(&saved));
        // Release 0.5 kept no note.
        places.entry(Place::of(&data.join("cache"))).or_default();
        places.retain(|place, kept| {
            let is_there = place.folder.exists() && place.is_mounted();
            keeps_outputs(&place.folder) || !(kept.is_empty() || is_there)
        });
        let present = BTreeSet::from_iter(disks.iter().map(|disk| folder_of(disk, data)));
        let noted = BTreeSet::from_iter(places.keys().map(|place| place.folder.clone()));
        present.iter().for_each(|folder| _ = places.entry(Place::of(folder)).or_default());
        let mut note = Self { path, places, saved, former: &noted - &present };
        note.save();
        Ok(note)
    }

    /// Notes what the `open` folders keep.
    pub fn record(&mut self, open: &[Arc<Disk>]) {
        self.places.extend(open.iter().map(|disk| (disk.place().clone(), disk.kept_datasets())));
        self.save();
    }

    /// As [`record`](Self::record). Returns the datasets on disks that are not mounted, with their folders.
    pub fn update(&mut self, open: &[Arc<Disk>]) -> BTreeMap<DatasetId, PathBuf> {
        // A folder that was copied to a disk which is now mounted over it has moved, and is not away.
        for disk in open {
            let moved = disk.kept_datasets();
            let covered = self.places.iter_mut().filter(|(place, _)| disk.place().covers(place));
            covered.for_each(|(_, kept)| kept.retain(|dataset| !moved.contains(dataset)));
        }
        self.record(open);
        let away = self.places.iter().filter(|&(place, kept)| {
            !kept.is_empty() && open.iter().all(|disk| disk.place() != place) && !place.is_mounted()
        });
        away.flat_map(|(place, kept)| kept.iter().map(|&id| (id, place.folder.clone()))).collect()
    }

    /// A full disk must not keep the gateway from running, so a failure is left to the next update.
    fn save(&mut self) {
        let bytes = Vec::from_iter(self.places.iter().flat_map(|place| records::encode(&place)));
        if bytes != self.saved {
            match records::replace(&self.path, &bytes) {
                Ok(()) => self.saved = bytes,
                Err(error) => tracing::debug!(%error, "cannot note the cache's folders"),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_covers_the_folder_beneath_its_mount_and_never_the_reverse() {
        let on = |mount: &str| Place { folder: "/disk/cache".into(), mount_point: mount.into() };
        assert!(on("/disk").covers(&on("/")));
        assert!(!on("/").covers(&on("/disk")) && !on("/disk").covers(&on("/disk")));
    }
}
