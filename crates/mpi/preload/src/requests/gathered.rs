//! A short reduction within one site. A thread would cost a hundred times what the vendor does, so the
//! vendor gathers all values at every rank, and each combines them in the fixed order at the end.

use std::ffi::c_int;

use super::{Form, Job};
use crate::{collectives::Task, vendor::*};

/// All ranks' values together. Gathering more would take longer than a thread.
const MOST_BYTES: usize = 512 << 10;

/// Every rank's packed value, end to end.
pub struct Gathered(Vec<u8>);

impl Gathered {
    /// `None` for any other call. All ranks decide alike.
    pub fn of(job: &Job) -> Option<Self> {
        let (Task::Reduce(reduction), on) = (&job.task, &job.communicator) else { return None };
        let bytes = reduction.input.bytes().saturating_mul(on.size());
        let suits = reduction.suits_one_site(on)
            && on.process.log.is_none()
            && (1..=MOST_BYTES).contains(&bytes);
        suits.then(|| Self(vec![0; bytes]))
    }

    /// The vendor's request, which a non-blocking call may make only after [`Self::start`].
    pub fn request(&mut self, job: &Job, on: Handle, form: Form) -> Handle {
        let (all, each) = (self.0.as_mut_ptr(), (self.0.len() / job.communicator.size()) as c_int);
        // SAFETY: these are the functions' signatures, and the memory lives as long as the request.
        output(|request| unsafe {
            match form {
                Form::NonBlocking => original!(
                    "Iallgather",
                    (*mut u8, c_int, Handle, *mut u8, c_int, Handle, Handle, *mut Handle)
                )(
                    MPI.in_place, 0, MPI.byte, all, each, MPI.byte, on, request
                ),
                Form::Persistent(info) => original!(
                    "Allgather_init",
                    (*mut u8, c_int, Handle, *mut u8, c_int, Handle, Handle, Handle, *mut Handle)
                )(
                    MPI.in_place,
                    0,
                    MPI.byte,
                    all,
                    each,
                    MPI.byte,
                    on,
                    info,
                    request,
                ),
            }
        })
    }

    pub fn start(&mut self, job: &Job) {
        if let Task::Reduce(reduction) = &job.task {
            let mine = reduction.input.read();
            self.0[job.communicator.me as usize * mine.len()..][..mine.len()]
                .copy_from_slice(&mine);
        }
    }

    pub fn finish(&self, job: &Job) {
        if let Task::Reduce(reduction) = &job.task {
            reduction.keep_result_of(&self.0, job.communicator.me);
        }
    }
}

/// Lets the vendor progress, and leaves its request as it is.
pub fn is_complete(request: Handle) -> bool {
    // SAFETY: this is the function's signature, and the request is active.
    0 != output(|done| unsafe {
        original!("Request_get_status", (Handle, *mut c_int, *mut Status))(
            request,
            done,
            &mut Status::default(),
        )
    })
}
