//! Blocks that the vendor moves straight from rank to rank, on a tag of their own.
//!
//! Those of a scatter or a gather all cross the root's cable. Begun at once they overflow its queue,
//! and a connection that loses its last packets then stands for TCP's timeout of 0.2 s. So they take
//! turns: a gather's root calls for each with an empty message, and a scatter's is answered by one.

use std::{collections::VecDeque, ffi::c_int};

use bytes::Bytes;
use gridspan_collective::exchange::{BURST_BYTES, burst_bytes, takes_turns};

use super::{IntraSite, Sending};
use crate::{buffer::MAX_MESSAGE_BYTES, vendor::*};

/// With the index of the rank at its other end.
pub enum Block<'a> {
    To(usize, &'a [u8]),
    From(usize, &'a mut [u8]),
}

/// This rank's place in a call.
#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    /// The call has no root.
    Peer,
    Root,
    Leaf,
}

/// This rank's blocks on their way.
#[must_use]
pub struct Blocks<'a> {
    ranks: IntraSite<'a>,
    /// Those that take no turns.
    at_once: Vec<Sending<'a>>,
    /// At the root: those whose turns have yet to come.
    waiting: VecDeque<Block<'a>>,
    /// At the root: those whose turn it is, each with its burst.
    turns: VecDeque<(usize, Sending<'a>)>,
    /// At a leaf: its block, until the root calls for it.
    uncalled: Option<(usize, &'a [u8])>,
    /// At a leaf: the root, if it waits for an answer.
    unanswered: Option<usize>,
}

impl Block<'_> {
    fn bytes(&self) -> usize {
        match self {
            Self::To(_, bytes) => bytes.len(),
            Self::From(_, room) => room.len(),
        }
    }
}

impl<'a> Blocks<'a> {
    /// Returns at once.
    pub fn start(ranks: IntraSite<'a>, role: Role, all: impl Iterator<Item = Block<'a>>) -> Self {
        let ranks = IntraSite { tag: ranks.tag + 1, ..ranks };
        let (at_once, waiting, turns, uncalled, unanswered) = Default::default();
        let mut blocks = Self { ranks, at_once, waiting, turns, uncalled, unanswered };
        for block in all {
            let role = if takes_turns(block.bytes(), ranks.size) { role } else { Role::Peer };
            match (role, block) {
                (Role::Peer, block) => blocks.at_once.push(blocks.begin([block])),
                (Role::Root, block) => blocks.waiting.push_back(block),
                (Role::Leaf, Block::To(root, bytes)) => blocks.uncalled = Some((root, bytes)),
                (Role::Leaf, block @ Block::From(root, _)) => {
                    blocks.at_once.push(blocks.begin([block]));
                    blocks.unanswered = Some(root);
                }
            }
        }
        blocks.begin_turns();
        blocks
    }

    /// Does not wait. Says whether any block's turn has yet to come.
    pub fn advance(&mut self) -> bool {
        self.turns.retain_mut(|(_, turn)| !turn.is_finished());
        self.begin_turns();
        !self.waiting.is_empty()
    }

    /// The ranks must by now agree on all lengths, or they may wait for ever.
    pub fn finish(mut self) {
        while let Some((_, oldest)) = self.turns.pop_front() {
            oldest.finish();
            self.advance();
        }
        if let Some((root, bytes)) = self.uncalled {
            self.begin([Block::From(root, &mut [])]).finish();
            self.begin([Block::To(root, bytes)]).finish();
        }
        self.at_once.drain(..).for_each(Sending::finish);
        if let Some(root) = self.unanswered {
            self.begin([Block::To(root, &[])]).finish();
        }
    }

    fn begin_turns(&mut self) {
        let mut under_way: usize = self.turns.iter().map(|(burst, _)| burst).sum();
        while let Some(block) =
            self.waiting.pop_front_if(|next| under_way + burst_bytes(next.bytes()) <= BURST_BYTES)
        {
            let burst = burst_bytes(block.bytes());
            let word = match block {
                Block::To(leaf, _) => Block::From(leaf, &mut []),
                Block::From(leaf, _) => Block::To(leaf, &[]),
            };
            under_way += burst;
            self.turns.push_back((burst, self.begin([block, word])));
        }
    }

    /// An empty block is one empty message.
    fn begin(&self, blocks: impl IntoIterator<Item = Block<'a>>) -> Sending<'a> {
        let (ranks, site) = (self.ranks, self.ranks.communicator.process.site);
        let mut requests = Vec::new();
        for mut block in blocks {
            let bytes = block.bytes();
            for start in (0..bytes.max(1)).step_by(MAX_MESSAGE_BYTES) {
                let batch = start..bytes.min(start + MAX_MESSAGE_BYTES);
                // SAFETY: the block is borrowed for as long as the `Sending` lasts, which waits for
                // the requests as it ends. A batch's length fits.
                requests.push(unsafe {
                    match &mut block {
                        Block::To(to, bytes) => ranks.start_batch(*to, &bytes[batch]),
                        Block::From(from, room) => {
                            let (from, bytes) = (ranks.in_site(*from), batch.len() as c_int);
                            let room = room[batch].as_mut_ptr();
                            output(|new| {
                                PMPI_Irecv(room, bytes, MPI.byte, from, ranks.tag, site, new)
                            })
                        }
                    }
                });
            }
        }
        Sending { _bytes: Bytes::new(), requests, untaken: Vec::new() }
    }
}
