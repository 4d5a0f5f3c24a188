//! The threads that wait for a store's disk.

use std::{fs::File, io, ops::Range, os::fd::AsRawFd};

use bytes::BytesMut;
use tokio::runtime::{Builder, Runtime};

/// Enough to keep a fast disk busy. They start only when there is work, and end when there is none.
const THREADS: usize = 4;

/// A pool of threads apart from the runtime's, which a disk that hangs could otherwise use up.
pub struct DiskThreads {
    /// Only its pool for blocking work is used. `None` while this is dropped.
    pool: Option<Runtime>,
}

impl DiskThreads {
    pub fn new() -> io::Result<Self> {
        let mut builder = Builder::new_current_thread();
        let pool = builder.max_blocking_threads(THREADS).thread_name("disk").build()?;
        Ok(Self { pool: Some(pool) })
    }

    /// The work starts at once, and goes on if the future is dropped.
    pub fn run<T, W>(&self, work: W) -> impl Future<Output = T> + use<T, W>
    where
        T: Send + 'static,
        W: FnOnce() -> T + Send + 'static,
    {
        let task = self.pool.as_ref().expect("it is not being dropped").spawn_blocking(work);
        async {
            match task.await {
                Ok(outcome) => outcome,
                // Panics abort, so the pool is shutting down.
                Err(_) => std::future::pending().await,
            }
        }
    }
}

impl Drop for DiskThreads {
    fn drop(&mut self) {
        if let Some(pool) = self.pool.take() {
            pool.shutdown_background();
        }
    }
}

/// Reads all of the range onto the end of `buffer`, which need not be cleared first. It blocks.
pub fn append_from(file: &File, mut range: Range<u64>, buffer: &mut BytesMut) -> io::Result<()> {
    while !range.is_empty() {
        let wanted = (range.end - range.start) as usize;
        buffer.reserve(wanted);
        let room = buffer.spare_capacity_mut().as_mut_ptr().cast();
        let start = range.start.try_into().map_err(|_| io::ErrorKind::InvalidInput)?;
        // SAFETY: the kernel writes at most `wanted` bytes, for which there is room.
        match usize::try_from(unsafe { libc::pread64(file.as_raw_fd(), room, wanted, start) }) {
            Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Ok(count) => {
                // SAFETY: the kernel has just written so many bytes there.
                unsafe { buffer.set_len(buffer.len() + count) };
                range.start += count as u64;
            }
            Err(_) => match io::Error::last_os_error() {
                error if error.kind() == io::ErrorKind::Interrupted => {}
                error => return Err(error),
            },
        }
    }
    Ok(())
}
