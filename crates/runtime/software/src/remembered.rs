//! The software that this program has packed last, so that its next job need not look at it again.

use std::{
    path::{Path, PathBuf},
    process,
    sync::{Arc, Mutex},
    time::SystemTime,
};

use anyhow::Result;

use crate::{
    guard::Guard,
    kept::Kept,
    pack::{Contents, Packed, Packing},
    tree::Sources,
};

/// A program seldom has several environments, and each takes a watch for every file.
const MOST_REMEMBERED: usize = 2;

/// The latest is last.
static REMEMBERED: Mutex<Vec<Remembered>> = Mutex::new(Vec::new());

struct Remembered {
    /// A child of `fork` shares the guard's reports, and would take them from its parent.
    process: u32,
    root: PathBuf,
    sources: Sources,
    guarded: Option<(Guard, Kept, Arc<Contents>)>,
}

/// Gives what `pack` would make of the folder at this real path.
///
/// A guard takes longer to set than one packing does, so only the second packing of a folder sets one.
pub fn or_pack(root: &Path, pack: impl FnOnce() -> Result<Packing>) -> Result<Packed> {
    // Threads that submit together each take their turn in no time once there is a guard.
    let Some(mut all) = lock() else { return Ok(pack()?.packed) };
    all.retain(|one| one.process == process::id());
    let mut earlier = all.extract_if(.., |one| one.root == root).next();
    if let Some(packed) = earlier.as_mut().and_then(Remembered::recall) {
        all.extend(earlier);
        return Ok(packed);
    }
    let expected = earlier.map(|earlier| earlier.sources);
    let guard = expected.as_ref().and_then(|sources| Guard::begin(sources, SystemTime::now()));
    let Packing { packed, sources, kept } = pack()?;
    let Some(kept) = kept else { return Ok(packed) };
    let guard = guard.filter(|_| expected.as_ref() == Some(&sources));
    let guard = guard.and_then(Guard::follow_openings);
    if all.len() == MOST_REMEMBERED {
        all.remove(0);
    }
    let guarded = guard.map(|guard| (guard, kept, packed.contents.clone()));
    all.push(Remembered { process: process::id(), root: root.into(), sources, guarded });
    Ok(packed)
}

/// `None` in a child of `fork` whose parent had the lock, since no thread there will give it up.
fn lock() -> Option<std::sync::MutexGuard<'static, Vec<Remembered>>> {
    static FIRST_PROCESS: std::sync::OnceLock<u32> = std::sync::OnceLock::new();
    match *FIRST_PROCESS.get_or_init(process::id) == process::id() {
        true => REMEMBERED.lock().ok(),
        false => REMEMBERED.try_lock().ok(),
    }
}

impl Remembered {
    fn recall(&mut self) -> Option<Packed> {
        let (guard, kept, contents) = self.guarded.as_mut()?;
        guard.holds().then_some(())?;
        let (archive, needs, digest) = kept.take().ok()?;
        Some(contents.clone().packed(archive, needs, Some(digest)))
    }
}
