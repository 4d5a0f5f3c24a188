//! What each end of a striped tunnel knows of the bytes in each direction. A block is named by the
//! offset of its first byte.

use std::collections::BTreeMap;

use bytes::Bytes;
use gridspan_protocol::gang::SidingDoor;
use serde::{Deserialize, Serialize};

use super::{BLOCK_BYTES, MOST_WINDOW_BYTES};

/// The rank is read no further ahead of the lines than this. With half of it waiting, sidings are opened.
const QUEUE_BYTES: u64 = 2 << 20;

/// A shorter block is somebody's wait, and would have to wait for the main line anyway.
const LEAST_BULK_BYTES: usize = 32 << 10;

/// A receiver with nothing to send tells the sender whenever its rank has taken so much. A window is longer.
const TELLING_BYTES: u64 = 1 << 20;

pub type Block = (u64, Bytes);

#[derive(Clone, Copy)]
pub enum Line {
    Main,
    Siding(usize),
}

/// What one end tells the other on the main line.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// How much its rank has written, and whether that is all.
    read: u64,
    has_ended: bool,
    /// How much its rank has taken, and whether that is all.
    taken: u64,
    has_taken_all: bool,
    /// How often it has waited in vain. It then lacks the block at `taken`.
    misses: u32,
}

/// The bytes from this end's rank.
pub struct Sending {
    pub door: Option<SidingDoor>,
    window_bytes: u64,
    read: u64,
    has_ended: bool,
    queue: BTreeMap<u64, Bytes>,
    /// What sidings have been given, and the other rank is not known to have taken.
    in_doubt: BTreeMap<u64, (usize, Bytes)>,
    /// How often each siding has been found to hold up a block.
    stalls: Vec<u32>,
    heard: Status,
}

/// The bytes for this end's rank.
#[derive(Default)]
pub struct Receiving {
    blocks: BTreeMap<u64, Bytes>,
    taken: u64,
    misses: u32,
    heard: Status,
    is_closed: bool,
}

impl Status {
    pub fn of(sending: &Sending, receiving: &Receiving) -> Self {
        Self {
            read: sending.read,
            has_ended: sending.has_ended,
            taken: receiving.taken,
            has_taken_all: receiving.has_ended(),
            misses: receiving.misses,
        }
    }

    pub fn is_news_after(&self, told: &Self) -> bool {
        self.taken >= told.taken + TELLING_BYTES || *told != Self { taken: told.taken, ..*self }
    }
}

impl Sending {
    pub fn new(window_bytes: u64, sidings: usize) -> Self {
        Self {
            door: None,
            window_bytes: window_bytes.max(2 * TELLING_BYTES),
            read: 0,
            has_ended: false,
            queue: BTreeMap::new(),
            in_doubt: BTreeMap::new(),
            stalls: vec![0; sidings],
            heard: Status::default(),
        }
    }

    pub fn sidings(&self) -> usize {
        self.stalls.len()
    }

    pub fn stalls(&self, siding: usize) -> u32 {
        self.stalls[siding]
    }

    pub fn has_room(&self) -> bool {
        self.queued_bytes() < QUEUE_BYTES
            && self.read.saturating_sub(self.heard.taken) < self.window_bytes
    }

    pub fn has_backlog(&self) -> bool {
        self.queued_bytes() >= QUEUE_BYTES / 2
    }

    pub fn has_bulk(&self) -> bool {
        self.queue.values().any(|bytes| bytes.len() >= LEAST_BULK_BYTES)
    }

    pub fn is_done(&self) -> bool {
        self.heard.has_taken_all
    }

    /// At least that much, and more only while blocks wait to be sent again.
    fn queued_bytes(&self) -> u64 {
        self.queue.keys().next().map_or(0, |first| self.read - first)
    }

    pub fn push(&mut self, bytes: Bytes) {
        let offset = self.read;
        self.read += bytes.len() as u64;
        self.queue.insert(offset, bytes);
    }

    pub fn end(&mut self) {
        self.has_ended = true;
    }

    /// The oldest block that this line may carry.
    pub fn take(&mut self, line: Line) -> Option<Block> {
        let Line::Siding(siding) = line else { return self.queue.pop_first() };
        let bulk = self.queue.extract_if(.., |_, bytes| bytes.len() >= LEAST_BULK_BYTES).next();
        self.in_doubt.extend(bulk.clone().map(|(offset, bytes)| (offset, (siding, bytes))));
        bulk
    }

    pub fn hear(&mut self, status: Status) {
        self.in_doubt = self.in_doubt.split_off(&status.taken);
        self.queue = self.queue.split_off(&status.taken);
        let has_missed = status.misses != self.heard.misses;
        if let Some(&(siding, _)) = self.in_doubt.get(&status.taken).filter(|_| has_missed) {
            self.stalls[siding] += 1;
            self.requeue(siding);
        }
        self.heard = status;
    }

    /// All that this siding was given is sent again.
    pub fn requeue(&mut self, siding: usize) {
        let lost = self.in_doubt.extract_if(.., |_, (carrier, _)| *carrier == siding);
        self.queue.extend(lost.map(|(offset, (_, bytes))| (offset, bytes)));
    }
}

impl Receiving {
    /// Whether the main line has told of bytes that the rank has yet to take.
    pub fn is_due(&self) -> bool {
        self.taken < self.heard.read
    }

    pub fn next(&self) -> Option<Bytes> {
        self.blocks.get(&self.taken).filter(|_| self.is_due()).cloned()
    }

    /// The rank has all that it will get.
    pub fn has_ended(&self) -> bool {
        self.heard.has_ended && !self.is_due() || self.is_closed && self.next().is_none()
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed
    }

    /// Whether a sender that keeps to its window can have sent this block.
    pub fn may_come(&self, offset: u64) -> bool {
        offset <= self.taken + MOST_WINDOW_BYTES + BLOCK_BYTES as u64
    }

    pub fn insert(&mut self, offset: u64, bytes: Bytes) {
        if offset >= self.taken && !bytes.is_empty() {
            self.blocks.entry(offset).or_insert(bytes);
        }
    }

    pub fn take(&mut self) {
        self.taken += self.blocks.remove(&self.taken).map_or(0, |bytes| bytes.len() as u64);
    }

    pub fn miss(&mut self) {
        self.misses = self.misses.wrapping_add(1);
    }

    pub fn hear(&mut self, status: Status) {
        self.heard = status;
    }

    pub fn close(&mut self) {
        self.is_closed = true;
    }
}
