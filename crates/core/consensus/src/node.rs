//! One replica of the log, through all its stages.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use gridspan_model::{Network, Peer, Role, Time, planted::Bug};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    Machine,
    clocks::{Clocks, ClocksAtStart, Reading, Readings},
    durable::{Durable, Index, Write},
    incarnations::Incarnations,
    members::{Identity, Members},
    message::{Answer, Body, Envelope},
    outbox::{Effect, Outbox, WriteNumber},
    recovery::Recovery,
    running::Running,
    site_witnesses::{Receipt, SiteAtStart, SiteWitnesses},
    summary::Summary,
    witnesses::Witnesses,
};

/// What a replica starts from.
pub struct Start {
    pub me: Peer,
    /// The replicas that the configuration lists. Only ever used to find the members.
    pub listed: Vec<Peer>,
    /// `None` for an empty or corrupt disk.
    pub disk: Option<Durable>,
    /// What is known of the log that the disk had, if that was damaged.
    pub damaged: Option<Summary>,
    /// With `None`, the site's gateways witness no writes. That is only for tests.
    pub site: Option<SiteAtStart>,
    /// An operator vouches that the disk is not old, so the replica need not ask the others.
    pub trust_disk: bool,
    /// The wall clock, if something other than the disk shows that it ends with a write that the last
    /// process [vouched for](Consensus::vouches_for), and that nothing later was confirmed.
    pub disk_current_at: Option<Duration>,
    pub clocks: ClocksAtStart,
    /// Must differ at every start.
    pub seed: u64,
}

/// An input to [`Consensus`].
#[derive(Clone, Debug)]
pub enum Event {
    /// Due every 50 ms or so, with the fabric's latest view.
    Tick(Arc<Network>),
    Message {
        from: Peer,
        envelope: Envelope,
    },
    /// A gateway's answer to an [`Effect::Tell`].
    Receipt {
        from: Peer,
        receipt: Receipt,
    },
    /// The gateways that the latest membership lists for this site.
    Gateways(Vec<Peer>),
    /// This write, and all before it, are synced.
    Persisted(WriteNumber),
}

/// Counts a leader's requests to be confirmed, from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Confirmation(pub(crate) u64);

/// What every stage needs.
pub struct Context {
    pub me: Peer,
    pub now: Time,
    pub network: Arc<Network>,
    pub outbox: Outbox,
    pub random: ChaCha8Rng,
    pub clocks: Clocks,
    listed: Vec<Peer>,
    damaged: Option<Summary>,
    /// The last write before the replica last began to take part in Raft.
    last_suspect_write: WriteNumber,
}

impl Context {
    /// Every other replica that might know something.
    pub fn others(&self, members: impl Iterator<Item = Peer>) -> BTreeSet<Peer> {
        let reachable = self.network.reachable.iter().filter(|peer| peer.role == Role::Replica);
        members
            .chain(self.listed.iter().chain(reachable).copied())
            .filter(|&p| p != self.me)
            .collect()
    }

    fn meet_gateways(&mut self) {
        let Some(witnesses) = &mut self.outbox.witnesses else { return };
        let is_own = |peer: &&Peer| (peer.site, peer.role) == (self.me.site, Role::Gateway);
        self.network.reachable.iter().filter(is_own).for_each(|&peer| witnesses.add_gateway(peer));
    }
}

enum Stage<M> {
    Recovering(Box<Recovery>),
    Running(Box<Running<M>>),
}

/// The state machine of one replica of the log, whose commands are applied to an `M`.
pub struct Consensus<M> {
    context: Context,
    stage: Stage<M>,
    /// What the gateways have said of the start counts only until the replica takes part in Raft.
    has_run: bool,
}

impl<M: Machine> Consensus<M> {
    pub fn new(now: Time, start: Start) -> Self {
        let Start { me, listed, disk, damaged, site, trust_disk, disk_current_at, clocks, seed } =
            start;
        let (network, mut outbox) = (Arc::default(), Outbox::default());
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        outbox.witnesses = site.map(|site| {
            let trail = disk.as_ref().and_then(|durable| durable.header.trail.clone());
            let mut witnesses = SiteWitnesses::new(site, trail, random.random());
            if trust_disk {
                witnesses.disregard_start();
            } else if disk_current_at.is_some() {
                witnesses.rely_on_mark();
            }
            witnesses
        });
        let last_suspect_write = outbox.latest();
        let clocks = Clocks::new(now, clocks);
        let mut context = Context {
            me,
            now,
            network,
            outbox,
            random,
            clocks,
            listed,
            damaged,
            last_suspect_write,
        };
        let disk = disk.filter(|durable| durable.log.end().index > 0);
        let stage = match (disk, disk_current_at) {
            (Some(durable), Some(wall_clock)) if !trust_disk => Stage::Recovering(Box::new(
                Recovery::of_current_disk(&mut context, wall_clock, durable),
            )),
            (Some(mut durable), _) => {
                if trust_disk {
                    // The previous start may have waited in recovery without writing its
                    // incarnation to disk. Skip that number, or the others might rank that start
                    // above this one, and send this replica back to recovery.
                    durable.header.incarnations.begin(durable.identity, 0);
                }
                let recovery = Recovery::new(durable, context.random.random());
                match trust_disk || Bug::RolledBackReplicaVotes.is_planted() {
                    true => Stage::running(recovery.durable, &mut context),
                    false => Stage::Recovering(Box::new(recovery)),
                }
            }
            (None, _) => Stage::newcomer(&mut context),
        };
        Self { context, stage, has_run: false }
    }

    pub fn handle(&mut self, now: Time, event: Event) {
        self.context.now = now;
        match event {
            Event::Tick(network) => {
                self.context.network = network;
                self.context.meet_gateways();
                self.tell_the_time();
                if self.is_latest_start() {
                    self.context.clocks.advance(now);
                }
                if let Stage::Running(running) = &mut self.stage {
                    running.tick(&mut self.context);
                }
            }
            Event::Message { from, envelope } if from.role == Role::Replica => {
                self.receive(from, envelope);
            }
            Event::Message { .. } => {}
            Event::Receipt { from, receipt } => self.take_receipt(from, receipt),
            Event::Gateways(gateways) => {
                if let Some(witnesses) = &mut self.context.outbox.witnesses {
                    witnesses.set_gateways(gateways);
                }
                self.context.meet_gateways();
            }
            Event::Persisted(number) => self.context.outbox.synced(number),
        }
        self.advance();
    }

    pub fn poll(&mut self) -> Option<Effect> {
        self.context.outbox.poll()
    }

    /// Whether a disk that ends with this write has all that the replica has promised up to then.
    /// One that was written while the disk might have been old may not.
    pub fn vouches_for(&self, write: WriteNumber) -> bool {
        !self.stage.is_suspect() && write > self.context.last_suspect_write
    }

    /// What the mark should hold for the next start.
    pub fn readings(&self) -> &Readings {
        self.context.clocks.noted()
    }

    /// `None` if nothing was proposed. Otherwise the command has been applied once `applied`
    /// reaches the index with `leading` unchanged; if that changes first, its fate is unknown.
    pub fn propose(&mut self, command: &M::Command) -> Option<Index> {
        self.as_leader(|running| running.propose(command))
    }

    /// Asks a majority whether this replica still leads. It did at some moment after this call,
    /// with `state` up to date, once `confirmed` reaches the number with `leading` unchanged.
    pub fn confirm(&mut self) -> Option<Confirmation> {
        self.as_leader(|running| Some(running.confirm()))
    }

    /// Removes a replica and keeps it out. As `propose`; refused while another change is under way,
    /// while there is an [objection](crate::objection_to_retiring), and by a leader that is asked
    /// to retire, which hands over.
    pub fn retire(&mut self, peer: Peer) -> Option<Index> {
        self.as_leader(|running| running.retire(peer))
    }

    /// The term in which this replica leads, once it has applied all that earlier leaders committed.
    pub fn leading(&self) -> Option<u64> {
        self.running()?.leading()
    }

    pub fn leader(&self) -> Option<Peer> {
        self.running()?.leader()
    }

    /// `None` until the replica has caught up with a leader since it started.
    pub fn state(&self) -> Option<(&M, &Members)> {
        self.running()?.state()
    }

    /// Changes whenever this replica hears that one has restarted. A leader hears it before that
    /// replica has caught up.
    pub fn restarts(&self) -> u64 {
        self.stage.durable().header.incarnations.fingerprint()
    }

    /// The index of the last entry here, which may not be committed yet.
    pub fn last_entry(&self) -> Index {
        self.stage.durable().log.end().index
    }

    pub fn applied(&self) -> Index {
        self.running().map_or(0, Running::applied)
    }

    pub fn confirmed(&self) -> Confirmation {
        self.running().map(Running::confirmed).unwrap_or_default()
    }

    /// On the leader: whether the peer is a voter that has caught up and lately answered.
    pub fn is_voting(&self, peer: Peer) -> bool {
        self.running().is_some_and(|running| running.is_voting(peer, self.context.now))
    }

    /// Why this replica follows no leader, if it does not.
    pub fn why_waiting(&self) -> Option<String> {
        match &self.stage {
            Stage::Recovering(recovery) => Some(recovery.why_waiting()),
            Stage::Running(running) => running.why_waiting().map(str::to_owned),
        }
    }

    fn running(&self) -> Option<&Running<M>> {
        match &self.stage {
            Stage::Recovering(_) => None,
            Stage::Running(running) => Some(running),
        }
    }

    fn as_leader<T>(&mut self, act: impl FnOnce(&mut Running<M>) -> Option<T>) -> Option<T> {
        let Stage::Running(running) = &mut self.stage else { return None };
        running.leading()?;
        let outcome = act(running);
        self.advance();
        outcome
    }

    fn advance(&mut self) {
        if let Stage::Recovering(recovery) = &mut self.stage {
            let witnesses = self.context.outbox.witnesses.as_ref();
            if !self.has_run && witnesses.is_some_and(SiteWitnesses::vouch_for_start) {
                recovery.take_proof(&mut self.context);
            }
            match recovery.is_complete(self.context.now) {
                true => self.stage = Stage::running(recovery.durable.clone(), &mut self.context),
                false => recovery.advance(&mut self.context),
            }
        }
        if let Stage::Running(running) = &mut self.stage {
            self.has_run = true;
            running.advance(&mut self.context);
        }
        self.context.outbox.tell_witnesses(self.context.now);
    }

    fn take_receipt(&mut self, gateway: Peer, receipt: Receipt) {
        let Context { now, outbox, .. } = &mut self.context;
        if !outbox.take_receipt(*now, gateway, receipt) {
            return;
        }
        let mut durable = self.stage.durable().clone();
        // A leader may have made other entries for the same places before its machine went back.
        if let Some(first) = outbox.start_over(*now) {
            let kept = durable.header.committed.max(first - 1);
            durable.log.entries.retain(|entry| entry.position.index <= kept);
        }
        self.recover_in_full(durable);
        self.context.outbox.persist(self.context.now, Write::Replace(self.stage.durable().clone()));
    }

    fn recover_in_full(&mut self, durable: Durable) {
        self.context.outbox.is_sound = false;
        self.stage =
            Stage::Recovering(Box::new(Recovery::new(durable, self.context.random.random())));
    }

    fn receive(&mut self, peer: Peer, envelope: Envelope) {
        let Envelope { from, incarnations, body, .. } = envelope;
        self.learn(&incarnations);
        let durable = self.stage.durable();
        let (me, known) = (durable.identity, &durable.header.incarnations);
        let from_the_past = incarnations.of(from) < known.of(from);
        let to_the_past = incarnations.of(me) < known.of(me);
        let is_latest_start = self.is_latest_start();
        match (body, &mut self.stage) {
            (Body::Stale, _) => {}
            (Body::Inquiry { nonce, reading }, _) => self.testify(peer, nonce, reading),
            (Body::Testimony { nonce, end, voters, is_fresh }, Stage::Recovering(recovery))
                if recovery.is_inquiring() =>
            {
                recovery.hear_testimony((peer, from), nonce, end, &voters, is_fresh)
            }
            (_, Stage::Recovering(recovery)) if recovery.is_inquiring() => {}
            (Body::Clock(_), _) if !is_latest_start => {}
            (Body::Clock(reading), _) => self.context.clocks.note(self.context.now, peer, reading),
            (Body::Query { with_log }, _) => self.answer(from, peer, with_log),
            (Body::Join { applied }, Stage::Running(running)) => {
                running.hear_join(&mut self.context, from, peer, applied);
            }
            (Body::Removed(identity), _) if identity == me => {
                self.stage = Stage::newcomer(&mut self.context);
            }
            _ if from_the_past || to_the_past => self.tell_incarnations(peer, Body::Stale),
            (Body::Answer(answer), Stage::Recovering(recovery)) if answer.to == me => {
                recovery.hear(from, peer, *answer);
            }
            (Body::Raft(message), Stage::Running(running)) if message.to == me => {
                running.hear(&self.context, from, peer, *message);
            }
            _ => {}
        }
    }

    /// Writes down who has restarted, and takes back what their earlier incarnations said.
    fn learn(&mut self, incarnations: &Incarnations) {
        let durable = self.stage.durable_mut();
        let restarted = durable.header.incarnations.merge(incarnations);
        if restarted.is_empty() {
            return;
        }
        if restarted.contains(&durable.identity) {
            // An incarnation that this disk has forgotten outranks the present one: begin a later one.
            let durable = durable.clone();
            self.recover_in_full(durable);
        }
        for identity in restarted {
            match &mut self.stage {
                Stage::Recovering(recovery) => recovery.forget(identity),
                Stage::Running(running) => running.forget(identity),
            }
        }
        let write = match &self.stage {
            // Its log may already be another's, which the disk does not have.
            Stage::Recovering(recovery) => Write::Replace(recovery.durable.clone()),
            Stage::Running(running) => {
                Write::Append { header: running.durable().header.clone(), entries: Vec::new() }
            }
        };
        self.context.outbox.persist(self.context.now, write);
    }

    fn tell_the_time(&mut self) {
        let Some(reading) = self.context.clocks.due(self.context.now) else { return };
        for peer in Witnesses::of(self.stage.durable(), self.context.me).peers() {
            self.tell_incarnations(peer, Body::Clock(reading));
        }
    }

    /// A fresh reading in the mark says that no later start has run, so only this one may renew it.
    fn is_latest_start(&self) -> bool {
        let is_in_doubt = matches!(&self.stage, Stage::Recovering(recovery)
            if recovery.is_suspect() || recovery.is_inquiring());
        !is_in_doubt && self.context.outbox.is_synced(self.context.last_suspect_write)
    }

    fn testify(&mut self, peer: Peer, nonce: u64, reading: Option<Reading>) {
        let (durable, Context { now, clocks, .. }) = (self.stage.durable(), &self.context);
        let is_fresh = reading.is_some_and(|reading| clocks.is_fresh(*now, reading));
        let (end, voters) = (durable.log.end(), durable.voters());
        self.tell_incarnations(peer, Body::Testimony { nonce, end, voters, is_fresh });
    }

    fn tell_incarnations(&mut self, peer: Peer, body: Body) {
        let outbox = &mut self.context.outbox;
        match &self.stage {
            // Its own may have yet to be written.
            Stage::Recovering(recovery) if !recovery.is_suspect() => {
                outbox.send_once_synced(&recovery.durable, peer, body)
            }
            stage => outbox.send(stage.durable(), peer, body),
        }
    }

    fn answer(&mut self, to: Identity, peer: Peer, with_log: bool) {
        let durable = self.stage.durable();
        let Durable { header, log, .. } = durable;
        let (term, committed) = (header.term, header.committed);
        let (end, log) = (log.end(), with_log.then(|| log.clone()));
        let is_suspect = self.stage.is_suspect();
        let damaged = self.context.damaged.filter(|_| end.index == 0);
        let answer = Answer { to, term, end, committed, log, is_suspect, damaged };
        self.context.outbox.send_once_synced(durable, peer, Body::Answer(Box::new(answer)));
    }
}

impl<M: Machine> Stage<M> {
    fn running(durable: Durable, context: &mut Context) -> Self {
        context.last_suspect_write = context.outbox.latest();
        context.outbox.is_sound = true;
        context.outbox.persist(context.now, Write::Replace(durable.clone()));
        Self::Running(Box::new(Running::new(durable, context)))
    }

    /// An identity that nobody has counted on. With no members, it can only wait to be added.
    fn newcomer(context: &mut Context) -> Self {
        let identity = Identity(context.random.random::<u64>() | 1 << 63);
        Self::running(Durable::empty(identity), context)
    }

    /// Whether its disk may be old.
    fn is_suspect(&self) -> bool {
        matches!(self, Self::Recovering(recovery) if recovery.is_suspect())
    }

    fn durable(&self) -> &Durable {
        match self {
            Self::Recovering(recovery) => &recovery.durable,
            Self::Running(running) => running.durable(),
        }
    }

    fn durable_mut(&mut self) -> &mut Durable {
        match self {
            Self::Recovering(recovery) => &mut recovery.durable,
            Self::Running(running) => running.durable_mut(),
        }
    }
}
