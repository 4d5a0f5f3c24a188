//! The bytes that daemons keep on their disks, and how they fetch them from each other.

pub mod blob_store;
pub mod cache;
pub mod download;
pub mod held;
pub mod partial_files;
pub mod software;
