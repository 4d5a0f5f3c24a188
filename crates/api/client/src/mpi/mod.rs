//! MPI jobs: describing one, acting as its ranks' terminal, and fetching the files that they leave.

mod console;
mod consulted;
pub(crate) mod folder;
mod input;
mod inputs;
mod marker;
mod named;
mod options;
mod outputs;
mod own_software;
mod printed;
mod programs;
mod ranks;
mod rollback;
mod sharing;
mod variables;

pub use folder::Delivery;
pub use marker::DirectoryMarker;
pub use options::MpiOptions;
pub use printed::echo;
