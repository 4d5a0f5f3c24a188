//! Turns the members' health reports into troubles and remedies. No I/O.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    time::{Duration, SystemTime},
};

use gridspan_model::{
    HostPart, Network, Peer, Role, SickPart,
    config::Config,
    membership::{Membership, RootAdmission, majority_site, site_with_half},
};
use gridspan_protocol::{
    health::{DialFailure, DialFailureKind, Disk, Health, Overview},
    request::StalledJob,
    site::Standing,
};
use gridspan_transport::SignedMembership;
use indicatif::DecimalBytes;
use serde::Serialize;

use super::{
    copies::{self, Look},
    limits,
};
use crate::terminal;

/// A replica keeps this much, or a twentieth of a small disk, for its log, and then takes nothing.
const FULL_BYTES: u64 = 512 << 20;

/// Too little for a large model or result.
const LOW_BYTES: u64 = 4 << 30;

/// A certificate with less than this part of its lifetime left is overdue: daemons renew at two
/// fifths at the latest.
const OVERDUE_FRACTION: f64 = 0.25;

/// How many of the members that share a trouble are named.
const NAMED: usize = 4;

/// How serious a finding is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Severity {
    Problem,
    Warning,
    /// An explanation, where nothing is wrong.
    Note,
}

/// One trouble that `gridspan doctor` reports, with its remedy.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Finding {
    pub severity: Severity,
    pub trouble: String,
    pub remedy: String,
}

/// The findings so far. A trouble that several members share is kept once.
#[derive(Default)]
pub struct Diagnosis {
    /// Each with the members that have it, if it is a member's.
    findings: BTreeMap<Finding, BTreeSet<String>>,
}

/// Each key that is still valid, with the time when a gateway first certified it.
pub fn users_admitted_by_root(known: &SignedMembership) -> Vec<String> {
    let describe = |admission: &RootAdmission| {
        let at =
            SystemTime::UNIX_EPOCH + Duration::from_millis(admission.at.min(known.latest(None)).0);
        format!("{} ({})", admission.member.peer, humantime::format_rfc3339_seconds(at))
    };
    known.users_on_roots_word().map(describe).collect()
}

impl Diagnosis {
    pub fn findings(self) -> Vec<Finding> {
        let told = |(finding, who): (Finding, BTreeSet<String>)| {
            let mut names: Vec<_> = who.iter().take(NAMED).cloned().collect();
            names.extend((who.len() > NAMED).then(|| format!("and {} more", who.len() - NAMED)));
            Finding { trouble: finding.trouble.replace("{who}", &names.join(", ")), ..finding }
        };
        self.findings.into_iter().map(told).collect()
    }

    pub fn problem(&mut self, trouble: impl Into<String>, remedy: impl Into<String>) {
        self.note(Severity::Problem, trouble.into(), remedy.into());
    }

    pub fn warning(&mut self, trouble: impl Into<String>, remedy: impl Into<String>) {
        self.note(Severity::Warning, trouble.into(), remedy.into());
    }

    fn note(
        &mut self,
        severity: Severity,
        trouble: String,
        remedy: String,
    ) -> &mut BTreeSet<String> {
        self.findings.entry(Finding { severity, trouble, remedy }).or_default()
    }

    /// `{who}` in the trouble stands for all the members that have it.
    fn about(&mut self, member: &Health, severity: Severity, trouble: String, remedy: String) {
        let Health { peer, host, .. } = member;
        let is_node = peer.role == Role::Node;
        let who = if is_node { format!("{}/node on {host}", peer.site) } else { peer.to_string() };
        self.note(severity, trouble, remedy).insert(who);
    }

    pub fn lapsed(&mut self, peer: Peer, why: String) {
        self.problem(why, rejoin(peer));
    }

    pub fn root_admissions(&mut self, known: &SignedMembership) {
        let users = users_admitted_by_root(known);
        if !users.is_empty() {
            let trouble = format!(
                "these users were let in on the root key's word alone: {}",
                users.join(", ")
            );
            let remedy = "none, unless that key has been stolen: then replace it, with `gridspan init --new-root`";
            self.note(Severity::Note, trouble, remedy.into());
        }
    }

    pub fn placement(&mut self, config: &Config) {
        let replicas: Vec<_> = config.replicas().collect();
        let remedy = "have five replicas, or three, over three sites or more, and under half at \
                      each: `gridspan invite SITE/replica/NAME` adds one, and `gridspan dismiss` takes one out";
        if let Some(site) = majority_site(&replicas) {
            let trouble = format!(
                "unsafe replica placement: {site} holds a majority, so its loss could take saved results"
            );
            let severity =
                if config.sites.len() > 1 { Severity::Problem } else { Severity::Warning };
            self.note(severity, trouble, remedy.into());
        } else if let Some(site) = site_with_half(&replicas) {
            let trouble =
                format!("unsafe replica placement: {site} holds half, so its loss stops all jobs");
            self.warning(trouble, remedy);
        }
    }

    pub fn members(&mut self, members: &[Health]) {
        for member in members {
            member.dial_failures.iter().for_each(|obstacle| self.obstacle(member, obstacle));
            member.disk.iter().for_each(|disk| self.disk(member, disk));
            self.certificate(member);
            member
                .gateway
                .iter()
                .for_each(|gateway| self.policy(member, &gateway.standing, members));
            let own = env!("CARGO_PKG_VERSION");
            if member.version != own {
                let trouble = format!(
                    "version mismatch: this is {own}, and {} runs at {{who}}",
                    member.version
                );
                self.about(member, Severity::Warning, trouble, SAME_VERSION.into());
            }
            member.cgroup.iter().for_each(|cgroup| self.enforcement(member, cgroup));
            if let Some(why) = &member.mount_failure {
                let trouble = format!(
                    "a kernel's view or an MPI job's folder cannot be mounted at {{who}}: {why}"
                );
                let remedy = "allow the nodes' account user namespaces and /dev/fuse: as root, \
                              `modprobe fuse; chmod 666 /dev/fuse` (see docs/guide/mpi-folder.md)";
                self.about(member, Severity::Warning, trouble, remedy.into());
            }
            if !member.unenforced.is_empty() {
                let trouble = format!(
                    "users are not isolated at {{who}}, which therefore run one user's work at a \
                     time. A program there can: {}",
                    member.unenforced.join("; ")
                );
                let remedy = "allow the nodes' account user namespaces (see docs/design/security.md); \
                              until then, invite only users whom you would trust so far";
                self.about(member, Severity::Warning, trouble, remedy.into());
            }
        }
    }

    fn enforcement(&mut self, member: &Health, cgroup: &Result<(), String>) {
        let (how, remedy) = match cgroup {
            Ok(()) => ("by cgroups at {who}".into(), "none is needed"),
            Err(why) => (
                format!("by measuring at {{who}} ({why}), so a program can exceed them briefly"),
                "for hard limits, start nodes with `systemd-run --user --scope -p Delegate=yes`",
            ),
        };
        let trouble = format!("limits on memory and processes are kept {how}");
        self.about(member, Severity::Note, trouble, remedy.into());
    }

    pub fn limits(&mut self, members: &[Health], network: &Network) {
        for member in members {
            for (trouble, remedy) in limits::of(member, network) {
                self.about(member, Severity::Warning, trouble, remedy);
            }
        }
    }

    fn obstacle(&mut self, member: &Health, obstacle: &DialFailure) {
        let DialFailure { gateway, address, kind, detail } = obstacle;
        // Many consortia have sites that are not meant to be linked. Other findings tell if a site is
        // out of reach altogether.
        let never_linked = member.gateway.as_ref().is_some_and(|host| {
            gateway.site != member.peer.site && !host.links.contains_key(&gateway.site)
        });
        if never_linked && matches!(kind, DialFailureKind::Blocked) {
            let trouble =
                format!("no direct link from {{who}} to {}, so other sites relay", gateway.site);
            let remedy =
                "none is needed; for a link, let TCP and UDP through to that site's gateways";
            return self.about(member, Severity::Note, trouble, remedy.into());
        }
        let (what, remedy) = match kind {
            DialFailureKind::Blocked => (
                "blocked link",
                format!(
                    "let TCP and UDP through to {address}, and check that its host is up; meanwhile other sites relay, if any can"
                ),
            ),
            DialFailureKind::Closed => (
                "nothing listens",
                format!(
                    "start `gridspan gateway` there, and check that {address} leads to its `listen` address"
                ),
            ),
            DialFailureKind::Certificate => (
                "certificate refused",
                format!("check both clocks; if one has lapsed, {}", rejoin(*gateway)),
            ),
            DialFailureKind::Version => ("version mismatch", SAME_VERSION.into()),
            DialFailureKind::Impostor => (
                "wrong address",
                format!(
                    "correct the address of {gateway} in the consortium's file, run `gridspan init`, and `gridspan up` there with the new secret"
                ),
            ),
        };
        let trouble = format!("{what}: from {{who}} to {gateway}: {detail}");
        self.about(member, Severity::Problem, trouble, remedy);
    }

    fn disk(&mut self, member: &Health, disk: &Disk) {
        let (severity, what) = match disk.free_bytes {
            free if free <= FULL_BYTES.min(disk.bytes / 20) => (Severity::Problem, "full disk"),
            free if free < LOW_BYTES.min(disk.bytes / 5) => (Severity::Warning, "nearly full disk"),
            _ => return,
        };
        let remedy = match member.peer.role {
            Role::Replica | Role::Store => {
                "have users `gridspan remove` results that they have fetched, or give it a larger disk"
            }
            _ => "make room there, or start it with --data on a larger disk",
        };
        let trouble = format!(
            "{what}: {{who}} has {} free in {}",
            DecimalBytes(disk.free_bytes),
            disk.folder
        );
        self.about(member, severity, trouble, remedy.into());
    }

    fn policy(&mut self, member: &Health, standing: &Standing, members: &[Health]) {
        let partners = members.iter().filter(|other| other.peer.site == member.peer.site);
        let editions = partners.filter_map(|other| other.gateway.as_ref()?.standing.terms.edition);
        if let Some(mistake) = &standing.mistake {
            let trouble = match standing.terms.are_outdated {
                true => format!("{{who}}: {mistake}"),
                false => format!("{{who}} keeps its site's earlier policy: {mistake}"),
            };
            let remedy = "mend the file; no restart is needed";
            self.about(member, Severity::Problem, trouble, remedy.into());
        } else if standing.terms.lag_behind(editions.max()) {
            let trouble = "{who} has an earlier policy than another of its site's gateways";
            let remedy = "see that they reach each other, and run `gridspan site policy` there";
            self.about(member, Severity::Problem, trouble.into(), remedy.into());
        }
        for (name, state) in &standing.allocations {
            let Some((why, pause)) = &state.last_failure else { continue };
            let trouble = format!(
                "{{who}} cannot get the nodes `{name}` from its batch system, and waits {} between attempts: {why}",
                terminal::time(pause.as_secs_f64())
            );
            let remedy = "mend that [[allocation]] in policy.toml, which is then tried at once";
            self.about(member, Severity::Problem, trouble, remedy.into());
        }
    }

    fn certificate(&mut self, member: &Health) {
        if member.certificate_left < member.certificate_validity.mul_f64(OVERDUE_FRACTION) {
            let left = terminal::time(member.certificate_left.as_secs_f64());
            let trouble = format!("the certificate of {{who}} expires in {left}");
            let remedy =
                "run `gridspan renew` in its home; one of its own site's gateways must be running";
            self.about(member, Severity::Warning, trouble, remedy.into());
        }
    }

    fn sick(&mut self, sick: &SickPart) {
        let remedy = match sick.part {
            HostPart::Disk => "look at `dmesg` and `iostat -x` there, or give it another --data",
            HostPart::Mount => "check the file server, and mount the export again",
            HostPart::Cable => "check the rate with `ethtool`, and then the cable and its port",
            HostPart::Processor => "look at `top` and `vmstat` there, for swapping or a hog",
            HostPart::NodeNetwork => {
                "check the routes and firewalls between the site's gateways and nodes"
            }
        };
        let severity = if sick.is_hung { Severity::Problem } else { Severity::Warning };
        let remedy = format!("{remedy}; meanwhile others do its work, if any can");
        self.note(severity, sick.to_string(), remedy);
    }

    fn stalled(&mut self, StalledJob { owner, name, stall }: &StalledJob) {
        let (severity, remedy) = match stall.is_alarm {
            true => (Severity::Problem, "fix what is named, or cancel the job"),
            false => (Severity::Note, "none is needed"),
        };
        let trouble =
            format!("job {{who}} has made no progress for a minute or more: {}", stall.why);
        self.note(severity, trouble, remedy.into()).insert(format!("{name} of {}", owner.user()));
    }

    pub fn consortium(
        &mut self,
        config: &Config,
        membership: Option<&Membership>,
        overview: &Overview,
    ) {
        let stores = membership.into_iter().flat_map(Membership::store_hosts);
        let stores =
            stores.filter(|host| config.replicas().any(|replica| replica.site == host.site));
        let listed = config.gateways().map(|(peer, _)| peer).chain(config.replicas()).chain(stores);
        for peer in listed.filter(|peer| !overview.network.reachable.contains(peer)) {
            if membership.is_some_and(|membership| membership.member(peer).is_none()) {
                let remedy = format!(
                    "`gridspan up` on its host with a new secret from `gridspan init`, or `gridspan dismiss {peer}`"
                );
                self.problem(format!("{peer} has not joined, or has been revoked"), remedy);
            } else {
                let remedy = format!(
                    "start `gridspan {}` on its host, or run `gridspan doctor` there",
                    peer.role
                );
                self.problem(format!("{peer} is out of reach"), remedy);
            }
        }
        for site in membership.iter().flat_map(|membership| &membership.draining) {
            let remedy = format!("`gridspan drain {site} --undo`, or `gridspan dismiss {site}`");
            self.warning(format!("{site} is drained"), remedy);
        }
        overview.network.sick.0.iter().for_each(|part| self.sick(part));
        let cluster = match &overview.cluster {
            Ok(cluster) => cluster,
            Err(why) => {
                let remedy =
                    "start the replicas, or fix the links to them: see docs/design/faults.md";
                return self.problem(format!("there is no scheduler: {why}"), remedy);
            }
        };
        let in_reach = |peer| overview.network.reachable.contains(&peer);
        for replica in cluster.replicas.iter().filter(|it| !it.voting && in_reach(it.peer)) {
            let remedy = "let it catch up; if it never does, its log says what it waits for";
            self.warning(format!("{} does not vote", replica.peer), remedy);
        }
        if cluster.lost_files > 0 {
            let trouble = format!("no replica has {} of the saved files", cluster.lost_files);
            let remedy =
                "`gridspan status` shows each user which of their jobs to remove and run again";
            self.problem(trouble, remedy);
        }
        cluster.stalled.iter().for_each(|job| self.stalled(job));
        for site in cluster.sites.iter().filter(|site| site.nodes == 0) {
            let remedy = "start some with `gridspan up`, or with `sbatch gridspan-nodes.sbatch`";
            self.warning(format!("{} has no nodes", site.site), remedy);
        }
    }
}

/// The replicas that run and have not recovered, each with the reason.
pub fn unrecovered(Look { members, tally, .. }: &Look) -> BTreeMap<Peer, String> {
    let in_reach = tally.replicas.iter().filter(|replica| replica.is_in_reach);
    let owing = in_reach.filter(|replica| !tally.is_whole(replica));
    let owing = owing.map(|replica| (replica.status.peer, format!("it {}", copies::debt(replica))));
    // For a moment the scheduler takes a replica with an empty disk for its predecessor.
    let waiting = members.iter().filter_map(|it| Some((it.peer, it.waiting.clone()?)));
    owing.chain(waiting).collect()
}

const SAME_VERSION: &str =
    "upgrade the older of the two: see `gridspan upgrade status` and docs/guide/upgrading.md";

fn rejoin(peer: Peer) -> String {
    let invitee = match peer.role {
        Role::Node => format!("{}/node", peer.site),
        Role::User => format!("{peer} --existing"),
        _ => peer.to_string(),
    };
    format!("have an operator run `gridspan invite {invitee}`, then run `gridspan join --again`")
}

impl fmt::Display for Severity {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Self::Problem => "PROBLEM",
            Self::Warning => "warning",
            Self::Note => "note",
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use gridspan_model::membership::MemberPattern;

    use super::*;

    fn troubles(change: impl Fn(&mut Health)) -> Vec<String> {
        let year = Duration::from_secs(365 * 86_400);
        let node = |number| Health {
            peer: "oslo/node/shared".parse::<MemberPattern>().unwrap().peer().unwrap(),
            host: format!("n{number}"),
            version: env!("CARGO_PKG_VERSION").into(),
            waiting: None,
            certificate_validity: year,
            certificate_left: year / 2,
            disk: Some(Disk { folder: "/data".into(), bytes: 1 << 40, free_bytes: 1 << 39 }),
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
        let mut nodes: Vec<_> = (0..500).map(node).collect();
        nodes.iter_mut().for_each(change);
        let mut diagnosis = Diagnosis::default();
        diagnosis.members(&nodes);
        diagnosis.findings().into_iter().map(|finding| finding.trouble).collect()
    }

    #[test]
    fn a_trouble_that_hundreds_of_nodes_share_is_told_once() {
        let told = |change: fn(&mut Health), words: &str| match &troubles(change)[..] {
            [only] => assert!(only.contains(words) && only.contains("and 496 more"), "{only}"),
            other => panic!("{other:?}"),
        };
        assert!(troubles(|_| {}).is_empty());
        told(|node| node.unenforced.push("signal the node".into()), "can: signal the node");
        told(|node| node.version = "0.0.1".into(), "version mismatch");
        told(|node| node.certificate_left /= 10, "expires in");
        told(|node| node.disk.as_mut().unwrap().free_bytes = 1 << 30, "nearly full disk");
    }
}
