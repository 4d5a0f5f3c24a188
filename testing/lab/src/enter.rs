//! `gridspan lab exec`: joins a host's namespaces and runs a command there.

use std::{
    ffi::OsString,
    fs::{self, File},
    os::unix::{
        fs::MetadataExt,
        process::{CommandExt, ExitStatusExt},
    },
    process::{Child, Command},
};

use anyhow::{Context, Result};
use gridspan_model::UserName;
use nix::{
    sched::{CloneFlags, setns},
    sys::{
        prctl,
        signal::{SigSet, Signal, kill},
        signalfd::SignalFd,
    },
    unistd::Pid,
};

use crate::{
    Host, Lab, homes,
    protocol::{Request, call},
    stock::FOLDER_VARIABLE,
    supervisor::{Capability, drop_capabilities, search_path},
};

const FORWARDED: [Signal; 6] = {
    use Signal::*;
    [SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2]
};

/// Which of a host's namespaces a command joins.
#[derive(Clone, Copy, PartialEq)]
pub enum EntryMode {
    Whole,
    /// The command has the host's address, but still sees the whole lab and may enter its hosts.
    NetworkOnly,
}

impl EntryMode {
    /// The user namespace comes first, since it grants the right to join the others.
    fn namespaces(self) -> &'static [&'static str] {
        match self {
            Self::Whole => &["user", "net", "uts", "ipc", "pid", "mnt"],
            Self::NetworkOnly => &["user", "net"],
        }
    }
}

/// Returns the command's exit code as a shell would. The calling process stays on the host for
/// good, and must have a single thread.
pub fn enter(
    lab: &Lab,
    host: Host,
    user: UserName,
    entry: EntryMode,
    command_line: &[OsString],
) -> Result<u8> {
    let (program, arguments) = command_line.split_first().context("no command was given")?;
    homes::admit(lab.folder(), lab.options(), host.site, user)?;
    let mut command = Command::new(program);
    command
        .args(arguments)
        .current_dir(lab.dir(host.site))
        .env("PWD", lab.dir(host.site))
        .env(FOLDER_VARIABLE, lab.dir(host.site))
        .env("GRIDSPAN_LAB_SPEED", lab.options().site(host.site)?.speed.to_string())
        .env("PATH", search_path(&lab.options().binary)?)
        .env("GRIDSPAN_SITE", host.site.to_string())
        .env("GRIDSPAN_HOME", lab.folder().user_home(host.site, user));
    join(lab, host, entry).with_context(|| format!("cannot enter {}", host.hostname()))?;

    let signals: SigSet = FORWARDED.into_iter().chain([Signal::SIGCHLD]).collect();
    signals.thread_block()?;
    // SAFETY: between fork and exec the closure makes two system calls, and neither allocates nor
    // locks.
    unsafe {
        command.pre_exec(move || {
            signals.thread_unblock()?;
            Ok(prctl::set_pdeathsig(Signal::SIGKILL)?)
        })
    };
    let child = command.spawn().with_context(|| format!("cannot run {}", program.display()))?;
    wait_forwarding(child, &signals)
}

pub(crate) fn join(lab: &Lab, host: Host, entry: EntryMode) -> Result<()> {
    let init: i32 = call(lab.folder(), &Request::Init(host))?;
    let supervisor = lab.folder().supervisor()?;
    let mut foreign = Vec::new();
    for name in entry.namespaces() {
        let namespace = File::open(format!("/proc/{supervisor}/root/proc/{init}/ns/{name}"))?;
        if namespace.metadata()?.ino() != fs::metadata(format!("/proc/self/ns/{name}"))?.ino() {
            foreign.push(namespace);
        }
    }
    foreign.into_iter().try_for_each(|namespace| setns(namespace, CloneFlags::empty()))?;
    if entry == EntryMode::Whole {
        drop_capabilities(&[Capability::SystemAdministration])
    } else {
        Ok(())
    }
}

fn wait_forwarding(mut child: Child, signals: &SigSet) -> Result<u8> {
    let arrivals = SignalFd::new(signals)?;
    loop {
        if let Some(status) = child.try_wait()? {
            return Ok(
                status.code().or(status.signal().map(|signal| 128 + signal)).unwrap_or(1) as u8
            );
        }
        let Some(arrival) = arrivals.read_signal()? else { continue };
        let signal = Signal::try_from(arrival.ssi_signo as i32)?;
        // What the terminal sends has reached the child already.
        if signal != Signal::SIGCHLD && arrival.ssi_code != libc::SI_KERNEL {
            kill(Pid::from_raw(child.id() as i32), signal)?;
        }
    }
}
