//! `site`: what runs on this site's nodes, and the policy that it runs under. It needs no other site.

use std::{collections::BTreeSet, fs, io, path::PathBuf, time::Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use gridspan_model::{
    Peer, UserName,
    policy::{Permit, Policy},
};
use gridspan_protocol::{
    call::Call,
    site::{SiteRequest, Standing, Tenant},
};
use gridspan_transport::{Home, heartbeat, wire};
use serde::{Serialize, de::DeserializeOwned};
use tokio::time::{sleep, timeout};

use super::{HomeOption, POLL_INTERVAL, TIMEOUT, queue::resolve};
use crate::{rows::Format, terminal};

pub const EXAMPLES: &str = "\
These are given in a gateway's home, where the site's policy is the file policy.toml.

Examples:
  gridspan site jobs
  gridspan site evict ada@perth night-7
  gridspan site check draft.toml
  gridspan site policy";

/// The subcommands of `gridspan site`.
#[derive(clap::Subcommand)]
pub enum Site {
    /// List the jobs that are running on this site's nodes
    Jobs {
        #[command(flatten)]
        at: HomeOption,
        #[command(flatten)]
        format: Format,
    },
    /// End a job's work at this site, for good. It goes on at the others
    Evict {
        #[command(flatten)]
        at: HomeOption,
        user: UserName,
        #[arg(required_unless_present = "all")]
        id: Option<String>,
        /// All the user's jobs that have started
        #[arg(long, conflicts_with = "id")]
        all: bool,
    },
    /// Have the site's gateways read policy.toml now, and show who may run at this hour
    Policy(HomeOption),
    /// Look for mistakes in a draft of policy.toml, and show its rules
    Check {
        #[command(flatten)]
        at: HomeOption,
        file: PathBuf,
    },
    /// Print the Slurm script that starts a node on each host of an allocation
    Script,
}

#[derive(Serialize)]
struct Line {
    user: String,
    id: String,
    kind: &'static str,
    cores: u32,
    gpus: f64,
    command: String,
}

const FIELDS: [&str; 6] = ["user", "id", "kind", "cores", "gpus", "command"];

impl Site {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Jobs { at, format } => {
                let tenants = tenants(&at.load_gateway()?).await?;
                let running =
                    tenants.into_iter().filter(|job| job.holds.cores + job.leased_cores > 0);
                format.print(&FIELDS, &Vec::from_iter(running.map(line)), table);
            }
            Self::Evict { at, user, id, .. } => evict(&at.load_gateway()?, user, id).await?,
            Self::Policy(at) => show_policy(&at.load_gateway()?).await?,
            Self::Check { at, file } => {
                let config = at.load()?.config;
                let text = fs::read_to_string(&file).with_context(|| file.display().to_string())?;
                let policy = Policy::parse(&text, |site| config.site(site).is_some())
                    .map_err(|why| anyhow!("{}: {why}", file.display()))?;
                terminal::print(&policy.describe(at.load()?.credentials.peer().site));
            }
            Self::Script => terminal::print(gridspan_gateway::NODES_SCRIPT),
        }
        Ok(())
    }
}

fn line(Tenant { user, name, command, is_mpi, holds, leased_cores, .. }: Tenant) -> Line {
    let (kind, cores) = match leased_cores {
        0 => (if is_mpi { "ranks" } else { "chunks" }, holds.cores),
        kept => ("lease", kept),
    };
    Line { user: user.to_string(), id: name, kind, cores, gpus: holds.gpus(), command }
}

fn table(lines: &[Line]) -> String {
    if lines.is_empty() {
        return "Nothing is running at this site.\n".into();
    }
    let row = |Line { user, id, kind, cores, gpus, command }: &Line| {
        // A visitor's command must not steer the operator's terminal.
        let command = command.replace(char::is_control, " ");
        [user.clone(), id.clone(), kind.to_string(), cores.to_string(), gpus.to_string(), command]
    };
    terminal::table(FIELDS, lines.iter().map(row))
}

/// The leader has the chunks. Ranks stay with the gateway that led when they started.
async fn tenants(home: &Home) -> Result<Vec<Tenant>> {
    let answers = ask_each::<(Vec<Tenant>, bool)>(home, SiteRequest::Tenants).await?;
    let has_leader = answers.iter().any(|(_, (_, leads))| *leads);
    ensure!(has_leader, "no gateway that answers leads this site yet: `gridspan doctor` says why");
    Ok(answers.into_iter().flat_map(|(_, (tenants, _))| tenants).collect())
}

async fn evict(home: &Home, user: UserName, id: Option<String>) -> Result<()> {
    let user = resolve(home, user);
    let mut meant = tenants(home).await?;
    meant.retain(|job| job.user == user && id.as_ref().is_none_or(|id| *id == job.name));
    let hint = "see `gridspan site jobs`";
    ensure!(id.is_none() || !meant.is_empty(), "{user} has no such job at this site: {hint}");
    let jobs = BTreeSet::from_iter(meant.iter().flat_map(|tenant| [tenant.job, tenant.began_as]));
    for (gateway, saved) in ask_each(home, SiteRequest::Evict(jobs.clone())).await? {
        if let Err::<(), String>(why) = saved {
            bail!("{gateway} obeys, but will forget it if it restarts: {why}");
        }
    }
    let began = Instant::now();
    while tenants(home).await?.iter().any(|job| jobs.contains(&job.job) && job.holds.cores > 0) {
        ensure!(began.elapsed() < TIMEOUT, "the order stands, but work is still running: {hint}");
        sleep(POLL_INTERVAL).await;
    }
    println!("Evicted {} of {user}'s jobs.", jobs.len());
    Ok(())
}

async fn show_policy(home: &Home) -> Result<()> {
    let standings = ask_each::<Standing>(home, SiteRequest::Refresh).await?;
    let latest = standings.iter().max_by_key(|(_, standing)| standing.terms.edition);
    let (_, latest) = latest.expect("one has answered");
    let row = |permit: &Permit| [permit.holders(), permit.amounts()];
    match &latest.terms.permits[..] {
        [] => println!("Nobody may run now."),
        all => terminal::print(&terminal::table(["may run now", "together"], all.iter().map(row))),
    }
    let allocations = standings.iter().flat_map(|(_, standing)| &standing.allocations);
    let rows = allocations.map(|(name, state)| {
        let failure = state.last_failure.as_ref().map(|(why, _)| why.clone()).unwrap_or_default();
        [name.to_string(), state.listed.to_string(), state.nodes.to_string(), failure]
    });
    terminal::print(&terminal::table(
        ["allocation", "queued or running", "nodes", "failure"],
        rows,
    ));
    for (gateway, Standing { terms, mistake, .. }) in &standings {
        match mistake {
            Some(why) if terms.are_outdated => bail!("{gateway}: {why}"),
            Some(why) => bail!("{gateway} keeps the earlier policy: {why}"),
            None => ensure!(
                !terms.lag_behind(latest.terms.edition),
                "{gateway} has not got this policy: see that it can reach the site's other gateways"
            ),
        }
    }
    Ok(())
}

/// Asks each of the site's gateways. One that does not answer catches up from the others.
async fn ask_each<T: DeserializeOwned>(
    home: &Home,
    request: SiteRequest,
) -> Result<Vec<(Peer, T)>> {
    let call = Call::Site(request);
    let site = home.config.site(home.credentials.peer().site);
    let mut answers = Vec::new();
    for (gateway, entry) in site.into_iter().flat_map(|site| site.gateway_peers()) {
        let asking = async {
            let dialling = gridspan_identity::dial_gateway(&home.credentials, &entry.inside);
            let (_, mut stream) = dialling.await?;
            wire::write(&mut stream, &call).await?;
            heartbeat::listen(&mut stream).await
        };
        match timeout(TIMEOUT, asking).await.map_err(io::Error::from).flatten() {
            Ok(answer) => answers.push((gateway, answer)),
            Err(error) => eprintln!("gridspan: {gateway} does not answer: {error}"),
        }
    }
    ensure!(!answers.is_empty(), "none of this site's gateways answers");
    Ok(answers)
}
