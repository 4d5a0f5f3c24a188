//! The fast tier of a non-blocking call, on the transport's streams.
//!
//! As in MPI, a long message counts as sent only once its receiver has taken it, so no rank can run
//! far ahead of another.

use std::time::Duration;

use bytes::Bytes;

use super::LEADER;
use crate::{
    call::Claim,
    communicator::Communicator,
    inter_site::{Frame, Header, Lane, Topic},
};

/// A leader may have to hold one message of this size from each of its site's ranks.
const EAGER_BYTES: usize = 64 << 10;

/// One call's messages to and from other ranks of this site, by their indices there.
#[derive(Clone, Copy)]
pub struct Streams<'a> {
    pub communicator: &'a Communicator,
    pub claim: Claim,
}

impl Streams<'_> {
    /// Returns at once, and says whether the sender must wait until the message is taken.
    pub fn send(&self, to: usize, body: Bytes) -> bool {
        let is_long = body.len() > EAGER_BYTES;
        self.post(to, Topic::Local, body);
        is_long
    }

    pub fn receive(&self, from: usize) -> Vec<u8> {
        self.wait(from, |topic| topic == Topic::Local).body
    }

    pub fn has_message(&self, from: usize) -> bool {
        let wanted = |header: &Header| (header.site_index, header.topic) == (from, Topic::Local);
        self.communicator.process.transport().inbox.mailbox().has_local(self.claim.call, wanted)
    }

    pub fn is_taken(&self, by: usize) -> bool {
        self.take(by, Duration::ZERO, |topic| topic == Topic::LocalTaken).is_some()
    }

    pub fn wait_until_taken(&self, by: usize) {
        self.wait(by, |topic| topic == Topic::LocalTaken);
    }

    pub fn exchange_with_leader(
        &self,
        mut outgoing: impl Iterator<Item = Vec<u8>>,
        mut incoming: Option<impl FnMut(&[u8]) -> bool>,
    ) {
        let mut is_untaken = false;
        loop {
            is_untaken = is_untaken || outgoing.any(|next| self.send(LEADER, next.into()));
            if !is_untaken && incoming.is_none() {
                return;
            }
            match self.wait(LEADER, |topic| topic != Topic::Block) {
                frame if frame.header.topic == Topic::LocalTaken => is_untaken = false,
                frame => drop(incoming.take_if(|take| !take(&frame.body))),
            }
        }
    }

    fn wait(&self, from: usize, wanted: impl Fn(Topic) -> bool) -> Frame {
        self.take(from, Duration::MAX, wanted).expect("there is no time limit")
    }

    fn take(&self, from: usize, within: Duration, wanted: impl Fn(Topic) -> bool) -> Option<Frame> {
        let wanted = |header: &Header| header.site_index == from && wanted(header.topic);
        let transport = self.communicator.process.transport();
        let frame = transport.inbox.watch(self.claim.call, within, |mailbox| {
            mailbox.take_local(self.claim.call, wanted)
        })?;
        if frame.body.len() > EAGER_BYTES {
            self.post(from, Topic::LocalTaken, Bytes::new());
        }
        Some(frame)
    }

    fn post(&self, to: usize, topic: Topic, body: Bytes) {
        let Self { communicator, claim } = *self;
        let to = communicator.in_world[communicator.site_communicator().ranks[to] as usize];
        let header = Header { claim, site_index: communicator.position().index, topic };
        communicator.process.transport().send(to, Lane::Local, header, body);
    }
}
