//! Keeps programs from opening the owner's files to others, and from leaving a setuid or setgid file.
//!
//! Their files belong to the owner's account, so whoever ran such a file from outside the sandbox
//! would have that account's rights, and its keys. Landlock does not guard modes, so a program that
//! was handed a folder from outside could make those keys readable. The owner therefore makes every
//! change of a mode or an access list itself, and only to a file that the sandbox shows.

use std::{
    fs,
    os::fd::{AsRawFd, OwnedFd},
    path::Path,
};

use libc::{c_int, c_long};
use rustix::{
    fs::{FileType, Mode, OFlags, ResolveFlags, XattrFlags, chmod, fstat, open, openat2, setxattr},
    io::Errno,
};

use super::{
    Isolation, View,
    mounts::path_of,
    seccomp::{Answer, Call},
};

pub(super) const SET_ID_BITS: [c_int; 2] = [libc::S_ISUID as c_int, libc::S_ISGID as c_int];

/// Without one of these `open` ignores its mode, which may be anything.
pub(super) const CREATING_FLAGS: [c_int; 2] = [libc::O_CREAT, libc::O_TMPFILE & !libc::O_DIRECTORY];

/// They have these numbers on every architecture.
const SYS_FCHMODAT2: c_long = 452;
const SYS_SETXATTRAT: c_long = 463;

/// Linux takes no longer value for an extended attribute.
const MOST_ATTRIBUTE_BYTES: u64 = 64 << 10;

/// The calls that change a file's mode or, among its other attributes, its access list.
pub(super) const CHANGING_CALLS: &[c_long] = &[
    libc::SYS_fchmod,
    libc::SYS_fchmodat,
    SYS_FCHMODAT2,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_chmod,
    libc::SYS_setxattr,
    libc::SYS_lsetxattr,
    libc::SYS_fsetxattr,
    SYS_SETXATTRAT,
];

/// The calls that take a new file's mode: which argument that is, and which has the flags of `open`.
/// The filter passes on only those whose mode has one of the two bits, and they are refused.
pub(super) const CREATING_CALLS: &[(c_long, u8, Option<u8>)] = &[
    (libc::SYS_mknodat, 2, None),
    (libc::SYS_openat, 3, Some(2)),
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
    CREATING_CALLS.iter().filter(|it| it.0 == call.number).any(|&(_, mode, flags)| {
        SET_ID_BITS.iter().any(|&bit| has(mode, bit))
            && flags.is_none_or(|flags| CREATING_FLAGS.iter().any(|&bit| has(flags, bit)))
    })
}

pub(super) fn is_change(call: &Call) -> bool {
    call.is_native && CHANGING_CALLS.contains(&call.number)
}

/// Carries out one of the [`CHANGING_CALLS`].
pub(super) fn change(call: &Call, view: &View) -> Result<Answer, Errno> {
    let [first, second, third, fourth, ..] = call.arguments;
    let named = |folder, address, flags| find(call, folder, &call.path(address)?, flags);
    let (file, mode) = match call.number {
        libc::SYS_fchmod => (call.descriptor()?.copy()?, Some(second)),
        libc::SYS_fchmodat => (named(first as c_int, second, 0)?, Some(third)),
        SYS_FCHMODAT2 => (named(first as c_int, second, fourth as c_int)?, Some(third)),
        #[cfg(target_arch = "x86_64")]
        libc::SYS_chmod => (named(libc::AT_FDCWD, first, 0)?, Some(second)),
        libc::SYS_fsetxattr => (call.descriptor()?.copy()?, None),
        libc::SYS_setxattr => (named(libc::AT_FDCWD, first, 0)?, None),
        libc::SYS_lsetxattr => (named(libc::AT_FDCWD, first, libc::AT_SYMLINK_NOFOLLOW)?, None),
        _ => return Err(Errno::NOSYS),
    };
    let about = fstat(&file)?;
    // An owner that is root has more rights than its programs.
    let is_others = rustix::process::geteuid().is_root() && about.st_uid != 0;
    let is_nameless = about.st_nlink == 0;
    if is_others || !(is_nameless || is_shown(call, view, &file)) {
        return Err(Errno::PERM);
    }
    let mode = mode.map(|mode| Mode::from_bits_truncate(mode as u32));
    match (FileType::from_raw_mode(about.st_mode), mode) {
        (FileType::Symlink, _) => Err(Errno::OPNOTSUPP),
        (_, None) => set_attribute(call, &file),
        // On a folder the two bits only choose the group of new files.
        (FileType::Directory, Some(mode)) => chmod(path_of(&file), mode),
        // They are dropped and not refused, so that `cp -p` and `tar` still work.
        (_, Some(mode)) => chmod(path_of(&file), mode - Mode::SUID - Mode::SGID),
    }
    .map(|()| Answer::Returns(0))
}

fn set_attribute(call: &Call, file: &OwnedFd) -> Result<(), Errno> {
    let [_, name, value, bytes, flags, _] = call.arguments;
    let name = call.path(name)?.into_os_string();
    // The others, such as a file's capabilities, would be set with the owner's privileges.
    let is_ordinary = |kind: &&str| name.as_encoded_bytes().starts_with(kind.as_bytes());
    ["user.", "system.", "lustre."].into_iter().find(is_ordinary).ok_or(Errno::PERM)?;
    if bytes > MOST_ATTRIBUTE_BYTES {
        return Err(Errno::TOOBIG);
    }
    let mut copy = vec![0; bytes as usize];
    call.read(value, &mut copy)?;
    setxattr(path_of(file), name, &copy, XattrFlags::from_bits_retain(flags as u32))
}

/// With namespaces: whether the handle is on one of the caller's own mounts, which then refuses a
/// change if it is read-only.
fn is_shown(call: &Call, view: &View, file: &OwnedFd) -> bool {
    if view.isolation != Isolation::Namespaces {
        return fs::read_link(path_of(file)).is_ok_and(|path| view.may_write(&path));
    }
    let text_of =
        |path: String| String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).into_owned();
    let about = text_of(format!("/proc/self/fdinfo/{}", file.as_raw_fd()));
    let mount = about.lines().find_map(|line| line.strip_prefix("mnt_id:")).map(str::trim);
    let mounts = text_of(format!("/proc/{}/mountinfo", call.thread.as_raw_nonzero()));
    mounts.lines().any(|line| line.split(' ').next() == mount)
}

fn find(call: &Call, folder: c_int, path: &Path, flags: c_int) -> Result<OwnedFd, Errno> {
    if path == Path::new("") {
        let is_meant = flags & libc::AT_EMPTY_PATH != 0;
        return if is_meant { start_of(call, folder) } else { Err(Errno::NOENT) };
    }
    let follows = flags & libc::AT_SYMLINK_NOFOLLOW == 0;
    let last = if follows { OFlags::empty() } else { OFlags::NOFOLLOW };
    if path.is_absolute() {
        return call.open(folder, path, last);
    }
    // This way needs no name for the folder, which may be too long, or may just be changing.
    let flags = last | OFlags::PATH | OFlags::CLOEXEC;
    match openat2(start_of(call, folder)?, path, flags, Mode::empty(), ResolveFlags::BENEATH) {
        Err(Errno::XDEV | Errno::AGAIN) => call.open(folder, path, last),
        found => found,
    }
}

fn start_of(call: &Call, folder: c_int) -> Result<OwnedFd, Errno> {
    if folder != libc::AT_FDCWD {
        return call.descriptor_numbered(folder)?.copy();
    }
    let link = format!("/proc/{}/cwd", call.thread.as_raw_nonzero());
    open(link, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())
}
