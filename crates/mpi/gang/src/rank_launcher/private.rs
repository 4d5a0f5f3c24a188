//! The folders in which ranks may write but which go with the job, and what they have left there.
//!
//! What a program puts in `$TMPDIR`, or under a name with a dot in `$HOME` or `/tmp`, is scratch or
//! a cache. On one cluster, the user would find any other file when the job has ended.

use std::{
    collections::{BTreeMap, BTreeSet},
    os::unix::fs::FileTypeExt,
    path::{Path, PathBuf},
};

use anyhow::{Result, ensure};
use gridspan_executor::sandbox::{Sandbox, View};
use gridspan_protocol::gang::{Contents, Loss};
use walkdir::{DirEntry, WalkDir};

use super::RankLauncher;

/// A rank launcher names no more of the files that it would drop, since the list goes into the log.
const MAX_LOST: usize = 32;

/// The ranks' own `/tmp` is their `/var/tmp` too.
const TEMPORARY: &str = "[/var]/tmp";

/// Where one rank launcher's ranks may leave a file that would be lost.
pub struct PrivateFolders {
    /// Each with the name that the user knows it by. The longest that encloses a file names it.
    folders: Vec<(PathBuf, PathBuf)>,
    home: PathBuf,
    temporary: PathBuf,
    exempt: BTreeSet<PathBuf>,
    /// The links in the home that lead to shared paths, with their targets.
    links: BTreeMap<PathBuf, PathBuf>,
}

impl PrivateFolders {
    /// Must be called before any rank has started.
    pub fn new(launcher: &RankLauncher, sandbox: &Sandbox) -> Self {
        let (scratch, home) = (&launcher.scratch, sandbox.home());
        let checkpoints = launcher
            .spec
            .ranks
            .keys()
            .flat_map(|&rank| [scratch.checkpoint(rank), scratch.directory(rank)]);
        let mut exempt: BTreeSet<_> = checkpoints.chain([scratch.temporary()]).collect();
        let mut folders =
            vec![(scratch.root().to_owned(), "..".into()), (home.clone(), "~".into())];
        let temporary = sandbox.view().temporary().to_owned();
        // Files are there already if others are mounted on them, and links if they lead to shares.
        let entries = WalkDir::new(&temporary).into_iter().chain(WalkDir::new(&home)).flatten();
        exempt.extend(entries.filter(|it| !it.file_type().is_dir()).map(DirEntry::into_path));
        folders.extend(in_temporary(sandbox.view(), &launcher.spec.work.directory));
        folders.push((temporary.clone(), TEMPORARY.into()));
        let in_home = exempt.iter().filter(|it| it.starts_with(&home));
        let links = in_home.filter_map(|it| Some((it.clone(), it.read_link().ok()?))).collect();
        Self { folders, home, temporary, exempt, links }
    }

    /// Each file's name and path. Any link counts, and so does a folder that is unreadable.
    pub fn files(&self) -> impl Iterator<Item = (PathBuf, PathBuf)> {
        self.folders.iter().flat_map(move |(folder, name)| {
            let is_wanted = |entry: &DirEntry| {
                let is_another = self.folders.iter().any(|(other, _)| other == entry.path());
                entry.depth() == 0 || !(is_another || self.is_harmless(entry))
            };
            let entries = WalkDir::new(folder).sort_by_file_name().into_iter();
            entries.filter_entry(is_wanted).filter_map(move |entry| {
                let path = match entry {
                    Ok(entry) if entry.file_type().is_dir() => return None,
                    Ok(entry) => entry.into_path(),
                    Err(error) => error.path().filter(|it| it.exists())?.to_owned(),
                };
                Some((name.join(path.strip_prefix(folder).ok()?), path))
            })
        })
    }

    fn is_harmless(&self, entry: &DirEntry) -> bool {
        // What a rank has put in the place of such a link was meant for the user, whatever its name.
        let is_replaced = |(link, target): (&PathBuf, &PathBuf)| {
            link.symlink_metadata().is_ok() && link.read_link().ok().as_ref() != Some(target)
        };
        if self.links.iter().filter(|(link, _)| link.starts_with(entry.path())).any(is_replaced) {
            return false;
        }
        let is_setting =
            [&self.home, &self.temporary].iter().any(|it| entry.path().parent() == Some(it))
                && entry.file_name().as_encoded_bytes().starts_with(b".");
        // Python makes its own again whenever they are missing.
        is_setting || entry.file_name() == "__pycache__" || self.exempt.contains(entry.path())
    }
}

/// A user who works in `/tmp/project/run` does not take `/tmp/project` for scratch.
fn in_temporary(view: &View, directory: &Path) -> Option<(PathBuf, PathBuf)> {
    directory.ancestors().find_map(|name| {
        let folder = view.resolve(name).ok()?;
        (folder.parent() == Some(view.temporary())).then(|| (folder, name.to_owned()))
    })
}

/// The ranks' files here that no checkpoint or result holds.
pub fn unsaved(launcher: &RankLauncher) -> Result<Contents> {
    ensure!(
        launcher.software.get().is_none_or(|it| it.is_intact()),
        "the job's software is damaged on this disk"
    );
    let mut contents = Contents::default();
    let fetched = launcher.fetched.get().map_or(&[][..], Vec::as_slice);
    // A file may go while it is looked at.
    let is_lost = |path: &PathBuf| {
        path.symlink_metadata()
            .is_ok_and(|it| !it.file_type().is_fifo() && !it.file_type().is_socket())
    };
    let made = launcher.private.get().into_iter().flat_map(PrivateFolders::files);
    let made = made.filter(|(_, path)| is_lost(path) && fetched.iter().all(|it| it.path != *path));
    // An empty file in /tmp is a lock or a flag.
    let has_bytes =
        |path: &Path| path.symlink_metadata().is_ok_and(|it| it.is_file() && it.len() > 0);
    let made = made.filter(|(name, path)| !name.starts_with(TEMPORARY) || has_bytes(path));
    let rewritten = fetched.iter().filter(|it| it.is_rewritten()).map(|it| it.place.clone());
    let names = made.map(|(name, _)| name).chain(rewritten);
    let loss =
        |name: &Path| if name.starts_with(TEMPORARY) { Loss::Temporary } else { Loss::Uncollected };
    contents.lost.extend(names.take(MAX_LOST).map(|name| (loss(&name), name)));
    Ok(contents)
}
