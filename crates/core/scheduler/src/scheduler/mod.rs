//! The leading replica's decisions: who leads each site, each site's share, and what is saved.
//!
//! It sees sites and ranges of chunks, never nodes. No share is in the log: a new scheduler
//! learns them all again from one round of reports.

mod admission;
mod backups;
mod balance;
mod blame;
mod calibration;
mod census;
mod closing;
mod credits;
pub(crate) mod dismissals;
mod ending;
mod failing_fast;
mod failures;
mod fairness;
pub(crate) mod fit;
mod forecast;
mod gateway_room;
mod holders;
mod inheritance;
mod job;
mod job_history;
mod lease;
mod ledger;
mod loans;
mod overdue;
mod paces;
mod planning;
mod policies;
mod reducers;
mod resampling;
mod salvage;
mod share;
mod sites;
mod skips;
mod small;
mod stalls;
mod stealing;
mod thrashing;
mod told;
mod turns;
mod verification;
mod verify;
mod warming;
mod withdrawal;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

pub(crate) use admission::BEHIND_OTHERS;
use gridspan_catalog::{
    Command, View,
    message::Message,
    tuning::{REPORT_TIMEOUT, ROUND, SLOW_ROUND},
};
use gridspan_model::{
    Capacity, JobId, Needs, Peer, Resources, Role, Site, Time, User,
    planted::Bug,
    status::{JobRecord, Sample},
};
use gridspan_protocol::{
    carried::Carried,
    chain::ChainStep,
    message::{Directive, Report, Serial},
    reads::Finding,
};
use gridspan_reduce::reducer::Reducer;
use job::ScheduledJob;
pub(crate) use job_history::record_for_the_log;
pub use planning::{Answers, Questions};
use sites::Sites;

use crate::gang::GangScheduler;

pub const TICK: Duration = Duration::from_millis(50);

/// With so few jobs, rounds and plans cost nothing that matters.
const FEW_JOBS: usize = 16;
/// A round takes time for every job, here and at each site. So for each further job, news waits up to
/// this much longer for a round, and shares it with other news.
const ROUND_PAUSE_EACH: Duration = Duration::from_micros(300);
/// And a plan that nothing has upset lasts this much longer.
const PLAN_PAUSE_EACH: Duration = Duration::from_millis(20);

#[derive(Clone, Debug)]
pub(crate) enum Effect {
    Send(Peer, Message),
    Propose(Command),
    Plan(Questions),
    /// The log has the job's end, without these.
    Ended(JobId, Vec<Sample>),
}

pub(crate) struct Scheduler {
    serial: Serial,
    began: Time,
    /// Jobs before this one were there when this scheduler took over.
    first_own_job: Option<JobId>,
    last_round: Time,
    next_round: Time,
    next_credits: Time,
    sites: Sites,
    policies: policies::Policies,
    selection: reducers::ReducerSelection,
    jobs: BTreeMap<JobId, ScheduledJob>,
    /// The catalog's ended jobs whose trials have waited in vain, in case they are resumed.
    waited_in_vain: BTreeSet<JobId>,
    admission: admission::Admission,
    claims: withdrawal::Claims,
    waits: loans::Waits,
    fairness: fairness::Fairness,
    salvages: salvage::Salvages,
    gangs: GangScheduler,
    effects: VecDeque<Effect>,
}

impl Scheduler {
    pub fn new(now: Time, term: u64) -> Self {
        Self {
            serial: Serial { term, count: 0 },
            began: now,
            first_own_job: None,
            last_round: now,
            next_round: now,
            next_credits: now + credits::INTERVAL,
            policies: policies::Policies::default(),
            sites: Sites::new(now),
            selection: reducers::ReducerSelection::default(),
            jobs: BTreeMap::new(),
            waited_in_vain: BTreeSet::new(),
            admission: admission::Admission::default(),
            claims: <_>::default(),
            waits: loans::Waits::default(),
            fairness: fairness::Fairness::new(now),
            salvages: salvage::Salvages::default(),
            gangs: GangScheduler::default(),
            effects: VecDeque::new(),
        }
    }

    pub fn poll(&mut self) -> Option<Effect> {
        self.effects.pop_front()
    }

    pub fn job_record(&self, job: JobId) -> Option<&JobRecord> {
        self.jobs.get(&job).map(ScheduledJob::job_record).or_else(|| self.gangs.job_record(job))
    }

    pub fn nodes(&self, site: Site) -> u64 {
        self.sites.nodes(site)
    }

    pub fn cores(&self, site: Site) -> u64 {
        self.sites.cores(site)
    }

    /// The kinds of node that a site's leader has, and how many of each.
    pub fn node_counts(&self, leader: Peer) -> Vec<(Arc<Resources>, u32)> {
        let groups = self
            .gangs
            .availability(leader)
            .into_iter()
            .flat_map(|availability| &availability.groups);
        groups.map(|group| (group.resources.clone(), group.nodes)).collect()
    }

    /// Why a job with these needs fits nowhere, unless some site's nodes are unknown. The sites of
    /// all members count, even one that has never been in reach.
    pub fn refusal(&self, now: Time, view: View, needs: &Needs) -> Option<fit::Refusal> {
        let peers = view.network.reachable.iter().chain(view.members);
        let gateways = peers.filter(|peer| peer.role == Role::Gateway).copied();
        let sites = gateways.chain(view.site_leaders()).map(|gateway| gateway.site);
        let sites = sites.filter(|&site| !view.is_dismissed(site));
        let kinds = BTreeMap::from_iter(sites.map(|site| (site, self.sites.node_kinds(site))));
        let why = fit::refusal(needs, &kinds, |site| self.sites.most_nodes(view, site))?;
        let leaders = view.site_leaders().filter(|leader| needs.allows_site(leader.site));
        let mut known = leaders.filter_map(|leader| self.gangs.availability(leader));
        if known.any(|site| site.tenancy.terms.can_get_nodes_for(needs)) {
            return None;
        }
        let mut allowed = kinds.into_keys().filter(|&site| needs.allows_site(site));
        let restarting = allowed.find(|&site| self.sites.may_fit_soon(now, view, site, needs));
        Some(fit::Refusal { why, restarting })
    }

    /// Why the user's job could never run, if every site that it allows bars her at all hours.
    pub fn standing_bar(&self, view: View, user: User, needs: &Needs) -> Option<fit::Refusal> {
        let bars = |site: Site| {
            let leader = view.catalog.leadership(site)?.gateway;
            let terms = self.terms(leader).filter(|_| view.network.reachable.contains(&leader))?;
            let is_known = terms.edition.is_some() && !terms.are_outdated;
            (is_known && !terms.ever_admits(user)).then(|| site.to_string())
        };
        let barring = sites::allowed_sites(view, needs).map(bars).collect::<Option<Vec<_>>>()?;
        let why = format!(
            "no site's policy lets {user} run this job at any hour: ask the operator of {}, or change --sites",
            barring.join(" or ")
        );
        (!barring.is_empty()).then_some(fit::Refusal { why, restarting: None })
    }

    pub fn gangs(&self) -> &GangScheduler {
        &self.gangs
    }

    /// What this leader's policy comes to, if that has been heard.
    pub fn terms(&self, leader: Peer) -> Option<&gridspan_model::policy::Terms> {
        Some(&self.gangs.availability(leader)?.tenancy.terms)
    }

    /// Whether the site has chunks of any job that are not saved yet.
    pub fn has_share(&self, site: Site) -> bool {
        self.jobs.values().any(|run| run.has_unsaved_chunks(site))
    }

    pub fn handle_report(&mut self, now: Time, view: View, from: Peer, mut report: Report) {
        // Only a scheduler that this log has forgotten can have sent such a directive.
        if report.serial > self.serial {
            return;
        }
        let is_from_leader = self.sites.handle_report(now, view, from, &report);
        self.policies.hear(from, &report);
        self.gangs.handle_report(now, from, std::mem::take(&mut report.gangs));
        if !is_from_leader {
            return;
        }
        if !report.is_partial {
            self.salvages.handle_report(now, from, &report.jobs);
        }
        for (job, report) in report.jobs {
            if let Some(run) = self.jobs.get_mut(&job)
                && run.handle_report(now, view, from.site, report)
            {
                self.next_round = self.next_round.min(self.last_round + TICK);
            }
        }
    }

    /// Some of these ranks wait for their owner's job of this name.
    pub fn note_wait(&mut self, ranks: JobId, name: String) {
        self.waits.note(ranks, name);
    }

    pub fn closing_check_lacks_a_node(&self, job: JobId) -> bool {
        self.jobs.get(&job).is_some_and(|run| run.closing.waiting_for().is_some())
    }

    pub fn has_asked_for_closing_check(&self, job: JobId, site: Site) -> bool {
        self.jobs.get(&job).is_some_and(|run| run.closing.question_for(site).is_some())
    }

    pub fn handle_finding(&mut self, job: JobId, site: Site, number: u64, finding: Finding) {
        self.jobs.entry(job).and_modify(|run| run.closing.hear(site, number, finding));
    }

    /// Whoever proposes a job's end must have the log carry its result, if that is among the `offered`.
    pub fn advance(&mut self, now: Time, view: View, reducer: &Reducer, offered: &Carried) {
        let mut news = self.follow_catalog(now, view);
        for run in self.jobs.values_mut() {
            let inventories = reducer.inventories(now, view, run.job());
            if run.is_all_computed(&inventories) {
                news |= run.check_reads(now, view, &self.sites);
            }
            let ending = run.conclude(now, view, &inventories, offered);
            self.effects.extend(ending.map(Effect::Propose));
        }
        // Ranks are never preempted, so they wait for the divisible jobs that matter more.
        let is_outranked = |priority| {
            let mut above =
                self.jobs.values().filter(|it| view.catalog.priority(&it.spec) > priority);
            above.any(|run| run.can_use_slots(view, &self.sites))
        };
        let steps = self.gangs.advance(now, view, is_outranked);
        self.effects.extend(steps.into_iter().map(Effect::Propose));
        let elections = self.sites.elect(now, view, &self.gangs.full_gateways());
        self.effects.extend(elections.into_iter().map(Effect::Propose));
        self.effects.extend(self.sites.count_nodes(now, view.catalog).map(Effect::Propose));
        self.effects.extend(self.policies.unlogged(now, view.catalog).map(Effect::Propose));
        if now >= self.next_credits {
            self.next_credits = now + credits::INTERVAL;
            self.effects.extend(credits::unlogged(view, &self.jobs).map(Effect::Propose));
        }
        if news {
            self.next_round =
                self.next_round.min(self.last_round + ROUND_PAUSE_EACH * self.crowd());
        }
        if now >= self.next_round {
            (self.last_round, self.next_round) = (now, now + ROUND);
            self.revise(now, view, reducer);
            let salvaged =
                self.salvages.advance(now, view, reducer, &self.selection.reducers.needed);
            self.effects.extend(salvaged.into_iter().map(Effect::Propose));
            self.direct(now, view);
        }
    }

    fn crowd(&self) -> u32 {
        self.jobs.len().saturating_sub(FEW_JOBS) as u32
    }

    /// Takes up the jobs and leaders in the catalog. Returns whether the gateways should be told at
    /// once.
    fn follow_catalog(&mut self, now: Time, view: View) -> bool {
        let first_own_job = *self.first_own_job.get_or_insert(view.catalog.next_job());
        let open: BTreeMap<_, _> =
            view.catalog.divisible_jobs().map(|(id, s, w)| (id, (s, w))).collect();
        let jobs_changed = !open.keys().eq(self.jobs.keys());
        for (job, run) in self.jobs.extract_if(.., |job, _| !open.contains_key(job)) {
            self.waited_in_vain.extend(run.failures.has_waited_in_vain.then_some(job));
            self.effects.push_back(Effect::Ended(job, run.job_history.into_samples()));
        }
        for (job, (spec, work)) in open {
            self.jobs.entry(job).or_insert_with(|| {
                let entry = view.catalog.job(job).expect("it is open");
                let mut run = ScheduledJob::new(
                    now,
                    job,
                    spec,
                    work,
                    view.catalog.measurements(work),
                    job < first_own_job,
                );
                run.inherited = inheritance::Inherited::new(now, entry);
                run.ledger.await_inherited(&run.inherited.all);
                let earlier = entry.kept.inheritance.as_ref().map(|it| it.from);
                run.failures.has_waited_in_vain = earlier
                    .is_some_and(|it| self.waited_in_vain.contains(&it))
                    && !Bug::EveryResumptionWaits.is_planted();
                run.with_credits(now, &entry.credits)
            });
        }
        if jobs_changed {
            self.waited_in_vain.retain(|&job| view.catalog.job(job).is_some());
        }
        let changes = self.sites.follow_leaderships(view);
        for (site, text) in &changes {
            self.jobs.values_mut().for_each(|run| run.note_fault(view, Some(*site), text.clone()));
        }
        jobs_changed || !changes.is_empty()
    }

    fn revise(&mut self, now: Time, view: View, reducer: &Reducer) {
        let site_cores = self.sites.site_cores(now, view);
        let lenders = self.waits.lenders(view.catalog);
        for (job, run) in &mut self.jobs {
            run.lenders = lenders.get(job).cloned().unwrap_or_default();
            run.note_stall(now, &site_cores);
            run.note_lack_of_slots(now, view, &self.sites, self.admission.do_ranks_lack_room);
        }
        for reader in stalls::readers_in_the_way(now, view, &self.jobs) {
            self.effects.push_back(Effect::Propose(Command::Chain(ChainStep::StartAgain(reader))));
        }
        self.claims.enforce(now, view, &mut self.jobs, &self.admission);
        let cores: u64 = site_cores.values().sum();
        let nodes: u64 = site_cores.keys().map(|&site| self.sites.nodes(site)).sum();
        let mean_node = Capacity { cores: (cores / nodes.max(1)) as u32, ..Capacity::default() };
        let contending = self.jobs.values().filter(|run| !run.withdrawal.is_pausing(now));
        let open_jobs = contending.map(|run| run.open_job(view, mean_node));
        let ranks = fairness::ranks(view.catalog, mean_node);
        let disks = &self.sites.disks();
        let consortium = admission::Consortium { site_cores: &site_cores, disks, mean_node };
        let (admitted, start) = self.admission.admit(now, view, consortium, open_jobs, &lenders);
        self.effects.extend(start.map(Effect::Propose));
        let fair_shares = self.fairness.apportion(now, admitted, &ranks, cores);
        self.choose_reducers(now, view, reducer, &site_cores);
        let learnt = now - self.began >= REPORT_TIMEOUT;
        let plan_pause = PLAN_PAUSE_EACH * fair_shares.len().saturating_sub(FEW_JOBS) as u32;
        let held_up = self.jobs.values().flat_map(|run| run.sites_held_up(view)).collect();
        let lowest = self.jobs.values().map(|run| view.catalog.priority(&run.spec)).min();
        let mut of_jobs = Vec::new();
        let mut loads = small::Loads::of(self.jobs.values(), cores);
        for (job, run) in &mut self.jobs {
            run.note_saved(now, &reducer.inventories(now, view, *job));
            if let Some(&fair_share) = fair_shares.get(job) {
                // A job from before this scheduler may have lost nodes that it never saw.
                run.failures.has_one_node = Some(*job) >= self.first_own_job
                    && self.sites.have_one_node(now, view, &run.work.needs);
                run.plan_pause = plan_pause;
                run.may_preempt = Some(view.catalog.priority(&run.spec)) > lowest;
                run.stall.has_left_room &= run.stall.is_parked();
                run.note_absent_witnesses(view, &self.sites, Some(*job) < self.first_own_job);
                run.note_awaited_verifiers(now, view, &self.sites, &held_up, &self.gangs);
                let sites = (&self.sites, &site_cores);
                run.revise_reach(now, view, sites, &mut loads, SLOW_ROUND + plan_pause);
                let question =
                    run.revise(now, view, &site_cores, &self.selection, fair_share, learnt);
                run.require_second_host(now, view, &self.sites);
                of_jobs.extend(question.map(|question| (*job, question)));
                for leader in view.site_leaders() {
                    if let Some(nodes) = self.gangs.availability(leader) {
                        run.note_unfit_nodes(view, leader.site, nodes);
                    }
                }
            }
            run.update_history(now, view);
        }
        if !of_jobs.is_empty() {
            self.effects.push_back(Effect::Plan(Questions { term: self.serial.term, of_jobs }));
        }
    }

    pub fn handle_answers(&mut self, now: Time, view: View, answers: Answers) {
        if answers.term != self.serial.term {
            return;
        }
        let mut has_news = false;
        for (job, answer) in answers.of_jobs {
            if let Some(run) = self.jobs.get_mut(&job) {
                has_news |= run.handle_answer(now, view, answer);
            }
        }
        if has_news {
            self.direct(now, view);
        }
    }

    fn choose_reducers(
        &mut self,
        now: Time,
        view: View,
        reducer: &Reducer,
        site_cores: &BTreeMap<Site, u64>,
    ) {
        if self.selection.reducers.needed.is_empty() {
            self.selection.reducers = reducer.reducers().clone();
        }
        let expected = |site| self.jobs.values().map(|run| run.expected_of(site)).sum::<u64>();
        let work = site_cores.iter().map(|(&site, &cores)| {
            (site, if self.jobs.is_empty() { cores } else { expected(site) })
        });
        let stuck = self.jobs.values().any(|run| run.is_stuck_saving(now));
        let recipient = reducers::Recipient::of(self.jobs.values()).filter(|_| std::env::var_os("GRIDSPAN_TRY_BEFORE").is_none());
        self.selection.revise(now, view, &work.collect(), recipient, stuck);
        let dense = Vec::from_iter(self.jobs.values().filter(|run| run.is_dense()));
        let expected = |&site| (site, dense.iter().map(|run| run.expected_of(site)).sum());
        let is_young = dense.iter().any(|run| run.is_young());
        let work = site_cores.keys().map(expected).collect();
        self.selection.deal_tiles(now, view.network, &work, is_young);
    }

    fn direct(&mut self, now: Time, view: View) {
        self.serial.count += 1;
        let open = view.catalog.jobs_at_sites();
        for &peer in &view.network.reachable {
            let message = match peer.role {
                Role::Gateway => Message::Directive(self.directive(now, view, peer, open.clone())),
                _ => Message::Reducers(self.selection.reducers.clone()),
            };
            self.effects.push_back(Effect::Send(peer, message));
        }
    }

    fn directive(&mut self, now: Time, view: View, gateway: Peer, open: Vec<JobId>) -> Directive {
        let leadership = view.catalog.leadership(gateway.site);
        let leads = leadership.is_some_and(|leadership| leadership.gateway == gateway);
        let jobs = self
            .jobs
            .values()
            .filter(|run| leads && run.is_admitted() && run.is_known_at(gateway.site));
        let directives = jobs.map(|run| {
            let with_spec = self.sites.needs_spec(now, gateway, run.job(), &run.spec);
            let mut directive = run.directive_for(gateway.site, with_spec);
            directive.is_input_touched =
                view.catalog.job(run.job()).is_some_and(|it| it.kept.is_input_touched);
            directive.parent = run.lender_at(view, gateway.site);
            directive
        });
        let mut jobs = Vec::from_iter(directives);
        if leads {
            jobs.extend(self.salvages.directives(gateway.site, |job| {
                let spec = &view.catalog.job(job)?.spec;
                self.sites.needs_spec(now, gateway, job, spec).then(|| spec.clone())
            }));
        }
        let policy_facts = self.policies.facts_for(view.catalog, gateway, &jobs);
        let is_small =
            |job| self.crowd() > 0 && self.jobs.get(&job).is_some_and(ScheduledJob::is_at_one_site);
        let small = jobs.extract_if(.., |part| is_small(part.job)).collect();
        jobs.extend(self.sites.unconfirmed(now, gateway, self.serial, small));
        let output_bytes = self.jobs.values().map(ScheduledJob::output_bytes).max();
        Directive {
            policy_facts,
            lineage: view.catalog.lineage().latest(),
            serial: self.serial,
            leadership,
            jobs,
            gangs: self.gangs.directives(view.catalog, gateway),
            leaders: self.sites.leaders(),
            reducers: self.selection.for_site(gateway.site, output_bytes.unwrap_or(0)),
            next_job: view.catalog.next_job(),
            open,
            withdrawn: self
                .jobs
                .iter()
                .filter_map(|(&job, run)| run.withdrawal.at.and(Some(job)))
                .collect(),
            voters: view.voters.to_vec(),
        }
    }
}
