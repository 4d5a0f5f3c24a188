//! Tells the node of a write that has lacked room. Linux tells only the writer, which may pass over
//! it, and the disk or the quota may have room again before the node looks.

use std::{
    ffi::{c_int, c_uint, c_void},
    io, mem,
};

use gridspan_rank::protocol::Request;

use crate::NODE;

/// Linux writes no more in one call.
const MOST_BYTES: usize = 0x7fff_f000;

/// Passes on the outcome of a call that was to write at least `wanted` bytes.
pub fn checked(descriptor: c_int, wanted: usize, written: isize) -> isize {
    let is_short = usize::try_from(written).is_ok_and(|bytes| bytes < wanted.min(MOST_BYTES));
    if is_short || written < 0 && is_last_error_lack_of_room() {
        report(descriptor);
    }
    written
}

/// Empties a stream that is about to be closed, and returns whether that worked. The C library's own
/// writes cannot be replaced, but one that has failed marks the stream and sets `errno`.
///
/// # Safety
/// The stream is open.
pub unsafe fn flush(file: *mut libc::FILE) -> bool {
    unsafe extern "C" {
        fn __fpending(stream: *mut libc::FILE) -> usize;
    }
    // SAFETY: promised by the caller.
    unsafe {
        let is_flushed = __fpending(file) == 0 || libc::fflush(file) == 0;
        if libc::ferror(file) != 0 && is_last_error_lack_of_room() {
            report(libc::fileno(file));
        }
        is_flushed
    }
}

fn is_last_error_lack_of_room() -> bool {
    matches!(io::Error::last_os_error().raw_os_error(), Some(libc::ENOSPC | libc::EDQUOT))
}

/// Leaves `errno` as it is.
fn report(descriptor: c_int) {
    let Some(node) = NODE.get() else { return };
    // SAFETY: all zeros is valid for both records, the calls write only those, and the address is
    // that of this thread's `errno`.
    unsafe {
        let error = *libc::__errno_location();
        let (mut file, mut limit): (libc::statx, libc::rlimit) = mem::zeroed();
        let flags = libc::AT_EMPTY_PATH | libc::AT_STATX_DONT_SYNC;
        let wanted = libc::STATX_TYPE | libc::STATX_SIZE;
        // `ulimit -f` cuts a write short too.
        if libc::statx(descriptor, c"".as_ptr(), flags, wanted, &mut file) == 0
            && u32::from(file.stx_mode) & libc::S_IFMT == libc::S_IFREG
            && libc::getrlimit(libc::RLIMIT_FSIZE, &mut limit) == 0
            && file.stx_size < limit.rlim_cur
        {
            let device = libc::makedev(file.stx_dev_major, file.stx_dev_minor);
            let _: io::Result<()> = node.ask(&Request::LackedRoom { device });
        }
        *libc::__errno_location() = error;
    }
}

macro_rules! check {
    ($($name:ident($($argument:ident: $kind:ty),*) owes $to:ident $wanted:expr;)*) => {$(
        /// # Safety
        /// As for the C function of this name.
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($argument: $kind),*) -> isize {
            // SAFETY: the signature is the C function's, and the arguments are the caller's.
            let written = unsafe {
                next!(stringify!($name), unsafe extern "C" fn($($kind),*) -> isize)($($argument),*)
            };
            checked($to, $wanted, written)
        }
    )*};
}

check! {
    pwrite(to: c_int, from: *const c_void, bytes: usize, at: i64) owes to bytes;
    pwrite64(to: c_int, from: *const c_void, bytes: usize, at: i64) owes to bytes;
    writev(to: c_int, parts: *const libc::iovec, count: c_int) owes to 0;
    sendfile(to: c_int, from: c_int, at: *mut i64, bytes: usize) owes to 0;
    sendfile64(to: c_int, from: c_int, at: *mut i64, bytes: usize) owes to 0;
    copy_file_range(from: c_int, from_at: *mut i64, to: c_int, at: *mut i64, bytes: usize, how: c_uint) owes to 0;
}
