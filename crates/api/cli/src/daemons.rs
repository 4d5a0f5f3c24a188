//! The commands that run a replica, a store host, a gateway or a node.

use std::{
    io::{self, IsTerminal},
    num::NonZeroU32,
    path::{Path, PathBuf},
    time::Duration,
};

use gridspan_daemon::private;
use gridspan_model::{Name, Role, config::NodeConfig, membership::majority_site};
use gridspan_node as node;
use gridspan_replica as replica;
use gridspan_transport::Home;
use tracing_subscriber::EnvFilter;

/// The commands that run a daemon.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a replica of the scheduler, which also keeps the results
    Replica(ReplicaArguments),
    /// Run a store host, which keeps part of the large results of its site's replica
    Store(StoreArguments),
    /// Run a gateway, which joins its site to the others
    Gateway(Folders),
    /// Run a compute node
    Node(NodeArguments),
}

/// The two folders that every daemon needs.
#[derive(clap::Args)]
pub struct Folders {
    /// The folder with gridspan.toml and this member's key and certificates
    #[arg(long, env = "GRIDSPAN_HOME", value_name = "DIR")]
    home: PathBuf,
    /// This process's own folder, on a local disk
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
}

/// The arguments of `gridspan replica`.
#[derive(clap::Args)]
pub struct ReplicaArguments {
    #[command(flatten)]
    folders: Folders,
    /// Prepare the empty data folder of a new consortium's replica, and exit
    #[arg(long, group = "mode")]
    found: bool,
    /// Vouch that the disk is not old, and start without asking the others (see docs/design/faults.md)
    #[arg(long, group = "mode")]
    trust_disk: bool,
    /// Make this stopped replica the only voter, and exit. For a majority that is lost for good
    #[arg(long, group = "mode")]
    refound: bool,
}

/// The arguments of `gridspan store`.
#[derive(clap::Args)]
pub struct StoreArguments {
    #[command(flatten)]
    folders: Folders,
    /// The replica that it serves. Needed once, and only if its site has several
    #[arg(long, env = "GRIDSPAN_REPLICA", value_name = "NAME")]
    replica: Option<Name>,
}

/// The arguments of `gridspan node`.
#[derive(clap::Args)]
pub struct NodeArguments {
    #[command(flatten)]
    folders: Folders,
    /// A folder that the nodes of one host share, for one copy of each broadcast file
    #[arg(long, value_name = "DIR")]
    host_data: Option<PathBuf>,
    /// A file system in memory, where that copy is held if it fits, since it cannot rot there
    #[arg(long, env = "GRIDSPAN_HOST_MEMORY", default_value = "/dev/shm", value_name = "DIR")]
    host_memory: PathBuf,
    /// A file of NAME=VALUE lines for kernels, read again each time that one starts
    #[arg(long, value_name = "FILE")]
    kernel_env: Option<PathBuf>,
    /// Leave after this time, such as 8h, with all work handed over [default: when Slurm says]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    time_limit: Option<Duration>,
    /// Leave so long before that time
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration, default_value = "0s")]
    leave_early: Duration,
    /// After SIGTERM, stay at most so long to finish chunks and hand them over, or for Slurm's GraceTime
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration, default_value = "20s")]
    grace: Duration,
    #[command(flatten)]
    overrides: NodeOverrides,
}

/// Settings of `[node]` in gridspan.toml, for hosts that share one home and yet differ.
#[derive(clap::Args)]
struct NodeOverrides {
    /// Offer this many cores [default: those of its cgroup or allocation]
    #[arg(long, value_name = "N")]
    cores: Option<NonZeroU32>,
    /// Offer this many GPUs [default: those in CUDA_VISIBLE_DEVICES, or else NVIDIA's devices]
    #[arg(long, value_name = "N")]
    gpus: Option<u32>,
    /// Offer this much memory [default: that of its cgroup or allocation]
    #[arg(long, value_name = "N")]
    memory_mib: Option<u64>,
    /// Give the allocation back after this long without work, such as 10m
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    idle_limit: Option<Duration>,
    /// A word that jobs can ask for with --require
    #[arg(long, value_name = "TAG", value_delimiter = ',')]
    tag: Vec<Name>,
    /// A folder in which every user's programs may write
    #[arg(long, value_name = "DIR")]
    writable: Vec<PathBuf>,
    /// What MPI uses within the site: an IP interface such as ib0, RDMA ports such as mlx5_0:1, or both
    #[arg(long, env = "GRIDSPAN_INTERCONNECT", value_name = "DEVICE", value_delimiter = ',')]
    interconnect: Vec<String>,
}

impl NodeOverrides {
    fn apply(self, config: &mut NodeConfig) {
        config.cores = self.cores.or(config.cores);
        config.gpus = self.gpus.or(config.gpus);
        config.memory_mib = self.memory_mib.or(config.memory_mib);
        config.idle_limit_s = self.idle_limit.map(|it| it.as_secs()).or(config.idle_limit_s);
        config.tags.extend(self.tag);
        config.writable.extend(self.writable);
        if !self.interconnect.is_empty() {
            config.interconnect = self.interconnect;
        }
    }
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        start_logging();
        match self {
            Self::Replica(arguments) => arguments.run(),
            Self::Store(StoreArguments { folders, replica }) => {
                let home = folders.load(Role::Store)?;
                let options = gridspan_storehost::Options { data: folders.data, replica };
                gridspan_storehost::main(home, options)
            }
            Self::Gateway(folders) => {
                let home = folders.load(Role::Gateway)?;
                folders.require_unshown(&home, None)?;
                gridspan_gateway::main(home, folders.data)
            }
            Self::Node(NodeArguments {
                folders,
                host_data,
                host_memory,
                kernel_env,
                time_limit,
                leave_early,
                grace,
                overrides,
            }) => {
                let mut home = folders.load(Role::Node)?;
                overrides.apply(&mut home.config.node);
                folders.require_unshown(&home, host_data.as_deref())?;
                if host_data.is_some() {
                    // The host has other nodes, which would all begin with the same cores.
                    home.config.node.pin.get_or_insert(false);
                }
                let options = node::Options {
                    host_data: host_data.unwrap_or_else(|| folders.data.join("host")),
                    host_memory,
                    home: folders.home,
                    data: folders.data,
                    kernel_environment: kernel_env,
                    time_limit,
                    leave_early,
                    grace,
                };
                node::main(home, options)
            }
        }
    }
}

impl ReplicaArguments {
    fn run(self) -> anyhow::Result<()> {
        let (home, data) = (self.folders.load(Role::Replica)?, self.folders.data);
        if self.found {
            replica::found(&home, &data)
        } else if self.refound {
            replica::refound(&home, &data)
        } else {
            let options = replica::Options { data, trust_disk: self.trust_disk };
            replica::main(home, options)
        }
    }
}

impl Folders {
    fn require_unshown(&self, home: &Home, host_data: Option<&Path>) -> anyhow::Result<()> {
        let own = Vec::from_iter([&*self.home, &self.data].into_iter().chain(host_data));
        private::require_unshown(&home.config, home.credentials.peer().role, &own)
    }

    /// Also brings the data folder up to date.
    fn load(&self, role: Role) -> anyhow::Result<Home> {
        let home = Home::load(&self.home)?;
        let (peer, folder) = (home.credentials.peer(), self.home.display());
        anyhow::ensure!(peer.role == role, "{folder}: the certificate names {peer}, not a {role}");
        // The root checks the placement of replicas in a signed membership list. A list that
        // was written by hand is checked here.
        let by_hand = home.credentials.membership().is_none() && home.config.sites.len() > 1;
        let replicas: Vec<_> = home.config.replicas().collect();
        if let Some(site) = majority_site(&replicas).filter(|_| by_hand) {
            anyhow::bail!("{folder}: {site} holds a majority of the replicas; spread them out");
        }
        let validity = home.credentials.check_holder(&home.credentials.holder());
        validity.map_err(|why| anyhow::anyhow!("{why}: get an invitation, and `join --again`"))?;
        gridspan_migrate::run(role, &self.data)?;
        Ok(home)
    }
}

/// Lines for people on a terminal, and JSON otherwise. `GRIDSPAN_LOG` sets the detail.
fn start_logging() {
    let filter = EnvFilter::try_from_env("GRIDSPAN_LOG").unwrap_or_else(|_| "info".into());
    let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(io::stderr);
    if io::stderr().is_terminal() { logs.init() } else { logs.json().flatten_event(true).init() }
}
