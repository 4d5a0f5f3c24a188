//! What an MPI rank may ask of the node that started it. Every call blocks, and none leaves a
//! thread running.

pub mod buffers;
mod fortran;
pub mod libraries;
pub mod protocol;
mod python;
pub mod values;

use std::{
    ffi::{c_int, c_void},
    io,
    net::Ipv4Addr,
    os::{
        fd::{AsRawFd, IntoRawFd, RawFd},
        linux::net::SocketAddrExt,
        unix::net::{SocketAddr, UnixStream},
    },
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

pub use gridspan_model::mpi::{Incarnation, Rank};
use gridspan_model::{JobId, Network, Priority, Route, Site};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

pub use crate::protocol::Arrival;
use crate::protocol::Request;

/// How often a rank that waits in a checkpoint lets its MPI send and receive.
const PROGRESS_EVERY_MS: c_int = 1;

/// The placement of a job's ranks. It is fixed for an incarnation, and the same at every rank but
/// for `rank`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct World {
    pub job: JobId,
    pub incarnation: Incarnation,
    /// The rank that asked.
    pub rank: Rank,
    pub reproducible: bool,
    /// The sites that have ranks, in the order in which they were filled.
    pub sites: Vec<Site>,
    /// For each rank of `MPI_COMM_WORLD`, its site's index in `sites`.
    pub site_of: Vec<u16>,
    /// For each rank, its address within its own site.
    pub addresses: Vec<Ipv4Addr>,
    /// As `site_of`, in the job's first incarnation.
    pub first_site_of: Vec<u16>,
}

/// The node that started this rank.
#[derive(Clone, Debug)]
pub struct Node(SocketAddr);

impl Node {
    /// `None` in a process that `gridspan mpirun` did not start.
    pub fn from_environment() -> Option<Self> {
        let name = std::env::var(protocol::SOCKET_VARIABLE).ok()?;
        SocketAddr::from_abstract_name(name).ok().map(Self)
    }

    pub fn world(&self) -> io::Result<World> {
        self.ask(&Request::World)
    }

    /// The wide area as this site's gateway measures it now. Other sites may see it otherwise.
    pub fn network(&self) -> io::Result<Network> {
        self.ask(&Request::Network)
    }

    /// A two-way byte stream to a rank of the same job and incarnation. It returns at once, and
    /// bytes may be written before the other rank accepts.
    ///
    /// The stream ends only when the other rank closes it or exits. If the path to that rank is
    /// lost, the stream stalls and the job is halted.
    pub fn open(
        &self,
        to: Rank,
        tag: u64,
        priority: Priority,
        route: Route,
    ) -> io::Result<UnixStream> {
        self.send(&Request::Open { to, tag, priority, route })
    }

    /// Streams wait at the node until they are accepted, so this may be called late.
    pub fn listen(&self) -> io::Result<Listener> {
        Ok(Listener { node: self.clone(), next: self.send(&Request::Accept)? })
    }

    /// Fails the job with this message, as the program's own failure, which is not retried.
    pub fn abort(&self, message: &str) -> ! {
        // The node answers by ending this process.
        let _: io::Result<()> = self.ask(&Request::Abort(message.to_owned()));
        eprintln!("gridspan: {message}");
        std::process::abort()
    }

    /// Empties the program's buffers, and tells the node of those that cannot be emptied.
    pub fn flush_buffers(&self) -> io::Result<()> {
        static HAS_TOLD_OF_ANY: AtomicBool = AtomicBool::new(false);
        let files = buffers::flush();
        let is_news = HAS_TOLD_OF_ANY.swap(!files.is_empty(), Relaxed) || !files.is_empty();
        if is_news { self.ask(&Request::Unflushed(files)) } else { Ok(()) }
    }

    /// Returns once all ranks have called it, and their files are in a checkpoint.
    pub fn checkpoint(&self) -> io::Result<()> {
        self.flush_buffers()?;
        let stream = self.send(&Request::Checkpoint)?;
        let mut answer = libc::pollfd { fd: stream.as_raw_fd(), events: libc::POLLIN, revents: 0 };
        // SAFETY: the preloaded library defines the function so, and `poll` is given one entry.
        unsafe {
            let found = libc::dlsym(libc::RTLD_DEFAULT, c"gridspan_make_progress".as_ptr());
            let make_progress = std::mem::transmute::<*mut c_void, Option<extern "C" fn()>>(found);
            while let Some(make_progress) = make_progress
                && libc::poll(&mut answer, 1, PROGRESS_EVERY_MS) <= 0
            {
                make_progress();
            }
        }
        protocol::read(stream)
    }

    /// A connection to the gateway's client API, on which this rank acts as its job's owner.
    pub fn client_api(&self) -> io::Result<UnixStream> {
        self.send(&Request::ClientApi)
    }

    /// Has the kernel kill this process when its job is over or its node dies, even if a wrapper
    /// has moved it out of the rank's process group.
    pub fn die_with_job(&self) -> io::Result<()> {
        let lifeline = self.connect()?.into_raw_fd();
        kill_on_close(lifeline, std::process::id() as libc::pid_t);
        Ok(())
    }

    pub fn ask<T: DeserializeOwned>(&self, request: &Request) -> io::Result<T> {
        protocol::read(self.send(request)?)
    }

    /// The program may have a signal handler without `SA_RESTART`. Reads and writes try again by
    /// themselves.
    fn connect(&self) -> io::Result<UnixStream> {
        loop {
            match UnixStream::connect_addr(&self.0) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                outcome => return outcome,
            }
        }
    }

    fn send(&self, request: &Request) -> io::Result<UnixStream> {
        let stream = self.connect()?;
        protocol::write(&stream, request)?;
        Ok(stream)
    }
}

/// When the other end of `descriptor` closes, the kernel kills the process `owner`.
fn kill_on_close(descriptor: RawFd, owner: libc::pid_t) {
    /// Chooses the signal. The `libc` crate lacks it.
    const F_SETSIG: libc::c_int = 10;
    // SAFETY: none of these touches memory.
    unsafe {
        libc::fcntl(descriptor, libc::F_SETOWN, owner);
        libc::fcntl(descriptor, F_SETSIG, libc::SIGKILL);
        libc::fcntl(descriptor, libc::F_SETFL, libc::O_ASYNC);
    }
}

/// Accepts the streams that other ranks open.
#[derive(Debug)]
pub struct Listener {
    node: Node,
    next: UnixStream,
}

impl Listener {
    /// Streams may be accepted in another order than they were opened.
    pub fn accept(&mut self) -> io::Result<(Arrival, UnixStream)> {
        let arrival = protocol::read(&self.next)?;
        let next = self.node.send(&Request::Accept)?;
        Ok((arrival, std::mem::replace(&mut self.next, next)))
    }
}

#[cfg(test)]
mod tests {
    use std::{
        os::unix::{net::UnixListener, thread::JoinHandleExt},
        thread,
        time::Duration,
    };

    use super::*;

    #[test]
    fn a_signal_does_not_fail_a_rank_that_waits_for_its_node() {
        extern "C" fn ignore(_: libc::c_int) {}
        let address =
            SocketAddr::from_abstract_name(format!("gridspan-test-{}", std::process::id()))
                .unwrap();
        let (listener, node) = (UnixListener::bind_addr(&address).unwrap(), Node(address));
        // SAFETY: zeros are an action with no flags, and the handler does nothing.
        unsafe {
            let mut action: libc::sigaction = std::mem::zeroed();
            action.sa_sigaction = ignore as *const () as usize;
            libc::sigaction(libc::SIGUSR1, &action, std::ptr::null_mut());
            libc::listen(std::os::fd::AsRawFd::as_raw_fd(&listener), 0);
        }
        let _fills_the_backlog = node.connect().unwrap();
        let rank = thread::spawn(move || node.connect().map(drop));
        for _ in 0..100 {
            // SAFETY: the thread has not been joined.
            unsafe { libc::pthread_kill(rank.as_pthread_t(), libc::SIGUSR1) };
            thread::sleep(Duration::from_millis(1));
        }
        listener.accept().unwrap();
        rank.join().unwrap().unwrap();
    }
}
