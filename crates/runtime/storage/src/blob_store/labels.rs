//! The labels of a store host's files, which say what pieces of which blob each one has.
//!
//! So the host's disk describes itself, and its log host can lose its own without losing a result.

use std::{
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
};

use gridspan_model::{
    codec,
    job::Blob,
    stores::{Piece, Share, hash_block},
};
use tempfile::NamedTempFile;

use super::{BLOCK_BYTES, BlobStore, file_name, reader::require};
use crate::{create_synced_folder, sync_folder};

/// A store host's files and their labels. Everything here blocks.
#[derive(Clone, Debug)]
pub struct ShareStore {
    pub files: BlobStore,
    labels: PathBuf,
}

impl ShareStore {
    pub fn open(files: &Path, labels: &Path) -> io::Result<Self> {
        create_synced_folder(labels)?;
        let files = BlobStore { has_shares: true, ..BlobStore::open(files)? };
        Ok(Self { files, labels: labels.into() })
    }

    /// Returns once the label is synced.
    pub fn label(&self, blob: Blob, share: &Share) -> io::Result<()> {
        fs::metadata(self.files.path(share.file))?;
        let text = codec::encode(&(blob, share));
        let mut label = NamedTempFile::new_in(&self.labels)?;
        label.write_all(&[blake3::hash(&text).as_bytes(), &text[..]].concat())?;
        label.as_file().sync_all()?;
        label.persist(self.labels.join(file_name(share.file)))?;
        sync_folder(&self.labels)
    }

    /// The files that have sound labels. None has been read.
    pub fn list(&self) -> io::Result<Vec<(Blob, Share)>> {
        self.files
            .list()?
            .into_iter()
            .filter_map(|file| self.read_label(file).transpose())
            .collect()
    }

    /// Removes the files of saves that were never finished. None may be under way.
    pub fn remove_unlabelled(&self) -> io::Result<()> {
        for file in self.files.list()? {
            if self.read_label(file)?.is_none() {
                self.remove(file);
            }
        }
        Ok(())
    }

    pub fn remove(&self, file: Blob) {
        // What cannot be removed now is found again at the next start.
        let _ = fs::remove_file(self.labels.join(file_name(file)));
        let _ = fs::remove_file(self.files.path(file));
    }

    /// Reads all of a piece against its hashes, from a file that begins at `origin` in its blob.
    pub fn verify(&self, file: Blob, origin: u64, piece: &Piece) -> io::Result<()> {
        let bytes = piece.bytes.clone();
        require(piece.lies_in(&(origin..origin.saturating_add(file.bytes))))?;
        let reader = self.files.reader(file)?;
        let hash = |offset| Ok(hash_block(offset, &reader.read(offset - origin..file.bytes)?));
        let hashes: io::Result<Vec<_>> =
            bytes.clone().step_by(BLOCK_BYTES as usize).map(hash).collect();
        require(Piece::of(bytes, &hashes?) == *piece)
    }

    /// The process that wrote the files may have died before it could sync their names.
    pub fn sync(&self) -> io::Result<()> {
        sync_folder(&self.files.folder).and_then(|()| sync_folder(&self.labels))
    }

    fn read_label(&self, file: Blob) -> io::Result<Option<(Blob, Share)>> {
        let label = match fs::read(self.labels.join(file_name(file))) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            read => read?,
        };
        let parts = label.split_first_chunk().filter(|(hash, text)| blake3::hash(text) == **hash);
        let decoded: Option<(Blob, Share)> = parts.and_then(|(_, text)| codec::decode(text).ok());
        Ok(decoded.filter(|(_, share)| share.file == file))
    }
}
