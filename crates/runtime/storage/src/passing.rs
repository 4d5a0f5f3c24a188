//! Which errors are passing trouble of the host, and so the fault of neither a job nor its data.

use std::{fmt::Display, io};

/// A lack of descriptors, memory or threads, and a network file system's handle that must be renewed.
const CODES: [i32; 6] =
    [libc::EMFILE, libc::ENFILE, libc::ENOMEM, libc::ENOBUFS, libc::EAGAIN, libc::ESTALE];

/// Ends the message of an object store's failure that may pass.
pub const STORE_IS_AWAY: &str = "; the store may be down or busy";

/// Whether the step should be tried again. It goes by the end of the message, since most errors have
/// been given a file's name on their way, and have lost their code by that.
pub fn is_passing(error: &impl Display) -> bool {
    let message = error.to_string();
    message.ends_with(STORE_IS_AWAY)
        || CODES
            .iter()
            .any(|&code| message.ends_with(&io::Error::from_raw_os_error(code).to_string()))
}
