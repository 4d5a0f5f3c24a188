//! Messages that take two routes at once, so that no one gateway can hold them up.
//!
//! A gateway that stands still is given up only after the replicas would have lost their leader.

use bytes::Bytes;
use foldhash::HashMap;
use gridspan_model::{Peer, Time};

use super::{Channel, Router};
use crate::frame::{Body, Incarnation};

/// Numbers the vital messages, so that only the first copy of each is delivered.
#[derive(Default)]
pub struct VitalNumbers {
    sent: u64,
    received: HashMap<Peer, (Incarnation, u64)>,
}

impl VitalNumbers {
    /// Each route keeps the order, so a message whose successor has come is a second copy.
    pub fn is_new(&mut self, peer: Peer, source: Incarnation, number: u64) -> bool {
        let latest = self.received.entry(peer).or_insert((source, 0));
        let is_new = latest.0 != source || number > latest.1;
        if is_new {
            *latest = (source, number);
        }
        is_new
    }
}

impl Router {
    pub fn send_vital(&mut self, now: Time, to: Peer, message: Bytes) {
        self.vital_numbers.sent += 1;
        let body = Body::Vital(self.vital_numbers.sent);
        for path in self.topology.quickest_to(to).into_iter().chain(self.topology.spare_to(to)) {
            self.originate(now, path, Channel::Control, body.clone(), message.clone());
        }
    }
}
