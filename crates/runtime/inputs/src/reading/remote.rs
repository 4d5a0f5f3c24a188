//! Lets code that reads and seeks in a file work on bytes that are fetched by ranges.

use std::{
    io::{self, Read, Seek, SeekFrom},
    ops::Range,
};

use bytes::Bytes;

/// A read here or there fetches this much. Each that follows on from the last fetches twice as much,
/// so that a scan of a whole file takes few round trips.
const FIRST_WINDOW_BYTES: u64 = 128 << 10;
const LARGEST_WINDOW_BYTES: u64 = 8 << 20;

/// A file whose bytes `fetch` gives, and blocks for.
pub struct RemoteFile<F> {
    fetch: F,
    bytes: u64,
    position: u64,
    window: Bytes,
    window_start: u64,
    /// Why a fetch has failed. An error of the reader then says nothing of the file's contents.
    pub trouble: Option<String>,
}

impl<F: FnMut(Range<u64>) -> io::Result<Bytes>> RemoteFile<F> {
    pub fn new(bytes: u64, fetch: F) -> Self {
        Self { fetch, bytes, position: 0, window: Bytes::new(), window_start: 0, trouble: None }
    }
}

impl<F: FnMut(Range<u64>) -> io::Result<Bytes>> Read for RemoteFile<F> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.position >= self.bytes {
            return Ok(0);
        }
        let window_bytes = self.window.len() as u64;
        let window_end = self.window_start + window_bytes;
        if !(self.window_start..window_end).contains(&self.position) {
            let follows_on = (window_end..window_end + window_bytes).contains(&self.position);
            let wanted = if follows_on { 2 * window_bytes } else { FIRST_WINDOW_BYTES };
            let end = self.bytes.min(self.position + wanted.min(LARGEST_WINDOW_BYTES));
            let fetched = (self.fetch)(self.position..end);
            self.window = fetched.inspect_err(|error| self.trouble = Some(error.to_string()))?;
            self.window_start = self.position;
        }
        let count = (&self.window[(self.position - self.window_start) as usize..]).read(buffer)?;
        self.position += count as u64;
        Ok(count)
    }
}

impl<F> Seek for RemoteFile<F> {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        let position = match to {
            SeekFrom::Start(position) => Some(position),
            SeekFrom::End(step) => self.bytes.checked_add_signed(step),
            SeekFrom::Current(step) => self.position.checked_add_signed(step),
        };
        self.position = position.ok_or(io::ErrorKind::InvalidInput)?;
        Ok(self.position)
    }
}
