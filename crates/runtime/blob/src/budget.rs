//! A count of bytes that may be in use at once.

use std::{
    io,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

/// The bytes of memory or of disk that are left to give out. Its clones share the count.
#[derive(Clone)]
pub struct Budget {
    total: Arc<AtomicU64>,
    free: Arc<AtomicU64>,
}

/// Bytes taken from a [`Budget`]. They go back when this is dropped.
pub struct Reservation {
    budget: Budget,
    bytes: u64,
}

/// The room of blobs that are of use only when all are whole. Its clones share it.
///
/// Their first block takes it all from the budget, or is refused. Two jobs could otherwise each
/// hold a part of what they need, and wait for each other. It is not taken sooner, since the blocks
/// may be waiting for room at their source.
#[derive(Clone)]
pub struct Allotment {
    least_bytes: u64,
    /// With how many bytes the blobs hold.
    taken: Arc<Mutex<(Reservation, u64)>>,
}

impl Budget {
    pub fn new(bytes: u64) -> Self {
        Self { total: Arc::new(bytes.into()), free: Arc::new(bytes.into()) }
    }

    pub fn total_bytes(&self) -> u64 {
        self.total.load(Relaxed)
    }

    pub fn free_bytes(&self) -> u64 {
        self.free.load(Relaxed)
    }

    /// Does nothing if the total is as high already.
    pub fn raise_to(&self, bytes: u64) {
        self.free.fetch_add(bytes.saturating_sub(self.total.fetch_max(bytes, Relaxed)), Relaxed);
    }

    /// Fails with `StorageFull` if fewer are left.
    pub fn reserve(&self, bytes: u64) -> io::Result<Reservation> {
        let mut reservation = Reservation { budget: self.clone(), bytes: 0 };
        reservation.grow(bytes)?;
        Ok(reservation)
    }

    /// For blobs that will have so many bytes together. Any more are charged as they come.
    pub fn allot(&self, least_bytes: u64) -> Allotment {
        let nothing = Reservation { budget: self.clone(), bytes: 0 };
        Allotment { least_bytes, taken: Arc::new(Mutex::new((nothing, 0))) }
    }
}

impl Reservation {
    pub(crate) fn bytes(&self) -> u64 {
        self.bytes
    }

    pub(crate) fn grow(&mut self, bytes: u64) -> io::Result<()> {
        if let Err(free) =
            self.budget.free.fetch_update(Relaxed, Relaxed, |free| free.checked_sub(bytes))
        {
            let why = format!("{bytes} more bytes are needed, and the budget has {free} left");
            return Err(io::Error::new(io::ErrorKind::StorageFull, why));
        }
        self.bytes += bytes;
        Ok(())
    }

    fn shrink_to(&mut self, bytes: u64) {
        let returned = self.bytes.saturating_sub(bytes);
        self.bytes -= returned;
        self.budget.free.fetch_add(returned, Relaxed);
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

impl Allotment {
    pub(crate) fn charge(&self, bytes: u64) -> io::Result<()> {
        let (reservation, held) = &mut *self.taken.lock().unwrap();
        reservation.grow(self.least_bytes.max(*held + bytes) - reservation.bytes)?;
        *held += bytes;
        Ok(())
    }

    pub(crate) fn refund(&self, bytes: u64) {
        let (reservation, held) = &mut *self.taken.lock().unwrap();
        *held -= bytes;
        reservation.shrink_to(if *held == 0 { 0 } else { self.least_bytes.max(*held) });
    }
}
