//! Takes a checkpoint when ranks close a matching file that they have written with MPI-IO.
//!
//! The MPIs open and close such a file, and lock files beside it, more often on one rank than on
//! another. None of that counts. `MPI_File_close` counts once on every rank that has the file open,
//! if any of them has written to it, and only when all have closed it.

use std::{
    collections::BTreeMap,
    ffi::{c_int, c_long},
    path::{Path, PathBuf},
    sync::{Mutex, PoisonError},
};

use gridspan_model::mpi::Abi;
use gridspan_rank::protocol::Request;

use crate::{
    NODE, Word, abi, answer,
    checkpoint::{self, uncounted},
    fail, parts,
    stamp::Stamp,
    waiting,
};

/// The matching files that are open for writing, by their handles.
static OPEN: Mutex<BTreeMap<Word, OpenFile>> = Mutex::new(BTreeMap::new());

struct OpenFile {
    path: PathBuf,
    at_opening: Option<Stamp>,
    /// A duplicate, since the program may free its own or be using it when the file is closed.
    communicator: Word,
}

/// # Safety
/// All ranks of the communicator have just opened the file for writing, and this one as `handle`.
pub unsafe fn opened(communicator: Word, path: &Path, handle: Word) {
    type Duplicate = unsafe extern "C" fn(Word, *mut Word) -> c_int;
    let path = path.canonicalize().unwrap_or_else(|_| path.into());
    let Some(matches) = checkpoint::matches(&path) else { return };
    // A file in one rank's own folder may match for that rank alone.
    // SAFETY: promised by the caller.
    if unsafe { greatest(communicator, [matches.into()]) } == [0] {
        return;
    }
    let mut duplicate = 0;
    // SAFETY: the communicator is valid, and a word holds a handle of any ABI.
    succeed(|| unsafe { next!("PMPI_Comm_dup", Duplicate)(communicator, &mut duplicate) });
    let file = OpenFile { at_opening: Stamp::settled(&path), path, communicator: duplicate };
    OPEN.lock().unwrap_or_else(PoisonError::into_inner).insert(handle, file);
}

/// # Safety
/// As for the C function of this name.
#[unsafe(no_mangle)]
unsafe extern "C" fn MPI_File_close(handle: *mut Word) -> c_int {
    // SAFETY: the argument is the caller's, for the same call.
    unsafe { PMPI_File_close(handle) }
}

/// # Safety
/// As for the C function of this name.
#[unsafe(no_mangle)]
unsafe extern "C" fn PMPI_File_close(handle: *mut Word) -> c_int {
    type Close = unsafe extern "C" fn(*mut Word) -> c_int;
    // SAFETY: a file's handle is a pointer in every ABI.
    let known = unsafe { handle.as_ref() };
    let file = known.and_then(|it| OPEN.lock().unwrap_or_else(PoisonError::into_inner).remove(it));
    // SAFETY: the signature is the C function's, and the argument is the caller's.
    let code = uncounted(|| waiting(|| unsafe { next!("PMPI_File_close", Close)(handle) }));
    if let Some(file) = file {
        if code != 0 {
            checkpoint::report_failed_close(file.path.clone(), libc::EIO);
        }
        file.finish();
    }
    code
}

impl OpenFile {
    fn finish(mut self) {
        let Some(node) = NODE.get() else { return };
        let now = Stamp::of(&self.path);
        let is_written = now.is_some() && now != self.at_opening;
        checkpoint::report_collective_calls();
        let (taken, looks): (u64, u64) = answer(node.ask(&Request::CheckpointsTaken));
        let own = [is_written.into(), taken as c_long, looks as c_long];
        // SAFETY: the communicator is this file's own.
        let [is_written, last, looks] =
            unsafe { greatest(self.communicator, own) }.map(|it| it as u64);
        if is_written != 0 {
            // Some ranks may have finished matching files of their own. This one pairs up all the same.
            answer::<()>(node.ask(&Request::SkipCheckpoints { last, looks }));
            parts::note_filling(&self.path);
            checkpoint::finished(self.path.clone());
            // Under `--checkpoint-on`, what the others do next would be in rank 0's checkpoint.
            // SAFETY: as above.
            unsafe { greatest(self.communicator, [0]) };
        } else {
            checkpoint::looked();
        }
        type Free = unsafe extern "C" fn(*mut Word) -> c_int;
        // SAFETY: the communicator is this file's own.
        succeed(|| unsafe { next!("PMPI_Comm_free", Free)(&mut self.communicator) });
    }
}

/// Returns once every rank of the communicator has called it.
///
/// # Safety
/// The communicator is valid.
unsafe fn greatest<const N: usize>(communicator: Word, own: [c_long; N]) -> [c_long; N] {
    type Allreduce =
        unsafe extern "C" fn(*const c_long, *mut c_long, c_int, Word, Word, Word) -> c_int;
    // SAFETY: the names are C strings.
    let symbol =
        |name: &std::ffi::CStr| unsafe { libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr()) } as Word;
    let (long, maximum) = match abi::own() {
        Some(Abi::Mpich) => (0x4c00_0807, 0x5800_0001),
        Some(Abi::Standard(_)) => (0x20a, 0x23),
        _ => (symbol(c"ompi_mpi_long"), symbol(c"ompi_mpi_op_max")),
    };
    let mut all = [0; N];
    // SAFETY: the handles are valid, and both arrays hold `N` longs.
    succeed(|| unsafe {
        let reduce = next!("PMPI_Allreduce", Allreduce);
        reduce(own.as_ptr(), all.as_mut_ptr(), N as c_int, long, maximum, communicator)
    });
    all
}

fn succeed(call: impl FnOnce() -> c_int) {
    if waiting(call) != 0 {
        fail("the ranks could not agree on a checkpoint of a file that they write with MPI-IO");
    }
}
