//! Finds another site's gateway, and asks this site's hosts about their files.

use std::time::Duration;

use gridspan_io::transfer::within;
use gridspan_model::{HostPart, Peer, Priority, Role, SickHost, Site};
use gridspan_protocol::{
    call::{Call, Machine},
    client_api::{ApiError, HostQuery},
};
use gridspan_transport::heartbeat;
use rand::seq::IteratorRandom;
use serde::de::DeserializeOwned;
use tokio::time::sleep;

use super::Context;

/// A question waits this many seconds for a mount that has been found hung, in case it only stalls.
const HUNG_MOUNT_SECONDS: u32 = 4;

/// The site's leader if it is in reach, and otherwise any of its gateways that is.
pub fn gateway_of(context: &Context, site: Site) -> Option<Peer> {
    let network = context.fabric.network();
    let leader = context.leader_of(site).filter(|leader| network.reachable.contains(leader));
    let gateways =
        network.reachable.iter().filter(|it| it.site == site && it.role == Role::Gateway);
    leader.or_else(|| gateways.choose(&mut rand::rng()).copied())
}

/// Puts a question to one host's file lister.
pub async fn ask_host<T: DeserializeOwned>(
    context: &Context,
    host: Machine,
    question: HostQuery,
) -> Result<T, ApiError> {
    let asking = async {
        let call = Call::HostQuery(question);
        let calling = context.call(host, Priority::Interactive, &call);
        heartbeat::listen_in_bulk(&mut within(heartbeat::SILENCE, calling).await?).await
    };
    let answer = async {
        asking.await.map_err(|error| {
            ApiError::Unavailable(format!("a host that has the input does not answer: {error}"))
        })?
    };
    unless_hung(context, host, &[HostPart::Mount], answer).await
}

/// A host sends heartbeats for ever while one of the `parts` hangs, so it is taken to be down. If all
/// hosts' do, nobody could answer in its place, and it is awaited.
pub async fn unless_hung<T>(
    context: &Context,
    host: Machine,
    parts: &[HostPart],
    answer: impl Future<Output = Result<T, ApiError>>,
) -> Result<T, ApiError> {
    let all =
        || context.other_machines().into_iter().chain([Machine::Gateway(context.fabric.peer())]);
    let is_hung = |machine| has_hung_part(context, machine, parts);
    let until_hung = async {
        let mut seconds = 0;
        while seconds < HUNG_MOUNT_SECONDS {
            sleep(Duration::from_secs(1)).await;
            seconds = if is_hung(host) && !all().all(is_hung) { seconds + 1 } else { 0 };
        }
    };
    tokio::select! {
        answer = Box::pin(answer) => answer,
        () = until_hung => Err(ApiError::Unavailable("a host that has the input has a hung mount".into())),
    }
}

fn has_hung_part(context: &Context, machine: Machine, parts: &[HostPart]) -> bool {
    let network = context.fabric.network();
    let mut hung = network.sick.0.iter().filter(|it| it.is_hung && parts.contains(&it.part));
    hung.any(|sick| match (machine, &sick.host) {
        (Machine::Gateway(gateway), SickHost::Member(member)) => gateway == *member,
        (Machine::Node(node), SickHost::Compute { id, .. }) => {
            context.hosts.host_at(node) == Some(*id)
        }
        _ => false,
    })
}
