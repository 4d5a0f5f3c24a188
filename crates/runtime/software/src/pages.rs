//! Tells which pages of some files Linux has evicted from memory, by keeping them mapped.
//!
//! The mappings are never read, so a failing disk cannot end the process with a signal.

use std::{
    cmp::Reverse,
    fs::{self, File},
    ops::Range,
    os::{fd::AsRawFd, unix::fs::FileExt},
    path::PathBuf,
    ptr,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

/// How many files this process has mapped so. They may take half of the mappings that Linux allows.
static MAPPED_FILES: AtomicU64 = AtomicU64::new(0);

/// Each page has a word in `/proc/self/pagemap`, whose top bit says that it is mapped.
const WORD_BYTES: u64 = 8;

/// Files that are mapped side by side. One that could not be mapped counts as always evicted.
pub struct Pages {
    /// The address of the whole region, or 0 if there is none.
    start: usize,
    region_bytes: usize,
    /// Where each file lies in the region.
    files: Vec<Range<u64>>,
    mapped_files: u64,
    /// The host's count of evictions, as of the last look that found every page mapped.
    evictions: Option<u64>,
}

impl Pages {
    /// Takes each file's path and length. No page is mapped until it is loaded.
    pub fn map(files: Vec<(PathBuf, u64)>) -> Self {
        let mut end = 0u64;
        let place = |&(_, bytes): &(PathBuf, u64)| {
            let start = end.next_multiple_of(page_bytes());
            end = start + bytes;
            start..end
        };
        let places = Vec::from_iter(files.iter().map(place));
        let region_bytes = end.next_multiple_of(page_bytes()) as usize;
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
        // SAFETY: it only reserves addresses that nothing else has.
        let start =
            unsafe { libc::mmap(ptr::null_mut(), region_bytes, libc::PROT_NONE, flags, -1, 0) };
        let start = if start == libc::MAP_FAILED { 0 } else { start as usize };
        let mut pages =
            Self { start, region_bytes, files: places, mapped_files: 0, evictions: None };
        let mut largest_first = Vec::from_iter(files.iter().zip(pages.files.clone()));
        largest_first.retain(|&(&(_, bytes), _)| bytes > 0 && start != 0);
        largest_first.sort_by_key(|&(&(_, bytes), _)| Reverse(bytes));
        let allowed = number_after("/proc/sys/vm/max_map_count", "").unwrap_or(0) / 2;
        largest_first.truncate(allowed.saturating_sub(MAPPED_FILES.load(Relaxed)) as usize);
        pages.mapped_files = largest_first.len() as u64;
        MAPPED_FILES.fetch_add(pages.mapped_files, Relaxed);
        for ((path, bytes), place) in largest_first {
            let Ok(file) = File::open(path) else { continue };
            let address = (start + place.start as usize) as *mut _;
            let flags = libc::MAP_SHARED | libc::MAP_FIXED;
            // SAFETY: the addresses lie in the region, which nothing reads or writes.
            unsafe {
                libc::mmap(address, *bytes as usize, libc::PROT_READ, flags, file.as_raw_fd(), 0)
            };
        }
        // Each sandbox begins as a fork, which would copy all these mappings.
        pages.advise(0..region_bytes as u64, libc::MADV_DONTFORK);
        pages
    }

    /// Maps this range of a file, reading it from the disk if need be.
    pub fn load(&self, file: usize, range: Range<u64>) {
        let start = self.files[file].start;
        self.advise(start + range.start..start + range.end, libc::MADV_POPULATE_READ);
    }

    /// Whether all pages were mapped at the last look, and the host has evicted none at all since.
    pub fn are_surely_kept(&self) -> bool {
        self.evictions.is_some() && self.evictions == host_evictions()
    }

    /// The file and the number of each block that has a page which is not mapped.
    pub fn evicted(&mut self, block_bytes: u64) -> Vec<(usize, u64)> {
        let evictions = host_evictions();
        let table_bytes = |bytes: u64| (bytes.div_ceil(page_bytes()) * WORD_BYTES) as usize;
        let mut table = vec![0; table_bytes(self.region_bytes as u64)];
        if let (Ok(file), 1..) = (File::open("/proc/self/pagemap"), self.start) {
            // What cannot be read counts as evicted.
            let _ = file.read_exact_at(&mut table, table_bytes(self.start as u64) as u64);
        }
        let is_mapped = |word: &[u8; 8]| u64::from_ne_bytes(*word) >> 63 == 1;
        let mut evicted = Vec::new();
        for (file, place) in self.files.iter().enumerate() {
            let words = &table[table_bytes(place.start)..table_bytes(place.end)];
            for (block, words) in (0..).zip(words.chunks(table_bytes(block_bytes))) {
                evicted
                    .extend((!words.as_chunks().0.iter().all(is_mapped)).then_some((file, block)));
            }
        }
        self.evictions = evictions.filter(|_| evicted.is_empty());
        evicted
    }

    /// Does to the page at this offset of a file what an eviction does.
    #[cfg(test)]
    pub fn evict(&mut self, file: usize, offset: u64) {
        let start = self.files[file].start + offset;
        self.advise(start..start + 1, libc::MADV_DONTNEED);
        self.evictions = None;
    }

    /// Advice that fails only leaves pages unmapped.
    fn advise(&self, range: Range<u64>, advice: libc::c_int) {
        if self.start != 0 {
            let address = (self.start + range.start as usize) as *mut _;
            // SAFETY: the range lies in the region, which nothing reads or writes.
            unsafe { libc::madvise(address, (range.end - range.start) as usize, advice) };
        }
    }
}

impl Drop for Pages {
    fn drop(&mut self) {
        MAPPED_FILES.fetch_sub(self.mapped_files, Relaxed);
        if self.start != 0 {
            // SAFETY: the region is this value's own, and nothing refers to it.
            unsafe { libc::munmap(self.start as *mut _, self.region_bytes) };
        }
    }
}

/// How many pages of files Linux has reclaimed since it started.
fn host_evictions() -> Option<u64> {
    number_after("/proc/vmstat", "pgsteal_file")
}

fn number_after(file: &str, name: &str) -> Option<u64> {
    fs::read_to_string(file).ok()?.lines().find_map(|it| it.strip_prefix(name)?.trim().parse().ok())
}

fn page_bytes() -> u64 {
    rustix::param::page_size() as u64
}
