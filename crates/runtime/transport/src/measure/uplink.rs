//! Finds a cap that all of a site's links share.
//!
//! The sign is several links falling short of their own best at once, while their total is near
//! the highest that it has been. A cap found in one direction is assumed of the other too, until
//! more than that is seen to pass.

use std::time::Duration;

use gridspan_model::{Rate, Uplink};

use super::{faster, scaled, total};

/// Rates are compared over this span.
pub const WINDOW: Duration = Duration::from_millis(200);

/// Rates within this factor of each other count as equal.
pub const MARGIN: f64 = 0.85;

/// Wider than that, since the highest total ever seen is a lucky one.
const NEAR_PEAK: f64 = 0.75;

/// The links must miss this much of what they carry. Less is as likely to be a busy machine.
const CLEAR_SHORTFALL: f64 = 0.33;

/// A cap is forgotten once the links carry this many times as much, steadily and with ease.
const DISPROOF: f64 = 1.03;

/// The weight of each new observation in a running mean.
const SMOOTHING: f64 = 0.05;

/// A link's recent rate, and whether it fell short of its best.
#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct LinkUsage {
    pub rate: Rate,
    /// By how much it missed its best, if it had plenty to send.
    pub shortfall: Option<Rate>,
}

#[derive(Default)]
struct Direction {
    cap: Option<Rate>,
    peak: Rate,
    mean: Rate,
}

/// Estimates one site's shared uplink, in both directions.
#[derive(Default)]
pub struct UplinkFinder {
    inbound: Direction,
    outbound: Direction,
}

impl UplinkFinder {
    /// Continues from what another gateway of the site had found.
    pub fn inherit(uplink: Uplink) -> Self {
        let direction = |cap: Option<Rate>| Direction {
            cap,
            peak: cap.unwrap_or_default(),
            ..Direction::default()
        };
        Self { inbound: direction(uplink.inbound), outbound: direction(uplink.outbound) }
    }

    pub fn observe(&mut self, inbound: &[LinkUsage], outbound: &[LinkUsage]) {
        self.inbound.observe(inbound);
        self.outbound.observe(outbound);
    }

    pub fn uplink(&self) -> Uplink {
        Uplink {
            inbound: self.inbound.cap_given(&self.outbound),
            outbound: self.outbound.cap_given(&self.inbound),
            ..Uplink::default()
        }
    }
}

impl Direction {
    fn observe(&mut self, links: &[LinkUsage]) {
        let rate = total(links.iter().map(|link| link.rate));
        self.peak = faster(self.peak, rate);
        self.mean = smoothed(self.mean, rate);
        let shortfalls = || links.iter().filter_map(|link| link.shortfall);
        let squeezed = shortfalls().count() >= 2
            && total(shortfalls()) > scaled(rate, CLEAR_SHORTFALL)
            && rate >= scaled(self.peak, NEAR_PEAK);
        if squeezed {
            self.cap = Some(smoothed(self.cap.unwrap_or(rate), rate));
        } else {
            self.cap.take_if(|cap| self.mean > scaled(*cap, DISPROOF));
        }
    }

    fn cap_given(&self, other: &Self) -> Option<Rate> {
        self.cap.or(other.cap.filter(|cap| *cap >= scaled(self.peak, NEAR_PEAK)))
    }
}

fn smoothed(mean: Rate, rate: Rate) -> Rate {
    total([scaled(mean, 1.0 - SMOOTHING), scaled(rate, SMOOTHING)].into_iter())
}
