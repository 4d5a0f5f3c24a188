//! The decisions made within a site: by its gateways, its caches and its nodes.
//!
//! Each is a state machine with no sockets, files, clocks or threads. It takes events with the time
//! as an argument, and hands back effects as values. An effect's completion returns as an event. The
//! daemons and the simulator drive the same code.

pub mod cache;
pub mod gang;
pub mod gateway;
pub mod worker;
