//! Starts one program from the subreaper, sharing the subreaper's memory until it executes, as
//! `posix_spawn` does. That function cannot pin a process or enter a Landlock domain.

use std::{
    ffi::{CStr, CString, OsStr, c_char, c_int, c_void},
    fs::File,
    io, mem,
    os::{
        fd::{AsRawFd, OwnedFd, RawFd},
        unix::ffi::OsStrExt,
    },
    path::{Path, PathBuf},
    ptr,
};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::{
    fs::{Access, access},
    io::fcntl_dupfd_cloexec,
    process::{Pid, WaitOptions, waitpid},
    thread::CpuSet,
};

use super::Command;

/// For a script with no `#!` line the C library copies the arguments' pointers on to the stack.
const STACK_BYTES: usize = 64 << 10;

const DEFAULT_PATH: &str = "/usr/local/bin:/usr/bin:/bin";

/// Starts programs from within the subreaper.
pub(super) struct Launcher {
    /// The host's `/proc`, where a process has the id by which the owner knows it.
    outer_proc: File,
    /// The Landlock domain that each program enters. The subreaper stays outside, beyond its reach.
    pub(super) ruleset: Option<OwnedFd>,
}

/// All that the new process needs, prepared beforehand since it must not allocate.
struct ExecPlan<'a> {
    launcher: &'a Launcher,
    program: &'a CStr,
    arguments: Vec<*const c_char>,
    environment: Vec<*const c_char>,
    directory: &'a CStr,
    descriptors: Vec<(RawFd, OwnedFd)>,
    processors: Option<CpuSet>,
    umask: Option<u32>,
    stack_bytes: Option<u64>,
    ignores_usr1: bool,
    outer_id: [u8; 16],
    errno: c_int,
}

impl Launcher {
    pub(super) fn new() -> io::Result<Self> {
        Ok(Self { outer_proc: File::open("/proc")?, ruleset: None })
    }

    /// Returns the process's id inside the sandbox, and outside.
    pub(super) fn launch(
        &self,
        command: &Command,
        numbers: &[RawFd],
        descriptors: Vec<OwnedFd>,
    ) -> io::Result<(Pid, i32)> {
        let text = |bytes: &[u8]| CString::new(bytes);
        let pointers = |texts: &[CString]| {
            texts.iter().map(|it| it.as_ptr()).chain([ptr::null()]).collect::<Vec<_>>()
        };
        let program = text(locate(command)?.as_os_str().as_bytes())?;
        let directory = text(command.directory.as_bytes())?;
        let arguments = command.arguments.iter().map(|argument| text(argument.as_bytes()));
        let arguments = arguments.collect::<Result<Vec<_>, _>>()?;
        let environment = command.environment.iter();
        let environment =
            environment.map(|(name, it)| text(&[name.as_bytes(), b"=", it.as_bytes()].concat()));
        let environment = environment.collect::<Result<Vec<_>, _>>()?;
        // Move the descriptors above all the target numbers, so that `dup2` overwrites none of
        // them.
        let floor = numbers.iter().max().map_or(0, |highest| highest + 1);
        let lift = |it: OwnedFd| match it.as_raw_fd() < floor {
            true => fcntl_dupfd_cloexec(it, floor),
            false => Ok(it),
        };
        let descriptors = descriptors.into_iter().map(lift).collect::<Result<Vec<_>, _>>()?;
        let mut plan = ExecPlan {
            launcher: self,
            program: &program,
            arguments: pointers(&arguments),
            environment: pointers(&environment),
            directory: &directory,
            descriptors: numbers.iter().copied().zip(descriptors).collect(),
            processors: processor_set(&command.processors),
            umask: command.umask,
            stack_bytes: command.stack_bytes,
            ignores_usr1: super::outside_signals::programs_ignore_usr1() && !command.takes_usr1,
            outer_id: [0; 16],
            errno: 0,
        };
        let id = plan.spawn()?;
        let outer_id = CStr::from_bytes_until_nul(&plan.outer_id).ok();
        let outer_id = outer_id.and_then(|it| it.to_str().ok()?.parse().ok());
        Ok((id, outer_id.unwrap_or(id.as_raw_nonzero().get())))
    }
}

impl ExecPlan<'_> {
    fn spawn(&mut self) -> io::Result<Pid> {
        extern "C" fn begin(plan: *mut c_void) -> c_int {
            // SAFETY: the pointer comes from the `&mut self` of `spawn`. `CLONE_VFORK` suspends the
            // thread that owns the plan until this process executes or exits.
            let plan = unsafe { &mut *plan.cast::<ExecPlan>() };
            plan.errno = plan.execute().raw_os_error().unwrap_or(libc::EINVAL);
            127
        }
        let mut stack = Vec::<u128>::with_capacity(STACK_BYTES / 16 + self.arguments.len());
        let top = stack.spare_capacity_mut().as_mut_ptr_range().end;
        let flags = libc::CLONE_VM | libc::CLONE_VFORK | libc::SIGCHLD;
        // SAFETY: the stack is aligned to 16 bytes, and `CLONE_VFORK` keeps it and the plan alive
        // while the child uses them. No signal has a handler that could run in the shared memory.
        let id = unsafe { libc::clone(begin, top.cast(), flags, ptr::from_mut(self).cast()) };
        let id = Pid::from_raw(id.max(0)).ok_or_else(io::Error::last_os_error)?;
        if self.errno != 0 {
            let _ = waitpid(Some(id), WaitOptions::empty());
            return Err(io::Error::from_raw_os_error(self.errno));
        }
        Ok(id)
    }

    /// Returns only if it has failed.
    fn execute(&mut self) -> io::Error {
        if let Some(processors) = &self.processors {
            // The allocation may have shrunk. An unpinned program is only slower.
            let _ = rustix::thread::sched_setaffinity(None, processors);
        }
        if let Some(mask) = self.umask {
            rustix::process::umask(rustix::fs::Mode::from_bits_truncate(mask));
        }
        let stack = getrlimit(Resource::Stack);
        if let Some((wanted, own)) = self.stack_bytes.zip(stack.current) {
            let current = Some(wanted.max(own).min(stack.maximum.unwrap_or(u64::MAX)));
            let _ = setrlimit(Resource::Stack, Rlimit { current, ..stack });
        }
        let ruleset = self.launcher.ruleset.as_ref().map(AsRawFd::as_raw_fd);
        // SAFETY: the plan's strings end with a zero and its lists with a null pointer, and all
        // outlive these calls. `readlinkat` is given less than its buffer's length. All zeros is an
        // empty signal set. None of the calls allocates.
        unsafe {
            let (proc, id) = (self.launcher.outer_proc.as_raw_fd(), &mut self.outer_id);
            libc::readlinkat(proc, c"self".as_ptr(), id.as_mut_ptr().cast(), id.len() - 1);
            libc::setpgid(0, 0);
            libc::prctl(libc::PR_SET_CHILD_SUBREAPER, 1);
            libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL);
            let is_ready = libc::chdir(self.directory.as_ptr()) == 0
                && ruleset
                    .is_none_or(|it| libc::syscall(libc::SYS_landlock_restrict_self, it, 0) == 0)
                && self.descriptors.iter().all(|(to, it)| libc::dup2(it.as_raw_fd(), *to) >= 0);
            if is_ready {
                if self.ignores_usr1 {
                    libc::signal(libc::SIGUSR1, libc::SIG_IGN);
                }
                libc::sigprocmask(libc::SIG_SETMASK, &mem::zeroed(), ptr::null_mut());
                let (arguments, environment) = (self.arguments.as_ptr(), self.environment.as_ptr());
                libc::execvpe(self.program.as_ptr(), arguments, environment);
            }
        }
        io::Error::last_os_error()
    }
}

fn locate(command: &Command) -> io::Result<PathBuf> {
    if command.program.as_bytes().contains(&b'/') {
        return Ok(command.program.clone().into());
    }
    let mut places = places_of(command).into_iter();
    let found = places.find(|place| access(place, Access::EXEC_OK).is_ok() && place.is_file());
    found.ok_or_else(|| io::Error::from_raw_os_error(libc::ENOENT))
}

/// Where the command's program is looked for, in order.
pub(super) fn places_of(command: &Command) -> Vec<PathBuf> {
    let directory = Path::new(&command.directory);
    if command.program.as_bytes().contains(&b'/') {
        return vec![directory.join(&command.program)];
    }
    let folders = command.environment.get(OsStr::new("PATH"));
    let folders = std::env::split_paths(folders.map_or(DEFAULT_PATH.as_ref(), |it| it.as_os_str()));
    folders.map(|it| directory.join(it).join(&command.program)).collect()
}

fn processor_set(processors: &[usize]) -> Option<CpuSet> {
    let mut set = CpuSet::new();
    processors.iter().filter(|&&it| it < CpuSet::MAX_CPU).for_each(|&it| set.set(it));
    (!processors.is_empty()).then_some(set)
}
