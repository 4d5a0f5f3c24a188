//! The calls that start, test, wait for and free requests, Gridspan's mixed with the vendor's.

use std::{
    ffi::c_int,
    slice,
    sync::atomic::Ordering,
    time::{Duration, Instant},
};

use gridspan_interpose::{errands, waiting, without_sleeping, yielding};

use super::{COUNT, ENDED, Form, gathered, keep, requests, send_to_persistent_request, take};
use crate::{inter_site::nap, process::Process, vendor::*};

/// The vendor moves its own requests only while it is being called.
const NAP_BESIDE_VENDORS: Duration = Duration::from_micros(50);
/// Longer than the vendor takes to gather within a site, once all ranks are there.
const SPIN_FOR_GATHERED: Duration = Duration::from_millis(2);

/// The requests that the program has passed to one call.
#[derive(Clone, Copy)]
struct Requests(c_int, *mut Handle);

impl Requests {
    /// Empty if none can be Gridspan's.
    fn handles<'a>(self) -> &'a mut [Handle] {
        if COUNT.load(Ordering::Relaxed) == 0 || self.0 <= 0 || self.1.is_null() {
            return &mut [];
        }
        // SAFETY: the program vouches for its array, and no slice of it is kept across a call.
        unsafe { slice::from_raw_parts_mut(self.1, self.0 as usize) }
    }

    /// Finishes the collectives whose threads have ended, and lists the places of the others.
    fn unfinished(self) -> Vec<usize> {
        errands::serve();
        let mut unfinished = Vec::new();
        for (place, &handle) in self.handles().iter().enumerate() {
            let state = requests()
                .get(&handle)
                .and_then(|it| Some((it.has_ended()?, it.gathered.is_some())));
            let has_ended = state.map(|(has_ended, is_gathered)| {
                has_ended || (is_gathered && without_sleeping(|| gathered::is_complete(handle)))
            });
            if has_ended == Some(false) {
                unfinished.push(place);
            } else if let Some(mut request) = has_ended.and_then(|_| take(handle)) {
                request.finish();
                if request.form != Form::NonBlocking {
                    keep(handle, request);
                }
            }
        }
        unfinished
    }

    /// Returns when one of the unfinished collectives ends, or when the vendor is due a call.
    fn sleep(self, unfinished: &[usize], since: Instant) {
        let handles = self.handles();
        let is_gathered = |&place: &usize| {
            requests().get(&handles[place]).is_some_and(|it| it.gathered.is_some())
        };
        let has_gathered = unfinished.iter().any(is_gathered);
        if has_gathered && since.elapsed() < SPIN_FOR_GATHERED {
            return std::thread::yield_now();
        }
        let active = handles.iter().filter(|&&handle| handle != MPI.no_request).count();
        let timeout = if has_gathered || active > unfinished.len() {
            NAP_BESIDE_VENDORS.max(nap(since) / 8)
        } else {
            nap(since)
        };
        drop(ENDED.wait_timeout_while(requests(), timeout, |requests| {
            let has_ended = |&place: &usize| requests.get(&handles[place])?.has_ended();
            unfinished.iter().all(|place| has_ended(place) == Some(false))
                && !errands::are_waiting()
        }));
    }

    fn start(self, vendor: impl FnOnce() -> c_int) -> c_int {
        let mut threads = 0;
        for &handle in &*self.handles() {
            let is_inactive = requests().get(&handle).is_some_and(|it| it.ended.is_none());
            if is_inactive && let Some(mut request) = take(handle) {
                request.start();
                threads += usize::from(request.gathered.is_none());
                keep(handle, request);
            }
        }
        let code = vendor();
        (0..threads).for_each(|_| send_to_persistent_request());
        code
    }

    fn wait_for_collectives(self) {
        let mut since = None;
        while let unfinished = self.unfinished()
            && !unfinished.is_empty()
        {
            let_the_vendor_progress();
            self.sleep(&unfinished, *since.get_or_insert_with(Instant::now));
        }
    }

    fn wait_all(self, vendor: impl FnOnce() -> c_int) -> c_int {
        self.wait_for_collectives();
        waiting(vendor)
    }

    /// # Safety
    /// `done` is the place for the test's flag.
    unsafe fn test_all(self, done: *mut c_int, vendor: impl FnOnce() -> c_int) -> c_int {
        yielding(|| {
            if self.unfinished().is_empty() {
                return vendor();
            }
            let_the_vendor_progress();
            // SAFETY: promised by the caller.
            unsafe { *done = 0 };
            SUCCESS
        })
    }

    /// Runs one of the vendor's tests on all but the unfinished collectives. `found` is its index or
    /// count, and `done` its flag or the same count.
    ///
    /// # Safety
    /// Both are places that `test` writes.
    unsafe fn test_others(
        self,
        unfinished: &[usize],
        [found, done]: [*mut c_int; 2],
        test: impl FnOnce() -> c_int,
    ) -> c_int {
        let hide = |&place: &usize| std::mem::replace(&mut self.handles()[place], MPI.no_request);
        let hidden = Vec::from_iter(unfinished.iter().map(hide));
        let code = test();
        unfinished.iter().zip(hidden).for_each(|(&place, handle)| self.handles()[place] = handle);
        // SAFETY: promised by the caller.
        if !unfinished.is_empty() && unsafe { *found } == MPI.undefined {
            // The vendor says that no request is active, but those that were hidden are.
            // SAFETY: the caller promised that `done` may be written.
            unsafe { *done = 0 };
            let_the_vendor_progress();
        }
        code
    }

    /// # Safety
    /// As for [`Self::test_others`].
    unsafe fn test_some(self, outputs: [*mut c_int; 2], vendor: impl FnOnce() -> c_int) -> c_int {
        // SAFETY: promised by the caller.
        yielding(|| unsafe { self.test_others(&self.unfinished(), outputs, vendor) })
    }

    /// # Safety
    /// As for [`Self::test_others`].
    unsafe fn wait_some(
        self,
        outputs @ [_, done]: [*mut c_int; 2],
        test: impl Fn() -> c_int,
        wait: impl FnOnce() -> c_int,
    ) -> c_int {
        let mut since = None;
        while let unfinished = self.unfinished()
            && !unfinished.is_empty()
        {
            // SAFETY: promised by the caller.
            unsafe {
                let code = without_sleeping(|| self.test_others(&unfinished, outputs, &test));
                if code != SUCCESS || *done != 0 {
                    return code;
                }
            }
            self.sleep(&unfinished, *since.get_or_insert_with(Instant::now));
        }
        waiting(wait)
    }
}

fn let_the_vendor_progress() {
    progress(Process::get().expect("requests are made after MPI_Init"));
}

type Int = *mut c_int;

export!("Start", (it: *mut Handle), |vendor| Requests(1, it).start(vendor));
export!("Startall", (count: c_int, all: *mut Handle), |vendor| Requests(count, all).start(vendor));

export!("Wait", (it: *mut Handle, status: *mut Status), |vendor| Requests(1, it).wait_all(vendor));
export!("Waitall", (count: c_int, all: *mut Handle, statuses: *mut Status), |vendor| {
    Requests(count, all).wait_all(vendor)
});
export!("Waitany", (count: c_int, all: *mut Handle, index: Int, status: *mut Status), |vendor| {
    let done = &mut 0 as Int;
    let test = original!("Testany", (c_int, *mut Handle, Int, Int, *mut Status));
    Requests(count, all).wait_some([index, done], || test(count, all, index, done, status), vendor)
});
export!("Waitsome", (count: c_int, all: *mut Handle, done: Int, which: Int, statuses: *mut Status),
    |vendor| {
    let test = original!("Testsome", (c_int, *mut Handle, Int, Int, *mut Status));
    Requests(count, all).wait_some([done; 2], || test(count, all, done, which, statuses), vendor)
});

export!("Test", (it: *mut Handle, done: Int, status: *mut Status), |vendor| {
    Requests(1, it).test_all(done, vendor)
});
export!("Testall", (count: c_int, all: *mut Handle, done: Int, statuses: *mut Status), |vendor| {
    Requests(count, all).test_all(done, vendor)
});
export!("Request_get_status", (it: Handle, done: Int, status: *mut Status), |vendor| {
    Requests(1, &mut { it }).test_all(done, vendor)
});
// Open MPI 4 and 5, which lack large counts, lack these three too, and programs look whether they exist.
#[cfg(large_counts)]
export!("Request_get_status_all", (count: c_int, all: *mut Handle, done: Int, statuses: *mut Status),
    |vendor| Requests(count, all).test_all(done, vendor));

export!("Testany", (count: c_int, all: *mut Handle, index: Int, done: Int, status: *mut Status),
    |vendor| Requests(count, all).test_some([index, done], vendor));
export!("Testsome", (count: c_int, all: *mut Handle, done: Int, which: Int, statuses: *mut Status),
    |vendor| Requests(count, all).test_some([done; 2], vendor));
#[cfg(large_counts)]
export!("Request_get_status_any",
    (count: c_int, all: *mut Handle, index: Int, done: Int, status: *mut Status),
    |vendor| Requests(count, all).test_some([index, done], vendor));
#[cfg(large_counts)]
export!("Request_get_status_some",
    (count: c_int, all: *mut Handle, done: Int, which: Int, statuses: *mut Status),
    |vendor| Requests(count, all).test_some([done; 2], vendor));

// Freeing an active collective is an error, but waiting for it keeps its buffers safe.
export!("Request_free", (it: *mut Handle), |vendor| {
    Requests(1, it).wait_for_collectives();
    Requests(1, it).handles().iter().for_each(|&handle| drop(take(handle)));
    vendor()
});
