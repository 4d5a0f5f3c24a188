//! Keeps a gateway or a site from leaving with a named stage.

use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use gridspan_identity::Amendment;
use gridspan_model::{Peer, Role, Site, membership::MemberPattern};
use gridspan_protocol::{
    call::Call,
    client_api::ApiError,
    stage_copies::{Scrutiny, StageCopies},
};
use gridspan_transport::{Home, heartbeat};
use tokio::time::{Instant, sleep, timeout};

use super::members::Operator;
use crate::jobs::mpirun::next_signal;

/// Each look has every holder list its part.
const REST: Duration = Duration::from_secs(1);
const EXPLAIN_AFTER: Duration = Duration::from_secs(5);
const TIME_TO_COUNT: Duration = Duration::from_secs(30);

/// Nothing can have been staged then.
fn has_no_log(home: &Home) -> bool {
    let known = home.credentials.membership();
    known.is_some_and(|known| known.members.iter().all(|member| member.peer.role != Role::Replica))
}

/// The copies of the stages that this site holds, or that any does.
async fn count(home: &Home, holder: Option<Site>, scrutiny: Scrutiny) -> Result<Vec<StageCopies>> {
    if has_no_log(home) {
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

/// The stages that lack a copy.
pub async fn short(home: &Home) -> Result<Vec<StageCopies>> {
    let stages = count(home, None, Scrutiny::Listed).await?;
    Ok(stages.into_iter().filter(|stage| !stage.is_whole()).collect())
}

/// A gateway's successor shuts it out as it joins, and has an empty disk. So the gateway must have no
/// stage's last copy now, and takes none while the invitation lasts.
pub async fn prepare_replacement(
    operator: &Operator,
    home: &Home,
    gateway: Peer,
    valid_for: Duration,
) -> Result<()> {
    if has_no_log(home)
        || home.credentials.membership().is_none_or(|known| !known.has_joined(gateway))
    {
        return Ok(());
    }
    require_no_last_copy(home, gateway).await?;
    operator.order(Amendment::ExpectSuccessor(gateway, valid_for)).await?;
    // A stage may have been finished in between.
    require_no_last_copy(home, gateway).await
}

/// As [`needy`], but outlasts an election: a gateway may just have stopped, and cut off the scheduler.
async fn patiently_needy(home: &Home, whom: MemberPattern) -> Result<Vec<StageCopies>> {
    let mut stages = Err(anyhow!("the named stages were not counted in time"));
    let counting = async {
        while {
            stages = needy(home, whom, Scrutiny::Listed).await;
            stages.is_err()
        } {
            sleep(REST).await;
        }
    };
    _ = timeout(TIME_TO_COUNT, counting).await;
    stages
}

async fn require_no_last_copy(home: &Home, gateway: Peer) -> Result<()> {
    let site = MemberPattern { site: gateway.site, role: None, name: None };
    let mut at_risk = patiently_needy(home, site).await;
    if let Ok(stages) = &mut at_risk {
        stages.retain(|stage| !stage.is_lost && !stage.can_spare(gateway.into()));
    }
    ensure!(
        at_risk.as_ref().is_ok_and(Vec::is_empty),
        "{gateway} may have the last copy of a named stage. Add its successor under a new name, and \
         `dismiss` it while it runs. If the successor gets its cache, or that is gone for good, give \
         --risk-stages.\n  {}",
        describe(at_risk)
    );
    Ok(())
}

/// The gateways stop counting. This returns once every stage that they held reads back without them.
/// If it fails or is interrupted, they count again.
pub async fn release(operator: &Operator, home: &Home, whom: MemberPattern) -> Result<()> {
    let root = operator.root(home)?;
    root.check_dismissal(whom)?;
    let gateways = root.known.gateways().map(|(peer, _)| peer);
    let leaving = Vec::from_iter(
        gateways.filter(|&peer| whom.covers(peer) && root.known.member(peer).is_some()),
    );
    drop(root);
    // A reserve takes a site's place only once that has gone, so a wait might never end.
    if whom.role.is_none() {
        match patiently_needy(home, whom).await {
            Ok(stages) if stages.is_empty() => {}
            outcome => bail!(last_copy(whom, outcome)),
        }
    }
    let handing_over = async {
        for &gateway in &leaving {
            operator.order(Amendment::Retire(gateway)).await?;
        }
        wait_for_copies(operator, home, whom, &leaving).await
    };
    let outcome = tokio::select! {
        outcome = handing_over => outcome,
        _ = next_signal() => Err(anyhow!("{whom} has not been dismissed, and counts again")),
    };
    if outcome.is_err() && !leaving.is_empty() {
        operator.order(Amendment::Reinstate(whom)).await?;
    }
    outcome
}

async fn wait_for_copies(
    operator: &Operator,
    home: &Home,
    whom: MemberPattern,
    leaving: &[Peer],
) -> Result<()> {
    let began = Instant::now();
    let mut explain_after = EXPLAIN_AFTER;
    loop {
        let mut outcome = needy(home, whom, Scrutiny::Listed).await;
        if outcome.as_ref().is_ok_and(Vec::is_empty) {
            outcome = needy(home, whom, Scrutiny::Read).await;
        }
        let known = operator.root(home)?.known;
        ensure!(
            leaving.iter().all(|&gateway| known.is_leaving(gateway)),
            "{whom} counts again, since another command has given up its dismissal or it has joined anew"
        );
        match &outcome {
            Ok(stages) if stages.is_empty() => return Ok(()),
            Ok(stages)
                if whom.role.is_none()
                    && stages.iter().any(|stage| stage.is_left_to(whom.site)) =>
            {
                bail!(last_copy(whom, outcome))
            }
            _ => {}
        }
        if began.elapsed() > explain_after {
            explain_after = 4 * began.elapsed();
            eprintln!(
                "{whom} no longer counts. Leave it running until every named stage is whole without it. \
                 If a host that is named here is gone for good, --abandon-results gives up what only it \
                 had.\n  {}",
                describe(outcome)
            );
        }
        sleep(REST).await;
    }
}

/// The stages that need `whom`.
async fn needy(home: &Home, whom: MemberPattern, scrutiny: Scrutiny) -> Result<Vec<StageCopies>> {
    let stages = count(home, Some(whom.site), scrutiny).await?;
    Ok(stages.into_iter().filter(|stage| !stage.can_spare(whom)).collect())
}

fn describe(needy: Result<Vec<StageCopies>>) -> String {
    match needy {
        Ok(stages) => Vec::from_iter(stages.iter().map(ToString::to_string)).join("\n  "),
        Err(why) => why.to_string(),
    }
}

fn last_copy(site: MemberPattern, needy: Result<Vec<StageCopies>>) -> String {
    format!(
        "{site} may have the last copy of a named stage. Wait for the other holders, or have its owner \
         stage the survey elsewhere and remove this one. --abandon-results gives it up.\n  {}",
        describe(needy)
    )
}
