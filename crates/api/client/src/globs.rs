//! Remembers which files each glob has matched, so that the next job on it can warn of lost ones.
//!
//! A survey usually only grows. A file that is gone may have been deleted by mistake, and the image
//! would then lack its shots with nothing else to show for it.

use std::{
    collections::BTreeSet,
    fs, io,
    path::{Path, PathBuf},
};

use gridspan_model::{codec, job::Listing};

use crate::Error;

/// In the user's home.
const FOLDER: &str = "globs";

/// More names would hide the rest of what a command prints.
const MOST_NAMED: usize = 20;

/// What one glob matches now.
pub struct Matched {
    /// With its site, unless that is the user's own.
    pub name: PathBuf,
    pub listing: Listing,
}

impl Matched {
    /// Replaces the record of this glob, and returns a warning if it had more files. A user who has no
    /// `home`, and so runs only `--local` jobs, has the record in their cache.
    pub fn record(&self, home: Option<&Path>) -> Option<String> {
        let home = home.map(Path::to_owned).or_else(gridspan_software::user_cache)?;
        let glob = self.name.display().to_string();
        let record = home.join(FOLDER).join(&blake3::hash(glob.as_bytes()).to_hex()[..32]);
        let earlier = fs::read(&record).ok().and_then(|bytes| codec::decode(&bytes).ok());
        let now = paths(&self.listing);
        let lost = Vec::from_iter(earlier.iter().flat_map(paths).filter(|it| !now.contains(it)));
        let written = self.write(&record).map_err(|error| Error::in_file(&record, error));
        if lost.is_empty() {
            let unwatched = |why| format!("files that {glob} loses will go unnoticed: {why}");
            return written.err().map(unwatched);
        }
        let named = lost.iter().take(MOST_NAMED).map(|path| path.display().to_string());
        let more =
            (lost.len() > MOST_NAMED).then(|| format!("and {} more", lost.len() - MOST_NAMED));
        Some(format!(
            "{glob} has lost {} of the files that it matched in your last job: {}",
            lost.len(),
            Vec::from_iter(named.chain(more)).join(", ")
        ))
    }

    fn write(&self, record: &Path) -> io::Result<()> {
        let folder = record.parent().expect("it is in the home");
        fs::create_dir_all(folder)?;
        let draft = tempfile::NamedTempFile::new_in(folder)?;
        fs::write(&draft, codec::encode(&self.listing))?;
        Ok(draft.persist(record).map(drop)?)
    }
}

fn paths(listing: &Listing) -> BTreeSet<PathBuf> {
    listing.segments().flatten().map(|segment| segment.input.file.path).collect()
}
