//! Refuses a job whose files could not fit the gateways or the compute hosts, even if their disks were empty.

use std::collections::BTreeMap;

use futures::{StreamExt, future::join_all, stream};
use gridspan_model::{
    Peer, Priority, Site,
    job::{Divisible, Work},
};
use gridspan_protocol::{call::Call, request::Response};
use gridspan_scheduler::gateway::files::WholeFiles;
use gridspan_transport::{heartbeat, wire};

use super::Context;
use crate::{calls, scratch, tasks::blocking, transfer::within};

/// Files of this size take so long to send that a question to every gateway delays nothing.
const WORTH_ASKING_BYTES: u64 = 1 << 30;

/// Each costs a connection.
const HOSTS_AT_ONCE: usize = 64;

pub async fn refusal(context: &Context, work: &Work) -> Option<Response> {
    let Work::Divisible(work) = work else { return None };
    let sizes = work.files.iter().map(|file| file.origin.bytes());
    if sizes.fold(0, u64::saturating_add)
        <= context.store.disk.total_bytes().min(WORTH_ASKING_BYTES)
    {
        return None;
    }
    let gateways = Vec::from_iter(context.fabric.config().gateways().map(|(gateway, _)| gateway));
    let answers =
        join_all(gateways.iter().map(|&gateway| ask(context, gateway, &Call::GreatestBudget)))
            .await;
    let mut rooms = BTreeMap::new();
    for (gateway, answer) in gateways.iter().zip(answers) {
        let room: &mut u64 = rooms.entry(gateway.site).or_default();
        // A gateway that does not answer may have any room.
        *room = answer.unwrap_or(u64::MAX).max(*room);
    }
    match objection(work, &rooms) {
        None => objection_of_hosts(context, work, &gateways).await,
        found => found,
    }
    .map(Response::Rejected)
}

/// Some host that may compute must hold the files that are not cropped. If a site does not answer, or
/// none has hosts yet, one may.
async fn objection_of_hosts(
    context: &Context,
    work: &Divisible,
    gateways: &[Peer],
) -> Option<String> {
    let network = context.fabric.network();
    let mut one_a_site = BTreeMap::new();
    for &gateway in gateways.iter().filter(|gateway| work.needs.allows_site(gateway.site)) {
        let chosen = one_a_site.entry(gateway.site).or_insert(gateway);
        if !network.reachable.contains(chosen) {
            *chosen = gateway;
        }
    }
    let asked = one_a_site.values().map(|&gateway| ask(context, gateway, &Call::GreatestHost));
    let room = join_all(asked).await.into_iter().try_fold(0, |most, room| Some(room?.max(most)))?;
    let needed = work.file_bytes();
    (1..needed).contains(&room).then(|| {
        format!(
            "the job's files take {needed} bytes on each compute host, and none has room for more than \
             {room}. Use smaller files or --crop, or have an operator give the nodes a larger disk"
        )
    })
}

/// The most that one of this site's compute hosts could hold. Zero without hosts.
pub async fn greatest_host(context: &Context) -> u64 {
    let ask = |address| async move {
        let mut stream = calls::call_node(&context.fabric, address, &Call::GreatestBudget).await?;
        wire::read::<u64>(&mut stream).await
    };
    let answers = stream::iter(context.hosts.addresses()).map(ask).buffer_unordered(HOSTS_AT_ONCE);
    let greatest = answers.fold(0, |most, room| async move { room.unwrap_or(u64::MAX).max(most) });
    tokio::time::timeout(heartbeat::SILENCE, greatest).await.unwrap_or(u64::MAX)
}

pub async fn greatest_budget(context: &Context) -> u64 {
    let config = context.home.config.clone();
    let data = context.data.clone();
    blocking(move || scratch::greatest_budget(&config, &data)).await
}

/// The greatest of this site's gateways' budgets. One that does not answer may have any room.
pub async fn greatest_budget_at_site(context: &Context) -> u64 {
    let gateways = Vec::from_iter(context.fabric.config().gateways().map(|(gateway, _)| gateway));
    let here = gateways.into_iter().filter(|gateway| gateway.site == context.fabric.peer().site);
    let answers = join_all(here.map(|gateway| ask(context, gateway, &Call::GreatestBudget))).await;
    answers.into_iter().map(|room| room.unwrap_or(u64::MAX)).max().unwrap_or(u64::MAX)
}

async fn ask(context: &Context, gateway: Peer, call: &Call) -> Option<u64> {
    let asking = async {
        let stream = calls::call_member(&context.fabric, gateway, Priority::Interactive, call);
        wire::read(&mut stream.await?).await
    };
    within(heartbeat::SILENCE, asking).await.ok()
}

/// Each site must hold the files that begin there, and some site that may compute must hold all.
/// `rooms` has the most that any gateway of each site can take.
fn objection(work: &Divisible, rooms: &BTreeMap<Site, u64>) -> Option<String> {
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
