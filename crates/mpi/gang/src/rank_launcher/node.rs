//! All that a rank launcher needs of the process in which it runs.

use std::{io, path::PathBuf, sync::Arc};

use futures::future::BoxFuture;
use gridspan_executor::{
    Slots,
    sandbox::{Isolation, Policy},
};
use gridspan_launcher::Interconnect;
use gridspan_model::{Capacity, JobId, Site, User, ports::Ports};
use gridspan_protocol::{
    call::{Call, Machine},
    message::Hello,
    recovery::Installation,
};
use gridspan_software::Store;
use gridspan_transport::Stream;

use super::Readers;

/// A node, as its rank launchers know it.
pub struct Node {
    pub site: Site,
    pub hello: Hello,
    pub ports: Ports,
    pub interconnect: Interconnect,
    pub isolation: Isolation,
    pub slots: Arc<Slots>,
    /// The node's own data, and that of all the nodes of its host.
    pub data: PathBuf,
    pub host_data: PathBuf,
    /// A folder for files that need not outlive the process.
    pub scratch: PathBuf,
    /// A file of the operator's, with variables for users' programs.
    pub kernel_environment: Option<PathBuf>,
    pub services: Arc<dyn Services>,
}

/// What a node does for its rank launchers.
pub trait Services: Send + Sync {
    /// Calls a gateway or another node of the site.
    fn call<'a>(&'a self, machine: Machine, call: &'a Call) -> BoxFuture<'a, io::Result<Stream>>;

    /// What a user's ranks may do, which take `demand` of the node and keep their sandbox in `scratch`.
    fn policy(&self, user: User, scratch: PathBuf, demand: Capacity) -> Policy;

    /// The host's unpacked software.
    fn software(&self) -> Store;

    /// Whether the log lets the job use these files. It waits for as long as nobody answers.
    fn admit(&self, job: JobId, found: Installation) -> BoxFuture<'_, bool>;

    fn readers(&self) -> &Readers;

    /// Stops the kernels that wait for work, where those could reach the ranks.
    fn stop_idle_kernels(&self);

    /// Whether a full disk explains this error, or any failure of a program just now.
    fn is_disk_full<'a>(&'a self, error: Option<&'a anyhow::Error>) -> BoxFuture<'a, bool>;

    /// Books this much of the node to the job, until the future is dropped.
    fn count_time(&self, job: JobId, held: Capacity) -> BoxFuture<'static, ()>;

    /// The node takes no work until its disk has room.
    fn cordon(&self);
}
