//! Two-dimensional prestack Kirchhoff depth migration, with a synthetic survey to try it on.
//!
//! Distances are in metres and times in seconds. Depth grows downwards from a flat surface, on which
//! all sources and receivers lie.

pub mod earth;
pub mod grid;
pub mod migration;
pub mod modelling;
pub mod plot;
pub mod segy;
pub mod traveltime;
pub mod verify;
mod wavelet;
