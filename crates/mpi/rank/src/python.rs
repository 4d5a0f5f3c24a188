//! Flushes the files of a Python program.
//!
//! The thread that takes the checkpoint runs the code itself, as it would a callback from C. Another
//! one could not get the interpreter's lock while this one closes a file for HDF5.

use std::{
    ffi::{CStr, c_char, c_int, c_void},
    mem::transmute_copy,
    ptr::null_mut,
};

/// Only files that lead straight to a descriptor, since others run code of the program's. It leaves
/// the descriptors of unfinished archives in `packed`.
const FLUSH: &CStr = c"
import _io, _stat, gc, posix, sys
buffered = _io.BufferedWriter, _io.BufferedRandom
def flush(file):
    try:
        inner = file.buffer if type(file) is _io.TextIOWrapper else file
        raw = inner.raw if type(inner) in buffered else inner
        if type(raw) is _io.FileIO and raw.writable():
            if raw.fileno() == 1 or _stat.S_ISREG(posix.fstat(raw.fileno()).st_mode):
                file.flush()
    except Exception:
        pass
def descriptor(archive, attribute):
    try:
        return getattr(archive, attribute).fileno()
    except Exception:
        return -1
kinds = {id(it): None for it in (_io.TextIOWrapper, *buffered)}
for module, name, attribute in (
    ('gzip', 'GzipFile', 'fileobj'), ('bz2', 'BZ2File', '_fp'), ('lzma', 'LZMAFile', '_fp'),
    ('compression.zstd', 'ZstdFile', '_fp'), ('zipfile', 'ZipFile', 'fp'),
):
    if hasattr(sys.modules.get(module), name):
        kinds[id(getattr(sys.modules[module], name))] = attribute
packed = b''
for file in [it for it in gc.get_objects() if id(type(it)) in kinds]:
    if kinds[id(type(file))]:
        packed += b'%d ' % descriptor(file, kinds[id(type(file))])
    else:
        flush(file)
file = None
";

/// `Py_file_input`.
const STATEMENTS: c_int = 257;

type Object = *mut c_void;

/// # Safety
/// `F` is the function's signature.
unsafe fn function<F>(name: &CStr) -> Option<F> {
    // SAFETY: the name is a C string, and the rest is promised by the caller.
    unsafe {
        let found = libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr());
        (!found.is_null()).then(|| transmute_copy(&found))
    }
}

/// Returns the descriptors of open archives. `None` if this is no thread of a running interpreter's.
pub fn flush_files() -> Option<Vec<c_int>> {
    type Run = unsafe extern "C" fn(*const c_char, c_int, Object, Object, Object) -> Object;
    type Fetch = unsafe extern "C" fn(&mut Object, &mut Object, &mut Object);
    // SAFETY: the signatures are those of Python's C API, whose lock is held where it must be.
    unsafe {
        // It is false again once the interpreter has begun to end.
        let is_running: unsafe extern "C" fn() -> c_int = function(c"Py_IsInitialized")?;
        let thread: unsafe extern "C" fn() -> Object = function(c"PyGILState_GetThisThreadState")?;
        let lock: unsafe extern "C" fn() -> c_int = function(c"PyGILState_Ensure")?;
        let unlock: unsafe extern "C" fn(c_int) = function(c"PyGILState_Release")?;
        let fetch_error: Fetch = function(c"PyErr_Fetch")?;
        let restore_error: unsafe extern "C" fn(Object, Object, Object) =
            function(c"PyErr_Restore")?;
        let new_dictionary: unsafe extern "C" fn() -> Object = function(c"PyDict_New")?;
        let run: Run = function(c"PyRun_StringFlags")?;
        let release: unsafe extern "C" fn(Object) = function(c"Py_DecRef")?;
        let item: unsafe extern "C" fn(Object, *const c_char) -> Object =
            function(c"PyDict_GetItemString")?;
        let text: unsafe extern "C" fn(Object) -> *const c_char = function(c"PyBytes_AsString")?;
        if is_running() == 0 || thread().is_null() {
            return None;
        }
        let locked = lock();
        let [mut kind, mut error, mut trace] = [null_mut(); 3];
        fetch_error(&mut kind, &mut error, &mut trace);
        let mut descriptors = Vec::new();
        let names = new_dictionary();
        if !names.is_null() {
            release(run(FLUSH.as_ptr(), STATEMENTS, names, names, null_mut()));
            let packed = item(names, c"packed".as_ptr());
            if !packed.is_null() {
                let packed = CStr::from_ptr(text(packed)).to_string_lossy();
                descriptors.extend(packed.split(' ').flat_map(str::parse::<c_int>));
            }
            release(names);
        }
        restore_error(kind, error, trace);
        unlock(locked);
        Some(descriptors)
    }
}
