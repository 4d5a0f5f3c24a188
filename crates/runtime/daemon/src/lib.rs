//! What all daemons have in common: their process, folders, calls, health and metrics.

pub mod activity;
pub mod backoff;
pub mod calls;
pub mod claims;
pub mod get;
pub mod health;
pub mod heap;
pub mod metrics;
pub mod packing;
pub mod private;
pub mod process;
pub mod records;
pub mod room;
pub mod scratch;
pub mod session;
pub mod vitals;
