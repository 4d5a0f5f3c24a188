//! Pages of memory that are used again and again. Linux takes longer to prepare a fresh page, and
//! to free it, than a combine takes over it.

use std::{
    ops::{Deref, DerefMut},
    slice,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use memmap2::{Advice, MmapOptions, MmapRaw, UncheckedAdvice};

/// Within a core's cache, and a multiple of every cell's size.
pub const PAGE_BYTES: usize = 256 << 10;

/// Smaller pages come in each power of two from this size on.
const LEAST_PAGE_BYTES: usize = 512;
const SIZES: usize = (PAGE_BYTES / LEAST_PAGE_BYTES).ilog2() as usize + 1;

/// Pages are made so many bytes at a time: one huge page, which Linux prepares and frees several
/// times faster than the 512 small ones.
const SLAB_BYTES: usize = 2 << 20;

/// Of each size, which makes at most 4 MiB. Otherwise each slot of a short job would begin with a new slab.
const SPARED_FRAMES: usize = 8;

/// The memory in which all of a node's jobs keep partials.
pub struct Pool {
    /// For each size, the smallest first.
    free: [Mutex<FreeFrames>; SIZES],
    /// By pages and reservations.
    used_bytes: AtomicU64,
    /// The most that the host can afford, whatever the jobs' limits are.
    ceiling_bytes: AtomicU64,
}

#[derive(Default)]
struct FreeFrames {
    /// The latest used last.
    frames: Vec<Frame>,
    /// So many of the first have not been used since the last call of `trim_idle`.
    idle: usize,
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
    bytes: usize,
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
    Some(offsets.map(move |offset| Frame { slab: slab.clone(), offset, bytes: PAGE_BYTES }))
}

/// Linux takes memory back in pieces of this size. A smaller frame shares one with other frames.
fn system_page_bytes() -> usize {
    // SAFETY: it only reads a setting.
    unsafe { libc::sysconf(libc::_SC_PAGESIZE) as usize }
}

impl Frame {
    fn start(&self) -> *mut u8 {
        self.slab.as_mut_ptr().wrapping_add(self.offset)
    }

    /// Keeps its first half, and returns the second.
    fn split(&mut self) -> Self {
        self.bytes /= 2;
        Self { slab: self.slab.clone(), offset: self.offset + self.bytes, bytes: self.bytes }
    }
}

impl Drop for Frame {
    fn drop(&mut self) {
        if self.bytes < system_page_bytes() {
            return;
        }
        // Its slab may last much longer. A failure leaves the memory in use until then.
        // SAFETY: nothing refers to the frame's bytes any more, and no other frame overlaps it.
        let _ = unsafe {
            self.slab.unchecked_advise_range(UncheckedAdvice::DontNeed, self.offset, self.bytes)
        };
    }
}

impl Default for Pool {
    fn default() -> Self {
        Self { free: <_>::default(), used_bytes: 0.into(), ceiling_bytes: u64::MAX.into() }
    }
}

impl Pool {
    /// Until the next call, no more than these `bytes` are used beyond what is used now.
    pub fn limit_growth(&self, bytes: u64) {
        self.ceiling_bytes.store(self.used_bytes().saturating_add(bytes), Relaxed);
    }

    pub fn used_bytes(&self) -> u64 {
        self.used_bytes.load(Relaxed)
    }

    /// Returns to the system the pages that have not been used since the last call.
    pub fn trim_idle(&self) {
        for free in &self.free {
            let mut free = free.lock().unwrap();
            let count = free.idle;
            let idle = Vec::from_iter(free.frames.drain(..count));
            free.idle = free.frames.len();
            drop(free);
            drop(idle);
        }
    }

    /// Returns the unused pages to the system, but for a few with which the next job can begin.
    pub fn trim(&self) {
        for free in &self.free {
            let mut free = free.lock().unwrap();
            let count = free.frames.len().saturating_sub(SPARED_FRAMES);
            let unused = Vec::from_iter(free.frames.drain(..count));
            free.idle = free.frames.len();
            drop(free);
            drop(unused);
        }
    }

    fn free_of(&self, bytes: usize) -> MutexGuard<'_, FreeFrames> {
        self.free[(bytes / LEAST_PAGE_BYTES).ilog2() as usize].lock().unwrap()
    }

    /// A free frame of this size, or else half of a larger one.
    fn frame(&self, bytes: usize) -> Option<Frame> {
        let mut free = self.free_of(bytes);
        if let Some(frame) = free.frames.pop() {
            free.idle = free.idle.min(free.frames.len());
            return Some(frame);
        }
        drop(free);
        if bytes == PAGE_BYTES {
            let mut frames = new_slab()?;
            let frame = frames.next();
            self.free_of(bytes).frames.extend(frames);
            return frame;
        }
        let mut frame = self.frame(2 * bytes)?;
        self.free_of(bytes).frames.push(frame.split());
        Some(frame)
    }
}

impl MemoryBudget {
    pub fn reserve(&self, bytes: u64) -> Option<Reservation> {
        let limit_bytes = self.limit_bytes.min(self.pool.ceiling_bytes.load(Relaxed));
        let add = |used: u64| used.checked_add(bytes).filter(|&sum| sum <= limit_bytes);
        self.pool.used_bytes.fetch_update(Relaxed, Relaxed, add).ok()?;
        Some(Reservation { pool: self.pool.clone(), bytes })
    }

    pub fn page(&self) -> Option<Page> {
        let reservation = self.reserve(PAGE_BYTES as u64)?;
        Some(Page { memory: Some(self.pool.frame(PAGE_BYTES)?), reservation })
    }

    /// A page for so many bytes, which are now in pages that are about to be dropped. It may pass
    /// the limit, but only by what rounding up to a page's size adds.
    pub fn page_in_exchange(&self, bytes: usize) -> Page {
        let bytes = Page::size_for(bytes);
        self.pool.used_bytes.fetch_add(bytes as u64, Relaxed);
        let reservation = Reservation { pool: self.pool.clone(), bytes: bytes as u64 };
        Page { memory: Some(self.pool.frame(bytes).expect("memory can be mapped")), reservation }
    }
}

impl Page {
    /// The size of the smallest page that holds so many bytes.
    pub fn size_for(bytes: usize) -> usize {
        bytes.next_power_of_two().max(LEAST_PAGE_BYTES)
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
        unsafe { slice::from_raw_parts(frame.start(), frame.bytes) }
    }
}

impl DerefMut for Page {
    fn deref_mut(&mut self) -> &mut [u8] {
        let frame = self.memory.as_ref().expect("present until dropped");
        // SAFETY: as in `deref`, and `&mut self` makes this the only reference to the frame.
        unsafe { slice::from_raw_parts_mut(frame.start(), frame.bytes) }
    }
}

impl Drop for Page {
    fn drop(&mut self) {
        let bytes = self.len();
        self.reservation.pool.free_of(bytes).frames.extend(self.memory.take());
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
            budget.pool.free_of(PAGE_BYTES).frames.len()
        };
        use_pages(64);
        assert_eq!(kept_after_trim(), 64);
        use_pages(5);
        assert_eq!([kept_after_trim(), kept_after_trim()], [5, 0]);
    }

    #[test]
    fn a_small_page_that_is_given_back_leaves_its_neighbours_as_they_are() {
        let budget = MemoryBudget { pool: Arc::default(), limit_bytes: u64::MAX };
        let sizes = [1, 600, 512, 4096, 5000, 2048].into_iter().cycle();
        let mut pages = Vec::from_iter(sizes.zip(1..100).map(|(bytes, mark)| {
            let mut page = budget.page_in_exchange(bytes);
            page.fill(mark);
            (page, mark)
        }));
        pages.retain(|(_, mark)| mark % 5 < 2);
        budget.pool.trim();
        assert!(pages.iter().all(|(page, mark)| page.iter().all(|byte| byte == mark)));
        drop(pages);
        assert_eq!(budget.pool.used_bytes(), 0);
    }
}
