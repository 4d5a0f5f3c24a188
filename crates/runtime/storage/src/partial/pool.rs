//! Pages of memory that are used again and again. Linux takes longer to prepare a fresh page, and
//! to free it, than a combine takes over it.

use std::{
    ops::{Deref, DerefMut},
    slice,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
};

use memmap2::{Advice, MmapOptions, MmapRaw, UncheckedAdvice};

/// Within a core's cache, and a multiple of every cell's size.
pub const PAGE_BYTES: usize = 256 << 10;

/// Pages are made so many bytes at a time: one huge page, which Linux prepares and frees several
/// times faster than the 512 small ones.
const SLAB_BYTES: usize = 2 << 20;

/// The memory in which all of a node's jobs keep partials.
#[derive(Default)]
pub struct Pool {
    /// The latest used last.
    free: Mutex<Vec<Frame>>,
    /// So many of the first have not been used since the last call of `trim_idle`.
    idle: AtomicUsize,
    /// By pages and reservations.
    used_bytes: AtomicU64,
}

/// One job's access to the pool, for as long as all jobs together use no more than its limit.
#[derive(Clone)]
pub struct MemoryBudget {
    pub pool: Arc<Pool>,
    pub limit_bytes: u64,
}

/// Bytes that count as used until this is dropped.
pub struct Reservation {
    pool: Arc<Pool>,
    bytes: u64,
}

/// A page of the pool, which returns to it when dropped. It starts with whatever its last user left
/// there.
pub struct Page {
    memory: Option<Frame>,
    reservation: Reservation,
}

/// A page's place in a slab, which no other frame overlaps. The last one to go unmaps the slab.
struct Frame {
    slab: Arc<MmapRaw>,
    offset: usize,
}

fn new_slab() -> Option<impl Iterator<Item = Frame>> {
    // Twice as large, so that an aligned one lies within. The rest is never touched.
    let slab = Arc::new(MmapRaw::from(MmapOptions::new().len(2 * SLAB_BYTES).map_anon().ok()?));
    let start = slab.as_ptr().align_offset(SLAB_BYTES);
    // Otherwise every forked sandbox would keep a copy, and later writes here would cause page
    // faults.
    slab.advise(Advice::DontFork).ok()?;
    let _ = slab.advise_range(Advice::HugePage, start, SLAB_BYTES);
    let _ = slab.advise_range(Advice::PopulateWrite, start, SLAB_BYTES);
    let offsets = (start..start + SLAB_BYTES).step_by(PAGE_BYTES);
    Some(offsets.map(move |offset| Frame { slab: slab.clone(), offset }))
}

impl Frame {
    fn start(&self) -> *mut u8 {
        self.slab.as_mut_ptr().wrapping_add(self.offset)
    }
}

impl Drop for Frame {
    fn drop(&mut self) {
        // Its slab may last much longer. A failure leaves the memory in use until then.
        // SAFETY: nothing refers to the frame's bytes any more, and no other frame overlaps it.
        let _ = unsafe {
            self.slab.unchecked_advise_range(UncheckedAdvice::DontNeed, self.offset, PAGE_BYTES)
        };
    }
}

impl Pool {
    /// Returns to the system the pages that have not been used since the last call.
    pub fn trim_idle(&self) {
        let mut free = self.free.lock().unwrap();
        let count = self.idle.load(Relaxed).min(free.len());
        let idle = Vec::from_iter(free.drain(..count));
        self.idle.store(free.len(), Relaxed);
        drop(free);
        drop(idle);
    }

    fn recycle(&self) -> Option<Frame> {
        let mut free = self.free.lock().unwrap();
        let frame = free.pop();
        self.idle.fetch_min(free.len(), Relaxed);
        frame
    }

    /// Returns the unused pages to the system.
    pub fn trim(&self) {
        drop(std::mem::take(&mut *self.free.lock().unwrap()));
    }
}

impl MemoryBudget {
    pub fn reserve(&self, bytes: u64) -> Option<Reservation> {
        let add = |used: u64| used.checked_add(bytes).filter(|&sum| sum <= self.limit_bytes);
        self.pool.used_bytes.fetch_update(Relaxed, Relaxed, add).ok()?;
        Some(Reservation { pool: self.pool.clone(), bytes })
    }

    pub fn page(&self) -> Option<Page> {
        let reservation = self.reserve(PAGE_BYTES as u64)?;
        let fresh = || {
            let frames = new_slab()?;
            let mut free = self.pool.free.lock().unwrap();
            free.extend(frames);
            free.pop()
        };
        Some(Page { memory: Some(self.pool.recycle().or_else(fresh)?), reservation })
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.pool.used_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

impl Deref for Page {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        let frame = self.memory.as_ref().expect("present until dropped");
        // SAFETY: the frame lies within its slab and keeps it mapped, and anonymous memory starts
        // as zeros. Frames do not overlap, and this page is the frame's only owner.
        unsafe { slice::from_raw_parts(frame.start(), PAGE_BYTES) }
    }
}

impl DerefMut for Page {
    fn deref_mut(&mut self) -> &mut [u8] {
        let frame = self.memory.as_ref().expect("present until dropped");
        // SAFETY: as in `deref`, and `&mut self` makes this the only reference to the frame.
        unsafe { slice::from_raw_parts_mut(frame.start(), PAGE_BYTES) }
    }
}

impl Drop for Page {
    fn drop(&mut self) {
        self.reservation.pool.free.lock().unwrap().extend(self.memory.take());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_pages_that_nobody_has_used_for_a_whole_interval_are_given_back() {
        let budget = MemoryBudget { pool: Arc::default(), limit_bytes: u64::MAX };
        let use_pages = |count| drop(Vec::from_iter((0..count).map(|_| budget.page().unwrap())));
        let kept_after_trim = || {
            budget.pool.trim_idle();
            budget.pool.free.lock().unwrap().len()
        };
        use_pages(64);
        assert_eq!(kept_after_trim(), 64);
        use_pages(5);
        assert_eq!([kept_after_trim(), kept_after_trim()], [5, 0]);
    }
}
