//! The blocks that go straight from rank to rank, and not through the leaders.
//!
//! Cost: each crosses its sender's cable and its receiver's, and no other. Within a site the vendor
//! moves it. An all-to-all's other blocks each need a stream for its pair of ranks, and a copy until it has left.

use std::collections::BTreeMap;

use bytes::Bytes;
use gridspan_collective::exchange::fragments;
use gridspan_rank::Rank;

use crate::{
    buffer::{Buffer, Target},
    call::{Call, Kind},
    inter_site::{Header, Lane, Topic},
    intra_site::{Block, Blocks, Role},
    requests::background,
};

/// A shorter block costs less in a bundle than in a message of its own: within a site, and on a
/// stream through the gateways.
const LEAST_VENDOR_BYTES: usize = 1 << 10;
const LEAST_STREAM_BYTES: usize = 2 << 10;
/// The streams that one site's ranks may open in a call. Each takes memory at two gateways.
const MOST_STREAMS: usize = 512;

/// How a block travels.
#[derive(Clone, Copy, PartialEq)]
pub enum Way {
    Bundled,
    Vendor,
    Stream(Lane),
}

/// Chooses the way of each block of this rank's. Its other end chooses the same.
pub struct Ways<'a> {
    call: &'a Call<'a>,
    is_all_to_all: bool,
    has_streams_between_sites: bool,
}

impl<'a> Ways<'a> {
    pub fn new(call: &'a Call) -> Self {
        let communicator = call.communicator;
        let mut site_sizes = communicator.sites.iter().map(|members| members.ranks.len());
        let kind = call.claim.signature.kind;
        Self {
            call,
            is_all_to_all: matches!(kind, Kind::Alltoall | Kind::Alltoallv | Kind::Alltoallw),
            has_streams_between_sites: site_sizes
                .all(|ranks| ranks * (communicator.size() - ranks) <= MOST_STREAMS),
        }
    }

    /// For a block to or from `peer`.
    pub fn of(&self, peer: Rank, bytes: usize) -> Way {
        let Call { communicator, intra_site, .. } = self.call;
        let is_here =
            communicator.positions[peer as usize].site_index == communicator.position().site_index;
        let (way, is_worthwhile) = match (is_here, background::is_this_thread()) {
            (true, false) => (Way::Vendor, bytes >= LEAST_VENDOR_BYTES),
            (true, true) => (
                Way::Stream(Lane::Local),
                bytes >= LEAST_STREAM_BYTES && intra_site.size.pow(2) <= MOST_STREAMS,
            ),
            (false, _) => (
                Way::Stream(Lane::Wide),
                bytes >= LEAST_STREAM_BYTES && self.has_streams_between_sites,
            ),
        };
        // Between sites, the blocks of a scatter or a gather all cross the root's cable anyway.
        if is_worthwhile && (self.is_all_to_all || way == Way::Vendor) { way } else { Way::Bundled }
    }

    /// Moves the blocks that are not bundled. `bundled` moves the others meanwhile, and checks all
    /// lengths, so no rank then waits for a block that will not come.
    pub fn exchange(
        &self,
        sends: &[(Rank, &[u8])],
        receives: &[(Rank, Buffer)],
        bundled: impl FnOnce(&mut Blocks),
    ) {
        let index = |rank: Rank| self.call.communicator.positions[rank as usize].index;
        let (mut from_vendor, mut from_streams) = (Vec::new(), BTreeMap::new());
        for &(from, buffer) in receives {
            match self.of(from, buffer.bytes()) {
                Way::Bundled => {}
                Way::Vendor => from_vendor.push((index(from), buffer.target())),
                Way::Stream(_) => _ = from_streams.insert(from, (buffer.target(), 0)),
            }
        }
        if !from_streams.is_empty() {
            // It starts to listen.
            self.call.communicator.process.transport();
        }
        self.send_on_streams(sends);
        let by_vendor = sends.iter().filter(|(to, block)| self.of(*to, block.len()) == Way::Vendor);
        let incoming = from_vendor.iter_mut().map(|(from, room)| Block::From(*from, room.bytes()));
        let outgoing = by_vendor.map(|&(to, block)| Block::To(index(to), block));
        let role = match self.call.claim.signature.root {
            None => Role::Peer,
            Some(root) if root == self.call.communicator.me => Role::Root,
            Some(_) => Role::Leaf,
        };
        let mut blocks = Blocks::start(self.call.intra_site, role, incoming.chain(outgoing));
        bundled(&mut blocks);
        blocks.finish();
        from_vendor.into_iter().for_each(|(_, target)| target.finish());
        self.receive_on_streams(from_streams);
    }

    fn send_on_streams(&self, sends: &[(Rank, &[u8])]) {
        let Call { communicator, claim, .. } = *self.call;
        let header = Header { claim, site_index: communicator.me as usize, topic: Topic::Block };
        let is_streamed =
            |(to, block): &(Rank, &[u8])| matches!(self.of(*to, block.len()), Way::Stream(_));
        for fragment in fragments(communicator.me, sends.iter().copied().filter(is_streamed)) {
            if let Way::Stream(lane) = self.of(fragment.to, fragment.block_bytes as usize) {
                let to = communicator.in_world[fragment.to as usize];
                let body = Bytes::copy_from_slice(fragment.bytes);
                communicator.process.transport().send(to, lane, header, body);
            }
        }
    }

    /// Each block has the count of its bytes that have come.
    fn receive_on_streams(&self, mut blocks: BTreeMap<Rank, (Target, usize)>) {
        let Call { communicator, claim, .. } = *self.call;
        let process = communicator.process;
        while !blocks.is_empty() {
            let frame = process.transport().wait(process, claim.call, |mailbox| {
                mailbox.take_local(claim.call, |header| header.topic == Topic::Block)
            });
            let from = frame.header.site_index as Rank;
            let (mut target, filled) = blocks.remove(&from).unwrap_or_else(|| claim.garbled());
            let end = filled + frame.body.len();
            let place = target.bytes().get_mut(filled..end).unwrap_or_else(|| claim.garbled());
            place.copy_from_slice(&frame.body);
            if end == target.bytes().len() {
                target.finish();
            } else {
                blocks.insert(from, (target, end));
            }
        }
    }
}
