//! Refuses a glob that has lost files since the user's last job on it.
//!
//! The scheduler does so from a summary, wherever that job was submitted. The user's home has the
//! whole list, which misses no file and can name those that are gone.

use std::{
    collections::BTreeSet,
    fs, io,
    path::{Component, Path, PathBuf},
};

use gridspan_model::{
    Site, codec,
    job::{Glob, Listing, ListingWriter},
};
use gridspan_protocol::request::{Request, Response};
use gridspan_storage::input::first_folder;

use crate::{Client, Error, client::unexpected};

/// In the user's home.
const FOLDER: &str = "globs";

/// More names would hide the rest of what a command prints.
const MOST_NAMED: usize = 20;

/// What one glob matches now.
pub(crate) struct Matched {
    pub site: Site,
    pub pattern: PathBuf,
    pub listing: Listing,
}

impl Matched {
    /// The same under the name that all spellings of its folder share, if that is another. Its site says
    /// which folder that is, as the matches name it and without links.
    pub fn spelt_plainly(&self, real_folder: Option<(PathBuf, PathBuf)>) -> Option<Self> {
        let respell_below = |folder: Option<&Path>, path: &Path| {
            let rest = folder.and_then(|folder| path.strip_prefix(folder).ok());
            match real_folder.as_ref().zip(rest) {
                Some(((_, real), rest)) => without_dots(&real.join(rest)),
                None => without_dots(path),
            }
        };
        let named = real_folder.as_ref().map(|(named, _)| named.as_path());
        let respell = |path: &Path| respell_below(named, path);
        let pattern = respell_below(first_folder(&self.pattern), &self.pattern);
        if pattern.as_os_str() == self.pattern.as_os_str() {
            return None;
        }
        let mut listing = ListingWriter::default();
        for mut segment in self.listing.segments().flatten() {
            segment.input.file.path = respell(&segment.input.file.path);
            listing.push_segment(&segment);
        }
        Some(Self { site: self.site, pattern, listing: listing.finish() })
    }

    /// `globs` is how many the job has in all.
    pub fn summary(&self, globs: usize) -> Glob {
        let paths = paths(&self.listing);
        Glob::new(self.site, &self.pattern, paths.iter().map(PathBuf::as_path), globs)
    }

    fn recorded(&self, home: &Path) -> Option<Listing> {
        fs::read(self.path(home)).ok().and_then(|bytes| codec::decode(&bytes).ok())
    }

    /// Fails if the record of this glob in `home` has files that are gone.
    pub fn require_no_loss(&self, home: &Path) -> Result<(), Error> {
        let earlier = self.recorded(home);
        let now = paths(&self.listing);
        let lost = Vec::from_iter(earlier.iter().flat_map(paths).filter(|it| !now.contains(it)));
        if lost.is_empty() {
            return Ok(());
        }
        let named = lost.iter().take(MOST_NAMED).map(|path| path.display().to_string());
        let more =
            (lost.len() > MOST_NAMED).then(|| format!("and {} more", lost.len() - MOST_NAMED));
        let files = Vec::from_iter(named.chain(more)).join(", ");
        Err(Error::Invalid(Glob::refusal(&self.name(), &files)))
    }

    /// Replaces that record. A home that cannot be written to leaves the check to the scheduler.
    pub fn record(&self, home: &Path) -> io::Result<()> {
        let record = self.path(home);
        let folder = record.parent().expect("it is in the home");
        fs::create_dir_all(folder)?;
        let draft = tempfile::NamedTempFile::new_in(folder)?;
        fs::write(&draft, codec::encode(&self.listing))?;
        Ok(draft.persist(record).map(drop)?)
    }

    fn name(&self) -> String {
        format!("{}:{}", self.site, self.pattern.display())
    }

    fn path(&self, home: &Path) -> PathBuf {
        home.join(FOLDER).join(&blake3::hash(self.name().as_bytes()).to_hex()[..32])
    }
}

impl Client {
    /// Holds each path against the scheduler's summary, which finds more than two summaries show.
    pub(crate) async fn require_no_hidden_loss(&self, matched: &[Matched]) -> Result<(), Error> {
        for glob in matched {
            let earlier = match self.read(Request::LastGlob(glob.name())).await? {
                Response::LastGlob(Some(earlier)) => earlier,
                Response::LastGlob(None) => continue,
                other => return Err(unexpected(other)),
            };
            let now = paths(&glob.listing);
            let recorded = self.home.as_ref().and_then(|home| glob.recorded(home));
            let count = move || match recorded.as_ref().map(paths) {
                Some(then) if earlier.is_of(then.iter().map(PathBuf::as_path)) => {
                    Some(then.difference(&now).count() as u64)
                }
                _ => earlier.lost_among(now.iter().map(PathBuf::as_path)),
            };
            let lost = tokio::task::spawn_blocking(count).await.expect("counting does not panic");
            return Err(Error::Invalid(match lost {
                Some(0) => continue,
                Some(lost) => Glob::refusal(&glob.name(), &format!("at least {lost}")),
                None => format!(
                    "{} has gained so many files since your last job on it, which came from another \
                     machine, that it may have lost others unseen. {}",
                    glob.name(),
                    Glob::ADVICE
                ),
            }));
        }
        Ok(())
    }
}

fn without_dots(path: &Path) -> PathBuf {
    let mut plain = PathBuf::new();
    for part in path.components().filter(|part| *part != Component::CurDir) {
        match part {
            Component::ParentDir if plain.file_name().is_some() => _ = plain.pop(),
            _ => plain.push(part),
        }
    }
    plain
}

fn paths(listing: &Listing) -> BTreeSet<PathBuf> {
    listing.segments().flatten().map(|segment| segment.input.file.path).collect()
}
