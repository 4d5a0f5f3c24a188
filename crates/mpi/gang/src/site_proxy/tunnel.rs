//! The gateways' part of a stream between two ranks. It names ranks and never addresses, so it can
//! lead nowhere but to a rank of its own gang.

use std::io;

use gridspan_model::{Peer, Priority, Route};
use gridspan_protocol::{
    call::Call,
    gang::{GangCall, TunnelRequest},
};
use gridspan_transport::{Stream, wire};
use tokio_util::io::InspectReader;

use super::SiteProxy;
use crate::{mux::Channel, protocol::ChannelToLauncher, pump::pump};

/// Carries a stream from a rank launcher of this site to the other rank's site proxy.
pub async fn forward(
    proxy: &SiteProxy,
    request: TunnelRequest,
    priority: Priority,
    route: Route,
    local: &mut Channel,
) -> io::Result<()> {
    let gateway = proxy.gateway_of(request.to).ok_or(io::ErrorKind::InvalidInput)?;
    let forward = async {
        let mut remote = proxy.services.fabric().open_lasting(gateway, priority, route)?;
        wire::write(&mut remote, &Call::Gang(proxy.gang, GangCall::Tunnel(request))).await?;
        carry(proxy, local, &mut remote).await
    };
    stall_if_broken(proxy, gateway, forward.await).await
}

/// Carries a stream from another site's proxy to a rank launcher of this site.
pub async fn deliver(
    proxy: &SiteProxy,
    from: Peer,
    request: TunnelRequest,
    mut remote: Stream,
) -> io::Result<()> {
    if proxy.gateway_of(request.from) != Some(from) {
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    let mut local = proxy.mux_of(request.to)?.open(&ChannelToLauncher::Tunnel(request)).await?;
    stall_if_broken(proxy, from, carry(proxy, &mut local, &mut remote).await).await
}

async fn carry(proxy: &SiteProxy, local: &mut Channel, remote: &mut Stream) -> io::Result<()> {
    let user = proxy.launch.owner.user();
    let count = |bytes: &[u8]| proxy.services.count_wide_area(user, bytes.len() as u64);
    let remote = &mut InspectReader::new(remote, count);
    pump(local, remote, proxy.folder.as_ref().map(|it| &it.known)).await
}

/// The rank's end stays open until the job is halted, or the rank would fail as if by its own
/// fault.
async fn stall_if_broken(
    proxy: &SiteProxy,
    gateway: Peer,
    outcome: io::Result<()>,
) -> io::Result<()> {
    if outcome.is_err() {
        proxy.lose_path(gateway, outcome);
        proxy.over.cancelled().await;
    }
    Ok(())
}
