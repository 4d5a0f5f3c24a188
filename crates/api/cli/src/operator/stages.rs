//! Keeps a gateway or a site from leaving with a named stage.

use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use gridspan_identity::Amendment;
use gridspan_model::{Role, Site, membership::MemberPattern};
use gridspan_protocol::{
    call::Call,
    client_api::ApiError,
    stage_copies::{Scrutiny, StageCopies},
};
use gridspan_transport::{Home, heartbeat};
use tokio::time::{Instant, sleep};

use super::members::Operator;

/// Each look has every holder list its part.
const REST: Duration = Duration::from_secs(1);
const EXPLAIN_AFTER: Duration = Duration::from_secs(5);

/// The copies of the stages that this site holds, or that any does.
async fn count(home: &Home, holder: Option<Site>, scrutiny: Scrutiny) -> Result<Vec<StageCopies>> {
    let known = home.credentials.membership();
    // Nothing can have been staged, and there is no log to ask.
    if known
        .is_some_and(|known| known.members.iter().all(|member| member.peer.role != Role::Replica))
    {
        return Ok(Vec::new());
    }
    let call = Call::CountStages { holder, scrutiny };
    let mut stream = gridspan_identity::call_gateway(&home.credentials, &call).await?;
    heartbeat::listen_in_bulk::<Result<_, _>>(&mut stream).await?.map_err(
        |(ApiError::Invalid(why) | ApiError::Forbidden(why) | ApiError::Unavailable(why))| {
            anyhow!("the named stages cannot be counted: {why}")
        },
    )
}

/// The stages that lack a copy. Users and nodes are told of none.
pub async fn short(home: &Home) -> Result<Vec<StageCopies>> {
    if matches!(home.credentials.peer().role, Role::User | Role::Node) {
        return Ok(Vec::new());
    }
    let stages = count(home, None, Scrutiny::Listed).await?;
    Ok(stages.into_iter().filter(|stage| !stage.is_whole()).collect())
}

/// The gateways stop counting. This returns once every stage that they held reads back without them.
pub async fn release(operator: &Operator, home: &Home, whom: MemberPattern) -> Result<()> {
    let root = operator.root(home)?;
    root.check_dismissal(whom)?;
    let gateways = root.known.gateways().map(|(peer, _)| peer);
    let leaving = Vec::from_iter(
        gateways.filter(|&peer| whom.covers(peer) && root.known.member(peer).is_some()),
    );
    drop(root);
    // Stages do not move to other sites, so a wait might never end.
    if whom.role.is_none()
        && let Err(why) = check(home, whom, Scrutiny::Listed).await
    {
        bail!(
            "{whom} may have the last copy of a named stage. Wait for the other holders, or have its \
             owner stage the survey elsewhere and remove this one. --abandon-results gives it up.\n  {why}"
        );
    }
    for gateway in leaving {
        operator.order(Amendment::Retire(gateway)).await?;
    }
    let began = Instant::now();
    let mut explain_after = EXPLAIN_AFTER;
    let look = async || {
        check(home, whom, Scrutiny::Listed).await?;
        check(home, whom, Scrutiny::Read).await
    };
    while let Err(why) = look().await {
        if began.elapsed() > explain_after {
            explain_after = 4 * began.elapsed();
            eprintln!(
                "{whom} no longer counts. Leave it running until every named stage is whole without it. \
                 If a host that is named here is gone for good, --abandon-results gives up what only it \
                 had.\n  {why}"
            );
        }
        sleep(REST).await;
    }
    Ok(())
}

/// The error names the stages that need `whom`.
async fn check(home: &Home, whom: MemberPattern, scrutiny: Scrutiny) -> Result<()> {
    let stages = count(home, Some(whom.site), scrutiny).await?;
    let needy = stages.iter().filter(|stage| !stage.can_spare(whom));
    match Vec::from_iter(needy.map(ToString::to_string)).join("\n  ") {
        lines if lines.is_empty() => Ok(()),
        lines => bail!(lines),
    }
}
