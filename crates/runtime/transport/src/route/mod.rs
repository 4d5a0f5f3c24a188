//! Which way bytes go. Nothing here touches a socket or a clock.

mod chooser;
mod credit;
mod forecast;
mod shortest_paths;
#[cfg(test)]
mod tests;
mod topology;

pub use chooser::{Choice, Chooser, Demand, Load};
pub use credit::{Credits, RelaySources};
pub use forecast::Forecast;
pub use topology::{Edge, Topology};
