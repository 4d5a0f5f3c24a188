//! `gridspan lab …`

use std::{
    env,
    ffi::OsString,
    fs,
    path::{Path, PathBuf},
    process::ExitCode,
    time::Instant,
};

use anyhow::{Context, Result};
use clap::{Args, Subcommand, value_parser};
use gridspan_lab::{Folder, Lab, Options};
use gridspan_model::{
    Name, Site,
    workload::{Event, Topology},
};

#[derive(Subcommand)]
pub enum Command {
    /// Starts every process, and returns once a job can be submitted
    Up {
        topology: PathBuf,
        #[command(flatten)]
        size: Size,
        /// Let all hosts use the shaped links, for measuring other systems
        #[arg(long)]
        open: bool,
        /// Only the hosts and the links, with no daemons
        #[arg(long)]
        bare: bool,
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
        #[arg(long, default_value = "user")]
        user: Name,
        #[arg(required = true, trailing_var_arg = true)]
        command: Vec<OsString>,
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

#[derive(Args, Clone, Copy)]
pub struct Size {
    /// Divide each site's nodes by this, and make each node as much faster
    #[arg(long, value_name = "M", default_value_t = 1, value_parser = value_parser!(u32).range(1..))]
    pub thin: u32,
    /// How many hosts a site's nodes are spread over
    #[arg(long, value_name = "N", default_value_t = Options::HOSTS)]
    #[arg(value_parser = value_parser!(u32).range(1..))]
    pub hosts: u32,
    /// The largest packet, in bytes
    #[arg(long, value_name = "N", default_value_t = Options::MTU)]
    #[arg(value_parser = value_parser!(u16).range(576..=65_000))]
    pub mtu: u16,
}

impl Size {
    /// `topology` has been thinned already.
    pub fn options(self, topology: Topology) -> Result<Options> {
        Ok(Options {
            hosts: self.hosts,
            mtu: self.mtu,
            ..Options::new(env::current_exe()?, topology)
        })
    }
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        let folder = Folder::from_environment()?;
        let lab = || Lab::attach(folder.clone());
        match self {
            Self::Up { topology, size, open, bare } => {
                let topology = or_exit_2(read_topology(&topology)).thin(size.thin);
                up(folder, Options { open, bare, ..size.options(topology)? })?;
            }
            Self::Dir { site, host: name } => {
                let host = or_exit_2(lab()?.options().host(site, name));
                let dir =
                    if name.is_some() { folder.host_export(&host) } else { folder.export(site) };
                println!("{}", dir.display());
            }
            Self::Exec { site, host, user, command } => {
                let lab = lab()?;
                let host = or_exit_2(lab.options().host(site, host));
                return Ok(gridspan_lab::enter(&lab, host, user, &command)?.into());
            }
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

fn read_topology(path: &Path) -> Result<Topology> {
    let file = path.display().to_string();
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {file}"))?;
    Ok(Topology::parse(&file, &text)?)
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

/// For mistakes in arguments and input files, which are found before anything has been started.
pub fn or_exit_2<T>(input: Result<T, impl Into<anyhow::Error>>) -> T {
    input.unwrap_or_else(|error| {
        eprintln!("gridspan: {:#}", error.into());
        std::process::exit(2)
    })
}
