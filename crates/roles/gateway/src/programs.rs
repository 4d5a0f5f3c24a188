//! What kernels use outside their jobs: has the log admit what nodes find, and asks them what they
//! have now.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet, VecDeque},
    hash::{BuildHasher, RandomState},
    io,
    sync::{Arc, Mutex},
};

use futures::{StreamExt, future::join_all, stream};
use gridspan_daemon::backoff::Backoff;
use gridspan_io::transfer::within;
use gridspan_model::{HostPart, JobId, Priority, Route, Site};
use gridspan_protocol::{
    call::{Call, Machine},
    reads::{Answer, FEW_USES, Present, Report, Rule, State, Use, Verdict},
    request::{Request, Response},
};
use gridspan_transport::{heartbeat, wire};
use serde::de::DeserializeOwned;

use super::{
    Context,
    peers::{gateway_of, unless_hung},
    relay,
};

/// More than a site runs jobs at once. One that is forgotten costs only a question to the
/// scheduler.
const MOST_REMEMBERED: usize = 256;

/// Each question holds a connection.
const NODES_AT_ONCE: usize = 64;

/// The log's answers about what nodes have lately found. All of a site's nodes usually ask the same.
#[derive(Default)]
pub struct Reported(Mutex<VecDeque<(JobId, Arc<JobReads>)>>);

/// What the log has of one job, so that one node's list crosses the link and not each one's.
#[derive(Default)]
struct JobReads {
    asking: tokio::sync::Mutex<()>,
    /// Hashes of uses, with their states and rules. `None` until a report has been admitted.
    admitted: Mutex<Option<HashSet<u64>>>,
    /// Of those for which a node has been left out.
    refused: Mutex<HashSet<u64>>,
    hasher: RandomState,
}

impl Reported {
    fn of(&self, job: JobId) -> Arc<JobReads> {
        let mut all = self.0.lock().unwrap();
        if let Some((_, reads)) = all.iter().find(|(known, _)| *known == job) {
            return reads.clone();
        }
        all.push_front((job, Arc::default()));
        all.truncate(MOST_REMEMBERED);
        all[0].1.clone()
    }
}

impl JobReads {
    fn key(&self, entry: (&Use, &(State, Rule))) -> u64 {
        self.hasher.hash_one(entry)
    }

    /// Takes out what the log has. Returns whether anything is left to tell it.
    fn keep_news(&self, report: &mut Report) -> bool {
        let Some(admitted) = &*self.admitted.lock().unwrap() else { return true };
        report.uses.retain(|used, seen| {
            report.changed.contains(used) || !admitted.contains(&self.key((used, seen)))
        });
        report.listings.retain(|used, _| report.uses.contains_key(used));
        report
            .pins
            .retain(|pin, digest| !admitted.contains(&self.hasher.hash_one((pin, &*digest))));
        report.is_partial
            || !report.uses.is_empty()
            || !report.pins.is_empty()
            || report.view_fault.is_some()
    }

    /// Only those of its entries for which another node has been left out, if there are any.
    fn refused_part(&self, report: &Report) -> Option<Report> {
        let refused = self.refused.lock().unwrap();
        let mut part = report.clone();
        part.uses.retain(|used, seen| refused.contains(&self.key((used, seen))));
        part.listings.retain(|used, _| part.uses.contains_key(used));
        Some(part).filter(|part| !part.uses.is_empty())
    }
}

/// Whether the job may use what a node has computed from these. `None` if this gateway cannot tell.
pub async fn admit(context: &Context, job: JobId, mut report: Report) -> Option<Verdict> {
    let known = context.programs.of(job);
    if !known.keep_news(&mut report) {
        return Some(Verdict::Admitted);
    }
    let _asking = match report.uses.len() + report.pins.len() > FEW_USES {
        true => Some(known.asking.lock().await),
        false => None,
    };
    if !known.keep_news(&mut report) {
        return Some(Verdict::Admitted);
    }
    if let Some(part) = known.refused_part(&report)
        && let excluded @ Verdict::Excluded(..) = tell_log(context, job, &part).await
    {
        return Some(excluded);
    }
    loop {
        let verdict = tell_log(context, job, &report).await;
        let entries = report.uses.iter();
        match &verdict {
            Verdict::Ask(uses) => {
                report.answers.extend(answers(context, job, uses).await?);
                continue;
            }
            Verdict::Admitted => {
                let admitted = &mut *known.admitted.lock().unwrap();
                let admitted = admitted.get_or_insert_default();
                admitted.extend(entries.map(|entry| known.key(entry)));
                admitted.extend(report.pins.iter().map(|pin| known.hasher.hash_one(pin)));
            }
            Verdict::Excluded(cause, _) => {
                let entries = entries.filter(|(used, _)| *used == cause);
                known.refused.lock().unwrap().extend(entries.map(|entry| known.key(entry)));
            }
            Verdict::Void => {}
        }
        return Some(verdict);
    }
}

pub async fn tell_log(context: &Context, job: JobId, report: &Report) -> Verdict {
    let mut backoff = Backoff::default();
    loop {
        match relay::ask(context, context.fabric.peer(), Request::Read(job, report.clone())).await {
            Response::Verdict(verdict) => return verdict,
            Response::Rejected(_) => return Verdict::Void,
            _ => backoff.pause().await,
        }
    }
}

/// What the nodes have now, here and at the submitter's site. Only a report that conflicts with the
/// register waits for this, and a site that does not answer has no say.
pub async fn answers(context: &Context, job: JobId, uses: &[Use]) -> Option<BTreeMap<Use, Answer>> {
    let job = context.job(job)?;
    let call = Call::Present(job.owner, job.work.kernel.clone(), uses.to_vec());
    let (beside, at_home) = tokio::join!(
        ask_nodes::<Present>(context, &call),
        ask_site::<Present>(context, job.owner.site, &call)
    );
    let at_home = at_home.unwrap_or_default();
    let answer = |(place, used): (usize, &Use)| {
        let states = |nodes: &BTreeSet<Present>| {
            nodes.iter().flat_map(|it| it.get(place)).copied().collect()
        };
        (used.clone(), Answer { beside: states(&beside), at_home: states(&at_home) })
    };
    Some(uses.iter().enumerate().map(answer).collect())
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
    let asking = Vec::from_iter(nodes(context).map(|node| ask_node(context, node, call)));
    stream::iter(asking)
        .buffer_unordered(NODES_AT_ONCE)
        .filter_map(std::future::ready)
        .collect()
        .await
}

pub fn nodes(context: &Context) -> impl Iterator<Item = Machine> + use<> {
    context.other_machines().into_iter().filter(|machine| matches!(machine, Machine::Node(_)))
}

pub async fn ask_node<T: DeserializeOwned>(
    context: &Context,
    node: Machine,
    call: &Call,
) -> Option<T> {
    let calling = context.call(node, Priority::Interactive, call);
    let mut stream = within(heartbeat::SILENCE, calling).await.ok()?;
    let answer = async { Ok(heartbeat::listen::<Option<T>>(&mut stream).await.ok().flatten()) };
    unless_hung(context, node, &[HostPart::Mount, HostPart::Disk], answer).await.ok()?
}
