//! The subreaper's second thread, which starts the programs of a sandbox that is traced or watched.
//!
//! A filter binds only the thread that installs it, and what that starts. The subreaper's own calls
//! must not wait for the owner: it has to end the programs when the owner is gone.

use std::{
    ffi::c_void,
    io, mem,
    os::{
        fd::{OwnedFd, RawFd},
        unix::net::UnixStream,
    },
    ptr,
    sync::mpsc::{self, Receiver, RecvTimeoutError, Sender},
    time::Duration,
};

use anyhow::Result;
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    process::Pid,
};

use super::{Command, exec::Launcher};

/// How soon an owner that dies during a start is missed.
const PATIENCE: Duration = Duration::from_millis(100);

type Order = (Command, Vec<RawFd>, Vec<OwnedFd>);
type Launched = io::Result<(Pid, i32)>;

pub(super) struct LaunchingThread {
    orders: Sender<Order>,
    launched: Receiver<Launched>,
}

impl LaunchingThread {
    /// The thread first calls `install`, whose result is returned.
    pub(super) fn start(
        launcher: Launcher,
        install: impl FnOnce() -> Result<OwnedFd> + Send + 'static,
    ) -> Result<(Self, OwnedFd)> {
        let (orders, ordered) = mpsc::channel::<Order>();
        let (reports, launched) = mpsc::channel();
        let (installing, installed) = mpsc::channel();
        spawn(Box::new(move || {
            let _ = installing.send(install());
            for (command, numbers, descriptors) in ordered {
                let _ = reports.send(launcher.launch(&command, &numbers, descriptors));
            }
        }))?;
        Ok((Self { orders, launched }, installed.recv()??))
    }

    /// As [`Launcher::launch`]. It gives up once the owner has closed `control`.
    pub(super) fn launch(&self, order: Order, control: &UnixStream) -> Launched {
        let is_owner_gone = || {
            let mut watched = [PollFd::new(control, PollFlags::RDHUP)];
            poll(&mut watched, Some(&Timespec::default())).is_ok_and(|ready| ready > 0)
        };
        let _ = self.orders.send(order);
        loop {
            match self.launched.recv_timeout(PATIENCE) {
                Ok(launched) => return launched,
                Err(RecvTimeoutError::Timeout) if !is_owner_gone() => {}
                Err(_) => return Err(io::ErrorKind::BrokenPipe.into()),
            }
        }
    }
}

/// The standard library's threads take a lock, which one of the owner's may have held at the fork.
fn spawn(work: Box<dyn FnOnce() + Send>) -> io::Result<()> {
    extern "C" fn begin(work: *mut c_void) -> *mut c_void {
        // SAFETY: `spawn` has made the pointer from a box of this type, for this one call.
        let work = unsafe { Box::from_raw(work.cast::<Box<dyn FnOnce() + Send>>()) };
        work();
        ptr::null_mut()
    }
    let work = Box::into_raw(Box::new(work)).cast();
    // SAFETY: the thread's id is only written, and null asks for the default attributes.
    match unsafe { libc::pthread_create(&mut mem::zeroed(), ptr::null(), begin, work) } {
        0 => Ok(()),
        code => Err(io::Error::from_raw_os_error(code)),
    }
}
