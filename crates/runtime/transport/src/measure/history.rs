//! A link's counters over the last few seconds.

use std::{collections::VecDeque, time::Duration};

use gridspan_model::{Rate, Time};

/// Covers the longest span that anybody asks for.
const KEPT: Duration = Duration::from_secs(3);

/// "Mostly" is this part of the samples. A relay's queue runs dry for a moment now and then.
const MOSTLY: f64 = 0.75;

/// "Often" is this part. Links that share a queue fill and drain it by turns.
const OFTEN: f64 = 0.4;

/// Assumed until a connection tells.
const SMALLEST_PACKET_BYTES: u64 = 1200;

/// A link's counters at one tick, whichever transport carries it.
#[derive(Clone, Copy, Default)]
pub struct Sample {
    pub at: Time,
    /// Acknowledged since the link came up, in or out of order.
    pub delivered_bytes: u64,
    pub lost_bytes: u64,
    /// All that QUIC has sent, with its acknowledgements and headers. Zero over TCP.
    pub datagram_bytes: u64,
    pub packet_bytes: u64,
    /// The other way: the pieces of frames that have come by QUIC.
    pub received_pieces: u64,
    /// The least since the previous sample, if anything was acknowledged. Over QUIC it leaves out
    /// the queue on the way back.
    pub round_trip: Option<Duration>,
    pub queue_back: Duration,
    /// What the processes at the two ends usually add, which is left out too. Zero over TCP.
    pub host_wait: Duration,
    /// The controller makes bytes wait, and not a cap, the kernel or a busy processor.
    pub held_back: bool,
    /// TCP's own windows make bytes wait.
    pub blocked: bool,
    /// All that waits can yield to other traffic.
    pub only_spare: bool,
    /// Set by the history: the controller found the link full.
    pub link_full: bool,
    /// Set by the history: the controller kept it short of full on purpose.
    pub leaves_headroom: bool,
    /// Set by the history: what the other pairs of gateways on the link have delivered.
    pub sibling_bytes: u64,
}

impl Sample {
    pub fn note_round_trip(&mut self, round_trip: Option<Duration>) {
        self.round_trip = self.round_trip.into_iter().chain(round_trip).min();
    }
}

/// The samples of the last few seconds, oldest first. It is never empty.
pub struct History(VecDeque<Sample>);

impl History {
    pub fn new(now: Time) -> Self {
        Self([Sample { at: now, ..Sample::default() }].into())
    }

    pub fn push(&mut self, mut sample: Sample, siblings: Rate) {
        let latest = self.latest();
        sample.sibling_bytes =
            latest.sibling_bytes.saturating_add(siblings.bytes_in(sample.at - latest.at));
        sample.delivered_bytes = sample.delivered_bytes.max(latest.delivered_bytes);
        sample.lost_bytes = sample.lost_bytes.max(latest.lost_bytes);
        sample.packet_bytes = sample.packet_bytes.max(SMALLEST_PACKET_BYTES);
        while self.0.pop_front_if(|old| latest.at - old.at > KEPT).is_some() {}
        self.0.push_back(sample);
    }

    pub fn note_full(&mut self, link_full: bool, leaves_headroom: bool) {
        let latest = self.0.back_mut().expect("it is never empty");
        *latest = Sample { link_full, leaves_headroom, ..*latest };
    }

    pub fn latest(&self) -> Sample {
        self.0[self.0.len() - 1]
    }

    /// The previous sample and the latest.
    pub fn last_step(&self) -> (Sample, Sample) {
        (self.0[self.0.len().saturating_sub(2)], self.latest())
    }

    /// The last sample that is at least this old, or else the oldest.
    pub fn before(&self, span: Duration) -> Sample {
        self.0[(self.0.len() - self.within(span).count()).saturating_sub(1)]
    }

    fn within(&self, span: Duration) -> impl Iterator<Item = &Sample> {
        let now = self.latest().at;
        self.0.iter().rev().take_while(move |sample| now - sample.at < span)
    }

    pub fn rate_over(&self, span: Duration) -> Rate {
        let (start, end) = (self.before(span), self.latest());
        Rate::of(end.delivered_bytes - start.delivered_bytes, end.at - start.at)
    }

    /// Of all the pairs of gateways on the link.
    pub fn link_rate_over(&self, span: Duration) -> Rate {
        let (start, end) = (self.before(span), self.latest());
        let bytes = |sample: Sample| sample.delivered_bytes.saturating_add(sample.sibling_bytes);
        Rate::of(bytes(end) - bytes(start), end.at - start.at)
    }

    /// The part of the bytes that was lost, not counting one packet.
    pub fn loss_over(&self, span: Duration) -> f64 {
        let (start, end) = (self.before(span), self.latest());
        let lost_bytes = (end.lost_bytes - start.lost_bytes).saturating_sub(end.packet_bytes);
        lost_bytes as f64 / (lost_bytes + end.delivered_bytes - start.delivered_bytes).max(1) as f64
    }

    pub fn least_round_trip(&self, span: Duration) -> Option<Duration> {
        self.within(span).filter_map(|sample| sample.round_trip).min()
    }

    pub fn median_round_trip(&self, span: Duration) -> Option<Duration> {
        let mut round_trips =
            Vec::from_iter(self.within(span).filter_map(|sample| sample.round_trip));
        round_trips.sort_unstable();
        round_trips.get(round_trips.len() / 2).copied()
    }

    pub fn often(&self, span: Duration, test: impl Fn(&Sample) -> bool) -> bool {
        self.holds_for_part(OFTEN, span, test)
    }

    pub fn mostly(&self, span: Duration, test: impl Fn(&Sample) -> bool) -> bool {
        self.holds_for_part(MOSTLY, span, test)
    }

    fn holds_for_part(&self, part: f64, span: Duration, test: impl Fn(&Sample) -> bool) -> bool {
        let passed = self.within(span).filter(|sample| test(sample)).count();
        passed as f64 >= part * self.within(span).count() as f64
    }
}
