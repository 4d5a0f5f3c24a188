//! The files that ranks have open on this node.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    ops::Range,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use fuser::Errno;
use gridspan_folder::{Freed, InodeId, Intent, LockOwner, Refusal, Role, Stretch};
use gridspan_model::mpi::Rank;

use super::{
    Folder, Outcome,
    open_file::{OpenFile, hull},
};
use crate::{
    folder_protocol::{Attributes, Recall, Request},
    lock,
};

/// A node's open files.
#[derive(Default)]
pub struct Handles {
    opened: u64,
    handles: HashMap<u64, Handle>,
    files: HashMap<InodeId, Shared>,
}

/// One `open` of a file.
#[derive(Clone)]
pub struct Handle {
    pub file: Arc<OpenFile>,
    pub rank: Rank,
    pub flags: i32,
    /// Only if it can write.
    pub role: Option<Role>,
    /// Closing one of its descriptors has finished a restart file, and others may still be open.
    pub has_finished: bool,
    /// The thread that last asked for a lock through it.
    locker: Option<u32>,
    /// The file's version when it was opened, until Linux has surely dropped any older pages.
    version: Option<u64>,
    /// What has been read without a jump.
    run: (u64, u64),
}

struct Shared {
    file: Arc<OpenFile>,
    handles: BTreeSet<u64>,
    /// Who may hold a lock, and through which handle.
    lockers: BTreeMap<LockOwner, u64>,
    held_back: Vec<Freed>,
}

impl Handle {
    /// Every read and write is then as if it had a sync of its own, which is what MPI-IO needs.
    pub fn is_uncached(&self) -> bool {
        self.flags & libc::O_DSYNC != 0
    }
}

/// Whether a file that is opened with these flags is read and written past Linux's cache.
pub fn bypasses_cache(flags: i32, is_alone: bool, drops_stale_pages: bool) -> bool {
    // Linux cannot know where an append will land, nor what another node has just synced.
    let is_needed = flags & (libc::O_APPEND | libc::O_DSYNC) != 0;
    // `fdopen` may add `O_APPEND` later, and the cache would split each row at a page's end.
    let may_append = flags & libc::O_ACCMODE == libc::O_WRONLY && drops_stale_pages;
    !is_alone && (is_needed || may_append)
}

/// The flags by which an open file is treated. One that no rank can change is never stale.
pub fn effective(flags: i32, file: &Attributes) -> i32 {
    if file.is_writable { flags } else { flags & !libc::O_DSYNC }
}

impl Handles {
    pub fn files(&self) -> Vec<Arc<OpenFile>> {
        self.files.values().map(|it| it.file.clone()).collect()
    }

    pub fn file(&self, id: InodeId) -> Option<Arc<OpenFile>> {
        Some(self.files.get(&id)?.file.clone())
    }

    /// The file, if it is open more than once.
    pub fn shared_file(&self, id: InodeId) -> Option<Arc<OpenFile>> {
        Some(self.files.get(&id).filter(|it| it.handles.len() > 1)?.file.clone())
    }

    /// The file, if a rank here has it open for reading.
    pub fn readable_file(&self, id: InodeId) -> Option<Arc<OpenFile>> {
        let mut handles = self.files.get(&id)?.handles.iter().map(|number| &self.handles[number]);
        Some(handles.find(|it| it.flags & libc::O_ACCMODE != libc::O_WRONLY)?.file.clone())
    }

    /// The ranks that may write to a file through a mapping.
    pub fn mappers(&self, id: InodeId) -> impl Iterator<Item = Rank> {
        let handles = self.files.get(&id).into_iter().flat_map(|it| &it.handles);
        let handles = handles.map(|number| &self.handles[number]);
        handles.filter(|it| it.flags & libc::O_ACCMODE == libc::O_RDWR).map(|it| it.rank)
    }

    /// Whether the rank has a handle through which it may change this file.
    pub fn is_written_by(&self, id: InodeId, rank: Rank, besides: Option<u64>) -> bool {
        let numbers = self.files.get(&id).into_iter().flat_map(|file| &file.handles);
        let numbers = numbers.filter(|&&number| Some(number) != besides);
        numbers
            .map(|number| &self.handles[number])
            .any(|it| it.rank == rank && it.flags & libc::O_ACCMODE != libc::O_RDONLY)
    }

    /// Whether any rank here has a handle through which it may change this file.
    pub fn is_written(&self, id: InodeId) -> bool {
        let mut numbers = self.files.get(&id).into_iter().flat_map(|file| &file.handles);
        numbers.any(|number| self.handles[number].flags & libc::O_ACCMODE != libc::O_RDONLY)
    }

    /// The thread that has asked for a lock through this handle, if its rank has no other of the file.
    pub fn locker_of_only(&self, number: u64) -> Option<u32> {
        let handle = self.handles.get(&number)?;
        let mut all = self.files.get(&handle.file.id)?.handles.iter();
        handle
            .locker
            .filter(|_| all.all(|it| *it == number || self.handles[it].rank != handle.rank))
    }

    pub fn note_locker(&mut self, number: u64, thread: u32) {
        self.handles.entry(number).and_modify(|handle| handle.locker = Some(thread));
    }

    pub fn has_any_finished(&self) -> bool {
        self.handles.values().any(|handle| handle.has_finished)
    }

    /// Who may hold a lock on an open file, and through which handle.
    pub fn lockers(&mut self, id: InodeId) -> Option<&mut BTreeMap<LockOwner, u64>> {
        Some(&mut self.files.get_mut(&id)?.lockers)
    }

    /// Takes out what belongs to a removed file that is open here, until that is closed.
    pub fn hold_back(&mut self, freed: &mut Vec<Freed>) {
        freed.retain(|it| {
            let open = it.removed.and_then(|id| self.files.get_mut(&id));
            open.map(|file| file.held_back.push(it.clone())).is_none()
        });
    }

    /// Notes a read, and returns the offset from which the handle has read without a jump. Linux
    /// may make a few reads at once, so a step back is no jump.
    pub fn note_read(&mut self, number: u64, start: u64, end: u64) -> u64 {
        let Some(Handle { run, .. }) = self.handles.get_mut(&number) else { return start };
        let is_near = (run.0..=run.1 + 4 * (end - start)).contains(&start);
        *run = if is_near { (run.0, run.1.max(end)) } else { (start, end) };
        run.0
    }
}

impl Folder {
    /// Returns the handle's number, the attributes, and whether Linux may keep its pages.
    pub(super) async fn open(
        self: &Arc<Self>,
        id: InodeId,
        rank: Rank,
        flags: i32,
        made: Option<(Attributes, Vec<Stretch>)>,
    ) -> Outcome<(u64, Attributes, bool)> {
        let (number, file) = {
            let Handles { opened, handles, files } = &mut *lock(&self.handles);
            let (handles_of_file, lockers, held_back) = Default::default();
            let new = || Shared {
                file: OpenFile::new(id).into(),
                handles: handles_of_file,
                lockers,
                held_back,
            };
            let shared = files.entry(id).or_insert_with(new);
            *opened += 1;
            shared.handles.insert(*opened);
            handles.insert(
                *opened,
                Handle {
                    file: shared.file.clone(),
                    rank,
                    flags,
                    role: None,
                    has_finished: false,
                    locker: None,
                    version: None,
                    run: (0, 0),
                },
            );
            (*opened, shared.file.clone())
        };
        let is_new = made.as_ref().is_some_and(|it| it.0.bytes == 0);
        let mut found = match made.and_then(|(it, stretches)| file.begin_with(it, stretches)) {
            Some(attributes) => Ok(attributes),
            None => file.refresh(self).await,
        };
        if found.as_ref().is_ok_and(|attributes| self.may_map_anothers(attributes, flags)) {
            let _ = self.proxy.ask(Request::MayMap(id, rank)).await;
            found = file.refresh(self).await;
        }
        match found.and_then(|it| self.admit(&it, flags, is_new).map(|()| it)) {
            Ok(attributes) => {
                let version = attributes.version;
                // Linux asks for no bytes of an empty file.
                if let Some(found) = &attributes.found
                    && (version, attributes.bytes) == (0, 0)
                    && flags & libc::O_ACCMODE != libc::O_WRONLY
                {
                    self.note_input(id, found);
                }
                if is_new && flags & libc::O_DSYNC != 0 {
                    self.require_bytes(id, rank);
                }
                let role = match flags & libc::O_ACCMODE {
                    libc::O_RDONLY => None,
                    _ => self.role_in(&Intent::Continue(id)).await,
                };
                lock(&self.handles).handles.entry(number).and_modify(|it| {
                    it.role = role;
                    (it.version, it.flags) = (Some(version), effective(flags, &attributes))
                });
                Ok((number, attributes, self.is_cached(id, version)))
            }
            Err(errno) => {
                self.release(number).await;
                Err(errno)
            }
        }
    }

    pub(super) fn bypasses_cache(&self, flags: i32) -> bool {
        bypasses_cache(flags, self.is_alone, self.drops_stale_pages.load(Relaxed))
    }

    /// All sites know that the node which made a file may map it.
    fn may_map_anothers(&self, file: &Attributes, flags: i32) -> bool {
        flags & (libc::O_ACCMODE | libc::O_DSYNC) == libc::O_RDWR
            && !self.is_alone
            && file.is_writable
            && file.maker.is_none_or(|maker| !self.ranks.contains(&maker))
    }

    /// A call through a handle shows that its `open` is over, and has dropped any stale pages.
    pub(super) fn handle(&self, number: u64) -> Outcome<Handle> {
        let mut handles = lock(&self.handles);
        let handle = handles.handles.get_mut(&number).ok_or(Errno::EBADF)?;
        if let Some(version @ 1..) = handle.version.take() {
            lock(&self.cached).insert(handle.file.id, version);
        }
        Ok(handle.clone())
    }

    /// Makes what other nodes have published visible through descriptors that are open already.
    pub(super) async fn revalidate(&self, file: &OpenFile) -> Outcome<()> {
        let version = file.refresh(self).await?.version;
        if !self.is_cached(file.id, version) {
            file.drop_pages().await;
            lock(&self.cached).insert(file.id, version);
        }
        file.correct_length(self).await
    }

    /// Returns once no rank here can see what another node has changed as it was before.
    pub async fn obey(&self, recall: Recall) {
        let (inode, range) = match recall {
            Recall::Pages(inode, stores) => {
                self.require_coherence(inode, &stores).await;
                (inode, hull(stores.into_iter()))
            }
            Recall::Written(inode, range) | Recall::Synced(inode, range) => (inode, Some(range)),
            Recall::Place(folder) => return self.follow(folder).await,
        };
        let file = lock(&self.handles).file(inode);
        if let Some(file) = file.filter(|_| self.compares_pages_of(inode)) {
            let _ = file.refresh(self).await;
            file.drop_pages_in(range).await;
        }
    }

    /// Fails the job if another node's stores may have been made on a page that lacked what was written
    /// here, or may be undone by it. Linux tells no mount of a mapping, so that cannot be refused sooner.
    async fn require_coherence(&self, inode: InodeId, stores: &[Range<u64>]) {
        let file = lock(&self.handles).file(inode);
        if let Some((file, launcher)) = file.zip(self.launcher.upgrade())
            && file.has_unsynced_writes(stores).await
        {
            let path = self.path_of(inode).await.unwrap_or_else(|| "a removed file".into());
            let why = format!(
                "the mapping of {} cannot be kept coherent: another node stored to bytes that the \
                 node of {} had written and not synced. Call fsync after such writes, or open the \
                 file with O_DSYNC",
                path.display(),
                launcher.name(self.first_rank())
            );
            launcher.fail(1, why).await;
        }
    }

    /// A process has closed a descriptor, which ends its `fcntl` locks on the file.
    pub(super) async fn close(&self, number: u64, process: u64, thread: u32) -> Outcome<()> {
        let Handle { file, rank, role, locker, .. } = self.handle(number)?;
        file.publish(self, Some(rank)).await;
        file.recall_stores(self).await;
        if role.is_some() && self.finish(&file, rank).await {
            lock(&self.handles).handles.entry(number).and_modify(|it| it.has_finished = true);
        }
        self.unlock_at_close(file.id, number, process, locker == Some(thread)).await;
        Ok(())
    }

    /// The last descriptor and the last mapping of a handle are gone.
    pub(super) async fn release(self: &Arc<Self>, number: u64) {
        let Ok(Handle { file, rank, role, .. }) = self.handle(number) else { return };
        lock(&self.handles).handles.entry(number).and_modify(|handle| handle.has_finished = false);
        file.publish(self, Some(rank)).await;
        // Linux reports this late, when the rank may be writing the file through its next handle.
        let is_only = || !lock(&self.handles).is_written_by(file.id, rank, Some(number));
        if role.is_some() && is_only() {
            self.finish(&file, rank).await;
        }
        self.unlock_at_release(file.id, number).await;
        self.forget(&file, number);
        // A mapping may have outlasted the last descriptor.
        if file.has_unrecalled_stores().await {
            file.recall_stores(self).await;
        }
    }

    fn forget(self: &Arc<Self>, file: &OpenFile, number: u64) {
        let mut handles = lock(&self.handles);
        handles.handles.remove(&number);
        handles.files.entry(file.id).and_modify(|it| _ = it.handles.remove(&number));
        if handles.files.get(&file.id).is_some_and(|it| it.handles.is_empty()) {
            let held_back = handles.files.remove(&file.id).map(|it| it.held_back);
            drop(handles);
            held_back.into_iter().filter(|it| !it.is_empty()).for_each(|it| self.free(it));
        }
    }

    /// Whether Linux may write back pages of this file that hold bytes of other nodes'.
    pub(super) fn compares_pages_of(&self, id: InodeId) -> bool {
        !self.is_alone && lock(&self.handles).mappers(id).next().is_some()
    }

    fn is_cached(&self, id: InodeId, version: u64) -> bool {
        self.is_alone || lock(&self.cached).get(&id).copied().unwrap_or(0) == version
    }

    /// Whoever makes a file may write it, whatever mode they give it.
    pub(super) fn admit(&self, file: &Attributes, flags: i32, is_new: bool) -> Outcome<()> {
        match flags & libc::O_ACCMODE {
            libc::O_RDONLY => Ok(()),
            _ if !file.is_writable => Err(self.errno(Refusal::ReadOnly)),
            _ if file.was_linked => Err(self.refuse(
                Errno::EACCES,
                "a file that had several hard links when the job began cannot be changed, since its \
                 other names would not follow: make them copies or symbolic links",
            )),
            _ if file.mode & 0o200 == 0 && !is_new => Err(Errno::EACCES),
            _ => Ok(()),
        }
    }
}
