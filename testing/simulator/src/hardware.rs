//! The machines under the processes: what their cables, cores and disks take, and who waits for them.
//!
//! Each part serves its work in the order in which it was given. The wide area is a fluid instead,
//! and shares only the rates with this.

use std::{collections::BTreeMap, time::Duration};

use gridspan_model::{HostId, Rate, Role, workload::Topology};

use crate::{
    process::{Incarnation, Pid},
    world::World,
};

/// Inside the brief's sites.
const USUAL_CABLE_MBIT: f64 = 10_000.0;
/// How fast a disk takes a result.
const DISK_RATE: Rate = Rate { bytes_per_second: 1e9 };
/// Each end's part of a connection inside a site, most of which is the TLS handshake. Assumed.
const CONNECTION_TIME: Duration = Duration::from_micros(300);
/// A gateway spends as much on a byte that passes through it as so many [`Pass::Socket`]s take.
const GATEWAY_PASSES: f64 = 7.0;

/// Its multiples are spread evenly, and take nothing from the seed's random numbers.
const GOLDEN_RATIO: f64 = 0.618_033_988_749_895;

/// The machines of every site. The default gives each node the brief's cable for itself.
#[derive(Clone, Copy, PartialEq, clap::Args)]
pub struct Hardware {
    /// So many nodes share a machine's cable and cores
    #[arg(long, value_name = "N", default_value_t = Self::default().nodes_per_machine)]
    pub nodes_per_machine: u32,
    /// Every machine's interface, each way
    #[arg(long, value_name = "M", default_value_t = Self::default().cable_mbit)]
    pub cable_mbit: f64,
    /// The cores that each machine has for Gridspan's own work
    #[arg(long, value_name = "N", default_value_t = Self::default().cores)]
    pub cores: u32,
    /// A core moves and adds bytes at this part of the usual rate
    #[arg(long, value_name = "PART", default_value_t = Self::default().core_speed)]
    pub core_speed: f64,
    /// Machines lose this part of their cores' time on average, and each its own part up to twice that
    #[arg(long, value_name = "PART", default_value_t = Self::default().stolen)]
    pub stolen: f64,
}

/// One reading of some bytes by a core.
#[derive(Clone, Copy)]
pub enum Pass {
    /// Cutting a box out of tiles, taking in an output, or checking a file.
    Copy,
    /// Of the bytes of all the parts.
    Add,
    /// One end of an encrypted stream.
    Socket,
}

/// When each part of each machine will have done all that it has been given.
#[derive(Default)]
pub struct Queues(BTreeMap<MachineId, Queue>);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum MachineId {
    Shared(HostId),
    /// A process's own, or that of a replica's store host of this number.
    Own(Pid, Option<u8>),
}

#[derive(Default)]
struct Queue {
    sending: Duration,
    receiving: Duration,
    disk: Duration,
    cores: Vec<Duration>,
    /// Of each core, less what is stolen.
    core_speed: f64,
}

impl Default for Hardware {
    fn default() -> Self {
        Self {
            nodes_per_machine: 1,
            cable_mbit: USUAL_CABLE_MBIT,
            cores: 8,
            core_speed: 1.0,
            stolen: 0.0,
        }
    }
}

impl Hardware {
    pub fn is_sound(self) -> bool {
        let figures =
            [self.nodes_per_machine.into(), self.cable_mbit, self.cores.into(), self.core_speed];
        figures.iter().all(|figure: &f64| figure.is_finite() && *figure > 0.0)
            && (0.0..0.5).contains(&self.stolen)
    }

    /// Lowers the gateways' interfaces to what these cables and cores can carry.
    pub(crate) fn limit_gateways(self, topology: &mut Topology) {
        let cores_mbit = Pass::Socket.rate().mbit() * self.core_speed * f64::from(self.cores);
        let mbit = self.cable_mbit.min(cores_mbit / GATEWAY_PASSES);
        if mbit < USUAL_CABLE_MBIT {
            let mbit = mbit * topology.host_speed;
            topology.gateways.mbit = Some(topology.gateways.mbit.map_or(mbit, |own| own.min(mbit)));
        }
    }
}

impl Pass {
    fn rate(self) -> Rate {
        let bytes_per_second = match self {
            Self::Copy => 3e9,
            Self::Add | Self::Socket => 1.5e9,
        };
        Rate { bytes_per_second }
    }
}

/// Adds work to a part's queue, and returns how long it is until that has been done.
fn enqueue(free_at: &mut Duration, now: Duration, work: Duration) -> Duration {
    *free_at = now.max(*free_at) + work;
    *free_at - now
}

impl World {
    pub fn set_hardware(&mut self, hardware: Hardware) {
        self.hardware = hardware;
        self.net.cable = self.topology.host_rate(Rate::from_mbit(hardware.cable_mbit));
    }

    fn machine_of(&self, process: Incarnation) -> MachineId {
        let is_node = self.processes[process.pid].peer.role == Role::Node;
        match is_node && self.hardware.nodes_per_machine > 1 {
            true => MachineId::Shared(self.hosts.of(process.pid)),
            false => MachineId::Own(process.pid, process.store.map(|store| store.host)),
        }
    }

    fn queue(&mut self, process: Incarnation) -> &mut Queue {
        let machine = self.machine_of(process);
        let Hardware { cores, core_speed, stolen, .. } = self.hardware;
        let draw = (self.queues.0.len() as f64 * GOLDEN_RATIO).fract();
        self.queues.0.entry(machine).or_insert_with(|| Queue {
            cores: vec![Duration::ZERO; cores as usize],
            core_speed: core_speed * (1.0 - 2.0 * stolen * draw),
            ..Queue::default()
        })
    }

    /// Gives the work to the core that comes free first, and returns how long it is until it ends.
    fn use_core(&mut self, process: Incarnation, work: Duration) -> Duration {
        if work.is_zero() {
            return work;
        }
        let now = self.now;
        let queue = self.queue(process);
        let core = queue.cores.iter_mut().min().expect("a machine has cores");
        enqueue(core, now, work.div_f64(queue.core_speed))
    }

    /// How long it is until one of the machine's cores has made this pass.
    pub fn charge_pass(&mut self, process: Incarnation, pass: Pass, bytes: u64) -> Duration {
        self.use_core(process, self.topology.host_rate(pass.rate()).time_for(bytes))
    }

    /// How long it is until the machine's disk has all that was written to it, these bytes included.
    pub fn charge_disk(&mut self, process: Incarnation, bytes: u64) -> Duration {
        let now = self.now;
        let work = self.topology.host_rate(DISK_RATE).time_for(bytes);
        enqueue(&mut self.queue(process).disk, now, work)
    }

    /// How long it is until these bytes have left the machine.
    pub fn charge_sending(&mut self, process: Incarnation, bytes: u64) -> Duration {
        let now = self.now;
        let work = self.net.cable.time_for(bytes);
        let on_cable = enqueue(&mut self.queue(process).sending, now, work);
        on_cable.max(self.charge_pass(process, Pass::Socket, bytes))
    }

    /// How long it is until these bytes have come into the machine.
    pub fn charge_receiving(&mut self, process: Incarnation, bytes: u64) -> Duration {
        let now = self.now;
        let work = self.net.cable.time_for(bytes);
        let on_cable = enqueue(&mut self.queue(process).receiving, now, work);
        on_cable.max(self.charge_pass(process, Pass::Socket, bytes))
    }

    /// How long it is until `to` has these bytes of a neighbour's, on a new connection.
    pub fn charge_copy(&mut self, from: Incarnation, to: Incarnation, bytes: u64) -> Duration {
        if from == to {
            // It reads a file of the site's shared disks, or has the bytes already.
            return if bytes == 0 { Duration::ZERO } else { self.charge_receiving(to, bytes) };
        }
        let connecting =
            self.use_core(from, CONNECTION_TIME).max(self.use_core(to, CONNECTION_TIME));
        // On idle cores the handshake is part of the round trip that every copy takes.
        let connecting = connecting.saturating_sub(CONNECTION_TIME);
        let moving = match self.machine_of(from) == self.machine_of(to) {
            _ if bytes == 0 => [Duration::ZERO; 2],
            true => [from, to].map(|end| self.charge_pass(end, Pass::Socket, bytes)),
            false => [self.charge_sending(from, bytes), self.charge_receiving(to, bytes)],
        };
        moving.into_iter().fold(connecting, Duration::max)
    }
}
