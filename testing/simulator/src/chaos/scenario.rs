//! A seed's consortium and jobs: small, so that seeds are cheap, and of every awkward shape.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use gridspan_model::{
    Role, Site,
    job::{Cell, Operator, Output},
    workload::{Compute, LinkSpec, SiteSpec, Topology},
};
use gridspan_nemesis::log_uniform;
use gridspan_protocol::message::LARGE_BYTES;
use rand::{
    Rng,
    seq::{IndexedRandom, SliceRandom},
};

use crate::{
    job::{Outputs, SimulatedJob, describe},
    process::Death,
    world::{Shape, World},
};

/// Enough that any regrouping changes the bits of one.
const FRAGILE_CELLS: usize = 64;

/// A job whose partials have homes: so many cells stand for a result of so many bytes, and its
/// survey is large enough that the result is not heavy.
const HOMED_CELLS: usize = 512;
const HOMED_RESULT_BYTES: u64 = 64 << 20;
const HOMED_SURVEY_BYTES: u64 = 17 * HOMED_RESULT_BYTES;

pub fn shape(random: &mut impl Rng) -> Shape {
    let count = *[3, 3, 4, 4, 5].choose(random).expect("not empty");
    let mut replicas = match (random.random_bool(0.4), count) {
        (true, _) => vec![1, 1, 1],
        (false, 3) => vec![2, 2, 1],
        (false, 4) => vec![2, 1, 1, 1],
        (false, _) => vec![1; 5],
    };
    replicas.resize(count, 0);
    replicas.shuffle(random);
    let site = |(index, replicas)| SiteSpec {
        name: format!("site{index}").parse().expect("a word and a digit"),
        nodes: random.random_range(if index == 0 { 2 } else { 0 }..=6),
        slots: 1,
        speed: random.random_range(0.5..2.0),
        replicas,
        uplink_mbit: random.random_bool(0.2).then(|| log_uniform(50.0..500.0, random)),
    };
    let sites: Vec<SiteSpec> = replicas.into_iter().enumerate().map(site).collect();
    Shape {
        topology: Topology {
            links: links(&sites, random),
            sites,
            gateways: Default::default(),
            host_speed: 1.0,
        },
        nodes_per_host: random.random_range(1..=3),
        buffer_bytes: log_uniform(1e5..1e8, random) as u64,
    }
}

/// Lets the surveys of jobs with homes cross in about the time that the others' take.
pub fn widen_for_large_surveys(shape: &mut Shape) {
    shape.topology = shape.topology.clone().scale(0.05);
    shape.buffer_bytes *= 1000;
}

/// The hosts of some sites cannot isolate users.
pub fn expose_some_sites(world: &mut World) {
    for site in 0..world.topology.sites.len() {
        if world.chance(0.3) {
            let nodes = world.at(site, Role::Node);
            nodes.iter().for_each(|&node| world.processes[node].machine.cannot_isolate = true);
            world.kill_all(nodes, Death::Killed, None, Some(Duration::from_millis(1)));
        }
    }
}

/// Some nodes know when they will be stopped.
pub fn limit_some_allocations(world: &mut World) {
    for node in (0..world.topology.sites.len())
        .flat_map(|site| world.at(site, Role::Node))
        .collect::<Vec<_>>()
    {
        if world.chance(0.25) {
            world.processes[node].machine.allocation = Some(world.some_seconds(20.0..60.0));
            world.kill_all(vec![node], Death::Killed, None, Some(Duration::from_millis(1)));
        }
    }
}

/// A random tree, and most of the other pairs.
fn links(sites: &[SiteSpec], random: &mut impl Rng) -> Vec<LinkSpec> {
    let density = *[0.3, 0.7, 1.0].choose(random).expect("not empty");
    let mut links = Vec::new();
    for (index, site) in sites.iter().enumerate().skip(1) {
        let parent = random.random_range(0..index);
        for (place, other) in sites[..index].iter().enumerate() {
            if place == parent || random.random_bool(density) {
                let (mbit, rtt_ms) =
                    (log_uniform(50.0..1000.0, random), log_uniform(3.0..150.0, random));
                let between = [other.name, site.name];
                links.push(LinkSpec { between, mbit, mbit_back: None, rtt_ms, loss_percent: 0.0 });
            }
        }
    }
    links
}

pub fn stays_connected(topology: &Topology, without: Site) -> bool {
    let rest = topology.sites.iter().map(|site| site.name).filter(|&site| site != without);
    let mut reached: BTreeSet<Site> = rest.take(1).collect();
    while let Some(lane) = topology.directed_links().find(|lane| {
        reached.contains(&lane.from) && !reached.contains(&lane.to) && lane.to != without
    }) {
        reached.insert(lane.to);
    }
    reached.len() + 1 == topology.sites.len()
}

/// The world's next job, which takes up to about `seconds` on all the nodes.
pub fn job(world: &mut World, seconds: f64) -> SimulatedJob {
    job_within(world, seconds, 40.0 * seconds)
}

/// It may also have a great many short chunks, or a kernel that never gives the same bits twice.
pub fn unusual_job(world: &mut World, seconds: f64) -> SimulatedJob {
    let most_chunks = if world.chance(0.2) { 1500.0 } else { 40.0 * seconds };
    let mut job = job_within(world, seconds, most_chunks);
    if let Outputs::Exact { job, .. } = &mut job.outputs {
        job.is_repeatable = world.chance(0.7);
        world.history.jobs.last_mut().expect("it was just described").is_repeatable =
            job.is_repeatable;
    }
    job
}

/// Narrows a dense job's outputs to so many cells, each further on than the one before.
pub fn slide(job: &mut gridspan_checkers::CheckedJob, width: usize) {
    let steps = (job.outputs.len() - 1).max(1);
    for (chunk, window) in job.outputs.iter_mut().enumerate() {
        window.first = chunk * (job.cells - width) / steps;
        window.bits.truncate(width);
    }
}

fn job_within(world: &mut World, seconds: f64, most_chunks: f64) -> SimulatedJob {
    let (index, sites, random) = (world.jobs.len(), &world.topology.sites, &mut world.random);
    let has_slots = sites.iter().any(|site| site.slots > 1);
    let mut one_of =
        |words: [&'static str; 3]| words[if has_slots { random.random_range(0..3) } else { 0 }];
    let (owner, cpus) = (one_of(["", "bob.", "eve."]), one_of(["1", "2", "all"]));
    let (name, chunks) =
        (format!("{owner}job{index}"), log_uniform(1.0..most_chunks, random) as u64);
    let chunk_bytes = log_uniform(1e3..(4e6 * seconds / chunks as f64).min(4e6), random) as u64;
    let chunks = if world.has_homes { random.random_range(60..200) } else { chunks };
    let chunk_bytes = if world.has_homes { HOMED_SURVEY_BYTES / chunks } else { chunk_bytes };
    let power: f64 = sites.iter().map(|site| f64::from(site.nodes) * site.speed).sum();
    let chunk_s = (random.random_range(0.05..1.0) * seconds * power / chunks as f64).min(2.0);

    let split = if random.random_bool(0.3) { random.random_range(0..chunks) } else { 0 };
    let mut anywhere = || sites.choose(random).expect("there are sites").name;
    let (holdings, origin) = ([(anywhere(), split), (anywhere(), chunks - split)], anywhere());
    let model = random.random_bool(0.7).then(|| (origin, log_uniform(1e3..1e6, random) as u64));
    let timeout = random.random_bool(0.5).then(|| Duration::from_secs_f64(2.0 + 25.0 * chunk_s));
    let holdings = holdings.into_iter().filter(|&(_, chunks)| chunks > 0);

    let doomed =
        BTreeSet::from_iter(random.random_bool(0.05).then(|| random.random_range(0..chunks)));
    let mut job = match random.random_bool(0.5) {
        true => gridspan_checkers::CheckedJob::counting(&name, chunks as usize),
        false => gridspan_checkers::CheckedJob::fragile(&name, chunks as usize, FRAGILE_CELLS),
    };
    if world.has_sliding_outputs && job.cell == gridspan_checkers::Cell::F64 {
        slide(
            &mut job,
            random.random_range(FRAGILE_CELLS.div_ceil(chunks as usize).max(2)..=FRAGILE_CELLS),
        );
    }
    if world.has_homes {
        job = gridspan_checkers::CheckedJob::fragile(&name, chunks as usize, HOMED_CELLS);
        slide(&mut job, random.random_range(9..12));
    }
    let slides = world.has_sliding_outputs || world.has_homes;
    job.is_repeatable = !slides || world.has_bad_shots || random.random_bool(0.5);
    job.may_fail = !doomed.is_empty();
    world.history.jobs.push(job.clone());
    let mut work = describe(index, holdings, chunk_bytes, model, timeout);
    Arc::make_mut(&mut work).needs.cpus = cpus.parse().expect("a number or `all`");
    if world.has_node_sets && random.random_bool(0.5) {
        Arc::make_mut(&mut work).needs.nodes = 2.try_into().expect("it is not zero");
    }
    // No two jobs' results have one size, so that no result is mistaken for a copy of another.
    let large_cell_bytes = world.has_large_results.then(|| {
        let result_bytes = LARGE_BYTES * if world.has_sliding_outputs { 3 } else { 1 };
        let result_bytes = if world.has_homes { HOMED_RESULT_BYTES } else { result_bytes };
        let cell_bytes = 8 * (result_bytes.div_ceil(8 * job.cells as u64) + index as u64);
        let cells = cell_bytes / 8 * job.cells as u64;
        Arc::make_mut(&mut work).output =
            Output::Cells { operator: Operator::Sum, cell: Cell::F64, cells, windows: true };
        cell_bytes
    });
    SimulatedJob {
        name,
        priority: random.random_range(-1..=1),
        work,
        compute: Compute {
            node_seconds_per_gb: chunk_s * 1e9 / chunk_bytes as f64,
            spread: random.random_range(0.0..0.8),
            hot: Vec::new(),
        },
        crop: None,
        outputs: Outputs::Exact {
            job,
            cell_bytes: large_cell_bytes
                .or(world.has_small_results.then_some(8))
                .unwrap_or_else(|| 64 * log_uniform(1.0..150.0, random) as u64 + index as u64),
        },
        doomed,
    }
}
