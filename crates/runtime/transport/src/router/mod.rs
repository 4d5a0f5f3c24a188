//! One member's whole state, behind one lock. Bytes are never copied or encrypted under it.

mod adverts;
mod control_queue;
mod dispatch;
mod forward;
mod lanes;
mod link_measurement;
mod neighbour;
#[cfg(test)]
mod overload_tests;
mod reports;
mod send_queue;
#[cfg(test)]
mod tests;
mod view;
mod vital;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use foldhash::HashMap;
pub use forward::{Channel, Turn};
use gridspan_model::{Peer, Time, caps::LocalTime, config::Config};
pub use lanes::MAX_LANES;
pub use neighbour::Session;
pub use send_queue::Batch;

use self::{
    adverts::Rebuilds, link_measurement::LinkMeasurement, neighbour::Neighbour,
    reports::ReportSchedule, view::View, vital::VitalNumbers,
};
use crate::{
    frame::{Advert, Incarnation, StreamOptions},
    route::{Credits, RelaySources, Topology},
    streams::{Handle, Streams},
};

/// The pace of measuring, of acknowledgements and of adverts.
const TICK: Duration = Duration::from_millis(25);

/// While segments wait for a link to open, they are offered again this often.
const RETRY: Duration = Duration::from_millis(3);

/// Queues grow to cover a busy machine's late wake-ups, up to this, and shrink within seconds.
const MOST_LATENESS: Duration = Duration::from_millis(50);
const LATENESS_DECAY: f64 = 0.97;

const HEARTBEAT: Duration = Duration::from_millis(200);

/// How often stalled streams are looked for, and acknowledgements repeated.
const SWEEP: Duration = Duration::from_secs(2);

/// A message or a new stream for the daemon, or news for the tasks, to be handed over once the lock is free.
pub enum Arrival {
    Message(Peer, Bytes),
    Stream(Peer, Handle, StreamOptions),
    /// The session would do far better over TCP.
    UdpThrottled(Peer, Session),
}

/// Tells when a periodic task is due.
#[derive(Default)]
pub struct Timer {
    last: Time,
}

impl Timer {
    fn fires(&mut self, now: Time, period: Duration) -> bool {
        let due = now - self.last >= period;
        if due {
            self.last = now;
        }
        due
    }
}

/// One member's state in the overlay: its neighbours, routes, streams and measurements.
pub struct Router {
    me: Peer,
    incarnation: Incarnation,
    config: Config,
    neighbours: BTreeMap<Incarnation, Neighbour>,
    /// The process that was last refused for having another's name, so that the log says it once.
    turned_away: Option<Incarnation>,
    /// The latest from every member ever heard of, this one included.
    adverts: BTreeMap<Peer, Arc<Advert>>,
    /// This member's next advert.
    draft: Advert,
    topology: Arc<Topology>,
    rebuilds: Rebuilds,
    /// The last generation given to a neighbour.
    generation: u64,
    link_measurement: LinkMeasurement,
    reports: ReportSchedule,
    view: View,
    /// Those who send through this member, and those through whom it sends.
    sources: RelaySources,
    credits: Credits,
    pub streams: Streams,
    /// By peer: when its small segments will have used up their share of the control connections.
    express_free_at: HashMap<Peer, Time>,
    vital_numbers: VitalNumbers,
    pub arrivals: Vec<Arrival>,
    /// For the operator's timetable of caps.
    pub local_time: LocalTime,
    /// How late ticks have lately been, at worst.
    lateness: Duration,
    tick: Timer,
    round_trips: Timer,
    sweep: Timer,
}

impl Router {
    /// `version` should exceed that of this member's earlier incarnations. If it does not, the
    /// member raises its version once it hears of them, and streams that others had with it may
    /// fail meanwhile.
    pub fn new(me: Peer, incarnation: Incarnation, version: u64, config: Config) -> Self {
        let draft = Advert {
            peer: me,
            incarnation,
            version,
            throughput: None,
            neighbours: vec![],
            dead: vec![],
            sick: vec![],
        };
        let adverts = BTreeMap::from([(me, Arc::new(draft.clone()))]);
        Self {
            me,
            incarnation,
            neighbours: BTreeMap::new(),
            turned_away: None,
            topology: Arc::new(Topology::new(me, &adverts)),
            rebuilds: Rebuilds::default(),
            adverts,
            draft,
            generation: 0,
            link_measurement: LinkMeasurement::default(),
            reports: ReportSchedule::default(),
            view: View::default(),
            sources: RelaySources::default(),
            credits: Credits::default(),
            streams: Streams::new(config.memory()),
            express_free_at: HashMap::default(),
            vital_numbers: VitalNumbers::default(),
            arrivals: Vec::new(),
            local_time: LocalTime::default(),
            lateness: Duration::ZERO,
            tick: Timer::default(),
            round_trips: Timer::default(),
            sweep: Timer::default(),
            config,
        }
    }

    pub fn has_work(&self) -> bool {
        self.streams.has_fresh() || self.streams.is_feedback_urgent()
    }

    /// Does all that is due, and says how soon to call again.
    pub fn advance(&mut self, now: Time) -> Duration {
        let since_tick = now - self.tick.last;
        if self.tick.fires(now, TICK) {
            let absent = since_tick.saturating_sub(TICK);
            self.lateness = self.lateness.mul_f64(LATENESS_DECAY).max(absent.min(MOST_LATENESS));
            self.watch_neighbours(now, absent);
            self.neighbours.values_mut().for_each(|neighbour| neighbour.keep_alive(now));
            if self.round_trips.fires(now, HEARTBEAT) {
                self.note_round_trips();
                self.note_paths();
                self.streams.count_absences(HEARTBEAT);
            }
            if self.sweep.fires(now, SWEEP) {
                self.streams.check_progress(now);
                self.streams.repeat_acks();
            }
            self.streams.resend_starved(now);
            self.credits.expire(now);
            self.catch_up_with_adverts(now);
            self.measure(now, since_tick);
            self.streams.note_links(self.relayed_bytes(), self.flying_bytes());
            self.send_feedback(now);
        } else if self.streams.is_feedback_urgent() {
            self.send_feedback(now);
        }
        let until_tick = self.tick.last + TICK - now;
        if self.dispatch(now) { until_tick.min(RETRY) } else { until_tick }
    }

    pub fn stop(&mut self) {
        self.neighbours.clear();
        self.streams.abandon_all();
    }
}
