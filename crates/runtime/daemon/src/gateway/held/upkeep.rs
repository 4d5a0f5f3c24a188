//! Keeps a site's copy of a stage whole, by fetching what it has lost from the other holders.
//!
//! A site that has lost all its disks no longer knows of the stage, so its leader asks the log.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, stream};
use gridspan_model::{
    JobId, Needs, Priority, Route, Site,
    export::Access,
    job::{Blob, ChunkLocation, Held, SiteFile},
};
use gridspan_protocol::{
    call::Read,
    chain::{ChainRequest, FinishedStage},
    client_api::ApiError,
    request::{Request, Response},
};
use gridspan_scheduler::gateway::SourceFault;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use super::until_gone;
use crate::{
    gateway::{Context, buffer, cache::kept, peers::gateway_of, relay},
    get::Answer,
    held::latest_receipts,
};

/// An output is fetched once two looks in a row have missed it, so a host that restarts costs nothing.
const LEAST_PAUSE: Duration = Duration::from_secs(10);
/// A look lists every output, so a large stage is looked at less often.
const PAUSE_EACH: Duration = Duration::from_micros(100);
/// The pause doubles up to this while nothing can be fetched or kept.
const LONGEST_PAUSE: Duration = Duration::from_secs(300);

/// Hides the round trips, and takes little of the room for jobs' chunks.
const OUTPUTS_AT_ONCE: usize = 4;

/// A stage, at one of the sites that hold it.
struct Holding {
    context: Arc<Context>,
    stage: FinishedStage,
}

/// Looks after each stage that the site should hold, while this gateway leads it.
pub async fn keep_stages_whole(context: Arc<Context>) {
    let me = context.fabric.peer();
    let mut tasks = BTreeMap::<JobId, AbortOnDropHandle<()>>::new();
    loop {
        sleep(LEAST_PAUSE).await;
        let leads = context.leader_of(me.site) == Some(me);
        tasks.retain(|_, task| leads && !task.is_finished());
        while leads
            && let Ok(Some(stage)) =
                next_stage(&context, Some(me.site), tasks.keys().copied().collect()).await
        {
            let job = stage.job;
            let holding = Holding { context: context.clone(), stage };
            let task = tokio::spawn(async move {
                tokio::select! {
                    () = holding.keep_whole(), if !holding.other_holders().is_empty() => {}
                    () = holding.until_removed() => {}
                }
            });
            tasks.insert(job, AbortOnDropHandle::new(task));
        }
    }
}

/// A stage that is not among the `known`. The error is why the log cannot be asked.
pub(super) async fn next_stage(
    context: &Context,
    holder: Option<Site>,
    known: BTreeSet<JobId>,
) -> Result<Option<FinishedStage>, String> {
    let request = Request::Chain(ChainRequest::NextStage { holder, known });
    match relay::ask(context, context.fabric.peer(), request).await {
        Response::Job(status) => {
            Ok(FinishedStage::of(status.job, &status.spec, status.outcome.as_ref()))
        }
        Response::NoSuchJob => Ok(None),
        Response::Unavailable { why, .. } => Err(why),
        _ => Err("the scheduler did not answer".into()),
    }
}

impl Holding {
    fn other_holders(&self) -> Vec<Site> {
        self.stage.holders().filter(|&site| site != self.context.fabric.peer().site).collect()
    }

    async fn until_removed(&self) {
        let dataset = kept::dataset(self.stage.user, &self.stage.keeping);
        while !kept::is_removed(&self.context, &dataset).await {
            sleep(LEAST_PAUSE).await;
        }
    }

    async fn keep_whole(&self) {
        let outputs = loop {
            match outputs_of(&self.context, &self.stage).await {
                Ok(outputs) => break outputs,
                Err(_) => sleep(LEAST_PAUSE).await,
            }
        };
        let least_pause = LEAST_PAUSE + PAUSE_EACH * outputs.len() as u32;
        let (mut pause, mut missed) = (least_pause, BTreeSet::new());
        loop {
            let next_look = Instant::now() + pause;
            let found =
                kept::digests(&self.context, self.stage.user, self.stage.keeping.dataset).await;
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

    /// Begins none after `next_look`, by when their host may be back. Says whether that went well.
    async fn restore(&self, lost: Vec<Blob>, next_look: Instant) -> bool {
        let (stage, count) = (&self.stage.keeping.job, lost.len());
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
                kept::put(&self.context, self.stage.user, &self.stage.keeping, output, &copy)
                    .await?;
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// With what the links have to spare. A stage's rules allow relaying.
    async fn fetch(&self, site: Site, output: Blob) -> Option<Arc<gridspan_blob::Blob>> {
        let (context, gateway) = (&self.context, gateway_of(&self.context, site)?);
        let path = self.stage.keeping.job.clone().into();
        let file = SiteFile { site, path, bytes: output.bytes, stamp: 0 };
        let held = Some(Held::Kept { dataset: self.stage.keeping.dataset, output });
        let read = Read {
            chunk: ChunkLocation { file, header_bytes: 0, range: 0..output.bytes },
            access: Access { held, ..Access::new(self.stage.user, &Needs::default()) }.into(),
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

/// Each that is not empty, once, in the same order at every site.
pub(super) async fn outputs_of(
    context: &Context,
    stage: &FinishedStage,
) -> Result<Vec<Blob>, ApiError> {
    let receipts = latest_receipts(&context.fabric, &stage.keeping, Some(stage.receipts)).await?;
    let all = receipts.into_iter().map(|receipt| receipt.output);
    let mut outputs = Vec::from_iter(all.filter(|output| output.bytes > 0));
    outputs.sort_unstable_by_key(|output| output.digest);
    outputs.dedup();
    Ok(outputs)
}
