//! What a host has read ahead of the partials on other hosts, within one bound for them all.
//!
//! A preview keeps thousands of partials open, and reads only a few at any time.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

/// Enough for six threads that each add up twenty partials. More are read a block at a time.
const MOST_WINDOWS: usize = 128;

/// A window that has lain unread for so long gives way. One that is in use does not, or with too
/// many readers every window would be fetched again for each of its blocks.
const ABANDONED_AFTER: Duration = Duration::from_millis(500);

/// Stands for one open file.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Reader(u64);

/// Stretches of open files that have been fetched and not yet read to their ends.
#[derive(Debug, Default)]
pub struct ReadAhead {
    /// The latest used is last.
    windows: VecDeque<Window>,
    readers: u64,
}

#[derive(Debug)]
struct Window {
    reader: Reader,
    start: u64,
    body: Vec<u8>,
    used_at: Instant,
}

impl ReadAhead {
    pub fn open(&mut self) -> Reader {
        self.readers += 1;
        Reader(self.readers)
    }

    pub fn close(&mut self, reader: Reader) {
        self.windows.retain(|window| window.reader != reader);
    }

    /// Whether another window can be kept without dropping one that is in use.
    pub fn has_room(&self, now: Instant) -> bool {
        self.windows.len() < MOST_WINDOWS || now - self.windows[0].used_at > ABANDONED_AFTER
    }

    /// Removes the window that has this byte, and returns it with its start.
    pub fn take(&mut self, reader: Reader, offset: u64) -> Option<(u64, Vec<u8>)> {
        let has_it = |window: &Window| {
            let bytes = window.start..window.start + window.body.len() as u64;
            window.reader == reader && bytes.contains(&offset)
        };
        let place = self.windows.iter().rposition(has_it)?;
        self.windows.remove(place).map(|window| (window.start, window.body))
    }

    pub fn put(&mut self, now: Instant, reader: Reader, start: u64, body: Vec<u8>) {
        if self.windows.len() == MOST_WINDOWS {
            self.windows.pop_front();
        }
        self.windows.push_back(Window { reader, start, body, used_at: now });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_open_files_share_one_bound_and_none_gets_anothers_bytes() {
        let now = Instant::now();
        let mut ahead = ReadAhead::default();
        let readers = Vec::from_iter((0..200u8).map(|mark| {
            let reader = ahead.open();
            assert_eq!(ahead.has_room(now), usize::from(mark) < MOST_WINDOWS);
            ahead.put(now, reader, 10, vec![mark; 5]);
            reader
        }));
        assert_eq!(ahead.windows.len(), MOST_WINDOWS);
        assert!(ahead.has_room(now + 2 * ABANDONED_AFTER));
        assert_eq!(ahead.take(readers[0], 10), None);
        assert_eq!(ahead.take(readers[150], 15), None);
        assert_eq!(ahead.take(readers[150], 14), Some((10, vec![150; 5])));
        ahead.close(readers[151]);
        assert_eq!(ahead.take(readers[151], 10), None);
    }
}
