//! Brings a node the files that were sent with the job, and its ranks' restart files.

use std::{
    collections::BTreeMap,
    fs, io,
    os::unix::fs::{MetadataExt, PermissionsExt, symlink},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use gridspan_model::{
    folder::Modified,
    job::Blob,
    mpi::{File, SOFTWARE_PATH, stays_inside},
};
use gridspan_protocol::gang::Shape;
use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, utimensat};
use tokio::task::spawn_blocking;

use super::RankLauncher;
use crate::{
    identify,
    protocol::{ChannelToProxy, FromRankLauncher},
    transfer,
};

const LOCK_POLL: Duration = Duration::from_millis(20);

/// A file of the user's that this node had to fetch.
#[derive(Clone)]
pub struct FetchedFile {
    /// Where the user's path leads here.
    pub place: PathBuf,
    /// Where the ranks have it.
    pub path: PathBuf,
    pub blob: Blob,
}

impl FetchedFile {
    pub fn is_rewritten(&self) -> bool {
        self.path.is_file() && identify(&self.path).ok() != Some(self.blob)
    }
}

/// Puts the files that were sent where the ranks will find them, and returns the command line too.
/// Where a file cannot go in its own place, the word that named it names a copy instead.
pub async fn fetch_files(
    launcher: &RankLauncher,
    directory: &Path,
) -> Result<(Vec<String>, Vec<FetchedFile>)> {
    let (mut words, mut fetched) = (launcher.spec.work.command.clone(), Vec::new());
    for (index, (path, &file)) in launcher.spec.work.files.iter().enumerate() {
        let place = directory.join(path);
        let found = launcher.view()?.resolve(&place).ok().filter(|it| it.exists());
        if path == Path::new(SOFTWARE_PATH) {
            continue;
        }
        if let Some(found) = found.clone()
            && holds(found, file.blob).await
        {
            continue;
        }
        let name = path.file_name().context("a file has no name")?;
        let copy = launcher.scratch.root().join(format!("sent-{index}")).join(name);
        link(launcher, file, &copy).await?;
        words
            .iter_mut()
            .filter(|word| Path::new(word) == path)
            .for_each(|word| *word = copy.display().to_string());
        fetched.push(FetchedFile { place, path: copy, blob: file.blob });
    }
    Ok((words, fetched))
}

/// A file that was not sent may be missing here, which a program notices. It may not be another
/// file.
pub async fn require_users_files(launcher: &RankLauncher) -> Result<()> {
    let work = &launcher.spec.work;
    let is_at_home = work.origin().is_none_or(|site| site == launcher.site());
    for (path, pin) in work.pins.iter().filter(|(path, _)| path.is_absolute()) {
        let Ok(found) = launcher.view()?.resolve(path) else { continue };
        let Ok(metadata) = found.metadata() else { continue };
        if pin.is_indirect && launcher.view()?.may_write(&found) {
            continue;
        }
        // Ranks on other nodes may be writing to it already.
        let is_users_own = metadata.ino() == pin.inode
            && (is_at_home || gridspan_storage::exports::stamp(&metadata) == pin.stamp);
        ensure!(
            is_users_own || holds(found, pin.blob).await,
            "{} is another file at {} than yours: leave that site out with --sites",
            path.display(),
            launcher.site()
        );
    }
    Ok(())
}

async fn holds(path: PathBuf, blob: Blob) -> bool {
    path.metadata().is_ok_and(|file| file.is_file() && file.len() == blob.bytes)
        && spawn_blocking(move || identify(&path).is_ok_and(|found| found == blob))
            .await
            .unwrap_or(false)
}

/// Fetches the file once for the whole host, and gives it this further name.
pub async fn link(launcher: &RankLauncher, file: File, path: &Path) -> Result<()> {
    let original =
        launcher.scratch.shared().join(format!("{}-{}", file.blob.digest, file.executable));
    create_parent(&original)?;
    let lock_file = fs::File::create(original.with_extension("lock"))?;
    while let Err(fs::TryLockError::WouldBlock) = lock_file.try_lock() {
        tokio::time::sleep(LOCK_POLL).await;
    }
    if !original.exists() {
        let draft = original.with_extension("draft");
        fetch(launcher, file, &draft).await?;
        fs::rename(draft, &original)?;
    }
    drop(lock_file);
    create_parent(path)?;
    Ok(fs::hard_link(&original, path).or_else(|_| fs::copy(&original, path).map(drop))?)
}

pub async fn restore_checkpoint(launcher: &RankLauncher) -> Result<()> {
    for (&rank, folder) in &launcher.spec.ranks {
        let root = launcher.scratch.checkpoint(rank);
        fs::create_dir(&root)?;
        let folder = &mut folder.clone();
        if let Some(file) = folder.remove(Path::new(super::snapshots::UNENDED_LINE)) {
            let copy = tempfile::NamedTempFile::new_in(launcher.scratch.copies())?;
            fetch(launcher, file, copy.path()).await?;
            launcher.flushes.restore(rank, fs::read(copy)?);
        }
        for (name, &file) in &*folder {
            ensure!(
                stays_inside(name),
                "the checkpoint names {name:?}, which is outside its folder"
            );
            create_parent(&root.join(name))?;
            fetch(launcher, file, &root.join(name)).await?;
        }
        if let Some(layout) = launcher.spec.layouts.get(&rank) {
            lay_out(&root, &layout.names(folder))?;
        }
    }
    Ok(())
}

/// Adds the folders and the links to the files, and gives them all their times.
fn lay_out(root: &Path, layout: &BTreeMap<PathBuf, (Shape, Modified)>) -> Result<()> {
    for (name, (shape, _)) in layout {
        let first = if let Shape::HardLink(first) = shape { first } else { name };
        ensure!(
            stays_inside(name) && stays_inside(first),
            "the checkpoint names {name:?}, which is outside its folder"
        );
        create_parent(&root.join(name))?;
        match shape {
            Shape::Folder => fs::create_dir_all(root.join(name))?,
            Shape::HardLink(first) => fs::hard_link(root.join(first), root.join(name))?,
            Shape::File | Shape::Link(_) => {}
        }
    }
    // Only now that every folder exists, so that nothing is made by way of a link.
    for (name, (shape, _)) in layout {
        if let Shape::Link(target) = shape {
            symlink(&**target, root.join(name))?;
        }
    }
    for (name, &(_, modified)) in layout {
        let time = Timespec {
            tv_sec: modified.div_euclid(1_000_000_000),
            tv_nsec: modified.rem_euclid(1_000_000_000),
        };
        let times = Timestamps { last_access: time, last_modification: time };
        utimensat(CWD, root.join(name), &times, AtFlags::SYMLINK_NOFOLLOW)
            .map_err(std::io::Error::from)?;
    }
    Ok(())
}

/// Only this node's own disk can fail this. Any other trouble is a loss, and halts the job.
async fn fetch(launcher: &RankLauncher, file: File, path: &Path) -> Result<()> {
    let mut copy = fs::File::create(path)?;
    copy.set_permissions(fs::Permissions::from_mode(if file.executable { 0o755 } else { 0o644 }))?;
    let mut proxy = launcher.mux.open(&ChannelToProxy::Want(file.blob)).await?;
    match transfer::receive_bytes(&mut proxy, &mut copy, file.blob.bytes, Duration::MAX).await {
        Err(transfer::TransferError::Sink(error)) => Err(error).context(path.display().to_string()),
        Ok(()) if holds(path.to_owned(), file.blob).await => Ok(()),
        _ => {
            launcher
                .say(FromRankLauncher::Lost(format!(
                    "a file did not arrive whole at {}",
                    launcher.site()
                )))
                .await;
            std::future::pending().await
        }
    }
}

fn create_parent(path: &Path) -> io::Result<()> {
    path.parent().map_or(Ok(()), fs::create_dir_all)
}
