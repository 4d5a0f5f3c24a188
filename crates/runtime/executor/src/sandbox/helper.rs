//! A process that does one job's share of the owner's work, so that a fault in it harms only that job.

use std::{fs, io, os::unix::net::UnixStream, thread};

use rustix::process::{self, DumpableBehavior, Pid, Signal, WaitOptions};

use super::subreaper::detach_from_owner;

/// A fork of the owner that has none of its descriptors. Dropping this kills it.
pub struct Helper(Pid);

impl Helper {
    /// Runs `work` in the new process, with one end of a socket, and returns the other end. `work`
    /// must return when the owner's end is closed.
    ///
    /// # Safety
    /// Another thread may hold any lock at the fork, so `work` must take none that the owner's
    /// threads use, apart from those that the C library resets, such as the allocator's.
    pub unsafe fn fork(work: impl FnOnce(UnixStream)) -> io::Result<(Self, UnixStream)> {
        let (ours, theirs) = UnixStream::pair()?;
        // SAFETY: the child ends with `_exit`, and the caller answers for its locks.
        let child = unsafe { libc::fork() };
        if child < 0 {
            return Err(io::Error::last_os_error());
        }
        if let Some(child) = Pid::from_raw(child) {
            return Ok((Self(child), ours));
        }
        if let Ok((socket, _)) = detach_from_owner(theirs, None, c"gridspan-helper") {
            let _ = fs::write("/proc/self/oom_score_adj", "500");
            // Its memory is a copy of the owner's, keys and all.
            let _ = process::set_dumpable_behavior(DumpableBehavior::NotDumpable);
            let _ = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| work(socket)));
        }
        // SAFETY: `_exit` takes no pointer, and runs none of the owner's exit handlers.
        unsafe { libc::_exit(0) }
    }
}

impl Drop for Helper {
    fn drop(&mut self) {
        let child = self.0;
        let _ = process::kill_process(child, Signal::KILL);
        let _ = thread::Builder::new().spawn(move || {
            let _ =
                rustix::io::retry_on_intr(|| process::waitpid(Some(child), WaitOptions::empty()));
        });
    }
}
