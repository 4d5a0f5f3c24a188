//! A speaker's part in a reduction whose stripes are added up on planned trees.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use gridspan_collective::plan::{Carrier, Effect, Trees};

use super::stripes::Striped;
use crate::inter_site::{Frame, InterSite, Lane, Stripe, Topic};

/// A speaker's state in such a reduction.
pub struct OnTrees<'a, W> {
    work: &'a W,
    inter_site: &'a InterSite<'a>,
    carrier: Carrier<'a>,
    /// The stripes that have been offered, from the first that may not be done.
    offered: VecDeque<Stripe>,
    /// This site's shares, until they go down.
    shares: BTreeMap<Stripe, Bytes>,
    /// Of the stripes that hold the window, those that are known to be combined.
    combined: BTreeSet<Stripe>,
}

impl<'a, W: Striped> OnTrees<'a, W> {
    pub fn new(work: &'a W, inter_site: &'a InterSite, trees: &'a Trees) -> Self {
        let carrier = Carrier::new(trees, inter_site.me);
        let (offered, shares, combined) = Default::default();
        Self { work, inter_site, carrier, offered, shares, combined }
    }

    pub fn offer(&mut self, stripe: Stripe, value: Vec<u8>) {
        self.offered.push_back(stripe);
        self.carrier.bring(stripe.0, value.into(), self.work);
        self.carry_out();
        self.serve();
    }

    /// This site's share, which may be nothing, once it has done all its part for the stripe.
    pub fn result(&mut self, stripe: Stripe) -> Bytes {
        self.serve();
        let awaits_word = self.must_hear(stripe, self.inter_site.me);
        while !self.carrier.is_done(stripe.0) || (awaits_word && !self.combined.remove(&stripe)) {
            self.take(self.inter_site.receive(|_| true));
        }
        self.shares.remove(&stripe).unwrap_or_default()
    }

    /// Whether a value has yet to come for a stripe that has been offered.
    pub fn has_steps_due(&mut self) -> bool {
        while self.offered.pop_front_if(|stripe| self.carrier.is_done(stripe.0)).is_some() {}
        !self.offered.is_empty()
    }

    /// Waits so long at most for a frame.
    pub fn serve_within(&mut self, timeout: Duration) {
        self.inter_site.receive_within(timeout).into_iter().for_each(|frame| self.take(frame));
        self.serve();
    }

    /// A site that takes nothing of a stripe must still hear of it, or it would send without bound.
    fn must_hear(&self, stripe: Stripe, site_index: usize) -> bool {
        self.work.stripes().holds_the_window(stripe) && self.work.taken(stripe, site_index) == 0
    }

    fn serve(&mut self) {
        let inter_site = self.inter_site;
        inter_site.arrived().for_each(|frame| self.take(frame));
    }

    fn take(&mut self, Frame { header, body }: Frame) {
        let is_due = match header.topic {
            Topic::Carried(label) => {
                self.carrier.arrived(header.site_index, label, body.into(), self.work).is_ok()
            }
            Topic::Combined(stripe) => self.combined.insert(stripe),
            _ => false,
        };
        if !is_due {
            self.work.call().claim.garbled();
        }
        self.carry_out();
    }

    fn carry_out(&mut self) {
        while let Some(effect) = self.carrier.poll() {
            match effect {
                Effect::Send { to, label, bytes, is_own } => {
                    // On these lanes the fabric goes round a link that slows in mid-call.
                    let lane = if is_own { Lane::Wide } else { Lane::Return };
                    let to = self.work.speaker(Stripe(label.stripe()), to);
                    self.inter_site.send_to(to, lane, Topic::Carried(label), bytes);
                }
                Effect::Keep { stripe, bytes } => _ = self.shares.insert(Stripe(stripe), bytes),
                Effect::Whole { stripe } => self.tell_of(Stripe(stripe)),
            }
        }
    }

    fn tell_of(&mut self, stripe: Stripe) {
        for site_index in self.inter_site.others().filter(|&other| self.must_hear(stripe, other)) {
            let to = self.work.speaker(stripe, site_index);
            self.inter_site.send_to(to, Lane::Quick, Topic::Combined(stripe), Bytes::new());
        }
        if self.must_hear(stripe, self.inter_site.me) {
            self.combined.insert(stripe);
        }
    }
}
