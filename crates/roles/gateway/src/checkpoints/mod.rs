//! Keeps the checkpoints of the site's kernels, and brings its nodes those that other sites have.

mod kept;
mod search;

use std::{collections::BTreeSet, io, sync::Arc, time::Instant};

use futures::future::join_all;
use gridspan_daemon::calls;
use gridspan_io::{
    tasks::blocking,
    transfer::{self, INTER_SITE_STALL, INTRA_SITE_STALL, within},
};
use gridspan_model::{Peer, Priority, Role, Route, Site};
use gridspan_protocol::{
    call::Call,
    checkpoint::{Checkpoint, Held, Name, Request},
};
use gridspan_transport::{Stream, heartbeat, wire};
use tempfile::NamedTempFile;
use tokio::io::AsyncWriteExt;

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
    mut stream: Stream,
) -> io::Result<()> {
    let kept = &context.checkpoints.kept;
    let me = context.fabric.peer();
    match request {
        Request::Keep { checkpoint, sites } => {
            let outcome = keep(context, checkpoint, sites, &mut stream).await;
            calls::reply(stream, &outcome).await
        }
        Request::Find { name, sites } => {
            calls::reply_in_bulk(stream, search::find(context, name, sites)).await
        }
        Request::List(names) => {
            calls::reply_in_bulk(stream, async { kept.list(caller.site, &names) }).await
        }
        Request::Fetch { held, route } if held.holder != me && caller.role == Role::Node => {
            bring(context, held, route, stream).await
        }
        Request::Fetch { held, .. } => {
            let context = context.clone();
            let file =
                blocking(move || context.checkpoints.kept.open(caller.site, &held.checkpoint))
                    .await;
            transfer::send_file(&mut stream, file.as_ref(), INTER_SITE_STALL).await?;
            within(INTER_SITE_STALL, stream.shutdown()).await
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

/// The bytes are not checked here, since the node that fetches them must do that in any case.
async fn keep(
    context: &Context,
    checkpoint: Checkpoint,
    sites: BTreeSet<Site>,
    stream: &mut Stream,
) -> Result<(), String> {
    let kept = &context.checkpoints.kept;
    let _room = kept.make_room(&context.store.disk, &checkpoint)?;
    let receiving = async {
        let folder = context.data.clone();
        let mut file =
            blocking(move || NamedTempFile::with_prefix_in("checkpoint-", folder)).await?;
        within(INTRA_SITE_STALL, wire::write(stream, &Ok::<(), String>(()))).await?;
        transfer::receive_bytes(stream, &mut file, checkpoint.archive.bytes, INTRA_SITE_STALL)
            .await?;
        io::Result::Ok(file.into_temp_path())
    };
    let path = receiving.await.map_err(|error| error.to_string())?;
    kept.insert(kept::Entry { checkpoint, sites, path, since: Instant::now(), _room });
    Ok(())
}

/// Passes another gateway's checkpoint on to a node.
async fn bring(context: &Context, held: Held, route: Route, mut node: Stream) -> io::Result<()> {
    let mut holder = context.fabric.open(held.holder, Priority::Normal, route)?;
    let call = Call::Checkpoint(Request::Fetch { held, route });
    within(INTER_SITE_STALL, calls::send(&mut holder, &call)).await?;
    transfer::relay((&mut holder, INTER_SITE_STALL), (&mut node, INTRA_SITE_STALL)).await?;
    within(INTRA_SITE_STALL, node.shutdown()).await
}

async fn remove_at(context: &Context, holder: Peer, name: Name) -> io::Result<()> {
    let call = Call::Checkpoint(Request::Remove { name, holders: BTreeSet::new() });
    let mut stream =
        calls::call_member(&context.fabric, holder, Priority::Interactive, &call).await?;
    heartbeat::listen(&mut stream).await
}
