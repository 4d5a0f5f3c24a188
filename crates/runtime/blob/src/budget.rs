//! A count of bytes that may be in use at once.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

/// The bytes of memory or of disk that are left to give out. Its clones share the count.
#[derive(Clone)]
pub struct Budget {
    pub total_bytes: u64,
    free: Arc<AtomicU64>,
}

/// Bytes taken from a [`Budget`]. They go back when this is dropped.
pub struct Reservation {
    budget: Budget,
    bytes: u64,
}

impl Budget {
    pub fn new(bytes: u64) -> Self {
        Self { total_bytes: bytes, free: Arc::new(AtomicU64::new(bytes)) }
    }

    pub fn free_bytes(&self) -> u64 {
        self.free.load(Relaxed)
    }

    /// Fails with `StorageFull` if fewer are left.
    pub fn reserve(&self, bytes: u64) -> io::Result<Reservation> {
        let mut reservation = Reservation { budget: self.clone(), bytes: 0 };
        reservation.grow(bytes)?;
        Ok(reservation)
    }
}

impl Reservation {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn grow(&mut self, bytes: u64) -> io::Result<()> {
        if let Err(free) =
            self.budget.free.fetch_update(Relaxed, Relaxed, |free| free.checked_sub(bytes))
        {
            let why = format!("{bytes} more bytes are needed, and the budget has {free} left");
            return Err(io::Error::new(io::ErrorKind::StorageFull, why));
        }
        self.bytes += bytes;
        Ok(())
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.budget.free.fetch_add(self.bytes, Relaxed);
    }
}
