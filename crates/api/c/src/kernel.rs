//! Long-lived kernels. A chunk's input is mapped, never copied.

use std::{
    ffi::c_int,
    fs::File,
    io::{self, Write},
    slice,
    sync::Mutex,
};

use gridspan_client::Error;
use gridspan_kernel::{Chunks, checkpoint::Checkpoints};
use memmap2::Mmap;

use crate::{code, failed, null};

/// `gridspan_chunk`.
#[repr(C)]
pub struct Chunk {
    number: u64,
    chunks: u64,
    input: *const u8,
    input_bytes: usize,
}

unsafe extern "C" {
    static stdout: *mut libc::FILE;
}

static CHUNKS: Mutex<Option<Chunks>> = Mutex::new(None);

/// The current chunk's input and output.
static CURRENT: Mutex<Option<(Mmap, File)>> = Mutex::new(None);

/// What `gridspan_state` last returned.
static STATE: Mutex<Option<Mmap>> = Mutex::new(None);

/// The variables that came with the last chunk, which the next may not have.
static VARIABLES: Mutex<Vec<(String, String)>> = Mutex::new(Vec::new());

#[unsafe(no_mangle)]
pub extern "C" fn gridspan_next_chunk(chunk: Option<&mut Chunk>) -> c_int {
    match chunk.ok_or_else(|| null("chunk")).and_then(|chunk| take(chunk).map_err(failed)) {
        Ok(has_one) => has_one.into(),
        Err(error) => -code(Err(error)).signum(),
    }
}

#[unsafe(no_mangle)]
pub extern "C" fn gridspan_next_job() -> c_int {
    CHUNKS.lock().unwrap().as_mut().is_some_and(Chunks::next_job).into()
}

fn take(chunk: &mut Chunk) -> io::Result<bool> {
    let (mut chunks, mut current) = (CHUNKS.lock().unwrap(), CURRENT.lock().unwrap());
    STATE.lock().unwrap().take();
    if current.take().is_some() {
        // The node must see a result that has gone there by mistake.
        // SAFETY: the C library keeps this stream valid, even once it is closed.
        unsafe { libc::fflush(stdout) };
    }
    let chunks = match &mut *chunks {
        Some(chunks) => chunks,
        unopened => unopened.insert(Chunks::open()?),
    };
    let Some(given) = or_fail_chunk(chunks.take()) else { return Ok(false) };
    // SAFETY: the node leaves the file alone until the chunk is declared complete.
    let input = or_fail_chunk(unsafe { Mmap::map(&given.input) });
    let (number, chunks) = (given.number, given.chunks);
    let mut variables = given.variables;
    variables.push(("GRIDSPAN_CHUNK".into(), number.to_string()));
    variables.extend((chunks > 0).then(|| ("GRIDSPAN_CHUNKS".into(), chunks.to_string())));
    replace_variables(variables);
    *chunk = Chunk { number, chunks, input: input.as_ptr(), input_bytes: input.len() };
    *current = Some((input, given.output));
    Ok(true)
}

fn replace_variables(variables: Vec<(String, String)>) {
    let mut last = VARIABLES.lock().unwrap();
    for (name, _) in last.iter() {
        // SAFETY: the header says that no other thread may use the environment during this call.
        unsafe { std::env::remove_var(name) };
    }
    for (name, value) in &variables {
        // SAFETY: as above.
        unsafe { std::env::set_var(name, value) };
    }
    *last = variables;
}

/// # Safety
/// The pointers are as `gridspan.h` says.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn gridspan_write(bytes: *const u8, length: usize) -> c_int {
    // SAFETY: the header asks this of the caller.
    code(unsafe { borrowed(bytes, length) }.and_then(append))
}

/// # Safety
/// The pointers are as `gridspan.h` says.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn gridspan_write_window(
    first_cell: u64,
    count: u64,
    cells: *const u8,
    cell_bytes: usize,
) -> c_int {
    // SAFETY: the header asks this of the caller.
    let cells = unsafe { borrowed(cells, (count as usize).saturating_mul(cell_bytes)) };
    code(cells.and_then(|cells| {
        append([first_cell, count].map(u64::to_le_bytes).as_flattened())?;
        append(cells)
    }))
}

#[unsafe(no_mangle)]
pub extern "C" fn gridspan_notice() -> c_int {
    checkpoints().is_some_and(|checkpoints| checkpoints.has_notice()).into()
}

#[unsafe(no_mangle)]
pub extern "C" fn gridspan_state(length: Option<&mut usize>) -> *const u8 {
    let path = checkpoints().and_then(|checkpoints| checkpoints.state());
    // SAFETY: a state is replaced by a rename, and never written to once it is declared.
    let map = |path| File::open(path).and_then(|file| unsafe { Mmap::map(&file) });
    let mut state = STATE.lock().unwrap();
    *state = path.map(|path| or_fail_chunk(map(path)));
    if let Some(length) = length {
        *length = state.as_ref().map_or(0, |bytes| bytes.len());
    }
    state.as_ref().map_or(std::ptr::null(), |bytes| bytes.as_ptr())
}

/// # Safety
/// The pointers are as `gridspan.h` says.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn gridspan_save_state(bytes: *const u8, length: usize) -> c_int {
    let save = |bytes| {
        let Some(checkpoints) = checkpoints() else { return Ok(()) };
        std::fs::write(checkpoints.draft(), bytes)
            .and_then(|()| checkpoints.declare())
            .map_err(failed)
    };
    // SAFETY: the header asks this of the caller.
    code(unsafe { borrowed(bytes, length) }.and_then(save))
}

fn checkpoints() -> Option<Checkpoints> {
    CHUNKS.lock().unwrap().as_ref()?.checkpoints().cloned()
}

fn append(bytes: &[u8]) -> Result<(), Error> {
    match CURRENT.lock().unwrap().as_mut() {
        // If it cannot be said, the attempt may fail and ask for --allow-empty.
        Some((_, output)) if bytes.is_empty() => _ = gridspan_kernel::declare_empty(output),
        Some((_, output)) => or_fail_chunk(output.write_all(bytes)),
        None => {
            return Err(Error::Invalid("there is no chunk: call gridspan_next_chunk first".into()));
        }
    }
    Ok(())
}

/// Exits on an error, since a kernel that overlooked it would declare a short output complete.
fn or_fail_chunk<T>(outcome: io::Result<T>) -> T {
    outcome.unwrap_or_else(|error| {
        let _ = writeln!(io::stderr(), "gridspan: the chunk's input or output failed: {error}");
        std::process::exit(1)
    })
}

/// # Safety
/// `start` is null, or holds `length` bytes that do not change during `'a`.
unsafe fn borrowed<'a>(start: *const u8, length: usize) -> Result<&'a [u8], Error> {
    match length {
        0 => Ok(&[]),
        _ if start.is_null() => Err(null("the output")),
        // SAFETY: the caller lends so many bytes.
        _ => Ok(unsafe { slice::from_raw_parts(start, length) }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_chunk_does_not_keep_the_last_chunks_variables() {
        replace_variables(vec![("GRIDSPAN_KEY".into(), "77".into())]);
        assert_eq!(std::env::var("GRIDSPAN_KEY").unwrap(), "77");
        replace_variables(Vec::new());
        assert_eq!(std::env::var_os("GRIDSPAN_KEY"), None);
    }
}
