//! The commands of those who run a consortium's sites.

pub mod cache;
mod copies;
mod diagnosis;
mod doctor;
mod enrol;
mod host;
mod limits;
mod links;
mod members;
mod queue;
mod retire;
mod rollback;
mod site;
mod stages;
mod upgrade;
mod usage;

use std::{path::PathBuf, process::ExitCode, time::Duration};

use gridspan_model::Role;
use gridspan_protocol::{call::Call, health::Overview, request::ClusterStatus};
use gridspan_transport::{Home, wire};

/// Long enough for gateways that were started a moment ago to find each other.
const TIMEOUT: Duration = Duration::from_secs(30);

/// Where `init` leaves the root key, in a host's folder.
const ROOT_FOLDER: &str = "root";

/// How often a command that waits asks again.
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The commands for operators.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Found the consortium that a file describes, or extend it, and write each site's secret
    #[command(after_help = enrol::INIT_EXAMPLE)]
    Init(enrol::Init),
    /// Join this host to its site, and start its daemons
    #[command(after_help = host::UP_EXAMPLES)]
    Up(host::Up),
    /// Stop the daemons that `up` started on this host
    Down(host::HostFolder),
    /// Print an invitation for a user, a site's nodes, or one gateway or replica
    #[command(after_help = members::INVITE_EXAMPLES)]
    Invite(members::Invite),
    /// Make a key on this host, have it certified, and write a home
    #[command(after_help = "Example:\n  gridspan join --home ~/.gridspan gridspan1-...")]
    Join(enrol::Join),
    /// Get a new certificate, and the latest membership. Daemons and jobs do this by themselves
    Renew {
        #[command(flatten)]
        at: HomeOption,
        /// Any gateway's present address, if this home knows only addresses that have gone
        #[arg(long, value_name = "HOST:PORT")]
        through: Option<String>,
    },
    /// Revoke certificates at every site, and end their connections
    #[command(
        after_help = "Examples:\n  gridspan revoke oslo/user/alice\n  gridspan revoke oslo/node"
    )]
    Revoke(members::Revoke),
    /// Let a site finish what it has started, and give it no more
    Drain(members::Drain),
    /// Take a site, a gateway or a replica out of the consortium
    #[command(
        after_help = "Examples:\n  gridspan dismiss oslo/replica/r0\n  gridspan dismiss oslo"
    )]
    Dismiss(members::Dismiss),
    /// Stop waiting for the inputs of a host at this site that is gone for good
    #[command(after_help = "Example:\n  gridspan forget node17")]
    Forget(members::Forget),
    /// Go on from replicas that were restored to an earlier state, and give up what they have lost
    AcceptRollback(HomeOption),
    /// List and cancel all users' jobs, set users' weights and cap their priorities
    #[command(subcommand, after_help = queue::EXAMPLES)]
    Queue(queue::Queue),
    /// List and evict what runs on this site's nodes, and check the site's policy
    #[command(subcommand, after_help = site::EXAMPLES)]
    Site(site::Site),
    /// Show the core time, GPU time and bytes that each user has used at each site
    #[command(after_help = usage::EXAMPLES)]
    Usage(usage::Usage),
    /// Show what each site's cache holds, or clear it
    #[command(after_help = cache::EXAMPLES)]
    Cache(cache::Cache),
    /// Show each host's release, or wait until the replicas are ready after a restart
    #[command(subcommand, after_help = upgrade::EXAMPLES)]
    Upgrade(upgrade::Upgrade),
    /// Examine this host and the whole consortium, and name each trouble and its remedy
    Doctor(doctor::Doctor),
    /// Print each link's measured rate, use and round trip
    Links(links::Links),
}

/// The `--home` option of the operators' commands.
#[derive(clap::Args)]
pub struct HomeOption {
    /// The folder with gridspan.toml and this member's key and certificates
    #[arg(long, env = "GRIDSPAN_HOME", value_name = "DIR")]
    home: PathBuf,
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(async {
            match self {
                Self::Init(command) => command.run()?,
                Self::Up(command) => command.run().await?,
                Self::Down(at) => at.down().await?,
                Self::Invite(command) => command.run().await?,
                Self::Join(command) => command.run().await?,
                Self::Renew { at, through } => enrol::renew(&at.load()?, through).await?,
                Self::Revoke(command) => command.run().await?,
                Self::Drain(command) => command.run().await?,
                Self::Dismiss(command) => command.run().await?,
                Self::Forget(command) => command.run().await?,
                Self::AcceptRollback(at) => rollback::accept(&at.load_gateway()?).await?,
                Self::Queue(command) => command.run().await?,
                Self::Site(command) => command.run().await?,
                Self::Usage(command) => return command.run().await,
                Self::Upgrade(command) => command.run().await?,
                Self::Cache(command) => return command.run().await,
                Self::Doctor(command) => return command.run().await,
                Self::Links(command) => command.run().await?,
            }
            Ok(ExitCode::SUCCESS)
        })
    }
}

impl HomeOption {
    fn load(&self) -> anyhow::Result<Home> {
        Ok(Home::load(&self.home)?)
    }

    fn load_gateway(&self) -> anyhow::Result<Home> {
        let home = self.load()?;
        let role = home.credentials.peer().role;
        anyhow::ensure!(role == Role::Gateway, "this takes a gateway's home");
        Ok(home)
    }
}

/// Asks one of the site's gateways.
async fn query<T: serde::de::DeserializeOwned>(home: &Home, call: Call) -> anyhow::Result<T> {
    let mut stream = gridspan_identity::call_gateway(&home.credentials, &call).await?;
    Ok(tokio::time::timeout(TIMEOUT, wire::read(&mut stream)).await??)
}

/// What the scheduler says of the consortium. The inner error is why there is no scheduler.
async fn cluster(home: &Home) -> anyhow::Result<anyhow::Result<ClusterStatus>> {
    let Overview { cluster, .. } = query(home, Call::Overview).await?;
    Ok(cluster.map_err(|why| anyhow::anyhow!("there is no scheduler: {why}")))
}

/// `SITE/ROLE/NAME`, and for a gateway perhaps `=INSIDE[,OUTSIDE]`.
#[derive(Clone)]
struct MemberArgument {
    whom: gridspan_model::membership::MemberPattern,
    addresses: Option<(String, Option<String>)>,
}

impl std::str::FromStr for MemberArgument {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let Some((whom, addresses)) = text.split_once('=') else {
            return Ok(Self { whom: text.parse()?, addresses: None });
        };
        let addresses = Some(gridspan_identity::parse_addresses(addresses)?);
        Ok(Self { whom: whom.parse()?, addresses })
    }
}
