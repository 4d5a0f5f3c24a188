//! A gateway: it stands by, or it leads its site.
//!
//! A leader keeps no state that cannot be rebuilt. Its share comes from the scheduler, and all else
//! from asking its nodes, which keep a session with the standby too.

mod context;
mod deadlines;
mod hosts;
mod interface;
mod job;
mod leader;
mod losses;
mod node_table;
mod pace;
mod partials;
mod prefetcher;
mod slices;
mod status_log;
mod stripes;
mod tenants;
mod uploading;
mod warming;
mod witness;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use context::SiteContext;
use gridspan_catalog::{bounds::Bounded, message::Message, tuning::ROUND};
use gridspan_model::{
    Chunk, ChunkSet, HostId, JobId, NodeId, Peer, Role, Site, Time, job::JobSpec, policy::Terms,
};
use gridspan_protocol::{
    gang,
    message::{Directive, Hello, Report, Serial},
    site::PolicyFacts,
};
pub use interface::*;
use leader::Leader;
pub use tenants::{NodeCount, Occupancy};
use warming::Warmer;

use crate::gang::SiteAgent;

pub const TICK: Duration = Duration::from_millis(50);
/// Bounds a report. Cached chunks that it leaves out are still used if they are assigned here.
const MOST_CACHED_RANGES: usize = 512;

/// With no more jobs than this, every report is whole.
const FEW_JOBS: usize = 4;

/// A gateway's state machine.
pub struct Gateway {
    site: SiteContext,
    sessions: BTreeMap<NodeId, Hello>,
    /// The leader is not told of their nodes, which would take chunks and never finish them.
    hung_hosts: BTreeSet<HostId>,
    scheduler: Option<Peer>,
    voters: Vec<Peer>,
    applied: Serial,
    seen: Option<gridspan_protocol::lineage::Position>,
    /// The descriptions in directives that were overtaken, as a large one is by the next small one.
    overtaken: BTreeMap<JobId, Arc<JobSpec>>,
    next_report: Time,
    leader: Option<Leader>,
    site_agent: SiteAgent,
    /// The gangs whose ranks run behind this gateway, the oldest first.
    ranks: Vec<(gang::GangId, gridspan_protocol::site::Tenant)>,
    /// By this gateway's own copy of the policy. Those in force are in `site`.
    own_terms: Arc<Terms>,
    policy_facts: PolicyFacts,
    warmer: Warmer,
    compression: BTreeMap<JobId, f64>,
}

impl Gateway {
    /// `buffer_bytes` bounds the chunks that it fetches ahead of its nodes.
    pub fn new(me: Peer, buffer_bytes: u64) -> Self {
        Self {
            site: SiteContext::new(me, buffer_bytes),
            sessions: BTreeMap::new(),
            hung_hosts: BTreeSet::new(),
            scheduler: None,
            voters: Vec::new(),
            applied: Serial::default(),
            seen: None,
            overtaken: BTreeMap::new(),
            next_report: Time::default(),
            leader: None,
            site_agent: SiteAgent::default(),
            ranks: Vec::new(),
            own_terms: Arc::default(),
            policy_facts: PolicyFacts::default(),
            warmer: Warmer::default(),
            compression: BTreeMap::new(),
        }
    }

    pub fn scheduler(&self) -> Option<Peer> {
        self.scheduler
    }

    /// The replicas that vote, or none until a scheduler has named them.
    pub fn voters(&self) -> &[Peer] {
        &self.voters
    }

    pub fn leader_of(&self, site: Site) -> Option<Peer> {
        self.site.leaders.get(&site).copied()
    }

    /// Whether the site has ranks, or chunks that are not saved. Only its leader knows.
    pub fn is_site_busy(&self) -> Option<bool> {
        Some(self.leader.as_ref()?.has_unsaved_chunks()? || self.site_agent.has_ranks())
    }

    /// For each job, the part of its chunks' bytes that has lately had to cross the links.
    pub fn set_compression(&mut self, parts_sent: BTreeMap<JobId, f64>) {
        self.compression = parts_sent;
    }

    /// The node of each host that keeps the job's files there.
    pub fn keepers(&self, job: JobId) -> impl Iterator<Item = &gridspan_protocol::message::Hello> {
        self.leader.iter().flat_map(move |leader| leader.keepers(job))
    }

    /// How long the job's chunks are expected still to take. Zero once all are saved, and for a job
    /// that this gateway does not lead.
    pub fn time_left(&self, job: JobId) -> Duration {
        self.leader.as_ref().and_then(|leader| leader.time_left(job)).unwrap_or_default()
    }

    /// The reason for an [`Effect::Fetch`] that has just been polled.
    pub fn reason_to_fetch(&self, job: JobId, chunk: Chunk) -> FetchReason {
        self.leader
            .as_ref()
            .and_then(|leader| leader.reason_to_fetch(job, chunk))
            .unwrap_or_default()
    }

    /// The jobs whose closing check the scheduler wants of this site, with its questions' numbers.
    pub fn closing_checks(&self) -> impl Iterator<Item = (&JobId, &u64)> {
        self.leader.iter().flat_map(|leader| &leader.closing_checks)
    }

    /// The chunks that the job's result lacks, if the scheduler wants their digests.
    pub fn left_out(&self, job: JobId) -> Option<&ChunkSet> {
        self.leader.as_ref()?.left_out.get(&job)
    }

    /// Whether it is certain that no earlier leader of the site has had the job.
    pub fn is_first_leader_of(&self, job: JobId) -> bool {
        self.leader.as_ref().and_then(|leader| leader.first_own_job).is_some_and(|own| own <= job)
    }

    /// Whether the log says that an input of the job has been touched.
    pub fn is_input_touched(&self, job: JobId) -> bool {
        self.leader.as_ref().is_some_and(|leader| leader.touched_inputs.contains(&job))
    }

    /// What it may keep on its disk in all.
    pub fn set_disk_budget(&mut self, bytes: u64) {
        self.site.disk_bytes = Some(bytes);
    }

    pub fn poll(&mut self) -> Option<Effect> {
        self.site.effects.pop_front().or_else(|| self.warmer.poll())
    }

    pub fn handle(&mut self, now: Time, mut event: Event) {
        self.site.now = now;
        // The jobs whose news should not wait for the next whole report.
        let mut urgent = BTreeSet::new();
        match &mut event {
            Event::Tick(network) => {
                self.site.network = network.clone();
                self.follow_hung_hosts();
                for (job, chunk) in self.site.recover_transfers() {
                    self.leader.iter_mut().for_each(|it| it.lose_chunk(&mut self.site, job, chunk));
                }
                let effects = self.site_agent.expire(now, self.site.me);
                self.emit_for_gangs(effects);
            }
            Event::Gang(gang, status) => self.site_agent.note(*gang, status.clone()),
            Event::Message { from, message: Message::Directive(directive) } => {
                if from.role != Role::Replica {
                    return;
                }
                if self.doubts(*from, directive) || directive.serial <= self.applied {
                    let jobs = directive.jobs.iter_mut();
                    return self
                        .overtaken
                        .extend(jobs.filter_map(|it| Some((it.job, it.spec.take()?))));
                }
                let mut overtaken = std::mem::take(&mut self.overtaken);
                for job in directive.jobs.iter_mut().filter(|it| it.spec.is_none()) {
                    job.spec = overtaken.remove(&job.job);
                }
                directive.bound();
                self.note_policy_facts(&directive.policy_facts);
                self.note_leadership(*from, directive);
                self.direct_gangs(&directive.gangs);
                self.warmer.apply_directive(directive, self.leader.is_some());
            }
            Event::Message { from, message: Message::Assurance(assurance) }
                if from.role == Role::Replica =>
            {
                self.take_assurance(*assurance);
            }
            Event::Deferred(warming) => self.warmer.add(warming.clone()),
            Event::Step(part) if self.leader.is_none() => {
                self.site.emit(Effect::GiveUpStep(part.job(), "the site has another leader".into()))
            }
            Event::Warmed => self.warmer.finish(),
            Event::CacheCleared => self.warmer.clear(),
            Event::Confirmed { job, chunks } => {
                self.site.confirmed.entry(*job).or_default().extend(chunks.ranges())
            }
            Event::Cached { job, chunks } => {
                let is_first = self.site.cached.insert(*job, std::mem::take(chunks)).is_none();
                urgent.extend(is_first.then_some(*job));
            }
            Event::Fetched { job, chunk, outcome } => {
                self.site.stripes.fetched(*job, *chunk, outcome.is_ok());
            }
            Event::Uploaded { job, partial, .. } => self.site.stripes.uploaded(*job, *partial),
            Event::NodeJoined(hello) => drop(self.sessions.insert(hello.node, hello.clone())),
            Event::NodeSaid(_, said) => said.bound(),
            Event::NodeLeft(node) => drop(self.sessions.remove(node)),
            _ => {}
        }
        let is_hidden =
            matches!(&event, Event::NodeJoined(hello) if self.hung_hosts.contains(&hello.host));
        if let Some(leader) = self.leader.as_mut().filter(|_| !is_hidden) {
            leader.handle(&mut self.site, event);
        }
        // A job's end waits for the report that counts its last chunks, so a report goes out with
        // each upload.
        urgent.extend(self.site.effects.iter().filter_map(|effect| match effect {
            Effect::Upload { job, .. } => Some(*job),
            _ => None,
        }));
        let early = if self.site.has_news { ROUND.saturating_sub(TICK) } else { Duration::ZERO };
        if now + early >= self.next_report {
            self.report(None);
        } else if !urgent.is_empty() {
            self.report((self.site.cached.len() > FEW_JOBS).then_some(&urgent));
        }
    }

    /// To the leader, a host's nodes leave when its disk or its mount hangs, and join when it works again.
    fn follow_hung_hosts(&mut self) {
        let hung = self.site.network.sick.hung_hosts().collect();
        let before = std::mem::replace(&mut self.hung_hosts, hung);
        let Some(leader) = &mut self.leader else { return };
        for host in before.symmetric_difference(&self.hung_hosts) {
            for hello in self.sessions.values().filter(|hello| hello.host == *host) {
                let event = match before.contains(host) {
                    true => Event::NodeJoined(hello.clone()),
                    false => Event::NodeLeft(hello.node),
                };
                leader.handle(&mut self.site, event);
            }
        }
    }

    fn note_leadership(&mut self, scheduler: Peer, directive: &Directive) {
        if self.scheduler.replace(scheduler) != Some(scheduler) {
            self.next_report = self.site.now;
        }
        self.applied = directive.serial;
        self.seen = directive.lineage.last().copied();
        self.voters.clone_from(&directive.voters);
        self.site.leaders.clone_from(&directive.leaders);
        self.site.reducers.clone_from(&directive.reducers);
        let epoch = directive.leadership.filter(|r| r.gateway == self.site.me).map(|r| r.epoch);
        if epoch == self.leader.as_ref().map(Leader::epoch) {
            return;
        }
        if let Some(deposed) = self.leader.take() {
            deposed.resign(&mut self.site);
        }
        self.site.emit(Effect::Leadership(epoch));
        self.site.losses = losses::Losses::new(self.site.now);
        let nodes = self.sessions.values().filter(|hello| !self.hung_hosts.contains(&hello.host));
        self.leader = epoch.map(|epoch| Leader::new(&mut self.site, epoch, nodes));
    }

    fn direct_gangs(&mut self, directives: &[gang::GangDirective]) {
        let (site, leader) = (&mut self.site, &mut self.leader);
        let (now, me) = (site.now, site.me);
        let reserve = |gang, work: &_, slots| leader.as_mut()?.place_ranks(site, gang, work, slots);
        let effects = self.site_agent.apply_directives(now, me, directives, reserve);
        self.emit_for_gangs(effects);
    }

    /// On `only` these jobs, or on all.
    fn report(&mut self, only: Option<&BTreeSet<JobId>>) {
        let Some(scheduler) = self.scheduler else { return };
        if only.is_none() {
            (self.next_report, self.site.has_news) = (self.site.now + ROUND, false);
        }
        let mut report =
            Report { serial: self.applied, disk_bytes: self.site.disk_bytes, ..Report::default() };
        report.is_partial = only.is_some();
        report.policy_edition = self.own_terms.edition;
        report.ranks = self.ranks.iter().map(|(_, job)| (job.job, (job.user, job.holds))).collect();
        report.gangs.gangs = self.site_agent.report();
        if let Some(leader) = &mut self.leader {
            leader.report(&self.site, &mut report, only);
        }
        // A job's first report decides its shares, so it waits to know what is cached.
        report.jobs.retain(|job, report| {
            report.compression_ratio = self.compression.get(job).copied();
            self.site.cached.get(job).map(|all| report.cached = longest_ranges(all)).is_some()
        });
        self.site.emit(Effect::Send(scheduler, Message::Report(report)));
    }
}

fn longest_ranges(chunks: &ChunkSet) -> ChunkSet {
    let mut ranges: Vec<_> = chunks.ranges().collect();
    ranges.sort_by_key(|range| std::cmp::Reverse(range.end - range.start));
    ranges.into_iter().take(MOST_CACHED_RANGES).collect()
}
