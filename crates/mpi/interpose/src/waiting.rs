//! Waiting without burning a core.
//!
//! An MPI waits by polling its sockets with no timeout, over and over. Inside a call that blocks
//! anyway, a run of empty polls turns into sleeping on those same sockets, which wakes as soon as
//! a message arrives.
//!
//! A message through shared memory or RDMA wakes nobody. So a rank that may get one spins, as it does
//! under the MPI's own launcher, and sleeps only briefly and only if something else wants its core.

use std::{
    cell::Cell,
    ffi::c_int,
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use gridspan_rank::protocol::SPIN_VARIABLE;

use crate::{
    Word, errands,
    spinning::{may_spin, should_give_way},
};

/// An MPI polls its low-priority work on every eighth turn of its loop; two rounds let all of it run.
const EAGER_POLLS: c_int = 16;

/// Bounds the delay for what does not arrive on the sockets, such as the end of a PMI fence.
const LONGEST_SLEEP_MS: c_int = 100;

/// A sleeper may hold the MPI's lock, which the program's other threads need.
const LONGEST_THREADED_SLEEP_MS: c_int = 1;

/// About a millisecond, which outlasts setting up a connection within a site.
const EAGER_TURNS: c_int = 2000;

/// No message ends a timed sleep, so each is only this much longer than the last. After 100 ms of
/// waiting they last 2 ms.
const SLEEP_STEP: Duration = Duration::from_micros(20);

static SPINS: AtomicBool = AtomicBool::new(false);
static THREADS_IN_MPI: AtomicUsize = AtomicUsize::new(0);

/// A spinning thread reads the clock only this often, since that takes as long as a turn of UCX's loop.
const TURNS_PER_CLOCK: c_int = 64;

/// A thread's state. It is one value, since each look-up in a shared library costs a call.
struct Thread {
    /// The empty polls in a row, or `None` where the thread must not sleep.
    empty_polls: Cell<Option<c_int>>,
    /// The turns of the MPI's loop in a row that have neither done anything nor slept.
    idle_turns: Cell<c_int>,
    is_counted: Cell<bool>,
}

thread_local! {
    static THREAD: Thread = const {
        Thread { empty_polls: Cell::new(None), idle_turns: Cell::new(0), is_counted: Cell::new(false) }
    };
}

pub fn initialize() {
    // Open MPI then polls two sets of sockets, and must sleep on neither.
    let has_other_layer = std::env::var("OMPI_MCA_pml").is_ok_and(|layer| layer != "ob1");
    SPINS.store(has_other_layer || std::env::var_os(SPIN_VARIABLE).is_some(), Relaxed);
}

/// Runs a blocking call of the vendor's MPI, letting its polls sleep.
pub fn waiting<T>(call: impl FnOnce() -> T) -> T {
    crate::timing::timed(|| errands::blocked_in(|| with_empty_polls(Some(0), call)))
}

/// Runs a call that must return at once, even from within [`waiting`].
pub fn without_sleeping<T>(call: impl FnOnce() -> T) -> T {
    with_empty_polls(None, call)
}

fn with_empty_polls<T>(polls: Option<c_int>, call: impl FnOnce() -> T) -> T {
    THREAD.with(|thread| {
        if !thread.is_counted.replace(true) {
            THREADS_IN_MPI.fetch_add(1, Relaxed);
        }
        thread.idle_turns.set(0);
        let outer = thread.empty_polls.replace(polls);
        let result = call();
        thread.empty_polls.set(outer);
        result
    })
}

/// Runs `poll` with a timeout in milliseconds that grows by one with each empty poll.
fn with_backoff(poll: impl FnOnce(c_int) -> c_int, timeout_ms: c_int) -> c_int {
    THREAD.with(|thread| {
        let (Some(empty), 0) = (thread.empty_polls.get(), timeout_ms) else {
            return poll(timeout_ms);
        };
        // The count stands still for as long as the thread may spin.
        let spins = matches!(empty - EAGER_POLLS, 0 | 1) && may_spin(empty == EAGER_POLLS);
        let ready =
            poll(if spins { 0 } else { (empty - EAGER_POLLS).clamp(0, longest_sleep_ms()) });
        let next = if spins { EAGER_POLLS + 1 } else { empty.saturating_add(1) };
        thread.empty_polls.set(Some(if ready == 0 { next } else { 0 }));
        if ready == 0 {
            thread.idle_turns.set(0);
        }
        ready
    })
}

/// Runs a poll of the MPI's sockets.
fn polling(poll: impl FnOnce(c_int) -> c_int, timeout_ms: c_int) -> c_int {
    serve_errands();
    match SPINS.load(Relaxed) {
        true if timeout_ms == 0 => poll(THREAD.with(|thread| {
            // A poll within UCX's loop leaves the pausing to that.
            if thread.idle_turns.get() > 0 { 0 } else { thread.pause_in_spin_ms() }
        })),
        _ => with_backoff(poll, timeout_ms),
    }
}

/// Within a blocking call, does what the vendor's own progress would.
fn serve_errands() {
    if errands::suit_polls() && THREAD.with(|it| it.empty_polls.get().is_some()) {
        errands::serve();
    }
}

impl Thread {
    fn pause_in_spin_ms(&self) -> c_int {
        let Some(empty) = self.empty_polls.get() else { return 0 };
        self.empty_polls.set(Some(empty.max(1)));
        should_give_way(empty == 0).into()
    }

    /// For how long to sleep after a turn of UCX's loop.
    fn pause_after_turn(&self, has_worked: bool) -> Duration {
        let is_idle = !has_worked && self.empty_polls.get().is_some();
        let turns = if is_idle { self.idle_turns.get().saturating_add(1) } else { 0 };
        self.idle_turns.set(turns);
        if !SPINS.load(Relaxed) {
            let longest = Duration::from_millis(longest_sleep_ms() as u64);
            (SLEEP_STEP * (turns - EAGER_TURNS).max(0) as u32).min(longest)
        } else if turns == TURNS_PER_CLOCK {
            self.idle_turns.set(0);
            Duration::from_millis(self.pause_in_spin_ms() as u64)
        } else {
            Duration::ZERO
        }
    }
}

/// Yields the core after a test. A rank that spins does so only now and then, since yielding takes
/// as long as a message.
pub fn offer_the_core() {
    if SPINS.load(Relaxed) { _ = should_give_way(false) } else { std::thread::yield_now() }
}

pub fn is_threaded() -> bool {
    THREADS_IN_MPI.load(Relaxed) > 1
}

fn longest_sleep_ms() -> c_int {
    if is_threaded() || errands::are_expected() {
        LONGEST_THREADED_SLEEP_MS
    } else {
        LONGEST_SLEEP_MS
    }
}

/// UCX also spins without an empty poll: while it has no connection at all, and while a peer has yet
/// to answer a new one. There is then nothing to sleep on, so it sleeps for a set time.
///
/// # Safety
/// As for the C function of this name.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ucp_worker_progress(worker: Word) -> u32 {
    // SAFETY: the signature is the C function's, and the arguments are the caller's.
    let done = unsafe { next!("ucp_worker_progress", unsafe extern "C" fn(Word) -> u32)(worker) };
    serve_errands();
    let pause = THREAD.with(|thread| thread.pause_after_turn(done != 0));
    if !pause.is_zero() {
        std::thread::sleep(pause);
    }
    done
}

/// # Safety
/// As for the C function of this name.
#[unsafe(no_mangle)]
unsafe extern "C" fn poll(set: *mut libc::pollfd, count: libc::nfds_t, timeout_ms: c_int) -> c_int {
    type Poll = unsafe extern "C" fn(*mut libc::pollfd, libc::nfds_t, c_int) -> c_int;
    // SAFETY: the signature is the C function's, and the arguments are the caller's.
    polling(|timeout_ms| unsafe { next!("poll", Poll)(set, count, timeout_ms) }, timeout_ms)
}

/// # Safety
/// As for the C function of this name.
#[unsafe(no_mangle)]
unsafe extern "C" fn epoll_wait(
    set: c_int,
    events: *mut libc::epoll_event,
    room: c_int,
    timeout_ms: c_int,
) -> c_int {
    type Wait = unsafe extern "C" fn(c_int, *mut libc::epoll_event, c_int, c_int) -> c_int;
    // SAFETY: the signature is the C function's, and the arguments are the caller's.
    let wait = |timeout_ms| unsafe { next!("epoll_wait", Wait)(set, events, room, timeout_ms) };
    polling(wait, timeout_ms)
}

/// Open MPI waits for a fence in sleeps of 0.1 ms, which thousands of ranks cannot afford.
///
/// # Safety
/// As for the C function of this name.
#[unsafe(no_mangle)]
unsafe extern "C" fn usleep(microseconds: u32) -> c_int {
    type Sleep = unsafe extern "C" fn(u32) -> c_int;
    // SAFETY: the signature is the C function's, and any duration is valid.
    let sleep = |ms: c_int| unsafe { next!("usleep", Sleep)(microseconds.max(ms as u32 * 1000)) };
    with_backoff(sleep, 0)
}
