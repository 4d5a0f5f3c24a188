//! Whom this node asks for a job's tiles: whoever the leader has named, but for those that have lately
//! failed it.

use std::{collections::BTreeMap, net::SocketAddr, sync::Mutex, time::Duration};

use gridspan_fetch::providers::STARVED;
use gridspan_model::JobId;
use gridspan_protocol::{
    call::{Call, Machine},
    tiles::TileSources,
};
use tokio::time::{Instant, timeout};

use crate::Context;

/// How long the leader's word is used, and how long a machine that has failed is passed over. By then
/// the leader has taken a dead one out of the trees.
const REMEMBERED_FOR: Duration = Duration::from_secs(5);

/// One job's sources of tiles.
pub struct Sources {
    job: JobId,
    /// With when the leader was last asked. It is locked while the leader is asked again.
    named: tokio::sync::Mutex<(TileSources, Option<Instant>)>,
    failed_at: Mutex<BTreeMap<Machine, Instant>>,
}

/// A machine to ask for tiles.
#[derive(Clone, Copy, Debug)]
pub struct Source {
    pub machine: Machine,
    /// How many hosts are above it, through which the request may have to go.
    pub depth: u32,
}

impl Sources {
    pub fn new(job: JobId) -> Self {
        Self { job, named: <_>::default(), failed_at: Mutex::default() }
    }

    /// The node that fetches tiles for this host, unless that is left to this one.
    pub async fn keeper(&self, context: &Context) -> Option<SocketAddr> {
        let keeper = self.with_named(context, |named| named.keeper).await?;
        let is_usable = keeper != context.hello.address && !self.has_failed(Machine::Node(keeper));
        is_usable.then_some(keeper)
    }

    /// The nearest ancestor that has not failed, or else a gateway. `None` until a leader has answered.
    pub async fn of_stripe(&self, context: &Context, stripe: usize) -> Option<Source> {
        let choose = |named: &TileSources| {
            let ancestors = named.ancestors.get(stripe)?.iter().rev().zip(0..);
            let hosts =
                ancestors.map(|(&keeper, depth)| Source { machine: Machine::Node(keeper), depth });
            let nearest = hosts.filter(|host| !self.has_failed(host.machine)).last();
            let rails = named.gateways.iter().cycle().skip(stripe).take(named.gateways.len());
            let gateways = rails.map(|&gateway| Machine::Gateway(gateway));
            let gateway = gateways.min_by_key(|&gateway| self.latest_failure(gateway));
            nearest.or(gateway.map(|machine| Source { machine, depth: 0 }))
        };
        self.with_named(context, choose).await
    }

    pub fn note_failure(&self, machine: Machine) {
        let mut failed_at = self.failed_at.lock().unwrap();
        failed_at.retain(|_, when| when.elapsed() < REMEMBERED_FOR);
        failed_at.insert(machine, Instant::now());
    }

    fn latest_failure(&self, machine: Machine) -> Option<Instant> {
        let failed_at = self.failed_at.lock().unwrap();
        failed_at.get(&machine).copied().filter(|when| when.elapsed() < REMEMBERED_FOR)
    }

    fn has_failed(&self, machine: Machine) -> bool {
        self.latest_failure(machine).is_some()
    }

    /// If the leader does not answer, its last word serves for another while.
    async fn with_named<T>(&self, context: &Context, read: impl FnOnce(&TileSources) -> T) -> T {
        let (named, asked_at) = &mut *self.named.lock().await;
        if named.gateways.is_empty() || asked_at.is_none_or(|when| when.elapsed() >= REMEMBERED_FOR)
        {
            let asking = self.ask_leader(context);
            let answer = match named.gateways.is_empty() {
                true => asking.await,
                false => timeout(STARVED, asking).await.ok().flatten(),
            };
            if let Some(answer) = answer {
                *named = answer;
            }
            *asked_at = Some(Instant::now());
        }
        read(named)
    }

    async fn ask_leader(&self, context: &Context) -> Option<TileSources> {
        let leader = (*context.leader.lock().unwrap())?;
        let call = Call::TileSources { job: self.job, host: context.hello.host };
        context.connections.ask(Machine::Gateway(leader), &call).await.ok()?
    }
}
