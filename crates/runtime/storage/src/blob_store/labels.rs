//! The labels of a store host's files, which say what pieces of which blob each one has.
//!
//! So the host's disk describes itself, and its log host can lose its own without losing a result.
//! A file is of no use without its label, so it also has a spare one at its own end.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::{self, Read, Seek, SeekFrom, Write},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
};

use gridspan_model::{
    codec,
    job::Blob,
    stores::{Piece, Share},
};
use tempfile::NamedTempFile;

use super::{
    BLOCK_BYTES, BlobStore, file_name,
    reader::{file_bytes, require},
};
use crate::{create_synced_folder, sync_folder};

/// A store host's files and their labels. Everything here blocks.
#[derive(Clone, Debug)]
pub struct ShareStore {
    pub files: BlobStore,
    labels: PathBuf,
    /// By its file, each share that this process has found or labelled, and has not removed.
    vouched: Arc<Mutex<BTreeMap<Blob, (Blob, Share)>>>,
}

impl ShareStore {
    pub fn open(files: &Path, labels: &Path) -> io::Result<Self> {
        create_synced_folder(labels)?;
        let files = BlobStore { has_shares: true, ..BlobStore::open(files)? };
        Ok(Self { files, labels: labels.into(), vouched: Arc::default() })
    }

    /// Returns once the label is synced.
    pub fn label(&self, blob: Blob, share: &Share) -> io::Result<()> {
        self.mend_label(blob, share)?;
        self.vouched.lock().unwrap().insert(share.file, (blob, share.clone()));
        Ok(())
    }

    /// Writes the label and its spare, unless they are as they should be.
    pub fn mend_label(&self, blob: Blob, share: &Share) -> io::Result<()> {
        let path = self.files.path(share.file);
        fs::metadata(&path)?;
        let text = codec::encode(&(blob, share));
        let label = [blake3::hash(&text).as_bytes(), &text[..]].concat();
        if !fs::read(self.label_path(share.file)).is_ok_and(|found| found == label) {
            let mut draft = NamedTempFile::new_in(&self.labels)?;
            draft.write_all(&label)?;
            draft.as_file().sync_all()?;
            draft.persist(self.label_path(share.file))?;
            sync_folder(&self.labels)?;
        }
        if !self.read_spare_label(share.file).is_ok_and(|found| found == label) {
            // Nothing waits for the spare. If it fails or is lost, the next scrub writes it.
            let file = File::options().write(true).open(path);
            let _ = file.and_then(|file| file.write_all_at(&label, file_bytes(&file, share.file)));
        }
        Ok(())
    }

    /// The shares that the disk should have, whether or not it still does.
    pub fn vouched_for(&self) -> Vec<(Blob, Share)> {
        self.vouched.lock().unwrap().values().cloned().collect()
    }

    /// The files of those shares that are gone.
    pub fn missing(&self) -> io::Result<Vec<Blob>> {
        let mut missing = Vec::from_iter(self.vouched.lock().unwrap().keys().copied());
        let found = BTreeSet::from_iter(if_found(self.files.list())?.unwrap_or_default());
        missing.retain(|file| !found.contains(file));
        Ok(missing)
    }

    /// Vouches for just what is on the disk, unread, and removes the files of saves that were never
    /// finished. None may be under way. Returns the files whose labels are beyond repair, which stay.
    pub fn take_stock(&self) -> io::Result<Vec<PathBuf>> {
        let mut found = BTreeMap::new();
        let mut nameless = Vec::new();
        for file in self.files.list()? {
            let known = self.vouched.lock().unwrap().get(&file).cloned();
            let labels = [fs::read(self.label_path(file)), self.read_spare_label(file)];
            let read = || labels.iter().flatten().find_map(|label| decode(label, file));
            if let Some((blob, share)) = known.or_else(read) {
                // A disk that is full or read-only still serves what it has.
                let _ = self.mend_label(blob, &share);
                found.insert(file, (blob, share));
                continue;
            }
            let [label, spare] = labels.map(if_found);
            match label?.is_none() && spare?.is_none_or(|spare| spare.is_empty()) {
                true => self.remove(file),
                false => nameless.push(self.files.path(file)),
            }
        }
        // The process that wrote the files may have died before it could sync their names.
        sync_folder(&self.files.folder).and_then(|()| sync_folder(&self.labels))?;
        *self.vouched.lock().unwrap() = found;
        Ok(nameless)
    }

    pub fn remove(&self, file: Blob) {
        self.vouched.lock().unwrap().remove(&file);
        // What cannot be removed now is found again at the next start.
        let _ = fs::remove_file(self.label_path(file));
        let _ = fs::remove_file(self.files.path(file));
    }

    /// Reads all of a piece against its hashes, from a file that begins at `origin` in its blob.
    pub fn verify(&self, file: Blob, origin: u64, piece: &Piece) -> io::Result<()> {
        let bytes = piece.bytes.clone();
        require(piece.lies_in(&(origin..origin.saturating_add(file.bytes))))?;
        let reader = self.files.reader(file)?;
        let hash = |offset| Ok(reader.read_and_hash((offset - origin) / BLOCK_BYTES, origin)?.1);
        let hashes: io::Result<Vec<_>> =
            bytes.clone().step_by(BLOCK_BYTES as usize).map(hash).collect();
        require(Piece::of(bytes, &hashes?) == *piece)
    }

    fn label_path(&self, file: Blob) -> PathBuf {
        self.labels.join(file_name(file))
    }

    /// Empty if the file has none.
    fn read_spare_label(&self, file: Blob) -> io::Result<Vec<u8>> {
        let mut open = File::open(self.files.path(file))?;
        open.seek(SeekFrom::Start(file_bytes(&open, file)))?;
        let mut label = Vec::new();
        open.read_to_end(&mut label).map(|_| label)
    }
}

/// `None` if the label is damaged, or is another file's.
fn decode(label: &[u8], file: Blob) -> Option<(Blob, Share)> {
    let (_, text) =
        label.split_first_chunk().filter(|(hash, text)| blake3::hash(text) == **hash)?;
    codec::decode(text).ok().filter(|(_, share): &(Blob, Share)| share.file == file)
}

fn if_found<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use gridspan_model::Digest;

    use super::*;

    const BLOB: Blob = Blob { digest: Digest([7; 32]), bytes: BLOCK_BYTES + 5 };

    fn start(folder: &Path) -> ShareStore {
        ShareStore::open(&folder.join("shares"), &folder.join("labels")).unwrap()
    }

    fn write_share(store: &ShareStore) -> Share {
        let bytes = BLOCK_BYTES..BLOB.bytes;
        let draft = store.files.draft_of_piece(bytes.clone()).unwrap();
        draft.write_block(0, b"image").unwrap();
        draft.finish_share([bytes]).unwrap()
    }

    fn rot_last_byte(path: &Path) {
        let mut bytes = fs::read(path).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(path, bytes).unwrap();
    }

    #[test]
    fn a_share_outlives_the_rot_of_each_of_its_labels_in_turn() {
        let folder = tempfile::tempdir().unwrap();
        let store = start(folder.path());
        let share = write_share(&store);
        store.label(BLOB, &share).unwrap();
        let [label, file] = [store.label_path(share.file), store.files.path(share.file)];
        for rotten in [&label, &file, &label] {
            rot_last_byte(rotten);
            let store = start(folder.path());
            store.take_stock().unwrap();
            assert_eq!(store.vouched_for(), [(BLOB, share.clone())]);
            store.verify(share.file, share.origin, &share.pieces[0]).unwrap();
        }
    }

    #[test]
    fn only_a_file_that_never_had_a_label_is_removed_at_a_start() {
        let folder = tempfile::tempdir().unwrap();
        let store = start(folder.path());
        let [finished, _unfinished] = [write_share(&store), write_share(&store)];
        store.label(BLOB, &finished).unwrap();
        let path = store.files.path(finished.file);
        rot_last_byte(&store.label_path(finished.file));
        rot_last_byte(&path);
        assert_eq!(start(folder.path()).take_stock().unwrap(), [path]);
        assert_eq!(store.files.list().unwrap(), [finished.file]);
    }
}
