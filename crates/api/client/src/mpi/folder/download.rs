//! Brings a job's changed files into drafts beside the user's folder, which stays as it is.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    io::{self, Write},
    os::unix::fs::FileExt,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use gridspan_model::{
    codec,
    folder::{ChangeSet, Content, Entry, Extent, Kind, SavedChanges},
    job::Blob,
};
use gridspan_protocol::client_api::ApiRequest;

use super::Target;
use crate::{Client, Error, gateways::Connection};

/// Each pack's extents by their place in it, with the number of the change that each belongs to.
type Packs = BTreeMap<Blob, Vec<(Extent, usize)>>;

/// Releases 0.3 and 0.4 saved only the folder of a checkpoint that rests on the user's files. It
/// does not say what the job made of which, so every file that it has replaced or removed is kept.
fn changes_of_old_checkpoint(tree: gridspan_folder::Tree) -> ChangeSet {
    let (mut changes, _) = tree.change_set();
    for change in &mut changes.changes {
        let content = change.now.as_ref().map(|entry| &entry.content);
        if !matches!(content, Some(Content::Patch { .. } | Content::Unchanged)) {
            change.was.take_if(|was| was.kind == Kind::File);
        }
    }
    changes
}

impl Client {
    /// `None` if the job has ended without saving its changes.
    pub(in crate::mpi) async fn change_set(&self, id: &str) -> Result<Option<ChangeSet>, Error> {
        let attempt = async || {
            let (mut connection, saved) = self.ask_for_changes(id, None).await?;
            let (Some(list), mut bytes) = (saved.list(), Vec::new()) else { return Ok(None) };
            let take = |_, step: &[u8]| bytes.write_all(step).map_err(Error::unwritable);
            connection.receive_blob(list, "their list", take).await?;
            let unreadable = |error| Error::Invalid(format!("their list cannot be read: {error}"));
            let changes = match saved.manifest {
                Some(_) => codec::decode(&bytes),
                None => codec::decode(&bytes).map(changes_of_old_checkpoint),
            };
            changes.map(Some).map_err(unreadable)
        };
        self.retry_from_start(attempt).await
    }

    /// Leaves a whole, checked draft for each file whose change's number is `wanted`, or none at all.
    pub(super) async fn download_drafts(
        &self,
        id: &str,
        changes: &ChangeSet,
        wanted: &BTreeSet<usize>,
        target: &Target,
    ) -> Result<(), Error> {
        let downloading = async {
            let packs = create_drafts(changes, wanted, target).map_err(Error::unwritable)?;
            let done = AtomicUsize::new(0);
            let attempt = || self.download_rest(id, &packs, target, &done);
            self.retry_while_changing(attempt, || done.load(Relaxed)).await
        };
        downloading.await.inspect_err(|_| target.remove_drafts())
    }

    async fn download_rest(
        &self,
        id: &str,
        packs: &Packs,
        target: &Target,
        done: &AtomicUsize,
    ) -> Result<(), Error> {
        let rest = packs.iter().skip(done.load(Relaxed));
        let wanted = Vec::from_iter(rest.clone().map(|(&pack, _)| pack));
        if wanted.is_empty() {
            return Ok(());
        }
        let mut connection = self.ask_for_changes(id, Some(wanted)).await?.0;
        for (&pack, extents) in rest {
            let (mut coming, mut open) = (extents.iter().peekable(), Vec::new());
            let mut write = |offset: u64, step: &[u8]| {
                let end = offset + step.len() as u64;
                open.extend(std::iter::from_fn(|| coming.next_if(|it| it.0.pack_offset < end)));
                for (extent, change) in &open {
                    let from = extent.pack_offset.max(offset);
                    let to = (extent.pack_offset + extent.bytes).min(end);
                    let bytes = &step[(from - offset) as usize..(to - offset) as usize];
                    let draft = File::options().write(true).open(target.draft(*change))?;
                    draft.write_all_at(bytes, extent.offset + from - extent.pack_offset)?;
                }
                open.retain(|(it, _)| it.pack_offset + it.bytes > end);
                Ok(())
            };
            let take = |offset, step: &[u8]| write(offset, step).map_err(Error::unwritable);
            connection.receive_blob(pack, "a file", take).await?;
            done.fetch_add(1, Relaxed);
        }
        Ok(())
    }

    pub(super) async fn ask_for_changes(
        &self,
        id: &str,
        packs: Option<Vec<Blob>>,
    ) -> Result<(Connection, SavedChanges), Error> {
        let mut connection =
            self.gateways.open(&ApiRequest::Changes { job: id.into(), packs }).await?;
        let saved = connection.answer().await?;
        self.require_same_job(id).await?;
        Ok((connection, saved))
    }
}

fn create_drafts(
    changes: &ChangeSet,
    wanted: &BTreeSet<usize>,
    target: &Target,
) -> io::Result<Packs> {
    let mut packs = Packs::new();
    target.make_shelf()?;
    for (number, change) in wanted.iter().map(|&it| (it, &changes.changes[it])) {
        let Some(Entry {
            content: Content::File { bytes, extents } | Content::Patch { bytes, extents, .. },
            ..
        }) = &change.now
        else {
            continue;
        };
        File::create_new(target.draft(number))?.set_len(*bytes)?;
        for &extent in extents {
            let fits =
                |start: u64, end| start.checked_add(extent.bytes).is_some_and(|it| it <= end);
            if !fits(extent.offset, *bytes) || !fits(extent.pack_offset, extent.pack.bytes) {
                return Err(io::Error::other(format!(
                    "{:?} is not described properly",
                    change.path
                )));
            }
            packs.entry(extent.pack).or_default().push((extent, number));
        }
    }
    packs.values_mut().for_each(|extents| extents.sort_by_key(|(it, _)| it.pack_offset));
    Ok(packs)
}
