//! Whether a call is Gridspan's or the vendor's.

use std::{ffi::c_int, sync::Arc};

use gridspan_interpose::{count_collective_call, timing::timed, uncounted};

use crate::{
    arguments::Arguments,
    call::{Call, Kind, balance, within_site},
    collectives::Task,
    communicator::Communicator,
    process::Process,
    requests::{self, Form},
    vendor::{Handle, SUCCESS},
};

/// The vendor keeps intercommunicators, calls within one site whose result no order can change,
/// and invalid arguments, for which it knows the right error.
///
/// # Safety
/// The arguments must be as MPI demands for this kind of call.
pub unsafe fn dispatch(
    kind: Kind,
    handle: Handle,
    arguments: Arguments,
    vendor: impl FnOnce() -> c_int,
) -> c_int {
    let Some(process) = Process::get() else {
        return vendor();
    };
    // SAFETY: no program frees a communicator during a call on it.
    let Some(communicator) = (unsafe { Communicator::of(process, handle) }) else {
        return balance::note_groups(vendor(), handle, &arguments);
    };
    within_site::note(communicator, kind, true, &arguments);
    if communicator.size() == process.world.site_of.len() {
        count_collective_call();
    }
    // SAFETY: promised by the caller.
    uncounted(|| unsafe { run(process, communicator, kind, arguments, vendor) })
}

/// # Safety
/// As for [`dispatch`].
unsafe fn run(
    process: &Process,
    communicator: &Arc<Communicator>,
    kind: Kind,
    arguments: Arguments,
    vendor: impl FnOnce() -> c_int,
) -> c_int {
    let ours = is_ours(communicator, &arguments);
    if !ours && process.log.is_none() {
        return vendor();
    }
    // SAFETY: promised by the caller.
    let Some((signature, task)) = (unsafe { arguments.describe(kind, communicator) }) else {
        return vendor();
    };
    let (number, logged) = communicator.next_call();
    let run = || {
        if !ours {
            return vendor();
        }
        match &task {
            Task::Reduce(reduction) if reduction.suits_one_site(communicator) => {
                reduction.run_at_one_site(communicator)
            }
            _ => timed(|| task.run(&Call::open(communicator, number, signature))),
        }
        SUCCESS
    };
    match &process.log {
        Some(log) => log.record(communicator, (logged, signature), &task, run),
        None => run(),
    }
}

/// The same for a call that makes a request. The vendor also keeps a communicator that has no name
/// yet, since finding one would block.
///
/// # Safety
/// The arguments must be as MPI demands for this kind of call.
pub unsafe fn dispatch_request(
    kind: Kind,
    handle: Handle,
    arguments: Arguments,
    form: Form,
    request: *mut Handle,
    vendor: impl FnOnce() -> c_int,
) -> c_int {
    let Some(process) = Process::get().filter(|_| !request.is_null()) else { return vendor() };
    // SAFETY: no program frees a communicator during a call on it.
    let Some(communicator) = (unsafe { Communicator::of(process, handle) }) else {
        return balance::note_groups(vendor(), handle, &arguments);
    };
    within_site::note(communicator, kind, false, &arguments);
    // SAFETY: promised by the caller.
    let ours = || unsafe {
        (communicator.name.get().is_some() && is_ours(communicator, &arguments)).then_some(())?;
        let (signature, task) = arguments.describe(kind, communicator)?;
        request.write(requests::make((handle, communicator), signature, task, form));
        Some(SUCCESS)
    };
    ours().unwrap_or_else(vendor)
}

fn is_ours(communicator: &Communicator, arguments: &Arguments) -> bool {
    communicator.spans_sites() || (communicator.size() > 1 && arguments.order_matters())
}
