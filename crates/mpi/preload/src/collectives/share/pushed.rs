//! A leader's work on parts whose stripes are pushed down planned trees.

use std::ops::Range;

use bytes::Bytes;
use gridspan_collective::{
    broadcast::TICK,
    plan::{Carrier, Copying, Effect, Flow, Stripe, Traffic, Trees, stripe_bytes},
};

use super::{Descending, Part, Payload, Ring};
use crate::{
    call::Call,
    collectives::plans::Plan,
    inter_site::{InterSite, Topic},
    vendor,
};

/// Cuts the parts into stripes. They take turns, so that all sites start to send at once.
pub fn stripes(parts: &[Part], bytes: usize) -> Vec<Part> {
    let mut stripes = Vec::new();
    for &Part { site_index, range: Range { start, end } } in parts {
        let count = (end - start).div_ceil(stripe_bytes(bytes));
        let bound = |number: usize| start + (end - start) * number / count;
        let stripe =
            |number| (number, Part { site_index, range: bound(number)..bound(number + 1) });
        stripes.extend((0..count).map(stripe));
    }
    stripes.sort_by_key(|(number, _)| *number);
    stripes.into_iter().map(|(_, stripe)| stripe).collect()
}

pub fn traffic(stripes: &[Part]) -> Traffic {
    let stripe =
        |part: &Part| Stripe { bytes: part.range.len(), flow: Flow::From(part.site_index) };
    Traffic::in_any_order(stripes.iter().map(stripe).collect())
}

/// Returns once this site has all stripes and has passed them on. It waits for no other site to
/// have them, since the streams hold copies.
pub fn run(
    call: &Call,
    inter_site: &InterSite,
    (plan, trees): (&Plan, &Trees),
    (mut payload, mut ring): (Payload, Ring),
    stripes: &[Part],
    mut descending: Descending,
) {
    let mut carrier = Carrier::new(trees, inter_site.me);
    let mut own = (0..stripes.len()).filter(|&stripe| stripes[stripe].site_index == inter_site.me);
    let lanes = plan.lanes_of_copies(call, inter_site.me);
    let mut missing = stripes.len();
    while missing > 0 {
        if let Some(stripe) = own.next() {
            ring.collect(call, &mut payload, stripes[stripe].range.end);
            let bytes = Bytes::copy_from_slice(&payload.bytes()[stripes[stripe].range.clone()]);
            carrier.bring(stripe, bytes, &Copying);
            missing -= 1;
        } else if let Some(frame) = inter_site.arrived().next().or_else(|| {
            descending.advance(&payload);
            vendor::progress(call.communicator.process);
            inter_site.receive_within(descending.patience(TICK))
        }) {
            let Topic::Carried(label) = frame.header.topic else { call.claim.garbled() };
            (carrier.arrived(frame.header.site_index, label, frame.body.into(), &Copying))
                .unwrap_or_else(|_| call.claim.garbled());
        }
        while let Some(effect) = carrier.poll() {
            match effect {
                Effect::Send { to, label, bytes, .. } => {
                    inter_site.send(to, lanes[to], Topic::Carried(label), bytes);
                }
                Effect::Keep { stripe, bytes } => {
                    payload.store(call, stripes[stripe].range.clone(), &bytes);
                    descending.add(stripes[stripe].range.clone());
                    missing -= 1;
                }
                Effect::Whole { .. } => {}
            }
        }
    }
    // The last followers may have sent empty blocks.
    ring.collect(call, &mut payload, usize::MAX);
    descending.finish(&payload);
}
