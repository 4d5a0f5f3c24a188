//! A daemon clears and overwrites only what it has made.
//!
//! An operator may name a folder that holds other things, such as a disk's top. So a daemon claims each
//! entry that it will use there, with an empty file beside it, and refuses one that is somebody else's.
//! Earlier releases left no claims, and a full disk takes none, so an entry is also the daemon's if all
//! in it has a form that only a daemon gives it.

use std::{
    fs::{self, File},
    io::{self, Read},
    path::{Path, PathBuf},
};

/// An entry's name, and the test of whether one that has no claim was made by a daemon.
type Entry = (&'static str, fn(&Path) -> bool);

/// In a gateway's or a node's data folder.
pub const SCRATCH: &[Entry] = &[("scratch", |folder| holds_only(folder, is_scratch))];

/// In a gateway's data folder.
pub const ACCOUNTS: &[Entry] = &[("accounts", |folder| {
    holds_only(folder, |name| name.starts_with("day-") || name.starts_with("job-"))
})];

/// In the folder that a host's nodes share.
pub const HOST: &[Entry] =
    &[("jobs", is_of_a_host), ("software", is_of_a_host), ("folders", is_of_a_host)];

pub const CACHE: &[Entry] = &[
    ("index", |file| begins_with(file, b"gridcache") || is_of_a_cache(file)),
    ("objects", |folder| holds_only(folder, is_draft) || is_of_a_cache(folder)),
];

pub const REPLICA: &[Entry] = &[
    ("log", is_a_log),
    ("log.new", is_a_log),
    ("log.damaged", is_a_log),
    ("blob_store", |folder| holds_only(folder, |name| is_draft(name) || is_blob(name))),
    ("partials", |folder| holds_only(folder, |_| folder.with_file_name("blob_store").is_dir())),
    ("slices", |folder| holds_only(folder, is_draft)),
];

pub const STORE: &[Entry] =
    &[("shares", is_empty), ("labels", is_empty), ("partials", is_empty), ("slices", is_empty)];

/// A folder whose entries have been claimed. It gives the path of no other.
#[derive(Clone)]
pub struct ClaimedFolder {
    folder: PathBuf,
    entries: &'static [Entry],
}

impl ClaimedFolder {
    /// As [`claim`], and makes the folder if it is missing.
    pub fn new(folder: &Path, entries: &'static [Entry]) -> io::Result<Self> {
        gridspan_storage::create_synced_folder(folder).map_err(|error| {
            io::Error::new(error.kind(), format!("{}: {error}", folder.display()))
        })?;
        claim(folder, entries).map(|()| Self { folder: folder.into(), entries })
    }

    /// A name that begins with `.gridspan-` needs no claim.
    pub fn entry(&self, name: &str) -> PathBuf {
        let is_claimed = self.entries.iter().any(|&(claimed, _)| claimed == name);
        assert!(is_claimed || name.starts_with(".gridspan-"), "{name} has no claim");
        self.folder.join(name)
    }

    /// For measuring its disk, and for temporary files, which never take the name of another.
    pub fn top(&self) -> &Path {
        &self.folder
    }
}

impl AsRef<Path> for ClaimedFolder {
    fn as_ref(&self) -> &Path {
        self.top()
    }
}

/// Fails, and changes nothing, if one of these entries of the folder is not a daemon's. A folder that
/// is missing gets no claims.
pub fn claim(folder: &Path, entries: &[Entry]) -> io::Result<()> {
    let claim_of = |name| folder.join(format!(".gridspan-owns-{name}"));
    for &(name, is_own) in entries {
        let path = folder.join(name);
        // The claim is looked for last, since another of the host's nodes may just be making both.
        if path.exists() && !is_own(&path) && !claim_of(name).exists() {
            return Err(io::Error::other(format!(
                "{} holds what Gridspan did not put there, and would be cleared. Nothing has been \
                 changed. Give the daemon a folder of its own, such as {}",
                path.display(),
                folder.join("gridspan").display()
            )));
        }
    }
    entries.iter().for_each(|&(name, _)| drop(File::create_new(claim_of(name))));
    Ok(())
}

fn is_a_log(file: &Path) -> bool {
    begins_with(file, b"gridlog") || file.with_file_name("blob_store").is_dir()
}

fn is_empty(folder: &Path) -> bool {
    holds_only(folder, |_| false)
}

fn holds_only(folder: &Path, is_own: impl Fn(&str) -> bool) -> bool {
    let is_own = |entry: fs::DirEntry| entry.file_name().to_str().is_some_and(&is_own);
    folder.read_dir().is_ok_and(|entries| entries.flatten().all(is_own))
}

fn begins_with(file: &Path, magic: &[u8]) -> bool {
    let mut start = vec![0; magic.len()];
    file.is_file()
        && File::open(file).and_then(|mut file| file.read_exact(&mut start)).is_ok()
        && start == magic
}

fn is_of_a_host(folder: &Path) -> bool {
    let identity = fs::read_to_string(folder.with_file_name("identity")).unwrap_or_default();
    is_hex(identity.trim_end(), 32) || holds_only(folder, |_| false)
}

/// Its index may be damaged, or may not have been written yet. A purge of old files may have left any
/// part of it, so one sign is enough.
fn is_of_a_cache(entry: &Path) -> bool {
    let objects = entry.with_file_name("objects");
    holds_only(&objects, |name| is_draft(name) || is_hex(name, 64))
        && (entry.with_file_name("lock").metadata().is_ok_and(|lock| lock.len() == 0)
            || begins_with(&entry.with_file_name("index"), b"gridcache")
            || entry == objects && has_an_object(&objects))
}

/// Whether the smallest file that has a digest for its name has that digest.
fn has_an_object(folder: &Path) -> bool {
    let entries = folder.read_dir().into_iter().flatten().flatten();
    let named = entries.filter(|entry| entry.file_name().len() == 64);
    let smallest = named.min_by_key(|entry| entry.metadata().map_or(u64::MAX, |about| about.len()));
    smallest.filter(|entry| entry.path().is_file()).is_some_and(|entry| {
        let mut hasher = blake3::Hasher::new();
        File::open(entry.path()).is_ok_and(|file| hasher.update_reader(file).is_ok())
            && entry.file_name() == hasher.finalize().to_hex().as_str()
    })
}

fn is_scratch(name: &str) -> bool {
    const KINDS: [&str; 7] =
        ["compiled", "job", "launcher", "launcher-private", "log", "sandbox", "trash"];
    // As earlier releases have left them.
    let is_job = |kind: &str| kind.strip_prefix("job-").is_some_and(|id| id.parse::<u64>().is_ok());
    let is_known = |(kind, end)| (KINDS.contains(&kind) || is_job(kind)) && is_random(end);
    is_draft(name) || name.rsplit_once('-').is_some_and(is_known)
}

fn is_blob(name: &str) -> bool {
    name.split_once('-').is_some_and(|(digest, _)| is_hex(digest, 64))
}

fn is_draft(name: &str) -> bool {
    name.strip_prefix(".tmp").is_some_and(is_random)
}

/// The end of a temporary file's name.
fn is_random(text: &str) -> bool {
    text.len() == 6 && text.bytes().all(|byte| byte.is_ascii_alphanumeric())
}

fn is_hex(text: &str, digits: usize) -> bool {
    text.len() == digits && text.bytes().all(|byte| byte.is_ascii_hexdigit())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each file is `PATH` or `PATH=TEXT`, where `#` stands for 32 digits.
    fn fill(folder: &Path, files: &str) {
        for file in files.replace('#', &"a7".repeat(16)).split_whitespace() {
            let (path, text) = file.split_once('=').unwrap_or((file, ""));
            fs::create_dir_all(folder.join(path).parent().unwrap()).unwrap();
            fs::write(folder.join(path), text).unwrap();
        }
    }

    #[test]
    fn an_entry_that_no_daemon_made_is_refused_and_nothing_is_claimed() {
        for (entries, files) in [
            (SCRATCH, "scratch/ada/survey"),
            (SCRATCH, "scratch/job-12/survey"),
            (SCRATCH, "scratch/job-12-Ab3dEf/partial scratch/notes"),
            (SCRATCH, "scratch"),
            (HOST, "jobs/12/survey"),
            (HOST, "software/solver/main.c identity=ada"),
            (HOST, "folders/ada/survey"),
            (CACHE, "index=shots"),
            (CACHE, "objects/##"),
            (CACHE, "lock index=shots objects/salt-body"),
            (REPLICA, "log=shots"),
            (REPLICA, "blob_store/survey"),
            (REPLICA, "partials/12/image"),
            (REPLICA, "slices/north/t400.sgy"),
            (REPLICA, "log.new=shots"),
            (REPLICA, "log.damaged=shots"),
        ] {
            let folder = tempfile::tempdir().unwrap();
            fill(folder.path(), files);
            assert!(claim(folder.path(), entries).is_err(), "{files}");
            assert!(holds_only(folder.path(), |name| !name.starts_with('.')), "{files}");
        }
    }

    #[test]
    fn what_a_purge_has_left_of_a_cache_is_taken_over() {
        let object = format!("objects/{}=shot", blake3::hash(b"shot"));
        for files in ["index=gridcache2 objects/##", &object] {
            let folder = tempfile::tempdir().unwrap();
            fill(folder.path(), files);
            claim(folder.path(), CACHE).expect(files);
        }
    }

    #[test]
    fn an_earlier_releases_folder_is_taken_over_and_then_holds_anything() {
        for (entries, files) in [
            (SCRATCH, "ada/survey"),
            (
                SCRATCH,
                "scratch/job-12-Ab3dEf/partial scratch/launcher-private-x8Yz01/a scratch/.tmpQ1w2E3",
            ),
            (HOST, "identity=# jobs/12/ready software/a7/tree/solver"),
            (CACHE, "lock index=gridcache2 objects/##"),
            (CACHE, "lock index=damaged objects/##"),
            (REPLICA, "log=gridlog2 log.new=gridlog2 slices/.tmpQ1w2E3/0-0"),
            (REPLICA, "log=damaged blob_store/##-9 blob_store/.tmpQ1w2E3 partials/12/0-0"),
        ] {
            let folder = tempfile::tempdir().unwrap();
            fill(folder.path(), files);
            claim(folder.path(), entries).expect(files);
            for (name, _) in entries {
                let _ = gridspan_executor::remove_tree(&folder.path().join(name));
                fill(folder.path(), &format!("{name}/new"));
            }
            claim(folder.path(), entries).expect(files);
        }
    }
}
