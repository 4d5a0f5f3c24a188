//! Takes a checkpoint when the program asks, or when it finishes writing a file that matches.
//!
//! A file is finished when the last descriptor through which this process could write it is closed,
//! or when it is renamed into place. HDF5 and Fortran open a file for reading and writing only to
//! look at it. That finishes nothing, if the file is as it was. But so does a rank that has nothing
//! new to write at one step, so such looks are counted: ranks that differ in them may be out of step.

use std::{
    cell::Cell,
    collections::BTreeMap,
    env,
    ffi::{CStr, CString, OsStr, c_char, c_int, c_uint},
    fs,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    sync::{Mutex, MutexGuard, OnceLock, PoisonError},
};

use gridspan_rank::protocol::{
    CHECKPOINT_VARIABLE, DIRECTORY_VARIABLE, EACH_VARIABLE, ON_VARIABLE, Request,
};

use crate::{
    NODE, answer,
    stamp::{Stamp, digest_if_times_miss_writes},
};

static WATCH: OnceLock<Watch> = OnceLock::new();

thread_local!(static IS_UNCOUNTED: Cell<bool> = const { Cell::new(false) });

/// The files whose completion takes a checkpoint.
struct Watch {
    pattern: CString,
    /// The pattern began with `./`, and so matches only a path within one of the `folders`.
    is_anchored: bool,
    /// Whether the file alone is the checkpoint, and not the whole folder.
    alone: bool,
    /// Under `--checkpoint-on`, ranks other than 0 only help to finish a file of MPI-IO.
    takes: bool,
    /// The rank's own folder and the job's. The pattern may match a path within either.
    folders: Vec<PathBuf>,
    /// The rank's process id. A forked child that closes inherited descriptors takes no checkpoint.
    process: u32,
    /// The open files that the process may only be looking at, as it found them.
    looked_at: Mutex<BTreeMap<PathBuf, Found>>,
}

#[derive(Clone, Copy)]
struct Found {
    stamp: Stamp,
    digest: Option<u64>,
}

pub fn initialize() {
    let read = |name| env::var(name).ok();
    let (each, on) = (read(EACH_VARIABLE), read(ON_VARIABLE));
    let alone = on.is_some();
    let Some(pattern) = on.or(each) else { return };
    let is_anchored = pattern.starts_with("./");
    let Ok(pattern) = CString::new(pattern.trim_start_matches("./")) else { return };
    let takes = !alone || env::var_os("GRIDSPAN_RANK").is_none_or(|rank| rank == "0");
    let folders = [CHECKPOINT_VARIABLE, DIRECTORY_VARIABLE].into_iter().flat_map(env::var_os);
    let folders = folders.map(|it| fs::canonicalize(&it).unwrap_or(it.into())).collect();
    let process = std::process::id();
    WATCH.get_or_init(|| Watch {
        pattern,
        is_anchored,
        alone,
        takes,
        folders,
        process,
        looked_at: <_>::default(),
    });
}

/// `None` if what this thread now opens, closes or renames takes no checkpoint.
fn watch() -> Option<&'static Watch> {
    WATCH.get().filter(|it| it.takes && it.process == std::process::id() && !IS_UNCOUNTED.get())
}

/// Makes a call that opens and closes files for a library's own purposes.
pub fn uncounted<T>(call: impl FnOnce() -> T) -> T {
    let before = IS_UNCOUNTED.replace(true);
    let outcome = call();
    IS_UNCOUNTED.set(before);
    outcome
}

/// Whether a whole path matches, which may differ from rank to rank. `None` if no file would.
pub fn matches(path: &Path) -> Option<bool> {
    WATCH.get().filter(|_| !IS_UNCOUNTED.get()).map(|watch| watch.matches(path))
}

/// Takes the checkpoint for a matching file.
pub fn finished(path: PathBuf) {
    if let (Some(node), Some(watch)) = (NODE.get(), watch())
        && path.is_file()
    {
        answer::<()>(node.ask(&Request::Checkpoint(watch.alone.then_some(path))));
    }
}

/// Reports that a matching file, which could have been written, was closed as it was found.
pub fn looked() {
    if let Some(node) = NODE.get().filter(|_| watch().is_some_and(|it| !it.alone)) {
        answer::<()>(node.ask(&Request::Looked));
    }
}

impl Watch {
    fn matches(&self, path: &Path) -> bool {
        let within = self.folders.iter().flat_map(|folder| path.strip_prefix(folder));
        let others = path.file_name().map(Path::new).into_iter().chain([path]);
        within.chain(others.filter(|_| !self.is_anchored)).any(|form| {
            let Ok(form) = CString::new(form.as_os_str().as_bytes()) else { return false };
            // SAFETY: both are C strings.
            unsafe { libc::fnmatch(self.pattern.as_ptr(), form.as_ptr(), libc::FNM_PATHNAME) == 0 }
        })
    }

    fn looked_at(&self) -> MutexGuard<'_, BTreeMap<PathBuf, Found>> {
        self.looked_at.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Called while the descriptor is still open: to open and close another would drop the file's locks.
    fn notice_unstamped_write(&self, path: &Path, descriptor: c_int) {
        let found = self.looked_at().get(path).copied();
        if let Some(Found { stamp, digest: digest @ Some(_) }) = found
            && Stamp::of(path) == Some(stamp)
            && digest_if_times_miss_writes(descriptor) != digest
        {
            self.looked_at().remove(path);
        }
    }

    /// Whether a file that has just been closed was only looked at. What is written through a
    /// mapping may not show yet.
    fn was_only_looked_at(&self, path: &Path) -> bool {
        let is_mapped = || {
            let maps = uncounted(|| fs::read("/proc/self/maps")).unwrap_or_default();
            maps.split(|&byte| byte == b'\n').any(|line| {
                line.ends_with(path.as_os_str().as_bytes())
                    && line.windows(5).any(|it| it == b"rw-s ")
            })
        };
        let found = self.looked_at().remove(path).map(|it| it.stamp);
        found.is_some() && found == Stamp::of(path) && !is_mapped()
    }
}

/// Notes how a file was opened, and returns the descriptor. To empty a file, to make one, or to open
/// one only for writing is to write it.
pub fn opened(descriptor: c_int, flags: c_int) -> c_int {
    let may_write = descriptor >= 0 && flags & libc::O_ACCMODE != libc::O_RDONLY;
    let Some(watch) = may_write.then(watch).flatten() else { return descriptor };
    let Some(path) = written_through(descriptor).filter(|path| watch.matches(path)) else {
        return descriptor;
    };
    if flags & (libc::O_ACCMODE | libc::O_TRUNC) != libc::O_RDWR {
        watch.looked_at().remove(&path);
    } else if !is_open(&path, Some(descriptor)) {
        match Stamp::settled(&path).filter(|it| it.bytes > 0 || flags & libc::O_CREAT == 0) {
            Some(stamp) => {
                let digest = digest_if_times_miss_writes(descriptor);
                watch.looked_at().insert(path, Found { stamp, digest })
            }
            None => watch.looked_at().remove(&path),
        };
    }
    descriptor
}

/// Reports a checkpoint file that could not be closed, which ends the rank. If the rank went on,
/// its checkpoints would be numbered one behind those of the other ranks.
pub fn report_failed_close(file: PathBuf, errno: c_int) {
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

/// Whether the process can write to the file, other than through the descriptor `besides`.
fn is_open(path: &Path, besides: Option<c_int>) -> bool {
    let entries = fs::read_dir("/proc/self/fd").into_iter().flatten().flatten();
    let descriptors = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    let mut descriptors = descriptors.filter(|&descriptor| Some(descriptor) != besides);
    descriptors.any(|descriptor| written_through(descriptor).is_some_and(|open| open == path))
}

fn closing(descriptor: c_int, close: impl FnOnce() -> c_int) -> c_int {
    let Some(watch) = watch() else { return close() };
    let path = written_through(descriptor).filter(|path| watch.matches(path));
    path.iter().for_each(|path| watch.notice_unstamped_write(path, descriptor));
    let code = close();
    let Some(path) = path else { return code };
    // SAFETY: each thread has its own `errno`.
    let errno = unsafe { *libc::__errno_location() };
    match (is_open(&path, None), code) {
        // SAFETY: as above.
        (true, _) => unsafe { *libc::__errno_location() = errno },
        (false, 0..) if watch.was_only_looked_at(&path) => looked(),
        (false, 0..) => finished(path),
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

macro_rules! note_streams {
    ($($name:ident)*) => {$(
        /// # Safety
        /// As for the C function of this name.
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(path: *const c_char, mode: *const c_char) -> *mut libc::FILE {
            type Open = unsafe extern "C" fn(*const c_char, *const c_char) -> *mut libc::FILE;
            // SAFETY: the signature is the C function's, and the arguments are the caller's.
            let file = unsafe { next!(stringify!($name), Open)(path, mode) };
            if !file.is_null() && WATCH.get().is_some() {
                // SAFETY: the stream is open, so its mode was a C string.
                let (descriptor, mode) = unsafe { (libc::fileno(file), CStr::from_ptr(mode)) };
                opened(descriptor, flags_of(mode.to_bytes()));
            }
            file
        }
    )*};
}

note_streams! { fopen fopen64 }

/// As much of what the mode of `fopen` stands for as [`opened`] needs.
fn flags_of(mode: &[u8]) -> c_int {
    match (mode.first(), mode.contains(&b'+')) {
        (Some(b'r'), false) => libc::O_RDONLY,
        (Some(b'r'), true) => libc::O_RDWR,
        (Some(b'a'), true) => libc::O_RDWR | libc::O_CREAT,
        _ => libc::O_WRONLY,
    }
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
        finished(path);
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
