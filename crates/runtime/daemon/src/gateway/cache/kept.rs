//! Kept outputs in the site's cache, where they stay until their job is removed.
//!
//! Each output ranks the cache hosts in an order of its own, and lies on the first that had room. So
//! any gateway finds it at once, with no directory.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
    time::Duration,
};

use gridspan_model::{
    Digest, Peer, Role, User,
    job::{Blob, Keeping},
    status::Outcome,
};
use gridspan_protocol::{
    cache::{Dataset, DatasetId, FileKey, Filter, Host, Key, Kind, Placement, Put},
    request::{Request, Response},
};
use gridspan_scheduler::gateway::SourceFault;
use tokio::time::sleep;

use super::{Context, Sink, ask_each, check, chunks::list, get, hosts, usage};
use crate::{
    gateway::{held::Upkeep, relay},
    get::Answer,
    transfer::INTER_SITE_STALL,
};

/// The outputs of a removed job go within twice this time.
const SWEEP_INTERVAL: Duration = Duration::from_secs(10);

/// The user is in the key, since to know an output's digest must not be enough to read it.
fn file_key(user: User, dataset: u64) -> FileKey {
    let hash = blake3::derive_key("gridspan kept outputs", format!("{user}/{dataset}").as_bytes());
    FileKey(hash.as_chunks().0[0])
}

fn dataset_id(user: User, dataset: u64) -> DatasetId {
    DatasetId::of_file(*file_key(user, dataset).keys().start())
}

fn key(user: User, dataset: u64, output: Blob) -> Key {
    let words = output.digest.0.as_chunks().0;
    let [start, end] = [words[0], words[1]].map(u64::from_le_bytes);
    Key { file: file_key(user, dataset), start, end }
}

fn hosts_for(context: &Context, output: Blob) -> Vec<Host> {
    let mut hosts = hosts(context);
    hosts.sort_by_cached_key(|host| {
        *blake3::keyed_hash(&output.digest.0, format!("{host:?}").as_bytes()).as_bytes()
    });
    hosts
}

async fn has(context: &Context, host: Host, key: Key, output: Blob) -> bool {
    matches!(check(context, host, key).await, Ok(Some(version)) if version.digest == output.digest)
}

/// Fails for good only if all the site's cache hosts are full.
pub async fn put(
    context: &Context,
    user: User,
    keeping: &Keeping,
    output: Blob,
    bytes: &gridspan_blob::Blob,
) -> Result<(), SourceFault> {
    let site = context.fabric.peer().site;
    let key = key(user, keeping.dataset, output);
    let dataset = Arc::new(Dataset {
        id: dataset_id(user, keeping.dataset),
        kind: Kind::Kept,
        size: (0, 0),
        name: keeping.job.clone(),
        user,
    });
    let mut fault = SourceFault::Fatal(format!(
        "the cache at {site} has no room to keep {} more bytes: see `gridspan cache`",
        output.bytes
    ));
    for host in hosts_for(context, output) {
        // A host drops an entry as soon as it is offered again, and that offer might break off.
        if output.bytes == 0 || has(context, host, key, output).await {
            return Ok(());
        }
        let in_use = context.cache.in_use();
        let placement = Placement { host, dataset: dataset.clone(), chunk: 0, in_use };
        let put = Put { key, bytes: output.bytes, stamp: None, export: None, placement };
        match async { Sink::open(context, put).await?.write_blob(bytes).await }.await {
            Ok(()) => return Ok(()),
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

/// Whether the site has lost an output. That is not known while a gateway or a cache host is silent or
/// sick.
pub async fn lacks(context: &Context, user: User, dataset: u64, output: Blob) -> bool {
    let site = context.fabric.peer().site;
    let gateways = context.fabric.config().site(site).map_or(0, |site| site.gateways.len());
    let expected = gateways + context.cache.nodes.lock().unwrap().len();
    let ask = |host| check(context, host, key(user, dataset, output));
    let answers = ask_each(hosts(context), INTER_SITE_STALL, ask).await;
    let mut found = answers.iter().flat_map(|(_, version)| version);
    answers.len() >= expected && found.all(|version| version.digest != output.digest)
}

/// The digests of a dataset's outputs that the hosts in reach have listed.
pub async fn digests(context: &Context, user: User, dataset: u64) -> BTreeSet<Digest> {
    let ask = |host| list(context, host, Some(vec![file_key(user, dataset)]));
    let answers = ask_each(hosts(context), INTER_SITE_STALL, ask).await;
    let entries = answers.into_iter().flat_map(|(_, (_, entries))| entries);
    entries.map(|(_, version)| version.digest).collect()
}

/// Clears the outputs of removed jobs, and has each stage kept whole. Each site polls, so one that was
/// away finds out on its return.
pub async fn sweep(context: Arc<Context>) {
    let me = context.fabric.peer();
    let mut seen = BTreeMap::new();
    let mut stages = BTreeMap::new();
    loop {
        sleep(SWEEP_INTERVAL).await;
        // These were seen a while ago, so the entries that accepted their jobs have been committed.
        for (id, dataset) in std::mem::take(&mut seen) {
            match look_up(&context, &dataset).await {
                Fate::Removed => {
                    stages.remove(&id);
                    usage::here(&context, Some(Filter::Dataset(id))).await;
                }
                Fate::Stage(stage) => {
                    stages.entry(id).or_insert_with(|| Upkeep::begin(&context, dataset, *stage));
                }
                Fate::Other => {}
            }
        }
        // Another site's word clears nothing, and counts only if the log agrees.
        let reminders = std::mem::take(&mut *context.cache.reminders.lock().unwrap());
        for (id, dataset) in reminders {
            if !stages.contains_key(&id)
                && let Fate::Stage(stage) = look_up(&context, &dataset).await
            {
                stages.insert(id, Upkeep::begin(&context, dataset, *stage));
            }
        }
        if context.leader_of(me.site) != Some(me) {
            stages.clear();
            continue;
        }
        let disks = usage::here(&context, None).await.disks;
        let all = disks.into_iter().flat_map(|disk| disk.datasets).map(|usage| usage.dataset);
        let kept = all.filter(|dataset| dataset.kind == Kind::Kept);
        let wanted = stages.values().map(|upkeep| upkeep.dataset.clone());
        seen.extend(wanted.chain(kept).map(|dataset| (dataset.id, dataset)));
    }
}

/// What the log says of a kept dataset.
enum Fate {
    Removed,
    /// It is a finished stage that this site should hold.
    Stage(Box<(Keeping, Blob)>),
    Other,
}

async fn look_up(context: &Context, dataset: &Dataset) -> Fate {
    let owner = Peer { site: dataset.user.site, role: Role::User, name: dataset.user.name };
    let status = match relay::ask(context, owner, Request::Status(dataset.name.clone())).await {
        Response::NoSuchJob => return Fate::Removed,
        Response::Job(status) => status,
        _ => return Fate::Other,
    };
    let keeping = status.spec.work.divisible().and_then(|work| work.chain.keeping.as_ref());
    let Some(keeping) = keeping.filter(|it| dataset_id(dataset.user, it.dataset) == dataset.id)
    else {
        return Fate::Removed;
    };
    let here = context.fabric.peer().site;
    match (&keeping.stage, &status.outcome) {
        (Some(stage), &Some(Outcome::Saved(receipts))) if stage.holders.contains(&here) => {
            Fate::Stage((keeping.clone(), receipts).into())
        }
        _ => Fate::Other,
    }
}
