//! Gridspan's decisions, as state machines with no sockets, files, clocks or threads.
//!
//! Each takes events with the time as an argument, and hands back effects as values. An effect's
//! completion returns as an event. The daemons and the simulator drive the same code.

mod bounds;
pub mod cache;
pub mod catalog;
pub mod copies;
pub mod gang;
pub mod gateway;
pub mod losses;
pub mod message;
pub mod reducer;
pub mod replica;
pub mod scheduler;
pub mod shares;
mod stopwatch;
pub mod stores;
pub mod tuning;
mod view;
pub mod ways;
pub mod worker;

use view::View;
