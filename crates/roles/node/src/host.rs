//! The folders that a host's nodes share, with one copy of each job's files.
//!
//! A job has a folder on the host's disk and another in its memory. Every node that works on the
//! job holds both under a shared lock, and the last to leave removes them. One node makes a copy,
//! in memory if it fits there, and then points the link `ready` at that copy.

use std::{
    fs::{self, DirBuilder, File},
    io::{self, Write},
    os::unix::fs::{DirBuilderExt, MetadataExt, symlink},
    path::{Path, PathBuf},
    sync::OnceLock,
};

use gridspan_daemon::{claims, private};
use gridspan_model::{
    HostId, JobId,
    job::{Divisible, Program},
};
use gridspan_software::{
    Memory,
    shared_folder::{self, is_in_memory},
};
use gridspan_storage::hidden::memory_folder_name;
use rustix::fs::{StatVfs, StatVfsMountFlags, statvfs};
use tempfile::NamedTempFile;

/// A copy in memory may take this part of the memory that its job's chunks leave spare, and of what
/// its file system has free. Unlike a copy on a disk, it cannot be evicted when they need the room.
const PARTS_OF_MEMORY: u64 = 4;

/// One unpacked archive may take this part of that spare memory.
const PARTS_FOR_SOFTWARE: u64 = 16;

/// The machine that a node runs on.
pub struct Host {
    pub id: HostId,
    jobs: PathBuf,
    /// `None` if the host has no usable file system in memory.
    memory: Option<PathBuf>,
    /// A folder within `memory`, for software. It outlasts jobs, and is removed by the host's last
    /// node.
    unpacked: OnceLock<Option<SharedFolder>>,
}

/// One job's folders on the host.
pub struct HostJob {
    on_disk: SharedFolder,
    in_memory: Option<SharedFolder>,
}

/// A folder that lasts for as long as some process holds it.
pub struct SharedFolder {
    pub path: PathBuf,
    lock: File,
}

impl Host {
    /// `memory` is a folder such as `/dev/shm`, which other users may share.
    pub fn open(folder: &Path, memory: Option<&Path>) -> io::Result<Self> {
        fs::create_dir_all(folder)?;
        claims::claim(folder, claims::HOST)?;
        fs::create_dir_all(folder.join("jobs"))?;
        private::keep_from_jobs(folder);
        for name in ["jobs", "software", "folders"] {
            private::keep_from_accounts(&folder.join(name));
        }
        let (id, jobs) = (identify(folder)?, folder.join("jobs").canonicalize()?);
        let memory = if is_in_memory(&jobs) { None } else { memory.and_then(private_folder_in) };
        for folder in memory.iter().chain([&jobs]) {
            fs::read_dir(folder)?.flatten().for_each(|entry| remove_if_unused(&entry.path()));
        }
        Ok(Self { id, jobs, memory, unpacked: OnceLock::new() })
    }

    /// False if the operator has given it no file system in memory.
    pub fn has_memory(&self) -> bool {
        self.memory.is_some() || is_in_memory(&self.jobs)
    }

    /// Where software and folders are unpacked if they fit, on a node with so much memory to spare.
    pub fn for_unpacking(&self, memory_bytes: u64) -> Option<Memory> {
        let memory = self.memory.as_ref().filter(|it| make_private(it))?;
        let join = || SharedFolder::join(memory.join(self.id.0.to_string())).ok();
        let folder = self.unpacked.get_or_init(join).as_ref()?.path.clone();
        Some(Memory { folder, limit_bytes: memory_bytes / PARTS_FOR_SOFTWARE })
    }

    /// The folder in memory that holds all jobs' copies.
    pub fn memory(&self) -> Option<&Path> {
        self.memory.as_deref()
    }

    /// A new folder from which the files of this copy, and of others like it, can be hard-linked.
    pub fn folder_beside(&self, copy: &Path) -> io::Result<SharedFolder> {
        let memory = self.memory.as_ref().filter(|it| copy.starts_with(it) && make_private(it));
        let parent = memory.unwrap_or(&self.jobs);
        SharedFolder::join(parent.join(format!("warm-{:016x}", rand::random::<u64>())))
    }

    pub fn join(&self, job: JobId) -> io::Result<HostJob> {
        let memory = self.memory.as_ref().filter(|it| make_private(it));
        let in_memory = memory.map(|it| it.join(format!("{}-{job}", self.id.0)));
        Ok(HostJob {
            on_disk: SharedFolder::join(self.jobs.join(job.to_string()))?,
            in_memory: in_memory.and_then(|path| SharedFolder::join(path).ok()),
        })
    }
}

impl HostJob {
    /// An empty folder for the job's files. One in memory has a link to it on the disk.
    pub fn new_copy(&self, work: &Divisible, memory_bytes: u64) -> io::Result<PathBuf> {
        let name = format!("copy-{:016x}", rand::random::<u64>());
        let on_disk = self.on_disk.path.join(&name);
        let Some(memory) = self.in_memory.as_ref().filter(|it| fits(&it.path, work, memory_bytes))
        else {
            return fs::create_dir_all(&on_disk).map(|()| on_disk);
        };
        let copy = memory.path.join(name);
        [&self.on_disk.path, &copy].into_iter().try_for_each(fs::create_dir_all)?;
        symlink(&copy, on_disk).map(|()| copy)
    }

    /// An earlier copy stays until the job ends, since kernels may be reading it.
    pub fn publish(&self, copy: &Path) -> io::Result<()> {
        let draft = self.on_disk.path.join(format!("link-{:016x}", rand::random::<u64>()));
        symlink(copy, &draft)?;
        fs::rename(draft, self.on_disk.path.join("ready"))
    }

    /// The job's folder in memory, unless there is none or it has been removed.
    pub fn folder_in_memory(&self) -> Option<&Path> {
        self.in_memory.as_ref().filter(|folder| folder.is_in_place()).map(|folder| &*folder.path)
    }

    /// The job's folder on the disk, which is made again if it has been removed.
    pub fn folder_on_disk(&self) -> io::Result<&Path> {
        fs::create_dir_all(&self.on_disk.path).map(|()| &*self.on_disk.path)
    }

    /// Both folders, the one in memory first.
    pub fn folders(&self) -> impl Iterator<Item = &Path> {
        self.folder_in_memory().into_iter().chain([&*self.on_disk.path])
    }

    /// What the job's copy, or its tiles, may take in memory on a node with so much to spare.
    pub fn room_in_memory(&self, memory_bytes: u64) -> u64 {
        let system = self.folder_in_memory().and_then(|folder| statvfs(folder).ok());
        system.map_or(0, |system| room_of(&system, memory_bytes))
    }

    pub fn ready_copy(&self) -> Option<PathBuf> {
        fs::read_link(self.on_disk.path.join("ready")).ok()
    }
}

impl SharedFolder {
    fn join(path: PathBuf) -> io::Result<Self> {
        Ok(Self { lock: shared_folder::join(&path)?, path })
    }

    /// False once something else has removed it, as systemd does to `/dev/shm` at a logout.
    pub fn is_in_place(&self) -> bool {
        shared_folder::is_still_at(&self.lock, &self.path)
    }
}

impl Drop for SharedFolder {
    fn drop(&mut self) {
        // Closing would not unlock while a child that is just being started shares the descriptor.
        let _ = self.lock.unlock();
        remove_if_unused(&self.path);
    }
}

/// This user's folder in `memory`. `None` if another user has made one of that name first.
fn private_folder_in(memory: &Path) -> Option<PathBuf> {
    let owner = NamedTempFile::new_in(memory).ok()?.as_file().metadata().ok()?.uid();
    let folder = memory.canonicalize().ok()?.join(memory_folder_name(owner));
    (make_private(&folder) && is_in_memory(&folder)).then_some(folder)
}

/// Makes the folder if it is missing, and returns whether it is this user's alone.
fn make_private(folder: &Path) -> bool {
    let _ = DirBuilder::new().mode(0o700).create(folder);
    let me = rustix::process::geteuid().as_raw();
    folder
        .symlink_metadata()
        .is_ok_and(|it| it.is_dir() && it.uid() == me && it.mode() & 0o077 == 0)
}

fn fits(memory: &Path, work: &Divisible, memory_bytes: u64) -> bool {
    let Ok(system) = statvfs(memory) else { return false };
    let can_run = !system.f_flag.contains(StatVfsMountFlags::NOEXEC)
        || matches!(work.kernel.program, Program::Installed(_));
    can_run && work.file_bytes() <= room_of(&system, memory_bytes)
}

fn room_of(system: &StatVfs, memory_bytes: u64) -> u64 {
    memory_bytes.min(system.f_bavail.saturating_mul(system.f_frsize)) / PARTS_OF_MEMORY
}

fn remove_if_unused(folder: &Path) {
    if let Some(_lock) = shared_folder::lock_if_unused(folder) {
        let _ = fs::remove_dir_all(folder);
    }
}

/// The hash of a random file, which the host's first node writes, and of the host's name, which
/// tells cloned disks apart.
fn identify(folder: &Path) -> io::Result<HostId> {
    let path = folder.join("identity");
    if !path.exists() {
        let mut draft = NamedTempFile::new_in(folder)?;
        writeln!(draft, "{:032x}", rand::random::<u128>())?;
        // Another node may have been first.
        let _ = draft.persist_noclobber(&path);
    }
    let name = fs::read("/proc/sys/kernel/hostname").unwrap_or_default();
    let hash = blake3::hash(&[fs::read(path)?, name].concat());
    Ok(HostId(u64::from_le_bytes(hash.as_bytes().as_chunks().0[0])))
}
