//! The leading replica's decisions.

pub const TICK: std::time::Duration = std::time::Duration::from_millis(50);
