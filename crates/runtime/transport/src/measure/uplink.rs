//! Finds a cap that all of a site's links share.
//!
//! The sign is that several links stay full at once below their own best, while together they carry
//! about the most that they ever have. A cap found in one direction is assumed of the other too,
//! unless more than that has passed. The plan keeps below a cap, so a false one would never be
//! contradicted. A cap is therefore forgotten once it has been in use for a while and filled no link.

use std::time::Duration;

use gridspan_model::{Rate, Uplink};

use super::{between, faster, scaled, slower, total};

/// Rates are compared over this span.
pub const WINDOW: Duration = Duration::from_millis(200);

/// A rate below this part of another is clearly less, and one above that part is as good as equal.
const MARGIN: f64 = 0.8;
pub const CLOSE: f64 = 0.9;

/// From this part of its cap on, an uplink may be what slows a link.
pub const CROWDED: f64 = 0.65;

/// How long links must fall short together. They do so for less while their windows grow.
const SQUEEZED_FOR: Duration = Duration::from_millis(500);

/// How long a cap may be crowded without being felt.
const UNFELT_FOR: Duration = Duration::from_secs(5);

/// The weight of each new observation in a running mean.
const SMOOTHING: f64 = 0.1;

pub fn falls_short(rate: Rate, asked: Rate) -> bool {
    rate < scaled(asked, MARGIN)
}

/// A link's recent rate, and whether it fell short of its best.
#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct LinkUsage {
    pub rate: Rate,
    /// By how much it missed its best, if it had plenty to send.
    pub shortfall: Option<Rate>,
}

impl LinkUsage {
    /// Whether it carries all that it can, so that nothing else is slowing it.
    pub fn is_unhindered(&self, capacity: Rate) -> bool {
        self.shortfall.is_none() && self.rate > scaled(capacity, CLOSE)
    }
}

/// One direction of a site's links at one moment.
pub struct SiteUsage {
    pub links: Vec<LinkUsage>,
    /// How much older one link's rate may be than another's. When one link takes over from another,
    /// their rates add up for so long to more than has ever passed.
    pub skew: Duration,
    pub has_unhindered_link: bool,
    /// One of several gateways is carrying nearly all of it.
    pub by_one_gateway: bool,
    /// Above this, what one gateway carries may be its own machine's limit.
    pub gateway_carries_easily: Rate,
}

/// The least rate in the present span, and how long that span has lasted.
#[derive(Default)]
struct LastingRate(Option<(Rate, Duration)>);

impl LastingRate {
    /// Zero, except at the end of each span.
    fn observe(&mut self, elapsed: Duration, rate: Rate, span: Duration) -> Rate {
        let (least, lasted) = self.0.get_or_insert((rate, Duration::ZERO));
        *least = slower(*least, rate);
        *lasted += elapsed;
        self.0.take_if(|(_, lasted)| *lasted > span).map(|(least, _)| least).unwrap_or_default()
    }
}

#[derive(Default)]
struct Direction {
    cap: Option<Rate>,
    /// The cap has been met only through one gateway of several.
    met_by_one_gateway: bool,
    gateway_carries_easily: Rate,
    /// The most that has passed.
    peak: Rate,
    by_one_link: LastingRate,
    by_all_links: LastingRate,
    squeezed_for: Duration,
    unfelt_for: Duration,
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

    /// `elapsed` is the time since the last call.
    pub fn observe(&mut self, elapsed: Duration, inbound: &SiteUsage, outbound: &SiteUsage) {
        self.inbound.observe(elapsed, inbound);
        self.outbound.observe(elapsed, outbound);
    }

    /// Whether the links out have met a cap, be it the uplink's or one gateway's.
    pub fn has_met_cap(&self) -> bool {
        self.outbound.cap.is_some()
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
    fn observe(&mut self, elapsed: Duration, usage: &SiteUsage) {
        let rate = total(usage.links.iter().map(|link| link.rate));
        let passed = self.surely_passed(elapsed, rate, usage);
        self.peak = faster(self.peak, passed);
        self.gateway_carries_easily = usage.gateway_carries_easily;
        let best_if_short =
            |link: &LinkUsage| Some(total([link.rate, link.shortfall?].into_iter()));
        let short_links = usage.links.iter().filter_map(best_if_short).count();
        let asked = total(usage.links.iter().filter_map(best_if_short));
        // A full uplink slows every link, and has passed whatever they have ever carried.
        let is_squeezed = short_links >= 2
            && falls_short(rate, asked)
            && rate >= scaled(self.peak, MARGIN)
            && !usage.has_unhindered_link;
        self.squeezed_for = match is_squeezed {
            true => (self.squeezed_for + elapsed).min(SQUEEZED_FOR),
            false => self.squeezed_for.saturating_sub(elapsed),
        };
        if self.squeezed_for >= SQUEEZED_FOR {
            self.met_by_one_gateway = usage.by_one_gateway && self.cap().is_none();
            self.cap = Some(between(self.cap.unwrap_or(rate), rate, SMOOTHING));
        }
        if short_links > 0 {
            self.unfelt_for = Duration::ZERO;
        } else if self.cap.is_some_and(|cap| rate > scaled(cap, CROWDED)) {
            self.unfelt_for += elapsed;
        }
        self.cap.take_if(|cap| self.unfelt_for >= UNFELT_FOR || *cap < scaled(passed, MARGIN));
    }

    /// Bytes that a stall has held up swell a rate for one window, and old reports a total for the skew.
    fn surely_passed(&mut self, elapsed: Duration, total: Rate, usage: &SiteUsage) -> Rate {
        let fastest = usage.links.iter().map(|link| link.rate).fold(Rate::default(), faster);
        faster(
            self.by_one_link.observe(elapsed, fastest, WINDOW),
            self.by_all_links.observe(elapsed, total, WINDOW.max(usage.skew)),
        )
    }

    /// The gateway's own limit is often measured after the links, so this is decided anew each time.
    /// Taking that limit for an uplink would hold the whole site to what one machine can do.
    fn cap(&self) -> Option<Rate> {
        self.cap.filter(|cap| !self.met_by_one_gateway || *cap <= self.gateway_carries_easily)
    }

    fn cap_given(&self, other: &Self) -> Option<Rate> {
        self.cap().or(other.cap().filter(|cap| *cap >= scaled(self.peak, MARGIN)))
    }
}
