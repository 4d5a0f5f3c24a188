//! How long a call would take, in each way of making it.

use std::{cmp::Reverse, collections::BinaryHeap};

use super::{Flow, Hops, Traffic, Trees, pack::RELAY_SECONDS, route::Action, search::Frontier};

/// The predicted time of a call.
#[derive(Clone, Copy, Debug)]
pub struct Prediction {
    /// Until the last site has all that it takes.
    pub seconds: f64,
    /// For how much of that the busiest link is busy.
    pub busiest_seconds: f64,
}

/// Runs the call in virtual time. Each link sends what it is given in the order of its coming.
pub fn on_trees(hops: &Hops, traffic: &Traffic, trees: &Trees) -> Prediction {
    let mut free_at = vec![0.0f64; hops.capacities.len()];
    let mut busy = free_at.clone();
    let mut is_half_merged = Vec::new();
    // The bits of floats that are not negative are in the order of their values.
    let mut done = BinaryHeap::new();
    for stripe in 0..traffic.stripes.len() {
        let steps = &trees.route(stripe).steps;
        is_half_merged.push(vec![false; steps.len()]);
        let brought = (0..steps.len()).filter(|&step| steps[step].action == Action::Bring);
        done.extend(brought.map(|step| Reverse((0, stripe, step))));
    }
    let mut now = 0.0;
    while let Some(Reverse((time, stripe, step))) = done.pop() {
        now = f64::from_bits(time);
        let steps = &trees.route(stripe).steps;
        for &user in &steps[step].users {
            let mut end = now;
            match steps[user].action {
                Action::Merge { .. } if !is_half_merged[stripe][user] => {
                    is_half_merged[stripe][user] = true;
                    continue;
                }
                Action::Receive { hop, .. } => {
                    let bytes = steps[user].width * traffic.stripes[stripe].bytes as f64;
                    for &resource in &hops.all[hop].resources {
                        let seconds = bytes / hops.capacities[resource];
                        busy[resource] += seconds;
                        free_at[resource] = free_at[resource].max(now) + seconds;
                        end = end.max(free_at[resource]);
                    }
                    end += hops.all[hop].delay_seconds + RELAY_SECONDS;
                }
                _ => {}
            }
            done.push(Reverse((end.to_bits(), stripe, user)));
        }
    }
    Prediction { seconds: now, busiest_seconds: busy.into_iter().fold(0.0, f64::max) }
}

/// Every site sends its value to every taker, on the path of least delay. A flow ends when the
/// busiest link of its path has carried all that it has to.
pub fn at_once(hops: &Hops, traffic: &Traffic) -> Prediction {
    let sites = hops.members();
    let (mut given, mut taken) = (vec![0.0; sites], vec![0.0; sites]);
    for stripe in &traffic.stripes {
        let bytes = stripe.bytes as f64;
        match &stripe.flow {
            Flow::From(origin) => given[*origin] += bytes,
            Flow::ToAll => taken.iter_mut().for_each(|taken| *taken += bytes),
            Flow::ToSome(takers) => takers.iter().for_each(|&(taker, _)| taken[taker] += bytes),
        }
    }
    let mut busy = vec![0.0; hops.capacities.len()];
    let mut paths = Vec::new();
    for (from, given) in given.into_iter().enumerate() {
        let last_hops = quickest_paths(hops, from);
        for to in (0..sites).filter(|&to| to != from && given + taken[to] > 0.0) {
            let bytes = given + taken[to] * traffic.width(&(from..from + 1));
            let earlier = |&hop: &usize| last_hops[hops.all[hop].from];
            let path = Vec::from_iter(std::iter::successors(last_hops[to], earlier));
            for &resource in path.iter().flat_map(|&hop| &hops.all[hop].resources) {
                busy[resource] += bytes / hops.capacities[resource];
            }
            paths.push(path);
        }
    }
    let end = |path: &Vec<usize>| {
        let resources = path.iter().flat_map(|&hop| &hops.all[hop].resources);
        let delay: f64 = path.iter().map(|&hop| hops.all[hop].delay_seconds).sum();
        delay + RELAY_SECONDS + resources.map(|&resource| busy[resource]).fold(0.0, f64::max)
    };
    let seconds = paths.iter().map(end).fold(0.0, f64::max);
    Prediction { seconds, busiest_seconds: busy.into_iter().fold(0.0, f64::max) }
}

/// Pulling fills the links as trees do. But each relay announces a piece and is asked for it, so
/// the way takes three delays for one, and the call waits for all sites at both its ends.
pub fn pulled(on_trees: Prediction) -> Prediction {
    const DELAYS_FOR_ONE: f64 = 5.0;
    let on_the_way = on_trees.seconds - on_trees.busiest_seconds;
    Prediction { seconds: on_trees.busiest_seconds + DELAYS_FOR_ONE * on_the_way, ..on_trees }
}

/// The last hop of the way to each site.
fn quickest_paths(hops: &Hops, from: usize) -> Vec<Option<usize>> {
    let mut delays = vec![f64::INFINITY; hops.members()];
    delays[from] = 0.0;
    let mut last_hops = vec![None; hops.members()];
    let mut frontier = Frontier::new(delays.iter().copied());
    while let Some(site) = frontier.take() {
        for &hop in &hops.leaving[site] {
            let to = hops.all[hop].to;
            let delay = delays[site] + hops.all[hop].delay_seconds;
            if frontier.improve(to, delay) {
                (delays[to], last_hops[to]) = (delay, Some(hop));
            }
        }
    }
    last_hops
}
