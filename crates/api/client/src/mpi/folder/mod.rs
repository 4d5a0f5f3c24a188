//! The user's side of an MPI job's folder: it is served to the ranks while they run, their logs are
//! copied into it, and at the end it gets all their changes.

mod commit;
mod download;
mod files;
mod follow;
mod inherit;
mod leftovers;
mod patches;
mod restamp;
mod serve;
mod shelf;
mod target;
mod tops;

#[cfg(feature = "fuzzing")]
pub mod fuzzing {
    pub use super::{commit::commit, target::Target};
}

use std::{
    env, fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use gridspan_model::{
    Needs, Site,
    folder::{ChangeSet, Content, Entry, RawPath, SharedFolder},
    job::Work,
    mpi::Mpi,
};
use gridspan_storage::{
    base::{STATE_PREFIX, Secrets},
    exports,
};
use tokio::sync::oneshot;

pub use self::{follow::live, leftovers::shortfall};
use self::{target::Target, tops::Tops};
use crate::{Client, Error, JobStatus, gateways::Gateways};

/// Ranks have their node's if the job names none.
const USUAL_UMASK: u32 = 0o022;

/// Whether waiting for a job has brought its changes into its folder.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Delivery {
    Made,
    /// The job's marker is gone from the folder, so an earlier command is taken to have done it.
    Earlier,
    /// The job has no folder on this machine to deliver into.
    NotHere,
}

impl Client {
    /// Narrows a job to what the exports of its directory allow, and of the files that it names.
    pub(super) fn confine<'a>(
        &self,
        folder: &SharedFolder,
        paths: impl Iterator<Item = &'a Path>,
        (needs, sites): (&mut Needs, &mut Vec<Site>),
    ) -> Result<(), Error> {
        for path in paths.flat_map(fs::canonicalize) {
            let forbidden = |why| Error::Forbidden(format!("{}: {why}", path.display()));
            let rules = exports::rules_at(&folder.exports, &path);
            let Some(rules) = rules.map_err(|error| forbidden(error.to_string()))? else {
                continue;
            };
            if let Gateways::Dialled { credentials, .. } = &self.gateways
                && !rules.admits(credentials.peer().user(), folder.site)
            {
                return Err(forbidden("its export does not let you read it; ask its owner".into()));
            }
            needs.may_relay &= rules.relay;
            sites.retain(|&site| rules.computes_at(site));
            if sites.is_empty() {
                return Err(forbidden("its export allows none of the job's sites".into()));
            }
        }
        Ok(())
    }

    /// Brings an MPI job's changes into the folder from which it was submitted. Files that were
    /// changed meanwhile are kept, and make the outcome `Incomplete`.
    pub async fn deliver(&self, job: &JobStatus) -> Result<(), Error> {
        match &job.spec.work {
            Work::Mpi(work) if self.own_folder(job).is_some() => {
                leftovers::mark(job, work)
                    .map_err(|error| undelivered(job, &work.directory, error))?;
                let changed = self.apply_changes(job, &work.directory, true).await;
                changed.and(self.deliver_leftovers(job, work).await.map(drop))
            }
            Work::Mpi(work) if work.folder.is_some() => {
                Err(undelivered(job, &work.directory, Error::Invalid("it is gone".into())))
            }
            _ => Ok(()),
        }
    }

    /// As [`deliver`](Self::deliver), unless an earlier command has done it.
    pub(crate) async fn deliver_once(&self, job: &JobStatus) -> Result<Delivery, Error> {
        match self.own_folder(job).filter(|(work, _)| work.mark.is_some()) {
            None => {
                self.unmark_in_place(job);
                Ok(Delivery::NotHere)
            }
            Some((work, _)) if marker(work).is_none() => {
                // That command may have been killed just before it had cleared up.
                let mut target = Target::new(&work.directory, &job.spec.name, self.secrets());
                if target.has_state() {
                    target.lock().await?;
                    abandon(&mut target, &job.spec.name)?.into_result()?;
                }
                let has_delivered = self.deliver_leftovers(job, work).await?;
                Ok(if has_delivered { Delivery::Made } else { Delivery::Earlier })
            }
            Some(_) => self.deliver(job).await.map(|()| Delivery::Made),
        }
    }

    /// A job that has worked in place has nothing to deliver, but its markers must go.
    fn unmark_in_place(&self, job: &JobStatus) {
        let Work::Mpi(work) = &job.spec.work else { return };
        let (Some(in_place), Some(name)) = (&work.in_place, marker_name(work)) else { return };
        let own_name = in_place.mark.as_deref().filter(|it| is_marker_name(it)).unwrap_or(name);
        let links = in_place.writable.iter().chain(&in_place.readable).map(|it| it.join(own_name));
        for link in links.chain([work.directory.join(name)]).filter(|link| link.is_symlink()) {
            let _ = fs::remove_file(link);
        }
    }

    /// Clears away what a removed job of this id has left in the current directory, so that the
    /// next one finds the folder as the user sees it. Returns a line for each file that is put back.
    pub async fn clear_leftovers(&self, id: &str) -> Result<Vec<String>, Error> {
        let Ok(folder) = env::current_dir() else { return Ok(Vec::new()) };
        let mut target = Target::new(&folder, id, self.secrets());
        if !target.has_state() || self.find(id).await?.is_some() {
            return Ok(Vec::new());
        }
        let marked_by = folder.join(format!("{STATE_PREFIX}{id}")).read_link().ok();
        if let Gateways::Dialled { credentials, .. } = &self.gateways
            && marked_by.is_some_and(|it| it.as_os_str() != &*credentials.peer().to_string())
        {
            let why =
                format!("another user's job {id} has files in this folder: give another --id");
            return Err(Error::Invalid(why));
        }
        target.lock().await?;
        // Another command may have submitted it meanwhile.
        match self.find(id).await? {
            Some(_) => Ok(Vec::new()),
            None => abandon(&mut target, id).map(commit::Conflicts::into_lines),
        }
    }

    /// Makes in `folder` the changes that an MPI job made in its own. That may be any folder.
    pub async fn fetch_changes(&self, job: &JobStatus, folder: &Path) -> Result<(), Error> {
        let folder = gridspan_storage::create_synced_folder(folder)
            .and_then(|()| folder.canonicalize())
            .map_err(|error| Error::in_file(folder, error))?;
        let is_own = self.own_folder(job).is_some_and(|(work, _)| work.directory == folder);
        if is_own {
            return self.deliver(job).await;
        }
        let changed = self.apply_changes(job, &folder, false).await;
        changed.and(self.fetch_leftovers(job, &folder).await)
    }

    async fn apply_changes(
        &self,
        job: &JobStatus,
        folder: &Path,
        is_own: bool,
    ) -> Result<(), Error> {
        let id = &job.spec.name;
        let undelivered = |error| undelivered(job, folder, error);
        let mut target = Target::new(folder, id, self.secrets());
        let mut changes = self.change_set(id).await.map_err(undelivered)?;
        match self.own_folder(job).filter(|_| is_own) {
            Some((_, shared)) => {
                target.shares.clone_from(&shared.shares);
                target.was_copied = shared.is_copied();
            }
            None => changes.iter_mut().for_each(move_shares_inside),
        }
        let _tops = is_own.then(|| Tops::open(&target, changes.as_mut()));
        target.find_room_for_state();
        if let (Work::Mpi(work), Some(changes)) = (&job.spec.work, &mut changes) {
            if is_own {
                restamp::restamp(&target, changes);
                patches::widen(&target, changes);
            }
            inherit::note_folders(&mut target, changes);
            inherit::adapt_modes(&target, changes, work.umask.unwrap_or(USUAL_UMASK) & 0o077);
        }
        let has_work =
            changes.as_ref().is_some_and(|it| !it.changes.is_empty()) || target.has_state();
        let marker = self.own_folder(job).filter(|_| is_own).and_then(|it| marker(it.0));
        let mut conflicts = commit::Conflicts::default();
        if has_work {
            conflicts = claim(&mut target, job).await.map_err(undelivered)?;
            let committed =
                self.download_and_commit(id, (target, is_own), changes, marker.clone()).await;
            conflicts.extend(committed.map_err(undelivered)?);
        }
        let _ = marker.map(fs::remove_file);
        conflicts.into_result()
    }

    /// A file that the job has only moved or linked is downloaded only if the commit asks for it.
    async fn download_and_commit(
        &self,
        id: &str,
        (target, is_own): (Target, bool),
        changes: Option<ChangeSet>,
        marker: Option<PathBuf>,
    ) -> Result<commit::Conflicts, Error> {
        let (target, changes) = (Arc::new(target), changes.map(Arc::new));
        target.remove_drafts();
        if let Some(changes) = &changes {
            let all = changes.changes.iter().enumerate();
            let wanted = all.filter(|it| !commit::may_be_linked(&target, it.1)).map(|it| it.0);
            self.download_drafts(id, changes, &wanted.collect(), &target).await?;
        }
        let (ask, asked) = oneshot::channel();
        let (answer, answered) = oneshot::channel();
        let committing = tokio::task::spawn_blocking({
            let (target, changes, id) = (target.clone(), changes.clone(), id.to_owned());
            move || {
                let download = Box::new(|wanted| {
                    let _ = ask.send(wanted);
                    let interrupted = |_| Error::incomplete("the download was interrupted".into());
                    answered.blocking_recv().map_err(interrupted)?
                });
                let changes = changes.as_deref();
                let filled = changes.map_or(Ok(()), |changes| patches::fill(&target, changes));
                filled.inspect_err(|_| target.remove_drafts())?;
                commit::commit(&target, (changes, download), &id, is_own, marker.as_deref())
            }
        });
        if let Some((wanted, changes)) = asked.await.ok().zip(changes) {
            let _ = answer.send(self.download_drafts(id, &changes, &wanted, &target).await);
        }
        committing.await.expect("it does not panic")
    }

    /// Whether the job's folder may have copies of its logs, or half of its changes.
    pub(super) fn is_amid_delivery(&self, id: &str, work: &Mpi) -> bool {
        Target::new(&work.directory, id, self.secrets()).has_state()
    }

    /// The job, if it shares a folder that this machine has.
    fn own_folder<'a>(&self, job: &'a JobStatus) -> Option<(&'a Mpi, &'a SharedFolder)> {
        let Work::Mpi(work) = &job.spec.work else { return None };
        let folder = work.folder.as_ref().filter(|it| it.site == self.site)?;
        (work.directory.metadata().ok()?.ino() == folder.inode).then_some((work, folder))
    }

    fn secrets(&self) -> Secrets {
        let home = match &self.gateways {
            Gateways::Dialled { credentials, .. } => credentials.home().map(PathBuf::from),
            Gateways::Relayed(_) => None,
        };
        Secrets::with(home.into_iter().chain(env::var_os("GRIDSPAN_HOME").map(PathBuf::from)))
    }
}

/// Locks the state folder for this job. What another job of the same id has left there is cleared away.
async fn claim(target: &mut Target, job: &JobStatus) -> Result<commit::Conflicts, Error> {
    let mut conflicts = commit::Conflicts::default();
    target.lock().await?;
    if target.owner().is_some_and(|owner| owner != job.job) {
        conflicts = abandon(target, &job.spec.name)?;
        target.lock().await?;
    }
    if target.owner().is_none() {
        target.set_owner(job.job).map_err(|error| Error::in_file(&target.state, error))?;
    }
    Ok(conflicts)
}

fn abandon(target: &mut Target, id: &str) -> Result<commit::Conflicts, Error> {
    commit::abandon(target, id).inspect(|_| target.unlock())
}

/// In any other folder than the job's own, a share's files go under their whole paths.
fn move_shares_inside(changes: &mut ChangeSet) {
    let inside = |path: &mut RawPath| *path = RawPath::new(path.strip_prefix("/").unwrap_or(path));
    for change in &mut changes.changes {
        inside(&mut change.path);
        change.origin.iter_mut().for_each(|origin| inside(&mut origin.path));
        if let Some(Entry { content: Content::HardLink(first), .. }) = &mut change.now {
            inside(first);
        }
    }
}

fn undelivered(job: &JobStatus, folder: &Path, error: Error) -> Error {
    let (id, folder) = (&job.spec.name, folder.display());
    let why = format!(
        "the files of job {id} are saved, but not all are in {folder}: {error}. Fix that, and run \
         `gridspan fetch {id} --output FOLDER`"
    );
    Error::incomplete(why)
}

/// The marker in the job's folder, which is there from the submission until its changes have been delivered.
fn marker(work: &Mpi) -> Option<PathBuf> {
    Some(work.directory.join(marker_name(work)?)).filter(|it| it.is_symlink())
}

fn marker_name(work: &Mpi) -> Option<&str> {
    work.mark.as_deref().filter(|it| is_marker_name(it))
}

fn is_marker_name(name: &str) -> bool {
    name.starts_with(STATE_PREFIX) && !name.contains('/')
}
