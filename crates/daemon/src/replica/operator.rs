//! How operators steer the replicas: by the charter, or through a socket in a running replica's data
//! folder, which only that replica's own account can open.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io,
    os::{fd::AsRawFd, unix::fs::MetadataExt},
    path::Path,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context as _, anyhow};
use gridspan_fabric::wire;
use gridspan_model::{Peer, Priority, Role};
use gridspan_schedule::{
    call::Call,
    replica::Event,
    request::{Request, Response},
};
use tokio::net::{UnixListener, UnixStream};

use super::Context;
use crate::{
    calls,
    transfer::{NEAR_STALL, within},
};

/// With `RETRY_AFTER`, enough for a leader that is being retired to hand over.
const ROUNDS: usize = 20;
const RETRY_AFTER: Duration = Duration::from_millis(500);

/// Takes `replica` out and keeps it out, or lets it join again.
pub async fn set_retired(data: &Path, replica: Peer, retired: bool) -> anyhow::Result<()> {
    let connect = async { UnixStream::connect(socket_path(&File::open(data)?)).await };
    let mut stream =
        connect.await.with_context(|| format!("{}: no replica is running", data.display()))?;
    wire::write(&mut stream, &(replica, retired)).await?;
    wire::read::<Result<(), String>>(&mut stream).await?.map_err(|why| anyhow!(why))
}

pub fn listen(context: Arc<Context>) -> io::Result<()> {
    let folder = File::open(&context.data)?;
    // It is a dead process's: the log's lock keeps out a live one.
    let _ = fs::remove_file(socket_path(&folder));
    let listener = UnixListener::bind(socket_path(&folder))?;
    let account = fs::metadata(socket_path(&folder))?.uid();
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            if stream.peer_cred().is_ok_and(|caller| caller.uid() == account)
                && let Ok((replica, retired)) = within(NEAR_STALL, wire::read(&mut stream)).await
            {
                let outcome = change(&context, Request::Retire { replica, retired }).await;
                let outcome = outcome.unwrap_or(Err("no replica leads a majority".into()));
                // The operator may have stopped waiting.
                let _ = wire::write(&mut stream, &outcome).await;
            }
        }
    });
    Ok(())
}

/// Tells the scheduler which sites are draining, and retires the replicas that have been dismissed.
pub async fn obey_charter(context: Arc<Context>) {
    let (mut charters, mut retiring) = (context.fabric.credentials().charters(), BTreeSet::new());
    charters.mark_changed();
    while charters.changed().await.is_ok() {
        let Some(charter) = charters.borrow_and_update().clone() else { continue };
        context.tell(Event::Draining(charter.draining.clone())).await;
        for &replica in charter.dismissed.iter().filter(|&&replica| retiring.insert(replica)) {
            let (context, request) = (context.clone(), Request::Retire { replica, retired: true });
            tokio::spawn(async move { while change(&context, request.clone()).await.is_none() {} });
        }
    }
}

/// A socket's path may have only about a hundred bytes, which a folder's own name can exceed.
fn socket_path(folder: &File) -> String {
    format!("/proc/self/fd/{}/operator", folder.as_raw_fd())
}

/// `None` if no leader answers.
async fn change(context: &Context, request: Request) -> Option<Result<(), String>> {
    for _ in 0..ROUNDS {
        let network = context.fabric.network();
        for &replica in network.reachable.iter().filter(|peer| peer.role == Role::Replica) {
            match within(NEAR_STALL, ask(context, replica, request.clone())).await {
                Ok(Response::Removed) => return Some(Ok(())),
                Ok(Response::Rejected(why)) => return Some(Err(why)),
                _ => {}
            }
        }
        tokio::time::sleep(RETRY_AFTER).await;
    }
    None
}

async fn ask(context: &Context, replica: Peer, request: Request) -> io::Result<Response> {
    let call = Call::Ask { user: context.fabric.peer(), request };
    wire::read(&mut calls::call_far(&context.fabric, replica, Priority::Interactive, &call).await?)
        .await
}
