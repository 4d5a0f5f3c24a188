//! The calls that make communicators. Each names its result, since a non-blocking collective could
//! not. A split also gathers its colours in two tiers.

use std::{ffi::c_int, sync::Arc};

use gridspan_interpose::{uncounted, waiting};

use crate::{
    arguments::{Arguments, Blocks, Even},
    call::{Call, Kind},
    communicator::{Communicator, without_inheriting},
    process::Process,
    vendor::*,
};

/// # Safety
/// As for [`Communicator::of`].
unsafe fn ours<'a>(handle: Handle) -> Option<&'a Arc<Communicator>> {
    let process = Process::get()?;
    // SAFETY: promised by the caller.
    unsafe { Communicator::of(process, handle) }
}

/// Every rank's numbers, in one wide-area step.
fn gather<const N: usize>(on: &Communicator, mut mine: [i64; N]) -> Vec<[i64; N]> {
    let mut all = vec![[0; N]; on.size()];
    let block = |address: *mut [i64; N]| Even(address.cast(), 8 * N as i64, MPI.byte);
    let arguments = Arguments::Allgather(block(&mut mine), Blocks::Even(block(all.as_mut_ptr())));
    // SAFETY: both buffers outlive the task.
    let (signature, task) =
        unsafe { arguments.describe(Kind::CommCreate, on) }.expect("it is valid");
    task.run(&Call::open(on, on.next_own_call(), signature));
    all
}

/// Runs a constructor that all of `parent`'s ranks call, and names its result after `parent`.
///
/// # Safety
/// `made` is where `construct` puts a communicator.
unsafe fn child_of(parent: Handle, made: *mut Handle, construct: impl FnOnce() -> c_int) -> c_int {
    let code = without_inheriting(|| uncounted(|| waiting(construct)));
    // SAFETY: promised by the caller.
    unsafe {
        match (code == SUCCESS).then(|| (ours(parent), ours(*made))) {
            Some((Some(parent), child)) => name(parent, child),
            Some((None, Some(child))) => _ = child.id(),
            _ => {}
        }
    }
    code
}

/// Also called at a rank that gets no child, so that all count alike.
fn name(parent: &Communicator, child: Option<&Arc<Communicator>>) {
    let name = parent.name_child(child.map_or(0, |child| child.in_world[0]));
    child.inspect(|child| _ = child.name.set(name));
}

/// # Safety
/// As for `MPI_Comm_split`.
unsafe fn split(
    on: &Communicator,
    parent: Handle,
    [colour, key]: [c_int; 2],
    made: *mut Handle,
) -> c_int {
    let all = gather(on, [colour.into(), key.into()]);
    let is_member =
        |&rank: &c_int| colour != MPI.undefined && all[rank as usize][0] == i64::from(colour);
    let mut members = Vec::from_iter((0..on.size() as c_int).filter(is_member));
    members.sort_by_key(|&rank| all[rank as usize][1]);
    // SAFETY: promised by the caller.
    unsafe {
        let mut whole = output(|group| PMPI_Comm_group(parent, group));
        let mut part =
            output(|new| PMPI_Group_incl(whole, members.len() as _, members.as_ptr(), new));
        let code = original!("Comm_create", (Handle, Handle, *mut Handle))(parent, part, made);
        must(PMPI_Group_free(&mut part));
        must(PMPI_Group_free(&mut whole));
        // MPICH 4.0 passes the error handler on to a split, but not to what this call makes.
        if code == SUCCESS && *made != MPI.no_communicator {
            let mut handler = output(|handler| PMPI_Comm_get_errhandler(parent, handler));
            must(PMPI_Comm_set_errhandler(*made, handler));
            must(PMPI_Errhandler_free(&mut handler));
        }
        code
    }
}

export!("Comm_split", (parent: Handle, colour: c_int, key: c_int, made: *mut Handle), |vendor| {
    let is_valid = (colour >= 0 || colour == MPI.undefined) && !made.is_null();
    child_of(parent, made, || match ours(parent).filter(|it| is_valid && it.spans_sites()) {
        Some(on) => split(on, parent, [colour, key], made),
        None => vendor(),
    })
});

/// The first argument is the parent, and the last the place for the result. No MPI call takes a
/// floating-point argument, so a word stands for each of the others.
macro_rules! name_after_parent {
    ($($name:literal($($between:ident)*))*) => {$(
        export!($name, (parent: Handle, $($between: usize,)* made: *mut Handle), |vendor| {
            child_of(parent, made, vendor)
        });
    )*};
}

name_after_parent! {
    "Comm_create"(b) "Comm_split_type"(b c d) "Cart_create"(b c d e) "Cart_sub"(b)
    "Graph_create"(b c d e) "Dist_graph_create"(b c d e f g h)
    "Dist_graph_create_adjacent"(b c d e f g h i) "Intercomm_merge"(b)
}

// Only the new communicator's ranks call these.
export!("Comm_create_group", (a: usize, b: usize, c: usize, made: *mut Handle), |vendor| {
    child_of(MPI.no_communicator, made, vendor)
});
export!("Comm_create_from_group", (a: usize, b: usize, c: usize, d: usize, made: *mut Handle),
    |vendor| child_of(MPI.no_communicator, made, vendor));
