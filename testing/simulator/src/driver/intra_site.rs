//! Inside a site: sessions between nodes and gateways, and transfers.

use std::{
    net::{Ipv4Addr, SocketAddr},
    time::Duration,
};

use gridspan_model::{HostPart, NodeId, Peer, Role};
use gridspan_protocol::message::{FromNode, ToNode};
use gridspan_site::{gateway, worker};

use crate::{
    net::INTRA_SITE_DELAY,
    process::{Death, Incarnation, Pid},
    world::World,
};

/// As the daemons': a silent neighbour is given up after this long.
pub const INTRA_SITE_STALL: Duration = Duration::from_secs(5);
const RETRY: Duration = Duration::from_millis(100);
/// A starved process answers as soon as it runs. Asked at every `RETRY`, it might be missed each time.
const RETRY_WITH_STARVED: Duration = Duration::from_millis(5);

/// One end's record of a session.
#[derive(Clone, Copy, PartialEq)]
pub struct Session {
    pub remote: Incarnation,
    number: u64,
}

pub fn address_of(incarnation: Incarnation) -> SocketAddr {
    SocketAddr::from((Ipv4Addr::from_bits(incarnation.pid as u32), incarnation.number))
}

pub fn incarnation_at(address: SocketAddr) -> Incarnation {
    let SocketAddr::V4(address) = address else { panic!("no node is at {address}") };
    Incarnation { pid: address.ip().to_bits() as Pid, number: address.port(), store: None }
}

fn noticed_after(death: Death) -> Duration {
    if death == Death::PowerCut { INTRA_SITE_STALL } else { INTRA_SITE_DELAY }
}

impl World {
    pub(super) fn connect_to_gateways(&mut self, node: Incarnation) {
        for gateway in self.at(self.processes[node.pid].site, Role::Gateway) {
            self.connect(node, gateway);
        }
    }

    /// A gateway that is dead has its nodes try again when it starts.
    pub(super) fn connect(&mut self, node: Incarnation, gateway: Pid) {
        let (gateway, peer) = (self.processes[gateway].incarnation, self.processes[gateway].peer);
        let old = self.node(node).sessions.get(&peer).copied();
        let is_cut = self.is_cut_inside_site([node.pid, gateway.pid]);
        if is_cut || !self.is_alive(gateway) || old.is_some_and(|old| old.remote == gateway) {
            return;
        }
        old.into_iter().for_each(|old| self.end_session_at_node(node, peer, old.number));
        let (number, hello) = (self.fresh_number(), self.node(node).hello.clone());
        self.node(node).sessions.insert(peer, Session { remote: gateway, number });
        self.later(gateway, INTRA_SITE_DELAY, move |world| {
            world.gateway(gateway).sessions.insert(hello.node, Session { remote: node, number });
            world.tell_gateway(gateway, gateway::Event::NodeJoined(hello));
        });
    }

    pub(super) fn say(&mut self, node: Incarnation, gateway: Peer, message: FromNode) {
        let Some(&Session { remote, number }) = self.node(node).sessions.get(&gateway) else {
            return;
        };
        if self.is_cut_inside_site([node.pid, remote.pid]) {
            return;
        }
        let id = self.node(node).hello.node;
        self.later(remote, INTRA_SITE_DELAY, move |world| {
            if world.gateway(remote).sessions.get(&id).is_some_and(|s| s.number == number) {
                world.tell_gateway(remote, gateway::Event::NodeSaid(id, message));
            }
        });
    }

    pub(super) fn order(&mut self, gateway: Incarnation, node: NodeId, message: ToNode) {
        let Some(&Session { remote, number }) = self.gateway(gateway).sessions.get(&node) else {
            return;
        };
        if self.is_cut_inside_site([gateway.pid, remote.pid]) {
            return;
        }
        let peer = self.processes[gateway.pid].peer;
        self.later(remote, INTRA_SITE_DELAY, move |world| {
            if world.node(remote).sessions.get(&peer).is_some_and(|s| s.number == number) {
                world.tell_worker(remote, worker::Event::Told(peer, message));
            }
        });
    }

    fn end_session_at_node(&mut self, node: Incarnation, gateway: Peer, number: u64) {
        if self.node(node).sessions.get(&gateway).is_some_and(|session| session.number == number) {
            self.node(node).sessions.remove(&gateway);
            self.tell_worker(node, worker::Event::SessionEnded(gateway));
        }
    }

    fn end_session_at_gateway(&mut self, session: Session, node: NodeId, delay: Duration) {
        let Session { remote: gateway, number } = session;
        self.later(gateway, delay, move |world| {
            if world.gateway(gateway).sessions.get(&node).is_some_and(|s| s.number == number) {
                world.gateway(gateway).sessions.remove(&node);
                world.tell_gateway(gateway, gateway::Event::NodeLeft(node));
            }
        });
    }

    /// Breaks a node's connections, losing what is in them. The gateways may notice only later.
    pub fn reset_sessions(&mut self, node: Incarnation) {
        for (gateway, session) in self.node(node).sessions.clone() {
            let (id, delay) = (self.node(node).hello.node, self.some_seconds(0.001..0.3));
            self.end_session_at_node(node, gateway, session.number);
            self.end_session_at_gateway(session, id, delay);
        }
        let delay = self.some_seconds(0.001..0.3);
        self.later(node, delay, move |world| world.connect_to_gateways(node));
    }

    /// A gateway has lost the way to its nodes, or has it again. Messages in between are lost, so
    /// its sessions end: when both ends give up, or when the way is back, whichever is first.
    pub fn node_network_changed(&mut self, gateway: Pid) {
        let is_cut = self.sick_rate(gateway, HostPart::NodeNetwork).is_some();
        let delay = if is_cut { INTRA_SITE_STALL } else { Duration::ZERO };
        let peer = self.processes[gateway].peer;
        for node in self.at(self.processes[gateway].site, Role::Node) {
            let node = self.processes[node].incarnation;
            self.within(node, move |world| {
                if let Some(&session) = world.node(node).sessions.get(&peer) {
                    let id = world.node(node).hello.node;
                    world.end_session_at_gateway(session, id, delay);
                    world.later(node, delay, move |world| {
                        world.end_session_at_node(node, peer, session.number)
                    });
                }
                world.later(node, delay + RETRY, move |world| world.connect(node, gateway));
            });
        }
    }

    pub fn clean_up_node(
        &mut self,
        incarnation: Incarnation,
        node: &super::NodeDriver,
        death: Death,
    ) {
        if death == Death::PowerCut {
            self.hosts.wipe(incarnation.pid);
        }
        for &session in node.sessions.values() {
            self.end_session_at_gateway(session, node.hello.node, noticed_after(death));
        }
    }

    pub fn clean_up_gateway(
        &mut self,
        incarnation: Incarnation,
        gateway: &super::GatewayDriver,
        death: Death,
    ) {
        let peer = self.processes[incarnation.pid].peer;
        for &Session { remote: node, number } in gateway.sessions.values() {
            self.later(node, noticed_after(death), move |w| {
                w.end_session_at_node(node, peer, number)
            });
        }
    }

    /// Whether a neighbour lives, and does not answer.
    pub(super) fn is_silent_to(&self, me: Incarnation, from: Incarnation) -> bool {
        self.is_alive(from)
            && (!self.processes[from.pid].is_running()
                || self.is_cut_inside_site([me.pid, from.pid]))
    }

    /// Brings what `read` finds at a neighbour, with its size. `done` runs in `me`.
    pub(super) fn copy_intra_site<T: 'static>(
        &mut self,
        (me, from, deadline): (Incarnation, Incarnation, Duration),
        read: impl FnOnce(&mut Self) -> Option<(u64, T)> + 'static,
        done: impl FnOnce(&mut Self, Option<T>) + 'static,
    ) {
        let answers = self.is_alive(from) && !self.is_silent_to(me, from);
        if self.is_alive(from) && !answers && self.now < deadline {
            let is_starved = self.sick_rate(from.pid, HostPart::Processor).is_some();
            let retry = if is_starved { RETRY_WITH_STARVED } else { RETRY };
            return self
                .later(me, retry, move |w| w.copy_intra_site((me, from, deadline), read, done));
        }
        let (bytes, found) = answers.then(|| read(self)).flatten().unzip();
        let delay = self.charge_copy(from, me, bytes.unwrap_or(0)) + 2 * INTRA_SITE_DELAY;
        let arrive = move |world: &mut Self| {
            world.later(me, delay, move |world| {
                let found = found.filter(|_| world.is_alive(from));
                done(world, found);
            })
        };
        let bytes = bytes.filter(|_| me != from).unwrap_or(0);
        self.use_part(from, HostPart::Cable, bytes, move |world| {
            world.use_part(me, HostPart::Cable, bytes, arrive)
        });
    }
}
