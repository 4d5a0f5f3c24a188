//! Gridspan's network.

mod identity;
pub mod wire;

pub use identity::{Authority, Credentials, Home, IdentityError};
