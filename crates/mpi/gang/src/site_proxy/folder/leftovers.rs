//! Saves what one site's ranks wrote, for a cancelled job that cannot be saved as a whole. It needs
//! no other site and none of the user's files, so it can be done whenever the site is in reach.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use gridspan_folder::{Span, Store};
use gridspan_model::{
    NodeId, codec,
    folder::{Content, SavedChanges},
};
use gridspan_protocol::gang::Leftovers;
use tokio::time::timeout;

use super::{blocks, saving};
use crate::{
    folder_protocol::BLOCK_BYTES,
    site_proxy::{SiteProxy, event::Event},
};

/// A node that gives no block in this time is taken to be gone, so that it does not cost the others' files.
const ANSWER_TIME: Duration = Duration::from_secs(20);

/// The site's ranks have ended. What `checkpoint` holds of their bytes is not saved again.
pub async fn list(proxy: Arc<SiteProxy>, checkpoint: u64) {
    let listed = draft(&proxy, checkpoint).await;
    proxy.note(Event::Leftovers(listed.map_or_else(lost, Leftovers::Drafted)));
}

pub async fn store(proxy: Arc<SiteProxy>, listed: SavedChanges) {
    let stored = saving::store_blobs(&proxy, &listed).await;
    proxy.note(Event::Leftovers(stored.map_or_else(lost, |()| Leftovers::Saved(listed))));
}

fn lost(error: io::Error) -> Leftovers {
    Leftovers::Lost(error.to_string())
}

async fn draft(proxy: &SiteProxy, checkpoint: u64) -> io::Result<SavedChanges> {
    let folder = proxy.shared_folder()?;
    // The mirror has all that the ranks wrote once it has this last ticket.
    let mut applied = folder.applied.subscribe();
    folder.end();
    let last = folder.known.borrow().get(folder.site);
    if folder.is_restored.initialized() {
        let _ = applied.wait_for(|applied| applied.get(folder.site) >= last).await;
    }
    let mut tree = folder.state().mirror.head().clone();
    tree.drop_own_folders();
    let mut packed = folder.saving.packed_in(checkpoint);
    let mut by_node = BTreeMap::<NodeId, Vec<Span>>::new();
    for span in tree.written() {
        if let Store::Piece(piece) = span.0
            && let Some(&node) = proxy.node_of.get(&piece.rank)
        {
            by_node.entry(node).or_default().extend(packed.lacking(&span));
        }
    }
    let readable = join_all(by_node.into_values().map(|spans| if_readable(proxy, spans))).await;
    // Packed apart, since a new pack may be equal to one of the checkpoint's.
    let mut new = Default::default();
    saving::pack(proxy, readable.concat(), &mut new).await?;
    let new_packs = new.packs();
    packed.extend(new);
    tree.relocate(&packed);
    let files = tree.site_files(&new_packs);
    let mut packs = BTreeSet::new();
    for (_, entry) in files.whole.iter().chain(&files.partial) {
        if let Content::File { extents, .. } = &entry.content {
            packs.extend(extents.iter().map(|extent| extent.pack));
        }
    }
    let manifest = Some(folder.saving.keep_manifest(codec::encode(&files))?);
    Ok(SavedChanges { manifest, tree: None, packs })
}

/// One node's spans, or none if it is gone.
async fn if_readable(proxy: &SiteProxy, spans: Vec<Span>) -> Vec<Span> {
    let Some((store, range)) = spans.first() else { return spans };
    match timeout(ANSWER_TIME, blocks::get(proxy, *store, range.start / BLOCK_BYTES)).await {
        Ok(Ok(_)) => spans,
        _ => Vec::new(),
    }
}
