//! Sandboxes that have been cleared for another chunk, which may be another job's.

use std::{
    fs::File,
    io,
    os::unix::fs::MetadataExt,
    path::PathBuf,
    sync::{Arc, Mutex},
};

use tempfile::TempDir;

use crate::{Runner, Task, compiled::Lease, sandbox::Sandbox};

/// Runners may share these only if each would have made them the same, apart from its plain files.
#[derive(Default)]
pub struct CleanSandboxes {
    pub(crate) all: Mutex<Vec<(Sandbox, Lease)>>,
    /// If they are shared: where each has a folder with links to its present job's files.
    links: Option<PathBuf>,
}

/// What a sandbox needs to serve several jobs.
pub(crate) struct Sharing {
    links: TempDir,
    /// Its programs can open their streams again only in memory, or in the folder of this runner's job.
    made_by: u64,
    /// The runner whose files it has, and where programs find those.
    serves: u64,
    files: Vec<(String, PathBuf)>,
}

impl CleanSandboxes {
    /// `links` is on the file system that has the jobs' files, and is hidden from kernels.
    pub fn shared(links: PathBuf) -> Self {
        Self { all: Mutex::default(), links: Some(links) }
    }
}

impl Runner {
    pub fn with_sandboxes(self, clean: Arc<CleanSandboxes>) -> Self {
        Self { clean, ..self }
    }

    /// Whether a program with these streams may run in a sandbox that another job has made.
    pub(crate) fn may_borrow_for(&self, streams: [&File; 2]) -> bool {
        let folder = self.clean.links.as_ref().and(self.setup.policy.streams.as_ref());
        let Some(Ok(folder)) = folder.map(std::fs::metadata) else { return false };
        streams
            .iter()
            .all(|stream| stream.metadata().is_ok_and(|about| about.dev() != folder.dev()))
    }

    /// One that shows this job's files, with those files as its programs find them.
    pub(crate) async fn clean_sandbox(
        &self,
        task: &Task,
        may_borrow: bool,
    ) -> io::Result<(Sandbox, Lease, Vec<(String, PathBuf)>)> {
        let (mut sandbox, compiled) = match self.take_clean(task, may_borrow) {
            Some(both) => both,
            None => self.sandbox_to_keep().await?,
        };
        let Some(sharing) = &mut sandbox.sharing else {
            return Ok((sandbox, compiled, self.setup.files.clone()));
        };
        if sharing.serves != self.id {
            sharing.files = self.setup.link_files(sharing.links.path())?;
            sharing.serves = self.id;
            sandbox.trace.iter().for_each(|trace| trace.forget_places());
        }
        let files = sharing.files.clone();
        Ok((sandbox, compiled, files))
    }

    fn take_clean(&self, task: &Task, may_borrow: bool) -> Option<(Sandbox, Lease)> {
        let is_usable = |sandbox: &Sandbox| {
            may_borrow || sandbox.sharing.iter().all(|sharing| sharing.made_by == self.id)
        };
        let all = &mut *self.clean.all.lock().unwrap();
        // A cache whose last attempt is still being judged would have to be emptied.
        all.sort_by_cached_key(|(sandbox, compiled)| {
            (is_usable(sandbox), !compiled.is_doubted_by(task))
        });
        // One that is of no use makes way for the new one, so there are never more than slots.
        all.pop().filter(|(sandbox, _)| {
            let is_outdated = sandbox.trace.iter().any(|trace| trace.is_outdated());
            is_usable(sandbox) && sandbox.is_alive() && !is_outdated
        })
    }

    async fn sandbox_to_keep(&self) -> io::Result<(Sandbox, Lease)> {
        let mut policy = self.setup.policy.clone();
        let Some(parent) = &self.clean.links else { return self.new_sandbox(policy).await };
        let links = TempDir::new_in(parent)?;
        let files = self.setup.show_through(links.path(), &mut policy)?;
        let (mut sandbox, compiled) = self.new_sandbox(policy).await?;
        sandbox.sharing = Some(Sharing { links, made_by: self.id, serves: self.id, files });
        Ok((sandbox, compiled))
    }
}
