//! Kept outputs in the site's cache, where they stay until their job is removed.
//!
//! Each output ranks the cache hosts in an order of its own, and lies on the first that had room. So
//! any gateway finds it at once, with no directory.

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use gridspan_daemon::get::{Answer, put::Source};
use gridspan_model::{
    Peer, Site, User,
    job::{Blob, Keeping},
};
use gridspan_protocol::cache::{
    Dataset, DatasetId, FileKey, Filter, Host, Key, Kind, NewEntry, Placement,
};
use gridspan_site::gateway::SourceFault;
use tokio::time::sleep;

use super::{Context, census, check, get, hosts, sink, usage};
use crate::held::keeping_of;

/// The outputs of a removed job go within twice this time.
const SWEEP_INTERVAL: Duration = Duration::from_secs(10);

const SICKNESS_POLL: Duration = Duration::from_secs(1);

/// The user is in the key, since to know an output's digest must not be enough to read it.
pub(super) fn file_key(user: User, dataset: u64) -> FileKey {
    let hash = blake3::derive_key("gridspan kept outputs", format!("{user}/{dataset}").as_bytes());
    FileKey(hash.as_chunks().0[0])
}

fn dataset_id(user: User, dataset: u64) -> DatasetId {
    DatasetId::of_file(*file_key(user, dataset).keys().start())
}

pub fn dataset(user: User, keeping: &Keeping) -> Dataset {
    let id = dataset_id(user, keeping.dataset);
    Dataset { id, kind: Kind::Kept, size: (0, 0), name: keeping.job.clone(), user }
}

pub(super) fn key(user: User, dataset: u64, output: Blob) -> Key {
    let words = output.digest.0.as_chunks().0;
    let [start, end] = [words[0], words[1]].map(u64::from_le_bytes);
    Key { file: file_key(user, dataset), start, end }
}

pub(super) fn rank(hosts: &mut [Host], output: Blob) {
    hosts.sort_by_cached_key(|&host| rank_of(host, output));
}

fn rank_of(host: Host, output: Blob) -> [u8; 32] {
    *blake3::keyed_hash(&output.digest.0, format!("{host:?}").as_bytes()).as_bytes()
}

/// Of a site's gateways that are in service, the one that ranks first for the output.
pub fn first_gateway(context: &Context, site: Site, output: Blob) -> Option<Peer> {
    let network = context.fabric.network();
    let rails = network.rails.get(&site)?;
    let gateways = (0..rails.count()).filter_map(|rail| rails.gateway(rail));
    gateways.min_by_key(|&gateway| rank_of(Host::Gateway(gateway), output))
}

fn hosts_for(context: &Context, output: Blob) -> Vec<Host> {
    let mut hosts = hosts(context);
    rank(&mut hosts, output);
    // A stage's chunk is at a gateway, however many nodes there are.
    gateways_first(hosts.get_mut(1..).unwrap_or_default());
    hosts
}

pub(super) fn gateways_first(hosts: &mut [Host]) {
    hosts.sort_by_key(|host| matches!(host, Host::Node(_)));
}

pub(super) async fn has(context: &Context, host: Host, key: Key, output: Blob) -> bool {
    examine(context, host, key, output).await == Some(true)
}

/// Whether the host has a sound copy. `None` if it cannot tell.
pub(super) async fn examine(context: &Context, host: Host, key: Key, output: Blob) -> Option<bool> {
    // A host sends heartbeats for as long as its disk hangs.
    let until_sick = async {
        while {
            sleep(SICKNESS_POLL).await;
            hosts(context).contains(&host)
        } {}
    };
    tokio::select! {
        checked = check(context, host, key) => {
            Some(checked.ok()?.is_some_and(|version| version.digest == output.digest))
        }
        () = until_sick => None,
    }
}

fn awaits_successor(context: &Context, host: Host) -> bool {
    let known = context.fabric.credentials().membership();
    let now = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
    matches!(host, Host::Gateway(peer) if known.is_some_and(|known| known.awaits_successor(peer, now)))
}

/// Fails for good only if all the hosts that may keep it are full.
pub async fn put(
    context: &Context,
    user: User,
    keeping: &Keeping,
    output: Blob,
    source: &Source,
) -> Result<(), SourceFault> {
    let site = context.fabric.peer().site;
    let key = key(user, keeping.dataset, output);
    let dataset = Arc::new(dataset(user, keeping));
    let mut fault = SourceFault::Fatal(format!(
        "the cache at {site} has no room to keep {} more bytes: see `gridspan cache`",
        output.bytes
    ));
    let mut hosts = hosts_for(context, output);
    let mut away = census::away(context, &hosts);
    if keeping.stage.is_some() {
        away.retain(|&peer| census::counts(context, Host::Gateway(peer)));
        hosts.retain(|&host| census::counts(context, host));
        fault = SourceFault::Fatal(match hosts.is_empty() {
            true => format!("the gateways at {site} are being dismissed"),
            false => format!(
                "the cache at {site} has no room to keep {} more bytes of a stage, which only gateways \
                 hold: see `gridspan cache`, and give them more in `cache` in their gridspan.toml",
                output.bytes
            ),
        });
        let is_only_copy = keeping.stage.as_ref().is_some_and(|stage| stage.wanted_copies() == 1);
        let replaced =
            hosts.extract_if(.., |host| is_only_copy && awaits_successor(context, *host));
        if replaced.count() > 0 && hosts.is_empty() {
            fault = SourceFault::Fatal(format!(
                "the gateways at {site} are being replaced, and a stage's only copy would go with them: \
                 remove the stage, and give --copies 2 or other --sites"
            ));
        }
    } else {
        away.retain(|peer| *peer == context.fabric.peer() || context.partners().contains(peer));
    }
    if let Some(gateway) = away.first() {
        fault = SourceFault::OutOfReach(format!(
            "{gateway} is down or has a slow disk, and no other host there has room"
        ));
    }
    // A dismissal that has begun meanwhile may have counted what the host had before this.
    let stays = |host| keeping.stage.is_none() || census::counts(context, host);
    for host in hosts {
        if output.bytes == 0 || has(context, host, key, output).await && stays(host) {
            return Ok(());
        }
        let in_use = context.cache.in_use();
        let placement = Placement { host, dataset: dataset.clone(), chunk: 0, in_use };
        let put = NewEntry { key, bytes: output.bytes, stamp: None, export: None, placement };
        match sink::write(context, put, source).await {
            Ok(()) if stays(host) => return Ok(()),
            Ok(()) => fault = SourceFault::OutOfReach(format!("a gateway at {site} is leaving")),
            Err(error) if error.kind() == io::ErrorKind::StorageFull => {}
            Err(error) => {
                fault = SourceFault::OutOfReach(format!("a cache host at {site}: {error}"))
            }
        }
    }
    Err(fault)
}

/// Begins to read an output. `None` if no host in reach has a sound copy.
pub async fn open(context: &Context, user: User, dataset: u64, output: Blob) -> Option<Answer> {
    for host in hosts_for(context, output) {
        if has(context, host, key(user, dataset, output), output).await
            && let Ok(answer) = get(context, host, output.digest, output.bytes).await
        {
            return Some(answer);
        }
    }
    None
}

/// Clears the outputs of removed jobs. Each site polls, so one that was away finds out on its return.
pub async fn follow_removals(context: Arc<Context>) {
    let me = context.fabric.peer();
    let mut seen = BTreeMap::new();
    loop {
        sleep(SWEEP_INTERVAL).await;
        // These were seen a while ago, so the entries that accepted their jobs have been committed.
        for (id, dataset) in std::mem::take(&mut seen) {
            if is_removed(&context, &dataset).await {
                usage::here(&context, Some(Filter::Dataset(id))).await;
            }
        }
        if context.leader_of(me.site) == Some(me) {
            let disks = usage::here(&context, None).await.disks;
            let all = disks.into_iter().flat_map(|disk| disk.datasets).map(|usage| usage.dataset);
            seen.extend(
                all.filter(|dataset| dataset.kind == Kind::Kept)
                    .map(|dataset| (dataset.id, dataset)),
            );
        }
    }
}

/// Or withdrawn from this site by its export.
pub async fn is_removed(context: &Context, dataset: &Dataset) -> bool {
    let is_kept_here = |keeping: Keeping| {
        dataset_id(dataset.user, keeping.dataset) == dataset.id
            && keeping.may_lie_at(context.fabric.peer().site)
    };
    let keeping = keeping_of(context, dataset.user, &dataset.name).await;
    keeping.is_ok_and(|keeping| !keeping.is_some_and(is_kept_here))
}
