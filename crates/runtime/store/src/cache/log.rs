//! The history of a cache disk's index: a header, and records of a length, a checksum and a [`Change`].
//!
//! A disk has two such logs. That of all its entries is not synced, and whatever follows a damaged
//! record in it is fetched again. Kept outputs cannot be, so they are in a second log too, which is
//! synced. Each log makes good the damage to the other.

use std::{
    fs::File,
    io::{self, BufReader, BufWriter, Read, Write},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use gridspan_model::codec;
use gridspan_protocol::cache::{Change, Kind};
use gridspan_transport::wire;
use tempfile::NamedTempFile;

/// A log is written afresh once it has grown to twice its first length and this much more.
const SLACK_BYTES: u64 = 1 << 20;

/// The digit is that of the folder's layout. Each record has its own version.
///
/// A later layout must write its header twice, so that a damaged digit cannot pass for it.
const MAGIC: [u8; 10] = *b"gridcache2";

/// No record of a kept output is longer, which bounds the search for one beyond damage.
const MOST_KEPT_RECORD_BYTES: u64 = 4096;

/// An open log, to which changes are added.
pub struct Log {
    path: PathBuf,
    file: File,
    first_bytes: u64,
    has_failed: bool,
}

impl Log {
    /// Up to the first damaged record. An error of the disk says nothing of the log, and is passed on.
    pub fn read(path: &Path, mut apply: impl FnMut(Change)) -> io::Result<()> {
        let bytes = read_or_empty(path)?;
        let sound = records(bytes.strip_prefix(&MAGIC).unwrap_or_default());
        sound.map_while(|bytes| wire::decode(&bytes).ok()).for_each(&mut apply);
        Ok(())
    }

    /// Every sound record of a log of kept outputs, even beyond damage.
    pub fn read_kept(path: &Path, mut apply: impl FnMut(Change)) -> io::Result<()> {
        let bytes = read_or_empty(path)?;
        let mut rest = bytes.get(MAGIC.len()..).unwrap_or_default();
        while !rest.is_empty() {
            let mut reader = rest.take(MOST_KEPT_RECORD_BYTES);
            let record = records(&mut reader).next();
            rest = if record.is_some() { reader.into_inner() } else { &rest[1..] };
            record.and_then(|bytes| wire::decode(&bytes).ok()).filter(is_kept).map(&mut apply);
        }
        Ok(())
    }

    /// Fails if another release wrote the log in a form that this one would take for damage.
    pub fn check_format(path: &Path) -> Result<(), String> {
        let newer = |why| Err(format!("it is from a newer release of Gridspan: {why}"));
        match open(path) {
            Some((MAGIC, reader)) => records(reader)
                .find_map(|bytes| match codec::check_version(&bytes) {
                    Err(error @ codec::Error::Newer(_)) => Some(error),
                    _ => None,
                })
                .map_or(Ok(()), |error| newer(error.to_string())),
            Some((header @ [name @ .., digit @ b'3'..=b'9'], mut reader))
                if MAGIC.starts_with(&name) =>
            {
                let mut again = [0; MAGIC.len()];
                match reader.read_exact(&mut again).is_ok() && again == header {
                    true => newer(format!("its layout is number {}", char::from(digit))),
                    false => Ok(()),
                }
            }
            // That release wrote no header.
            Some((start, reader)) => match records(start.chain(reader)).next() {
                Some(_) => {
                    Err("it is from Gridspan 0.1.0, which later releases cannot read".into())
                }
                None => Ok(()),
            },
            None => Ok(()),
        }
    }

    /// Replaces the log at `path`, with a file that is first written in the folder `drafts`.
    pub fn create(
        path: &Path,
        drafts: &Path,
        history: impl Iterator<Item = Change>,
    ) -> io::Result<Self> {
        let draft = NamedTempFile::new_in(drafts)?;
        draft.as_file().write_all(&MAGIC)?;
        let mut has_kept = false;
        write(draft.as_file(), history.inspect(|change| has_kept |= is_kept(change)))?;
        if has_kept {
            draft.as_file().sync_data()?;
        }
        let file = draft.persist(path)?;
        if has_kept && let Some(folder) = path.parent() {
            File::open(folder)?.sync_all()?;
        }
        Ok(Self { path: path.into(), first_bytes: file.metadata()?.len(), file, has_failed: false })
    }

    pub fn append(&mut self, changes: Vec<Change>) {
        self.has_failed |= write(&self.file, changes.into_iter()).is_err();
    }

    /// After a failure the log must be written afresh, since a second sync would pass over what the
    /// first has dropped.
    pub fn append_synced(&mut self, change: Change) -> io::Result<()> {
        let outcome = write(&self.file, [change].into_iter()).and_then(|()| self.file.sync_data());
        self.has_failed |= outcome.is_err();
        outcome
    }

    /// Whether it has grown long, missed a change, or been removed.
    pub fn is_due_for_rewriting(&self) -> bool {
        let (Ok(ours), Ok(there)) = (self.file.metadata(), self.path.metadata()) else {
            return true;
        };
        self.has_failed
            || ours.ino() != there.ino()
            || ours.len() > 2 * self.first_bytes + SLACK_BYTES
    }
}

pub fn is_kept(change: &Change) -> bool {
    matches!(change, Change::Add(.., dataset) if dataset.kind == Kind::Kept)
}

fn read_or_empty(path: &Path) -> io::Result<Vec<u8>> {
    std::fs::read(path).or_else(|error| match error.kind() {
        io::ErrorKind::NotFound => Ok(Vec::new()),
        kind => Err(io::Error::new(kind, format!("{}: {error}", path.display()))),
    })
}

fn open(path: &Path) -> Option<([u8; MAGIC.len()], BufReader<File>)> {
    let (mut magic, mut reader) = ([0; MAGIC.len()], BufReader::new(File::open(path).ok()?));
    reader.read_exact(&mut magic).ok().map(|()| (magic, reader))
}

/// Up to the first that is damaged.
fn records(mut reader: impl Read) -> impl Iterator<Item = Vec<u8>> {
    std::iter::from_fn(move || {
        let (mut header, mut bytes) = ([[0; 4]; 2], Vec::new());
        reader.read_exact(header.as_flattened_mut()).ok()?;
        let [length, checksum] = header.map(u32::from_le_bytes);
        let length =
            Some(length).filter(|&it| (1..=wire::MAX_VALUE_BYTES).contains(&(it as usize)))?;
        reader.by_ref().take(length.into()).read_to_end(&mut bytes).ok()?;
        (crc32fast::hash(&bytes) == checksum).then_some(bytes)
    })
}

fn write(file: &File, changes: impl Iterator<Item = Change>) -> io::Result<()> {
    let mut writer = BufWriter::new(file);
    for change in changes {
        let bytes = wire::encode(&change);
        writer.write_all(
            [bytes.len() as u32, crc32fast::hash(&bytes)].map(u32::to_le_bytes).as_flattened(),
        )?;
        writer.write_all(&bytes)?;
    }
    writer.flush()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check(header: &[u8], record: &[u8], checksum: u32) -> Result<(), String> {
        let file = NamedTempFile::new().unwrap();
        let head = [record.len() as u32, checksum].map(u32::to_le_bytes);
        std::fs::write(&file, [header, head.as_flattened(), record].concat()).unwrap();
        Log::check_format(file.path())
    }

    #[test]
    fn another_release_is_told_from_damage() {
        let (own, newer) = ([2; 40], [u8::MAX; 40]);
        let sound = |header, record| check(header, record, crc32fast::hash(record));
        assert_eq!(sound(&MAGIC, &own), Ok(()));
        assert!(sound(&MAGIC, &newer).unwrap_err().contains("newer"));
        assert!(sound(b"gridcache3gridcache3", &own).unwrap_err().contains("newer"));
        assert_eq!(sound(b"gridcache8", &own), Ok(()));
        assert!(sound(b"", &own).unwrap_err().contains("0.1.0"));
        assert_eq!(check(&MAGIC, &newer, 0), Ok(()));
        assert_eq!(sound(b"grid?ache2", &own), Ok(()));
        assert_eq!(check(&[0; 10], &[], 0), Ok(()));
    }
}
