//! The step of a reduction in which the sites' values are combined. Each stripe has a speaker at each
//! site, so that no one cable carries all that crosses the wide area.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use bytes::Bytes;
use gridspan_collective::plan::Algorithm;

use super::{on_trees::OnTrees, stripes::Striped};
use crate::{
    collectives::plans::Plan,
    inter_site::{Header, InterSite, Lane, Stripe, Topic, nap},
    intra_site::{POLL_WHILE_SENDING, Sending},
    vendor,
};

/// A rank's part in that step. Its waits within the site go through here too, since the rank that it
/// waits for may be waiting for another site, and that one for this rank.
pub struct Speaker<'a, W> {
    work: &'a W,
    way: Way<'a, W>,
    /// Until then the site's ranks wait only for each other, and not for long.
    has_asked_for_a_share: bool,
}

enum Way<'a, W> {
    /// This rank speaks for no stripe.
    Silent,
    /// Every site that takes a stripe combines it for itself.
    AtOnce {
        inter_site: &'a InterSite<'a>,
        mine: VecDeque<Vec<u8>>,
    },
    OnTrees(OnTrees<'a, W>),
}

impl<'a, W: Striped> Speaker<'a, W> {
    /// `inter_site` is there if this rank speaks for any stripe.
    pub fn new(work: &'a W, inter_site: Option<&'a InterSite>, plan: Option<&'a Plan>) -> Self {
        let way = match (inter_site, plan.map(|plan| &plan.algorithm)) {
            (None, _) => Way::Silent,
            (Some(inter_site), Some(Algorithm::OnTrees(trees))) => {
                Way::OnTrees(OnTrees::new(work, inter_site, trees))
            }
            (Some(inter_site), _) => Way::AtOnce { inter_site, mine: VecDeque::new() },
        };
        Self { work, way, has_asked_for_a_share: false }
    }

    /// The site's value for a stripe that this rank speaks for.
    pub fn offer(&mut self, stripe: Stripe, value: Vec<u8>) {
        let work = self.work;
        match &mut self.way {
            Way::Silent => unreachable!("only a speaker has a site's value"),
            Way::OnTrees(on_trees) => on_trees.offer(stripe, value),
            Way::AtOnce { inter_site, mine } => {
                let lane = Lane::for_bytes(work.stripes().most_bytes());
                for to in inter_site.others().filter(|&to| work.needs(stripe, to, inter_site.me)) {
                    let to = work.speaker(stripe, to);
                    inter_site.send_to(to, lane, Topic::Value(stripe), value.clone().into());
                }
                mine.push_back(value);
            }
        }
    }

    /// The site's share of a stripe, if this rank has offered it.
    pub fn share(&mut self, stripe: Stripe) -> Option<Bytes> {
        let (work, here) = (self.work, self.work.call().communicator.position());
        self.has_asked_for_a_share = true;
        match &mut self.way {
            Way::Silent => None,
            _ if work.speaker(stripe, here.site_index).index != here.index => None,
            Way::OnTrees(on_trees) => Some(on_trees.result(stripe)),
            Way::AtOnce { inter_site, mine } => {
                let (me, mine) = (inter_site.me, mine.pop_front().expect("the stripe was offered"));
                if !work.needs(stripe, me, me) {
                    return Some(Bytes::new());
                }
                let value = |from| {
                    let wanted =
                        |it: &Header| (it.site_index, it.topic) == (from, Topic::Value(stripe));
                    match work.needs(stripe, me, from) {
                        true => inter_site.receive(wanted).body,
                        false => Vec::new(),
                    }
                };
                let mut values: Vec<_> = inter_site.others().map(value).collect();
                values.insert(me, mine);
                Some(work.share(stripe, values))
            }
        }
    }

    /// The next message from a rank of this site.
    pub fn receive(&mut self, from: usize) -> Vec<u8> {
        let (intra_site, start) = (self.work.call().intra_site, Instant::now());
        self.serve_while(|| (!intra_site.has_message(from)).then(|| nap(start)));
        intra_site.receive(from)
    }

    /// Waits for messages to ranks of this site.
    pub fn finish(&mut self, mut under_way: Vec<Sending>) {
        self.serve_while(|| {
            under_way.retain_mut(|sending| !sending.is_finished());
            (!under_way.is_empty()).then_some(POLL_WHILE_SENDING)
        });
    }

    /// Passes other sites' values on for as long as any are due, and `patience` gives a time to sleep.
    fn serve_while(&mut self, mut patience: impl FnMut() -> Option<Duration>) {
        let Way::OnTrees(on_trees) = &mut self.way else { return };
        while self.has_asked_for_a_share
            && on_trees.has_steps_due()
            && let Some(timeout) = patience()
        {
            on_trees.serve_within(timeout);
            vendor::progress(self.work.call().communicator.process);
        }
    }
}
