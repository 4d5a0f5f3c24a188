//! Collects what an operator wants to know from the other members.

use std::{collections::BTreeMap, io, time::Duration};

use futures::{StreamExt, future::join_all, stream};
use gridspan_daemon::calls;
use gridspan_io::transfer::within;
use gridspan_model::{Peer, Priority, Role};
use gridspan_protocol::{
    call::Call,
    health::{Health, Overview},
    request::{Request, Response},
};
use gridspan_transport::wire;
use serde::de::DeserializeOwned;
use tokio::time::sleep;

use super::{Context, relay};

/// A member takes up to five seconds to find that a link is blocked.
const HOSTS_PATIENCE: Duration = Duration::from_secs(10);
const MEMBER_PATIENCE: Duration = Duration::from_secs(15);

/// Each host that is asked dials its gateways, and they have jobs to serve meanwhile.
const HOSTS_AT_ONCE: usize = 64;

/// Operators, who hold a gateway's or a replica's certificate, see every user's stalled jobs.
pub async fn overview(context: &Context, caller: Peer) -> Overview {
    let cluster = match relay::ask(context, context.fabric.peer(), Request::Cluster).await {
        Response::Cluster(mut cluster) => {
            let is_operator = matches!(caller.role, Role::Gateway | Role::Replica);
            cluster.stalled.retain(|job| is_operator || job.owner == caller);
            Ok(*cluster)
        }
        Response::Unavailable { why, .. } => Err(why),
        _ => Err("the leading replica does not answer".into()),
    };
    Overview { network: (*context.fabric.network()).clone(), cluster }
}

/// Those that do not answer are left out.
pub async fn everybody(context: &Context) -> Vec<Health> {
    let network = context.fabric.network();
    let members = network.reachable.iter().map(|&peer| ask(context, peer, Call::Health));
    let gateways = network.reachable.iter().filter(|peer| peer.role == Role::Gateway);
    let one_a_site: BTreeMap<_, _> = gateways.map(|&peer| (peer.site, peer)).collect();
    let sites = one_a_site.values().map(|&peer| ask::<Vec<_>>(context, peer, Call::SiteHealth));
    let (members, sites) = tokio::join!(join_all(members), join_all(sites));
    members.into_iter().flatten().chain(sites.into_iter().flatten().flatten()).collect()
}

pub async fn hosts(context: &Context) -> Vec<Health> {
    let ask = |address| async move {
        let mut stream = calls::call_node(&context.fabric, address, &Call::Health).await?;
        wire::read::<Health>(&mut stream).await
    };
    let answers = stream::iter(context.hosts.addresses()).map(ask).buffer_unordered(HOSTS_AT_ONCE);
    let answers: Vec<_> = answers.take_until(sleep(HOSTS_PATIENCE)).collect().await;
    answers.into_iter().flatten().collect()
}

async fn ask<T: DeserializeOwned>(context: &Context, peer: Peer, call: Call) -> io::Result<T> {
    let calling = calls::call_member(&context.fabric, peer, Priority::Interactive, &call);
    let mut stream = within(MEMBER_PATIENCE, calling).await?;
    within(MEMBER_PATIENCE, wire::read(&mut stream)).await
}
