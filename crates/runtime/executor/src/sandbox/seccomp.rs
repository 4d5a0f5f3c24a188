//! Has Linux pass a sandbox's calls about sockets and setuid files to the sandbox's owner, which
//! answers them in [`firewall`](super::firewall) and [`modes`]. Reading and writing a connected
//! socket is not slowed. If the sandbox is traced, the calls that name files come to [`trace`] too,
//! and if it is watched, a few go to [`mishaps`].

use std::{
    collections::BTreeMap,
    ffi::OsString,
    fs, io, mem,
    os::{
        fd::{AsRawFd, FromRawFd, OwnedFd},
        unix::ffi::OsStringExt,
    },
    path::{Path, PathBuf},
    sync::OnceLock,
    thread,
};

use anyhow::{Context, Result};
use libc::{c_int, c_long};
use rustix::{
    event::{PollFd, PollFlags, poll},
    fs::{Mode, OFlags, ResolveFlags, open, openat2},
    io::Errno,
    process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open},
};
use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter,
    SeccompRule,
};

use super::{Isolation, account, mishaps, modes, removals, spared, trace};

/// Which calls come to the owner.
#[derive(Clone, Copy, Default)]
pub(super) struct Filter {
    /// Those that change who may use a file, or reach a socket by its path.
    pub(super) guards: bool,
    /// All the others that could reach the network.
    pub(super) has_firewall: bool,
    /// Those about signals and timers.
    pub(super) traces: bool,
    /// Those that name a file, too.
    pub(super) traces_paths: bool,
    /// Each `flock` that lacks this mark.
    pub(super) folder_lock_mark: Option<c_int>,
    pub(super) watches: bool,
    /// Those that list a folder.
    pub(super) sorts_names: bool,
    /// Those that change a file.
    pub(super) spares: bool,
    /// Those that take a name from a file.
    pub(super) reports_removals: bool,
}

/// `AUDIT_ARCH_AARCH64` or `AUDIT_ARCH_X86_64`.
pub(super) const NATIVE: u32 =
    if cfg!(target_arch = "aarch64") { 0xc000_00b7 } else { 0xc000_003e };

/// Whether this host can have a sandbox's calls answered by its owner.
pub fn is_available(isolation: Isolation) -> bool {
    static HAS_FILTERS: OnceLock<bool> = OnceLock::new();
    // A filter binds only the thread that installs it.
    let wanted = Filter {
        guards: true,
        folder_lock_mark: None,
        has_firewall: true,
        traces: false,
        traces_paths: false,
        watches: false,
        sorts_names: false,
        spares: false,
        reports_removals: false,
    };
    let try_filter = move || install(wanted).is_ok();
    let has_filters = || thread::spawn(try_filter).join().unwrap_or(false);
    // The owner needs the right to trace. It has every right over a user namespace of its own.
    let scope = fs::read_to_string("/proc/sys/kernel/yama/ptrace_scope").unwrap_or_default();
    let widest_scope = if isolation == Isolation::Namespaces { 2 } else { 1 };
    account::is_linux_at_least(5, 9)
        && scope.trim().parse().unwrap_or(0) <= widest_scope
        && *HAS_FILTERS.get_or_init(has_filters)
}

/// Filters the calling thread and all that it starts. Returns the descriptor on which their calls
/// arrive. While that is open, no program can install a filter that answers in the owner's place.
pub(super) fn install(wanted: Filter) -> Result<OwnedFd> {
    rustix::thread::set_no_new_privs(true)?;
    let mut filter = filter(wanted)?;
    let program = libc::sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr().cast() };
    let attempt = |more_flags: libc::c_ulong| {
        // Without the second flag, older versions of Linux slow every filtered program's loops.
        let flags = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER | libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW;
        let mode = libc::SECCOMP_SET_MODE_FILTER;
        // SAFETY: the program points to `len` instructions, which outlive the call.
        match unsafe { libc::syscall(libc::SYS_seccomp, mode, flags | more_flags, &program) } {
            -1 => Err(io::Error::last_os_error()),
            // SAFETY: the descriptor is new, so nothing else owns it.
            listener => Ok(unsafe { OwnedFd::from_raw_fd(listener as c_int) }),
        }
    };
    // From Linux 5.19 on, a signal need not interrupt a call that the owner is carrying out.
    let listener = attempt(libc::SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV).or_else(|_| attempt(0));
    listener.context("cannot install a seccomp filter")
}

/// From Linux 6.6 on, a call and its answer can stay on one core, which saves most of the wait.
pub(super) fn answer_promptly(listener: &OwnedFd) {
    const SET_FLAGS: libc::Ioctl = 0x4008_2104;
    const SYNC_WAKE_UP: libc::c_ulong = 1;
    // SAFETY: the request takes its flags as a number, and no pointer.
    unsafe { libc::ioctl(listener.as_raw_fd(), SET_FLAGS, SYNC_WAKE_UP) };
}

fn filter(
    Filter {
        guards,
        folder_lock_mark,
        has_firewall,
        traces,
        traces_paths,
        watches,
        sorts_names,
        spares,
        reports_removals,
    }: Filter,
) -> Result<BpfProgram> {
    let condition = |argument, comparison, value: c_int| {
        SeccompCondition::new(argument, SeccompCmpArgLen::Dword, comparison, value as u64)
    };
    let has_bit = |argument, bit: c_int| {
        SeccompRule::new(vec![condition(argument, SeccompCmpOp::MaskedEq(bit as u64), bit)?])
    };
    let is_none_of = |argument, values: &[c_int]| {
        let each = values.iter().map(|&value| condition(argument, SeccompCmpOp::Ne, value));
        SeccompRule::new(each.collect::<Result<_, _>>()?)
    };
    // Unix and TCP stream sockets can be made freely, since they reach nothing until connected.
    let other_sockets = vec![
        is_none_of(0, &[libc::AF_UNIX, libc::AF_INET, libc::AF_INET6])?,
        has_bit(1, 2)?,
        has_bit(1, 4)?,
        has_bit(1, 8)?,
        is_none_of(2, &[0, libc::IPPROTO_TCP])?,
    ];
    let about_sockets = [
        (libc::SYS_socket, other_sockets),
        (libc::SYS_listen, vec![]),
        // These would connect a socket without `connect`.
        (libc::SYS_sendto, vec![has_bit(3, libc::MSG_FASTOPEN)?]),
        (libc::SYS_sendmsg, vec![has_bit(2, libc::MSG_FASTOPEN)?]),
        (libc::SYS_sendmmsg, vec![has_bit(3, libc::MSG_FASTOPEN)?]),
    ];
    // These keep their arguments in memory, where a filter cannot judge them.
    let mut rules = vec![(libc::SYS_io_uring_setup, vec![]), (libc::SYS_openat2, vec![])];
    rules.retain(|_| guards || traces_paths);
    // A network of its own does not keep a program from a socket that has a path.
    rules.extend(guards.then(|| (libc::SYS_connect, vec![])));
    rules.extend(about_sockets.into_iter().filter(|_| has_firewall));
    let is_set =
        |argument, bit: c_int| condition(argument, SeccompCmpOp::MaskedEq(bit as u64), bit);
    rules.extend(modes::CHANGING_CALLS.iter().filter(|_| guards).map(|&number| (number, vec![])));
    for &(number, mode, flags) in modes::CREATING_CALLS.iter().filter(|_| guards) {
        let mut cases = Vec::new();
        for bit in modes::SET_ID_BITS {
            let Some(flags) = flags else {
                cases.push(has_bit(mode, bit)?);
                continue;
            };
            for creates in modes::CREATING_FLAGS {
                cases.push(SeccompRule::new(vec![is_set(mode, bit)?, is_set(flags, creates)?])?);
            }
        }
        rules.push((number, cases));
    }
    if cfg!(target_arch = "x86_64") && (guards || traces) {
        // The x32 interface has the same calls under other numbers.
        const X32: c_long = 0x4000_0000;
        const X32_SENDMSG: c_long = 518;
        const X32_SENDMMSG: c_long = 538;
        let numbers = Vec::from_iter(rules.iter().map(|&(number, _)| number));
        let numbers = numbers.into_iter().chain([X32_SENDMSG, X32_SENDMMSG]);
        rules.extend(numbers.map(|number| (X32 | number, vec![])));
    }
    // The library has no action for passing a call on, so another stands in for it.
    let stand_in = SeccompAction::Trace(0);
    let architecture = std::env::consts::ARCH.try_into()?;
    let mut rules = BTreeMap::from_iter(rules);
    if let Some(mark) = folder_lock_mark {
        rules.insert(libc::SYS_flock, vec![is_none_of(2, &[mark])?]);
    }
    for &(number, .., change) in spared::CALLS.iter().filter(|_| spares) {
        let cases = match change {
            spared::Change::Opens(flags) => {
                vec![has_bit(flags, libc::O_WRONLY)?, has_bit(flags, libc::O_RDWR)?]
            }
            _ => Vec::new(),
        };
        rules.insert(number, cases);
    }
    rules.extend(removals::calls().filter(|_| reports_removals).map(|number| (number, vec![])));
    if watches {
        rules.extend(mishaps::calls(traces)?);
    }
    rules.extend(sorts_names.then(|| (libc::SYS_getdents64, vec![])));
    if traces {
        for &(number, .., act) in trace::CALLS.iter().filter(|_| traces_paths) {
            let mut cases = Vec::new();
            if let trace::Act::LooksUnlessEmpty(flags) = act {
                let is_masked = SeccompCmpOp::MaskedEq(libc::AT_EMPTY_PATH as u64);
                cases.push(SeccompRule::new(vec![condition(flags, is_masked, 0)?])?);
            }
            // No cases stand for all, those of the guard included.
            rules.insert(number, cases);
        }
        rules.extend(trace::TIMER_CALLS.iter().map(|&number| (number, vec![])));
        let own_signals = || {
            let listed = trace::OWN_SIGNALS.map(|signal| (SeccompCmpOp::Eq, signal));
            listed.into_iter().chain([(SeccompCmpOp::Ge, trace::FIRST_REAL_TIME_SIGNAL)])
        };
        for &(number, place) in trace::SIGNAL_CALLS {
            let sends = |(test, signal)| SeccompRule::new(vec![condition(place, test, signal)?]);
            let cases = own_signals().map(sends).collect::<Result<Vec<_>, _>>()?;
            rules.entry(number).or_default().extend(cases);
        }
        let sets_handler = |(test, signal)| {
            let has_action = SeccompCondition::new(1, SeccompCmpArgLen::Qword, SeccompCmpOp::Ne, 0);
            SeccompRule::new(vec![condition(0, test, signal)?, has_action?])
        };
        let signals = match watches {
            true => vec![(SeccompCmpOp::Ne, 0)],
            false => own_signals().chain([(SeccompCmpOp::Eq, libc::SIGCHLD)]).collect(),
        };
        let signals = signals.into_iter();
        rules.insert(libc::SYS_rt_sigaction, signals.map(sets_handler).collect::<Result<_, _>>()?);
    }
    let filter = SeccompFilter::new(rules, SeccompAction::Allow, stand_in, architecture)?;
    let mut program = BpfProgram::try_from(filter)?;
    for instruction in &mut program {
        // Only a guard need kill the programs of another architecture.
        if u32::from(instruction.code) == libc::BPF_RET {
            instruction.k = match instruction.k {
                libc::SECCOMP_RET_TRACE => libc::SECCOMP_RET_USER_NOTIF,
                libc::SECCOMP_RET_KILL_PROCESS if !guards && traces => libc::SECCOMP_RET_USER_NOTIF,
                libc::SECCOMP_RET_KILL_PROCESS if !guards => libc::SECCOMP_RET_ALLOW,
                other => other,
            };
        }
    }
    Ok(program)
}

/// A system call in which a program waits for the owner's answer.
pub(super) struct Call<'a> {
    listener: &'a OwnedFd,
    /// One more than that of the call before.
    pub(super) id: u64,
    pub(super) is_native: bool,
    pub(super) thread: Pid,
    pub(super) number: c_long,
    pub(super) arguments: [u64; 6],
}

/// How the owner ends a [`Call`] that it does not refuse.
pub(super) enum Answer {
    /// The owner has done it.
    Returns(c_int),
    /// Linux does it. Only for a call that is judged by numbers: a program can change what a pointer
    /// or a descriptor leads to after the owner has looked.
    Proceeds,
}

impl<'a> Call<'a> {
    /// Waits for the next one. `None` once the sandbox has no process left.
    pub(super) fn receive(listener: &'a OwnedFd) -> Option<Self> {
        loop {
            let mut watched = [PollFd::new(listener, PollFlags::IN)];
            rustix::io::retry_on_intr(|| poll(&mut watched, None)).ok()?;
            watched[0].revents().contains(PollFlags::IN).then_some(())?;
            // SAFETY: all zeros is a valid notice, and is what Linux expects.
            let mut notice: libc::seccomp_notif = unsafe { mem::zeroed() };
            // It fails if the caller has been killed meanwhile.
            if request(listener, libc::SECCOMP_IOCTL_NOTIF_RECV, &mut notice).is_ok() {
                return Some(Self {
                    listener,
                    id: notice.id,
                    is_native: notice.data.arch == NATIVE,
                    thread: Pid::from_raw(notice.pid as i32)?,
                    number: notice.data.nr.into(),
                    arguments: notice.data.args,
                });
            }
        }
    }

    /// The caller's descriptor that is the call's first argument.
    pub(super) fn descriptor(&self) -> Result<Descriptor, Errno> {
        self.descriptor_numbered(self.arguments[0] as c_int)
    }

    pub(super) fn descriptor_numbered(&self, number: c_int) -> Result<Descriptor, Errno> {
        let status = fs::read(format!("/proc/{}/status", self.thread.as_raw_nonzero()));
        let status = status.map_err(|error| Errno::from_io_error(&error).unwrap_or(Errno::SRCH))?;
        let status = String::from_utf8_lossy(&status);
        let process = status.lines().find_map(|it| it.strip_prefix("Tgid:")?.trim().parse().ok());
        let process = process.and_then(Pid::from_raw).ok_or(Errno::SRCH)?;
        let process = pidfd_open(process, PidfdFlags::empty())?;
        // Had the caller ended, its id might now be another process's.
        request(self.listener, libc::SECCOMP_IOCTL_NOTIF_ID_VALID, &mut { self.id })?;
        Ok(Descriptor { process, number })
    }

    /// A handle on what the caller finds at `path`, starting from its descriptor `folder`.
    pub(super) fn open(&self, folder: c_int, path: &Path, flags: OFlags) -> Result<OwnedFd, Errno> {
        let (folder, path) = match through_own_link(path) {
            Some((libc::AT_FDCWD, rest)) if rest == Path::new("") => (libc::AT_FDCWD, ".".as_ref()),
            Some((number, rest)) if rest == Path::new("") => {
                return self.descriptor_numbered(number)?.copy();
            }
            other => other.unwrap_or((folder, path)),
        };
        let own = PathBuf::from(format!("/proc/{}", self.thread.as_raw_nonzero()));
        let handle = OFlags::PATH | OFlags::CLOEXEC;
        let root = open(own.join("root"), handle, Mode::empty())?;
        let start = match folder {
            _ if path.is_absolute() => Ok(PathBuf::new()),
            libc::AT_FDCWD => own.join("cwd").read_link(),
            _ => own.join(format!("fd/{folder}")).read_link(),
        };
        let path = start.map_err(|_| Errno::NOENT)?.join(path);
        // Had the caller ended, its id might now be another process's.
        request(self.listener, libc::SECCOMP_IOCTL_NOTIF_ID_VALID, &mut { self.id })?;
        let resolve =
            || openat2(&root, &path, handle | flags, Mode::empty(), ResolveFlags::IN_ROOT);
        // Linux gives up on a `..` if anything on the host is renamed or mounted meanwhile.
        let mut attempts = std::iter::repeat_with(resolve).take(100);
        attempts.find(|it| !matches!(it, Err(Errno::AGAIN))).unwrap_or(Err(Errno::AGAIN))
    }

    /// The same as [`Self::path`], made absolute from the caller's descriptor `folder`.
    pub(super) fn full_path(&self, folder: c_int, address: u64) -> Result<PathBuf, Errno> {
        let path = self.path(address)?;
        let (folder, path) = through_own_link(&path).unwrap_or((folder, &path));
        let start = match folder {
            _ if path.is_absolute() => return Ok(path.into()),
            _ if path == Path::new("") => return Err(Errno::NOENT),
            libc::AT_FDCWD => "cwd".into(),
            _ => format!("fd/{folder}"),
        };
        let start = fs::read_link(format!("/proc/{}/{start}", self.thread.as_raw_nonzero()));
        Ok(start.map_err(|error| Errno::from_io_error(&error).unwrap_or(Errno::NOENT))?.join(path))
    }

    /// The path at this address of the caller's memory.
    pub(super) fn path(&self, address: u64) -> Result<PathBuf, Errno> {
        // No step crosses the end of a page, after which there may be no memory.
        const STEP_BYTES: u64 = 256;
        let mut path = Vec::new();
        while path.len() < libc::PATH_MAX as usize {
            let start = address.wrapping_add(path.len() as u64);
            let mut step = vec![0; (STEP_BYTES - start % STEP_BYTES) as usize];
            self.read(start, &mut step)?;
            path.extend(step.iter().take_while(|&&byte| byte != 0));
            if step.contains(&0) {
                return Ok(OsString::from_vec(path).into());
            }
        }
        Err(Errno::NAMETOOLONG)
    }

    /// Fills `bytes` from the caller's memory.
    pub(super) fn read(&self, address: u64, bytes: &mut [u8]) -> Result<(), Errno> {
        let local = libc::iovec { iov_base: bytes.as_mut_ptr().cast(), iov_len: bytes.len() };
        let remote = libc::iovec { iov_base: address as *mut _, iov_len: bytes.len() };
        let thread = self.thread.as_raw_nonzero().get();
        // SAFETY: only `bytes` is written, within its length.
        let read = unsafe { libc::process_vm_readv(thread, &local, 1, &remote, 1, 0) };
        match read {
            -1 if io::Error::last_os_error().raw_os_error() == Some(libc::EPERM) => {
                Err(Errno::PERM)
            }
            _ if read == bytes.len() as isize => Ok(()),
            _ => Err(Errno::FAULT),
        }
    }

    /// Puts `bytes` in the caller's memory.
    pub(super) fn write(&self, address: u64, bytes: &[u8]) -> Result<(), Errno> {
        let local = libc::iovec { iov_base: bytes.as_ptr() as *mut _, iov_len: bytes.len() };
        let remote = libc::iovec { iov_base: address as *mut _, iov_len: bytes.len() };
        let thread = self.thread.as_raw_nonzero().get();
        // Had the caller ended, its id might now be another process's.
        request(self.listener, libc::SECCOMP_IOCTL_NOTIF_ID_VALID, &mut { self.id })?;
        // SAFETY: of this process's memory only `bytes` is used, and only read.
        let written = unsafe { libc::process_vm_writev(thread, &local, 1, &remote, 1, 0) };
        if written == bytes.len() as isize { Ok(()) } else { Err(Errno::FAULT) }
    }

    /// Gives the caller a copy of the descriptor, and returns its number there.
    pub(super) fn give(&self, descriptor: &OwnedFd, closes_on_exec: bool) -> Result<c_int, Errno> {
        let mut gift = libc::seccomp_notif_addfd {
            id: self.id,
            flags: 0,
            srcfd: descriptor.as_raw_fd() as u32,
            newfd: 0,
            newfd_flags: if closes_on_exec { libc::O_CLOEXEC as u32 } else { 0 },
        };
        request(self.listener, libc::SECCOMP_IOCTL_NOTIF_ADDFD, &mut gift)
    }

    /// Has another thread find the answer and give it, so that other calls need not wait.
    pub(super) fn answer_aside(
        self,
        find: impl FnOnce(&Call) -> Result<Answer, Errno> + Send + 'static,
    ) {
        let Self { id, is_native, thread, number, arguments, .. } = self;
        let spawned = self.listener.try_clone().and_then(|listener| {
            thread::Builder::new().spawn(move || {
                let call = Call { listener: &listener, id, is_native, thread, number, arguments };
                let answer = find(&call);
                call.answer(answer);
            })
        });
        if spawned.is_err() {
            self.answer(Err(Errno::NOMEM));
        }
    }

    /// False if the caller has been interrupted or killed, and no longer waits.
    pub(super) fn answer(self, answer: Result<Answer, Errno>) -> bool {
        let mut response = libc::seccomp_notif_resp { id: self.id, val: 0, error: 0, flags: 0 };
        match answer {
            Ok(Answer::Returns(value)) => response.val = value.into(),
            Ok(Answer::Proceeds) => response.flags = libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32,
            Err(error) => response.error = -error.raw_os_error(),
        }
        request(self.listener, libc::SECCOMP_IOCTL_NOTIF_SEND, &mut response).is_ok()
    }
}

/// For a path that starts at one of the caller's links in `/proc`, which would lead the owner
/// elsewhere: the descriptor that the link stands for, and the rest of the path.
fn through_own_link(path: &Path) -> Option<(c_int, &Path)> {
    let after = |starts: &[&str]| starts.iter().find_map(|start| path.strip_prefix(start).ok());
    if let Some(rest) = after(&["/proc/self/cwd", "/proc/thread-self/cwd"]) {
        return Some((libc::AT_FDCWD, rest));
    }
    let mut parts = after(&["/proc/self/fd", "/proc/thread-self/fd", "/dev/fd"])?.iter();
    let number = parts.next()?.to_str()?.parse().ok().filter(|&number| number >= 0)?;
    Some((number, parts.as_path()))
}

/// One of a program's descriptors. This does not keep it open.
pub(super) struct Descriptor {
    process: OwnedFd,
    number: c_int,
}

impl Descriptor {
    /// A copy of what the program has under that number now.
    pub(super) fn copy(&self) -> Result<OwnedFd, Errno> {
        pidfd_getfd(&self.process, self.number, PidfdGetfdFlags::empty())
    }
}

fn request<T>(listener: &OwnedFd, code: libc::Ioctl, argument: &mut T) -> Result<c_int, Errno> {
    // SAFETY: each caller passes the type that its request takes.
    match unsafe { libc::ioctl(listener.as_raw_fd(), code, std::ptr::from_mut(argument)) } {
        -1 => Err(Errno::from_io_error(&io::Error::last_os_error()).unwrap_or(Errno::INVAL)),
        value => Ok(value),
    }
}
