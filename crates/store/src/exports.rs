//! Users' files, which a site reads only under the folders that it exports.

use std::{
    fs::{self, File, Metadata},
    io::{self, ErrorKind},
    os::{
        fd::AsRawFd,
        unix::fs::{MetadataExt, OpenOptionsExt},
    },
    path::{Path, PathBuf},
};

/// Opens a regular file that really lies under an export.
///
/// It takes a handle that cannot read, asks the system where that leads, and only then opens the
/// handle itself. So no link, even one that is swapped meanwhile, leads out.
pub fn open(exports: &[PathBuf], path: &Path) -> io::Result<File> {
    let handle = File::options().read(true).custom_flags(libc::O_PATH).open(path)?;
    let by_handle = format!("/proc/self/fd/{}", handle.as_raw_fd());
    let real = fs::read_link(&by_handle)?;
    if !exports.iter().flat_map(fs::canonicalize).any(|export| real.starts_with(export)) {
        let reason = "it is not under a folder that the site exports";
        return Err(io::Error::new(ErrorKind::PermissionDenied, reason));
    }
    if !handle.metadata()?.is_file() {
        return Err(io::Error::new(ErrorKind::InvalidInput, "it is not a regular file"));
    }
    File::open(by_handle)
}

/// Changes whenever the file does, and is the same on every host that sees the file.
pub fn stamp(metadata: &Metadata) -> u64 {
    let times = [metadata.mtime(), metadata.mtime_nsec(), metadata.ctime(), metadata.ctime_nsec()];
    let hash = blake3::hash(times.map(i64::to_le_bytes).as_flattened());
    u64::from_le_bytes(hash.as_bytes().as_chunks().0[0])
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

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
}
