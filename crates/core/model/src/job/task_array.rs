//! Jobs that stand in for a batch system's: arrays of tasks, and kernels that leave files.

use serde::{Deserialize, Serialize};

/// What the tasks of an `--array` are told about it. A task's index is its chunk's number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskArray {
    pub first: u64,
    pub last: u64,
    pub step: u64,
    pub count: u64,
    /// Stands for the job's id where a script expects a number.
    pub job_number: u64,
}

/// Makes each chunk's output an archive of what its kernel has printed and of the files that it has
/// left. The job concatenates those, and the client unpacks them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Collecting {
    /// Relative to the working folder. One that matches a folder takes all that lies in it.
    pub globs: Vec<String>,
    /// The user's folders that a kernel finds, empty, in its working folder.
    pub folders: Vec<String>,
    /// The job's files that a kernel finds in its working folder: each one's name, and its path there.
    pub links: Vec<(String, String)>,
    /// The user has asked for `--reduce concat`, so what kernels print is a result and not a message.
    pub is_reduced: bool,
}
