//! Answers `gridspan cache`: what each site holds, perhaps after clearing some of it.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use gridspan_daemon::calls;
use gridspan_io::transfer::INTER_SITE_STALL;
use gridspan_model::{Peer, Role, Site};
use gridspan_protocol::{
    cache::{DiskUsage, Filter, Request, SiteUsage},
    call::Call,
};
use gridspan_transport::heartbeat;

use super::{Context, ask_each, call, hosts};

/// `None` for a site that does not answer. An operator's `Filter::All` is for their own site alone,
/// and a user is not told the names of what others have used.
pub async fn everywhere(
    context: &Context,
    caller: Peer,
    clear: Option<Filter>,
) -> BTreeMap<Site, Option<SiteUsage>> {
    let (config, network) = (context.fabric.config(), context.fabric.network());
    let ask = async |site: Site| {
        let clear = clear.clone().filter(|it| *it != Filter::All || site == caller.site);
        let mut gateways = network.reachable.iter().filter(|it| it.role == Role::Gateway);
        let gateway = *gateways.find(|it| it.site == site)?;
        let call = Call::SiteCache { clear };
        let mut usage: SiteUsage = calls::ask(&context.fabric, gateway, &call).await.ok()?;
        let datasets = usage.disks.iter_mut().flat_map(|disk| &mut disk.datasets);
        for other in
            datasets.filter(|it| caller.role == Role::User && it.dataset.user != caller.user())
        {
            other.dataset.name.clear();
        }
        Some(usage)
    };
    let sites = Vec::from_iter(config.sites.iter().map(|site| site.name));
    let answers = join_all(sites.iter().map(|&site| ask(site))).await;
    sites.into_iter().zip(answers).collect()
}

pub async fn here(context: &Context, clear: Option<Filter>) -> SiteUsage {
    let ask = |host| {
        let request = Request::Usage { clear: clear.clone() };
        async move {
            heartbeat::listen::<Vec<DiskUsage>>(&mut call(context, host, request).await?).await
        }
    };
    let (hosts, me) = (hosts(context), context.fabric.peer());
    let gateways = context.fabric.config().site(me.site).map_or(0, |site| site.gateways.len());
    let nodes = BTreeSet::from_iter(context.cache.nodes.lock().unwrap().values().copied());
    let expected = hosts.len().max(gateways + nodes.len());
    let answers = ask_each(hosts, INTER_SITE_STALL, ask).await;
    SiteUsage {
        silent_hosts: (expected - answers.len()) as u64,
        disks: answers.into_iter().flat_map(|(_, disks)| disks).collect(),
    }
}
