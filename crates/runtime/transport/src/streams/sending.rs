//! The writing half of a stream: bytes are cut into segments, and kept until acknowledged.

use std::collections::{BTreeSet, VecDeque};

use bytes::{Bytes, BytesMut};
use gridspan_model::counters::Counter;

use crate::frame::{Incarnation, Path};

/// Writes are merged into blocks of this size while they wait, so that segments stay large.
const MERGE_BYTES: usize = 64 << 10;

/// A segment's payload and its place in the stream.
pub struct Piece {
    pub index: u64,
    pub last: bool,
    pub payload: Bytes,
}

struct InFlight {
    payload: Bytes,
    last: bool,
    path: Path,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum End {
    #[default]
    Open,
    Wanted,
    Sent,
}

/// The bytes of one stream that have been written and have not been acknowledged.
#[derive(Default)]
pub struct Sending {
    unsent: VecDeque<BytesMut>,
    unsent_bytes: u64,
    /// Consecutive segments, starting at `acknowledged`.
    in_flight: VecDeque<InFlight>,
    in_flight_bytes: u64,
    acknowledged: u64,
    lost: BTreeSet<u64>,
    sent_bytes: u64,
    read_bytes: u64,
    /// The other end must hear of the stream, or of its new priority, even if nothing is written.
    unannounced: bool,
    end: End,
}

impl Sending {
    pub fn new(opened_here: bool) -> Self {
        Self { unannounced: opened_here, ..Self::default() }
    }

    pub fn write(&mut self, block: BytesMut) {
        self.unsent_bytes += block.len() as u64;
        match self.unsent.back_mut() {
            Some(last) if last.len() + block.len() <= MERGE_BYTES => last.extend_from_slice(&block),
            _ => self.unsent.push_back(block),
        }
    }

    pub fn finish(&mut self) {
        if self.end == End::Open {
            self.end = End::Wanted;
        }
    }

    /// Makes the stream send a segment even if it has no bytes, unless it has sent its last.
    pub fn announce(&mut self) {
        self.unannounced = self.end != End::Sent;
    }

    /// The index of the next new segment.
    pub fn next_index(&self) -> u64 {
        self.acknowledged + self.in_flight.len() as u64
    }

    pub fn has_in_flight_before(&self, index: u64) -> bool {
        self.has_in_flight() && self.acknowledged < index
    }

    pub fn is_finished(&self) -> bool {
        self.end != End::Open
    }

    pub fn unsent_bytes(&self) -> u64 {
        self.unsent_bytes
    }

    pub fn held_bytes(&self) -> u64 {
        self.unsent_bytes + self.in_flight_bytes
    }

    pub fn has_in_flight(&self) -> bool {
        !self.in_flight.is_empty()
    }

    pub fn is_delivered(&self) -> bool {
        self.unsent_bytes == 0 && !self.has_in_flight() && !self.owes_empty_segment()
    }

    fn owes_empty_segment(&self) -> bool {
        self.unsent_bytes == 0 && (self.unannounced || self.end == End::Wanted)
    }

    fn allowed_bytes(&self, window_bytes: u64) -> u64 {
        (self.read_bytes + window_bytes).saturating_sub(self.sent_bytes).min(self.unsent_bytes)
    }

    /// How much could leave now. None if there is no segment to send, not even an empty one.
    pub fn waiting_bytes(&self, window_bytes: u64) -> Option<u64> {
        let length =
            |index: &u64| self.in_flight[(index - self.acknowledged) as usize].payload.len();
        let bytes =
            self.allowed_bytes(window_bytes) + self.lost.iter().map(length).sum::<usize>() as u64;
        (bytes > 0 || !self.lost.is_empty() || self.owes_empty_segment()).then_some(bytes)
    }

    /// Takes the next segment, which `waiting_bytes` has promised. Lost ones go first, whole.
    pub fn take(&mut self, most_bytes: u64, window_bytes: u64, path: Path) -> Piece {
        if let Some(index) = self.lost.pop_first() {
            let segment = &mut self.in_flight[(index - self.acknowledged) as usize];
            segment.path = path;
            gridspan_recorder::count(Counter::Resent, segment.payload.len() as u64);
            return Piece { index, last: segment.last, payload: segment.payload.clone() };
        }
        let payload = self.cut(self.allowed_bytes(window_bytes).min(most_bytes) as usize);
        let last = self.end == End::Wanted && self.unsent_bytes == 0;
        if last {
            self.end = End::Sent;
        }
        self.unannounced = false;
        let index = self.next_index();
        self.in_flight.push_back(InFlight { payload: payload.clone(), last, path });
        Piece { index, last, payload }
    }

    fn cut(&mut self, most_bytes: usize) -> Bytes {
        let Some(block) = self.unsent.front_mut() else { return Bytes::new() };
        let payload = block.split_to(most_bytes.min(block.len())).freeze();
        self.unsent.pop_front_if(|block| block.is_empty());
        let bytes = payload.len() as u64;
        self.unsent_bytes -= bytes;
        self.sent_bytes += bytes;
        self.in_flight_bytes += bytes;
        payload
    }

    /// Returns whether it acknowledged anything new.
    pub fn acknowledge(&mut self, next_index: u64, read_bytes: u64) -> bool {
        let before = (self.acknowledged, self.read_bytes);
        self.read_bytes = read_bytes.clamp(self.read_bytes, self.sent_bytes);
        while let Some(segment) = self.in_flight.pop_front_if(|_| self.acknowledged < next_index) {
            self.in_flight_bytes -= segment.payload.len() as u64;
            self.lost.remove(&self.acknowledged);
            self.acknowledged += 1;
        }
        before != (self.acknowledged, self.read_bytes)
    }

    /// Marks for resending the segments before this index.
    pub fn lose_before(&mut self, index: u64) {
        self.lost.extend(self.acknowledged..index.min(self.next_index()));
    }

    /// Marks for resending the segments whose path is suspect.
    pub fn lose(&mut self, mut suspect: impl FnMut(&[Incarnation]) -> bool) {
        let segments = self.in_flight.iter().zip(self.acknowledged..);
        self.lost.extend(segments.filter(|(s, _)| suspect(&s.path)).map(|(_, index)| index));
    }
}
