//! The decisions that turn partials into a saved result, and place both on a replica's hosts.
//!
//! Each is a state machine with no sockets, files, clocks or threads. It takes events with the time
//! as an argument, and hands back effects as values. An effect's completion returns as an event. The
//! daemons and the simulator drive the same code.

pub mod reducer;
pub mod stores;
