//! The Rust API, on which the command line, the C library and the Python package are built.
//!
//! ```no_run
//! # async fn night() -> Result<(), gridspan_client::Error> {
//! use gridspan_client::{Client, JobOptions, OutputFile};
//!
//! let job = JobOptions::from_file("night.toml".as_ref())?.check()?;
//! let client = Client::from_environment()?;
//! client.submit(&job).await?;
//! client.wait(&job.id).await?;
//! let mut image = OutputFile::create("image.bin".as_ref())?;
//! client.fetch(&job.id, &mut image).await?;
//! image.keep()
//! # }
//! ```

mod chain;
mod client;
mod collected;
mod describe;
mod environment;
mod error;
mod essences;
mod fetch;
mod first_failure;
mod gateways;
mod globs;
mod identities;
mod indexed;
mod installations;
mod lease;
pub mod local;
mod mpi;
mod named_stage;
mod one_chunk;
mod options;
mod output;
mod overflow;
mod rank_view;
mod replaced;
mod results;
mod resume;
mod retry;
mod series;
mod sharing;
mod stage_copies;
mod staging;
mod stripes;
mod submit;
mod survey;
mod upload;
mod versions;

pub use client::Client;
pub use collected::{CollectedFiles, Delivered, Destination};
pub use error::Error;
pub use first_failure::FirstFailure;
pub use gridspan_model::{
    ChunkSet,
    job::{Blob, Divisible, NamedResult, Output},
    status::{Outcome, Progress},
};
pub use gridspan_protocol::{
    call::ChunkLogs,
    request::{ClusterStatus, JobStatus, JobSummary},
};
pub use indexed::IndexedSurvey;
pub use lease::{Lease, Step};
#[cfg(feature = "fuzzing")]
pub use mpi::folder::fuzzing;
pub use mpi::{Delivery, DirectoryMarker, MpiOptions, echo};
pub use options::{
    AllowanceOptions, FixedSoftware, JobOptions, Location, NeedsOptions, ResumeOptions, ValidJob,
};
pub use output::OutputFile;
pub use overflow::overflow_warning;
pub use results::{ResultFiles, Splitter, find_range, find_result, output_kind};
pub use submit::Submitted;
