//! A leader's work on parts whose pieces are pulled: one broadcast for each.

use std::{ops::Range, sync::Arc, time::Instant};

use bytes::Bytes;
use gridspan_collective::{
    broadcast::{Broadcast, Effect, Piece, Pieces, Plan, TICK},
    plan::Hops,
};
use gridspan_model::{Site, Time, codec};

use super::{Descending, Part, Payload};
use crate::{
    call::Call,
    collectives::plans::hops_of,
    inter_site::{Frame, InterSite, Lane, PartId, Topic},
    vendor,
};

/// A leader's pipelined broadcasts of large parts, between sites and down its own site's tree.
pub struct PipelinedBroadcast<'a> {
    call: &'a Call<'a>,
    inter_site: &'a InterSite<'a>,
    payload: Payload<'a>,
    parts: &'a [Part],
    broadcasts: Vec<Broadcast>,
    start: Instant,
    descending: Descending<'a>,
}

impl<'a> PipelinedBroadcast<'a> {
    pub fn new(
        call: &'a Call,
        inter_site: &'a InterSite,
        payload: Payload<'a>,
        parts: &'a [Part],
        descending: Descending<'a>,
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
        Self {
            broadcasts: parts.iter().map(broadcast).collect(),
            start: Instant::now(),
            descending,
            call,
            inter_site,
            payload,
            parts,
        }
    }

    /// Stays until no site lacks anything, since afterwards the buffer is the program's again.
    pub fn run(mut self) {
        let process = self.call.communicator.process;
        let mut measurements = process.measurements();
        let mut hops = hops_of(self.call, &measurements);
        let mut network = hops.as_network();
        loop {
            let now = self.now();
            self.broadcasts.iter_mut().for_each(|broadcast| broadcast.advance(now, &network));
            (0..self.parts.len()).for_each(|part| self.carry_out(part, &hops));
            self.descending.advance(&self.payload);
            if self.broadcasts.iter().all(Broadcast::released) {
                return self.descending.finish(&self.payload);
            }
            let timeout = self.descending.patience(TICK);
            let inter_site = self.inter_site;
            for frame in inter_site.receive_within(timeout).into_iter().chain(inter_site.arrived())
            {
                self.take(frame).unwrap_or_else(|| self.call.claim.garbled());
            }
            vendor::progress(process);
            let fresh = process.measurements();
            if !Arc::ptr_eq(&fresh, &measurements) {
                measurements = fresh;
                hops = hops_of(self.call, &measurements);
                network = hops.as_network();
            }
        }
    }

    fn carry_out(&mut self, part: usize, hops: &Hops) {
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
                    let to = self.index_of(site);
                    let has_relays = hops.has_relays(self.inter_site.me, to);
                    let lane = if has_relays { Lane::Wide } else { Lane::Direct };
                    self.inter_site.send(to, lane, Topic::Piece(PartId(part), piece), body);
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
                    self.descending.add(place);
                }
                self.broadcasts[part].arrived(now, from, piece);
            }
            _ => return None,
        }
        Some(())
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
