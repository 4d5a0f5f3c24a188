//! Copies of the ranks' files, which stay as they were while they are saved in the background.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    fs,
    io::{self, Read},
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::{Path, PathBuf},
    sync::{Arc, Mutex, OnceLock, Weak},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use gridspan_model::{
    job::Blob,
    mpi::{File, Folder, Rank, Trigger},
};
use gridspan_protocol::gang::{Contents, FileGroup, FileSet, Layout};
use gridspan_transport::wire;
use tempfile::{NamedTempFile, TempPath};
use tokio::{sync::watch, task::spawn_blocking, time::sleep};

use super::{
    RankLauncher,
    listing::{self, Listing},
    private,
};
use crate::{
    identify, lock,
    protocol::{ChannelToProxy, FromRankLauncher, LaunchSpec, Stream},
};

/// Bounds the disk that a rank's checkpoints take. A rank that has this many waits for the saving,
/// and if nothing is being saved each new one replaces an earlier one. Each save skips to the
/// latest, so only a very eager program meets this, or a rank that is far ahead of another.
const MAX_UNSAVED: usize = 32;

/// A rank that has waited for this long is told why.
const EXPLAIN_AFTER: Duration = Duration::from_secs(60);

/// The copies of checkpoints that one rank launcher holds until they are saved.
pub struct Snapshots {
    state: Mutex<State>,
    /// The checkpoint that is being saved.
    wanted: watch::Sender<u64>,
    /// The node's limit on a job's scratch space. A rank's copies lie outside that space, and so
    /// are held to it here.
    limit_bytes: OnceLock<u64>,
}

#[derive(Default)]
struct State {
    /// The number of each rank's latest checkpoint, for the ranks that take any.
    latest: BTreeMap<Rank, u64>,
    /// How often each rank has closed a matching file that it could have written, and did not.
    looks: BTreeMap<Rank, u64>,
    checkpoints: BTreeMap<(Rank, u64), Snapshot>,
    /// Snapshots share one copy of a file that has not changed.
    copies: BTreeMap<Blob, Weak<TempPath>>,
    /// The ranks that have waited for room in vain, and have had little since.
    impatient: BTreeSet<Rank>,
}

#[derive(Default)]
struct Snapshot {
    folder: Folder,
    layout: Layout,
    looks: u64,
    copies: Vec<Arc<TempPath>>,
}

impl Snapshots {
    pub fn new(spec: &LaunchSpec) -> Self {
        let takes = |rank: Rank| spec.work.trigger.checkpointing_rank(rank) == rank;
        let takers = spec.ranks.keys().filter(|&&rank| takes(rank));
        let latest = takers.map(|&rank| (rank, spec.checkpoint)).collect();
        let state = Mutex::new(State { latest, ..State::default() });
        Self { state, wanted: watch::Sender::new(spec.checkpoint), limit_bytes: OnceLock::new() }
    }

    pub fn limit_to(&self, bytes: Option<u64>) {
        self.limit_bytes.get_or_init(|| bytes.unwrap_or(u64::MAX));
    }

    /// `None` for a rank that takes no checkpoints.
    fn latest(&self, rank: Rank) -> Option<u64> {
        lock(&self.state).latest.get(&rank).copied()
    }

    /// The number of the rank's latest checkpoint, and that of its looks.
    pub fn counts(&self, rank: Rank) -> (u64, u64) {
        let state = lock(&self.state);
        let of_rank = |counts: &BTreeMap<Rank, u64>| counts.get(&rank).copied().unwrap_or_default();
        (of_rank(&state.latest), of_rank(&state.looks))
    }

    pub fn count_look(&self, rank: Rank) {
        *lock(&self.state).looks.entry(rank).or_default() += 1;
    }

    pub fn open(&self, blob: Blob) -> Option<io::Result<fs::File>> {
        Some(fs::File::open(&*lock(&self.state).copies.get(&blob)?.upgrade()?))
    }

    fn limit_bytes(&self) -> u64 {
        self.limit_bytes.get().copied().unwrap_or(u64::MAX)
    }

    /// The rank's checkpoints after the one that is being saved, and whether they are all that it
    /// may have.
    fn unsaved(&self, state: &State, rank: Rank, wanted: u64) -> (Vec<u64>, bool) {
        let unsaved = state.checkpoints.range((rank, wanted + 1)..=(rank, u64::MAX));
        let files = unsaved.clone().flat_map(|(_, snapshot)| snapshot.folder.values());
        let blobs = BTreeSet::from_iter(files.map(|file| file.blob));
        let is_large = blobs.iter().map(|blob| blob.bytes).sum::<u64>() > self.limit_bytes();
        let numbers = Vec::from_iter(unsaved.map(|(&(_, number), _)| number));
        let is_full = is_large || numbers.len() >= MAX_UNSAVED;
        (numbers, is_full)
    }

    /// Returns the latest checkpoint that all ranks here have taken, and whether this rank is to
    /// wait for room.
    fn add(&self, rank: Rank, mut snapshot: Snapshot) -> (u64, bool) {
        let (wanted, state) = (*self.wanted.borrow(), &mut *lock(&self.state));
        let (unsaved, was_full) = self.unsaved(state, rank, wanted);
        if !was_full && unsaved.len() < 2 {
            state.impatient.remove(&rank);
        }
        // All ranks keep the same numbers, evenly spread: every second, then every fourth. So saving
        // goes on as a rank that is far behind reaches them.
        while let (unsaved, true) = self.unsaved(state, rank, wanted)
            && let Some(number) =
                unsaved.into_iter().min_by_key(|&it| (it.trailing_zeros(), Reverse(it)))
        {
            state.checkpoints.remove(&(rank, number));
        }
        snapshot.looks = state.looks.get(&rank).copied().unwrap_or_default();
        let latest = state.latest.entry(rank).or_default();
        *latest += 1;
        state.checkpoints.insert((rank, *latest), snapshot);
        let waits = self.unsaved(state, rank, wanted).1 && !state.impatient.contains(&rank);
        (state.latest.values().copied().min().unwrap_or_default(), waits)
    }
}

/// Snapshots the rank's folder, or else one file.
pub async fn take(launcher: &RankLauncher, rank: Rank, file: Option<PathBuf>) -> Result<()> {
    if file.is_some() != matches!(launcher.spec.work.trigger, Trigger::On(_))
        || launcher.snapshots.latest(rank).is_none()
    {
        return Ok(());
    }
    #[cfg(feature = "planted")]
    if super::planted::misses_checkpoint(launcher, rank) {
        return Ok(());
    }
    // A write that failed for lack of room leaves a file that is cut short, and closes well.
    if launcher.node.services.is_disk_full(None).await {
        // The error itself must tell, since the disk may have room again when it is judged.
        return Err(io::Error::from_raw_os_error(libc::ENOSPC)).context("the node's disk is full");
    }
    let root = launcher.scratch.checkpoint(rank);
    let mut local_copy = None;
    let mut room_bytes = launcher.snapshots.limit_bytes();
    let listing = match file {
        Some(path) => {
            let name = path.strip_prefix(&root).ok().or(path.file_name().map(Path::new));
            let name = name.context("the file has no name")?.to_owned();
            local_copy = launcher.copy_if_shared(&path, &launcher.scratch.temporary()).await?;
            // The limit is on scratch space, and not on the user's own files. Elsewhere it only keeps
            // a sparse file from growing as it is copied.
            room_bytes =
                match local_copy.is_some() || path.starts_with(&launcher.spec.work.directory) {
                    true => u64::MAX,
                    false => room_bytes.max(allocated_bytes(launcher, &path).unwrap_or_default()),
                };
            let files = vec![(name, local_copy.as_deref().map_or(path, Path::to_owned))];
            Listing { files, ..Listing::default() }
        }
        None => listing::list(launcher.view()?, &root)?,
    };
    if let Some(folder) = launcher.folder.get() {
        folder.return_copy(rank).await?;
        if matches!(launcher.spec.work.trigger, Trigger::On(_)) {
            folder.wait_for_returns(rank).await;
        }
    }
    mark(launcher, rank).await;
    let snapshot = copy(launcher, listing, room_bytes).await?;
    drop(local_copy);
    let (by_all, waits) = launcher.snapshots.add(rank, snapshot);
    launcher.say(FromRankLauncher::Taken(by_all)).await;
    if waits {
        wait_for_room(launcher, rank).await;
    }
    Ok(())
}

fn allocated_bytes(launcher: &RankLauncher, path: &Path) -> Result<u64> {
    Ok(launcher.view()?.open(path)?.metadata()?.blocks() * 512)
}

/// Counts the checkpoints up to `last` as the rank's, with no snapshots. None of them can be saved.
pub async fn skip(launcher: &RankLauncher, rank: Rank, last: u64, looks: u64) {
    lock(&launcher.snapshots.state).looks.insert(rank, looks);
    while launcher.snapshots.latest(rank).is_some_and(|latest| latest < last) {
        mark(launcher, rank).await;
        lock(&launcher.snapshots.state).latest.entry(rank).and_modify(|latest| *latest += 1);
    }
}

/// What the rank writes or prints from now on belongs after its next checkpoint.
async fn mark(launcher: &RankLauncher, rank: Rank) {
    if let Some(folder) = launcher.folder.get() {
        folder.mark_point(rank).await;
    }
    launcher.flushes.mark_checkpoint(rank).await;
}

/// A rank waits for the saving, but never for another rank, which may be waiting for it.
async fn wait_for_room(launcher: &RankLauncher, rank: Rank) {
    let (snapshots, mut wanted) = (&launcher.snapshots, launcher.snapshots.wanted.subscribe());
    let room = async {
        loop {
            let number = *wanted.borrow_and_update();
            if !snapshots.unsaved(&lock(&snapshots.state), rank, number).1 {
                break;
            }
            let _ = wanted.changed().await;
        }
    };
    let idle =
        async { wire::read::<()>(&mut launcher.mux.open(&ChannelToProxy::Idle).await?).await };
    let explain = async {
        loop {
            sleep(EXPLAIN_AFTER).await;
            let bytes =
                format!("gridspan: rank {rank} waits: saving its checkpoints is far behind\n");
            launcher
                .say(FromRankLauncher::Printed { stream: Stream::Error, bytes: bytes.into() })
                .await;
        }
    };
    tokio::select! {
        () = room => {}
        _ = idle => {
            lock(&snapshots.state).impatient.insert(rank);
        }
        () = explain => {}
    }
}

pub async fn list(launcher: Arc<RankLauncher>, file_set: FileSet) {
    let restart_files = match file_set {
        FileSet::Checkpoint(number) => match list_checkpoint(&launcher, number) {
            Ok(contents) => contents,
            Err(why) => return launcher.say(FromRankLauncher::Skipped(number, why)).await,
        },
        FileSet::Outputs | FileSet::Printed => Contents::default(),
    };
    match contents(&launcher, file_set).await {
        Ok(mut contents) => {
            contents.extend(restart_files);
            if let Some(why) = contents.excess() {
                return launcher.fail(1, why).await;
            }
            launcher.flushes.flush().await;
            launcher.say(FromRankLauncher::Listed(file_set, contents)).await;
        }
        Err(error) => launcher.give_up(error).await,
    }
}

async fn contents(launcher: &Arc<RankLauncher>, file_set: FileSet) -> Result<Contents> {
    let inspected = launcher.clone();
    let unsaved = spawn_blocking(move || private::unsaved(&inspected)).await?;
    let mut contents = unsaved.context("the ranks' files cannot be read")?;
    if let Some(folder) = launcher.folder.get() {
        contents.lost.extend(folder.losses_of_copies(file_set).await?);
    }
    Ok(contents)
}

/// The ranks' restart files, or why the checkpoint must be skipped.
fn list_checkpoint(launcher: &RankLauncher, number: u64) -> Result<Contents, String> {
    let (snapshots, spec) = (&launcher.snapshots, &launcher.spec);
    // With `--checkpoint-on` all ranks' changes count, whoever made them.
    let is_blurred = !matches!(spec.work.trigger, Trigger::On(_))
        && launcher.folder.get().is_some_and(|it| it.is_blurred(number - spec.checkpoint));
    snapshots.wanted.send_replace(number);
    let state = &mut *lock(&snapshots.state);
    state.checkpoints.retain(|&(_, taken), _| taken >= number);
    state.copies.retain(|_, copy| copy.strong_count() > 0);
    if is_blurred {
        return Err("ranks of one node wrote through mappings of one file while only some had \
                    taken it. Give each rank a file of its own, or call msync and a barrier before \
                    each checkpoint and a barrier after it"
            .into());
    }
    let mut contents = Contents::default();
    for &rank in state.latest.keys() {
        let snapshot = state.checkpoints.get(&(rank, number));
        let snapshot =
            snapshot.ok_or(format!("rank {rank} is out of step with the other ranks"))?;
        contents.folders.insert(FileGroup::Rank(rank), snapshot.folder.clone());
        contents.layouts.insert(rank, snapshot.layout.clone());
        contents.looks.insert(snapshot.looks);
    }
    Ok(contents)
}

async fn copy(
    launcher: &RankLauncher,
    Listing { files, layout }: Listing,
    mut room_bytes: u64,
) -> Result<Snapshot> {
    let (store, view) = (launcher.scratch.copies(), launcher.view()?.clone());
    let copy_all = move || -> Result<Vec<_>> {
        let copy = |(name, path): (_, PathBuf)| {
            let copied = view.open(&path).map_err(Into::into);
            let copied = copied.and_then(|file| copy_file(file, &store, &mut room_bytes));
            Ok((name, copied.with_context(|| path.display().to_string())?))
        };
        files.into_iter().map(copy).collect()
    };
    let copied = spawn_blocking(copy_all).await??;
    let mut snapshot = Snapshot { layout, ..Snapshot::default() };
    let mut state = lock(&launcher.snapshots.state);
    for (name, (file, copy)) in copied {
        let known = state.copies.entry(file.blob).or_default();
        let copy = known.upgrade().unwrap_or_else(|| Arc::new(copy));
        *known = Arc::downgrade(&copy);
        snapshot.folder.insert(name, file);
        snapshot.copies.push(copy);
    }
    Ok(snapshot)
}

fn copy_file(original: fs::File, store: &Path, room_bytes: &mut u64) -> Result<(File, TempPath)> {
    let mut copy = NamedTempFile::new_in(store)?;
    let bytes = io::copy(&mut (&original).take(room_bytes.saturating_add(1)), copy.as_file_mut())?;
    ensure!(
        bytes <= *room_bytes,
        "a rank's restart files exceed the node's limit of scratch space"
    );
    *room_bytes -= bytes;
    let executable = original.metadata()?.permissions().mode() & 0o111 != 0;
    Ok((File { blob: identify(copy.path())?, executable }, copy.into_temp_path()))
}
