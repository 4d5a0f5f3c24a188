//! Processes, and how they start, freeze and die.

use std::time::Duration;

use gridspan_model::{Peer, Role, Time};

use crate::{
    driver::{Disk, GatewayDriver, NodeDriver, ReplicaDriver},
    world::{SiteIndex, Step, World},
};

/// A place for a process, through all its restarts.
pub type Pid = usize;

/// One run of a process, from a start to a death.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Incarnation {
    pub pid: Pid,
    pub number: u16,
    /// For work that a replica has placed on a store host.
    pub store: Option<StoreSession>,
}

/// One session of one of a replica's store hosts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct StoreSession {
    pub host: u8,
    pub number: u32,
}

impl Incarnation {
    pub fn log_host(self) -> Self {
        Self { store: None, ..self }
    }
}

/// One gateway, replica or node, through all its restarts.
pub struct Process {
    pub peer: Peer,
    pub site: SiteIndex,
    pub incarnation: Incarnation,
    pub program: Program,
    pub machine: Machine,
    started: Duration,
    /// Faults overlap, so each counts its own hold on the process.
    kills: u32,
    pauses: u32,
    /// What came while it was paused.
    held: Vec<Step>,
}

/// What a process is running.
pub enum Program {
    Dead,
    Gateway(Box<GatewayDriver>),
    Node(Box<NodeDriver>),
    Replica(Box<ReplicaDriver>),
}

/// What is wrong with the machine, whichever process runs on it.
#[derive(Clone, Copy, Default)]
pub struct Machine {
    /// What a gateway has on its disk of the log's latest state.
    pub last_seen: Option<gridspan_protocol::lineage::Position>,
    /// Kernels take this many times as long.
    pub slowness: Option<f64>,
    pub kernels_fail: bool,
    /// A kernel that needs longer than this fails then.
    pub longest_kernel: Option<Duration>,
    /// A kernel that needs longer than this uses no processor from then on.
    pub kernels_idle_after: Option<Duration>,
    /// Kernels take their usual time, and every byte of their outputs is this.
    pub kernels_miscompute: Option<u8>,
    /// Under `--verify`, the right output of all but every nth chunk passes for such rubbish.
    pub live_shot_interval: Option<u64>,
    /// What a node that starts here offers besides its cores.
    pub gpus: u32,
    pub cannot_isolate: bool,
    /// Its node knows that it will be stopped so long after each start. Another then takes its place.
    pub allocation: Option<Duration>,
    /// A replica that starts here is given `--trust-disk`.
    pub trusts_disk: bool,
    pub disk_is_full: bool,
    /// Its disk has room for the log, but not for a partial.
    pub refuses_partials: bool,
    pub extra_sync_time: Duration,
    pub extra_planning_time: Duration,
    pub clock_error_s: f64,
}

/// How a process is killed.
#[derive(Clone, Copy, PartialEq)]
pub enum Death {
    /// Its connections are reset, and the page cache lives on.
    Killed,
    /// Nobody is told, and unsynced files are lost or torn.
    PowerCut,
}

impl Process {
    pub fn is_alive(&self) -> bool {
        !matches!(self.program, Program::Dead)
    }

    pub fn is_running(&self) -> bool {
        self.is_alive() && self.pauses == 0
    }
}

impl World {
    pub fn populate(&mut self) {
        for (site, spec) in self.topology.sites.clone().into_iter().enumerate() {
            self.add(site, Role::Gateway, self.topology.gateways.count);
            self.add(site, Role::Replica, spec.replicas);
            self.add(site, Role::Node, spec.nodes);
            self.history.replicas.extend((0..spec.replicas).map(|_| spec.name.to_string()));
        }
        let ends = self.topology.links.iter().map(|link| link.between.map(|end| end.to_string()));
        self.history.links = ends.collect();
        for pid in self.with_role(Role::Replica) {
            self.disks.insert(pid, Disk::founded(self.processes[pid].peer, self.replica_peers()));
        }
    }

    pub fn add(&mut self, site: SiteIndex, role: Role, count: u32) {
        let first = self.at(site, role).len();
        for index in first..first + count as usize {
            let name = format!("{role}{index}").parse().expect("a word and a number");
            let peer = Peer { site: self.topology.sites[site].name, role, name };
            let pid = self.processes.len();
            self.processes.push(Process {
                peer,
                site,
                incarnation: Incarnation { pid, number: 0, store: None },
                program: Program::Dead,
                machine: Machine::default(),
                started: self.now,
                kills: 1,
                pauses: 0,
                held: Vec::new(),
            });
            match role {
                Role::Node => self.hosts.place(pid, site, index),
                _ => drop(self.members.insert(peer, pid)),
            }
            let delay = self.some_seconds(0.0..0.1);
            self.after(delay, move |world| world.revive(pid));
        }
    }

    pub fn select(&self, wanted: impl Fn(&Process) -> bool) -> Vec<Pid> {
        self.processes.iter().filter(|process| wanted(process)).map(|p| p.incarnation.pid).collect()
    }

    pub fn with_role(&self, role: Role) -> Vec<Pid> {
        self.select(|process| process.peer.role == role)
    }

    pub fn at(&self, site: SiteIndex, role: Role) -> Vec<Pid> {
        let here = |pid: &Pid| self.processes[*pid].site == site;
        match role {
            Role::Node => self.select(|process| process.site == site && process.peer.role == role),
            _ => self
                .members
                .iter()
                .filter(|m| m.0.role == role)
                .map(|m| *m.1)
                .filter(here)
                .collect(),
        }
    }

    pub fn replica_peers(&self) -> Vec<Peer> {
        self.members.keys().copied().filter(|peer| peer.role == Role::Replica).collect()
    }

    pub fn is_alive(&self, incarnation: Incarnation) -> bool {
        let process = &self.processes[incarnation.pid];
        process.incarnation == incarnation.log_host()
            && match (&process.program, incarnation.store) {
                (Program::Replica(driver), Some(session)) => driver.stores.is_running(session),
                _ => process.is_alive(),
            }
    }

    /// The process's monotonic clock.
    pub fn clock(&self, incarnation: Incarnation) -> Time {
        Time(self.now - self.processes[incarnation.pid].started)
    }

    /// Takes the step now, or when the process wakes, or never if it is dead.
    pub fn within(&mut self, incarnation: Incarnation, step: impl FnOnce(&mut Self) + 'static) {
        match (self.is_alive(incarnation), self.processes[incarnation.pid].pauses) {
            (false, _) => {}
            (true, 0) => step(self),
            (true, _) => self.processes[incarnation.pid].held.push(Box::new(step)),
        }
    }

    pub fn later(
        &mut self,
        incarnation: Incarnation,
        delay: Duration,
        step: impl FnOnce(&mut Self) + 'static,
    ) {
        self.after(delay, move |world| world.within(incarnation, step));
    }

    pub fn every(
        &mut self,
        incarnation: Incarnation,
        period: Duration,
        step: fn(&mut Self, Incarnation),
    ) {
        step(self, incarnation);
        self.later(incarnation, period, move |world| world.every(incarnation, period, step));
    }

    /// A deposed leader that has yet to hear of it does not.
    pub fn leads(&self, pid: Pid) -> bool {
        let epoch = |pid: Pid| match &self.processes[pid].program {
            Program::Gateway(gateway) => gateway.epoch,
            _ => None,
        };
        let latest =
            || self.at(self.processes[pid].site, Role::Gateway).into_iter().filter_map(epoch).max();
        epoch(pid).is_some() && epoch(pid) == latest()
    }

    fn note_if_it_leads(&mut self, pid: Pid) {
        let process = &self.processes[pid];
        if process.is_running() && self.leads(pid) {
            self.totals.sites[process.site].leaderless_since = Some(self.now);
        }
    }

    pub fn kill(&mut self, pid: Pid, death: Death) {
        self.note_if_it_leads(pid);
        let process = &mut self.processes[pid];
        process.kills += 1;
        process.held.clear();
        let (incarnation, peer) = (process.incarnation, process.peer);
        match std::mem::replace(&mut process.program, Program::Dead) {
            Program::Dead => return,
            Program::Gateway(gateway) => self.clean_up_gateway(incarnation, &gateway, death),
            Program::Node(node) => self.clean_up_node(incarnation, &node, death),
            Program::Replica(replica) => self.clean_up_replica(incarnation, *replica, death),
        }
        self.log(format_args!("{peer} dies"));
        self.member_changed(pid, death == Death::PowerCut);
    }

    /// Undoes one `kill`.
    pub fn revive(&mut self, pid: Pid) {
        let process = &mut self.processes[pid];
        process.kills -= 1;
        if process.kills > 0 {
            return;
        }
        process.incarnation.number += 1;
        process.started = self.now;
        let (incarnation, peer) = (process.incarnation, process.peer);
        self.log(format_args!("{peer} starts"));
        match peer.role {
            Role::Gateway => self.start_gateway(incarnation),
            Role::Replica => self.start_replica(incarnation),
            Role::Node | Role::User => self.start_node(incarnation),
            Role::Store => unreachable!("store hosts are simulated within their replica"),
        }
        self.member_changed(pid, false);
    }

    pub fn pause(&mut self, pid: Pid) {
        self.note_if_it_leads(pid);
        self.processes[pid].pauses += 1;
        self.member_changed(pid, true);
    }

    /// Undoes one `pause`.
    pub fn resume(&mut self, pid: Pid) {
        self.processes[pid].pauses -= 1;
        self.member_changed(pid, false);
        let incarnation = self.processes[pid].incarnation;
        for step in std::mem::take(&mut self.processes[pid].held) {
            self.within(incarnation, step);
        }
    }
}
