//! The process that starts a sandbox's programs, watches their limits and leaves none behind.
//!
//! With namespaces it is their first process, which they cannot signal. It is a fork of the owner
//! that executes nothing, so that a library can make one too. Another thread may have held any lock
//! at the fork, so this code takes none but the allocator's, which the C library resets in the
//! child.

use std::{
    ffi::CStr,
    fs,
    io::{self, Read, Write},
    mem,
    os::{
        fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, IntoRawFd, OwnedFd},
        unix::net::UnixStream,
    },
    ptr,
    time::Instant,
};

use anyhow::{Context, Result};
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    process::{self, Pid, Signal, WaitOptions},
};

use super::{
    Cgroup, Excess, Folder, Isolation, Policy, View, account,
    exec::Launcher,
    forbidden, landlock,
    launching::LaunchingThread,
    leftovers::{Cleared, Finding, Outputs, Writers},
    mounts,
    protocol::{self, Command, Ending, Request, Started},
    seccomp, served,
    usage::{self, Meter},
};

struct Subreaper {
    control: UnixStream,
    /// Readable when a child has ended.
    child_signals: OwnedFd,
    launcher: Starter,
    /// Kept open for as long as any program runs: see [`seccomp::install`].
    calls: Option<OwnedFd>,
    has_firewall: bool,
    meter: Meter,
    outputs: Outputs,
    programs: Vec<Program>,
    excess: Option<Excess>,
}

enum Starter {
    Itself(Launcher),
    Thread(LaunchingThread),
}

struct Program {
    id: Pid,
    socket: UnixStream,
    is_killed: bool,
    writers: Writers,
    /// Its first process has exited with 0, and what can still write its outputs is awaited.
    has_succeeded: bool,
}

/// Starts a subreaper, and returns its process id. Returns only in the owner.
pub(super) fn fork(
    policy: &Policy,
    folder: &Folder,
    view: &View,
    cgroup: Option<&Cgroup>,
    control: UnixStream,
) -> io::Result<Pid> {
    let (mut answer, mut answering) = io::pipe()?;
    let identity = (process::geteuid(), process::getegid());
    // SAFETY: the child ends with `_exit` and never returns to the caller. It takes no lock that
    // another thread may have held, apart from the allocator's, which `fork` resets.
    let child = unsafe { libc::fork() };
    if child < 0 {
        return Err(io::Error::last_os_error());
    }
    let has_namespaces = policy.isolation == Isolation::Namespaces;
    let Some(child) = Pid::from_raw(child) else {
        let outcome = match cgroup.map_or(Ok(()), Cgroup::enter) {
            Ok(()) if has_namespaces => clone_into_namespaces(policy.has_own_network()),
            Ok(()) => 0,
            Err(error) => -error.raw_os_error().unwrap_or(libc::EINVAL),
        };
        match outcome {
            0 => serve(policy, folder, view, control, identity),
            outcome => drop(answering.write_all(&outcome.to_le_bytes())),
        }
        // SAFETY: `_exit` takes no pointer, and runs none of the owner's exit handlers.
        unsafe { libc::_exit(0) }
    };
    if !has_namespaces {
        return Ok(child);
    }
    drop(answering);
    let mut outcome = [0; 4];
    let answered = answer.read_exact(&mut outcome);
    let _ = rustix::io::retry_on_intr(|| process::waitpid(Some(child), WaitOptions::empty()));
    match answered.map(|()| i32::from_le_bytes(outcome))? {
        code @ ..0 => Err(io::Error::from_raw_os_error(-code)),
        subreaper => Ok(Pid::from_raw(subreaper).expect("the clone writes nothing")),
    }
}

/// Like `fork`, with a negated `errno` for a failure. The new process is the caller's sibling. The
/// owner cannot call this itself, since only the C library's own `fork` readies the allocator.
fn clone_into_namespaces(has_own_network: bool) -> i32 {
    use libc::{CLONE_NEWIPC, CLONE_NEWNS, CLONE_NEWPID, CLONE_NEWUSER, CLONE_PARENT, SIGCHLD};
    let flags = CLONE_NEWUSER | CLONE_NEWNS | CLONE_NEWPID | CLONE_NEWIPC | CLONE_PARENT | SIGCHLD;
    let flags = flags | if has_own_network { libc::CLONE_NEWNET } else { 0 };
    // SAFETY: the caller is a fresh fork with one thread. Without `CLONE_VM` or a new stack, the
    // child gets a copy of its memory, as after `fork`.
    match unsafe { libc::syscall(libc::SYS_clone, flags as libc::c_long, 0, 0, 0, 0) } {
        -1 => -io::Error::last_os_error().raw_os_error().unwrap_or(libc::EINVAL),
        id => id as i32,
    }
}

fn serve(
    policy: &Policy,
    folder: &Folder,
    view: &View,
    control: UnixStream,
    identity: account::Identity,
) {
    let detached = detach_from_owner(control, super::huge_files::root(), c"gridspan-reaper");
    let Ok((control, huge_files)) = detached else { return };
    match Subreaper::new(policy, folder, view, &control, identity, huge_files) {
        Ok(mut subreaper) => {
            protocol::report(&control, &Ok::<(), String>(()));
            let terminals = policy.has_terminals().then(|| fs::File::open("/dev/pts"));
            let terminals = terminals.and_then(Result::ok);
            let calls = subreaper.calls.iter().map(AsFd::as_fd);
            let handed = Vec::from_iter(calls.chain(terminals.as_ref().map(AsFd::as_fd)));
            if handed.is_empty() || protocol::send_descriptors(&control, &handed).is_ok() {
                while subreaper.turn().is_some() {}
            }
            kill_everything();
        }
        Err(error) => protocol::report(&control, &Err::<(), _>(format!("{error:#}"))),
    }
}

/// Drops the owner's signal handlers and process group, and all its descriptors but these.
pub(super) fn detach_from_owner(
    control: UnixStream,
    kept: Option<BorrowedFd>,
    name: &CStr,
) -> io::Result<(UnixStream, Option<fs::File>)> {
    const CONTROL: i32 = 3;
    const KEPT: i32 = 4;
    let kept = kept.map(|kept| rustix::io::fcntl_dupfd_cloexec(kept, KEPT + 1)).transpose()?;
    let kept = kept.map(IntoRawFd::into_raw_fd);
    let first_closed = if kept.is_some() { KEPT + 1 } else { CONTROL + 1 };
    // SAFETY: this process has one thread, and never returns to the code that owns the descriptors
    // which are closed here. The pointers are to a local set and to C strings. After `forget`,
    // nothing else owns `CONTROL` or `KEPT`.
    unsafe {
        let mut all: libc::sigset_t = mem::zeroed();
        libc::sigfillset(&mut all);
        libc::sigprocmask(libc::SIG_SETMASK, &all, ptr::null_mut());
        for signal in 1..libc::SIGRTMAX() {
            libc::signal(signal, libc::SIG_DFL);
        }
        libc::prctl(libc::PR_SET_NAME, name.as_ptr());
        libc::setpgid(0, 0);
        libc::dup2(control.as_raw_fd(), CONTROL);
        mem::forget(control);
        libc::fcntl(CONTROL, libc::F_SETFD, libc::FD_CLOEXEC);
        if kept.is_some_and(|kept| libc::dup3(kept, KEPT, libc::O_CLOEXEC) < 0) {
            return Err(io::Error::last_os_error());
        }
        // Linux has had `close_range` only since 5.9.
        if libc::syscall(libc::SYS_close_range, first_closed, u32::MAX, 0) != 0 {
            for descriptor in first_closed..libc::sysconf(libc::_SC_OPEN_MAX) as i32 {
                libc::close(descriptor);
            }
        }
        let null = libc::open(c"/dev/null".as_ptr(), libc::O_RDWR | libc::O_CLOEXEC);
        if (0..CONTROL).any(|standard| libc::dup2(null, standard) < 0) {
            return Err(io::Error::last_os_error());
        }
        Ok((UnixStream::from_raw_fd(CONTROL), kept.map(|_| fs::File::from_raw_fd(KEPT))))
    }
}

impl Subreaper {
    fn new(
        policy: &Policy,
        folder: &Folder,
        view: &View,
        control: &UnixStream,
        identity: account::Identity,
        huge_files: Option<fs::File>,
    ) -> Result<Self> {
        let mut launcher = Launcher::new().context("/proc")?;
        let anchors = view.anchors(policy);
        let streams = policy.streams.as_ref().map(fs::File::open).transpose()?;
        match policy.isolation {
            Isolation::Namespaces => {
                account::map(identity).context("cannot use a user namespace")?;
                let devices = served::open_devices(policy)?;
                mounts::arrange(policy, view, &anchors)?;
                if !policy.served.is_empty() {
                    served::mount_all(policy, view, devices, control)?;
                }
                mounts::set_read_only("/".as_ref(), true)?;
            }
            Isolation::Landlock => {
                launcher.ruleset =
                    Some(landlock::ruleset(policy, view, &anchors, huge_files.as_ref())?)
            }
            Isolation::None if policy.is_shielded => {
                super::shield::arrange(policy, folder, view, identity)?
            }
            Isolation::None => {}
        }
        if policy.has_own_network() {
            start_loopback().context("cannot use a network namespace")?;
        }
        account::restrict(policy)?;
        if policy.isolation != Isolation::None {
            let keeps_root = !anchors.is_empty() && !policy.has_wrapper;
            forbidden::install(keeps_root).context("cannot install a seccomp filter")?;
        }
        if policy.is_sealed() {
            landlock::seal(streams.into_iter().chain(huge_files)).context("cannot use Landlock")?;
        }
        let has_firewall = policy.has_firewall();
        if has_firewall {
            landlock::scope_abstract_sockets(policy)?;
        }
        let (launcher, calls) = match policy.filter() {
            Some(filter) if filter.traces || filter.watches => {
                let install = move || seccomp::install(filter);
                let (thread, calls) = LaunchingThread::start(launcher, install)?;
                (Starter::Thread(thread), Some(calls))
            }
            filter => (Starter::Itself(launcher), filter.map(seccomp::install).transpose()?),
        };
        process::set_child_subreaper(Some(process::getpid()))?;
        // SAFETY: all zeros is an empty signal set. The descriptor is new and has been checked, so
        // nothing else owns it.
        let child_signals = unsafe {
            let mut signals: libc::sigset_t = mem::zeroed();
            libc::sigaddset(&mut signals, libc::SIGCHLD);
            let descriptor = libc::signalfd(-1, &signals, libc::SFD_CLOEXEC | libc::SFD_NONBLOCK);
            anyhow::ensure!(descriptor >= 0, io::Error::last_os_error());
            OwnedFd::from_raw_fd(descriptor)
        };
        let (control, meter) = (control.try_clone()?, Meter::new(policy, folder));
        Ok(Self {
            control,
            child_signals,
            launcher,
            calls,
            has_firewall,
            meter,
            outputs: Outputs::new(policy, folder, view),
            programs: Vec::new(),
            excess: None,
        })
    }

    /// Waits for something to happen, and deals with it. `None` once the owner has gone.
    fn turn(&mut self) -> Option<()> {
        let living = self.programs.iter().filter(|program| !program.is_killed);
        let watched = [self.control.as_fd(), self.child_signals.as_fd()].into_iter();
        let watched = watched.chain(living.map(|program| program.socket.as_fd()));
        let mut watched: Vec<_> =
            watched.map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN)).collect();
        let due = self.meter.due().filter(|_| !self.programs.is_empty());
        let succeeded = self.programs.iter().filter(|program| program.has_succeeded);
        let first_due = succeeded.map(|program| program.writers.due()).chain(due).min();
        let timeout = first_due.map(|due| due.saturating_duration_since(Instant::now()));
        let _ = poll(&mut watched, timeout.and_then(|it| Timespec::try_from(it).ok()).as_ref());
        let ready: Vec<_> = watched.iter().map(|it| !it.revents().is_empty()).collect();

        let living = self.programs.iter_mut().filter(|program| !program.is_killed);
        living.zip(&ready[2..]).filter(|(_, is_ready)| **is_ready).for_each(|(it, _)| it.kill());
        if ready[1] {
            self.reap();
        }
        if due.is_some_and(|due| due <= Instant::now())
            && !self.programs.is_empty()
            && let Some(excess) = self.meter.measure()
        {
            self.excess = Some(excess);
            self.programs.iter_mut().for_each(Program::kill);
        }
        self.await_writers();
        if ready[0] {
            self.start(protocol::receive_descriptors(&self.control)?);
        }
        Some(())
    }

    fn start(&mut self, mut descriptors: Vec<OwnedFd>) {
        let socket = UnixStream::from(descriptors.remove(0));
        let Ok((mut command, numbers)) = protocol::read_blocking::<Request<Command>>(&socket)
        else {
            return;
        };
        if self.has_firewall {
            // The firewall lets no UDP through, so have the C library look names up over TCP.
            command.environment.entry("RES_OPTIONS".into()).or_insert("use-vc".into());
        }
        let writers = self.outputs.writers(&command, &numbers, &descriptors);
        let launched = match &self.launcher {
            Starter::Itself(launcher) => launcher.launch(&command, &numbers, descriptors),
            Starter::Thread(thread) => {
                thread.launch((command, numbers, descriptors), &self.control)
            }
        };
        let started: Started = match launched {
            Ok((id, outer_id)) => {
                protocol::report(&socket, &Started::Ok((outer_id, id.as_raw_nonzero().get())));
                let program =
                    Program { id, socket, is_killed: false, writers, has_succeeded: false };
                return self.programs.push(program);
            }
            Err(error) => Err(error.raw_os_error().unwrap_or(libc::EINVAL)),
        };
        protocol::report(&socket, &started);
    }

    fn reap(&mut self) {
        let _ =
            rustix::io::read(&self.child_signals, &mut [0; size_of::<libc::signalfd_siginfo>()]);
        while let Ok(Some((id, status))) = process::wait(WaitOptions::NOHANG) {
            let Some(place) = self.programs.iter().position(|program| program.id == id) else {
                continue;
            };
            match status.as_raw() {
                0 if !self.programs[place].is_killed => self.programs[place].has_succeeded = true,
                wait_status => self.end(place, wait_status),
            }
        }
    }

    fn await_writers(&mut self) {
        let running = self.programs.iter().filter(|program| !program.has_succeeded);
        let running = Vec::from_iter(running.map(|program| program.id));
        for place in (0..self.programs.len()).rev() {
            let program = &mut self.programs[place];
            if program.has_succeeded && program.is_killed {
                self.end(place, libc::SIGKILL);
            } else if program.has_succeeded {
                match program.writers.look(&running) {
                    Finding::Complete => self.end(place, 0),
                    Finding::StillOpen => {}
                    Finding::Stuck(name) => {
                        self.excess = Some(Excess::IdleWriter(name));
                        self.end(place, libc::SIGKILL);
                    }
                }
            }
        }
    }

    fn end(&mut self, place: usize, wait_status: i32) {
        let program = self.programs.swap_remove(place);
        let excess = self.excess.or_else(|| self.meter.explain(wait_status));
        let kill = || {
            let _ = process::kill_process_group(program.id, Signal::KILL);
            if self.programs.is_empty() { kill_everything() } else { Vec::new() }
        };
        let cleared = if self.programs.is_empty() && wait_status == 0 {
            Cleared::by(kill)
        } else {
            kill();
            Cleared::default()
        };
        let left_shared_memory = self.meter.has_new_shared_memory();
        protocol::report(
            &program.socket,
            &Ending { wait_status, excess, left_shared_memory, cleared },
        );
    }
}

impl Program {
    fn kill(&mut self) {
        self.is_killed = true;
        if !self.has_succeeded {
            let _ = process::kill_process(self.id, Signal::KILL);
        }
    }
}

/// A new network namespace has only this interface, and it is down.
fn start_loopback() -> io::Result<()> {
    let socket = std::net::UdpSocket::bind("0.0.0.0:0")?;
    // SAFETY: all zeros is a valid request, which outlives the call and is of the type that it takes.
    let outcome = unsafe {
        let mut request: libc::ifreq = mem::zeroed();
        request.ifr_name[..2].copy_from_slice(&[b'l' as _, b'o' as _]);
        request.ifr_ifru.ifru_flags = libc::IFF_UP as _;
        libc::ioctl(socket.as_raw_fd(), libc::SIOCSIFFLAGS as _, &request)
    };
    if outcome == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Kills all descendants. Each death can hand the subreaper more orphans, so it repeats until it
/// has no children. Returns those that it has reaped.
fn kill_everything() -> Vec<Pid> {
    let mut reaped = Vec::new();
    while let Ok(child) = process::wait(WaitOptions::NOHANG) {
        reaped.extend(child.map(|(id, _)| id));
        if process::getpid().is_init() {
            // SAFETY: `kill` takes no pointer. As the first process of a namespace, the subreaper
            // reaches only the sandbox's processes with -1.
            unsafe { libc::kill(-1, libc::SIGKILL) };
        } else {
            for id in usage::descendants() {
                let _ = process::kill_process(id, Signal::KILL);
            }
        }
        while let Ok(Some((id, _))) = process::wait(WaitOptions::NOHANG) {
            reaped.push(id);
        }
        std::thread::sleep(std::time::Duration::from_micros(200));
    }
    reaped
}
