//! What a kernel finds in its working folder, and what becomes of the files that it leaves there.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
};

use gridspan_collect::{Globs, Harvest, WorkingFolder, is_plain};
use gridspan_model::{job::Collecting, status::DROPPED_FILE};
use rustix::fs::Timespec;

use crate::{Error, Runner, Setup, Task, sandbox::Sandbox, with_stderr};

impl From<gridspan_collect::Error> for Error {
    fn from(error: gridspan_collect::Error) -> Self {
        match error {
            gridspan_collect::Error::Refused(why) => Self::Kernel(why),
            gridspan_collect::Error::Disk(error) => Self::System(error),
        }
    }
}

fn given_paths(collecting: &Collecting) -> Vec<PathBuf> {
    let links = collecting.links.iter().map(|(_, place)| place);
    collecting.folders.iter().chain(links).map(PathBuf::from).collect()
}

/// Names that begin with a dot are caches, since the working folder is also the kernel's home.
fn has_visible_names(folder: &Path) -> bool {
    let is_visible = |entry: fs::DirEntry| !entry.file_name().as_encoded_bytes().starts_with(b".");
    fs::read_dir(folder).map_or(true, |entries| entries.flatten().any(is_visible))
}

impl Setup {
    /// Makes the folders and links that stand for the user's own. `files` are the job's.
    pub(crate) fn furnish(&self, home: &Path, files: &[(String, PathBuf)]) -> Result<(), Error> {
        let Some(collecting) = &self.kernel.collecting else { return Ok(()) };
        // A job's description is a user's word, and this process writes outside the sandbox.
        let given = given_paths(collecting);
        let is_behind =
            |link: &String| given.iter().filter(|path| path.starts_with(link)).count() > 1;
        if !given.iter().all(|path| is_plain(path))
            || collecting.links.iter().any(|(_, link)| is_behind(link))
        {
            return Err(Error::Kernel("the job names a path outside its working folder".into()));
        }
        collecting.folders.iter().try_for_each(|folder| fs::create_dir_all(home.join(folder)))?;
        for (name, place) in &collecting.links {
            let Some((_, file)) = files.iter().find(|(known, _)| known == name) else { continue };
            let link = home.join(place);
            link.parent().map(fs::create_dir_all).transpose()?;
            symlink(file, link)?;
        }
        Ok(())
    }
}

impl Runner {
    /// Readies a folder in which the kernel is to be run by hand.
    pub fn furnish(&self, folder: &Path) -> Result<(), Error> {
        self.setup.furnish(folder, &self.setup.files)
    }

    /// Notes in the `task` what its kernel has left since that time, and takes the collected files out of
    /// the sandbox.
    pub(crate) async fn harvest(
        &self,
        task: &Task,
        (sandbox, since): (&Sandbox, Timespec),
        output: &File,
        stderr: &str,
    ) -> Result<(), Error> {
        let collecting = self.setup.kernel.collecting.as_ref();
        // Most kernels leave nothing, and that is found with no other thread.
        if collecting.is_none() && !has_visible_names(&sandbox.home()) {
            *task.harvest.lock().unwrap() = Harvest::default();
            return Ok(());
        }
        let only_warns =
            collecting.is_none() && (self.setup.policy.has_ranks || output.metadata()?.len() > 0);
        let globs = collecting.map_or(&[][..], |collecting| &collecting.globs);
        let globs = Globs::new(globs).map_err(Error::Kernel)?;
        let given = collecting.map(given_paths).unwrap_or_default();
        let folder = WorkingFolder { path: sandbox.home(), given, since };
        let scratch = self.setup.policy.scratch.clone();
        let harvest = tokio::task::spawn_blocking(move || folder.harvest(&globs, &scratch));
        let harvest = harvest.await.map_err(io::Error::from)?;
        *task.harvest.lock().unwrap() = match harvest.map_err(Error::from) {
            Ok(harvest) => harvest,
            Err(_) if only_warns => Harvest::default(),
            Err(Error::Kernel(why)) => return Err(Error::Kernel(with_stderr(why, stderr))),
            Err(system) => return Err(system),
        };
        Ok(())
    }

    /// A batch script prints a line and writes its result to a file. Since a kernel with a scratch file looks
    /// the same, this only warns. It comes first in the message, whose end may be cut off.
    pub(crate) fn with_dropped_file(&self, task: &Task, stderr: String) -> String {
        match &task.harvest.lock().unwrap().uncollected {
            Some(path) if self.setup.kernel.collecting.is_none() => {
                format!("{DROPPED_FILE}{path:?}\n{stderr}")
            }
            _ => stderr,
        }
    }

    /// A rank's attempt is judged on another node, to which only its message goes.
    pub(crate) fn with_ranks_dropped_file(&self, task: &Task, stderr: String) -> String {
        if !self.setup.policy.has_ranks {
            return stderr;
        }
        let stderr = self.with_dropped_file(task, stderr);
        task.harvest.lock().unwrap().uncollected = None;
        stderr
    }

    /// For an accepted attempt of a job that collects files: what is to be packed with its output.
    pub fn take_harvest(&self, task: &Task) -> Option<Harvest> {
        let mut harvest = std::mem::take(&mut *task.harvest.lock().unwrap());
        // Two attempts must agree, whatever they call their scratch files. A long-lived kernel may
        // even write one only for its first chunk.
        if self.setup.acceptance.verify.is_some() {
            let is_repeatable = !self.setup.kernel.long_lived;
            harvest.uncollected = harvest.uncollected.filter(|_| is_repeatable).map(|_| "".into());
            // One site's libraries may keep other folders in a home than another's.
            harvest.passed_over = None;
        }
        self.setup.kernel.collecting.is_some().then_some(harvest)
    }
}
