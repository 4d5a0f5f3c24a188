//! Finds a holder for each of a job's held files, and has lost ones computed again.
//!
//! A job reads only the digests with which it was described. If an output is computed again and has
//! its old digest, the job reads it at its new site. If it has another, the job starts again.

use std::{
    collections::{BTreeSet, HashMap},
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use gridspan_inputs::reading::out_of_reach;
use gridspan_model::{
    ChunkSet, JobId, Peer, Role, Site,
    export::Access,
    job::{Earlier, Held, Malformed, Survey},
};
use gridspan_protocol::{
    call::Read,
    chain::{ChainRequest, ChainStep},
    client_api::ApiError,
    request::{Request, Response},
    stage_copies::loss_of,
};
use gridspan_site::gateway::SourceFault;
use gridspan_store::held::{HeldFile, LOST_AFTER, Place, files_of, holders_of, whole_at};
use gridspan_transport::Fabric;
use tokio::sync::OnceCell;

use super::{fault_of, present_keeping, require_released, until_gone};
use crate::{Context, job::GatewayJob, peers::gateway_of, relay};

/// A running job is held to its exports' rules this often. Each time, its reads wait for two round trips.
const RELEASE_LASTS: Duration = Duration::from_secs(5);

/// One job's held inputs, as a gateway reads them. It is empty for any other input.
#[derive(Default)]
pub struct HeldInputs {
    sources: Vec<Source>,
    /// When each site last failed to give a file.
    failures: Mutex<HashMap<Site, Instant>>,
    /// Since when each file has been asked for in vain.
    missed: Mutex<HashMap<Place, Instant>>,
}

/// What one earlier job has made.
struct Source {
    earlier: Earlier,
    files: OnceCell<Vec<HeldFile>>,
    /// Its number and its files when it was last computed again.
    again: Mutex<Option<(JobId, Vec<HeldFile>)>>,
    /// Hundreds of fetches fail together, and one of them asks the log.
    recovering: tokio::sync::Mutex<()>,
    /// When the job was last let read it.
    released_at: tokio::sync::Mutex<Option<Instant>>,
    /// A stage's holders at that time. The job's description may not have them all.
    later_holders: Mutex<BTreeSet<Site>>,
}

/// The chunks of a held input that this site has, besides those that its survey places here.
pub fn chunks_at_home(fabric: &Fabric, survey: &Survey) -> ChunkSet {
    let is_here = |earlier| whole_at(fabric, earlier).contains(&fabric.peer().site);
    match !survey.earlier.is_empty() && survey.earlier.iter().all(is_here) {
        true => (0..survey.chunks()).into(),
        false => ChunkSet::default(),
    }
}

impl HeldInputs {
    pub fn new(all: &[Earlier]) -> Self {
        let source = |earlier: &Earlier| Source {
            earlier: earlier.clone(),
            files: OnceCell::new(),
            again: Mutex::default(),
            recovering: tokio::sync::Mutex::default(),
            released_at: tokio::sync::Mutex::default(),
            later_holders: Mutex::default(),
        };
        Self { sources: all.iter().map(source).collect(), ..Self::default() }
    }

    /// Names the held file that a listed chunk is in, and the site to ask for it now.
    pub async fn direct(&self, fabric: &Fabric, mut read: Read) -> Result<Read, SourceFault> {
        if self.sources.is_empty() {
            return Ok(read);
        }
        let malformed = || SourceFault::Fatal(Malformed.to_string());
        let place = Place::of_stamp(read.file.stamp);
        let source = self.sources.get(place.earlier).ok_or_else(malformed)?;
        let files = source.files.get_or_try_init(|| files_of(fabric, &source.earlier)).await;
        let file = files.map_err(fault_of)?.get(place.file);
        let file = file.filter(|file| file.bytes() == read.file.bytes).ok_or_else(malformed)?;
        let sites = match source.earlier.is_intermediate() {
            true => source.new_sites_of(place.file).unwrap_or_else(|| file.sites.clone()),
            false => Vec::from_iter(
                &whole_at(fabric, &source.earlier) | &source.later_holders.lock().unwrap(),
            ),
        }
        .into_iter();
        read.chunk.file.site = self.best_of(fabric, sites, read.file.site).ok_or_else(malformed)?;
        read.access =
            Arc::new(Access { held: Some(file.held.clone()), ..Access::clone(&read.access) });
        Ok(read)
    }

    /// Among those in reach that have not lately failed: this site, or else the `planned` one, whose
    /// links the plan has counted on, or else the nearest.
    fn best_of(
        &self,
        fabric: &Fabric,
        sites: impl Iterator<Item = Site>,
        planned: Site,
    ) -> Option<Site> {
        let here = fabric.peer().site;
        let network = fabric.network();
        let failures = self.failures.lock().unwrap();
        sites.min_by_key(|&site| {
            let is_gateway = |peer: &Peer| peer.site == site && peer.role == Role::Gateway;
            let is_in_reach = site == here || network.reachable.iter().any(is_gateway);
            let failed_at = failures.get(&site).filter(|at| at.elapsed() < LOST_AFTER);
            let round_trip = network.link(site, here).map_or(Duration::MAX, |link| link.round_trip);
            (!is_in_reach, failed_at, site != here, site != planned, round_trip)
        })
    }

    pub fn note_failure(&self, site: Site) {
        self.failures.lock().unwrap().insert(site, Instant::now());
    }

    /// Runs `fetch` on a gateway of the site that `read` names, for as long as that is in reach.
    pub async fn fetch<F: Future<Output = Result<(), SourceFault>>>(
        &self,
        context: &Context,
        job: &GatewayJob,
        read: &Read,
        planned: Peer,
        fetch: impl FnOnce(Peer) -> F,
    ) -> Result<(), SourceFault> {
        let place = Place::of_stamp(read.file.stamp);
        self.sources[place.earlier].require_released(context, &read.access).await?;
        let me = context.fabric.peer();
        let site = read.file.site;
        let from = [me, planned].into_iter().find(|gateway| gateway.site == site);
        let gone = || Err(out_of_reach(&read.file, "its site is out of reach"));
        let outcome = match from.or_else(|| gateway_of(context, site)) {
            None => gone(),
            Some(from) => tokio::select! {
                outcome = fetch(from) => outcome,
                () = until_gone(context, from) => gone(),
            },
        };
        let Err(SourceFault::OutOfReach(why)) = outcome else {
            self.missed.lock().unwrap().remove(&place);
            return outcome;
        };
        self.note_failure(site);
        let since = *self.missed.lock().unwrap().entry(place).or_insert_with(Instant::now);
        let Source { earlier, recovering, .. } = &self.sources[place.earlier];
        let is_lost = earlier.keeping().is_some() && since.elapsed() >= LOST_AFTER;
        if is_lost && let Ok(_alone) = recovering.try_lock() {
            self.recover(context, job, place, site).await?;
            let user = job.owner.user();
            if let Some(Held::Kept { output, .. }) = read.access.held
                && !earlier.is_intermediate()
                && let Ok(Some(keeping)) = Box::pin(present_keeping(context, user, earlier)).await
                && gridspan_store::held::is_lost(&context.fabric, user, &keeping, output).await
            {
                return Err(SourceFault::Fatal(loss_of(&keeping.job)));
            }
        }
        if !is_lost || !earlier.is_intermediate() {
            return Err(SourceFault::OutOfReach(format!("{earlier}: {why}")));
        }
        Err(SourceFault::OutOfReach(format!(
            "{earlier}: it is computed again, since {site} has lost outputs"
        )))
    }

    /// Takes the next step towards a file that is lost. The fetch is tried again in any case.
    async fn recover(
        &self,
        context: &Context,
        job: &GatewayJob,
        place: Place,
        site: Site,
    ) -> Result<(), SourceFault> {
        let source = &self.sources[place.earlier];
        let earlier = &source.earlier;
        let now = match relay::ask(context, job.owner, Request::Status(earlier.job.clone())).await {
            Response::Job(status) => {
                earlier.look_at(status.job, &status.spec, status.outcome.as_ref())
            }
            Response::NoSuchJob => Err(earlier.removed()),
            _ => Ok(None),
        };
        let lost = |why| {
            SourceFault::Fatal(format!("an output is lost, and cannot be computed again: {why}"))
        };
        let Some(made) = now.map_err(lost)?.filter(|_| earlier.is_intermediate()) else {
            return Ok(());
        };
        let number = made.number;
        let again = source.again.lock().unwrap().as_ref().map(|&(number, _)| number);
        let step = if again.or(earlier.made.as_ref().map(|first| first.number)) == Some(number) {
            ChainStep::Repair { lost: number, site, reader: Some(job.id) }
        } else {
            let renewed = Earlier { made: Some(made), ..earlier.clone() };
            let files = files_of(&context.fabric, &renewed).await.map_err(fault_of)?;
            let first = source.files.get().into_iter().flatten();
            if files.iter().map(|file| &file.held).eq(first.map(|file| &file.held)) {
                *source.again.lock().unwrap() = Some((number, files));
                self.missed.lock().unwrap().retain(|missed, _| missed.earlier != place.earlier);
                return Ok(());
            }
            ChainStep::StartAgain(job.id)
        };
        tracing::info!(job = %job.id, ?step, "a kept output is lost");
        relay::ask(context, context.fabric.peer(), Request::Chain(ChainRequest::Take(step))).await;
        Ok(())
    }
}

impl Source {
    /// While the log is out of reach, the job goes on by the rules that it was last held to.
    async fn require_released(
        &self,
        context: &Context,
        reader: &Access,
    ) -> Result<(), SourceFault> {
        let mut released_at = self.released_at.lock().await;
        if released_at.is_none_or(|at| at.elapsed() >= RELEASE_LASTS) {
            match Box::pin(require_released(context, &self.earlier, reader)).await {
                Ok(Some(keeping)) => {
                    *self.later_holders.lock().unwrap() = holders_of(&context.fabric, &keeping)
                }
                Ok(None) | Err(ApiError::Unavailable(_)) => {}
                Err(refusal) => return Err(fault_of(refusal)),
            }
            *released_at = Some(Instant::now());
        }
        Ok(())
    }

    fn new_sites_of(&self, file: usize) -> Option<Vec<Site>> {
        let again = self.again.lock().unwrap();
        Some(again.as_ref()?.1.get(file)?.sites.clone())
    }
}
