//! Reads ahead in an environment of installed software, at a site other than the user's.
//!
//! An interpreter opens thousands of small files, one after another, and each would wait a round trip
//! for its bytes or for the digest that vouches for the cache's copy.

use std::{
    collections::{BTreeMap, HashSet},
    path::{Path, PathBuf},
    sync::Arc,
};

use gridspan_model::{
    Route,
    base::{Answer, BLOCK_BYTES, Listing, Query, Question},
    folder::{Kind, Original, RawPath},
};

use super::{Running, blocks::File};
use crate::lock;

/// What comes along with a file or a block that had to be asked for: what a link of 100 Mb/s carries
/// in a round trip of 170 ms. See `journal/a-fast-folder.md` for other sizes.
const NEIGHBOURS_BYTES: u64 = 2 << 20;

/// The installed software that a site knows of.
#[derive(Default)]
pub struct Software {
    folders: HashSet<PathBuf>,
    /// The files that are neither in the site's cache nor on their way.
    absent: BTreeMap<PathBuf, Original>,
}

impl Running {
    /// Asks at once for the digests of those of the folder's files that the cache has.
    pub async fn learn_software(self: Arc<Self>, folder: PathBuf, listing: Listing) {
        let (mut absent, mut has_small_ones) = (Vec::new(), false);
        for (name, original) in
            listing.into_iter().filter(|(_, it)| it.kind == Kind::File && it.bytes > 0)
        {
            let path = folder.join(&*name);
            if self.cache.digest(&path, 0).await.is_none() {
                absent.push((path, original));
            } else if let Some(file) = self.file(&path, original.stamp, original.bytes, false) {
                has_small_ones |= original.bytes <= BLOCK_BYTES;
                if original.bytes > BLOCK_BYTES {
                    self.fetch_ahead(file, vec![0]);
                }
            }
        }
        let query = Query { path: RawPath::new(&folder), what: Question::Digests };
        {
            let mut software = lock(&self.software);
            software.absent.extend(absent);
            software.folders.insert(folder);
        }
        if has_small_ones
            && let Ok(Answer::Digests(digests)) = self.links.ask(&query, Route::Any, |_| {}).await
        {
            let files = lock(&self.files);
            for (name, stamp, extent) in digests {
                let file = files.get(&RawPath::new(query.path.join(&*name)));
                file.filter(|file| file.stamp == stamp).inspect(|file| file.learn(extent));
            }
        }
    }

    /// A library is mapped, and read here and there, so its blocks come in groups. A small file brings
    /// the nearest others of its type.
    pub fn read_ahead_in_software(self: &Arc<Self>, file: &Arc<File>, block: u64) {
        let mut software = lock(&self.software);
        if file.path.parent().is_none_or(|folder| !software.folders.contains(folder)) {
            return;
        }
        let is_absent = software.absent.remove(&*file.path).is_some();
        if file.bytes > BLOCK_BYTES {
            let group = NEIGHBOURS_BYTES / BLOCK_BYTES;
            let first = block / group * group;
            self.fetch_ahead(file.clone(), (first..first + group).collect());
        } else if is_absent {
            for (path, Original { stamp, bytes, .. }) in software.take_neighbours(&file.path) {
                let blocks = (0..bytes.div_ceil(BLOCK_BYTES)).collect();
                if let Some(file) = self.file(&path, stamp, bytes, false) {
                    self.fetch_ahead(file, blocks);
                }
            }
        }
    }
}

impl Software {
    /// Goes up from the file's folder, and takes from below each folder the shallowest first.
    fn take_neighbours(&mut self, path: &Path) -> Vec<(PathBuf, Original)> {
        let (mut taken, mut room) = (Vec::new(), NEIGHBOURS_BYTES);
        for folder in path.ancestors().skip(1).take_while(|it| self.folders.contains(*it)) {
            let below = self.absent.range(folder.to_owned()..);
            let below = below.take_while(|(other, _)| other.starts_with(folder));
            let alike = below.filter(|(other, it)| {
                other.extension() == path.extension() && it.bytes <= NEIGHBOURS_BYTES / 2
            });
            let mut alike = Vec::from_iter(alike.map(|(other, it)| (other.clone(), it.bytes)));
            alike.sort_by_cached_key(|(other, _)| other.iter().count());
            for (other, bytes) in alike {
                let Some(left) = room.checked_sub(bytes) else { return taken };
                room = left;
                taken.extend(self.absent.remove_entry(&other));
            }
        }
        taken
    }
}
