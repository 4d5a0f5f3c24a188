//! Scan and exclusive scan.
//!
//! Cost: that of an all-reduce, for each run of neighbouring ranks that a site has. The runs' values
//! go up the site's binomial tree, and the prefixes before them come down the same tree.

use std::{cell::RefCell, collections::VecDeque, ops::Range};

use bytes::Bytes;
use gridspan_collective::{
    plan::{self, Arithmetic, Traffic},
    reduce::{Ascent, Prefixes, Segments},
};

use super::{
    Groups, Reduction,
    order::ScanOrder,
    speaker::Speaker,
    stripes::{Striped, Stripes},
};
use crate::{call::Call, inter_site::Stripe};

/// A scan cut into stripes, alike at every rank.
pub struct Scan<'a> {
    call: &'a Call<'a>,
    task: &'a Reduction,
    inclusive: bool,
    order: &'a ScanOrder,
    stripes: Stripes,
    /// What this rank knows of each stripe that has gone up and not yet come down.
    under_way: RefCell<VecDeque<Prefixes<Bytes>>>,
}

impl<'a> Scan<'a> {
    pub fn new(call: &'a Call, task: &'a Reduction, inclusive: bool) -> Self {
        let order = call.communicator.orders.of_scan(call, task.groups(call.communicator));
        let widths = order.sites.iter().map(|site| site.brings.len().max(site.takes.len()));
        let stripes = Stripes::new(task.input, widths);
        Self { call, task, inclusive, order, stripes, under_way: RefCell::default() }
    }

    /// `values` are those of the ranges, end to end.
    fn learn(&self, known: &mut Prefixes<Bytes>, stripe: Stripe, of: &[Range<u64>], values: Bytes) {
        let each = self.stripes.bytes(stripe);
        if values.len() != each * of.len() {
            self.call.claim.garbled();
        }
        for (at, ranks) in of.iter().enumerate() {
            known.insert(ranks.clone(), values.slice(at * each..(at + 1) * each));
        }
    }

    /// The ranges' values, end to end.
    fn work_out(&self, known: &mut Prefixes<Bytes>, of: &[Range<u64>]) -> Bytes {
        let operator = |left: Bytes, right: Bytes| {
            Bytes::from(self.task.operator.apply(left.into(), right.into()))
        };
        let values = of.iter().map(|ranks| known.value(ranks.clone(), &operator));
        match values.collect::<Option<Vec<_>>>() {
            Some(mut values) if values.len() == 1 => values.remove(0),
            Some(values) => values.concat().into(),
            None => self.call.claim.garbled(),
        }
    }

    /// At the site's leader. Any other rank sends its subtree's values up.
    fn site_value(&self, stripe: Stripe) -> Option<Vec<u8>> {
        let (intra_site, me) = (&self.call.intra_site, u64::from(self.call.communicator.me));
        let mut known = Prefixes::new(self.order.grouping.clone());
        let mine = self.task.input.slice(self.stripes.elements(stripe)).read();
        known.insert(me..me + 1, mine.into_owned().into());
        for (child, segments) in self.children() {
            self.learn(&mut known, stripe, &segments.brings, intra_site.receive(child).into());
        }
        let value = self.work_out(&mut known, &self.order.subtree.brings);
        self.under_way.borrow_mut().push_back(known);
        let Some(parent) = intra_site.parent() else { return Some(value.into()) };
        intra_site.send(parent, &value);
        None
    }

    /// `share` is the site's, at its leader.
    fn pass_down(&self, stripe: Stripe, share: Option<Bytes>) {
        let intra_site = &self.call.intra_site;
        let mut known = self.under_way.borrow_mut().pop_front().expect("the stripe has gone up");
        let from_parent =
            || intra_site.receive(intra_site.parent().expect("it does not lead")).into();
        self.learn(
            &mut known,
            stripe,
            &self.order.subtree.takes,
            share.unwrap_or_else(from_parent),
        );
        for (child, segments) in self.children() {
            intra_site.send(child, &self.work_out(&mut known, &segments.takes));
        }
        if let Some(output) = self.task.output {
            let prefix = 0..u64::from(self.call.communicator.me) + u64::from(self.inclusive);
            output
                .slice(self.stripes.elements(stripe))
                .write(&self.work_out(&mut known, &[prefix]));
        }
    }

    /// Each by its index at the site.
    fn children(&self) -> impl Iterator<Item = (usize, &Segments)> {
        self.call.intra_site.subtrees().map(|indices| indices.start).zip(&self.order.children)
    }
}

/// Runs of sites pass their values on side by side, and one site works out all the prefixes.
impl Arithmetic for Scan<'_> {
    fn merge(&self, _: usize, _: Option<usize>, left: Bytes, right: Bytes) -> Bytes {
        [left, right].concat().into()
    }

    fn cut(&self, stripe: usize, whole: Bytes) -> impl FnMut(usize) -> Bytes {
        let mut known = Prefixes::new(self.order.grouping.clone());
        let brought = self.order.sites.iter().flat_map(|site| site.brings.iter().cloned());
        self.learn(&mut known, Stripe(stripe), &Vec::from_iter(brought), whole);
        move |site_index| self.work_out(&mut known, &self.order.sites[site_index].takes)
    }
}

impl Striped for Scan<'_> {
    fn call(&self) -> &Call<'_> {
        self.call
    }

    fn stripes(&self) -> &Stripes {
        &self.stripes
    }

    fn groups(&self) -> Groups {
        self.task.groups(self.call.communicator)
    }

    fn is_for_all(&self) -> bool {
        false
    }

    fn taken(&self, stripe: Stripe, site_index: usize) -> usize {
        self.order.sites[site_index].takes.len() * self.stripes.bytes(stripe)
    }

    fn traffic(&self, stripes: Vec<plan::Stripe>) -> Traffic {
        let sites = &self.order.sites;
        let width = |run: Range<usize>| sites[run].iter().map(|site| site.brings.len()).sum();
        Traffic::in_order(stripes, sites.len(), width)
    }

    fn needs(&self, _: Stripe, site_index: usize, from: usize) -> bool {
        let sites = &self.call.communicator.sites;
        let longest = self.order.sites[site_index].takes.last();
        longest
            .is_some_and(|longest| from == site_index || longest.end > sites[from].ranks[0].into())
    }

    /// Stripes take no turns, so the leader speaks for all.
    fn ascent(&self, site_index: usize) -> Ascent {
        Ascent::new(self.call.communicator.sites[site_index].ranks.len(), 1)
    }

    fn go_up(&self, batch: &[Stripe], speaker: &mut Speaker<Self>) {
        for &stripe in batch {
            self.site_value(stripe).into_iter().for_each(|value| speaker.offer(stripe, value));
        }
    }

    fn share(&self, stripe: Stripe, values: Vec<Vec<u8>>) -> Bytes {
        let mut known = Prefixes::new(self.order.grouping.clone());
        for (site, value) in self.order.sites.iter().zip(values).filter(|it| !it.1.is_empty()) {
            self.learn(&mut known, stripe, &site.brings, value.into());
        }
        let here = self.call.communicator.position().site_index;
        self.work_out(&mut known, &self.order.sites[here].takes)
    }

    fn go_down(&self, batch: &[Stripe], speaker: &mut Speaker<Self>) {
        batch.iter().for_each(|&stripe| self.pass_down(stripe, speaker.share(stripe)));
    }
}
