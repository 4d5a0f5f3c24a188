//! Keeps a kernel from the node's key, with Landlock.
//!
//! Landlock can only allow. So to hide a folder, reading is allowed under everything beside the path
//! that leads to it. The price is that a file made later, directly in a folder on that path, cannot
//! be read either. A fenced program also cannot trace or signal the node.

use std::{
    fs, io,
    os::fd::{OwnedFd, RawFd},
    path::{Path, PathBuf},
};

use landlock::{AccessFs, Ruleset, RulesetAttr, RulesetCreatedAttr, Scope, path_beneath_rules};
use rustix::thread::{CapabilitySet, CapabilitySets, capabilities, set_capabilities};

/// Whether this system can keep kernels from what is hidden.
pub fn can_isolate() -> bool {
    ruleset(Vec::new()).is_some()
}

/// A ruleset under which nothing `hidden` can be read, apart from what is `readable`.
pub fn build(hidden: &[PathBuf], mut readable: Vec<PathBuf>) -> Option<OwnedFd> {
    let hidden: Vec<_> = hidden.iter().flat_map(fs::canonicalize).collect();
    if hidden.is_empty() {
        return None;
    }
    collect_beside(Path::new("/"), &hidden, &mut readable);
    ruleset(readable)
}

fn collect_beside(path: &Path, hidden: &[PathBuf], readable: &mut Vec<PathBuf>) {
    if !hidden.iter().any(|secret| secret.starts_with(path)) {
        readable.push(path.to_owned());
    } else if !hidden.iter().any(|secret| secret == path) {
        let entries = fs::read_dir(path).into_iter().flatten().flatten();
        for entry in entries.filter(|entry| entry.file_type().is_ok_and(|kind| !kind.is_symlink()))
        {
            collect_beside(&entry.path(), hidden, readable);
        }
    }
}

fn ruleset(readable: Vec<PathBuf>) -> Option<OwnedFd> {
    let ruleset = Ruleset::default().handle_access(AccessFs::ReadFile | AccessFs::Refer).ok()?;
    let ruleset = ruleset.scope(Scope::Signal).ok()?.create().ok()?;
    // Files may move between folders, unless the move would make them readable.
    let mut ruleset = ruleset.add_rules(path_beneath_rules(["/"], AccessFs::Refer)).ok()?;
    for rule in path_beneath_rules(readable, AccessFs::ReadFile) {
        // One path that takes no rule, such as a socket's, must not open the whole fence.
        let _ = (&mut ruleset).add_rules([rule]);
    }
    ruleset.into()
}

/// Only makes system calls, so that it can run between fork and exec.
pub fn enter(ruleset: RawFd) -> io::Result<()> {
    // A node may run as root, whose other capabilities reach round Landlock into other processes.
    let over_files = CapabilitySet::DAC_OVERRIDE | CapabilitySet::CHOWN | CapabilitySet::FOWNER;
    let (kept, inheritable) = (capabilities(None)?.effective & over_files, CapabilitySet::empty());
    set_capabilities(None, CapabilitySets { effective: kept, permitted: kept, inheritable })?;
    // SAFETY: neither call touches memory.
    let entered = unsafe {
        libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0
            && libc::syscall(libc::SYS_landlock_restrict_self, ruleset, 0) == 0
    };
    if entered { Ok(()) } else { Err(io::Error::last_os_error()) }
}
