//! Finds a cap that all of a site's links share.
//!
//! The sign is several links falling short of their own capacities at once, while their total is
//! as high as it has ever been. Only a sender sees that, so the cap is taken to be the same in
//! both directions until more than that is seen to come in.

use std::time::Duration;

use gridspan_model::{Rate, Uplink};

use super::{Meter, faster, scaled, total};

/// Rates are compared over this span.
pub const WINDOW: Duration = Duration::from_millis(200);

/// Rates within this factor of each other count as equal.
const MARGIN: f64 = 0.85;

#[derive(Default)]
pub struct UplinkFinder {
    cap: Option<Rate>,
    peak_outbound: Rate,
    peak_inbound: Rate,
}

impl UplinkFinder {
    /// Continues from what another gateway of the site had found.
    pub fn inherit(uplink: Uplink) -> Self {
        let peak_outbound = uplink.outbound.unwrap_or_default();
        Self { cap: uplink.outbound, peak_outbound, peak_inbound: Rate::default() }
    }

    pub fn observe(&mut self, links: &[&Meter], inbound: Rate) {
        let outbound = total(links.iter().map(|meter| meter.rate_over(WINDOW)));
        self.peak_outbound = faster(self.peak_outbound, outbound);
        self.peak_inbound = faster(self.peak_inbound, inbound);
        let shortfalls: Vec<Rate> = links.iter().filter_map(|meter| shortfall(meter)).collect();
        let squeezed = shortfalls.len() >= 2
            && total(shortfalls.into_iter()) > scaled(outbound, 1.0 - MARGIN)
            && Self::is_full(outbound, Some(self.peak_outbound));
        if squeezed {
            self.cap = Some(faster(outbound, self.cap.unwrap_or_default()));
        } else {
            self.cap.take_if(|cap| *cap < scaled(outbound, MARGIN));
        }
    }

    pub fn uplink(&self) -> Uplink {
        let inbound = self.cap.filter(|cap| *cap >= scaled(self.peak_inbound, MARGIN));
        Uplink { inbound, outbound: self.cap }
    }

    pub fn is_full(used: Rate, cap: Option<Rate>) -> bool {
        cap.is_some_and(|cap| used >= scaled(cap, MARGIN))
    }
}

/// By how much a link that has plenty to send misses its capacity.
fn shortfall(meter: &Meter) -> Option<Rate> {
    let (capacity, rate) = (meter.capacity()?, meter.rate_over(WINDOW));
    (meter.saturated_for(WINDOW) && rate < scaled(capacity, MARGIN))
        .then_some(Rate { bytes_per_second: capacity.bytes_per_second - rate.bytes_per_second })
}
