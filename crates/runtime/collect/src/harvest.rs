//! Takes a chunk's files out of its kernel's working folder, and writes its piece of the archive.

use std::{
    ffi::{OsStr, OsString},
    fs::File,
    io::{self, BufWriter, Read, Write},
    mem::ManuallyDrop,
    os::{fd::AsRawFd, unix::ffi::OsStrExt},
    path::{Path, PathBuf},
};

use rustix::fs::{AtFlags, FileType, Mode, Stat, Timespec, fchmod, renameat, unlinkat};
use tar::{Builder, EntryType, Header};
use tempfile::TempDir;

use crate::{
    Error, Globs, MOST_LEVELS, MOST_PATH_BYTES, PRINTED_EXTENSION, RESERVED, UNCOLLECTED_EXTENSION,
    at,
    folders::{describe, names_in, open_file, open_folder},
    is_cache, is_plain,
};

/// Their names are held in memory until the piece is written.
const MOST_FILES: usize = 1_000_000;

const BLOCK_BYTES: u64 = 512;
const BUFFER_BYTES: usize = 128 << 10;

/// A kernel's working folder, once a chunk has ended in it.
pub struct WorkingFolder {
    pub path: PathBuf,
    /// What the kernel was given there, by relative paths. Those folders stay, and those links are
    /// not the kernel's.
    pub given: Vec<PathBuf>,
    /// An older file that is not collected was left by an earlier chunk.
    pub since: Timespec,
}

/// What one chunk has left. Its collected files are out of the kernel's folder, and go when this does.
#[derive(Default)]
pub struct Harvest {
    entries: Vec<Entry>,
    /// The first file that is not collected.
    pub uncollected: Option<PathBuf>,
    /// The first that only the dot of a folder at the top keeps from a glob, and that is in no well-known
    /// cache. It may still be a library's, so it is named if no other is, and fails no attempt.
    pub passed_over: Option<PathBuf>,
    /// Has each file under its place among the entries.
    stash: Option<(TempDir, File)>,
}

struct Entry {
    path: PathBuf,
    /// `None` for a folder.
    bytes: Option<u64>,
    mode: u32,
}

struct Walk<'a> {
    folder: &'a WorkingFolder,
    globs: &'a Globs,
    scratch: &'a Path,
    harvest: Harvest,
}

impl WorkingFolder {
    /// Moves the files that `globs` take to a new folder in `scratch`, which is on the same file
    /// system. It follows no link, and it blocks.
    pub fn harvest(&self, globs: &Globs, scratch: &Path) -> Result<Harvest, Error> {
        let top = open_folder(rustix::fs::CWD, self.path.as_os_str()).map_err(unreadable("."))?;
        let mut walk = Walk { folder: self, globs, scratch, harvest: Harvest::default() };
        walk.visit_folder(&top, Path::new(""), 0).map(|()| walk.harvest)
    }
}

impl Walk<'_> {
    fn visit_folder(&mut self, folder: &File, path: &Path, level: usize) -> Result<(), Error> {
        let names = names_in(folder).and_then(Iterator::collect::<Result<Vec<OsString>, _>>);
        let mut names = names.map_err(unreadable(path))?;
        names.sort();
        for name in names {
            let path = path.join(&name);
            // The working folder is also the kernel's home, in which libraries keep their caches.
            let is_hidden = path.as_os_str().as_bytes().starts_with(b".");
            // A file at the top that only its dot keeps from a glob may be a result.
            if level == 0
                && is_hidden
                && self.globs.pass_over(&path)
                && !self.globs.take(&path)
                && let Ok((FileType::RegularFile, about)) = describe(folder, &name)
            {
                self.note_uncollected(path, &about);
                continue;
            }
            if level == 0
                && is_hidden
                && !self.globs.is_empty()
                && self.harvest.passed_over.is_none()
            {
                self.harvest.passed_over = self.find_passed_over(folder, &path);
            }
            if is_hidden && !self.globs.name_hidden_files() {
                continue;
            }
            let is_taken = self.globs.take(&path);
            if is_taken {
                self.require_room(&path, level)?;
            }
            let is_given = self.folder.given.iter().any(|given| given.starts_with(&path));
            // A long-lived kernel may be removing its scratch files just now.
            let (kind, about) = match describe(folder, &name) {
                Err(_) if !is_taken => continue,
                described => described.map_err(unreadable(&path))?,
            };
            match kind {
                FileType::Directory if level < MOST_LEVELS => {
                    let inner = match open_folder(folder, &name) {
                        Err(_) if !is_taken && !is_given => {
                            self.note_uncollected(path, &about);
                            continue;
                        }
                        opened => opened.map_err(unreadable(&path))?,
                    };
                    let is_new = is_taken && !is_given;
                    if is_new {
                        let entry =
                            Entry { path: path.clone(), bytes: None, mode: mode_of(&about) };
                        self.harvest.entries.push(entry);
                    }
                    self.visit_folder(&inner, &path, level + 1)?;
                    if is_new {
                        // Otherwise a long-lived kernel's next chunk would seem to have made it.
                        let _ = unlinkat(folder, &name, AtFlags::REMOVEDIR);
                    }
                }
                FileType::RegularFile if is_taken => self.take(folder, &name, path, &about)?,
                FileType::RegularFile if !is_hidden => self.note_uncollected(path, &about),
                _ if is_given || is_hidden => {}
                // Links, pipes and sockets hold no data, so only one that a glob asks for is missed.
                _ if is_taken => self.note_uncollected(path, &about),
                _ => {}
            }
        }
        Ok(())
    }

    /// At or below `path`, whose last name is one in `folder`.
    fn find_passed_over(&self, folder: &File, path: &Path) -> Option<PathBuf> {
        if is_cache(path) || !is_plain(path) || self.globs.take(path) {
            return None;
        }
        let name = path.file_name()?;
        let (kind, about) = describe(folder, name).ok()?;
        if kind == FileType::RegularFile {
            return (self.is_this_chunks(&about) && self.globs.pass_over(path))
                .then(|| path.into());
        }
        let inner = open_folder(folder, name).ok()?;
        let mut names = Vec::from_iter(names_in(&inner).ok()?.map_while(Result::ok));
        names.sort();
        names.iter().find_map(|name| self.find_passed_over(&inner, &path.join(name)))
    }

    fn require_room(&self, path: &Path, level: usize) -> Result<(), Error> {
        let why = if level >= MOST_LEVELS || path.as_os_str().len() > MOST_PATH_BYTES {
            format!("a path of over {MOST_PATH_BYTES} bytes or {MOST_LEVELS} levels: {path:?}")
        } else if self.harvest.entries.len() >= MOST_FILES {
            format!("over {MOST_FILES} files")
        } else {
            return Ok(());
        };
        Err(Error::Refused(format!("--collect cannot take {why}")))
    }

    fn is_this_chunks(&self, about: &Stat) -> bool {
        let changed = Timespec { tv_sec: about.st_ctime as _, tv_nsec: about.st_ctime_nsec as _ };
        changed >= self.folder.since
    }

    fn note_uncollected(&mut self, path: PathBuf, about: &Stat) {
        if self.is_this_chunks(about) {
            self.harvest.uncollected.get_or_insert(path);
        }
    }

    fn take(
        &mut self,
        folder: &File,
        name: &OsStr,
        path: PathBuf,
        about: &Stat,
    ) -> Result<(), Error> {
        let (_, stash) = match &mut self.harvest.stash {
            Some(stash) => stash,
            none => {
                let made = TempDir::with_prefix_in("collected-", self.scratch)?;
                let opened = File::open(made.path())?;
                none.insert((made, opened))
            }
        };
        let place = self.harvest.entries.len().to_string();
        let rename = || renameat(folder, name, &*stash, &place);
        // The kernel may have made its folder read-only.
        let moved = rename().or_else(|_| fchmod(folder, Mode::RWXU).and_then(|()| rename()));
        moved.map_err(unreadable(&path))?;
        let mode = mode_of(about);
        self.harvest.entries.push(Entry { path, bytes: Some(about.st_size as u64), mode });
        Ok(())
    }
}

/// Says who may read it, and whether it is a program. The user's `umask` decides who may write.
fn mode_of(about: &Stat) -> u32 {
    let readers = about.st_mode & 0o044 | 0o400;
    let runs = about.st_mode & 0o100 != 0;
    0o200 | readers | if runs { readers >> 2 } else { 0 }
}

fn unreadable(path: impl AsRef<Path>) -> impl Fn(rustix::io::Errno) -> Error {
    move |error| Error::Refused(format!("cannot collect {:?}: {error}", path.as_ref()))
}

impl Harvest {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// No less than [`write`](Self::write) writes.
    pub fn most_bytes(&self, printed: &File) -> io::Result<u64> {
        const OWN_ENTRIES_BYTES: u64 = 8 << 10;
        let of_entry = |entry: &Entry| {
            let framing = 4 * BLOCK_BYTES + entry.path.as_os_str().len() as u64;
            entry.bytes.unwrap_or(0).saturating_add(framing)
        };
        let own_bytes = OWN_ENTRIES_BYTES + printed.metadata()?.len();
        Ok(self.entries.iter().map(of_entry).fold(own_bytes, u64::saturating_add))
    }

    /// Writes the piece of the chunk with this number. `printed` is its standard output. It blocks.
    pub fn write(self, number: u64, printed: &File, sink: impl Write) -> Result<(), Error> {
        let mut sink = BufWriter::with_capacity(BUFFER_BYTES, sink);
        // Dropping it would add the marker that ends an archive.
        let mut piece = ManuallyDrop::new(Builder::new(&mut sink));
        let own = |extension| PathBuf::from(format!("{RESERVED}/{number}.{extension}"));
        // The kernel shares the position of its own descriptor.
        let printed = File::open(format!("/proc/self/fd/{}", printed.as_raw_fd()))?;
        let printed_bytes = printed.metadata()?.len();
        append(&mut piece, &Entry::file(own(PRINTED_EXTENSION), printed_bytes), printed)?;
        let left = self.uncollected.as_ref().or(self.passed_over.as_ref());
        if let Some(name) = left.map(|path| path.as_os_str().as_bytes()) {
            let name = &name[..name.len().min(MOST_PATH_BYTES)];
            append(&mut piece, &Entry::file(own(UNCOLLECTED_EXTENSION), name.len() as u64), name)?;
        }
        for (place, entry) in self.entries.iter().enumerate() {
            let (Some(bytes), Some((_, stash))) = (entry.bytes, &self.stash) else {
                append(&mut piece, entry, io::empty())?;
                continue;
            };
            let file = open_file(stash, place.to_string().as_ref());
            let file = file.map_err(unreadable(&entry.path))?;
            append(&mut piece, entry, &file)?;
            if !file.metadata().is_ok_and(|about| about.is_file() && about.len() == bytes) {
                return Err(still_written(entry));
            }
        }
        Ok(sink.flush()?)
    }
}

impl Entry {
    fn file(path: PathBuf, bytes: u64) -> Self {
        Self { path, bytes: Some(bytes), mode: 0o644 }
    }
}

fn append(piece: &mut Builder<impl Write>, entry: &Entry, content: impl Read) -> Result<(), Error> {
    let bytes = entry.bytes.unwrap_or(0);
    let mut header = Header::new_gnu();
    header.set_entry_type(entry.bytes.map_or(EntryType::Directory, |_| EntryType::Regular));
    header.set_size(bytes);
    header.set_mode(entry.mode);
    header.set_uid(0);
    header.set_gid(0);
    let mut content = content.take(bytes);
    piece.append_data(&mut header, &entry.path, &mut content).map_err(at(&entry.path))?;
    if content.limit() == 0 { Ok(()) } else { Err(still_written(entry)) }
}

fn still_written(entry: &Entry) -> Error {
    Error::Refused(format!("{:?} was still being written when its chunk had ended", entry.path))
}
