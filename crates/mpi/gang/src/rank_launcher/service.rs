//! Answers a rank launcher's ranks, and the channels that its site proxy opens. Both ends of the
//! tunnel are here.

use std::{
    io,
    net::{SocketAddr, SocketAddrV4},
    os::{linux::net::SocketAddrExt, unix::net as unix},
    sync::Arc,
};

use gridspan_executor::sandbox::Descendant;
use gridspan_launcher::ProcessTree;
use gridspan_model::{Network, Priority, Route, mpi::Rank};
use gridspan_protocol::gang::{TunnelRequest, TunnelTarget, Waiting};
use gridspan_rank::{
    Arrival, World,
    protocol::{Request, stand_in},
};
use gridspan_transport::{listen_within, wire};
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt},
    net::{TcpSocket, UnixListener, UnixStream},
    sync::{Mutex, mpsc},
};

use super::{RankLauncher, cuts};
use crate::{
    folder_protocol::send_block,
    lock,
    mux::{Channel, Incoming},
    protocol::{ChannelToLauncher, ChannelToProxy, Sweep},
    pump::pump,
    transfer,
};

/// Streams that a rank has yet to accept. Each holds a channel, and those are bounded.
pub struct Inbox {
    arrivals: mpsc::UnboundedSender<(Arrival, Channel)>,
    waiting: Mutex<mpsc::UnboundedReceiver<(Arrival, Channel)>>,
}

impl Inbox {
    pub fn new() -> Self {
        let (arrivals, waiting) = mpsc::unbounded_channel();
        Self { arrivals, waiting: Mutex::new(waiting) }
    }
}

/// The rank's socket, and its name. Another job cannot foresee that, and so cannot take it first.
pub fn bind(launcher: &RankLauncher, rank: Rank) -> io::Result<(UnixListener, String)> {
    let name = format!("gridspan-{}-{rank}-{:032x}", launcher.gang.job, rand::random::<u128>());
    let listener = unix::UnixListener::bind_addr(&unix::SocketAddr::from_abstract_name(&name)?)?;
    lock(&launcher.directory).firewall.allow_abstract(&name);
    listener.set_nonblocking(true)?;
    Ok((UnixListener::from_std(listener)?, name))
}

/// Anybody on the host can see the socket's name, so only the rank's family is answered, and
/// whomever this job's own firewall has connected.
pub async fn answer_rank(
    launcher: Arc<RankLauncher>,
    rank: Rank,
    socket: UnixListener,
    family: ProcessTree,
) {
    let error = loop {
        let stream = match socket.accept().await {
            Ok((stream, _)) => stream,
            Err(error) => break error,
        };
        let process = stream.peer_cred().ok().and_then(|peer| peer.pid());
        let has_passed = lock(&launcher.directory).firewall.has_connected(&stream);
        if has_passed || process.is_some_and(|id| family.includes(id)) {
            let serving = launcher.clone();
            launcher.spawn(async move {
                fail_if_exhausted(&serving, serve(&serving, rank, family, stream).await).await
            });
        }
    };
    fail_if_exhausted(&launcher, Err(error)).await;
}

pub async fn answer_site_proxy(launcher: Arc<RankLauncher>, incoming: Incoming) {
    let serve = async {
        match incoming.accept().await? {
            (ChannelToLauncher::Tunnel(tunnel), channel) => {
                deliver(&launcher, tunnel, channel).await
            }
            (ChannelToLauncher::Give(blob), mut channel) => {
                let file = launcher.snapshots.open(blob).ok_or(io::ErrorKind::NotFound)??;
                transfer::send_range(&mut channel, &file, 0..blob.bytes, std::time::Duration::MAX)
                    .await?;
                channel.shutdown().await
            }
            (ChannelToLauncher::Block(piece, block), mut channel) => {
                let folder = launcher.folder.get().ok_or(io::ErrorKind::NotFound)?;
                match folder.pieces.block(piece, block) {
                    Ok(bytes) => send_block(&mut channel, bytes.as_deref()).await,
                    Err(error) => folder.halt(error, true).await,
                }
            }
            (ChannelToLauncher::Sweep(sweep), mut channel) => {
                cuts::obey(&launcher, sweep).await;
                let objection = match sweep {
                    Sweep::Prepare => cuts::objection(&launcher).await,
                    _ => None,
                };
                wire::write(&mut channel, &objection).await?;
                channel.shutdown().await
            }
            (ChannelToLauncher::Recall(recall), mut channel) => {
                launcher.folder.get().ok_or(io::ErrorKind::NotFound)?.obey(recall).await;
                wire::write(&mut channel, &()).await?;
                channel.shutdown().await
            }
            (ChannelToLauncher::Input, mut channel) => {
                let input = lock(launcher.input.wait().await).take();
                tokio::io::copy(&mut channel, &mut input.ok_or(io::ErrorKind::NotFound)?)
                    .await
                    .map(drop)
            }
        }
    };
    fail_if_exhausted(&launcher, serve.await).await;
}

/// Most errors here are a rank closing a socket. These would leave the job hanging.
pub async fn fail_if_exhausted(launcher: &RankLauncher, outcome: io::Result<()>) {
    let Err(error) = outcome else { return };
    let advice = match error.raw_os_error() {
        Some(libc::EMFILE | libc::ENFILE) => "the node has run out of file descriptors (ulimit -n)",
        Some(libc::EADDRINUSE | libc::EADDRNOTAVAIL | libc::ENOBUFS) => {
            "the node has run out of ports"
        }
        None if error.kind() == io::ErrorKind::AddrInUse => "the node has run out of ports",
        _ => return,
    };
    launcher.give_up(anyhow::Error::from(error).context(advice)).await;
}

async fn serve(
    launcher: &RankLauncher,
    from: Rank,
    family: ProcessTree,
    mut stream: UnixStream,
) -> io::Result<()> {
    match wire::read(&mut stream).await? {
        Request::World => {
            let world = World { rank: from, ..lock(&launcher.directory).world.clone() };
            wire::write(&mut stream, &world).await
        }
        Request::Network => {
            let network: Network =
                wire::read(&mut launcher.mux.open(&ChannelToProxy::Network).await?).await?;
            wire::write(&mut stream, &network).await
        }
        Request::Open { to, tag, priority, route } => {
            let tunnel = TunnelRequest { from, to, target: TunnelTarget::Tag(tag) };
            relay(launcher, &mut stream, ChannelToProxy::Tunnel(tunnel, priority, route)).await
        }
        Request::Accept => {
            let arrived = launcher.inboxes[&from].waiting.lock().await.recv().await;
            let (arrival, mut channel) = arrived.ok_or(io::ErrorKind::BrokenPipe)?;
            wire::write(&mut stream, &arrival).await?;
            pump(&mut stream, &mut channel, None).await
        }
        Request::Abort(message) => {
            launcher.fail(1, format!("{}: {message}", launcher.name(from))).await;
            std::future::pending().await
        }
        Request::Listening(port) => {
            lock(&launcher.directory).listen(from, port);
            wire::write(&mut stream, &()).await
        }
        Request::Loaded(build) => {
            let checked = lock(&launcher.directory).loaded(build, launcher.site());
            if let Err(error) = checked {
                launcher.give_up(error).await;
                return std::future::pending().await;
            }
            wire::write(&mut stream, &()).await
        }
        Request::Finalizing { waited, elapsed, most_memory_bytes } => {
            let sharers = launcher.spec.sharers(from);
            let waiting = Waiting::of_rank(waited, elapsed, sharers, most_memory_bytes);
            lock(&launcher.waiting).insert(from, waiting);
            wire::write(&mut stream, &()).await
        }
        Request::Connect(address) => connect(launcher, from, address, stream).await,
        Request::Checkpoint => {
            cuts::join(launcher, from).await;
            wire::write(&mut stream, &()).await
        }
        Request::Leaving => {
            cuts::leave(launcher).await;
            wire::write(&mut stream, &()).await
        }
        Request::Calls(calls) => {
            launcher.mux.open(&ChannelToProxy::Calls(from, calls)).await?.shutdown().await?;
            wire::write(&mut stream, &()).await
        }
        Request::Process(id) => {
            let followed = family.find(id).and_then(Descendant::follow);
            lock(&launcher.in_mpi).insert(from, (id, followed));
            lock(&launcher.with_library).insert(from);
            wire::write(&mut stream, &()).await
        }
        Request::Progress { collective, messages } => {
            let calls = gridspan_folder::Calls { collective, messages };
            launcher.folder.get().inspect(|folder| folder.note_calls(from, calls));
            wire::write(&mut stream, &()).await
        }
        Request::Unflushed(files) => {
            super::unflushed::note(launcher, from, files).await;
            wire::write(&mut stream, &()).await
        }
        Request::LackedRoom { device } => {
            launcher.room.note_failed_write(device);
            wire::write(&mut stream, &()).await
        }
        Request::Consulted(found) => {
            launcher.folder.get().inspect(|folder| folder.note_consulted(from, found));
            wire::write(&mut stream, &()).await
        }
        Request::ClientApi => relay(launcher, &mut stream, ChannelToProxy::ClientApi).await,
    }
}

async fn relay(
    launcher: &RankLauncher,
    rank: &mut (impl AsyncRead + AsyncWrite + Unpin),
    purpose: ChannelToProxy,
) -> io::Result<()> {
    pump(rank, &mut launcher.mux.open(&purpose).await?, None).await
}

async fn connect(
    launcher: &RankLauncher,
    from: Rank,
    address: SocketAddrV4,
    mut caller: UnixStream,
) -> io::Result<()> {
    let Some(to) = lock(&launcher.directory).remote_rank_at(address) else {
        return wire::write(&mut caller, &None::<SocketAddrV4>).await;
    };
    // From the top, since the MPIs take theirs from the bottom.
    let ports = launcher.node.ports.range().rev();
    let listener = listen_within(stand_in(to).into(), ports)?;
    let local = SocketAddrV4::new(stand_in(to), listener.local_addr()?.port());
    let firewall = lock(&launcher.directory).firewall.clone();
    firewall.allow(local);
    let accepted = async {
        wire::write(&mut caller, &Some(local)).await?;
        drop(caller);
        listener.accept().await
    };
    let accepted = accepted.await;
    firewall.forbid(local);
    let (mut socket, _) = accepted?;
    drop(listener);
    socket.set_nodelay(true)?;
    let tunnel = TunnelRequest { from, to, target: TunnelTarget::Port(address.port()) };
    relay(launcher, &mut socket, ChannelToProxy::Tunnel(tunnel, Priority::Urgent, Route::Any)).await
}

async fn deliver(
    launcher: &RankLauncher,
    TunnelRequest { from, to, target }: TunnelRequest,
    mut channel: Channel,
) -> io::Result<()> {
    match target {
        TunnelTarget::Tag(tag) => {
            let inbox = launcher.inboxes.get(&to).ok_or(io::ErrorKind::NotFound)?;
            inbox
                .arrivals
                .send((Arrival { from, tag }, channel))
                .map_err(|_| io::ErrorKind::BrokenPipe.into())
        }
        TunnelTarget::Port(port) if lock(&launcher.directory).is_listening(to, port) => {
            let socket = TcpSocket::new_v4()?;
            socket.bind(SocketAddr::from((stand_in(from), 0)))?;
            let mut socket = socket.connect(SocketAddr::from((launcher.address, port))).await?;
            socket.set_nodelay(true)?;
            pump(&mut socket, &mut channel, None).await
        }
        TunnelTarget::Port(_) => Err(io::ErrorKind::PermissionDenied.into()),
    }
}
