//! A node: it decides nothing, and does what its site's leader says.

mod interface;

pub use interface::*;

pub const TICK: std::time::Duration = std::time::Duration::from_secs(1);
