//! Keeps a site's copy of a stage whole, and on the gateways that stay. What they lack comes from the
//! site's other hosts, or from the other holders.
//!
//! A site that has lost all its disks no longer knows of the stage, so its leader asks the log.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::{Arc, Mutex},
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, stream};
use gridspan_daemon::get::{Answer, put::Source};
use gridspan_model::{
    JobId, Needs, Peer, Priority, Route, Site,
    export::Access,
    job::{Blob, ChunkLocation, Held, Keeping, SiteFile},
};
use gridspan_protocol::{
    call::Read,
    chain::{ChainRequest, ChainStep, NamedStage},
    client_api::ApiError,
    request::{Request, Response},
};
use gridspan_site::gateway::SourceFault;
use gridspan_store::held::{holders_of, latest_receipts};
use rand::seq::SliceRandom;
use tokio::{
    sync::Notify,
    time::{Instant, sleep, sleep_until, timeout_at},
};
use tokio_util::task::AbortOnDropHandle;

use super::{keeping_of, until_gone};
use crate::{
    Context, buffer,
    cache::{Census, kept},
    peers::gateway_of,
    relay,
};

/// While a gateway is away for less than this, nothing is copied in its place.
const LEAST_PAUSE: Duration = Duration::from_secs(10);
/// A look lists every output, so a large stage is looked at less often.
const PAUSE_EACH: Duration = Duration::from_micros(100);
/// The pause between fetches doubles up to this while the site cannot keep them.
const LONGEST_PAUSE: Duration = Duration::from_secs(300);

/// Hides the round trips, and takes little of the room for jobs' chunks.
const OUTPUTS_AT_ONCE: usize = 4;

/// So much of each stage is read between two looks, to find rot: about a terabyte a week.
const SCRUB_BYTES: u64 = 16 << 20;

/// What a gateway's upkeep of stages shares with those who ask about it.
#[derive(Default)]
pub struct Upkeep {
    hurried: Notify,
    obstacles: Mutex<BTreeMap<JobId, String>>,
}

impl Upkeep {
    /// Somebody waits for a copy, so the next look is now.
    pub(super) fn hurry(&self) {
        self.hurried.notify_waiters();
    }

    pub(super) fn obstacle(&self, stage: JobId) -> Option<String> {
        self.obstacles.lock().unwrap().get(&stage).cloned()
    }

    async fn rest_until(&self, next_look: Instant) {
        _ = timeout_at(next_look, self.hurried.notified()).await;
    }
}

/// A stage, at one of the sites that hold it.
pub(super) struct Holding<'a> {
    pub context: &'a Context,
    pub stage: &'a NamedStage,
}

/// Looks after each stage that the site should hold, while this gateway leads it.
pub async fn keep_stages_whole(context: Arc<Context>) {
    let me = context.fabric.peer();
    let mut tasks = BTreeMap::<JobId, AbortOnDropHandle<()>>::new();
    loop {
        context.upkeep.rest_until(Instant::now() + LEAST_PAUSE).await;
        let leads = context.leader_of(me.site) == Some(me);
        tasks.retain(|_, task| leads && !task.is_finished());
        context.upkeep.obstacles.lock().unwrap().retain(|job, _| tasks.contains_key(job));
        let mut known = BTreeSet::from_iter(tasks.keys().copied());
        while leads
            && let Ok(Some(stage)) = next_stage(&context, Some(me.site), known.clone()).await
        {
            let job = stage.job;
            known.insert(job);
            if !stage.is_made() || !holders_of(&context.fabric, &stage.keeping).contains(&me.site) {
                continue;
            }
            let context = context.clone();
            let task = tokio::spawn(async move {
                let holding = Holding { context: &context, stage: &stage };
                tokio::select! {
                    () = holding.keep_whole() => {}
                    () = holding.until_changed() => {}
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
) -> Result<Option<NamedStage>, String> {
    let request = Request::Chain(ChainRequest::NextStage { holder, known });
    match relay::ask(context, context.fabric.peer(), request).await {
        Response::Job(status) => {
            Ok(NamedStage::of(status.job, &status.spec, status.outcome.as_ref()))
        }
        Response::NoSuchJob => Ok(None),
        Response::Unavailable { why, .. } => Err(why),
        _ => Err("the scheduler did not answer".into()),
    }
}

impl Holding<'_> {
    fn other_holders(&self) -> Vec<Site> {
        holders_of(&self.context.fabric, &self.stage.keeping)
            .into_iter()
            .filter(|&site| site != self.context.fabric.peer().site)
            .collect()
    }

    /// Returns once the stage is removed or withdrawn, or the log has changed its holders.
    async fn until_changed(&self) {
        let NamedStage { user, keeping, .. } = self.stage;
        let is_same = |now: Keeping| {
            now.dataset == keeping.dataset
                && now.may_lie_at(self.context.fabric.peer().site)
                && now.stage == keeping.stage
        };
        while keeping_of(self.context, *user, &keeping.job)
            .await
            .map_or(true, |now| now.is_some_and(is_same))
        {
            sleep(LEAST_PAUSE).await;
        }
    }

    /// Whether the log has taken the step.
    async fn record(&self, step: ChainStep) -> bool {
        let request = Request::Chain(ChainRequest::Take(step));
        let answer = relay::ask(self.context, self.context.fabric.peer(), request).await;
        matches!(answer, Response::Confirmed)
    }

    async fn keep_whole(&self) {
        let outputs = loop {
            match outputs_of(self.context, self.stage).await {
                Ok(outputs) => break outputs,
                Err(_) => sleep(LEAST_PAUSE).await,
            }
        };
        let Self { context, stage } = *self;
        let site = context.fabric.peer().site;
        let mut may_be_on_nodes = stage.may_be_on_nodes_at(site);
        let least_pause = LEAST_PAUSE + PAUSE_EACH * outputs.len() as u32;
        let mut unread = outputs.iter().cycle().skip(rand::random_range(0..=outputs.len()));
        let mut next_read = Instant::now() + LEAST_PAUSE;
        let mut all_present_at = Instant::now();
        // The gateways that could keep no more, when that was, and how long to leave them alone.
        let mut refused: Option<(Vec<Peer>, Instant, Duration)> = None;
        loop {
            let now = Instant::now();
            let next_look = now + least_pause;
            let mut census = Census::take(context, stage.user, stage.keeping.dataset).await;
            let mut due = Vec::new();
            while next_read < now && due.len() < outputs.len() {
                let &output = unread.next().expect("it goes round");
                next_read += LEAST_PAUSE.mul_f64(output.bytes as f64 / SCRUB_BYTES as f64);
                due.push(output);
            }
            next_read = next_read.max(now);
            census.read(context, &due).await;
            census.drop_spares(context, &outputs).await;
            let holding = census.holding_of(context, &stage.keeping, &outputs);
            if holding.away.is_empty() {
                all_present_at = now;
            }
            refused.take_if(|(gateways, ..)| *gateways != holding.counted);
            let lacking = holding.safe.gaps(0..outputs.len() as u64).into_iter().flatten();
            let lacking = Vec::from_iter(
                lacking.map(|number| (outputs[number as usize], holding.found.contains(number))),
            );
            if may_be_on_nodes && lacking.is_empty() {
                may_be_on_nodes =
                    !self.record(ChainStep::LeaveNodes { job: stage.job, site }).await;
            }
            if holding.is_too_small && !stage.has_passed_over(site) {
                self.record(ChainStep::PassOver { job: stage.job, site }).await;
            }
            let may_be_restarting =
                !holding.away.is_empty() && now - all_present_at < 2 * LEAST_PAUSE;
            let is_resting = refused.as_ref().is_some_and(|(_, at, pause)| at.elapsed() < *pause);
            // A part would only fill its cache.
            let declines = holding.is_too_small && holding.found.is_empty();
            if !(lacking.is_empty() || may_be_restarting || is_resting || declines) {
                let outcome = self.restore(lacking, Instant::now() + least_pause).await;
                let mut obstacles = context.upkeep.obstacles.lock().unwrap();
                let pause = refused.take().map_or(least_pause, |(.., pause)| 2 * pause);
                obstacles.remove(&stage.job);
                if let Err(fault) = outcome {
                    obstacles.insert(stage.job, io::Error::from(fault).to_string());
                    refused = Some((holding.counted, now, pause.min(LONGEST_PAUSE)));
                }
            }
            context.upkeep.rest_until(next_look).await;
        }
    }

    /// Each output comes with whether another host of this site has it. Begins none after `until`, by
    /// when their gateway may be back. The error is why this site cannot keep them.
    pub(super) async fn restore(
        &self,
        mut lacking: Vec<(Blob, bool)>,
        until: Instant,
    ) -> Result<(), SourceFault> {
        // Those that nobody gives must not take all the time, look after look.
        lacking.shuffle(&mut rand::rng());
        let (stage, count) = (&self.stage.keeping.job, lacking.len());
        let restoring = stream::iter(lacking)
            .take_until(sleep_until(until))
            .map(|(output, is_here)| self.restore_one(output, is_here))
            .buffer_unordered(OUTPUTS_AT_ONCE)
            .try_fold(0, async |sum, is_restored| Ok(sum + u64::from(is_restored)));
        let restored = Box::pin(restoring).await;
        tracing::warn!(stage, count, ?restored, "the site's gateways lack outputs of a stage");
        restored.map(drop)
    }

    /// False if no holder gives it, and an error if this site cannot keep it.
    async fn restore_one(&self, output: Blob, is_here: bool) -> Result<bool, SourceFault> {
        let here = is_here.then_some(self.context.fabric.peer().site);
        for site in here.into_iter().chain(self.other_holders()) {
            if let Some(copy) = self.fetch(site, output).await {
                let copy = Source::Stored(copy);
                kept::put(self.context, self.stage.user, &self.stage.keeping, output, &copy)
                    .await?;
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// With what the links have to spare. A stage's rules allow relaying.
    async fn fetch(&self, site: Site, output: Blob) -> Option<Arc<gridspan_blob::Blob>> {
        let (context, gateway) = (self.context, gateway_of(self.context, site)?);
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
    stage: &NamedStage,
) -> Result<Vec<Blob>, ApiError> {
    let receipts = latest_receipts(&context.fabric, &stage.keeping, stage.receipts).await?;
    let all = receipts.into_iter().map(|receipt| receipt.output);
    let mut outputs = Vec::from_iter(all.filter(|output| output.bytes > 0));
    outputs.sort_unstable_by_key(|output| output.digest);
    outputs.dedup();
    Ok(outputs)
}
