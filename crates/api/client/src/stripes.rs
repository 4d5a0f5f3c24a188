//! Fetches a large result into files: many stripes at once, through all gateways, and resumably.
//!
//! The stripes under way lie far apart, so they come from different store hosts. Each one's mark is
//! written after the end of the first file. Nothing is synced: a later command believes a stripe only
//! if the bytes that it finds there give that mark.

use std::{
    fs::File,
    io,
    ops::Range,
    os::unix::fs::{FileExt, MetadataExt},
    sync::{Arc, Mutex},
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, stream};
use gridspan_model::{
    codec,
    job::Blob,
    stores::{Piece, digest_of, hash_block, piece_bytes},
    tiles::BLOCK_BYTES,
};
use gridspan_storage::start_write_back;

use crate::{Client, Error, ResultFiles, overflow::Overflow};

/// A smaller result comes as quickly in one stream, and costs little to fetch again.
pub const LEAST_STRIPED_BYTES: u64 = 64 << 20;

/// A stripe is held in memory, and costs a few round trips.
const STRIPE_BYTES: Range<u64> = 8 << 20..32 << 20;

/// A lane in turn waits for the scheduler's leave, which may be a continent away, receives, and
/// writes. So several keep one gateway's cable full.
const LANES_PER_GATEWAY: usize = 4;
const LANES: Range<usize> = 8..16;

const MARK_BYTES: usize = blake3::OUT_LEN;

/// The files that get some bytes of a result.
struct Target {
    result: Blob,
    wanted: Range<u64>,
    /// Each with its bytes of the result. They ascend, and leave no gap.
    files: Vec<(Range<u64>, File)>,
    overflow: Arc<Overflow>,
}

impl Target {
    fn stripes(&self) -> Vec<Range<u64>> {
        let length = self.wanted.end - self.wanted.start;
        cut(self.wanted.clone(), piece_bytes(length).clamp(STRIPE_BYTES.start, STRIPE_BYTES.end))
    }

    /// The files that have any of these bytes, each with the offset there and the place among them.
    fn places(&self, bytes: &Range<u64>) -> impl Iterator<Item = (&File, u64, Range<usize>)> {
        self.files.iter().filter_map(|(part, file)| {
            let start = part.start.max(bytes.start);
            let end = part.end.min(bytes.end);
            let within = || (start - bytes.start) as usize..(end - bytes.start) as usize;
            (start < end).then(|| (file, start - part.start, within()))
        })
    }

    /// A stripe that begins within a block is hashed as if that began with it. It is then no part of
    /// the result's digest, which only a whole result can be checked against.
    fn describe(&self, stripe: &Range<u64>, content: &[u8]) -> (Piece, [u8; MARK_BYTES]) {
        let aligned = |offset: u64| offset - offset % BLOCK_BYTES;
        let hash = |block: Range<u64>| {
            let within = (block.start - stripe.start) as usize..(block.end - stripe.start) as usize;
            hash_block(aligned(block.start), &content[within])
        };
        let hashes = Vec::from_iter(cut(stripe.clone(), BLOCK_BYTES).into_iter().map(hash));
        let piece = Piece::of(aligned(stripe.start)..stripe.end, &hashes);
        let mark = blake3::hash(&codec::encode(&(self.result, &self.wanted, &piece)));
        (piece, mark.into())
    }

    /// A file system that does not say is taken to have room.
    fn require_room(&self) -> io::Result<()> {
        let disk = rustix::fs::fstatvfs(&self.files[0].1).ok().filter(|disk| disk.f_blocks > 0);
        let free = disk.map_or(u64::MAX, |disk| disk.f_bfree.saturating_mul(disk.f_frsize));
        let written = self.files.iter().flat_map(|(_, file)| file.metadata());
        let room = written.map(|about| about.blocks() * 512).fold(free, u64::saturating_add);
        let needed = self.wanted.end - self.wanted.start;
        if needed > room {
            let why = format!(
                "{needed} bytes are needed, and this disk has room for {room}. Name a file on another \
                 disk, or fetch a --range"
            );
            return Err(io::Error::new(io::ErrorKind::StorageFull, why));
        }
        Ok(())
    }

    fn place_of_mark(&self, number: usize) -> (&File, u64) {
        let (part, file) = &self.files[0];
        (file, part.end - part.start + (number * MARK_BYTES) as u64)
    }

    /// `None` unless an earlier command has left the stripe here.
    fn find(&self, number: usize, stripe: &Range<u64>) -> Option<Piece> {
        let (file, offset) = self.place_of_mark(number);
        let mut found = [0; MARK_BYTES];
        file.read_exact_at(&mut found, offset).ok().filter(|()| found != [0; MARK_BYTES])?;
        let mut content = vec![0; (stripe.end - stripe.start) as usize];
        for (file, offset, within) in self.places(stripe) {
            file.read_exact_at(&mut content[within], offset).ok()?;
        }
        let (piece, mark) = self.describe(stripe, &content);
        (mark == found).then_some(piece).inspect(|_| self.overflow.search(stripe.start, &content))
    }

    fn write(&self, number: usize, stripe: &Range<u64>, content: &[u8]) -> io::Result<Piece> {
        for (file, offset, within) in self.places(stripe) {
            file.write_all_at(&content[within.clone()], offset)?;
            start_write_back(file, offset..offset + within.len() as u64);
        }
        self.overflow.search(stripe.start, content);
        let (piece, mark) = self.describe(stripe, content);
        let (file, offset) = self.place_of_mark(number);
        file.write_all_at(&mark, offset).map(|()| piece)
    }
}

fn cut(bytes: Range<u64>, size: u64) -> Vec<Range<u64>> {
    let numbers = bytes.start / size..bytes.end.div_ceil(size);
    numbers.map(|n| bytes.start.max(n * size)..bytes.end.min((n + 1) * size)).collect()
}

async fn on_disk<T: Send + 'static>(
    target: &Arc<Target>,
    work: impl FnOnce(&Target) -> T + Send + 'static,
) -> T {
    let target = target.clone();
    tokio::task::spawn_blocking(move || work(&target)).await.expect("it is not cancelled")
}

impl Client {
    pub(crate) async fn download_stripes(
        &self,
        id: &str,
        result: Blob,
        wanted: Range<u64>,
        output: &mut ResultFiles,
        patience: Duration,
    ) -> Result<(), Error> {
        let (draft, files) = output.resumable_drafts(&wanted).map_err(Error::unwritable)?;
        let unwritable = |error: io::Error| {
            let why = format!("{}: {error}", draft.display());
            Error::unwritable(io::Error::new(error.kind(), why))
        };
        let target = &Arc::new(Target { result, wanted, files, overflow: output.overflow() });
        target.require_room().map_err(unwritable)?;
        let lanes = (LANES_PER_GATEWAY * self.gateways.count()).clamp(LANES.start, LANES.end);
        let mut stripes = Vec::from_iter(target.stripes().into_iter().enumerate());
        let per_lane = stripes.len().div_ceil(lanes);
        stripes.sort_by_key(|(number, _)| number % per_lane);
        // Fresh memory costs the one thread that receives more than the bytes that go into it do.
        let used_buffers = &Mutex::new(Vec::<Vec<u8>>::new());
        let fetch = |(number, stripe): (usize, Range<u64>)| async move {
            let sought = stripe.clone();
            if let Some(piece) = on_disk(target, move |files| files.find(number, &sought)).await {
                return Ok(piece);
            }
            let mut content = used_buffers.lock().unwrap().pop().unwrap_or_default();
            content.clear();
            content.reserve_exact((stripe.end - stripe.start) as usize);
            self.gateways.rotate();
            self.download_range(id, result, stripe.clone(), &mut content, patience).await?;
            let write = move |files: &Target| (files.write(number, &stripe, &content), content);
            let (piece, content) = on_disk(target, write).await;
            used_buffers.lock().unwrap().push(content);
            piece.map_err(unwritable)
        };
        let pieces: Vec<Piece> =
            stream::iter(stripes).map(fetch).buffer_unordered(lanes).try_collect().await?;
        let is_sound = target.wanted != (0..result.bytes)
            || digest_of(result.bytes, &pieces) == Some(result.digest);
        for (part, file) in &target.files {
            file.set_len(if is_sound { part.end - part.start } else { 0 }).map_err(unwritable)?;
        }
        let why = || format!("the result of job {id} arrived damaged; fetch it again");
        is_sound.then_some(()).ok_or_else(|| Error::Unknown(why()))
    }
}

#[cfg(test)]
mod tests {
    use gridspan_model::Digest;

    use super::*;

    #[test]
    fn a_result_that_cannot_fit_is_refused_with_the_sizes() {
        let target = |bytes| Target {
            result: Blob { digest: Digest([0; 32]), bytes },
            wanted: 0..bytes,
            files: vec![(0..bytes, tempfile::tempfile().unwrap())],
            overflow: Arc::default(),
        };
        target(1).require_room().unwrap();
        let why = target(1 << 60).require_room().unwrap_err().to_string();
        assert!(why.starts_with(&format!("{} bytes are needed", 1u64 << 60)), "{why}");
    }

    #[test]
    fn a_stripe_is_believed_only_if_it_is_unchanged_and_of_the_same_result() {
        let content = Vec::from_iter((0..3 * BLOCK_BYTES).map(|at| (at % 251) as u8));
        let result = Blob { digest: Digest(blake3::hash(&content).into()), bytes: 3 * BLOCK_BYTES };
        let whole = 0..result.bytes;
        let files = [0..5, 5..whole.end].map(|part| (part, tempfile::tempfile().unwrap()));
        let mut target =
            Target { result, wanted: whole.clone(), files: files.into(), overflow: Arc::default() };
        assert_eq!(target.find(0, &whole), None);
        let piece = target.write(0, &whole, &content).unwrap();
        assert_eq!(digest_of(result.bytes, [&piece]), Some(result.digest));
        assert_eq!(target.find(0, &whole), Some(piece));

        target.result.digest.0[0] ^= 1;
        assert_eq!(target.find(0, &whole), None);
        target.result = result;
        target.files[1].1.write_all_at(b"torn", BLOCK_BYTES).unwrap();
        assert_eq!(target.find(0, &whole), None);
    }
}
