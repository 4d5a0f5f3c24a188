//! Tells an archive that no node would unpack from a node's own trouble, such as a full disk.

use std::{error::Error, fmt, io};

#[derive(Debug)]
struct Refusal(String);

impl fmt::Display for Refusal {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl Error for Refusal {}

pub fn refusal(why: impl ToString) -> io::Error {
    io::Error::other(Refusal(why.to_string()))
}

/// Whether the archive itself is at fault, so that its job must fail instead of waiting.
pub fn is_refusal(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|inner| inner.is::<Refusal>())
}
