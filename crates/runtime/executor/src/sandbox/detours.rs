//! Paths that enter a served folder, and may leave it again by a link there.
//!
//! Only the folder's server knows its links, and to ask it at every call would double the cost of
//! each. So the trace keeps each thread's latest such path. Linux cannot follow a link without asking
//! the server, which then works out where those paths lead before it answers.

use std::{
    collections::{HashMap, HashSet},
    path::{Path, PathBuf},
};

use libc::c_int;
use rustix::process::Pid;

use super::{seccomp::Call, trace::Act};

/// So many threads are kept before those that have ended are looked for.
const FEW_THREADS: usize = 64;

/// One call's use of a path.
pub struct PathUse {
    pub(super) thread: Pid,
    pub(super) path: PathBuf,
    pub(super) act: Act,
    pub(super) flags: c_int,
    follows_last_link: bool,
}

impl PathUse {
    pub(super) fn new(call: &Call, path: PathBuf, act: Act) -> Self {
        let (flags, no_follow) = match act {
            Act::Opens(place) => (call.arguments[usize::from(place)] as c_int, libc::O_NOFOLLOW),
            Act::LooksUnlessEmpty(place) => {
                (call.arguments[usize::from(place)] as c_int, libc::AT_SYMLINK_NOFOLLOW)
            }
            _ => (0, 0),
        };
        let follows_last_link =
            flags & no_follow == 0 && !matches!(act, Act::LooksAtLink | Act::ReadsLink);
        Self { thread: call.thread, path, act, flags, follows_last_link }
    }

    /// The part of the path whose links the call follows.
    pub fn followed(&self) -> &Path {
        self.path.parent().filter(|_| !self.follows_last_link).unwrap_or(&self.path)
    }

    /// The same use, given where [`Self::followed`] leads.
    pub(super) fn leading_to(self, end: &Path) -> Self {
        let rest = self.path.strip_prefix(self.followed()).expect("it is the path's beginning");
        Self { path: end.iter().chain(rest).collect(), ..self }
    }
}

/// What a sandbox's threads have last done in its served folders.
#[derive(Default)]
pub(super) struct Detours {
    /// With the call's id.
    latest: HashMap<Pid, (u64, Vec<PathUse>)>,
    /// Ended threads are next looked for when there are so many.
    next_look: usize,
    /// The threads that are starting a program which the trace could not read.
    starting: HashSet<Pid>,
}

impl Detours {
    pub(super) fn keep(&mut self, call: u64, used: PathUse) {
        if self.latest.len() >= self.next_look {
            self.latest.retain(|&thread, _| folder_of(thread).exists());
            self.next_look = FEW_THREADS.max(2 * self.latest.len());
        }
        let (latest_call, uses) = self.latest.entry(used.thread).or_default();
        if std::mem::replace(latest_call, call) != call {
            uses.clear();
        }
        uses.push(used);
    }

    pub(super) fn take(&mut self) -> Vec<PathUse> {
        self.latest.drain().flat_map(|(_, (_, uses))| uses).collect()
    }

    pub(super) fn note_start(&mut self, thread: Pid) {
        self.starting.insert(thread);
    }

    /// At a thread's first call after [`Self::note_start`]: its program, or its script's interpreter.
    pub(super) fn started_by(&mut self, thread: Pid) -> Option<PathBuf> {
        self.starting
            .take(&thread)
            .and_then(|thread| folder_of(thread).join("exe").read_link().ok())
    }
}

fn folder_of(thread: Pid) -> PathBuf {
    format!("/proc/{}", thread.as_raw_nonzero()).into()
}
