//! The algorithm for each call between sites, kept for the next call of the same shape.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex},
};

use gridspan_collective::plan::{Algorithm, Allowed, Hops, Measurements, Traffic, choose};

use super::reduce::Groups;
use crate::{
    call::{Call, Signature},
    inter_site::Lane,
};

/// The shapes of call that one communicator remembers.
const MOST_PLANS: usize = 32;
/// A call that fits in a packet gains nothing from a plan, and so need not wait for measurements.
const PACKET_BYTES: usize = 1 << 10;

/// All that a plan follows from, beside the communicator.
#[derive(PartialEq)]
struct Shape {
    signature: Signature,
    groups: Option<Groups>,
    measurements: Arc<Measurements>,
}

/// How one call crosses the wide area. It is the same at every site.
pub struct Plan {
    shape: Shape,
    hops: Arc<Hops>,
    pub algorithm: Algorithm,
}

/// A communicator's plans, the last used first.
#[derive(Default)]
pub struct Plans(Mutex<VecDeque<Arc<Plan>>>);

impl Plan {
    /// Otherwise the call simply goes at once. `bytes` is the most that a site sends for it.
    pub fn is_needed(call: &Call, bytes: usize) -> bool {
        bytes > PACKET_BYTES && call.communicator.spans_sites()
    }

    /// `measurements` are those that the sites have agreed on, and `groups` are a reduction's.
    pub fn of(
        call: &Call,
        measurements: Arc<Measurements>,
        groups: Option<Groups>,
        describe: impl FnOnce() -> (Traffic, Allowed),
    ) -> Arc<Self> {
        let shape = Shape { signature: call.claim.signature, groups, measurements };
        let mut plans = call.communicator.plans.0.lock().expect("a panic aborts");
        let known = plans.iter().position(|plan| plan.shape == shape);
        let plan = known.and_then(|place| plans.remove(place)).unwrap_or_else(|| {
            let alike = plans.iter().find(|plan| plan.shape.measurements == shape.measurements);
            let new_hops = || Arc::new(hops_of(call, &shape.measurements));
            let hops = alike.map_or_else(new_hops, |plan| plan.hops.clone());
            let (traffic, allowed) = describe();
            let (algorithm, _) = choose(&hops, &traffic, allowed);
            Arc::new(Self { shape, hops, algorithm })
        });
        plans.truncate(MOST_PLANS - 1);
        plans.push_front(plan.clone());
        plan
    }

    /// The lane for a broadcast's stripes to each site. It is the direct link, so that they enter no
    /// site twice, unless the plan counts on relays or the link has slowed since it was made.
    pub fn lanes_of_copies(&self, call: &Call, me: usize) -> Vec<Lane> {
        let sites = &call.communicator.sites;
        let fresh = call.communicator.process.measurements();
        let lane = |to: usize| {
            let has_slowed =
                fresh.has_slowed(&self.shape.measurements, sites[me].site, sites[to].site);
            if has_slowed || self.hops.has_relays(me, to) { Lane::Wide } else { Lane::Direct }
        };
        (0..sites.len()).map(lane).collect()
    }
}

/// Between the sites of a call's communicator.
pub fn hops_of(call: &Call, measurements: &Measurements) -> Hops {
    let sites = call.communicator.sites.iter().map(|members| members.site);
    Hops::new(measurements, &Vec::from_iter(sites))
}
