//! Reduce, all-reduce and reduce-scatter. The scans share their pipeline.
//!
//! Cost: the less predicted of two. Each site's value may go to every site that takes the result, in
//! one wide-area step, or stripes are added up on the trees of [`gridspan_collective::plan`]. They go
//! up the site's combine tree to a speaker, between sites, and down again, all three at the same time.

mod down;
mod on_trees;
mod one_site;
mod order;
mod scalars;
mod scan;
mod speaker;
mod stripes;

use std::{collections::BTreeMap, mem::take, ops::Range};

use bytes::Bytes;
use gridspan_collective::{
    plan::{self, Arithmetic, Traffic},
    reduce::{Ascent, Stage},
};
use gridspan_rank::Rank;

pub use self::order::{Groups, Orders};
use self::{
    order::CombineOrder,
    scan::Scan,
    speaker::Speaker,
    stripes::{Striped, Stripes},
};
use crate::{
    buffer::Buffer,
    call::Call,
    communicator::Communicator,
    inter_site::Stripe,
    operator::{Operator, order_matters},
};

/// This rank's buffers and operator in a reduction.
#[derive(Clone)]
pub struct Reduction {
    pub input: Buffer,
    /// What this rank takes of the result.
    pub output: Option<Buffer>,
    pub operator: Operator,
    pub recipients: Recipients,
}

/// The ranks that receive a reduction's result.
#[derive(Clone)]
pub enum Recipients {
    All,
    Root(Rank),
    /// Rank `r` takes the elements from entry `r` up to entry `r + 1`.
    Blocks(Vec<usize>),
    /// Each rank takes the result over the ranks before it, and perhaps itself.
    Prefixes {
        inclusive: bool,
    },
}

impl Reduction {
    /// The elements of the result that a rank takes.
    fn taken_by(&self, rank: Rank) -> Range<usize> {
        match &self.recipients {
            Recipients::Root(root) if *root != rank => 0..0,
            Recipients::Blocks(bounds) => bounds[rank as usize]..bounds[rank as usize + 1],
            _ => 0..self.input.count,
        }
    }

    pub fn run(&self, call: &Call) {
        match self.recipients {
            _ if self.input.bytes() == 0 => {}
            Recipients::Prefixes { inclusive } => stripes::run(&Scan::new(call, self, inclusive)),
            // Interleaved stripes would overwrite input that has yet to go up.
            Recipients::Blocks(_) if let Some(output) = self.output_in_place() => {
                let mut result = vec![0; output.bytes()];
                // SAFETY: the memory outlives the buffer, and nothing else touches it meanwhile.
                let apart = unsafe { output.packed_in(&mut result) };
                stripes::run(&Work::new(call, &Self { output: Some(apart), ..self.clone() }));
                output.write(&result);
            }
            _ => stripes::run(&Work::new(call, self)),
        }
    }

    fn output_in_place(&self) -> Option<Buffer> {
        self.output.filter(|output| output.typed().0 == self.input.typed().0)
    }

    /// Combines all ranks' values, which lie end to end, in the combine order over ranks.
    pub fn keep_result_of(&self, values: &[u8], me: Rank) {
        let Some(output) = self.output.filter(|output| output.count > 0) else { return };
        let ranks = match self.recipients {
            Recipients::Prefixes { inclusive } => me as usize + usize::from(inclusive),
            _ => usize::MAX,
        };
        let first = self.taken_by(me).start * self.input.datatype.bytes;
        let taken = |value: &[u8]| value[first..][..output.bytes()].to_vec();
        let mut slots = Vec::from_iter(values.chunks(self.input.bytes()).take(ranks).map(taken));
        one_site::in_combine_order(slots.len(), |left, right| {
            slots[right] = self.operator.apply(take(&mut slots[left]), take(&mut slots[right]));
        });
        output.write(slots.last().expect("a recipient has a prefix"));
    }

    /// Whether the ranks are at one site, and the order is the combine tree over all of them.
    pub fn suits_one_site(&self, communicator: &Communicator) -> bool {
        !communicator.spans_sites()
            && (communicator.orders.began_at_one_site(communicator)
                || self.groups(communicator) != Groups::FirstSites)
    }

    fn groups(&self, communicator: &Communicator) -> Groups {
        let world = &communicator.process.world;
        if world.reproducible || !self.operator.commutes() {
            Groups::All
        } else if order_matters(self.operator.handle, self.operator.datatype.handle) {
            Groups::FirstSites
        } else {
            Groups::Sites
        }
    }
}

/// A reduction cut into stripes, alike at every rank.
struct Work<'a> {
    call: &'a Call<'a>,
    task: &'a Reduction,
    groups: Groups,
    order: &'a CombineOrder,
    stripes: Stripes,
}

impl<'a> Work<'a> {
    fn new(call: &'a Call, task: &'a Reduction) -> Self {
        let groups = task.groups(call.communicator);
        let order = call.communicator.orders.of_reduction(call, groups);
        let stripes = Stripes::new(task.input, order.inter_site.widths());
        let is_scattered = matches!(task.recipients, Recipients::Blocks(_));
        let stripes = if is_scattered { stripes.interleaved() } else { stripes };
        Self { call, task, groups, order, stripes }
    }

    fn elements(&self, stripe: Stripe) -> Range<usize> {
        self.stripes.elements(stripe)
    }

    fn bytes(&self, elements: usize) -> usize {
        elements * self.task.input.datatype.bytes
    }

    fn combine(&self, stage: &Stage, stripe: Stripe, inputs: Vec<Vec<u8>>) -> Vec<u8> {
        let value_bytes = self.stripes.bytes(stripe);
        (stage.combine(inputs, value_bytes, |left, right| self.task.operator.apply(left, right)))
            .unwrap_or_else(|_| self.call.claim.garbled())
    }

    fn overlap(&self, stripe: Stripe, rank: Rank) -> Option<Range<usize>> {
        let (stripe, taken) = (self.elements(stripe), self.task.taken_by(rank));
        Some(stripe.start.max(taken.start)..stripe.end.min(taken.end))
            .filter(|both| !both.is_empty())
    }

    /// The elements of a stripe that each of a site's ranks receives, by the rank's index at the
    /// site. If all receive the whole result, only the first is listed.
    fn portions(
        &self,
        stripe: Stripe,
        site_index: usize,
    ) -> impl Iterator<Item = (usize, Range<usize>)> {
        let ranks = &self.call.communicator.sites[site_index].ranks;
        let recipients = if self.is_for_all() { 1 } else { ranks.len() };
        (0..recipients).filter_map(move |index| Some((index, self.overlap(stripe, ranks[index])?)))
    }

    /// A site's portions of a stripe's result, end to end.
    fn share_of(&self, stripe: Stripe, site_index: usize, result: &Bytes) -> Bytes {
        let offset = |element| self.bytes(element - self.elements(stripe).start);
        let mut portions: Vec<_> = (self.portions(stripe, site_index))
            .map(|(_, elements)| result.slice(offset(elements.start)..offset(elements.end)))
            .collect();
        if portions.len() == 1 { portions.remove(0) } else { portions.concat().into() }
    }

    /// In place, this overwrites only input that has already gone up.
    fn keep(&self, elements: Range<usize>, bytes: &[u8]) {
        if bytes.len() != self.bytes(elements.len()) {
            self.call.claim.garbled();
        }
        let first = self.task.taken_by(self.call.communicator.me).start;
        let output = self.task.output.expect("a recipient has an output");
        output.slice(elements.start - first..elements.end - first).write(bytes);
    }

    fn own_ascent(&self) -> Ascent {
        self.ascent(self.call.communicator.position().site_index)
    }
}

impl Arithmetic for Work<'_> {
    fn merge(&self, stripe: usize, split: Option<usize>, left: Bytes, right: Bytes) -> Bytes {
        let stripe = Stripe(stripe);
        let merged = match split {
            Some(split) => self.combine(
                self.order.merges.stage(split),
                stripe,
                vec![left.into(), right.into()],
            ),
            None if [left.len(), right.len()] == [self.stripes.bytes(stripe); 2] => {
                self.task.operator.apply(left.into(), right.into())
            }
            None => self.call.claim.garbled(),
        };
        merged.into()
    }

    fn cut(&self, stripe: usize, whole: Bytes) -> impl FnMut(usize) -> Bytes {
        if whole.len() != self.stripes.bytes(Stripe(stripe)) {
            self.call.claim.garbled();
        }
        move |site_index| self.share_of(Stripe(stripe), site_index, &whole)
    }
}

impl Striped for Work<'_> {
    fn call(&self) -> &Call<'_> {
        self.call
    }

    fn stripes(&self) -> &Stripes {
        &self.stripes
    }

    fn groups(&self) -> Groups {
        self.groups
    }

    fn is_for_all(&self) -> bool {
        matches!(self.task.recipients, Recipients::All)
    }

    fn taken(&self, stripe: Stripe, site_index: usize) -> usize {
        self.bytes(self.portions(stripe, site_index).map(|(_, elements)| elements.len()).sum())
    }

    fn traffic(&self, stripes: Vec<plan::Stripe>) -> Traffic {
        let sites = self.call.communicator.sites.len();
        match self.groups {
            Groups::Sites => Traffic::in_any_order(stripes),
            _ => Traffic::in_order(stripes, sites, |run| self.order.merges.width(run)),
        }
    }

    fn needs(&self, stripe: Stripe, site_index: usize, _from: usize) -> bool {
        self.portions(stripe, site_index).next().is_some()
    }

    fn ascent(&self, site_index: usize) -> Ascent {
        Ascent::new(self.call.communicator.sites[site_index].ranks.len(), self.stripes.count())
    }

    fn go_up(&self, batch: &[Stripe], speaker: &mut Speaker<Self>) {
        let (intra_site, ascent) = (&self.call.intra_site, self.own_ascent());
        let me = intra_site.me;
        let own = |&stripe: &Stripe| {
            (stripe, self.task.input.slice(self.elements(stripe)).read().into_owned())
        };
        let mut held = BTreeMap::from_iter(batch.iter().map(own));
        for [left, right] in ascent.levels(me) {
            let holder = |stripe: Stripe| ascent.holder(left.start..right.end, stripe.0);
            let given = held.extract_if(.., |&stripe, _| holder(stripe) != me);
            let send = |(stripe, value): (_, Vec<u8>)| {
                intra_site.start_sending(holder(stripe), value.into())
            };
            let under_way = Vec::from_iter(given.map(send));
            let is_left = left.contains(&me);
            let other_half = if is_left { &right } else { &left };
            for (&stripe, value) in &mut held {
                let theirs = speaker.receive(ascent.holder(other_half.clone(), stripe.0));
                let both =
                    if is_left { vec![take(value), theirs] } else { vec![theirs, take(value)] };
                *value = self.combine(self.order.intra_site.stage(right.start), stripe, both);
            }
            speaker.finish(under_way);
        }
        held.into_iter().for_each(|(stripe, value)| speaker.offer(stripe, value));
    }

    fn share(&self, stripe: Stripe, values: Vec<Vec<u8>>) -> Bytes {
        let result = Bytes::from(self.combine(&self.order.inter_site, stripe, values));
        self.share_of(stripe, self.call.communicator.position().site_index, &result)
    }

    fn go_down(&self, batch: &[Stripe], speaker: &mut Speaker<Self>) {
        let share = |&stripe: &Stripe| Some((stripe, speaker.share(stripe)?));
        let held = batch.iter().filter_map(share).collect();
        match self.is_for_all() {
            true => self.spread(batch, held, speaker),
            false => self.deliver(batch, held, speaker),
        }
    }
}
