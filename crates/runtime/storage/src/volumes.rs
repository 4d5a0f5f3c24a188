//! Tells storage that hosts share from storage that each has to itself. In doubt, it is a host's
//! own.

use std::{
    collections::BTreeMap,
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use gridspan_model::{
    Digest,
    volume::{MountState, Volume},
};
use procfs::process::{MountInfo, Process};
use walkdir::{DirEntry, WalkDir};

/// File systems whose source names the same files on every host that mounts it.
const NETWORKED: [&str; 10] = [
    "beegfs",
    "ceph",
    "cifs",
    "fuse.glusterfs",
    "gpfs",
    "lustre",
    "nfs",
    "nfs4",
    "panfs",
    "wekafs",
];

/// The exports, under their given and their real names, and the mounts inside them.
pub fn identify(host: &str, exports: &[PathBuf]) -> io::Result<BTreeMap<PathBuf, Volume>> {
    if exports.is_empty() {
        return Ok(BTreeMap::new());
    }
    let mounts = mounts()?;
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
    let real: Vec<_> = exports.iter().flat_map(fs::canonicalize).collect();
    let points = mounts.iter().map(|mount| &mount.mount_point);
    let inner = points.filter(|point| real.iter().any(|export| point.starts_with(export)));
    let identified = exports.iter().chain(&real).chain(inner).map(|folder| {
        let absent = |_| (format!("{boot} {host}"), MountState::Absent);
        let (storage, mount_state) = storage(folder, &mounts, &boot).unwrap_or_else(absent);
        let hash = blake3::hash(format!("{storage} {folder:?}").as_bytes());
        let (identity, empty) = (Digest(hash.into()), stamp_if_empty(folder));
        let stamp = empty.unwrap_or_default();
        let mount_depth = folder.canonicalize().map_or(0, |real| mount_depth(&real, &mounts));
        (
            folder.clone(),
            Volume { identity, mount_state, mount_depth, has_files: empty.is_none(), stamp },
        )
    });
    Ok(identified.collect())
}

/// Where the disk is mounted on which this folder lies, or would lie if it were made.
pub fn mount_point_of(folder: &Path) -> Option<PathBuf> {
    let real = folder.ancestors().find_map(|above| above.canonicalize().ok())?;
    let points = mounts().ok()?.into_iter().map(|mount| mount.mount_point);
    points.filter(|point| real.starts_with(point)).max()
}

fn mounts() -> io::Result<Vec<MountInfo>> {
    Ok(Process::myself().and_then(|me| me.mountinfo()).map_err(io::Error::other)?.0)
}

/// Stops at the first file. What cannot be read counts as one, and a mount inside is a volume of
/// its own.
fn stamp_if_empty(folder: &Path) -> Option<u64> {
    if !folder.exists() {
        return Some(0);
    }
    let mut stamp = 0u64;
    // Only root may read the one that is at the top of a disk.
    let is_users = |entry: &DirEntry| entry.depth() != 1 || entry.file_name() != "lost+found";
    for entry in WalkDir::new(folder).same_file_system(true).into_iter().filter_entry(is_users) {
        let entry = entry.ok().filter(|it| it.depth() == 0 || it.file_type().is_dir())?;
        let metadata = entry.path().metadata().ok()?;
        let nanoseconds = (metadata.mtime() as u64).wrapping_mul(1_000_000_000);
        stamp = stamp.wrapping_add(nanoseconds).wrapping_add(metadata.mtime_nsec() as u64);
    }
    Some(stamp)
}

/// A local folder is named by the running kernel too: cloned disks have the same numbers, while
/// containers on one machine do share it.
fn storage(folder: &Path, mounts: &[MountInfo], boot: &str) -> io::Result<(String, MountState)> {
    let (real, metadata) = (folder.canonicalize()?, folder.metadata()?);
    let local = || format!("{boot} {} {}", metadata.dev(), metadata.ino());
    let is_mounted = mount_depth(&real, mounts) > 0;
    let mount_state = if is_mounted { MountState::Mounted } else { MountState::Plain };
    Ok((networked(&real, mounts).unwrap_or_else(local), mount_state))
}

fn mount_depth(real: &Path, mounts: &[MountInfo]) -> usize {
    let above =
        mounts.iter().map(|mount| &mount.mount_point).filter(|point| real.starts_with(point));
    above.map(|point| point.iter().skip(1).count()).max().unwrap_or(0)
}

fn networked(real: &Path, mounts: &[MountInfo]) -> Option<String> {
    let above = mounts.iter().filter(|mount| real.starts_with(&mount.mount_point));
    let MountInfo { fs_type, mount_source, root, mount_point, .. } =
        above.max_by_key(|mount| mount.mount_point.as_os_str().len())?;
    let within = Path::new(root).join(real.strip_prefix(mount_point).ok()?);
    let source = mount_source.as_ref().filter(|_| NETWORKED.contains(&fs_type.as_str()))?;
    Some(format!("{source} {within:?}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_export_has_lost_its_files_if_only_the_disks_own_folder_is_left() {
        let top = tempfile::tempdir().unwrap();
        fs::create_dir(top.path().join("lost+found")).unwrap();
        fs::write(top.path().join("lost+found/#12"), "").unwrap();
        assert!(stamp_if_empty(top.path()).is_some());
    }

    #[test]
    fn a_disk_is_missed_that_was_mounted_inside_another() {
        let lines =
            ["1 0 8:1 / /data rw - ext4 /dev/sda rw", "2 1 8:2 / /data/in rw - ext4 /dev/sdb rw"];
        let mounts = lines.map(|line| MountInfo::from_line(line).unwrap());
        let [without, with] = [1, 2].map(|count| Volume {
            identity: Digest([0; 32]),
            mount_state: MountState::Mounted,
            has_files: true,
            stamp: 0,
            mount_depth: mount_depth("/data/in".as_ref(), &mounts[..count]),
        });
        assert!(with.has_kept(without) && !without.has_kept(with));
    }

    #[test]
    fn only_the_same_folder_of_the_same_server_is_shared_between_machines() {
        let on = |mount: &str| {
            let lines = ["1 0 8:1 / / rw - ext4 /dev/sda1 rw", mount];
            networked(Path::new("/data/in"), &lines.map(|it| MountInfo::from_line(it).unwrap()))
        };
        let shared = on("7 1 0:50 / /data rw - nfs4 filer:/surveys rw");
        assert!(shared.is_some());
        assert_eq!(shared, on("9 1 0:61 / /data ro - nfs filer:/surveys ro"));
        assert_ne!(shared, on("7 1 0:50 / /data rw - nfs4 other:/surveys rw"));
        assert_ne!(shared, on("7 1 0:50 /host7 /data rw - nfs4 filer:/surveys rw"));
        assert_eq!(on("7 1 8:2 / /data rw - xfs /dev/sdb rw"), None);
        assert_eq!(on("7 1 0:50 / /home rw - nfs4 filer:/surveys rw"), None);
    }
}
