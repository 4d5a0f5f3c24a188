//! Under `--in-place` a rank may have left the only copy of a file in its own `/tmp` or home. So
//! whatever a job would be told that it has lost there is put in its working folder. So is what
//! ranks have moved from the user's folders to `$TMPDIR`.

use std::{
    collections::BTreeSet,
    ffi::OsStr,
    fs::File,
    io::{self, Read},
    os::{
        fd::OwnedFd,
        unix::{ffi::OsStrExt, fs::MetadataExt},
    },
    path::{Component, Path, PathBuf},
    sync::{Arc, Mutex},
};

use anyhow::{Context, Result};
use gridspan_executor::sandbox::{Sandbox, View};
use gridspan_rank::protocol::{IN_PLACE_VARIABLE, MOVES_VARIABLE};
use rustix::fs::{Mode, OFlags, SeekFrom, fsync, mkdirat, openat, seek};
use walkdir::WalkDir;

use super::{RankLauncher, private::PrivateFolders, scratch::Scratch, snapshots::print_note};
use crate::{lock, tasks::blocking};

/// Room for a million paths.
const MAX_LIST_BYTES: u64 = 256 << 20;

/// Where one node's ranks leave files, and where those go.
pub struct Rescue {
    /// The working directory, as it was opened when its mark was checked.
    directory: File,
    name: PathBuf,
    private: Arc<PrivateFolders>,
    view: View,
    /// The sandbox's folders lie in this, and would go with it.
    scratch: Arc<Scratch>,
    /// The ranks' own names of the files that have been taken in hand. It is locked while any are.
    taken: Mutex<BTreeSet<PathBuf>>,
}

/// Keeps what is left when it is dropped, as when the job's gateway has died. The sandbox lasts
/// until all has been copied.
pub struct LastRescue(pub Arc<Rescue>, pub Arc<Sandbox>);

impl Rescue {
    pub fn new(
        launcher: &RankLauncher,
        directory: File,
        private: Arc<PrivateFolders>,
        view: View,
    ) -> Self {
        let (gang, rank) = (launcher.gang, launcher.spec.ranks.keys().next().unwrap_or(&0));
        let name = format!("left-by-job-{}.{}-rank-{rank}", gang.job.0, gang.incarnation.0).into();
        let scratch = launcher.scratch.clone();
        Self { directory, name, private, view, scratch, taken: Mutex::default() }
    }

    /// What the ranks' library needs to list the files that they move to `$TMPDIR`.
    pub fn variables(&self, launcher: &RankLauncher) -> [(String, String); 2] {
        let users = launcher.spec.work.in_place.iter().flat_map(|terms| &terms.writable);
        let users = Vec::from_iter(users.map(|folder| folder.to_string_lossy())).join("\n");
        let list = self.scratch.moves().display().to_string();
        [(IN_PLACE_VARIABLE.into(), users), (MOVES_VARIABLE.into(), list)]
    }

    /// The name and the path of each of those, also if it has since been given an ending such as `.gz`.
    fn moved_files(&self) -> Vec<(PathBuf, PathBuf)> {
        let (temporary, mut list) = (self.scratch.temporary(), Vec::new());
        let Ok(file) = self.view.open(&self.scratch.moves()) else { return Vec::new() };
        let _ = file.take(MAX_LIST_BYTES).read_to_end(&mut list);
        let places = list.split(|&byte| byte == 0).map(|path| Path::new(OsStr::from_bytes(path)));
        let places = BTreeSet::from_iter(places);
        let is_listed =
            |path: &Path| places.contains(path) || places.contains(&*path.with_extension(""));
        let entries = WalkDir::new(&temporary).follow_root_links(false).into_iter().flatten();
        let named = |path: PathBuf| {
            let inside = path.strip_prefix(&temporary).ok()?;
            let name = Path::new("TMPDIR").join(inside);
            let is_moved = path.ancestors().take(inside.iter().count()).any(is_listed);
            is_moved.then_some((name, path))
        };
        entries.filter_map(|entry| named(entry.into_path())).collect()
    }

    /// Returns whether anything has been kept. One file that cannot be does not cost the others.
    fn keep(&self) -> Result<bool> {
        let mut taken = lock(&self.taken);
        let (mut has_kept, mut outcome) = (false, Ok(()));
        for (name, path) in self.moved_files().into_iter().chain(self.private.files()) {
            let Ok(about) = path.symlink_metadata() else { continue };
            if about.is_file() && about.len() > 0 && taken.insert(name.clone()) {
                let to = self.name.join(kept_name(&name));
                let copied = self.view.open(&path).and_then(|from| self.copy(from, &path, &to));
                outcome = outcome.and(copied.with_context(|| to.display().to_string()));
                has_kept = true;
            }
        }
        outcome.map(|()| has_kept)
    }

    /// Follows no link and replaces nothing, since the node may have rights that the user lacks.
    fn copy(&self, from: File, path: &Path, to: &Path) -> io::Result<()> {
        let flags = OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let enter = |folder: &OwnedFd, name: &Path| {
            openat(folder, name, flags | OFlags::DIRECTORY, Mode::empty())
        };
        let mut folder = enter(&self.directory.try_clone()?.into(), ".".as_ref())?;
        let depth = to.iter().count() - 1;
        for (level, name) in to.iter().take(depth).enumerate() {
            // The first two levels are no folders that ranks have made.
            let own = path.ancestors().nth(depth - level).filter(|_| level >= 2);
            let mode =
                own.map_or(0o777, |it| it.metadata().map_or(0, |it| it.mode() & 0o077) | 0o700);
            if mkdirat(&folder, name, Mode::from_raw_mode(mode)).is_ok() {
                fsync(&folder)?;
            }
            folder = enter(&folder, name.as_ref())?;
        }
        let about = from.metadata()?;
        let flags = flags | OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL;
        let mode = Mode::from_raw_mode(about.mode() & 0o777);
        let mut copy =
            File::from(openat(&folder, to.file_name().unwrap_or_default(), flags, mode)?);
        copy_data(&from, &mut copy)?;
        copy.set_len(about.len())?;
        copy.set_modified(about.modified()?)?;
        copy.sync_all()?;
        Ok(fsync(&folder)?)
    }
}

impl Drop for LastRescue {
    fn drop(&mut self) {
        let (rescue, sandbox) = (self.0.clone(), self.1.clone());
        sandbox.kill_all();
        let _ = std::thread::Builder::new().spawn(move || {
            sandbox.wait_until_empty();
            if let Err(error) = rescue.keep() {
                tracing::warn!("not all that ranks left in /tmp or at home is kept: {error:#}");
            }
        });
    }
}

/// Leaves the holes out.
fn copy_data(from: &File, to: &mut File) -> io::Result<()> {
    let mut end = 0;
    loop {
        let start = match seek(from, SeekFrom::Data(end)) {
            Err(rustix::io::Errno::NXIO) => return Ok(()),
            start => start?,
        };
        end = seek(from, SeekFrom::Hole(start))?;
        seek(from, SeekFrom::Start(start))?;
        seek(&*to, SeekFrom::Start(start))?;
        io::copy(&mut from.take(end - start), to)?;
    }
}

/// A plain relative path for a name that begins with `~`, `..` or the ranks' `/tmp`.
fn kept_name(name: &Path) -> PathBuf {
    let plain = |part| match part {
        Component::Normal(name) if name == "~" => Some("home".as_ref()),
        Component::Normal(name) if name == "[" || name == "var]" => None,
        Component::Normal(name) => Some(name),
        Component::ParentDir => Some("above".as_ref()),
        _ => None,
    };
    name.components().filter_map(plain).collect()
}

/// The ranks have ended.
pub async fn run(launcher: &RankLauncher) {
    let Some(rescue) = launcher.rescue.get().cloned() else { return };
    let name = rescue.name.display().to_string();
    let note = match blocking(move || rescue.keep()).await {
        Ok(false) => return,
        Ok(true) => format!("what ranks left in folders that go with the job is kept in {name}"),
        Err(why) => format!("not all that ranks left in /tmp or at home is kept: {why:#}"),
    };
    print_note(launcher, &note).await;
}
