//! Counts a stage's copies: at this site, and by asking all its holders.

use std::{collections::BTreeSet, io};

use futures::future::join_all;
use gridspan_model::{ChunkSet, Peer, Priority, Site};
use gridspan_protocol::{
    call::Call,
    chain::FinishedStage,
    client_api::ApiError,
    request::{Request, Response},
    stage_copies::{Holder, Holding, Scrutiny, StageCopies},
};
use gridspan_transport::heartbeat;

use super::upkeep::{next_stage, outputs_of};
use crate::{
    calls,
    gateway::{Context, cache::Census, peers::gateway_of, relay},
    held::{is_dismissed, is_lost},
};

/// Answers [`Call::Holding`].
pub async fn holding(
    context: &Context,
    stage: &FinishedStage,
    scrutiny: Scrutiny,
) -> Result<Holding, ApiError> {
    let outputs = outputs_of(context, stage).await?;
    let mut census = Census::take(context, stage.user, stage.keeping.dataset).await;
    if scrutiny == Scrutiny::Read {
        census.read(context, &outputs).await;
    }
    let holding = census.holding(context, &outputs);
    if holding.safe.count() < outputs.len() as u64 {
        context.upkeep.hurry();
    }
    Ok(Holding { obstacle: context.upkeep.obstacle(stage.job), ..holding })
}

/// Answers [`Call::CountStages`].
pub async fn count_stages(
    context: &Context,
    holder: Option<Site>,
    scrutiny: Scrutiny,
) -> Result<Vec<StageCopies>, ApiError> {
    let mut known = BTreeSet::new();
    let mut counts = Vec::new();
    while let Some(stage) =
        next_stage(context, holder, known.clone()).await.map_err(ApiError::Unavailable)?
    {
        known.insert(stage.job);
        counts.push(count(context, &stage, scrutiny).await?);
    }
    Ok(counts)
}

/// For the stage's owner.
pub async fn count_stage(
    context: &Context,
    user: Peer,
    id: String,
) -> Result<StageCopies, ApiError> {
    let stage = match relay::ask(context, user, Request::Status(id.clone())).await {
        Response::Job(status) => {
            FinishedStage::of(status.job, &status.spec, status.outcome.as_ref())
        }
        Response::NoSuchJob => None,
        _ => return Err(ApiError::Unavailable("the scheduler did not answer".into())),
    };
    let stage = stage.ok_or_else(|| ApiError::Invalid(format!("{id} is no finished stage")))?;
    count(context, &stage, Scrutiny::Listed).await
}

async fn count(
    context: &Context,
    stage: &FinishedStage,
    scrutiny: Scrutiny,
) -> Result<StageCopies, ApiError> {
    let outputs = outputs_of(context, stage).await?;
    let call = Call::Holding(Box::new(stage.clone()), scrutiny);
    let answers =
        join_all(Vec::from_iter(stage.holders().map(|site| ask(context, site, &call)))).await;
    let holdings = answers.iter().filter_map(Holder::holding);
    let found = ChunkSet::from_iter(holdings.flat_map(|holding| holding.found.ranges()));
    let is_lost = match found.gaps(0..outputs.len() as u64).first() {
        Some(gap) => {
            is_lost(&context.fabric, stage.user, &stage.keeping, outputs[gap.start as usize]).await
        }
        None => false,
    };
    Ok(StageCopies {
        user: stage.user,
        id: stage.keeping.job.clone(),
        outputs: outputs.len() as u64,
        holders: stage.holders().zip(answers).collect(),
        is_lost,
    })
}

async fn ask(context: &Context, site: Site, call: &Call) -> Holder {
    if is_dismissed(&context.fabric, site) {
        return Holder::Dismissed;
    }
    let asking = async {
        let gateway = gateway_of(context, site).ok_or(io::ErrorKind::HostUnreachable)?;
        let mut stream =
            calls::call_member(&context.fabric, gateway, Priority::Interactive, call).await?;
        heartbeat::listen_in_bulk::<Result<Holding, ApiError>>(&mut stream).await
    };
    let Ok(Ok(mut holding)) = asking.await else { return Holder::Silent };
    // The site has yet to hear of a dismissal.
    let known = context.fabric.credentials().membership();
    if known.is_some_and(|known| holding.counted.iter().any(|&peer| known.is_leaving(peer))) {
        holding.safe = ChunkSet::default();
    }
    Holder::Answered(holding)
}
