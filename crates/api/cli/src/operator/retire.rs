//! The steps by which a replica leaves without putting a saved result at risk: first it loses its
//! vote, then the others copy what they lack, and only then is it cut off.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use gridspan_identity::Amendment;
use gridspan_model::{Peer, membership::site_with_half};
use gridspan_protocol::{call::Call, health::Health, request::ReplicaStatus};
use gridspan_scheduler::{copies::is_saved, replica::objection_to_retiring};
use gridspan_transport::Home;
use tokio::time::{Instant, sleep, timeout};

use super::{POLL_INTERVAL, cluster, members::Operator, query};

/// Time for several elections, since the replica may have led.
const RETIRE_TIMEOUT: Duration = Duration::from_secs(60);

/// A wait for copies is explained once it has lasted this long.
const EXPLAIN_AFTER: Duration = Duration::from_secs(5);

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
    let mut explain_at = Some(Instant::now() + EXPLAIN_AFTER);
    wait_until(home, |replicas| {
        if explain_at.take_if(|at| Instant::now() > *at).is_some() {
            eprintln!(
                "{replica} no longer votes. Leave it running: the others are copying results."
            );
        }
        let holders = || replicas.iter().filter(|it| it.voting && it.has_results);
        let all = Vec::from_iter(replicas.iter().map(|it| it.peer));
        holders().count() == all.len() || is_saved(holders().map(|it| it.peer), &all)
    })
    .await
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
