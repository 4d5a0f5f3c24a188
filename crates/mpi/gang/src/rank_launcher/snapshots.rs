//! Copies of the ranks' files, which stay as they were while they are saved in the background.

use std::{
    collections::BTreeMap,
    fs, io,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, Weak},
    time::Duration,
};

use anyhow::{Context, Result};
use gridspan_model::{
    job::Blob,
    mpi::{File, Folder, Rank, Trigger},
    version::Requires,
};
use gridspan_protocol::gang::{Contents, FileGroup, FileSet, Loss};
use tempfile::{NamedTempFile, TempPath};
use tokio::{sync::watch, task::spawn_blocking, time::timeout};

use super::{
    RankLauncher,
    listing::{Files, files_under},
    named::{self, Stage},
    private,
};
use crate::{
    identify, lock,
    protocol::{FromRankLauncher, LaunchSpec, Stream},
};

/// A rank that is this many checkpoints ahead of the one being saved waits, which bounds the disk
/// that they take. Each save skips to the latest, so only a very eager program meets this.
const MAX_UNSAVED: u64 = 32;

/// A rank that has waited for this long is told why.
const EXPLAIN_AFTER: Duration = Duration::from_secs(60);

type Folders = BTreeMap<FileGroup, Folder>;

/// The copies of checkpoints that one rank launcher holds until they are saved.
pub struct Snapshots {
    state: Mutex<State>,
    /// The checkpoint that is being saved.
    wanted: watch::Sender<u64>,
}

#[derive(Default)]
struct State {
    /// The number of each rank's latest checkpoint, for the ranks that take any.
    latest: BTreeMap<Rank, u64>,
    checkpoints: BTreeMap<(u64, Rank), Snapshot>,
    /// Snapshots share one copy of a file that has not changed.
    copies: BTreeMap<Blob, Weak<TempPath>>,
}

#[derive(Default)]
struct Snapshot {
    folder: Folder,
    copies: Vec<Arc<TempPath>>,
}

impl Snapshots {
    pub fn new(spec: &LaunchSpec) -> Self {
        let takes = |rank: Rank| spec.work.trigger.checkpointing_rank(rank) == rank;
        let takers = spec.ranks.keys().filter(|&&rank| takes(rank));
        let latest = takers.map(|&rank| (rank, spec.checkpoint)).collect();
        let state = Mutex::new(State { latest, ..State::default() });
        Self { state, wanted: watch::Sender::new(spec.checkpoint) }
    }

    pub fn open(&self, blob: Blob) -> Option<io::Result<fs::File>> {
        Some(fs::File::open(&*lock(&self.state).copies.get(&blob)?.upgrade()?))
    }
}

/// Snapshots the rank's folder, or else one file.
pub async fn take(launcher: &RankLauncher, rank: Rank, file: Option<PathBuf>) -> Result<()> {
    if file.is_some() != matches!(launcher.spec.work.trigger, Trigger::On(_)) {
        return Ok(());
    }
    #[cfg(feature = "planted")]
    if super::planted::misses_checkpoint(launcher, rank) {
        return Ok(());
    }
    let root = launcher.scratch.checkpoint(rank);
    let mut local_copy = None;
    let files = match file {
        Some(path) => {
            let name = path.strip_prefix(&root).ok().or(path.file_name().map(Path::new));
            let name = name.context("the file has no name")?.to_owned();
            local_copy = launcher.copy_if_shared(&path, &launcher.scratch.temporary()).await?;
            vec![(name, local_copy.as_deref().map_or(path, Path::to_owned))]
        }
        None => files_under(launcher.view()?, &root, true)?,
    };
    if let Some(folder) = launcher.folder.get() {
        folder.return_copy(rank).await?;
        folder.mark_point(rank).await;
    }
    launcher.flushes.mark_checkpoint(rank).await;
    let snapshot = copy(launcher, files).await?;
    drop(local_copy);
    let (number, by_all) = {
        let state = &mut *lock(&launcher.snapshots.state);
        let latest = state.latest.get_mut(&rank).context("only rank 0 takes checkpoints")?;
        *latest += 1;
        state.checkpoints.insert((*latest, rank), snapshot);
        (*latest, state.latest.values().copied().min().unwrap_or_default())
    };
    launcher.say(FromRankLauncher::Taken(by_all)).await;
    wait_for_room(launcher, rank, number).await;
    Ok(())
}

async fn wait_for_room(launcher: &RankLauncher, rank: Rank, number: u64) {
    let mut wanted = launcher.snapshots.wanted.subscribe();
    while timeout(EXPLAIN_AFTER, wanted.wait_for(|wanted| number < wanted + MAX_UNSAVED))
        .await
        .is_err()
    {
        let text = format!(
            "gridspan: rank {rank} waits at checkpoint {number}: saving is far behind, \
             or another rank takes no checkpoints\n"
        );
        launcher.say(FromRankLauncher::Printed { stream: Stream::Error, bytes: text.into() }).await;
    }
}

pub async fn list(launcher: Arc<RankLauncher>, file_set: FileSet) {
    match contents(&launcher, file_set).await {
        Ok(contents) => {
            launcher.flushes.flush().await;
            launcher.say(FromRankLauncher::Listed(file_set, contents)).await;
        }
        Err(error) => launcher.give_up(error).await,
    }
}

async fn contents(launcher: &Arc<RankLauncher>, file_set: FileSet) -> Result<Contents> {
    let unreadable = "the ranks' files cannot be read";
    let folders = match file_set {
        FileSet::Checkpoint(number) => list_checkpoint(&launcher.snapshots, number)?,
        FileSet::Outputs | FileSet::Printed => Folders::new(),
    };
    let stage = if file_set == FileSet::Outputs { Stage::Ended } else { Stage::Running };
    named::check(launcher, stage).await?;
    let inspected = launcher.clone();
    let unsaved = spawn_blocking(move || private::unsaved(&inspected)).await?;
    let (mut contents, spec) =
        (Contents { folders, ..unsaved.context(unreadable)? }, &launcher.spec);
    if let Some(folder) = launcher.folder.get() {
        contents.lost.extend(folder.losses_of_copies(file_set).await?);
    }
    // With `--checkpoint-on` all ranks' changes count, whoever made them.
    if let (FileSet::Checkpoint(number), Some(folder)) = (file_set, launcher.folder.get())
        && !matches!(spec.work.trigger, Trigger::On(_))
        && folder.is_blurred(number - spec.checkpoint)
    {
        contents.lost.insert((Loss::Mapping(Requires), spec.work.directory.clone()));
    }
    Ok(contents)
}

fn list_checkpoint(snapshots: &Snapshots, number: u64) -> Result<Folders> {
    snapshots.wanted.send_replace(number);
    let state = &mut *lock(&snapshots.state);
    state.checkpoints.retain(|&(taken, _), _| taken >= number);
    state.copies.retain(|_, copy| copy.strong_count() > 0);
    let folder = |&rank: &Rank| {
        let snapshot = state.checkpoints.get(&(number, rank));
        let snapshot =
            snapshot.with_context(|| format!("rank {rank} has no checkpoint {number}"))?;
        Ok((FileGroup::Rank(rank), snapshot.folder.clone()))
    };
    state.latest.keys().map(folder).collect()
}

async fn copy(launcher: &RankLauncher, files: Files) -> Result<Snapshot> {
    let (store, view) = (launcher.scratch.copies(), launcher.view()?.clone());
    let copy_all = move || -> Result<Vec<_>> {
        let copy = |(name, path): (_, PathBuf)| {
            let copied = view.open(&path).and_then(|file| copy_file(file, &store));
            Ok((name, copied.with_context(|| path.display().to_string())?))
        };
        files.into_iter().map(copy).collect()
    };
    let copied = spawn_blocking(copy_all).await??;
    let (mut snapshot, mut state) = (Snapshot::default(), lock(&launcher.snapshots.state));
    for (name, (file, copy)) in copied {
        let known = state.copies.entry(file.blob).or_default();
        let copy = known.upgrade().unwrap_or_else(|| Arc::new(copy));
        *known = Arc::downgrade(&copy);
        snapshot.folder.insert(name, file);
        snapshot.copies.push(copy);
    }
    Ok(snapshot)
}

fn copy_file(mut original: fs::File, store: &Path) -> io::Result<(File, TempPath)> {
    let mut copy = NamedTempFile::new_in(store)?;
    io::copy(&mut original, copy.as_file_mut())?;
    let executable = original.metadata()?.permissions().mode() & 0o111 != 0;
    Ok((File { blob: identify(copy.path())?, executable }, copy.into_temp_path()))
}
