//! Finds out whether a job's files could not fit the gateways or the compute hosts, even if their disks were empty.

use std::collections::BTreeMap;

use futures::future::join_all;
use gridspan_catalog::files::WholeFiles;
use gridspan_io::transfer::within;
use gridspan_model::{Peer, Priority, Site, job::Divisible};
use gridspan_protocol::call::Call;
use gridspan_transport::{Fabric, heartbeat, wire};

use crate::calls;

/// Why the job could never run, with the sizes.
pub async fn objection(fabric: &Fabric, work: &Divisible) -> Option<String> {
    let gateways = Vec::from_iter(fabric.config().gateways().map(|(gateway, _)| gateway));
    match lasting_objection(fabric, work).await {
        None => objection_of_hosts(fabric, work, &gateways).await,
        found => found,
    }
}

/// The same without the compute hosts, of which a larger one may only be restarting.
pub async fn lasting_objection(fabric: &Fabric, work: &Divisible) -> Option<String> {
    let gateways = Vec::from_iter(fabric.config().gateways().map(|(gateway, _)| gateway));
    let answers =
        join_all(gateways.iter().map(|&gateway| ask(fabric, gateway, &Call::GreatestBudget))).await;
    let mut rooms = BTreeMap::new();
    for (gateway, answer) in gateways.iter().zip(answers) {
        let room: &mut u64 = rooms.entry(gateway.site).or_default();
        // A gateway that does not answer may have any room.
        *room = answer.unwrap_or(u64::MAX).max(*room);
    }
    objection_of_gateways(work, &rooms)
}

/// Some host that may compute must hold the files that are not cropped. If a site does not answer, or
/// none has hosts yet, one may.
async fn objection_of_hosts(
    fabric: &Fabric,
    work: &Divisible,
    gateways: &[Peer],
) -> Option<String> {
    let network = fabric.network();
    let mut one_a_site = BTreeMap::new();
    for &gateway in gateways.iter().filter(|gateway| work.needs.allows_site(gateway.site)) {
        let chosen = one_a_site.entry(gateway.site).or_insert(gateway);
        if !network.reachable.contains(chosen) {
            *chosen = gateway;
        }
    }
    let asked = one_a_site.values().map(|&gateway| ask(fabric, gateway, &Call::GreatestHost));
    let room = join_all(asked).await.into_iter().try_fold(0, |most, room| Some(room?.max(most)))?;
    let needed = work.file_bytes();
    (1..needed).contains(&room).then(|| {
        format!(
            "the job's files take {needed} bytes on each compute host, and none has room for more than \
             {room}. Use smaller files or --crop, or have an operator give the nodes a larger disk"
        )
    })
}

pub async fn ask(fabric: &Fabric, gateway: Peer, call: &Call) -> Option<u64> {
    let asking = async {
        let stream = calls::call_member(fabric, gateway, Priority::Interactive, call);
        wire::read(&mut stream.await?).await
    };
    within(heartbeat::SILENCE, asking).await.ok()
}

/// Each site must hold the files that begin there, and some site that may compute must hold all.
/// `rooms` has the most that any gateway of each site can take.
fn objection_of_gateways(work: &Divisible, rooms: &BTreeMap<Site, u64>) -> Option<String> {
    let lack = |site: Site, needed: u64| {
        let room = rooms[&site];
        (needed > room).then(|| {
            format!(
                "the job's files take {needed} bytes at {site}, where no gateway has room for more \
                 than {room}. Use smaller files, or have its operator give the gateways a larger \
                 disk or `disk_mib`"
            )
        })
    };
    let sites = || rooms.keys().copied();
    sites().find_map(|site| lack(site, WholeFiles::at(site, work).own_bytes)).or_else(|| {
        let computing = sites().filter(|&site| work.needs.allows_site(site));
        let lacks = computing.map(|site| lack(site, WholeFiles::at(site, work).bytes()));
        lacks.collect::<Option<Vec<_>>>()?.pop()
    })
}
