//! The options that say what a chunk or a rank takes, and where it may run.

use std::{fmt::Display, num::NonZeroU32, str::FromStr};

use gridspan_model::{Needs, PARTS_OF_A_GPU, Site};

use super::job::{each, one};
use crate::Error;

/// The options for resources and placement, as the user wrote them. [`check`](Self::check)
/// validates them.
#[derive(clap::Args, Clone, Debug, Default, serde::Serialize)]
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
