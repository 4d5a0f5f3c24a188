//! The threads that run non-blocking collectives while the program computes.
//!
//! The program may have asked for an MPI without locks, so these threads never send or receive
//! through the vendor. They call only its arithmetic and its packing, which change none of its state.

use std::{
    cell::Cell,
    collections::VecDeque,
    sync::{Arc, Condvar, Mutex},
    thread,
    time::Duration,
};

use crate::process;

/// A communicator's calls that run at once, so that their waits for other sites overlap.
const MOST_THREADS: usize = 16;
/// A thread stays this long for another call, since starting one costs more than a short call.
const LINGER: Duration = Duration::from_secs(1);

/// A user's operator runs here if the program's threads cannot be reached, and may have large
/// automatic arrays. Only the pages that it touches take memory.
const STACK_BYTES: usize = 32 << 20;

thread_local! {
    static IS_BACKGROUND: Cell<bool> = const { Cell::new(false) };
}

pub fn is_this_thread() -> bool {
    IS_BACKGROUND.get()
}

/// A communicator's non-blocking calls. They begin in the program's order, so the oldest that is
/// unfinished has a thread at every rank, and none waits for ever.
#[derive(Default)]
pub struct Queue(Mutex<State>, Condvar);

#[derive(Default)]
struct State {
    threads: usize,
    idle: usize,
    waiting: VecDeque<Box<dyn FnOnce() + Send>>,
}

impl Queue {
    pub fn push(self: Arc<Self>, call: impl FnOnce() + Send + 'static) {
        let mut state = self.0.lock().expect("a panic aborts");
        state.waiting.push_back(Box::new(call));
        if state.waiting.len() <= state.idle || state.threads == MOST_THREADS {
            drop(state);
            return self.1.notify_one();
        }
        state.threads += 1;
        drop(state);
        let serve = move || {
            IS_BACKGROUND.set(true);
            std::iter::from_fn(|| self.next()).for_each(|call| call());
        };
        if let Err(error) = thread::Builder::new()
            .name("gridspan-call".to_owned())
            .stack_size(STACK_BYTES)
            .spawn(serve)
        {
            process::stop(&format!(
                "no thread for a non-blocking collective ({error}): raise the nodes' limit (ulimit -u)"
            ));
        }
    }

    fn next(&self) -> Option<Box<dyn FnOnce() + Send>> {
        let mut state = self.0.lock().expect("a panic aborts");
        state.idle += 1;
        let waited = self.1.wait_timeout_while(state, LINGER, |state| state.waiting.is_empty());
        let mut state = waited.expect("a panic aborts").0;
        state.idle -= 1;
        let call = state.waiting.pop_front();
        state.threads -= usize::from(call.is_none());
        call
    }
}
