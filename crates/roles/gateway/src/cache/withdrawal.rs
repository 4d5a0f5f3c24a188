//! Clears what the site has cached from an export that is withdrawn, or that may no longer be kept.
//!
//! Each site polls for this. So one that was down or cut off at the time finds out on its return.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use gridspan_protocol::{
    cache::Filter,
    exports::{FolderRules, Presence},
};
use tokio::time::sleep;

use super::{Context, usage};
use crate::export_rules;

/// No job can use a withdrawn copy meanwhile, since every use is checked with its export.
const INTERVAL: Duration = Duration::from_secs(15);

pub async fn follow_withdrawals(context: Arc<Context>) {
    let me = context.fabric.peer();
    loop {
        sleep(INTERVAL).await;
        if context.leader_of(me.site) != Some(me) {
            continue;
        }
        let disks = usage::here(&context, None).await.disks;
        let all =
            Vec::from_iter(BTreeSet::from_iter(disks.into_iter().flat_map(|disk| disk.exports)));
        for exports in all.chunk_by(|one, other| one.site == other.site).collect::<Vec<_>>() {
            let folders = Vec::from_iter(exports.iter().map(|export| export.folder.clone().into()));
            let answers = export_rules::ask(&context, exports[0].site, &folders).await;
            let is_withdrawn = |answer: &FolderRules| {
                answer.presence == Presence::Withdrawn
                    || answer.sources.iter().any(|source| !source.rules().lets_keep_at(me.site))
            };
            let answers = exports.iter().cloned().zip(answers.unwrap_or_default());
            let withdrawn = answers.filter(|(_, answer)| is_withdrawn(answer));
            let withdrawn = Vec::from_iter(withdrawn.map(|(export, _)| export));
            for some in withdrawn.chunks(export_rules::FOLDERS_A_CALL) {
                tracing::info!(export = ?some[0], "clearing the cache of an export that may not be kept");
                usage::here(&context, Some(Filter::Folders(some.iter().cloned().collect()))).await;
            }
        }
    }
}
