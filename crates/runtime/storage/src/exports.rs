//! Users' files, which a site reads only under the folders that it exports.

use std::{
    fs::{self, File, Metadata},
    io::{self, ErrorKind, Read},
    os::{
        fd::AsRawFd,
        unix::fs::{MetadataExt, OpenOptionsExt},
    },
    path::{Path, PathBuf},
    time::{Duration, UNIX_EPOCH},
};

use gridspan_model::{
    export::{self, Rules},
    job::SiteFile,
};

use crate::{base::is_secret, hidden::Hidden, real_paths::real_path, rules_file::rules_in};

/// Room for tens of thousands of users' names.
const MAX_SETTINGS_BYTES: u64 = 1 << 20;

/// Opens a regular file that really lies under an export, and is no key.
///
/// It takes a handle that cannot read, asks the system where that leads, and only then opens the
/// handle itself. So no link, even one that is swapped meanwhile, leads out.
pub fn open(exports: &[PathBuf], path: &Path) -> io::Result<File> {
    open_under(&Vec::from_iter(exports.iter().flat_map(fs::canonicalize)), path)
        .map(|(file, _)| file)
}

/// As [`open`], for a job's input. It also refuses what is `hidden`, and the daemons' own files.
pub fn open_input(exports: &[PathBuf], hidden: &[PathBuf], path: &Path) -> io::Result<File> {
    let real_exports = Vec::from_iter(exports.iter().flat_map(fs::canonicalize));
    let (file, real) = open_under(&real_exports, path)?;
    Hidden::new(exports, hidden).check(&real).map(|()| file)
}

/// Whether the path, or a folder on its way, is in an export, wherever it leads from there.
pub fn names(exports: &[PathBuf], path: &Path) -> bool {
    let real = Vec::from_iter(exports.iter().flat_map(real_path));
    let mut way = path.ancestors().flat_map(real_path);
    !real.is_empty() && way.any(|step| real.iter().any(|export| step.starts_with(export)))
}

/// As [`open`], given the exports' real paths. Also returns the file's.
pub fn open_under(real_exports: &[PathBuf], path: &Path) -> io::Result<(File, PathBuf)> {
    let handle = File::options().read(true).custom_flags(libc::O_PATH).open(path)?;
    let real = fs::read_link(by_handle(&handle))?;
    if !real_exports.iter().any(|export| real.starts_with(export)) {
        let reason = "it is not under a folder that the site exports";
        return Err(io::Error::new(ErrorKind::PermissionDenied, reason));
    }
    if is_secret(&real) {
        return Err(io::Error::new(ErrorKind::PermissionDenied, "keys are never given to a job"));
    }
    Ok((open_regular(&handle)?, real))
}

fn open_regular(handle: &File) -> io::Result<File> {
    if !handle.metadata()?.is_file() {
        return Err(io::Error::new(ErrorKind::InvalidInput, "it is not a regular file"));
    }
    File::open(by_handle(handle))
}

/// Reads a file of settings in whose place a user may have put a pipe, or something endless.
pub fn read_settings(path: &Path) -> io::Result<String> {
    let handle = File::options().read(true).custom_flags(libc::O_PATH).open(path)?;
    let mut text = String::new();
    open_regular(&handle)?.take(MAX_SETTINGS_BYTES + 1).read_to_string(&mut text)?;
    if text.len() as u64 > MAX_SETTINGS_BYTES {
        return Err(ErrorKind::FileTooLarge.into());
    }
    Ok(text)
}

/// A link to where the open file really lies, through which it can also be opened again.
pub(crate) fn by_handle(file: &File) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}

/// The rules of all the exports under which this open file really lies.
pub fn rules_for(exports: &[PathBuf], file: &File) -> io::Result<Rules> {
    let real = fs::read_link(by_handle(file))?;
    Ok(rules_at(exports, &real)?.unwrap_or_default())
}

/// The rules of all the exports above this real path. `None` if there is no such export.
pub fn rules_at(exports: &[PathBuf], real: &Path) -> io::Result<Option<Rules>> {
    let exports = Vec::from_iter(exports.iter().flat_map(real_path));
    let above = exports.iter().filter(|it| real.starts_with(it));
    let each: Vec<_> = above.map(|export| rules_of(export)).collect::<Result<_, _>>()?;
    if each.is_empty() {
        return Ok(None);
    }
    let mut rules = each.into_iter().flatten().reduce(Rules::and).unwrap_or_default();
    let is_folder = real.symlink_metadata().is_ok_and(|it| it.is_dir());
    for folder in folders_within(&exports, real).skip(usize::from(!is_folder)) {
        rules = limits_in(folder)?.into_iter().fold(rules, limited_by);
    }
    // A cache could not name that folder, and so could not learn of its later rules.
    rules.keep &= real.parent().is_none_or(|folder| folder.to_str().is_some());
    Ok(Some(rules))
}

/// A real path and the folders above it, as far as they lie within one of the exports. Any of those
/// folders may be an export that only another host lists, and that host may be down.
pub(crate) fn folders_within<'a>(
    real_exports: &[PathBuf],
    real: &'a Path,
) -> impl Iterator<Item = &'a Path> {
    let is_within = |path: &&Path| real_exports.iter().any(|it| path.starts_with(it) && path != it);
    real.ancestors().take_while(is_within)
}

pub fn listed_folder(path: PathBuf) -> export::ListedFolder {
    let about = path.metadata().ok();
    let born =
        about.as_ref().and_then(|about| about.created().ok()?.duration_since(UNIX_EPOCH).ok());
    export::ListedFolder { inode: about.map(|about| about.ino()), born, ..path.into() }
}

/// The folder in which this open file really lies. Any folder on its way may get rules later, so a cached
/// copy remembers this one, and not its export. Messages hold it as text, so it is inexact unless it is UTF-8.
pub fn folder_of(file: &File) -> io::Result<PathBuf> {
    let mut real = fs::read_link(by_handle(file))?;
    real.pop();
    Ok(real.to_string_lossy().into_owned().into())
}

/// An export's own rules, and the limits of the folders above it on its file system, which only other
/// hosts may export. `export` is its real path.
pub fn rules_of(export: &Path) -> io::Result<Option<Rules>> {
    let mut rules = rules_in(export)?;
    let device = export.metadata().ok().map(|it| it.dev());
    for folder in export.ancestors().skip(1) {
        if !folder.metadata().is_ok_and(|it| Some(it.dev()) == device) {
            break;
        }
        if let Some(outer) = limits_in(folder)? {
            rules = Some(limited_by(rules.unwrap_or_default(), outer));
        }
    }
    Ok(rules)
}

/// The rules in a folder that this host does not list, if they limit anything.
pub fn limits_in(folder: &Path) -> io::Result<Option<Rules>> {
    // Anybody can put a file in one such as `/tmp`.
    let open_to_all = libc::S_ISVTX | libc::S_IWOTH;
    if let Some(about) = folder.metadata().ok().filter(|it| it.mode() & open_to_all == open_to_all)
    {
        let is_owners = |file: Metadata| [0, about.uid()].contains(&file.uid());
        if !folder.join(export::FILE_NAME).symlink_metadata().is_ok_and(is_owners) {
            return Ok(None);
        }
    }
    Ok(rules_in(folder)?.filter(|it| it.users.is_some() || it.confines()))
}

pub(crate) fn limited_by(own: Rules, limits: Rules) -> Rules {
    Rules { immutable: own.immutable, ..own.and(limits) }
}

/// Whether a write to a file on this file system changes its times at once, if its pages are clean.
/// That is not so in memory, beneath an overlay, or where other hosts write too.
pub fn times_show_writes(file: &File) -> bool {
    use nix::sys::statfs::{BTRFS_SUPER_MAGIC, EXT4_SUPER_MAGIC, FsType, fstatfs};
    const XFS_SUPER_MAGIC: FsType = FsType(0x5846_5342);
    let local = [EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC];
    fstatfs(file).is_ok_and(|it| local.contains(&it.filesystem_type()))
}

/// Whether the file lies where a write through a mapping may never change its times, and where
/// hashing it reads no disk.
pub fn is_in_memory(file: &File) -> bool {
    const TMPFS_RAMFS_AND_HUGETLBFS: [u32; 3] = [0x0102_1994, 0x8584_58F6, 0x9584_58F6];
    let kind = nix::sys::statfs::fstatfs(file).map(|about| about.filesystem_type().0 as u32);
    kind.is_ok_and(|kind| TMPFS_RAMFS_AND_HUGETLBFS.contains(&kind))
}

/// Makes the next write through any open mapping of the file change its stamp. Returns false if
/// somebody is known to have it open for writing, since a write that is under way changes none.
///
/// Only the first write to a clean page changes a file's times, so the dirty pages are sent to the
/// disk. A file system in memory never cleans a page, and another host's pages are out of reach.
pub fn watch_mappings(file: &File) -> bool {
    let lease = try_read_lease(file);
    // Without a writer, a survey that has just been written is spared the wait for the disk.
    if lease.is_err() {
        let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE;
        // SAFETY: the descriptor is open, and the call takes numbers and touches no memory.
        unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, flags) };
    }
    !lease.is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
}

/// Whether a process on this machine has the file open for writing. `None` if Linux does not tell:
/// of another account's file, or on a network's file system, which may refuse any lease.
pub fn has_writer(file: &File) -> Option<bool> {
    const NFS_CIFS_AND_SMB2: [u32; 3] = [0x6969, 0xFF53_4D42, 0xFE53_4D42];
    let Err(error) = try_read_lease(file) else { return Some(false) };
    let kind = nix::sys::statfs::fstatfs(file).ok()?.filesystem_type().0 as u32;
    (error.kind() == ErrorKind::WouldBlock && !NFS_CIFS_AND_SMB2.contains(&kind)).then_some(true)
}

/// A read lease is granted only if nobody has the file open for writing. It is given back at once.
fn try_read_lease(file: &File) -> io::Result<()> {
    const F_SETSIG: libc::c_int = 10;
    let descriptor = file.as_raw_fd();
    // SAFETY: the descriptor is open, and these calls take numbers and touch no memory.
    unsafe {
        // If the lease is broken, Linux sends SIGURG, which is ignored.
        if libc::fcntl(descriptor, F_SETSIG, libc::SIGURG) != 0
            || libc::fcntl(descriptor, libc::F_SETLEASE, libc::F_RDLCK) != 0
        {
            return Err(io::Error::last_os_error());
        }
        libc::fcntl(descriptor, libc::F_SETLEASE, libc::F_UNLCK);
    }
    Ok(())
}

/// Changes whenever the file does, and is the same on every host that sees the file. The inode
/// tells apart two files that were written within one tick of the clock.
///
/// The lower half leaves out the time of the inode's last change: see [`is_only_touched`].
pub fn stamp(metadata: &Metadata) -> u64 {
    let written = [metadata.ino() as i64, metadata.mtime(), metadata.mtime_nsec()];
    let changed = [metadata.ctime(), metadata.ctime_nsec()];
    u64::from(half_stamp(&[&written[..], &changed].concat())) << 32
        | u64::from(half_stamp(&written))
}

/// Returns once a further write would change the [`stamp`]. On a file system that keeps whole seconds,
/// that is when the second of the last change has passed.
pub fn outlast_stamp(metadata: &Metadata) {
    if metadata.ctime_nsec() == 0 {
        std::thread::sleep(rest_of_second(
            metadata.ctime(),
            UNIX_EPOCH.elapsed().unwrap_or_default(),
        ));
    }
}

/// A time that lies further ahead is that of a wrong clock, and is not waited for.
fn rest_of_second(second: i64, now: Duration) -> Duration {
    // Files are dated by a clock that lags by up to a tick.
    const LAG: Duration = Duration::from_millis(20);
    let end = Duration::from_secs(second.max(0) as u64) + Duration::from_secs(1) + LAG;
    Some(end.saturating_sub(now)).filter(|rest| rest.as_secs() < 2).unwrap_or_default()
}

fn half_stamp(fields: &[i64]) -> u32 {
    let bytes = Vec::from_iter(fields.iter().flat_map(|it| it.to_le_bytes()));
    u32::from_le_bytes(blake3::hash(&bytes).as_bytes().as_chunks().0[0])
}

/// Whether this is the inode that `was` there, whatever has been written to it since.
pub fn is_same_inode(was: &gridspan_model::folder::Original, now: &Metadata) -> bool {
    let (seconds, nanoseconds) =
        (was.modified.div_euclid(1_000_000_000), was.modified.rem_euclid(1_000_000_000));
    half_stamp(&[now.ino() as i64, seconds, nanoseconds]) == was.stamp as u32
}

/// Whether this is the file that was listed, with the same length and time of modification. Only
/// its bytes can then tell whether it has changed.
pub fn is_only_touched(listed: &SiteFile, now: &Metadata) -> bool {
    now.len() == listed.bytes && stamp(now) as u32 == listed.stamp as u32
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn a_stamp_in_whole_seconds_is_outlasted_unless_its_clock_is_wrong() {
        let rest = |second| rest_of_second(second, Duration::from_millis(100_300)).as_millis();
        assert_eq!([99, 100, 101, 5000].map(rest), [0, 720, 1720, 0]);
    }

    #[test]
    fn no_link_or_dot_leads_out_of_an_export() {
        let folder = tempfile::tempdir().unwrap();
        let at = |name: &str| folder.path().join(name);
        for name in ["export", "export-not"] {
            fs::create_dir(at(name)).unwrap();
            fs::write(at(name).join("file"), name).unwrap();
        }
        symlink(at("export"), at("alias")).unwrap();
        symlink(at("export/file"), at("export/inward")).unwrap();
        symlink(at("export-not/file"), at("export/outward")).unwrap();
        symlink(at("export-not"), at("export/door")).unwrap();
        let try_open =
            |name| open(&[at("alias")], &at(name)).map(drop).map_err(|error| error.kind());
        for name in ["export/file", "alias/file", "export/inward"] {
            assert_eq!(try_open(name), Ok(()), "{name}");
        }
        for name in
            ["export-not/file", "export/outward", "export/door/file", "export/../export-not/file"]
        {
            assert_eq!(try_open(name), Err(ErrorKind::PermissionDenied), "{name}");
        }
        assert_eq!(try_open("export"), Err(ErrorKind::InvalidInput));
    }

    #[test]
    fn a_file_obeys_every_export_above_it_whatever_link_led_to_it() {
        let folder = tempfile::tempdir().unwrap();
        let at = |name: &str| folder.path().join(name);
        fs::create_dir(at("inner")).unwrap();
        fs::write(at("inner/file"), "").unwrap();
        symlink(at("inner/file"), at("link")).unwrap();
        fs::write(at(export::FILE_NAME), "users = ['ada', 'bob']").unwrap();
        let inner_rules = at("inner").join(export::FILE_NAME);
        fs::write(&inner_rules, "users = ['bob', 'eve']\nkeep = false").unwrap();
        let exports = [at(""), at("inner")];
        let rules = || rules_for(&exports, &open(&exports, &at("link")).unwrap());
        let users = Some(["bob".parse().unwrap()].into());
        assert_eq!(rules().unwrap(), Rules { users, keep: false, ..Rules::default() });
        // Another host exports the outer folder.
        let of_inner_alone = rules_at(&exports[1..], &at("inner/file").canonicalize().unwrap());
        assert_eq!(of_inner_alone.unwrap(), rules().ok());
        fs::write(&inner_rules, "user = ['bob']").unwrap();
        assert_eq!(rules().unwrap_err().kind(), ErrorKind::PermissionDenied);
        fs::remove_file(&inner_rules).and_then(|()| symlink("missing", &inner_rules)).unwrap();
        assert_eq!(rules().unwrap_err().kind(), ErrorKind::PermissionDenied);
    }

    #[test]
    fn a_save_that_fails_at_any_byte_lets_no_stranger_in() {
        let text = "\n# A\tb";
        let top = tempfile::tempdir().unwrap();
        let after_saving = |text: &str| {
            fs::write(top.path().join(export::FILE_NAME), text).unwrap();
            rules_of(top.path())
        };
        let rule = "users = []";
        assert!(after_saving(rule).unwrap().unwrap().users.is_some());
        for whole in [text, rule] {
            for length in 0..whole.len() {
                assert!(after_saving(&whole[..length]).is_err(), "{:?}", &whole[..length]);
            }
        }
        assert_eq!(after_saving("# users = []\n").unwrap(), Some(Rules::default()));
    }

    #[test]
    fn a_reader_sees_no_gap_while_rules_are_saved() {
        let top = tempfile::tempdir().unwrap();
        let path = top.path().join(export::FILE_NAME);
        fs::write(&path, "users = []").unwrap();
        let rules = rules_of(top.path()).unwrap();
        let editor = std::thread::spawn(move || {
            for _ in 0..500 {
                fs::rename(&path, path.with_extension("old")).unwrap();
                fs::write(&path, "users = []").unwrap();
                std::thread::sleep(Duration::from_millis(1));
            }
        });
        while !editor.is_finished() {
            assert_eq!(rules_of(top.path()).unwrap(), rules);
        }
    }

    #[test]
    fn the_owners_rules_in_a_sticky_folder_hold_for_an_export_below_it() {
        use std::os::unix::fs::PermissionsExt;
        let folder = tempfile::tempdir().unwrap();
        let export = folder.path().join("north");
        fs::create_dir(&export).unwrap();
        fs::write(folder.path().join(export::FILE_NAME), "keep = false").unwrap();
        for mode in [0o3775, 0o1777] {
            fs::set_permissions(&folder, fs::Permissions::from_mode(mode)).unwrap();
            assert!(rules_of(&export).unwrap().is_some_and(|it| !it.keep), "{mode:o}");
        }
    }

    #[test]
    fn rules_that_are_a_device_a_pipe_or_huge_are_refused_at_once() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join(export::FILE_NAME);
        let refusal = || {
            let error = rules_of(folder.path()).unwrap_err();
            fs::remove_file(&path).unwrap();
            error.to_string()
        };
        symlink("/dev/null", &path).unwrap();
        assert!(refusal().contains("not a regular file"));
        assert!(std::process::Command::new("mkfifo").arg(&path).status().unwrap().success());
        assert!(refusal().contains("not a regular file"));
        File::create(&path).unwrap().set_len(1 << 30).unwrap();
        assert!(refusal().contains("too large"));
    }
}
