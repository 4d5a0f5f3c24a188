//! A site's part in a job's closing check: it holds the job's register against what its nodes have.

use std::{collections::BTreeMap, sync::Arc};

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
use crate::gateway::{Context, job::GatewayJob, programs, relay};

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
        return Some(Finding::NoNodeAnswers);
    };
    let finding = if unmatched.is_empty() { Finding::HasAll } else { Finding::LacksSome };
    let mut answers = BTreeMap::new();
    loop {
        let mut report = Report::of_differences(&unmatched, &found, *job.work.kernel.warm);
        if report.uses.is_empty() {
            return Some(finding);
        }
        report.host = host.clone();
        report.answers = answers.clone();
        match programs::tell_log(context, job.id, &report).await {
            Verdict::Ask(uses) => answers.extend(programs::answers(context, job.id, &uses).await?),
            // This site's version has lost, and no work has used it.
            Verdict::Excluded(lost, _) => unmatched.retain(|entry| entry.used != lost),
            Verdict::Admitted => unmatched.retain(|entry| !report.uses.contains_key(&entry.used)),
            Verdict::Void => return None,
        }
    }
}

/// Those that no host has as the work found them, what is there instead, and a host that says so.
/// The first host usually has all, and no other then reads anything. `None` if none answers.
async fn compare(
    context: &Context,
    job: &GatewayJob,
    mut unmatched: Vec<Expected>,
) -> Option<(Vec<Expected>, Differences, String)> {
    let mut nodes = Vec::from_iter(programs::nodes(context));
    nodes.shuffle(&mut rand::rng());
    let (mut found, mut hosts) = (Differences::new(), Vec::new());
    for node in nodes {
        let Machine::Node(address) = node else { continue };
        if hosts.contains(&address.ip()) {
            continue;
        }
        let Some(differences) = ask(context, job, node, &unmatched).await else { continue };
        hosts.push(address.ip());
        unmatched.retain(|entry| differences.contains_key(&entry.used));
        found.extend(differences.into_iter().filter(|(_, state)| state.contents.is_some()));
        // Another site's own paths are missing on every host, and nothing follows from that.
        let is_disputed = |entry: &Expected| entry.is_own || found.contains_key(&entry.used);
        if unmatched.is_empty()
            || hosts.len() >= HOSTS_FOR_A_MISS && !unmatched.iter().any(is_disputed)
        {
            break;
        }
    }
    Some((unmatched, found, hosts.pop()?.to_string()))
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
