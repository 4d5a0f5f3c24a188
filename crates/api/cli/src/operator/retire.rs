//! The steps by which a replica or a store host leaves without putting a saved result at risk: first
//! it stops counting, then the others copy what they lack, and only then is it cut off. A gateway
//! leaves once its replicas know the others, and its nodes have joined them.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use gridspan_catalog::copies::tally::Tally;
use gridspan_identity::Amendment;
use gridspan_model::{Peer, Role, membership::site_with_half};
use gridspan_protocol::{call::Call, health::Health, request::ReplicaStatus};
use gridspan_scheduler::replica::objection_to_retiring;
use gridspan_transport::Home;
use tokio::time::{Instant, sleep, timeout};

use super::{POLL_INTERVAL, cluster, copies, members::Operator, query};

/// Time for several elections, since the replica may have led.
const RETIRE_TIMEOUT: Duration = Duration::from_secs(60);

/// For a gateway that has just been started to be found by the nodes.
const JOINING_TIMEOUT: Duration = Duration::from_secs(30);

/// Returns once the replica no longer counts.
pub async fn retire(operator: &Operator, home: &Home, replica: Peer) -> Result<()> {
    operator.root(home)?;
    check_remaining_replicas(home, replica).await?;
    operator.order(Amendment::Retire(replica)).await?;
    let is_gone = |replicas: &[ReplicaStatus]| replicas.iter().all(|it| it.peer != replica);
    let late = || format!("{replica} still counts: see `gridspan status`, and dismiss it again");
    timeout(RETIRE_TIMEOUT, wait_until(home, is_gone)).await.with_context(late)?
}

/// Returns once every result is on a majority of the replicas that stay, at two sites or more.
pub async fn wait_for_copies(home: &Home, replica: Peer) -> Result<()> {
    let advice =
        format!("{replica} no longer votes. Leave it running: the others are copying results.");
    copies::wait_until(home, &advice, Tally::is_safe).await
}

/// A store host serves one replica for good, so it leaves with that. One that is down cannot start again.
pub async fn revoke_stores_of(operator: &Operator, home: &Home, replica: Peer) -> Result<()> {
    let answers: Vec<Health> = query(home, Call::ClusterHealth).await?;
    let is_own = |health: &&Health| {
        (health.peer.site, health.peer.role, health.serves)
            == (replica.site, Role::Store, Some(replica))
    };
    for Health { peer, .. } in answers.iter().filter(is_own) {
        operator.order(Amendment::Revoke((*peer).into())).await?;
        println!("Dismissed its store host {peer}.");
    }
    Ok(())
}

/// A store host first stops counting, and is cut off once all is safe without it. Meanwhile its replica
/// copies what it has.
pub async fn dismiss_store(
    operator: &Operator,
    home: &Home,
    store: Peer,
    abandons: bool,
) -> Result<()> {
    let known = home.credentials.membership();
    ensure!(
        known.as_ref().is_none_or(|known| known.joinings(store).next().is_some()),
        "there is no {store}"
    );
    if !abandons && known.is_some_and(|known| known.member(store).is_some()) {
        operator.order(Amendment::Retire(store)).await?;
        let advice = format!(
            "{store} no longer counts. Leave it running until every result is safe without it. If a \
             host that is named here is gone for good, --abandon-results gives up what only it had."
        );
        // The other replicas' word must be later than that of the host's own.
        copies::wait_until(home, &advice, |tally| tally.has_discounted(store)).await?;
        copies::wait_until(home, &advice, |tally| tally.can_spare(store)).await?;
    }
    operator.order(Amendment::Revoke(store.into())).await?;
    println!("Dismissed {store}. `gridspan status` shows what its replica has yet to copy.");
    Ok(())
}

/// Returns once each replica of the site has heard of another of its gateways. A replica hears all
/// through those, so it would be stranded when this one stops.
pub async fn wait_for_replicas(home: &Home, gateway: Peer) -> Result<()> {
    let known = home.credentials.membership();
    let Some(site) = known.as_ref().and_then(|known| known.site(gateway.site)) else {
        return Ok(());
    };
    let others = site.gateway_peers().map(|(peer, _)| peer).filter(|&peer| peer != gateway);
    let others = Vec::from_iter(others);
    let deadline = Instant::now() + JOINING_TIMEOUT;
    let mut is_explained = false;
    while !others.is_empty() {
        let answers: Vec<Health> = query(home, Call::ClusterHealth).await?;
        let answer_of = |peer: Peer| answers.iter().find(|health| health.peer == peer);
        let knows_another =
            |health: &Health| others.iter().any(|peer| health.own_gateways.contains(peer));
        // One that has never joined will be told of the others when it does.
        let has_joined =
            |replica: &Peer| known.as_ref().is_some_and(|known| known.member(*replica).is_some());
        let mut replicas = site.replica_peers().filter(has_joined);
        let Some(replica) =
            replicas.find(|&replica| !answer_of(replica).is_some_and(knows_another))
        else {
            break;
        };
        // Only the gateway that leaves could tell it, so there is nothing to wait for once that is gone.
        if answer_of(gateway).is_none() || Instant::now() > deadline {
            eprintln!(
                "warning: {replica} may not have heard of its site's other gateways. If it stays out \
                 of reach, run `gridspan up` on its host with the site's newest secret."
            );
            break;
        }
        if !std::mem::replace(&mut is_explained, true) {
            eprintln!("Waiting until {replica} has heard of its site's other gateways.");
        }
        sleep(4 * POLL_INTERVAL).await;
    }
    Ok(())
}

/// Returns once the site's other gateways have as many nodes as this one. A node that comes to them
/// only after the dismissal might be a thief's, so it would end with this gateway's revocation.
pub async fn wait_for_nodes(home: &Home, gateway: Peer) -> Result<()> {
    let known = home.credentials.membership();
    let is_other = |peer: Peer| peer.site == gateway.site && peer != gateway;
    let has_others = known.is_some_and(|it| it.gateways().any(|(peer, _)| is_other(peer)));
    let deadline = Instant::now() + JOINING_TIMEOUT;
    while has_others && gateway != home.credentials.peer() {
        let answers: Vec<Health> = query(home, Call::ClusterHealth).await?;
        let nodes = |it: &Health| Some(it.gateway.as_ref()?.nodes.unwrap_or(u64::MAX));
        let own = answers.iter().find(|it| it.peer == gateway).and_then(|it| it.gateway.as_ref());
        let least = answers.iter().filter(|it| is_other(it.peer)).filter_map(nodes).min();
        if own.and_then(|it| it.nodes).unwrap_or(0) <= least.unwrap_or(0) {
            break;
        }
        if Instant::now() > deadline {
            eprintln!(
                "warning: some nodes of {gateway} have not joined the site's other gateways. They \
                 will have to be invited again if it is ever revoked."
            );
            break;
        }
        sleep(4 * POLL_INTERVAL).await;
    }
    Ok(())
}

async fn wait_until(home: &Home, mut holds: impl FnMut(&[ReplicaStatus]) -> bool) -> Result<()> {
    loop {
        let cluster = cluster(home).await?;
        // This also follows the last poll, so that the other replicas have heard what the leader
        // knows.
        sleep(POLL_INTERVAL).await;
        if cluster.is_ok_and(|cluster| holds(&cluster.replicas)) {
            return Ok(());
        }
    }
}

/// The scheduler checks the placement too, but the operator should hear before the membership changes.
async fn check_remaining_replicas(home: &Home, replica: Peer) -> Result<()> {
    let replicas = cluster(home).await??.replicas;
    let mut members: Vec<Peer> = replicas.iter().map(|it| it.peer).collect();
    if let Some(objection) = objection_to_retiring(&members, replica) {
        bail!(objection);
    }
    // One that died a moment ago is still shown as voting.
    let answers: Vec<Health> = query(home, Call::ClusterHealth).await?;
    let voters = replicas.iter().filter(|other| other.voting && other.peer != replica);
    let left = voters.filter(|voter| answers.iter().any(|it| it.peer == voter.peer)).count();
    ensure!(2 * left > replicas.len(), "without {replica} too few replicas vote: add one first");
    members.retain(|&member| member != replica);
    if let Some(site) = site_with_half(&members) {
        eprintln!(
            "warning: {site} will hold half of the replicas, so its loss would stop all jobs"
        );
    }
    Ok(())
}
