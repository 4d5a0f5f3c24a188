//! Gridspan's vocabulary. Nothing here touches a socket, a file, a clock or a thread.

pub mod config;
mod ids;
mod network;
mod units;
pub mod workload;

pub use ids::*;
pub use network::*;
pub use units::*;
