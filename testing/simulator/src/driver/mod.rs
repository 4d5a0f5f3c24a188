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
pub use node::NodeDriver;
pub use ranks::Gangs;
pub use replica::ReplicaDriver;

const SYNC_TIME: Duration = Duration::from_millis(3);
