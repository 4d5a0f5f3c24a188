//! Drives a [`Replica`]: its messages, its log's file and its responses.

use std::{
    collections::{BTreeMap, VecDeque},
    rc::Rc,
    time::Duration,
};

use gridspan_model::{
    JobId, PartialId, Role,
    membership::{Member, Membership, Version},
};
use gridspan_nemesis::Fault;
use gridspan_protocol::carried::Carried;
use gridspan_scheduler::{
    replica::{Effect, Event, Replica, SiteAtStart, Start, Write, WriteNumber, scrubber},
    scheduler::{Questions, TICK},
};
use rand::Rng;

use super::{Disk, SYNC_TIME};
use crate::{
    job::SimulatedJob,
    net::StreamId,
    process::{Death, Incarnation, Pid, Program},
    sick::SYNC_BYTES,
    world::World,
};

/// A supervisor starts a daemon again this long after it has stopped.
const RESTART_DELAY: Duration = Duration::from_secs(1);
/// The seconds that one core takes for a unit of the planner's effort.
const PLANNING_S: f64 = 1e-7;
/// The wall clock when the world begins.
const EPOCH_S: f64 = 1.8e9;

/// A replica's state machine, and its transfers and unsynced writes.
pub struct ReplicaDriver {
    pub replica: Replica,
    pub(super) jobs: BTreeMap<JobId, Rc<SimulatedJob>>,
    pub(super) pulls: BTreeMap<(JobId, PartialId), StreamId>,
    pub(super) tiles: BTreeMap<JobId, super::tiles::Tiles>,
    pub stores: super::stores::Stores,
    pub(super) carried: Carried,
    /// Written and not yet synced.
    writes: VecDeque<(WriteNumber, Write)>,
}

impl World {
    pub fn replica(&mut self, incarnation: Incarnation) -> &mut ReplicaDriver {
        match &mut self.processes[incarnation.pid].program {
            Program::Replica(replica) => replica,
            _ => panic!("{incarnation:?} is no replica"),
        }
    }

    pub(super) fn disk(&mut self, incarnation: Incarnation) -> &mut Disk {
        self.disks.get_mut(&incarnation.pid).expect("every replica has a disk")
    }

    pub fn wall_clock(&self, incarnation: Incarnation) -> Duration {
        let error_s = self.processes[incarnation.pid].machine.clock_error_s;
        Duration::from_secs_f64((EPOCH_S + self.now.as_secs_f64() + error_s).max(0.0))
    }

    /// The gateway that holds the consortium's authority.
    pub fn authority(&self) -> Pid {
        self.with_role(Role::Gateway)[0]
    }

    /// Only as much of it as the scheduler reads.
    pub fn membership(&self) -> Membership {
        let (version, gateways) = (Version::default(), self.with_role(Role::Gateway));
        let member = |&pid: &usize| Member { peer: self.processes[pid].peer, joined: version };
        let members: Vec<_> = gateways.iter().map(member).collect();
        let (certificate_life_s, draining, founders, dismissed, sites, revocations) =
            Default::default();
        Membership {
            version,
            certificate_life_s,
            draining,
            authority: self.processes[self.authority()].peer,
            founders,
            dismissed,
            sites,
            members,
            revocations,
            root: None,
            pins: Vec::new(),
            retirements: Vec::new(),
            founder_joinings: <_>::default(),
            leaving: <_>::default(),
            succession: None,
            replacements: Vec::new(),
        }
    }

    pub fn start_replica(&mut self, incarnation: Incarnation) {
        let (me, listed) = (self.processes[incarnation.pid].peer, self.replica_peers());
        let (disk, seed) = (self.disk(incarnation).log.clone(), self.random.random());
        let trust_disk = self.processes[incarnation.pid].machine.trusts_disk;
        let site = self.has_site_witnesses.then(|| {
            let gateways = self.at(self.processes[incarnation.pid].site, Role::Gateway);
            let gateways = gateways.iter().map(|&pid| self.processes[pid].peer).collect();
            SiteAtStart { machine: incarnation.pid as u64, gateways }
        });
        let replica = Replica::new(
            self.clock(incarnation),
            Start {
                me,
                listed,
                disk,
                trust_disk,
                damaged: None,
                site,
                disk_current_at: None,
                clocks: <_>::default(),
                seed,
            },
        );
        let (jobs, pulls, tiles, writes) = Default::default();
        self.processes[incarnation.pid].program = Program::Replica(Box::new(ReplicaDriver {
            replica,
            jobs,
            pulls,
            tiles,
            writes,
            stores: self.new_stores(me),
            carried: Carried::default(),
        }));
        self.later(incarnation, Duration::ZERO, move |world| {
            world.tell_replica(incarnation, Event::Membership(world.membership().into()));
            (0..world.topology.gateways.count)
                .for_each(|host| world.start_store(incarnation, host as usize));
            for blob in world.disk(incarnation).blob_store.keys().copied().collect::<Vec<_>>() {
                world.tell_replica(incarnation, Event::BlobStore(scrubber::Event::Found(blob)));
            }
            world.every(incarnation, TICK, |world, incarnation| {
                let network = world.net.view(world.processes[incarnation.pid].site);
                world.tell_replica(
                    incarnation,
                    Event::Tick { network, wall_clock: world.wall_clock(incarnation) },
                );
            });
        });
    }

    /// Any first few of the unsynced writes may have reached the disk.
    pub fn clean_up_replica(
        &mut self,
        incarnation: Incarnation,
        replica: ReplicaDriver,
        death: Death,
    ) {
        let reached = self.random.random_range(0..=replica.writes.len());
        let disk = self.disks.get_mut(&incarnation.pid).expect("every replica has a disk");
        replica
            .writes
            .into_iter()
            .take(reached)
            .for_each(|(_, write)| write.apply_to(&mut disk.log));
        if death == Death::PowerCut {
            disk.lose_power(self.now, &mut self.random);
        }
    }

    pub fn tell_replica(&mut self, incarnation: Incarnation, event: Event) {
        let (now, peer) = (self.clock(incarnation), self.processes[incarnation.pid].peer);
        if !matches!(event, Event::Tick { .. }) {
            self.log(format_args!("{peer} < {event:?}"));
        }
        if let Event::BlobStore(scrubber::Event::Lost(blob)) = event {
            self.place(incarnation, |placement| placement.lose_result(blob));
        }
        let began = self.totals.stopwatch();
        self.replica(incarnation).replica.handle(now, event);
        self.totals.count_cpu_time(incarnation.pid, began);
        let rollback = self.replica(incarnation).replica.rollback();
        assert_eq!(rollback, None, "no fault here takes a commit from all its replicas");
        while let Some(effect) = self.replica(incarnation).replica.poll() {
            if !matches!(effect, Effect::Send(..)) {
                self.log(format_args!("{peer} > {effect:?}"));
            }
            match effect {
                Effect::Send(to, message) => self.send(incarnation, to, message, Self::deliver),
                Effect::Persist(number, write) => self.persist(incarnation, number, write),
                Effect::Respond { ticket, response, last } => {
                    self.respond(incarnation, ticket, response, last)
                }
                Effect::Collect(jobs) => {
                    self.collect_on_stores(incarnation, &jobs);
                    self.collect(incarnation, jobs)
                }
                Effect::Reducer(effect) => self.route_effect(incarnation, effect),
                Effect::Restock(order) => self.restock(incarnation, order),
                Effect::Carried(all) => self.store_carried(incarnation, all),
                Effect::StoreSamples(..) | Effect::DropSamples(_) => {}
                Effect::Plan(questions) => self.plan(incarnation, questions),
                Effect::BlobStore(effect) => self.serve_scrubber(incarnation, effect),
            }
        }
    }

    /// The answers come after the time that they would take, so that chunks start meanwhile.
    fn plan(&mut self, incarnation: Incarnation, questions: Questions) {
        let began = self.totals.stopwatch();
        let answers = questions.answer();
        self.totals.count_planning_time(began);
        let extra = self.processes[incarnation.pid].machine.extra_planning_time;
        let time = Duration::from_secs_f64(answers.effort() * PLANNING_S) + extra;
        self.later(incarnation, time, move |world| {
            world.tell_replica(incarnation, Event::Planned(answers))
        });
    }

    pub(super) fn sync_time(&mut self, incarnation: Incarnation) -> Duration {
        SYNC_TIME
            + self.processes[incarnation.pid].machine.extra_sync_time.mul_f64(self.random.random())
    }

    fn persist(&mut self, incarnation: Incarnation, number: WriteNumber, write: Write) {
        self.replica(incarnation).writes.push_back((number, write));
        if self.replica(incarnation).writes.len() == 1 {
            self.sync_log(incarnation);
        }
    }

    fn sync_log(&mut self, incarnation: Incarnation) {
        let (batch, time) = (self.replica(incarnation).writes.len(), self.sync_time(incarnation));
        self.after_disk(incarnation, time, SYNC_BYTES, move |world| {
            if world.has_room(incarnation).is_err() && world.may_restart(incarnation.pid) {
                world.count_fault(Fault::FailSyncs);
                world.kill(incarnation.pid, Death::Killed);
                return world.after(RESTART_DELAY, move |world| world.revive(incarnation.pid));
            }
            let writes: Vec<_> = world.replica(incarnation).writes.drain(..batch).collect();
            let last = writes[batch - 1].0;
            for (_, write) in writes {
                world.note_synced_results(incarnation, &write);
                write.apply_to(&mut world.disk(incarnation).log);
            }
            if !world.replica(incarnation).writes.is_empty() {
                world.sync_log(incarnation);
            }
            world.tell_replica(incarnation, Event::Persisted(last));
        });
    }
}
