//! The archives of the user's latest environments, so that each is packed once and not for every job.
//!
//! An archive is found by the hash of all that went into it. Reading the files takes a tenth of the
//! time that packing does, and unlike their dates it misses no change.

use std::{
    env,
    fs::{self, File},
    io,
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::{Path, PathBuf},
    thread,
    time::SystemTime,
};

use gridspan_model::{codec, software::Platform};
use tempfile::{Builder, TempPath};

use crate::tree::{Entry, Tree};

/// Smaller software is packed in no time.
const LEAST_BYTES: u64 = 8 << 20;

const MOST_KEPT: usize = 4;
const MOST_THREADS: usize = 8;

/// The place in the user's cache for one state of one folder.
#[derive(PartialEq)]
pub struct Kept(PathBuf);

/// Gridspan's folder in the cache of the user who runs this process.
pub fn user_cache() -> Option<PathBuf> {
    let usual = || Some(env::home_dir()?.join(".cache"));
    Some(env::var_os("XDG_CACHE_HOME").map(PathBuf::from).or_else(usual)?.join("gridspan"))
}

impl Kept {
    /// `None` if the tree is small or unreadable, or the user has no cache.
    pub fn of(tree: &Tree, root: &Path) -> Option<Self> {
        let cache = user_cache()?;
        let (name, bytes) = fingerprint(tree, root).ok()?;
        (bytes >= LEAST_BYTES).then(|| Self(cache.join("software").join(name)))
    }

    /// The archive, which another program may evict without harm, and what it needs of a node.
    pub fn take(&self) -> io::Result<(TempPath, Platform)> {
        let (digest, needs): ([u8; 32], _) = codec::decode(&fs::read(self.0.join("about"))?)?;
        let link = |path: &Path| fs::hard_link(self.0.join("archive"), path);
        let archive = Builder::new().make_in(self.0.with_file_name(""), link)?.into_temp_path();
        File::open(&self.0)?.set_modified(SystemTime::now())?;
        let is_sound = hash(&archive)? == digest;
        is_sound.then_some((archive, needs)).ok_or(io::ErrorKind::InvalidData.into())
    }

    pub fn keep(&self, archive: &Path, needs: &Platform) -> io::Result<()> {
        // An archive that is in use keeps its bytes.
        let _ = fs::remove_dir_all(&self.0);
        std::os::unix::fs::DirBuilderExt::mode(fs::DirBuilder::new().recursive(true), 0o700)
            .create(&self.0)?;
        fs::copy(archive, self.0.join("archive"))?;
        fs::write(self.0.join("about"), codec::encode(&(hash(archive)?.as_bytes(), needs)))?;
        let all = fs::read_dir(self.0.with_file_name(""))?.flatten().map(|entry| entry.path());
        let mut all = Vec::from_iter(all.filter(|path| path.is_dir()));
        all.sort_by_cached_key(|path| path.metadata().and_then(|it| it.modified()).ok());
        all.iter().rev().skip(MOST_KEPT).try_for_each(fs::remove_dir_all)
    }
}

/// A name for all that the archive depends on, and the length of the files.
fn fingerprint(tree: &Tree, root: &Path) -> io::Result<(String, u64)> {
    let entries = Vec::from_iter(tree);
    let describe = |&(name, entry): &(&PathBuf, &Entry)| {
        let (what, bytes) = match entry {
            Entry::Folder => ("folder".into(), 0),
            Entry::Link(target) => (format!("link {target:?}"), 0),
            Entry::Bytes(bytes) => (format!("bytes {bytes:?}"), 0),
            Entry::File(path) => {
                let it = path.metadata()?;
                (format!("file {} {} {}", it.mode(), it.mtime(), hash(path)?), it.len())
            }
        };
        Ok((format!("{name:?} {what}\n"), bytes))
    };
    let share =
        |turn| Vec::from_iter(entries.iter().skip(turn).step_by(MOST_THREADS).map(describe));
    let lines: io::Result<Vec<_>> = thread::scope(|scope| {
        let threads =
            Vec::from_iter((0..MOST_THREADS).map(|turn| scope.spawn(move || share(turn))));
        threads.into_iter().flat_map(|it| it.join().expect("hashing does not panic")).collect()
    });
    let (mut all, mut total) = (blake3::Hasher::new_derive_key(env!("CARGO_PKG_VERSION")), 0);
    all.update(root.as_os_str().as_bytes());
    for (line, bytes) in lines? {
        all.update(line.as_bytes());
        total += bytes;
    }
    Ok((all.finalize().to_string(), total))
}

fn hash(path: &Path) -> io::Result<blake3::Hash> {
    Ok(blake3::Hasher::new().update_reader(File::open(path)?)?.finalize())
}
