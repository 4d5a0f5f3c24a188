//! Plans on generated consortia: what they compute, and how long they are predicted to take.

mod common;

use std::sync::Arc;

use bytes::Bytes;
use common::{halvard, link, network_of, site};
use gridspan_collective::{
    plan::{
        Agreement, Algorithm, Allowed, Arithmetic, Carrier, Copying, Effect, Flow, Hops,
        Measurements, NotDue, Stripe, Traffic, Trees, choose, stripe_bytes,
    },
    reduce::{GroupedTree, Merges, Stage},
};
use gridspan_model::{ChunkSet, Network, Rate, Site};
use rand::{
    Rng, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;

const ANY: Allowed = Allowed { at_once: true, on_trees: true, pulled: false };
const MB: usize = 1_000_000;
/// The floats in one stripe of a generated sum.
const FLOATS: usize = 16;

/// Some sites have no ranks, and some links have not been measured.
fn random_hops(random: &mut ChaCha8Rng, members: usize) -> Hops {
    let count = members + random.random_range(0..4);
    let mut sites = Vec::from_iter((0..count).map(|index| site(&format!("s{index}"))));
    let density = random.random_range(0.0..1.0);
    let mut network = Network::default();
    for (&from, &to) in sites.iter().flat_map(|from| sites.iter().map(move |to| (from, to))) {
        if from != to && random.random_bool(density) {
            let mbit = 10f64.powf(random.random_range(-2.0..4.0));
            network.links.push(link(from, to, mbit, random.random_range(0.0..200.0)));
        }
    }
    sites.shuffle(random);
    let heard = Measurements::decode(&Measurements::of(&network).encode()).unwrap();
    Hops::new(&heard, &sites[..members])
}

/// Runs all sites' carriers, with their events in a random order. Returns what each site has kept
/// of each stripe.
fn run(
    random: &mut ChaCha8Rng,
    trees: &Trees,
    brought: &[Vec<Option<Bytes>>],
    arithmetic: &impl Arithmetic,
) -> Vec<Vec<Option<Bytes>>> {
    run_watched(random, trees, brought, arithmetic, |_, _| {})
}

/// The same, and tells `sent` the two ends of each message.
fn run_watched(
    random: &mut ChaCha8Rng,
    trees: &Trees,
    brought: &[Vec<Option<Bytes>>],
    arithmetic: &impl Arithmetic,
    mut sent: impl FnMut(usize, usize),
) -> Vec<Vec<Option<Bytes>>> {
    let stripes = brought[0].len();
    let mut carriers = Vec::from_iter((0..brought.len()).map(|site| Carrier::new(trees, site)));
    let mut kept = vec![vec![None; stripes]; brought.len()];
    let mut events = Vec::new();
    for (site, values) in brought.iter().enumerate() {
        let values = values.iter().cloned().enumerate();
        events.extend(values.filter_map(|(stripe, bytes)| Some((site, Err(stripe), bytes?))));
    }
    while !events.is_empty() {
        let (site, source, bytes) = events.swap_remove(random.random_range(0..events.len()));
        let carrier = &mut carriers[site];
        match source {
            Err(stripe) => carrier.bring(stripe, bytes, arithmetic),
            Ok((from, label)) => {
                assert_eq!(carrier.arrived(site, label, bytes.clone(), arithmetic), Err(NotDue));
                carrier.arrived(from, label, bytes.clone(), arithmetic).unwrap();
                assert_eq!(carrier.arrived(from, label, bytes, arithmetic), Err(NotDue));
            }
        }
        while let Some(effect) = carrier.poll() {
            match effect {
                Effect::Send { to, label, bytes, .. } => {
                    sent(site, to);
                    events.push((to, Ok((site, label)), bytes))
                }
                Effect::Keep { stripe, bytes } => {
                    assert!(kept[site][stripe].replace(bytes).is_none())
                }
                Effect::Whole { .. } => {}
            }
        }
    }
    assert!(carriers.iter().all(|carrier| (0..stripes).all(|stripe| carrier.is_done(stripe))));
    kept
}

fn add_floats(left: Vec<u8>, right: Vec<u8>) -> Vec<u8> {
    let pairs = left.as_chunks().0.iter().zip(right.as_chunks().0);
    let sums = pairs.map(|(left, right)| f32::from_le_bytes(*left) + f32::from_le_bytes(*right));
    sums.flat_map(f32::to_le_bytes).collect()
}

/// Sums of floats in the fixed order, or else of bytes. A taker's share is marked with its name.
struct Sums(Option<Merges>);

impl Arithmetic for Sums {
    fn merge(&self, _: usize, split: Option<usize>, left: Bytes, right: Bytes) -> Bytes {
        let Some(merges) = &self.0 else {
            return left.iter().zip(right).map(|(left, right)| left.wrapping_add(right)).collect();
        };
        let stage = merges.stage(split.expect("the order matters"));
        stage.combine(vec![left.into(), right.into()], 4 * FLOATS, add_floats).unwrap().into()
    }

    fn cut(&self, _: usize, whole: Bytes) -> impl FnMut(usize) -> Bytes {
        move |taker| [&whole[..], &[taker as u8]].concat().into()
    }
}

fn random_stripes(random: &mut ChaCha8Rng, sites: usize) -> Vec<Stripe> {
    let bytes = 1 << random.random_range(2..22);
    let mut stripe = |_| {
        let count = random.random_range(0..=sites);
        let takers = rand::seq::index::sample(random, sites, count).into_iter();
        let takers = Vec::from_iter(takers.map(|taker| (taker, 0.5)));
        Stripe { bytes, flow: if count == 0 { Flow::ToAll } else { Flow::ToSome(takers) } }
    };
    (0..6).map(&mut stripe).collect()
}

fn check_shares(kept: &[Vec<Option<Bytes>>], stripes: &[Stripe], sums: &[Vec<u8>], seed: u64) {
    for (site, kept) in kept.iter().enumerate() {
        for ((stripe, kept), sum) in stripes.iter().zip(kept).zip(sums) {
            let due = match &stripe.flow {
                Flow::ToSome(takers) => (takers.iter().any(|&(taker, _)| taker == site))
                    .then(|| [&sum[..], &[site as u8]].concat()),
                _ => Some(sum.clone()),
            };
            assert_eq!(kept.as_deref(), due.as_deref(), "seed {seed}, site {site}");
        }
    }
}

/// The documented combine order, level by level.
fn in_combine_order(mut level: Vec<Vec<u8>>) -> Vec<u8> {
    while level.len() > 1 {
        level = level.chunks(2).filter_map(|two| two.iter().cloned().reduce(add_floats)).collect();
    }
    level.remove(0)
}

/// Each site's ranks, with the sites in the order of their lowest.
fn ranks_by_site(site_of: &[u16]) -> Vec<Vec<usize>> {
    let ranks_at = |site| Vec::from_iter((0..site_of.len()).filter(|&rank| site_of[rank] == site));
    let mut sites = Vec::from_iter((0..12).map(ranks_at).filter(|ranks| !ranks.is_empty()));
    sites.sort();
    sites
}

fn random_placement(random: &mut ChaCha8Rng, ranks: usize) -> Vec<u16> {
    let sites = random.random_range(2..12);
    let mut site_of = vec![0, 1];
    site_of.extend((2..ranks).map(|_| random.random_range(0..sites)));
    site_of.shuffle(random);
    if random.random_bool(0.5) {
        site_of.sort();
    }
    site_of
}

#[test]
fn a_sum_of_floats_has_the_documented_bits_whatever_the_links_the_timing_and_the_restarts() {
    let mut shown_orders = 0;
    for seed in 0..200 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let ranks = random.random_range(2..40);
        let first_site_of = random_placement(random, ranks);
        let is_reproducible = seed % 3 == 0;
        let group_of = if is_reproducible { vec![0; ranks] } else { first_site_of.clone() };
        let mut float = || random.random_range(-1.0..1.0) * 2f32.powi(random.random_range(0..12));
        let mut value = |_| Vec::from_iter((0..FLOATS).flat_map(|_| float().to_le_bytes()));
        let values = Vec::from_iter((0..ranks).map(&mut value));
        let values_of = |ranks: &[usize]| ranks.iter().map(|&rank| values[rank].clone()).collect();
        let groups = ranks_by_site(&group_of);
        let sum = in_combine_order(
            groups.iter().map(|ranks| in_combine_order(values_of(ranks))).collect(),
        );
        shown_orders +=
            usize::from(Some(&sum) != values.iter().cloned().reduce(add_floats).as_ref());

        let GroupedTree { tree, gaps, leaves } = GroupedTree::new(&group_of);
        let leaves_of = |ranks: &[usize]| -> ChunkSet {
            ranks.iter().map(|&rank| leaves[rank]..leaves[rank] + 1).collect()
        };
        let after_a_restart = random_placement(random, ranks);
        for site_of in [&first_site_of, &first_site_of, &after_a_restart] {
            let sites = ranks_by_site(site_of);
            let stripes = random_stripes(random, sites.len());
            let brought = Vec::from_iter(sites.iter().map(|ranks| {
                let each = Vec::from_iter(ranks.chunks(1).map(leaves_of));
                let within = Stage::with_gaps(tree, &each, &gaps);
                let value = within.combine(values_of(ranks), 4 * FLOATS, add_floats).unwrap();
                vec![Some(Bytes::from(value)); stripes.len()]
            }));
            let site_leaves = Vec::from_iter(sites.iter().map(|ranks| leaves_of(ranks)));
            let merges = Merges::new(tree, &site_leaves, &gaps);
            let traffic = Traffic::in_order(stripes.clone(), sites.len(), |run| merges.width(run));
            let haste = *[0.01, 1.0, 100.0].choose(random).unwrap();
            let trees = Trees::pack(&random_hops(random, sites.len()), &traffic, haste);
            let kept = run(random, &trees, &brought, &Sums(Some(merges)));
            check_shares(&kept, &stripes, &vec![sum.clone(); stripes.len()], seed);
        }
    }
    assert!(shown_orders > 150, "these values must show their order");
}

#[test]
fn in_any_order_each_site_s_value_counts_once() {
    for seed in 0..200 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let sites = random.random_range(2..12);
        let stripes = random_stripes(random, sites);
        let value =
            |site, stripe: u8| (0..sites).map(move |at| if at == site { stripe + 1 } else { 0 });
        let values = |site| (0..6).map(|stripe| Some(value(site, stripe).collect())).collect();
        let brought = Vec::from_iter((0..sites).map(values));
        let traffic = Traffic::in_any_order(stripes.clone());
        let trees = Trees::pack(&random_hops(random, sites), &traffic, 1.0);
        let sums = Vec::from_iter((1..=6).map(|each| vec![each; sites]));
        check_shares(&run(random, &trees, &brought, &Sums(None)), &stripes, &sums, seed);
    }
}

#[test]
fn every_other_site_keeps_a_shared_stripe_once() {
    for seed in 0..40 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let sites = random.random_range(2..12);
        let count = random.random_range(1..600);
        let origins = Vec::from_iter((0..count).map(|_| random.random_range(0..sites)));
        let stripe = |&origin: &usize| Stripe { bytes: 9000, flow: Flow::From(origin) };
        let traffic = Traffic::in_any_order(origins.iter().map(stripe).collect());
        let trees = Trees::pack(&random_hops(random, sites), &traffic, 1.0);
        let held = |site, is_origin| {
            let each = origins.iter().enumerate().map(|(stripe, &origin)| {
                ((origin == site) == is_origin).then(|| Bytes::from(stripe.to_string()))
            });
            Vec::from_iter(each)
        };
        let brought = Vec::from_iter((0..sites).map(|site| held(site, true)));
        let due = Vec::from_iter((0..sites).map(|site| held(site, false)));
        assert_eq!(run(random, &trees, &brought, &Copying), due, "seed {seed}");
    }
}

fn hops(network: &Network, names: &str) -> Hops {
    Hops::new(&Measurements::of(network), &Vec::from_iter(names.split(' ').map(site)))
}

fn stripes(bytes: usize, flow: Flow) -> Vec<Stripe> {
    let each = stripe_bytes(bytes);
    let stripe = |start: usize| Stripe { bytes: each.min(bytes - start), flow: flow.clone() };
    (0..bytes).step_by(each).map(stripe).collect()
}

#[test]
fn a_ring_adds_floats_on_the_way() {
    let ring = network_of(include_str!("../../../../workloads/ring-sites.toml"));
    let hops = hops(&ring, "quay ridge shoal tarn upland vale weir yard");
    let traffic = Traffic::in_order(stripes(100 * MB, Flow::ToAll), 8, |_| 1);
    let (_, prediction) = choose(&hops, &traffic, ANY);
    // The tightest cut needs 5.33 s, and sites that each get a copy from all others 17.8.
    assert!((5.33..8.0).contains(&prediction.seconds), "{prediction:?}");
}

/// Halvard's links, of which the one from luanda to delft has this rate in place of its 100 Mb/s.
fn halvard_with_luanda_to_delft_at(mbit: f64) -> Network {
    let mut network = halvard();
    let ends = [site("luanda"), site("delft")];
    let link = network.links.iter_mut().find(|link| [link.from, link.to] == ends).unwrap();
    link.capacity = Rate::from_mbit(mbit);
    network
}

#[test]
fn a_sum_fills_the_poorest_site_s_links_and_follows_a_drop() {
    let stripes = stripes(100 * MB, Flow::ToAll);
    for traffic in [Traffic::in_any_order(stripes.clone()), Traffic::in_order(stripes, 6, |_| 1)] {
        for mbit in [100.0, 1.0] {
            let network = halvard_with_luanda_to_delft_at(mbit);
            let hops = hops(&network, "bergen oslo aberdeen delft halifax luanda");
            let (_, prediction) = choose(&hops, &traffic, ANY);
            // Luanda sends 800 Mb over this link and four of 50 Mb/s. A 60th of it would keep a
            // link of 1 Mb/s busy for 13 s.
            let least_seconds = 800.0 / (mbit + 200.0);
            let bounds = least_seconds..1.25 * least_seconds;
            assert!(bounds.contains(&prediction.seconds), "{mbit} Mb/s: {prediction:?}");
        }
    }
}

/// How many of a sum's sixty stripes of 1 MB each of halvard's sites sends to each.
fn sent_of_sixty(network: &Network) -> [[usize; 6]; 6] {
    let hops = hops(network, "bergen oslo aberdeen delft halifax luanda");
    let traffic = Traffic::in_any_order(vec![Stripe { bytes: MB, flow: Flow::ToAll }; 60]);
    let (Algorithm::OnTrees(trees), _) = choose(&hops, &traffic, ANY) else {
        panic!("so long a sum goes on trees");
    };
    let brought = vec![vec![Some(Bytes::from_static(&[1])); 60]; 6];
    let mut sent = [[0; 6]; 6];
    let random = &mut ChaCha8Rng::seed_from_u64(0);
    run_watched(random, &trees, &brought, &Sums(None), |from, to| sent[from][to] += 1);
    sent
}

#[test]
fn a_sum_is_split_over_the_poorest_site_s_links_by_their_rates_and_evenly_if_none_is_measured() {
    const LUANDA: usize = 5;
    // Its link to delft has twice the others' rate. It is also the shortest, which wins it one more stripe.
    let sent = sent_of_sixty(&halvard());
    assert_eq!(sent[LUANDA], [10, 9, 10, 21, 10, 0]);
    assert_eq!(sent.map(|from| from[LUANDA]), [10, 9, 10, 21, 10, 0]);
    assert_eq!(
        sent_of_sixty(&halvard_with_luanda_to_delft_at(1.0))[LUANDA],
        [15, 15, 15, 0, 15, 0]
    );
    // A stripe is sent ten times, and there are thirty links.
    let even = std::array::from_fn(|from| std::array::from_fn(|to| 20 * usize::from(from != to)));
    assert_eq!(sent_of_sixty(&Network::default()), even);
}

#[test]
fn a_link_has_slowed_once_it_has_lost_a_third_in_that_direction() {
    let at = |mbit| Measurements::of(&halvard_with_luanda_to_delft_at(mbit));
    let [luanda, delft, oslo] = ["luanda", "delft", "oslo"].map(site);
    let (earlier, unmeasured) = (at(100.0), Measurements::default());
    let has_slowed = |mbit| at(mbit).has_slowed(&earlier, luanda, delft);
    assert_eq!([200.0, 100.0, 67.0, 66.0, 1.0].map(has_slowed), [false, false, false, true, true]);
    assert!(!at(1.0).has_slowed(&earlier, delft, luanda));
    assert!(!at(1.0).has_slowed(&earlier, luanda, oslo));
    assert!(unmeasured.has_slowed(&earlier, luanda, delft));
    assert!(!earlier.has_slowed(&unmeasured, luanda, delft));
}

#[test]
fn a_broadcast_uses_the_sites_that_have_no_ranks() {
    let hops = hops(&halvard(), "bergen halifax");
    let traffic = Traffic::in_any_order(stripes(50 * MB, Flow::From(0)));
    // Their own link needs 4 s.
    assert!(choose(&hops, &traffic, ANY).1.seconds < 0.7);
    assert!(hops.has_relays(0, 1));
    assert_eq!(hops.as_network().links[0].capacity.mbit().round(), 850.0);
}

#[test]
fn a_sum_on_many_sites_goes_at_once_only_while_that_is_quickest() {
    let mut league = network_of(include_str!("../../../../workloads/league-sites.toml"));
    league.links.iter_mut().for_each(|link| link.capacity.bytes_per_second /= 50.0);
    let mut sites: Vec<Site> = league.links.iter().map(|link| link.to).collect();
    sites.sort();
    sites.dedup();
    let hops = Hops::new(&Measurements::of(&league), &sites);
    let plan = |bytes| {
        choose(&hops, &Traffic::in_order(stripes(bytes, Flow::ToAll), sites.len(), |_| 1), ANY)
    };
    assert!(plan(100).0 == Algorithm::AtOnce);
    let sizes = std::iter::successors(Some(100), |bytes| Some(bytes * 3 / 2)).take(25);
    let times = Vec::from_iter(sizes.map(|bytes| plan(bytes).1.seconds));
    assert!(times.windows(2).all(|two| (0.9..1.5).contains(&(two[1] / two[0]))), "{times:?}");
}

#[test]
fn only_a_long_broadcast_is_pulled() {
    let hops = hops(&halvard(), "bergen oslo aberdeen delft halifax luanda");
    let is_pulled = |bytes| {
        let traffic = Traffic::in_any_order(stripes(bytes, Flow::From(0)));
        choose(&hops, &traffic, Allowed { pulled: true, ..ANY }).0 == Algorithm::Pulled
    };
    assert_eq!([MB, 16 * MB, 200 * MB].map(is_pulled), [false, false, true]);
}

#[test]
fn sites_agree_on_measurements_in_whatever_order_calls_begin_and_are_heard_of() {
    for seed in 0..50 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut calls = Vec::from_iter(0..30);
        calls.shuffle(random);
        let mut announcer = Agreement::default();
        let mut news = Vec::from_iter(calls.iter().map(|&call| {
            let mbit = *[100.0, 101.0, 50.0].choose(random).unwrap();
            let links = vec![link(site("east"), site("west"), mbit, 10.0)];
            let fresh = Arc::new(Measurements::of(&Network { links, ..Network::default() }));
            (call, announcer.announce(call, fresh))
        }));
        assert!(news.iter().any(|(_, news)| news.is_none()), "what is unchanged is not sent");
        news.shuffle(random);
        let mut listener = Agreement::default();
        for (call, news) in news {
            assert!(listener.as_of(call).is_err());
            listener.hear(call, news);
            let mut known = (0..30).filter(|&call| listener.as_of(call).is_ok());
            assert!(known.all(|call| listener.as_of(call) == announcer.as_of(call)));
        }
        listener.forget_before(20);
        assert!((20..30).all(|call| listener.as_of(call) == announcer.as_of(call)));
        assert_ne!(announcer.as_of(0), Ok(Arc::default()));
    }
}
