//! Gives each rank the environment in which its MPI joins the one world.

use std::{
    collections::BTreeMap,
    net::Ipv4Addr,
    os::{
        fd::{OwnedFd, RawFd},
        unix::net::UnixStream,
    },
    path::PathBuf,
    sync::Arc,
};

use anyhow::Result;
use gridspan_executor::sandbox::{Command, Sandbox};
use gridspan_model::mpi::{Abi, Rank};
use tokio::{sync::mpsc, task::JoinSet};

use crate::{
    Interconnect, Linkage, Process, Request, interconnect::interface_with, node_map, pmi, pmix,
    process::PMI_DESCRIPTOR, transports::Transports,
};

/// The part of one incarnation of a job that runs on this node.
pub struct NodeLayout {
    /// Unique among the jobs and incarnations that this process ever starts.
    pub name: String,
    pub world_size: u32,
    /// This node's ranks: at least one, ascending.
    pub ranks: Vec<Rank>,
    /// Which of the world's programs each of them runs. One that is left out runs the first.
    pub programs: BTreeMap<Rank, usize>,
    /// The address at which the rest of the site reaches this node.
    pub address: Ipv4Addr,
    pub ports: gridspan_model::ports::Ports,
    pub interconnect: Interconnect,
    pub scratch: PathBuf,
    /// Whether the ranks may read each other's memory.
    pub may_trace: bool,
    pub spans_sites: bool,
}

impl NodeLayout {
    pub(crate) fn program_of(&self, rank: Rank) -> usize {
        self.programs.get(&rank).copied().unwrap_or(0)
    }
}

/// Starts one node's ranks, and runs the PMI-1 and PMIx servers through which they find their
/// peers.
pub struct Launcher {
    layout: NodeLayout,
    linkages: BTreeMap<usize, Option<Linkage>>,
    interface: String,
    /// Whether this node has several ranks, and they are to share memory.
    shares_memory: bool,
    pmi: Option<Arc<pmi::Server>>,
    pmix: Option<pmix::Server>,
    pmi_connections: JoinSet<std::io::Result<()>>,
}

impl Launcher {
    /// `linkages` are by program. Without one certain MPI the ranks may bring any. They are then
    /// offered PMI-1, and PMIx too if this machine has it.
    pub async fn new(
        layout: NodeLayout,
        linkages: BTreeMap<usize, Option<Linkage>>,
    ) -> Result<(Self, mpsc::UnboundedReceiver<Request>)> {
        let (requests, receiver) = mpsc::unbounded_channel();
        let abis = linkages.values().map(|it| it.as_ref().filter(|it| it.certain).map(|it| it.abi));
        let abi = abis.reduce(|one, other| one.filter(|_| one == other)).flatten();
        let pmix = match abi {
            Some(Abi::OpenMpi) => Some(pmix::Server::start(&layout, requests.clone()).await?),
            Some(Abi::Mpich) => None,
            Some(Abi::Standard) | None => pmix::Server::start(&layout, requests.clone()).await.ok(),
        };
        let pmi = (abi != Some(Abi::OpenMpi))
            .then(|| pmi::Server::new(layout.world_size, layout.ranks.len(), requests));
        let (interface, pmi_connections) = (interface_with(layout.address)?, JoinSet::new());
        Ok((
            Self { layout, linkages, interface, shares_memory: false, pmi, pmix, pmi_connections },
            receiver,
        ))
    }

    /// What this node tells all others before any rank starts, for [`Self::share_memory`].
    pub fn introduction(&self) -> Vec<u8> {
        node_map::line(&self.layout.ranks).into()
    }

    /// Lets the ranks of each node share memory, for which they must all start in one sandbox.
    /// `introductions` are every node's, concatenated.
    pub fn share_memory(&mut self, introductions: &[u8]) {
        self.shares_memory = self.layout.ranks.len() > 1;
        let map = node_map::actual(&String::from_utf8_lossy(introductions), self.layout.world_size);
        if let (Some(server), Some(map)) = (&self.pmi, map) {
            server.set_node_map(&map);
        }
    }

    pub async fn start(
        &mut self,
        rank: Rank,
        sandbox: &Sandbox,
        mut command: Command,
        has_restart_files: bool,
    ) -> Result<Process> {
        let pmi = self.admit(rank, sandbox, &mut command)?;
        // MPICH's own launcher gives a pipe. The programs that a rank starts would then hold their
        // rows back, and a checkpoint would lack those.
        let linkage = self.linkages.get(&self.layout.program_of(rank)).and_then(Option::as_ref);
        let wants_pipe = !has_restart_files
            && linkage
                .is_some_and(|it| it.is_linked && it.abi == Abi::Mpich && !it.takes_checkpoints);
        Process::start(rank, sandbox, command, pmi, wants_pipe).await
    }

    /// Adds the rank's MPI settings to `command`, keeping any variable that the user has set. Returns
    /// the rank's PMI-1 socket, if it has one, with the descriptor number that it must be given.
    pub fn admit(
        &mut self,
        rank: Rank,
        sandbox: &Sandbox,
        command: &mut Command,
    ) -> Result<Option<(RawFd, OwnedFd)>> {
        for (name, value) in self.settings(rank) {
            command.environment.entry(name.into()).or_insert(value.into());
        }
        let program = self.layout.program_of(rank);
        if let Some(Some(Linkage { preload, library, .. })) = self.linkages.get(&program) {
            let others = command.environment.entry("LD_PRELOAD".into()).or_default();
            *others = format!("{} {} {}", others.display(), preload.display(), library.display())
                .trim()
                .into();
        }
        if let Some(server) = &mut self.pmix {
            command.envs(server.admit(rank, sandbox.firewall()));
        }
        let Some(server) = self.pmi.clone() else { return Ok(None) };
        let (ours, theirs) = UnixStream::pair()?;
        ours.set_nonblocking(true)?;
        self.pmi_connections.spawn(server.serve(
            rank,
            program,
            tokio::net::UnixStream::from_std(ours)?,
        ));
        command.env("PMI_FD", PMI_DESCRIPTOR.to_string());
        command
            .env("PMI_RANK", rank.to_string())
            .env("PMI_SIZE", self.layout.world_size.to_string());
        Ok(Some((PMI_DESCRIPTOR, theirs.into())))
    }

    fn settings(&self, rank: Rank) -> Vec<(&'static str, String)> {
        let NodeLayout { world_size, ranks, scratch, .. } = &self.layout;
        let fixed = [
            // Without these two, every rank is silently a world of one.
            ("OMPI_MCA_ess", "pmi"),
            ("OMPI_MCA_schizo", "^orte"),
            // The other kinds are tried in /dev/shm, where they leave files behind if they fail.
            ("OMPI_MCA_shmem", "mmap"),
            // MPICH 5 gives up when it is offered PMIx too.
            ("MPIR_CVAR_PMI_VERSION", "1"),
            pmix::PMIX_STORE,
        ];
        let mut settings: Vec<_> = fixed.map(|(name, value)| (name, value.to_owned())).into();
        settings.extend(self.layout.ports.mpi_environment());
        let transports = Transports {
            interconnect: &self.layout.interconnect,
            interface: &self.interface,
            shares_memory: self.shares_memory,
            may_trace: self.layout.may_trace,
            spans_nodes: ranks.len() < *world_size as usize,
            spans_sites: self.layout.spans_sites,
        };
        settings.extend(transports.settings());
        settings.extend([
            // In /dev/shm, the files of two nodes on one host could have the same name.
            ("OMPI_MCA_btl_vader_backing_directory", scratch.display().to_string()),
            ("OMPI_MCA_osc_sm_backing_directory", scratch.display().to_string()),
            // Wrapper scripts read these.
            ("OMPI_COMM_WORLD_RANK", rank.to_string()),
            ("OMPI_COMM_WORLD_SIZE", world_size.to_string()),
            ("OMPI_COMM_WORLD_LOCAL_RANK", ranks.partition_point(|&r| r < rank).to_string()),
            ("OMPI_COMM_WORLD_LOCAL_SIZE", ranks.len().to_string()),
        ]);
        settings
    }
}
