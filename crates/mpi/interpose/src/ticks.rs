//! Keeps the ticks of a rank's interval timer from failing the calls that its node traces.
//!
//! A traced call waits for the node, and a signal ends that wait with `EINTR` unless its handler has
//! `SA_RESTART`. The job then restarts, which a timer that keeps ticking makes all but certain. A timer
//! that fires once is left alone, since it is often meant to interrupt a call.
//!
//! So the handler gets that flag. Since the program counts on a tick to end a wait for a pipe, a socket,
//! a lock or a child, a handler of this library stands before its own, and ends those waits again.

use std::{
    ffi::{CStr, c_int, c_void},
    mem, ptr,
    sync::atomic::{AtomicI32, AtomicU32, AtomicUsize, Ordering::Relaxed},
};

use libc::{itimerval, sighandler_t, siginfo_t, useconds_t};

/// A bit for each signal whose `SA_RESTART` is not the program's own.
static ADDED: AtomicU32 = AtomicU32::new(0);

/// The program's own handler of `SIGALRM` and its flags, while [`on_alarm`] stands before it.
static OWN_HANDLER: AtomicUsize = AtomicUsize::new(0);
static OWN_FLAGS: AtomicI32 = AtomicI32::new(0);

type Handler = unsafe extern "C" fn(c_int, *mut siginfo_t, *mut c_void);

// The C library's other names for `sigaction` and `signal`. A handler may call those, and could not look them up.
unsafe extern "C" {
    fn __sigaction(signal: c_int, new: *const libc::sigaction, old: *mut libc::sigaction) -> c_int;
    fn bsd_signal(signal: c_int, new: sighandler_t) -> sighandler_t;
}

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
    // These run a script's handler only once the call has returned.
    let interpreters = [c"Py_Initialize", c"perl_run"];
    // SAFETY: the name ends with a zero.
    let is_loaded =
        |name: &&CStr| !unsafe { libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr()) }.is_null();
    // SAFETY: all zeros is a valid action, and the calls write only that.
    unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        if crate::NODE.get().is_some()
            && !interpreters.iter().any(is_loaded)
            && __sigaction(signal, ptr::null(), &mut action) == 0
            && action.sa_flags & libc::SA_RESTART == 0
        {
            __sigaction(signal, &with_restart(signal, action), ptr::null_mut());
        }
    }
}

/// What is to be installed in place of an action that lacks the flag.
fn with_restart(signal: c_int, mut action: libc::sigaction) -> libc::sigaction {
    ADDED.fetch_or(1 << signal, Relaxed);
    // The other timers do not run while their process waits.
    if signal == libc::SIGALRM && ![libc::SIG_DFL, libc::SIG_IGN].contains(&action.sa_sigaction) {
        OWN_HANDLER.store(action.sa_sigaction, Relaxed);
        OWN_FLAGS.store(action.sa_flags, Relaxed);
        action.sa_sigaction = on_alarm as Handler as usize;
        action.sa_flags |= libc::SA_SIGINFO;
    }
    action.sa_flags |= libc::SA_RESTART;
    action
}

fn does_alarm_repeat() -> bool {
    // SAFETY: all zeros is a valid timer, and the call writes only that.
    unsafe {
        let mut timer: itimerval = mem::zeroed();
        libc::getitimer(libc::ITIMER_REAL, &mut timer);
        timer.it_interval.tv_sec != 0 || timer.it_interval.tv_usec != 0
    }
}

/// # Safety
/// Only Linux may call it, as a handler with `SA_SIGINFO`.
unsafe extern "C" fn on_alarm(signal: c_int, about: *mut siginfo_t, context: *mut c_void) {
    // SAFETY: the context is the interrupted thread's. A handler of one argument ignores the others.
    unsafe {
        end_untraced_wait(&mut *context.cast());
        mem::transmute::<usize, Handler>(OWN_HANDLER.load(Relaxed))(signal, about, context);
    }
}

/// Has a call that Linux is about to restart fail with `EINTR`, if it is one that no node traces.
#[cfg(target_arch = "x86_64")]
fn end_untraced_wait(context: &mut libc::ucontext_t) {
    use libc::{REG_RAX, REG_RCX, REG_RDI, REG_RIP, REG_RSI};
    const INSTRUCTION_BYTES: i64 = 2;
    let registers = &mut context.uc_mcontext.gregs;
    let [call, first, second, place, after] =
        [REG_RAX, REG_RDI, REG_RSI, REG_RIP, REG_RCX].map(|name| registers[name as usize]);
    // `syscall` leaves the address after it in `rcx`, and a restart steps back over that instruction.
    if after != place + INSTRUCTION_BYTES {
        return;
    }
    // A read of a file is never interrupted, and the thread may only be about to make its next call.
    let is_stream = || {
        // SAFETY: the call takes any descriptor and moves nothing, and `errno` is this thread's.
        unsafe {
            let earlier = *libc::__errno_location();
            let is_stream = libc::lseek(first as c_int, 0, libc::SEEK_CUR) == -1;
            *libc::__errno_location() = earlier;
            is_stream
        }
    };
    let waits = match call {
        libc::SYS_read | libc::SYS_readv => is_stream(),
        libc::SYS_write | libc::SYS_writev => first > 2 && is_stream(),
        libc::SYS_recvfrom | libc::SYS_recvmsg | libc::SYS_accept | libc::SYS_accept4 => true,
        libc::SYS_wait4 | libc::SYS_waitid | libc::SYS_mq_timedreceive => true,
        libc::SYS_fcntl => [libc::F_SETLKW, libc::F_OFD_SETLKW].contains(&(second as c_int)),
        libc::SYS_flock => [libc::LOCK_SH, libc::LOCK_EX].contains(&(second as c_int)),
        libc::SYS_futex => [libc::FUTEX_WAIT, libc::FUTEX_WAIT_BITSET]
            .contains(&(second as c_int & libc::FUTEX_CMD_MASK)),
        _ => false,
    };
    if waits {
        registers[REG_RAX as usize] = (-libc::EINTR).into();
        registers[REG_RIP as usize] = after;
    }
}

#[cfg(not(target_arch = "x86_64"))]
fn end_untraced_wait(_: &mut libc::ucontext_t) {}

/// A program that saves or chains a handler must be given its own.
fn own_handler(found: sighandler_t) -> Option<sighandler_t> {
    (found == on_alarm as Handler as usize).then(|| OWN_HANDLER.load(Relaxed))
}

/// # Safety
/// As for the C function of this name.
#[unsafe(export_name = "sigaction")]
unsafe extern "C" fn exchange_action(
    signal: c_int,
    new: *const libc::sigaction,
    old: *mut libc::sigaction,
) -> c_int {
    // SAFETY: the arguments are the caller's, and a call that succeeds has written `old`.
    unsafe {
        let own = (OWN_HANDLER.load(Relaxed), OWN_FLAGS.load(Relaxed));
        // An action that the program has saved lacks the flag, and the timer still needs it.
        let is_ticking =
            signal == libc::SIGALRM && has_added_restart(signal) && does_alarm_repeat();
        let lacking = new.as_ref().filter(|new| is_ticking && new.sa_flags & libc::SA_RESTART == 0);
        let amended = lacking.map(|&new| with_restart(signal, new));
        let code = __sigaction(signal, amended.as_ref().map_or(new, ptr::from_ref), old);
        if let Some(old) = old.as_mut().filter(|_| code == 0)
            && own_handler(old.sa_sigaction).is_some()
        {
            (old.sa_sigaction, old.sa_flags) = own;
        }
        code
    }
}

/// # Safety
/// As for the C function of this name.
#[unsafe(export_name = "signal")]
unsafe extern "C" fn exchange_handler(signal: c_int, new: sighandler_t) -> sighandler_t {
    // SAFETY: the arguments are the caller's.
    let old = unsafe { bsd_signal(signal, new) };
    own_handler(old).unwrap_or(old)
}
