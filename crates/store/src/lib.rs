//! What Gridspan keeps on disk. Nothing that is read back is trusted.

pub mod exports;
pub mod input;
pub mod partial;
