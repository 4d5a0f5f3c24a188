//! What a program has printed or written, but still holds in its buffers.
//!
//! A restart goes on after the checkpoint, so rows that had not left the process by then would be in
//! no output.

use std::{
    env,
    ffi::{c_int, c_void},
    fs,
    os::unix::fs::MetadataExt,
};

use crate::protocol::{CHECKPOINT_VARIABLE, OUTPUT_PIPE_VARIABLE, UnflushedFile};

unsafe extern "C" {
    static stdout: *mut libc::FILE;
    fn _IO_list_lock();
    fn _IO_list_unlock();
    fn _IO_iter_begin() -> *mut c_void;
    fn _IO_iter_end() -> *mut c_void;
    fn _IO_iter_next(position: *mut c_void) -> *mut c_void;
    fn _IO_iter_file(position: *mut c_void) -> *mut libc::FILE;
    fn __fpending(stream: *mut libc::FILE) -> usize;
    fn ftrylockfile(stream: *mut libc::FILE) -> c_int;
    fn funlockfile(stream: *mut libc::FILE);
}

/// Flushes `std::cout`, Fortran's units, and C's and Python's streams to files and to the standard output.
/// Returns the files that this leaves unfinished.
pub(crate) fn flush() -> Vec<UnflushedFile> {
    type Flush = unsafe extern "C" fn(*mut c_void) -> *mut c_void;
    // SAFETY: the symbol is `std::ostream::flush`, whose one argument is the stream.
    unsafe {
        let flush = libc::dlsym(libc::RTLD_DEFAULT, c"_ZNSo5flushEv".as_ptr());
        if let Some(cout) = cout().filter(|_| !flush.is_null()) {
            std::mem::transmute::<*mut c_void, Flush>(flush)(cout.cast());
        }
    }
    flush_streams();
    crate::fortran::flush_units();
    let compressed = crate::python::flush_files().unwrap_or_default();
    // SAFETY: the preloaded library defines the function so.
    let holds_rows = unsafe {
        let found = libc::dlsym(libc::RTLD_DEFAULT, c"gridspan_stream_holds_rows".as_ptr());
        std::mem::transmute::<*mut c_void, Option<extern "C" fn(c_int) -> bool>>(found)
    };
    let unflushed = |descriptor| {
        let is_compressed = compressed.contains(&descriptor) || is_named_as_archive(descriptor);
        (is_compressed || holds_rows?(descriptor)).then(|| describe(descriptor, is_compressed))?
    };
    written_files().into_iter().filter_map(unflushed).collect()
}

/// Whatever library writes such a file keeps rows to itself, and ends the file only as it closes it.
fn is_named_as_archive(descriptor: c_int) -> bool {
    let path = fs::read_link(format!("/proc/self/fd/{descriptor}")).unwrap_or_default();
    let endings = ["gz", "tgz", "bz2", "xz", "zst", "lz4", "zip"];
    path.extension().is_some_and(|own| endings.iter().any(|ending| own == *ending))
}

/// `None` for a file that no checkpoint holds, such as one in `$TMPDIR`.
fn describe(descriptor: c_int, is_compressed: bool) -> Option<UnflushedFile> {
    let link = format!("/proc/self/fd/{descriptor}");
    let path = fs::read_link(&link).ok()?;
    // SAFETY: zeros are a valid record, which the call only fills in.
    let is_served = unsafe {
        let mut system: libc::statfs = std::mem::zeroed();
        libc::fstatfs(descriptor, &mut system) == 0 && system.f_type == libc::FUSE_SUPER_MAGIC
    };
    let mut saved = ["PWD", CHECKPOINT_VARIABLE].into_iter().filter_map(env::var_os);
    (is_served || saved.any(|folder| path.starts_with(folder))).then_some(())?;
    let inode = fs::metadata(link).ok()?.ino();
    Some(UnflushedFile { name: path.display().to_string(), inode, is_compressed })
}

/// The descriptors through which this process can write to files.
pub(crate) fn written_files() -> Vec<c_int> {
    let entries = fs::read_dir("/proc/self/fd").into_iter().flatten().flatten();
    let descriptors = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    // SAFETY: only reads the descriptor's flags.
    let access = |it: c_int| unsafe { libc::fcntl(it, libc::F_GETFL) } & libc::O_ACCMODE;
    descriptors.filter(|&it| access(it) != libc::O_RDONLY && is_file(it)).collect()
}

/// Has `std::cout` keep nothing back, for a rank that is not told when a checkpoint is taken. Only
/// the launcher puts the pieces of a row together again: in a file, ranks' rows would mix.
pub fn stop_buffering() {
    /// `std::ios_base::unitbuf`.
    const UNIT_BUFFER: c_int = 1 << 13;
    // SAFETY: the call takes any descriptor.
    let is_terminal = unsafe { libc::isatty(libc::STDOUT_FILENO) } == 1;
    let Some(cout) = cout().filter(|_| is_terminal || is_launchers_pipe(libc::STDOUT_FILENO))
    else {
        return;
    };
    // SAFETY: in libstdc++'s ABI, the third word before the virtual table says where the stream's
    // `ios_base` is, and that has its flags after three words.
    unsafe {
        let base = cout.byte_offset(*(*cout).sub(3));
        *base.add(3).cast::<c_int>() |= UNIT_BUFFER;
    }
}

/// Has C's standard output pass on each row, as it would to a terminal. For a process that has just begun.
pub fn print_by_lines() {
    if is_launchers_pipe(libc::STDOUT_FILENO) {
        // SAFETY: the stream is the C library's, which makes the buffer itself.
        unsafe { libc::setvbuf(stdout, std::ptr::null_mut(), libc::_IOLBF, 0) };
    }
}

fn is_launchers_pipe(descriptor: c_int) -> bool {
    let Ok(inode) = env::var(OUTPUT_PIPE_VARIABLE) else { return false };
    about(descriptor).is_some_and(|found| {
        found.st_mode & libc::S_IFMT == libc::S_IFIFO && inode.parse() == Ok(found.st_ino)
    })
}

/// libstdc++'s `std::cout`, if it has been constructed. It begins with its virtual table's address.
fn cout() -> Option<*mut *const isize> {
    // SAFETY: the name is a C string, and the object is all zeros until it is constructed.
    unsafe {
        let cout = libc::dlsym(libc::RTLD_DEFAULT, c"_ZSt4cout".as_ptr()).cast::<*const isize>();
        (!cout.is_null() && !(*cout).is_null()).then_some(cout)
    }
}

/// `fflush(NULL)` would wait for a thread that is reading a stream, or for the reader of a full pipe.
fn flush_streams() {
    // SAFETY: no stream is freed while the list is locked, and each is locked before it is used.
    unsafe {
        _IO_list_lock();
        let mut position = _IO_iter_begin();
        while position != _IO_iter_end() {
            let stream = _IO_iter_file(position);
            if ftrylockfile(stream) == 0 {
                if __fpending(stream) > 0 && is_output(libc::fileno(stream)) {
                    libc::fflush(stream);
                }
                funlockfile(stream);
            }
            position = _IO_iter_next(position);
        }
        _IO_list_unlock();
    }
}

fn is_output(descriptor: c_int) -> bool {
    descriptor == libc::STDOUT_FILENO || is_file(descriptor) || is_launchers_pipe(descriptor)
}

fn is_file(descriptor: c_int) -> bool {
    about(descriptor).is_some_and(|found| found.st_mode & libc::S_IFMT == libc::S_IFREG)
}

fn about(descriptor: c_int) -> Option<libc::stat> {
    // SAFETY: zeros are a valid `stat`, which the call only fills in.
    unsafe {
        let mut found: libc::stat = std::mem::zeroed();
        (libc::fstat(descriptor, &mut found) == 0).then_some(found)
    }
}
