//! Emulated sites with real processes, on one machine. `docs/guide/lab.md` is the guide.
//!
//! A [`Lab`] is a handle. The lab itself is one [`supervise`] process, the first of a process
//! namespace of its own, so that nothing outlives it.

mod enter;
mod fault_injection;
mod folder;
mod homes;
mod lab;
mod layout;
mod protocol;
mod relay;
mod status;
mod stock;
mod supervisor;
pub mod testing;
mod wan;

pub use enter::{EntryMode, enter};
pub use fault_injection::{FaultInjection, IoFault, inject_io_fault};
pub use folder::Folder;
pub use lab::Lab;
pub use layout::{Host, Member, Options};
pub use protocol::{Crash, Lateness, LinkBytes, ProcessReport, Resources, State, Usage};
pub use relay::{Relay, relay};
pub use status::Status;
pub use stock::RankOrder;
pub use supervisor::supervise;
