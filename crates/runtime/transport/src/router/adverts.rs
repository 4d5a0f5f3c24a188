//! Sessions with neighbours, and the adverts that tell everybody about them.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use foldhash::HashSet;
use gridspan_model::{Peer, Role, SickPart, Throughput, Time, caps::LinkPolicy};
use tokio_util::sync::CancellationToken;

use super::{
    Router, Session,
    lanes::{Lanes, MAX_LANES},
    neighbour::Neighbour,
    send_queue::SendQueue,
};
use crate::{
    frame::{Adjacency, Advert, Frame, Header, Incarnation},
    measure::{History, Meter, hop::HopMeter},
    route::Topology,
    socket::TcpMonitor,
    streams::Reach,
};

/// Far more gateways and replicas than any consortium has. Bounds what adverts can allocate.
pub const MAX_MEMBERS: usize = 1024;

/// The deaths that an advert lists. Older ones have long been acted on.
const DEATHS_LISTED: usize = 16;

/// The sick parts that an advert lists, so that a site's many hosts cannot make it large.
const SICK_PARTS_LISTED: usize = 32;

/// Once graphs of this many edges in all have been built in one tick, further adverts wait for the
/// next. Otherwise a storm of them makes heartbeats late, which causes more adverts.
const EDGES_A_TICK: usize = 1000;

/// A round trip is advertised again when it has moved by this and by a tenth.
const ROUND_TRIP_NOISE: Duration = Duration::from_micros(500);

/// How the graph keeps up with the adverts.
#[derive(Default)]
pub struct Rebuilds {
    edges_in_this_tick: usize,
    is_due: bool,
    has_warned_of_limit: bool,
}

impl Router {
    pub fn incarnation_of_neighbour(&self, peer: Peer) -> Option<Incarnation> {
        self.neighbours
            .iter()
            .find(|(_, neighbour)| neighbour.peer == peer)
            .map(|(incarnation, _)| *incarnation)
    }

    pub fn neighbours(&self) -> Vec<Peer> {
        self.neighbours.values().map(|neighbour| neighbour.peer).collect()
    }

    pub fn has_session(&mut self, session: Session) -> bool {
        self.neighbour(session).is_some()
    }

    pub(super) fn neighbour(&mut self, session: Session) -> Option<&mut Neighbour> {
        self.neighbours
            .get_mut(&session.incarnation)
            .filter(|neighbour| neighbour.session == session)
    }

    /// Returns whether the session is kept. When both sides dial at once, both keep the one that
    /// the lesser peer dialled.
    pub fn begin_session(
        &mut self,
        now: Time,
        (peer, session): (Peer, Session),
        dialled_here: bool,
        control: TcpMonitor,
        stop: CancellationToken,
    ) -> bool {
        if self.has_living_twin(peer, session.incarnation) {
            if self.turned_away.replace(session.incarnation) != Some(session.incarnation) {
                tracing::warn!(%peer, "a second process has this name, and waits until the first ends");
            }
            return false;
        }
        let preferred = dialled_here == (self.me < peer);
        let rival = self.neighbours.get(&session.incarnation);
        if rival.is_some_and(|old| !preferred && old.dialled_here != dialled_here && !old.suspected)
        {
            return false;
        }
        self.neighbours.retain(|_, old| old.peer != peer);
        let (mut send_queue, round_trip) =
            (SendQueue::default(), control.counters().least_round_trip);
        self.adverts.values().for_each(|advert| send_queue.push_control(advert_frame(advert)));
        self.generation += 1;
        let neighbour = Neighbour {
            peer,
            session,
            dialled_here,
            send_queue,
            meter: Meter::new(now, round_trip),
            hop_meter: HopMeter::new(now),
            round_trip,
            policy: LinkPolicy::default(),
            overdraft: Default::default(),
            part_of_least_pace: 1.0,
            heard_at: now,
            sent_control_at: now,
            busy_until: now,
            control_delay: Default::default(),
            link_delay: Duration::ZERO,
            throttle_finder: Default::default(),
            control_pace: Default::default(),
            control_history: History::new(now),
            delivered: (0, now),
            suspected: false,
            generation: self.generation,
            stop,
            control,
            lanes: Lanes::default(),
            carrier: Default::default(),
            carried_bytes: 0,
            quic: None,
            quic_control: None,
        };
        self.neighbours.insert(session.incarnation, neighbour);
        true
    }

    /// A replica's old machine may boot again beside its successor. If each took the other's place
    /// whenever it dialled, neither would serve.
    fn has_living_twin(&self, peer: Peer, incarnation: Incarnation) -> bool {
        let is_twin = |it: &Neighbour| {
            it.peer == peer && it.session.incarnation != incarnation && !it.suspected
        };
        peer.role == Role::Replica
            && (self.neighbours.values().any(is_twin)
                || reachable_process(&self.topology, peer).is_some_and(|it| it != incarnation))
    }

    /// Returns what will end the lane's tasks, unless the lane is refused.
    pub fn add_lane(
        &mut self,
        peer: Peer,
        session: Session,
        lane: TcpMonitor,
    ) -> Option<CancellationToken> {
        if peer.site != self.me.site {
            lane.suit_wide_area_bulk();
        }
        let neighbour = self.neighbour(session)?;
        (neighbour.peer == peer && neighbour.lanes.count() < MAX_LANES)
            .then(|| neighbour.lanes.add(lane, &neighbour.stop))
    }

    /// A lane has broken, or could not be opened. Only a session that has QUIC outlives that.
    pub fn lose_lanes(&mut self, now: Time, session: Session) {
        self.generation += 1;
        let generation = self.generation;
        match self.neighbour(session) {
            Some(neighbour) if neighbour.quic.is_some() => neighbour.close_lanes(now, generation),
            _ => self.end_session(now, session),
        }
    }

    pub fn end_session(&mut self, now: Time, session: Session) {
        if self.neighbour(session).is_some() {
            self.neighbours.remove(&session.incarnation);
            self.advertise(now);
        }
    }

    pub fn note_death(&mut self, incarnation: Incarnation) {
        if !self.draft.dead.contains(&incarnation) {
            self.draft.dead.insert(0, incarnation);
            self.draft.dead.truncate(DEATHS_LISTED);
        }
    }

    pub fn set_throughput(&mut self, throughput: Throughput) {
        self.draft.throughput = Some(throughput);
    }

    pub fn set_sick_parts(&mut self, mut sick: Vec<SickPart>) {
        sick.sort();
        sick.truncate(SICK_PARTS_LISTED);
        self.draft.sick = sick;
    }

    pub(super) fn watch_neighbours(&mut self, now: Time, absent: Duration) {
        self.neighbours.retain(|_, neighbour| {
            let silence = neighbour.silence(now, absent);
            let suspected = silence > neighbour.suspect_after();
            if suspected && !neighbour.suspected {
                tracing::info!(peer = %neighbour.peer, "a neighbour has gone silent");
                self.link_measurement.traffic.entry(neighbour.peer.site).or_default().silences += 1;
                self.generation += 1;
                neighbour.generation = self.generation;
                neighbour.send_queue.clear_bulk();
            }
            neighbour.suspected = suspected;
            silence < neighbour.close_after()
        });
    }

    pub(super) fn note_round_trips(&mut self) {
        for neighbour in self.neighbours.values_mut() {
            let new = match neighbour.quic {
                Some(_) => neighbour.meter.round_trip(),
                None => neighbour.control.counters().least_round_trip,
            };
            let old = neighbour.round_trip;
            if new.abs_diff(old) > ROUND_TRIP_NOISE.max(old / 10) {
                neighbour.round_trip = new;
            }
        }
    }

    /// Floods this member's advert, if it has changed.
    pub(super) fn advertise(&mut self, now: Time) {
        let heard = self.neighbours.values().filter(|neighbour| !neighbour.suspected);
        let adjacency = |neighbour: &Neighbour| Adjacency {
            incarnation: neighbour.session.incarnation,
            round_trip: neighbour.round_trip,
            generation: neighbour.generation,
        };
        self.draft.neighbours = heard.map(adjacency).collect();
        if self.draft != *self.adverts[&self.me] {
            self.draft.version = self.draft.version.saturating_add(1);
            self.adopt(now, Arc::new(self.draft.clone()), self.incarnation);
        }
    }

    pub(super) fn receive_advert(&mut self, now: Time, advert: Arc<Advert>, from: Incarnation) {
        if advert.peer == self.me {
            // An earlier incarnation of this member reached a higher version, perhaps under a clock
            // that was ahead.
            if advert.incarnation != self.incarnation {
                self.draft.version = self.draft.version.max(advert.version);
            }
            return;
        }
        let is_new = match self.adverts.get(&advert.peer) {
            Some(known) => advert.version > known.version,
            None if self.adverts.len() < MAX_MEMBERS => true,
            None => {
                if !std::mem::replace(&mut self.rebuilds.has_warned_of_limit, true) {
                    tracing::error!(peer = %advert.peer, "cannot route to more than {MAX_MEMBERS} gateways and replicas");
                }
                false
            }
        };
        if is_new && advert.incarnation != self.incarnation {
            self.adopt(now, advert, from);
        }
    }

    fn adopt(&mut self, now: Time, advert: Arc<Advert>, from: Incarnation) {
        let frame = advert_frame(&advert);
        // Its author has sent it to its own neighbours, and sends another if it loses one of them.
        let is_mine = advert.peer == self.me;
        let told =
            advert.neighbours.iter().filter(|_| !is_mine).map(|adjacency| adjacency.incarnation);
        let told: HashSet<Incarnation> = told.chain([from, advert.incarnation]).collect();
        for (incarnation, neighbour) in &mut self.neighbours {
            if !told.contains(incarnation) {
                neighbour.send_queue.push_control(frame.clone());
            }
        }
        let process = advert.incarnation;
        let earlier = self.adverts.insert(advert.peer, advert);
        // Frames from a process that is not in the graph are dropped, so a new one cannot wait.
        let is_new_process = earlier.is_none_or(|earlier| earlier.incarnation != process);
        self.rebuilds.is_due = true;
        if is_mine || is_new_process || self.rebuilds.edges_in_this_tick < EDGES_A_TICK {
            self.rebuild_topology(now);
        }
    }

    /// Called every tick.
    pub(super) fn catch_up_with_adverts(&mut self, now: Time) {
        self.rebuilds.edges_in_this_tick = 0;
        self.advertise(now);
        if self.rebuilds.is_due {
            self.rebuild_topology(now);
        }
    }

    fn rebuild_topology(&mut self, now: Time) {
        let topology = Arc::new(Topology::new(self.me, &self.adverts));
        self.rebuilds.edges_in_this_tick += topology.edges.len();
        self.rebuilds.is_due = false;
        let earlier = std::mem::replace(&mut self.topology, topology.clone());
        // If two gateways have each let in one of two such twins, both choose the lesser.
        self.neighbours.retain(|&incarnation, neighbour| {
            neighbour.peer.role != Role::Replica
                || reachable_process(&topology, neighbour.peer).is_none_or(|it| it >= incarnation)
        });
        let dead: HashSet<_> = self.adverts.values().flat_map(|advert| &advert.dead).collect();
        for member in &topology.members {
            let reach = match member.quickest {
                Some(_) => Reach::Present,
                None if topology.rails.contains_key(&member.peer.site) => Reach::Silent,
                None => Reach::SiteAbsent,
            };
            self.streams.note_reach(member.peer, reach);
            self.streams.note_incarnation(
                member.peer,
                member.incarnation,
                dead.contains(&member.incarnation) && member.quickest.is_none(),
            );
        }
        let broken = topology.broken_since(&earlier);
        if !broken.is_empty() {
            for relay in self.streams.resend_over(&broken) {
                self.credits.write_off(relay);
            }
        }
        let grew = topology.reachable().count() > earlier.reachable().count();
        if grew || !broken.is_empty() {
            self.streams.repeat_acks();
        }
        self.view.note_topology(now, &topology, &earlier);
        self.reports.report_soon();
    }
}

fn reachable_process(topology: &Topology, peer: Peer) -> Option<Incarnation> {
    let member = topology.members.iter().find(|member| member.peer == peer)?;
    member.quickest.is_some().then_some(member.incarnation)
}

fn advert_frame(advert: &Arc<Advert>) -> Frame {
    Frame::new(&Header::Advert(advert.clone()), Bytes::new())
}
