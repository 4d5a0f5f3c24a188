//! Under `--in-place` nothing keeps the original of a file that a rank moves to its own `/tmp` or
//! home. So whatever a job would be told that it has lost there is put in its working folder.

use std::{
    collections::BTreeSet,
    fs::File,
    io::{self, Read},
    os::{fd::OwnedFd, unix::fs::MetadataExt},
    path::{Component, Path, PathBuf},
    sync::{Arc, Mutex},
};

use anyhow::{Context, Result};
use gridspan_executor::sandbox::View;
use rustix::fs::{Mode, OFlags, SeekFrom, fsync, mkdirat, openat, seek};

use super::{RankLauncher, private::PrivateFolders, snapshots::print_note};
use crate::{lock, tasks::blocking};

/// So many files are opened before any is copied, and thus outlast a sandbox that is torn down.
const OPENED_AHEAD: usize = 128;

/// Where one node's ranks leave files, and where those go.
pub struct Rescue {
    /// The working directory, as it was opened when its mark was checked.
    directory: File,
    name: PathBuf,
    private: Arc<PrivateFolders>,
    view: View,
    /// The ranks' own names of the files that have been taken in hand.
    taken: Mutex<BTreeSet<PathBuf>>,
}

/// A file to be kept, with its path in the job's folder. It is open already, or yet to be opened.
type Stray = (PathBuf, PathBuf, Option<io::Result<File>>);

/// Keeps what is left when it is dropped, as when the job's gateway has died.
pub struct LastRescue(pub Arc<Rescue>);

impl Rescue {
    pub fn new(
        launcher: &RankLauncher,
        directory: File,
        private: Arc<PrivateFolders>,
        view: View,
    ) -> Self {
        let (gang, rank) = (launcher.gang, launcher.spec.ranks.keys().next().unwrap_or(&0));
        let name = format!("left-by-job-{}.{}-rank-{rank}", gang.job.0, gang.incarnation.0).into();
        Self { directory, name, private, view, taken: Mutex::default() }
    }

    fn find(&self) -> Vec<Stray> {
        let is_file =
            |path: &Path| path.symlink_metadata().is_ok_and(|it| it.is_file() && it.len() > 0);
        let files = self.private.files().filter(|(_, path)| is_file(path));
        let new = files.filter(|(name, _)| lock(&self.taken).insert(name.clone()));
        let stray = |(number, (name, path)): (usize, (PathBuf, PathBuf))| {
            let opened = (number < OPENED_AHEAD).then(|| self.view.open(&path));
            (self.name.join(kept_name(&name)), path, opened)
        };
        new.enumerate().map(stray).collect()
    }

    /// One file that cannot be kept does not cost the others.
    fn keep(&self, strays: Vec<Stray>) -> Result<()> {
        let keep = |(name, path, opened): Stray| {
            let from = opened.unwrap_or_else(|| self.view.open(&path));
            from.and_then(|from| self.copy(from, &path, &name))
                .with_context(|| name.display().to_string())
        };
        strays.into_iter().map(keep).fold(Ok(()), Result::and)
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
        let (rescue, strays) = (self.0.clone(), self.0.find());
        if !strays.is_empty() {
            std::thread::spawn(move || rescue.keep(strays));
        }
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
    let keep = move || Some(rescue.find()).filter(|it| !it.is_empty()).map(|it| rescue.keep(it));
    let note = match blocking(keep).await {
        None => return,
        Some(Ok(())) => format!("what ranks left in their own /tmp or home is kept in {name}"),
        Some(Err(why)) => format!("not all that ranks left in /tmp or at home is kept: {why:#}"),
    };
    print_note(launcher, &note).await;
}
