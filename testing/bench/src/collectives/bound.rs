//! A time below which no algorithm could make a call. Headers and the work within a site are free.

use gridspan_model::{Site, workload::Topology};

use super::{Case, flows::Links};

/// Even a call without data must tell something.
const WORD_BYTES: u64 = 8;

/// Which ranks need how much from which.
#[derive(Clone, Copy, PartialEq)]
enum Pattern {
    Broadcast,
    Reduce,
    Allreduce,
    Scan,
    ReduceScatter,
    Allgather,
    Scatter,
    Gather,
    Alltoall,
    /// An all-to-all with the uneven blocks of `timed.c`.
    Uneven,
    /// From the first rank to the last.
    Send,
}

impl Pattern {
    fn of(call: &str) -> Self {
        match call.trim_end_matches("_block") {
            "Bcast" => Self::Broadcast,
            "Reduce" => Self::Reduce,
            "Scan" | "Exscan" => Self::Scan,
            "Reduce_scatter" => Self::ReduceScatter,
            "Allgather" | "Allgatherv" => Self::Allgather,
            "Scatter" | "Scatterv" => Self::Scatter,
            "Gather" | "Gatherv" => Self::Gather,
            "Alltoall" | "Alltoallw" => Self::Alltoall,
            "Alltoallv" => Self::Uneven,
            "Send" | "Window" => Self::Send,
            _ => Self::Allreduce,
        }
    }

    /// Whether no two of its flows can be added up or copied on the way.
    fn is_exchange(self) -> bool {
        matches!(self, Self::Scatter | Self::Gather | Self::Alltoall | Self::Uneven)
    }
}

/// The largest of four times: the quickest flow of what one site needs from another, the same of all
/// that one site must receive or send, all flows of an exchange together, and the copies that any
/// all-reduce needs over the sum of all links. `placement` has each rank's site.
pub fn seconds(topology: &Topology, placement: &[Site], case: &Case) -> f64 {
    let links = Links::of(topology);
    let index = |&site| topology.index_of(site).expect("ranks run at the topology's sites");
    let site_of = Vec::from_iter(placement.iter().map(index));
    let pattern = Pattern::of(&case.call);
    let needs = needs(pattern, case.bytes.max(WORD_BYTES), &site_of, topology.sites.len());
    let mut times = Vec::new();
    for (site, given) in needs.iter().enumerate() {
        let taken = Vec::from_iter(needs.iter().map(|given| given[site]));
        let peers = |row: &[f64]| Vec::from_iter((0..row.len()).filter(|&peer| row[peer] > 0.0));
        let pair = |to: usize| links.quickest(&[site], &[to], given[to]);
        times.extend(peers(given).into_iter().map(pair));
        if pattern.is_exchange() || pattern == Pattern::Allgather {
            times.push(links.quickest(&peers(&taken), &[site], taken.iter().sum()));
        }
        if pattern.is_exchange() || pattern == Pattern::ReduceScatter {
            times.push(links.quickest(&[site], &peers(given), given.iter().sum()));
        }
    }
    if pattern.is_exchange() {
        times.push(links.all_together(&needs));
    }
    if pattern == Pattern::Allreduce {
        let other_sites = needs[site_of[0]].iter().filter(|&&bytes| bytes > 0.0).count();
        times.push(2.0 * other_sites as f64 * case.bytes as f64 / links.bytes_per_second());
    }
    times.into_iter().fold(0.0, f64::max)
}

/// The bytes that must go from each site to each other. Rank 0 is the root.
fn needs(pattern: Pattern, bytes: u64, site_of: &[usize], sites: usize) -> Vec<Vec<f64>> {
    let ranks = site_of.len();
    let whole = bytes as f64;
    let block = (bytes / ranks as u64).max(WORD_BYTES) as f64;
    let mut blocks_at = vec![0.0; sites];
    site_of.iter().for_each(|&site| blocks_at[site] += block);
    let mut needs = vec![vec![0.0; sites]; sites];
    for (from, &here) in site_of.iter().enumerate() {
        for (to, &there) in site_of.iter().enumerate().filter(|(_, there)| **there != here) {
            let need = &mut needs[here][there];
            match pattern {
                Pattern::Allreduce => *need = whole,
                Pattern::Broadcast if from == 0 => *need = whole,
                Pattern::Reduce if to == 0 => *need = whole,
                Pattern::Scan if from < to => *need = whole,
                Pattern::Send if (from, to) == (0, ranks - 1) => *need = whole,
                Pattern::Allgather => *need = blocks_at[here],
                Pattern::ReduceScatter => *need = blocks_at[there],
                Pattern::Alltoall => *need += block,
                Pattern::Scatter if from == 0 => *need += block,
                Pattern::Gather if to == 0 => *need += block,
                Pattern::Uneven => *need += block * ((from + 2 * to) % 4) as f64 / 3.0,
                _ => {}
            }
        }
    }
    needs
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bounds_follow_the_delays_and_the_cuts() {
        let text = include_str!("../../../../workloads/halvard.toml");
        let topology = Topology::parse("halvard.toml", text).unwrap();
        let placement = Vec::from_iter(topology.sites.iter().map(|site| site.name));
        let milliseconds = |call: &str, bytes| {
            (1e3 * seconds(&topology, &placement, &Case { call: call.into(), bytes })).round()
        };
        // Luanda is 75 ms from the furthest site, and its links carry 37.5 MB a second.
        // Their paths from bergen take 84 ms on average.
        assert_eq!(milliseconds("Allreduce", 8), 75.0);
        assert_eq!(milliseconds("Bcast", 375_000_000), 10_084.0);
        assert_eq!(milliseconds("Scatter", 6 * 375_000_000), 10_084.0);
        // Five blocks enter it, from sites that are 70 ms away on average.
        assert_eq!(milliseconds("Alltoall", 6 * 75_000_000), 10_070.0);
    }
}
