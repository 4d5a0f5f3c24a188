//! The modes of the working directory and of the shared folders themselves. A delivery keeps its
//! state and its locks in them, so they get their modes only when it is over.

use std::{os::unix::fs::MetadataExt, path::Path};

use gridspan_model::folder::{Change, ChangeSet, Content, Kind};

use super::{Target, commit::OPEN, files::Pinned};

/// Folders that are open to their owner until this is dropped, each with the mode that it then gets.
#[derive(Default)]
pub struct Tops(Vec<(Pinned, u32)>);

impl Tops {
    /// Takes the changes to these folders out of the set. A folder that the job has closed to
    /// others is closed at once, before the job's files arrive.
    pub fn open(target: &Target, mut changes: Option<&mut ChangeSet>) -> Self {
        let shares = target.shares.iter().filter(|it| !it.is_file).map(|it| &*it.path);
        let folders = Vec::from_iter(shares.chain([Path::new("")]));
        let is_top = |change: &mut Change| {
            folders.contains(&&*change.path)
                && change.now.as_ref().is_some_and(|it| it.content == Content::Unchanged)
        };
        // They come last, so the other changes keep their numbers.
        let taken = changes.as_mut().map(|it| Vec::from_iter(it.changes.extract_if(.., is_top)));
        let open = |&folder: &&Path| {
            let change = taken.iter().flatten().find(|it| &*it.path == folder);
            let wanted = change.and_then(|it| Some(it.now.as_ref()?.mode));
            let mut top = Pinned::open(&target.folder(folder).ok()?.path.join(".")).ok()?;
            let present = top.found.mode() & 0o7777;
            if wanted.is_none() && present & 0o200 == 0 {
                changes.iter_mut().for_each(|changes| spare_files_in(folder, changes));
            }
            let is_wanted =
                wanted.is_some() || folder.as_os_str().is_empty() && present & OPEN != OPEN;
            let mode = is_wanted.then_some(wanted.unwrap_or(present))?;
            // Somebody else's folder keeps its own mode.
            top.set_mode(mode | OPEN).ok()?;
            top.found = top.path.metadata().ok()?;
            Some((top, mode))
        };
        Self(folders.iter().filter_map(open).collect())
    }
}

/// Ranks do not see that one of these folders is write-protected. A delivery keeps what it does not
/// expect to find, so it is not told of the files that they have removed or replaced there.
fn spare_files_in(folder: &Path, changes: &mut ChangeSet) {
    for change in changes.changes.iter_mut().filter(|change| change.path.parent() == Some(folder)) {
        let has_stayed = change.origin.as_ref().is_some_and(|origin| origin.path == change.path)
            || change.now.as_ref().is_some_and(|now| now.content == Content::Unchanged);
        change.was.take_if(|was| was.kind != Kind::Directory && !has_stayed);
    }
}

impl Drop for Tops {
    fn drop(&mut self) {
        self.0.iter().for_each(|(top, mode)| drop(top.set_mode(*mode)));
    }
}
