//! The C library's heap, with a few blocks for TLS records kept by each thread.
//!
//! rustls allocates and frees a block for every 16 KiB that it sends or receives. A gateway's threads
//! share one heap, so each such block would take that heap's lock, and come from another core's cache.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::RefCell,
    ptr,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

/// A full record's plain text is the least of these sizes, and its framing makes it a little more.
const LEAST_RECORD_BYTES: usize = 16 << 10;
const RECORD: Layout = Layout::new::<[u128; (LEAST_RECORD_BYTES + 256) / size_of::<u128>()]>();

/// The records of one frame of bulk, which are all written at once.
const RECORDS_A_THREAD: usize = 18;

static KEEPS_RECORDS: AtomicBool = AtomicBool::new(false);

thread_local! {
    static KEPT: RefCell<Kept> = const { RefCell::new(Kept { blocks: [ptr::null_mut(); _], count: 0 }) };
}

/// The program's allocator. It is the C library's, until [`keep_records`] is called.
pub struct Heap;

/// From now on, each thread that uses TLS keeps up to 300 kB for its records.
pub fn keep_records() {
    KEEPS_RECORDS.store(true, Relaxed);
}

/// Free blocks with the layout [`RECORD`].
struct Kept {
    blocks: [*mut u8; RECORDS_A_THREAD],
    count: usize,
}

impl Kept {
    fn pop(&mut self) -> Option<*mut u8> {
        self.count = self.count.checked_sub(1)?;
        Some(self.blocks[self.count])
    }

    fn push(&mut self, block: *mut u8) -> Option<()> {
        *self.blocks.get_mut(self.count)? = block;
        self.count += 1;
        Some(())
    }
}

impl Drop for Kept {
    fn drop(&mut self) {
        while let Some(block) = self.pop() {
            // SAFETY: `System` gave the block with this layout, and nobody else has it.
            unsafe { System.dealloc(block, RECORD) };
        }
    }
}

/// None if records are not kept, or the thread is ending.
fn with_kept<T>(action: impl FnOnce(&mut Kept) -> Option<T>) -> Option<T> {
    KEEPS_RECORDS
        .load(Relaxed)
        .then(|| KEPT.try_with(|kept| action(&mut *kept.try_borrow_mut().ok()?)).ok()?)?
}

fn is_record(size: usize, align: usize) -> bool {
    (LEAST_RECORD_BYTES..=RECORD.size()).contains(&size) && align <= RECORD.align()
}

/// The layout with which `System` knows a block.
fn widened(layout: Layout) -> Layout {
    if is_record(layout.size(), layout.align()) { RECORD } else { layout }
}

// SAFETY: every block comes from `System` with its `widened` layout, which is at least as large and
// as aligned as the caller's, and goes back with the same. A kept block is in one thread's list alone.
unsafe impl GlobalAlloc for Heap {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let kept = (widened(layout) == RECORD).then(|| with_kept(Kept::pop)).flatten();
        // SAFETY: the caller's size is not zero.
        kept.unwrap_or_else(|| unsafe { System.alloc(widened(layout)) })
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's size is not zero.
        unsafe { System.alloc_zeroed(widened(layout)) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if widened(layout) != RECORD || with_kept(|kept| kept.push(block)).is_none() {
            // SAFETY: `System` gave the block with this layout.
            unsafe { System.dealloc(block, widened(layout)) };
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        if !is_record(layout.size(), layout.align()) && !is_record(size, layout.align()) {
            // SAFETY: `System` gave the block with this layout, and the caller vouches for the size.
            return unsafe { System.realloc(block, layout, size) };
        }
        // SAFETY: the caller vouches that the size fits the alignment, and that the block is its own.
        // The copy is within both blocks, which are different ones.
        unsafe {
            let moved = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
            if !moved.is_null() {
                ptr::copy_nonoverlapping(block, moved, layout.size().min(size));
                self.dealloc(block, layout);
            }
            moved
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_is_used_again_and_keeps_its_bytes_as_it_grows_and_shrinks() {
        keep_records();
        let of = |size| Layout::array::<u8>(size).unwrap();
        let kept_count = || KEPT.with_borrow(|kept| kept.count);
        // SAFETY: each block is used within its size, and is given back once, with its own layout.
        unsafe {
            let blocks = [(); RECORDS_A_THREAD + 2].map(|()| Heap.alloc(of(16_384)));
            blocks.into_iter().for_each(|block| Heap.dealloc(block, of(16_384)));
            assert_eq!(kept_count(), RECORDS_A_THREAD);
            let mut block = Heap.alloc(of(16_406));
            assert_eq!(block, blocks[RECORDS_A_THREAD - 1]);
            block.write_bytes(7, 16_406);
            for [from, to] in [[16_406, 16_500], [16_500, 99_000], [99_000, 16_384], [16_384, 9]] {
                block = Heap.realloc(block, of(from), to);
                let bytes = std::slice::from_raw_parts(block, to.min(16_406));
                assert!(bytes.iter().all(|byte| *byte == 7), "{from} to {to}");
            }
            Heap.dealloc(block, of(9));
        }
    }
}
