//! Lists folders as the ranks see them: a node saves for its ranks only what they could read.

use std::{
    collections::BTreeMap,
    fs::Metadata,
    io,
    os::unix::fs::MetadataExt,
    path::{Component, Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use gridspan_executor::sandbox::View;
use gridspan_model::folder::{Modified, RawPath};
use gridspan_protocol::gang::{Layout, MAX_FILES, Shape};

use crate::folder_protocol::nanoseconds;

/// Ends a listing that links lead through ever more folders. Each file may have a deep one of its own.
const MAX_NAMES: usize = 20 * MAX_FILES;

/// What is in a folder.
#[derive(Default)]
pub struct Listing {
    /// Each file's name within the folder, and its path on the host. One with several names is
    /// here once.
    pub files: Vec<(PathBuf, PathBuf)>,
    pub layout: Layout,
}

/// A link that leads to a file or a folder outside `root` counts as that, which may be gone after a
/// restart. Any other stays a link, as does one into the job's shared folder.
pub fn list(view: &View, root: &Path) -> Result<Listing> {
    let resolved = view.resolve(root).with_context(|| root.display().to_string())?;
    let (ancestors, first_names, files, names) = Default::default();
    let mut lister = Lister { view, root: resolved.clone(), ancestors, first_names, files, names };
    lister.list(resolved, Path::new(""))?;
    Ok(Listing { files: lister.files, layout: Layout::new(lister.names) })
}

struct Lister<'a> {
    view: &'a View,
    root: PathBuf,
    /// The folders that are being listed, to which a link may lead back.
    ancestors: Vec<PathBuf>,
    /// By device and inode.
    first_names: BTreeMap<(u64, u64), PathBuf>,
    files: Vec<(PathBuf, PathBuf)>,
    names: BTreeMap<PathBuf, (Shape, Modified)>,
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
            match self.examine(&name, entry.path()) {
                Ok((_, found, Some(target))) => self.add(name, &found, Shape::Link(target))?,
                Ok((path, found, None)) if found.is_file() => self.add_file(name, path, &found)?,
                Ok((path, found, None)) if found.is_dir() && !self.ancestors.contains(&path) => {
                    self.add(name.clone(), &found, Shape::Folder)?;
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

    /// What is to be saved under a name, with its target if that is a link.
    fn examine(
        &self,
        name: &Path,
        path: PathBuf,
    ) -> io::Result<(PathBuf, Metadata, Option<RawPath>)> {
        let own = path.symlink_metadata()?;
        if !own.is_symlink() {
            return Ok((path, own, None));
        }
        let (target, depth) = (path.read_link()?, name.components().count() - 1);
        // The folder has another path after a restart.
        let from_here = |absolute: &Path| {
            let inside = absolute.strip_prefix(&self.root).ok()?;
            let inside = if inside.as_os_str().is_empty() { Path::new(".") } else { inside };
            Some(Path::new(&"../".repeat(depth)).join(inside))
        };
        let is_in_place = path == self.root.join(name);
        let target = match self.follow(&path).and_then(|end| Ok((end.metadata()?, end))) {
            Ok((found, end)) => match from_here(&end) {
                Some(_) if is_in_place && stays_within(&target, depth) => target,
                Some(relative) => from_here(&target).unwrap_or(relative),
                None if found.is_file() || found.is_dir() => return Ok((end, found, None)),
                None => target,
            },
            Err(error) if leads_nowhere(&error) => from_here(&target).unwrap_or(target),
            // It leads into the job's folder, which the checkpoint holds too.
            Err(error) if error.kind() == io::ErrorKind::CrossesDevices => target,
            Err(error) => return Err(error),
        };
        Ok((path, own, Some(RawPath::new(target))))
    }

    fn add_file(&mut self, name: PathBuf, path: PathBuf, found: &Metadata) -> Result<()> {
        let first = self.first_names.entry((found.dev(), found.ino())).or_insert(name.clone());
        if *first != name {
            let shape = Shape::HardLink(first.clone());
            return self.add(name, found, shape);
        }
        ensure!(self.files.len() < MAX_FILES, "it would have over {MAX_FILES} files");
        self.files.push((name.clone(), path));
        self.add(name, found, Shape::File)
    }

    fn add(&mut self, name: PathBuf, found: &Metadata, shape: Shape) -> Result<()> {
        name.to_str().with_context(|| format!("the name {name:?} is not UTF-8"))?;
        ensure!(
            self.names.len() < MAX_NAMES,
            "it would have over {MAX_NAMES} files, links and folders"
        );
        self.names.insert(name, (shape, nanoseconds(found.modified()?)));
        Ok(())
    }

    /// A link to something hidden is refused only if it would otherwise be saved.
    fn follow(&self, link: &Path) -> io::Result<PathBuf> {
        self.view.resolve(link).map_err(|error| match error.kind() {
            io::ErrorKind::PermissionDenied if !link.is_file() && !link.is_dir() => {
                io::Error::from_raw_os_error(libc::ENOENT)
            }
            _ => error,
        })
    }
}

/// Whether the target of a link that lies `depth` folders down never climbs above the top.
fn stays_within(target: &Path, depth: usize) -> bool {
    let step = |depth: usize, part| match part {
        Component::Normal(_) => Some(depth + 1),
        Component::CurDir => Some(depth),
        Component::ParentDir => depth.checked_sub(1),
        Component::RootDir | Component::Prefix(_) => None,
    };
    target.components().try_fold(depth, step).is_some()
}

fn leads_nowhere(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::ENOENT | libc::ENOTDIR | libc::ELOOP))
}
