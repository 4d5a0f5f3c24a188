//! Release 0.3 made stamps in another way, and its jobs' changes still have those.

use std::{fs::Metadata, os::unix::fs::MetadataExt, path::Path};

use gridspan_model::folder::{ChangeSet, Kind, Original};
use gridspan_storage::exports;

use super::Target;

/// Gives each file that is as such a job found it the stamp that it has today.
pub fn restamp(target: &Target, changes: &mut ChangeSet) {
    let renew = |path: &Path, was: &mut Original| {
        let there = target.place(path).and_then(|place| place.path.symlink_metadata());
        if let Some(there) = there.ok().filter(|it| stamp_of_0_3(it) == was.stamp) {
            was.stamp = exports::stamp(&there);
        }
    };
    for change in changes.changes.iter_mut().filter(|_| changes.seen.is_none()) {
        let files = change.was.iter_mut().map(|was| (&change.path, was));
        let origins = change.origin.iter_mut().map(|it| (&it.path, &mut it.original));
        let files = files.chain(origins).filter(|(_, was)| was.kind == Kind::File);
        files.for_each(|(path, was)| renew(path, was));
    }
}

fn stamp_of_0_3(file: &Metadata) -> u64 {
    let fields =
        [file.mtime(), file.mtime_nsec(), file.ctime(), file.ctime_nsec(), file.ino() as i64];
    let hash = blake3::hash(fields.map(i64::to_le_bytes).as_flattened());
    u64::from_le_bytes(hash.as_bytes().as_chunks().0[0])
}

#[cfg(test)]
mod tests {
    use gridspan_model::folder::{Change, RawPath};
    use gridspan_storage::base::original;

    use super::*;

    #[test]
    fn only_a_file_that_is_as_the_job_found_it_gets_its_present_stamp() {
        let folder = tempfile::tempdir().unwrap();
        let root = folder.path().canonicalize().unwrap();
        let removal = |name: &str| {
            std::fs::write(root.join(name), "old").unwrap();
            let stamp = stamp_of_0_3(&root.join(name).metadata().unwrap());
            let was = original(&root.join(name)).unwrap().map(|it| Original { stamp, ..it });
            Change::new(RawPath::new(name), was, None)
        };
        let mut changes =
            ChangeSet { changes: ["same", "edited"].map(removal).into(), ..ChangeSet::default() };
        let edited = std::fs::File::open(root.join("edited")).unwrap();
        edited.set_modified(std::time::UNIX_EPOCH).unwrap();
        restamp(&Target::new(&root, "job", <_>::default()), &mut changes);
        let is_known = |change: &Change| {
            change.was.as_ref().unwrap().stamp
                == exports::stamp(&root.join(&*change.path).metadata().unwrap())
        };
        assert_eq!(Vec::from_iter(changes.changes.iter().map(is_known)), [true, false]);
    }
}
