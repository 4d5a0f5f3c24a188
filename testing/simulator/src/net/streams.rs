//! Streams: reliable, and slowed by the links. A flow's streams go one after another, oldest first.

use std::{collections::BTreeMap, time::Duration};

use gridspan_model::{HostPart, Priority, Role, Route};

use super::{
    INTRA_SITE_DELAY, SILENCE_NOTICED,
    allocate::{Allotment, Demand, allocate},
};
use crate::{
    process::{Incarnation, Pid, Process},
    world::World,
};

/// Bytes move in steps of this long, about one of the fabric's segments.
fn step() -> Duration { Duration::from_millis(5.max(gridspan_model::xp("STEP") as u64)) }
/// While the same flows keep sending, their rates stand for this many steps.
const RATES_LAST_STEPS: u32 = 20;
/// As the daemons': a transfer that makes no progress for this long is given up.
const STALL: Duration = Duration::from_secs(60);
/// How often a call that cannot get through looks again.
const RETRY: Duration = Duration::from_millis(50);

/// The name of an open stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct StreamId(u64);

/// The ends, priority and route that the streams of one flow share.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Transfer {
    pub priority: Priority,
    pub from: Incarnation,
    pub to: Incarnation,
    pub direct: bool,
}

/// A transfer between two hosts. An end that is a replica may be one of its store hosts, by number.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct FlowKey {
    transfer: Transfer,
    stores: [Option<usize>; 2],
}

impl std::ops::Deref for FlowKey {
    type Target = Transfer;

    fn deref(&self) -> &Transfer {
        &self.transfer
    }
}

/// Told whether all the bytes arrived.
type Done = Box<dyn FnOnce(&mut World, bool)>;

/// All open streams, by flow.
#[derive(Default)]
pub struct Streams {
    /// Those that have neither ended nor been cancelled, with their flow while they have bytes to send.
    open: BTreeMap<StreamId, Option<FlowKey>>,
    /// The open streams whose priority has been raised.
    raised: BTreeMap<StreamId, Priority>,
    flows: BTreeMap<FlowKey, Flow>,
    rates_last: u32,
    stepping: bool,
}

#[derive(Default)]
struct Flow {
    queue: BTreeMap<StreamId, (f64, Done)>,
    waiting_bytes: f64,
    allotment: Allotment,
    moved_at: Duration,
}

impl Streams {
    pub fn forget_rates(&mut self) {
        self.rates_last = 0;
    }
}

impl World {
    pub fn open_stream(&mut self) -> StreamId {
        let id = StreamId(self.fresh_number());
        self.net.streams.open.insert(id, None);
        id
    }

    pub fn is_stream_open(&self, id: StreamId) -> bool {
        self.net.streams.open.contains_key(&id)
    }

    /// Whether it was still open. Nothing more is heard of it.
    pub fn close_stream(&mut self, id: StreamId) -> bool {
        self.net.streams.raised.remove(&id);
        let Some(transfer) = self.net.streams.open.remove(&id) else { return false };
        if let Some(flow) = transfer.and_then(|transfer| self.net.streams.flows.get_mut(&transfer))
        {
            flow.waiting_bytes -= flow.queue.remove(&id).map_or(0.0, |(bytes, _)| bytes);
        }
        true
    }

    /// Takes the step if the far end dies while the stream is waiting for its answer.
    pub fn on_death_of(
        &mut self,
        remote: Incarnation,
        id: StreamId,
        step: impl FnOnce(&mut Self) + 'static,
    ) {
        self.after(SILENCE_NOTICED, move |world| match world.is_alive(remote) {
            _ if !world.net.streams.open.contains_key(&id) => {}
            true => world.on_death_of(remote, id, step),
            false => step(world),
        });
    }

    /// Carries a few bytes reliably. `then` runs in the callee, or with `None` in the caller.
    pub fn call(
        &mut self,
        from: Incarnation,
        to: Pid,
        then: impl FnOnce(&mut Self, Option<Incarnation>) + 'static,
    ) {
        self.call_until(self.now + STALL, from, to, Box::new(then));
    }

    fn call_until(&mut self, deadline: Duration, from: Incarnation, to: Pid, then: Callback) {
        let (callee, route) = (self.processes[to].incarnation, self.route(from.pid, to));
        let believed = self.net.members.get(&to).is_some_and(|belief| belief.believed);
        match route.filter(|_| self.processes[to].is_running()) {
            Some(delay) => self.after(delay, move |world| {
                match world.processes[to].is_running() && world.is_alive(callee) {
                    true => then(world, Some(callee)),
                    false => world.call_until(deadline, from, to, then),
                }
            }),
            None if self.now >= deadline || !(self.is_alive(callee) || believed) => {
                self.later(from, INTRA_SITE_DELAY, |world| then(world, None));
            }
            None => {
                self.later(from, RETRY, move |world| world.call_until(deadline, from, to, then))
            }
        }
    }

    /// Queues bytes on an open stream. `done` runs in neither end's process.
    pub fn send_on_stream(
        &mut self,
        id: StreamId,
        transfer: Transfer,
        bytes: u64,
        done: impl FnOnce(&mut Self, bool) + 'static,
    ) {
        let stores =
            [self.store_for_stream(transfer.from, true), self.store_for_stream(transfer.to, false)];
        self.enqueue(id, FlowKey { transfer, stores }, (bytes as f64, Box::new(done)));
    }

    fn enqueue(&mut self, id: StreamId, mut key: FlowKey, (bytes, done): (f64, Done)) {
        let streams = &mut self.net.streams;
        let Some(place) = streams.open.get_mut(&id) else { return };
        key.transfer.priority =
            streams.raised.get(&id).map_or(key.priority, |&raised| raised.min(key.priority));
        *place = Some(key);
        let flow = streams.flows.entry(key).or_insert_with(|| {
            streams.rates_last = 0;
            Flow { moved_at: self.now, ..Flow::default() }
        });
        flow.queue.insert(id, (bytes, done));
        flow.waiting_bytes += bytes;
        if !std::mem::replace(&mut streams.stepping, true) {
            self.after(Duration::ZERO, Self::move_bytes);
        }
    }

    /// Moves what is left of a download to a higher priority, once word of that has reached the source.
    pub fn raise_stream(&mut self, id: StreamId, priority: Priority) {
        let Some(&transfer) = self.net.streams.open.get(&id) else { return };
        let delay = transfer.and_then(|it| self.route(it.to.pid, it.from.pid));
        self.after(delay.unwrap_or_default(), move |world| {
            let streams = &mut world.net.streams;
            let Some(&transfer) = streams.open.get(&id) else { return };
            streams.raised.insert(id, priority);
            if let Some(transfer) = transfer
                && let Some(flow) = streams.flows.get_mut(&transfer)
                && let Some(rest) = flow.queue.remove(&id)
            {
                flow.waiting_bytes -= rest.0;
                world.enqueue(id, transfer, rest);
            }
        });
    }

    /// Asks `from` for something that `read` finds there, with its size. `done` runs in `me`.
    pub fn download<T: 'static>(
        &mut self,
        (me, from, priority): (Incarnation, Pid, Priority),
        read: impl FnOnce(&mut Self, Incarnation) -> Option<(u64, T)> + 'static,
        done: impl FnOnce(&mut Self, Option<T>) + 'static,
    ) -> StreamId {
        self.download_via((me, me, from, priority), Route::Any, read, done)
    }

    /// The same, but the bytes go by `route` to `via`, another member at this site.
    pub fn download_via<T: 'static>(
        &mut self,
        (me, via, from, priority): (Incarnation, Incarnation, Pid, Priority),
        route: Route,
        read: impl FnOnce(&mut Self, Incarnation) -> Option<(u64, T)> + 'static,
        done: impl FnOnce(&mut Self, Option<T>) + 'static,
    ) -> StreamId {
        let id = self.open_stream();
        let end = move |world: &mut Self, found: Option<T>| {
            world.within(me, move |world| {
                if world.close_stream(id) {
                    done(world, found);
                }
            });
        };
        self.call(me, from, move |world, source| {
            let Some(from) = source else { return end(world, None) };
            let (bytes, found) = read(world, from).unzip();
            let transfer = Transfer { priority, from, to: via, direct: route == Route::Direct };
            let bytes = bytes.unwrap_or(1);
            let part = match world.processes[from.pid].peer.role {
                Role::Gateway => HostPart::Mount,
                _ => HostPart::Disk,
            };
            world.use_part(from, part, bytes, move |world| {
                world.send_on_stream(id, transfer, bytes, move |world, whole| {
                    end(world, found.filter(|_| whole));
                })
            });
        });
        id
    }

    fn move_bytes(&mut self) {
        let streams = &mut self.net.streams;
        let flows = streams.flows.len();
        streams.flows.retain(|_, flow| !flow.queue.is_empty());
        let running_dry = |flow: &Flow| {
            flow.waiting_bytes < 2.0 * flow.allotment.bytes_per_second * step().as_secs_f64()
        };
        if streams.rates_last == 0
            || streams.flows.len() < flows
            || streams.flows.values().any(running_dry)
        {
            self.share_links();
        }
        self.net.streams.rates_last -= 1;
        let mut ended = Vec::new();
        for (transfer, flow) in &mut self.net.streams.flows {
            let share =
                flow.advance(self.now, &mut ended) / flow.allotment.bytes_per_second.max(1.0);
            for &(lane, rate) in &flow.allotment.lanes {
                self.net.lanes[lane].carried_bytes += rate * share;
                if self.processes[transfer.to.pid].peer.role == Role::Replica {
                    self.net.lanes[lane].result_bytes += rate * share;
                }
                *self.totals.wide_bytes.entry(transfer.priority).or_default() += rate * share;
            }
        }
        ended.into_iter().for_each(|(delay, done)| self.after(delay, |world| done(world, true)));
        self.net.streams.stepping = !self.net.streams.flows.is_empty();
        if self.net.streams.stepping {
            self.after(step(), Self::move_bytes);
        }
    }

    fn share_links(&mut self) {
        let runs = |incarnation: Incarnation| {
            self.is_alive(incarnation) && self.processes[incarnation.pid].is_running()
        };
        let moving =
            self.net.streams.flows.iter().filter(|(key, _)| runs(key.from) && runs(key.to));
        let demand = |(&transfer, flow): (&FlowKey, &Flow)| {
            let [from, to] = [transfer.from, transfer.to].map(|end| self.processes[end.pid].site);
            let route = if transfer.direct { Route::Direct } else { Route::Any };
            let waiting_bytes = flow.waiting_bytes.max(1.0);
            let (priority, rail) = (transfer.priority, self.rail_of(transfer));
            let most_bytes_per_second = self.share_of_slow_cables(*transfer);
            let interface = |end: Incarnation, store| {
                (self.processes[end.pid].peer.role == Role::Replica).then_some((end.pid, store))
            };
            let interfaces = [
                interface(transfer.from, transfer.stores[0]),
                interface(transfer.to, transfer.stores[1]),
            ];
            (
                transfer,
                Demand {
                    from,
                    to,
                    rail,
                    interfaces,
                    priority,
                    route,
                    waiting_bytes,
                    most_bytes_per_second,
                },
            )
        };
        let (transfers, demands): (Vec<_>, Vec<_>) = moving.map(demand).unzip();
        let allotments = allocate(&self.net, &demands, step());
        let mut allotments = transfers.into_iter().zip(allotments).peekable();
        for (transfer, flow) in &mut self.net.streams.flows {
            let own = allotments.next_if(|(other, _)| other == transfer);
            flow.allotment = own.map(|(_, allotment)| allotment).unwrap_or_default();
        }
        self.net.streams.rates_last = RATES_LAST_STEPS;
    }

    /// The flows that begin at a host with a slow cable share it equally, as do those that end there.
    fn share_of_slow_cables(&self, transfer: Transfer) -> f64 {
        let share = |end: fn(&Transfer) -> Pid| {
            let rate = self.sick_rate(end(&transfer), HostPart::Cable)?;
            let flows = self.net.streams.flows.keys().filter(|flow| end(flow) == end(&transfer));
            Some(rate.bytes_per_second / flows.count() as f64)
        };
        let shares = [share(|flow| flow.from.pid), share(|flow| flow.to.pid)];
        shares.into_iter().flatten().fold(f64::INFINITY, f64::min)
    }

    /// A stream keeps to the rail of its gateways. One between replicas may take any.
    fn rail_of(&self, transfer: FlowKey) -> usize {
        let rail = |end: Incarnation| {
            let Process { peer, site, .. } = self.processes[end.pid];
            self.net.rails[site].rail_of(peer)
        };
        let ends = [transfer.from, transfer.to].map(rail);
        // Where one gateway serves two rails, the other end tells which this is.
        let of_store = transfer.stores.into_iter().flatten().last();
        ends.into_iter().flatten().min().or(of_store).unwrap_or(transfer.from.pid + transfer.to.pid)
    }

    pub(super) fn break_dead_streams(&mut self) {
        let gone = |incarnation: Incarnation| {
            let belief = self.net.members[&incarnation.pid];
            !self.is_alive(incarnation) && (belief.truly || !belief.believed)
        };
        let broken = self.net.streams.flows.iter().filter(|(transfer, flow)| {
            gone(transfer.from) || gone(transfer.to) || self.now - flow.moved_at > STALL
        });
        for transfer in broken.map(|(&transfer, _)| transfer).collect::<Vec<_>>() {
            let flow = self.net.streams.flows.remove(&transfer).expect("it was just seen");
            self.net.streams.forget_rates();
            flow.queue
                .into_values()
                .for_each(|(_, done)| self.after(INTRA_SITE_DELAY, |world| done(world, false)));
        }
    }
}

type Callback = Box<dyn FnOnce(&mut World, Option<Incarnation>)>;

impl Flow {
    /// Sends for one step, notes which streams end how soon, and returns the bytes sent.
    fn advance(&mut self, now: Duration, ended: &mut Vec<(Duration, Done)>) -> f64 {
        let budget = self.allotment.bytes_per_second * step().as_secs_f64();
        let mut sent = 0.0;
        while let Some(mut oldest) = self.queue.first_entry().filter(|_| budget > 0.0) {
            self.moved_at = now;
            let bytes = &mut oldest.get_mut().0;
            if *bytes > budget - sent {
                *bytes -= budget - sent;
                sent = budget;
                break;
            }
            sent += *bytes;
            ended.push((step().mul_f64(sent / budget) + self.allotment.delay, oldest.remove().1));
        }
        self.waiting_bytes -= sent;
        sent
    }
}
