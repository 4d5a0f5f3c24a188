//! How daemons list and read the files that their site exports.

pub mod assembled;
mod buckets;
pub mod file_lister;
pub mod index;
pub mod listed_rules;
pub mod reading;
mod scanner;

/// A child has its parent's descriptors until it executes, and so counts as a writer of their files.
/// Tests that count writers share this, and one that starts a process takes it alone.
#[cfg(test)]
static NO_CHILDREN: std::sync::RwLock<()> = std::sync::RwLock::new(());
