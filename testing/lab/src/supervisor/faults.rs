//! The events in force. The state of every link and process is derived from them afresh, so that
//! events may overlap and end in any order.

use std::collections::{BTreeMap, BTreeSet};

use gridspan_model::{
    HostPart, Peer, Role, Site,
    workload::{Action, DirectedLink, Victim},
};
use rand::{
    Rng,
    seq::{IndexedRandom, IteratorRandom},
};

use crate::{Member, State};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct FaultId(u64);

#[derive(Default)]
pub(super) struct Faults {
    in_force: BTreeMap<FaultId, (Action, BTreeSet<Peer>)>,
    issued: u64,
}

impl Faults {
    pub(super) fn begin(&mut self, action: Action, victims: &[Peer]) -> FaultId {
        self.issued += 1;
        self.in_force.insert(FaultId(self.issued), (action, victims.iter().copied().collect()));
        FaultId(self.issued)
    }

    pub(super) fn end(&mut self, id: FaultId) {
        // Nodes that were added for a while leave again.
        if let Some((Action::Add { .. }, nodes)) = self.in_force.remove(&id) {
            let leave =
                Action::Kill { what: Victim::Nodes, site: None, fraction: None, disk: None };
            self.in_force.insert(id, (leave, nodes));
        }
    }

    /// Returns the nodes that it had hit, which are now dead for as long as it is in force.
    pub(super) fn turn_into_kill(&mut self, id: FaultId) -> BTreeSet<Peer> {
        let Some((action, nodes)) = self.in_force.get_mut(&id) else { return BTreeSet::new() };
        *action = Action::Kill { what: Victim::Nodes, site: None, fraction: None, disk: None };
        nodes.clone()
    }

    pub(super) fn end_all(&mut self) {
        self.in_force.clear();
    }

    pub(super) fn mbit(&self, lane: &DirectedLink) -> f64 {
        lane.mbit_under(self.in_force.values().map(|(action, _)| action))
    }

    pub(super) fn state(&self, peer: Peer) -> State {
        if self.hitting(peer).any(|action| matches!(action, Action::Kill { .. })) {
            State::Dead
        } else if self.hitting(peer).any(|action| matches!(action, Action::Pause { .. })) {
            State::Paused
        } else {
            State::Running
        }
    }

    pub(super) fn slowdown(&self, peer: Peer) -> f64 {
        let factor = |action: &Action| match action {
            Action::Slow { factor, .. } => *factor,
            _ => 1.0,
        };
        self.hitting(peer).map(factor).product()
    }

    /// The sick parts of each daemon's host, with the megabits a second that each still carries.
    pub(super) fn sick_parts(&self) -> impl Iterator<Item = (Peer, HostPart, f64)> {
        let sick = self.in_force.values().filter_map(|(action, victims)| match *action {
            Action::Sick { part, mbit, .. } => Some((victims, part, mbit.unwrap_or(0.0))),
            _ => None,
        });
        sick.flat_map(|(victims, part, mbit)| victims.iter().map(move |&peer| (peer, part, mbit)))
    }

    pub(super) fn is_in_force(&self, id: FaultId) -> bool {
        self.in_force.contains_key(&id)
    }

    fn hitting(&self, peer: Peer) -> impl Iterator<Item = &Action> {
        let hits = self.in_force.values().filter(move |(_, victims)| victims.contains(&peer));
        hits.map(|(action, _)| action)
    }
}

/// Whom the action hits, among `members`, when `leader` leads what it names.
pub(super) fn victims(
    action: &Action,
    leader: Option<Peer>,
    members: &[Member],
    random: &mut impl Rng,
) -> Vec<Peer> {
    let Some((what, site, fraction)) = action.target() else { return Vec::new() };
    let fraction = fraction.unwrap_or(1.0);
    let is_here = |peer: &Peer| site.is_none_or(|site: Site| peer.site == site);
    let here = members.iter().map(|member| member.peer).filter(is_here);
    let with = |role| here.clone().filter(move |peer| peer.role == role);
    match what {
        Victim::Leader | Victim::Scheduler => leader.into_iter().collect(),
        Victim::Gateway => {
            with(Role::Gateway).filter(|&peer| Some(peer) != leader).take(1).collect()
        }
        Victim::Replica => with(Role::Replica).take(1).collect(),
        Victim::Site | Victim::All => here.collect(),
        Victim::Host => {
            let nodes = members.iter().filter(|it| is_here(&it.peer) && it.peer.role == Role::Node);
            let host = nodes.clone().choose(random).map(|node| node.host);
            nodes.filter(|node| Some(node.host) == host).map(|node| node.peer).collect()
        }
        Victim::Nodes => {
            let nodes: Vec<_> = with(Role::Node).collect();
            // The nearest count, but a thinned site does not escape a small fraction.
            let count = (fraction * nodes.len() as f64).round().max(fraction.ceil());
            nodes.choose_multiple(random, count as usize).copied().collect()
        }
    }
}
