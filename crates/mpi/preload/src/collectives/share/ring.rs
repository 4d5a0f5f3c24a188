//! The blocks of an all-gather that a site's followers pass round a ring of their own.
//!
//! Cost: one step for each follower. The leader gets each block once, and need not send it down
//! again, so its cable is free for the other sites.

use std::ops::Range;

use bytes::Bytes;

use super::Payload;
use crate::{call::Call, intra_site::LEADER};

/// With shorter blocks, the ring's steps cost more than the copies that it saves.
const LEAST_BLOCK_BYTES: usize = 32 << 10;

/// The followers' blocks, which are the end of their site's part. By default there are none.
#[derive(Default)]
pub struct Ring {
    /// In the order of the followers, end to end.
    places: Vec<Range<usize>>,
    /// How many the leader has.
    collected: usize,
}

impl Ring {
    /// `None` if the blocks had better go up to the leader and down again. Every step takes as long
    /// as the longest block, so they must be about even.
    pub fn of(places: &[Range<usize>]) -> Option<Self> {
        let longest = places.iter().map(Range::len).max()?;
        let mean = places.iter().map(Range::len).sum::<usize>() / places.len();
        (mean >= LEAST_BLOCK_BYTES && longest <= 2 * mean)
            .then(|| Self { places: places.to_vec(), collected: 0 })
    }

    /// The range of the payload that does not come down from the leader.
    pub fn range(&self) -> Range<usize> {
        let ends = self.places.first().zip(self.places.last());
        ends.map_or(0..0, |(first, last)| first.start..last.end)
    }

    /// At a follower, whose own block is in place: fills in the others.
    pub fn circulate(&self, call: &Call, payload: &mut Payload) {
        let (intra_site, followers) = (&call.intra_site, self.places.len());
        let Some(own) = self.places.get(intra_site.me - 1) else { return };
        let own = Bytes::copy_from_slice(&payload.bytes()[own.clone()]);
        let ahead = |steps: usize| 1 + (intra_site.me - 1 + steps) % followers;
        let mut block = own.clone();
        let mut to_leader = None;
        for step in 1..=followers {
            let onward = (step < followers)
                .then(|| intra_site.start_sending(ahead(followers - 1), block.clone()));
            // Followers take turns, or all would crowd the leader's cable at once. The turn moves
            // against the blocks, so that it does not hold up the same one again and again.
            if step == intra_site.me {
                to_leader = Some(intra_site.start_sending(LEADER, own.clone()));
            }
            if onward.is_some() {
                block = intra_site.receive(ahead(1)).into();
                payload.store(call, self.places[ahead(step) - 1].clone(), &block);
            }
        }
        drop(to_leader);
    }

    /// At the leader: fills in the blocks that begin before this offset of the payload.
    pub fn collect(&mut self, call: &Call, payload: &mut Payload, end: usize) {
        while let Some(place) = self.places.get(self.collected).filter(|place| place.start < end) {
            self.collected += 1;
            payload.store(call, place.clone(), &call.intra_site.receive(self.collected));
        }
    }
}
