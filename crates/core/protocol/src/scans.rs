//! What a gateway asks a host to find in a file's trace headers, and how it keeps the answers.

use gridspan_model::job::{Input, SiteFile, Split};
use serde::{Deserialize, Serialize};

/// One pass over all the trace headers of a file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Scan {
    /// It finds a [`Divided`](crate::client_api::Divided).
    Chunks(SiteFile, Split),
    /// It finds the [`Headers`](gridspan_model::job::Headers) of these words, in a file that has been
    /// divided so.
    Headers(Input, Split, Vec<String>),
}

impl Scan {
    pub fn file(&self) -> &SiteFile {
        match self {
            Self::Chunks(file, _) | Self::Headers(Input { file, .. }, ..) => file,
        }
    }
}

/// A host's reason to believe that it would notice a write to a file. For as long as the file has its
/// stamp and the host gives the same voucher, the file has the same bytes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Voucher {
    /// Any write will change the file's stamp.
    Stamp,
    /// The export's owner says that its files never change in place.
    Immutable,
    /// One host is told of every writer. It draws another number after each.
    Watch(u128),
}

/// A host's answer to a [`Scan`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Scanned {
    /// The asker's voucher still holds, and so does what it has. The file was not read.
    Unchanged,
    Read {
        /// What was found, encoded.
        #[serde(with = "serde_bytes")]
        found: Vec<u8>,
        /// Without one, the answer must not be used again.
        voucher: Option<Voucher>,
    },
}
