//! Whether a program may have chosen among files by their dates.
//!
//! A look at a file tells its date, and few programs care. One that looks at several files of data and
//! opens only some may have taken the newest, so only then do dates count.

use std::{collections::HashSet, path::Path};

use super::{Found, Sight, Sighted};

/// The files of data that a program has looked at.
pub(super) struct Choice<'a> {
    looked_at: HashSet<&'a Path>,
    /// The folders of those that it has passed over, and of those that it has opened.
    folders: [HashSet<&'a Path>; 2],
    /// They all lie in one folder whose order is noted, which says all that their dates would.
    is_ordered: bool,
}

impl<'a> Choice<'a> {
    pub(super) fn among(seen: impl Iterator<Item = (&'a Sighted, Found)> + Clone) -> Self {
        let dated = seen.clone().filter(|(sighted, _)| sighted.sight == Sight::Dated);
        let dated = HashSet::<&Path>::from_iter(dated.map(|(sighted, _)| &*sighted.path));
        let files = |sight| {
            let is_wanted = |(sighted, found): &(&Sighted, Found)| {
                sighted.sight == sight
                    && matches!(found, Found::File { .. })
                    && dated.contains(&*sighted.path)
            };
            HashSet::<&Path>::from_iter(
                seen.clone().filter(is_wanted).map(|(sighted, _)| &*sighted.path),
            )
        };
        let [looked_at, opened] = [Sight::Looked, Sight::Opened].map(files);
        let mut folders = [HashSet::new(), HashSet::new()];
        for &file in &looked_at {
            folders[usize::from(opened.contains(file))].extend(file.parent());
        }
        let orders_all = |(folder, found): (&Sighted, Found)| {
            // A folder that is too large has an empty order.
            matches!(found, Found::Order(order) if order != *blake3::hash(&[]).as_bytes())
                && folders.iter().flatten().all(|parent| **parent == *folder.path)
        };
        let is_ordered = seen.clone().any(orders_all);
        Self { looked_at, folders, is_ordered }
    }

    pub(super) fn may_depend_on(&self, sighted: &Sighted) -> bool {
        let is_files_date =
            sighted.sight == Sight::Dated && self.looked_at.contains(&*sighted.path);
        !is_files_date
            || self.looked_at.len() > 1 && !self.folders[0].is_empty() && !self.is_ordered
    }

    pub(super) fn was_made_in(&self, folder: &Path) -> bool {
        self.folders.iter().all(|folders| folders.contains(folder))
    }
}
