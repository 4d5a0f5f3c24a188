//! A replica's decisions: the requests that it answers, and the scheduler that its leader runs.
//!
//! Each is a state machine with no sockets, files, clocks or threads. It takes events with the time
//! as an argument, and hands back effects as values. An effect's completion returns as an event. The
//! daemons and the simulator drive the same code.

pub mod gang;
pub mod replica;
pub mod scheduler;
mod stopwatch;
