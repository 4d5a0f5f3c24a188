//! Keeps the ticks of a rank's interval timer from failing the calls that its node traces.
//!
//! A traced call waits for the node, and a signal ends that wait with `EINTR` unless its handler has
//! `SA_RESTART`. The job then restarts, which a timer that keeps ticking makes all but certain. A timer
//! that fires once is left alone, since it is often meant to interrupt a call.

use std::{
    ffi::c_int,
    mem, ptr,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
};

use libc::{itimerval, useconds_t};

/// A bit for each signal whose `SA_RESTART` is not the program's own.
static ADDED: AtomicU32 = AtomicU32::new(0);

pub(crate) fn has_added_restart(signal: c_int) -> bool {
    ADDED.load(Relaxed).checked_shr(signal as u32).is_some_and(|bits| bits & 1 == 1)
}

/// # Safety
/// As for the C function of this name.
#[unsafe(no_mangle)]
unsafe extern "C" fn setitimer(which: c_int, new: *const itimerval, old: *mut itimerval) -> c_int {
    // SAFETY: the caller passes null or a valid timer.
    let interval = unsafe { new.as_ref() }.map(|timer| timer.it_interval);
    if interval.is_some_and(|interval| interval.tv_sec != 0 || interval.tv_usec != 0) {
        restart_calls_after(match which {
            libc::ITIMER_VIRTUAL => libc::SIGVTALRM,
            libc::ITIMER_PROF => libc::SIGPROF,
            _ => libc::SIGALRM,
        });
    }
    type Signature = unsafe extern "C" fn(c_int, *const itimerval, *mut itimerval) -> c_int;
    // SAFETY: that is its signature, and the arguments are the caller's.
    unsafe { next!("setitimer", Signature)(which, new, old) }
}

#[unsafe(no_mangle)]
extern "C" fn ualarm(first: useconds_t, interval: useconds_t) -> useconds_t {
    if interval != 0 {
        restart_calls_after(libc::SIGALRM);
    }
    // SAFETY: that is its signature.
    unsafe { next!("ualarm", extern "C" fn(useconds_t, useconds_t) -> useconds_t)(first, interval) }
}

fn restart_calls_after(signal: c_int) {
    // SAFETY: the name ends with a zero, all zeros is a valid action, and the calls write only that.
    unsafe {
        // These run a script's handler only once the call has returned.
        let interpreters = [c"Py_Initialize", c"perl_run"];
        let is_interpreter = interpreters
            .iter()
            .any(|name| !libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr()).is_null());
        let mut action: libc::sigaction = mem::zeroed();
        if !is_interpreter
            && crate::NODE.get().is_some()
            && libc::sigaction(signal, ptr::null(), &mut action) == 0
            && action.sa_flags & libc::SA_RESTART == 0
        {
            ADDED.fetch_or(1 << signal, Relaxed);
            action.sa_flags |= libc::SA_RESTART;
            libc::sigaction(signal, &action, ptr::null_mut());
        }
    }
}
