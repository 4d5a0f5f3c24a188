//! The pipeline of reductions and scans: stripes go up the site's tree, between sites, and down.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use gridspan_collective::{
    plan::{self, Allowed, Arithmetic, Flow, Measurements, Traffic, stripe_bytes},
    reduce::{Ascent, BATCH_STRIPES, interleaving_stride},
};

use super::{Groups, speaker::Speaker};
use crate::{
    buffer::Buffer,
    call::Call,
    collectives::plans::Plan,
    communicator::Position,
    inter_site::{InterSite, Stripe},
    intra_site::LEADER,
};

/// What a site sends up before the first result must come down. It bounds memory, and covers a
/// stripe's way across the sites and back at a gigabit or so.
const WINDOW_BYTES: usize = 64 << 20;

/// How a buffer's elements are cut, alike at every rank.
pub struct Stripes {
    elements: usize,
    each: usize,
    element_bytes: usize,
    /// The most values for each element that a site sends or receives.
    widest: usize,
    /// How many stripes' lengths each lies beyond the one before, round the buffer.
    stride: usize,
}

impl Stripes {
    /// `widths` say how many values for each element a site sends or receives.
    pub fn new(input: Buffer, widths: impl Iterator<Item = usize>) -> Self {
        let widest = widths.fold(1, usize::max);
        let element_bytes = input.datatype.bytes;
        let bytes = stripe_bytes(input.bytes().saturating_mul(widest)) / widest;
        let each = (bytes / element_bytes).max(1);
        Self { elements: input.count, each, element_bytes, widest, stride: 1 }
    }

    /// Any few stripes in a row then come from all over the buffer.
    pub fn interleaved(self) -> Self {
        Self { stride: interleaving_stride(self.count()), ..self }
    }

    pub fn count(&self) -> usize {
        self.elements.div_ceil(self.each)
    }

    pub fn elements(&self, stripe: Stripe) -> Range<usize> {
        let first = stripe.0 * self.stride % self.count() * self.each;
        first..self.elements.min(first + self.each)
    }

    /// The most that a site sends or receives for all of them.
    pub fn most_bytes(&self) -> usize {
        (self.elements * self.element_bytes).saturating_mul(self.widest)
    }

    /// Of one value.
    pub fn bytes(&self, stripe: Stripe) -> usize {
        self.elements(stripe).len() * self.element_bytes
    }

    /// Whether this stripe ends a batch that must come down before a later one goes up.
    pub fn holds_the_window(&self, stripe: Stripe) -> bool {
        (stripe.0 + 1).is_multiple_of(BATCH_STRIPES) && stripe.0 + 1 + self.lag() < self.count()
    }

    /// How many stripes go up before the first batch comes down, beside that batch.
    fn lag(&self) -> usize {
        let window = WINDOW_BYTES / (self.bytes(Stripe(0)) * self.widest);
        window.min(self.count() - 1) / BATCH_STRIPES * BATCH_STRIPES
    }
}

/// What a reduction or a scan does to each stripe.
pub trait Striped: Arithmetic + Sized {
    fn call(&self) -> &Call<'_>;

    fn stripes(&self) -> &Stripes;

    fn groups(&self) -> Groups;

    /// Whether every site takes the whole result.
    fn is_for_all(&self) -> bool;

    /// The bytes of a site's share.
    fn taken(&self, stripe: Stripe, site_index: usize) -> usize;

    /// Adds how the sites' values may be merged.
    fn traffic(&self, stripes: Vec<plan::Stripe>) -> Traffic;

    /// Whether a site's share depends on the value of the site `from`.
    fn needs(&self, stripe: Stripe, site_index: usize, from: usize) -> bool;

    /// Where a site's values go on their way up.
    fn ascent(&self, site_index: usize) -> Ascent;

    /// The rank that offers a site's value, and gets its share.
    fn speaker(&self, stripe: Stripe, site_index: usize) -> Position {
        Position { site_index, index: self.ascent(site_index).speaker(stripe.0) }
    }

    /// Ends with each stripe's speaker having offered the site's value.
    fn go_up(&self, batch: &[Stripe], speaker: &mut Speaker<Self>);

    /// From the sites' values to this site's share. A value that is not needed may be empty.
    fn share(&self, stripe: Stripe, values: Vec<Vec<u8>>) -> Bytes;

    /// Begins with each stripe's speaker taking the site's share.
    fn go_down(&self, batch: &[Stripe], speaker: &mut Speaker<Self>);
}

pub fn run(work: &impl Striped) {
    let (call, stripes, lag) = (work.call(), work.stripes().count(), work.stripes().lag());
    let speakers = work.ascent(call.communicator.position().site_index).speakers();
    let speaks = speakers.contains(&call.intra_site.me);
    let joined = (speaks && call.inter_site.is_none())
        .then(|| InterSite::join(call.communicator, call.claim));
    let inter_site = call.inter_site.as_ref().or(joined.as_ref());
    let bytes = work.stripes().most_bytes();
    let measurements = (inter_site.is_some() && Plan::is_needed(call, bytes))
        .then(|| agreed_measurements(call, bytes, speakers));
    let plan = measurements.filter(|_| speaks).map(|measurements| plan(work, measurements));
    let mut speaker = Speaker::new(work, inter_site.filter(|_| speaks), plan.as_deref());
    let batch =
        |first: usize| Vec::from_iter((first..stripes.min(first + BATCH_STRIPES)).map(Stripe));
    for first in (0..stripes + lag).step_by(BATCH_STRIPES) {
        work.go_up(&batch(first), &mut speaker);
        if let Some(first) = first.checked_sub(lag) {
            work.go_down(&batch(first), &mut speaker);
        }
    }
}

/// Only the leader hears of them, and it tells the site's other speakers. So those too send nothing
/// while their site is too far ahead of another.
fn agreed_measurements(
    call: &Call,
    bytes: usize,
    speakers: impl IntoIterator<Item = usize>,
) -> Arc<Measurements> {
    let Some(inter_site) = &call.inter_site else {
        let told = Measurements::decode(&call.intra_site.receive(LEADER));
        return told.unwrap_or_else(|| call.claim.garbled()).into();
    };
    let measurements = inter_site.agreed_measurements(bytes);
    for index in speakers.into_iter().filter(|&index| index != LEADER) {
        call.intra_site.send(index, &measurements.encode());
    }
    measurements
}

fn plan(work: &impl Striped, measurements: Arc<Measurements>) -> Arc<Plan> {
    let (call, stripes) = (work.call(), work.stripes());
    let stripe = |stripe: Stripe| {
        let bytes = stripes.bytes(stripe);
        let width = |site_index| (site_index, work.taken(stripe, site_index) as f64 / bytes as f64);
        let takers =
            (0..call.communicator.sites.len()).map(width).filter(|(_, width)| *width > 0.0);
        let flow = if work.is_for_all() { Flow::ToAll } else { Flow::ToSome(takers.collect()) };
        plan::Stripe { bytes, flow }
    };
    // At once, a site that takes nothing has no window.
    let at_once = stripes.most_bytes() <= WINDOW_BYTES;
    let allowed = Allowed { at_once, on_trees: true, pulled: false };
    Plan::of(call, measurements, Some(work.groups()), || {
        (work.traffic((0..stripes.count()).map(Stripe).map(stripe).collect()), allowed)
    })
}
