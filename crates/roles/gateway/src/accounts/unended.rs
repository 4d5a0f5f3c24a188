//! The attempts whose ends no node has told of. Without them a report would miss the chunks that
//! still run, and all the work that was lost with nodes. They are kept in memory only.

use std::{
    collections::{HashMap, VecDeque},
    time::{Duration, UNIX_EPOCH},
};

use gridspan_model::{JobId, NodeId};
use gridspan_protocol::usage::{Attempt, RunningAttempts};
use gridspan_report::kernels::SiteAttempts;

/// About 10 MB. Beyond it the oldest are forgotten.
const MOST_INTERRUPTED: usize = 65_536;

/// More than any node has, so that a faulty one cannot fill the gateway's memory.
const MOST_ON_A_NODE: usize = 4096;
const MOST_NAME_BYTES: usize = 255;

/// What each node last said that it was running, and what the nodes that have left were.
#[derive(Default)]
pub struct Unended {
    /// With the time at which it was heard, since the Unix epoch.
    running: HashMap<NodeId, (Duration, RunningAttempts)>,
    interrupted: VecDeque<(JobId, Attempt)>,
}

impl Unended {
    pub fn note_running(&mut self, node: NodeId, mut running: RunningAttempts) {
        running.chunks.truncate(MOST_ON_A_NODE);
        running.host.truncate(running.host.floor_char_boundary(MOST_NAME_BYTES));
        self.running.insert(node, (UNIX_EPOCH.elapsed().unwrap_or_default(), running));
    }

    pub fn note_left(&mut self, node: NodeId) {
        self.interrupted.extend(self.running.remove(&node).iter().flat_map(as_attempts));
        self.interrupted.drain(..self.interrupted.len().saturating_sub(MOST_INTERRUPTED));
    }

    /// All but those that have ended.
    pub fn of(&self, job: JobId) -> SiteAttempts {
        let running = self.running.values().flat_map(as_attempts).filter(|(own, _)| *own == job);
        let interrupted = self.interrupted.iter().filter(|(own, _)| *own == job);
        SiteAttempts {
            ended: Vec::new(),
            running: running.map(|(_, attempt)| attempt).collect(),
            interrupted: interrupted.map(|(_, attempt)| attempt.clone()).collect(),
        }
    }
}

/// As if they had ended when they were heard of.
fn as_attempts(
    (heard_at, running): &(Duration, RunningAttempts),
) -> impl Iterator<Item = (JobId, Attempt)> {
    running.chunks.iter().map(|&(job, chunk, took)| {
        let host = running.host.clone();
        (job, Attempt { chunk, ended: *heard_at, host, took, ..Attempt::default() })
    })
}
