//! The commands with which operators see that a consortium is whole again after restarts.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use gridspan_model::{Peer, Role};
use gridspan_protocol::{call::Call, health::Health, request::ClusterStatus};
use gridspan_transport::Home;
use tokio::time::{Instant, sleep};

use super::{HomeOption, POLL_INTERVAL, cluster, query};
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
    /// Wait until every replica has recovered. Run it after restarting one, and before stopping the next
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
    /// The gateways and replicas that did not answer.
    absent: BTreeSet<Peer>,
}

impl Upgrade {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Status(at) => terminal::print(&Fleet::look(&at.load()?).await?.describe()),
            Self::Wait { at, timeout } => {
                let home = at.load()?;
                let count =
                    keep_trying(timeout, async || Fleet::look(&home).await?.voters()).await?;
                println!("All {count} replicas vote, and have their copies of the saved data.");
            }
        }
        Ok(())
    }
}

/// Gateways and the scheduler come and go during an upgrade. The error is the last attempt's.
async fn keep_trying<T>(limit: Duration, attempt: impl AsyncFn() -> Result<T>) -> Result<T> {
    let started = Instant::now();
    loop {
        match attempt().await {
            Err(_) if started.elapsed() < limit => sleep(POLL_INTERVAL).await,
            outcome => return outcome,
        }
    }
}

impl Fleet {
    /// The members are asked first. For a moment after a replica stops, the scheduler still shows
    /// it as voting; by the time that the new process has joined, it knows better.
    async fn look(home: &Home) -> Result<Self> {
        // One that has lost its disk may start, and leave the list, after the members were asked.
        let before = cluster(home).await??.replicas;
        let members: Vec<Health> = query(home, Call::ClusterHealth).await?;
        let cluster = cluster(home).await??;
        let gateways = home.config.gateways().map(|(peer, _)| peer);
        let replicas = before.iter().chain(&cluster.replicas).map(|it| it.peer);
        let expected = gateways.chain(replicas);
        let absent = expected.filter(|&peer| members.iter().all(|it| it.peer != peer)).collect();
        Ok(Self { cluster, members, absent })
    }

    /// How many replicas there are, if all of them have recovered.
    fn voters(&self) -> Result<usize> {
        for replica in &self.cluster.replicas {
            let peer = replica.peer;
            match self.members.iter().find(|it| it.peer == peer) {
                None => bail!("{peer} does not answer"),
                Some(Health { waiting: Some(why), .. }) => bail!("{peer} does not vote: {why}"),
                Some(_) => ensure!(replica.voting, "{peer} does not vote: it has not caught up"),
            }
            ensure!(
                replica.has_results,
                "{peer} has not recovered: it {}",
                terminal::debt(replica)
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
        };
        assert!(Fleet { cluster, members: Vec::new(), absent: [peer].into() }.voters().is_err());
    }
}
