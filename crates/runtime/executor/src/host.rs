//! Finds the cores, memory and GPUs that this process may use, within its cgroup and its Slurm
//! allocation.

use std::{
    env, fs,
    path::{Path, PathBuf},
    thread,
};

use gridspan_model::{Capacity, PARTS_OF_A_GPU, config::NodeConfig};
use rustix::thread::{CpuSet, sched_getaffinity};

/// The cores, GPUs and memory that a host offers to kernels.
#[derive(Clone, Debug, PartialEq)]
pub struct Hardware {
    /// Hardware threads count as cores, as they do for `nproc`.
    pub cores: u32,
    /// One for each core, sorted so that those which share a cache are adjacent. Empty if kernels
    /// are not to be pinned.
    pub processors: Vec<Processor>,
    /// As `CUDA_VISIBLE_DEVICES` names them.
    pub gpus: Vec<String>,
    /// `CUDA_DEVICE_ORDER`, which says what card each of those numbers means.
    pub gpu_order: Option<String>,
    pub memory_bytes: u64,
}

/// A hardware thread, and its place in the machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Processor {
    pub memory_node: usize,
    /// Its last-level cache and its physical core, each named by the lowest processor that shares
    /// it.
    pub cache: usize,
    pub core: usize,
    pub number: usize,
}

impl Hardware {
    pub fn discover(config: &NodeConfig) -> Self {
        Self::within(config, |name| env::var(name).ok())
    }

    fn within(config: &NodeConfig, variable: impl Fn(&str) -> Option<String>) -> Self {
        let number = |name| variable(name)?.parse::<u64>().ok().filter(|&number| number > 0);
        let allowed = allowed_processors();
        // It heeds the affinity mask and the cgroup's quota.
        let found = thread::available_parallelism().map_or(1, usize::from) as u64;
        let found = found.min(number("SLURM_CPUS_ON_NODE").unwrap_or(found));
        let cores = config.cores.map_or(found as u32, |cores| cores.get());
        // Pin only if this node has all the processors. Otherwise two nodes might choose the same
        // ones.
        let pins = config.pin.unwrap_or(allowed.len() == cores as usize);
        let mut processors = Vec::new();
        if pins && allowed.len() >= cores as usize {
            processors.extend(allowed.into_iter().map(Processor::locate));
            processors.sort();
            processors.truncate(cores as usize);
        }

        let allocated = number("SLURM_MEM_PER_CPU").map(|mib| mib * found);
        let allocated = number("SLURM_MEM_PER_NODE").or(allocated).map(|mib| mib << 20);
        let memory = [Some(physical_memory()), cgroup_memory("/".as_ref()), allocated];
        let memory_bytes = config.memory_mib.map(|mib| mib.saturating_mul(1 << 20));
        let memory_bytes = memory_bytes.or(memory.into_iter().flatten().min()).unwrap_or_default();

        let mut gpus: Vec<_> = match variable("CUDA_VISIBLE_DEVICES") {
            Some(list) => list.split(',').take_while(|it| is_gpu(it)).map(String::from).collect(),
            // Slurm names the GPUs that it gives.
            None if variable("SLURM_JOB_ID").is_some() => Vec::new(),
            None => (0..installed_gpus()).map(|number| number.to_string()).collect(),
        };
        match config.gpus.map(|count| count as usize) {
            // They are of a make that cannot be detected, so the operator is believed.
            Some(count) if gpus.is_empty() && installed_gpus() == 0 => {
                gpus = (0..count).map(|it| it.to_string()).collect()
            }
            Some(count) => gpus.truncate(count),
            None => {}
        }
        Self { cores, processors, gpus, gpu_order: variable("CUDA_DEVICE_ORDER"), memory_bytes }
    }

    pub fn capacity(&self) -> Capacity {
        Capacity {
            cores: self.cores,
            gpu_parts: (self.gpus.len() as u32).saturating_mul(PARTS_OF_A_GPU),
            memory_bytes: self.memory_bytes,
        }
    }
}

impl Processor {
    fn locate(number: usize) -> Self {
        let folder = PathBuf::from(format!("/sys/devices/system/cpu/cpu{number}"));
        let first = |file| {
            fs::read_to_string(folder.join(file))
                .ok()?
                .trim()
                .split([',', '-'])
                .next()?
                .parse()
                .ok()
        };
        let mut entries = fs::read_dir(&folder).into_iter().flatten().flatten();
        let node = |it: fs::DirEntry| it.file_name().to_str()?.strip_prefix("node")?.parse().ok();
        Self {
            memory_node: entries.find_map(node).unwrap_or(0),
            cache: first("cache/index3/shared_cpu_list").unwrap_or(0),
            core: first("topology/thread_siblings_list").unwrap_or(number),
            number,
        }
    }
}

fn allowed_processors() -> Vec<usize> {
    let set = sched_getaffinity(None).unwrap_or_default();
    (0..CpuSet::MAX_CPU).filter(|&number| set.is_set(number)).collect()
}

fn physical_memory() -> u64 {
    let system = rustix::system::sysinfo();
    system.totalram.saturating_mul(system.mem_unit.into())
}

/// The least limit of this process's cgroup and of those above it, in either version.
fn cgroup_memory(root: &Path) -> Option<u64> {
    let groups = fs::read_to_string(root.join("proc/self/cgroup")).ok()?;
    let limit_of = |line: &str| {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        let (mount, names) = match controllers {
            // Above `memory.high` a process is not killed, but hardly runs.
            "" => ("sys/fs/cgroup", &["memory.max", "memory.high"][..]),
            "memory" => ("sys/fs/cgroup/memory", &["memory.limit_in_bytes"][..]),
            _ => return None,
        };
        let groups = Path::new(group).ancestors().map(|group| root.join(mount).join(group));
        let files = groups.flat_map(|group| names.iter().map(move |name| group.join(name)));
        files.filter_map(|file| fs::read_to_string(file).ok()?.trim().parse::<u64>().ok()).min()
    };
    groups.lines().filter_map(limit_of).min()
}

/// CUDA stops at the first entry that names no device, such as `-1` or `NoDevFiles`.
fn is_gpu(name: &str) -> bool {
    name.parse::<u32>().is_ok() || name.starts_with("GPU-") || name.starts_with("MIG-")
}

/// Counts the NVIDIA GPUs that the cgroup lets this process open.
fn installed_gpus() -> usize {
    let is_usable = |entry: &fs::DirEntry| {
        let name = entry.file_name();
        let number = name.to_str().and_then(|name| name.strip_prefix("nvidia"));
        number.is_some_and(|it| it.parse::<u32>().is_ok()) && fs::File::open(entry.path()).is_ok()
    };
    fs::read_dir("/dev").into_iter().flatten().flatten().filter(is_usable).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn within(config: &NodeConfig, variables: &[(&str, &str)]) -> Hardware {
        let find = |name: &str| variables.iter().find(|it| it.0 == name).map(|it| it.1.to_owned());
        Hardware::within(config, find)
    }

    #[test]
    fn a_node_keeps_within_its_allocation_unless_its_operator_says_otherwise() {
        let slurm = [
            ("SLURM_CPUS_ON_NODE", "1"),
            ("SLURM_MEM_PER_CPU", "100"),
            ("CUDA_VISIBLE_DEVICES", "2,GPU-7f,-1,3"),
            ("CUDA_DEVICE_ORDER", "PCI_BUS_ID"),
        ];
        let found = within(&NodeConfig::default(), &slurm);
        assert_eq!((found.cores, found.memory_bytes), (1, 100 << 20));
        assert_eq!(found.gpus, ["2", "GPU-7f"]);
        let config = NodeConfig {
            cores: 5000.try_into().ok(),
            gpus: Some(1),
            memory_mib: Some(7),
            ..NodeConfig::default()
        };
        let told = Hardware {
            cores: 5000,
            processors: Vec::new(),
            gpus: vec!["2".into()],
            gpu_order: Some("PCI_BUS_ID".into()),
            memory_bytes: 7 << 20,
        };
        assert_eq!(within(&config, &slurm), told);
    }

    #[test]
    fn the_tightest_cgroup_above_bounds_the_memory() {
        let root = tempfile::tempdir().unwrap();
        let write = |path: &str, text: &str| {
            fs::create_dir_all(root.path().join(path).parent().unwrap()).unwrap();
            fs::write(root.path().join(path), text).unwrap();
        };
        write("proc/self/cgroup", "3:cpu:/\n0::/job/step\n");
        write("sys/fs/cgroup/job/step/memory.max", "max\n");
        assert_eq!(cgroup_memory(root.path()), None);
        write("sys/fs/cgroup/job/memory.max", "5000\n");
        assert_eq!(cgroup_memory(root.path()), Some(5000));
        write("sys/fs/cgroup/job/step/memory.high", "4000\n");
        assert_eq!(cgroup_memory(root.path()), Some(4000));
        write("proc/self/cgroup", "4:memory:/job\n0::/\n");
        write("sys/fs/cgroup/memory/job/memory.limit_in_bytes", "3000\n");
        assert_eq!(cgroup_memory(root.path()), Some(3000));
    }
}
