//! Finds another site's gateway, and asks this site's hosts about their files.

use gridspan_model::{HostPart, Peer, Priority, Role, Site};
use gridspan_protocol::{
    call::{Call, Machine},
    client_api::{ApiError, HostQuery},
};
use gridspan_transport::heartbeat;
use rand::seq::IteratorRandom;
use serde::de::DeserializeOwned;

use super::Context;
use crate::{retry::retry, transfer::within};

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
    let silent = |error| {
        ApiError::Unavailable(format!("a host that has the input does not answer: {error}"))
    };
    unless_hung(context, host, async { asking.await.map_err(silent)? }).await
}

/// A host whose mount hangs still sends heartbeats, so it counts as down once that is known.
pub async fn unless_hung<T>(
    context: &Context,
    host: Machine,
    answer: impl Future<Output = Result<T, ApiError>>,
) -> Result<T, ApiError> {
    let hung = retry(|| async {
        context.sickness(host, HostPart::Mount).filter(|sick| sick.is_hung).ok_or(())
    });
    tokio::select! {
        answer = answer => answer,
        sick = hung => Err(ApiError::Unavailable(sick.to_string())),
    }
}
