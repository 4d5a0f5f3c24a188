//! Takes a checkpoint when the program asks, or when it finishes writing a file that matches.
//!
//! A file is finished when the last descriptor through which this process could write it is closed,
//! or when it is renamed into place. HDF5 and Fortran open a file for reading and writing only to
//! look at it. That finishes nothing, if the file is as it was. But so does a rank that has nothing
//! new to write at one step, so such looks are reported, as are the collective calls between closes:
//! by both the node tells whether ranks are in step.

use std::{
    cell::Cell,
    collections::BTreeMap,
    env,
    ffi::{CStr, CString, OsStr, c_char, c_int, c_uint},
    fs,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    sync::{
        Mutex, MutexGuard, OnceLock, PoisonError,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use gridspan_rank::{
    buffers,
    protocol::{CHECKPOINT_VARIABLE, DIRECTORY_VARIABLE, EACH_VARIABLE, ON_VARIABLE, Request},
};

use crate::{
    NODE, answer,
    first_steps::{self, Reads},
    parts,
    stamp::{Stamp, digest_if_times_miss_writes},
};

static WATCH: OnceLock<Watch> = OnceLock::new();

static COLLECTIVE_CALLS: AtomicU64 = AtomicU64::new(0);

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
    reads: Option<Reads>,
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

/// Called in `MPI_Init`, by which time the program's streams exist.
pub fn prepare_to_follow() {
    if WATCH.get().is_some_and(|watch| !watch.takes) {
        buffers::stop_buffering();
    }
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

/// The program is making a blocking collective call on a communicator of all ranks.
pub fn count_collective_call() {
    if !IS_UNCOUNTED.get() {
        COLLECTIVE_CALLS.fetch_add(1, Relaxed);
    }
}

pub fn collective_calls() -> u64 {
    COLLECTIVE_CALLS.load(Relaxed)
}

/// Tells the node which collective call the next close follows.
pub fn report_collective_calls() {
    static REPORTED: AtomicU64 = AtomicU64::new(0);
    let calls = collective_calls();
    if let Some(node) = NODE.get().filter(|_| watch().is_some_and(|it| !it.alone))
        && REPORTED.swap(calls, Relaxed) != calls
    {
        // In an upgrade, the node may still be of a build that does not know this.
        let _ = node.ask::<()>(&Request::CollectiveCalls(calls));
    }
}

/// A collective call has returned that no rank leaves before all have entered it.
pub fn have_all_met(ranks: usize) {
    if parts::is_awaited()
        && watch().is_some()
        && let Some(path) = parts::completed(ranks)
        && !is_open(&path, None)
    {
        finished(path);
    }
}

/// The last descriptor through which a matching file was written has been closed.
fn closed(watch: &Watch, path: PathBuf) {
    if parts::is_whole(&path, watch.alone) {
        finished(path);
    } else if !watch.alone {
        report_collective_calls();
        leave_out_number(|looks| looks);
    }
}

/// Keeps a rank that takes no checkpoint at this step in step with those that do.
fn leave_out_number(change_looks: impl FnOnce(u64) -> u64) {
    let Some(node) = NODE.get() else { return };
    let (taken, looks): (u64, u64) = answer(node.ask(&Request::CheckpointsTaken));
    answer::<()>(
        node.ask(&Request::SkipCheckpoints { last: taken + 1, looks: change_looks(looks) }),
    );
}

/// Takes the checkpoint for a matching file.
pub fn finished(path: PathBuf) {
    if let (Some(node), Some(watch)) = (NODE.get(), watch())
        && path.is_file()
    {
        report_collective_calls();
        first_steps::note_write();
        buffers::flush();
        answer::<()>(node.ask(&Request::Checkpoint(watch.alone.then_some(path))));
    }
}

/// Reports that a matching file, which could have been written, was closed as it was found.
pub fn looked() {
    if let Some(node) = NODE.get().filter(|_| watch().is_some_and(|it| !it.alone)) {
        report_collective_calls();
        answer::<()>(node.ask(&Request::Looked));
    }
}

/// As [`looked`], for a descriptor. An idle step is a guess, so it marks the rank's looks: its
/// checkpoints then pair only with those of ranks that were idle alike, or at the same collective call.
fn looked_through_descriptor(watch: &Watch, has_read_nothing: bool) {
    looked();
    if !watch.alone && first_steps::was_idle(has_read_nothing) {
        if first_steps::has_met_since_read() {
            leave_out_number(|looks| !looks);
        } else {
            // It may only test that it can write, and a number would keep it ahead for good.
            looked();
            looked();
        }
    } else if !has_read_nothing {
        // It may still be an idle step, so it must not pass for another rank's first reading.
        if first_steps::reads_again() {
            looked();
        }
        first_steps::note_read();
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

    /// # Safety
    /// `name` is a C string.
    unsafe fn existing_file(&self, name: *const c_char) -> Option<PathBuf> {
        // SAFETY: promised by the caller.
        let name = Path::new(OsStr::from_bytes(unsafe { CStr::from_ptr(name) }.to_bytes()));
        // Most files do not match, and are spared a look at the disk.
        let is_likely = std::path::absolute(name).is_ok_and(|it| self.matches(&it));
        is_likely.then(|| fs::canonicalize(name).ok()).flatten()
    }

    fn looked_at(&self) -> MutexGuard<'_, BTreeMap<PathBuf, Found>> {
        self.looked_at.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Called while the descriptor is still open: to open and close another would drop the file's locks.
    fn notice_unstamped_write(&self, path: &Path, descriptor: c_int) {
        let found = self.looked_at().get(path).copied();
        if let Some(Found { stamp, digest: digest @ Some(_), .. }) = found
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

/// Comes before a file is opened.
///
/// # Safety
/// `name` is null or a C string.
pub unsafe fn opening(name: *const c_char, flags: c_int) {
    let truncates = flags & libc::O_TRUNC != 0;
    let reads = flags & libc::O_ACCMODE == libc::O_RDONLY && first_steps::awaits_read();
    let Some(watch) = ((truncates || reads) && !name.is_null()).then(watch).flatten() else {
        return;
    };
    if !truncates && watch.alone {
        return;
    }
    // SAFETY: promised by the caller.
    let Some(path) = (unsafe { watch.existing_file(name) }) else { return };
    if !truncates {
        first_steps::note_read_only();
    } else if Stamp::of(&path).is_some_and(|it| it.bytes > 0) {
        parts::note_truncation(path);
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
    parts::note_opening(&path);
    if flags & (libc::O_ACCMODE | libc::O_TRUNC) != libc::O_RDWR {
        watch.looked_at().remove(&path);
    } else if !is_open(&path, Some(descriptor)) {
        match Stamp::settled(&path).filter(|it| it.bytes > 0 || flags & libc::O_CREAT == 0) {
            Some(stamp) => {
                let digest = digest_if_times_miss_writes(descriptor);
                let reads = Reads::now();
                watch.looked_at().insert(path, Found { stamp, digest, reads })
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
    let reads = path.as_ref().and_then(|path| watch.looked_at().get(path)?.reads);
    let has_read_nothing = reads.is_some_and(Reads::are_all);
    path.iter().for_each(|path| watch.notice_unstamped_write(path, descriptor));
    let code = close();
    let Some(path) = path else { return code };
    // SAFETY: each thread has its own `errno`.
    let errno = unsafe { *libc::__errno_location() };
    match (is_open(&path, None), code) {
        // SAFETY: as above.
        (true, _) => unsafe { *libc::__errno_location() = errno },
        (false, 0..) if watch.was_only_looked_at(&path) => {
            looked_through_descriptor(watch, has_read_nothing)
        }
        (false, 0..) => closed(watch, path),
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
            if WATCH.get().is_some() && !mode.is_null() {
                // SAFETY: the caller of `fopen` passes C strings.
                unsafe { opening(path, flags_of(CStr::from_ptr(mode).to_bytes())) };
            }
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

macro_rules! note_removals {
    ($($name:ident)*) => {$(
        /// # Safety
        /// As for the C function of this name.
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(name: *const c_char) -> c_int {
            type Remove = unsafe extern "C" fn(*const c_char) -> c_int;
            let watch = watch().filter(|_| !name.is_null());
            // SAFETY: the caller passes a C string.
            let path = watch.and_then(|it| unsafe { it.existing_file(name) });
            if let Some(path) = path.filter(|it| Stamp::of(it).is_some_and(|it| it.bytes > 0)) {
                parts::note_bytes(path);
            }
            // SAFETY: the signature is the C function's, and the argument is the caller's.
            unsafe { next!(stringify!($name), Remove)(name) }
        }
    )*};
}

note_removals! { unlink remove }

/// As much of what the mode of `fopen` stands for as [`opened`] needs.
fn flags_of(mode: &[u8]) -> c_int {
    match (mode.first(), mode.contains(&b'+')) {
        (Some(b'r'), false) => libc::O_RDONLY,
        (Some(b'r'), true) => libc::O_RDWR,
        (Some(b'a'), true) => libc::O_RDWR | libc::O_CREAT,
        (Some(b'w'), _) => libc::O_WRONLY | libc::O_TRUNC,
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
        parts::note_replacement(&path);
        finished(path);
    }
    code
}

/// Also found here, so that a program can declare it weak and need no library of Gridspan's.
#[unsafe(no_mangle)]
extern "C" fn gridspan_checkpoint() -> c_int {
    if let Some(node) = NODE.get() {
        report_collective_calls();
        answer(node.checkpoint());
    }
    0
}
