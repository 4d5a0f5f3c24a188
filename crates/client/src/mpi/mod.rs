//! MPI jobs: describing one, acting as its ranks' terminal, and fetching the files that they leave.

mod console;
mod options;
mod outputs;

pub use options::MpiOptions;
