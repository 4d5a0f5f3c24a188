//! Keeps programs from leaving a setuid or setgid file.
//!
//! Their files belong to the owner's account, so whoever ran such a file from outside the sandbox
//! would have that account's rights, and its keys. The filter passes on only those calls whose mode
//! has one of the two bits.

use std::{os::fd::OwnedFd, path::Path};

use libc::{c_int, c_long};
use rustix::{
    fs::{FileType, Mode, OFlags, chmod, fstat},
    io::Errno,
};

use super::{mounts::path_of, seccomp::Call};

pub(super) const SET_ID_BITS: [c_int; 2] = [libc::S_ISUID as c_int, libc::S_ISGID as c_int];

/// Without one of these `open` ignores its mode, which may be anything.
pub(super) const CREATING_FLAGS: [c_int; 2] = [libc::O_CREAT, libc::O_TMPFILE & !libc::O_DIRECTORY];

/// It has this number on every architecture.
const SYS_FCHMODAT2: c_long = 452;

/// The calls that take a file's mode: which argument that is, and which has the flags of `open`.
pub(super) const CALLS: &[(c_long, u8, Option<u8>)] = &[
    (libc::SYS_fchmod, 1, None),
    (libc::SYS_fchmodat, 2, None),
    (SYS_FCHMODAT2, 2, None),
    (libc::SYS_mknodat, 2, None),
    (libc::SYS_openat, 3, Some(2)),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_chmod, 1, None),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_mknod, 1, None),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_creat, 1, None),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_open, 2, Some(1)),
];

/// For a call that the filter passes on whatever its mode, since it is traced.
pub(super) fn creates_set_id_file(call: &Call) -> bool {
    let has =
        |argument: u8, bits: c_int| call.arguments[usize::from(argument)] as c_int & bits != 0;
    CALLS.iter().filter(|it| it.0 == call.number).any(|&(_, mode, flags)| {
        SET_ID_BITS.iter().any(|&bit| has(mode, bit))
            && flags.is_none_or(|flags| CREATING_FLAGS.iter().any(|&bit| has(flags, bit)))
    })
}

/// Changes a mode without the two bits, so that `cp -p` and `tar` still work. A folder keeps them,
/// since there they only choose the group of new files. No file is created with them.
pub(super) fn carry_out(call: &Call) -> Result<(), Errno> {
    let [first, second, third, fourth, ..] = call.arguments;
    let (file, mode) = match call.number {
        libc::SYS_fchmod => (call.descriptor()?.copy()?, second),
        libc::SYS_fchmodat => (find(call, first as c_int, &call.path(second)?, 0)?, third),
        SYS_FCHMODAT2 => (find(call, first as c_int, &call.path(second)?, fourth as c_int)?, third),
        #[cfg(target_arch = "x86_64")]
        libc::SYS_chmod => (find(call, libc::AT_FDCWD, &call.path(first)?, 0)?, second),
        _ => return Err(Errno::PERM),
    };
    let (about, mode) = (fstat(&file)?, Mode::from_bits_truncate(mode as u32));
    match FileType::from_raw_mode(about.st_mode) {
        // An owner that is root has more rights than its programs.
        _ if about.st_uid != rustix::process::geteuid().as_raw() => Err(Errno::PERM),
        FileType::Symlink => Err(Errno::OPNOTSUPP),
        FileType::Directory => chmod(path_of(&file), mode),
        _ => chmod(path_of(&file), mode - Mode::SUID - Mode::SGID),
    }
}

fn find(call: &Call, folder: c_int, path: &Path, flags: c_int) -> Result<OwnedFd, Errno> {
    let follows = flags & libc::AT_SYMLINK_NOFOLLOW == 0;
    if path != Path::new("") {
        call.open(folder, path, if follows { OFlags::empty() } else { OFlags::NOFOLLOW })
    } else if flags & libc::AT_EMPTY_PATH != 0 {
        call.descriptor_numbered(folder)?.copy()
    } else {
        Err(Errno::NOENT)
    }
}
