//! What kernels use outside their jobs: has the log admit what nodes find, and asks them what they
//! have now.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque},
    hash::{BuildHasher, RandomState},
    io,
    sync::{Arc, Mutex},
};

use futures::{StreamExt, future::join_all, stream};
use gridspan_model::{HostPart, JobId, Priority, Route, Site};
use gridspan_protocol::{
    call::{Call, Machine},
    reads::{FEW_USES, Present, Rule, State, Use},
    recovery::Installation,
    request::Request,
};
use gridspan_transport::{heartbeat, wire};
use serde::de::DeserializeOwned;
use tokio::sync::OnceCell;

use super::{
    Context,
    peers::{gateway_of, unless_hung},
    relay,
};
use crate::{transfer::within, write_marks::marks_over};

/// More than a site runs jobs at once. One that is forgotten costs only a question to the
/// scheduler.
const MOST_REMEMBERED: usize = 256;

/// Each question holds a connection.
const NODES_AT_ONCE: usize = 64;

/// Bounds what a job's writes take of the memory. Beyond it only the nodes know of them.
const MOST_MARKS: usize = 100_000;

/// The log's answers about what nodes have lately found. All of a site's nodes usually ask the same.
#[derive(Default)]
pub struct Reported {
    builds: Mutex<VecDeque<(Report, Arc<OnceCell<bool>>)>>,
    reads: Mutex<VecDeque<(JobId, Arc<AdmittedReads>)>>,
    /// [Marks](crate::write_marks) for what open jobs' kernels have written at this site.
    writes: Mutex<HashMap<JobId, HashSet<u64>>>,
}

/// What the log has of one job, so that one node's list crosses the link and not each one's.
#[derive(Default)]
struct AdmittedReads {
    asking: tokio::sync::Mutex<()>,
    /// Hashes of uses, with their states and rules.
    known: Mutex<HashSet<u64>>,
    hasher: RandomState,
}

/// A job, what a node has found for it, and whether that node had something else before.
type Report = (JobId, Installation, bool);

fn remembered<K: PartialEq + Clone, V: Default>(
    all: &Mutex<VecDeque<(K, Arc<V>)>>,
    key: &K,
) -> Arc<V> {
    let mut all = all.lock().unwrap();
    if let Some((_, value)) = all.iter().find(|(known, _)| known == key) {
        return value.clone();
    }
    all.push_front((key.clone(), Arc::default()));
    all.truncate(MOST_REMEMBERED);
    all[0].1.clone()
}

/// Whether the job may use what a node computes with this installation. If not, the job fails.
pub async fn admit(context: &Context, report: Report) -> Option<bool> {
    if report.1.reads != <_>::default() {
        return admit_reads(context, report).await;
    }
    let (job, found, is_change) = &report;
    let record = |beside| relay::record(context, Request::Installed(*job, found.clone(), beside));
    let ask = || async {
        if record(is_change.then(BTreeSet::new)).await {
            return Ok(true);
        }
        // The site has run another build. That is in order if some of its nodes still have it.
        let Some(job) = context.job(*job) else { return Err(()) };
        let call = Call::Program(job.owner, job.work.kernel.clone());
        let now = ask_nodes::<Installation>(context, &call).await;
        Ok(record(Some(now.iter().filter_map(|it| it.build).collect())).await)
    };
    remembered(&context.programs.builds, &report).get_or_try_init(ask).await.ok().copied()
}

async fn admit_reads(context: &Context, (job, mut found, is_change): Report) -> Option<bool> {
    let admitted = remembered(&context.programs.reads, &job);
    let key = |used: &Use, seen: &(State, Rule)| admitted.hasher.hash_one((used, seen));
    let is_news = |found: &mut Installation| {
        let known = admitted.known.lock().unwrap();
        found.reads.uses.retain(|used, seen| is_change || !known.contains(&key(used, seen)));
        found.reads != <_>::default()
    };
    if !is_news(&mut found) {
        return Some(true);
    }
    let _asking = match found.reads.uses.len() > FEW_USES {
        true => Some(admitted.asking.lock().await),
        false => None,
    };
    if !is_news(&mut found) {
        return Some(true);
    }
    let keys = Vec::from_iter(found.reads.uses.iter().map(|(used, seen)| key(used, seen)));
    if is_change || !relay::record(context, Request::Installed(job, found.clone(), None)).await {
        if !is_change {
            explain(context, job, &mut found).await?;
        }
        if !relay::record(context, Request::Installed(job, found, Some(BTreeSet::new()))).await {
            return Some(false);
        }
    }
    admitted.known.lock().unwrap().extend(keys);
    Some(true)
}

/// The job has used another version of something. That is in order if its own kernels write it, or
/// if it is software that some of the site's nodes still have.
async fn explain(context: &Context, id: JobId, found: &mut Installation) -> Option<()> {
    let job = context.job(id)?;
    let uses = &mut found.reads.uses;
    let call = Call::Present(job.owner, job.work.kernel.clone(), uses.keys().cloned().collect());
    let (now, written) = tokio::join!(
        ask_nodes::<Present>(context, &call),
        written_anywhere(context, id, uses.keys().cloned().collect())
    );
    let mut beside = BTreeMap::<Use, BTreeSet<State>>::new();
    for (place, (used, (state, rule))) in uses.iter_mut().enumerate() {
        if written.contains(used) {
            *rule = Rule::Written;
        }
        for other in now.iter().filter_map(|it| it.states.get(place)).filter(|it| *it != state) {
            beside.entry(used.clone()).or_default().insert(*other);
        }
    }
    found.reads.beside = Some(beside);
    Some(())
}

/// Those of the paths that the job's kernels have written to, at any site that answers.
pub async fn written_anywhere(context: &Context, job: JobId, uses: BTreeSet<Use>) -> BTreeSet<Use> {
    let marked = marked(context, job, uses.clone());
    let answers = ask_everywhere::<BTreeSet<Use>>(context, &Call::Written(job, uses)).await;
    answers.into_values().flatten().flatten().chain(marked).collect()
}

/// The answers of this site's nodes, and one for those that have left.
pub async fn written_here(
    context: &Context,
    job: JobId,
    uses: BTreeSet<Use>,
) -> BTreeSet<BTreeSet<Use>> {
    let marked = marked(context, job, uses.clone());
    let mut answers = ask_nodes(context, &Call::Written(job, uses)).await;
    answers.insert(marked);
    answers
}

fn marked(context: &Context, job: JobId, mut uses: BTreeSet<Use>) -> BTreeSet<Use> {
    let writes = context.programs.writes.lock().unwrap();
    let Some(marks) = writes.get(&job) else { return BTreeSet::new() };
    uses.retain(|used| marks_over(used).any(|it| marks.contains(&it)));
    uses
}

pub fn note_writes(context: &Context, job: JobId, marks: Vec<u64>) {
    let writes = &mut *context.programs.writes.lock().unwrap();
    writes.retain(|&id, _| context.job(id).is_some());
    let known = writes.entry(job).or_default();
    known.extend(marks.into_iter().take(MOST_MARKS - known.len()));
}

/// The different answers of each site's nodes. A site is left out if none of them answers.
pub async fn ask_everywhere<T: DeserializeOwned + Ord>(
    context: &Context,
    call: &Call,
) -> BTreeMap<Site, BTreeSet<T>> {
    let config = context.fabric.config();
    let ask = |site| async move {
        let found = ask_site(context, site, call).await.ok()?;
        (!found.is_empty()).then_some((site, found))
    };
    join_all(config.sites.iter().map(|it| ask(it.name))).await.into_iter().flatten().collect()
}

async fn ask_site<T: DeserializeOwned + Ord>(
    context: &Context,
    site: Site,
    call: &Call,
) -> io::Result<BTreeSet<T>> {
    if site == context.fabric.peer().site {
        return Ok(ask_nodes(context, call).await);
    }
    let gateway = gateway_of(context, site).ok_or(io::ErrorKind::NetworkUnreachable)?;
    let mut stream = context.fabric.open(gateway, Priority::Interactive, Route::Any)?;
    within(heartbeat::SILENCE, wire::write(&mut stream, call)).await?;
    heartbeat::listen(&mut stream).await
}

/// The different answers of this site's nodes.
pub async fn ask_nodes<T: DeserializeOwned + Ord>(context: &Context, call: &Call) -> BTreeSet<T> {
    let ask = |node| async move {
        let calling = context.call(node, Priority::Interactive, call);
        let mut stream = within(heartbeat::SILENCE, calling).await.ok()?;
        let answer = async { Ok(heartbeat::listen::<Option<T>>(&mut stream).await.ok().flatten()) };
        unless_hung(context, node, &[HostPart::Mount, HostPart::Disk], answer).await.ok()?
    };
    let nodes = context.other_machines().into_iter().filter(|it| matches!(it, Machine::Node(_)));
    let answers = stream::iter(Vec::from_iter(nodes.map(ask))).buffer_unordered(NODES_AT_ONCE);
    answers.filter_map(std::future::ready).collect().await
}
