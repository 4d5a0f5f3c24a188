use std::time::Duration;

use gridspan_model::{Link, Rate, Uplink, cost::Pace};

use super::*;
use gridspan_protocol::estimate::*;

fn site(name: &str) -> Site {
    name.parse().unwrap()
}

/// Rates are in chunks a second.
fn network(links: &[(&str, &str, f64)]) -> Network {
    let links = links.iter().map(|&(from, to, bytes_per_second)| Link {
        from: site(from),
        to: site(to),
        capacity: Rate { bytes_per_second },
        used: Rate::default(),
        round_trip: Duration::ZERO,
    });
    Network { links: links.collect(), ..Network::default() }
}

fn pace(seconds: f64) -> Pace {
    Pace { mean: Duration::from_secs_f64(seconds), slow: Duration::from_secs_f64(seconds) }
}

/// 10,000 chunks lie at `home`, and a slot computes one a second.
fn job(links: &[(&str, &str, f64)], slots: &[(&str, u64)]) -> InitialState {
    InitialState {
        network: network(links),
        chunk_bytes: 1,
        returned_bytes: 0,
        output_bytes: 0,
        sources: vec![Source { site: site("home"), chunks: (0..10_000).into() }],
        costs: Costs::default(),
        files: (site("home"), 0),
        sites: slots.iter().map(|&(name, count)| (site(name), (count, pace(1.0)))).collect(),
        cached: BTreeMap::new(),
        overhead_s: 0.0,
    }
}

fn assigned(plan: &Plan, name: &str) -> ChunkSet {
    plan.moves.iter().filter(|it| it.to == site(name)).map(|it| it.chunks.clone()).collect()
}

#[track_caller]
fn assert_near(found: f64, expected: f64) {
    assert!((found / expected - 1.0).abs() < 0.015, "{found} is not near {expected}");
}

#[test]
fn shares_follow_compute_when_links_are_ample() {
    let plan = job(&[("home", "far", 100.0)], &[("home", 10), ("far", 30)]).plan();
    assert_near(plan.share(site("far")) as f64, 7_500.0);
    assert_near(plan.finish_s, 250.0);
    assert_eq!(plan.bottleneck.to_string(), "the nodes at far, home");
    let (home, far) = (assigned(&plan, "home"), assigned(&plan, "far"));
    assert_eq!((home.ranges().count(), far.ranges().count()), (1, 1));
    assert_eq!((home.count() + far.count(), home.with(&far)), (10_000, (0..10_000).into()));
}

#[test]
fn millions_of_chunks_of_unlike_cost_are_all_planned() {
    for chunks in [4_000_000, 1 << 27] {
        let mut job = job(&[("home", "far", 1e6)], &[("home", 1_000), ("far", 2_000)]);
        job.sources[0].chunks = (0..chunks).into();
        job.costs = Costs::from_steps([(chunks / 10, 0.0), (chunks / 2, 1.0), (chunks, 250.0)]);
        let plan = job.plan();
        assert_near(plan.finish_s, job.costs.total(Some(0..chunks)) / 3_000.0);
        assert_eq!(plan.share(site("home")) + plan.share(site("far")), chunks);
    }
}

#[test]
fn a_site_computes_no_more_than_it_can_send_back() {
    let links = [("home", "far", 100.0), ("far", "home", 40.0)];
    let mut job = job(&links, &[("home", 10), ("far", 30)]);
    job.returned_bytes = 4;
    let plan = job.plan();
    assert_near(plan.finish_s, 500.0);
    assert_eq!(plan.bottleneck.to_string(), "the results' way out of far; the nodes at home");
}

#[test]
fn large_partials_make_every_share_a_few_whole_subtrees() {
    let links = [("home", "near", 1e3), ("home", "far", 1e3)];
    let links = [links, links.map(|(from, to, rate)| (to, from, rate))].concat();
    let mut job = job(&links, &[("home", 13), ("near", 29), ("far", 17)]);
    job.output_bytes = 10_000;
    job.cached.insert(site("far"), (1_111..4_321).into());
    let plan = job.plan();
    let ends = plan.moves.iter().flat_map(|it| [it.chunks.start, it.chunks.end]);
    assert!(ends.clone().all(|end| end % 256 == 0 || end == 10_000), "{:?}", plan.moves);
}

#[test]
fn a_relay_carries_what_the_direct_link_cannot() {
    let links = [("home", "far", 4.0), ("home", "centre", 50.0), ("centre", "far", 6.0)];
    let plan = job(&links, &[("home", 10), ("far", 30)]).plan();
    let relayed = plan.flows.iter().find(|flow| flow.via == [site("centre")]).unwrap();
    assert_near(relayed.chunks as f64, 3_000.0);
    assert_near(plan.finish_s, 500.0);
    assert_eq!(plan.bottleneck.to_string(), "2 links into far; the nodes at home");
}

#[test]
fn an_uplink_or_the_gateways_cap_all_of_a_sites_links_together() {
    let mut job =
        job(&[("home", "east", 100.0), ("home", "west", 100.0)], &[("east", 50), ("west", 50)]);
    let [low, high] = [20.0, 40.0].map(|bytes_per_second| Some(Rate { bytes_per_second }));
    for (outbound, gateways_out, name) in
        [(low, high, "the uplink of home"), (high, low, "the gateways of home")]
    {
        job.network
            .uplinks
            .insert(site("home"), Uplink { outbound, gateways_out, ..Uplink::default() });
        let plan = job.plan();
        assert_near(plan.finish_s, 500.0);
        assert_eq!(plan.bottleneck.to_string(), name);
    }
}

#[test]
fn gateways_that_are_all_but_full_are_named_for_what_is_measured_behind_them() {
    // The link, the nodes and the gateways, each in chunks a second.
    for (link, nodes, gateways, name) in [
        (18.0, 50, 20.0, "the gateways of far"),
        (100.0, 18, 20.0, "the gateways of far; the nodes at far"),
        (10.0, 50, 20.0, "the link from home to far"),
        (100.0, 10, 20.0, "the nodes at far"),
    ] {
        let mut job = job(&[("home", "far", link)], &[("far", nodes)]);
        let gateways_in = Some(Rate { bytes_per_second: gateways });
        let inward = job.network.links.iter_mut().find(|it| it.to == site("far")).unwrap();
        inward.used = Rate { bytes_per_second: f64::min(link, nodes as f64) };
        job.network.uplinks.insert(site("far"), Uplink { gateways_in, ..Uplink::default() });
        assert_eq!(job.plan().bottleneck.to_string(), name);
    }
}

#[test]
fn chunks_out_of_reach_are_stranded() {
    let plan = job(&[], &[("far", 30)]).plan();
    assert_eq!((plan.flows, plan.moves, plan.stranded), (vec![], vec![], vec![site("home")]));
}

#[test]
fn a_slow_site_gets_no_second_round_that_a_fast_one_can_take() {
    let mut job = job(&[("home", "far", 1e6)], &[]);
    job.sites =
        [(site("home"), (3_500, pace(1000.0))), (site("far"), (3_000, pace(1900.0)))].into();
    let plan = job.plan();
    assert_eq!(plan.share(site("far")), 3_000);
    assert_near(plan.finish_s, 2000.0);
}

#[test]
fn costly_chunks_are_the_ones_that_cross_a_thin_link() {
    let mut job = job(&[("home", "far", 2.0)], &[("home", 20), ("far", 20)]);
    job.costs = Costs::from_steps([(5_000, 1.0), (5_512, 8.0)]);
    let plan = job.plan();
    assert!(assigned(&plan, "far").covers(&(5_000..5_512)), "{plan:?}");
    assert_near(plan.finish_s, 10_000.0 / 22.0);
}

#[test]
fn a_chunk_too_costly_for_a_slow_site_goes_to_a_fast_one() {
    let mut job = job(&[("home", "far", 1e6)], &[("far", 100)]);
    job.sites.insert(site("home"), (300, pace(3.0)));
    job.costs = Costs::from_steps([(16, 32.0)]);
    assert!(assigned(&job.plan(), "far").covers(&(0..16)));
}

#[test]
fn cached_chunks_are_computed_where_they_are_and_load_no_link() {
    let mut job = job(&[("home", "far", 1.0)], &[("home", 10), ("far", 30)]);
    job.cached.insert(site("far"), (1_000..8_500).into());
    let plan = job.plan();
    assert_near(plan.finish_s, 250.0);
    assert!(assigned(&plan, "far").without(&(1_000..8_500).into()).count() < 100, "{plan:?}");
}

#[test]
fn a_site_cannot_pass_its_copies_on() {
    let mut job =
        job(&[("home", "far", 1.0), ("depot", "far", 1e3)], &[("far", 100), ("depot", 1)]);
    job.cached.insert(site("depot"), (0..10_000).into());
    assert_near(job.plan().finish_s, 5_000.0);
}

/// What moves when `far`, which the plan gives half of 8,192 chunks, has those from `first` on.
fn moves_from(first: u64, is_informed: bool) -> Vec<Move> {
    let job = job(&[("home", "far", 1e3)], &[]);
    let slots = |chunks: std::ops::Range<u64>| {
        let mut assigned = ChunkQueue::default();
        assigned.update(&chunks.into());
        let (free, held) = (vec![(16.0, 0.0)], ChunkSet::default());
        Slots {
            finale: 0..0,
            last_return_s: 0.01,
            free,
            idle: 0.0,
            queued: 0.0,
            pace: pace(1.0),
            files_s: 0.0,
            return_s: 0.01,
            held,
            assigned,
        }
    };
    let own = if is_informed { 0..first } else { 0..0 };
    let problem = Problem {
        is_listed: false,
        is_dense: false,
        network: job.network.clone(),
        link_share: 1.0,
        chunk_bytes: 1,
        returned_bytes: 0,
        sources: job.sources.clone(),
        unstarted: (0..8_192).into(),
        is_informed,
        costs: job.costs.clone(),
        sites: [(site("home"), slots(own)), (site("far"), slots(first..8_192))].into(),
    };
    problem.solve(1.0).moves
}

#[test]
fn a_small_error_moves_nothing_and_a_large_one_aligned_blocks_from_the_back() {
    assert_eq!(moves_from(4_500, true), []);
    let (from, to) = (Some(site("home")), site("far"));
    assert_eq!(
        moves_from(7_000, true),
        [4_096..6_144, 3_072..4_096].map(|chunks| Move { from, to, chunks })
    );
}

#[test]
fn until_the_paces_are_known_a_site_gets_only_its_next_rounds() {
    let counts = moves_from(8_192, false).into_iter().map(|it| it.chunks.end - it.chunks.start);
    assert_eq!(Vec::from_iter(counts), [32, 32]);
}

/// The plan for all the job's chunks, of which `far` has been given `assigned`.
fn replan(job: &InitialState, is_informed: bool, assigned: ChunkSet) -> Plan {
    let sites = job.sites.iter().map(|(&site, it)| (site, job.slots(site, it)));
    let mut sites: BTreeMap<_, _> = sites.collect();
    sites.get_mut(&site("far")).unwrap().assigned.update(&assigned);
    let problem = Problem {
        is_listed: false,
        is_dense: false,
        network: job.network.clone(),
        link_share: 1.0,
        chunk_bytes: 1,
        returned_bytes: 0,
        sources: job.sources.clone(),
        unstarted: job.sources.iter().flat_map(|it| it.chunks.ranges()).collect(),
        is_informed,
        costs: job.costs.clone(),
        sites,
    };
    problem.solve(1.0)
}

#[test]
fn a_blind_plan_uses_idle_slots_although_another_site_needs_two_rounds() {
    let mut job = job(&[("home", "far", 1e3)], &[("home", 10), ("far", 10), ("island", 10)]);
    job.sources = vec![
        Source { site: site("home"), chunks: (0..20).into() },
        Source { site: site("island"), chunks: (20..40).into() },
    ];
    assert_eq!(replan(&job, false, ChunkSet::default()).share(site("far")), 10);
}

/// As in a job that resumes another.
#[test]
fn a_blind_plan_assigns_chunks_that_fill_no_block() {
    let job = job(&[("home", "far", 1e3)], &[("home", 64), ("far", 64)]);
    let problem = Problem {
        is_listed: false,
        is_dense: false,
        network: job.network.clone(),
        link_share: 1.0,
        chunk_bytes: 1,
        returned_bytes: 0,
        sources: job.sources.clone(),
        unstarted: vec![7..8, 900..903].into(),
        is_informed: false,
        costs: job.costs.clone(),
        sites: job.sites.iter().map(|(&site, it)| (site, job.slots(site, it))).collect(),
    };
    let plan = problem.solve(1.0);
    assert_eq!(assigned(&plan, "home").with(&assigned(&plan, "far")), problem.unstarted);
}

#[test]
fn a_last_chunk_stays_where_it_is_unless_it_would_end_sooner_elsewhere() {
    let links = [("home", "near", 10.0), ("near", "far", 10.0)];
    let mut job = job(&links, &[("near", 1), ("far", 1)]);
    job.sources[0].chunks = (0..1).into();
    assert_eq!(replan(&job, true, (0..1).into()).moves, []);
    job.sites.insert(site("far"), (1, pace(3.0)));
    assert_eq!(replan(&job, true, (0..1).into()).moves.len(), 1);
}

fn sample(chunk: u64, cost: f32, is_running: bool) -> Timing {
    Timing { chunk, cost, is_sample: true, is_running }
}

/// A learner that has had a noisy timing of every sample of 4,096 chunks but `except`.
fn sampled(except: u64) -> Learner {
    let mut learner = Learner::new(4_096, Estimate::default(), true);
    learner.revise(10, 0.3);
    let samples = learner.estimate().early(0..4_096).filter(|&chunk| chunk != except);
    for (chunk, cost) in samples.zip([0.55, 1.45, 1.0, 1.4, 0.7].into_iter().cycle()) {
        learner.hear(sample(chunk, cost, false));
    }
    learner.revise(10, 0.3);
    learner
}

#[test]
fn large_outputs_make_the_samples_fewer_and_keep_some() {
    let strides = [0.5, 6.0, 1e3].map(|ratio| {
        let mut learner = sampled(1);
        learner.note_output_ratio(ratio);
        learner.revise(10, 0.3);
        learner.estimate().stride
    });
    assert_eq!(strides, [64, 128, 256].map(Some));
}

/// Sixty-four sail lines of 256 shots, of which five are costly. No sample lies on those.
#[test]
fn a_costly_stretch_that_the_order_by_place_has_scattered_is_found_from_a_strip_of_the_map() {
    use gridspan_model::job::{Order, OrderedBy, Places};
    const CHUNKS: u64 = 16_384;
    let lines = (0..CHUNKS).map(|shot| format!("{} {}\n", shot / 256 * 4, shot % 256));
    let places = Places::parse(String::from_iter(lines).as_bytes()).unwrap();
    let order = Order::along(&places, None, OrderedBy::GivenPlaces);
    let is_costly = |chunk| (33..38).contains(&(order.position_of(chunk) / 256));
    let mut learner = Learner::new(CHUNKS, Estimate::default(), true).with_order(order.clone());
    let strip = (0..CHUNKS).filter(|&chunk| order.position_of(chunk) % 256 < 16);
    for (chunk, noise) in strip.zip([0.7, 1.3, 1.0].into_iter().cycle()) {
        let cost = if is_costly(chunk) { 2.5 * noise } else { noise };
        learner.hear(Timing { is_sample: false, ..sample(chunk, cost, false) });
    }
    learner.revise(10, 0.3);
    let hurried = |&chunk: &u64| learner.estimate().costs.of(chunk) > 2.0;
    assert!((0..CHUNKS).filter(|&chunk| is_costly(chunk)).all(|chunk| hurried(&chunk)));
    assert!((0..CHUNKS).filter(hurried).count() < 7 * 256);
}

#[test]
fn noise_is_not_taken_for_a_costly_stretch() {
    assert_eq!(sampled(1).estimate().costs.total(Some(0..4_096)), 4_096.0);
}

#[test]
fn a_sample_that_overruns_marks_its_neighbours_before_it_ends() {
    let mut learner = sampled(1_024);
    learner.hear(sample(1_024, 4.0, true));
    assert!(learner.revise(10, 0.3));
    let estimate = learner.estimate();
    assert!(estimate.costs.of(1_000) > 4.0 && estimate.costs.of(1_050) > 4.0, "{estimate:?}");
    assert!(
        estimate.is_sample(1_050) && !estimate.is_sample(2_001) && estimate.costs.of(2_001) == 1.0
    );
}

#[test]
fn a_slow_node_marks_nothing_once_the_neighbours_have_run() {
    let mut learner = sampled(1_024);
    learner.hear(sample(1_024, 10.0, false));
    (1_020..1_029).for_each(|chunk| learner.hear(sample(chunk, 1.0, false)));
    learner.revise(10, 0.3);
    assert!(learner.estimate().costs.total(Some(0..4_096)) < 4_096.0 + 20.0);
}

/// Two slots that take a second for an ordinary chunk, and two that take four. The slow site has
/// all the chunks in its share.
fn listed(costs: &[f64]) -> Plan {
    let mut job = job(&[("home", "far", 1e6)], &[("home", 2), ("far", 2)]);
    job.sites.insert(site("far"), (2, pace(4.0)));
    let all = ChunkSet::from(0..costs.len() as u64);
    let sites = job.sites.iter().map(|(&name, it)| (name, job.slots(name, it)));
    let mut sites: BTreeMap<_, _> = sites.collect();
    sites.get_mut(&site("far")).unwrap().assigned.update(&all);
    let problem = Problem {
        is_dense: false,
        network: job.network,
        link_share: 1.0,
        chunk_bytes: 1,
        returned_bytes: 0,
        sources: job.sources,
        unstarted: all,
        is_informed: true,
        costs: Costs::from_steps((1..).zip(costs.iter().copied())),
        is_listed: true,
        sites,
    };
    problem.solve(1.0)
}

#[test]
fn few_chunks_go_longest_first_and_slow_slots_get_only_what_they_end_in_time() {
    let plan = listed(&[1.0, 4.0, 1.0, 4.0]);
    assert_near(plan.finish_s, 4.0);
    assert_eq!(assigned(&plan, "home"), vec![1..2, 3..4].into());

    let plan = listed(&[1.0; 4]);
    assert_near(plan.finish_s, 2.0);
    assert_eq!(assigned(&plan, "home"), (0..4).into());
}

/// A first plan for unequal shots on three sites of 100 slots, and how many partials it causes.
fn unequal_shots(chunks: u64, output_bytes: u64) -> (f64, usize) {
    let names = ["home", "fast", "slow"];
    let links = names[1..].iter().flat_map(|&far| [("home", far, 1e4), (far, "home", 1e4)]);
    let mut job = InitialState { output_bytes, ..job(&Vec::from_iter(links), &[]) };
    job.sites.extend(names.map(site).into_iter().zip([10.0, 5.0, 20.0].map(|s| (100, pace(s)))));
    job.sources[0].chunks = (0..chunks).into();
    let cost = |chunk: u64| 0.5 + (chunk * chunk * 7_919 % 1_009) as f64 / 1_009.0;
    job.costs = Costs::from_steps((1..=chunks).map(|end| (end, cost(end))));
    let plan = Problem { is_listed: true, ..job.problem() }.solve(1.0);
    let shares = names.map(|name| assigned(&plan, name));
    assert_eq!(shares.iter().map(ChunkSet::count).sum::<u64>(), chunks);
    assert_eq!(shares.iter().fold(ChunkSet::default(), ChunkSet::with), (0..chunks).into());
    let tree = gridspan_model::Tree::new(chunks);
    (plan.finish_s, shares.iter().map(|share| tree.subtrees(share).len()).sum())
}

#[test]
fn a_few_rounds_of_known_costs_are_balanced_in_large_blocks() {
    let (finish_s, partials) = unequal_shots(2_048, 1_000);
    assert!(
        finish_s < 1.08 * 2_048.0 / 35.0 && partials <= 24,
        "{finish_s} s, {partials} partials"
    );
}

#[test]
fn shots_are_picked_one_by_one_only_if_their_partials_are_cheap() {
    let [cheap, costly] = [1, 10_000].map(|output_bytes| unequal_shots(256, output_bytes));
    assert!(cheap.1 > 2 * costly.1 && cheap.0 < costly.0 - 1.0, "{cheap:?} and {costly:?}");
}
