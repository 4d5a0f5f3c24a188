//! Every kind of fault, and its name in reports.

use std::fmt;

use gridspan_checkers::OutageKind;
use gridspan_model::{
    HostPart, Role, Site,
    workload::{Action, Direction, Disk, Topology, Victim},
};

/// A kind of fault, without its place or time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Kill(Victim),
    /// Every site's leader and the scheduler, at once.
    KillAllLeaders,
    /// Every process dies, and loses what it has not synced.
    PowerCut,
    Pause(Victim),
    KillRank,
    PauseRank,

    AddNodes,
    /// Some of a site's nodes take two to eight times as long.
    SlowNodes,
    /// Some of a site's nodes still answer, but finish no chunk.
    StallNodes,
    /// Some of a site's nodes lose their connections to its leader.
    ResetSessions,
    /// One node fails every kernel.
    FailKernels,
    CrashKernel,
    HangKernel,

    /// Up to half of the sites are cut off from the rest, in both directions or in one.
    Partition(Option<Direction>),
    /// The same for a single site.
    IsolateSite(Option<Direction>),
    IsolateScheduler,
    ThreeWayPartition,
    /// One partition comes and goes several times.
    FlappingPartition,
    CutLink,
    CutLinkOneWay,
    /// A link loses everything for a few seconds.
    Blip,
    /// A link drops to a tenth of its rate.
    SlowLink,
    /// A link drops to 1 Mb/s.
    ChokeLink,
    LoseMessage,
    DuplicateMessage,
    DelayMessage,

    /// One part of a host is slow, and its daemon lives on.
    SlowPart(Victim, HostPart),
    /// The same, but the part does nothing at all.
    HungPart(Victim, HostPart),

    /// A killed process comes back to such a disk.
    BadDisk(Disk),
    FullDisk(Role),
    SlowSyncs,
    /// Every replica is slow to sync a result, as if it were large, while its log is not.
    SlowSaves,
    HangSyncs,
    FailSyncs,
    RotPartials,
    RotResult,
    /// A host's copies of a job's chunks, model or software are damaged.
    RotFiles,
    /// A replica is rolled back past a commit, while all others that know of it are paused.
    ForgetCommit,
    /// Some entries of a site's cache are damaged.
    RotCache,
    /// A cache's whole disk changes under its running gateway.
    BadCache(Disk),

    /// A site cannot read its exports.
    HideSurvey,
    /// A survey is written to through a mapping, so that its stamp does not change.
    RewriteSurvey,
    JumpClocks,
}

/// The rate of a link under [`Fault::ChokeLink`].
pub(crate) const CHOKED_MBIT: f64 = 1.0;
/// The slowdown under [`Fault::StallNodes`]. A chunk then outlasts any test.
pub(crate) const STALLED_FACTOR: f64 = 1e6;

/// What a sick disk or mount, a sick cable and a starved processor still do.
pub(crate) const SLOW_DISK_MBIT: f64 = 16.0;
pub(crate) const SLOW_CABLE_MBIT: f64 = 100.0;
pub(crate) const STARVED_SHARE: f64 = 0.05;

impl Fault {
    /// Every part of every kind of host, slow and hung, where that can be.
    pub fn sick_parts() -> Vec<Self> {
        use {HostPart::*, Victim::*};
        let mut faults = Vec::new();
        for victim in [Leader, Gateway, Replica, Scheduler, Host] {
            faults.extend([Disk, Cable, Processor].map(|part| Self::SlowPart(victim, part)));
            faults.push(Self::HungPart(victim, Disk));
            if !matches!(victim, Replica | Scheduler) {
                faults.extend([Self::SlowPart(victim, Mount), Self::HungPart(victim, Mount)]);
            }
        }
        faults.extend([Leader, Gateway].map(|victim| Self::HungPart(victim, NodeNetwork)));
        faults
    }

    pub fn all() -> Vec<Self> {
        use {Fault::*, Victim::*};
        let victims = [Leader, Gateway, Replica, Scheduler, Nodes, Site, All];
        let ways = [None, Some(Direction::In), Some(Direction::Out)];
        let disks = [Disk::Empty, Disk::Old, Disk::Corrupt];
        let families: [&[Self]; _] = [
            &victims.map(Kill),
            &victims.map(Pause),
            &[KillAllLeaders, PowerCut, KillRank, PauseRank],
            &[AddNodes, SlowNodes, StallNodes, ResetSessions],
            &[FailKernels, CrashKernel, HangKernel],
            &ways.map(Partition),
            &ways.map(IsolateSite),
            &[IsolateScheduler, ThreeWayPartition, FlappingPartition],
            &[CutLink, CutLinkOneWay, Blip, SlowLink, ChokeLink],
            &Self::sick_parts(),
            &[LoseMessage, DuplicateMessage, DelayMessage],
            &disks.map(BadDisk),
            &[Role::Node, Role::Gateway, Role::Replica].map(FullDisk),
            &[
                SlowSyncs,
                SlowSaves,
                HangSyncs,
                FailSyncs,
                RotPartials,
                RotResult,
                RotFiles,
                ForgetCommit,
            ],
            &disks.map(BadCache),
            &[RotCache, HideSurvey, RewriteSurvey, JumpClocks],
        ];
        families.concat()
    }

    /// The fault that reports call by this name.
    pub fn named(name: &str) -> Option<Self> {
        Self::all().into_iter().find(|fault| fault.to_string() == name)
    }

    /// The kind of an event of the workload format. Healing is not a fault.
    pub fn of(action: &Action) -> Option<Self> {
        Some(match *action {
            Action::Kill { what, .. } => Self::Kill(what),
            Action::Reclaim { .. } => Self::Kill(Victim::Nodes),
            Action::Pause { what, .. } => Self::Pause(what),
            Action::Partition { one_way, .. } => Self::Partition(one_way),
            Action::Link { mbit, mbit_back, .. } => {
                let back = mbit_back.unwrap_or(mbit);
                match (mbit.min(back), mbit.max(back)) {
                    (_, 0.0) => Self::CutLink,
                    (0.0, _) => Self::CutLinkOneWay,
                    (..=CHOKED_MBIT, _) => Self::ChokeLink,
                    _ => Self::SlowLink,
                }
            }
            Action::Blip { .. } => Self::Blip,
            Action::Sick { what, part, mbit, share, .. } => match mbit.or(share) {
                None | Some(0.0) => Self::HungPart(what, part),
                Some(_) => Self::SlowPart(what, part),
            },
            Action::Slow { factor: STALLED_FACTOR.., .. } => Self::StallNodes,
            Action::Slow { .. } => Self::SlowNodes,
            Action::Add { .. } => Self::AddNodes,
            Action::Heal {} => return None,
        })
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match *self {
            Self::Kill(victim) => return write!(f, "kill: {}", victim_name(victim)),
            Self::KillAllLeaders => "kill: all leaders at once",
            Self::PowerCut => "power cut: everywhere",
            Self::Pause(victim) => return write!(f, "pause: {}", victim_name(victim)),
            Self::KillRank => "kill: a rank",
            Self::PauseRank => "pause: a rank",
            Self::AddNodes => "nodes: join",
            Self::SlowNodes => "nodes: slow down",
            Self::StallNodes => "nodes: all but stop",
            Self::ResetSessions => "nodes: lose their connections",
            Self::FailKernels => "nodes: one fails every kernel",
            Self::CrashKernel => "kernel: crashes",
            Self::HangKernel => "kernel: hangs",
            Self::Partition(way) => return write!(f, "partition: {}", direction_name(way)),
            Self::IsolateSite(way) => {
                return write!(f, "partition: one site, {}", direction_name(way));
            }
            Self::IsolateScheduler => "partition: the scheduler's site",
            Self::ThreeWayPartition => "partition: three-way",
            Self::FlappingPartition => "partition: flapping",
            Self::CutLink => "link: cut",
            Self::CutLinkOneWay => "link: cut one way",
            Self::Blip => "link: blips",
            Self::SlowPart(victim, part) => {
                return write!(f, "sick: slow {}, at {}", part_name(part), victim_name(victim));
            }
            Self::HungPart(victim, part) => {
                return write!(f, "sick: hung {}, at {}", part_name(part), victim_name(victim));
            }
            Self::SlowLink => "link: slows down",
            Self::ChokeLink => "link: drops to 1 Mb/s",
            Self::LoseMessage => "message: lost",
            Self::DuplicateMessage => "message: doubled",
            Self::DelayMessage => "message: late and overtaken",
            Self::BadDisk(disk) => return write!(f, "disk: comes back {}", disk_name(disk)),
            Self::FullDisk(role) => return write!(f, "disk: full, on a {role}"),
            Self::SlowSyncs => "disk: syncs are slow",
            Self::SlowSaves => "disk: results are slow to sync",
            Self::HangSyncs => "disk: syncs hang",
            Self::FailSyncs => "disk: syncs fail",
            Self::RotPartials => "disk: partials rot",
            Self::RotResult => "disk: a saved copy rots",
            Self::RotFiles => "disk: a job's files rot",
            Self::ForgetCommit => "disk: a replica forgets a commit that it alone could pass on",
            Self::RotCache => "cache: some entries rot",
            Self::BadCache(disk) => return write!(f, "cache: its disk turns {}", disk_name(disk)),
            Self::HideSurvey => "survey: out of reach",
            Self::RewriteSurvey => "survey: rewritten with no change in its stamp",
            Self::JumpClocks => "clock: jumps",
        })
    }
}

fn victim_name(victim: Victim) -> &'static str {
    match victim {
        Victim::Leader => "a site's leader",
        Victim::Gateway => "a standby gateway",
        Victim::Replica => "a replica",
        Victim::Scheduler => "the scheduler",
        Victim::Nodes => "nodes",
        Victim::Host => "a compute host",
        Victim::Site => "a whole site",
        Victim::All => "every process",
    }
}

fn part_name(part: HostPart) -> &'static str {
    match part {
        HostPart::Disk => "disk",
        HostPart::Mount => "mount",
        HostPart::Cable => "cable",
        HostPart::Processor => "processor",
        HostPart::NodeNetwork => "network to the nodes",
    }
}

fn direction_name(one_way: Option<Direction>) -> &'static str {
    match one_way {
        None => "two-way",
        Some(Direction::In) => "one-way in",
        Some(Direction::Out) => "one-way out",
    }
}

fn disk_name(disk: Disk) -> &'static str {
    match disk {
        Disk::Empty => "empty",
        Disk::Old => "old",
        Disk::Corrupt => "corrupt",
    }
}

/// What the checkers are told of a partition of `sites` from the rest.
pub fn partition_outage(
    topology: &Topology,
    sites: &[Site],
    one_way: Option<Direction>,
) -> OutageKind {
    let names = |inside: bool| {
        let all = topology.sites.iter().map(|site| site.name);
        all.filter(|site| sites.contains(site) == inside).map(|site| site.to_string()).collect()
    };
    let inward = one_way == Some(Direction::In);
    OutageKind::Cut { from: names(!inward), to: names(inward), one_way: one_way.is_some() }
}
