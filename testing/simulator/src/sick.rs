//! Parts of a host that are slow or hung, while its process lives on.

use std::time::Duration;

use gridspan_model::{HostPart, Rate, Role, SickHost, SickPart, SickParts};

use crate::{
    process::{Incarnation, Pid},
    world::{Step, World},
};

/// As the lab's: a starved process gets its share of the processor once in this time.
const STARVING_PERIOD: Duration = Duration::from_millis(400);
/// How often work that waits for a sick part looks whether it has been healed.
const LOOK_AGAIN: Duration = Duration::from_millis(50);
/// As the daemons': how long they take to find a sick part, at worst, and below which rates they
/// call a disk or a mount, and a cable, slow.
const NOTICED_AFTER: Duration = Duration::from_secs(5);
const SLOW_STORAGE: Rate = Rate { bytes_per_second: 10e6 };
const SLOW_CABLE: Rate = Rate { bytes_per_second: 31e6 };
/// As the lab's: what a sync costs a slow disk.
pub const SYNC_BYTES: u64 = 1 << 18;

/// One sick part of one process's host.
#[derive(Clone, Copy)]
pub struct Sickness {
    /// Tells it from a later sickness of the same part.
    number: u64,
    /// What the part still carries. Zero if it hangs.
    rate: Rate,
    is_noticed: bool,
    /// When it will have done all that it has been given.
    free_at: Duration,
}

impl World {
    /// `share` is for a processor, and `mbit` for the parts that carry bytes.
    pub fn make_sick(
        &mut self,
        victims: Vec<Pid>,
        part: HostPart,
        (mbit, share): (Option<f64>, Option<f64>),
        lasting: Option<Duration>,
    ) -> u64 {
        let number = self.fresh_number();
        let rate = Rate::from_mbit(mbit.unwrap_or(0.0));
        for &pid in &victims {
            self.faults.hits += 1;
            self.faults.sick.insert(
                (pid, part),
                Sickness { number, rate, is_noticed: false, free_at: self.now },
            );
            self.after(NOTICED_AFTER, move |world| world.notice(pid, part, number));
            if let Some(share) = share {
                self.starve(pid, number, share);
            }
            self.part_changed(pid, part);
        }
        self.in_force(lasting, move |world| {
            for pid in victims {
                if world.is_still_sick(pid, part, number) {
                    world.faults.sick.remove(&(pid, part));
                    world.part_changed(pid, part);
                }
            }
        })
    }

    fn is_still_sick(&self, pid: Pid, part: HostPart, number: u64) -> bool {
        self.faults.sick.get(&(pid, part)).is_some_and(|sickness| sickness.number == number)
    }

    fn notice(&mut self, pid: Pid, part: HostPart, number: u64) {
        let slow = if part == HostPart::Cable { SLOW_CABLE } else { SLOW_STORAGE };
        let sickness = self.faults.sick.get_mut(&(pid, part));
        if let Some(sickness) = sickness.filter(|it| it.number == number && it.rate < slow) {
            sickness.is_noticed = true;
            self.reroute();
        }
    }

    /// What the daemons have found.
    pub fn sick_parts(&self) -> SickParts {
        let noticed = self.faults.sick.iter().filter(|(_, sickness)| sickness.is_noticed);
        let describe = |(&(pid, part), sickness): (&(Pid, HostPart), &Sickness)| {
            let peer = self.processes[pid].peer;
            let host = match peer.role {
                Role::Node => {
                    let id = self.hosts.of(pid);
                    SickHost::Compute { site: peer.site, id, name: id.to_string() }
                }
                _ => SickHost::Member(peer),
            };
            let is_hung = part != HostPart::Processor && sickness.rate == Rate::default();
            SickPart { host, part, is_hung, is_faulty: false }
        };
        SickParts(noticed.map(describe).collect())
    }

    fn part_changed(&mut self, pid: Pid, part: HostPart) {
        self.reroute();
        if part == HostPart::NodeNetwork {
            self.node_network_changed(pid);
        }
    }

    fn starve(&mut self, pid: Pid, number: u64, share: f64) {
        if self.is_still_sick(pid, HostPart::Processor, number) {
            self.pause(pid);
            self.after(STARVING_PERIOD.mul_f64(1.0 - share), move |world| world.resume(pid));
            self.after(STARVING_PERIOD, move |world| world.starve(pid, number, share));
        }
    }

    /// What the part still carries, if it is sick.
    pub fn sick_rate(&self, pid: Pid, part: HostPart) -> Option<Rate> {
        self.faults.sick.get(&(pid, part)).map(|sickness| sickness.rate)
    }

    /// Whether one of the two is a gateway that cannot reach its nodes.
    pub fn is_cut_inside_site(&self, ends: [Pid; 2]) -> bool {
        let is_cut = |&pid: &Pid| self.sick_rate(pid, HostPart::NodeNetwork).is_some();
        ends[0] != ends[1] && ends.iter().any(is_cut)
    }

    /// Takes the step once the host's disk or mount has moved so many bytes, which is at once if it
    /// is healthy. The step is taken even if the process has died meanwhile.
    pub fn use_part(
        &mut self,
        process: Incarnation,
        part: HostPart,
        bytes: u64,
        step: impl FnOnce(&mut Self) + 'static,
    ) {
        let Some(sickness) = self.faults.sick.get_mut(&(process.pid, part)) else {
            return step(self);
        };
        let is_hung = sickness.rate == Rate::default();
        if !is_hung {
            sickness.free_at = sickness.free_at.max(self.now) + sickness.rate.time_for(bytes);
        }
        let done_at = if is_hung { Duration::MAX } else { sickness.free_at };
        let number = sickness.number;
        self.await_part((process, part, number), done_at, Box::new(step));
    }

    fn await_part(
        &mut self,
        (process, part, number): (Incarnation, HostPart, u64),
        done_at: Duration,
        step: Step,
    ) {
        if self.now >= done_at
            || !self.is_alive(process)
            || !self.is_still_sick(process.pid, part, number)
        {
            return step(self);
        }
        self.after(LOOK_AGAIN.min(done_at - self.now), move |world| {
            world.await_part((process, part, number), done_at, step)
        });
    }

    /// Takes the step in the process, after `delay` and after its disk has moved so many bytes.
    pub fn after_disk(
        &mut self,
        process: Incarnation,
        delay: Duration,
        bytes: u64,
        step: impl FnOnce(&mut Self) + 'static,
    ) {
        self.use_part(process, HostPart::Disk, bytes, move |world| {
            world.later(process, delay, step)
        });
    }
}
