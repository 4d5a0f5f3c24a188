//! Work that a background thread leaves to the program's own threads.
//!
//! A user's operator may need its thread's stack and variables. The stock MPIs run it within
//! whichever call the program makes next, and so does this.

use std::{
    collections::VecDeque,
    sync::{
        Mutex,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
        mpsc::{self, RecvTimeoutError},
    },
    time::Duration,
};

/// A blocking call that has taken no errand for this long never will, since its MPI waits in a way
/// that this library does not see. Other ranks may be waiting for the errand.
const PATIENCE: Duration = Duration::from_secs(5);
/// The same where polls are known to take none. The program has then allowed any thread to call MPI.
const PATIENCE_WITHOUT_POLLS: Duration = Duration::from_millis(100);

static QUEUE: Mutex<VecDeque<Box<dyn FnOnce() + Send>>> = Mutex::new(VecDeque::new());
static EXPECTED: AtomicUsize = AtomicUsize::new(0);
/// The blocking calls of the vendor's that are under way, and began while errands were expected.
static BLOCKED: AtomicUsize = AtomicUsize::new(0);
/// Rises whenever such a call ends, or one of the program's threads looks for errands.
static VISITS: AtomicUsize = AtomicUsize::new(0);
/// How many of those threads are doing errands, which may take long.
static SERVING: AtomicUsize = AtomicUsize::new(0);
/// Patience has run out since the last visit.
static IS_STUCK: AtomicBool = AtomicBool::new(false);
static AVOIDS_POLLS: AtomicBool = AtomicBool::new(false);

/// For as long as one of these lives, the program's threads look for errands.
pub struct Expected(());

pub fn expect() -> Expected {
    EXPECTED.fetch_add(1, SeqCst);
    Expected(())
}

impl Drop for Expected {
    fn drop(&mut self) {
        EXPECTED.fetch_sub(1, SeqCst);
    }
}

pub(crate) fn are_expected() -> bool {
    EXPECTED.load(SeqCst) > 0
}

pub fn are_waiting() -> bool {
    are_expected() && !QUEUE.lock().expect("a panic aborts").is_empty()
}

/// Returns once the errand is done. `wake` tells threads that sleep in this library to look.
pub fn ask(errand: impl FnOnce() + Send + 'static, wake: impl FnOnce()) {
    let (done, answer) = mpsc::channel::<()>();
    QUEUE.lock().expect("a panic aborts").push_back(Box::new(move || {
        errand();
        drop(done);
    }));
    wake();
    let patience = if AVOIDS_POLLS.load(SeqCst) { PATIENCE_WITHOUT_POLLS } else { PATIENCE };
    loop {
        if IS_STUCK.load(SeqCst) {
            run_all();
        }
        let (visits, was_blocked) = (VISITS.load(SeqCst), BLOCKED.load(SeqCst) > 0);
        if answer.recv_timeout(patience) == Err(RecvTimeoutError::Disconnected) {
            return;
        }
        let has_begun = !are_waiting() || SERVING.load(SeqCst) > 0;
        IS_STUCK.store(was_blocked && visits == VISITS.load(SeqCst) && !has_begun, SeqCst);
    }
}

/// Does the errands that wait. Only the program's threads call it.
pub fn serve() {
    if are_expected() {
        note_visit();
        SERVING.fetch_add(1, SeqCst);
        crate::without_sleeping(run_all);
        SERVING.fetch_sub(1, SeqCst);
    }
}

/// For several threads, MPICH holds a lock while it polls, which an operator would need.
pub(crate) fn avoid_polls() {
    AVOIDS_POLLS.store(true, SeqCst);
}

pub(crate) fn suit_polls() -> bool {
    are_expected() && !AVOIDS_POLLS.load(SeqCst)
}

/// Runs a blocking call of the vendor's, whose polls [`serve`].
pub(crate) fn blocked_in<T>(call: impl FnOnce() -> T) -> T {
    if !are_expected() {
        return call();
    }
    serve();
    BLOCKED.fetch_add(1, SeqCst);
    let outcome = call();
    BLOCKED.fetch_sub(1, SeqCst);
    note_visit();
    outcome
}

fn note_visit() {
    VISITS.fetch_add(1, SeqCst);
    IS_STUCK.store(false, SeqCst);
}

fn run_all() {
    let next = || QUEUE.lock().expect("a panic aborts").pop_front();
    std::iter::from_fn(next).for_each(|errand| errand());
}
