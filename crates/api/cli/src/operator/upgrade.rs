//! The commands with which operators move a running consortium to a new release.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use gridspan_catalog::copies::tally::Tally;
use gridspan_model::{Peer, Role, version::ProtocolVersion};
use gridspan_protocol::{
    call::Call,
    health::Health,
    request::{ClusterStatus, Operation, Response},
};
use gridspan_transport::Home;
use tokio::time::{Instant, sleep};

use super::{
    HomeOption, POLL_INTERVAL, TIMEOUT,
    copies::{self, Look, Question},
    query,
};
use crate::terminal;

pub const EXAMPLES: &str = "\
Examples:
  gridspan upgrade status
  systemctl restart gridspan-replica && gridspan upgrade wait
  gridspan upgrade finish";

/// A message names no more members than this.
const NAMED_MEMBERS: usize = 8;

/// The subcommands of `gridspan upgrade`.
#[derive(clap::Subcommand)]
pub enum Upgrade {
    /// Show the consortium's version, and which release each site's hosts run
    Status(HomeOption),
    /// Wait until every replica votes and has all saved data. Run it after restarting one, and before stopping the next
    Wait {
        #[command(flatten)]
        at: HomeOption,
        /// Fail after this long
        #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration, default_value = "10m")]
        timeout: Duration,
    },
    /// Raise the consortium's version to this release's. No host can be rolled back afterwards
    Finish {
        #[command(flatten)]
        at: HomeOption,
        /// Go on without gateways, replicas and store hosts that do not answer. They must upgrade before they return
        #[arg(long)]
        without_absent: bool,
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
            Self::Finish { at, without_absent } => finish(&at.load()?, without_absent).await?,
        }
        Ok(())
    }
}

async fn finish(home: &Home, without_absent: bool) -> Result<()> {
    ensure!(home.credentials.peer().role == Role::Gateway, "this takes the authority's home");
    let version = ProtocolVersion::NEWEST;
    let fleet =
        keep_trying(TIMEOUT, async || Fleet::look(home, &mut Question::default()).await).await?;
    if fleet.cluster.version >= version {
        println!("The consortium is at version {} already.", fleet.cluster.version);
        return Ok(());
    }
    fleet.check_ready(without_absent)?;
    let raise = async || match query(home, Call::Operate(Operation::RaiseVersion(version))).await? {
        Response::Confirmed => Ok(None),
        Response::Rejected(why) => Ok(Some(why)),
        _ => bail!("the scheduler did not answer, and may or may not have done it: run this again"),
    };
    if let Some(why) = keep_trying(TIMEOUT, raise).await? {
        bail!(why);
    }
    println!("The consortium is at version {version}. Older releases can no longer take part.");
    Ok(())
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

    fn check_ready(&self, without_absent: bool) -> Result<()> {
        let outdated = list(older_than(&self.members, ProtocolVersion::NEWEST));
        ensure!(outdated.is_empty(), "these still run an older release: {outdated}");
        let absent = list(self.absent.iter().map(Peer::to_string).collect());
        ensure!(
            absent.is_empty() || without_absent,
            "these do not answer, so their release is unknown: {absent}. See --without-absent"
        );
        // An older replica cannot take the entry, so a majority of them would stop the log.
        let absent = self.absent.iter().filter(|peer| peer.role == Role::Replica).count();
        ensure!(2 * absent < self.cluster.replicas.len(), "too few replicas answer");
        Ok(())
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
        let version = self.cluster.version;
        let common = self.members.iter().map(|it| it.newest_protocol).min();
        let is_known_to_all =
            |common| self.absent.is_empty() && older_than(&self.members, common).is_empty();
        let advice = match common.filter(|&common| common > version && is_known_to_all(common)) {
            Some(common) => format!(" Every host knows {common}: run `gridspan upgrade finish`."),
            None => String::new(),
        };
        let table = terminal::table(["site", "role", "release", "hosts"], rows);
        format!("{table}The consortium is at version {version}.{advice}\n")
    }
}

fn list(mut names: Vec<String>) -> String {
    if names.len() > NAMED_MEMBERS {
        let more = names.split_off(NAMED_MEMBERS).len();
        names.push(format!("and {more} more"));
    }
    names.join(", ")
}

/// Only one node of each host is asked, and may not answer. Its gateways know of all.
///
/// A gateway or a replica that answers is believed over the others, which may still have a dead
/// connection to its last process. A site's nodes share one name, so none can speak for the rest.
fn older_than(members: &[Health], version: ProtocolVersion) -> Vec<String> {
    let older = Vec::from_iter(members.iter().filter(|it| it.newest_protocol < version));
    let observers = members.iter().filter(|it| it.newest_protocol == version);
    let seen: BTreeSet<_> = observers.flat_map(|it| &it.older_peers).collect();
    let speaks_for_its_name =
        |it: &&Health| it.peer.role != Role::Node || it.newest_protocol < version;
    let answered = Vec::from_iter(members.iter().filter(speaks_for_its_name).map(|it| it.peer));
    let silent = seen.into_iter().filter(|peer| !answered.contains(peer));
    let named = older.iter().map(|it| format!("{} on {}", it.peer, it.host));
    named.chain(silent.map(Peer::to_string)).collect()
}

#[cfg(test)]
mod tests {
    use gridspan_model::membership::MemberPattern;

    use super::*;

    #[test]
    fn a_dead_connection_to_an_upgraded_gateway_does_not_hold_up_the_upgrade() {
        let peer = |name: &str| name.parse::<MemberPattern>().unwrap().peer().unwrap();
        let older_peers = ["a/gateway/g0", "a/gateway/g1", "a/node/shared"].map(peer);
        let upgraded = |name| Health {
            peer: peer(name),
            host: "host".into(),
            version: env!("CARGO_PKG_VERSION").into(),
            newest_protocol: ProtocolVersion::NEWEST,
            older_peers: older_peers.into(),
            waiting: None,
            certificate_validity: Default::default(),
            certificate_left: Default::default(),
            disk: None,
            unenforced: Vec::new(),
            cgroup: None,
            dial_failures: Vec::new(),
            gateway: None,
            mount_failure: None,
            own_gateways: Vec::new(),
            is_site_busy: None,
            serves: None,
            copies: None,
        };
        let members = ["a/gateway/g0", "a/node/shared"].map(upgraded);
        let mut older = older_than(&members, ProtocolVersion::NEWEST);
        older.sort();
        assert_eq!(older, ["a/gateway/g1", "a/node/shared"]);
    }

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
            version: ProtocolVersion::NEWEST,
            lost_files: 0,
            last_entry: 0,
        };
        let tally = Tally::new(0, &cluster, &[]);
        assert!(
            Fleet { cluster, tally, members: Vec::new(), absent: [peer].into() }.voters().is_err()
        );
    }
}
