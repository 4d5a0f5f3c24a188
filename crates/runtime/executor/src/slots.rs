//! Which of a host's cores and GPUs each running chunk has.

use std::{
    sync::{Arc, Mutex, Weak},
    time::Duration,
};

use gridspan_model::{Capacity, PARTS_OF_A_GPU};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

use crate::{
    IdleKernels,
    host::{Hardware, Processor},
    sandbox::Command,
};

/// An idle kernel that has been stopped gets this long to give its GPU up, before another is stopped.
const TIME_TO_END: Duration = Duration::from_millis(500);

/// A host's cores and GPUs, shared by all of its jobs.
pub struct Slots {
    hardware: Hardware,
    /// What chunks have, and what ranks have.
    busy: Mutex<[Busy; 2]>,
    freed: Notify,
    /// The parts of each GPU's memory. A kernel has its own until its last process has ended, which
    /// for a long-lived one is long after it has given up its slot.
    gpu_memory: Vec<Arc<Semaphore>>,
    /// Where long-lived kernels wait.
    idle: Mutex<Vec<Weak<IdleKernels>>>,
}

/// Who holds a slot. Chunks and ranks use different devices while there are enough. They have to
/// share when ranks submit a job that runs on their own cores.
#[derive(Clone, Copy)]
enum Holder {
    Chunk,
    Rank,
}

#[derive(Clone)]
struct Busy {
    cores: Vec<bool>,
    /// How many parts of each are taken.
    gpus: Vec<u32>,
}

/// Places in the host's lists of cores and of GPUs.
#[derive(Clone)]
pub(crate) struct Devices {
    cores: Vec<usize>,
    gpus: Vec<usize>,
    /// How many parts it has of each of those.
    gpu_parts: u32,
}

/// The cores and GPUs of one chunk or rank, until it is dropped.
pub struct Slot {
    slots: Arc<Slots>,
    holder: Holder,
    devices: Devices,
}

impl Slots {
    pub fn new(hardware: Hardware) -> Arc<Self> {
        let (cores, gpus) = (hardware.cores as usize, hardware.gpus.len());
        let none = Busy { cores: vec![false; cores], gpus: vec![0; gpus] };
        let gpu_memory =
            (0..gpus).map(|_| Semaphore::new(PARTS_OF_A_GPU as usize).into()).collect();
        let busy = Mutex::new([none.clone(), none]);
        Arc::new(Self { hardware, busy, freed: Notify::new(), gpu_memory, idle: Mutex::default() })
    }

    pub fn capacity(&self) -> Capacity {
        self.hardware.capacity()
    }

    /// Waits until that much is free. Callers start only what fits, so this is at most the moment
    /// that an abandoned chunk takes to let go.
    pub async fn take(self: &Arc<Self>, demand: Capacity) -> Slot {
        self.wait_for(Holder::Chunk, demand).await
    }

    /// The same for a rank, which at most waits for those of an earlier incarnation.
    pub async fn take_for_rank(self: &Arc<Self>, demand: Capacity) -> Slot {
        let slot = self.wait_for(Holder::Rank, demand).await;
        slot.devices.gpus.iter().for_each(|&gpu| while self.stop_an_idle_kernel_on(gpu) {});
        slot
    }

    /// Lets these kernels be stopped when their GPUs are needed.
    pub(crate) fn register(&self, kernels: &Arc<IdleKernels>) {
        let mut idle = self.idle.lock().unwrap();
        idle.retain(|it| it.strong_count() > 0 && !it.ptr_eq(&Arc::downgrade(kernels)));
        idle.push(Arc::downgrade(kernels));
    }

    /// False if there is none.
    fn stop_an_idle_kernel_on(&self, gpu: usize) -> bool {
        let idle = self.idle.lock().unwrap();
        idle.iter().filter_map(Weak::upgrade).any(|it| it.stop_one(|it| it.gpus.contains(&gpu)))
    }

    async fn wait_for(self: &Arc<Self>, holder: Holder, demand: Capacity) -> Slot {
        loop {
            let freed = self.freed.notified();
            if let Some(slot) = self.try_take(holder, demand) {
                return slot;
            }
            freed.await;
        }
    }

    fn try_take(self: &Arc<Self>, holder: Holder, demand: Capacity) -> Option<Slot> {
        let mut busy = self.busy.lock().unwrap();
        let cores = demand.cores.max(1) as usize;
        let cores = self.choose_cores(&Self::avoided_cores(&busy, holder, cores), cores)?;
        let count = demand.gpu_parts.div_ceil(PARTS_OF_A_GPU) as usize;
        let gpu_parts = demand.gpu_parts.min(PARTS_OF_A_GPU);
        let mut gpus = Self::usable_gpus(&busy, holder, count, gpu_parts);
        (gpus.len() >= count).then(|| gpus.truncate(count))?;
        Some(self.occupy(&mut busy, holder, Devices { cores, gpus, gpu_parts }))
    }

    /// The same devices as before, if they are all free.
    pub(crate) fn retake(self: &Arc<Self>, devices: &Devices) -> Option<Slot> {
        let mut busy = self.busy.lock().unwrap();
        let avoided = Self::avoided_cores(&busy, Holder::Chunk, devices.cores.len());
        let usable = Self::usable_gpus(&busy, Holder::Chunk, devices.gpus.len(), devices.gpu_parts);
        let mut devices = devices.clone();
        if self.hardware.processors.is_empty() {
            devices.cores = self.choose_cores(&avoided, devices.cores.len())?;
        }
        let is_taken = devices.cores.iter().any(|&core| avoided[core])
            || devices.gpus.iter().any(|gpu| !usable.contains(gpu));
        (!is_taken).then(|| self.occupy(&mut busy, Holder::Chunk, devices))
    }

    /// The cores of both kinds of holder if that leaves enough, and else those of this kind.
    fn avoided_cores(busy: &[Busy; 2], holder: Holder, wanted: usize) -> Vec<bool> {
        let either = Vec::from_iter(busy[0].cores.iter().zip(&busy[1].cores).map(|(a, b)| a | b));
        if free(&either).len() >= wanted { either } else { busy[holder as usize].cores.clone() }
    }

    /// The GPUs that have so many parts free, by the same rule. The fullest come first, so that
    /// whole ones are left for chunks that need them.
    fn usable_gpus(busy: &[Busy; 2], holder: Holder, wanted: usize, parts: u32) -> Vec<usize> {
        let with_room = |taken: &dyn Fn(usize) -> u32| {
            let all = 0..busy[0].gpus.len();
            let mut gpus = Vec::from_iter(all.filter(|&gpu| taken(gpu) + parts <= PARTS_OF_A_GPU));
            gpus.sort_by_key(|&gpu| std::cmp::Reverse(taken(gpu)));
            gpus
        };
        let beside_both = with_room(&|gpu| busy[0].gpus[gpu] + busy[1].gpus[gpu]);
        match beside_both.len() >= wanted {
            true => beside_both,
            false => with_room(&|gpu| busy[holder as usize].gpus[gpu]),
        }
    }

    /// Chooses cores that span as few memory nodes and caches as possible, preferring physical
    /// cores that no other chunk is using.
    fn choose_cores(&self, busy: &[bool], count: usize) -> Option<Vec<usize>> {
        let (free, processors) = (free(busy), &self.hardware.processors);
        if processors.is_empty() {
            return Some(free.get(..count)?.to_vec());
        }
        let shares_core = |place: usize| {
            let is_busy_twin = |other: usize| {
                processors
                    .get(other)
                    .is_some_and(|it| it.core == processors[place].core && busy[other])
            };
            is_busy_twin(place.wrapping_sub(1)) || is_busy_twin(place + 1)
        };
        let cost = |places: &&[usize]| {
            let borders = |part: fn(&Processor) -> usize| {
                let differ =
                    |pair: &&[usize]| part(&processors[pair[0]]) != part(&processors[pair[1]]);
                places.windows(2).filter(differ).count()
            };
            let shared = places.iter().filter(|&&place| shares_core(place)).count();
            (borders(|it| it.memory_node), borders(|it| it.cache), shared, borders(|it| it.core))
        };
        free.windows(count).min_by_key(cost).map(Vec::from)
    }

    fn occupy(self: &Arc<Self>, busy: &mut [Busy; 2], holder: Holder, devices: Devices) -> Slot {
        busy[holder as usize].set(&devices, true);
        Slot { slots: self.clone(), holder, devices }
    }
}

impl Busy {
    fn set(&mut self, devices: &Devices, is_busy: bool) {
        devices.cores.iter().for_each(|&core| self.cores[core] = is_busy);
        for &gpu in &devices.gpus {
            match is_busy {
                true => self.gpus[gpu] += devices.gpu_parts,
                false => self.gpus[gpu] -= devices.gpu_parts,
            }
        }
    }
}

fn free(busy: &[bool]) -> Vec<usize> {
    (0..busy.len()).filter(|&place| !busy[place]).collect()
}

impl Slot {
    /// Pins the program, and tells it what it has. Only the number of threads is the user's to set.
    pub fn apply(&self, command: &mut Command) {
        let (hardware, Devices { cores, gpus, .. }) = (&self.slots.hardware, &self.devices);
        let processors = cores.iter().filter_map(|&core| hardware.processors.get(core));
        command.processors = processors.map(|processor| processor.number).collect();
        let gpus: Vec<_> = gpus.iter().map(|&gpu| hardware.gpus[gpu].as_str()).collect();
        let count = cores.len().to_string();
        command.env("GRIDSPAN_CPUS", &count).env("CUDA_VISIBLE_DEVICES", gpus.join(","));
        // Under any other order, the user's too, the numbers could mean another job's cards.
        if !gpus.is_empty() {
            command.environment.remove(std::ffi::OsStr::new("CUDA_DEVICE_ORDER"));
            hardware.gpu_order.iter().for_each(|order| _ = command.env("CUDA_DEVICE_ORDER", order));
        }
        command.environment.entry("OMP_NUM_THREADS".into()).or_insert(count.into());
    }

    /// Waits until no earlier kernel has the memory of this slot's GPUs, stopping idle ones. It is
    /// this kernel's for as long as the permits are kept.
    pub(crate) async fn claim_gpu_memory(&self) -> Vec<OwnedSemaphorePermit> {
        let (parts, mut permits) = (self.devices.gpu_parts, Vec::new());
        for &gpu in &self.devices.gpus {
            let memory = &self.slots.gpu_memory[gpu];
            let mut claim = std::pin::pin!(memory.clone().acquire_many_owned(parts));
            let mut patience = Duration::ZERO;
            let permit = loop {
                match tokio::time::timeout(patience, &mut claim).await {
                    Ok(permit) => break permit.expect("it is never closed"),
                    Err(_) => _ = self.slots.stop_an_idle_kernel_on(gpu),
                }
                patience = TIME_TO_END;
            };
            permits.push(permit);
        }
        permits
    }

    pub(crate) fn devices(&self) -> &Devices {
        &self.devices
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.slots.busy.lock().unwrap()[self.holder as usize].set(&self.devices, false);
        self.slots.freed.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two memory nodes of four cores, whose second threads are numbered from 8.
    fn host() -> Arc<Slots> {
        let processor = |number: usize| {
            let core = number % 8;
            Processor { memory_node: core / 4, cache: core / 4 * 4, core, number }
        };
        let mut processors: Vec<_> = (0..16).map(processor).collect();
        processors.sort();
        let gpus = vec!["3".into(), "5".into()];
        Slots::new(Hardware {
            cores: 16,
            processors,
            gpus,
            gpu_order: Some("PCI_BUS_ID".into()),
            memory_bytes: 0,
        })
    }

    fn take(slots: &Arc<Slots>, cores: u32, gpus: impl Into<f64>) -> Option<(Slot, Command)> {
        let gpu_parts = (gpus.into() * f64::from(PARTS_OF_A_GPU)) as u32;
        let slot = slots.try_take(Holder::Chunk, Capacity { cores, gpu_parts, memory_bytes: 0 })?;
        let mut command = Command::default();
        slot.apply(&mut command);
        Some((slot, command))
    }

    #[test]
    fn chunks_get_neighbouring_cores_and_share_none_while_they_need_not() {
        let slots = host();
        let taken = [1, 1, 6, 4].map(|cores| take(&slots, cores, 0).unwrap());
        let processors = taken.each_ref().map(|(_, command)| &command.processors[..]);
        assert_eq!(processors, [&[0][..], &[1], &[4, 12, 5, 13, 6, 14], &[2, 10, 3, 11]]);
        assert!(take(&slots, 5, 0).is_none() && take(&slots, 4, 0).is_some());
    }

    #[test]
    fn chunks_keep_off_the_cores_of_ranks_until_there_are_no_others() {
        let slots = host();
        let ranks = slots.try_take(Holder::Rank, Capacity { cores: 8, ..Capacity::default() });
        let (ranks, beside) = (ranks.unwrap(), take(&slots, 8, 0).unwrap());
        assert!(beside.0.devices.cores.iter().all(|core| !ranks.devices.cores.contains(core)));
        assert_eq!(take(&slots, 8, 0).unwrap().0.devices.cores, ranks.devices.cores);
    }

    #[test]
    fn a_gpu_has_one_chunk_at_a_time_unless_they_ask_for_parts() {
        let slots = host();
        let visible = |it: &(Slot, Command)| {
            it.1.environment[std::ffi::OsStr::new("CUDA_VISIBLE_DEVICES")].clone()
        };
        let [first, second, plain] = [1, 1, 0].map(|gpus| take(&slots, 1, gpus).unwrap());
        assert_eq!([&first, &second, &plain].map(visible), ["3", "5", ""]);
        assert_eq!(first.1.environment[std::ffi::OsStr::new("CUDA_DEVICE_ORDER")], "PCI_BUS_ID");
        assert!(take(&slots, 1, 1).is_none());
        drop(first);
        assert_eq!(visible(&take(&slots, 1, 1).unwrap()), "3");
        drop(second);
        let parts = [0.5, 0.25, 0.25, 0.5].map(|part| take(&slots, 1, part).unwrap());
        assert_eq!(parts.each_ref().map(visible), ["3", "3", "3", "5"]);
        assert!(take(&slots, 1, 1).is_none() && take(&slots, 1, 0.5).is_some());
    }
}
