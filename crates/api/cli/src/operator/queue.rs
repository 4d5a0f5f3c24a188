//! `queue`: all users' jobs and allowances, for operators.

use std::time::SystemTime;

use anyhow::{Result, bail, ensure};
use gridspan_model::{Role, User, UserName};
use gridspan_protocol::{
    allowance::{Allowance, AllowanceChange, Allowances, Settings},
    call::Call,
    request::{self, Operation, QueuedJob, Response},
};
use gridspan_transport::Home;
use serde_json::json;
use tokio::time::{Instant, sleep};

use super::{HomeOption, POLL_INTERVAL, TIMEOUT, query};
use crate::terminal;

pub const EXAMPLES: &str = "\
Examples:
  gridspan queue list
  gridspan queue cancel alice night-7
  gridspan queue cancel alice@oslo --all
  gridspan queue evict alice@oslo night-7
  gridspan queue stored
  gridspan queue remove alice old-1 old-2
  gridspan queue allow alice --weight 2 --quota-gb 500
  gridspan queue allow --default --max-priority 0";

/// The subcommands of `gridspan queue`.
#[derive(clap::Subcommand)]
pub enum Queue {
    /// List the open jobs of all users, and their allowances
    List {
        #[command(flatten)]
        at: HomeOption,
        /// Only this user's jobs
        user: Option<UserName>,
        /// Only those that are running on this site's nodes
        #[arg(long)]
        here: bool,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Put any user's jobs off this site's nodes, for good. They carry on at other sites
    Evict(Jobs),
    /// List the results and partials that the replicas keep, and each user's total
    Stored {
        #[command(flatten)]
        at: HomeOption,
        user: Option<UserName>,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Remove jobs that have ended, with their results, of one of this site's users
    Remove {
        #[command(flatten)]
        at: HomeOption,
        user: UserName,
        #[arg(required_unless_present = "all")]
        ids: Vec<String>,
        /// All of the user's jobs that have ended
        #[arg(long, conflicts_with = "ids")]
        all: bool,
    },
    /// Cancel jobs of this site's users, or from the authority's home anybody's. Another site's job
    /// that is running here is only put off this site's nodes
    Cancel(Jobs),
    /// Set a user's weight, highest priority or quota, from the authority's home. It acts on open jobs too
    Allow {
        #[command(flatten)]
        at: HomeOption,
        #[arg(required_unless_present = "default")]
        user: Option<UserName>,
        /// For every user who has no setting of their own
        #[arg(long, conflicts_with = "user")]
        default: bool,
        /// A user of weight 2 gets twice the share of one of weight 1
        #[arg(long)]
        weight: Option<f64>,
        /// Jobs of a higher priority run at this one
        #[arg(long, allow_negative_numbers = true)]
        max_priority: Option<i8>,
        /// What the user may keep on the replicas [default: as much as is left free]
        #[arg(long, value_name = "GB")]
        quota_gb: Option<f64>,
        /// Go back to the default
        #[arg(long, conflicts_with_all = ["weight", "max_priority", "quota_gb"])]
        #[arg(required_unless_present_any = ["weight", "max_priority", "quota_gb"])]
        reset: bool,
    },
}

/// One of a user's open jobs, or all.
#[derive(clap::Args)]
pub struct Jobs {
    #[command(flatten)]
    at: HomeOption,
    user: UserName,
    #[arg(required_unless_present = "all")]
    id: Option<String>,
    /// All of the user's open jobs
    #[arg(long, conflicts_with = "id")]
    all: bool,
}

impl Queue {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::List { at, user, here, json } => {
                let home = at.load_gateway()?;
                let mut queue =
                    operate(&home, Operation::List(user.map(|name| resolve(&home, name)))).await?;
                queue.jobs.retain(|job| !here || job.running_here > 0);
                terminal::print(&if json { as_json(&queue) } else { as_text(&queue) });
            }
            Self::Stored { at, user, json } => {
                let home = at.load_gateway()?;
                let queue =
                    operate(&home, Operation::Stored(user.map(|name| resolve(&home, name))))
                        .await?;
                terminal::print(&if json { as_json(&queue) } else { stored_table(&queue) });
            }
            Self::Cancel(Jobs { at, user, id, .. }) => {
                let home = at.load_gateway()?;
                cancel(&home, resolve(&home, user), id).await?;
            }
            Self::Evict(Jobs { at, user, id, .. }) => {
                let home = at.load_gateway()?;
                evict(&home, resolve(&home, user), id).await?;
            }
            Self::Remove { at, user, ids, .. } => {
                let home = at.load_gateway()?;
                let user = resolve(&home, user);
                let before = operate(&home, Operation::Stored(Some(user))).await?.open_jobs;
                let left =
                    operate(&home, Operation::Remove { user, jobs: ids.clone() }).await?.open_jobs;
                let removed = before.saturating_sub(left);
                println!("Removed {removed} of {user}'s jobs.");
                ensure!(removed >= ids.len() as u64, "the others do not exist, or have not ended");
            }
            Self::Allow { at, user, weight, max_priority, quota_gb, reset, .. } => {
                let home = at.load_gateway()?;
                ensure!(quota_gb.is_none_or(|gb| gb >= 0.0), "a quota cannot be negative");
                let quota_bytes = quota_gb.map(|gb| (gb * 1e9) as u64);
                let set = AllowanceChange::Set(Settings { weight, max_priority, quota_bytes });
                let change = if reset { AllowanceChange::Reset } else { set };
                let user = user.map(|name| resolve(&home, name));
                let queue = operate(&home, Operation::Allow { user, change }).await?;
                terminal::print(&allowance_table(&queue.allowances));
            }
        }
        Ok(())
    }
}

/// A name without a site means the only user who has it, or else one of the operator's own site.
fn resolve(home: &Home, user: UserName) -> User {
    let known = home.credentials.membership();
    let peers = known.iter().flat_map(|known| &known.members).map(|member| member.peer);
    let namesakes = peers.filter(|peer| peer.role == Role::User && peer.name == user.name);
    let mut sites = Vec::from_iter(namesakes.map(|peer| peer.site));
    sites.dedup();
    user.written_at(if let [only] = sites[..] { only } else { home.credentials.peer().site })
}

async fn cancel(home: &Home, user: User, job: Option<String>) -> Result<()> {
    let before = operate(home, Operation::List(Some(user))).await?;
    let meant = match &job {
        Some(name) => before.jobs.iter().filter(|it| it.name == *name).count() as u64,
        None => before.open_jobs,
    };
    ensure!(meant > 0 || job.is_none(), "{user} has no such open job: see `gridspan queue list`");
    let left = operate(home, Operation::Cancel { user, job: job.clone() }).await?;
    if left.jobs.iter().any(|job| job.running_here > 0) {
        println!(
            "Only the operator of {} or of the authority may cancel the jobs of {user}.",
            user.site
        );
        return evict(home, user, job).await;
    }
    println!("Cancelled {} of {user}'s jobs.", meant.saturating_sub(left.open_jobs));
    if let Some(other) = left.jobs.first() {
        let (count, site) = (left.open_jobs, other.owner.site);
        bail!("{count} left, which only the operator of {site} or of the authority may cancel");
    }
    Ok(())
}

async fn evict(home: &Home, user: User, job: Option<String>) -> Result<()> {
    let count = operate(home, Operation::Evict { user, job }).await?.open_jobs;
    ensure!(count > 0, "{user} has no such open job: see `gridspan queue list`");
    let site = home.credentials.peer().site;
    println!("Put {count} of {user}'s jobs off the nodes of {site}. They carry on elsewhere.");
    Ok(())
}

/// Every operation is idempotent, so it is repeated until a scheduler answers.
async fn operate(home: &Home, operation: Operation) -> Result<request::Queue> {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        let why = match query(home, Call::Operate(operation.clone())).await {
            Ok(Response::Queue(queue)) => return Ok(*queue),
            Ok(Response::Rejected(why)) => bail!(why),
            Ok(Response::Unavailable { why, .. }) => why,
            Ok(_) => "the scheduler did not answer, and may or may not have done it".into(),
            Err(error) => format!("this home's gateway does not answer: {error:#}"),
        };
        ensure!(Instant::now() < deadline, why);
        sleep(POLL_INTERVAL).await;
    }
}

fn as_text(queue: &request::Queue) -> String {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let row = |job: &QueuedJob| {
        let age = terminal::time(now.saturating_sub(job.submitted_at).as_secs_f64());
        let (user, site) = (job.owner.name.to_string(), job.owner.site.to_string());
        let chunks = format!("{} of {}", job.computed, job.chunks);
        [
            user,
            site,
            job.name.clone(),
            job.priority.to_string(),
            chunks,
            age,
            job.running_here.to_string(),
            printable(job),
        ]
    };
    let header = ["user", "site", "id", "priority", "chunks", "age", "running here", "command"];
    let jobs = terminal::table(header, queue.jobs.iter().map(row));
    format!("{jobs}{} open jobs\n{}", queue.open_jobs, allowance_table(&queue.allowances))
}

/// A user wrote the command, and must not be able to steer the operator's terminal.
fn printable(job: &QueuedJob) -> String {
    job.command.as_deref().unwrap_or_default().replace(char::is_control, " ")
}

fn stored_table(queue: &request::Queue) -> String {
    let row = |job: &QueuedJob| {
        let kind = match job.is_stopped {
            true => format!("partials of {} chunks", job.computed),
            false => "result".into(),
        };
        let expiry = job
            .expires_in
            .map_or("never".into(), |left| format!("in {}", terminal::time(left.as_secs_f64())));
        [job.owner.user().to_string(), job.name.clone(), kind, size(job.stored_bytes), expiry]
    };
    let jobs =
        terminal::table(["user", "id", "kind", "size", "expires"], queue.jobs.iter().map(row));
    let totals = queue.stored_bytes.iter().map(|(user, &bytes)| [user.to_string(), size(bytes)]);
    format!("{jobs}\n{}", terminal::table(["user", "in all, with open jobs"], totals))
}

fn allowance_table(allowances: &Allowances) -> String {
    let row = |user: Option<User>| {
        let Allowance { weight, max_priority, quota_bytes } = allowances.of(user);
        let cap = if max_priority == i8::MAX { "any".into() } else { max_priority.to_string() };
        [
            user.map_or("(default)".into(), |user| user.to_string()),
            weight.to_string(),
            cap,
            quota_bytes.map_or("what is left".into(), size),
        ]
    };
    let users = [None].into_iter().chain(allowances.users().map(Some));
    terminal::table(["user", "weight", "highest priority", "quota"], users.map(row))
}

fn as_json(queue: &request::Queue) -> String {
    let request::Queue { jobs, open_jobs, allowances, stored_bytes } = queue;
    let job = |job: &QueuedJob| {
        json!({
            "user": job.owner.name,
            "site": job.owner.site,
            "id": job.name,
            "priority": job.priority,
            "submitted_at_s": job.submitted_at.as_secs_f64(),
            "chunks": job.chunks,
            "computed": job.computed,
            "command": job.command,
            "running_here": job.running_here,
            "stored_bytes": job.stored_bytes,
            "is_stopped": job.is_stopped,
            "expires_in_s": job.expires_in.map(|time| time.as_secs_f64()),
        })
    };
    let user = |user: User| (user.to_string(), json!(allowances.of(Some(user))));
    let report = json!({
        "jobs": jobs.iter().map(job).collect::<Vec<_>>(),
        "open_jobs": open_jobs,
        "stored_bytes": stored_bytes.iter().map(|(user, bytes)| (user.to_string(), json!(bytes))).collect::<serde_json::Map<_, _>>(),
        "default": allowances.of(None),
        "users": allowances.users().map(user).collect::<serde_json::Map<_, _>>(),
    });
    format!("{report}\n")
}

fn size(bytes: u64) -> String {
    indicatif::DecimalBytes(bytes).to_string()
}
