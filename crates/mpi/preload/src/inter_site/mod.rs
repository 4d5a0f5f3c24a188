//! The wide-area tier: frames between the ranks that speak for a communicator's sites, over the fabric.

mod direct;
mod frame;
mod mailbox;
#[cfg(feature = "planted")]
mod planted;
mod transport;

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use gridspan_collective::plan::Measurements;

use self::mailbox::Mailbox;
pub use self::{
    frame::{Frame, Header, Lane, PartId, Stripe, Topic},
    transport::Transport,
};
use crate::{
    call::{CallId, Claim},
    communicator::{Communicator, Position},
    intra_site::LEADER,
};

/// How many calls a site that only sends may be ahead. Enough for a run of small broadcasts to
/// overlap.
const CALLS_AHEAD: u64 = 64;
/// And how many bytes, which a late site has to hold. One call may always be ahead.
const BYTES_AHEAD: usize = 32 << 20;
/// The site whose measurements all sites plan from.
const ANNOUNCER: usize = 0;
/// A waiting leader lets MPI progress this often at first, and ever less often down to the second.
const SHORTEST_SLEEP: Duration = Duration::from_micros(200);
const LONGEST_SLEEP: Duration = Duration::from_millis(5);

/// How long a thread that has waited since `start` may sleep before it lets MPI progress.
pub fn nap(start: Instant) -> Duration {
    (start.elapsed() / 8).clamp(SHORTEST_SLEEP, LONGEST_SLEEP)
}

/// A leader's part in one call, or that of another rank that speaks for its site.
pub struct InterSite<'a> {
    communicator: &'a Communicator,
    claim: Claim,
    /// This site's index in the communicator.
    pub me: usize,
}

impl<'a> InterSite<'a> {
    pub fn open(communicator: &'a Communicator, claim: Claim) -> Self {
        let inter_site = Self { communicator, claim, me: communicator.position().site_index };
        if communicator.spans_sites() {
            let news =
                if inter_site.me == ANNOUNCER { inter_site.announce() } else { Bytes::new() };
            inter_site.transport().inbox.open(claim, inter_site.others().count());
            inter_site.others().for_each(|site_index| {
                inter_site.send(site_index, Lane::Quick, Topic::Opening, news.clone())
            });
            if let Some(number) = claim.call.number.checked_sub(CALLS_AHEAD) {
                inter_site.wait_for_all_in(CallId { number, ..claim.call });
            }
        }
        inter_site
    }

    /// At a rank that does not lead. It must take every frame that is sent to it.
    pub fn join(communicator: &'a Communicator, claim: Claim) -> Self {
        let inter_site = Self { communicator, claim, me: communicator.position().site_index };
        if communicator.spans_sites() {
            inter_site.transport().inbox.open(claim, 0);
        }
        inter_site
    }

    /// The measurements that all sites plan this call from, which moves so many bytes. They are
    /// those of the latest call that every site must have entered before this one may send.
    pub fn agreed_measurements(&self, bytes: usize) -> Arc<Measurements> {
        let call = self.claim.call;
        let ahead = ((BYTES_AHEAD / bytes) as u64).clamp(1, CALLS_AHEAD);
        let entered = call.number.checked_sub(ahead);
        entered.inspect(|&number| self.wait_for_all_in(CallId { number, ..call }));
        let agreed = |mailbox: &mut Mailbox| {
            mailbox.agreement(call.communicator).as_of(entered.unwrap_or(0))
        };
        loop {
            let outcome = agreed(&mut self.transport().inbox.mailbox());
            match outcome {
                Ok(measurements) => return measurements,
                Err(number) => self.wait(CallId { number, ..call }, |mailbox| {
                    (agreed(mailbox).err() != Some(number)).then_some(())
                }),
            }
        }
    }

    /// The body of this call's openings.
    fn announce(&self) -> Bytes {
        let CallId { communicator, number, .. } = self.claim.call;
        let fresh = self.communicator.process.measurements();
        let news = self.transport().inbox.mailbox().agreement(communicator).announce(number, fresh);
        news.map(|news| news.encode().into()).unwrap_or_default()
    }

    pub fn others(&self) -> impl Iterator<Item = usize> + use<> {
        let me = self.me;
        (0..self.communicator.sites.len()).filter(move |&site_index| site_index != me)
    }

    /// To a site's leader. Returns at once.
    pub fn send(&self, site_index: usize, lane: Lane, topic: Topic, body: Bytes) {
        self.send_to(Position { site_index, index: LEADER }, lane, topic, body);
    }

    /// Returns at once.
    pub fn send_to(&self, to: Position, lane: Lane, topic: Topic, body: Bytes) {
        let rank = self.communicator.sites[to.site_index].ranks[to.index];
        self.transport().send(
            self.communicator.in_world[rank as usize],
            lane,
            Header { claim: self.claim, site_index: self.me, topic },
            body,
        );
    }

    /// The oldest frame that is wanted.
    pub fn receive(&self, wanted: impl Fn(&Header) -> bool) -> Frame {
        self.checked(self.wait(self.claim.call, |mailbox| mailbox.take(self.claim.call, &wanted)))
    }

    /// The oldest frame, if one comes within `timeout`.
    pub fn receive_within(&self, timeout: Duration) -> Option<Frame> {
        let frame = self
            .transport()
            .inbox
            .watch(self.claim.call, timeout, |mailbox| mailbox.take(self.claim.call, |_| true));
        frame.map(|frame| self.checked(frame))
    }

    /// The frames that have come by now, and those that come meanwhile.
    pub fn arrived(&self) -> impl Iterator<Item = Frame> {
        let take = || self.transport().inbox.mailbox().take(self.claim.call, |_| true);
        std::iter::from_fn(take).map(|frame| self.checked(frame))
    }

    /// Returns once every site is in this call.
    pub fn wait_for_all(&self) {
        self.wait_for_all_in(self.claim.call);
    }

    fn wait_for_all_in(&self, call: CallId) {
        self.wait(call, |mailbox| mailbox.all_entered(call).then_some(()));
    }

    fn wait<T>(&self, call: CallId, find: impl FnMut(&mut Mailbox) -> Option<T>) -> T {
        self.transport().wait(self.communicator.process, call, find)
    }

    fn checked(&self, frame: Frame) -> Frame {
        if frame.header.site_index == self.me
            || frame.header.site_index >= self.communicator.sites.len()
        {
            self.claim.garbled();
        }
        frame
    }

    fn transport(&self) -> &Transport {
        self.communicator.process.transport()
    }
}

impl Drop for InterSite<'_> {
    fn drop(&mut self) {
        if self.communicator.spans_sites() {
            let mut mailbox = self.transport().inbox.mailbox();
            match self.communicator.position().index {
                LEADER => mailbox.close(self.claim.call),
                _ => mailbox.forget(self.claim.call),
            }
        }
    }
}
