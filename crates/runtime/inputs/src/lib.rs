//! How daemons list and read the files that their site exports.

pub mod assembled;
mod buckets;
pub mod file_lister;
pub mod index;
pub mod listed_rules;
pub mod reading;
mod scanner;
