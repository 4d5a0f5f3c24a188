//! What a node holds of the checkpoints that are being saved in the background: copies of the ranks'
//! `$GRIDSPAN_CHECKPOINT`, unless that lies in the shared folder.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    io::{self, Read, Write},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, OnceLock, Weak},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use gridspan_model::{
    job::Blob,
    mpi::{File, Folder, Rank},
};
use gridspan_protocol::gang::{Contents, FileGroup, FileSet, Layout, Loss, STANDARD_OUTPUT};
use tempfile::{NamedTempFile, TempPath};
use tokio::{sync::watch, task::spawn_blocking, time::timeout};

use super::{
    RankLauncher,
    listing::{self, Listing},
    printing::Standing,
    private,
};
use crate::{
    identify, identify_bytes, lock,
    protocol::{FromRankLauncher, Stream},
    tasks::blocking,
};

/// Bounds the disk that checkpoints take. With this many, the ranks wait for the saving. Each save
/// skips to the latest, so only a very eager program meets this.
const MAX_UNSAVED: usize = 32;

/// Ranks that have waited for this long are told why.
const EXPLAIN_AFTER: Duration = Duration::from_secs(60);

/// Among a rank's files, this name has the line that it had begun to print. No real file has it.
pub const UNENDED_LINE: &str = "";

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
    /// Each rank's, from its latest call of `gridspan_checkpoint()`.
    handed_in: BTreeMap<Rank, Snapshot>,
    checkpoints: BTreeMap<u64, Checkpoint>,
    /// Snapshots share one copy of a file that has not changed.
    copies: BTreeMap<Blob, Weak<TempPath>>,
}

struct Checkpoint {
    snapshots: BTreeMap<Rank, Snapshot>,
    scratch_sizes: BTreeSet<u64>,
    is_output_ahead: bool,
}

#[derive(Clone, Default)]
struct Snapshot {
    folder: Folder,
    layout: Layout,
    copies: Vec<Arc<TempPath>>,
}

impl State {
    fn add(&mut self, snapshot: &mut Snapshot, name: PathBuf, file: File, copy: TempPath) {
        let known = self.copies.entry(file.blob).or_default();
        let copy = known.upgrade().unwrap_or_else(|| Arc::new(copy));
        *known = Arc::downgrade(&copy);
        snapshot.folder.insert(name, file);
        snapshot.copies.push(copy);
    }
}

impl Snapshots {
    pub fn new(checkpoint: u64) -> Self {
        let (state, limit_bytes) = Default::default();
        Self { state, wanted: watch::Sender::new(checkpoint), limit_bytes }
    }

    pub fn limit_to(&self, bytes: Option<u64>) {
        self.limit_bytes.get_or_init(|| bytes.unwrap_or(u64::MAX));
    }

    pub fn open(&self, blob: Blob) -> Option<io::Result<fs::File>> {
        Some(fs::File::open(&*lock(&self.state).copies.get(&blob)?.upgrade()?))
    }

    fn limit_bytes(&self) -> u64 {
        self.limit_bytes.get().copied().unwrap_or(u64::MAX)
    }

    /// Whether there may be another checkpoint after the one that is being saved.
    fn has_room(&self, wanted: u64) -> bool {
        let state = lock(&self.state);
        let unsaved = state.checkpoints.range(wanted + 1..).map(|(_, checkpoint)| checkpoint);
        let snapshots = unsaved.clone().flat_map(|checkpoint| checkpoint.snapshots.values());
        let files = snapshots.flat_map(|snapshot| snapshot.folder.values());
        let blobs = BTreeSet::from_iter(files.map(|file| file.blob));
        unsaved.count() < MAX_UNSAVED
            && blobs.iter().map(|blob| blob.bytes).sum::<u64>() <= self.limit_bytes()
    }

    /// The ranks' restart files in this checkpoint. The earlier ones are given up.
    fn list(&self, number: u64) -> Result<Contents> {
        let mut contents = Contents::default();
        let mut state = lock(&self.state);
        state.checkpoints.retain(|&taken, _| taken >= number);
        state.copies.retain(|_, copy| copy.strong_count() > 0);
        let checkpoint = state.checkpoints.get(&number).context("a checkpoint is missing")?;
        contents.scratch_sizes.extend(&checkpoint.scratch_sizes);
        contents
            .lost
            .extend(checkpoint.is_output_ahead.then(|| (Loss::Repeated, STANDARD_OUTPUT.into())));
        for (&rank, snapshot) in &checkpoint.snapshots {
            contents.folders.insert(FileGroup::Rank(rank), snapshot.folder.clone());
            contents.layouts.insert(rank, snapshot.layout.clone());
        }
        drop(state);
        self.wanted.send_replace(number);
        Ok(contents)
    }
}

/// Copies the rank's `$GRIDSPAN_CHECKPOINT` for the next checkpoint.
pub async fn take(launcher: &RankLauncher, rank: Rank) -> Result<()> {
    #[cfg(feature = "planted")]
    if super::planted::keeps_first_snapshot(launcher, rank)
        && lock(&launcher.snapshots.state).handed_in.contains_key(&rank)
    {
        return Ok(());
    }
    let listing = listing::list(launcher.view()?, &launcher.scratch.checkpoint(rank))?;
    let snapshot = copy(launcher, listing, launcher.snapshots.limit_bytes()).await?;
    lock(&launcher.snapshots.state).handed_in.insert(rank, snapshot);
    Ok(())
}

/// Keeps what the ranks have handed in as this checkpoint's.
pub async fn file(
    launcher: &RankLauncher,
    number: u64,
    outputs: BTreeMap<Rank, Standing>,
) -> Result<()> {
    let scratch_sizes = blocking(private::sizer(launcher)).await;
    let is_output_ahead = outputs.values().any(|output| output.is_ahead);
    let state = &mut *lock(&launcher.snapshots.state);
    let mut snapshots = state.handed_in.clone();
    for (rank, output) in outputs.into_iter().filter(|(_, output)| !output.unended.is_empty()) {
        let mut copy = NamedTempFile::new_in(launcher.scratch.copies())?;
        copy.write_all(&output.unended)?;
        let file = File { blob: identify_bytes(&output.unended[..])?, executable: false };
        state.add(
            snapshots.entry(rank).or_default(),
            UNENDED_LINE.into(),
            file,
            copy.into_temp_path(),
        );
    }
    state.checkpoints.insert(number, Checkpoint { snapshots, scratch_sizes, is_output_ahead });
    Ok(())
}

/// The wait ends, since the scheduler asks for the latest checkpoint once it has saved the last.
pub async fn wait_for_room(launcher: &RankLauncher) {
    let (snapshots, mut wanted) = (&launcher.snapshots, launcher.snapshots.wanted.subscribe());
    loop {
        let number = *wanted.borrow_and_update();
        if snapshots.has_room(number) {
            return;
        }
        if timeout(EXPLAIN_AFTER, wanted.changed()).await.is_err()
            && launcher.spec.ranks.contains_key(&0)
        {
            print_note(launcher, "the ranks wait: saving their checkpoints is far behind").await;
        }
    }
}

pub async fn print_note(launcher: &RankLauncher, note: &str) {
    let bytes = format!("gridspan: {note}\n").into();
    launcher.say(FromRankLauncher::Printed(Stream::Error, bytes)).await;
}

pub async fn list(launcher: Arc<RankLauncher>, file_set: FileSet) {
    let restart_files = match file_set {
        FileSet::Checkpoint(number) => match launcher.snapshots.list(number) {
            Ok(contents) => contents,
            Err(error) => {
                return launcher.say(FromRankLauncher::Lost(launcher.locate(&error))).await;
            }
        },
        FileSet::Outputs | FileSet::Printed => {
            if file_set == FileSet::Outputs {
                super::rescue::run(&launcher, super::Scope::Finished).await;
            }
            let mut left = Contents::default();
            if let Some(private) = launcher.private.get().cloned() {
                left.scratch_sizes.extend(blocking(move || private.sizes_left()).await);
            }
            left
        }
    };
    match contents(&launcher).await {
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
    let inspected = launcher.clone();
    let list = move || {
        let mut strays = private::unsaved(&inspected).unwrap_or_default();
        strays.scratch_sizes.extend(inspected.private.get().iter().flat_map(|it| it.sizes_left()));
        strays
    };
    if let Ok(strays) = spawn_blocking(list).await
        && strays != Contents::default()
    {
        launcher.say(FromRankLauncher::Listed(FileSet::Printed, strays)).await;
    }
}

async fn contents(launcher: &Arc<RankLauncher>) -> Result<Contents> {
    let inspected = launcher.clone();
    let unsaved = spawn_blocking(move || private::unsaved(&inspected)).await?;
    let mut contents = unsaved.context("the ranks' files cannot be read")?;
    if let Some(folder) = launcher.folder.get() {
        contents.lose(folder.conflicts());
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
        state.add(&mut snapshot, name, file, copy);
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
