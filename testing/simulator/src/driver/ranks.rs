//! Stands in for the site proxies and the rank launchers, and plays the ranks of MPI jobs.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use gridspan_checkers::ranks::{self, MpiRun, RankLog, Snapshot};
use gridspan_model::{
    NodeId, Peer, Priority,
    job::Blob,
    mpi::{File, Folder, Rank},
};
use gridspan_nemesis::Phase;
use gridspan_protocol::gang::{
    Contents, Failure, FileGroup, FileSet, FolderId, GangCommand, GangId, GangStatus, Launch,
    RECOVERY_TIME,
};
use gridspan_scheduler::replica::scrubber;
use gridspan_site::{gang::GangEffect, gateway, worker};

use crate::{
    job::Partial,
    process::{Incarnation, Pid, Program},
    program::{RankProgram, RankState},
    world::World,
};

const TICK: Duration = Duration::from_millis(50);
/// As the daemon's.
const JOINING_TIME: Duration = Duration::from_secs(15);
const LEASE: Duration = Duration::from_secs(10);
/// A file is asked for or offered again after this long.
const RETRY: Duration = Duration::from_secs(3);

/// All of the world's MPI jobs.
#[derive(Default)]
pub struct Gangs {
    /// By the name in each one's command, with what its ranks have logged.
    pub runs: BTreeMap<String, (Rc<RankProgram>, MpiRun)>,
    /// What each site's ranks have sent into the tunnels, in order.
    sent: BTreeMap<(GangId, Peer), Vec<u64>>,
}

/// A node's part in a gang.
#[derive(Clone, Copy)]
pub struct Launcher {
    gang: GangId,
    gateway: Incarnation,
    pub(super) is_drained: bool,
    heard_at: Duration,
}

/// A gateway's part in a gang, and its site's ranks.
pub struct Proxy {
    launch: Arc<Launch>,
    program: Rc<RankProgram>,
    /// Whether each has joined, and when it was last heard.
    nodes: BTreeMap<Incarnation, (bool, Duration)>,
    /// `None` until its restart file has been loaded.
    ranks: BTreeMap<Rank, Option<RankState>>,
    /// When the ranks have done computing. `None` while they are in the Allreduce.
    computed_at: Option<Duration>,
    snapshots: BTreeMap<(u64, Rank), Snapshot>,
    /// The listed files, and the replicas that have confirmed each.
    files: BTreeMap<Blob, (Partial, BTreeSet<Pid>)>,
    storing: Option<FileSet>,
    /// When files were last asked for or offered.
    tried_at: Option<Duration>,
    status: GangStatus,
    reported: GangStatus,
}

impl World {
    fn proxy(&mut self, gateway: Incarnation, gang: GangId) -> Option<&mut Proxy> {
        self.is_alive(gateway).then(|| self.gateway(gateway).proxies.get_mut(&gang))?
    }

    pub(super) fn launch_ranks(&mut self, node: Incarnation, gang: GangId, gateway: Peer) {
        let gateway = self.processes[self.members[&gateway]].incarnation;
        let launcher = Launcher { gang, gateway, is_drained: false, heard_at: self.now };
        self.node(node).launcher = Some(launcher);
        self.later(node, TICK, move |world| world.tend_launcher(node, gang));
    }

    /// It ends when its site proxy is gone, or has long been silent.
    fn tend_launcher(&mut self, node: Incarnation, gang: GangId) {
        let Some(mut launcher) = self.node(node).launcher.filter(|it| it.gang == gang) else {
            return;
        };
        if self.processes[launcher.gateway.pid].is_running() {
            launcher.heard_at = self.now;
        }
        let silence = self.now - launcher.heard_at;
        let proxy = self.proxy(launcher.gateway, gang);
        if proxy.is_some_and(|it| silence < it.launch.work.outage_limit + RECOVERY_TIME) {
            self.node(node).launcher = Some(launcher);
            return self.later(node, TICK, move |world| world.tend_launcher(node, gang));
        }
        self.node(node).launcher = None;
        self.tell_worker(node, worker::Event::RanksEnded(gang));
    }

    pub(super) fn serve_gang(&mut self, gateway: Incarnation, gang: GangId, effect: GangEffect) {
        let command = match effect {
            GangEffect::Begin(launch, nodes) => {
                return self.begin_gang(gateway, gang, launch, &nodes);
            }
            GangEffect::End => return drop(self.gateway(gateway).proxies.remove(&gang)),
            GangEffect::Run(command) => command,
            // Simulated ranks read none of the user's files.
            GangEffect::Cancel => return,
        };
        let proxy = self.proxy(gateway, gang).expect("`Begin` comes first");
        match command {
            GangCommand::Stop => proxy.status.stopped = true,
            GangCommand::ListWithout(_)
            | GangCommand::ListLeftovers(_)
            | GangCommand::StoreLeftovers => unreachable!("simulated ranks share no folder"),
            GangCommand::List(file_set) => {
                proxy.list(file_set);
                self.reach(Phase::Midway);
            }
            GangCommand::Store(file_set) if proxy.has_listed(file_set) => {
                (proxy.storing, proxy.tried_at) = (Some(file_set), None);
                self.reach(if file_set == FileSet::Outputs { Phase::Save } else { Phase::Reduce });
            }
            GangCommand::Store(file_set) => proxy.lose(format!("it no longer has {file_set:?}")),
        }
    }

    fn begin_gang(&mut self, me: Incarnation, gang: GangId, launch: Arc<Launch>, ids: &[NodeId]) {
        let (peer, now) = (self.processes[me.pid].peer, self.now);
        let places = launch.work.map_by.assign(&launch.parts);
        assert_eq!(places.len(), launch.work.ranks as usize, "every rank has one place");
        let here = (0..).zip(places).filter(|&(_, it)| launch.parts[it as usize].gateway == peer);
        let sessions = &self.gateway(me).sessions;
        let nodes = ids.iter().map(|id| (sessions[id].remote, (false, now))).collect();

        let (program, run) = self.gangs.runs.get_mut(&launch.work.command[0]).expect("it is known");
        let (program, number) = (program.clone(), gang.incarnation.0 as usize);
        run.incarnations.resize_with(run.incarnations.len().max(number + 1), Default::default);
        let log = &mut run.incarnations[number];
        if log.ranks.is_empty() {
            log.ranks.resize(program.ranks as usize, RankLog::default());
            log.from_checkpoint = launch.checkpoint.number;
        }
        let status = GangStatus { taken: Some(0), ..GangStatus::default() };
        let (snapshots, files, storing, tried_at, reported) = Default::default();
        let (ranks, computed_at) = (here.map(|(rank, _)| (rank, None)).collect(), Some(now));
        #[rustfmt::skip]
        let proxy = Proxy {
            launch, program, nodes, ranks, computed_at, snapshots, files, storing, tried_at, status,
            reported,
        };
        self.gateway(me).proxies.insert(gang, proxy);
        self.later(me, TICK, move |world| world.tend_proxy(me, gang));
    }

    fn tend_proxy(&mut self, me: Incarnation, gang: GangId) {
        let Some(mut proxy) = self.gateway(me).proxies.remove(&gang) else { return };
        let is_running = self.watch_nodes(gang, &mut proxy) && !proxy.status.stopped;
        let is_due = proxy.tried_at.is_none_or(|at| self.now - at > RETRY);
        if proxy.ranks.values().any(Option::is_none) {
            self.load_ranks(me, gang, &mut proxy, is_due);
        } else if is_running && proxy.status.failure.is_none() && !proxy.status.finished {
            self.run_ranks(me, gang, &mut proxy);
        }
        if let Some(file_set) = proxy.storing.filter(|_| is_running || proxy.status.stopped) {
            self.store(me, gang, &mut proxy, file_set, is_due);
        }
        let news = (proxy.status != proxy.reported).then(|| proxy.status.clone());
        proxy.reported = proxy.status.clone();
        self.gateway(me).proxies.insert(gang, proxy);
        news.into_iter().for_each(|it| self.tell_gateway(me, gateway::Event::Gang(gang, it)));
        self.later(me, TICK, move |world| world.tend_proxy(me, gang));
    }

    /// Whether the ranks can run on all of them.
    fn watch_nodes(&mut self, gang: GangId, proxy: &mut Proxy) -> bool {
        let (mut all_run, mut lost) = (true, None);
        for (&node, (has_joined, heard_at)) in &mut proxy.nodes {
            let process = &self.processes[node.pid];
            let launcher = match &process.program {
                Program::Node(it) if self.is_alive(node) => it.launcher.filter(|l| l.gang == gang),
                _ => None,
            };
            if launcher.is_some() && process.is_running() {
                (*has_joined, *heard_at) = (true, self.now);
            }
            let patience = match *has_joined {
                true => proxy.launch.work.outage_limit + RECOVERY_TIME / 2,
                false => JOINING_TIME,
            };
            if *has_joined && launcher.is_none() || self.now - *heard_at > patience {
                lost = Some(format!("{} is lost", process.peer));
            }
            all_run &= process.is_running() && launcher.is_some_and(|it| it.is_drained);
        }
        lost.into_iter().for_each(|why| proxy.lose(why));
        all_run && proxy.status.loss.is_none()
    }

    /// A rank with no restart file begins afresh, as a real one would.
    fn load_ranks(&mut self, me: Incarnation, gang: GangId, proxy: &mut Proxy, is_due: bool) {
        let absent: Vec<Rank> =
            proxy.ranks.iter().filter(|it| it.1.is_none()).map(|it| *it.0).collect();
        for rank in absent.into_iter().filter(|_| is_due) {
            proxy.tried_at = Some(self.now);
            let folder = proxy.launch.checkpoint.contents.folders.get(&FileGroup::Rank(rank));
            let Some(file) = folder.and_then(|folder| folder.values().next()) else {
                let beginning = proxy.program.beginning(rank);
                self.later(me, Duration::ZERO, move |w| w.resume_rank(me, gang, rank, beginning));
                continue;
            };
            let replicas = self.replicas_in_view(me);
            self.load_blob((me, Priority::Urgent), file.blob, replicas, move |world, found| {
                let Some(found) = found else { return };
                let word = |place: usize| u64::from_le_bytes(found.values.as_chunks().0[place]);
                let from =
                    Snapshot { checkpoint: word(0), state: word(1), writer: word(2) as usize };
                world.resume_rank(me, gang, rank, from);
            });
        }
    }

    fn resume_rank(&mut self, me: Incarnation, gang: GangId, rank: Rank, from: Snapshot) {
        let Some(proxy) = self.proxy(me, gang).filter(|it| it.ranks[&rank].is_none()) else {
            return;
        };
        let (program, number) = (proxy.program.clone(), gang.incarnation.0 as usize);
        proxy.ranks.insert(rank, Some(program.resume(from, number)));
        self.logs(&program, gang)[rank as usize].resumed = Some(from);
    }

    fn logs(&mut self, program: &RankProgram, gang: GangId) -> &mut [ranks::RankLog] {
        let (_, run) = self.gangs.runs.get_mut(&program.name).expect("it is known");
        &mut run.incarnations[gang.incarnation.0 as usize].ranks
    }

    /// A site's ranks keep in step. Sites do not: each leaves an Allreduce once it has heard all.
    fn run_ranks(&mut self, me: Incarnation, gang: GangId, proxy: &mut Proxy) {
        let (peer, program) = (self.processes[me.pid].peer, proxy.program.clone());
        let &RankState { step, calls, .. } =
            proxy.ranks.values().flatten().next().expect("it has one");
        if step == program.steps() {
            (proxy.status.started, proxy.status.finished) = (true, true);
        } else if program.fails_at.is_some_and(|(r, at)| at == step && proxy.ranks.contains_key(&r))
        {
            let message = "a rank exited with 3".into();
            proxy.status.failure = Some(Failure { at: self.now, exit_code: 3, message });
        } else if proxy.computed_at.take_if(|at| *at <= self.now).is_some() {
            let states = proxy.ranks.values().flatten().map(|rank| rank.state);
            self.gangs
                .sent
                .entry((gang, peer))
                .or_default()
                .push(states.fold(0, u64::wrapping_add));
        } else if proxy.computed_at.is_none() {
            let hear = |from: Peer| {
                self.route(self.members[&from], me.pid)?;
                self.gangs.sent.get(&(gang, from))?.get(calls as usize).copied()
            };
            let heard = proxy.launch.parts.iter().map(|part| hear(part.gateway));
            let Some(heard) = heard.collect::<Option<Vec<u64>>>() else { return };
            let sum = heard.into_iter().fold(0, u64::wrapping_add);
            for (&rank, state) in &mut proxy.ranks {
                let log = &mut self.logs(&program, gang)[rank as usize];
                if let Some(taken) = program.step(state.as_mut().expect("all are loaded"), log, sum)
                {
                    proxy.snapshots.insert((taken.checkpoint, rank), taken);
                    proxy.status.taken = Some(taken.checkpoint);
                }
            }
            let speed = self.topology.sites[self.processes[me.pid].site].speed;
            proxy.computed_at = Some(self.now + program.step_time.div_f64(speed));
            proxy.status.started = true;
        }
    }

    fn store(
        &mut self,
        me: Incarnation,
        gang: GangId,
        proxy: &mut Proxy,
        set: FileSet,
        is_due: bool,
    ) {
        let mut is_stored = true;
        for (&blob, (value, holders)) in &proxy.files {
            if self.is_saving_majority(holders.iter().copied()) {
                continue;
            }
            is_stored = false;
            for replica in self.replicas_in_view(me).into_iter().filter(|_| is_due) {
                proxy.tried_at = Some(self.now);
                self.offer((me, gang), self.members[&replica], blob, value.clone());
            }
        }
        if is_stored {
            (proxy.status.stored, proxy.storing) = (Some(set), None);
        }
    }

    /// Whether these replicas are a majority, at two sites or more.
    pub fn is_saving_majority(&self, holders: impl Iterator<Item = Pid>) -> bool {
        let sites: Vec<_> = holders.map(|pid| self.processes[pid].site).collect();
        sites.len() > self.disks.len() / 2 && sites.iter().any(|&site| site != sites[0])
    }

    fn offer(&mut self, (me, gang): (Incarnation, GangId), to: Pid, blob: Blob, value: Partial) {
        let confirm = move |world: &mut Self, replica: Incarnation| {
            world.tell_scrubber(replica, scrubber::Event::Leased(blob, LEASE));
            world.call(replica, me.pid, move |world, callee| {
                let proxy = callee.and_then(|_| world.proxy(me, gang));
                proxy.and_then(|it| it.files.get_mut(&blob)).map(|(_, holders)| holders.insert(to));
            });
        };
        self.call(me, to, move |world, replica| {
            let Some(replica) = replica else { return };
            if world.disks[&to].has_sound(blob) {
                return confirm(world, replica);
            }
            let read = move |_: &mut Self, _| Some((blob.bytes, value));
            world.download((replica, me.pid, Priority::Urgent), read, move |world, found| {
                let Some(value) = found else { return };
                world.write_blob(replica, blob, value, Duration::ZERO, move |world, outcome| {
                    outcome.into_iter().for_each(|()| confirm(world, replica));
                });
            });
        });
    }
}

impl Proxy {
    fn lose(&mut self, why: String) {
        self.status.loss.get_or_insert(why);
    }

    fn has_listed(&self, file_set: FileSet) -> bool {
        self.status.listed.as_ref().is_some_and(|(listed, _)| *listed == file_set)
    }

    fn list(&mut self, file_set: FileSet) {
        if self.has_listed(file_set) {
            return;
        }
        let mut contents = Contents::default();
        (self.files, self.storing) = Default::default();
        for (&rank, state) in &self.ranks {
            let (group, words) = match file_set {
                FileSet::Printed => continue,
                FileSet::Checkpoint(number) => {
                    let Some(it) = self.snapshots.get(&(number, rank)) else {
                        return self.lose(format!("rank {rank} no longer has checkpoint {number}"));
                    };
                    (FileGroup::Rank(rank), vec![number, it.state, it.writer as u64])
                }
                FileSet::Outputs => {
                    let state = state.as_ref().expect("it has finished").state;
                    (FileGroup::Written(rank, FolderId(rank.into())), vec![state])
                }
            };
            let (blob, value) = self.program.file(&words);
            self.files.insert(blob, (value, BTreeSet::new()));
            let file = (rank.to_string().into(), File { blob, executable: false });
            contents.folders.insert(group, Folder::from([file]));
        }
        if let FileSet::Checkpoint(number) = file_set {
            self.snapshots.retain(|&(it, _), _| it >= number);
        }
        self.status.listed = Some((file_set, Arc::new(contents)));
    }
}
