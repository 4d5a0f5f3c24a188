//! What clients, gateways, replicas and nodes say to each other.
//!
//! A stream begins with a [`call::Call`], which names the types that follow. The state machines
//! send each other [`message`]s. Nothing here decides anything.

pub mod activity;
pub mod allowance;
mod block_keys;
pub mod cache;
pub mod call;
pub mod carried;
pub mod chain;
pub mod checkpoint;
pub mod client_api;
pub mod estimate;
pub mod exports;
pub mod gang;
pub mod get;
pub mod health;
pub mod lease;
pub mod lineage;
pub mod message;
pub mod pins;
pub mod put;
pub mod reads;
pub mod recovery;
pub mod removed_sources;
pub mod request;
pub mod scans;
pub mod series;
pub mod site;
pub mod stage_copies;
pub mod thumbnail;
pub mod tiles;
pub mod usage;
