//! What operators do: with their own commands, on real daemons.

mod calls;
mod certificates;
mod changes;
mod clocks;
mod doctor;
mod earlier_releases;
mod exports;
mod guide;
mod hostile;
mod hosts;
mod invitations;
mod keys;
mod links;
mod names;
mod notice;
mod planted;
mod policy;
mod queue;
mod recordings;
mod services;
mod setup;
mod slurm;
mod sovereignty;
mod stages;
mod stores;
mod usage;
mod users;
mod world;

const BINARY: &str = env!("GRIDSPAN_PROGRAM");
const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
