//! Answers an MPI job's queries about the user's folder or a site's exports. It keeps no state, so
//! the client and any host that sees the files answer alike.

mod followed;
mod search;
mod secrets;
mod watcher;

use std::{
    fs::{self, File, Metadata},
    io::{self, ErrorKind},
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use gridspan_model::{
    Digest, Site,
    base::{
        Answer, BLOCK_BYTES, EXTENT_BLOCKS, Extent, Listing, Query, Question, Refusal, Reply,
        block_range,
    },
    codec,
    export::{Access, Rules},
    folder::{Kind, Original, RawPath},
};

pub(crate) use self::secrets::is_home;
pub use self::{
    followed::Followed,
    search::{Finds, Search, find_secret},
    secrets::{CREDENTIALS, Secrets, is_secret},
};
use crate::exports::{self, by_handle};

/// What a client keeps in the working directory for a job has a name that begins so.
pub const STATE_PREFIX: &str = ".gridspan-job-";

/// A listing travels as one value. This is about 250,000 entries.
const MAX_LISTING_BYTES: usize = 15 << 20;

/// The folders that one machine serves to one job.
pub struct Server {
    pub roots: Vec<PathBuf>,
    /// Their rules hold for whatever lies in them.
    pub exports: Vec<PathBuf>,
    /// Whose exports they are.
    pub site: Site,
    pub secrets: Secrets,
}

/// A job's working directory, and the folder in it where the client keeps its state.
pub struct Working {
    pub directory: PathBuf,
    pub state: PathBuf,
}

impl Working {
    /// `mark` is the name of the job's marker.
    pub fn of(directory: &Path, mark: Option<&str>) -> Self {
        let name = format!("{}+files", mark.filter(|it| !it.contains('/')).unwrap_or(STATE_PREFIX));
        Self { directory: directory.into(), state: directory.join(name) }
    }
}

/// A handle that cannot read, on something that may be served.
struct Handle {
    file: File,
    found: Metadata,
    real: PathBuf,
    rules: Rules,
}

impl Server {
    /// Blocks.
    pub fn answer(&self, access: &Access, working: &Working, query: &Query) -> Reply {
        let Ok(relative) = query.path.strip_prefix(&working.directory) else {
            return self.answer_from(self.open(access, &query.path), None, query);
        };
        if relative.iter().any(is_state) {
            return Err(Refusal::Missing);
        }
        let mut followed = Followed::load(&working.state);
        loop {
            let mut reply = match followed.before(relative) {
                None => self.answer_from(self.open(access, &query.path), None, query),
                Some(None) => self.answer_from(Err(Refusal::Missing), None, query),
                Some(Some((kept, stamp))) => {
                    self.answer_from(self.open(access, &kept), Some(stamp), query)
                }
            };
            if let Ok(Answer::Listing(listing)) = &mut reply {
                let restore = |(name, found): (RawPath, _)| {
                    followed.original(&relative.join(&*name), Some(found)).map(|it| (name, it))
                };
                *listing = listing.drain(..).filter_map(restore).collect();
            }
            // The client may have begun to follow a file meanwhile.
            match Followed::load(&working.state) {
                now if now == followed => return reply,
                now => followed = now,
            }
        }
    }

    /// A file that is kept in place of a followed one goes by its `former` stamp.
    fn answer_from(
        &self,
        handle: Result<Handle, Refusal>,
        former: Option<u64>,
        query: &Query,
    ) -> Reply {
        let Query { path, what } = query;
        let present = |found: &Metadata| {
            let now = exports::stamp(found);
            former.map_or(now, |former| followed::stamp_of_kept(former, now))
        };
        let file = |stamp| match &handle {
            Ok(it) if it.found.is_file() && present(&it.found) == stamp => Ok(it),
            Ok(_) | Err(Refusal::Missing) => Err(Refusal::Changed),
            Err(other) => Err(other.clone()),
        };
        match *what {
            Question::List => {
                let folder = handle?;
                folder.list().map(Answer::Listing).map_err(|error| match refusal(path, error) {
                    Refusal::Denied(why) if folder.may_be_entered() => {
                        Refusal::Unlistable(format!(
                            "{why}. Gridspan must be able to list each folder on the way to a file"
                        ))
                    }
                    other => other,
                })
            }
            Question::Check { stamp } => file(stamp).map(|_| Answer::Same),
            Question::CheckEmpty => match &handle {
                Ok(it) if it.found.is_file() && it.found.len() == 0 => Ok(Answer::Same),
                Ok(_) | Err(Refusal::Missing) => Err(Refusal::Changed),
                Err(other) => Err(other.clone()),
            },
            Question::Extent { stamp, extent, wants_bytes } => {
                let (handle, mut digests) = (file(stamp)?, Vec::new());
                let (first, mut last) = (extent.saturating_mul(EXTENT_BLOCKS), None);
                handle.read(first, EXTENT_BLOCKS, |bytes| {
                    digests.push(Digest(blake3::hash(&bytes).into()));
                    last = Some(bytes.into());
                })?;
                let export = exports::folder_of(&handle.file).ok();
                let Rules { keep: may_keep, relay: may_relay, .. } = handle.rules;
                let comes_along = wants_bytes && may_relay && handle.found.len() <= BLOCK_BYTES;
                let extent = Extent { digests, export, may_keep, may_relay };
                Ok(Answer::Extent(extent, last.filter(|_| comes_along)))
            }
            Question::Block { stamp, block } => {
                let mut found = Vec::new();
                file(stamp)?.read(block, 1, |bytes| found = bytes)?;
                Ok(Answer::Block(found.into()))
            }
        }
    }

    /// The system says where the handle really leads. So no link leads out, even one that is
    /// swapped meanwhile, and nor does `..`.
    fn open(&self, access: &Access, path: &Path) -> Result<Handle, Refusal> {
        let denied = |why: &str| Refusal::Denied(format!("{}: {why}", path.display()));
        let inside = self.roots.iter().find_map(|root| Some((root, path.strip_prefix(root).ok()?)));
        let (root, rest) = inside.ok_or(Refusal::Missing)?;
        let root = root.canonicalize().map_err(|error| refusal(path, error))?;
        let (real, flags) = (root.join(rest), libc::O_PATH | libc::O_NOFOLLOW);
        let real: PathBuf = real.components().collect();
        let opened = File::options().read(true).custom_flags(flags).open(&real);
        let (found, leads_to, file) = opened
            .and_then(|it| Ok((it.metadata()?, fs::read_link(by_handle(&it))?, it)))
            .map_err(|error| refusal(path, error))?;
        if leads_to != real {
            return Err(Refusal::Missing);
        } else if self.secrets.covers(&root, &real, Some(&found)) {
            return Err(denied("keys are never given to a job"));
        }
        let rules = exports::rules_at(&self.exports, &real).map_err(|error| {
            match refusal(path, error) {
                // Rules that cannot be read allow nothing.
                Refusal::Unreadable(why) => Refusal::Denied(why),
                other => other,
            }
        })?;
        let rules = rules.unwrap_or_default();
        match rules.refusal(access, self.site) {
            Some(why) => Err(denied(&why)),
            None => Ok(Handle { file, found, real, rules }),
        }
    }
}

impl Handle {
    fn may_be_entered(&self) -> bool {
        rustix::fs::statat(&self.file, ".", rustix::fs::AtFlags::empty()).is_ok()
    }

    fn list(&self) -> io::Result<Listing> {
        let mut listing = Listing::new();
        for found in fs::read_dir(by_handle(&self.file))? {
            let found = found?;
            match original(&found.path()) {
                Ok(Some(entry)) if !is_state(&found.file_name()) => {
                    listing.push((RawPath::new(found.file_name()), entry));
                }
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
        listing.sort_by(|a, b| a.0.cmp(&b.0));
        match codec::encode(&listing).len() {
            ..=MAX_LISTING_BYTES => Ok(listing),
            _ => Err(io::Error::other("it has too many entries: spread them over several folders")),
        }
    }

    /// What `take` was given counts only if this succeeds.
    fn read(&self, first: u64, blocks: u64, mut take: impl FnMut(Vec<u8>)) -> Result<(), Refusal> {
        let refuse = |error| refusal(&self.real, error);
        let file = File::open(by_handle(&self.file)).map_err(refuse)?;
        if blocks > 1 {
            exports::watch_mappings(&file);
        }
        let ranges =
            (first..first.saturating_add(blocks)).map(|it| block_range(it, self.found.len()));
        let outcome = ranges.take_while(|it| !it.is_empty()).try_for_each(|range| {
            let mut bytes = vec![0; (range.end - range.start) as usize];
            file.read_exact_at(&mut bytes, range.start).map(|()| take(bytes))
        });
        match exports::stamp(&file.metadata().map_err(refuse)?) == exports::stamp(&self.found) {
            true => outcome.map_err(refuse),
            false => Err(Refusal::Changed),
        }
    }
}

/// `None` for what is neither a file, a folder nor a link.
pub fn original(path: &Path) -> io::Result<Option<Original>> {
    let found = path.symlink_metadata()?;
    let kind = match found.file_type() {
        it if it.is_file() => Kind::File,
        it if it.is_dir() => Kind::Directory,
        it if it.is_symlink() => Kind::Link(RawPath::new(path.read_link()?)),
        _ => return Ok(None),
    };
    let modified = found.mtime().saturating_mul(1_000_000_000).saturating_add(found.mtime_nsec());
    let (mode, stamp) = (found.mode() & 0o7777, exports::stamp(&found));
    let is_linked = found.is_file() && found.nlink() > 1;
    Ok(Some(Original { kind, mode, bytes: found.len(), modified, stamp, is_linked }))
}

/// The digest that a change set has of one of the user's files.
pub fn digest_of_blocks(blocks: &[Digest]) -> Digest {
    Digest(blake3::hash(&Vec::from_iter(blocks.iter().flat_map(|it| it.0))).into())
}

/// As [`digest_of_blocks`], from the file itself.
pub fn digest_of_file(path: &Path) -> io::Result<Digest> {
    let file = File::options().read(true).custom_flags(libc::O_NOFOLLOW).open(path)?;
    let mut blocks = Vec::new();
    loop {
        let mut hasher = blake3::Hasher::new();
        if hasher.update_reader(io::Read::take(&file, BLOCK_BYTES))?.count() == 0 {
            return Ok(digest_of_blocks(&blocks));
        }
        blocks.push(Digest(hasher.finalize().into()));
    }
}

/// Whether this is the name of what a client keeps for a job.
pub fn is_state(name: &std::ffi::OsStr) -> bool {
    name.as_encoded_bytes().starts_with(STATE_PREFIX.as_bytes())
}

fn refusal(path: &Path, error: io::Error) -> Refusal {
    let why = format!("{}: {error}", path.display());
    match error.kind() {
        ErrorKind::NotFound | ErrorKind::NotADirectory => Refusal::Missing,
        _ if crate::passing::is_passing(&error) => Refusal::Unavailable(why),
        ErrorKind::PermissionDenied => Refusal::Denied(why),
        _ => Refusal::Unreadable(why),
    }
}

#[cfg(test)]
mod tests;
