//! Lists folders as the ranks see them: a node saves for its ranks only what they could read.

use std::{
    io,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use gridspan_executor::sandbox::View;

/// Each file's name within its folder, and its path on the host.
pub type Files = Vec<(PathBuf, PathBuf)>;

/// A link to a file counts as that file. A link to a folder is passed over unless `through_links`.
pub fn files_under(view: &View, root: &Path, through_links: bool) -> Result<Files> {
    let root = view.resolve(root).with_context(|| root.display().to_string())?;
    let mut lister = Lister { view, through_links, ancestors: Vec::new(), files: Vec::new() };
    lister.list(root, Path::new(""))?;
    Ok(lister.files)
}

struct Lister<'a> {
    view: &'a View,
    through_links: bool,
    /// The folders that are being listed, to which a link may lead back.
    ancestors: Vec<PathBuf>,
    files: Files,
}

impl Lister<'_> {
    fn list(&mut self, folder: PathBuf, prefix: &Path) -> Result<()> {
        let entries = folder.read_dir().and_then(Iterator::collect::<io::Result<Vec<_>>>);
        self.ancestors.push(folder);
        let entries = match entries {
            Err(error) if self.ancestors.len() > 1 && leads_nowhere(&error) => Vec::new(),
            entries => entries.with_context(|| format!("the folder ./{}", prefix.display()))?,
        };
        for entry in entries {
            let name = prefix.join(entry.file_name());
            let is_link = entry.file_type().is_ok_and(|kind| kind.is_symlink());
            let path = if is_link { self.follow(&entry.path()) } else { Ok(entry.path()) };
            match path.and_then(|path| Ok((path.metadata()?, path))) {
                Ok((found, path)) if found.is_file() => {
                    name.to_str().with_context(|| format!("the name {name:?} is not UTF-8"))?;
                    self.files.push((name, path));
                }
                Ok((_, path)) if self.ancestors.contains(&path) => {}
                Ok((found, path)) if found.is_dir() && (!is_link || self.through_links) => {
                    self.list(path, &name)?
                }
                Err(error) if !leads_nowhere(&error) => {
                    return Err(error).context(name.display().to_string());
                }
                _ => {}
            }
        }
        self.ancestors.pop();
        Ok(())
    }

    /// A link to something hidden is refused only if it would otherwise be saved.
    fn follow(&self, link: &Path) -> io::Result<PathBuf> {
        let would_be_saved = || link.is_file() || (self.through_links && link.is_dir());
        self.view.resolve(link).map_err(|error| match error.kind() {
            io::ErrorKind::PermissionDenied if !would_be_saved() => {
                io::Error::from_raw_os_error(libc::ENOENT)
            }
            _ => error,
        })
    }
}

fn leads_nowhere(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::ENOENT | libc::ENOTDIR | libc::ELOOP))
}
