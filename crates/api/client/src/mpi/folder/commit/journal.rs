//! What one attempt at a delivery must tell the next. Each record is durable before the step that
//! it announces.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::{self, ErrorKind, Write},
    path::{Path, PathBuf},
};

use gridspan_model::{codec, folder::RawPath};
use serde::{Deserialize, Serialize};

/// The user's folder before the first change. Later, the job's own changes would look like others'.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct FirstLook {
    /// The numbers of the changes whose paths did not have what the job found there.
    pub differing: BTreeSet<usize>,
    /// The numbers of the removals that somebody else had made already.
    pub gone: BTreeSet<usize>,
    /// The numbers of the changes whose origins were as the job found them.
    pub with_origin: BTreeSet<usize>,
    /// All paths, so that files can be put back from a shelf even if the job has been removed.
    pub paths: Vec<RawPath>,
}

/// One entry of a [`Journal`].
#[derive(Serialize, Deserialize)]
pub enum Record {
    Looked(FirstLook),
    /// A write-protected folder, and the mode that it must get back.
    Opened(RawPath, u32),
    /// A folder that may have a shelf.
    Shelf(RawPath),
    /// A conflict at a path, in words.
    Noted(RawPath, String),
}

/// The records so far.
#[derive(Default)]
pub struct Journal {
    file: PathBuf,
    pub first_look: Option<FirstLook>,
    pub opened: BTreeMap<RawPath, u32>,
    pub shelves: BTreeSet<RawPath>,
    pub notes: BTreeMap<RawPath, BTreeSet<String>>,
}

impl Journal {
    /// Cuts off a record that was not written whole.
    pub fn load(state: &Path) -> io::Result<Self> {
        let mut journal = Self { file: state.join("journal"), ..Self::default() };
        journal.shelves.insert(RawPath::default());
        let bytes = match fs::read(&journal.file) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(journal),
            bytes => bytes?,
        };
        let mut rest = &bytes[..];
        while let Some((length, after)) = rest.split_first_chunk()
            && let Some((record, after)) =
                after.split_at_checked(u32::from_le_bytes(*length) as usize)
            && let Ok(record) = codec::decode(record)
        {
            journal.apply(record);
            rest = after;
        }
        File::options()
            .write(true)
            .open(&journal.file)?
            .set_len((bytes.len() - rest.len()) as u64)?;
        Ok(journal)
    }

    pub fn add(&mut self, record: Record) -> io::Result<()> {
        let (bytes, is_new) = (codec::encode(&record), !self.file.exists());
        let mut options = File::options();
        std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
        let mut file = options.create(true).append(true).open(&self.file)?;
        file.write_all(&[&(bytes.len() as u32).to_le_bytes(), &bytes[..]].concat())?;
        file.sync_data()?;
        if is_new {
            // The state folder, and the folder that it is in.
            self.file.ancestors().skip(1).take(2).try_for_each(|it| File::open(it)?.sync_all())?;
        }
        self.apply(record);
        Ok(())
    }

    fn apply(&mut self, record: Record) {
        match record {
            Record::Looked(look) => self.first_look = Some(look),
            Record::Opened(folder, mode) => _ = self.opened.insert(folder, mode),
            Record::Shelf(folder) => _ = self.shelves.insert(folder),
            Record::Noted(path, what) => _ = self.notes.entry(path).or_default().insert(what),
        }
    }
}
