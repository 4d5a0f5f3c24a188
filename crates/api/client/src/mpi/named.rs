//! The user's files that an MPI job's command names, and that are not sent with it.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use gridspan_model::{Digest, job::Blob, mpi::Pin};
use gridspan_storage::{
    base::{Followed, Working},
    exports,
};

use crate::environment::{SearchPath, is_own, is_system, parts};

/// A program that names a file here means that of the machine on which it runs.
const EACH_MACHINES_OWN: [&str; 6] = ["/proc", "/sys", "/etc", "/run", "/dev/fd", "/dev/stdin"];

const SOURCES: [&str; 9] = ["h", "hpp", "hh", "inc", "mod", "bash", "zsh", "fish", "jar"];

/// Scripts and parameter files are smaller, and fewer.
const MOST_TEXT_BYTES: u64 = 256 << 10;
const MOST_TEXTS: usize = 64;
const MOST_WORDS: usize = 20_000;

/// Bound the wait at each submission, and the job's description.
const MOST_INDIRECT_BYTES: u64 = 8 << 30;
pub const MOST_PINS: usize = 1000;
const MOST_ENTRIES: usize = 20_000;

/// Every readable file that one of the words, or a part of one, names and that ranks would look for
/// on their own node, by its full path. The system's programs are left out, since each site may have
/// its own build. `roots` are the folders that the ranks share, if any.
pub fn pin_files(
    words: &[String],
    sent: &BTreeSet<PathBuf>,
    roots: &[PathBuf],
) -> BTreeMap<PathBuf, Pin> {
    let is_sent = |path: &Path| sent.contains(path);
    let named = words.iter().filter(|word| !is_sent(word.as_ref())).flat_map(|word| parts(word));
    let is_each_machines = |path: &Path| EACH_MACHINES_OWN.iter().any(|it| path.starts_with(it));
    let named = named.filter(|it| !is_sent(it) && !is_each_machines(it));
    let mut places = BTreeSet::from_iter(named.flat_map(|path| places_on_a_node(path, roots)));
    places.retain(|it| !is_each_machines(it));
    places.into_iter().filter_map(|path| pin(&path).map(|pin| (path, pin))).collect()
}

/// The words of the scripts and parameter files that these name, and of those that they name in turn.
pub fn words_behind(words: &[String]) -> BTreeSet<PathBuf> {
    let mut unread = Vec::from_iter(words.iter().flat_map(|word| parts(word)).map(PathBuf::from));
    let (mut found, mut texts) = (BTreeSet::new(), 0);
    while let Some(path) = unread.pop().filter(|_| texts < MOST_TEXTS) {
        let is_small = path.metadata().is_ok_and(|it| it.is_file() && it.len() <= MOST_TEXT_BYTES);
        let real = path.canonicalize().ok().filter(|it| is_small && !is_system(it));
        let Some(text) = real.and_then(|it| fs::read_to_string(it).ok()) else { continue };
        texts += 1;
        let code = text.lines().filter(|line| !line.trim_start().starts_with('#'));
        for word in code
            .flat_map(parts)
            .filter(|it| found.len() < MOST_WORDS && it.as_os_str().len() > 1)
            .collect::<Vec<_>>()
        {
            unread.extend(found.insert(word.to_owned()).then(|| word.into()));
        }
    }
    found
}

/// The files that ranks may reach by joining these words, as in `$MODELS/velocity`: those below a
/// folder that one word names, by a path whose every part is in some word too.
pub fn put_together(words: &BTreeSet<PathBuf>) -> BTreeSet<PathBuf> {
    let names = BTreeSet::from_iter(words.iter().flat_map(|word| word.iter()));
    let is_start = |it: &&PathBuf| it.is_absolute() && it.parent().is_some() && it.is_dir();
    let mut folders = Vec::from_iter(words.iter().filter(is_start).cloned());
    let (mut files, mut room) = (BTreeSet::new(), MOST_ENTRIES);
    while let Some(folder) = folders.pop() {
        if is_machines_own(&folder) || is_installation(&folder) {
            continue;
        }
        for entry in fs::read_dir(&folder).into_iter().flatten().flatten().take(room) {
            room -= 1;
            match names.contains(&*entry.file_name()).then(|| entry.path()) {
                Some(path) if path.is_dir() => folders.push(path),
                path => files.extend(path),
            }
        }
    }
    files
}

/// Many sites keep data under `/opt`, beside what they have installed there.
fn is_machines_own(path: &Path) -> bool {
    is_machines_own_with(Path::new("/opt"), path)
}

fn is_machines_own_with(optional: &Path, path: &Path) -> bool {
    match path.starts_with(optional) {
        true => path.ancestors().take_while(|it| *it != optional).any(is_installation),
        false => path.starts_with("/dev") || is_system(path),
    }
}

fn is_installation(folder: &Path) -> bool {
    ["bin", "lib", "lib64"].iter().any(|part| folder.join(part).is_dir())
}

/// The data outside the shared `roots` that ranks may find through such words. Programs and
/// libraries are left out, since each site may have its own build.
pub fn pin_indirect(behind: &BTreeSet<PathBuf>, roots: &[PathBuf]) -> BTreeMap<PathBuf, Pin> {
    let mut room_bytes = MOST_INDIRECT_BYTES;
    let mut is_data = |path: &PathBuf| {
        let Ok(about) = path.metadata() else { return false };
        let is_data = about.is_file()
            && about.len() <= room_bytes
            && !(is_machines_own(path) || is_code(path));
        room_bytes -= if is_data { about.len() } else { 0 };
        is_data
    };
    let files = behind.iter().filter(|path| path.is_file());
    let places = BTreeSet::from_iter(files.flat_map(|path| places_on_a_node(path, roots)));
    let pin = |path: PathBuf| pin(&path).map(|it| (path, Pin { is_indirect: true, ..it }));
    places.into_iter().filter(|it| is_data(it)).take(MOST_PINS).filter_map(pin).collect()
}

fn is_code(path: &Path) -> bool {
    let mut start = [0; 4];
    let _ = File::open(path).and_then(|mut file| std::io::Read::read_exact(&mut file, &mut start));
    // Such as `bin/activate`, or a header. A project may keep its binary data in a `bin` too.
    let is_source = |end: &std::ffi::OsStr| SOURCES.iter().any(|it| end == *it);
    let is_installed =
        path.parent().is_some_and(|it| it.ends_with("bin") || it.ends_with("include"))
            && path.extension().is_none_or(is_source);
    start == *b"\x7fELF"
        || is_installed
        || start.starts_with(b"#!")
        || path.extension().is_some_and(|end| ["sh", "csh", "py"].iter().any(|it| end == *it))
}

/// Digests of the user's own programs that these words name on the `PATH`. They too tell a retry from
/// another job. Their names are relative, so that no node holds its own build against them.
pub fn pin_programs(words: &BTreeSet<PathBuf>, search_path: &SearchPath) -> BTreeMap<PathBuf, Pin> {
    let names = words.iter().filter(|it| it.is_relative() && it.components().count() == 1);
    let pinned = names.filter_map(|name| {
        let found = search_path.find(name).filter(|it| it.parent().is_some_and(is_own))?;
        Some((Path::new("$PATH").join(name), pin(&found)?))
    });
    pinned.take(MOST_PINS).collect()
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

/// Whether programs, libraries or modules are looked for by this variable. `MESH_PATH` names data.
pub fn finds_software(variable: &str) -> bool {
    matches!(variable, "PATH" | "PYTHONPATH") || variable.ends_with("LIBRARY_PATH")
}

/// Whether ranks can start the program under this name. A link, such as a virtual environment's
/// `python`, must be started where it is: a copy of what it leads to would be another program.
pub fn is_shared_program(path: &Path, roots: &[PathBuf]) -> bool {
    let folder = path.parent().and_then(|folder| folder.canonicalize().ok());
    let is_installed = |real: PathBuf| !real.parent().is_some_and(is_own);
    folder.is_some_and(|folder| is_shared(&folder, roots))
        && path.canonicalize().is_ok_and(is_installed)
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
    Some(Pin { blob, inode: found.ino(), stamp: exports::stamp(&found), is_indirect: false })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_lies_under_opt_is_data_unless_it_is_part_of_an_installation() {
        let optional = tempfile::tempdir().unwrap();
        let optional = optional.path();
        fs::create_dir_all(optional.join("vendor/bin")).unwrap();
        assert!(is_machines_own_with(optional, &optional.join("vendor/etc/licence")));
        assert!(!is_machines_own_with(optional, &optional.join("models/velocity")));
    }
}
