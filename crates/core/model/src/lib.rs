//! The data types that all of Gridspan shares. Nothing here touches a socket, a file, a clock or a thread.

// The schema tests name this crate as the others do.
#[cfg(test)]
extern crate self as gridspan_model;

pub mod base;
pub mod blocks;
pub mod caps;
mod chunks;
pub mod codec;
pub mod config;
pub mod cost;
pub mod counters;
pub mod destination;
pub mod export;
pub mod folder;
pub mod graph;
mod ids;
mod input_digest;
pub mod job;
mod listed_folder;
pub mod membership;
pub mod memory;
pub mod mpi;
mod network;
mod operator;
pub mod planted;
pub mod policy;
pub mod ports;
mod resources;
mod sickness;
pub mod software;
pub mod status;
pub mod stores;
pub mod tiles;
pub mod transfer;
mod tree;
pub mod typed;
mod units;
pub mod version;
pub mod volume;
pub mod workload;

pub use chunks::*;
pub use ids::*;
pub use input_digest::*;
pub use network::*;
pub use resources::*;
pub use sickness::*;
pub use tiles::Extent;
pub use tree::*;
pub use units::*;

pub fn xp(name: &str) -> f64 {
    static ALL: std::sync::LazyLock<Vec<(String, f64)>> = std::sync::LazyLock::new(|| std::env::vars().filter_map(|(k, v)| Some((k.strip_prefix("X_")?.to_string(), v.parse().ok()?))).collect());
    ALL.iter().find(|it| it.0 == name).map_or(0.0, |it| it.1)
}
