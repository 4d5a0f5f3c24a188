//! What a daemon counts about itself and its host, so that a report can say where a job's time went.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// What bytes on a cable or a disk are for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Purpose {
    /// Orders, reports and the replicated log.
    Control,
    /// Chunks, and whatever else is read from an export or a cache.
    Input,
    /// A job's broadcast files, their tiles, and software.
    Files,
    Partials,
    /// Results, their tiles, and kept outputs.
    Results,
    /// Users' requests, uploads and downloads.
    Users,
    Ranks,
    /// Passed on for other members.
    Relayed,
    /// Sent to measure a link or a host.
    Probes,
}

/// One total that only grows. Times are in milliseconds, and all else is in bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Counter {
    Received(Purpose),
    Sent(Purpose),
    /// Written to files, whether or not those lie on a disk.
    Written(Purpose),
    /// By a relay whose queue was full.
    Dropped,
    /// By a stream's source, after a relay or a path had lost them.
    Resent,
    /// Of chunks that had crossed to the site before in the same job.
    FetchedAgain,
    /// Of chunks that a gateway fetched, and that no node asked it for.
    FetchedInVain,
    /// The daemon's own processor time, without its kernels'.
    Processor,
    /// As Linux counts them for the daemon and those of its children that have ended.
    DiskRead,
    DiskWritten,
    Host(HostCounter),
}

/// A total of a whole host, which all its daemons see alike. Times are summed over its cores.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum HostCounter {
    Busy,
    Idle,
    WaitingForDisks,
    /// Taken by the hypervisor for other machines.
    Stolen,
    /// On its busiest interface.
    Received,
    Sent,
}

/// How much each counter has grown in some period. Those that have not are left out.
pub type Counts = BTreeMap<Counter, u64>;
