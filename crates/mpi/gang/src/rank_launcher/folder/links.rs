//! Says where the folder's links lead, and tells the trace of the paths that leave by them. Linux
//! may therefore not keep what a link says.

use std::collections::HashMap;

use fuser::Errno;
use futures::future::join_all;
use gridspan_executor::sandbox::PathUse;
use gridspan_folder::InodeId;
use gridspan_model::folder::{Kind, RawPath};

use super::{Folder, Outcome, Resolved};
use crate::{lock, tasks::blocking};

/// Bounds the memory. One that is forgotten costs a question to the site proxy.
const MOST_KNOWN: usize = 1 << 16;

/// What a node knows of the folder's links.
#[derive(Default)]
pub struct Links {
    targets: std::sync::Mutex<HashMap<InodeId, RawPath>>,
    /// Held while paths are being noted, so that none is followed before that.
    noting: tokio::sync::Mutex<()>,
}

impl Folder {
    pub(super) async fn read_link(&self, link: InodeId) -> Outcome<RawPath> {
        let target = self.target_of(link).await?;
        if target.is_absolute() || target.iter().any(|part| part == "..") {
            self.note_detours().await;
        }
        Ok(target)
    }

    async fn target_of(&self, link: InodeId) -> Outcome<RawPath> {
        if let Some(known) = lock(&self.links.targets).get(&link) {
            return Ok(known.clone());
        }
        let Kind::Link(target) = self.attributes(link).await?.kind else {
            return Err(Errno::EINVAL);
        };
        let mut targets = lock(&self.links.targets);
        if targets.len() >= MOST_KNOWN {
            targets.clear();
        }
        targets.insert(link, target.clone());
        Ok(target)
    }

    async fn note_detours(&self) {
        let trace =
            self.launcher.upgrade().and_then(|launcher| launcher.reads.get()?.trace.clone());
        let Some(trace) = trace else { return };
        let _noting = self.links.noting.lock().await;
        let follow = |used: PathUse| {
            let trace = trace.clone();
            async move {
                if let Resolved::Elsewhere(end) = self.resolve(used.followed()).await {
                    blocking(move || trace.note_detour(used, &end)).await;
                }
            }
        };
        join_all(trace.take_detours().into_iter().map(follow)).await;
    }
}
