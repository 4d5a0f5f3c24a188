//! Restart files that are written in parts: a rank empties one, or writes its header, and closes it.
//! That rank or others fill it afterwards.
//!
//! Only the filled file is a state of the program's. Its first part makes the same calls as a whole
//! file, so each step shows what to expect of the next. A file that is always empty is a marker, and
//! does count.

use std::{
    collections::BTreeMap,
    mem,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    sync::{
        Mutex, MutexGuard, PoisonError,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use crate::stamp::Stamp;

/// A program that numbers its restart files removes one at each step, and never makes it again.
const MAX_REMEMBERED: usize = 1024;

static PARTS: Mutex<Parts> = Mutex::new(Parts {
    had_bytes: Vec::new(),
    begun: Vec::new(),
    left_empty: None,
    fills_later: false,
    awaited: None,
    habits: BTreeMap::new(),
});

/// Whether there may be an `awaited` file. It spares a collective call the lock.
static IS_AWAITED: AtomicBool = AtomicBool::new(false);

struct Parts {
    /// The files that had bytes when they were opened or removed.
    had_bytes: Vec<PathBuf>,
    /// The open files that were empty once they were opened.
    begun: Vec<PathBuf>,
    /// The file that was last finished empty, and has not been filled yet.
    left_empty: Option<PathBuf>,
    /// Such a file has been filled, so this program's empty files are no markers.
    fills_later: bool,
    awaited: Option<Awaited>,
    /// By [`series`].
    habits: BTreeMap<Vec<u8>, Habit>,
}

/// How the program has been seen to write one series of files.
#[derive(Default)]
struct Habit {
    /// The length of the last one that was finished and not empty.
    bytes: u64,
    /// That file, if it was written from its start.
    header: Option<PathBuf>,
    /// This rank opened the last such file again, and made it longer.
    extends_later: bool,
    /// How often the ranks meet until the others have written their parts. Zero if they write none.
    meetings: usize,
}

/// A file that this rank has finished, and that others may still write to.
struct Awaited {
    path: PathBuf,
    stamp: Stamp,
    meetings: usize,
    /// This rank has filled it, so the others are at their parts. Otherwise they may first wait for
    /// the header, and only what makes the file longer is known to be of this step.
    is_filled: bool,
}

fn parts() -> MutexGuard<'static, Parts> {
    PARTS.lock().unwrap_or_else(PoisonError::into_inner)
}

/// The same for files whose names differ only in their numbers.
fn series(path: &Path) -> Vec<u8> {
    path.as_os_str().as_bytes().iter().copied().filter(|it| !it.is_ascii_digit()).collect()
}

fn take(paths: &mut Vec<PathBuf>, path: &Path) -> bool {
    paths.extract_if(.., |it| it == path).count() > 0
}

/// A matching file that has bytes is about to lose them.
pub fn note_truncation(path: PathBuf) {
    parts().awaited = None;
    note_bytes(path);
}

/// A matching file has bytes, so that an empty one of its name will be no marker.
pub fn note_bytes(path: PathBuf) {
    let had_bytes = &mut parts().had_bytes;
    take(had_bytes, &path);
    had_bytes.push(path);
    if had_bytes.len() > MAX_REMEMBERED {
        had_bytes.remove(0);
    }
}

/// A matching file has been opened for writing.
pub fn note_opening(path: &Path) {
    let is_empty = Stamp::of(path).is_some_and(|it| it.bytes == 0);
    if !is_empty {
        note_bytes(path.into());
    }
    let mut state = parts();
    // What changes now may be this rank's own doing, and it will close the file again.
    state.awaited.take_if(|it| it.path == path);
    if is_empty {
        take(&mut state.begun, path);
        state.begun.push(path.into());
    }
}

/// Whether a file that has just been finished is a checkpoint now. `is_for_all` says that it would
/// count for all ranks. Otherwise it may rightly stay empty, as that of a rank without particles does.
pub fn is_whole(path: &Path, is_for_all: bool) -> bool {
    let Some(stamp) = Stamp::of(path) else { return true };
    let state = &mut *parts();
    let had_bytes = take(&mut state.had_bytes, path);
    let was_begun = take(&mut state.begun, path);
    state.awaited = None;
    if stamp.bytes == 0 {
        state.left_empty = is_for_all.then(|| path.into());
        return !had_bytes && !state.fills_later;
    }
    let was_empty = state.left_empty.take_if(|it| it == path).is_some();
    state.fills_later |= was_empty;

    let habit = state.habits.entry(series(path)).or_default();
    let bytes_before = mem::replace(&mut habit.bytes, stamp.bytes);
    // Fortran cuts a file off after what it has written, and not as it opens it.
    let is_anew = was_begun || stamp.bytes <= bytes_before / 2;
    let header = mem::replace(&mut habit.header, is_anew.then(|| path.into()));
    let is_extended = !is_anew && header.as_deref() == Some(path) && stamp.bytes > bytes_before;
    if header.is_some() {
        habit.extends_later = is_extended;
    }
    if is_anew && habit.extends_later && stamp.bytes < bytes_before {
        return false;
    }
    let is_filled = was_empty || is_extended;
    if !is_for_all || !(is_filled || is_anew) {
        return true;
    }
    if is_filled {
        habit.meetings = habit.meetings.min(1);
    }
    state.awaited = Some(Awaited { path: path.into(), stamp, meetings: 0, is_filled });
    IS_AWAITED.store(true, Relaxed);
    habit.meetings == 0
}

/// The ranks have written a file with MPI-IO, and all have closed it. No part of it is still to come,
/// and what this rank closed before may have been its header.
pub fn note_filling(path: &Path) {
    // This says nothing of the program's other empty files, which may be markers.
    let fills_later = parts().fills_later;
    is_whole(path, false);
    parts().fills_later = fills_later;
}

/// A whole file has been renamed into place. If it is longer than the last, that is no late part.
pub fn note_replacement(path: &Path) {
    parts().awaited.take_if(|it| it.path == path);
}

pub fn is_awaited() -> bool {
    IS_AWAITED.load(Relaxed)
}

/// All ranks have met. Returns the file that has become whole only now, if there is one.
pub fn completed(ranks: usize) -> Option<PathBuf> {
    IS_AWAITED.store(false, Relaxed);
    let state = &mut *parts();
    let Awaited { path, stamp: before, meetings, is_filled } = state.awaited.take()?;
    let (stamp, meetings) = (Stamp::of(&path)?, meetings + 1);
    let habit = state.habits.get_mut(&series(&path))?;
    if if is_filled { stamp != before } else { stamp.bytes > before.bytes } {
        habit.meetings = habit.meetings.max(meetings);
    }
    // Ranks that write in turn meet once for each. A part can show a meeting early, since its rank
    // does not wait for this look, so only two meetings in a row without one show that all are there.
    if !is_filled && meetings < (habit.meetings + 2).min(ranks.max(2)) {
        state.awaited = Some(Awaited { path: path.clone(), stamp, meetings, is_filled });
        IS_AWAITED.store(true, Relaxed);
    }
    (meetings == habit.meetings).then_some(path)
}
