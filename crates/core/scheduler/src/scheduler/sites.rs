//! Which gateways are alive, and which of each site's leads it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use gridspan_catalog::{
    Catalog, Command, View,
    tuning::{ANSWER_TIME, LONG_WAIT, REPORT_TIMEOUT, SLOW_ROUND},
};
use gridspan_model::{
    Epoch, JobId, Needs, Peer, Rate, Resources, Role, Site, Time, codec, job::JobSpec, planted::Bug,
};
use gridspan_protocol::message::{JobDirective, Leadership, Report, Serial};

use super::{census::Census, told::Told};

/// Larger descriptions are sent only so many bytes at a time, and again only once they could have
/// crossed such a link. They would otherwise choke it, or make a directive too large to send.
const SMALL_DESCRIPTION_BYTES: usize = 16 << 10;
const DESCRIPTION_WINDOW_BYTES: usize = 512 << 10;
const SLOWEST_LINK: Rate = Rate { bytes_per_second: 100e3 };

/// How long a hung leader may hold up its site's other jobs for the sake of its ranks.
const HUNG_LEADER_TIME: Duration = Duration::from_secs(20);

/// A job's description that has been sent to a gateway.
struct Description {
    bytes: usize,
    answer_due: Time,
}

/// The scheduler's table of gateways and site leaders.
pub struct Sites {
    began: Time,
    gateways: BTreeMap<Peer, Contact>,
    leaderships: BTreeMap<Site, Leadership>,
    elected_at: BTreeMap<Site, Time>,
    censuses: BTreeMap<Site, Census>,
    /// When the sites' counts of nodes were last proposed for the log.
    counted_at: Option<Time>,
}

#[derive(Default)]
struct Contact {
    last: Option<Time>,
    steady_since: Time,
    serial: Serial,
    nodes: u64,
    cores: u64,
    disk_bytes: Option<u64>,
    has_ranks: bool,
    /// Since when it has had a hung part, while a job has needed its site.
    hung_since: Option<Time>,
    jobs: BTreeSet<JobId>,
    descriptions: BTreeMap<JobId, Description>,
    told: Told,
}

impl Sites {
    pub fn new(began: Time) -> Self {
        Self {
            began,
            gateways: BTreeMap::new(),
            leaderships: BTreeMap::new(),
            elected_at: BTreeMap::new(),
            censuses: BTreeMap::new(),
            counted_at: None,
        }
    }

    pub fn age(&self, now: Time) -> Duration {
        now - self.began
    }

    pub fn leaders(&self) -> BTreeMap<Site, Peer> {
        self.leaderships.iter().map(|(&site, leadership)| (site, leadership.gateway)).collect()
    }

    fn leader_contact(&self, site: Site) -> Option<&Contact> {
        self.gateways.get(&self.leaderships.get(&site)?.gateway)
    }

    /// The disk budgets of the sites' leaders.
    pub fn disks(&self) -> BTreeMap<Site, u64> {
        let of = |&site: &Site| Some((site, self.leader_contact(site)?.disk_bytes?));
        self.leaderships.keys().filter_map(of).collect()
    }

    pub fn has_ranks(&self, site: Site) -> bool {
        self.leader_contact(site).is_some_and(|contact| contact.has_ranks)
    }

    pub fn nodes(&self, site: Site) -> u64 {
        self.leader_contact(site).map_or(0, |contact| contact.nodes)
    }

    /// Nodes that have gone count, since they may come back, unless they have been revoked.
    pub fn most_nodes(&self, view: View, site: Site) -> u64 {
        let unheard = Census::default();
        self.censuses.get(&site).unwrap_or(&unheard).expected(view, site).max(self.nodes(site))
    }

    /// Whether nodes that would fit these needs may be restarting at the site.
    pub fn may_fit_soon(&self, now: Time, view: View, site: Site, needs: &Needs) -> bool {
        let Some(census) = self.censuses.get(&site) else { return false };
        let (most, logged) = (self.most_nodes(view, site), view.catalog.most_nodes(site));
        let size = u64::from(needs.nodes.get());
        most >= size && self.nodes(site) < most && census.has_just_lost(now, needs)
            || logged >= size && census.may_have_missed(now, self.began, logged)
    }

    /// Whether all the site's nodes may be restarting, and would fit these needs.
    pub fn may_refill_soon(&self, now: Time, view: View, site: Site, needs: &Needs) -> bool {
        self.censuses
            .get(&site)
            .is_some_and(|census| census.has_just_emptied(now, needs, self.cores(site) == 0))
            && self.most_nodes(view, site) >= needs.nodes.get().into()
    }

    /// Proposes the counts that have grown, so that the next scheduler knows of nodes that are away.
    pub fn count_nodes(&mut self, now: Time, catalog: &Catalog) -> Option<Command> {
        let counts = self.censuses.iter().map(|(&site, census)| (site, census.most));
        let grown = BTreeMap::from_iter(counts.filter(|&(site, it)| it > catalog.most_nodes(site)));
        let is_due = self.counted_at.is_none_or(|at| now - at >= SLOW_ROUND);
        (is_due && !grown.is_empty()).then(|| {
            self.counted_at = Some(now);
            Command::CountNodes(grown)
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
            let is_heard = self.node_kinds(site).is_some();
            let nodes = self.most_nodes(view, site);
            match is_recent(contacts.filter_map(|(_, it)| it.last).fold(self.began, Time::max)) {
                true => is_heard.then_some(if nodes < size { 0 } else { nodes }),
                false => Some(0),
            }
        };
        allowed_sites(view, needs).map(count).sum::<Option<u64>>() == Some(size)
    }

    /// The sites that have had nodes which may fit these needs, and that nobody has drained.
    pub fn able(&self, view: View, needs: &Needs) -> impl Iterator<Item = Site> {
        allowed_sites(view, needs).filter(move |&site| {
            !view.draining.contains(&site)
                && self.most_nodes(view, site) > 0
                && self
                    .node_kinds(site)
                    .is_none_or(|kinds| kinds.iter().any(|kind| kind.slots(needs) > 0))
        })
    }

    /// The one site with nodes that fit these needs, if it is certain that there is no other and that no
    /// node is away.
    pub fn only_site_for(&self, view: View, needs: &Needs) -> Option<Site> {
        let mut fitting = Vec::new();
        for site in allowed_sites(view, needs) {
            (self.nodes(site) == self.most_nodes(view, site)).then_some(())?;
            if self.node_kinds(site)?.iter().any(|kind| kind.slots(needs) > 0) {
                fitting.push(site);
            }
        }
        fitting.pop().filter(|_| fitting.is_empty())
    }

    /// Whether some site has nodes for a chunk with these needs, whoever may hold them just now.
    pub fn have_nodes_for(&self, view: View, needs: &Needs) -> bool {
        let fits = |kind: &Arc<Resources>| kind.slots(needs) > 0;
        view.network.reachable.iter().map(|peer| peer.site).any(|site| {
            needs.allows_site(site)
                && !view.draining.contains(&site)
                && self.nodes(site) >= needs.nodes.get().into()
                && self.node_kinds(site).is_some_and(|kinds| kinds.iter().any(fits))
        })
    }

    /// Whether there is a job whose chunks only this site can compute.
    fn is_needed(&self, view: View, site: Site) -> bool {
        view.catalog.divisible_jobs().any(|(_, _, work)| {
            let able = self.censuses.iter().filter(|&(&site, census)| {
                work.needs.allows_site(site)
                    && !view.is_dismissed(site)
                    && census.kinds.iter().flatten().any(|kind| kind.slots(&work.needs) > 0)
            });
            able.map(|(&site, _)| site).eq([site])
        })
    }

    pub fn node_kinds(&self, site: Site) -> Option<&[Arc<Resources>]> {
        self.censuses.get(&site)?.kinds.as_deref()
    }

    /// The number of cores at each site that has a gateway in touch.
    pub fn site_cores(&self, now: Time, view: View) -> BTreeMap<Site, u64> {
        let gateways = view.network.reachable.iter().filter(|peer| peer.role == Role::Gateway);
        let alive = gateways.filter(|&&gateway| self.is_alive(now, view, gateway));
        alive.map(|gateway| (gateway.site, self.cores(gateway.site))).collect()
    }

    /// Whether the report is the latest from the site's leader.
    pub fn handle_report(&mut self, now: Time, view: View, from: Peer, report: &Report) -> bool {
        let holds_up_job = view.network.sick.has_hung_part(from) && self.is_needed(view, from.site);
        let contact = self.gateways.entry(from).or_default();
        if report.serial < contact.serial {
            return false;
        }
        if contact.last.replace(now).is_none_or(|last| now - last > 2 * ANSWER_TIME) {
            contact.steady_since = now;
        }
        (contact.serial, contact.nodes, contact.cores) =
            (report.serial, report.nodes, report.cores);
        let census = self.censuses.entry(from.site).or_default();
        census.note_count(now, view, from.site, report.nodes);
        if let Some(kinds) = &report.node_kinds {
            census.note_kinds(now, kinds);
        }
        contact.disk_bytes = report.disk_bytes;
        contact.has_ranks = !report.gangs.gangs.is_empty();
        if !report.is_partial {
            contact.jobs.clear();
        }
        contact.jobs.extend(report.jobs.keys());
        contact.hung_since = contact.hung_since.or(Some(now)).filter(|_| holds_up_job);
        contact.descriptions.retain(|_, it| now < it.answer_due);
        view.catalog.leadership(from.site).is_some_and(|leadership| leadership.gateway == from)
    }

    /// Those of the `parts` that the directive with this serial must bring to the gateway.
    pub fn unconfirmed(
        &mut self,
        now: Time,
        gateway: Peer,
        serial: Serial,
        parts: Vec<JobDirective>,
    ) -> Vec<JobDirective> {
        let contact = self.gateways.entry(gateway).or_default();
        contact.told.unconfirmed(now, serial, parts, |job| {
            contact.jobs.contains(&job).then_some(contact.serial)
        })
    }

    /// Whether to send the gateway a job's description, which may be large.
    pub fn needs_spec(&mut self, now: Time, gateway: Peer, job: JobId, spec: &JobSpec) -> bool {
        let Contact { jobs, descriptions, .. } = self.gateways.entry(gateway).or_default();
        if jobs.contains(&job) || descriptions.get(&job).is_some_and(|it| now < it.answer_due) {
            return false;
        }
        let bytes = codec::encode(spec).len();
        let mut answer_due = now + ANSWER_TIME;
        if bytes > SMALL_DESCRIPTION_BYTES {
            let is_under_way = |job, it: &Description| {
                it.bytes > SMALL_DESCRIPTION_BYTES && now < it.answer_due && !jobs.contains(job)
            };
            let under_way = descriptions.iter().filter(|(job, it)| is_under_way(job, it));
            let under_way: usize = under_way.map(|(_, it)| it.bytes).sum();
            if under_way >= DESCRIPTION_WINDOW_BYTES {
                return false;
            }
            answer_due = answer_due + SLOWEST_LINK.time_for((under_way + bytes) as u64);
        }
        descriptions.insert(job, Description { bytes, answer_due });
        true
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
    /// which costs more than a slow leader does, but less than one that stops another job for good.
    fn is_too_sick(&self, now: Time, view: View, leader: Peer) -> bool {
        let stays_for_ranks = |contact: &Contact| {
            contact.has_ranks && contact.hung_since.is_none_or(|it| now - it < HUNG_LEADER_TIME)
        };
        !view.network.is_in_service(leader)
            && !self.gateways.get(&leader).is_some_and(stays_for_ranks)
    }

    /// Proposes a successor for each leader that is missing or sick, or is `full` and has no ranks.
    pub fn elect(&mut self, now: Time, view: View, full: &BTreeSet<Peer>) -> Vec<Command> {
        let gives_way = |leader: Peer| {
            full.contains(&leader) && self.gateways.get(&leader).is_some_and(|it| !it.has_ranks)
        };
        let mut elections = Vec::new();
        for (&gateway, contact) in &self.gateways {
            let leadership = view.catalog.leadership(gateway.site);
            let vacant = leadership.is_none_or(|leadership| {
                !self.is_alive(now, view, leadership.gateway)
                    || self.is_too_sick(now, view, leadership.gateway)
                    || gives_way(leadership.gateway) && !full.contains(&gateway)
            });
            let fit = || {
                view.network.is_in_service(gateway)
                    && contact.last.is_some_and(|last| now - last < ANSWER_TIME)
                    && (now - contact.steady_since >= ANSWER_TIME)
                    && (leadership.is_some() || self.is_first_alive(now, view, gateway))
            };
            let due =
                || self.elected_at.get(&gateway.site).is_none_or(|&at| now - at >= ANSWER_TIME);
            if vacant && due() && fit() {
                self.elected_at.insert(gateway.site, now);
                let epoch =
                    leadership.map_or(view.catalog.first_epoch(), |last| Epoch(last.epoch.0 + 1));
                elections.push(Command::Elect(Leadership { gateway, epoch }));
            }
        }
        elections
    }
}

pub(super) fn allowed_sites(view: View, needs: &Needs) -> impl Iterator<Item = Site> {
    // A site has no leader until its first election.
    let led = view.catalog.leaderships().map(|leadership| leadership.gateway.site);
    let members = view.members.iter().filter(|_| !Bug::LeaderlessSitesUncounted.is_planted());
    let others = members.filter(|peer| peer.role == Role::Gateway).map(|peer| peer.site);
    let sites = BTreeSet::from_iter(led.chain(others)).into_iter();
    sites.filter(move |&site| needs.allows_site(site) && !view.is_dismissed(site))
}
