//! The controller and the estimators, against a link in virtual time.

mod link;

use std::time::Duration;

use gridspan_model::Rate;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use self::link::{Link, Outcome, TICK, TcpTransfer};
use super::{LinkUsage, ProbeTarget, Prober, SiteUsage, UplinkFinder};
use crate::frame::Incarnation;

/// In Mb/s and milliseconds: the extremes of the workloads' links, and one between.
const LINKS: [(f64, u64); 4] = [(1000.0, 5), (200.0, 28), (50.0, 150), (5.0, 150)];

#[track_caller]
fn assert_near(found: f64, expected: f64) {
    assert!((found / expected - 1.0).abs() < 0.05, "{found} is not near {expected}");
}

#[test]
fn pairs_of_gateways_fill_a_link_evenly_behind_a_short_queue_and_lose_nothing() {
    for ((mbit, round_trip_ms), pairs) in LINKS.into_iter().flat_map(|link| [(link, 1), (link, 3)])
    {
        let mut link = Link::new(mbit, round_trip_ms, pairs);
        link.run(15.0);
        let outcome = link.run(10.0);
        assert!(outcome.mbit > 0.99 * mbit && outcome.lost_part == 0.0, "{mbit} {outcome:?}");
        assert!(outcome.mean_queue_ms < 25.0, "{mbit} {outcome:?}");
        assert!(outcome.pairs_mbit.iter().all(|it| it * pairs as f64 > 0.6 * mbit), "{outcome:?}");
        assert_near(link.estimate_mbit(), mbit);
    }
}

#[test]
fn random_loss_costs_only_the_lost_packets_and_on_a_short_link_some_headroom() {
    for ((mbit, round_trip_ms), loss) in LINKS.into_iter().flat_map(|it| [(it, 0.01), (it, 0.05)]) {
        let mut link = Link::new(mbit, round_trip_ms, 2);
        link.loss = loss;
        link.run(20.0);
        let outcome = link.run(20.0);
        let headroom = if round_trip_ms < 40 { 0.03 } else { 0.0 };
        assert!(outcome.mbit > (0.97 - loss - headroom) * mbit, "{mbit} {loss} {outcome:?}");
        assert!(outcome.lost_part < 1.3 * loss, "{mbit} {loss} {outcome:?}");
    }
}

#[test]
fn a_buffer_too_small_to_show_a_queue_is_not_overdriven() {
    for (mbit, round_trip_ms) in &LINKS[..3] {
        let mut link = Link::new(*mbit, *round_trip_ms, 1);
        link.buffer = Duration::from_millis(2);
        let outcome = link.run(60.0);
        assert!(outcome.mbit > 0.85 * mbit && outcome.lost_part < 0.02, "{mbit} {outcome:?}");
    }
}

#[test]
fn a_drop_is_followed_within_a_second_and_a_recovery_within_two() {
    let mut link = Link::new(1000.0, 20, 1);
    link.mbit = 100.0;
    link.run(1.0);
    assert_near(link.estimate_mbit(), 100.0);
    link.mbit = 1000.0;
    link.run(2.0);
    assert_near(link.estimate_mbit(), 1000.0);
}

#[test]
fn a_link_that_falls_to_a_few_packets_is_not_taken_for_a_shared_one() {
    for pairs in [1, 2] {
        let mut link = Link::new(1000.0, 20, pairs);
        (link.mbit, link.buffer) = (4.0, Duration::from_millis(72));
        link.run(3.0);
        let outcome = link.run(30.0);
        assert!(outcome.mbit > 3.8 && outcome.lost_part < 0.03, "{pairs} {outcome:?}");
    }
}

/// The buffer holds 290 ms. Once it is full, heartbeats are lost and replicas lose their leader.
#[test]
fn several_pairs_load_a_link_of_1_mbit_no_more_than_one_does() {
    for (pairs, seconds_at_10) in
        [1, 2, 3, 8].into_iter().flat_map(|it| [(it, 3.0), (it, 6.5), (it, 10.0)])
    {
        let mut link = Link::new(200.0, 4, pairs);
        link.mbit = 10.0;
        link.run(seconds_at_10);
        (link.mbit, link.buffer) = (1.0, Duration::from_millis(290));
        link.run(2.0);
        let steps: Vec<_> = (0..240).map(|_| link.run(0.25)).collect();
        let mean = |of: fn(&Outcome) -> f64| steps.iter().map(of).sum::<f64>() / steps.len() as f64;
        assert!(mean(|it| it.mbit) > 0.97, "{pairs}");
        assert!(mean(|it| it.mean_queue_ms) < 75.0, "{pairs}: {}", mean(|it| it.mean_queue_ms));
        for step in &steps {
            assert!(step.mean_queue_ms < 250.0, "{pairs} {step:?}");
        }
    }
}

#[test]
fn neither_light_traffic_nor_a_cut_changes_the_estimate() {
    let mut link = Link::new(1000.0, 20, 1);
    link.pairs[0].demand_mbit = 50.0;
    link.run(10.0);
    assert_near(link.estimate_mbit(), 1000.0);
    (link.pairs[0].demand_mbit, link.loss) = (f64::INFINITY, 1.0);
    link.run(2.0);
    assert_near(link.estimate_mbit(), 1000.0);
    link.loss = 0.0;
    link.run(2.0);
    assert_near(link.run(1.0).mbit, 1000.0);
}

#[test]
fn a_queue_on_the_way_back_costs_nothing_whichever_way_the_clocks_drift() {
    for (mbit, round_trip_ms) in LINKS {
        for (queue_back_ms, drift) in [(10, 0.0), (25, 20e-6), (25, -20e-6), (150, 0.0)] {
            let mut link = Link::new(mbit, round_trip_ms, 2);
            (link.queue_back, link.drift) = (Duration::from_millis(queue_back_ms), drift);
            link.run(10.0);
            let outcome = link.run(50.0);
            let is_full = outcome.mbit > 0.97 * mbit && outcome.mean_queue_ms < 30.0;
            assert!(is_full, "{mbit} {queue_back_ms} {drift}: {outcome:?}");
            assert_near(link.estimate_mbit(), mbit);
        }
    }
}

/// The link really was that slow, so the window, the estimate and its best are all as low.
#[test]
fn a_link_is_filled_again_from_any_estimate() {
    for (mbit, round_trip_ms) in LINKS {
        for (part, loss, queue_back_ms) in
            [0.001, 0.03, 0.5, 4.0].into_iter().flat_map(|part| [(part, 0.0, 0), (part, 0.01, 25)])
        {
            let mut link = Link::new((mbit * part).max(0.5), round_trip_ms, 2);
            (link.loss, link.queue_back) = (loss, Duration::from_millis(queue_back_ms));
            link.run(10.0);
            link.mbit = mbit;
            link.run(15.0);
            let (outcome, estimate) = (link.run(5.0), link.estimate_mbit());
            assert!(outcome.mbit > 0.9 * mbit, "{mbit} {part} {loss}: {outcome:?}");
            assert!((0.85..1.15).contains(&(estimate / mbit)), "{mbit} {part} {loss}: {estimate}");
        }
    }
}

/// The gateways stand still for 50 ms on average, or the path does, and the buffer holds as much.
#[test]
fn neither_starved_gateways_nor_a_halting_path_keep_a_link_at_an_old_rate() {
    let [never, often] = [0, 100].map(Duration::from_millis);
    for (mbit, round_trip_ms) in LINKS.into_iter().chain([(30.0, 4)]) {
        for (starvation, jitter) in [(often, never), (never, often)] {
            for (before_mbit, loss) in [(1.0, 0.0), (1.0, 0.01), (mbit, 0.0), (mbit, 0.01)] {
                let mut link = Link::new(before_mbit, round_trip_ms, 2);
                (link.starvation, link.jitter, link.loss) = (starvation, jitter, loss);
                link.run(10.0);
                link.mbit = mbit;
                link.run(15.0);
                let outcome = link.run(10.0);
                assert!(
                    outcome.mbit > mbit / 3.0,
                    "{before_mbit} {mbit} {jitter:?} {loss}: {outcome:?}"
                );
            }
        }
    }
}

#[test]
fn a_window_grows_though_a_starved_sender_can_use_only_a_little_of_it() {
    let mut link = Link::new(1.0, 20, 1);
    (link.mbit, link.starvation, link.shows_host_wait) = (100.0, Duration::from_millis(100), false);
    link.run(15.0);
    let outcome = link.run(10.0);
    assert!(outcome.mbit > 10.0, "{outcome:?}");
}

#[test]
fn whatever_has_befallen_a_link_it_is_full_and_measured_again_within_half_a_minute() {
    for seed in 0..200 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let (mbit, round_trip_ms) =
            *[(200.0, 28), (30.0, 4), (50.0, 150), (5.0, 20)].choose(random).unwrap();
        let mut link = Link::new(
            *[0.5, mbit].choose(random).unwrap(),
            round_trip_ms,
            random.random_range(1..4),
        );
        for _ in 0..8 {
            let mut pick = |choices: &[f64]| *choices.choose(random).unwrap();
            link.mbit = pick(&[0.5, mbit / 10.0, mbit, mbit * 2.0]);
            link.loss = pick(&[0.0, 0.0, 0.01, 0.3, 1.0]);
            [link.starvation, link.jitter, link.queue_back] =
                [(); 3].map(|()| Duration::from_secs_f64(pick(&[0.0, 0.0, 0.0, 0.03, 0.3, 1.0])));
            link.pairs[0].demand_mbit = pick(&[0.0, 0.1, f64::INFINITY]);
            link.rival = (pick(&[0.0, 0.0, 1.0]) > 0.0).then(TcpTransfer::default);
            link.run(pick(&[0.2, 2.0, 10.0]));
        }
        (link.mbit, link.pairs[0].demand_mbit) = (mbit, f64::INFINITY);
        (link.loss, link.starvation, link.jitter, link.queue_back, link.rival) = Default::default();
        link.run(25.0);
        let (outcome, estimate) = (link.run(5.0), link.estimate_mbit());
        assert!(
            outcome.mbit > 0.9 * mbit && outcome.lost_part < 0.01,
            "{seed} {mbit}: {outcome:?}"
        );
        assert!((0.8..1.2).contains(&(estimate / mbit)), "{seed} {mbit}: {estimate}");
    }
}

#[test]
fn a_longer_path_is_learnt() {
    for (more_ms, only_spare, seconds) in [(6, false, 5.0), (60, false, 10.0), (60, true, 250.0)] {
        let mut link = Link::new(200.0, 20, 1);
        link.pairs[0].only_spare = only_spare;
        link.round_trip += Duration::from_millis(more_ms);
        link.run(seconds);
        assert_near(link.run(5.0).mbit, 200.0);
    }
}

#[test]
fn tcp_keeps_a_third_and_so_much_is_left_that_gridspan_goes_on() {
    for ((mbit, round_trip_ms), pairs) in LINKS.into_iter().flat_map(|link| [(link, 1), (link, 3)])
    {
        let mut link = Link::new(mbit, round_trip_ms, pairs);
        link.rival = Some(TcpTransfer::default());
        link.run(20.0);
        let outcome = link.run(60.0);
        assert!(outcome.rival_mbit > mbit / 3.0, "{mbit} {outcome:?}");
        assert!(outcome.mbit > mbit / 4.0, "{mbit} {outcome:?}");
    }
}

#[test]
fn spare_bytes_yield_and_tcp_that_loss_limits_is_hardly_slowed() {
    let rival_mbit = |(mbit, round_trip_ms), pairs, loss, only_spare| {
        let mut link = Link::new(mbit, round_trip_ms, pairs);
        link.pairs.iter_mut().for_each(|pair| pair.only_spare = only_spare);
        (link.loss, link.rival) = (loss, Some(TcpTransfer::default()));
        link.run(20.0);
        // Long enough for a thousand losses, where they decide the rate.
        link.run(if loss > 0.0 { 600.0 } else { 60.0 }).rival_mbit
    };
    let lossy = [(100.0, 5), (1000.0, 5), (100.0, 18), (20.0, 28), (10.0, 85)];
    let cases = LINKS[..3].iter().map(|link| (*link, 0.0, true));
    for (link, loss, spare) in cases.chain(lossy.map(|link| (link, 0.01, false))) {
        let (alone, beside) = (rival_mbit(link, 0, loss, spare), rival_mbit(link, 2, loss, spare));
        assert!(beside > 0.8 * alone, "{link:?} {loss}: {beside} of {alone}");
    }
}

/// A link of 100 Mb/s, measured already, whose prober is asked at every tick.
struct Probed {
    bench: Link,
    prober: Prober,
    reverse_mbit: Option<f64>,
}

impl Probed {
    const LINK: Incarnation = Incarnation(1);

    fn new(reverse_mbit: Option<f64>) -> Self {
        Self { bench: Link::new(100.0, 20, 1), prober: Prober::default(), reverse_mbit }
    }

    /// Returns how many probes began.
    fn run(&mut self, seconds: u32, demand_mbit: f64) -> usize {
        (0..seconds * 1000 / TICK.as_millis() as u32).filter(|_| self.tick(demand_mbit)).count()
    }

    /// Returns whether a probe began.
    fn tick(&mut self, demand_mbit: f64) -> bool {
        let filled = self.prober.fills(Self::LINK);
        self.bench.pairs[0].demand_mbit = if filled { f64::INFINITY } else { demand_mbit };
        self.bench.run(TICK.as_secs_f64());
        let (now, reverse) = (self.bench.now, self.reverse_mbit.map(Rate::from_mbit));
        let link = ProbeTarget {
            to: Self::LINK,
            meter: &mut self.bench.pairs[0].meter,
            lanes: 3,
            reverse,
        };
        self.prober.advance(now, &mut [link]);
        self.prober.fills(Self::LINK) && !filled
    }
}

fn probe_for_a_tick(prober: &mut Prober, benches: &mut [(Incarnation, Link)]) {
    for (to, bench) in benches.iter_mut() {
        bench.pairs[0].demand_mbit = if prober.fills(*to) { f64::INFINITY } else { 0.0 };
        bench.run(TICK.as_secs_f64());
    }
    let now = benches[0].1.now;
    assert!(now.0.as_secs() < 120, "the measurement never ends");
    let targets = benches.iter_mut().map(|(to, bench)| ProbeTarget {
        to: *to,
        meter: &mut bench.pairs[0].meter,
        lanes: 1,
        reverse: Some(Rate::from_mbit(100.0)),
    });
    prober.advance(now, &mut Vec::from_iter(targets));
}

#[test]
fn forty_links_are_measured_as_soon_as_eight_which_are_probed_alone() {
    let measure = |count: u64| {
        let mut benches =
            Vec::from_iter((0..count).map(|to| (Incarnation(to), Link::unmeasured(100.0, 20, 1))));
        let mut prober = Prober::default();
        let mut most_at_once = 0;
        while !benches.iter().all(|(to, _)| prober.has_probed(*to)) {
            let filled = benches.iter().filter(|(to, _)| prober.fills(*to) && !prober.fills_all());
            most_at_once = most_at_once.max(filled.count());
            probe_for_a_tick(&mut prober, &mut benches);
        }
        assert!(benches.iter().all(|(_, bench)| (90.0..110.0).contains(&bench.estimate_mbit())));
        (benches[0].1.now.0, most_at_once)
    };
    let (time, most_at_once) = measure(8);
    assert_eq!(most_at_once, 1);
    assert_eq!(measure(40), (time, 5));
}

#[test]
fn a_second_probe_is_part_of_the_first_measurement() {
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
fn a_stall_during_the_first_probe_does_not_decide_the_estimate() {
    for stalled_ticks in [0, 20] {
        let (mut link, round_trip) = (Probed::new(Some(10.0)), Duration::from_millis(70));
        link.bench = Link::unmeasured(400.0, 70, 1);
        link.bench.round_trip = round_trip + Duration::from_millis(40);
        for _ in 0..stalled_ticks {
            link.tick(0.0);
        }
        link.bench.round_trip = round_trip;
        link.run(8, 0.0);
        assert!((360.0..440.0).contains(&link.bench.estimate_mbit()), "{stalled_ticks}");
    }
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

#[test]
fn a_collapsed_link_that_plans_leave_idle_is_retried_though_that_is_rationed() {
    let mut link = Probed::new(Some(100.0));
    link.run(1, 0.0);
    (link.prober.rationed, link.bench.mbit) = (true, 2.0);
    link.run(5, f64::INFINITY);
    link.run(10, 0.0);
    link.bench.mbit = 100.0;
    link.run(20, 0.0);
    assert!(link.bench.estimate_mbit() > 80.0);
}

/// From what each link carries and its best. A link below its best is full.
fn usage(links: &[(f64, f64)]) -> SiteUsage {
    let usage = |&(mbit, best): &(f64, f64)| LinkUsage {
        rate: Rate::from_mbit(mbit),
        shortfall: (mbit < best).then(|| Rate::from_mbit(best - mbit)),
    };
    let has_unhindered_link = links.iter().any(|it| usage(it).is_unhindered(Rate::from_mbit(it.1)));
    let links = links.iter().map(usage).collect();
    SiteUsage {
        links,
        skew: Duration::ZERO,
        has_unhindered_link,
        by_one_gateway: false,
        gateway_carries_easily: Rate::default(),
    }
}

/// Returns the cap on the way out.
fn send_for(finder: &mut UplinkFinder, seconds: f64, outbound: &SiteUsage) -> Option<Rate> {
    for _ in 0..(seconds / TICK.as_secs_f64()) as u32 {
        finder.observe(TICK, &usage(&[]), outbound);
    }
    finder.uplink().outbound
}

const SQUEEZED: [(f64, f64); 3] = [(500.0, 1000.0), (400.0, 1000.0), (100.0, 200.0)];

#[test]
fn links_that_fall_short_together_show_an_uplink_until_more_gets_through() {
    let mut finder = UplinkFinder::default();
    assert_near(send_for(&mut finder, 0.55, &usage(&SQUEEZED)).unwrap().mbit(), 1000.0);
    assert_near(finder.uplink().inbound.unwrap().mbit(), 1000.0);
    assert_eq!(send_for(&mut finder, 1.0, &usage(&[(1000.0, 1000.0), (1000.0, 1000.0)])), None);
}

#[test]
fn an_old_report_beside_a_new_one_neither_hides_an_uplink_nor_disproves_it() {
    let reported = |links| SiteUsage { skew: Duration::from_millis(500), ..usage(links) };
    let one_after_the_other = reported(&[(30.0, 30.0), (30.0, 30.0)]);
    let mut finder = UplinkFinder::default();
    send_for(&mut finder, 0.25, &one_after_the_other);
    assert!(send_for(&mut finder, 1.0, &reported(&[(15.0, 30.0), (15.0, 30.0)])).is_some());
    assert!(send_for(&mut finder, 0.25, &one_after_the_other).is_some());
    assert_eq!(send_for(&mut finder, 1.0, &one_after_the_other), None, "so much really passes");
}

#[test]
fn neither_one_link_that_drops_nor_two_that_dip_for_a_moment_are_an_uplink() {
    let one_drops = usage(&[(100.0, 1000.0), (1000.0, 1000.0), (200.0, 200.0)]);
    assert_eq!(send_for(&mut UplinkFinder::default(), 10.0, &one_drops), None);
    assert_eq!(send_for(&mut UplinkFinder::default(), 0.4, &usage(&SQUEEZED)), None);
}

#[test]
fn an_uplink_that_the_plan_keeps_to_is_forgotten_if_it_is_never_felt_but_not_while_idle() {
    let mut finder = UplinkFinder::default();
    send_for(&mut finder, 1.0, &usage(&SQUEEZED));
    assert!(send_for(&mut finder, 100.0, &usage(&[(1.0, 1.0), (1.0, 1.0)])).is_some());
    assert_eq!(send_for(&mut finder, 6.0, &usage(&[(450.0, 450.0), (400.0, 400.0)])), None);
}

#[test]
fn an_uplink_met_through_one_gateway_counts_once_that_gateway_proves_far_faster() {
    let mut finder = UplinkFinder::default();
    let probe = SiteUsage { by_one_gateway: true, ..usage(&SQUEEZED) };
    assert_eq!(send_for(&mut finder, 1.0, &probe), None);
    for (mbit, is_found) in [(600.0, false), (3000.0, true)] {
        let idle = SiteUsage { gateway_carries_easily: Rate::from_mbit(mbit), ..usage(&[]) };
        assert_eq!(send_for(&mut finder, 1.0, &idle).is_some(), is_found);
    }
}

#[test]
fn a_burst_after_a_stall_neither_hides_an_uplink_nor_disproves_it() {
    let (burst, squeezed) = (usage(&[(45.0, 45.0)]), usage(&[(15.0, 30.0), (15.0, 30.0)]));
    let mut finder = UplinkFinder::default();
    send_for(&mut finder, 0.2, &burst);
    assert!(send_for(&mut finder, 1.0, &squeezed).is_some());
    assert!(send_for(&mut finder, 0.2, &burst).is_some());
    assert_eq!(send_for(&mut finder, 1.0, &burst), None, "so much really passes");
}

/// For how long two links of 100 Mb/s run together, if each then gets `together_mbit`.
fn seconds_together(together_mbit: f64, cap_is_met_after_s: f64) -> f64 {
    let mut benches = [0, 1].map(|to| (Incarnation(to), Link::unmeasured(100.0, 4, 1)));
    let (mut prober, mut seconds) = (Prober::default(), 0.0);
    while !benches.iter().all(|(to, _)| prober.has_probed(*to)) {
        if prober.fills_all() {
            seconds += TICK.as_secs_f64();
            benches.iter_mut().for_each(|(_, bench)| bench.mbit = together_mbit);
        }
        prober.has_met_cap = seconds >= cap_is_met_after_s;
        probe_for_a_tick(&mut prober, &mut benches);
    }
    seconds
}

#[test]
fn links_that_fall_short_stay_together_until_the_cap_is_found_but_not_for_ever() {
    assert!(seconds_together(100.0, f64::INFINITY) < 0.6);
    assert_near(seconds_together(50.0, 1.5), 1.5);
    assert_near(seconds_together(50.0, f64::INFINITY), 3.4);
}
