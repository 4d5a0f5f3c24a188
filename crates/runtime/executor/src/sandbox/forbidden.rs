//! The calls that Linux itself refuses in a sandbox, without asking the owner.
//!
//! Keyrings belong to an account, whatever the namespace, and all sandboxes have the owner's. The
//! filter is written out here because it must let 32-bit programs run, and judge their calls too.

use std::io;

use libc::{
    BPF_ABS, BPF_ALU, BPF_AND, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, BPF_W, c_long, sock_filter,
};

use super::seccomp::NATIVE;

/// A call's native number, and its number in this host's 32-bit programs.
type Numbers = (c_long, u32);

const IS_ARM: bool = cfg!(target_arch = "aarch64");

const KEYRING_CALLS: [Numbers; 3] = [
    (libc::SYS_add_key, if IS_ARM { 309 } else { 286 }),
    (libc::SYS_request_key, if IS_ARM { 310 } else { 287 }),
    (libc::SYS_keyctl, if IS_ARM { 311 } else { 288 }),
];

const PIVOT_ROOT: Numbers = (libc::SYS_pivot_root, if IS_ARM { 218 } else { 217 });

/// The x32 interface has the native numbers with this bit.
const X32: u32 = 0x4000_0000;

/// Binds the calling thread and all that it starts. With `keeps_root` they cannot change their root
/// mount either, which in a namespace of their own would let them drop the sandbox's other mounts.
pub(super) fn install(keeps_root: bool) -> io::Result<()> {
    // Libraries do without keyrings where Linux seems to have none.
    let mut calls = Vec::from(KEYRING_CALLS.map(|numbers| (numbers, libc::ENOSYS)));
    calls.extend(keeps_root.then_some((PIVOT_ROOT, libc::EPERM)));
    let native = refusing(calls.iter().map(|&((number, _), error)| (number as u32, error)));
    let narrow = refusing(calls.iter().map(|&((_, number), error)| (number, error)));
    let load_architecture = load(std::mem::offset_of!(libc::seccomp_data, arch));
    let mut filter =
        [vec![load_architecture, skip_unless(NATIVE, native.len() as u8)], native, narrow].concat();
    let program = libc::sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr() };
    let (mode, flags) = (libc::SECCOMP_SET_MODE_FILTER, libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW);
    // SAFETY: the program points to `len` instructions, which outlive the call.
    if unsafe { libc::syscall(libc::SYS_seccomp, mode, flags, &program) } == 0 {
        return Ok(());
    }
    let error = io::Error::last_os_error();
    // A host without filters takes work only if its operator lets it run uncontained.
    if matches!(error.raw_os_error(), Some(libc::EINVAL | libc::ENOSYS | libc::EPERM)) {
        return Ok(());
    }
    Err(error)
}

/// Instructions that fail each of these calls with its error, and allow all others.
fn refusing(calls: impl Iterator<Item = (u32, i32)>) -> Vec<sock_filter> {
    let load_number = load(std::mem::offset_of!(libc::seccomp_data, nr));
    let mut part = vec![load_number, statement(BPF_ALU | BPF_AND, !X32)];
    for (number, error) in calls {
        part.push(skip_unless(number, 1));
        part.push(statement(BPF_RET, libc::SECCOMP_RET_ERRNO | error as u32));
    }
    part.push(statement(BPF_RET, libc::SECCOMP_RET_ALLOW));
    part
}

fn load(offset: usize) -> sock_filter {
    statement(BPF_LD | BPF_W | BPF_ABS, offset as u32)
}

fn skip_unless(value: u32, instructions: u8) -> sock_filter {
    sock_filter { jf: instructions, ..statement(BPF_JMP | BPF_JEQ, value) }
}

fn statement(code: u32, operand: u32) -> sock_filter {
    sock_filter { code: code as u16, jt: 0, jf: 0, k: operand }
}
