//! A site's part in a job's closing check: it holds the job's register against what its nodes have.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
    sync::Arc,
};

use gridspan_protocol::{
    call::{Call, Machine},
    reads::{
        Comparison, Differences, Expected, Finding, MOST_REPORT_BYTES, Report, State, Verdict,
    },
    request::{Request, Response},
};
use rand::seq::SliceRandom;
use tokio::time::sleep;

use super::RETRY;
use crate::{Context, job::GatewayJob, programs, relay};

/// A file that so many of a site's hosts lack is taken to be missing there.
const HOSTS_FOR_A_MISS: usize = 3;

/// Answers each of the scheduler's questions.
pub async fn check_reads(context: Arc<Context>, job: Arc<GatewayJob>) {
    let mut asked = job.closing_check.subscribe();
    loop {
        let number = *asked.borrow_and_update();
        if let Some(number) = number
            && let Some(finding) = find(&context, &job).await
        {
            relay::record(&context, Request::Compared(job.id, number, finding)).await;
        }
        asked.changed().await.expect("the job holds the sender");
    }
}

/// `None` if the answer is no longer wanted, as when a difference has failed the job or started it again.
async fn find(context: &Context, job: &GatewayJob) -> Option<Finding> {
    let expected = loop {
        match relay::ask(context, context.fabric.peer(), Request::Expected(job.id)).await {
            Response::Expected(expected) => break expected,
            Response::Rejected(_) => return None,
            _ => sleep(RETRY).await,
        }
    };
    let Some((mut unmatched, found, host)) = compare(context, job, expected).await else {
        sleep(RETRY).await;
        return Some(Finding::CannotVouch);
    };
    let finding = if unmatched.is_empty() { Finding::HasAll } else { Finding::LacksSome };
    let mut answers = BTreeMap::new();
    loop {
        let mut report = Report::of_differences(&unmatched, &found, job.work.kernel.warm);
        if report.uses.is_empty() {
            return Some(finding);
        }
        report.host = host.clone();
        report.answers = answers.clone();
        match programs::tell_log(context, job.id, &report).await {
            Verdict::Ask(uses) => answers.extend(programs::answers(context, job.id, &uses).await?),
            // What else it has read may be as old, and the submitter's site has not compared that.
            Verdict::Excluded(..) if context.fabric.peer().site != job.owner.site => {
                sleep(RETRY).await;
                return Some(Finding::CannotVouch);
            }
            // This site's version has lost, and no work has used it.
            Verdict::Excluded(lost, _) => unmatched.retain(|entry| entry.used != lost),
            Verdict::Admitted => unmatched.retain(|entry| !report.uses.contains_key(&entry.used)),
            Verdict::Void => return None,
        }
    }
}

/// Those that the site does not have as the work found them, what is there instead, and a host that says
/// so. The first host usually has all, and no other then reads anything. `None` if none answers.
async fn compare(
    context: &Context,
    job: &GatewayJob,
    mut expected: Vec<Expected>,
) -> Option<(Vec<Expected>, Differences, String)> {
    let mut nodes = Vec::from_iter(programs::nodes(context));
    nodes.shuffle(&mut rand::rng());
    let mut hosts = BTreeMap::<IpAddr, Differences>::new();
    let mut unmatched = expected.clone();
    // Whether one host has all that any has as the work found it.
    let mut has_one_version = true;
    for node in nodes {
        let Machine::Node(address) = node else { continue };
        if hosts.contains_key(&address.ip()) {
            continue;
        }
        let Some(mut differences) = ask(context, job, node, &unmatched).await else { continue };
        // A host vouches for what the others lack only once it has answered for all.
        let may_vouch = differences.len() < unmatched.len() || !has_one_version;
        if may_vouch && unmatched.len() < expected.len() {
            let Some(all) = ask(context, job, node, &expected).await else { continue };
            differences = all;
        }
        unmatched.retain(|entry| differences.contains_key(&entry.used));
        if may_vouch {
            has_one_version = differences.len() == unmatched.len();
        }
        hosts.insert(address.ip(), differences);
        // Another site's own paths are missing on every host, and nothing follows from that.
        let is_disputed = |entry: &Expected| entry.is_own || rival_of(entry, &hosts).is_some();
        let is_settled = unmatched.is_empty()
            || hosts.len() >= HOSTS_FOR_A_MISS && !unmatched.iter().any(is_disputed);
        if is_settled && has_one_version {
            break;
        }
    }
    if !has_one_version {
        // Each has had a part of it. Nothing has changed, but the work may mix their versions.
        let lacking = BTreeSet::from_iter(unmatched.iter().map(|entry| &entry.used));
        expected
            .retain(|entry| !lacking.contains(&entry.used) && rival_of(entry, &hosts).is_some());
        unmatched.extend(expected.into_iter().map(|entry| Expected { is_own: false, ..entry }));
    }
    let mut witness = *hosts.keys().next()?;
    let mut found = Differences::new();
    for entry in unmatched.iter().rev() {
        if let Some((host, state)) = rival_of(entry, &hosts) {
            witness = host;
            found.insert(entry.used.clone(), state);
        }
    }
    Some((unmatched, found, witness.to_string()))
}

/// A host that has something else there, and what.
fn rival_of(entry: &Expected, hosts: &BTreeMap<IpAddr, Differences>) -> Option<(IpAddr, State)> {
    hosts.iter().find_map(|(&host, differences)| {
        Some((host, *differences.get(&entry.used).filter(|state| state.contents.is_some())?))
    })
}

async fn ask(
    context: &Context,
    job: &GatewayJob,
    node: Machine,
    mut expected: &[Expected],
) -> Option<Differences> {
    let mut differences = Differences::new();
    while !expected.is_empty() {
        let mut bytes = 0;
        let fits = |entry: &&Expected| {
            let before = bytes;
            bytes += entry.used.path().as_os_str().len() + size_of::<State>();
            before < MOST_REPORT_BYTES
        };
        let (part, rest) = expected.split_at(expected.iter().take_while(fits).count());
        let call = Call::Compare(Box::new(Comparison {
            user: job.owner,
            kernel: job.work.kernel.clone(),
            allows_site_builds: job.work.acceptance.allowed.site_builds,
            expected: part.to_vec(),
        }));
        differences.extend(programs::ask_node::<Differences>(context, node, &call).await?);
        expected = rest;
    }
    Some(differences)
}
