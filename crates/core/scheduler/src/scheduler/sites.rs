//! Which gateways are alive, and which of each site's leads it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use gridspan_model::{
    Epoch, JobId, Needs, Peer, Resources, Role, Site, Time, planted::Bug, version::Requires,
};

use crate::tuning::{ANSWER_TIME, LONG_WAIT, REPORT_TIMEOUT, SLOW_ROUND};
use crate::{
    View,
    catalog::{Catalog, Command},
};
use gridspan_protocol::message::{Leadership, Report, Serial};

/// The scheduler's table of gateways and site leaders.
pub struct Sites {
    began: Time,
    gateways: BTreeMap<Peer, Contact>,
    leaderships: BTreeMap<Site, Leadership>,
    elected_at: BTreeMap<Site, Time>,
    /// As last heard. A site whose nodes have all gone keeps its kinds, since they may come back.
    node_kinds: BTreeMap<Site, Vec<Arc<Resources>>>,
    /// The most nodes that each site has reported at once.
    most_nodes: BTreeMap<Site, u64>,
    /// When those counts were last proposed for the log.
    counted_at: Option<Time>,
}

#[derive(Default)]
struct Contact {
    last: Option<Time>,
    steady_since: Time,
    serial: Serial,
    nodes: u64,
    cores: u64,
    has_ranks: bool,
    jobs: BTreeSet<JobId>,
    described_at: BTreeMap<JobId, Time>,
}

impl Sites {
    pub fn new(began: Time) -> Self {
        Self {
            began,
            gateways: BTreeMap::new(),
            leaderships: BTreeMap::new(),
            elected_at: BTreeMap::new(),
            node_kinds: BTreeMap::new(),
            most_nodes: BTreeMap::new(),
            counted_at: None,
        }
    }

    pub fn leaders(&self) -> BTreeMap<Site, Peer> {
        self.leaderships.iter().map(|(&site, leadership)| (site, leadership.gateway)).collect()
    }

    fn leader_contact(&self, site: Site) -> Option<&Contact> {
        self.gateways.get(&self.leaderships.get(&site)?.gateway)
    }

    pub fn nodes(&self, site: Site) -> u64 {
        self.leader_contact(site).map_or(0, |contact| contact.nodes)
    }

    /// Nodes that have gone count, since they may come back.
    pub fn most_nodes(&self, catalog: &Catalog, site: Site) -> u64 {
        self.most_nodes.get(&site).copied().unwrap_or(0).max(catalog.most_nodes(site))
    }

    /// Proposes the counts that have grown, so that the next scheduler knows of nodes that are away.
    pub fn count_nodes(&mut self, now: Time, catalog: &Catalog) -> Option<Command> {
        let counts = self.most_nodes.iter().map(|(&site, &nodes)| (site, nodes));
        let grown = BTreeMap::from_iter(counts.filter(|&(site, it)| it > catalog.most_nodes(site)));
        let is_due = self.counted_at.is_none_or(|at| now - at >= SLOW_ROUND);
        (is_due && !grown.is_empty()).then(|| {
            self.counted_at = Some(now);
            Command::CountNodes(Requires, grown)
        })
    }

    pub fn cores(&self, site: Site) -> u64 {
        self.leader_contact(site).map_or(0, |contact| contact.cores)
    }

    /// Whether the sites that `needs` allows have one node for it in all, or one node set. Nodes
    /// that have gone count, unless their site has been silent for longer than it would be awaited.
    pub fn have_one_node(&self, now: Time, view: View, needs: &Needs) -> bool {
        let is_recent = |time: Time| now - time <= LONG_WAIT;
        // A new scheduler may yet hear of the nodes that would complete another node set.
        let size = if is_recent(self.began) { 1 } else { u64::from(needs.nodes.get()) };
        let count = |site| {
            let contacts = self.gateways.iter().filter(|(gateway, _)| gateway.site == site);
            // Only a site's leader names its kinds of nodes. A standby reports no nodes at all.
            let is_heard = self.node_kinds.contains_key(&site);
            let nodes = self.most_nodes(view.catalog, site);
            match is_recent(contacts.filter_map(|(_, it)| it.last).fold(self.began, Time::max)) {
                true => is_heard.then_some(if nodes < size { 0 } else { nodes }),
                false => Some(0),
            }
        };
        // A site has no leader until its first election.
        let led = view.catalog.leaderships().map(|leadership| leadership.gateway.site);
        let members = view.members.iter().filter(|_| !Bug::LeaderlessSitesUncounted.is_planted());
        let others = members.filter(|peer| peer.role == Role::Gateway).map(|peer| peer.site);
        let sites = BTreeSet::from_iter(led.chain(others)).into_iter();
        sites.filter(|&site| needs.allows_site(site)).map(count).sum::<Option<u64>>() == Some(size)
    }

    /// Whether some site has nodes for a chunk with these needs, whoever may hold them just now.
    pub fn have_nodes_for(&self, view: View, needs: &Needs) -> bool {
        let fits = |kind: &Arc<Resources>| kind.slots(needs) > 0;
        view.network.reachable.iter().map(|peer| peer.site).any(|site| {
            needs.allows_site(site)
                && self.nodes(site) >= needs.nodes.get().into()
                && self.node_kinds(site).is_some_and(|kinds| kinds.iter().any(fits))
        })
    }

    pub fn node_kinds(&self, site: Site) -> Option<&[Arc<Resources>]> {
        self.node_kinds.get(&site).map(Vec::as_slice)
    }

    /// The number of cores at each site that has a gateway in touch.
    pub fn site_cores(&self, now: Time, view: View) -> BTreeMap<Site, u64> {
        let gateways = view.network.reachable.iter().filter(|peer| peer.role == Role::Gateway);
        let alive = gateways.filter(|&&gateway| self.is_alive(now, view, gateway));
        alive.map(|gateway| (gateway.site, self.cores(gateway.site))).collect()
    }

    /// Whether the report is the latest from the site's leader.
    pub fn handle_report(&mut self, now: Time, view: View, from: Peer, report: &Report) -> bool {
        let contact = self.gateways.entry(from).or_default();
        if report.serial < contact.serial {
            return false;
        }
        if contact.last.replace(now).is_none_or(|last| now - last > 2 * ANSWER_TIME) {
            contact.steady_since = now;
        }
        (contact.serial, contact.nodes, contact.cores) =
            (report.serial, report.nodes, report.cores);
        let most_nodes = self.most_nodes.entry(from.site).or_default();
        *most_nodes = report.nodes.max(*most_nodes);
        if let Some(kinds) = &report.node_kinds
            && !(kinds.is_empty() && self.node_kinds.contains_key(&from.site))
        {
            self.node_kinds.insert(from.site, kinds.clone());
        }
        contact.has_ranks = !report.gangs.gangs.is_empty();
        contact.jobs = report.jobs.keys().copied().collect();
        contact.described_at.retain(|_, at| now - *at < ANSWER_TIME);
        view.catalog.leadership(from.site).is_some_and(|leadership| leadership.gateway == from)
    }

    /// Whether to send the gateway a job's description, which may be large.
    pub fn needs_spec(&mut self, now: Time, gateway: Peer, job: JobId) -> bool {
        let contact = self.gateways.entry(gateway).or_default();
        let due = contact.described_at.get(&job).is_none_or(|&at| now - at >= ANSWER_TIME);
        let needed = due && !contact.jobs.contains(&job);
        contact.described_at.extend(needed.then_some((job, now)));
        needed
    }

    /// Takes up the elections that the log has committed, and describes each change of leader.
    pub fn follow_leaderships(&mut self, view: View) -> Vec<(Site, String)> {
        let leaderships =
            view.network.reachable.iter().filter_map(|peer| view.catalog.leadership(peer.site));
        let changes = leaderships.filter_map(|leadership| {
            let (site, name) = (leadership.gateway.site, leadership.gateway.name);
            let old = self.leaderships.insert(site, leadership).filter(|&old| old != leadership)?;
            Some((site, format!("gateway {name} has taken over from {}", old.gateway.name)))
        });
        changes.collect()
    }

    fn is_alive(&self, now: Time, view: View, gateway: Peer) -> bool {
        let last = self.gateways.get(&gateway).and_then(|contact| contact.last);
        view.network.reachable.contains(&gateway)
            && now - last.unwrap_or(self.began) < REPORT_TIMEOUT
    }

    /// Until a site has a leader, the fabric sends its bulk through this gateway, and warms its
    /// links.
    fn is_first_alive(&self, now: Time, view: View, gateway: Peer) -> bool {
        let earlier = view.network.reachable.range(..gateway);
        let mut rivals =
            earlier.filter(|peer| (peer.site, peer.role) == (gateway.site, gateway.role));
        !rivals.any(|&rival| self.is_alive(now, view, rival) && view.network.is_in_service(rival))
    }

    /// Whether the leader should give way to a healthy gateway. That would halt the site's ranks,
    /// which costs more than a slow leader does.
    fn is_too_sick(&self, view: View, leader: Peer) -> bool {
        !view.network.is_in_service(leader)
            && !self.gateways.get(&leader).is_some_and(|contact| contact.has_ranks)
    }

    /// Proposes a successor for each leader that is missing or sick.
    pub fn elect(&mut self, now: Time, view: View) -> Vec<Command> {
        let mut elections = Vec::new();
        for (&gateway, contact) in &self.gateways {
            let leadership = view.catalog.leadership(gateway.site);
            let vacant = leadership.is_none_or(|leadership| {
                !self.is_alive(now, view, leadership.gateway)
                    || self.is_too_sick(view, leadership.gateway)
            });
            let fit = view.network.is_in_service(gateway)
                && contact.last.is_some_and(|last| now - last < ANSWER_TIME)
                && (now - contact.steady_since >= ANSWER_TIME)
                && (leadership.is_some() || self.is_first_alive(now, view, gateway));
            let due = self.elected_at.get(&gateway.site).is_none_or(|&at| now - at >= ANSWER_TIME);
            if vacant && fit && due {
                self.elected_at.insert(gateway.site, now);
                let epoch = Epoch(leadership.map_or(1, |leadership| leadership.epoch.0 + 1));
                elections.push(Command::Elect(Leadership { gateway, epoch }));
            }
        }
        elections
    }
}
