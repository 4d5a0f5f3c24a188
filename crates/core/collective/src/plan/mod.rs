//! Chooses how a broadcast, an all-gather or a reduction crosses the wide area, by predicted time.
//!
//! A call is cut into stripes. On [`Trees`] each stripe has a route of its own, on which sites copy
//! it or add it up, so all links work at once and none carries a value twice if it need not.
//!
//! Every site makes the plan for itself, from the same [`Measurements`], with arithmetic that gives
//! the same bits on every machine. A plan says where values are merged. Which values are merged
//! with each other is fixed by [`crate::reduce`], so no plan can change a result.

mod agreement;
mod carrier;
mod hops;
mod measurements;
mod pack;
pub mod predict;
mod route;
mod search;

use std::{collections::BTreeMap, ops::Range};

use self::predict::Prediction;
pub use self::{
    agreement::Agreement,
    carrier::{Arithmetic, Carrier, Copying, Effect, Label, NotDue},
    hops::Hops,
    measurements::Measurements,
    pack::Trees,
};
use crate::reduce::runs_of_sites;

/// What one more message costs, as the bytes that a slow link carries in that time.
const MESSAGE_COST_BYTES: usize = 512;
/// Below the first, headers and wake-ups count. Beyond the second, only memory grows.
const LEAST_STRIPE_BYTES: usize = 4 << 10;
const MOST_STRIPE_BYTES: usize = 1 << 20;
/// Trees are packed once for each of these weights of a stripe's own time, and the quickest win.
const HASTES: [f64; 3] = [0.4, 3.0, 20.0];
/// A link may be this much slower than it was measured. Trees then wait for it, and pulling does not.
const DOUBT: f64 = 0.15;
/// No way gains enough to look for it, if the links are busy for less than this part of the call.
const NEGLIGIBLE: f64 = 0.03;

/// The size of a stripe, in a call of so many bytes. Longer stripes would wait longer at each relay,
/// and shorter ones need more messages.
pub fn stripe_bytes(bytes: usize) -> usize {
    bytes.saturating_mul(MESSAGE_COST_BYTES).isqrt().clamp(LEAST_STRIPE_BYTES, MOST_STRIPE_BYTES)
}

/// Where one stripe comes from and goes. Sites are named by their indices among the members.
#[derive(Clone, Debug, PartialEq)]
pub enum Flow {
    /// From one site to all others.
    From(usize),
    /// All sites bring a value, and all take the whole result.
    ToAll,
    /// All sites bring a value. These take a share each, of so many stripes' length.
    ToSome(Vec<(usize, f64)>),
}

impl Flow {
    /// The origin and the takers, where those are not all the sites.
    fn ends(&self) -> (Option<usize>, Option<Vec<usize>>) {
        match self {
            Self::From(origin) => (Some(*origin), None),
            Self::ToAll => (None, None),
            Self::ToSome(takers) => (None, Some(takers.iter().map(|(taker, _)| *taker).collect())),
        }
    }
}

/// A stretch of a call's buffer that travels as one.
#[derive(Clone, Debug, PartialEq)]
pub struct Stripe {
    /// More than none.
    pub bytes: usize,
    pub flow: Flow,
}

/// All that a call has to move between sites.
#[derive(Clone, Debug)]
pub struct Traffic {
    stripes: Vec<Stripe>,
    is_ordered: bool,
    /// By the start and the end of a run of sites.
    widths: BTreeMap<(usize, usize), usize>,
}

impl Traffic {
    /// For a broadcast, or for values that give the same bits in any order.
    pub fn in_any_order(stripes: Vec<Stripe>) -> Self {
        Self { stripes, is_ordered: false, widths: BTreeMap::new() }
    }

    /// Only the halves of each of the [`runs_of_sites`] may be merged. `width` says how many values
    /// such a run then has for each element.
    pub fn in_order(
        stripes: Vec<Stripe>,
        sites: usize,
        width: impl Fn(Range<usize>) -> usize,
    ) -> Self {
        let widths = runs_of_sites(sites).into_iter().map(|run| ((run.start, run.end), width(run)));
        Self { stripes, is_ordered: true, widths: widths.collect() }
    }

    fn width(&self, sites: &Range<usize>) -> f64 {
        self.widths.get(&(sites.start, sites.end)).map_or(1.0, |&width| width as f64)
    }
}

/// A way in which a call crosses the wide area.
#[derive(Clone, Debug, PartialEq)]
pub enum Algorithm {
    /// Every site sends its value straight to every taker. It is one step, with the most bytes.
    AtOnce,
    OnTrees(Trees),
    /// As [`crate::broadcast`] says. It needs no plan, but waits for requests at each relay.
    Pulled,
}

/// The algorithms that a call can run within its bounds of memory.
#[derive(Clone, Copy, Debug)]
pub struct Allowed {
    pub at_once: bool,
    pub on_trees: bool,
    pub pulled: bool,
}

/// The allowed algorithm with the least predicted time. One must be allowed.
pub fn choose(hops: &Hops, traffic: &Traffic, allowed: Allowed) -> (Algorithm, Prediction) {
    let mut candidates = Vec::new();
    if allowed.at_once {
        let at_once = predict::at_once(hops, traffic);
        if at_once.busiest_seconds < NEGLIGIBLE * at_once.seconds {
            return (Algorithm::AtOnce, at_once);
        }
        candidates.push((Algorithm::AtOnce, at_once));
    }
    for haste in HASTES {
        let trees = Trees::pack(hops, traffic, haste);
        let on_trees = predict::on_trees(hops, traffic, &trees);
        candidates.extend(allowed.on_trees.then_some((Algorithm::OnTrees(trees), on_trees)));
        candidates.extend(allowed.pulled.then(|| (Algorithm::Pulled, predict::pulled(on_trees))));
    }
    let feared_seconds = |(algorithm, prediction): &(Algorithm, Prediction)| match algorithm {
        Algorithm::Pulled => prediction.seconds,
        _ => prediction.seconds + DOUBT * prediction.busiest_seconds,
    };
    let quickest = candidates
        .into_iter()
        .min_by(|one, two| feared_seconds(one).total_cmp(&feared_seconds(two)));
    quickest.expect("an algorithm is allowed")
}
