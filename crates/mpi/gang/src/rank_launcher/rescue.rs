//! Under `--in-place` no checkpoint or result holds the user's files, so the only copy of one may lie
//! in a folder that goes with the job. Nothing tries to tell which file that is. All scratch is put
//! in the working folder, unless the job has ended well and the user still has all their files.

use std::{
    collections::BTreeSet,
    fs::File,
    io::{self, Read},
    os::{fd::OwnedFd, unix::fs::MetadataExt},
    path::{Component, Path, PathBuf},
    sync::{Arc, Mutex},
};

use anyhow::{Context, Result};
use gridspan_executor::sandbox::{Sandbox, View};
use rustix::fs::{Mode, OFlags, ResolveFlags, SeekFrom, fsync, mkdirat, openat, openat2, seek};

use super::{
    RankLauncher, originals::Originals, private::PrivateFolders, scratch::Scratch,
    snapshots::print_note, walk::walk,
};
use crate::{lock, tasks::blocking};

/// Where one node's ranks leave files, and where those go.
pub struct Rescue {
    /// The working directory, as it was opened when its mark was checked.
    directory: File,
    name: PathBuf,
    private: Arc<PrivateFolders>,
    /// Every other folder of the node's in which ranks may write, after the name that it is kept under.
    folders: Vec<(PathBuf, PathBuf)>,
    shared_memory: Option<PathBuf>,
    originals: Arc<Originals>,
    view: View,
    /// The sandbox's folders lie in this, and would go with it.
    _scratch: Arc<Scratch>,
    /// It is locked while files are copied.
    progress: Mutex<Progress>,
}

#[derive(Default)]
struct Progress {
    /// The files that have been taken in hand.
    taken: BTreeSet<PathBuf>,
    /// The job has ended well, and its scratch has been dealt with.
    is_finished: bool,
}

/// How far the job has come, which decides what is kept.
#[derive(Clone, Copy, PartialEq)]
pub enum Scope {
    /// This node's ranks have ended well, and others may still run. Only what the job would be told
    /// that it has lost is kept.
    Strays,
    /// All ranks have ended well.
    Finished,
    /// The ranks have been stopped.
    Unfinished,
}

/// Keeps what is left when it is dropped, as when the job's gateway has died. The sandbox lasts
/// until all has been copied.
pub struct LastRescue(pub Arc<Rescue>, pub Arc<Sandbox>);

impl Rescue {
    pub fn new(
        launcher: &RankLauncher,
        directory: File,
        originals: Arc<Originals>,
        private: Arc<PrivateFolders>,
        sandbox: &Sandbox,
    ) -> Self {
        let (gang, rank) = (launcher.gang, launcher.spec.ranks.keys().next().unwrap_or(&0));
        let name = format!("left-by-job-{}.{}-rank-{rank}", gang.job.0, gang.incarnation.0).into();
        let view = sandbox.view().clone();
        let shared_memory = sandbox.shared_memory();
        let mut folders = vec![
            ("TMPDIR".into(), launcher.scratch.temporary()),
            ("tmp".into(), view.temporary().to_owned()),
            ("home".into(), sandbox.home()),
        ];
        folders.extend(shared_memory.clone().map(|folder| ("shm".into(), folder)));
        folders.extend(
            launcher.spec.ranks.keys().map(|&rank| {
                (format!("checkpoint-{rank}").into(), launcher.scratch.checkpoint(rank))
            }),
        );
        Self {
            directory,
            name,
            private,
            folders,
            shared_memory,
            originals,
            view,
            _scratch: launcher.scratch.clone(),
            progress: Mutex::default(),
        }
    }

    /// The name to keep it under, and the path, of everything in those folders.
    fn scratch_files(&self) -> impl Iterator<Item = (PathBuf, PathBuf)> {
        self.folders.iter().flat_map(|(name, folder)| {
            walk(folder).filter(|(_, about)| about.is_file()).filter_map(move |(path, _)| {
                Some((name.join(path.strip_prefix(folder).ok()?), path))
            })
        })
    }

    /// Returns whether anything has been kept. One file that cannot be does not cost the others.
    fn keep(&self, scope: Scope) -> Result<bool> {
        let mut progress = lock(&self.progress);
        let keeps_scratch = match scope {
            Scope::Strays => false,
            Scope::Finished => {
                self.scratch_files().next().is_some() && !self.originals.are_all_there()
            }
            Scope::Unfinished => !progress.is_finished,
        };
        progress.is_finished |= scope == Scope::Finished;
        let strays = self.private.files().map(|(name, path)| (kept_name(&name), path));
        let (mut has_kept, mut outcome) = (false, Ok(()));
        for (name, path) in strays.chain(self.scratch_files().take_while(|_| keeps_scratch)) {
            let Ok(about) = path.symlink_metadata() else { continue };
            if about.is_file() && about.len() > 0 && progress.taken.insert(path.clone()) {
                let to = self.name.join(name);
                let copied = self.open(&path).and_then(|from| self.copy(from, &path, &to));
                outcome = outcome.and(copied.with_context(|| to.display().to_string()));
                has_kept = true;
            }
        }
        outcome.map(|()| has_kept)
    }

    /// Opens only what the ranks could. Their `/dev/shm` is no folder of the host's.
    fn open(&self, path: &Path) -> io::Result<File> {
        let memory = self.shared_memory.as_deref();
        let inside = memory.and_then(|folder| path.strip_prefix(folder).ok());
        let Some((folder, name)) = memory.zip(inside) else { return self.view.open(path) };
        let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
        let within = ResolveFlags::BENEATH | ResolveFlags::NO_SYMLINKS | ResolveFlags::NO_XDEV;
        Ok(openat2(File::open(folder)?, name, flags, Mode::empty(), within)?.into())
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
            if let Err(error) = rescue.keep(Scope::Unfinished) {
                tracing::warn!("not all that ranks left in scratch is kept: {error:#}");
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
pub async fn run(launcher: &RankLauncher, scope: Scope) {
    let Some(rescue) = launcher.rescue.get().cloned() else { return };
    let name = rescue.name.display().to_string();
    let note = match blocking(move || rescue.keep(scope)).await {
        Ok(false) => return,
        Ok(true) => format!("what ranks left in folders that go with the job is kept in {name}"),
        Err(why) => format!("not all that ranks left in scratch is kept: {why:#}"),
    };
    print_note(launcher, &note).await;
}
