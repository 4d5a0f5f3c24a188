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
    /// Otherwise, the folders that it has listed, and below which it has both passed over and opened some.
    listed_above: Vec<&'a Path>,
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
        let above = folders.each_ref().map(|folders| {
            HashSet::<&Path>::from_iter(folders.iter().flat_map(|folder| folder.ancestors()))
        });
        let listed = seen.filter(|(sighted, found)| {
            !is_ordered && sighted.sight == Sight::Opened && matches!(found, Found::Folder(_))
        });
        let listed = listed.map(|(sighted, _)| &*sighted.path);
        let listed_above =
            listed.filter(|folder| above.iter().all(|all| all.contains(folder))).collect();
        Self { looked_at, folders, is_ordered, listed_above }
    }

    pub(super) fn may_depend_on(&self, sighted: &Sighted) -> bool {
        let is_files_date =
            sighted.sight == Sight::Dated && self.looked_at.contains(&*sighted.path);
        !is_files_date
            || self.looked_at.len() > 1 && !self.folders[0].is_empty() && !self.is_ordered
    }

    /// For a folder's order, or a file's own date.
    pub(super) fn was_made_by(&self, path: &Path) -> bool {
        self.folders.iter().all(|folders| folders.contains(path))
            || self.looked_at.contains(path)
                && self.listed_above.iter().any(|folder| path.starts_with(folder))
    }
}
