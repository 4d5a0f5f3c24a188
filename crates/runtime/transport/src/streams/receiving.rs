//! The reading half of a stream: segments come in any order, and some come twice.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;

use super::sending::Piece;

/// Bounds what a peer can make us hold with segments that are tiny or empty.
const MAX_SEGMENTS: usize = 1 << 20;

/// The error that the sender has ignored the window.
pub struct Overrun;

/// The segments of one stream that have arrived and have not been read.
#[derive(Default)]
pub struct Receiving {
    pub next_index: u64,
    pub read_bytes: u64,
    pub held_bytes: u64,
    /// Everything up to the stream's end has arrived.
    pub complete: bool,
    early: BTreeMap<u64, Piece>,
    in_order: VecDeque<Bytes>,
}

impl Receiving {
    pub fn receive(&mut self, piece: Piece, most_bytes: u64) -> Result<(), Overrun> {
        if self.complete || piece.index < self.next_index || self.early.contains_key(&piece.index) {
            return Ok(());
        }
        let held_bytes = self.held_bytes + piece.payload.len() as u64;
        if held_bytes > most_bytes || self.early.len() + self.in_order.len() >= MAX_SEGMENTS {
            return Err(Overrun);
        }
        self.held_bytes = held_bytes;
        self.early.insert(piece.index, piece);
        while let Some(piece) = self.early.remove(&self.next_index) {
            self.next_index += 1;
            self.complete |= piece.last;
            if !piece.payload.is_empty() {
                self.in_order.push_back(piece.payload);
            }
        }
        Ok(())
    }

    pub fn is_readable(&self) -> bool {
        self.complete || !self.in_order.is_empty()
    }

    pub fn read(&mut self) -> Option<Bytes> {
        let bytes = self.in_order.pop_front()?;
        self.held_bytes -= bytes.len() as u64;
        self.read_bytes += bytes.len() as u64;
        Some(bytes)
    }
}
