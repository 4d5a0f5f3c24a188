//! Stand-ins for the daemons: they carry out the state machines' effects in virtual time.

mod blob_store;
mod cache;
mod carried;
mod disk;
mod files;
mod gateway;
mod intra_site;
mod node;
mod ranks;
mod reducer;
mod replica;
mod stores;
mod tiles;
mod warming;

use std::time::Duration;

pub use cache::Caches;
pub use disk::Disk;
pub use files::Hosts;
pub use gateway::GatewayDriver;
use gridspan_model::Rate;
pub use node::NodeDriver;
pub use ranks::Gangs;
pub use replica::ReplicaDriver;

/// How fast a combine reads its parts, and a disk takes a result. Assumed, not measured.
const COMBINE_RATE: Rate = Rate { bytes_per_second: 1.5e9 };
const WRITE_RATE: Rate = Rate { bytes_per_second: 1e9 };
const SYNC_TIME: Duration = Duration::from_millis(3);
