//! A site proxy's connection with one rank launcher.

use std::{io, sync::Arc};

use bytes::Bytes;
use gridspan_model::{NodeId, mpi::Rank};
use gridspan_protocol::gang::{FileGroup, RECOVERY_TIME};
use gridspan_transport::{Stream, wire};
use tokio::{
    io::{AsyncWrite, AsyncWriteExt},
    sync::mpsc::{self, UnboundedReceiver},
    time::timeout,
};

use super::{SiteProxy, cuts, event::Event, files, folder, tunnel};
use crate::{
    lock,
    mux::{self, Channel, Incoming},
    protocol::{
        ChannelToProxy, FromRankLauncher, HEARTBEAT, LaunchSpec, ToRankLauncher, hear_within,
    },
};

pub async fn serve(proxy: &Arc<SiteProxy>, node: NodeId, connection: Stream) -> io::Result<()> {
    let (mux, mut incoming, carry) = mux::start(connection, yamux::Mode::Server);
    let launcher = proxy.launchers.get(&node).filter(|launcher| launcher.mux.set(mux).is_ok());
    launcher.ok_or(io::ErrorKind::PermissionDenied)?;
    let accept = async {
        while let Some(channel) = incoming.recv().await {
            proxy.spawn(answer(proxy.clone(), node, channel));
        }
    };
    tokio::join!(carry, accept);
    lose(proxy, node, "died");
    Ok(())
}

fn lose(proxy: &SiteProxy, node: NodeId, how: &str) {
    let (rank, site) = (proxy.launchers[&node].ranks[0], proxy.me().site);
    proxy.note(Event::Lost(format!("the node of rank {rank} at {site} {how}")));
    proxy.note(Event::Said(node, FromRankLauncher::Stopped));
}

async fn answer(proxy: Arc<SiteProxy>, node: NodeId, incoming: Incoming) -> io::Result<()> {
    let (purpose, mut channel) = incoming.accept().await?;
    match purpose {
        ChannelToProxy::Control => match control(&proxy, node, &mut channel).await {
            Err(error) if error.kind() == io::ErrorKind::TimedOut => {
                lose(
                    &proxy,
                    node,
                    &format!("was silent for over {:?}", proxy.launch.work.outage_limit),
                );
            }
            _ => lose(&proxy, node, "died"),
        },
        ChannelToProxy::Tunnel(request, priority, route)
            if proxy.node_of.get(&request.from) == Some(&node) =>
        {
            tunnel::forward(&proxy, request, priority, route, &mut channel).await?;
        }
        ChannelToProxy::Tunnel(..) => return Err(io::ErrorKind::PermissionDenied.into()),
        ChannelToProxy::Want(blob) => files::supply(&proxy, blob, &mut channel).await?,
        ChannelToProxy::Base => proxy.base.serve_node(&mut channel).await?,
        ChannelToProxy::Parent(reader) => {
            wire::write(&mut channel, &proxy.base.parent_for(reader)).await?
        }
        ChannelToProxy::Folder => folder::serve_mount(&proxy, node, &mut channel).await?,
        ChannelToProxy::Block(wanted) => return folder::supply(&proxy, wanted, &mut channel).await,
        ChannelToProxy::Recall(recall) => {
            folder::recall::everywhere(&proxy, node, recall).await?;
            wire::write(&mut channel, &()).await?
        }
        ChannelToProxy::IsCancelled => {
            wire::write(&mut channel, &proxy.cancelled.is_cancelled()).await?
        }
        ChannelToProxy::Arrive(rank, objection) if proxy.node_of.get(&rank) == Some(&node) => {
            cuts::arrive(&proxy, rank, objection).await;
            wire::write(&mut channel, &()).await?
        }
        ChannelToProxy::Arrive(..) => return Err(io::ErrorKind::PermissionDenied.into()),
        ChannelToProxy::Exit { wants_rerun } => {
            let ranks = proxy.launchers[&node].ranks.len();
            wire::write(&mut channel, &cuts::exit(&proxy, ranks, wants_rerun).await).await?
        }
        ChannelToProxy::Leave => cuts::leave(&proxy).await,
        ChannelToProxy::Calls(rank, calls) => {
            let disagreement = lock(&proxy.calls).compare(rank, calls);
            disagreement.into_iter().for_each(|it| proxy.fail(it));
        }
        ChannelToProxy::Network => {
            wire::write(&mut channel, &proxy.services.fabric().network()).await?
        }
        ChannelToProxy::ClientApi => {
            let (user, job) = (proxy.launch.owner, proxy.gang.job);
            proxy.services.serve_client_api(user, job, &mut channel).await?;
        }
    }
    channel.shutdown().await
}

async fn control(proxy: &SiteProxy, node: NodeId, channel: &mut Channel) -> io::Result<()> {
    let (mut reader, mut writer) = tokio::io::split(channel);
    wire::write(&mut writer, &launch_spec(proxy, node)).await?;
    let (sender, outbox) = mpsc::unbounded_channel();
    proxy.note(Event::Joined(node, sender));
    // A little less than the rank launcher's own patience, so that the job's status blames the
    // right side.
    let patience = proxy.launch.work.outage_limit + RECOVERY_TIME / 2;
    let listen = async {
        loop {
            match hear_within(patience, wire::read(&mut reader)).await? {
                FromRankLauncher::Heartbeat => {}
                FromRankLauncher::Printed(stream, bytes) => proxy.print(node, stream, &bytes),
                message => proxy.note(Event::Said(node, message)),
            }
        }
    };
    tokio::select! {
        outcome = listen => outcome,
        outcome = speak(&mut writer, outbox) => outcome,
    }
}

async fn speak(
    writer: &mut (impl AsyncWrite + Unpin),
    mut outbox: UnboundedReceiver<Bytes>,
) -> io::Result<()> {
    let heartbeat = Some(wire::encode(&ToRankLauncher::Heartbeat));
    while let Some(encoded) = timeout(HEARTBEAT, outbox.recv()).await.unwrap_or(heartbeat.clone()) {
        writer.write_u32_le(encoded.len() as u32).await?;
        writer.write_all(&encoded).await?;
    }
    Ok(())
}

fn launch_spec(proxy: &SiteProxy, node: NodeId) -> LaunchSpec {
    let (work, checkpoint) = (proxy.launch.work.clone(), &proxy.launch.checkpoint);
    let restored = |&rank: &Rank| {
        (rank, checkpoint.contents.folders.get(&FileGroup::Rank(rank)).cloned().unwrap_or_default())
    };
    let ranks = proxy.launchers[&node].ranks.iter().map(restored).collect();
    let (owner, parts) = (proxy.launch.owner, proxy.launch.parts.clone());
    let first_parts = proxy.launch.first_parts.clone();
    let slots = proxy.launchers[&node].slots;
    let layout = |&rank: &Rank| Some((rank, checkpoint.contents.layouts.get(&rank)?.clone()));
    let layouts = proxy.launchers[&node].ranks.iter().filter_map(layout).collect();
    LaunchSpec {
        owner,
        secret: proxy.launch.secret,
        work,
        parts,
        ranks,
        slots,
        checkpoint: checkpoint.number,
        layouts,
        first_parts,
        striping: proxy.striping.clone(),
    }
}
