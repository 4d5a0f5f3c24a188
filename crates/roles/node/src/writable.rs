//! Which of the files in a `writable` folder are a job's inputs.
//!
//! Kernels keep logs, locks and caches there, which change all the time. But a model may lie there too.
//! A file is an input if it is older than the job and kernels only read it, and either the command
//! names it or nothing says that its folder is theirs.

use std::{
    collections::HashSet,
    path::Path,
    sync::{Arc, Mutex},
    time::{Duration, UNIX_EPOCH},
};

use gridspan_executor::sandbox::{Found, Reach, Sight, Sighted};
use gridspan_protocol::reads::{MOST_USES_A_SITE, Rule};

use super::scope::Scope;

/// What one node's kernels have written outside one job.
pub struct Writings {
    /// Since 1970.
    began: Duration,
    /// The files, and their folders.
    written: Mutex<HashSet<Arc<Path>>>,
}

impl Writings {
    pub fn from_now() -> Self {
        Self { began: UNIX_EPOCH.elapsed().unwrap_or_default(), written: Mutex::default() }
    }

    pub fn add(&self, files: Vec<Arc<Path>>) {
        let written = &mut *self.written.lock().unwrap();
        for file in files {
            written.extend(file.parent().map(Arc::from));
            if written.len() < MOST_USES_A_SITE {
                written.insert(file);
            }
        }
    }

    /// Whether kernels have only read the file, which has been an input before or is older than the job.
    pub fn may_be_input(&self, sighted: &Sighted, found: Found, was_input: bool) -> bool {
        let began = (self.began.as_secs() as i64, i64::from(self.began.subsec_nanos()));
        let is_old = matches!(found, Found::File { bytes: 1.., stamp } if stamp.changed_at < began);
        (sighted.reach, sighted.sight) == (Reach::Writable, Sight::Opened)
            && (is_old || was_input && found != Found::Nothing)
            && !self.written.lock().unwrap().contains(&sighted.path)
    }

    /// For one that may be an input: its rule, if it is. It blocks.
    pub fn rule_for(&self, sighted: &Sighted, scope: &Scope) -> Option<Rule> {
        // A kernel may take away what it has dealt with.
        let now = Some(sighted.find()).filter(|&now| now != Found::Nothing)?;
        if scope.named.iter().any(|named| scope.sighted(named, Sight::Opened).find() == now) {
            return Some(
                scope.rule_for(&Sighted { reach: Reach::Readable, ..sighted.clone() }, now),
            );
        }
        // Kernels on other nodes may fill a cache that this one's have only used.
        let is_cache = sighted.path.to_string_lossy().to_lowercase().contains("cache");
        let is_theirs = self.written.lock().unwrap().contains(sighted.path.parent()?);
        (!is_cache && !is_theirs).then_some(Rule::Unchanged)
    }
}
