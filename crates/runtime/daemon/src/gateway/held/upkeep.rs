//! Keeps a site's copy of a stage whole, by fetching what it has lost from the other holders.
//!
//! A site that has lost all its disks no longer knows of the stage, so the holders remind each other.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use gridspan_model::{
    Needs, Priority, Route, Site,
    export::Access,
    job::{Blob, ChunkLocation, Held, Keeping, SiteFile},
};
use gridspan_protocol::{
    cache::Dataset,
    call::{Call, Read},
};
use gridspan_scheduler::gateway::SourceFault;
use gridspan_transport::wire;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use super::until_gone;
use crate::{
    calls,
    gateway::{Context, buffer, cache::kept, peers::gateway_of},
    get::Answer,
    held::latest_receipts,
    transfer::{INTER_SITE_STALL, within},
};

/// An output is fetched once two looks in a row have missed it, so a host that restarts costs nothing.
const LEAST_PAUSE: Duration = Duration::from_secs(10);
/// A look lists every output, so a large stage is looked at less often.
const PAUSE_EACH: Duration = Duration::from_micros(100);
/// The pause doubles up to this while nothing can be fetched or kept.
const LONGEST_PAUSE: Duration = Duration::from_secs(300);

/// Hides the round trips, and takes little of the room for jobs' chunks.
const OUTPUTS_AT_ONCE: usize = 4;

/// The site looks after one stage for as long as this lasts.
pub struct Upkeep {
    pub dataset: Dataset,
    _task: AbortOnDropHandle<()>,
}

/// A stage, at one of the sites that hold it.
struct Holding {
    context: Arc<Context>,
    dataset: Dataset,
    keeping: Keeping,
}

impl Upkeep {
    pub fn begin(
        context: &Arc<Context>,
        dataset: Dataset,
        (keeping, receipts): (Keeping, Blob),
    ) -> Self {
        let holding = Holding { context: context.clone(), dataset: dataset.clone(), keeping };
        let task = tokio::spawn(async move {
            if !holding.other_holders().is_empty() {
                tokio::join!(holding.remind_others(), holding.keep_whole(receipts));
            }
        });
        Self { dataset, _task: AbortOnDropHandle::new(task) }
    }
}

impl Holding {
    fn other_holders(&self) -> Vec<Site> {
        let holders = self.keeping.stage.iter().flat_map(|stage| &stage.holders).copied();
        holders.filter(|&site| site != self.context.fabric.peer().site).collect()
    }

    async fn remind_others(&self) {
        let (fabric, call) = (&self.context.fabric, &Call::Remind(self.dataset.clone()));
        loop {
            let holders = self.other_holders().into_iter();
            let leaders = holders.filter_map(|site| gateway_of(&self.context, site));
            let reminders = leaders.map(|leader| {
                within(INTER_SITE_STALL, async move {
                    let calling = calls::call_member(fabric, leader, Priority::Interactive, call);
                    wire::read::<()>(&mut calling.await?).await
                })
            });
            join_all(Vec::from_iter(reminders)).await;
            sleep(LEAST_PAUSE).await;
        }
    }

    async fn keep_whole(&self, receipts: Blob) {
        let outputs = self.outputs(receipts).await;
        let least_pause = LEAST_PAUSE + PAUSE_EACH * outputs.len() as u32;
        let (mut pause, mut missed) = (least_pause, BTreeSet::new());
        loop {
            let next_look = Instant::now() + pause;
            let found = kept::digests(&self.context, self.dataset.user, self.keeping.dataset).await;
            let missing = || outputs.iter().copied().filter(|it| !found.contains(&it.digest));
            let lost = Vec::from_iter(missing().filter(|it| missed.contains(&it.digest)));
            missed = missing().map(|output| output.digest).collect();
            pause = match lost.is_empty() || self.restore(lost, next_look).await {
                true => least_pause,
                false => (2 * pause).min(LONGEST_PAUSE).max(least_pause),
            };
            sleep_until(next_look).await;
        }
    }

    /// Each that is not empty, once.
    async fn outputs(&self, receipts: Blob) -> Vec<Blob> {
        loop {
            let loading = latest_receipts(&self.context.fabric, &self.keeping, Some(receipts));
            if let Ok(receipts) = loading.await {
                let all = receipts.into_iter().map(|receipt| receipt.output);
                let mut outputs = Vec::from_iter(all.filter(|output| output.bytes > 0));
                outputs.sort_unstable_by_key(|output| output.digest);
                outputs.dedup();
                return outputs;
            }
            sleep(LEAST_PAUSE).await;
        }
    }

    /// Begins none after `next_look`, by when their host may be back. Says whether that went well.
    async fn restore(&self, lost: Vec<Blob>, next_look: Instant) -> bool {
        let (stage, count) = (&self.dataset.name, lost.len());
        let restoring = stream::iter(lost)
            .take_until(sleep_until(next_look))
            .map(|output| self.restore_one(output))
            .buffer_unordered(OUTPUTS_AT_ONCE)
            .try_fold(0, async |sum, is_restored| Ok(sum + u64::from(is_restored)));
        let restored = Box::pin(restoring).await;
        tracing::warn!(stage, count, ?restored, "the site has lost outputs of a stage");
        matches!(restored, Ok(1..))
    }

    /// False if no other holder gives it, and an error if this site cannot keep it.
    async fn restore_one(&self, output: Blob) -> Result<bool, SourceFault> {
        for site in self.other_holders() {
            if let Some(copy) = self.fetch(site, output).await {
                kept::put(&self.context, self.dataset.user, &self.keeping, output, &copy).await?;
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// With what the links have to spare. A stage's rules allow relaying.
    async fn fetch(&self, site: Site, output: Blob) -> Option<Arc<gridspan_blob::Blob>> {
        let (context, gateway) = (&self.context, gateway_of(&self.context, site)?);
        let path = self.keeping.job.clone().into();
        let file = SiteFile { site, path, bytes: output.bytes, stamp: 0 };
        let held = Some(Held::Kept { dataset: self.keeping.dataset, output });
        let read = Read {
            chunk: ChunkLocation { file, header_bytes: 0, range: 0..output.bytes },
            access: Access { held, ..Access::new(self.dataset.user, &Needs::default()) }.into(),
        };
        let fetching = async {
            let stream = context.fabric.open(gateway, Priority::Background, Route::Any);
            let mut answer = Answer::ask(stream, read.clone().into()).await?;
            buffer::receive(context, &read, &mut answer).await
        };
        tokio::select! {
            copy = fetching => copy.ok(),
            () = until_gone(context, gateway) => None,
        }
    }
}
