//! Saves the folder, as part of a checkpoint or of the result.
//!
//! Each site puts what its own ranks wrote into packs, and stores them on the replicas. What an
//! earlier checkpoint has stored is not sent again. The sequencer learns where everything went, and
//! writes the manifest.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, Write},
    sync::{Arc, Mutex},
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use gridspan_folder::{Packed, Span, Store, Tree};
use gridspan_model::{
    Digest, codec,
    folder::{Change, ChangeSet, Content, Entry, Kind, RawPath, SavedChanges},
    job::Blob,
};
use gridspan_protocol::gang::{Contents, FileSet, Loss};
use tempfile::NamedTempFile;
use tokio::{io::AsyncReadExt, sync::watch, task::spawn_blocking};

use super::{Folder, blocks, sequencer};
use crate::{
    folder_protocol::{BLOCK_BYTES, PAGE, Submission, blocks_of},
    identify_bytes, lock,
    site_proxy::{SiteProxy, files},
};

/// Small enough for a few to be on their way at once, and for a failed one to cost little.
const PACK_BYTES: u64 = 32 << 20;

/// Bounds what a gateway's disk holds of its site's files while they are saved.
const PACKS_AT_ONCE: usize = 8;

const BLOCKS_AT_ONCE: usize = 8;

/// No more are named, since the list goes into the log.
const MAX_NAMED: usize = 32;

/// The user's site reads this much at most of the files that a job has replaced or removed, so
/// that the end of a job does not wait for a large one to be hashed.
const MAX_DIGESTED_BYTES: u64 = 256 << 20;

/// How long a result waits for those digests. It outlasts the change of a site's leader, and leaves
/// time to save the files of a cancelled job.
const DIGEST_PATIENCE: Duration = Duration::from_secs(20);

/// What a site has packed, and at the sequencer what the sites have said of their packs.
#[derive(Default)]
pub struct Saving {
    packed: Mutex<Packed>,
    /// How to make each blob that has been listed and is not yet stored.
    unstored: Mutex<BTreeMap<Blob, Recipe>>,
    collected: watch::Sender<Vec<Collected>>,
    /// The packs of the checkpoint that the incarnation began from. No site can make them again.
    restored: Mutex<BTreeSet<Blob>>,
    /// What was packed for the last two checkpoints that were stored. One of them is the saved one.
    stored: Mutex<BTreeMap<u64, Packed>>,
}

#[derive(Clone)]
enum Recipe {
    Pack(Vec<Span>),
    Manifest(Bytes),
}

struct Collected {
    file_set: FileSet,
    packed: Packed,
    sites: BTreeSet<u16>,
    has_strays: bool,
}

impl Saving {
    pub fn collect(
        &self,
        site: u16,
        file_set: FileSet,
        packed: Packed,
        is_last: bool,
        has_strays: bool,
    ) {
        self.collected.send_modify(|all| {
            let place = all.iter().position(|it| it.file_set == file_set).unwrap_or_else(|| {
                all.push(Collected {
                    file_set,
                    packed: Packed::default(),
                    sites: BTreeSet::new(),
                    has_strays,
                });
                all.len() - 1
            });
            all[place].packed.extend(packed);
            all[place].has_strays |= has_strays;
            all[place].sites.extend(is_last.then_some(site));
        });
    }

    /// Where this site's bytes are in a checkpoint that the log has sealed.
    pub fn packed_in(&self, checkpoint: u64) -> Packed {
        lock(&self.stored).get(&checkpoint).cloned().unwrap_or_default()
    }

    /// Holds a manifest until it is stored.
    pub fn keep_manifest(&self, bytes: Vec<u8>) -> io::Result<Blob> {
        let blob = identify_bytes(&bytes[..])?;
        lock(&self.unstored).insert(blob, Recipe::Manifest(bytes.into()));
        Ok(blob)
    }

    /// Forgets the earlier file sets too, which the scheduler has passed over.
    async fn of_all_sites(&self, file_set: FileSet, sites: usize) -> Collected {
        let is_whole = |it: &Collected| it.file_set == file_set && it.sites.len() == sites;
        let _ = self.collected.subscribe().wait_for(|all| all.iter().any(is_whole)).await;
        let mut whole = None;
        self.collected.send_modify(|all| {
            let place = all.iter().position(is_whole).expect("one file set is listed at a time");
            whole = all.drain(..=place).next_back();
        });
        whole.expect("it is there")
    }
}

/// The tree of the checkpoint that the incarnation starts from.
pub async fn restore(proxy: &SiteProxy) -> io::Result<Option<Tree>> {
    let Some(manifest) = proxy.launch.checkpoint.contents.changes.tree else { return Ok(None) };
    let load = || async {
        let mut bytes = Vec::new();
        proxy.services.load(manifest, 0..manifest.bytes).read_to_end(&mut bytes).await?;
        Ok(bytes)
    };
    let tree: Tree = codec::decode(&files::retry_load(proxy, load).await?)?;
    *lock(&proxy.shared_folder()?.saving.restored) = tree.packs();
    Ok(Some(tree))
}

/// Gives up the checkpoints before this one, which the scheduler has passed over.
pub fn pass_over(proxy: &SiteProxy, number: u64) {
    let Some(folder) = &proxy.folder else { return };
    // A pack that was never stored would be made of bytes that may now be freed.
    let unstored = std::mem::take(&mut *lock(&folder.saving.unstored));
    lock(&folder.saving.packed).forget(|pack| unstored.contains_key(&pack));
    let mut state = folder.state();
    let freed = state.mirror.release(number.saturating_sub(1));
    state.free(proxy, freed);
}

/// Names the blobs that this site answers for in a file set, and adds to what `contents` has lost.
pub async fn list(
    proxy: &Arc<SiteProxy>,
    file_set: FileSet,
    contents: &mut Contents,
) -> io::Result<SavedChanges> {
    let lost_sizes = std::mem::take(&mut contents.scratch_sizes);
    let Some(folder) = &proxy.folder else { return Ok(SavedChanges::default()) };
    let mut tree = tree_of(proxy, folder, file_set).await;
    let mut scratch_sizes = &lost_sizes | &restart_sizes(contents);
    scratch_sizes.extend(tree.own_sizes());
    if !matches!(file_set, FileSet::Checkpoint(_)) {
        tree.drop_own_folders();
    }
    let mut own = tree.written();
    own.retain(
        |(store, _)| matches!(store, Store::Piece(it) if proxy.node_of.contains_key(&it.rank)),
    );
    let mut packed = lock(&folder.saving.packed).of(&own);
    packed.compact(PACK_BYTES / 8);
    let lacking = own.iter().flat_map(|span| packed.lacking(span)).collect();
    pack(proxy, lacking, &mut packed).await?;
    let is_copied = proxy.launch.work.folder.as_ref().is_some_and(|it| it.is_copied());
    let start = &proxy.launch.checkpoint.contents;
    let may_be_in = |sizes| may_be_in_scratch(&tree, file_set, sizes, is_copied);
    let restored = restart_sizes(start);
    let has_failed_on_a_copy = file_set == FileSet::Printed && tree.may_have_moved_away(&restored);
    let is_doubtful = may_be_in(&scratch_sizes) || has_failed_on_a_copy;
    // Restart files come back, so a restart can finish an update that it is making from one of them.
    let is_lasting = may_be_in(&lost_sizes) || is_doubtful && tree.has_lost_an_original();
    contents.has_strays = start.tells_of_strays() || is_lasting;
    // In a copy, every file that has changed seems replaced. So a restart file that is as long
    // keeps the originals only if this checkpoint becomes the result.
    let is_checkpoint = matches!(file_set, FileSet::Checkpoint(_));
    let may_be_restart_file =
        is_checkpoint && is_copied && tree.has_replaced_one_of(&scratch_sizes);
    contents.has_strays |= may_be_restart_file && tree.has_replaced_one_of(&lost_sizes);
    let has_strays = contents.tells_of_strays() || is_doubtful || may_be_restart_file;
    let part = |packed, is_last| Submission::Packed { file_set, packed, is_last, has_strays };
    for page in own.chunks(PAGE) {
        folder.submit(0, part(packed.of(page), false));
    }
    folder.submit(0, part(Packed::default(), true));
    let packs = packed.packs();
    *lock(&folder.saving.packed) = packed;
    if folder.site != 0 {
        return Ok(SavedChanges { packs, ..SavedChanges::default() });
    }
    if file_set == FileSet::Outputs {
        contents.lose(tree.repeated().take(MAX_NAMED).map(|path| (Loss::Repeated, path)));
    }
    // A copy is of every file, and nobody knows which of them ranks have read.
    if file_set != FileSet::Printed && !is_copied {
        let read = tree.read_files().map(|it| (it.path.to_path_buf(), it.original.clone()));
        let last = (file_set == FileSet::Outputs).then_some(proxy.launch.work.outage_limit);
        let replaced = tree.replaced().collect();
        let Ok(unchecked) = proxy.base.verify(&Vec::from_iter(read), &replaced, last).await else {
            // That has failed the job.
            return std::future::pending().await;
        };
        // A checkpoint's inputs are checked again at the end.
        let unchecked = unchecked.iter().filter(|_| last.is_some()).take(MAX_NAMED);
        contents.lose(unchecked.map(|path| (Loss::Unchecked, path.to_path_buf())));
    }
    let sites = proxy.launch.parts.len() - proxy.left_out().count();
    let Collected { mut packed, has_strays, .. } =
        folder.saving.of_all_sites(file_set, sites).await;
    if !matches!(file_set, FileSet::Checkpoint(_)) {
        tree = make_whole(proxy, folder, file_set, &mut packed).await?;
    }
    let (tree, (mut changes, left_out)) = spawn_blocking(move || {
        tree.relocate(&packed);
        let mut changes = tree.change_set();
        if has_strays {
            tree.spare_read_files(&mut changes.0);
        }
        (tree, changes)
    })
    .await?;
    if !matches!(file_set, FileSet::Checkpoint(_)) {
        add_digests(proxy, &mut changes).await;
    }
    let proxy = proxy.clone();
    spawn_blocking(move || write_manifests(&proxy, file_set, &tree, changes, left_out)).await?
}

/// Of the files in the ranks' `$GRIDSPAN_CHECKPOINT`, if that is not in the shared folder.
fn restart_sizes(contents: &Contents) -> BTreeSet<u64> {
    let files = contents.folders.values().flatten();
    let files = files.filter(|(name, _)| !name.as_os_str().is_empty());
    files.map(|(_, file)| file.blob.bytes).filter(|&bytes| bytes > 0).collect()
}

/// Whether the only copy of a file of the user's may be in a folder that goes with the job, where
/// files have or had these sizes.
fn may_be_in_scratch(
    tree: &Tree,
    file_set: FileSet,
    sizes: &BTreeSet<u64>,
    is_copied: bool,
) -> bool {
    // No node sees a file leave a rank's copy, so it may be any file in scratch, whatever its size now.
    let may_be_any = is_copied && !sizes.is_empty();
    let lacks_one = || tree.lacks_an_original(sizes, is_copied);
    let is_likely = tree.may_have_moved_away(sizes);
    match file_set {
        FileSet::Checkpoint(_) => {
            is_likely || !is_copied && tree.has_replaced_one_of(sizes) || may_be_any && lacks_one()
        }
        // A job that ends well has finished whatever it has put in a file's place.
        FileSet::Outputs => (is_likely || may_be_any) && lacks_one(),
        FileSet::Printed => {
            is_likely
                || tree.has_replaced_one_of(sizes)
                || may_be_any && (lacks_one() || tree.has_replaced_an_original())
        }
    }
}

/// Lets a fetch into another folder tell copies of the user's files from their namesakes.
async fn add_digests(proxy: &SiteProxy, changes: &mut ChangeSet) {
    let absolute = |change: &Change| RawPath::new(proxy.launch.work.directory.join(&*change.path));
    let files = changes.changes.iter().filter_map(|it| Some((absolute(it), it.was.clone()?)));
    let mut files = Vec::from_iter(files.filter(|(_, was)| was.kind == Kind::File));
    files.sort_by_key(|(_, was)| was.bytes);
    let mut total_bytes = 0u64;
    files.retain(|(_, was)| {
        total_bytes = total_bytes.saturating_add(was.bytes);
        total_bytes <= MAX_DIGESTED_BYTES
    });
    let mut digests =
        proxy.base.digests(files, DIGEST_PATIENCE.min(proxy.launch.work.outage_limit)).await;
    for change in &mut changes.changes {
        change.digest = digests.remove(&absolute(change));
    }
}

fn write_manifests(
    proxy: &SiteProxy,
    file_set: FileSet,
    tree: &Tree,
    mut changes: ChangeSet,
    mut left_out: Vec<RawPath>,
) -> io::Result<SavedChanges> {
    let keep = |bytes| proxy.shared_folder()?.saving.keep_manifest(bytes);
    // Of a file that still rests on one of the user's, only what the job wrote is saved. An update in
    // the middle of one cannot be made whole from that, so what the job made it of is kept too.
    // So it is if a site is left out, whose ranks may have made the successors.
    let lacks_sites = proxy.left_out().count() > 0;
    if lacks_sites || changes.changes.iter().any(is_update) {
        for change in changes.changes.iter_mut().filter(|change| !is_update(change)) {
            change.was.take_if(|was| was.kind == Kind::File);
        }
    }
    if let FileSet::Checkpoint(_) = file_set {
        // It is the result of a job that cannot restart.
        let manifest = Some(keep(codec::encode(&changes))?);
        // The ranks may still have a file that this checkpoint lacks, and a later one will name it.
        let packs = &tree.packs() | &lock(&proxy.shared_folder()?.saving.restored);
        return Ok(SavedChanges { manifest, tree: Some(keep(codec::encode(tree))?), packs });
    }
    // What the job wrote to a file whose original is lost is delivered beside that file.
    let is_patch =
        |change: &&Change| matches!(change.now, Some(Entry { content: Content::Patch { .. }, .. }));
    let patches = BTreeSet::from_iter(changes.changes.iter().filter(is_patch).map(|it| &it.path));
    left_out.retain(|path| !patches.contains(path));
    if let [first, others @ ..] = &left_out[..] {
        let more = others.len();
        let why = match lacks_sites {
            true => "their bytes are at a site that is out of reach",
            false => "their originals cannot be read",
        };
        let why = format!("{first:?} and {more} more cannot be saved: {why}");
        proxy.print_note(&why);
        proxy.fail(why);
    }
    Ok(SavedChanges {
        manifest: Some(keep(codec::encode(&changes))?),
        tree: None,
        packs: packs_of(&changes),
    })
}

/// Whether only some bytes of the file are saved, and they do not just follow the original's.
fn is_update(change: &Change) -> bool {
    let Some(Entry { content: Content::Patch { start, .. }, .. }) = &change.now else {
        return false;
    };
    change.was.as_ref().is_none_or(|was| *start < was.bytes)
}

pub async fn store(proxy: &SiteProxy, file_set: FileSet, listed: &SavedChanges) -> io::Result<()> {
    let Some(folder) = &proxy.folder else { return Ok(()) };
    store_blobs(proxy, listed).await?;
    if let FileSet::Checkpoint(number) = file_set {
        let mut stored = lock(&folder.saving.stored);
        stored.insert(number, lock(&folder.saving.packed).clone());
        if stored.len() > 2 {
            stored.pop_first();
        }
        let mut state = folder.state();
        let freed = state.mirror.release(number);
        state.free(proxy, freed);
    }
    Ok(())
}

/// Puts those of the listed blobs on the replicas that this site has made and not yet stored.
pub(super) async fn store_blobs(proxy: &SiteProxy, listed: &SavedChanges) -> io::Result<()> {
    let folder = proxy.shared_folder()?;
    let save = |blob| async move {
        let Some(recipe) = lock(&folder.saving.unstored).get(&blob).cloned() else { return Ok(()) };
        let _room = files::room_to_save(proxy, blob).await?;
        let mut spool = NamedTempFile::new_in(proxy.services.scratch())?;
        match recipe {
            Recipe::Manifest(bytes) => spool.write_all(&bytes)?,
            Recipe::Pack(spans) => read(proxy, &spans, &mut spool).await?,
        }
        files::save_file(proxy, blob, &spool.into_temp_path()).await?;
        lock(&folder.saving.unstored).remove(&blob);
        Ok(())
    };
    let saves = stream::iter(Vec::from_iter(listed.blobs()))
        .map(|blob| files::retry(proxy, move || save(blob)));
    saves.buffer_unordered(PACKS_AT_ONCE).try_collect().await
}

/// Waits until the log has every change that belongs to the file set.
async fn tree_of(proxy: &SiteProxy, folder: &Folder, file_set: FileSet) -> Tree {
    let mut applied = folder.applied.subscribe();
    loop {
        let tree = match file_set {
            FileSet::Checkpoint(number) => folder.state().mirror.checkpoint(number),
            _ => folder.state().mirror.last(proxy.launch.parts.len()),
        };
        match tree {
            Some(tree) => return tree,
            None => _ = applied.changed().await,
        }
    }
}

/// Adds what a result needs of the user's own files: those that the job has changed or moved.
async fn make_whole(
    proxy: &Arc<SiteProxy>,
    folder: &Folder,
    file_set: FileSet,
    packed: &mut Packed,
) -> io::Result<Tree> {
    let mut tried = BTreeSet::new();
    let tree = loop {
        let tree = tree_of(proxy, folder, file_set).await;
        let mut moved = tree.moved_unlisted();
        moved.retain(|&id| tried.insert(id));
        if moved.is_empty() {
            break tree;
        }
        for id in moved {
            // A folder that cannot be listed is left out of the result, which fails the job.
            let _ = sequencer::list(proxy, id, false).await;
        }
    };
    let inherited = tree.inherited();
    let is_denied = |error: &io::Error| error.kind() == io::ErrorKind::PermissionDenied;
    match pack(proxy, inherited, packed).await {
        Err(error) if is_denied(&error) => {}
        outcome => return outcome.map(|()| tree),
    }
    // One file that has changed must not cost the others.
    for spans in tree.inherited().chunk_by(|one, other| one.0 == other.0) {
        let lacking = spans.iter().flat_map(|span| packed.lacking(span)).collect();
        pack(proxy, lacking, packed)
            .await
            .or_else(|it| if is_denied(&it) { Ok(()) } else { Err(it) })?;
    }
    Ok(tree)
}

/// Only hashes the packs. Their bytes are read again when they are stored.
pub(super) async fn pack(
    proxy: &SiteProxy,
    spans: Vec<Span>,
    packed: &mut Packed,
) -> io::Result<()> {
    let (mut packs, mut room) = (Vec::<Vec<Span>>::new(), 0);
    for (store, mut range) in spans {
        while !range.is_empty() {
            if room == 0 {
                packs.push(Vec::new());
                room = PACK_BYTES;
            }
            let bytes = room.min(range.end - range.start);
            packs.last_mut().expect("one has room").push((store, range.start..range.start + bytes));
            (range.start, room) = (range.start + bytes, room - bytes);
        }
    }
    let hash = |spans: Vec<Span>| async {
        let mut hasher = blake3::Hasher::new();
        read(proxy, &spans, &mut hasher).await?;
        io::Result::Ok((
            Blob { digest: Digest(hasher.finalize().into()), bytes: hasher.count() },
            spans,
        ))
    };
    let mut hashed = stream::iter(packs).map(hash).buffer_unordered(PACKS_AT_ONCE);
    while let Some((blob, spans)) = hashed.try_next().await? {
        packed.add(blob, &spans);
        lock(&proxy.shared_folder()?.saving.unstored).insert(blob, Recipe::Pack(spans));
    }
    Ok(())
}

/// `PermissionDenied` if one of the user's files cannot be had as it was.
async fn read(proxy: &SiteProxy, spans: &[Span], sink: &mut (impl Write + Send)) -> io::Result<()> {
    let mut blocks = Vec::<(_, Vec<_>)>::new();
    for (store, range) in spans {
        for (block, part) in blocks_of(range.clone()) {
            match blocks.last_mut().filter(|(key, _)| *key == (*store, block)) {
                Some((_, parts)) => parts.push(part),
                None => blocks.push(((*store, block), vec![part])),
            }
        }
    }
    let load = |((store, block), parts)| async move {
        io::Result::Ok((block_of(proxy, store, block).await?, parts))
    };
    let mut loaded = stream::iter(blocks).map(load).buffered(BLOCKS_AT_ONCE);
    while let Some((bytes, parts)) = loaded.try_next().await? {
        for part in parts {
            sink.write_all(bytes.get(part).ok_or(io::ErrorKind::UnexpectedEof)?)?;
        }
    }
    Ok(())
}

pub(super) async fn block_of(proxy: &SiteProxy, store: Store, block: u64) -> io::Result<Bytes> {
    let Store::Original(id) = store else {
        return blocks::get(proxy, store, block).await?.ok_or(io::ErrorKind::NotFound.into());
    };
    let found = proxy.shared_folder()?.state().mirror.head().found(id).cloned();
    let (found, start) = (found.ok_or(io::ErrorKind::NotFound)?, block * BLOCK_BYTES);
    let bytes = proxy.base.read(&found.path, &found.original, start..start + BLOCK_BYTES).await;
    bytes.map_err(|_| io::ErrorKind::PermissionDenied.into())
}

fn packs_of(changes: &ChangeSet) -> BTreeSet<Blob> {
    let extents = changes.changes.iter().filter_map(|change| match &change.now.as_ref()?.content {
        Content::File { extents, .. } | Content::Patch { extents, .. } => Some(extents),
        _ => None,
    });
    extents.flatten().map(|extent| extent.pack).collect()
}
