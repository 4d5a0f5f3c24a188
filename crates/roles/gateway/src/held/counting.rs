//! Counts a stage's copies: at this site, and by asking all its holders.

use std::{collections::BTreeSet, io, time::Duration};

use futures::future::join_all;
use gridspan_daemon::calls;
use gridspan_model::{ChunkSet, Peer, Role, Site, job::Stage};
use gridspan_protocol::{
    call::Call,
    chain::NamedStage,
    client_api::ApiError,
    request::{Request, Response},
    stage_copies::{Holder, Holding, Scrutiny, StageCopies},
};
use gridspan_store::held::{holders_of, is_dismissed, is_lost};
use tokio::time::Instant;

use super::upkeep::{self, next_stage, outputs_of};
use crate::{Context, cache::Census, peers::gateway_of, relay};

/// The dismissal hears how far that has come at least so often.
const HANDING_OVER: Duration = Duration::from_secs(10);

/// Answers [`Call::Holding`].
pub async fn holding(
    context: &Context,
    stage: &NamedStage,
    scrutiny: Scrutiny,
) -> Result<Holding, ApiError> {
    if !stage.is_made() {
        return hand_over(context, stage, scrutiny).await;
    }
    let outputs = outputs_of(context, stage).await?;
    let mut census = Census::take(context, stage.user, stage.keeping.dataset).await;
    if scrutiny == Scrutiny::Read {
        census.read(context, &outputs).await;
    }
    let holding = census.holding_of(context, &stage.keeping, &outputs);
    if holding.safe.count() < outputs.len() as u64 {
        context.upkeep.hurry();
    }
    let obstacle = holding.obstacle.clone().or(census.doubt(context, &outputs).await);
    Ok(Holding {
        obstacle: obstacle.or_else(|| context.upkeep.obstacle(stage.job)),
        // Until the log has it, the count lacks the next reserve, for which a wait is not in vain.
        is_too_small: holding.is_too_small && stage.has_passed_over(context.fabric.peer().site),
        ..holding
    })
}

/// Nobody looks after a stage that is not made yet, so a dismissal's count also has the gateways that
/// stay copy what they lack. The next count sees that.
async fn hand_over(
    context: &Context,
    stage: &NamedStage,
    scrutiny: Scrutiny,
) -> Result<Holding, ApiError> {
    let taken = Census::take_with_outputs(context, stage.user, stage.keeping.dataset).await;
    let (mut census, outputs) = taken.map_err(|error| {
        ApiError::Unavailable(format!("a gateway's cache does not answer: {error}"))
    })?;
    if scrutiny == Scrutiny::Read {
        census.read(context, &outputs).await;
    }
    let all = 0..outputs.len() as u64;
    let holding = Holding { found: all.clone().into(), ..census.holding(context, &outputs) };
    let lacking = holding.safe.gaps(all).into_iter().flatten();
    let lacking = Vec::from_iter(lacking.map(|number| (outputs[number as usize], true)));
    if lacking.is_empty() || holding.counted.is_empty() {
        return Ok(holding);
    }
    let until = Instant::now() + HANDING_OVER;
    let fault = upkeep::Holding { context, stage }.restore(lacking, until).await.err();
    Ok(Holding { obstacle: fault.map(|fault| io::Error::from(fault).to_string()), ..holding })
}

/// Answers [`Call::CountStages`].
pub async fn count_stages(
    context: &Context,
    caller: Peer,
    holder: Option<Site>,
    scrutiny: Scrutiny,
) -> Result<Vec<StageCopies>, ApiError> {
    let mut known = BTreeSet::new();
    let mut counts = Vec::new();
    while let Some(stage) =
        next_stage(context, holder, known.clone()).await.map_err(ApiError::Unavailable)?
    {
        known.insert(stage.job);
        let is_held_at = |site| holders_of(&context.fabric, &stage.keeping).contains(&site);
        if !holder.map_or(stage.is_made(), is_held_at) {
            continue;
        }
        let copies = count(context, &stage, scrutiny).await.map_err(|error| match error {
            ApiError::Unavailable(why) if !matches!(caller.role, Role::User | Role::Node) => {
                ApiError::Unavailable(format!("{} of {}: {why}", stage.keeping.job, stage.user))
            }
            other => other,
        })?;
        match caller.role {
            Role::User if caller.user() == stage.user => counts.push(copies),
            Role::User | Role::Node if copies.is_settled() => {}
            Role::User | Role::Node => {
                counts.push(StageCopies { user: None, id: String::new(), ..copies })
            }
            _ => counts.push(copies),
        }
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
        // Without its receipts nobody can tell which chunks it had.
        Response::Job(status) if status.is_result_lost => {
            return Ok(StageCopies {
                user: Some(user.user()),
                id,
                is_made: true,
                outputs: 0,
                holders: <_>::default(),
                is_lost: true,
                may_be_on_nodes: false,
            });
        }
        Response::Job(status) => NamedStage::of(status.job, &status.spec, status.outcome.as_ref()),
        Response::NoSuchJob => None,
        _ => return Err(ApiError::Unavailable("the scheduler did not answer".into())),
    };
    let stage = stage
        .filter(NamedStage::is_made)
        .ok_or_else(|| ApiError::Invalid(format!("{id} is no finished stage")))?;
    count(context, &stage, Scrutiny::Listed).await
}

async fn count(
    context: &Context,
    stage: &NamedStage,
    scrutiny: Scrutiny,
) -> Result<StageCopies, ApiError> {
    let outputs = outputs_of(context, stage).await?;
    let call = Call::Holding(Box::new(stage.clone()), scrutiny);
    let holders = holders_of(&context.fabric, &stage.keeping);
    let answers =
        join_all(Vec::from_iter(holders.iter().map(|&site| ask(context, site, &call)))).await;
    let holdings = answers.iter().filter_map(Holder::holding);
    let found = ChunkSet::from_iter(holdings.flat_map(|holding| holding.found.ranges()));
    let gaps = found.gaps(0..outputs.len() as u64);
    let is_lost = match gaps.first() {
        Some(gap) => {
            is_lost(&context.fabric, stage.user, &stage.keeping, outputs[gap.start as usize]).await
        }
        None => false,
    };
    let mut copies = StageCopies {
        user: Some(stage.user),
        is_made: stage.is_made(),
        id: stage.keeping.job.clone(),
        outputs: outputs.len() as u64,
        may_be_on_nodes: !gaps.is_empty()
            && holders.iter().any(|&site| stage.may_be_on_nodes_at(site)),
        holders: holders.into_iter().zip(answers).collect(),
        is_lost,
    };
    copies.leave_out_replaced(stage.keeping.stage.as_ref().map_or(0, Stage::wanted_copies));
    Ok(copies)
}

async fn ask(context: &Context, site: Site, call: &Call) -> Holder {
    if is_dismissed(&context.fabric, site) {
        return Holder::Dismissed;
    }
    let Some(gateway) = gateway_of(context, site) else { return Holder::Silent };
    let asking = async {
        calls::ask_in_bulk::<Result<Holding, ApiError>>(&context.fabric, gateway, call).await
    };
    let mut holding = match asking.await {
        Ok(Ok(holding)) => holding,
        Ok(Err(ApiError::Invalid(why) | ApiError::Forbidden(why) | ApiError::Unavailable(why))) => {
            return Holder::Failed(why);
        }
        Err(error) => return Holder::Failed(error.to_string()),
    };
    // The site has yet to hear of a dismissal.
    let known = context.fabric.credentials().membership();
    if known.is_some_and(|known| holding.counted.iter().any(|&peer| known.is_leaving(peer))) {
        holding.safe = ChunkSet::default();
    }
    Holder::Answered(holding)
}
