//! What kernels use outside their jobs: has the log admit what nodes find, and asks them what they
//! have now.

use std::{
    collections::{BTreeSet, VecDeque},
    io,
    sync::{Arc, Mutex},
};

use futures::{StreamExt, future::join_all, stream};
use gridspan_model::{JobId, Peer, Priority, Route, Site, job::Kernel};
use gridspan_protocol::{
    call::{Call, Machine},
    recovery::{Installation, Installations},
    request::Request,
};
use gridspan_transport::{heartbeat, wire};
use tokio::sync::OnceCell;

use super::{Context, peers::gateway_of, relay};
use crate::transfer::within;

/// More than a site runs jobs at once. One that is forgotten costs only a question to the
/// scheduler.
const MOST_REMEMBERED: usize = 256;

/// Each question holds a connection.
const NODES_AT_ONCE: usize = 64;

/// The log's answers about what nodes have lately found. All of a site's nodes usually ask the same.
#[derive(Default)]
pub struct Reported(Mutex<VecDeque<(Report, Arc<OnceCell<bool>>)>>);

/// A job, what a node has found for it, and whether that node had something else before.
type Report = (JobId, Installation, bool);

impl Reported {
    fn answer_to(&self, report: &Report) -> Arc<OnceCell<bool>> {
        let mut reported = self.0.lock().unwrap();
        if let Some((_, answer)) = reported.iter().find(|(known, _)| known == report) {
            return answer.clone();
        }
        reported.push_front((report.clone(), Arc::default()));
        reported.truncate(MOST_REMEMBERED);
        reported[0].1.clone()
    }
}

/// Whether the job may use what a node computes with this installation. If not, the job fails.
pub async fn admit(context: &Context, report: Report) -> Option<bool> {
    let (job, found, is_change) = &report;
    let record = |beside| relay::record(context, Request::Installed(*job, found.clone(), beside));
    let ask = || async {
        if record(is_change.then(BTreeSet::new)).await {
            return Ok(true);
        } else if found.build.is_none() {
            return Ok(false);
        }
        // The site has run another build. That is in order if some of its nodes still have it.
        let Some(job) = context.job(*job) else { return Err(()) };
        let now = installed_here(context, job.owner, job.work.kernel.clone()).await;
        Ok(record(Some(now.iter().filter_map(|it| it.build).collect())).await)
    };
    context.programs.answer_to(&report).get_or_try_init(ask).await.ok().copied()
}

/// A site is left out if none of its nodes answers.
pub async fn installed_everywhere(context: &Context, user: Peer, kernel: Kernel) -> Installations {
    let (config, kernel) = (context.fabric.config(), &kernel);
    let ask = |site| async move {
        let found = installed_at(context, site, user, kernel).await.ok()?;
        (!found.is_empty()).then_some((site, found))
    };
    join_all(config.sites.iter().map(|it| ask(it.name))).await.into_iter().flatten().collect()
}

async fn installed_at(
    context: &Context,
    site: Site,
    user: Peer,
    kernel: &Kernel,
) -> io::Result<BTreeSet<Installation>> {
    if site == context.fabric.peer().site {
        return Ok(installed_here(context, user, kernel.clone()).await);
    }
    let gateway = gateway_of(context, site).ok_or(io::ErrorKind::NetworkUnreachable)?;
    let mut stream = context.fabric.open(gateway, Priority::Interactive, Route::Any)?;
    within(heartbeat::SILENCE, wire::write(&mut stream, &Call::Program(user, kernel.clone())))
        .await?;
    heartbeat::listen(&mut stream).await
}

pub async fn installed_here(
    context: &Context,
    user: Peer,
    kernel: Kernel,
) -> BTreeSet<Installation> {
    let call = &Call::Program(user, kernel);
    let ask = |node| async move {
        let calling = context.call(node, Priority::Interactive, call);
        let mut stream = within(heartbeat::SILENCE, calling).await.ok()?;
        heartbeat::listen::<Option<Installation>>(&mut stream).await.ok()?
    };
    let nodes = context.other_machines().into_iter().filter(|it| matches!(it, Machine::Node(_)));
    let answers = stream::iter(Vec::from_iter(nodes.map(ask))).buffer_unordered(NODES_AT_ONCE);
    answers.collect::<Vec<_>>().await.into_iter().flatten().collect()
}
