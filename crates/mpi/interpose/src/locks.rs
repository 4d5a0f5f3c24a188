//! `flock` on a folder within the job's folder. Linux keeps such a lock to itself, so it would hold
//! only on one node if the mount were not told as well.

use std::{
    env,
    ffi::c_int,
    io, mem, ptr,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use gridspan_rank::protocol::{
    CLOSE_FOLDER_IOCTL, FOLDER_LOCK_MARK, FOLDER_VARIABLE, LOCK_FOLDER_IOCTL,
};

/// The job has a folder. Read once, since a signal's handler may close a descriptor.
static HAS_FOLDER: AtomicBool = AtomicBool::new(false);

pub fn initialize() {
    HAS_FOLDER.store(env::var_os(FOLDER_VARIABLE).is_some(), Relaxed);
}

/// Closing a folder may end a lock on it, even one that another process has taken, as `flock 9`
/// does for a shell.
pub fn prepare_to_close(descriptor: c_int) {
    if !HAS_FOLDER.load(Relaxed) {
        return;
    }
    let error = last_error();
    // SAFETY: all zeros is a valid record, `statx` writes only that, and the `ioctl` has no argument.
    unsafe {
        let mut file: libc::statx = mem::zeroed();
        // With these flags Linux asks no file system.
        let flags = libc::AT_EMPTY_PATH | libc::AT_STATX_DONT_SYNC;
        if libc::statx(descriptor, c"".as_ptr(), flags, libc::STATX_TYPE, &mut file) == 0
            && u32::from(file.stx_mode) & libc::S_IFMT == libc::S_IFDIR
        {
            libc::ioctl(descriptor, CLOSE_FOLDER_IOCTL as _, 0);
        }
    }
    failure(error);
}

/// # Safety
/// As for the C function of this name.
#[unsafe(no_mangle)]
unsafe extern "C" fn closedir(folder: *mut libc::DIR) -> c_int {
    // SAFETY: the caller passes null or an open folder, and the signature is the C function's.
    unsafe {
        if !folder.is_null() {
            prepare_to_close(libc::dirfd(folder));
        }
        next!("closedir", unsafe extern "C" fn(*mut libc::DIR) -> c_int)(folder)
    }
}

/// # Safety
/// As for the C function of this name.
#[unsafe(no_mangle)]
unsafe extern "C" fn flock(descriptor: c_int, operation: c_int) -> c_int {
    // SAFETY: the call takes only numbers.
    let on_this_node = |operation: c_int| unsafe {
        libc::syscall(libc::SYS_flock, descriptor, operation, FOLDER_LOCK_MARK) as c_int
    };
    if !is_served_folder(descriptor) {
        return on_this_node(operation);
    }
    loop {
        let (is_taken, is_interrupted) = attempt(descriptor, operation & !libc::LOCK_NB);
        if is_taken {
            break;
        }
        // An owner that fails to convert its lock has lost it, and must hold up nobody here.
        on_this_node(libc::LOCK_UN);
        if operation & libc::LOCK_NB != 0 {
            return failure(libc::EWOULDBLOCK);
        } else if is_interrupted {
            return failure(libc::EINTR);
        }
    }
    // In a job on one node, Linux's lock is the only one.
    if on_this_node(operation) == 0 {
        return 0;
    }
    let error = last_error();
    attempt(descriptor, libc::LOCK_UN);
    failure(error)
}

fn is_served_folder(descriptor: c_int) -> bool {
    // SAFETY: all zeros is valid for both records, and the calls write only those.
    let is_folder_in_fuse = unsafe {
        let (mut file, mut system): (libc::stat, libc::statfs) = mem::zeroed();
        libc::fstatfs(descriptor, &mut system) == 0
            && system.f_type == libc::FUSE_SUPER_MAGIC
            && libc::fstat(descriptor, &mut file) == 0
            && file.st_mode & libc::S_IFMT == libc::S_IFDIR
    };
    is_folder_in_fuse && env::var_os(FOLDER_VARIABLE).is_some()
}

/// Whether no lock on another descriptor is in the way, and whether a signal has come that would
/// have ended Linux's own wait. Signals are held back meanwhile, which is how that is seen.
fn attempt(descriptor: c_int, kind: c_int) -> (bool, bool) {
    // SAFETY: all zeros is a valid set and a valid action, the calls write only those, and the
    // `ioctl` reads one integer.
    unsafe {
        let [mut all, mut before, mut pending]: [libc::sigset_t; 3] = mem::zeroed();
        libc::sigfillset(&mut all);
        libc::pthread_sigmask(libc::SIG_BLOCK, &all, &mut before);
        // A mount that is alone in the job, or is not Gridspan's, does not know the request.
        let is_taken = libc::ioctl(descriptor, LOCK_FOLDER_IOCTL as _, &kind) == 0
            || last_error() != libc::EAGAIN;
        libc::sigpending(&mut pending);
        let interrupts = |signal| {
            let mut action: libc::sigaction = mem::zeroed();
            libc::sigismember(&pending, signal) == 1
                && libc::sigismember(&before, signal) == 0
                && libc::sigaction(signal, ptr::null(), &mut action) == 0
                && ![libc::SIG_DFL, libc::SIG_IGN].contains(&action.sa_sigaction)
                && (action.sa_flags & libc::SA_RESTART == 0
                    || crate::ticks::has_added_restart(signal))
        };
        let is_interrupted = (1..=libc::SIGRTMAX()).any(interrupts);
        libc::pthread_sigmask(libc::SIG_SETMASK, &before, ptr::null_mut());
        (is_taken, is_interrupted)
    }
}

fn last_error() -> c_int {
    io::Error::last_os_error().raw_os_error().unwrap_or(libc::EIO)
}

pub fn failure(error: c_int) -> c_int {
    // SAFETY: the address is that of this thread's `errno`.
    unsafe { *libc::__errno_location() = error };
    -1
}
