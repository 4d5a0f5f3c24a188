//! One replica, gateway or node, across its restarts.

use std::{
    fs::{self, OpenOptions},
    os::unix::process::CommandExt,
    process::{Command, Stdio},
};

use anyhow::{Context, Result, ensure};
use gridspan_model::{Role, workload::Disk};
use nix::unistd::{Pid, setsid};

use super::{
    machine::{Machine, is_congested},
    search_path, tree,
};
use crate::{Folder, Member, Options, ProcessReport, State, Usage};

pub(super) struct Daemon {
    pub(super) member: Member,
    pub(super) process: Process,
    /// What is to be done to its disk before it starts again.
    pub(super) damage: Vec<Disk>,
    /// What its kernels were last told.
    speed: Option<f64>,
    earlier_usage: Usage,
}

/// The state of a daemon's current process.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Process {
    Running(Pid),
    Paused(Pid),
    /// Killed, but its port and its files may not be free yet.
    Dying(Pid),
    Dead,
    /// Ended by itself, and waits a moment before it is started again.
    Crashed,
}

impl Process {
    pub(super) fn pid(self) -> Option<Pid> {
        match self {
            Self::Running(pid) | Self::Paused(pid) | Self::Dying(pid) => Some(pid),
            Self::Dead | Self::Crashed => None,
        }
    }
}

impl Daemon {
    pub(super) fn new(member: Member, folder: &Folder) -> Result<Self> {
        fs::create_dir_all(folder.data(&member))?;
        if member.peer.role == Role::Node {
            fs::create_dir_all(folder.host_data(&member.host))?;
        }
        let earlier_usage = Usage::default();
        Ok(Self { member, process: Process::Dead, damage: Vec::new(), speed: None, earlier_usage })
    }

    /// Prepares a replica's disk as a founder's. It is done once, so that an emptied disk is not.
    pub(super) fn found(
        &self,
        machine: &Machine,
        folder: &Folder,
        options: &Options,
    ) -> Result<()> {
        let mut command = self.command(folder, options)?;
        command.arg("--found");
        let (status, log) = (machine.run(command)?, folder.log(&self.member));
        ensure!(status.success(), "`gridspan replica --found`: {}", fs::read_to_string(log)?);
        Ok(())
    }

    pub(super) fn start(
        &mut self,
        machine: &Machine,
        folder: &Folder,
        options: &Options,
    ) -> Result<()> {
        let pid = machine.spawn(self.command(folder, options)?).with_context(|| {
            format!("cannot start {} (see `ulimit -u` and kernel.pid_max)", self.member.peer)
        })?;
        self.process = Process::Running(pid);
        Ok(())
    }

    fn command(&self, folder: &Folder, options: &Options) -> Result<Command> {
        let Member { peer, host } = &self.member;
        let log = OpenOptions::new().create(true).append(true).open(folder.log(&self.member))?;
        let installed = options.installations.as_ref().map(|all| all.join(host.hostname()));
        let program = installed.map_or(options.binary.clone(), |it| it.join("gridspan"));
        let mut command = Command::new(&program);
        command.arg(peer.role.as_str());
        command.arg("--home").arg(folder.home(host)).arg("--data").arg(folder.data(&self.member));
        if peer.role == Role::Node {
            command.arg("--host-data").arg(folder.host_data(host));
            command.env("GRIDSPAN_HOST_MEMORY", folder.host_memory());
            command.arg("--kernel-env").arg(folder.kernel_environment(&self.member));
        }
        if peer.role == Role::Store {
            command.arg("--replica").arg(options.replica_of(host).as_str());
        }
        command.env_remove(Folder::VARIABLE).env("PATH", search_path(&program)?);
        // Thousands of ranks that each explore the one real machine start eight times slower.
        command.env("HWLOC_SYNTHETIC", "pu:32");
        command.envs(options.environment.iter().cloned());
        if peer.role == Role::Node || !is_congested(options) {
            command.process_group(0);
        } else {
            // Linux may divide the cores among sessions first. A session of its own then gives this
            // daemon as much as all nodes together.
            // SAFETY: between fork and exec the closure only calls `setsid`, which is
            // async-signal-safe.
            unsafe { command.pre_exec(|| Ok(setsid().map(drop)?)) };
        }
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        Ok(command)
    }

    pub(super) fn set_speed(&mut self, speed: f64, folder: &Folder) -> Result<()> {
        if self.speed.replace(speed) != Some(speed) {
            let file = folder.kernel_environment(&self.member);
            let draft = file.with_extension("draft");
            fs::write(&draft, format!("GRIDSPAN_LAB_SPEED={speed}\n"))?;
            fs::rename(draft, file)?;
        }
        Ok(())
    }

    /// To be called just before it is killed, while its usage can still be read.
    pub(super) fn begin_dying(&mut self, pid: Pid) {
        self.earlier_usage = self.report().usage;
        self.process = Process::Dying(pid);
    }

    pub(super) fn report(&self) -> ProcessReport {
        let (state, now) = match self.process {
            Process::Running(pid) => (State::Running, tree::usage(pid)),
            Process::Paused(pid) => (State::Paused, tree::usage(pid)),
            Process::Dying(_) | Process::Dead | Process::Crashed => (State::Dead, None),
        };
        let (now, earlier) = (now.unwrap_or_default(), self.earlier_usage);
        let usage = Usage {
            cpu_s: now.cpu_s + earlier.cpu_s,
            peak_memory_bytes: now.peak_memory_bytes.max(earlier.peak_memory_bytes),
        };
        let resources = self.process.pid().and_then(tree::resources).unwrap_or_default();
        ProcessReport { member: self.member, state, usage, resources }
    }
}
