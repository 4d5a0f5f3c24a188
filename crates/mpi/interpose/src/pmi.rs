//! MPICH's socket to the launcher.
//!
//! `MPI_Init` asks there for every rank's address in turn, which for 3,000 ranks is nine million round
//! trips. So the first question fetches all values, and the rest are answered within the process.

use std::{
    collections::{HashMap, VecDeque},
    env,
    ffi::{c_int, c_void},
    io::{self, Read, Write},
    slice,
    sync::{Mutex, MutexGuard, OnceLock},
};

use gridspan_rank::{
    protocol,
    values::{GET_ALL, Values, answer_to_get},
};

use crate::{answer, ucx};

const GET: &str = "cmd=get kvsname=gridspan key=";

static DESCRIPTOR: OnceLock<c_int> = OnceLock::new();
static CACHE: Mutex<Cache> = Mutex::new(Cache { values: None, unread: VecDeque::new() });

struct Cache {
    /// Valid until the next command that is not a `get`: it may be a barrier that adds values.
    values: Option<HashMap<String, String>>,
    unread: VecDeque<u8>,
}

/// A descriptor that is read and written without this library's own `read` and `write`.
struct RawDescriptor(c_int);

/// Called on loading, since `write` may not look at the environment from a signal handler.
pub fn initialize() {
    if let Some(descriptor) = env::var("PMI_FD").ok().and_then(|number| number.parse().ok()) {
        DESCRIPTOR.get_or_init(|| descriptor);
    }
}

/// # Safety
/// As for the C function of this name.
#[unsafe(no_mangle)]
unsafe extern "C" fn write(descriptor: c_int, buffer: *const c_void, bytes: usize) -> isize {
    // SAFETY: the caller of `write` lends `bytes` readable bytes, and there is at least one.
    let command = || unsafe { slice::from_raw_parts(buffer.cast(), bytes) };
    if DESCRIPTOR.get() == Some(&descriptor) && bytes > 0 && answer_here(descriptor, command()) {
        return bytes as isize;
    }
    // SAFETY: the arguments are the caller's.
    crate::full_disk::checked(descriptor, bytes, unsafe { raw_write(descriptor, buffer, bytes) })
}

/// # Safety
/// As for the C function of this name.
#[unsafe(no_mangle)]
unsafe extern "C" fn read(descriptor: c_int, buffer: *mut c_void, bytes: usize) -> isize {
    if DESCRIPTOR.get() == Some(&descriptor) && bytes > 0 {
        // SAFETY: the caller of `read` lends `bytes` writable bytes, and there is at least one.
        let room = unsafe { slice::from_raw_parts_mut(buffer.cast(), bytes) };
        if let Some(Ok(count @ 1..)) = cache().map(|mut cache| cache.unread.read(room)) {
            return count as isize;
        }
        ucx::progress_until_readable(descriptor);
    }
    // SAFETY: the arguments are the caller's.
    unsafe { raw_read(descriptor, buffer, bytes) }
}

fn answer_here(descriptor: c_int, command: &[u8]) -> bool {
    let Some(mut cache) = cache() else { return false };
    let key = str::from_utf8(command).ok().and_then(|it| it.strip_prefix(GET)?.strip_suffix('\n'));
    let Some(key) = key else {
        cache.values = None;
        return false;
    };
    let values = cache.values.get_or_insert_with(|| answer(fetch(RawDescriptor(descriptor))));
    let line = answer_to_get(values.get(key).map(String::as_str));
    ["cmd=", &line, "\n"].into_iter().for_each(|part| cache.unread.extend(part.as_bytes()));
    true
}

fn fetch(mut launcher: RawDescriptor) -> io::Result<HashMap<String, String>> {
    launcher.write_all(GET_ALL.as_bytes())?;
    let values: Values = protocol::read(launcher)?;
    Ok(values.pairs().map(|(key, value)| (key.to_owned(), value.to_owned())).collect())
}

/// Never blocks, since a forked child may reuse the descriptor's number while the lock is held.
fn cache() -> Option<MutexGuard<'static, Cache>> {
    CACHE.try_lock().ok()
}

/// # Safety
/// `buffer` holds `bytes` readable bytes.
unsafe fn raw_write(descriptor: c_int, buffer: *const c_void, bytes: usize) -> isize {
    type Call = unsafe extern "C" fn(c_int, *const c_void, usize) -> isize;
    // SAFETY: the signature is the C function's, and the arguments are the caller's.
    unsafe { next!("write", Call)(descriptor, buffer, bytes) }
}

/// # Safety
/// `buffer` holds `bytes` writable bytes.
unsafe fn raw_read(descriptor: c_int, buffer: *mut c_void, bytes: usize) -> isize {
    type Call = unsafe extern "C" fn(c_int, *mut c_void, usize) -> isize;
    // SAFETY: the signature is the C function's, and the arguments are the caller's.
    unsafe { next!("read", Call)(descriptor, buffer, bytes) }
}

impl Read for RawDescriptor {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        // SAFETY: the slice is valid.
        let count = unsafe { raw_read(self.0, buffer.as_mut_ptr().cast(), buffer.len()) };
        count.try_into().map_err(|_| io::Error::last_os_error())
    }
}

impl Write for RawDescriptor {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        // SAFETY: the slice is valid.
        let count = unsafe { raw_write(self.0, buffer.as_ptr().cast(), buffer.len()) };
        count.try_into().map_err(|_| io::Error::last_os_error())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
