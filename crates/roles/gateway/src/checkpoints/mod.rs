//! Keeps the checkpoints of the site's kernels, and brings its nodes those that other sites have.

mod kept;
mod search;

use std::{collections::BTreeSet, io, sync::Arc, time::Instant};

use futures::future::join_all;
use gridspan_blob::{Budget, Medium};
use gridspan_daemon::{
    calls,
    get::{self, Answer, put},
};
use gridspan_io::transfer::STEP_BYTES;
use gridspan_model::{Peer, Priority, Role, Route, Site, blocks::Blocks};
use gridspan_protocol::{
    call::Call,
    checkpoint::{Checkpoint, Held, Name, Request},
    get::Get,
    put::Put,
};
use gridspan_site::gateway::SourceFault;
use gridspan_transport::Stream;

use super::Context;

/// A gateway's part in kernels' checkpoints.
#[derive(Default)]
pub struct Checkpoints {
    pub kept: kept::Kept,
    searches: search::Searches,
}

pub async fn serve(
    context: &Arc<Context>,
    caller: Peer,
    request: Request,
    stream: Stream,
) -> io::Result<()> {
    let kept = &context.checkpoints.kept;
    let me = context.fabric.peer();
    match request {
        Request::Find { name, sites } => {
            calls::reply_in_bulk(stream, search::find(context, name, sites)).await
        }
        Request::List(names) => {
            calls::reply_in_bulk(stream, async { kept.list(caller.site, &names) }).await
        }
        Request::Remove { name, holders } => {
            kept.remove(caller.site, name);
            let others =
                holders.into_iter().filter(|&holder| holder != me && caller.role == Role::Node);
            let removals = join_all(others.map(|holder| remove_at(context, holder, name)));
            calls::reply_after(stream, async { drop(removals.await) }).await
        }
    }
}

/// Answers a [`Put::Checkpoint`]. The bytes are not checked against their digest here, since the node
/// that fetches them must do that in any case.
pub async fn take(
    context: &Context,
    checkpoint: Checkpoint,
    sites: BTreeSet<Site>,
    stream: Stream,
) -> io::Result<Stream> {
    let kept = &context.checkpoints.kept;
    let put = Put::Checkpoint { checkpoint, sites: sites.clone() };
    let _room = match kept.make_room(&context.store.disk, &checkpoint) {
        Ok(room) => room,
        Err(why) => return put::refuse(stream, &put, SourceFault::TooLarge(why)).await,
    };
    // Its room has been taken from the store's budget already.
    let allotment = Budget::new(put.bytes()).allot(0);
    let blocks = Blocks::new(put.bytes(), STEP_BYTES);
    let archive = context.store.create_within(allotment, blocks, Medium::SharedFile).await?;
    let mut answer = put::accept(stream, &put).await?;
    answer.fill(&archive, |_| {}).await??;
    kept.insert(kept::Entry { checkpoint, sites, archive, since: Instant::now(), _room });
    put::conclude(answer, async { Ok(()) }).await
}

/// Answers a `Get` for a checkpoint. Another gateway's is passed on to a node.
pub async fn give(
    context: &Context,
    caller: Peer,
    (held, route): (&Held, Route),
    get: &Get,
    stream: &mut Stream,
) -> io::Result<()> {
    if held.holder == context.fabric.peer() || caller.role != Role::Node {
        let archive = context.checkpoints.kept.find(caller.site, &held.checkpoint);
        return get::send_blob(stream, get, archive.as_deref()).await;
    }
    let holder = context.fabric.open(held.holder, Priority::Normal, route);
    match Answer::ask(holder, get.clone()).await {
        Ok(answer) => answer.relay(stream).await,
        Err(fault) => get::refuse(stream, fault.into()).await,
    }
}

async fn remove_at(context: &Context, holder: Peer, name: Name) -> io::Result<()> {
    let call = Call::Checkpoint(Request::Remove { name, holders: BTreeSet::new() });
    calls::ask(&context.fabric, holder, &call).await
}
