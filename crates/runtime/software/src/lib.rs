//! Makes a job's software, or a folder that it broadcasts, into one ordinary file, and back.
//!
//! The client [`pack`]s whatever the user has into an archive of one format, whose bytes depend
//! only on the files. A node unpacks it into its host's [`Store`], and a kernel finds it through
//! [`Installed`]. No package is resolved, and none of the user's code runs in any of these steps.

mod archive;
mod contents;
mod digests;
mod fingerprint;
mod guard;
mod installed;
mod kept;
mod pack;
mod pages;
mod platform;
mod python;
mod refusal;
mod relocation;
mod remembered;
mod seal;
pub mod shared_folder;
mod store;
mod tree;
mod watch;

pub use contents::Contents;
pub use digests::Stamp;
pub use installed::Installed;
pub use pack::{Packed, PackedFolder, is_root, pack, pack_folder};
pub use platform::of_this_machine;
pub use refusal::is_refusal;
pub use seal::Seal;
pub use store::{Memory, Store, Unpacked};
