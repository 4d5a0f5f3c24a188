//! Finds where paths lead. A node does that for hundreds as each job starts, and nearly all have no
//! link on their way. Linux can tell so in one call, where the C library makes one for each part.

use std::{
    fs, io,
    path::{Component, Path, PathBuf},
};

use rustix::{
    fs::{CWD, Mode, OFlags, ResolveFlags, openat2},
    io::Errno,
};

/// As [`fs::canonicalize`].
pub fn real_path(path: impl AsRef<Path>) -> io::Result<PathBuf> {
    without_links(path.as_ref()).unwrap_or_else(|| fs::canonicalize(path))
}

/// What [`real_path`] gives, if no link is met on the way. `None` if the path must be walked.
pub fn without_links(path: &Path) -> Option<io::Result<PathBuf>> {
    if path.is_relative() || path.components().any(|part| part == Component::ParentDir) {
        return None;
    }
    let flags = OFlags::PATH | OFlags::CLOEXEC;
    match openat2(CWD, path, flags, Mode::empty(), ResolveFlags::NO_SYMLINKS) {
        Ok(_) => Some(Ok(path.components().collect())),
        Err(Errno::NOENT) => Some(Err(Errno::NOENT.into())),
        // Linux has had this call only since 5.6.
        Err(_) => None,
    }
}

/// Some folders as they were found at one moment. A missing one counts by its name.
pub struct RealFolders(Vec<PathBuf>);

impl RealFolders {
    pub fn new(folders: &[PathBuf]) -> Self {
        Self(folders.iter().map(|folder| real_or_named(folder)).collect())
    }

    /// Whether the path really leads to one of them, or into one.
    pub fn hold(&self, path: &Path) -> bool {
        let path = real_or_named(path);
        self.0.iter().any(|folder| path.starts_with(folder))
    }
}

/// Where the path leads, or else the path itself.
pub fn real_or_named(path: &Path) -> PathBuf {
    real_path(path).unwrap_or_else(|_| path.into())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn every_path_leads_where_the_c_library_says() {
        let scratch = tempfile::tempdir().unwrap();
        let top = scratch.path().canonicalize().unwrap();
        fs::create_dir_all(top.join("folder/folder")).unwrap();
        for folder in [top.clone(), top.join("folder")] {
            fs::write(folder.join("file"), "").unwrap();
            symlink(top.join("folder/folder"), folder.join("link")).unwrap();
            symlink("absent", folder.join("dangling")).unwrap();
            symlink("loop", folder.join("loop")).unwrap();
        }
        let names = ["folder", "file", "link", "dangling", "loop", "absent", ".", "..", ""];
        let outcome = |found: io::Result<PathBuf>| {
            found.map(PathBuf::into_os_string).map_err(|error| error.kind())
        };
        for first in names {
            for second in names {
                for end in ["", "/", "/.", "/file", "/.."] {
                    let path = format!("{}/{first}/{second}{end}", top.display());
                    assert_eq!(
                        outcome(real_path(&path)),
                        outcome(fs::canonicalize(&path)),
                        "{path}"
                    );
                }
            }
        }
        assert_eq!(
            without_links(&top.join("folder/./file")).unwrap().unwrap(),
            top.join("folder/file")
        );
    }
}
