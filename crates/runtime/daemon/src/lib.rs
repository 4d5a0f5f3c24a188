//! The three roles. Each drives a state machine of `gridspan-scheduler` with real sockets and
//! files.

mod backoff;
mod blob_store;
mod cache;
mod calls;
mod claims;
mod download;
mod file_lister;
pub mod gateway;
mod get;
pub mod health;
mod held;
mod listed_rules;
mod metrics;
pub mod node;
mod packing;
mod partial_files;
pub mod private;
mod reading;
pub mod records;
pub mod replica;
mod room;
#[cfg(test)]
mod schemas;
mod scratch;
mod session;
mod vitals;

use gridspan_io::{tasks, transfer};
