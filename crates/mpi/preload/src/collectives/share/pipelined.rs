//! A leader's work on large parts: one broadcast for each.

use std::{
    collections::VecDeque,
    ops::Range,
    time::{Duration, Instant},
};

use bytes::Bytes;
use gridspan_collective::broadcast::{Broadcast, Effect, Piece, Pieces, Plan, TICK};
use gridspan_model::{Site, Time, codec};

use super::{Part, Payload};
use crate::{
    call::Call,
    inter_site::{Frame, InterSite, Lane, PartId, Topic},
    intra_site::Sending,
    vendor,
};

/// The most in one message down the site's tree, so that its levels work at the same time.
const BATCH_BYTES: usize = 1 << 20;
/// Two would keep the tree busy, if ranks were never descheduled.
const BATCHES_UNDER_WAY: usize = 4;
/// The vendor moves a message only while it is being called.
const POLL_WHILE_SENDING: Duration = Duration::from_micros(200);
/// How old the measurements of the links may get.
const NETWORK_EVERY: Duration = Duration::from_millis(250);

/// A leader's pipelined broadcasts of large parts, between sites and down its own site's tree.
pub struct PipelinedBroadcast<'a> {
    call: &'a Call<'a>,
    inter_site: &'a InterSite<'a>,
    payload: Payload<'a>,
    parts: &'a [Part],
    broadcasts: Vec<Broadcast>,
    start: Instant,
    /// Here, and not yet on their way down the tree.
    fresh: VecDeque<Range<usize>>,
    descending: Vec<Sending<'a>>,
}

impl<'a> PipelinedBroadcast<'a> {
    pub fn new(
        call: &'a Call,
        inter_site: &'a InterSite,
        payload: Payload<'a>,
        parts: &'a [Part],
    ) -> Self {
        // A site that is merely late must not be taken for one that has lost its pieces.
        inter_site.wait_for_all();
        let sites = &call.communicator.sites;
        let broadcast = |part: &Part| {
            let plan = Plan {
                origin: sites[part.site_index].site,
                bytes: part.range.len() as u64,
                members: sites.iter().map(|members| members.site).collect(),
            };
            Broadcast::new(Time::default(), sites[inter_site.me].site, &plan)
        };
        let mine = parts.iter().filter(|part| part.site_index == inter_site.me);
        let fresh = mine.flat_map(|part| part.pieces().all().filter_map(|piece| part.place(piece)));
        Self {
            broadcasts: parts.iter().map(broadcast).collect(),
            fresh: fresh.collect(),
            start: Instant::now(),
            descending: Vec::new(),
            call,
            inter_site,
            payload,
            parts,
        }
    }

    /// Stays until no site lacks anything, since afterwards the buffer is the program's again.
    pub fn run(mut self) {
        let process = self.call.communicator.process;
        let (mut network, mut measured) = (process.network(), Instant::now());
        loop {
            let now = self.now();
            self.broadcasts.iter_mut().for_each(|broadcast| broadcast.advance(now, &network));
            (0..self.parts.len()).for_each(|part| self.carry_out(part));
            self.descend();
            if self.fresh.is_empty() && self.broadcasts.iter().all(Broadcast::released) {
                return;
            }
            let timeout = if self.descending.is_empty() { TICK } else { POLL_WHILE_SENDING };
            let inter_site = self.inter_site;
            for frame in inter_site.receive_within(timeout).into_iter().chain(inter_site.arrived())
            {
                self.take(frame).unwrap_or_else(|| self.call.claim.garbled());
            }
            vendor::progress(process);
            if measured.elapsed() >= NETWORK_EVERY {
                (network, measured) = (process.network(), Instant::now());
            }
        }
    }

    fn carry_out(&mut self, part: usize) {
        while let Some(effect) = self.broadcasts[part].poll() {
            match effect {
                Effect::Tell(site, message) => {
                    let body = codec::encode(&message);
                    self.inter_site.send(
                        self.index_of(site),
                        Lane::Quick,
                        Topic::Control(PartId(part)),
                        body.into(),
                    );
                }
                Effect::Send(site, piece) => {
                    let place = self.parts[part].place(piece).expect("only held pieces are sent");
                    let body = Bytes::copy_from_slice(&self.payload.bytes()[place]);
                    self.inter_site.send(
                        self.index_of(site),
                        Lane::Direct,
                        Topic::Piece(PartId(part), piece),
                        body,
                    );
                }
            }
        }
    }

    fn take(&mut self, frame: Frame) -> Option<()> {
        let (now, from) = (self.now(), self.call.communicator.sites[frame.header.site_index].site);
        match frame.header.topic {
            Topic::Control(PartId(part)) => {
                let message = codec::decode(&frame.body).ok()?;
                self.broadcasts.get_mut(part)?.hear(now, from, message);
            }
            Topic::Piece(PartId(part), piece) => {
                let place = self.parts.get(part)?.place(piece)?;
                if !self.broadcasts[part].has(piece) {
                    self.payload.store(self.call, place.clone(), &frame.body);
                    self.fresh.push_back(place);
                }
                self.broadcasts[part].arrived(now, from, piece);
            }
            _ => return None,
        }
        Some(())
    }

    /// Never waits for the site's ranks, so that a slow one does not hold up other sites. Only the
    /// last batch may be short, since each wakes every rank of the site.
    fn descend(&mut self) {
        if self.call.intra_site.size == 1 {
            self.fresh.clear();
        }
        self.descending.retain_mut(|sending| !sending.is_finished());
        let is_complete = self.broadcasts.iter().all(Broadcast::complete);
        while self.descending.len() < BATCHES_UNDER_WAY
            && let Some(first) = self.fresh.front()
            && let count = (BATCH_BYTES / first.len()).max(1)
            && (count <= self.fresh.len() || is_complete)
        {
            let batch = self.payload.batch(self.fresh.drain(..count.min(self.fresh.len())));
            self.descending.push(self.call.intra_site.pass_down(batch));
        }
    }

    fn index_of(&self, site: Site) -> usize {
        let sites = &self.call.communicator.sites;
        sites.iter().position(|members| members.site == site).expect("only members are addressed")
    }

    fn now(&self) -> Time {
        Time(self.start.elapsed())
    }
}

impl Part {
    fn pieces(&self) -> Pieces {
        Pieces::of(self.range.len() as u64)
    }

    fn place(&self, piece: Piece) -> Option<Range<usize>> {
        let within = self.pieces().range(piece)?;
        Some(self.range.start + within.start as usize..self.range.start + within.end as usize)
    }
}
