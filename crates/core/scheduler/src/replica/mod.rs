//! A whole replica: the log, the catalog that it builds, the reducer and the blob store's scrubber,
//! and on the leader the scheduler and the users' requests.

mod backlog;
mod carrying;
mod chains;
mod doubts;
mod drafts;
mod inbox;
mod interface;
mod kept_work;
mod membership;
mod operations;
mod ownership;
mod requests;
mod responses;
mod retry;
mod roll_calls;
mod samples;
pub mod scrubber;
mod sealing;
mod sharing;
#[cfg(test)]
mod tests;
mod watchdog;

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use gridspan_catalog::{
    Catalog, Collection, Command, Ticket, View,
    bounds::Bounded,
    copies::{
        Copies, Report,
        roll_call::{RollCalls, Subject},
    },
    message::Message,
    room::{self, Rooms},
    tuning::SLOW_ROUND,
};
use gridspan_consensus::{self as consensus, Consensus, Index};
pub use gridspan_consensus::{
    Durable, HEARTBEAT, Readings, SiteAtStart, Start, Write, WriteNumber, objection_to_retiring,
};
use gridspan_model::{Network, Peer, Role, Site, Time, membership::Membership};
use gridspan_protocol::{
    carried::Carried,
    gang::Step,
    request::{Operation, Request, Response},
};
use gridspan_reduce::reducer::{self, Reducer};
pub use inbox::{Inbox, Overflow};
pub use interface::*;
pub use kept_work::{Restock, Restocked, Stock};

use self::{
    kept_work::KeptWork, requests::Requests, scrubber::Scrubber, sealing::Seals, watchdog::Watchdog,
};
use crate::scheduler::{self, Scheduler};

/// A replica's state machine.
pub struct Replica {
    me: Peer,
    log: Consensus<Catalog>,
    environment: Environment,
    /// The last entry of which the reducer and the scrubber have been told.
    applied: Index,
    /// `None` until the replica has caught up.
    reducer: Option<Reducer>,
    collecting: Option<Collection>,
    /// What the driver was last told that the log carries.
    carried: Carried,
    scrubber: Scrubber,
    kept_work: KeptWork,
    roll_calls: RollCalls,
    samples: samples::KeptSamples,
    next_report: Time,
    next_membership_round: Time,
    lead: Option<LeaderState>,
    effects: VecDeque<Effect>,
}

#[derive(Default)]
struct Environment {
    network: Arc<Network>,
    voters: Vec<Peer>,
    /// By this entry of the log, the voters were as they are now.
    voters_since: Index,
    copies: Copies,
    members: Vec<Peer>,
    membership: Option<Arc<Membership>>,
    rooms: Rooms,
    host_rooms: Rooms,
    draining: BTreeSet<Site>,
    wall_clock: Duration,
}

/// What a replica has only while it leads, for one term.
struct LeaderState {
    term: u64,
    scheduler: Scheduler,
    /// The scheduler's commands, which wait while the log tries to hand its lead to another.
    unproposed: Vec<Command>,
    seals: Seals,
    doubts: doubts::Doubts,
    drafts: drafts::Drafts,
    has_proposed_takeover: bool,
    has_fresh_numbers: bool,
    requests: Requests,
    watchdog: Watchdog,
    /// When it began to lead, and what the log's clock read then.
    clock: (Time, Duration),
    next_passage: Time,
    /// The small results that replicas have lately made.
    offered: Carried,
    next_release: Time,
}

impl Environment {
    fn view<'a>(&'a self, log: &'a Consensus<Catalog>) -> Option<View<'a>> {
        let Self { network, voters, draining, wall_clock, .. } = self;
        Some(View {
            rooms: &self.rooms,
            members: &self.members,
            membership: self.membership.as_deref(),
            catalog: log.state()?.0,
            network,
            voters,
            draining,
            wall_clock: *wall_clock,
        })
    }
}

/// The gateways of a replica's site, who witness its writes.
pub fn gateways_beside(replica: Peer, membership: &Membership) -> Vec<Peer> {
    let listed = membership.gateways().map(|(gateway, _)| gateway);
    listed
        .filter(|&gateway| gateway.site == replica.site && membership.has_joined(gateway))
        .collect()
}

impl Replica {
    pub fn new(now: Time, start: Start) -> Self {
        let mut replica = Self {
            me: start.me,
            roll_calls: RollCalls::new(start.seed),
            samples: <_>::default(),
            next_report: now,
            log: Consensus::new(now, start),
            environment: Environment::default(),
            applied: 0,
            reducer: None,
            collecting: None,
            carried: Carried::default(),
            scrubber: Scrubber::default(),
            kept_work: KeptWork::default(),
            next_membership_round: now,
            lead: None,
            effects: VecDeque::new(),
        };
        replica.settle(now);
        replica
    }

    pub fn handle(&mut self, now: Time, event: Event) {
        self.take(now, event);
        self.settle(now);
    }

    /// For an event that others are waiting behind. What takes time for each open job is left to
    /// the [`settle`](Self::settle) that must follow the last of them, unless the catalog has
    /// changed and the event may depend on it. With a long queue, events would otherwise come faster
    /// than they are handled.
    pub fn handle_one_of_many(&mut self, now: Time, event: Event) {
        let is_of_log = matches!(
            event,
            Event::Persisted(_)
                | Event::Message { message: Message::Consensus(_) | Message::Receipt(_), .. }
        );
        if !is_of_log && self.log.state().is_some() && self.applied != self.log.applied() {
            self.settle(now);
        }
        let before = (self.log.leading(), self.log.state().is_some());
        self.take(now, event);
        if before != (self.log.leading(), self.log.state().is_some()) {
            return self.settle(now);
        }
        self.follow_epoch(now);
        self.gather_effects();
    }

    fn take(&mut self, now: Time, event: Event) {
        match event {
            Event::Tick { network, wall_clock } => self.tick(now, network, wall_clock),
            Event::Room(bytes) => {
                self.environment.rooms.insert(self.me, bytes);
                self.tell_voters(Message::Room(bytes));
            }
            Event::HostRoom(bytes) => {
                self.environment.host_rooms.insert(self.me, bytes);
                self.tell_voters(Message::HostRoom(bytes));
            }
            Event::Membership(membership) => {
                self.environment.draining = membership.draining.clone();
                self.environment.members = membership.members.iter().map(|it| it.peer).collect();
                if membership.site(self.me.site).is_some() {
                    let gateways = gateways_beside(self.me, &membership);
                    self.log.handle(now, consensus::Event::Gateways(gateways));
                }
                self.environment.membership = Some(membership);
            }
            Event::Message { from, message } => self.receive(now, from, message),
            Event::Persisted(number) => self.log.handle(now, consensus::Event::Persisted(number)),
            Event::Request { ticket, request, .. }
                if self.rollback().is_some()
                    && !matches!(request, Request::Operate(Operation::AcceptRollback)) =>
            {
                self.refuse(ticket)
            }
            Event::Request { ticket, user, request } => match &mut self.lead {
                Some(lead) => {
                    if let (Role::Gateway, &Request::Compared(job, number, finding)) =
                        (user.role, &request)
                    {
                        lead.scheduler.handle_finding(job, user.site, number, finding);
                    }
                    let request = match request {
                        Request::WaitAmongRanks(name, ranks) => {
                            let running =
                                self.log.state().and_then(|(catalog, _)| catalog.job(ranks));
                            if running.is_some_and(|entry| entry.belongs_to(user)) {
                                lead.scheduler.note_wait(ranks, name.clone());
                            }
                            Request::Wait(name)
                        }
                        other => other,
                    };
                    lead.requests.add(ticket, user, request)
                }
                None => self.refuse(ticket),
            },
            Event::HungUp(ticket) => self.lead.iter_mut().for_each(|l| l.requests.remove(ticket)),
            Event::Reducer(event) => {
                if let reducer::Event::Finished { job, outcome: Ok((result, _)) } = event {
                    self.scrubber.made(now, job, result);
                }
                self.tell_reducer(now, event);
            }
            Event::StoreHostsChanged => self.kept_work.doubt(),
            Event::PreviewDamaged(job) => self.kept_work.doubt_job(job),
            Event::Uncounted(uncounted) => self.scrubber.uncounted = uncounted,
            Event::SamplesFound(job, samples) => self.keep_samples(job, samples),
            Event::Made(result) => self.offer(result),
            Event::Restocked(restocked) => {
                self.kept_work.end(now, restocked);
                self.restock(now);
            }
            Event::Planned(answers) => {
                if let Some((lead, view)) = self.lead.as_mut().zip(self.environment.view(&self.log))
                {
                    lead.scheduler.handle_answers(now, view, answers);
                }
            }
            Event::BlobStore(event) => {
                if let (scrubber::Event::Lost(blob), Some(reducer)) = (event, &mut self.reducer) {
                    reducer.forget_result(blob);
                }
                // What it learns of a blob that it does not know to be named would be dropped.
                if let (scrubber::Event::Repaired { .. }, Some((catalog, _))) =
                    (event, self.log.state())
                {
                    self.scrubber.follow(now, catalog, self.applied);
                }
                self.scrubber.handle(now, event);
            }
        }
    }

    pub fn poll(&mut self) -> Option<Effect> {
        self.effects.pop_front()
    }

    /// `None` until the replica has caught up. It may lag behind the leader's.
    pub fn catalog(&self) -> Option<&Catalog> {
        Some(self.log.state()?.0)
    }

    /// The replica that leads, as far as this one knows.
    pub fn leader(&self) -> Option<Peer> {
        self.log.leader()
    }

    /// See [`Consensus::readings`].
    pub fn readings(&self) -> &Readings {
        self.log.readings()
    }

    /// See [`Consensus::vouches_for`].
    pub fn vouches_for(&self, write: WriteNumber) -> bool {
        self.log.vouches_for(write)
    }

    pub fn why_waiting(&self) -> Option<String> {
        self.rollback().or_else(|| self.log.why_waiting())
    }

    fn tick(&mut self, now: Time, network: Arc<Network>, wall_clock: Duration) {
        self.log.handle(now, consensus::Event::Tick(network.clone()));
        // A replica that goes out of reach may come back as another build.
        let (before, support) = (&self.environment.network, &mut self.roll_calls.roll.support);
        support.retain(|it, _| network.reachable.contains(it) || !before.reachable.contains(it));
        (self.environment.network, self.environment.wall_clock) = (network, wall_clock);
        self.follow_log(now);
        self.tell_reducer(now, reducer::Event::Tick);
        self.list_replicas();
        if let Some((catalog, _)) = self.log.state() {
            if self.scrubber.is_due(now) {
                self.scrubber.follow(now, catalog, self.applied);
            }
            // After a rollback, a blob that the log does not name may be a lost job's result.
            let is_current = self.log.leader().is_some() && catalog.lineage().rollback().is_none();
            self.scrubber.advance(now, is_current);
            self.survey_repairs(now);
            self.restock(now);
            self.report_copies(now);
            self.apply_membership(now);
            self.pass_time(now);
            self.release_carried(now);
            self.lead.iter_mut().for_each(|lead| lead.drafts.review(now, &mut self.log));
        }
        if let (Some(lead), Some((catalog, _))) = (&mut self.lead, self.log.state()) {
            let progress = |job| Some((job, &lead.scheduler.job_record(job)?.progress));
            let open = catalog.jobs_at_sites().into_iter().filter_map(progress);
            lead.watchdog.observe(now, &self.environment.network, open);
        }
    }

    fn pass_time(&mut self, now: Time) {
        let Some(lead) = self.lead.as_mut().filter(|lead| now >= lead.next_passage) else { return };
        lead.next_passage = now + SLOW_ROUND;
        let (since, clock) = lead.clock;
        let passage = self.catalog().and_then(|catalog| catalog.passage_to(clock + (now - since)));
        passage.inspect(|command| _ = self.log.propose(command));
    }

    fn tell_voters(&mut self, message: Message) {
        let others = self.environment.voters.iter().filter(|&&voter| voter != self.me);
        self.effects.extend(others.map(|&voter| Effect::Send(voter, message.clone())));
    }

    fn receive(&mut self, now: Time, from: Peer, message: Message) {
        match (message, from.role) {
            (Message::Consensus(envelope), Role::Replica) => {
                self.roll_calls.roll.support.insert(from, envelope.roll_calls);
                self.log.handle(now, consensus::Event::Message { from, envelope });
            }
            (Message::Report(mut report), Role::Gateway) => {
                report.bound();
                if let Some((lead, view)) = self.lead.as_mut().zip(self.environment.view(&self.log))
                {
                    lead.scheduler.handle_report(now, view, from, report);
                }
            }
            (Message::Doubt(doubt), Role::Gateway) => self.hear_doubt(from, doubt),
            (Message::Room(bytes), Role::Replica) => _ = self.environment.rooms.insert(from, bytes),
            (Message::HostRoom(bytes), Role::Replica) => {
                _ = self.environment.host_rooms.insert(from, bytes)
            }
            (Message::Receipt(receipt), Role::Gateway) => {
                self.log.handle(now, consensus::Event::Receipt { from, receipt })
            }
            (Message::Stored(stored_through), Role::Replica)
                if self.roll_calls.roll.is_older(from) =>
            {
                let restarts = self.log.restarts();
                let report = Report { restarts, stored_through, ..Report::default() };
                self.environment.copies.record(from, report);
            }
            (Message::Copies(report), Role::Replica) => {
                self.environment.copies.record(from, report)
            }
            (Message::RollCall(question), Role::Replica) => {
                let answer = self.scrubber.answer(now, &question);
                self.effects.push_back(Effect::Send(from, Message::Present(answer)));
            }
            (Message::Present(answer), Role::Replica) => self.roll_calls.hear(from, answer),
            (Message::Samples(job, samples), Role::Replica) => self.store_samples(job, samples),
            (Message::Offer(result), Role::Replica) => self.take_offer(result),
            (message, Role::Replica) => {
                self.tell_reducer(now, reducer::Event::Message { from, message })
            }
            _ => {}
        }
    }

    fn tell_reducer(&mut self, now: Time, event: reducer::Event) {
        if let Some((reducer, view)) = self.reducer.as_mut().zip(self.environment.view(&self.log)) {
            reducer.handle(now, view, event);
        }
    }

    fn advance_reducer(&mut self, now: Time) {
        if let Some((reducer, view)) = self.reducer.as_mut().zip(self.environment.view(&self.log)) {
            reducer.advance(now, view);
        }
    }

    /// Lets each part act on what the others have done, and gathers their effects. Nothing that can
    /// be done now is left for a tick.
    pub fn settle(&mut self, now: Time) {
        self.follow_log(now);
        self.advance_reducer(now);
        self.follow_epoch(now);
        if self.catalog().is_some_and(|catalog| !catalog.is_taken_over()) {
            self.propose_takeover();
        } else {
            self.propose_fresh_numbers();
            self.answer_doubts();
            self.schedule(now);
            self.serve_requests(now);
        }
        self.roll_calls.retain(|subject| match (subject, &self.lead) {
            (Subject::Submission(ticket), Some(lead)) => lead.requests.is_open(ticket),
            (Subject::Draft(gang), Some(lead)) => lead.seals.holds(gang),
            (Subject::Carried, lead) => lead.is_some(),
            _ => subject == Subject::Repairs,
        });
        self.call_rolls(now);
        self.gather_effects();
    }

    fn gather_effects(&mut self) {
        let roll_calls = self.roll_call_support();
        self.effects.extend(std::iter::from_fn(|| self.log.poll()).map(|effect| match effect {
            consensus::Effect::Send(to, mut envelope) => {
                envelope.roll_calls = roll_calls;
                Effect::Send(to, Message::Consensus(envelope))
            }
            consensus::Effect::Tell(gateway, note) => Effect::Send(gateway, Message::Note(note)),
            consensus::Effect::Persist(number, write) => Effect::Persist(number, write),
        }));
        while let Some(output) = self.reducer.as_mut().and_then(Reducer::poll) {
            self.effects.push_back(match output {
                reducer::Output::Send(to, message) => Effect::Send(to, message),
                reducer::Output::Effect(effect) => Effect::Reducer(effect),
            });
        }
        self.effects.extend(std::iter::from_fn(|| self.scrubber.poll()).map(Effect::BlobStore));
    }

    fn follow_log(&mut self, now: Time) {
        if self.lead.as_ref().map(|lead| lead.term) != self.log.leading() {
            self.change_lead(now);
        }
        let Some((catalog, members)) = self.log.state() else {
            (self.reducer, self.applied) = (None, 0);
            self.kept_work = KeptWork::default();
            if self.collecting.take().is_some() {
                self.effects.push_back(Effect::Collect(Collection::default()));
            }
            return;
        };
        if std::mem::replace(&mut self.applied, self.log.applied()) == self.applied {
            return;
        }
        let voters: Vec<Peer> = members.voting_peers().collect();
        if voters != self.environment.voters {
            (self.environment.voters, self.environment.voters_since) = (voters, self.applied);
        }
        self.kept_work.follow(catalog, self.applied);
        if !self.carried.blobs().eq(catalog.carried().blobs()) {
            self.carried = catalog.carried().clone();
            self.effects.push_back(Effect::Carried(self.carried.clone()));
        }
        let jobs = Collection::of(catalog);
        if self.collecting.as_ref().is_none_or(|old| !old.has_the_jobs_of(&jobs)) {
            self.effects.push_back(Effect::Collect(jobs.clone()));
            self.collecting = Some(jobs);
        }
        self.reducer.get_or_insert_with(|| Reducer::new(self.me));
        self.tell_reducer(now, reducer::Event::Tick);
    }

    fn change_lead(&mut self, now: Time) {
        let next = self.log.leading().map(|term| LeaderState {
            term,
            scheduler: Scheduler::new(now, term),
            unproposed: Vec::new(),
            seals: Seals::default(),
            doubts: <_>::default(),
            drafts: self.catalog().map(drafts::Drafts::inherited).unwrap_or_default(),
            has_proposed_takeover: false,
            has_fresh_numbers: false,
            requests: Requests::default(),
            watchdog: Watchdog::default(),
            clock: (now, self.catalog().map(Catalog::clock).unwrap_or_default()),
            next_passage: now,
            offered: Carried::default(),
            next_release: now,
        });
        let Some(old) = std::mem::replace(&mut self.lead, next) else { return };
        for (ticket, proposed) in old.requests.abandon() {
            match proposed {
                true => self.respond(ticket, Response::Unknown),
                false => self.refuse(ticket),
            }
        }
    }

    fn propose_fresh_numbers(&mut self) {
        let Some(lead) = self.lead.as_mut().filter(|lead| !lead.has_fresh_numbers) else { return };
        let wall_clock = self.environment.wall_clock;
        let skip = self.log.state().and_then(|(catalog, _)| catalog.fresh_numbers(wall_clock));
        lead.has_fresh_numbers = skip.and_then(|command| self.log.propose(&command)).is_some();
    }

    fn schedule(&mut self, now: Time) {
        let (Some(lead), Some(reducer)) = (&mut self.lead, &self.reducer) else { return };
        let Some(view) = self.environment.view(&self.log) else { return };
        lead.scheduler.advance(now, view, reducer, &lead.offered);
        let mut ended = Vec::new();
        while let Some(effect) = lead.scheduler.poll() {
            match effect {
                scheduler::Effect::Ended(job, samples) => ended.push((job, samples)),
                scheduler::Effect::Send(to, message) => {
                    self.effects.push_back(Effect::Send(to, message))
                }
                scheduler::Effect::Plan(questions) => {
                    self.effects.push_back(Effect::Plan(questions))
                }
                scheduler::Effect::Propose(Command::Gang(gang, Step::Seal(file_set))) => {
                    lead.seals.hold(now, view.catalog, &mut self.roll_calls, gang, file_set)
                }
                scheduler::Effect::Propose(command) => {
                    if let Command::End { ending, .. } = &command {
                        let result = lead.offered.only(ending.outcome.result());
                        lead.unproposed
                            .extend((!result.is_empty()).then_some(Command::Carry(result)));
                    }
                    lead.unproposed.push(command);
                }
            }
        }
        // A seal that cannot be proposed at once is dropped. The scheduler asks for it again, and it
        // gets a new roll call.
        let released = lead.seals.release(now, view.catalog, &self.roll_calls);
        // A result shares the write of the end that names it.
        let is_carried = |command: &Command, _: &Command| matches!(command, Command::Carry(_));
        let proposed = lead.unproposed.chunk_by(is_carried).map_while(|commands| {
            lead.drafts.propose(&mut self.log, commands).map(|_| commands.len())
        });
        let proposed: usize = proposed.sum();
        lead.unproposed.drain(..proposed);
        released.iter().for_each(|command| _ = self.log.propose(command));
        ended.into_iter().for_each(|(job, samples)| self.share_samples(job, samples.into()));
    }

    fn refuse(&mut self, ticket: Ticket) {
        let leader = self.log.leader();
        let why = self.why_waiting().unwrap_or_else(|| "it does not lead".into());
        let why = format!("{} cannot answer: {why}", self.me);
        self.respond(ticket, Response::Unavailable { leader, why });
    }

    fn respond(&mut self, ticket: Ticket, response: Response) {
        self.effects.push_back(Effect::Respond { ticket, response, last: true });
    }
}
