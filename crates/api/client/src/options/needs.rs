//! The options that say what a chunk or a rank takes, and where it may run.

use std::{fmt::Display, num::NonZeroU32, str::FromStr};

use gridspan_model::{Cpus, Needs, PARTS_OF_A_GPU, Site};

use super::job::{each, one};
use crate::Error;

/// The options for resources and placement, as the user wrote them. [`check`](Self::check)
/// validates them.
#[derive(clap::Args, Clone, Debug, Default)]
pub struct NeedsOptions {
    /// The cores that each chunk or rank takes: a number, or `all` of its node's [default: 1]
    #[arg(long, value_name = "N|all")]
    pub cpus: Option<String>,
    /// The GPUs that each takes, or a part of one, such as 0.25 for four to a card
    #[arg(long, value_name = "N")]
    pub gpus: Option<f64>,
    /// The memory that each takes, such as 500MB or 8GiB. One that uses more is killed
    #[arg(long, value_name = "SIZE")]
    pub mem: Option<String>,
    /// Use only these sites
    #[arg(long, value_name = "SITE,..", value_delimiter = ',')]
    pub sites: Vec<String>,
    /// Use only nodes that their operator has tagged so
    #[arg(long, value_name = "TAG", value_delimiter = ',')]
    pub require: Vec<String>,
}

/// No program starts in less. A smaller size has most likely lost its unit.
const LEAST_MEMORY_BYTES: u64 = 1_000_000;

impl NeedsOptions {
    pub fn check(&self) -> Result<Needs, Error> {
        let mut needs = Needs {
            sites: self.sites_in_order()?.into_iter().collect(),
            tags: each("--require", &self.require, name)?.into_iter().collect(),
            ..Needs::default()
        };
        if let Some(count) = self.gpus {
            (needs.gpus, needs.chunks_per_gpu) = gpus(count)?;
        }
        if let Some(cpus) = &self.cpus {
            needs.cpus = one("--cpus", cpus, str::parse)?;
        }
        if let Some(size) = &self.mem {
            needs.memory_bytes = one("--mem", size, memory)?;
        }
        Ok(needs)
    }

    pub(crate) fn sites_in_order(&self) -> Result<Vec<Site>, Error> {
        each("--sites", &self.sites, name)
    }

    pub(super) fn overridden_by(self, other: Self) -> Self {
        let either = |own, other: Vec<String>| if other.is_empty() { own } else { other };
        Self {
            cpus: other.cpus.or(self.cpus),
            gpus: other.gpus.or(self.gpus),
            mem: other.mem.or(self.mem),
            sites: either(self.sites, other.sites),
            require: either(self.require, other.require),
        }
    }
}

/// What so many ranks take of a node together, if each has these needs.
pub(super) fn of_ranks(each: Needs, ranks: NonZeroU32) -> Result<Needs, Error> {
    let refuse = |why: &str| Error::Invalid(format!("--ranks-per-node {ranks}: {why}"));
    let too_much = || refuse("no node has so much");
    let cpus = match each.cpus {
        _ if ranks.get() == 1 => return Ok(each),
        Cpus::All => return Err(refuse("give each rank's cores as a number, not --cpus all")),
        Cpus::Count(cores) => Cpus::Count(cores.checked_mul(ranks).ok_or_else(too_much)?),
    };
    let sharers = each.chunks_per_gpu.map_or(1, NonZeroU32::get);
    let (gpus, chunks_per_gpu) = if ranks.get().is_multiple_of(sharers) {
        (each.gpus.checked_mul(ranks.get() / sharers).ok_or_else(too_much)?, None)
    } else if sharers.is_multiple_of(ranks.get()) {
        (1, NonZeroU32::new(sharers / ranks))
    } else {
        return Err(refuse("together they must take whole GPUs, or a part that fills one evenly"));
    };
    let memory_bytes = each.memory_bytes.checked_mul(ranks.get().into()).ok_or_else(too_much)?;
    Ok(Needs { cpus, gpus, chunks_per_gpu, memory_bytes, ..each })
}

fn name<T: FromStr<Err: Display>>(text: &str) -> Result<T, String> {
    text.parse::<T>().map_err(|error| error.to_string())
}

/// The whole GPUs, and how many chunks share one. A part is rounded up to one that fills a GPU evenly.
fn gpus(count: f64) -> Result<(u32, Option<NonZeroU32>), Error> {
    if count >= 0.0 && count.fract() == 0.0 {
        return Ok((count as u32, None));
    }
    let fits = |&it: &u32| PARTS_OF_A_GPU.is_multiple_of(it) && f64::from(it) * count <= 1.0;
    let sharers = (1..=PARTS_OF_A_GPU).rfind(fits).filter(|_| count > 0.0);
    let why =
        || Error::Invalid(format!("--gpus {count}: give a whole number, or a part of one GPU"));
    Ok((1, NonZeroU32::new(sharers.ok_or_else(why)?)))
}

fn memory(text: &str) -> Result<u64, String> {
    let bytes = parse_size::parse_size(text).ok().filter(|&bytes| bytes >= LEAST_MEMORY_BYTES);
    bytes.ok_or("give a size with its unit, such as 500MB or 8GiB".into())
}

#[cfg(test)]
mod tests {
    use gridspan_model::Capacity;

    use super::*;

    #[test]
    fn a_nodes_ranks_together_take_what_each_asks_for_times_their_number() {
        for (gpus, ranks, fits) in
            [(0.0, 3, true), (2.0, 3, true), (0.25, 2, true), (0.5, 4, true), (0.5, 3, false)]
        {
            let (cpus, mem) = (Some("2".into()), Some("1GB".into()));
            let options = NeedsOptions { cpus, mem, gpus: Some(gpus), ..NeedsOptions::default() };
            let each = options.check().unwrap();
            let one = each.on(Capacity::default());
            let sum = (0..ranks).fold(Capacity::default(), |sum, _| sum + one);
            let all = of_ranks(each, ranks.try_into().unwrap()).ok();
            assert_eq!(all.map(|all| all.on(Capacity::default())), fits.then_some(sum), "{gpus}");
        }
    }
}
