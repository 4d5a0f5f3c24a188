//! Writes objects that appear whole or not at all, and that never replace another.
//!
//! Finding the very same bytes under the name counts as success, so that a retry is safe.

use std::{
    collections::VecDeque,
    io::{self, ErrorKind, Write},
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::Bytes;
use object_store::{
    MultipartId, ObjectStore, PutMode,
    multipart::{MultipartStore, PartId},
    path::Path as Key,
};

use crate::{Bucket, Reader, bucket::Pending, invalid, key_of};

/// A store takes at most so many parts, none but the last under 5 MiB and none over 5 GiB.
const MOST_PARTS: u64 = 10_000;
const LEAST_PART_BYTES: u64 = 8 << 20;
const MOST_PART_BYTES: u64 = 5 << 30;

/// Where the length is not known, the parts double after so many, which reaches 8 TB.
const PARTS_OF_ONE_SIZE: u64 = 1000;

/// The requests under way have about so many bytes, or else are one.
const BYTES_UNDER_WAY: u64 = 96 << 20;

const EXISTS: &str = "the store has other bytes under that name, and a result replaces nothing there: name another, or remove it first";

/// One object, written as a stream. Dropping it removes what was sent.
pub struct Upload {
    bucket: Arc<Bucket>,
    path: PathBuf,
    key: Key,
    /// The length of the object that had the name from the start. Nothing is then sent.
    taken_by: Option<u64>,
    expected_bytes: Option<u64>,
    written: blake3::Hasher,
    part: Vec<u8>,
    id: Option<MultipartId>,
    sent: Vec<PartId>,
    under_way: VecDeque<Pending<PartId>>,
}

/// Many objects that each fit in memory, of which several are sent at once.
pub struct Puts {
    bucket: Arc<Bucket>,
    under_way: VecDeque<(PathBuf, Bytes, Pending<()>)>,
}

impl Bucket {
    /// Fails unless these credentials may write the object. It leaves nothing.
    pub fn try_writing(&self, path: &Path) -> io::Result<()> {
        let (store, key) = (self.store.clone(), key_of(path)?);
        self.run(async move {
            let id = store.create_multipart(&key).await?;
            store.abort_multipart(&key, &id).await
        })
    }

    fn create(&self, path: &Path, bytes: Bytes) -> io::Result<Pending<()>> {
        let (store, key) = (self.store.clone(), key_of(path)?);
        let put = async move { store.put_opts(&key, bytes.into(), PutMode::Create.into()).await };
        Ok(self.begin(async move { put.await.map(drop) }))
    }

    /// `None` if there is no such object.
    fn has(self: &Arc<Self>, path: &Path, written: &blake3::Hasher) -> io::Result<Option<bool>> {
        let Some(object) = self.describe(&[path.into()])?.remove(0) else { return Ok(None) };
        if object.bytes != written.count() {
            return Ok(Some(false));
        }
        let reader = Reader::new(self.clone(), object, 0..written.count());
        Ok(Some(blake3::Hasher::new().update_reader(reader)?.finalize() == written.finalize()))
    }

    /// A request that was repeated may have found its own work, so after a refusal the object decides.
    fn settle(
        self: &Arc<Self>,
        path: &Path,
        written: &blake3::Hasher,
        error: io::Error,
    ) -> io::Result<()> {
        match (error.kind() != ErrorKind::Other).then(|| self.has(path, written)) {
            Some(Ok(Some(true))) => Ok(()),
            Some(Ok(Some(false))) => Err(invalid(EXISTS)),
            Some(Err(reading)) if error.kind() == ErrorKind::AlreadyExists => Err(reading),
            _ => Err(error),
        }
    }
}

impl Upload {
    pub fn begin(bucket: Arc<Bucket>, path: &Path) -> io::Result<Self> {
        let taken_by = bucket.describe(&[path.into()])?.remove(0).map(|object| object.bytes);
        Ok(Self {
            key: key_of(path)?,
            path: path.into(),
            bucket,
            taken_by,
            expected_bytes: None,
            written: blake3::Hasher::new(),
            part: Vec::new(),
            id: None,
            sent: Vec::new(),
            under_way: VecDeque::new(),
        })
    }

    /// Says how many more bytes will come. The parts are then equal, as some stores demand.
    pub fn expect(&mut self, more_bytes: u64) -> io::Result<()> {
        let bytes = self.written.count().saturating_add(more_bytes);
        if bytes > MOST_PARTS * MOST_PART_BYTES {
            return Err(invalid("no object can be so large: write a .zarr"));
        }
        if self.taken_by.is_some_and(|own| own != bytes) {
            return Err(invalid(EXISTS));
        }
        self.expected_bytes = Some(bytes);
        Ok(())
    }

    pub fn finish(mut self) -> io::Result<()> {
        let outcome = match self.taken_by {
            Some(_) => Err(ErrorKind::AlreadyExists.into()),
            None if self.id.is_none() => {
                self.bucket.create(&self.path, std::mem::take(&mut self.part).into())?.wait()
            }
            None => self.complete(),
        };
        outcome.or_else(|error| self.bucket.settle(&self.path, &self.written, error))
    }

    fn complete(&mut self) -> io::Result<()> {
        self.send_part()?;
        self.wait_until_under_way(0)?;
        // Some stores ignore the condition that completing sets.
        if self.bucket.describe(std::slice::from_ref(&self.path))?[0].is_some() {
            return Err(ErrorKind::AlreadyExists.into());
        }
        let (store, key) = (self.bucket.store.clone(), self.key.clone());
        let id = self.id.clone().expect("it is in parts");
        let parts = std::mem::take(&mut self.sent);
        self.bucket.run(async move { store.complete_multipart(&key, &id, parts).await })?;
        self.id = None;
        Ok(())
    }

    fn parts(&self) -> usize {
        self.sent.len() + self.under_way.len()
    }

    fn send_part(&mut self) -> io::Result<()> {
        let (store, key) = (self.bucket.store.clone(), self.key.clone());
        if self.id.is_none() {
            let (store, key) = (store.clone(), key.clone());
            self.id = Some(self.bucket.run(async move { store.create_multipart(&key).await })?);
        }
        let part = Bytes::from(std::mem::take(&mut self.part));
        self.wait_until_under_way(
            (BYTES_UNDER_WAY / (part.len() as u64).max(LEAST_PART_BYTES)).saturating_sub(1),
        )?;
        let id = self.id.clone().expect("it has just been set");
        let number = self.parts();
        let request = async move { store.put_part(&key, &id, number, part.into()).await };
        self.under_way.push_back(self.bucket.begin(request));
        Ok(())
    }

    fn wait_until_under_way(&mut self, most: u64) -> io::Result<()> {
        while self.under_way.len() as u64 > most {
            self.sent.push(self.under_way.pop_front().expect("there is one").wait()?);
        }
        Ok(())
    }
}

/// The length of the part of this number.
fn part_bytes(expected_bytes: Option<u64>, number: u64) -> u64 {
    match expected_bytes {
        Some(bytes) => bytes.div_ceil(MOST_PARTS).max(LEAST_PART_BYTES),
        None => LEAST_PART_BYTES << (number.min(MOST_PARTS - 1) / PARTS_OF_ONE_SIZE),
    }
}

impl Write for Upload {
    fn write(&mut self, mut bytes: &[u8]) -> io::Result<usize> {
        if self.taken_by.is_none() && !bytes.is_empty() {
            let length =
                |upload: &Self| part_bytes(upload.expected_bytes, upload.parts() as u64) as usize;
            if self.part.len() >= length(self) {
                self.send_part()?;
                self.part.reserve_exact(length(self));
            }
            bytes = &bytes[..bytes.len().min(length(self) - self.part.len())];
            self.part.extend_from_slice(bytes);
        }
        self.written.update(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for Upload {
    fn drop(&mut self) {
        self.under_way.clear();
        if let Some(id) = self.id.take() {
            let (store, key) = (self.bucket.store.clone(), self.key.clone());
            let _ = self.bucket.run(async move { store.abort_multipart(&key, &id).await });
        }
    }
}

impl Puts {
    pub fn new(bucket: Arc<Bucket>) -> Self {
        Self { bucket, under_way: VecDeque::new() }
    }

    /// A failure may be reported by a later call.
    pub fn put(&mut self, path: PathBuf, bytes: Bytes) -> io::Result<()> {
        self.wait_until_under_way(BYTES_UNDER_WAY / (bytes.len() as u64).max(LEAST_PART_BYTES))?;
        let request = self.bucket.create(&path, bytes.clone())?;
        self.under_way.push_back((path, bytes, request));
        Ok(())
    }

    /// Sends nothing, and fails unless the store has these very bytes there.
    pub fn require(&self, path: &Path, bytes: &[u8]) -> io::Result<()> {
        let is_there = self.bucket.has(path, blake3::Hasher::new().update(bytes))? == Some(true);
        is_there.then_some(()).ok_or_else(|| invalid(EXISTS))
    }

    /// Returns once the store has all that was put.
    pub fn wait(&mut self) -> io::Result<()> {
        self.wait_until_under_way(0)
    }

    fn wait_until_under_way(&mut self, most: u64) -> io::Result<()> {
        while self.under_way.len() as u64 > most {
            let (path, bytes, request) = self.under_way.pop_front().expect("there is one");
            let settle =
                |error| self.bucket.settle(&path, blake3::Hasher::new().update(&bytes), error);
            request.wait().or_else(settle)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn terabytes_fit_in_the_parts_that_a_store_allows() {
        for (expected, bytes) in
            [(Some(53 << 30), 53 << 30), (Some(40 << 40), 40 << 40), (None, 5 << 40)]
        {
            let parts = Vec::from_iter((0..MOST_PARTS).map(|number| part_bytes(expected, number)));
            assert!(parts.iter().sum::<u64>() >= bytes);
            assert!(parts.iter().all(|part| (5 << 20..=MOST_PART_BYTES).contains(part)));
        }
    }
}
