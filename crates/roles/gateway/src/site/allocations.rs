//! The site's leader asks its batch system for nodes while there is work for more.
//!
//! The batch system's own list says how many allocations there are, so the cap holds across restarts
//! and changes of leader. Nodes leave by themselves once they are idle.

use std::{collections::BTreeMap, env, process::Stdio, time::Duration};

use anyhow::{Context as _, Result, bail, ensure};
use gridspan_identity::{Amendment, INVITATION_PREFIX, Invitee};
use gridspan_model::{Name, policy::Allocation};
use gridspan_protocol::{
    request::{Operation, Request, Response},
    site::{AllocationState, Backlog},
};
use gridspan_site::gateway::NodeCount;
use tokio::{
    process::Command,
    time::{Instant, sleep, timeout},
};

use super::demand;
use crate::{Context, relay};

/// The batch script that starts a node on each host of a Slurm allocation.
pub const NODES_SCRIPT: &str =
    include_str!("../../../../../packaging/services/gridspan-nodes.sbatch");

const INTERVAL: Duration = Duration::from_secs(2);

/// A batch system serves a whole centre, so it is asked no more often than this.
const LISTING_INTERVAL: Duration = Duration::from_secs(10);

/// The pause doubles with each failure in a row, from the interval above up to this.
const LONGEST_PAUSE: Duration = Duration::from_secs(900);

const COMMAND_PATIENCE: Duration = Duration::from_secs(60);

/// An allocation may wait in its queue for days.
const INVITATION_LIFE: Duration = Duration::from_secs(7 * 86_400);

/// Keeps what a command has printed within a line or two of `doctor`'s.
const MOST_ERROR_BYTES: usize = 500;

/// The leader's dealings with the batch system over one `[[allocation]]`.
struct Requester {
    allocation: Allocation,
    state: AllocationState,
    next_turn: Instant,
    /// Nodes were wanted at the last look too. Work that finds a slot at once asks for none.
    was_wanted: bool,
    /// Allocations have been asked for, and no node has been seen since.
    awaits_nodes: bool,
}

pub async fn follow_demand(context: &Context) {
    let mut requesters = BTreeMap::<Name, Requester>::new();
    let mut first_turn = None;
    loop {
        sleep(INTERVAL).await;
        let allocations = context.governor.allocations.lock().unwrap().clone();
        // An entry that has been edited starts afresh, so that a mended command is tried at once.
        requesters.retain(|_, requester| allocations.contains(&requester.allocation));
        if !allocations.is_empty() {
            review(context, allocations, &mut requesters, &mut first_turn).await;
        }
        let states = requesters.iter().map(|(&name, requester)| (name, requester.state.clone()));
        context.governor.standing.lock().unwrap().allocations = states.collect();
    }
}

async fn review(
    context: &Context,
    allocations: Vec<Allocation>,
    requesters: &mut BTreeMap<Name, Requester>,
    first_turn: &mut Option<Instant>,
) {
    let occupancy = super::occupancy(context).await;
    let Some(nodes) = occupancy.nodes else {
        *first_turn = None;
        return requesters.clear();
    };
    let holders = Vec::from_iter(occupancy.tenants.iter().map(|job| (job.user, job.holds)));
    let backlog = backlog(context).await;
    let handover = handover(context, occupancy.is_first_leader).await;
    let first_turn = *first_turn.get_or_insert_with(|| Instant::now() + handover);
    for allocation in allocations {
        let present = nodes.get(&allocation.name()).copied().unwrap_or_default();
        let kind = allocation.resources(context.governor.platform.clone());
        let terms = context.governor.terms();
        let wanted = demand::nodes_wanted(&backlog, (&kind, present), &terms, holders.clone());
        let requester = requesters.entry(allocation.name()).or_insert_with(|| Requester {
            allocation,
            state: AllocationState::default(),
            next_turn: first_turn,
            was_wanted: false,
            awaits_nodes: false,
        });
        requester.review(context, present, wanted).await;
    }
}

/// For how long an earlier leader's `submit` may still run. `list` does not show what that asks for.
async fn handover(context: &Context, is_first_leader: bool) -> Duration {
    if !is_first_leader && !super::all_partners(context).is_empty() {
        return COMMAND_PATIENCE;
    }
    let written = tokio::fs::metadata(&context.nodes_script).await;
    let Ok(last_submit) = written.and_then(|about| about.modified()) else { return Duration::ZERO };
    COMMAND_PATIENCE.saturating_sub(last_submit.elapsed().unwrap_or_default())
}

/// Without a scheduler, or at a drained site, new nodes would get no work.
async fn backlog(context: &Context) -> Vec<Backlog> {
    let me = context.fabric.peer();
    let membership = context.fabric.credentials().membership();
    if membership.is_some_and(|known| known.draining.contains(&me.site)) {
        return Vec::new();
    }
    match relay::ask(context, me, Request::Operate(Operation::Backlog)).await {
        Response::Backlog(backlog) => backlog,
        _ => Vec::new(),
    }
}

impl Requester {
    async fn review(&mut self, context: &Context, present: NodeCount, wanted: u32) {
        self.state.nodes = present.all;
        self.awaits_nodes &= present.all == 0;
        let has_lasted = std::mem::replace(&mut self.was_wanted, wanted > 0);
        let wanted = if has_lasted { wanted } else { 0 };
        if Instant::now() < self.next_turn || wanted == 0 && self.state.listed == 0 {
            return;
        }
        let mut pause = LISTING_INTERVAL;
        match self.ask(context, present, wanted).await {
            // Until a node has come, a submission that was accepted proves nothing.
            Ok(()) if self.awaits_nodes => {}
            Ok(()) => (self.state.failures, self.state.last_failure) = (0, None),
            Err(error) => {
                pause = LONGEST_PAUSE.min(pause * (1 << self.state.failures.min(16)));
                let name = self.allocation.name();
                tracing::warn!(%name, ?pause, "cannot get an allocation: {error:#}");
                self.state.failures += 1;
                self.state.last_failure = Some((format!("{error:#}"), pause));
            }
        }
        self.next_turn = Instant::now() + pause;
    }

    async fn ask(&mut self, context: &Context, present: NodeCount, wanted: u32) -> Result<()> {
        self.count().await?;
        if self.state.listed == 0 && std::mem::take(&mut self.awaits_nodes) {
            bail!("its allocations ended before any node had joined: see their output");
        }
        while demand::needs_another(&self.allocation, self.state.listed, present, wanted) {
            if super::occupancy(context).await.nodes.is_none() {
                break;
            }
            let before = self.state.listed;
            self.submit(context).await?;
            self.count().await?;
            // Otherwise nothing would hold the allocations to their cap.
            ensure!(
                self.state.listed > before,
                "`list` does not show what `submit` has just asked for, or that ended at once"
            );
            self.awaits_nodes = present.all == 0;
            if self.state.failures > 0 {
                break;
            }
        }
        Ok(())
    }

    async fn count(&mut self) -> Result<()> {
        let listing = run(&self.allocation.list, &[]).await.context("`list` failed")?;
        self.state.listed = listing.lines().filter(|line| !line.trim().is_empty()).count() as u32;
        Ok(())
    }

    async fn submit(&self, context: &Context) -> Result<()> {
        let site = context.fabric.peer().site;
        let order = Amendment::Invite { site, invitee: Invitee::Nodes, valid_for: INVITATION_LIFE };
        let invited = gridspan_identity::request_amendment(&context.home, order, INTERVAL);
        let invitation = invited.await?.context("the gateway has made no invitation")?;
        let script = &context.nodes_script;
        tokio::fs::write(script, NODES_SCRIPT).await.context("cannot write the batch script")?;
        let tags = self.allocation.resources(<_>::default()).tags;
        let tags = String::from_iter(tags.iter().map(|tag| format!(" --tag={tag}")));
        let options = format!("--idle-limit={}s{tags}", self.allocation.idle_limit_s);
        let variables = [
            ("GRIDSPAN_INVITATION", invitation.to_string()),
            ("GRIDSPAN_NODE_OPTIONS", options),
            ("GRIDSPAN_NODES_SCRIPT", script.display().to_string()),
        ];
        let said = run(&self.allocation.submit, &variables).await.context("`submit` failed")?;
        tracing::info!(name = %self.allocation.name(), said = said.trim(), "asked for an allocation");
        Ok(())
    }
}

/// Runs a line of shell with this program on its `PATH`, and returns what it has printed.
async fn run(line: &str, variables: &[(&str, String)]) -> Result<String> {
    let own_folder = env::current_exe()?.with_file_name("");
    let inherited = env::var_os("PATH").unwrap_or_default();
    let path = env::join_paths([own_folder].into_iter().chain(env::split_paths(&inherited)))?;
    // This ends all of the line's processes in time, even if the gateway has died.
    let mut shell = Command::new("timeout");
    shell.args(["-s", "KILL", &COMMAND_PATIENCE.as_secs().to_string()]);
    shell.args(["/bin/sh", "-c", line]).env("PATH", path).env_remove("GRIDSPAN_HOME");
    shell.envs(variables.iter().cloned()).stdin(Stdio::null());
    let output = timeout(COMMAND_PATIENCE, shell.output()).await;
    let output = output.with_context(|| format!("it took over {COMMAND_PATIENCE:?}"))??;
    let errors = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{} ({})", excerpt(&errors), output.status);
    Ok(String::from_utf8_lossy(&output.stdout).into())
}

/// The last words, as one line. Every member can read it in `doctor`, so it must hold no invitation.
fn excerpt(errors: &str) -> String {
    let words = errors.split_whitespace().filter(|word| !word.contains(INVITATION_PREFIX));
    let line = Vec::from_iter(words).join(" ");
    line[line.ceil_char_boundary(line.len().saturating_sub(MOST_ERROR_BYTES))..].into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_script_that_traces_itself_gives_away_no_invitation() {
        let traced =
            format!("+ qsub -v KEY='{INVITATION_PREFIX}{}'\nno such queue\n", "x".repeat(900));
        assert_eq!(excerpt(&traced), "+ qsub -v no such queue");
        assert!(excerpt(&"\u{20ac}".repeat(900)).len() <= MOST_ERROR_BYTES);
    }
}
