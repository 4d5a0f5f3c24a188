//! A checkpoint has only what the job wrote into one of the user's files. In the job's own folder,
//! the original gives the rest.

use std::{
    fs::File,
    io::{self, Read, Seek, SeekFrom},
    os::unix::fs::OpenOptionsExt,
    path::Path,
};

use gridspan_model::folder::{ChangeSet, Content, Origin, Rest};
use gridspan_storage::{base::original, exports};

use super::Target;
use crate::Error;

/// Turns each patch whose original is in its place into a file. The original is kept beside that,
/// since an attempt that follows an interrupted one could not make the file again without it.
pub fn widen(target: &Target, changes: &mut ChangeSet) {
    for change in &mut changes.changes {
        let (Some(rest), Some(entry)) = (&change.rest, &mut change.now) else { continue };
        let there = target.place(&change.path).and_then(|place| original(&place.path));
        if let Content::Patch { start, extents, .. } = &mut entry.content
            && there.is_ok_and(|it| it.is_some_and(|it| it.stamp == rest.original.stamp))
        {
            extents.iter_mut().for_each(|it| it.offset = it.offset.saturating_add(*start));
            entry.content = Content::File { bytes: rest.bytes, extents: std::mem::take(extents) };
            let (path, original) = (change.path.clone(), rest.original.clone());
            (change.was, change.origin) = (None, Some(Origin { path, original, is_intact: false }));
        }
    }
}

/// Completes the downloaded drafts of those files. It blocks.
pub fn fill(target: &Target, changes: &ChangeSet) -> Result<(), Error> {
    for (number, change) in changes.changes.iter().enumerate() {
        if let (Some(rest), Some(entry)) = (&change.rest, &change.now)
            && matches!(entry.content, Content::File { .. })
        {
            let place = target.place(&change.path);
            let copied = place.and_then(|it| copy(&it.path, rest, &target.draft(number)));
            copied.map_err(|error| Error::in_file(&change.path, error))?;
        }
    }
    Ok(())
}

fn copy(original: &Path, rest: &Rest, draft: &Path) -> io::Result<()> {
    let flags = libc::O_NOFOLLOW | libc::O_NONBLOCK;
    let mut from = File::options().read(true).custom_flags(flags).open(original)?;
    let mut to = File::options().write(true).open(draft)?;
    for range in &rest.kept {
        from.seek(SeekFrom::Start(range.start))?;
        to.seek(SeekFrom::Start(range.start))?;
        io::copy(&mut (&from).take(range.end.saturating_sub(range.start)), &mut to)?;
    }
    match exports::stamp(&from.metadata()?) == rest.original.stamp {
        true => Ok(()),
        false => Err(io::Error::other("it has changed while it was read")),
    }
}
