//! `--no-shared-folder`, for hosts that cannot mount one: each rank works in a whole copy of the folder.
//!
//! At a rank's checkpoints and at its end, what differs in its copy is **returned** to the job's
//! folder, which is then saved and delivered like any other. A changed file is returned as a new
//! one, so a name that no longer has the inode that a rank copied shows that another has changed it.
//!
//! All of a copy's changed files are first **staged** under names of their own. Only when none can
//! fail any more do they take the place of what the rank copied.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File, Permissions},
    io,
    os::unix::fs::{FileExt, MetadataExt, PermissionsExt, symlink},
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use fuser::Errno;
use futures::{StreamExt, TryStreamExt, stream};
use gridspan_executor::sandbox::Policy;
use gridspan_folder::{Change, InodeId, Operation, Place, Source, Store};
use gridspan_model::{
    folder::{Kind, Original, RawPath},
    mpi::Rank,
};
use gridspan_protocol::gang::Loss;
use gridspan_storage::{
    base::{is_state, original},
    exports::has_writer,
};
use rustix::fs::{SeekFrom, seek};
use tokio::sync::Mutex;

use super::{
    super::{RankLauncher, snapshots::print_note},
    Folder,
    open_file::OpenFile,
    server::inode_in,
    unlocked::Unlocked,
};
use crate::{
    folder_protocol::{BLOCK_BYTES, PAGE, STAGED_PREFIX},
    lock,
    tasks::blocking,
};

/// Enough to hide the round trips when there are many small files.
const FILES_AT_ONCE: usize = 32;

/// A file that is written again within one tick of the file system's clock keeps its stamp.
const TICK: Duration = Duration::from_millis(20);

/// No more are named, since the list goes into the log.
const MAX_LOST: usize = 32;

/// Python makes this folder again whenever it is missing, so it is neither copied nor returned.
const COMPILED: &str = "__pycache__";

/// One rank's copy of the working directory.
pub struct RankCopy {
    root: PathBuf,
    /// By relative path: the inode that it was copied from or returned as, and its state here then.
    known: std::sync::Mutex<BTreeMap<PathBuf, (InodeId, Option<Original>)>>,
    conflicts: std::sync::Mutex<BTreeSet<PathBuf>>,
    /// The files that other ranks had returned before this copy was made, as after a restart. To
    /// change one is as much a conflict as if the copy had never had it.
    of_others: std::sync::Mutex<BTreeSet<InodeId>>,
    /// The names of staged files, which a return that was cut short may have left.
    staged: std::sync::Mutex<BTreeSet<RawPath>>,
    /// The copies of files that have several hard links in the user's folder, as they were made.
    linked: std::sync::Mutex<BTreeMap<PathBuf, fs::Metadata>>,
    /// The copies of the user's folders, as they were made, until the rank replaces them.
    folders: std::sync::Mutex<BTreeMap<PathBuf, Identity>>,
    returning: Mutex<()>,
}

/// A file that has been returned, and does not have its name yet.
struct Staged {
    at: Place,
    inode: InodeId,
    /// Its state in the copy, if any later write would change that.
    state: Option<Original>,
}

/// A path that differs in a copy, and what is there now.
type Difference = (PathBuf, Option<Original>);

/// Tells a file or a folder from a later one that has its number.
type Identity = (u64, Option<SystemTime>);

fn identity(metadata: &fs::Metadata) -> Identity {
    (metadata.ino(), metadata.created().ok())
}

impl RankCopy {
    pub fn new(root: PathBuf) -> Self {
        Self {
            root,
            known: <_>::default(),
            conflicts: <_>::default(),
            of_others: <_>::default(),
            staged: <_>::default(),
            linked: <_>::default(),
            folders: <_>::default(),
            returning: <_>::default(),
        }
    }

    /// A folder comes before what is in it. Named pipes and sockets hold no data, and are left out.
    /// What differs can be read for as long as the second value is kept.
    async fn differences(&self) -> Result<(Vec<Difference>, Unlocked)> {
        let (root, mut known) = (self.root.clone(), lock(&self.known).clone());
        blocking(move || {
            let (mut found, mut unlocked) = (BTreeMap::new(), Unlocked::default());
            let mut unseen = vec![PathBuf::new()];
            while let Some(name) = unseen.pop() {
                let path = PathBuf::from_iter(root.iter().chain(&name));
                let context = || name.display().to_string();
                let Some(Some(now)) = unless_gone(original(&path)).with_context(context)? else {
                    continue;
                };
                let is_same = known.remove(&name).and_then(|(_, was)| was).is_some_and(|was| {
                    was == now
                        || (&was.kind, &now.kind, was.mode)
                            == (&Kind::Directory, &was.kind, now.mode)
                });
                let mut enter = || {
                    if !is_same || now.kind == Kind::Directory {
                        unlocked.add(&path, &now)?;
                    }
                    if now.kind == Kind::Directory {
                        for entry in path.read_dir()? {
                            let entry = entry?.file_name();
                            unseen.extend((entry != COMPILED).then(|| name.join(entry)));
                        }
                    }
                    Ok(())
                };
                unless_gone(enter()).with_context(context)?;
                found.extend((!is_same).then_some((name, Some(now))));
            }
            found.extend(known.into_keys().map(|name| (name, None)));
            found.remove(Path::new(""));
            Ok((found.into_iter().collect(), unlocked))
        })
        .await
    }

    /// Fails if a rank has written to a file whose other names would have shown that on one machine.
    fn check_linked(&self) -> Result<()> {
        let written = |it: &fs::Metadata| (it.len(), it.modified().ok());
        for (name, was) in lock(&self.linked).iter() {
            let now = self.root.join(name).symlink_metadata();
            ensure!(
                !now.is_ok_and(
                    |now| identity(&now) == identity(was) && written(&now) != written(was)
                ),
                "{} has several hard links, and a rank's change reaches only this one. Make the \
                 other names copies or symbolic links",
                name.display()
            );
        }
        Ok(())
    }

    /// The folders in whose places the rank has put others since this was last asked.
    async fn take_replaced_folders(&self) -> Vec<InodeId> {
        let root = self.root.clone();
        let mut replaced = lock(&self.folders).clone();
        let replaced = blocking(move || {
            replaced.retain(|name, copied| {
                let now = root.join(name).symlink_metadata();
                now.is_ok_and(|now| now.is_dir() && identity(&now) != *copied)
            });
            replaced
        })
        .await;
        lock(&self.folders).retain(|name, _| !replaced.contains_key(name));
        replaced.keys().filter_map(|name| Some(lock(&self.known).get(name)?.0)).collect()
    }

    fn place(&self, name: &Path) -> Option<Place> {
        let folder = lock(&self.known).get(name.parent()?)?.0;
        Some(Place { folder, name: RawPath::new(name.file_name()?) })
    }

    fn note(&self, name: &Path, inode: InodeId, state: Option<Original>) {
        lock(&self.known).insert(name.into(), (inode, state));
    }
}

impl Folder {
    /// Makes every rank's copy.
    pub async fn copy_for_ranks(launcher: &Arc<RankLauncher>, policy: &mut Policy) -> Result<()> {
        let (folder, work) = (Self::start(launcher, policy)?, &launcher.spec.work);
        let shared = work.folder.as_ref().context("the job has no folder")?;
        if let Some((own, _)) = folder.roots.iter().find(|(root, _)| shared.software.contains(root))
        {
            bail!(
                "your ranks may need {}, which they cannot see without a shared folder. Send it with \
                 --software, or give `--software none` to run what the site has installed",
                own.display()
            );
        }
        policy.readable.push(launcher.scratch.pieces());
        policy.counted.push(launcher.scratch.pieces());
        let top = folder.top().await?;
        let is_left_out = |name: &Path| {
            let path = work.directory.join(name);
            name.ends_with(COMPILED)
                || is_state(name.as_os_str())
                || shared.copied_without.iter().flatten().any(|it| *it == path)
        };
        for (&rank, copy) in &folder.copies {
            folder.fill(copy, rank, top, is_left_out).await?;
        }
        tokio::time::sleep(TICK).await;
        Ok(())
    }

    /// What the user's site will not show, such as a key, is left out.
    async fn fill(
        &self,
        copy: &RankCopy,
        rank: Rank,
        top: InodeId,
        is_left_out: impl Fn(&Path) -> bool,
    ) -> Result<()> {
        let (mut folders, mut others) = (vec![(PathBuf::new(), top)], Vec::new());
        let mut protected = Vec::new();
        while let Some((name, inode)) = folders.pop() {
            // Nothing shows what a rank looks for in its copy.
            let entries = match self.browse(inode).await {
                Err(Errno::EACCES) if inode != top => continue,
                entries => entries.map_err(failure)?,
            };
            fs::create_dir(copy.root.join(&name))?;
            let made = identity(&copy.root.join(&name).metadata()?);
            lock(&copy.folders).extend((inode != top).then(|| (name.clone(), made)));
            // If a rank moves the folder, it comes back with the mode that it has here.
            let mode = self.attributes(inode).await.map_err(failure)?.mode & 0o3777 | 0o500;
            fs::set_permissions(copy.root.join(&name), Permissions::from_mode(mode | 0o200))?;
            protected
                .extend((mode & 0o200 == 0 && inode != top).then(|| (name.clone(), inode, mode)));
            copy.note(&name, inode, original(&copy.root.join(&name))?);
            for (entry, inode, kind) in entries.into_iter().skip(2) {
                match (name.join(&*entry), kind) {
                    (name, _) if is_left_out(&name) => {}
                    (name, Kind::Directory) => folders.push((name, inode)),
                    (name, kind) => others.push((name, inode, kind)),
                }
            }
        }
        let each = |(name, inode, kind): (PathBuf, InodeId, Kind)| async move {
            let path = copy.root.join(&name);
            let at = copy.place(&name).context("its folder was not copied")?;
            // By its name, so that it counts as seen.
            let _ = self.look_up(at).await;
            let attributes = self.attributes(inode).await.map_err(failure)?;
            if attributes.maker.is_some_and(|maker| maker != rank) {
                lock(&copy.of_others).insert(inode);
            }
            if let Kind::Link(target) = kind {
                symlink(rebased(&target, &self.directory()?, &copy.root), &path)?;
            } else {
                let mut file = File::create_new(&path)?;
                match self.copy(inode, &mut file).await {
                    Err(error) if is_denied(&error) => return Ok(fs::remove_file(path)?),
                    outcome => outcome?,
                }
                file.set_modified(
                    UNIX_EPOCH + Duration::from_nanos(attributes.modified.max(0) as u64),
                )?;
                file.set_permissions(Permissions::from_mode(attributes.mode & 0o777))?;
                if attributes.was_linked {
                    lock(&copy.linked).insert(name.clone(), file.metadata()?);
                }
            }
            copy.note(&name, inode, original(&path)?);
            if attributes.maker.is_none() && attributes.bytes > 0 {
                lock(&self.unread).watch(&path, rank, inode);
            }
            Ok(())
        };
        let filled: Result<()> =
            stream::iter(others).map(each).buffer_unordered(FILES_AT_ONCE).try_collect().await;
        filled?;
        for (name, inode, mode) in protected {
            fs::set_permissions(copy.root.join(&name), Permissions::from_mode(mode))?;
            copy.note(&name, inode, original(&copy.root.join(&name))?);
        }
        Ok(())
    }

    /// The ranks have ended. Does nothing for ranks that never started.
    pub async fn return_copies(&self, is_cancelled: bool) -> Result<()> {
        let mut outcome = Ok(());
        for &rank in self.copies.keys() {
            outcome = outcome.and(self.return_copy(rank, is_cancelled).await);
        }
        outcome
    }

    /// A cancelled job gets no restart, so its files are returned as they are, and take no more room.
    pub async fn return_copy(&self, rank: Rank, is_cancelled: bool) -> Result<()> {
        let has_started = self.started.borrow().values().any(|&started| started == rank);
        let Some(copy) = self.copies.get(&rank).filter(|_| has_started) else { return Ok(()) };
        let _alone = copy.returning.lock().await;
        self.drop_staged(copy, rank).await;
        self.return_own_mode(copy, rank).await?;
        let (differences, mut unlocked) = copy.differences().await?;
        if is_cancelled {
            unlocked.keep();
        }
        let launcher = self.launcher.upgrade().context("the ranks have ended")?;
        // A program that does not check its writes has then left short files, and ended well.
        if !differences.is_empty() && launcher.may_have_lacked_room().await {
            ensure!(is_cancelled, io::Error::from_raw_os_error(libc::ENOSPC));
            let note =
                format!("rank {rank}'s disk has been full, so its last files may be cut short");
            print_note(&launcher, &note).await;
        }
        let made = differences.iter().filter_map(|(name, now)| Some((name.clone(), now.clone()?)));
        let (files, others): (Vec<_>, Vec<_>) = made.partition(|(_, now)| now.kind == Kind::File);
        let stage = |(number, (name, now)): (usize, (PathBuf, Original))| async move {
            let staged = self.stage(copy, rank, number, &name, now, is_cancelled).await;
            staged.with_context(|| name.display().to_string()).map(|staged| (name, staged))
        };
        let staged = stream::iter(files.into_iter().enumerate()).map(stage);
        let staged: Vec<_> = match staged.buffer_unordered(FILES_AT_ONCE).try_collect().await {
            Ok(staged) => staged,
            Err(error) => {
                self.drop_staged(copy, rank).await;
                return Err(error);
            }
        };
        for folder in copy.take_replaced_folders().await {
            self.record(rank, Change::Renew(folder));
        }
        for (name, now) in differences.iter().rev() {
            self.take_away(copy, rank, name, now.as_ref()).await;
        }
        // From here on, one error must not keep the other files from their names.
        let make = |(name, now): (PathBuf, Original)| async move {
            self.give_back(copy, rank, &name, now).await.with_context(|| name.display().to_string())
        };
        let rename = |(name, staged): (PathBuf, Staged)| async move {
            let from = staged.at.clone();
            let operation =
                move |to| Operation::Move { from: from.clone(), to, may_replace: false };
            let named = self.give_name(copy, rank, &name, &Kind::File, operation).await;
            named.with_context(|| name.display().to_string())?;
            lock(&copy.staged).remove(&staged.at.name);
            copy.note(&name, staged.inode, staged.state);
            Ok(())
        };
        let (folders, links): (Vec<_>, Vec<_>) =
            others.into_iter().partition(|(_, now)| now.kind == Kind::Directory);
        let mut outcomes: Vec<Result<()>> = stream::iter(folders).then(make).collect().await;
        outcomes.extend(
            stream::iter(links).map(make).buffer_unordered(FILES_AT_ONCE).collect::<Vec<_>>().await,
        );
        outcomes.extend(
            stream::iter(staged)
                .map(rename)
                .buffer_unordered(FILES_AT_ONCE)
                .collect::<Vec<_>>()
                .await,
        );
        // A file that has no other name is delivered under a harmless one.
        lock(&copy.staged).clear();
        if !differences.is_empty() {
            tokio::time::sleep(TICK).await;
        }
        outcomes.into_iter().chain([copy.check_linked()]).collect()
    }

    /// The working directory itself has no name to be returned under.
    async fn return_own_mode(&self, copy: &RankCopy, rank: Rank) -> Result<()> {
        let known = lock(&copy.known).get(Path::new("")).cloned();
        if let (Some((top, Some(was))), Ok(Some(now))) = (known, original(&copy.root))
            && now.kind == Kind::Directory
            && now.mode != was.mode
        {
            OpenFile::new(top)
                .set(self, rank, None, Some(now.mode), None)
                .await
                .map_err(failure)?;
            copy.note(Path::new(""), top, Some(now));
        }
        Ok(())
    }

    async fn stage(
        &self,
        copy: &RankCopy,
        rank: Rank,
        number: usize,
        name: &Path,
        now: Original,
        is_final: bool,
    ) -> Result<Staged> {
        let time = UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos();
        let own_name = format!("{STAGED_PREFIX}{rank}-{number}-{time}");
        let at = copy.place(own_name.as_ref()).context("the folder was not copied")?;
        lock(&copy.staged).insert(at.name.clone());
        let make = Operation::Make {
            at: at.clone(),
            kind: Kind::File,
            mode: now.mode,
            is_exclusive: true,
        };
        let inode = self.operate(rank, make).await.and_then(inode_in).map_err(failure)?.0.id;
        let file = OpenFile::new(inode);
        let is_open =
            self.write_file(&file, rank, &copy.root.join(name), now.bytes, is_final).await?;
        file.set(self, rank, Some(now.bytes), Some(now.mode), Some(now.modified))
            .await
            .map_err(failure)?;
        // A store through a mapping need not change the stamp, so an open file is returned again.
        Ok(Staged { at, inode, state: (!is_open).then_some(now) })
    }

    async fn drop_staged(&self, copy: &RankCopy, rank: Rank) {
        let names = lock(&copy.staged).clone();
        for name in names {
            if let Some(at) = copy.place(&name) {
                let _ = self.operate(rank, Operation::Remove { at, is_folder: false }).await;
            }
            lock(&copy.staged).remove(&name);
        }
    }

    /// Removes what the rank copied, but nothing that another rank has put in its place or in it.
    async fn take_away(&self, copy: &RankCopy, rank: Rank, name: &Path, now: Option<&Original>) {
        let known = lock(&copy.known).get(name).cloned();
        let Some(((inode, was), at)) = known.zip(copy.place(name)) else { return };
        if was.is_none_or(|was| was.kind != Kind::Directory) {
            if !lock(&copy.of_others).contains(&inode) {
                // Before a checkpoint, a rank may have read the file into its restart files.
                if lock(&self.unread).was_destroyed(rank, inode)
                    && let Some(launcher) = self.launcher.upgrade()
                    && launcher.spec.checkpoint == 0
                {
                    self.record(rank, Change::Dropped { inode, copies: launcher.spec.work.ranks });
                }
                self.record(rank, Change::Remove { inode, at });
            }
        } else if now.is_some_and(|now| now.kind == Kind::Directory) {
            return;
        } else {
            let _ = self.remove_bytecode(rank, inode).await;
            let removal = self.operate(rank, Operation::Remove { at, is_folder: true }).await;
            if removal.err() == Some(Errno::ENOTEMPTY) {
                lock(&copy.conflicts).insert(name.into());
            }
        }
        lock(&copy.known).remove(name);
    }

    /// Python's cache was in no copy, and goes with its folder. Nothing else that it holds does.
    async fn remove_bytecode(&self, rank: Rank, folder: InodeId) -> Result<(), Errno> {
        let at = Place { folder, name: RawPath::new(COMPILED) };
        let cache = self.look_up(at.clone()).await?.id;
        for (name, inode, kind) in self.entries(cache, false).await? {
            if kind == Kind::File && name.extension().is_some_and(|it| it == "pyc") {
                self.record(rank, Change::Remove { inode, at: Place { folder: cache, name } });
            }
        }
        self.operate(rank, Operation::Remove { at, is_folder: true }).await.map(drop)
    }

    /// Returns a folder or a link.
    async fn give_back(
        &self,
        copy: &RankCopy,
        rank: Rank,
        name: &Path,
        now: Original,
    ) -> Result<()> {
        let kind = match &now.kind {
            Kind::Link(to) => Kind::Link(RawPath::new(rebased(to, &copy.root, &self.directory()?))),
            other => other.clone(),
        };
        let make =
            |at| Operation::Make { at, kind: kind.clone(), mode: now.mode, is_exclusive: true };
        let inode = self.give_name(copy, rank, name, &kind, make).await?;
        let file = OpenFile::new(inode);
        file.set(self, rank, None, Some(now.mode), Some(now.modified)).await.map_err(failure)?;
        copy.note(name, inode, Some(now));
        Ok(())
    }

    /// Does `operation` at `name`. If another rank has removed its folder, that is a conflict, and
    /// the folder is made again.
    async fn give_name(
        &self,
        copy: &RankCopy,
        rank: Rank,
        name: &Path,
        kind: &Kind,
        operation: impl Fn(Place) -> Operation,
    ) -> Result<InodeId> {
        let first = self.take_free_name(copy, rank, name, kind, &operation).await;
        if first.err() != Some(Errno::ENOENT) {
            return first.map_err(failure);
        }
        let mut folders = Vec::from_iter(name.ancestors().skip(1));
        folders.pop();
        lock(&copy.conflicts).insert(name.parent().unwrap_or(name).into());
        for folder in folders.into_iter().rev() {
            let state = lock(&copy.known).get(folder).and_then(|it| it.1.clone());
            let mode = state.as_ref().map_or(0o700, |it| it.mode);
            let make = |at| Operation::Make { at, kind: Kind::Directory, mode, is_exclusive: true };
            let inode = self.take_free_name(copy, rank, folder, &Kind::Directory, &make).await;
            copy.note(folder, inode.map_err(failure)?, state);
        }
        self.take_free_name(copy, rank, name, kind, &operation).await.map_err(failure)
    }

    /// Does `operation` at `name`, or beside it if another rank has put something else there.
    async fn take_free_name(
        &self,
        copy: &RankCopy,
        rank: Rank,
        name: &Path,
        kind: &Kind,
        operation: &impl Fn(Place) -> Operation,
    ) -> Result<InodeId, Errno> {
        let mut at = copy.place(name).ok_or(Errno::ENOENT)?;
        loop {
            match self.operate(rank, operation(at.clone())).await {
                Err(Errno::EEXIST) => {}
                // The caller knows the inode of a file that it has staged.
                Ok(_) if *kind == Kind::File => return Ok(InodeId(0)),
                made => return Ok(made.and_then(inode_in)?.0.id),
            }
            match self.look_up(at.clone()).await {
                // Ranks often all make one folder or link.
                Ok(there) if there.kind == *kind && *kind != Kind::File => return Ok(there.id),
                _ => lock(&copy.conflicts).insert(name.into()),
            };
            at.name = RawPath::new(format!("{}.from-rank-{rank}", at.name.display()));
        }
    }

    /// The job's working directory, as the user knows it.
    pub(super) fn directory(&self) -> Result<PathBuf> {
        Ok(self.launcher.upgrade().context("the ranks have ended")?.spec.work.directory.clone())
    }

    /// Holes stay holes. Returns whether a rank may have the file open for writing. A file that
    /// `is_final` need not be copied.
    async fn write_file(
        &self,
        to: &OpenFile,
        rank: Rank,
        path: &Path,
        length: u64,
        is_final: bool,
    ) -> Result<bool> {
        let launcher = self.launcher.upgrade().context("the ranks have ended")?;
        let (view, name) = (launcher.view()?.clone(), path.to_owned());
        let from = Arc::new(blocking(move || view.open(&name)).await?);
        ensure!(from.metadata()?.is_file(), "it is no longer a file");
        let is_open = has_writer(&from) != Some(false);
        if is_final && !is_open && length > 0 {
            let folder = launcher.folder.get().context("the job has no folder")?.clone();
            let (from, path) = (from.clone(), path.to_owned());
            let adopt = move || folder.pieces.adopt(rank, &path, &from, length);
            if let Ok((piece, data)) = blocking(adopt).await {
                let source = Some(Source::new(Store::Piece(piece), 0, 0));
                for page in Vec::from_iter(data.into_iter().map(|it| (it, source))).chunks(PAGE) {
                    self.record(rank, Change::Write { inode: to.id, stretches: page.to_vec() });
                }
                return Ok(false);
            }
        }
        let mut offset = 0;
        while offset < length {
            let start = match seek(&*from, SeekFrom::Data(offset)) {
                Err(rustix::io::Errno::NXIO) => break,
                start => start?.min(length),
            };
            let (from, mut bytes) =
                (from.clone(), vec![0; BLOCK_BYTES.min(length - start) as usize]);
            let bytes =
                blocking(move || from.read_exact_at(&mut bytes, start).map(|()| bytes)).await?;
            to.fill(self, rank, start, &bytes).await?;
            offset = start + bytes.len() as u64;
        }
        Ok(is_open)
    }

    /// The files that several ranks have changed so far.
    pub fn conflicts(&self) -> Vec<(Loss, PathBuf)> {
        let names = self.copies.values().flat_map(|copy| lock(&copy.conflicts).clone());
        names.take(MAX_LOST).map(|name| (Loss::Conflict, name)).collect()
    }
}

/// The target of a link, with the same path in another folder if it lies in this one.
fn rebased(target: &Path, from: &Path, to: &Path) -> PathBuf {
    target.strip_prefix(from).map_or(target.into(), |inside| to.iter().chain(inside).collect())
}

/// A name may go while it is looked at. No other error means that it has gone.
fn unless_gone<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if matches!(error.raw_os_error(), Some(libc::ENOTDIR | libc::ELOOP)) => Ok(None),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

pub(super) fn failure(errno: Errno) -> anyhow::Error {
    let error = io::Error::from_raw_os_error(errno.code());
    // The folder's `EIO` is about the user's file, and must not be taken for this node's disk's.
    if errno == Errno::EIO { anyhow!("{error}") } else { anyhow!(error) }
}

fn is_denied(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(|it: &std::io::Error| it.raw_os_error() == Some(libc::EACCES))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Such a thread obeys modes even if the tests run as root.
    fn become_ordinary() {
        // SAFETY: the call takes no pointer, and changes only this thread.
        unsafe { libc::setfsuid(65534) };
    }

    #[test]
    fn what_a_rank_has_closed_to_its_owner_is_read_and_never_taken_for_removed() {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.on_thread_start(become_ordinary).build().unwrap();
        let check = move || {
            become_ordinary();
            let folder = tempfile::tempdir_in("/tmp").unwrap();
            let root = folder.path().canonicalize().unwrap();
            let copy = RankCopy::new(root.clone());
            let set_mode =
                |name, mode| fs::set_permissions(root.join(name), Permissions::from_mode(mode));
            fs::create_dir(root.join("survey")).unwrap();
            fs::write(root.join("survey/shot"), "").unwrap();
            for name in ["survey", "survey/shot"] {
                copy.note(name.as_ref(), InodeId(0), original(&root.join(name)).unwrap());
            }
            fs::write(root.join("lock"), "held").unwrap();
            set_mode("survey", 0o644).and(set_mode("lock", 0)).unwrap();
            let (differences, unlocked) = runtime.block_on(copy.differences()).unwrap();
            let modes = differences.into_iter().map(|(name, now)| (name, now.map(|it| it.mode)));
            assert_eq!(
                Vec::from_iter(modes),
                [("lock".into(), Some(0)), ("survey".into(), Some(0o644))]
            );
            assert_eq!(fs::read(root.join("lock")).unwrap(), b"held");
            drop(unlocked);
            assert_eq!(root.join("survey").metadata().unwrap().mode() & 0o777, 0o644);
            set_mode("survey", 0o755).unwrap();
        };
        std::thread::spawn(check).join().unwrap();
    }
}
