//! The production state machines in virtual time, over links with bandwidth and disks that lie.
//!
//! Only the daemons' drivers, the fabric and the client are stood in for. One seed gives one trace.
//! `docs/design/simulator.md` says what is modelled, and what is not.

mod chaos;
mod client;
mod driver;
mod faults;
mod hardware;
mod job;
mod net;
mod night;
mod process;
mod program;
mod ratios;
mod sick;
#[cfg(test)]
mod slots;
mod timeline;
mod totals;
mod world;

pub use chaos::{Campaign, FIRST_SEED_WITH_BAD_SHOTS, Verdict};
pub use hardware::Hardware;
pub use night::{Caching, Night, SiteNight};
pub use ratios::{Ratios, load_workload};
pub use totals::CpuTime;
pub use world::Trace;
