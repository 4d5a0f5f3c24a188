//! Passes a payload down the site's tree as its ranges come to the leader.

use std::{collections::VecDeque, ops::Range, time::Duration};

use gridspan_collective::descent::Descent;

use super::{Part, Payload};
use crate::{
    call::Call,
    intra_site::{POLL_WHILE_SENDING, Sending},
};

/// Two would keep the tree busy, if ranks were never descheduled.
const BATCHES_UNDER_WAY: usize = 4;

/// What a leader has yet to give to its site's other ranks.
pub struct Descending<'a> {
    call: &'a Call<'a>,
    descent: Descent,
    /// Here, and not yet on their way.
    fresh: VecDeque<Range<usize>>,
    fresh_bytes: usize,
    /// Not here yet.
    missing_bytes: usize,
    under_way: Vec<Sending<'a>>,
}

impl<'a> Descending<'a> {
    /// This site's part is here already. The followers do not need its end, the range `circulated`.
    pub fn new(
        call: &'a Call,
        payload: &Payload,
        parts: &[Part],
        circulated: Range<usize>,
    ) -> Self {
        let missing_bytes = payload.bytes().len() - circulated.len();
        let mut descending = Self {
            call,
            descent: Descent::new(call.intra_site.size, missing_bytes),
            fresh: VecDeque::new(),
            fresh_bytes: 0,
            missing_bytes,
            under_way: Vec::new(),
        };
        let here = call.communicator.position().site_index;
        if let Some(own) = parts.iter().find(|part| part.site_index == here) {
            descending.add(own.range.start..own.range.end - circulated.len());
        }
        descending
    }

    /// This range of the payload has been stored.
    pub fn add(&mut self, range: Range<usize>) {
        self.missing_bytes -= range.len();
        if self.call.intra_site.size > 1 && !range.is_empty() {
            self.fresh_bytes += range.len();
            self.fresh.push_back(range);
        }
    }

    /// Never waits for the site's ranks, so that a slow one does not hold up other sites. Only the
    /// last batch may be short, since each wakes every rank of the site.
    pub fn advance(&mut self, payload: &Payload) {
        self.under_way.retain_mut(|sending| !sending.is_finished());
        let least_bytes = if self.missing_bytes == 0 { 1 } else { self.descent.batch_bytes };
        while self.under_way.len() < BATCHES_UNDER_WAY && self.fresh_bytes >= least_bytes {
            let batch = payload.batch(self.next_ranges());
            self.under_way.push(self.call.intra_site.pass_down(self.descent, batch));
        }
    }

    /// How long the leader may sleep before the next [`advance`](Self::advance), `longest` at most.
    pub fn patience(&self, longest: Duration) -> Duration {
        if self.under_way.is_empty() { longest } else { POLL_WHILE_SENDING }
    }

    /// The whole payload is here. Returns once all of it has left.
    pub fn finish(mut self, payload: &Payload) {
        assert_eq!(self.missing_bytes, 0);
        loop {
            self.advance(payload);
            if self.under_way.is_empty() {
                return;
            }
            self.under_way.remove(0).finish();
        }
    }

    fn next_ranges(&mut self) -> Vec<Range<usize>> {
        let mut room = self.descent.batch_bytes;
        let mut ranges = Vec::new();
        while room > 0
            && let Some(first) = self.fresh.front_mut()
        {
            let taken = room.min(first.len());
            ranges.push(first.start..first.start + taken);
            first.start += taken;
            room -= taken;
            self.fresh_bytes -= taken;
            self.fresh.pop_front_if(|first| first.start == first.end);
        }
        ranges
    }
}
