//! What Gridspan keeps on disk. Nothing that is read back is trusted.

pub mod partial;
