//! The commands with which operators see that a consortium is whole again after restarts.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use gridspan_catalog::copies::tally::Tally;
use gridspan_model::{Peer, Role};
use gridspan_protocol::{health::Health, request::ClusterStatus};
use gridspan_transport::Home;
use tokio::time::{Instant, sleep};

use super::{
    HomeOption, POLL_INTERVAL,
    copies::{self, Look, Question},
};
use crate::terminal;

pub const EXAMPLES: &str = "\
Examples:
  gridspan upgrade status
  systemctl restart gridspan-replica && gridspan upgrade wait";

/// The subcommands of `gridspan upgrade`.
#[derive(clap::Subcommand)]
pub enum Upgrade {
    /// Show which release each site's hosts run
    Status(HomeOption),
    /// Wait until every replica votes and has all saved data. Run it after restarting one, and before stopping the next
    Wait {
        #[command(flatten)]
        at: HomeOption,
        /// Fail after this long
        #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration, default_value = "10m")]
        timeout: Duration,
    },
}

/// What the scheduler and the members say of themselves.
struct Fleet {
    cluster: ClusterStatus,
    members: Vec<Health>,
    tally: Tally,
    /// The gateways, replicas and store hosts that did not answer.
    absent: BTreeSet<Peer>,
}

impl Upgrade {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Status(at) => terminal::print(
                &Fleet::look(&at.load()?, &mut Question::default()).await?.describe(),
            ),
            Self::Wait { at, timeout } => {
                let home = at.load()?;
                let mut question = Question::default();
                let count_voters = async || loop {
                    let count = Fleet::look(&home, &mut question).await?.voters()?;
                    if question.accept() {
                        let short = super::stages::short(&home).await?;
                        for stage in &short {
                            ensure!(!stage.holds_up(home.credentials.peer().site), "{stage}");
                        }
                        for stage in &short {
                            eprintln!("warning: {stage}");
                        }
                        return Ok(count);
                    }
                };
                let count = keep_trying(timeout, count_voters).await?;
                println!("All {count} replicas vote, and have their copies of the saved data.");
            }
        }
        Ok(())
    }
}

/// Gateways and the scheduler come and go during an upgrade. The error is the last attempt's.
async fn keep_trying<T>(limit: Duration, mut attempt: impl AsyncFnMut() -> Result<T>) -> Result<T> {
    let started = Instant::now();
    loop {
        match attempt().await {
            Err(_) if started.elapsed() < limit => sleep(POLL_INTERVAL).await,
            outcome => return outcome,
        }
    }
}

impl Fleet {
    async fn look(home: &Home, question: &mut Question) -> Result<Self> {
        let Look { replicas_before, members, cluster, tally } = question.look(home).await??;
        let gateways = home.config.gateways().map(|(peer, _)| peer);
        let replicas = replicas_before.iter().chain(&cluster.replicas).map(|it| it.peer);
        let stores = home.credentials.membership().map(|known| known.store_hosts());
        let stores =
            stores.into_iter().flatten().filter(|&host| !copies::is_left_over(host, &cluster));
        let expected = gateways.chain(replicas).chain(stores);
        let absent = expected.filter(|&peer| members.iter().all(|it| it.peer != peer)).collect();
        Ok(Self { cluster, members, tally, absent })
    }

    /// How many replicas there are, if all of them have recovered.
    fn voters(&self) -> Result<usize> {
        for replica in &self.tally.replicas {
            let peer = replica.status.peer;
            match self.members.iter().find(|it| it.peer == peer) {
                None => bail!("{peer} does not answer"),
                Some(Health { waiting: Some(why), .. }) => bail!("{peer} does not vote: {why}"),
                Some(_) => {
                    ensure!(replica.status.voting, "{peer} does not vote: it has not caught up")
                }
            }
            ensure!(
                self.tally.is_whole(replica),
                "{peer} has not recovered: it {}",
                copies::debt(replica)
            );
        }
        // One that has lost its disk is off the scheduler's list for a moment.
        if let Some((peer, why)) =
            self.members.iter().find_map(|it| Some((it.peer, it.waiting.as_ref()?)))
        {
            bail!("{peer} does not vote: {why}");
        }
        if let Some(peer) = self.absent.iter().find(|peer| peer.role == Role::Replica) {
            bail!("{peer} does not answer");
        }
        Ok(self.cluster.replicas.len())
    }

    fn describe(&self) -> String {
        let mut counts = BTreeMap::<_, u64>::new();
        for Health { peer, version, .. } in &self.members {
            *counts.entry((peer.site, peer.role, version.as_str())).or_default() += 1;
        }
        for peer in &self.absent {
            *counts.entry((peer.site, peer.role, "no answer")).or_default() += 1;
        }
        let rows = counts.into_iter().map(|((site, role, release), hosts)| {
            [site.to_string(), role.to_string(), release.into(), hosts.to_string()]
        });
        terminal::table(["site", "role", "release", "hosts"], rows)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replica_that_has_just_left_the_list_without_an_answer_is_waited_for() {
        let site: gridspan_model::Site = "east".parse().unwrap();
        let peer = Peer { site, role: Role::Replica, name: site.0 };
        let cluster = ClusterStatus {
            scheduler: peer,
            replicas: Vec::new(),
            sites: Vec::new(),
            node_counts: BTreeMap::new(),
            network: Default::default(),
            jobs: Vec::new(),
            open_jobs: 0,
            stalled: Vec::new(),
            lost_files: 0,
            last_entry: 0,
        };
        let tally = Tally::new(0, &cluster, &[]);
        assert!(
            Fleet { cluster, tally, members: Vec::new(), absent: [peer].into() }.voters().is_err()
        );
    }
}
