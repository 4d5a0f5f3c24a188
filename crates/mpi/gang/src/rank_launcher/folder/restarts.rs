//! Tells the sequencer when ranks begin and finish restart files, and readies the folder for a cut.

use std::{
    collections::{BTreeMap, HashMap},
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use anyhow::Result;
use fuser::Errno;
use futures::future::{join_all, try_join_all};
use gridspan_folder::{Calls, InodeId, Intent, Operation, Role, Tree};
use gridspan_model::{
    folder::{Kind, Modified},
    mpi::{Rank, Trigger},
};
use tokio::{sync::OnceCell, time::sleep};

use super::{Folder, Outcome, copies::failure, handles::Handle, names::place, open_file::OpenFile};
use crate::{
    folder_protocol::{Reply, Request, Submission},
    lock,
};

/// Linux reports a handle's end only after its last `close` has returned. That is waited for in
/// many steps, so that a pause of the node uses up only one.
const RELEASE_STEP: Duration = Duration::from_millis(10);
const RELEASE_STEPS: u32 = 100;

/// What one node knows of its ranks' changes to files that have a [`Role`].
#[derive(Default)]
pub struct Restarts {
    /// The job has restart files.
    is_watching: bool,
    permits: Mutex<HashMap<(Rank, InodeId), Permit>>,
    /// How many each rank had made when it last said so.
    calls: Mutex<BTreeMap<Rank, Calls>>,
    writes_through: AtomicBool,
}

/// Lets a rank go on changing one file without asking again.
struct Permit {
    role: Role,
    announced: Arc<OnceCell<()>>,
    /// The rank has cut off all the bytes that it had. Until it has new ones, it is not finished.
    was_emptied: bool,
}

impl Restarts {
    pub fn new(trigger: &Trigger) -> Self {
        Self { is_watching: *trigger != Trigger::Call, ..Self::default() }
    }

    /// Whether a cut is being made. Each write is then published before it returns, so that any
    /// start of the log is the folder at one instant. To be asked after the write.
    pub fn writes_through(&self) -> bool {
        self.writes_through.load(SeqCst)
    }

    /// Whether a write through this handle need not wait for the sequencer.
    pub fn permits(&self, handle: &Handle) -> bool {
        let key = (handle.rank, handle.file.id);
        handle.role.is_none()
            || lock(&self.permits).get(&key).is_some_and(|permit| permit.announced.initialized())
    }
}

impl Folder {
    /// Gives the ranks their `$GRIDSPAN_CHECKPOINT` within the folder.
    pub(super) async fn show_own_folders(&self, trigger: &Trigger) -> Result<()> {
        let at = place(self.top().await?, Tree::OWN_FOLDERS_NAME.as_ref()).map_err(failure)?;
        lock(&self.stubs).insert(at, Tree::OWN_FOLDERS);
        let make = |&rank: &Rank| async move {
            let at = place(Tree::OWN_FOLDERS, rank.to_string().as_ref())?;
            let make =
                Operation::Make { at, kind: Kind::Directory, mode: 0o755, is_exclusive: true };
            match self.operate(rank, make).await {
                Ok(_) | Err(Errno::EEXIST) => Ok(()),
                Err(errno) => Err(errno),
            }
        };
        let owners = self.ranks.iter().filter(|_| matches!(trigger, Trigger::Each(_)));
        try_join_all(Vec::from_iter(owners.map(make))).await.map(drop).map_err(failure)
    }

    pub fn note_calls(&self, rank: Rank, calls: Calls) {
        lock(&self.restarts.calls).insert(rank, calls);
    }

    pub(super) async fn role_in(&self, intent: &Intent) -> Option<Role> {
        if !self.restarts.is_watching {
            return None;
        }
        let Ok(Reply::Role(role)) = self.ask(|| Request::Role(intent.clone())).await else {
            return None;
        };
        role
    }

    /// Returns once any cut that the change fires has been made.
    async fn announce(&self, rank: Rank, role: Role, intent: Intent) {
        let _ = self.proxy.ask(Request::Submit(rank, Submission::Announce(role, intent))).await;
    }

    /// Ends an announced change to a restart file. What the rank has written so far comes before it.
    async fn end_change(&self, rank: Rank, finished: Option<InodeId>) {
        if finished.is_some() {
            self.withdraw_permits(Some(rank));
            self.publish_for(Some(rank)).await;
            if let Some(launcher) = self.launcher.upgrade() {
                launcher.flushes.mark_restart_point(Some(rank)).await;
            }
        }
        let calls = lock(&self.restarts.calls).get(&rank).copied().unwrap_or_default();
        let _ = self.proxy.ask(Request::Submit(rank, Submission::End { finished, calls })).await;
    }

    /// Does what a rank asks of the names. A restart file that it `opens` is finished when it is
    /// closed, and any other as soon as it has its name.
    pub(super) async fn operate_in_order(
        self: &Arc<Self>,
        rank: Rank,
        operation: Operation,
        opens: bool,
    ) -> Outcome<Reply> {
        let intent = Intent::Operate(operation.clone());
        let role = self.role_in(&intent).await;
        if let Some(role) = role {
            self.announce(rank, role, intent).await;
        }
        let removes = matches!(operation, Operation::Remove { .. });
        let outcome = self.operate_for(rank, operation).await;
        if role != Some(Role::Restart) {
            return outcome;
        }
        let named = match &outcome {
            Ok(Reply::Inode(named, _)) if !removes => Some(named.id),
            _ => None,
        };
        let finished = match named {
            Some(id) if opens && self.keep_permit(rank, id) => return outcome,
            Some(id) if !opens && self.role_in(&Intent::Continue(id)).await == role => named,
            _ => None,
        };
        self.end_change(rank, finished).await;
        outcome
    }

    /// The announcement of a new file covers the writes to it. False if the rank has a permit already.
    fn keep_permit(&self, rank: Rank, id: InodeId) -> bool {
        let mut permits = lock(&self.restarts.permits);
        let is_new = !permits.contains_key(&(rank, id));
        let announced = Arc::new(OnceCell::from(()));
        let permit = Permit { role: Role::Restart, announced, was_emptied: false };
        permits.entry((rank, id)).or_insert(permit);
        is_new
    }

    /// MPI-IO makes a new file on one rank, and closes it before all open it.
    pub(super) fn require_bytes(&self, id: InodeId, rank: Rank) {
        lock(&self.restarts.permits)
            .entry((rank, id))
            .and_modify(|permit| permit.was_emptied = true);
    }

    /// Comes before each change through a handle.
    pub(super) async fn prepare_change(&self, handle: &Handle, intent: Intent) {
        let Some(role) = handle.role else { return };
        let intent = if handle.has_finished { Intent::Continue(handle.file.id) } else { intent };
        self.get_permit(&handle.file, handle.rank, role, intent).await;
    }

    async fn get_permit(&self, file: &OpenFile, rank: Rank, role: Role, intent: Intent) {
        let empties = matches!(intent, Intent::Truncate(_, 0)) && file.bytes().await > 0;
        let announced = {
            let mut permits = lock(&self.restarts.permits);
            let new = || Permit { role, announced: Arc::default(), was_emptied: false };
            let permit = permits.entry((rank, file.id)).or_insert_with(new);
            permit.was_emptied |= empties;
            permit.announced.clone()
        };
        if !announced.initialized() {
            file.hold(announced.get_or_init(|| self.announce(rank, role, intent))).await;
        }
    }

    /// Cuts a file to a length, with or without a handle.
    pub(super) async fn truncating<T>(
        &self,
        (file, handle): (&OpenFile, Option<Handle>),
        rank: Rank,
        bytes: u64,
        truncation: impl Future<Output = T>,
    ) -> T {
        let intent = Intent::Truncate(file.id, bytes);
        if let Some(handle) = handle {
            self.prepare_change(&handle, intent).await;
            return truncation.await;
        }
        let Some(role) = self.role_in(&intent).await else { return truncation.await };
        let _ = file.refresh(self).await;
        self.get_permit(file, rank, role, intent).await;
        let outcome = truncation.await;
        if !lock(&self.handles).is_written_by(file.id, rank, None) {
            file.hold(self.finish(file, rank)).await;
        }
        outcome
    }

    /// The rank has closed a file. Returns whether that has ended a change to a restart file.
    pub(super) async fn finish(&self, file: &OpenFile, rank: Rank) -> bool {
        let permit = {
            let mut permits = lock(&self.restarts.permits);
            let is_due =
                |permit: &Permit| permit.role == Role::Restart && permit.announced.initialized();
            let is_due = permits.get(&(rank, file.id)).is_some_and(is_due);
            is_due.then(|| permits.remove(&(rank, file.id))).flatten()
        };
        let Some(Permit { was_emptied, .. }) = permit else { return false };
        let is_finished = !was_emptied || file.bytes().await > 0;
        self.end_change(rank, is_finished.then_some(file.id)).await;
        true
    }

    /// Whether the close that seemed to finish a restart file was only that of a duplicate.
    pub async fn keeps_restart_file_open(&self) -> bool {
        for _ in 0..RELEASE_STEPS {
            if !lock(&self.handles).has_any_finished() {
                return false;
            }
            sleep(RELEASE_STEP).await;
        }
        true
    }

    pub async fn is_restart_file(&self, id: InodeId) -> bool {
        self.role_in(&Intent::Continue(id)).await == Some(Role::Restart)
    }

    /// When this node last wrote to a file. `None` unless the rank has it open for writing.
    pub async fn last_write(&self, id: InodeId, rank: Rank) -> Option<Modified> {
        let is_open = lock(&self.handles).is_written_by(id, rank, None);
        let file = lock(&self.handles).file(id).filter(|_| is_open)?;
        Some(file.last_write().await)
    }

    /// The next change to the rest of the restart state, by this rank or by any, must be announced.
    pub fn withdraw_permits(&self, rank: Option<Rank>) {
        lock(&self.restarts.permits).retain(|&(holder, _), permit| {
            permit.role == Role::Restart || rank.is_some_and(|rank| rank != holder)
        });
    }

    pub fn write_through(&self, is_on: bool) {
        self.restarts.writes_through.store(is_on, SeqCst);
    }

    /// Returns once the site has all that this rank, or every rank here, has written or stored.
    pub async fn publish_for(&self, rank: Option<Rank>) {
        #[cfg(feature = "planted")]
        if self.launcher.upgrade().is_some_and(|it| super::super::planted::forgets_open_files(&it))
        {
            return;
        }
        let publish = |file: Arc<OpenFile>| async move {
            let is_mapped = |mapper| rank.is_none_or(|rank| rank == mapper);
            if lock(&self.handles).mappers(file.id).any(is_mapped) {
                file.drop_pages_unless_held().await;
            }
            file.publish(self, rank).await;
        };
        join_all(Vec::from_iter(self.open_files().into_iter().map(publish))).await;
        self.proxy.all_recorded().await;
    }
}
