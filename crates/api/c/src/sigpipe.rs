//! Keeps a write to a broken connection from killing the program, which is what C does by default.

use std::{mem, ptr};

/// Runs `call` with `SIGPIPE` blocked in this thread and in those that it starts, and discards the
/// signal if it was raised. The program's handler, and its other threads, are left alone.
pub fn suppressed<T>(call: impl FnOnce() -> T) -> T {
    // SAFETY: all zeros is an empty signal set, and the pointers are to these locals.
    let (pipe, before) = unsafe {
        let mut pipe: libc::sigset_t = mem::zeroed();
        let mut before = pipe;
        libc::sigaddset(&mut pipe, libc::SIGPIPE);
        libc::pthread_sigmask(libc::SIG_BLOCK, &pipe, &mut before);
        (pipe, before)
    };
    let outcome = call();
    // SAFETY: the pointers are to locals, or null where that is allowed.
    unsafe {
        if libc::sigismember(&before, libc::SIGPIPE) == 0 {
            let at_once = libc::timespec { tv_sec: 0, tv_nsec: 0 };
            libc::sigtimedwait(&pipe, ptr::null_mut(), &at_once);
            libc::pthread_sigmask(libc::SIG_UNBLOCK, &pipe, ptr::null_mut());
        }
    }
    outcome
}
