//! The archives of the user's latest environments, so that each is packed once and not for every job.
//!
//! An archive is found by the hash of all that went into it.

use std::{
    env,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    time::SystemTime,
};

use gridspan_model::{Digest, codec, software::Platform};
use tempfile::{Builder, TempPath};

use crate::fingerprint::{Fingerprint, hash};

/// Smaller software is packed in no time.
pub const LEAST_BYTES: u64 = 8 << 20;

/// An archive that has not been written to is searched for rot this often. One that is sent is hashed
/// on its way in any case.
const CHECK_EVERY_S: u64 = 300;

const MOST_KEPT: usize = 4;

/// The place in the user's cache for one state of one folder.
pub struct Kept(PathBuf);

fn folder() -> Option<PathBuf> {
    let home = || Some(env::home_dir()?.join(".cache"));
    Some(env::var_os("XDG_CACHE_HOME").map(PathBuf::from).or_else(home)?.join("gridspan/software"))
}

/// Where the hashes of a folder's files are remembered. There are 256 such places, which folders share.
pub fn digests_of(root: &Path) -> Option<PathBuf> {
    let place = blake3::hash(root.as_os_str().as_encoded_bytes()).as_bytes()[0];
    Some(folder()?.join(format!("digests-{place:02x}")))
}

impl Kept {
    /// `None` if the tree is small, or the user has no cache.
    pub fn of(tree: &Fingerprint) -> Option<Self> {
        (tree.bytes >= LEAST_BYTES).then_some(Self(folder()?.join(&tree.exact)))
    }

    /// The archive, which another program may evict without harm, what it needs of a node, and its
    /// digest.
    pub fn take(&self) -> io::Result<(TempPath, Platform, Digest)> {
        let (digest, needs): ([u8; 32], _) = codec::decode(&fs::read(self.0.join("about"))?)?;
        let link = |path: &Path| fs::hard_link(self.0.join("archive"), path);
        let archive = Builder::new().make_in(self.0.with_file_name(""), link)?.into_temp_path();
        File::open(&self.0)?.set_modified(SystemTime::now())?;
        let about = archive.metadata()?;
        let period = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() / CHECK_EVERY_S;
        let check = format!("{:?}", (digest, about.len(), about.modified()?, period));
        if fs::read_to_string(self.0.join("checked")).ok().as_ref() != Some(&check) {
            if hash(&archive)? != digest {
                return Err(io::ErrorKind::InvalidData.into());
            }
            let _ = fs::write(self.0.join("checked"), check);
        }
        Ok((archive, needs, Digest(digest)))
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
