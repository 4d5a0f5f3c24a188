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
    closes::Closes,
    listing::{self, Listing},
    private,
};
use crate::{
    identify, lock,
    protocol::{ChannelToProxy, FromRankLauncher, LaunchSpec, Stream, UNEQUAL_LOOKS},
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
    closes: BTreeMap<Rank, Closes>,
    /// A rank here has closed a matching file of MPI-IO that was written.
    has_used_mpi_io: bool,
    /// Some of the job's ranks may count their checkpoints as earlier builds did.
    has_earlier_build: bool,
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
    closes: Closes,
    copies: Vec<Arc<TempPath>>,
    scratch_sizes: BTreeSet<u64>,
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

    /// The number of the rank's latest checkpoint, and the digest of its looks.
    pub fn counts(&self, rank: Rank) -> (u64, u64) {
        let state = lock(&self.state);
        let latest = state.latest.get(&rank).copied().unwrap_or_default();
        (latest, state.closes.get(&rank).map_or(0, |closes| closes.looks))
    }

    pub fn count_look(&self, rank: Rank) {
        let latest = self.latest(rank).unwrap_or_default();
        lock(&self.state).closes.entry(rank).or_default().look(latest);
    }

    /// Ranks that close a file of MPI-IO together are in step, whatever their looks were.
    pub fn agree_on_looks(&self, rank: Rank, looks: u64) {
        let mut state = lock(&self.state);
        state.closes.entry(rank).or_default().looks = looks;
        state.has_used_mpi_io = true;
    }

    pub fn note_earlier_build(&self) {
        lock(&self.state).has_earlier_build = true;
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
        let closes = state.closes.entry(rank).or_default();
        closes.write();
        snapshot.closes = *closes;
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
        folder.return_copy(rank, false).await?;
        if matches!(launcher.spec.work.trigger, Trigger::On(_)) {
            folder.wait_for_returns(rank).await;
        }
    }
    mark(launcher, rank).await;
    let mut snapshot = copy(launcher, listing, room_bytes).await?;
    // It lies among the ranks' scratch files, and is none of them.
    drop(local_copy);
    snapshot.scratch_sizes = spawn_blocking(private::sizer(launcher)).await?;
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

/// The rank is about to close a matching file, after so many collective calls of all ranks.
pub async fn follow_calls(launcher: &RankLauncher, rank: Rank, calls: u64) {
    let snapshots = &launcher.snapshots;
    let was_idle = lock(&snapshots.state).closes.entry(rank).or_default().follow_calls(calls);
    if was_idle {
        skip(launcher, rank, snapshots.counts(rank).0 + 1).await;
    }
}

/// Counts the checkpoints up to `last` as the rank's, with no snapshots. None of them can be saved.
pub async fn skip(launcher: &RankLauncher, rank: Rank, last: u64) {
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
    let number = launcher.snapshots.counts(rank).0 + 1;
    launcher.flushes.mark_checkpoint(rank).await;
    if matches!(launcher.spec.work.trigger, Trigger::On(_)) && launcher.spec.work.ranks > 1 {
        // Rank 0 waits for this, so that no row which follows from its next message is unmarked.
        if let Ok(mut proxy) = launcher.mux.open(&ChannelToProxy::Mark(number)).await {
            let _ = wire::read::<()>(&mut proxy).await;
        }
    }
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
            print_note(
                launcher,
                &format!("rank {rank} waits: saving its checkpoints is far behind"),
            )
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

pub async fn print_note(launcher: &RankLauncher, note: &str) {
    let bytes = format!("gridspan: {note}\n").into();
    launcher.say(FromRankLauncher::Printed { stream: Stream::Error, bytes, mark: None }).await;
}

pub async fn list(launcher: Arc<RankLauncher>, file_set: FileSet) {
    let restart_files = match file_set {
        FileSet::Checkpoint(number) => match list_checkpoint(&launcher, number) {
            Ok(contents) => contents,
            Err(why) if launcher.spec.hears_skips => {
                return launcher.say(FromRankLauncher::Skipped(number, why)).await;
            }
            // An earlier gateway waits for the list in vain, until it asks for the job's outputs.
            Err(why) => {
                let note = format!("checkpoint {number} and all later ones are skipped: {why}");
                return print_note(&launcher, &note).await;
            }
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

/// A job that has failed or been cancelled is saved without asking its rank launchers, so each
/// tells before it stops what its ranks have left in folders that go with the job.
pub async fn list_strays(launcher: &Arc<RankLauncher>) {
    let (inspected, sizes) = (launcher.clone(), private::sizer(launcher));
    let list = move || {
        let mut strays = private::unsaved(&inspected).unwrap_or_default();
        strays.scratch_sizes.extend(sizes());
        strays
    };
    if let Ok(strays) = spawn_blocking(list).await
        && strays != Contents::default()
    {
        launcher.say(FromRankLauncher::Listed(FileSet::Printed, strays)).await;
    }
}

async fn contents(launcher: &Arc<RankLauncher>, file_set: FileSet) -> Result<Contents> {
    let inspected = launcher.clone();
    let unsaved = spawn_blocking(move || private::unsaved(&inspected)).await?;
    let mut contents = unsaved.context("the ranks' files cannot be read")?;
    // A node whose ranks take no checkpoints has had no earlier occasion to look.
    let takes_none = lock(&launcher.snapshots.state).latest.is_empty();
    if takes_none && matches!(file_set, FileSet::Checkpoint(_)) {
        *contents.scratch_sizes = spawn_blocking(private::sizer(launcher)).await?;
    }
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
        contents.scratch_sizes.extend(&snapshot.scratch_sizes);
        contents.looks.insert(snapshot.closes.looks);
        contents.moments.insert(snapshot.closes.moment);
    }
    if Contents::may_be_out_of_step([&contents].into_iter()) {
        return Err(UNEQUAL_LOOKS.into());
    }
    // Under an earlier scheduler or gateway a skip ends all saving, for which earlier nodes' ranks then
    // wait. So there it takes a close that the builds are known to count differently.
    let is_skip_harmless = !spec.first_parts.is_empty();
    let counts_differently = state.has_used_mpi_io || contents.looks.iter().any(|&it| it != 0);
    if state.has_earlier_build
        && matches!(spec.work.trigger, Trigger::Each(_))
        && (is_skip_harmless || counts_differently)
    {
        return Err("some of the job's nodes or gateways have not been upgraded, and count \
                    checkpoints in another way"
            .into());
    }
    if spec.ranks.len() == spec.work.ranks as usize {
        // Nothing is left to be compared.
        contents.looks.clear();
    }
    Ok(contents)
}

async fn copy(
    launcher: &RankLauncher,
    Listing { files, other_names, layout }: Listing,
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
    for (name, first) in other_names {
        snapshot.folder.insert(name, snapshot.folder[&first]);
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
