//! Takes a checkpoint when the program asks, or when it finishes writing a file that matches.
//!
//! A file is finished when the last descriptor through which this process could write it is closed,
//! or when it is renamed into place.

use std::{
    env,
    ffi::{CStr, CString, OsStr, c_char, c_int, c_uint},
    fs,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    sync::OnceLock,
};

use gridspan_rank::protocol::{CHECKPOINT_VARIABLE, EACH_VARIABLE, ON_VARIABLE, Request};

use crate::{NODE, answer};

static WATCH: OnceLock<Watch> = OnceLock::new();

/// The files whose completion takes a checkpoint.
struct Watch {
    pattern: CString,
    /// Whether the file alone is the checkpoint, and not the whole folder.
    alone: bool,
    folder: PathBuf,
    /// The rank's process id. A forked child that closes inherited descriptors takes no checkpoint.
    process: u32,
}

pub fn initialize() {
    let read = |name| CString::new(env::var(name).ok()?).ok();
    let (each, on) = (read(EACH_VARIABLE), read(ON_VARIABLE));
    let alone = on.is_some();
    if let (Some(pattern), Some(folder)) = (on.or(each), env::var_os(CHECKPOINT_VARIABLE)) {
        let process = std::process::id();
        WATCH.get_or_init(|| Watch { pattern, alone, folder: folder.into(), process });
    }
}

fn watch() -> Option<&'static Watch> {
    WATCH.get().filter(|watch| watch.process == std::process::id())
}

impl Watch {
    fn matches(&self, path: &Path) -> bool {
        let forms =
            [path.file_name().map(Path::new), path.strip_prefix(&self.folder).ok(), Some(path)];
        forms.into_iter().flatten().any(|form| {
            let Ok(form) = CString::new(form.as_os_str().as_bytes()) else { return false };
            // SAFETY: both are C strings.
            unsafe { libc::fnmatch(self.pattern.as_ptr(), form.as_ptr(), libc::FNM_PATHNAME) == 0 }
        })
    }

    fn finished(&self, path: PathBuf) {
        if let Some(node) = NODE.get().filter(|_| path.is_file()) {
            answer::<()>(node.ask(&Request::Checkpoint(self.alone.then_some(path))));
        }
    }
}

/// Reports a checkpoint file that could not be closed, which ends the rank. If the rank went on,
/// its checkpoints would be numbered one behind those of the other ranks.
fn report_failed_close(file: PathBuf, errno: c_int) {
    if let Some(node) = NODE.get() {
        answer::<()>(node.ask(&Request::CheckpointFailed { file, errno }));
    }
}

/// The file that this descriptor writes to.
fn written_through(descriptor: c_int) -> Option<PathBuf> {
    // SAFETY: only reads the descriptor's flags.
    let flags = unsafe { libc::fcntl(descriptor, libc::F_GETFL) };
    let writable = flags >= 0 && flags & libc::O_ACCMODE != libc::O_RDONLY;
    let path = writable.then(|| fs::read_link(format!("/proc/self/fd/{descriptor}")).ok())??;
    path.is_absolute().then_some(path)
}

fn is_still_open(path: &Path) -> bool {
    let entries = fs::read_dir("/proc/self/fd").into_iter().flatten().flatten();
    let mut descriptors = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    descriptors.any(|descriptor| written_through(descriptor).is_some_and(|open| open == path))
}

fn closing(descriptor: c_int, close: impl FnOnce() -> c_int) -> c_int {
    crate::files::close_twin(descriptor);
    let Some(watch) = watch() else { return close() };
    let path = written_through(descriptor).filter(|path| watch.matches(path));
    let code = close();
    let Some(path) = path else { return code };
    // SAFETY: each thread has its own `errno`.
    let errno = unsafe { *libc::__errno_location() };
    match (is_still_open(&path), code) {
        // SAFETY: as above.
        (true, _) => unsafe { *libc::__errno_location() = errno },
        (false, 0..) => watch.finished(path),
        (false, _) => report_failed_close(path, errno),
    }
    code
}

/// # Safety
/// As for the C function of this name.
#[unsafe(no_mangle)]
unsafe extern "C" fn close(descriptor: c_int) -> c_int {
    type Close = unsafe extern "C" fn(c_int) -> c_int;
    // SAFETY: the signature is the C function's, and the arguments are the caller's.
    closing(descriptor, || unsafe { next!("close", Close)(descriptor) })
}

/// # Safety
/// As for the C function of this name.
#[unsafe(no_mangle)]
unsafe extern "C" fn fclose(file: *mut libc::FILE) -> c_int {
    type Close = unsafe extern "C" fn(*mut libc::FILE) -> c_int;
    // SAFETY: the caller of `fclose` passes an open stream.
    let descriptor = watch().map_or(-1, |_| unsafe { libc::fileno(file) });
    // SAFETY: the signature is the C function's, and the arguments are the caller's.
    closing(descriptor, || unsafe { next!("fclose", Close)(file) })
}

/// A shell ends a redirection by putting the old descriptor back over it.
///
/// # Safety
/// As for the C function of this name.
#[unsafe(no_mangle)]
unsafe extern "C" fn dup2(from: c_int, over: c_int) -> c_int {
    type Duplicate = unsafe extern "C" fn(c_int, c_int) -> c_int;
    // SAFETY: the signature is the C function's, and the arguments are the caller's.
    closing(over, || unsafe { next!("dup2", Duplicate)(from, over) })
}

/// # Safety
/// As for the C function of this name.
#[unsafe(no_mangle)]
unsafe extern "C" fn rename(from: *const c_char, to: *const c_char) -> c_int {
    type Rename = unsafe extern "C" fn(*const c_char, *const c_char) -> c_int;
    // SAFETY: the signature is the C function's, and the arguments are the caller's.
    unsafe { renamed(next!("rename", Rename)(from, to), libc::AT_FDCWD, to) }
}

/// # Safety
/// As for the C function of this name.
#[unsafe(no_mangle)]
unsafe extern "C" fn renameat(
    from_in: c_int,
    from: *const c_char,
    to_in: c_int,
    to: *const c_char,
) -> c_int {
    type Rename = unsafe extern "C" fn(c_int, *const c_char, c_int, *const c_char) -> c_int;
    // SAFETY: the signature is the C function's, and the arguments are the caller's.
    unsafe { renamed(next!("renameat", Rename)(from_in, from, to_in, to), to_in, to) }
}

/// # Safety
/// As for the C function of this name.
#[unsafe(no_mangle)]
unsafe extern "C" fn renameat2(
    from_in: c_int,
    from: *const c_char,
    to_in: c_int,
    to: *const c_char,
    flags: c_uint,
) -> c_int {
    type Rename = unsafe extern "C" fn(c_int, *const c_char, c_int, *const c_char, c_uint) -> c_int;
    // SAFETY: the signature is the C function's, and the arguments are the caller's.
    unsafe { renamed(next!("renameat2", Rename)(from_in, from, to_in, to, flags), to_in, to) }
}

/// Takes a checkpoint if a file that matches was renamed to `name`, in the directory with the
/// descriptor `within`. Returns `code`, the result of the renaming.
///
/// # Safety
/// `name` is a C string if `code` is 0.
unsafe fn renamed(code: c_int, within: c_int, name: *const c_char) -> c_int {
    let (0, Some(watch)) = (code, watch()) else { return code };
    // SAFETY: promised by the caller.
    let name = OsStr::from_bytes(unsafe { CStr::from_ptr(name) }.to_bytes());
    let directory = match within {
        libc::AT_FDCWD => PathBuf::new(),
        _ => format!("/proc/self/fd/{within}").into(),
    };
    if let Some(path) = fs::canonicalize(directory.join(name)).ok().filter(|it| watch.matches(it)) {
        watch.finished(path);
    }
    code
}

/// Also found here, so that a program can declare it weak and need no library of Gridspan's.
#[unsafe(no_mangle)]
extern "C" fn gridspan_checkpoint() -> c_int {
    if let Some(node) = NODE.get() {
        answer(node.checkpoint());
    }
    0
}
