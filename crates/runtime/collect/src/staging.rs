//! Unpacks a job's archive into a hidden folder, where every fault shows before the user's files are touched.

use std::{
    ffi::OsString,
    fs::{self, File},
    io::{self, BufReader, Read, Seek, Write},
    os::unix::{
        ffi::OsStringExt,
        fs::{DirBuilderExt, OpenOptionsExt},
    },
    path::{Path, PathBuf},
};

use tar::{Archive, EntryType};
use tempfile::TempDir;

use crate::{
    Error, Globs, MOST_PATH_BYTES, PRINTED_EXTENSION, RESERVED, UNCOLLECTED_EXTENSION, at,
    is_plain,
    placing::{self, Replaced, Withheld},
};

const BUFFER_BYTES: usize = 256 << 10;

/// Up to this many files are synced one by one. Syncing the whole file system is one call however
/// many there are, but waits for what other programs have written too.
const MOST_SYNCED_SINGLY: u64 = 64;

/// A job's files, unpacked but not yet in their places. They go when this is dropped.
pub struct Staged {
    /// In the user's folder. It has no link in it, so no path leads out of it.
    draft: TempDir,
    folder: PathBuf,
    /// Only of the files that will replace one. A draft's mode cannot tell this from the user's `umask`.
    withheld: Withheld,
    pub files: u64,
    pub uncollected: Option<Uncollected>,
}

/// The chunks that have left files which were not collected.
#[derive(Clone, Debug, PartialEq)]
pub struct Uncollected {
    pub chunks: u64,
    pub first_chunk: u64,
    /// Empty if the chunk has not said.
    pub first_path: PathBuf,
}

/// What an entry of the archive is.
enum Part {
    /// It begins the piece of the chunk with this number.
    Printed(u64),
    Uncollected,
    Folder(PathBuf),
    File(PathBuf),
}

impl Staged {
    /// What the chunks have printed goes to `printed`, in their order. No table of all names is
    /// kept: it is the file system that notices one which comes twice.
    pub fn unpack(
        archive: &File,
        globs: &Globs,
        folder: &Path,
        printed: &mut dyn Write,
    ) -> Result<Self, Error> {
        let draft = TempDir::with_prefix_in(format!("{RESERVED}-"), folder).map_err(at(folder))?;
        let mut staged = Self {
            draft,
            folder: folder.into(),
            withheld: Withheld::new(),
            files: 0,
            uncollected: None,
        };
        let mut chunk = 0;
        for entry in open(archive)?.entries()? {
            let mut entry = entry?;
            let made = match part_of(&entry, globs)? {
                Part::Printed(number) => {
                    chunk = number;
                    copy(&mut entry, printed)?;
                    continue;
                }
                Part::Uncollected => {
                    staged.note_uncollected(chunk, entry)?;
                    continue;
                }
                Part::Folder(path) => {
                    let mode = mode_for(entry.header().mode()? | 0o100);
                    staged.make_folder(&path, mode).map_err(|why| (path, why))
                }
                Part::File(path) => staged.write(&path, &mut entry).map_err(|why| (path, why)),
            };
            if let Err((path, why)) = made {
                use io::ErrorKind::{AlreadyExists, NotADirectory};
                return Err(match why.kind() {
                    AlreadyExists | NotADirectory => clash(archive, globs, chunk, &path)?,
                    _ => at(&folder.join(path))(why),
                });
            }
        }
        Ok(staged)
    }

    fn note_uncollected(&mut self, chunk: u64, entry: impl Read) -> io::Result<()> {
        let mut name = Vec::new();
        entry.take(MOST_PATH_BYTES as u64).read_to_end(&mut name)?;
        let first_path = OsString::from_vec(name).into();
        let first = Uncollected { chunks: 0, first_chunk: chunk, first_path };
        self.uncollected.get_or_insert(first).chunks += 1;
        Ok(())
    }

    /// If several chunks leave it, it has the mode of the first.
    fn make_folder(&self, path: &Path, mode: u32) -> io::Result<()> {
        let path = self.draft.path().join(path);
        fs::create_dir_all(path.parent().expect("it lies in the draft"))?;
        fs::DirBuilder::new().recursive(true).mode(mode).create(path)
    }

    fn write(&mut self, path: &Path, entry: &mut tar::Entry<impl Read>) -> io::Result<()> {
        let mode = mode_for(entry.header().mode()?);
        let withheld = [0o070, 0o007].into_iter().filter(|rights| mode & rights == 0).sum();
        if withheld != 0 && self.folder.join(path).exists() {
            self.withheld.insert(path.into(), withheld);
        }
        let path = self.draft.path().join(path);
        let create = || File::options().write(true).create_new(true).mode(mode).open(&path);
        let mut file = match create() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                fs::create_dir_all(path.parent().expect("it lies in the draft"))?;
                create()?
            }
            created => created?,
        };
        self.files += 1;
        copy(entry, &mut file)
    }

    /// Whether this path, from the user's folder, is among the job's files.
    pub fn has(&self, path: &Path) -> bool {
        self.draft.path().join(path).exists()
    }

    /// Syncs the files, and moves them to their places. Nothing is moved if any place is not free.
    pub fn place(self) -> Result<Option<Replaced>, Error> {
        let draft = File::open(self.draft.path())?;
        let syncs_singly = self.files <= MOST_SYNCED_SINGLY;
        placing::place(&draft, &self.folder, &self.withheld, syncs_singly)
    }
}

/// What to ask for, before the user's `umask`: every right for those whom the kernel has let read.
fn mode_for(archived: u32) -> u32 {
    let readers = archived & 0o044 | 0o400;
    readers | readers >> 1 | if archived & 0o100 != 0 { readers >> 2 } else { 0 }
}

fn open(mut archive: &File) -> io::Result<Archive<impl Read>> {
    archive.rewind()?;
    Ok(Archive::new(BufReader::with_capacity(BUFFER_BYTES, archive)))
}

/// An entry that is cut short would otherwise just end.
fn copy(entry: &mut tar::Entry<impl Read>, sink: &mut dyn Write) -> io::Result<()> {
    let bytes = entry.size();
    let mut content = BufReader::with_capacity(BUFFER_BYTES.min(bytes as usize).max(1), entry);
    let mut copied = 0;
    while let step @ [_, ..] = io::BufRead::fill_buf(&mut content)? {
        let length = step.len();
        sink.write_all(step)?;
        io::BufRead::consume(&mut content, length);
        copied += length as u64;
    }
    if copied == bytes { Ok(()) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
}

/// The archive comes from other people's machines, so its names are checked again here.
fn part_of(entry: &tar::Entry<impl Read>, globs: &Globs) -> Result<Part, Error> {
    let path = entry.path()?.into_owned();
    let kind = entry.header().entry_type();
    let is_taken = is_plain(&path) && globs.take(&path);
    let own = path.strip_prefix(RESERVED).ok().and_then(|name| name.to_str()?.split_once('.'));
    match (own.map(|(number, extension)| (number.parse(), extension)), kind) {
        (Some((Ok(number), PRINTED_EXTENSION)), EntryType::Regular) => Ok(Part::Printed(number)),
        (Some((Ok(_), UNCOLLECTED_EXTENSION)), EntryType::Regular) => Ok(Part::Uncollected),
        (None, EntryType::Directory) if is_taken => Ok(Part::Folder(path)),
        (None, EntryType::Regular) if is_taken => Ok(Part::File(path)),
        _ => Err(Error::Refused(format!("the result holds {path:?}, which no chunk may leave"))),
    }
}

/// Reads the archive again, to name the earlier chunk whose file is in the way of this one.
fn clash(archive: &File, globs: &Globs, chunk: u64, path: &Path) -> Result<Error, Error> {
    let mut earlier = 0;
    for entry in open(archive)?.entries()? {
        let name = match part_of(&entry?, globs)? {
            Part::Printed(number) if number == chunk => break,
            Part::Printed(number) => {
                earlier = number;
                continue;
            }
            Part::File(other) if path.starts_with(&other) => other,
            Part::File(other) | Part::Folder(other) if other.starts_with(path) => path.into(),
            _ => continue,
        };
        return Ok(Error::Refused(format!(
            "chunks {earlier} and {chunk} have both left {name:?}: give each chunk's files names \
             of their own"
        )));
    }
    let why = "and this disk takes it for another of the job's names";
    Ok(Error::Refused(format!("chunk {chunk} has left {path:?}, {why}")))
}
