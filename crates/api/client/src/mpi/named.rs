//! The user's files that an MPI job's command names, and that are not sent with it.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use gridspan_model::{Digest, job::Blob, mpi::Pin};
use gridspan_storage::{
    base::{Followed, Working},
    stamp,
};

use crate::environment::{environment_of, is_own, parts};

/// A program that names a file here means that of the machine on which it runs.
const EACH_MACHINES_OWN: [&str; 6] = ["/proc", "/sys", "/etc", "/run", "/dev/fd", "/dev/stdin"];

/// Every place that one of the words, or a part of one, names and where ranks would look on their
/// own node, by its full path. `roots` are the folders that the ranks share, if any.
pub fn places(words: &[String], sent: &BTreeSet<PathBuf>, roots: &[PathBuf]) -> BTreeSet<PathBuf> {
    let is_sent = |path: &Path| sent.contains(path);
    let named = words.iter().filter(|word| !is_sent(word.as_ref())).flat_map(|word| parts(word));
    let is_each_machines = |path: &Path| EACH_MACHINES_OWN.iter().any(|it| path.starts_with(it));
    let named = named.filter(|it| !is_sent(it) && !is_each_machines(it));
    let mut places = BTreeSet::from_iter(named.flat_map(|path| places_on_a_node(path, roots)));
    places.retain(|it| !is_each_machines(it));
    places
}

/// The user's own files at these places. The system's programs are left out, since each site may
/// have its own build.
pub fn pin_files(places: &BTreeSet<PathBuf>) -> BTreeMap<PathBuf, Pin> {
    places.iter().filter_map(|path| Some((path.clone(), pin(path)?))).collect()
}

/// Where a rank that opens this path may find its own node's file. A relative path leads out of a
/// shared folder through `..` or a link. Without one, ranks work in the user's own folder or in one
/// that has only what was sent, and then it needs nothing.
fn places_on_a_node(path: &Path, roots: &[PathBuf]) -> Vec<PathBuf> {
    let is_outside = |path: &Path| !roots.iter().any(|root| path.starts_with(root));
    if path.is_absolute() && is_outside(path) && !path.iter().any(|part| part == "..") {
        return vec![path.into()];
    } else if roots.is_empty() {
        return Vec::from_iter(path.is_absolute().then(|| path.into()));
    }
    let name = || {
        let folder = std::path::absolute(path).ok()?.parent()?.canonicalize().ok()?;
        Some(folder.join(path.file_name()?))
    };
    // The name may itself be a link, here or at the rank's site.
    [name(), path.canonicalize().ok()].into_iter().flatten().filter(|it| is_outside(it)).collect()
}

/// Whether ranks find this file under this name, since they share these `roots`.
pub fn is_shared(path: &Path, roots: &[PathBuf]) -> bool {
    let is_inside = |path: PathBuf| roots.iter().any(|root| path.starts_with(root));
    std::path::absolute(path).is_ok_and(is_inside) && path.canonicalize().is_ok_and(is_inside)
}

/// Whether ranks can start the program under this name. A link, such as a virtual environment's
/// `python`, must be started where it is: a copy of what it leads to would be another program.
pub fn is_shared_program(path: &Path, roots: &[PathBuf]) -> bool {
    let folder = path.parent().and_then(|folder| folder.canonicalize().ok());
    let is_installed = |real: PathBuf| !real.parent().is_some_and(is_own);
    folder.is_some_and(|folder| {
        is_shared(&folder, roots)
            && (environment_of(&folder).is_some() || path.canonicalize().is_ok_and(is_installed))
    })
}

/// Digests of the named files in the shared folder, under their relative names. They tell a retry
/// from another job with the same id. Logs that are being followed are the job's own output, and are
/// left out.
pub fn pin_shared(paths: &[PathBuf], working: &Working) -> BTreeMap<PathBuf, Pin> {
    let followed = Followed::load(&working.state);
    let pinned = paths.iter().flat_map(|path| {
        let name = path.canonicalize().ok()?.strip_prefix(&working.directory).ok()?.to_owned();
        followed.before(&name).is_none().then_some(())?;
        Some((name, pin(path)?))
    });
    pinned.collect()
}

fn pin(path: &Path) -> Option<Pin> {
    let is_stream = ["/dev/stdout", "/dev/stderr"].iter().any(|it| path == Path::new(it));
    let found = path.metadata().ok().filter(|it| it.is_file() && !is_stream)?;
    let is_installed = ["/usr", "/bin", "/sbin", "/lib"].iter().any(|it| path.starts_with(it));
    if is_installed && found.mode() & 0o111 != 0 {
        return None;
    }
    let mut hasher = blake3::Hasher::new();
    hasher.update_reader(File::open(path).ok()?).ok()?;
    let blob = Blob { digest: Digest(hasher.finalize().into()), bytes: hasher.count() };
    Some(Pin { blob, inode: found.ino(), stamp: stamp::of(&found) })
}
