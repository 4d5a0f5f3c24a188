//! Binds waiting segments to paths, priority by priority.

use std::time::Duration;

use gridspan_model::{Priority, Rate, Route, Time};

use super::{Channel, Router};
use crate::{
    frame::{Body, Incarnation, PRIORITIES},
    route::{Choice, Chooser, Demand, Edge, Load},
    streams::{FlowKey, Handle},
};

/// Small segments take the control connections, past all queues, up to this rate for each peer and
/// with this much of it in one burst. So requests and short MPI messages never wait for bulk, and
/// cannot crowd out consensus.
const EXPRESS_RATE: Rate = Rate { bytes_per_second: 1e6 };
const EXPRESS_BURST: Duration = Duration::from_millis(250);

/// About what a segment's header adds.
const HEADER_BYTES: u64 = 64;

fn express_limit_bytes(priority: Priority) -> u64 {
    if priority == Priority::Interactive { 8 << 10 } else { 1 << 10 }
}

impl Router {
    /// Returns whether segments are left waiting for a link to open.
    pub(super) fn dispatch(&mut self, now: Time) -> bool {
        while let Some((handle, flow, bytes)) = self.streams.admit_fresh(now) {
            // The quickest path may lead through another site, so bytes that may not be relayed
            // cannot take it.
            if bytes <= express_limit_bytes(flow.priority) && flow.route != Route::Unrelayed {
                self.send_express(now, handle, flow, bytes);
            }
        }
        PRIORITIES.map(|priority| self.dispatch_priority(now, priority)).contains(&true)
    }

    fn send_express(&mut self, now: Time, handle: Handle, flow: FlowKey, bytes: u64) {
        let Some(path) = self.topology.quickest_to(flow.peer) else { return };
        let free_at = self.express_free_at.entry(flow.peer).or_default();
        if *free_at - now < EXPRESS_BURST {
            *free_at = now.max(*free_at) + EXPRESS_RATE.time_for(bytes + HEADER_BYTES);
            let (segment, payload) = self.streams.take(now, handle, bytes, path.clone());
            self.originate(now, path, Channel::Control, Body::Segment(segment), payload);
        }
    }

    fn dispatch_priority(&mut self, now: Time, priority: Priority) -> bool {
        let topology = self.topology.clone();
        let mut loads = Vec::new();
        loop {
            let (handles, demands) = self.demands(now, priority);
            if demands.is_empty() {
                return false;
            }
            if loads.is_empty() {
                loads.extend(topology.edges.iter().map(|edge| self.load(now, edge, priority)));
                for relay in self.credits.spent(priority) {
                    self.close_relay(relay, &mut loads);
                }
            }
            let chooser =
                Chooser { topology: &topology, priority, loads: &loads, lateness: self.lateness };
            let Some(choice) = chooser.choose(&demands) else { return true };
            self.send_bulk(now, handles[choice.demand], &choice, &mut loads);
        }
    }

    /// Each flow that has a path, with the stream whose turn it is.
    fn demands(&self, now: Time, priority: Priority) -> (Vec<Handle>, Vec<Demand>) {
        let demands = self.streams.backlogs(now, priority).filter_map(|backlog| {
            let member = self.topology.index_of(backlog.key.peer)?;
            let straightest = self.topology.members[member].straightest.as_ref()?;
            let may_detour = match self.topology.wide_hops(straightest) {
                0 => false,
                1 => {
                    backlog.key.route == Route::Any
                        && self.view.detours_help((self.me.site, backlog.key.peer.site))
                }
                _ if backlog.key.route == Route::Unrelayed => return None,
                _ => true,
            };
            let demand = Demand {
                member,
                may_detour,
                waiting_bytes: backlog.waiting_bytes,
                stalled: backlog.stalled,
                served_bytes: backlog.served_bytes,
            };
            Some((backlog.oldest, demand))
        });
        demands.unzip()
    }

    fn load(&self, now: Time, edge: &Edge, priority: Priority) -> Load {
        if !edge.carries_bulk {
            return Load::UNUSABLE;
        }
        let capacity = self.view.available_on(edge);
        let ahead_bytes = if edge.incarnations.0 == self.incarnation {
            let Some(neighbour) = self.neighbours.get(&edge.incarnations.1) else {
                return Load::UNUSABLE;
            };
            // Far sources see a hop's queue late and keep it long, which must not shut this one out.
            match edge.is_wide() {
                true => neighbour.send_queue.ahead_bytes(priority),
                false => neighbour.send_queue.own_ahead_bytes(priority),
            }
        } else {
            self.view.ahead_bytes(now, edge, priority, capacity)
        };
        let ahead_bytes = ahead_bytes.saturating_add(self.view.outranked_bytes(edge, priority));
        let relayed = edge.is_wide() && edge.sites.0 != self.me.site;
        Load {
            capacity,
            ahead_bytes,
            bars_detours: relayed && self.view.has_full_uplink(edge.sites.0),
            lacks_credit: false,
        }
    }

    fn close_relay(&self, relay: Incarnation, loads: &mut [Load]) {
        let edges = self.topology.living(relay).map(|member| member.edges.clone());
        loads[edges.unwrap_or_default()].iter_mut().for_each(|load| load.lacks_credit = true);
    }

    fn send_bulk(&mut self, now: Time, handle: Handle, choice: &Choice, loads: &mut [Load]) {
        let path = self.topology.path(&choice.edges);
        let (segment, payload) = self.streams.take(now, handle, choice.segment_bytes, path.clone());
        let (bytes, mut travel) = (payload.len() as u64 + HEADER_BYTES, Duration::ZERO);
        for &index in &choice.edges {
            let (edge, load) = (&self.topology.edges[index], &mut loads[index]);
            if edge.incarnations.0 != self.incarnation {
                let forecast = self.view.forecast(edge);
                forecast.sent(now, travel, segment.options.priority, bytes, load.capacity);
            }
            load.ahead_bytes += bytes;
            travel += load.capacity.time_for(load.ahead_bytes) + edge.delay();
        }
        for &relay in path.iter().skip(1).take(choice.edges.len().saturating_sub(1)) {
            if !self.credits.spend(now, relay, &segment, bytes) {
                self.close_relay(relay, loads);
            }
        }
        self.originate(now, path, Channel::Bulk, Body::Segment(segment), payload);
    }
}
