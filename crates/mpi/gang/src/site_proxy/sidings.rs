//! The gateways' part in [striped tunnels](crate::striping). One that carries a siding knows nothing of
//! its gang: the siding leads only to a node, which takes it only with the key of one of its tunnels.

use std::{collections::BTreeMap, io};

use gridspan_model::{Network, Peer, Priority, Role, Site, User, mpi::Part};
use gridspan_protocol::{
    call::Call,
    gang::{GangCall, GangId, Siding},
};
use gridspan_transport::{Stream, wire};
use tokio::{
    io::{AsyncWriteExt, BufReader},
    sync::Semaphore,
};
use tokio_util::io::InspectReader;

use super::Services;
use crate::{
    protocol::Striping,
    transfer::{INTER_SITE_STALL, within},
};

/// Each takes a connection and a buffer. With so many, the gateway is busy anyway.
static SIDINGS: Semaphore = Semaphore::const_new(256);

const BUFFER_BYTES: usize = 256 << 10;

/// The other sites to which this site proxy's ranks should stripe their bulk.
pub fn plan(network: &Network, me: Peer, parts: &[Part]) -> BTreeMap<Site, Striping> {
    let round_trips = network.round_trips(me.site);
    let striping = |site: Site| {
        let mut gateways = network.rails.get(&me.site)?.pairs(network.rails.get(&site)?);
        gateways.retain(|&(near, _)| near != me);
        let is_worth_it = network.outruns_a_gateway(me.site) || network.outruns_a_gateway(site);
        let under_way =
            network.outbound(me.site).bytes_per_second * round_trips.get(&site)?.as_secs_f64();
        let window_bytes = Striping::WITHOUT_SIDINGS.window_bytes + 2 * under_way as u64;
        (is_worth_it && !gateways.is_empty()).then_some((site, Striping { gateways, window_bytes }))
    };
    let others = parts.iter().map(|part| part.gateway.site).filter(|&site| site != me.site);
    others.filter_map(striping).collect()
}

/// Passes a siding on, from a node to the far gateway, or from another site to its node.
pub async fn carry(
    services: &dyn Services,
    caller: Peer,
    gang: GangId,
    siding: Siding,
    mut from: Stream,
) -> io::Result<()> {
    let _place = SIDINGS.try_acquire().map_err(|_| io::ErrorKind::ResourceBusy)?;
    let call = Call::Gang(gang, GangCall::Siding(siding));
    let is_leaving = caller.role == Role::Node;
    let opening = async {
        let mut to = match is_leaving {
            true => services.fabric().open(siding.far, Priority::Urgent, siding.route)?,
            false => services.dial_node(siding.door.node).await?,
        };
        to.count_as(call.purpose());
        wire::write(&mut to, &call).await?;
        let user: User = wire::read(&mut to).await?;
        wire::write(&mut from, &user).await.map(|()| (to, user))
    };
    let (mut to, user) = within(INTER_SITE_STALL, opening).await?;
    let count = |bytes: &[u8]| {
        if !is_leaving {
            services.count_wide_area(user, bytes.len() as u64);
        }
    };
    let mut from = BufReader::with_capacity(BUFFER_BYTES, InspectReader::new(from, count));
    tokio::io::copy_buf(&mut from, &mut to).await?;
    to.shutdown().await
}
