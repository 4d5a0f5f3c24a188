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

/// To add it to five bytes of a block leaves that block's CRC-32 as it was.
const CRC_POLYNOMIAL: [u8; 5] = [0x41, 0x06, 0x71, 0xdb, 0x01];

#[test]
fn damage_that_keeps_a_blocks_crc_is_never_handed_on_and_is_mended() {
    for (length, is_draft) in [(2000, false), (2000, true), (3 << 20, false), (3 << 20, true)] {
        let folder = tempfile::tempdir().unwrap();
        let blob_store = BlobStore::open(folder.path()).unwrap();
        let (bytes, blob) = bytes(length);
        let blocks = Vec::from_iter(bytes.chunks(BLOCK_BYTES as usize));
        if is_draft {
            let draft = blob_store.draft(length).unwrap();
            (0..)
                .zip(&blocks)
                .for_each(|(number, block)| draft.write_block(number, block).unwrap());
            assert_eq!(draft.finish().unwrap(), blob);
        } else {
            put(&blob_store, &bytes, blob).unwrap();
        }
        let path = fs::read_dir(folder.path()).unwrap().next().unwrap().unwrap().path();
        let sound = fs::read(&path).unwrap();
        let mut damaged = sound.clone();
        let last = (blocks.len() as u64 - 1) * BLOCK_BYTES;
        let changed = damaged[last as usize + 1000..].iter_mut().zip(CRC_POLYNOMIAL);
        changed.for_each(|(byte, change)| *byte ^= change);
        fs::write(&path, damaged).unwrap();

        let reader = blob_store.reader(blob).unwrap();
        assert!(reader.read_block(last / BLOCK_BYTES).is_ok(), "the CRC has changed");
        assert!(reader.read(last..last + 1500).is_err());
        let mender = blob_store.mender(blob).unwrap();
        assert_eq!(mender.damage(), std::slice::from_ref(&(last..length)));
        mender.replace(last, blocks[blocks.len() - 1]).unwrap();
        mender.finish().unwrap();
        assert!(fs::read(&path).unwrap() == sound);
    }
}

#[test]
fn a_file_of_0_6_is_read_and_mended_without_a_table_of_hashes() {
    let folder = tempfile::tempdir().unwrap();
    let blob_store = BlobStore::open(folder.path()).unwrap();
    let (bytes, blob) = bytes(BLOCK_BYTES + 5);
    let blocks = bytes.chunks(BLOCK_BYTES as usize);
    let checksums = Vec::from_iter(blocks.flat_map(|block| crc32fast::hash(block).to_le_bytes()));
    let sound = [&bytes[..], &checksums, &blob.digest.0].concat();
    let path = folder.path().join(format!("{}-{}", blob.digest, blob.bytes));
    fs::write(&path, [b"rot", &sound[3..]].concat()).unwrap();
    let rest = blob_store.reader(blob).unwrap().read(BLOCK_BYTES..blob.bytes).unwrap();
    assert_eq!(rest, bytes[BLOCK_BYTES as usize..]);
    let mender = blob_store.mender(blob).unwrap();
    mender.replace(0, &bytes[..BLOCK_BYTES as usize]).unwrap();
    mender.finish().unwrap();
    assert!(fs::read(&path).unwrap() == sound);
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
