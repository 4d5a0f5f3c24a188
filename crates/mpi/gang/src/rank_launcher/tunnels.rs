//! A node's ends of its ranks' tunnels, and of the sidings of those that are [striped](crate::striping).

use std::{
    collections::HashMap,
    io,
    sync::{Arc, Mutex, Weak},
};

use gridspan_model::{Priority, Route, User, mpi::Rank};
use gridspan_protocol::{
    call::{Call, Machine},
    gang::{GangCall, Siding, SidingDoor, SidingKey, TunnelRequest, TunnelTarget},
};
use gridspan_transport::{Stream, wire};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_util::sync::CancellationToken;

use super::RankLauncher;
use crate::{
    lock,
    mux::Channel,
    protocol::{ChannelToProxy, Striping},
    pump::pump,
    striping::Tunnel,
    transfer::{INTER_SITE_STALL, within},
};

/// The striped tunnels that end on a node. Only the other end of each learns its key.
#[derive(Default)]
pub struct Doors(Mutex<HashMap<SidingKey, Door>>);

#[derive(Clone)]
struct Door {
    tunnel: Weak<Tunnel>,
    user: User,
    closed: CancellationToken,
}

impl Doors {
    /// Tells the gateway whose bytes these are, and then takes them in.
    pub async fn serve(&self, key: SidingKey, mut siding: Stream) -> io::Result<()> {
        let Door { tunnel, user, closed } =
            lock(&self.0).get(&key).cloned().ok_or(io::ErrorKind::NotFound)?;
        let tunnel = tunnel.upgrade().ok_or(io::ErrorKind::NotFound)?;
        wire::write(&mut siding, &user).await?;
        closed.run_until_cancelled(tunnel.read_siding(siding)).await.unwrap_or(Ok(()))
    }

    fn open(&self, door: Door) -> SidingKey {
        let (key, mut doors) = (SidingKey(rand::random()), lock(&self.0));
        doors.retain(|_, door| !door.closed.is_cancelled());
        doors.insert(key, door);
        key
    }
}

/// Joins a rank here to another, until both have closed their ends.
pub async fn open(
    launcher: &RankLauncher,
    rank: &mut (impl AsyncRead + AsyncWrite + Unpin),
    (from, to, target): (Rank, Rank, TunnelTarget),
    priority: Priority,
    route: Route,
) -> io::Result<()> {
    let is_bulk = priority != Priority::Interactive;
    let striped = (is_bulk && striping(launcher, to).is_some()).then_some(route);
    let request = TunnelRequest { from, to, target, striped };
    let channel = launcher.mux.open(&ChannelToProxy::Tunnel(request, priority, route)).await?;
    carry(launcher, rank, channel, to, striped).await
}

/// Carries either end of a tunnel to the rank `other`.
pub async fn carry(
    launcher: &RankLauncher,
    rank: &mut (impl AsyncRead + AsyncWrite + Unpin),
    mut channel: Channel,
    other: Rank,
    striped: Option<Route>,
) -> io::Result<()> {
    let Some(route) = striped else { return pump(rank, &mut channel, None).await };
    // The two sites may have judged the links differently.
    let Striping { gateways, window_bytes } =
        striping(launcher, other).cloned().unwrap_or(Striping::WITHOUT_SIDINGS);
    let tunnel = Arc::new(Tunnel::new(window_bytes, gateways.len()));
    let closed = CancellationToken::new();
    let _closes = closed.clone().drop_guard();
    let (node, user) = (&launcher.node, launcher.spec.owner.user());
    let key = node.services.doors().open(Door { tunnel: Arc::downgrade(&tunnel), user, closed });
    let dial = |number: usize, door| {
        let (near, far) = gateways[number];
        let call = Call::Gang(launcher.gang, GangCall::Siding(Siding { far, door, route }));
        within(INTER_SITE_STALL, async move {
            let mut siding = node.services.call(Machine::Gateway(near), &call).await?;
            wire::read::<User>(&mut siding).await.map(|_| siding)
        })
    };
    tunnel.run(rank, channel, SidingDoor { node: node.hello.node, key }, dial).await
}

fn striping(launcher: &RankLauncher, other: Rank) -> Option<&Striping> {
    let place = *lock(&launcher.directory).world.site_of.get(other as usize)?;
    launcher.spec.striping.get(&launcher.spec.parts[usize::from(place)].gateway.site)
}
