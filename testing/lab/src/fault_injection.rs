//! Controls `fault_injection.c`, which is preloaded into every daemon of a lab.

use std::{
    collections::BTreeMap,
    env,
    fs::{self, File},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use gridspan_model::{HostPart, Peer, Rate};

use crate::{Host, Options};

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/fault_injection.so"));
/// Names the folder of the control files.
const VARIABLE: &str = "GRIDSPAN_FAULT_INJECTION";

/// Where the fields of `struct control` lie.
const CLOCK: u64 = 0;
const IO_FAULT: u64 = 8;
const HITS: u64 = 16;
const LEAST_BYTES: u64 = 24;
const PATH_PART: u64 = 32;
const DISK_RATE: u64 = 96;
const MOUNT_RATE: u64 = 112;
const END: u64 = 128;

/// In place of a rate.
const HEALTHY: i64 = 0;
const HUNG: i64 = -1;

/// What the library does to a daemon's system calls.
#[derive(Clone, Copy)]
pub enum IoFault {
    /// Keeps a job in its reduce, until the fault that is aimed at that phase is in force.
    HangWrites = 1,
    HangSyncs = 2,
    FailSyncs = 3,
}

/// The file through which one host's daemons are controlled.
struct Control(File);

impl Control {
    fn open(folder: &Path, hostname: &str) -> Result<Self> {
        let file = File::options().read(true).write(true).open(folder.join(hostname));
        file.map(Self).with_context(|| format!("the control file of {hostname}"))
    }

    fn start(&self, fault: IoFault, part: &str, least_bytes: usize) -> Result<()> {
        self.set(IO_FAULT, 0)?;
        self.0.write_all_at(format!("{part}\0").as_bytes(), PATH_PART)?;
        self.set(HITS, 0)?;
        self.set(LEAST_BYTES, least_bytes as i64)?;
        self.set(IO_FAULT, fault as i64)
    }

    fn has_hit(&self) -> bool {
        let mut hits = [0; 8];
        self.0.read_exact_at(&mut hits, HITS).is_ok() && hits != [0; 8]
    }

    fn set(&self, field: u64, value: i64) -> Result<()> {
        Ok(self.0.write_all_at(&value.to_ne_bytes(), field)?)
    }
}

/// The faults of disks and clocks, on every host of a lab.
pub struct FaultInjection {
    hosts: BTreeMap<Peer, Control>,
}

impl FaultInjection {
    pub fn install(folder: &Path, options: &mut Options) -> Result<Self> {
        let library = folder.join("fault_injection.so");
        fs::write(&library, LIBRARY)?;
        for (name, path) in [("LD_PRELOAD", &*library), (VARIABLE, folder)] {
            options.environment.push((name.into(), path.display().to_string()));
        }
        let mut hosts = BTreeMap::new();
        for host in options.all_hosts() {
            let file = File::create_new(folder.join(host.hostname()))?;
            file.set_len(END)?;
            hosts.insert(host.peer(), Control(file));
        }
        Ok(Self { hosts })
    }

    /// Applies the fault to those hosts' files that have `part` in their path, and are large enough.
    pub fn start(
        &self,
        hosts: &[Peer],
        fault: IoFault,
        part: &str,
        least_bytes: usize,
    ) -> Result<()> {
        hosts.iter().try_for_each(|host| self.hosts[host].start(fault, part, least_bytes))
    }

    pub fn stop(&self, hosts: &[Peer]) -> Result<()> {
        hosts.iter().try_for_each(|host| self.hosts[host].set(IO_FAULT, 0))
    }

    /// Whether the latest fault has hit a call on any of these hosts.
    pub fn has_hit(&self, hosts: &[Peer]) -> bool {
        hosts.iter().any(|host| self.hosts[host].has_hit())
    }

    pub fn offset_clocks(&self, hosts: &[Peer], seconds: i64) -> Result<()> {
        hosts.iter().try_for_each(|host| self.hosts[host].set(CLOCK, seconds))
    }
}

/// For a lab that another program has started with the library. Fails unless every host is hit.
pub fn inject_io_fault(hostnames: &[String], fault: IoFault, for_s: f64) -> Result<()> {
    let folder = PathBuf::from(env::var_os(VARIABLE).context(VARIABLE)?);
    let open = |name: &String| Control::open(&folder, name);
    let controls = hostnames.iter().map(open).collect::<Result<Vec<_>>>()?;
    controls.iter().try_for_each(|control| control.start(fault, "", 0))?;
    thread::sleep(Duration::from_secs_f64(for_s));
    controls.iter().try_for_each(|control| control.set(IO_FAULT, 0))?;
    for (name, control) in hostnames.iter().zip(&controls) {
        ensure!(control.has_hit(), "the fault hit nothing at {name}");
    }
    Ok(())
}

/// The folder of the control files, if the lab's daemons have the library.
pub(crate) fn control_folder(options: &Options) -> Result<PathBuf> {
    let setting = options.environment.iter().find(|(name, _)| name == VARIABLE);
    let folder = setting.map(|(_, folder)| folder.into()).or_else(|| env::var_os(VARIABLE));
    Ok(folder.context("a disk or a mount can be sick only on a lab with --sick-disks")?.into())
}

/// Holds a host's disk or mount to a rate. At 0 it hangs, and with `None` it is healthy.
pub(crate) fn limit(
    options: &Options,
    host: &Host,
    part: HostPart,
    mbit: Option<f64>,
) -> Result<()> {
    let bytes_per_second = match mbit {
        None => HEALTHY,
        Some(0.0) => HUNG,
        Some(mbit) => Rate::from_mbit(mbit).bytes_per_second.ceil() as i64,
    };
    let field = if part == HostPart::Mount { MOUNT_RATE } else { DISK_RATE };
    Control::open(&control_folder(options)?, &host.hostname())?.set(field, bytes_per_second)
}
