use std::{fs, io::Write, os::unix::fs::FileExt};

use gridspan_model::{Digest, job::Blob};
use gridspan_storage::blob_store::{BLOCK_BYTES, BlobStore};

fn bytes(length: u64) -> (Vec<u8>, Blob) {
    let mut bytes = vec![0; length as usize];
    blake3::Hasher::new().finalize_xof().fill(&mut bytes);
    let blob = Blob { digest: Digest(blake3::hash(&bytes).into()), bytes: length };
    (bytes, blob)
}

fn put(blob_store: &BlobStore, bytes: &[u8], expected: Blob) -> std::io::Result<Blob> {
    let mut writer = blob_store.writer()?;
    bytes.chunks(700_001).try_for_each(|piece| writer.write_all(piece))?;
    writer.finish(Some(expected))
}

#[test]
fn blobs_of_any_length_read_back_from_any_offset() {
    let folder = tempfile::tempdir().unwrap();
    let blob_store = BlobStore::open(folder.path()).unwrap();
    for length in [0, 1, BLOCK_BYTES, 3 * BLOCK_BYTES + 5] {
        let (bytes, blob) = bytes(length);
        put(&blob_store, &bytes, blob).unwrap();
        blob_store.verify(blob).unwrap();
        let (reader, mut read) =
            (blob_store.reader(blob).unwrap(), bytes[..bytes.len() / 2].to_vec());
        while read.len() < bytes.len() {
            read.extend(reader.read(read.len() as u64..length).unwrap());
        }
        assert!(read == bytes);
    }
}

#[test]
fn the_wrong_bytes_leave_nothing_behind() {
    let folder = tempfile::tempdir().unwrap();
    let (mut bytes, blob) = bytes(1000);
    bytes[5] ^= 1;
    assert!(put(&BlobStore::open(folder.path()).unwrap(), &bytes, blob).is_err());
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
}

#[test]
fn a_damaged_block_is_never_handed_on() {
    let folder = tempfile::tempdir().unwrap();
    let blob_store = BlobStore::open(folder.path()).unwrap();
    let (bytes, blob) = bytes(3 * BLOCK_BYTES);
    put(&blob_store, &bytes, blob).unwrap();
    let path = fs::read_dir(folder.path()).unwrap().next().unwrap().unwrap().path();
    let file = fs::OpenOptions::new().write(true).open(path).unwrap();
    file.write_all_at(b"rot", BLOCK_BYTES + 9).unwrap();
    let reader = blob_store.reader(blob).unwrap();
    assert!(reader.read(0..blob.bytes).is_ok());
    assert!(reader.read(BLOCK_BYTES + 100..blob.bytes).is_err());
    assert!(blob_store.verify(blob).is_err());
    put(&blob_store, &bytes, blob).unwrap();
    blob_store.verify(blob).unwrap();
}

#[test]
fn a_blob_that_was_just_verified_is_not_removed() {
    let folder = tempfile::tempdir().unwrap();
    let open = || BlobStore::open(folder.path()).unwrap();
    let (bytes, blob) = bytes(10);
    put(&open(), &bytes, blob).unwrap();
    let blob_store = open();
    blob_store.verify_and_sync(blob).unwrap();
    assert!(!blob_store.remove(blob));
    assert!(open().remove(blob));
    assert_eq!(blob_store.list().unwrap(), []);
}

#[test]
fn a_blob_larger_than_the_disk_is_refused_beforehand() {
    let folder = tempfile::tempdir().unwrap();
    let blob_store = BlobStore::open(folder.path()).unwrap();
    assert_eq!(
        blob_store.room().require(1 << 60).unwrap_err().kind(),
        std::io::ErrorKind::StorageFull
    );
}

/// The margins are wide, since others use the disk meanwhile.
#[test]
fn room_that_is_promised_to_one_writer_is_refused_to_the_next() {
    let folder = tempfile::tempdir().unwrap();
    let blob_store = BlobStore::open(folder.path()).unwrap();
    let tenth = blob_store.room().free_bytes().unwrap() / 10;
    let begin = || blob_store.writer().unwrap().reserve(tenth).ok();
    let writers = Vec::from_iter(std::iter::from_fn(begin).take(200));
    assert!(writers.len() < 200, "twenty times the disk has been promised");
    drop(writers);
    assert!(begin().is_some());
}
