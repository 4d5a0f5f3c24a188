//! Collects what daemons and kernels did while a job ran, for `gridspan report`.

use std::{collections::BTreeMap, io, time::Duration};

use futures::{StreamExt, future::join_all, stream};
use gridspan_daemon::{activity, calls};
use gridspan_io::transfer::within;
use gridspan_model::{Peer, Priority, Role, Site, counters::Counter};
use gridspan_protocol::{
    activity::{Activity, Kernels, Load, NodeLoads, Query, Subject},
    call::Call,
};
use gridspan_transport::{Stream, heartbeat};
use serde::de::DeserializeOwned;
use tokio::time::sleep;

use super::{Context, accounts::queries};

/// A report is often wanted because some daemons are overloaded, so they are given time.
const NODES_PATIENCE: Duration = Duration::from_secs(20);
const MEMBER_PATIENCE: Duration = Duration::from_secs(30);

/// Each node that is asked costs the gateway a handshake, and it has jobs to serve meanwhile.
const NODES_AT_ONCE: usize = 64;

pub async fn answer(
    context: &Context,
    subject: Subject,
    query: Query,
    stream: Stream,
) -> io::Result<()> {
    match subject {
        Subject::Daemon => {
            let load = activity::load(context.fabric.peer(), &query);
            calls::reply_in_bulk(stream, async { load }).await
        }
        Subject::Nodes => calls::reply_in_bulk(stream, of_nodes(context, query)).await,
        Subject::Kernels => {
            calls::reply_in_bulk(stream, queries::kernels_here(context, query)).await
        }
    }
}

/// Asks every member, and through one gateway of each site every node.
pub async fn everywhere(context: &Context, query: Query) -> Activity {
    let members = Vec::from_iter(context.fabric.network().reachable.iter().copied());
    let gateways =
        Vec::from_iter(members.iter().copied().filter(|peer| peer.role == Role::Gateway));
    let one_a_site = BTreeMap::from_iter(gateways.iter().map(|&peer| (peer.site, peer)));
    let one_a_site = Vec::from_iter(one_a_site.into_values());
    let (daemons, nodes, kernels) = tokio::join!(
        ask_each::<Load>(context, &members, Subject::Daemon, &query),
        ask_each::<NodeLoads>(context, &one_a_site, Subject::Nodes, &query),
        ask_each::<Kernels>(context, &gateways, Subject::Kernels, &query),
    );
    let config = context.fabric.config();
    let out_of_reach =
        config.gateways().map(|(peer, _)| peer).filter(|peer| !members.contains(peer));
    let silent = members.iter().copied().filter(|peer| !daemons.contains_key(peer));
    let silent = silent.chain(one_a_site.into_iter().filter(|peer| !nodes.contains_key(peer)));
    let mut silent = Vec::from_iter(silent.chain(out_of_reach));
    silent.sort();
    silent.dedup();
    Activity {
        silent,
        silent_nodes: nodes.values().map(|site| site.silent_nodes).fold(0, u64::saturating_add),
        loads: daemons
            .into_values()
            .chain(nodes.into_values().flat_map(|site| site.hosts))
            .collect(),
        kernels: fullest(kernels),
    }
}

/// Each of a site's gateways hears of every attempt, but one that was away has missed some.
fn fullest(answers: BTreeMap<Peer, Kernels>) -> BTreeMap<Site, Kernels> {
    let running_s = |kernels: &Kernels| kernels.running_s.iter().sum::<f64>();
    let mut answers = Vec::from_iter(answers);
    answers.sort_by(|first, second| running_s(&first.1).total_cmp(&running_s(&second.1)));
    answers.into_iter().map(|(gateway, kernels)| (gateway.site, kernels)).collect()
}

/// Those that do not answer are left out.
async fn ask_each<T: DeserializeOwned>(
    context: &Context,
    members: &[Peer],
    subject: Subject,
    query: &Query,
) -> BTreeMap<Peer, T> {
    let call = &Call::Activity(subject, query.clone());
    let ask = |member: Peer| async move {
        let mut stream =
            calls::call_member(&context.fabric, member, Priority::Interactive, call).await?;
        let answer = within(MEMBER_PATIENCE, heartbeat::listen_in_bulk(&mut stream)).await?;
        io::Result::Ok((member, answer))
    };
    join_all(Vec::from_iter(members.iter().copied().map(ask))).await.into_iter().flatten().collect()
}

async fn of_nodes(context: &Context, query: Query) -> NodeLoads {
    let call = &Call::Activity(Subject::Daemon, query);
    let ask = |(host, address)| async move {
        let mut stream = calls::call_node(&context.fabric, address, call).await?;
        io::Result::Ok((host, heartbeat::listen_in_bulk::<Load>(&mut stream).await?))
    };
    let nodes = Vec::from_iter(context.hosts.nodes().iter().map(|node| (node.host, node.address)));
    let asked = nodes.len();
    let answers = stream::iter(nodes).map(ask).buffer_unordered(NODES_AT_ONCE);
    let answers: Vec<_> = answers.take_until(sleep(NODES_PATIENCE)).collect().await;
    let answers = Vec::from_iter(answers.into_iter().flatten());
    let silent_nodes = (asked - answers.len()) as u64;
    let mut hosts = BTreeMap::new();
    for (host, load) in answers {
        hosts.entry(host).and_modify(|sum| add_node(sum, &load)).or_insert(load);
    }
    NodeLoads { hosts: hosts.into_values().collect(), silent_nodes }
}

/// Adds another node of the same host.
fn add_node(host: &mut Load, node: &Load) {
    host.daemons += 1;
    host.peak_memory_bytes = host.peak_memory_bytes.max(node.peak_memory_bytes);
    host.has_files_s = host.has_files_s.into_iter().chain(node.has_files_s).reduce(f64::min);
    for (&counter, &amount) in &node.counts {
        if !matches!(counter, Counter::Host(_)) {
            let total = host.counts.entry(counter).or_default();
            *total = total.saturating_add(amount);
        }
    }
}
