//! The functions of `include/gridspan.h`, which says what each asks of its caller.

mod collected;
mod jobs;
mod kernel;
mod sigpipe;

use std::{
    cell::RefCell,
    ffi::{CString, c_char, c_int},
    mem::ManuallyDrop,
};

use gridspan_client::{ChunkSet, Error};

// Never dropped, since `exit` would do that before it runs handlers that may still make calls.
thread_local! {
    static LAST_ERROR: ManuallyDrop<RefCell<CString>> = ManuallyDrop::default();
    static LAST_MISSING: ManuallyDrop<RefCell<ChunkSet>> = ManuallyDrop::default();
}

#[unsafe(no_mangle)]
pub extern "C" fn gridspan_error() -> *const c_char {
    LAST_ERROR.with(|error| error.borrow().as_ptr())
}

#[unsafe(no_mangle)]
pub extern "C" fn gridspan_next_missing(from: u64) -> i64 {
    let next = LAST_MISSING.with(|missing| missing.borrow().within(from..u64::MAX).next());
    next.map_or(-1, |range| range.start as i64)
}

#[unsafe(no_mangle)]
pub extern "C" fn gridspan_checkpoint() -> c_int {
    let node = gridspan_rank::Node::from_environment();
    code(node.map_or(Ok(()), |node| node.checkpoint()).map_err(failed))
}

fn code(outcome: Result<(), Error>) -> c_int {
    let Err(error) = outcome else { return 0 };
    let text = CString::new(error.to_string().replace('\0', " ")).unwrap_or_default();
    LAST_ERROR.with(|last| last.replace(text));
    if let Error::Incomplete { missing, .. } = &error {
        LAST_MISSING.with(|last| last.replace(missing.clone()));
    }
    error.exit_code().into()
}

fn failed(error: std::io::Error) -> Error {
    Error::Failed(error.to_string())
}

fn null(argument: &str) -> Error {
    Error::Invalid(format!("`{argument}` is NULL"))
}
