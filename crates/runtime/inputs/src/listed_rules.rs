//! Reads the present rules of a folder that a job once listed, on this host's disks. It blocks.

use std::{
    collections::HashMap,
    fs, io,
    path::{Path, PathBuf},
};

use gridspan_model::export::{FILE_NAME, ListedFolder, Rules, Source};
use gridspan_protocol::exports::{FolderRules, Presence};
use gridspan_storage::{exports, moved, rules_file::Mistake};

/// Collects the answer for one listed folder.
struct Reading<'a> {
    real_exports: &'a [PathBuf],
    /// Many folders have the same ones above them, which are read once.
    known: &'a mut HashMap<PathBuf, io::Result<Option<(ListedFolder, Rules)>>>,
    answer: FolderRules,
    has_failed: bool,
}

/// `None` for a folder whose path none of the exports has.
pub fn of_each(exports: &[PathBuf], folders: &[ListedFolder]) -> Vec<Option<FolderRules>> {
    let real_exports = &Vec::from_iter(exports.iter().flat_map(fs::canonicalize));
    let mut known = HashMap::new();
    let read = |(folder, moved_to): (_, Option<PathBuf>)| {
        let known = &mut known;
        Reading { real_exports, known, answer: FolderRules::default(), has_failed: false }
            .read(folder, moved_to.as_deref())
    };
    folders.iter().zip(moved::find(real_exports, folders)).map(read).collect()
}

impl Reading<'_> {
    fn read(mut self, folder: &ListedFolder, moved_to: Option<&Path>) -> Option<FolderRules> {
        let is_named = folder.inode.is_none();
        let real = if is_named { real_path(&folder.path) } else { folder.path.clone() };
        self.real_exports.iter().find(|export| real.starts_with(export))?;
        self.read_way_to(&real, !is_named);
        self.read_inner(folder);
        if let Some(path) = moved_to {
            self.read_way_to(path, false);
        }
        // Its disk may go while the rules are read, so it is identified afterwards.
        let found = exports::listed_folder(folder.path.clone());
        let is_same = found.inode.is_some() && folder.is_same_as(&found);
        self.answer.sources.iter_mut().for_each(|source| source.is_certain &= is_same);
        self.answer.presence = match (self.has_failed, is_same) {
            (true, _) => Presence::Unknown,
            (false, true) => Presence::Same,
            (false, false) => Presence::Namesake,
        };
        Some(self.answer)
    }

    fn read_way_to(&mut self, real: &Path, is_certain: bool) {
        let exports = self.real_exports;
        let way = real.ancestors().skip(usize::from(!real.is_dir()));
        for folder in way.take_while(|it| exports.iter().any(|export| it.starts_with(export))) {
            self.read_one(folder, is_certain);
        }
    }

    /// It goes down only into the listed folders, and not into their neighbours.
    fn read_inner(&mut self, top: &ListedFolder) {
        let is_named = top.inode.is_none();
        let mut identified = 0;
        let mut level = vec![top.path.clone()];
        for _ in 0..top.inner.depth() {
            let entries = level.iter().flat_map(fs::read_dir).flatten().flatten();
            let mut next = Vec::new();
            for entry in entries.filter(|entry| top.inner.may_have(&entry.path())) {
                let (path, Ok(kind)) = (entry.path(), entry.file_type()) else { continue };
                if kind.is_dir() {
                    let is_same = top.inner.has(&exports::listed_folder(path.clone()));
                    identified += usize::from(is_same);
                    self.read_one(&path, is_same);
                    next.push(path);
                } else if is_named && kind.is_symlink() {
                    self.read_way_to(&real_path(&path), false);
                    next.push(path);
                }
            }
            level = next;
        }
        self.answer.lacks_inner = identified < top.inner.count();
    }

    fn read_one(&mut self, path: &Path, is_certain: bool) {
        let is_export = self.real_exports.iter().any(|export| export == path);
        let read = || {
            let rules = if is_export { exports::rules_of(path) } else { exports::limits_in(path) }?;
            Ok(rules.map(|rules| (exports::listed_folder(path.into()), rules)))
        };
        match self.known.entry(path.into()).or_insert_with(read) {
            Ok(None) => {}
            Ok(Some((folder, rules))) => {
                let source = Source::new(folder.clone(), is_certain, rules.clone());
                let sources = &mut self.answer.sources;
                let new = source.filter(|source| !sources.contains(source));
                sources.extend(new);
            }
            Err(error) if error.get_ref().is_some_and(|cause| cause.is::<Mistake>()) => {
                self.answer.mistake = Some(error.to_string());
            }
            Err(error) => {
                // Another host may be able to read it. If none can, its rules may bar anybody.
                self.has_failed = true;
                let about = path.join(FILE_NAME).symlink_metadata();
                if about.is_err_and(|why| why.kind() == io::ErrorKind::PermissionDenied) {
                    self.answer.mistake = Some(error.to_string());
                }
            }
        }
    }
}

/// As far as it exists.
fn real_path(path: &Path) -> PathBuf {
    let resolve = |above: &Path| {
        let mut real = above.canonicalize().ok()?;
        real.extend(path.strip_prefix(above).ok()?);
        Some(real)
    };
    path.ancestors().find_map(resolve).unwrap_or_else(|| path.into())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn a_folder_that_may_not_be_entered_may_have_rules() {
        let export = tempfile::tempdir().unwrap();
        let line = export.path().canonicalize().unwrap().join("line");
        fs::create_dir(&line).unwrap();
        fs::set_permissions(export.path(), fs::Permissions::from_mode(0o755)).unwrap();
        let listed = [exports::listed_folder(line.clone())];
        let read_with_mode = |mode| {
            fs::set_permissions(&line, fs::Permissions::from_mode(mode)).unwrap();
            let read = || {
                // SAFETY: it takes a number, and changes only this thread. Root then obeys modes too.
                unsafe { libc::setfsuid(4242) };
                of_each(&[export.path().into()], &listed).remove(0).unwrap()
            };
            std::thread::scope(|scope| scope.spawn(read).join().unwrap())
        };
        assert_eq!(read_with_mode(0o755).mistake, None);
        let answer = read_with_mode(0o600);
        assert!(answer.mistake.is_some() && answer.presence == Presence::Unknown, "{answer:?}");
    }
}
