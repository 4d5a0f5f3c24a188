//! Scatter, gather and all-to-all.
//!
//! Cost: that of [`gridspan_collective::exchange`], plus one message to the leader and one from it
//! for each bundle. Short blocks within a site pass through the leader too, so that no rank needs a
//! connection to every other. Longer blocks may go [`direct`], and only their lengths
//! are bundled.

mod direct;

use std::{borrow::Cow, collections::BTreeMap, iter};

use bytes::Bytes;
use gridspan_collective::exchange::{Bundle, Bundler, Fragment, MAX_BUNDLE_BYTES, fragments};
use gridspan_rank::Rank;

use self::direct::{Way, Ways};
use crate::{
    buffer::{Buffer, Target},
    call::{Call, Kind},
    inter_site::{Frame, InterSite, Lane, Topic},
    intra_site::{Blocks, LEADER, POLL_WHILE_SENDING},
};

/// Bundles under way from one site to another: about 32 MB, which fills 1.5 Gb/s over 150 ms.
const WINDOW_BUNDLES: usize = 128;

/// The blocks that this rank sends and receives in a scatter, gather or all-to-all.
#[derive(Clone)]
pub struct Exchange {
    pub sends: Vec<(Rank, Buffer)>,
    pub receives: Vec<(Rank, Buffer)>,
    /// Whether what is received overwrites what is sent.
    pub overwrites: bool,
}

impl Exchange {
    pub fn run(&self, call: &Call) {
        let read = |buffer: &Buffer| match self.overwrites {
            true => Cow::Owned(buffer.read().into_owned()),
            false => buffer.read(),
        };
        let blocks: Vec<_> = self.sends.iter().map(|(to, buffer)| (*to, read(buffer))).collect();
        let mut sends = Vec::from_iter(blocks.iter().map(|(to, block)| (*to, &block[..])));
        let mut receives = self.receives.clone();
        let me = call.communicator.me;
        // Each rank begins with the one after itself, so that not all send to the same at once.
        let before_me = sends.partition_point(|&(to, _)| to < me);
        sends.rotate_left(before_me);
        let own = sends.extract_if(.., |(to, _)| *to == me).next();
        let own_room = receives.extract_if(.., |(from, _)| *from == me).next();
        let ways = Ways::new(call);
        ways.exchange(&sends, &receives, |by_vendor| {
            if let Some(((_, block), (_, room))) = own.zip(own_room) {
                call.check_length(me, block.len() as u64, room.bytes());
                room.write(block);
            }
            Self::run_bundled(call, &ways, &sends, &receives, by_vendor);
        });
    }

    fn run_bundled(
        call: &Call,
        ways: &Ways,
        blocks: &[(Rank, &[u8])],
        rooms: &[(Rank, Buffer)],
        by_vendor: &mut Blocks,
    ) {
        let me = call.communicator.me;
        let (bundled, direct): (Vec<_>, Vec<_>) = blocks
            .iter()
            .copied()
            .partition(|(to, block)| ways.of(*to, block.len()) == Way::Bundled);
        let length_only = |(to, block): (Rank, &[u8])| Fragment {
            from: me,
            to,
            block_bytes: block.len() as u64,
            bytes: &[],
        };
        let outgoing = bundles(direct.into_iter().map(length_only).chain(fragments(me, bundled)));
        let mut inbox = Inbox::new(call, ways, rooms);
        match &call.inter_site {
            Some(inter_site) => {
                Forwarder::new(call, inter_site, &mut inbox).run(outgoing, by_vendor)
            }
            None => {
                let take = |bytes: &[u8]| {
                    let bundle = open(call, bytes);
                    bundle.fragments.iter().for_each(|fragment| inbox.take(fragment));
                    !bundle.last
                };
                let outgoing = sends(call, me).then_some(outgoing).into_iter().flatten();
                call.intra_site.exchange_with_leader(
                    outgoing,
                    MAX_BUNDLE_BYTES,
                    receives(call, me).then_some(take),
                );
            }
        }
        inbox.finish();
    }
}

fn sends(call: &Call, rank: Rank) -> bool {
    let signature = call.claim.signature;
    !matches!(signature.kind, Kind::Scatter | Kind::Scatterv) || signature.root == Some(rank)
}

fn receives(call: &Call, rank: Rank) -> bool {
    let signature = call.claim.signature;
    !matches!(signature.kind, Kind::Gather | Kind::Gatherv) || signature.root == Some(rank)
}

fn bundles<'a>(mut fragments: impl Iterator<Item = Fragment<'a>>) -> impl Iterator<Item = Vec<u8>> {
    let mut bundler = Some(Bundler::default());
    iter::from_fn(move || {
        let open = bundler.as_mut()?;
        fragments
            .find_map(|fragment| open.add(&fragment))
            .or_else(|| bundler.take().map(Bundler::finish))
    })
}

fn open<'a>(call: &Call, bytes: &'a [u8]) -> Bundle<'a> {
    Bundle::open(bytes).unwrap_or_else(|| call.claim.garbled())
}

/// The blocks that this rank receives, by their senders.
struct Inbox<'a> {
    call: &'a Call<'a>,
    blocks: BTreeMap<Rank, Incoming>,
}

struct Incoming {
    bytes: usize,
    filled: usize,
    /// `None` if only its length is bundled.
    target: Option<Target>,
}

impl<'a> Inbox<'a> {
    fn new(call: &'a Call, ways: &Ways, receives: &[(Rank, Buffer)]) -> Self {
        let incoming = |&(from, buffer): &(Rank, Buffer)| {
            let target = (ways.of(from, buffer.bytes()) == Way::Bundled).then(|| buffer.target());
            (from, Incoming { bytes: buffer.bytes(), filled: 0, target })
        };
        Self { call, blocks: receives.iter().map(incoming).collect() }
    }

    fn take(&mut self, fragment: &Fragment) {
        let Some(Incoming { bytes, filled, target }) = self.blocks.get_mut(&fragment.from) else {
            self.call.claim.garbled()
        };
        self.call.check_length(fragment.from, fragment.block_bytes, *bytes);
        let Some(target) = target else { return *filled = *bytes };
        let place = target.bytes().get_mut(*filled..*filled + fragment.bytes.len());
        place.unwrap_or_else(|| self.call.claim.garbled()).copy_from_slice(fragment.bytes);
        *filled += fragment.bytes.len();
    }

    fn finish(self) {
        for (from, Incoming { bytes, filled, target }) in self.blocks {
            self.call.check_length(from, filled as u64, bytes);
            target.into_iter().for_each(Target::finish);
        }
    }
}

/// This site's flow to another.
#[derive(Default)]
struct Flow {
    bundler: Bundler,
    sent: usize,
    taken: usize,
}

/// Runs at a leader, and forwards each fragment from its ranks or from other sites to its next hop.
struct Forwarder<'a, 'b> {
    call: &'a Call<'a>,
    inter_site: &'a InterSite<'a>,
    inbox: &'b mut Inbox<'a>,
    /// By the receiving site's index.
    flows: BTreeMap<usize, Flow>,
    /// By the receiving rank's index at this site.
    deliveries: BTreeMap<usize, Bundler>,
    /// How many sites have yet to end their flows to this one.
    inflows: usize,
}

impl<'a, 'b> Forwarder<'a, 'b> {
    fn new(call: &'a Call, inter_site: &'a InterSite, inbox: &'b mut Inbox<'a>) -> Self {
        let sites = &call.communicator.sites;
        let any = |site_index: usize, does: fn(&Call, Rank) -> bool| {
            sites[site_index].ranks.iter().any(|&rank| does(call, rank))
        };
        let flows = |from, to| any(from, sends) && any(to, receives);
        let followers = sites[inter_site.me].ranks.iter().enumerate().skip(1);
        Self {
            flows: (inter_site.others().filter(|&site_index| flows(inter_site.me, site_index)))
                .map(|site_index| (site_index, Flow::default()))
                .collect(),
            deliveries: (followers.filter(|&(_, &rank)| receives(call, rank)))
                .map(|(index, _)| (index, Bundler::default()))
                .collect(),
            inflows: inter_site
                .others()
                .filter(|&site_index| flows(site_index, inter_site.me))
                .count(),
            call,
            inter_site,
            inbox,
        }
    }

    fn run(mut self, mut own: impl Iterator<Item = Vec<u8>>, by_vendor: &mut Blocks) {
        let (call, inter_site) = (self.call, self.inter_site);
        let ranks = call.communicator.site_communicator().ranks.iter().enumerate();
        for (index, _) in ranks.filter(|&(_, &rank)| sends(call, rank)) {
            let mut next = || match index {
                LEADER => own.next().expect("the last bundle says so"),
                _ => call.intra_site.receive(index),
            };
            while !self.sort(&next()) {
                self.make_room();
            }
        }
        let long = self.flows.values().any(|flow| flow.sent > 0);
        for (&site_index, flow) in &mut self.flows {
            let bundle = std::mem::take(&mut flow.bundler).finish();
            let lane = if flow.sent == 0 { Lane::for_bytes(bundle.len()) } else { Lane::Wide };
            inter_site.send(site_index, lane, Topic::Bundle, bundle.into());
        }
        while self.inflows > 0 && by_vendor.advance() {
            inter_site.receive_within(POLL_WHILE_SENDING).into_iter().for_each(|it| self.take(it));
        }
        while self.inflows > 0 {
            self.take(inter_site.receive(|_| true));
        }
        for (index, bundler) in self.deliveries {
            call.intra_site.send(index, &bundler.finish());
        }
        if long {
            // Or else a run of such calls could pile up at a site that is late.
            inter_site.wait_for_all();
        }
    }

    fn make_room(&mut self) {
        let inter_site = self.inter_site;
        inter_site.arrived().for_each(|frame| self.take(frame));
        while self.flows.values().any(|flow| flow.sent >= flow.taken + WINDOW_BUNDLES) {
            self.take(inter_site.receive(|_| true));
        }
    }

    fn take(&mut self, frame: Frame) {
        let site_index = frame.header.site_index;
        match (frame.header.topic, self.flows.get_mut(&site_index)) {
            (Topic::Taken, Some(flow)) => flow.taken += 1,
            (Topic::Bundle, _) if self.inflows > 0 => match self.sort(&frame.body) {
                true => self.inflows -= 1,
                false => self.inter_site.send(site_index, Lane::Quick, Topic::Taken, Bytes::new()),
            },
            _ => self.call.claim.garbled(),
        }
    }

    /// Says whether the bundle was its sender's last.
    fn sort(&mut self, bytes: &[u8]) -> bool {
        let bundle = open(self.call, bytes);
        for fragment in &bundle.fragments {
            self.forward(fragment).unwrap_or_else(|| self.call.claim.garbled());
        }
        bundle.last
    }

    fn forward(&mut self, fragment: &Fragment) -> Option<()> {
        let position = *self.call.communicator.positions.get(fragment.to as usize)?;
        if position.site_index != self.inter_site.me {
            let flow = self.flows.get_mut(&position.site_index)?;
            if let Some(bundle) = flow.bundler.add(fragment) {
                flow.sent += 1;
                self.inter_site.send(position.site_index, Lane::Wide, Topic::Bundle, bundle.into());
            }
        } else if position.index == LEADER {
            self.inbox.take(fragment);
        } else if let Some(bundle) = self.deliveries.get_mut(&position.index)?.add(fragment) {
            self.call.intra_site.send(position.index, &bundle);
        }
        Some(())
    }
}
