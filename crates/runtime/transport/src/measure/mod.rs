//! How fast to send on each link and how much it carries, from counters that the caller supplies.

pub mod carrier;
mod competition;
pub mod control_delay;
mod controller;
mod headroom;
mod history;
pub mod hop;
mod meter;
mod one_way;
mod probe;
pub mod share;
#[cfg(test)]
mod tests;
pub mod throttle;
mod uplink;
mod usual;

pub use controller::{Allowance, Controller, LinkContext, MOST_WINDOW_BYTES};
use gridspan_model::Rate;
pub use history::{History, Sample};
pub use meter::{IDLE_RATE, Meter};
pub use one_way::{Delays, Journey, OneWay};
pub use probe::{ProbeTarget, Prober};
pub use share::Siblings;
pub use uplink::{CROWDED, LinkUsage, SiteUsage, UplinkFinder};
pub use usual::Usual;

pub fn scaled(rate: Rate, factor: f64) -> Rate {
    Rate { bytes_per_second: rate.bytes_per_second * factor }
}

pub fn faster(a: Rate, b: Rate) -> Rate {
    if a > b { a } else { b }
}

pub fn slower(a: Rate, b: Rate) -> Rate {
    if a < b { a } else { b }
}

pub fn total(rates: impl Iterator<Item = Rate>) -> Rate {
    Rate { bytes_per_second: rates.map(|rate| rate.bytes_per_second).sum() }
}

/// The rate that lies this part of the way from one to the other.
fn between(from: Rate, to: Rate, part: f64) -> Rate {
    total([scaled(from, 1.0 - part), scaled(to, part)].into_iter())
}
