//! All that a rank launcher needs of the process in which it runs.

use std::{io, path::PathBuf, sync::Arc};

use futures::future::BoxFuture;
use gridspan_executor::{
    Slots,
    sandbox::{Isolation, Policy, View},
};
use gridspan_launcher::Interconnect;
use gridspan_model::{Capacity, JobId, Site, User, job::Kernel, ports::Ports};
use gridspan_protocol::{
    call::{Call, Machine},
    message::Hello,
};
use gridspan_software::Store;
use gridspan_transport::Stream;

use super::{Doors, Readers, Register};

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

    /// For [`Policy::traced_outside`].
    fn traced_outside(&self, job: JobId, may_go_untraced: bool) -> Option<Vec<PathBuf>>;

    /// For ranks that are about to start with the words and the variables of `command`.
    fn register(
        self: Arc<Self>,
        job: (JobId, User),
        command: Kernel,
        view: View,
        allows_site_builds: bool,
    ) -> Box<dyn Register>;

    /// The host's unpacked software.
    fn software(&self) -> Store;

    fn readers(&self) -> &Readers;

    fn doors(&self) -> &Doors;

    /// Books these cores and GPUs to the user, until what it returns is dropped.
    fn charge(&self, user: User, held: Capacity) -> Box<dyn Send>;

    /// Stops the kernels that wait for work, where those could reach the ranks.
    fn stop_idle_kernels(&self);

    /// Whether a full disk explains this error, or any failure of a program just now.
    fn is_disk_full<'a>(&'a self, error: Option<&'a anyhow::Error>) -> BoxFuture<'a, bool>;

    /// The node takes no work until its disk has room.
    fn cordon(&self);
}
