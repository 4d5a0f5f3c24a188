//! Reads one version of an object like a file.

use std::{
    collections::VecDeque,
    io::{self, Read, Seek, SeekFrom},
    ops::Range,
    sync::Arc,
};

use bytes::Bytes;
use object_store::ObjectMeta;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::{Bucket, Object, bucket::Pending, changed, key_of};

/// A request asks for this much of the planned range: enough to outweigh its round trip.
const PIECE_BYTES: u64 = 4 << 20;

/// Elsewhere a reader only looks at headers.
const GLANCE_BYTES: u64 = 128 << 10;

/// The pieces that all of a process's readers have asked for ahead. One reader alone then fills a
/// fast line, and a hundred take little more memory than their own pieces.
static PIECES_AHEAD: Semaphore = Semaphore::const_new(32);
const MOST_PIECES_A_READER: usize = 16;

/// A read fails unless its bytes are of the version that was listed.
pub struct Reader {
    bucket: Arc<Bucket>,
    object: Object,
    /// What the caller means to read, from start to end. Nothing else is fetched ahead.
    planned: Range<u64>,
    position: u64,
    window: Bytes,
    window_start: u64,
    ahead: VecDeque<Piece>,
}

struct Piece {
    range: Range<u64>,
    answer: Pending<(ObjectMeta, Bytes)>,
    _permit: Option<SemaphorePermit<'static>>,
}

impl Reader {
    /// Asks the store nothing yet.
    pub fn new(bucket: Arc<Bucket>, object: Object, planned: Range<u64>) -> Self {
        let planned = planned.start..planned.end.min(object.bytes);
        let (window, ahead) = Default::default();
        Self { bucket, object, planned, position: 0, window, window_start: 0, ahead }
    }

    /// The bytes from the present position on, as far as one request has brought them.
    pub fn next_bytes(&mut self, most: usize) -> io::Result<Bytes> {
        if self.position >= self.object.bytes {
            return Ok(Bytes::new());
        }
        let window = self.window_start..self.window_start + self.window.len() as u64;
        if !window.contains(&self.position) {
            self.move_window()?;
        }
        let start = (self.position - self.window_start) as usize;
        let bytes = self.window.slice(start..self.window.len().min(start.saturating_add(most)));
        self.position += bytes.len() as u64;
        Ok(bytes)
    }

    fn move_window(&mut self) -> io::Result<()> {
        while self.ahead.front().is_some_and(|piece| !piece.range.contains(&self.position)) {
            self.ahead.pop_front();
        }
        if self.ahead.is_empty() {
            self.ask(self.position, None)?;
        }
        while let Some(next) = self.ahead.back().map(|piece| piece.range.end)
            && self.planned.contains(&self.position)
            && self.planned.contains(&next)
            && self.ahead.len() < MOST_PIECES_A_READER
            && let Ok(permit) = PIECES_AHEAD.try_acquire()
        {
            self.ask(next, Some(permit))?;
        }
        let Piece { range, answer, _permit } = self.ahead.pop_front().expect("one was asked for");
        // A range of an object that has shrunk is refused in words that do not say so.
        let (about, bytes) = answer.wait().map_err(|error| match error.to_string() {
            text if text.contains("416") || error.kind() != io::ErrorKind::Other => {
                self.bucket.require_unchanged(&self.object).err().unwrap_or(error)
            }
            _ => error,
        })?;
        if self.bucket.object(&about)? != self.object {
            return Err(changed());
        }
        if bytes.len() as u64 != range.end - range.start {
            return Err(io::Error::other("the store has sent another range than was asked for"));
        }
        (self.window, self.window_start) = (bytes, range.start);
        Ok(())
    }

    fn ask(&mut self, start: u64, permit: Option<SemaphorePermit<'static>>) -> io::Result<()> {
        let range = match self.planned.contains(&start) {
            true => start..self.planned.end.min(start + PIECE_BYTES),
            false => start..self.object.bytes.min(start + GLANCE_BYTES),
        };
        let request = self.bucket.get(key_of(&self.object.path)?, Some(range.clone()));
        self.ahead.push_back(Piece { range, answer: self.bucket.begin(request), _permit: permit });
        Ok(())
    }
}

impl Read for Reader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if buffer.is_empty() {
            return Ok(0);
        }
        let bytes = self.next_bytes(buffer.len())?;
        buffer[..bytes.len()].copy_from_slice(&bytes);
        Ok(bytes.len())
    }
}

impl Seek for Reader {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        let position = match to {
            SeekFrom::Start(position) => Some(position),
            SeekFrom::End(step) => self.object.bytes.checked_add_signed(step),
            SeekFrom::Current(step) => self.position.checked_add_signed(step),
        };
        self.position = position.ok_or(io::ErrorKind::InvalidInput)?;
        Ok(self.position)
    }
}
