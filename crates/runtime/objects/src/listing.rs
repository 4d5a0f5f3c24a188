//! Finds objects by their names. A store's listing has no order, and is no snapshot.

use std::{
    io::{self, ErrorKind},
    path::Path,
};

use futures::TryStreamExt;
use gridspan_model::job::bucket_and_key;
use gridspan_storage::input::{KeyGlob, is_glob};
use object_store::{ObjectStore, path::Path as Key};

use crate::{Bucket, Object, invalid, key_of};

/// As many files as one glob may match on a disk.
const MOST_MATCHES: usize = 4_000_000;

impl Bucket {
    /// The objects that a path or a glob names, as it would on a disk, and in the same order. So
    /// whatever exists under its literal name is no pattern.
    pub fn find(&self, pattern: &Path) -> io::Result<Vec<Object>> {
        let key = key_of(pattern)?;
        if let Some(object) = self.describe(&[pattern.into()])?.remove(0) {
            return Ok(vec![object]);
        }
        if !is_glob(pattern) {
            // Only a listing tells a missing bucket from a missing object.
            return self.has_folder(key).map(|_| Vec::new());
        }
        let (text, mut literal) = (key.as_ref(), 0);
        for (slash, _) in text.rmatch_indices('/') {
            let folder = &text[..slash];
            if !is_glob(folder.as_ref()) || self.has_folder(Key::parse(folder).map_err(invalid)?)? {
                literal = slash + 1;
                break;
            }
        }
        let glob = KeyGlob::new(&text[literal..]).map_err(invalid)?;
        let is_wanted = move |key: &str| key.get(literal..).is_some_and(|rest| glob.matches(rest));
        self.list(Key::parse(&text[..literal]).map_err(invalid)?, is_wanted)
    }

    /// All the objects in a folder, at any depth and with hidden names too.
    pub fn all_in(&self, folder: &Path) -> io::Result<Vec<Object>> {
        let (_, text) = bucket_and_key(folder).ok_or(ErrorKind::InvalidInput)?;
        self.list(Key::parse(text).map_err(invalid)?, |_| true)
    }

    fn has_folder(&self, folder: Key) -> io::Result<bool> {
        let mut listing = self.store.list(Some(&folder));
        self.run(async move { Ok(listing.try_next().await?.is_some()) })
    }

    fn list(
        &self,
        folder: Key,
        is_wanted: impl Fn(&str) -> bool + Send + 'static,
    ) -> io::Result<Vec<Object>> {
        let mut listing = self.store.list(Some(&folder));
        let mut found = self.run(async move {
            let mut found = Vec::new();
            while found.len() <= MOST_MATCHES
                && let Some(object) = listing.try_next().await?
            {
                found.extend(is_wanted(object.location.as_ref()).then_some(object));
            }
            Ok(found)
        })?;
        if found.len() > MOST_MATCHES {
            return Err(invalid(format!("it matches more than {MOST_MATCHES} objects")));
        }
        found.sort_by(|one, other| one.location.parts().cmp(other.location.parts()));
        self.without_markers(
            found.iter().map(|object| self.object(object)).collect::<io::Result<_>>()?,
        )
    }

    /// Consoles show a folder by an empty object whose key ends in a slash. The library drops that
    /// slash, so only asking for the key without it tells such a marker from an empty file.
    fn without_markers(&self, mut listed: Vec<Object>) -> io::Result<Vec<Object>> {
        let empty =
            listed.iter().filter(|object| object.bytes == 0).map(|object| object.path.clone());
        let mut described = self.describe(&Vec::from_iter(empty))?.into_iter();
        listed.retain(|object| {
            object.bytes > 0 || described.next().flatten().is_some_and(|object| object.bytes == 0)
        });
        Ok(listed)
    }
}
