//! A checkpoint has only what the job wrote into one of the user's files. In the job's own folder,
//! the original gives the rest.

use std::{fs::File, io, os::unix::fs::OpenOptionsExt, path::Path};

use gridspan_model::folder::{ChangeSet, Content, Origin, Rest};
use gridspan_storage::base::{Followed, original};

use super::{Target, files::copy_ranges};
use crate::Error;

/// Turns each patch whose original is in its place into a file. The original is kept beside that,
/// since an attempt that follows an interrupted one could not make the file again without it.
pub fn widen(target: &Target, changes: &mut ChangeSet) {
    let followed = Followed::load(&target.state);
    for change in &mut changes.changes {
        let (Some(rest), Some(entry)) = (&change.rest, &mut change.now) else { continue };
        if let Content::Patch { start, extents, .. } = &mut entry.content
            && has_original(target, &followed, &change.path, rest)
        {
            extents.iter_mut().for_each(|it| it.offset = it.offset.saturating_add(*start));
            entry.content = Content::File { bytes: rest.bytes, extents: std::mem::take(extents) };
            let (path, original) = (change.path.clone(), rest.original.clone());
            (change.was, change.origin) = (None, Some(Origin { path, original, is_intact: false }));
        }
    }
}

/// The copy of a log may have taken the original's place.
fn has_original(target: &Target, followed: &Followed, path: &Path, rest: &Rest) -> bool {
    let there = target.place(path).and_then(|place| original(&place.path)).ok().flatten();
    followed.original(path, there).is_some_and(|found| found.stamp == rest.original.stamp)
}

/// Completes the downloaded drafts of those files. It blocks.
pub fn fill(target: &Target, changes: &ChangeSet) -> Result<(), Error> {
    let followed = Followed::load(&target.state);
    for (number, change) in changes.changes.iter().enumerate() {
        if let (Some(rest), Some(entry)) = (&change.rest, &change.now)
            && matches!(entry.content, Content::File { .. })
        {
            let kept = followed.before(&change.path).flatten().map(|(kept, _)| kept);
            let copied = target.place(&change.path).and_then(|place| {
                copy(kept.as_ref().unwrap_or(&place.path), rest, &target.draft(number))?;
                let is_same = has_original(target, &followed, &change.path, rest);
                is_same.then_some(()).ok_or(io::Error::other("it has changed while it was read"))
            });
            copied.map_err(|error| Error::in_file(&change.path, error))?;
        }
    }
    Ok(())
}

fn copy(original: &Path, rest: &Rest, draft: &Path) -> io::Result<()> {
    let flags = libc::O_NOFOLLOW | libc::O_NONBLOCK;
    let from = File::options().read(true).custom_flags(flags).open(original)?;
    copy_ranges(&from, &File::options().write(true).open(draft)?, &rest.kept)
}
