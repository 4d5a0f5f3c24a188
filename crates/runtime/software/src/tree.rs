//! The list of what goes into an archive.

use std::{
    collections::BTreeMap,
    fs::{self, FileType},
    io, iter,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail};
use gridspan_storage::base::is_secret;

/// The members of an archive, by name. A folder sorts before what it holds.
pub type Tree = BTreeMap<PathBuf, Entry>;

/// One member of an archive.
#[derive(Clone)]
pub enum Entry {
    Folder,
    /// With the bytes of the file at this path.
    File(PathBuf),
    Bytes(Vec<u8>),
    Link(PathBuf),
}

/// All that has been looked at to make a tree.
#[derive(Default, PartialEq)]
pub struct Sources {
    /// Those that were listed, by their real paths.
    pub folders: Vec<PathBuf>,
    pub files: Vec<PathBuf>,
    /// Paths that may come to lead elsewhere, though nothing changes in those folders.
    pub ways: Vec<PathBuf>,
}

/// How symbolic links are packed.
#[derive(Clone, Copy, PartialEq)]
pub enum Links {
    /// They stay as they are, as in a root file system.
    Keep,
    /// One that leads out of the folder is replaced with what it leads to, since nodes may lack
    /// that.
    Follow,
}

/// Adds the folder `root` under the name `at`, less any keys, and the names within it that `skip`
/// accepts. Returns the keys' names.
pub fn add(
    (tree, sources): (&mut Tree, &mut Sources),
    root: &Path,
    at: &Path,
    links: Links,
    skip: &dyn Fn(&Path) -> bool,
) -> Result<Vec<PathBuf>> {
    sources.ways.push(root.into());
    let root = root.canonicalize().with_context(|| root.display().to_string())?;
    let mut walk =
        Walk { tree, sources, links, skip, at, open: Vec::new(), keys: Vec::new(), root: &root };
    walk.folder(&root, Path::new(""))?;
    walk.keys.sort();
    Ok(walk.keys)
}

struct Walk<'a> {
    tree: &'a mut Tree,
    sources: &'a mut Sources,
    root: &'a Path,
    at: &'a Path,
    links: Links,
    skip: &'a dyn Fn(&Path) -> bool,
    /// The folders that are being listed, so that a loop of links is noticed.
    open: Vec<PathBuf>,
    keys: Vec<PathBuf>,
}

impl Walk<'_> {
    fn folder(&mut self, folder: &Path, name: &Path) -> Result<()> {
        if self.open.iter().any(|open| open.starts_with(folder)) {
            bail!("{}: the link leads to a folder that holds it", self.root.join(name).display());
        }
        self.open.push(folder.to_owned());
        self.sources.folders.push(folder.to_owned());
        for found in fs::read_dir(folder).with_context(|| folder.display().to_string())? {
            let found = found?;
            let name = name.join(found.file_name());
            if !(self.skip)(&name) {
                self.entry(found.path(), found.file_type(), &name)?;
            }
        }
        self.open.pop();
        Ok(())
    }

    fn entry(&mut self, path: PathBuf, kind: io::Result<FileType>, name: &Path) -> Result<()> {
        if is_secret(&path) {
            self.keys.push(name.into());
            return Ok(());
        }
        let kind = kind.with_context(|| path.display().to_string())?;
        let entry = if kind.is_symlink() {
            self.sources.ways.extend((self.links == Links::Follow).then(|| path.clone()));
            match path.canonicalize().ok().filter(|_| self.links == Links::Follow) {
                None => Entry::Link(path.read_link()?),
                Some(target) => match target.strip_prefix(self.root) {
                    Ok(inside) => Entry::Link(relative(name, inside)),
                    Err(_) => {
                        let kind = target.symlink_metadata().map(|about| about.file_type());
                        return self.entry(target, kind, name);
                    }
                },
            }
        } else if kind.is_dir() {
            self.folder(&path, name)?;
            Entry::Folder
        } else if kind.is_file() {
            self.sources.files.push(path.clone());
            Entry::File(path)
        } else {
            // Sockets, pipes and devices have no bytes to send.
            return Ok(());
        };
        self.tree.insert(self.at.join(name), entry);
        Ok(())
    }
}

/// The target of a link named `from` that leads to `to`, where both are names in one tree.
pub fn relative(from: &Path, to: &Path) -> PathBuf {
    let up = iter::repeat_n(Path::new(".."), from.iter().count().saturating_sub(1));
    up.chain([Path::new("."), to]).collect()
}
