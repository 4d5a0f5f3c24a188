//! Makes sure that a program leaves no process behind, whether it ends or its owner does.
//!
//! A small process stands between the owner and the program. It adopts the program's orphans, even
//! those in sessions of their own, kills them all at the end, and then ends as the program did. It
//! is a fork that never executes anything, so it may only make system calls.

use std::{io, mem, os::unix::process::CommandExt, process::Command, ptr};

use libc::{SIGCHLD, SIGKILL, SIGTERM, c_int, pid_t, sigset_t};

/// The child that `command` spawns will be the warden, which also ends with the spawning thread.
/// Hooks that are added afterwards run in the program's process alone.
pub fn guard(command: &mut Command) {
    let owner = std::process::id() as pid_t;
    // SAFETY: `divide` only makes system calls.
    unsafe { command.process_group(0).pre_exec(move || divide(owner)) };
}

/// Has a warden, which must not have been waited for yet, kill all that it guards.
pub fn dismiss(warden: u32) {
    // SAFETY: touches no memory.
    unsafe { libc::kill(warden as pid_t, SIGTERM) };
}

/// Returns only in the program's process.
fn divide(owner: pid_t) -> io::Result<()> {
    // SAFETY: system calls on local values, in a child that has a single thread.
    unsafe {
        let mut all: sigset_t = mem::zeroed();
        libc::sigfillset(&mut all);
        libc::sigprocmask(libc::SIG_SETMASK, &all, ptr::null_mut());
        die_with(owner, SIGTERM);
        libc::prctl(libc::PR_SET_CHILD_SUBREAPER, 1);
        let warden = libc::getpid();
        match libc::fork() {
            -1 => Err(io::Error::last_os_error()),
            0 => {
                die_with(warden, SIGKILL);
                libc::setpgid(0, 0);
                libc::sigprocmask(libc::SIG_UNBLOCK, &all, ptr::null_mut());
                Ok(())
            }
            program => {
                close_descriptors();
                libc::prctl(libc::PR_SET_NAME, c"gridspan-warden".as_ptr());
                let status = wait_for(program);
                kill_children();
                end_with(status)
            }
        }
    }
}

fn die_with(parent: pid_t, signal: c_int) {
    // SAFETY: touches no memory.
    unsafe {
        libc::prctl(libc::PR_SET_PDEATHSIG, signal);
        if libc::getppid() != parent {
            libc::_exit(1);
        }
    }
}

fn close_descriptors() {
    // SAFETY: the warden never returns to the code that owns them.
    unsafe {
        // Linux has had `close_range` only since 5.9.
        if libc::syscall(libc::SYS_close_range, 0, u32::MAX, 0) != 0 {
            for descriptor in 0..libc::sysconf(libc::_SC_OPEN_MAX) {
                libc::close(descriptor as c_int);
            }
        }
    }
}

fn wait_for(program: pid_t) -> c_int {
    // SAFETY: system calls on local values.
    unsafe {
        let (mut signals, mut status): (sigset_t, _) = (mem::zeroed(), 0);
        libc::sigaddset(&mut signals, SIGCHLD);
        libc::sigaddset(&mut signals, SIGTERM);
        loop {
            match libc::waitpid(-1, &mut status, libc::WNOHANG) {
                ended if ended == program => break,
                orphan if orphan > 0 => {}
                _ if libc::sigwaitinfo(&signals, ptr::null_mut()) == SIGTERM => {
                    libc::kill(program, SIGKILL);
                }
                _ => {}
            }
        }
        libc::kill(-program, SIGKILL);
        status
    }
}

/// Each death hands the warden more orphans, so it goes on until it has none.
fn kill_children() {
    let mut list = [0u8; 4096];
    // SAFETY: system calls on local values.
    unsafe {
        while libc::waitpid(-1, ptr::null_mut(), libc::WNOHANG) >= 0 {
            let file = libc::open(c"/proc/thread-self/children".as_ptr(), libc::O_RDONLY);
            let Ok(length) =
                usize::try_from(libc::read(file, list.as_mut_ptr().cast(), list.len()))
            else {
                return;
            };
            libc::close(file);
            let words = list[..length].split(|&byte| byte == b' ');
            for child in words.filter_map(|word| str::from_utf8(word).ok()?.parse().ok()) {
                // A number cut short, or from another namespace's `/proc`, names a stranger.
                if libc::waitpid(child, ptr::null_mut(), libc::WNOHANG) == 0 {
                    libc::kill(child, SIGKILL);
                }
            }
            libc::usleep(200);
        }
    }
}

fn end_with(status: c_int) -> ! {
    // SAFETY: system calls on local values.
    unsafe {
        if libc::WIFSIGNALED(status) {
            let (signal, mut only): (_, sigset_t) = (libc::WTERMSIG(status), mem::zeroed());
            // The warden's memory is a copy of its owner's, keys and all.
            libc::prctl(libc::PR_SET_DUMPABLE, 0);
            libc::signal(signal, libc::SIG_DFL);
            libc::kill(libc::getpid(), signal);
            libc::sigaddset(&mut only, signal);
            libc::sigprocmask(libc::SIG_UNBLOCK, &only, ptr::null_mut());
            libc::_exit(128 + signal);
        }
        libc::_exit(libc::WEXITSTATUS(status))
    }
}
