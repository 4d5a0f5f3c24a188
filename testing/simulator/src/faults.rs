//! Puts faults in force and undoes them. A workload's events are all here; `chaos` adds more.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gridspan_checkers::{Outage, OutageKind};
use gridspan_model::{
    Chunk, HostPart, JobId, Role, Site,
    workload::{self, Action, Victim},
};
use gridspan_nemesis::{Counts, Fault, partition_outage};
use gridspan_protocol::request::{Request, Response};
use rand::seq::{IndexedRandom, SliceRandom};

use crate::{
    driver::Disk,
    process::{Death, Pid, Program},
    sick::Sickness,
    world::{SiteIndex, Step, World},
};

/// How often a replica that has lost its disk is looked at, to see whether it is whole again.
const RECOVERY_CHECK: Duration = Duration::from_millis(300);

/// The faults that are in force, and those that have been injected so far.
#[derive(Default)]
pub struct Faults {
    pub injected: Counts,
    /// Grows whenever a fault finds something to hit. One that misses is not counted as injected.
    pub hits: u64,
    pub broke_a_node: bool,
    /// The chance that a kernel crashes or hangs, which happens once at most to each chunk.
    pub kernel_fault_chance: f64,
    pub faulted_chunks: BTreeSet<(JobId, Chunk)>,
    /// A replica takes up to this much longer to sync a result.
    pub extra_save_time: Duration,
    /// Sites whose survey cannot be read just now.
    pub exports_away: BTreeSet<SiteIndex>,
    pub spares_store_hosts: bool,
    /// What the replicas' disks held at some earlier times.
    pub backups: Vec<BTreeMap<Pid, Disk>>,
    /// The replica that came back to a bad disk and has not recovered yet. The model allows one.
    pub recovering: Option<(Pid, workload::Disk)>,
    /// An operator will step in, so faults that three replicas cannot survive alone are allowed.
    pub has_operator: bool,
    pub sick: BTreeMap<(Pid, HostPart), Sickness>,
    undo_steps: BTreeMap<u64, Step>,
    on_links: BTreeMap<u64, Action>,
}

impl World {
    /// Returns a number for `undo`, which happens by itself after `lasting`.
    pub fn in_force(
        &mut self,
        lasting: Option<Duration>,
        undo_step: impl FnOnce(&mut Self) + 'static,
    ) -> u64 {
        let number = self.fresh_number();
        self.faults.undo_steps.insert(number, Box::new(undo_step));
        lasting.into_iter().for_each(|time| self.after(time, move |world| world.undo(number)));
        number
    }

    pub fn undo(&mut self, number: u64) {
        self.faults.undo_steps.remove(&number).into_iter().for_each(|undo_step| undo_step(self));
    }

    pub fn heal(&mut self) {
        self.log(format_args!("fault: all is healed"));
        std::mem::take(&mut self.faults.undo_steps)
            .into_values()
            .for_each(|undo_step| undo_step(self));
    }

    pub fn apply(&mut self, action: Action, lasting: Option<Duration>) -> u64 {
        self.log(format_args!("fault: {action:?} for {lasting:?}"));
        match action {
            Action::Link { .. } | Action::Blip { .. } | Action::Partition { .. } => {
                self.change_links(action, lasting)
            }
            Action::Slow { site, fraction, factor } => {
                let nodes = self.victims(Victim::Nodes, Some(site), Some(fraction));
                self.faults.hits += nodes.len() as u64;
                nodes.iter().for_each(|&pid| self.processes[pid].machine.slowness = Some(factor));
                self.in_force(lasting, move |world| {
                    nodes.iter().for_each(|&pid| world.processes[pid].machine.slowness = None);
                })
            }
            Action::Kill { what, site, fraction, disk } => {
                let victims = self.victims(what, site, fraction);
                self.kill_all(victims, Death::Killed, disk, lasting)
            }
            Action::Pause { what, site, fraction } => {
                let victims = self.victims(what, site, fraction);
                self.pause_all(victims, lasting)
            }
            Action::Sick { what, site, part, mbit, share } => {
                let victims = self.victims(what, site, None);
                self.make_sick(victims, part, (mbit, share), lasting)
            }
            Action::Reclaim { site, fraction, notice_s } => {
                let nodes = self.victims(Victim::Nodes, Some(site), Some(fraction));
                let notice = Duration::from_secs_f64(notice_s);
                nodes.iter().for_each(|&pid| self.give_notice(pid, notice));
                let away = lasting.map(|time| time.saturating_sub(notice));
                self.after(notice, move |world| {
                    world.kill_all(nodes, Death::Killed, Some(workload::Disk::Empty), away);
                });
                self.in_force(None, |_| {})
            }
            Action::Add { site, nodes } => {
                self.faults.hits += 1;
                self.add(self.site_index(site), Role::Node, nodes);
                self.in_force(None, |_| {})
            }
            Action::Heal {} => {
                self.heal();
                self.in_force(None, |_| {})
            }
        }
    }

    pub fn site_index(&self, site: Site) -> SiteIndex {
        self.topology.index_of(site).expect("the workload is valid")
    }

    fn change_links(&mut self, action: Action, lasting: Option<Duration>) -> u64 {
        let recorded = self.history.faults.len();
        let kind = match &action {
            Action::Partition { sites, one_way } => {
                partition_outage(&self.topology, sites, *one_way)
            }
            _ => OutageKind::Other(format!("{action:?}")),
        };
        self.history.faults.push(Outage { start_s: self.now.as_secs_f64(), end_s: None, kind });
        let number = self.fresh_number();
        self.faults.on_links.insert(number, action);
        self.faults.hits += 1;
        self.set_lanes();
        self.in_force(lasting, move |world| {
            world.history.faults[recorded].end_s = Some(world.now.as_secs_f64());
            let action = world.faults.on_links.remove(&number);
            world.log(format_args!("fault: no more {action:?}"));
            world.set_lanes();
        })
    }

    fn set_lanes(&mut self) {
        for index in 0..self.net.lanes.len() {
            self.set_lane(
                index,
                self.net.lanes[index].spec.mbit_under(self.faults.on_links.values()),
            );
        }
    }

    pub fn victims(&mut self, what: Victim, site: Option<Site>, fraction: Option<f64>) -> Vec<Pid> {
        let mut victims = self.select(|process| {
            let chosen = match (&process.program, what) {
                (_, Victim::Site | Victim::All) => true,
                (Program::Gateway(_), Victim::Leader) => self.leads(process.incarnation.pid),
                (Program::Gateway(_), Victim::Gateway) => !self.leads(process.incarnation.pid),
                (Program::Replica(driver), Victim::Scheduler) => {
                    driver.replica.leader() == Some(process.peer)
                }
                (Program::Replica(_), Victim::Replica)
                | (Program::Node(_), Victim::Nodes | Victim::Host) => true,
                _ => false,
            };
            chosen && site.is_none_or(|site| site == process.peer.site)
        });
        victims.shuffle(&mut self.random);
        match what {
            Victim::Nodes => {
                victims.truncate((victims.len() as f64 * fraction.unwrap_or(1.0)).ceil() as usize)
            }
            Victim::Host => {
                let host = victims.first().map(|&node| self.hosts.of(node));
                victims.retain(|&node| Some(self.hosts.of(node)) == host);
            }
            Victim::Gateway | Victim::Replica => victims.truncate(1),
            _ => {}
        }
        victims
    }

    pub fn pause_all(&mut self, victims: Vec<Pid>, lasting: Option<Duration>) -> u64 {
        self.faults.hits += victims.len() as u64;
        victims.iter().for_each(|&pid| self.pause(pid));
        self.in_force(lasting, move |world| victims.iter().for_each(|&pid| world.resume(pid)))
    }

    /// `disk` applies to the nodes' hosts, to caches, and to one replica if the fault model allows it.
    pub fn kill_all(
        &mut self,
        mut victims: Vec<Pid>,
        death: Death,
        disk: Option<workload::Disk>,
        lasting: Option<Duration>,
    ) -> u64 {
        victims.retain(|&pid| self.may_restart(pid));
        self.faults.hits += victims.len() as u64;
        victims.iter().for_each(|&pid| self.kill(pid, death));
        for (&pid, disk) in victims.iter().zip(disk.iter().cycle()) {
            match self.processes[pid].peer.role {
                Role::Node => self.hosts.wipe(pid),
                Role::Gateway => drop(self.spoil_cache(pid, *disk)),
                Role::Replica if self.may_spoil(pid, *disk) => self.spoil(pid, *disk),
                _ => {}
            }
        }
        self.in_force(lasting, move |world| victims.iter().for_each(|&pid| world.revive(pid)))
    }

    /// One of three replicas that restarts must hear both others. If one of those has lost its
    /// identity with its disk and has not been replaced yet, only an operator can help.
    pub fn may_restart(&self, pid: Pid) -> bool {
        let waits_for_ever = |(other, disk)| other != pid && disk != workload::Disk::Old;
        !(self.could_need_operator()
            && self.disks.contains_key(&pid)
            && self.faults.recovering.is_some_and(waits_for_ever))
    }

    fn could_need_operator(&self) -> bool {
        self.disks.len() == 3 && !self.faults.has_operator
    }

    fn may_lose_identity(&self, pid: Pid) -> bool {
        let has_caught_up = |other: &Pid| match &self.processes[*other].program {
            Program::Replica(driver) => driver.replica.catalog().is_some(),
            _ => *other == pid,
        };
        !self.could_need_operator() || self.disks.keys().all(has_caught_up)
    }

    /// A backup that holds the replica's present identity may be restored at any time.
    fn restorable_backups(&self, pid: Pid) -> Vec<Disk> {
        let (era, any) = (self.disks[&pid].era, self.may_lose_identity(pid));
        let backups = self.faults.backups.iter().map(|disks| &disks[&pid]);
        backups.filter(|backup| any || backup.era == era).cloned().collect()
    }

    fn may_spoil(&self, pid: Pid, disk: workload::Disk) -> bool {
        let survivable = match disk {
            workload::Disk::Old => !self.restorable_backups(pid).is_empty(),
            _ => self.may_lose_identity(pid),
        };
        self.faults.recovering.is_none() && survivable
    }

    fn spoil(&mut self, pid: Pid, how: workload::Disk) {
        let backups = self.restorable_backups(pid);
        let disk = self.disks.get_mut(&pid).expect("every replica has a disk");
        let (era, mut how) = (disk.era, how);
        let fault = Fault::BadDisk(how);
        match how {
            workload::Disk::Empty => *disk = Disk::default(),
            workload::Disk::Old => {
                disk.clone_from(backups.choose(&mut self.random).expect("one is made first"));
                // The identity on it has been replaced since, so it is of no more use than an empty one.
                if disk.era != era {
                    how = workload::Disk::Empty;
                }
            }
            workload::Disk::Corrupt => disk.corrupt(),
        }
        disk.era = era + u32::from(how != workload::Disk::Old);
        let peer = self.processes[pid].peer;
        self.count_fault(fault);
        self.log(format_args!("fault: it is {peer}"));
        self.faults.recovering = Some((pid, how));
        self.after(RECOVERY_CHECK, move |world| world.await_recovery(pid));
    }

    /// Decides whether a fault hits one message or kernel, and counts it if so.
    pub fn maybe_inject(&mut self, fault: Fault, probability: f64) -> bool {
        let happens = self.chance(probability);
        if happens {
            self.count_fault(fault);
        }
        happens
    }

    pub fn count_fault(&mut self, fault: Fault) {
        self.log(format_args!("fault: {fault}"));
        self.faults.injected.add(fault);
    }

    pub fn count_qualified_fault(&mut self, fault: Fault, qualifier: &str) {
        self.log(format_args!("fault: {fault} ({qualifier})"));
        self.faults.injected.add_qualified(fault, qualifier);
    }

    /// Counts something that is not a fault, for the same report.
    pub fn count_note(&mut self, what: &str) {
        self.log(format_args!("{what}"));
        self.faults.injected.note(what, 1);
    }

    /// Waits, as an operator would, until the status shows all replicas recovered.
    pub fn await_recovery(&mut self, pid: Pid) {
        let incarnation = self.processes[pid].incarnation;
        self.ask(self.processes[pid].site, Request::Cluster, move |world, response| {
            let voting = match response {
                Response::Cluster(status) => {
                    status.replicas.iter().filter(|it| it.voting && it.has_results).count()
                }
                _ => 0,
            };
            match voting == world.disks.len()
                && world.is_alive(incarnation)
                && world.has_every_result(pid)
            {
                true => {
                    let lost = world
                        .faults
                        .recovering
                        .take()
                        .is_some_and(|(_, how)| how != workload::Disk::Old);
                    world.disks.entry(pid).and_modify(|disk| disk.era += u32::from(lost));
                }
                false => world.after(RECOVERY_CHECK, move |world| world.await_recovery(pid)),
            }
        });
    }

    pub fn has_every_result(&self, pid: Pid) -> bool {
        let Program::Replica(driver) = &self.processes[pid].program else { return false };
        let sound = |blob| self.disks[&pid].has_sound(blob);
        driver.replica.catalog().is_some_and(|catalog| {
            catalog.blobs().into_iter().chain(self.clients.results()).all(sound)
        })
    }
}
