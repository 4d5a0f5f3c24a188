//! The estimators against a fluid link in virtual time.

use std::time::Duration;

use gridspan_model::{Rate, Time};

use super::{Meter, Prober, Reading, Strain, Subject, UplinkFinder};
use crate::frame::Life;

const TICK: Duration = Duration::from_millis(25);
const BUFFER_SECONDS: f64 = 0.050;

struct Bench {
    meter: Meter,
    reading: Reading,
    link_mbit: f64,
    /// What the sender has to send.
    demand_mbit: f64,
    /// The share of its pace that a starved process manages to send.
    duty: f64,
    foreign_delay: Duration,
    queued_bytes: f64,
}

impl Bench {
    fn new(probed_mbit: f64, link_mbit: f64) -> Self {
        let mut meter = Meter::new(Duration::from_millis(20), None);
        meter.raise(Rate::from_mbit(probed_mbit));
        Self {
            meter,
            reading: Reading::default(),
            link_mbit,
            demand_mbit: f64::INFINITY,
            duty: 1.0,
            foreign_delay: Duration::ZERO,
            queued_bytes: 0.0,
        }
    }

    /// Returns the estimate afterwards, in Mb/s.
    fn run(&mut self, seconds: f64) -> f64 {
        let (link, end) =
            (Rate::from_mbit(self.link_mbit), self.reading.at + Duration::from_secs_f64(seconds));
        while self.reading.at < end {
            let pace_mbit = self.meter.pace().unwrap().mbit() * self.duty;
            self.queued_bytes +=
                Rate::from_mbit(pace_mbit.min(self.demand_mbit)).bytes_in(TICK) as f64;
            let delivered = self.queued_bytes.min(link.bytes_in(TICK) as f64);
            self.queued_bytes =
                (self.queued_bytes - delivered).min(link.bytes_per_second * BUFFER_SECONDS);
            self.reading = Reading {
                at: Time(self.reading.at.0 + TICK),
                delivered_bytes: self.reading.delivered_bytes + delivered as u64,
                backlogged: self.demand_mbit > pace_mbit,
                queue: link.time_for(self.queued_bytes as u64) + self.foreign_delay,
                ..Reading::default()
            };
            self.meter.record(self.reading, false);
        }
        self.meter.capacity().unwrap().mbit()
    }
}

#[track_caller]
fn assert_near(found: f64, expected: f64) {
    assert!((found / expected - 1.0).abs() < 0.05, "{found} is not near {expected}");
}

#[test]
fn a_drop_is_followed_within_a_second_and_a_recovery_within_two() {
    let mut bench = Bench::new(1000.0, 1000.0);
    assert_near(bench.run(2.0), 1000.0);
    bench.link_mbit = 100.0;
    assert_near(bench.run(1.0), 100.0);
    bench.link_mbit = 1000.0;
    assert_near(bench.run(2.0), 1000.0);
}

#[test]
fn a_full_link_keeps_a_short_queue() {
    let mut bench = Bench::new(330.0, 300.0);
    assert_near(bench.run(5.0), 300.0);
    assert!((5..25).contains(&bench.reading.queue.as_millis()), "{:?}", bench.reading.queue);
}

#[test]
fn a_cut_link_keeps_its_estimate_for_when_it_returns() {
    let mut bench = Bench::new(1000.0, 1000.0);
    bench.run(1.0);
    bench.link_mbit = 0.001;
    assert_near(bench.run(2.0), 1000.0);
}

#[test]
fn light_traffic_leaves_the_estimate_alone() {
    assert_near(Bench { demand_mbit: 50.0, ..Bench::new(1000.0, 1000.0) }.run(10.0), 1000.0);
}

#[test]
fn a_starved_sender_does_not_blame_the_link() {
    assert_near(Bench { duty: 0.2, ..Bench::new(1000.0, 1000.0) }.run(10.0), 1000.0);
}

#[test]
fn delay_that_others_cause_does_not_sink_the_estimate() {
    for milliseconds in [14, 20, 100] {
        let foreign_delay = Duration::from_millis(milliseconds);
        assert_near(Bench { foreign_delay, ..Bench::new(1000.0, 1000.0) }.run(30.0), 1000.0);
    }
}

#[test]
fn no_reading_lifts_a_capped_link_above_its_cap() {
    let mut meter = Meter::new(Duration::from_millis(20), Some(Rate::from_mbit(10.0)));
    meter.raise(Rate::from_mbit(15.0));
    assert_near(meter.capacity().unwrap().mbit(), 10.0);
    assert_near(Bench { meter, ..Bench::new(10.0, 1000.0) }.run(5.0), 10.0);
}

/// A link of 100 Mb/s, measured already, whose prober is asked at every tick.
struct Probed {
    bench: Bench,
    prober: Prober,
    reverse_mbit: Option<f64>,
}

impl Probed {
    const LINK: Life = Life(1);

    fn new(reverse_mbit: Option<f64>) -> Self {
        Self { bench: Bench::new(100.0, 100.0), prober: Prober::default(), reverse_mbit }
    }

    /// Returns how many probes began.
    fn run(&mut self, seconds: u32, demand_mbit: f64) -> usize {
        let tick = |_: &u32| {
            let filled = self.prober.fills(Self::LINK);
            self.bench.demand_mbit = if filled { f64::INFINITY } else { demand_mbit };
            self.bench.run(TICK.as_secs_f64());
            let (now, reverse) = (self.bench.reading.at, self.reverse_mbit.map(Rate::from_mbit));
            let link = Subject { to: Self::LINK, meter: &mut self.bench.meter, lanes: 3, reverse };
            self.prober.advance(now, &mut [link]);
            self.prober.fills(Self::LINK) && !filled
        };
        (0..seconds * 1000 / TICK.as_millis() as u32).filter(tick).count()
    }
}

#[test]
fn a_second_look_is_part_of_the_first_measurement() {
    let mut link = Probed::new(None);
    assert_eq!(link.run(5, 0.0), 1);
    assert!(!link.prober.has_probed(Probed::LINK));
    link.reverse_mbit = Some(400.0);
    assert_eq!(link.run(5, 0.0), 1);
    assert!(link.prober.has_probed(Probed::LINK));

    let mut link = Probed::new(Some(100.0));
    assert_eq!(link.run(5, 0.0), 1);
    link.reverse_mbit = Some(400.0);
    assert_eq!(link.run(60, 0.0), 0);
}

#[test]
fn a_busy_link_is_retried_but_seldom_while_that_is_rationed() {
    let mut link = Probed::new(Some(100.0));
    link.run(1, 0.0);
    link.prober.rationed = true;
    assert_eq!(link.run(100, 80.0), 0);
    assert_eq!(link.run(100, 80.0), 1);
    link.prober.rationed = false;
    assert_eq!(link.run(2, 80.0), 0);
    assert_eq!(link.run(2, 80.0), 1);
}

/// From what each link carries and its best.
fn strains(links: &[(f64, f64)]) -> Vec<Strain> {
    let strain = |&(mbit, best): &(f64, f64)| Strain {
        rate: Rate::from_mbit(mbit),
        shortfall: (mbit < best).then(|| Rate::from_mbit(best - mbit)),
    };
    links.iter().map(strain).collect()
}

#[test]
fn links_that_fall_short_together_show_an_uplink_until_more_gets_through() {
    let mut finder = UplinkFinder::default();
    finder.observe(&[], &strains(&[(500.0, 1000.0), (400.0, 1000.0), (100.0, 200.0)]));
    assert_near(finder.uplink().outbound.unwrap().mbit(), 1000.0);
    assert_near(finder.uplink().inbound.unwrap().mbit(), 1000.0);
    for _ in 0..40 {
        finder.observe(&[], &strains(&[(1000.0, 1000.0), (1000.0, 1000.0)]));
    }
    assert_eq!(finder.uplink().outbound, None);
}

#[test]
fn one_link_that_drops_is_no_uplink() {
    let mut finder = UplinkFinder::default();
    finder.observe(&[], &strains(&[(100.0, 1000.0), (1000.0, 1000.0), (200.0, 200.0)]));
    assert_eq!(finder.uplink().outbound, None);
}
