//! The faults that a seed may draw, in each part of its course.

use std::time::Duration;

use gridspan_model::{
    Role,
    workload::{Direction, Disk, Victim},
};
use gridspan_nemesis::{
    Choice,
    Fault::{self, *},
    Generator, Lasting, Profile, Step, Trigger,
};

const DISKS: &[Option<Disk>] =
    &[None, None, None, Some(Disk::Old), Some(Disk::Empty), Some(Disk::Corrupt)];

/// One fault in ten lasts until all is healed.
const A_WHILE: &[Lasting] = &{
    let mut lasting = [Lasting::LogUniform(0.05, 15.0); 10];
    lasting[0] = Lasting::UntilHealed;
    lasting
};

const fn passing(fault: Fault) -> Choice {
    Choice::new(1, fault, A_WHILE).disks(DISKS)
}

const fn staying(weight: u32, fault: Fault) -> Choice {
    Choice::new(weight, fault, &[Lasting::UntilHealed]).disks(DISKS)
}

/// While the first jobs arrive and run.
pub const MAIN: Profile = Profile {
    choices: &[
        passing(Kill(Victim::Nodes)),
        passing(Kill(Victim::Leader)),
        passing(Kill(Victim::Gateway)),
        passing(Kill(Victim::Replica)),
        passing(Kill(Victim::Scheduler)),
        passing(Kill(Victim::Site)),
        passing(KillAllLeaders),
        passing(PowerCut),
        passing(Pause(Victim::Nodes)),
        passing(Pause(Victim::Leader)),
        passing(Pause(Victim::Gateway)),
        passing(Pause(Victim::Replica)),
        passing(Pause(Victim::Scheduler)),
        passing(Pause(Victim::Site)),
        passing(AddNodes),
        passing(SlowNodes),
        passing(ResetSessions),
        passing(FailKernels),
        passing(Partition(None)),
        passing(Partition(Some(Direction::In))),
        passing(Partition(Some(Direction::Out))),
        passing(ThreeWayPartition),
        Choice::new(1, FlappingPartition, &[Lasting::LogUniform(0.15, 2.0)]),
        passing(IsolateScheduler),
        passing(CutLink),
        passing(SlowLink),
        passing(FullDisk(Role::Node)),
        passing(FullDisk(Role::Replica)),
        passing(SlowSyncs),
        passing(RotPartials),
        passing(RotResult),
        passing(ForgetCommit),
        passing(HideSurvey),
        passing(JumpClocks),
    ],
    swarm: Some(2..=10),
    faults: 2..=14,
    share_in_phases: 0.5,
    backups: 3,
};

/// Beside those, in the seeds that have sick parts. They last long enough to be noticed.
pub fn sick_parts(generator: &mut Generator, window: Duration) -> Vec<(Trigger, Step)> {
    const LONG: &[Lasting] = &[Lasting::Uniform(0.5, 15.0), Lasting::UntilHealed];
    let sick = Fault::sick_parts().into_iter().map(|fault| Choice::new(1, fault, LONG));
    let blip = Choice::new(4, Blip, &[Lasting::Uniform(0.5, 4.0)]);
    let choices = &Vec::from_iter(sick.chain([blip]));
    generator.schedule(&Profile { choices, faults: 1..=6, backups: 0, ..MAIN }, window)
}

/// In some seeds, from the start. Otherwise a save is over before the log can say anything of it,
/// and a job that is called done too early is seldom seen.
pub const SLOW_SAVES: &[Choice] = &[staying(1, SlowSaves)];

/// One of these hits a later job, and is never undone.
pub const PERMANENT: &[Choice] = &[
    staying(6, Kill(Victim::Leader)),
    staying(6, Pause(Victim::Leader)),
    staying(6, Kill(Victim::Replica)),
    staying(6, Pause(Victim::Scheduler)),
    staying(6, KillAllLeaders),
    staying(6, FullDisk(Role::Replica)),
    staying(6, FullDisk(Role::Node)),
    staying(6, FailKernels),
    staying(6, Kill(Victim::Nodes)),
    staying(6, Pause(Victim::Nodes)),
    staying(6, StallNodes),
    staying(6, Kill(Victim::Site)),
    staying(6, Pause(Victim::Site)),
    staying(2, IsolateSite(None)),
    staying(2, IsolateSite(Some(Direction::In))),
    staying(2, IsolateSite(Some(Direction::Out))),
    staying(3, CutLink),
    staying(3, CutLinkOneWay),
];

/// While one survey is run again and again.
pub const CACHES: &[Choice] = &[
    staying(1, RotCache),
    staying(1, BadCache(Disk::Corrupt)),
    staying(1, BadCache(Disk::Empty)),
    staying(1, BadCache(Disk::Old)),
    staying(1, FullDisk(Role::Gateway)),
];
