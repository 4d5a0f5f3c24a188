//! The one fetcher: it decides which block of a blob to ask of which provider, and when.
//!
//! Receivers pull. Holders announce what they have, and each receiver keeps every provider busy by
//! asking for the most urgent and then the rarest block that it lacks. The same state machine spreads
//! a job's files between sites and among a site's hosts.
//!
//! Health is work delivered. A provider is judged only by how fast its blocks arrive. A slow one gets
//! fewer requests, a request that is overdue also goes to another, and no provider is shut out for good.

mod fetcher;
mod pipe;
pub mod providers;
mod swarm;
pub mod trees;

pub use self::{
    fetcher::{Effect, Fetcher, TICK},
    providers::{Expectation, Holder, Provider},
    swarm::Swarm,
};
