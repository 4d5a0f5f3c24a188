//! Tells a sandbox's owner of each file that a program is about to remove, replace or move.
//!
//! Linux holds up the call until the owner has looked, so the file is still there to be seen. That
//! holds for static programs too, and for a file that arrived only a moment before.

use std::{
    fmt::Debug,
    fs,
    path::{Path, PathBuf},
};

use libc::c_long;
use rustix::{fs::OFlags, io::Errno};

use super::{
    mounts::path_of,
    seccomp::{Answer, Call},
    spared::{self, Change},
};

/// Hears of removals before they happen. Paths are real ones, as the sandbox's programs see them.
pub trait RemovalObserver: Debug + Send + Sync {
    /// What is at `path` is about to lose that name, and to get the name `moved_to` if there is one.
    fn before_removal(&self, path: &Path, moved_to: Option<&Path>);

    /// A program is about to remove something that the owner cannot find.
    fn before_unseen_removal(&self);
}

/// The calls that take a name from a file.
pub(super) fn calls() -> impl Iterator<Item = c_long> {
    spared::CALLS.iter().filter(|(.., change)| *change == Change::Removes).map(|row| row.0)
}

/// `None` for a call that removes nothing.
pub(super) fn answer(call: &Call, observer: &dyn RemovalObserver) -> Option<Result<Answer, Errno>> {
    if !call.is_native || calls().all(|number| number != call.number) {
        return None;
    }
    let names = spared::targets(call).map(|target| real_name(call, &target.path?));
    match names.collect::<Result<Vec<_>, _>>().as_deref() {
        Ok([from, to]) => {
            observer.before_removal(from, Some(to));
            observer.before_removal(to, None);
        }
        Ok(names) => names.iter().for_each(|name| observer.before_removal(name, None)),
        // The call itself will fail.
        Err(&(Errno::NOENT | Errno::NOTDIR | Errno::FAULT)) => {}
        Err(_) => observer.before_unseen_removal(),
    }
    Some(Ok(Answer::Proceeds))
}

/// The path with every link followed, as the caller would follow it, but for its last part.
fn real_name(call: &Call, path: &Path) -> Result<PathBuf, Errno> {
    let (folder, name) = path.parent().zip(path.file_name()).ok_or(Errno::NOENT)?;
    let folder = call.open(libc::AT_FDCWD, folder, OFlags::DIRECTORY)?;
    Ok(fs::read_link(path_of(&folder)).map_err(|_| Errno::NAMETOOLONG)?.join(name))
}
