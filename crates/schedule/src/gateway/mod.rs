//! A gateway: it stands by, or it leads its site.

mod interface;

pub use interface::*;

pub const TICK: std::time::Duration = std::time::Duration::from_millis(50);
