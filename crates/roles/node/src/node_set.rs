//! This node's part in a chunk that spans several nodes.
//!
//! Ranks crash when a peer vanishes or fails, and the site's leader blames the first node that it
//! hears of. So a rank's failure is held back until the leader can know of a node's death, and the
//! loss of a peer until that peer can have said why.

use std::{
    collections::HashMap,
    fs::File,
    io,
    net::{IpAddr, SocketAddr},
    sync::Mutex,
    time::Duration,
};

use futures::future::try_join_all;
use gridspan_daemon::{backoff::Backoff, calls};
use gridspan_executor::{Error, Runner, Task};
use gridspan_io::transfer::{INTRA_SITE_STALL, within};
use gridspan_launcher::node_set::{Fault, Link, Member};
use gridspan_model::{job::Divisible, mpi::Rank};
use gridspan_protocol::{call::Call, message::NodeSet};
use gridspan_transport::{Stream, wire};
use tokio::{
    sync::oneshot,
    time::{Instant, sleep},
};

use super::Context;

const FAILURE_DELAY: Duration = Duration::from_millis(200);
const LOSS_DELAY: Duration = Duration::from_secs(2);

/// The other nodes may first have to check the job's software.
const JOINING_TIME: Duration = Duration::from_secs(120);

/// The ranks, each with its attempt, for which this node waits to be called by rank 0.
#[derive(Default)]
pub struct Expected(Mutex<HashMap<(u64, Rank), oneshot::Sender<Stream>>>);

impl Expected {
    pub async fn answer(&self, rank: (u64, Rank), mut stream: Stream) -> io::Result<()> {
        let waiting = self.0.lock().unwrap().remove(&rank).ok_or(io::ErrorKind::NotFound)?;
        wire::write(&mut stream, &()).await?;
        waiting.send(stream).map_err(|_| io::ErrorKind::NotFound.into())
    }

    /// Waits for ever if the call fails: the site's leader then ends the attempt.
    pub async fn wait_for(&self, rank: (u64, Rank)) -> Stream {
        let (sender, call) = oneshot::channel();
        {
            let mut expected = self.0.lock().unwrap();
            expected.retain(|_, waiting| !waiting.is_closed());
            expected.insert(rank, sender);
        }
        match call.await {
            Ok(stream) => stream,
            Err(_) => std::future::pending().await,
        }
    }
}

/// For a chunk that the site's leader has given to this node alone: a node set, if it has several ranks.
pub fn alone(context: &Context, work: &Divisible) -> Option<NodeSet> {
    let nodes = [context.hello.address].into();
    (work.ranks() > 1).then(|| NodeSet { attempt: rand::random(), nodes, rank: 0 })
}

/// The ranks that this node runs, apart from rank 0.
pub fn assistants(node_set: &NodeSet, work: &Divisible) -> std::ops::Range<Rank> {
    let first = node_set.rank * work.ranks_per_node();
    first.max(1)..first + work.ranks_per_node()
}

/// Runs rank 0. `None` if another of the node set is gone.
pub async fn lead(
    context: &Context,
    runner: &Runner,
    (task, node_set, work): (&Task, &NodeSet, &Divisible),
    [input, output]: [&File; 2],
) -> Option<Result<String, Error>> {
    let places =
        node_set.nodes.iter().flat_map(|&node| (0..work.ranks_per_node()).map(move |_| node));
    let calls = (0..).zip(places).skip(1);
    let calls =
        Vec::from_iter(calls.map(|(rank, node)| call(context, node, node_set.attempt, rank)));
    let outcome = match (try_join_all(calls).await, member(context, runner, task, node_set, work)) {
        (Ok(links), Ok(member)) => member.lead(input, output, links).await,
        (_, Err(error)) => Err(Fault::Failed(error)),
        (Err(_), _) => Err(Fault::Lost),
    };
    match outcome {
        Ok(stderr) => Some(Ok(stderr)),
        Err(Fault::Failed(error)) => Some(held_back(error).await),
        Err(Fault::Lost) => {
            sleep(LOSS_DELAY).await;
            None
        }
    }
}

/// Runs any other rank.
pub async fn assist(
    context: &Context,
    runner: &Runner,
    (task, node_set, work): (&Task, &NodeSet, &Divisible),
    rank: Rank,
    output: &File,
    link: &mut Stream,
) -> Result<String, Error> {
    let (member, nothing) =
        (member(context, runner, task, node_set, work)?, File::open("/dev/null")?);
    match member.run(rank, &nothing, output, link).await {
        Err(error) => held_back(error).await,
        success => success,
    }
}

async fn held_back(error: Error) -> Result<String, Error> {
    sleep(FAILURE_DELAY).await;
    Err(error)
}

fn member<'a>(
    context: &'a Context,
    runner: &'a Runner,
    task: &'a Task,
    node_set: &NodeSet,
    work: &Divisible,
) -> Result<Member<'a>, Error> {
    let IpAddr::V4(address) = context.hello.address.ip() else {
        return Err(io::Error::other("MPI needs IPv4").into());
    };
    Ok(Member {
        runner,
        task,
        attempt: node_set.attempt,
        size: work.ranks(),
        address: context.interconnect.address.unwrap_or(address),
        interconnect: &context.interconnect,
        ports: context.home.config.ports.unwrap_or_default(),
    })
}

async fn call(
    context: &Context,
    node: SocketAddr,
    attempt: u64,
    rank: Rank,
) -> io::Result<Box<dyn Link>> {
    let deadline = Instant::now() + JOINING_TIME;
    let mut backoff = Backoff::default();
    loop {
        let mut stream =
            calls::call_node(&context.fabric, node, &Call::NodeSet { attempt, rank }).await?;
        match within(INTRA_SITE_STALL, wire::read::<()>(&mut stream)).await {
            Ok(()) => return Ok(Box::new(stream)),
            Err(error) if Instant::now() > deadline => return Err(error),
            Err(_) => backoff.pause().await,
        }
    }
}
