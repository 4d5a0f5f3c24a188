//! Refuses a job whose files could not fit the gateways even if their disks were empty.

use std::collections::BTreeMap;

use futures::future::join_all;
use gridspan_model::{
    Peer, Priority, Site,
    job::{Divisible, Work},
};
use gridspan_protocol::{call::Call, request::Response};
use gridspan_transport::{heartbeat, wire};

use super::Context;
use crate::{calls, gateway::broadcast::WholeFiles, scratch, tasks::blocking, transfer::within};

/// Files of this size take so long to send that a question to every gateway delays nothing.
const WORTH_ASKING_BYTES: u64 = 1 << 30;

pub async fn refusal(context: &Context, work: &Work) -> Option<Response> {
    let Work::Divisible(work) = work else { return None };
    let sizes = work.files.iter().map(|file| file.origin.bytes());
    if sizes.fold(0, u64::saturating_add)
        <= context.store.disk.total_bytes().min(WORTH_ASKING_BYTES)
    {
        return None;
    }
    let gateways = Vec::from_iter(context.fabric.config().gateways().map(|(gateway, _)| gateway));
    let answers = join_all(gateways.iter().map(|&gateway| ask(context, gateway))).await;
    let mut rooms = BTreeMap::new();
    for (gateway, answer) in gateways.iter().zip(answers) {
        let room: &mut u64 = rooms.entry(gateway.site).or_default();
        // A gateway that does not answer may have any room.
        *room = answer.unwrap_or(u64::MAX).max(*room);
    }
    objection(work, &rooms).map(Response::Rejected)
}

pub async fn greatest_budget(context: &Context) -> u64 {
    let config = context.home.config.clone();
    let data = context.data.clone();
    blocking(move || scratch::greatest_budget(&config, &data)).await
}

async fn ask(context: &Context, gateway: Peer) -> Option<u64> {
    let asking = async {
        if gateway == context.fabric.peer() {
            return Ok(greatest_budget(context).await);
        }
        let call = &Call::GreatestBudget;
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
