//! `gridspan lab …`

use std::{
    ffi::OsString,
    io,
    net::Ipv4Addr,
    os::unix::process::CommandExt,
    path::PathBuf,
    process::{self, ExitCode, Stdio},
    time::Instant,
};

use anyhow::{Context, Result};
use clap::{Args, Subcommand, value_parser};
use gridspan_lab::{EntryMode, Folder, Lab, Options, RankOrder, enter};
use gridspan_model::{
    Name, Site,
    workload::{Event, GatewaySpec, Topology},
};

use crate::{
    bench::above_zero,
    input::{or_exit_2, read_topology},
};

const USER: &str = "user";

/// The subcommands of `gridspan lab`.
#[derive(Subcommand)]
pub enum Command {
    /// Starts every process, and returns once a job can be submitted
    Up {
        topology: PathBuf,
        /// Divide each site's nodes by this, and make each node as much faster
        #[arg(long, value_name = "M", default_value_t = 1, value_parser = value_parser!(u32).range(1..))]
        thin: u32,
        /// Divide every link's and host's rate by this
        #[arg(long, value_name = "L", default_value_t = 1.0, value_parser = above_zero)]
        scale: f64,
        #[command(flatten)]
        hosts: HostOptions,
        /// Let all hosts use the shaped links, for measuring other systems
        #[arg(long)]
        open: bool,
        /// Only the hosts and the links, with no daemons
        #[arg(long)]
        bare: bool,
    },
    /// Runs a lab for `gridspan.Lab()` until standard input ends, and prints how to reach it
    #[command(hide = true)]
    Serve {
        topology: PathBuf,
        #[arg(long, default_value_t = 1, value_parser = value_parser!(u32).range(1..))]
        thin: u32,
        #[command(flatten)]
        hosts: HostOptions,
        /// A folder that the first site exports
        #[arg(long)]
        export: Vec<PathBuf>,
    },
    /// Prints a folder that the site exports: its hosts can see it, and other sites cannot
    Dir {
        site: Site,
        /// An exported folder that only this host can see
        #[arg(long)]
        host: Option<Name>,
    },
    /// Runs a command at the site, in its folder, as a user who may submit
    Exec {
        site: Site,
        /// One of those that `gridspan lab hosts` lists [default: login]
        #[arg(long)]
        host: Option<Name>,
        #[arg(long, default_value = USER)]
        user: gridspan_model::UserName,
        #[arg(long, hide = true)]
        network_only: bool,
        #[arg(required = true, trailing_var_arg = true)]
        command: Vec<OsString>,
    },
    /// Runs a program under the stock Open MPI, with one rank a node, on an open lab
    Mpirun(StockMpirun),
    /// Stands in for ssh
    #[command(hide = true)]
    Shell {
        address: Ipv4Addr,
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        words: Vec<String>,
    },
    /// Applies an event now, such as '{ do = "kill", what = "leader", site = "oslo" }'
    Event { event: String },
    /// Prints the bytes that each link has carried, as JSON
    Bytes,
    /// Prints each host's name and address, as JSON
    Hosts,
    /// Prints each daemon's state, CPU time and peak memory, as JSON
    Processes,
    /// Keeps the disks as they are now for `disk = "old"`, as `up` did when it ended
    Snapshot,
    /// Stops it all and leaves nothing behind
    Down,
    #[command(hide = true)]
    Supervise,
}

/// The options that shape a lab's hosts and network.
#[derive(Args, Clone)]
pub struct HostOptions {
    /// How many hosts a site's nodes are spread over
    #[arg(long, value_name = "N", default_value_t = Options::HOSTS)]
    #[arg(value_parser = value_parser!(u32).range(1..))]
    hosts: u32,
    /// The largest packet, in bytes
    #[arg(long, value_name = "N", default_value_t = Options::MTU)]
    #[arg(value_parser = value_parser!(u16).range(576..=65_000))]
    mtu: u16,
    /// The only congestion control that TCP may use, as on hosts that do not allow BBR
    #[arg(long, value_name = "NAME", value_parser = ["cubic", "reno"])]
    tcp: Option<String>,
    /// Drops UDP between sites, as some firewalls do
    #[arg(long)]
    block_udp: bool,
    /// How many gateways a site has. They share the total rate that the topology states [default: 2]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=GatewaySpec::MOST.into()))]
    gateways: Option<u32>,
    /// Each gateway host's interface, each way [default: 10000]
    #[arg(long, value_name = "M", value_parser = above_zero)]
    gateway_mbit: Option<f64>,
    /// Every gateway's memory bound [default: 1024]
    #[arg(long, value_name = "N")]
    memory_mib: Option<u64>,
    /// Every site's cache quota [default: a tenth of the disk's room for each gateway]
    #[arg(long, value_name = "N")]
    cache_mib: Option<u64>,
    /// How many store hosts each replica has [default: as many as its site has gateways, or as the topology states with their rate]
    #[arg(long, value_name = "N")]
    stores: Option<u32>,
    /// Put the caches on the nodes' hosts instead of the gateways
    #[arg(long)]
    cache_on_nodes: bool,
    /// Let events make a host's disk or mount slow or hung, by preloading a library into its daemons
    #[arg(long)]
    sick_disks: bool,
    /// A folder that programs may read at every site, as they may its modules; repeatable
    #[arg(long, value_name = "DIR")]
    readable: Vec<PathBuf>,
    /// As --readable, for a folder that each site has by itself, and that so never crosses a link
    #[arg(long, value_name = "DIR")]
    per_site: Vec<PathBuf>,
}

impl HostOptions {
    pub fn options(&self, mut topology: Topology) -> Result<Options> {
        let stated_stores = topology.gateways.mbit.map(|_| topology.gateways.count);
        topology.gateways = topology.gateways.with(self.gateways, self.gateway_mbit);
        Ok(Options {
            hosts: self.hosts,
            mtu: self.mtu,
            tcp: self.tcp.clone(),
            block_udp: self.block_udp,
            memory_mib: self.memory_mib,
            cache_mib: topology
                .sites
                .iter()
                .filter_map(|it| Some((it.name, self.cache_mib?)))
                .collect(),
            stores: self.stores.or(stated_stores),
            cache_on_nodes: self.cache_on_nodes,
            sick_disks: self.sick_disks,
            readable: self
                .readable
                .iter()
                .chain(&self.per_site)
                .map(std::path::absolute)
                .collect::<Result<_, _>>()?,
            per_site: self.per_site.iter().map(std::path::absolute).collect::<Result<_, _>>()?,
            ..Options::new(crate::product()?, topology)
        })
    }
}

/// The arguments of `gridspan lab mpirun`.
#[derive(Args)]
pub struct StockMpirun {
    /// How many ranks [default: one on every node]
    #[arg(short = 'n')]
    ranks: Option<usize>,
    #[arg(long, value_parser = ["site", "round-robin"], default_value = "site")]
    map_by: String,
    /// One of Open MPI's own parameters
    #[arg(long, num_args = 2, value_names = ["NAME", "VALUE"])]
    mca: Vec<OsString>,
    #[arg(required = true, trailing_var_arg = true)]
    command: Vec<OsString>,
}

impl StockMpirun {
    fn command(&self, lab: &Lab) -> Result<process::Command> {
        let order = if self.map_by == "site" { RankOrder::Site } else { RankOrder::RoundRobin };
        let nodes = lab.options().ranks(order);
        let ranks = nodes.get(..self.ranks.unwrap_or(nodes.len()));
        let ranks =
            or_exit_2(ranks.with_context(|| format!("-n: the lab has {} nodes", nodes.len())));
        let mca = self.mca.chunks(2).flat_map(|pair| [&["--mca".into()], pair].concat());
        let mut command = lab.stock_mpirun(ranks, &Vec::from_iter(mca), &self.command[0])?;
        command.args(&self.command[1..]);
        Ok(command)
    }
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        let folder = Folder::from_environment()?;
        let lab = || Lab::attach(folder.clone());
        match self {
            Self::Up { topology, thin, scale, hosts, open, bare } => {
                let topology = or_exit_2(read_topology(&topology)).thin(thin).scale(scale);
                up(folder, Options { open, bare, ..hosts.options(topology)? })?;
            }
            Self::Serve { topology, thin, hosts, export } => {
                let topology = or_exit_2(read_topology(&topology)).thin(thin);
                serve(folder, Options { exports: export, ..hosts.options(topology)? })?;
            }
            Self::Dir { site, host: name } => {
                let host = or_exit_2(lab()?.options().host(site, name));
                let dir =
                    if name.is_some() { folder.host_export(&host) } else { folder.export(site) };
                println!("{}", dir.display());
            }
            Self::Exec { site, host, user, network_only, command } => {
                let lab = lab()?;
                let host = or_exit_2(lab.options().host(site, host));
                let entry = if network_only { EntryMode::NetworkOnly } else { EntryMode::Whole };
                return Ok(enter(&lab, host, user, entry, &command)?.into());
            }
            Self::Mpirun(mpirun) => Err(mpirun.command(&lab()?)?.stdin(Stdio::inherit()).exec())?,
            Self::Shell { address, words } => return shell(&lab()?, address, &words),
            Self::Event { event } => {
                let lab = lab()?;
                let event = or_exit_2(Event::parse(&event, &lab.options().topology));
                lab.apply(&event)?.iter().for_each(|victim| println!("{victim}"));
            }
            Self::Bytes => println!("{}", serde_json::to_string(&lab()?.bytes()?)?),
            Self::Hosts => {
                println!(
                    "{}",
                    serde_json::to_string(&Vec::from_iter(lab()?.options().all_hosts()))?
                );
            }
            Self::Processes => println!("{}", serde_json::to_string(&lab()?.processes()?)?),
            Self::Snapshot => lab()?.snapshot()?,
            Self::Down => folder.take_down()?,
            Self::Supervise => gridspan_lab::supervise(folder)?,
        }
        Ok(ExitCode::SUCCESS)
    }
}

fn shell(lab: &Lab, address: Ipv4Addr, words: &[String]) -> Result<ExitCode> {
    let host = lab.options().all_hosts().find(|host| host.address == address);
    let host = host.with_context(|| format!("no host has the address {address}"))?;
    let command = ["sh".into(), "-c".into(), words.join(" ").into()];
    Ok(enter(lab, host, USER.parse()?, EntryMode::Whole, &command)?.into())
}

fn serve(folder: Folder, options: Options) -> Result<()> {
    let lab = Lab::up(folder, options)?;
    println!("{}", serde_json::to_string(&gridspan_lab::relay(&lab, USER.parse()?)?)?);
    io::copy(&mut io::stdin(), &mut io::sink())?;
    Ok(())
}

fn up(folder: Folder, options: Options) -> Result<()> {
    let start = Instant::now();
    let lab = Lab::up(folder, options)?;
    let sites = &lab.options().topology.sites;
    let nodes: u32 = sites.iter().map(|site| site.nodes).sum();
    let nodes = if lab.options().bare { 0 } else { nodes };
    eprintln!(
        "{} sites and {nodes} nodes are up after {:.1} s; their logs are in {}",
        sites.len(),
        start.elapsed().as_secs_f64(),
        lab.folder().logs().display()
    );
    lab.detach()
}
