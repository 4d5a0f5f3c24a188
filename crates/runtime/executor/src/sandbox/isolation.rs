//! The mechanisms that contain a sandbox, and which of them a host has.

use std::path::Path;

use super::{Policy, Sandbox, landlock, seccomp};

/// The mechanism that confines a sandbox's programs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Isolation {
    /// No confinement. No process is left behind, and the limits still hold.
    #[default]
    None,
    /// Landlock with seccomp, which guards files' contents and modes, but not their dates.
    Landlock,
    /// User, mount, process, IPC and network namespaces.
    Namespaces,
}

impl Isolation {
    /// The best that works here, found by trying it in `scratch`.
    pub fn best(scratch: &Path, may_use_namespaces: bool) -> Self {
        let works = |isolation| {
            let policy = Policy { isolation, scratch: scratch.into(), ..Policy::default() };
            Sandbox::start_blocking(&policy).is_ok()
        };
        let candidates = [Self::Namespaces, Self::Landlock].into_iter();
        candidates.skip(usize::from(!may_use_namespaces)).find(|&it| works(it)).unwrap_or_default()
    }

    /// Whether different users' programs may run side by side.
    pub fn isolates_users(self) -> bool {
        self == Self::Namespaces
    }

    /// Whether it keeps programs from the account's files, the host's services and the network.
    pub fn contains_programs(self) -> bool {
        self != Self::None && seccomp::is_available(self)
    }

    /// Whether it keeps programs within their sandbox even if they are handed a descriptor.
    pub fn withstands_descriptors(self) -> bool {
        self == Self::Landlock || self == Self::Namespaces && landlock::can_seal()
    }

    /// What a user's program can do in spite of it.
    pub fn gaps(self) -> Vec<&'static str> {
        let mut gaps = match self {
            Self::Namespaces if landlock::can_seal() => Vec::new(),
            Self::Namespaces => vec!["leave its sandbox, with the help of a user who is logged in"],
            Self::Landlock => vec![
                "change the dates of the node's files",
                "see other processes, and change their limits and priorities",
                "use the host's /dev/shm",
            ],
            Self::None => {
                return vec!["do all that the node's account can, such as read the node's key"];
            }
        };
        if self == Self::Landlock && !landlock::scopes_signals() {
            gaps.push("signal the node");
        }
        if !self.contains_programs() {
            gaps.push("reach the host's network and its services");
        }
        gaps
    }
}
