//! What the state machines say to each other.
//!
//! A message between sites may be lost, late or duplicated, so each states a whole situation and is
//! repeated. Those between a gateway and a node arrive in order while their session lasts.

mod directive;
mod nodes;
mod reducers;
mod report;
mod verify;

pub use directive::*;
pub use nodes::*;
pub use reducers::*;
pub use report::*;
pub use verify::*;
