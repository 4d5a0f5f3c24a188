//! Finds a chunk's checkpoints by asking every gateway, so that no leader or scheduler has to know of them.
//!
//! One round of questions is under way at a time, and asks for all the names that have come up since the
//! last. So a site whose slots all start at once makes a few calls to each gateway, and not thousands.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex},
};

use futures::future::join_all;
use gridspan_daemon::calls;
use gridspan_model::{Peer, Role, Site};
use gridspan_protocol::{
    call::Call,
    checkpoint::{Checkpoint, Held, Name, Request},
};
use tokio::sync::oneshot;

use crate::Context;

/// Bounds one question, at about 50 kB.
const MOST_NAMES: usize = 1024;

/// The searches that a gateway's nodes have asked for.
#[derive(Default)]
pub struct Searches {
    waiting: Mutex<Vec<Search>>,
    turn: tokio::sync::Mutex<()>,
}

struct Search {
    name: Name,
    sites: BTreeSet<Site>,
    answer: oneshot::Sender<Vec<Held>>,
}

/// A gateway that does not answer is taken to have none.
pub async fn find(context: &Arc<Context>, name: Name, sites: BTreeSet<Site>) -> Vec<Held> {
    let (answer, found) = oneshot::channel();
    context.checkpoints.searches.waiting.lock().unwrap().push(Search { name, sites, answer });
    // The round answers others too, so it must outlast this caller.
    tokio::spawn(run_round(context.clone()));
    found.await.unwrap_or_default()
}

async fn run_round(context: Arc<Context>) {
    let searches = &context.checkpoints.searches;
    let _turn = searches.turn.lock().await;
    let round = {
        let mut waiting = searches.waiting.lock().unwrap();
        let count = waiting.len().min(MOST_NAMES);
        Vec::from_iter(waiting.drain(..count))
    };
    if round.is_empty() {
        return;
    }
    let network = context.fabric.network();
    let gateways = network.reachable.iter().copied().filter(|peer| peer.role == Role::Gateway);
    let gateways = BTreeSet::from_iter(gateways.chain([context.fabric.peer()]));
    let questions = gateways.iter().map(|&gateway| {
        let is_asked =
            |search: &&Search| search.sites.is_empty() || search.sites.contains(&gateway.site);
        ask(&context, gateway, round.iter().filter(is_asked).map(|search| search.name).collect())
    });
    let mut found = BTreeMap::<Name, Vec<Held>>::new();
    for (&holder, checkpoints) in gateways.iter().zip(join_all(questions).await) {
        for checkpoint in checkpoints.unwrap_or_default() {
            found.entry(checkpoint.name).or_default().push(Held { holder, checkpoint });
        }
    }
    for search in round {
        let _ = search.answer.send(found.get(&search.name).cloned().unwrap_or_default());
    }
}

async fn ask(context: &Context, gateway: Peer, names: Vec<Name>) -> Option<Vec<Checkpoint>> {
    if gateway == context.fabric.peer() || names.is_empty() {
        return Some(context.checkpoints.kept.list(gateway.site, &names));
    }
    let call = Call::Checkpoint(Request::List(names));
    calls::ask_in_bulk(&context.fabric, gateway, &call).await.ok()
}
