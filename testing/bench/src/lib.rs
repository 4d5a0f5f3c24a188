//! Runs a workload as an ordinary job, checks every bit of its result, and compares its time with
//! the floor. [`run()`] does it all on a lab; its steps also work alone, against any cluster.

pub mod collectives;
mod data;
mod events;
mod inflow;
mod job;
pub mod load;
mod night;
mod progress;
mod reference;
mod report;
mod run;
pub mod short_jobs;
mod stock;
mod table;

pub use data::generate;
pub use job::{Client, JobStatus};
pub use night::{Night, Part, load};
pub use reference::{Tolerance, Verdict, check, digest};
pub use report::{Report, Unfinished};
pub use run::{Contender, Settings, TABLE_TIMEOUT, run};
