//! Frames that have arrived, by call. Every claim about a call is checked against the first, even
//! when the call has already returned here.

use std::collections::{HashMap, VecDeque};

use gridspan_collective::plan::{Agreement, Measurements};
use gridspan_model::ChunkSet;

use super::{
    ANNOUNCER, CALLS_AHEAD,
    frame::{Frame, Header, Topic},
};
use crate::{
    call::{CallId, Claim},
    communicator::CommunicatorId,
};

/// The frames that have arrived at a rank and have not been taken, by call.
#[derive(Default)]
pub struct Mailbox {
    calls: HashMap<CallId, CallState>,
    /// For each communicator, the numbers of its calls that have returned here.
    returned: HashMap<CommunicatorId, ChunkSet>,
    agreements: HashMap<CommunicatorId, Agreement>,
    /// From ranks of this site, and blocks from any rank. Every one of them is taken.
    local: HashMap<CallId, VecDeque<Frame>>,
}

struct CallState {
    first: Claim,
    openings: usize,
    /// How many other sites take part, once this one does.
    others: Option<usize>,
    frames: VecDeque<Frame>,
}

impl Mailbox {
    pub fn open(&mut self, claim: Claim, others: usize) {
        self.state(claim).others = Some(others);
    }

    pub fn deliver(&mut self, frame: Frame) {
        let Header { claim, topic, site_index } = frame.header;
        if matches!(topic, Topic::Local | Topic::LocalTaken | Topic::Block) {
            return self.local.entry(claim.call).or_default().push_back(frame);
        }
        if (topic, site_index) == (Topic::Opening, ANNOUNCER) {
            let decode =
                |body| Measurements::decode(body).unwrap_or_else(|| claim.garbled()).into();
            let news = (!frame.body.is_empty()).then(|| decode(&frame.body));
            self.agreement(claim.call.communicator).hear(claim.call.number, news);
        }
        let returned = self.has_returned(claim.call);
        if returned && !self.calls.contains_key(&claim.call) {
            return;
        }
        let state = self.state(claim);
        match topic {
            Topic::Opening => state.openings += 1,
            _ if returned => {}
            _ => state.frames.push_back(frame),
        }
        self.remove_if_done(claim.call);
    }

    pub fn take(&mut self, call: CallId, wanted: impl Fn(&Header) -> bool) -> Option<Frame> {
        let frames = &mut self.calls.get_mut(&call)?.frames;
        frames.remove(frames.iter().position(|frame| wanted(&frame.header))?)
    }

    pub fn has_local(&self, call: CallId, wanted: impl Fn(&Header) -> bool) -> bool {
        self.local.get(&call).into_iter().flatten().any(|frame| wanted(&frame.header))
    }

    pub fn take_local(&mut self, call: CallId, wanted: impl Fn(&Header) -> bool) -> Option<Frame> {
        let frames = self.local.get_mut(&call)?;
        let frame = frames.remove(frames.iter().position(|frame| wanted(&frame.header))?);
        if frames.is_empty() {
            self.local.remove(&call);
        }
        frame
    }

    /// Whether every site has entered a call that this one has entered.
    pub fn all_entered(&self, call: CallId) -> bool {
        self.calls.get(&call).is_none_or(|state| Some(state.openings) == state.others)
    }

    pub fn agreement(&mut self, communicator: CommunicatorId) -> &mut Agreement {
        self.agreements.entry(communicator).or_default()
    }

    pub fn close(&mut self, call: CallId) {
        let returned = self.returned.entry(call.communicator).or_default();
        returned.insert(call.number..call.number + 1);
        let first_run = returned.ranges().next().filter(|calls| calls.start == 0);
        let oldest_open = first_run.map_or(0, |calls| calls.end);
        self.agreement(call.communicator).forget_before(oldest_open.saturating_sub(CALLS_AHEAD));
        self.calls.entry(call).and_modify(|state| state.frames = VecDeque::new());
        self.remove_if_done(call);
    }

    /// At a rank that does not lead. It gets no openings, so nothing more can come.
    pub fn forget(&mut self, call: CallId) {
        self.calls.remove(&call);
    }

    fn state(&mut self, claim: Claim) -> &mut CallState {
        let new = || CallState { first: claim, openings: 0, others: None, frames: VecDeque::new() };
        let state = self.calls.entry(claim.call).or_insert_with(new);
        state.first.check_against(&claim);
        state
    }

    fn has_returned(&self, call: CallId) -> bool {
        self.returned.get(&call.communicator).is_some_and(|calls| calls.contains(call.number))
    }

    fn remove_if_done(&mut self, call: CallId) {
        if self.has_returned(call) && self.all_entered(call) {
            self.calls.remove(&call);
        }
    }
}
