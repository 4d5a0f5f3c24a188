//! A node's part in the answer to `gridspan report`.

use std::{
    collections::VecDeque,
    sync::Mutex,
    time::{Duration, UNIX_EPOCH},
};

use gridspan_model::JobId;
use gridspan_protocol::activity::{Load, Query};

use super::Context;

/// Reports on earlier jobs lack this node's time.
const MOST_JOBS: usize = 1024;

/// When this node brought each of its latest jobs' files to its host, since the Unix epoch.
#[derive(Default)]
pub struct FileArrivals(Mutex<VecDeque<(JobId, Duration)>>);

impl FileArrivals {
    pub fn note(&self, job: JobId) {
        let mut arrivals = self.0.lock().unwrap();
        if arrivals.len() == MOST_JOBS {
            arrivals.pop_front();
        }
        arrivals.push_back((job, UNIX_EPOCH.elapsed().unwrap_or_default()));
    }
}

pub fn load(context: &Context, query: &Query) -> Load {
    let own = gridspan_daemon::activity::load(context.fabric.peer(), query);
    let arrivals = context.file_arrivals.0.lock().unwrap();
    let first = arrivals.iter().find(|(job, at)| *job == query.job && query.period.contains(at));
    Load { has_files_s: first.map(|(_, at)| (*at - query.period.start).as_secs_f64()), ..own }
}
