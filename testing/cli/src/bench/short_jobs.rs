//! `gridspan bench jobs …`

use std::{num::NonZeroUsize, path::PathBuf};

use anyhow::Result;
use clap::Subcommand;
use gridspan_bench::short_jobs::Load;

use super::above_zero;

/// The subcommands of `gridspan bench jobs`.
#[derive(Subcommand)]
pub enum Command {
    /// Uneven users submit jobs of one chunk all at once, and a newcomer runs tiny ones meanwhile
    Burst {
        #[arg(long, default_value = "200")]
        users: NonZeroUsize,
        #[arg(long, default_value_t = 10_000)]
        jobs: usize,
        /// How long each job's chunk takes
        #[arg(long, default_value_t = 1.0, value_parser = above_zero)]
        seconds: f64,
    },
    /// Each thread runs one tiny job after another
    Rate {
        #[arg(long, default_value = "100")]
        threads: NonZeroUsize,
        #[arg(long, default_value_t = 10.0, value_parser = above_zero)]
        seconds: f64,
    },
    /// Times tiny jobs at a site that exports many empty folders
    Folders {
        #[arg(long, default_value_t = 100_000)]
        folders: usize,
        #[arg(long, default_value = "20")]
        jobs: NonZeroUsize,
    },
    /// Plays the users, inside the lab
    #[command(hide = true)]
    Offer { load: String, homes: PathBuf },
}

impl Command {
    pub fn run(self) -> Result<()> {
        let load = match self {
            Self::Burst { users, jobs, seconds } => {
                Load::Burst { users: users.get(), jobs, chunk_s: seconds }
            }
            Self::Rate { threads, seconds } => Load::Rate { threads: threads.get(), seconds },
            Self::Folders { folders, jobs } => Load::Folders { folders, jobs: jobs.get() },
            Self::Offer { load, homes } => {
                return serde_json::from_str::<Load>(&load)?.offer(&homes);
            }
        };
        load.measure(crate::product()?, &["bench", "jobs", "offer"])
    }
}
