//! Finds the file streams of libstdc++ that hold rows which a checkpoint would lack.
//!
//! They have no lock, and another thread may be using one. So they are only looked at.

use std::{
    ffi::{CStr, c_char, c_int, c_void},
    io::{self, Read},
    mem::transmute,
    os::fd::AsRawFd,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

/// Streams with higher descriptors are not followed. Untouched entries take no memory.
const MOST_DESCRIPTORS: usize = 1 << 16;

/// For each descriptor, where its stream's `std::__basic_file` was last seen, and the `FILE` in that.
static STREAMS: [[AtomicUsize; 2]; MOST_DESCRIPTORS] =
    [const { [const { AtomicUsize::new(0) }; 2] }; MOST_DESCRIPTORS];

/// A `std::__basic_file<char>`, which begins with its `FILE`.
type BasicFile = *mut *mut libc::FILE;

/// In a `std::basic_filebuf`, that follows the three pointers of the output buffer, a locale and a lock.
const BUFFER_BEFORE_BYTES: usize = 4 * size_of::<usize>() + size_of::<libc::pthread_mutex_t>();

fn entry(descriptor: c_int) -> Option<&'static [AtomicUsize; 2]> {
    STREAMS.get(usize::try_from(descriptor).ok()?)
}

pub fn forget(descriptor: c_int) {
    entry(descriptor).into_iter().flatten().for_each(|word| word.store(0, Relaxed));
}

/// Python loads libstdc++ for one module alone, and it is then not the next library.
fn original(name: &CStr, known: &AtomicUsize) -> *mut c_void {
    if known.load(Relaxed) == 0 {
        // SAFETY: the names are C strings.
        let found = unsafe {
            let library = || libc::dlopen(c"libstdc++.so.6".as_ptr(), libc::RTLD_LAZY);
            let next = libc::dlsym(libc::RTLD_NEXT, name.as_ptr());
            if next.is_null() {
                library().as_mut().map_or(next, |it| libc::dlsym(it, name.as_ptr()))
            } else {
                next
            }
        };
        if found.is_null() {
            crate::die(&format!("no library defines {name:?}"));
        }
        known.store(found as usize, Relaxed);
    }
    known.load(Relaxed) as *mut c_void
}

/// # Safety
/// As for `std::__basic_file<char>::open`.
#[unsafe(export_name = "_ZNSt12__basic_fileIcE4openEPKcSt13_Ios_Openmodei")]
unsafe extern "C-unwind" fn open(
    file: BasicFile,
    name: *const c_char,
    mode: c_int,
    rights: c_int,
) -> BasicFile {
    static NEXT: AtomicUsize = AtomicUsize::new(0);
    type Open = unsafe extern "C-unwind" fn(BasicFile, *const c_char, c_int, c_int) -> BasicFile;
    let next = original(c"_ZNSt12__basic_fileIcE4openEPKcSt13_Ios_Openmodei", &NEXT);
    // SAFETY: that is its signature, and a file that it has opened has a `FILE`.
    unsafe {
        let opened = transmute::<*mut c_void, Open>(next)(file, name, mode, rights);
        if !opened.is_null()
            && let Some([place, stream]) = entry(libc::fileno(*file))
        {
            place.store(file as usize, Relaxed);
            stream.store(*file as usize, Relaxed);
        }
        opened
    }
}

/// A stream may have been moved, and each flush shows where it is now.
///
/// # Safety
/// As for `std::__basic_file<char>::xsputn`.
#[unsafe(export_name = "_ZNSt12__basic_fileIcE6xsputnEPKcl")]
unsafe extern "C-unwind" fn write(file: BasicFile, bytes: *const c_char, count: isize) -> isize {
    static NEXT: AtomicUsize = AtomicUsize::new(0);
    type Write = unsafe extern "C-unwind" fn(BasicFile, *const c_char, isize) -> isize;
    let next = original(c"_ZNSt12__basic_fileIcE6xsputnEPKcl", &NEXT);
    // SAFETY: that is its signature, and a file that is written has a `FILE`.
    unsafe {
        if let Some([place, _]) = entry(libc::fileno(*file)) {
            place.store(file as usize, Relaxed);
        }
        transmute::<*mut c_void, Write>(next)(file, bytes, count)
    }
}

/// One that has been moved since it was last flushed cannot be found, and so may.
#[unsafe(no_mangle)]
extern "C" fn gridspan_stream_holds_rows(descriptor: c_int) -> bool {
    let Some(entry) = entry(descriptor) else { return false };
    let [place, stream] = entry.each_ref().map(|word| word.load(Relaxed));
    let is_empty = || {
        let [start, next] = peek(place.wrapping_sub(BUFFER_BEFORE_BYTES))?;
        Some(peek(place)?[0] == stream && start == next)
    };
    stream != 0 && is_empty() != Some(true)
}

/// Two words of memory that may have been freed.
fn peek(address: usize) -> Option<[usize; 2]> {
    let (mut reader, writer) = io::pipe().ok()?;
    let mut words = [[0; size_of::<usize>()]; 2];
    let bytes = words.as_flattened_mut();
    // SAFETY: Linux checks the address.
    let written = unsafe { libc::write(writer.as_raw_fd(), address as *const c_void, bytes.len()) };
    (written == bytes.len() as isize).then(|| reader.read_exact(bytes).ok())??;
    Some(words.map(usize::from_ne_bytes))
}
