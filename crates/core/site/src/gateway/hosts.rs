//! Sends each of a site's hosts for one copy of a job's files.
//!
//! A host is told of a few others, and then pulls blocks from whoever delivers them, the gateway
//! included. So no host depends on any one other, and none needs new orders when another fails.

use std::collections::BTreeMap;

use gridspan_catalog::tuning::FIRST_BACKOFF;
use gridspan_fetch::providers::neighbours;
use gridspan_model::{HostId, NodeId, Time, planted::Bug};
use gridspan_protocol::message::{Hello, ToNode};

use super::{
    Effect,
    context::Context,
    node_table::ResourceRequest,
    slices::{Budget, Walk},
};

/// Which of a site's hosts have one job's files, and which are fetching them.
#[derive(Default)]
pub struct Hosts {
    hosts: BTreeMap<HostId, Host>,
    /// The nodes that keep the hosts' copies, whole or not, in the order in which they began.
    keepers: Vec<NodeId>,
    ready_count: usize,
    /// A pass over the hosts that is under way. It takes a slice at a time.
    pass: Option<Walk<HostId>>,
    /// Whether no host has come or lost its copy since the last pass began.
    settled: bool,
    broadcasting: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Host {
    Ready { node: NodeId },
    Fetching { node: NodeId },
    BackedOff { until: Time },
}

impl Host {
    fn keeper(self) -> Option<NodeId> {
        match self {
            Self::Ready { node } | Self::Fetching { node } => Some(node),
            Self::BackedOff { .. } => None,
        }
    }
}

impl Hosts {
    pub fn is_ready(&self, host: HostId) -> bool {
        matches!(self.hosts.get(&host), Some(Host::Ready { .. }))
    }

    pub fn is_backed_off(&self, host: HostId) -> bool {
        matches!(self.hosts.get(&host), Some(Host::BackedOff { .. }))
    }

    pub fn any_ready(&self) -> bool {
        self.ready_count > 0
    }

    /// One node of each host that has the files or is fetching them.
    pub fn keepers(&self) -> impl Iterator<Item = NodeId> {
        self.keepers.iter().copied()
    }

    fn keeper(&self, host: HostId) -> Option<NodeId> {
        self.hosts.get(&host)?.keeper()
    }

    fn set(&mut self, hello: &Hello, state: Host) {
        if self.keeper(hello.host) != Some(hello.node) {
            self.remove(hello.host);
            self.keepers.push(hello.node);
        }
        self.ready_count -= usize::from(self.is_ready(hello.host));
        self.hosts.insert(hello.host, state);
        self.ready_count += usize::from(self.is_ready(hello.host));
    }

    fn remove(&mut self, host: HostId) {
        self.ready_count -= usize::from(self.is_ready(host));
        if let Some(node) = self.hosts.remove(&host).and_then(Host::keeper) {
            self.keepers.retain(|&keeper| keeper != node);
        }
    }

    pub fn mark_stale(&mut self) {
        self.settled = false;
    }

    /// The node's command may have been lost with its session, so it is sent again if the node
    /// returns. A copy whose maker has gone is made again, since no process is left that has checked it.
    pub fn lose(&mut self, lost: &Hello) {
        let is_kept = Bug::LostOrderNotRepeated.is_planted() && !self.is_ready(lost.host);
        if self.keeper(lost.host) == Some(lost.node) && !is_kept {
            self.remove(lost.host);
        }
        self.mark_stale();
    }

    pub fn ready(&mut self, hello: &Hello) {
        self.set(hello, Host::Ready { node: hello.node });
    }

    /// The host's copy has vanished.
    pub fn invalidate(&mut self, host: HostId) {
        if self.is_ready(host) {
            self.remove(host);
            self.mark_stale();
        }
    }

    pub fn back_off(&mut self, now: Time, host: HostId) {
        self.remove(host);
        self.hosts.insert(host, Host::BackedOff { until: now + FIRST_BACKOFF });
        self.mark_stale();
    }

    /// Sends the hosts that lack the files for them, as far as the budget goes. Says whether it has
    /// come to the end.
    pub fn review(
        &mut self,
        cx: &mut Context,
        request: &ResourceRequest,
        budget: &mut Budget,
        describe_job: impl Fn(&mut Context, NodeId),
    ) -> bool {
        let begin = || (!std::mem::replace(&mut self.settled, true)).then(Walk::default);
        let Some(mut pass) = self.pass.take().or_else(begin) else { return true };
        if !self.any_ready() && !std::mem::replace(&mut self.broadcasting, true) {
            cx.site.emit(Effect::Broadcast(cx.job));
        }
        if let Some(hosts) = cx.node_table.next_hosts(&mut pass, budget) {
            let mut hosts =
                Vec::from_iter(cx.node_table.on_hosts(hosts).map(|node| node.hello.host));
            hosts.dedup();
            for host in hosts {
                if let Some(hello) = self.choose_keeper(cx, request, host) {
                    describe_job(cx, hello.node);
                    self.send_for_files(cx, &hello);
                }
            }
        }
        self.pass = (!pass.is_over()).then_some(pass);
        self.pass.is_none()
    }

    /// The node that is to make the host's copy, if one has to be told.
    fn choose_keeper(
        &mut self,
        cx: &Context,
        request: &ResourceRequest,
        host: HostId,
    ) -> Option<Hello> {
        match self.hosts.get(&host).copied() {
            Some(Host::BackedOff { until }) if until > cx.site.now => {
                self.mark_stale();
                None
            }
            _ if self.keeper(host).is_some_and(|node| cx.node_table.get(node).is_some()) => None,
            _ => {
                self.remove(host);
                let node = cx.node_table.on_host(host).find(|node| node.fits(request))?;
                Some(node.hello.clone())
            }
        }
    }

    fn send_for_files(&mut self, cx: &mut Context, hello: &Hello) {
        let place = self.keepers.len();
        let peers =
            neighbours(place).into_iter().filter_map(|it| cx.node_table.get(self.keepers[it]));
        let peers = peers.map(|node| node.hello.address).collect();
        cx.tell(hello.node, ToNode::Prepare { job: cx.job, place: place as u32, peers });
        self.set(hello, Host::Fetching { node: hello.node });
    }
}
