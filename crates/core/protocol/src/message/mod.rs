//! What the state machines say to each other.
//!
//! A message between sites may be lost, late or duplicated, so each states a whole situation and is
//! repeated. Those between a gateway and a node arrive in order while their session lasts.

mod cross_check;
mod directive;
mod nodes;
mod reducers;
mod report;

pub use cross_check::*;
pub use directive::*;
pub use nodes::*;
pub use reducers::*;
pub use report::*;
