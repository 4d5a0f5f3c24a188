//! A node's part in a gang. It lasts as long as its connection to the hub, and takes its ranks and
//! their files with it when it is dropped.

mod directory;
mod output;
mod ranks;
mod service;
mod snapshots;
mod workplace;

use std::{
    collections::BTreeMap,
    io,
    net::{IpAddr, Ipv4Addr},
    path::PathBuf,
    sync::{Arc, Mutex},
    time::SystemTime,
};

use anyhow::{Context, Result, bail};
use gridspan_fabric::{Home, wire};
use gridspan_model::{NodeId, Peer, Site, mpi::Rank};
use gridspan_schedule::{
    call::Call,
    gang::{Failure, GangCall, GangId, RECOVERY_TIME},
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::UdpSocket,
    process::ChildStdin,
    sync::{self, mpsc},
    time::timeout,
};
use tokio_util::sync::CancellationToken;

use self::{directory::Directory, service::Inbox, snapshots::Snapshots, workplace::Scratch};
use super::{
    mux::{self, Incoming, Mux},
    protocol::{Briefing, FromSeat, HEARTBEAT, Share, ToSeat, Upward},
};
use crate::transfer::{FAR_STALL, within};

/// Messages that may wait for the hub. When it is full, ranks that print are held up.
const OUTBOX_MESSAGES: usize = 16;

/// What a seat needs of its node.
pub struct Host {
    pub home: Home,
    pub node: NodeId,
    pub data: PathBuf,
    pub host_data: PathBuf,
    /// What ranks may not read.
    pub hidden: Vec<PathBuf>,
    pub environment_file: Option<PathBuf>,
}

struct Seat {
    host: Arc<Host>,
    gang: GangId,
    briefing: Briefing,
    address: Ipv4Addr,
    mux: Mux,
    outbox: mpsc::Sender<FromSeat>,
    scratch: Scratch,
    directory: Mutex<Directory>,
    inboxes: BTreeMap<Rank, Inbox>,
    snapshots: Snapshots,
    /// Rank 0's, once it has been started here.
    input: sync::SetOnce<Mutex<Option<ChildStdin>>>,
    /// The ranks are to be killed.
    stop: CancellationToken,
    /// The seat is gone, and its tasks go with it.
    over: CancellationToken,
}

/// The ranks start once `drained` is ready. Returns when the hub is gone, or has long been silent.
pub async fn take(host: Arc<Host>, gang: GangId, gateway: Peer, drained: impl Future) -> Result<()> {
    let gateways = host.home.config.site(gateway.site).into_iter().flat_map(|site| &site.gateways);
    let mut gateways = gateways.filter(|listed| listed.name == gateway.name);
    let inside = &gateways.next().with_context(|| format!("{gateway} is not listed"))?.inside;
    let address = own_address(inside).await?;
    let (_, mut connection) = gridspan_fabric::dial(&host.home.credentials, inside).await?;
    wire::write(&mut connection, &Call::Gang(gang, GangCall::Join(host.node))).await?;
    let (mux, incoming, carry) = mux::start(connection, yamux::Mode::Client);
    tokio::select! {
        // First, so that no rank outlives the connection and reads the end of its tunnels.
        biased;
        () = carry => Ok(()),
        outcome = sit(host.clone(), gang, address, mux, incoming, drained) => outcome,
    }
}

async fn own_address(gateway: &str) -> Result<Ipv4Addr> {
    let probe = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).await?;
    probe.connect(gateway).await.context("MPI jobs need IPv4 within each site")?;
    let IpAddr::V4(address) = probe.local_addr()?.ip() else { bail!("the probe is IPv4") };
    Ok(address)
}

async fn sit(
    host: Arc<Host>,
    gang: GangId,
    address: Ipv4Addr,
    mux: Mux,
    mut incoming: mpsc::UnboundedReceiver<Incoming>,
    drained: impl Future,
) -> Result<()> {
    let (mut reader, mut writer) = tokio::io::split(mux.open(&Upward::Control).await?);
    let briefing: Briefing = within(FAR_STALL, wire::read(&mut reader)).await?;
    let (outbox, to_say) = mpsc::channel(OUTBOX_MESSAGES);
    let seat = Arc::new(Seat::new(host, gang, briefing, address, mux, outbox)?);
    let _ends_its_tasks = seat.over.clone().drop_guard();
    let (fences, completed) = mpsc::unbounded_channel();
    let accept = async {
        while let Some(channel) = incoming.recv().await {
            seat.spawn(service::answer_hub(seat.clone(), channel));
        }
    };
    tokio::select! {
        outcome = listen(&seat, &mut reader, fences) => Ok(outcome?),
        outcome = speak(&mut writer, to_say) => Ok(outcome?),
        () = accept => Ok(()),
        never = ranks::run(&seat, drained, completed) => match never {},
    }
}

async fn listen(
    seat: &Arc<Seat>,
    hub: &mut (impl AsyncRead + Unpin),
    fences: mpsc::UnboundedSender<Share>,
) -> io::Result<()> {
    loop {
        match within(seat.briefing.work.outage_limit + RECOVERY_TIME, wire::read(hub)).await? {
            ToSeat::Heartbeat => {}
            ToSeat::Fence(everyones) => drop(fences.send(everyones)),
            ToSeat::List(cargo) => seat.spawn(snapshots::list(seat.clone(), cargo)),
            ToSeat::Stop => seat.stop.cancel(),
        }
    }
}

async fn speak(
    hub: &mut (impl AsyncWrite + Unpin),
    mut messages: mpsc::Receiver<FromSeat>,
) -> io::Result<()> {
    while let Some(message) = timeout(HEARTBEAT, messages.recv()).await.unwrap_or(Some(FromSeat::Heartbeat)) {
        wire::write(hub, &message).await?;
    }
    Ok(())
}

impl Seat {
    fn new(
        host: Arc<Host>,
        gang: GangId,
        briefing: Briefing,
        address: Ipv4Addr,
        mux: Mux,
        outbox: mpsc::Sender<FromSeat>,
    ) -> Result<Self> {
        Ok(Self {
            scratch: Scratch::new(&host, gang)?,
            directory: Mutex::new(Directory::new(gang, &briefing)),
            inboxes: briefing.ranks.keys().map(|&rank| (rank, Inbox::new())).collect(),
            snapshots: Snapshots::new(&briefing),
            input: sync::SetOnce::new(),
            stop: CancellationToken::new(),
            over: CancellationToken::new(),
            host,
            gang,
            briefing,
            address,
            mux,
            outbox,
        })
    }

    fn site(&self) -> Site {
        self.host.home.credentials.peer().site
    }

    async fn say(&self, message: FromSeat) {
        let _ = self.outbox.send(message).await;
    }

    /// Ends the job for good.
    async fn fail(&self, exit_code: u8, message: String) {
        let at = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        self.say(FromSeat::Failed(Failure { at, exit_code, message })).await;
    }

    /// Ends the job for good, for a reason that is no rank's.
    async fn give_up(&self, error: anyhow::Error) {
        self.fail(1, format!("at {} ({}): {error:#}", self.site(), self.address)).await;
    }

    fn spawn(&self, task: impl Future<Output: Send> + Send + 'static) {
        let task = self.over.clone().run_until_cancelled_owned(task);
        tokio::spawn(async { drop(task.await) });
    }
}
