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
  gridspan queue list --ended
  gridspan queue remove alice night-7
  gridspan queue allow alice --weight 2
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
        /// The jobs that have ended instead, with what the replicas keep of each
        #[arg(long)]
        ended: bool,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Cancel jobs of this site's users; the authority's operator may cancel anybody's
    Cancel {
        #[command(flatten)]
        at: HomeOption,
        user: UserName,
        #[arg(required_unless_present = "all")]
        id: Option<String>,
        /// All of the user's open jobs
        #[arg(long, conflicts_with = "id")]
        all: bool,
    },
    /// Remove jobs that have ended, with their results, to free the replicas. As for `cancel`
    Remove {
        #[command(flatten)]
        at: HomeOption,
        user: UserName,
        #[arg(required_unless_present = "all")]
        id: Option<String>,
        /// All of the user's jobs that have ended
        #[arg(long, conflicts_with = "id")]
        all: bool,
    },
    /// Set a user's weight or cap their priority, from the authority's home. It acts on open jobs too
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
        /// Go back to the default
        #[arg(long, conflicts_with_all = ["weight", "max_priority"])]
        #[arg(required_unless_present_any = ["weight", "max_priority"])]
        reset: bool,
    },
}

impl Queue {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::List { at, user, ended: true, json } => {
                let home = at.load_gateway()?;
                let user = user.map(|name| resolve(&home, name));
                let ended = operate(&home, Operation::ListEnded(user)).await?;
                terminal::print(&if json { ended_as_json(&ended) } else { ended_as_text(&ended) });
            }
            Self::List { at, user, ended: false, json } => {
                let home = at.load_gateway()?;
                let queue =
                    operate(&home, Operation::List(user.map(|name| resolve(&home, name)))).await?;
                terminal::print(&if json { as_json(&queue) } else { as_text(&queue) });
            }
            Self::Cancel { at, user, id, .. } => {
                let home = at.load_gateway()?;
                cancel(&home, resolve(&home, user), id).await?;
            }
            Self::Remove { at, user, id, .. } => {
                let home = at.load_gateway()?;
                remove(&home, resolve(&home, user), id).await?;
            }
            Self::Allow { at, user, weight, max_priority, reset, .. } => {
                let home = at.load_gateway()?;
                let set = AllowanceChange::Set(Settings { weight, max_priority });
                let change = if reset { AllowanceChange::Reset } else { set };
                let user = user.map(|name| resolve(&home, name));
                terminal::print(&allowance_table(&allow(&home, user, change).await?));
            }
        }
        Ok(())
    }
}

/// A name without a site means the only user who has it, or else one of the operator's own site.
pub fn resolve(home: &Home, user: UserName) -> User {
    let known = home.credentials.membership();
    let peers = known.iter().flat_map(|known| &known.members).map(|member| member.peer);
    let namesakes = peers.filter(|peer| peer.role == Role::User && peer.name == user.name);
    let mut sites = Vec::from_iter(namesakes.map(|peer| peer.site));
    sites.dedup();
    user.written_at(if let [only] = sites[..] { only } else { home.credentials.peer().site })
}

async fn cancel(home: &Home, user: User, job: Option<String>) -> Result<()> {
    let before = operate(home, Operation::List(Some(user))).await?;
    let meant = count_meant(&before, &job);
    ensure!(meant > 0 || job.is_none(), "{user} has no such open job: see `gridspan queue list`");
    let left = operate(home, Operation::Cancel { user, job, before: before.next_job }).await?;
    println!("Cancelled {} of {user}'s jobs.", meant.saturating_sub(left.open_jobs));
    require_none_left(&left, "cancel")
}

async fn remove(home: &Home, user: User, job: Option<String>) -> Result<()> {
    let before = operate(home, Operation::ListEnded(Some(user))).await?;
    let meant = count_meant(&before, &job);
    let hint = "see `gridspan queue list --ended`";
    ensure!(meant > 0 || job.is_none(), "{user} has no such job that has ended: {hint}");
    let left = operate(home, Operation::Remove { user, job, before: before.next_job }).await?;
    println!("Removed {} of {user}'s jobs.", meant.saturating_sub(left.open_jobs));
    require_none_left(&left, "remove")
}

fn count_meant(listed: &request::Queue, job: &Option<String>) -> u64 {
    match job {
        Some(name) => listed.jobs.iter().filter(|it| it.name == *name).count() as u64,
        None => listed.open_jobs,
    }
}

fn require_none_left(left: &request::Queue, verb: &str) -> Result<()> {
    if let Some(other) = left.jobs.first() {
        let (count, site) = (left.open_jobs, other.owner.site);
        bail!("{count} left, which only the operator of {site} or of the authority may {verb}");
    }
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
            terminal::date(job.submitted_at),
        ]
    };
    let header = ["user", "site", "id", "priority", "chunks", "age", "submitted"];
    let jobs = terminal::table(header, queue.jobs.iter().map(row));
    format!("{jobs}{} open jobs\n{}", queue.open_jobs, allowance_table(&queue.allowances))
}

fn ended_as_text(ended: &request::Queue) -> String {
    let row = |job: &QueuedJob| {
        let (user, site) = (job.owner.name.to_string(), job.owner.site.to_string());
        let kept = if job.has_kept_work { job.computed } else { 0 };
        [
            user,
            site,
            job.name.clone(),
            job.saved_bytes.to_string(),
            kept.to_string(),
            terminal::date(job.submitted_at),
        ]
    };
    let header = ["user", "site", "id", "saved bytes", "kept chunks", "submitted"];
    format!(
        "{}{} jobs have ended\n",
        terminal::table(header, ended.jobs.iter().map(row)),
        ended.open_jobs
    )
}

fn ended_as_json(ended: &request::Queue) -> String {
    let job = |job: &QueuedJob| {
        json!({
            "user": job.owner.name,
            "site": job.owner.site,
            "id": job.name,
            "submitted_at_s": job.submitted_at.as_secs_f64(),
            "saved_bytes": job.saved_bytes,
            "kept_chunks": if job.has_kept_work { job.computed } else { 0 },
        })
    };
    let jobs = Vec::from_iter(ended.jobs.iter().map(job));
    format!("{}\n", json!({ "jobs": jobs, "ended_jobs": ended.open_jobs }))
}

fn allowance_table(allowances: &Allowances) -> String {
    let row = |user: Option<User>| {
        let Allowance { weight, max_priority } = allowances.of(user);
        let cap = if max_priority == i8::MAX { "any".into() } else { max_priority.to_string() };
        [user.map_or("(default)".into(), |user| user.to_string()), weight.to_string(), cap]
    };
    let users = [None].into_iter().chain(allowances.users().map(Some));
    terminal::table(["user", "weight", "highest priority"], users.map(row))
}

fn as_json(queue: &request::Queue) -> String {
    let request::Queue { jobs, open_jobs, allowances, .. } = queue;
    let job = |job: &QueuedJob| {
        json!({
            "user": job.owner.name,
            "site": job.owner.site,
            "id": job.name,
            "priority": job.priority,
            "submitted_at_s": job.submitted_at.as_secs_f64(),
            "chunks": job.chunks,
            "computed": job.computed,
        })
    };
    let user = |user: User| (user.to_string(), json!(allowances.of(Some(user))));
    let report = json!({
        "jobs": jobs.iter().map(job).collect::<Vec<_>>(),
        "open_jobs": open_jobs,
        "default": allowances.of(None),
        "users": allowances.users().map(user).collect::<serde_json::Map<_, _>>(),
    });
    format!("{report}\n")
}

/// The order names the state that it changes, so a copy that arrives late cannot undo a later one.
async fn allow(home: &Home, user: Option<User>, change: AllowanceChange) -> Result<Allowances> {
    let mut after = operate(home, Operation::List(user)).await?.allowance_changes;
    loop {
        let queue = operate(home, Operation::Allow { user, change, after }).await?;
        let mut wanted = queue.allowances.clone();
        wanted.change(user, change);
        if wanted == queue.allowances {
            return Ok(wanted);
        }
        after = queue.allowance_changes;
    }
}
