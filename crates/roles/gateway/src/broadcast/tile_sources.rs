//! The leader tells each host whom to ask for a job's tiles.

use std::time::Duration;

use gridspan_fetch::trees::{STRIPES, Trees};
use gridspan_model::{HostId, JobId};
use gridspan_protocol::tiles::TileSources;
use tokio::{
    sync::{Mutex, oneshot},
    time::Instant,
};

use super::Context;
use crate::notification::Notification;

/// Planting the trees sorts all the site's hosts, which is too much for each of their questions.
const USED_FOR: Duration = Duration::from_millis(250);

/// One job's trees, and when they were made.
#[derive(Default)]
pub struct LatestTrees(Mutex<(Trees, Option<Instant>)>);

/// Answers [`Call::TileSources`](gridspan_protocol::call::Call::TileSources). `None` unless this gateway
/// leads the job.
pub async fn tile_sources(context: &Context, job: JobId, host: HostId) -> Option<TileSources> {
    let job = context.job(job)?;
    let (trees, made_at) = &mut *job.trees.0.lock().await;
    if made_at.is_none_or(|when| when.elapsed() >= USED_FOR) || trees.keeper(host).is_none() {
        let (asker, keepers) = oneshot::channel();
        context.notifications.send(Notification::Keepers(job.id, asker)).await.ok()?;
        *trees = Trees::new(&keepers.await.ok()?);
        *made_at = Some(Instant::now());
    }
    let me = context.fabric.peer();
    let gateways = match context.fabric.network().rails.get(&me.site) {
        Some(rails) => (0..rails.count()).filter_map(|rail| rails.gateway(rail)).collect(),
        None => vec![me],
    };
    let ancestors = (0..STRIPES).map(|stripe| trees.ancestors(host, stripe)).collect();
    Some(TileSources { keeper: trees.keeper(host), ancestors, gateways })
}
