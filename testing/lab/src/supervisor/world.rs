//! Everything that the supervisor owns, and the one step that makes it match the events in force.

use std::{collections::BTreeMap, mem, sync::Arc, time::Instant};

use anyhow::{Context, Result};
use gridspan_model::{
    HostPart, Peer, Role, Site,
    workload::{Action, Event},
};
use nix::{sys::signal::Signal, unistd::Pid};
use rand::{SeedableRng, rngs::StdRng};

use super::{
    daemon::{Daemon, Process},
    disk,
    faults::{FaultId, Faults, victims},
    machine::Machine,
    network::{Namespace, Router},
    tree,
};
use crate::{
    Crash, FaultInjection, Folder, Host, Options, ProcessReport, State, fault_injection, wan::Wan,
};

pub(super) struct World {
    folder: Folder,
    options: Arc<Options>,
    pub(super) wan: Arc<Wan>,
    /// Each with its first process.
    machines: BTreeMap<Peer, (Machine, Pid)>,
    routers: BTreeMap<Site, Arc<Router>>,
    daemons: Vec<Daemon>,
    faults: Faults,
    /// The hosts' parts that have been made sick, with the megabits a second that each carries.
    sick_parts: BTreeMap<(Peer, HostPart), f64>,
    pub(super) crashes: Vec<Crash>,
    random: StdRng,
    built: Instant,
}

impl World {
    pub(super) fn build(folder: Folder, mut options: Options) -> Result<Self> {
        if options.sick_disks {
            FaultInjection::install(&folder.fault_injection(), &mut options)?;
        }
        let options = Arc::new(options);
        let (mut tuns, mut machines) = (Vec::new(), BTreeMap::new());
        let mut routers = BTreeMap::new();
        for (index, site) in options.sites().enumerate() {
            let (router, tun) = Router::build(&options, index)?;
            tuns.push(tun);
            let router = Arc::new(router);
            machines.extend(boot_site(site, router.clone(), &folder, &options)?);
            routers.insert(site, router);
        }
        let members = if options.bare { Vec::new() } else { options.members() };
        let daemons = members.into_iter().map(|member| Daemon::new(member, &folder));
        let mut world = Self {
            wan: Wan::start(&options, tuns)?,
            machines,
            routers,
            sick_parts: BTreeMap::new(),
            daemons: daemons.collect::<Result<_>>()?,
            faults: Faults::default(),
            crashes: Vec::new(),
            random: StdRng::seed_from_u64(options.seed),
            built: Instant::now(),
            folder,
            options,
        };
        for replica in world.daemons.iter().filter(|it| it.member.peer.role == Role::Replica) {
            let (machine, _) = &world.machines[&replica.member.host.peer()];
            replica.found(machine, &world.folder, &world.options)?;
        }
        world.reconcile()?;
        Ok(world)
    }

    pub(super) fn init_of(&self, host: &Host) -> Result<Pid> {
        Ok(self.machines.get(&host.peer()).context("no such host")?.1)
    }

    pub(super) fn reports(&self) -> Vec<ProcessReport> {
        self.daemons.iter().map(Daemon::report).collect()
    }

    pub(super) fn log(&self, message: std::fmt::Arguments) {
        eprintln!("{:9.3} s  {message}", self.built.elapsed().as_secs_f64());
    }

    /// None if `leader` is dead or paused, which means that the caller's status was stale.
    pub(super) fn apply(
        &mut self,
        event: &Event,
        leader: Option<Peer>,
    ) -> Result<Option<(FaultId, Vec<Peer>)>> {
        event.validate(&self.options.topology)?;
        if leader.is_some_and(|leader| self.faults.state(leader) != State::Running) {
            return Ok(None);
        }
        let members: Vec<_> = self.daemons.iter().map(|daemon| daemon.member).collect();
        let mut hit = victims(&event.action, leader, &members, &mut self.random);
        match event.action {
            Action::Heal {} => self.faults.end_all(),
            Action::Reclaim { .. } => self.signal_running(&hit, Signal::SIGUSR1),
            Action::Add { site, nodes } => hit = self.add_nodes(site, nodes)?,
            Action::Kill { disk: Some(damage), .. } => {
                let damaged = self.daemons.iter_mut().filter(|it| hit.contains(&it.member.peer));
                damaged.for_each(|daemon| daemon.damage.push(damage));
            }
            Action::Sick { part: HostPart::Disk | HostPart::Mount, .. } => {
                fault_injection::control_folder(&self.options)?;
            }
            _ => {}
        }
        let id = self.faults.begin(event.action.clone(), &hit);
        self.reconcile()?;
        self.log(format_args!("{event} hit {hit:?}"));
        Ok(Some((id, hit)))
    }

    /// Kills the nodes of a reclaim, unless it has been undone.
    pub(super) fn end_notice(&mut self, id: FaultId) -> Result<()> {
        let hit = self.faults.turn_into_kill(id);
        let killed = self.daemons.iter_mut().filter(|daemon| hit.contains(&daemon.member.peer));
        killed.for_each(|daemon| daemon.damage.push(gridspan_model::workload::Disk::Empty));
        self.reconcile()
    }

    pub(super) fn undo(&mut self, id: FaultId) -> Result<()> {
        self.faults.end(id);
        self.reconcile()
    }

    fn add_nodes(&mut self, site: Site, count: u32) -> Result<Vec<Peer>> {
        let peers = self.daemons.iter().map(|daemon| daemon.member.peer);
        let present = peers.filter(|peer| (peer.site, peer.role) == (site, Role::Node)).count();
        let members =
            self.options.nodes(site, present as u32..count.saturating_add(present as u32));
        for &member in &members {
            self.daemons.push(Daemon::new(member, &self.folder)?);
        }
        Ok(members.iter().map(|member| member.peer).collect())
    }

    /// Returns the daemon if it crashed: it stays down until [`Self::restart`].
    pub(super) fn reap(&mut self, pid: Pid, how: String) -> Result<Option<Peer>> {
        let Some(daemon) = self.daemons.iter_mut().find(|it| it.process.pid() == Some(pid)) else {
            return Ok(None);
        };
        let member = daemon.member;
        if mem::replace(&mut daemon.process, Process::Dead) != Process::Dying(pid) {
            daemon.process = Process::Crashed;
            self.log(format_args!("{} {how}", member.peer));
            self.crashes.push(Crash { member, how });
            return Ok(Some(member.peer));
        }
        if self.faults.state(member.peer) != State::Dead {
            self.reconcile()?;
        }
        Ok(None)
    }

    pub(super) fn restart(&mut self, peer: Peer) -> Result<()> {
        let crashed = |it: &&mut Daemon| it.member.peer == peer && it.process == Process::Crashed;
        self.daemons.iter_mut().filter(crashed).for_each(|daemon| daemon.process = Process::Dead);
        self.reconcile()
    }

    fn reconcile(&mut self) -> Result<()> {
        self.wan.set_rates(|lane| self.faults.mbit(lane));
        self.signal_daemons();
        self.reconcile_parts()?;
        for daemon in self.daemons.iter_mut().filter(|it| it.member.peer.role == Role::Node) {
            let peer = daemon.member.peer;
            let speed = self.options.site(peer.site)?.speed / self.faults.slowdown(peer);
            daemon.set_speed(speed, &self.folder)?;
        }
        for index in 0..self.daemons.len() {
            let Daemon { member, process, .. } = self.daemons[index];
            if process == Process::Dead && self.faults.state(member.peer) == State::Running {
                self.damage_disk(index)?;
                let (machine, _) = &self.machines[&member.host.peer()];
                self.daemons[index].start(machine, &self.folder, &self.options)?;
            }
        }
        Ok(())
    }

    fn reconcile_parts(&mut self) -> Result<()> {
        let host_of = |peer| {
            let daemon = self.daemons.iter().find(|daemon| daemon.member.peer == peer);
            daemon.expect("events hit daemons").member.host.peer()
        };
        let sick = self.faults.sick_parts().map(|(peer, part, mbit)| ((host_of(peer), part), mbit));
        let before = mem::replace(&mut self.sick_parts, sick.collect());
        for key @ (host, part) in before.keys().chain(self.sick_parts.keys()) {
            let mbit = self.sick_parts.get(key).copied();
            if mbit != before.get(key).copied() {
                self.set_part(&self.options.host(host.site, Some(host.name))?, *part, mbit)?;
            }
        }
        Ok(())
    }

    /// With no rate the part is healthy.
    fn set_part(&self, host: &Host, part: HostPart, mbit: Option<f64>) -> Result<()> {
        let namespace = Namespace::of(self.init_of(host)?)?;
        match part {
            HostPart::Disk | HostPart::Mount => {
                fault_injection::limit(&self.options, host, part, mbit)
            }
            HostPart::Cable => {
                self.routers[&host.site].set_cable(host, &namespace, &self.options, mbit)
            }
            HostPart::NodeNetwork => {
                namespace.lose_packets_to_nodes(host.site, &self.options, mbit.is_some())
            }
            // A thread of its own stops and resumes the daemons.
            HostPart::Processor => Ok(()),
        }
    }

    pub(super) fn is_in_force(&self, id: FaultId) -> bool {
        self.faults.is_in_force(id)
    }

    /// Signals those of the daemons that are neither dead nor paused, and not their kernels.
    pub(super) fn signal_running(&self, peers: &[Peer], signal: Signal) {
        for daemon in self.daemons.iter().filter(|daemon| peers.contains(&daemon.member.peer)) {
            if let Process::Running(pid) = daemon.process {
                tree::send(&[pid], signal);
            }
        }
    }

    fn signal_daemons(&mut self) {
        let [mut to_kill, mut to_pause, mut to_resume] = [const { Vec::new() }; 3];
        for daemon in &mut self.daemons {
            match (daemon.process, self.faults.state(daemon.member.peer)) {
                (Process::Running(pid) | Process::Paused(pid), State::Dead) => {
                    daemon.begin_dying(pid);
                    to_kill.push(pid);
                }
                (Process::Running(pid), State::Paused) => {
                    daemon.process = Process::Paused(pid);
                    to_pause.push(pid);
                }
                (Process::Paused(pid), State::Running) => {
                    daemon.process = Process::Running(pid);
                    to_resume.push(pid);
                }
                _ => {}
            }
        }
        tree::signal_trees(&to_kill, Signal::SIGKILL);
        tree::signal_trees(&to_pause, Signal::SIGSTOP);
        tree::signal_trees(&to_resume, Signal::SIGCONT);
    }

    /// The folder that a host's nodes share is damaged too, but only if none of them is alive.
    fn damage_disk(&mut self, index: usize) -> Result<()> {
        let member = self.daemons[index].member;
        for how in mem::take(&mut self.daemons[index].damage) {
            disk::damage(&self.folder, &self.folder.data(&member), how, &mut self.random)?;
            let mut neighbours = self.daemons.iter().filter(|it| it.member.host == member.host);
            if member.peer.role == Role::Node
                && neighbours
                    .all(|it| !matches!(it.process, Process::Running(_) | Process::Paused(_)))
            {
                let shared = self.folder.host_data(&member.host);
                disk::damage(&self.folder, &shared, how, &mut self.random)?;
            }
        }
        Ok(())
    }

    /// A gateway or a replica is stopped while its disk is copied, so that the copy is one that a
    /// crash could have left.
    pub(super) fn snapshot(&self) -> Result<()> {
        for daemon in &self.daemons {
            let server = match daemon.process {
                Process::Running(pid) if daemon.member.peer.role != Role::Node => vec![pid],
                _ => Vec::new(),
            };
            tree::send(&server, Signal::SIGSTOP);
            let copied = disk::snapshot(&self.folder, &self.folder.data(&daemon.member));
            tree::send(&server, Signal::SIGCONT);
            copied?;
        }
        let mut hosts = self.options.all_hosts().filter(|host| host.role == Role::Node);
        hosts.try_for_each(|host| disk::snapshot(&self.folder, &self.folder.host_data(&host)))
    }
}

fn boot_site(
    site: Site,
    router: Arc<Router>,
    folder: &Folder,
    options: &Arc<Options>,
) -> Result<Vec<(Peer, (Machine, Pid))>> {
    let begin = |host: Host| {
        let machine = Machine::new();
        let booted = machine.boot(host, router.clone(), folder.clone(), options.clone());
        (host, machine, booted)
    };
    let booting: Vec<_> = options.hosts_at(site).into_iter().map(begin).collect();
    booting
        .into_iter()
        .map(|(host, machine, booted)| Ok((host.peer(), (machine, booted()?))))
        .collect()
}
