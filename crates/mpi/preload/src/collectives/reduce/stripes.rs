//! The pipeline of reductions and scans: stripes go up the site's tree, between sites, and down.

use std::{collections::VecDeque, ops::Range, sync::Arc};

use bytes::Bytes;
use gridspan_collective::{
    plan::{self, Algorithm, Allowed, Arithmetic, Flow, Traffic, stripe_bytes},
    reduce::BATCH_STRIPES,
};

use super::{Groups, on_trees::OnTrees};
use crate::{
    buffer::Buffer,
    call::Call,
    collectives::plans::Plan,
    inter_site::{InterSite, Lane, Stripe, Topic},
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
}

impl Stripes {
    /// `widths` say how many values for each element a site sends or receives.
    pub fn new(input: Buffer, widths: impl Iterator<Item = usize>) -> Self {
        let widest = widths.fold(1, usize::max);
        let element_bytes = input.datatype.bytes;
        let bytes = stripe_bytes(input.bytes().saturating_mul(widest)) / widest;
        Self { elements: input.count, each: (bytes / element_bytes).max(1), element_bytes, widest }
    }

    pub fn count(&self) -> usize {
        self.elements.div_ceil(self.each)
    }

    pub fn elements(&self, stripe: Stripe) -> Range<usize> {
        stripe.0 * self.each..self.elements.min((stripe.0 + 1) * self.each)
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
pub trait Striped: Arithmetic {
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

    /// At the site's leader, `offer` gets the site's value for each stripe in turn.
    fn go_up(&self, batch: &[Stripe], offer: impl FnMut(Stripe, Vec<u8>));

    /// From the sites' values to this site's share. A value that is not needed may be empty.
    fn share(&self, stripe: Stripe, values: Vec<Vec<u8>>) -> Bytes;

    /// `share` is the site's, at its leader.
    fn go_down(&self, stripe: Stripe, share: Option<Bytes>);
}

pub fn run(work: &impl Striped) {
    let (stripes, lag) = (work.stripes().count(), work.stripes().lag());
    let inter_site = work.call().inter_site.as_ref();
    let plan = inter_site.and_then(|inter_site| plan(work, inter_site));
    let mut step =
        inter_site.map(|inter_site| InterSiteStep::new(work, inter_site, plan.as_deref()));
    let batch = |first: usize| (first..stripes.min(first + BATCH_STRIPES)).map(Stripe);
    for first in (0..stripes + lag).step_by(BATCH_STRIPES) {
        work.go_up(&Vec::from_iter(batch(first)), |stripe, value| {
            step.as_mut().expect("only a leader offers").offer(stripe, value);
        });
        for stripe in first.checked_sub(lag).into_iter().flat_map(batch) {
            work.go_down(stripe, step.as_mut().map(|step| step.result(stripe)));
        }
    }
}

fn plan(work: &impl Striped, inter_site: &InterSite) -> Option<Arc<Plan>> {
    let (call, stripes) = (work.call(), work.stripes());
    let bytes = (stripes.elements * stripes.element_bytes).saturating_mul(stripes.widest);
    let stripe = |stripe: Stripe| {
        let bytes = stripes.bytes(stripe);
        let width = |site_index| (site_index, work.taken(stripe, site_index) as f64 / bytes as f64);
        let takers =
            (0..call.communicator.sites.len()).map(width).filter(|(_, width)| *width > 0.0);
        let flow = if work.is_for_all() { Flow::ToAll } else { Flow::ToSome(takers.collect()) };
        plan::Stripe { bytes, flow }
    };
    // At once, a site that takes nothing has no window.
    let allowed = Allowed { at_once: bytes <= WINDOW_BYTES, on_trees: true, pulled: false };
    Plan::of(call, inter_site, bytes, Some(work.groups()), || {
        (work.traffic((0..stripes.count()).map(Stripe).map(stripe).collect()), allowed)
    })
}

/// The step in which the sites' values are combined.
enum InterSiteStep<'a, W> {
    /// Every site that takes a stripe combines it for itself.
    AtOnce {
        work: &'a W,
        inter_site: &'a InterSite<'a>,
        mine: VecDeque<Vec<u8>>,
    },
    OnTrees(OnTrees<'a, W>),
}

impl<'a, W: Striped> InterSiteStep<'a, W> {
    fn new(work: &'a W, inter_site: &'a InterSite, plan: Option<&'a Plan>) -> Self {
        match plan {
            Some(Plan { algorithm: Algorithm::OnTrees(trees), .. }) => {
                Self::OnTrees(OnTrees::new(work, inter_site, trees))
            }
            _ => Self::AtOnce { work, inter_site, mine: VecDeque::new() },
        }
    }

    fn offer(&mut self, stripe: Stripe, value: Vec<u8>) {
        match self {
            Self::OnTrees(on_trees) => on_trees.offer(stripe, value),
            Self::AtOnce { work, inter_site, mine } => {
                // All stripes take one lane, and so keep their order.
                let stripes = work.stripes();
                let lane =
                    Lane::for_bytes(stripes.elements * stripes.element_bytes * stripes.widest);
                for to in inter_site.others().filter(|&to| work.needs(stripe, to, inter_site.me)) {
                    inter_site.send(to, lane, Topic::Value(stripe), value.clone().into());
                }
                mine.push_back(value);
            }
        }
    }

    /// This site's share of a stripe that it has offered.
    fn result(&mut self, stripe: Stripe) -> Bytes {
        match self {
            Self::OnTrees(on_trees) => on_trees.result(stripe),
            Self::AtOnce { work, inter_site, mine } => {
                let (me, mine) = (inter_site.me, mine.pop_front().expect("the stripe was offered"));
                if !work.needs(stripe, me, me) {
                    return Bytes::new();
                }
                let value = |from| match work.needs(stripe, me, from) {
                    true => inter_site.receive(|header| header.site_index == from).body,
                    false => Vec::new(),
                };
                let mut values: Vec<_> = inter_site.others().map(value).collect();
                values.insert(me, mine);
                work.share(stripe, values)
            }
        }
    }
}
