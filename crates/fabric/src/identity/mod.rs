//! Who a process is: the consortium's authority, the certificates it issues, and home folders.

mod authority;
mod credentials;
mod home;

use std::{
    fs,
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

pub use authority::Authority;
pub use credentials::Credentials;
pub(crate) use credentials::Holder;
pub use home::Home;

const AUTHORITY_FILE: &str = "authority.pem";

/// A certificate names its holder by the URI `gridspan://SITE/ROLE/NAME`.
const URI_SCHEME: &str = "gridspan://";

/// Every certificate covers all hosts of this domain, since members are told apart by URI and may
/// move between addresses.
pub(crate) const DOMAIN: &str = "gridspan.internal";

#[derive(Debug, thiserror::Error)]
pub enum IdentityError {
    #[error("{}: {reason}", path.display())]
    File { path: PathBuf, reason: String },
    #[error("cannot make a certificate: {0}")]
    Issue(#[from] rcgen::Error),
    #[error("{0}")]
    Invalid(String),
}

impl IdentityError {
    fn at(path: &Path, reason: impl ToString) -> Self {
        Self::File { path: path.to_owned(), reason: reason.to_string() }
    }

    fn invalid(what: &str, reason: impl std::fmt::Display) -> Self {
        Self::Invalid(format!("{what}: {reason}"))
    }
}

#[derive(Clone, Copy)]
enum Readers {
    Owner = 0o600,
    Anyone = 0o644,
}

fn read_file(folder: &Path, name: &str) -> Result<String, IdentityError> {
    let path = folder.join(name);
    fs::read_to_string(&path).map_err(|error| IdentityError::at(&path, error))
}

/// Replaces the file in one step, so that a crash never leaves half a key.
fn write_file(
    folder: &Path,
    name: &str,
    text: &str,
    readers: Readers,
) -> Result<(), IdentityError> {
    let (path, draft) = (folder.join(name), folder.join(format!(".{name}.new")));
    let write = || -> io::Result<()> {
        fs::create_dir_all(folder)?;
        let mut options = fs::OpenOptions::new();
        options.write(true).create(true).truncate(true).mode(readers as u32);
        let mut file = options.open(&draft)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        fs::rename(&draft, &path)
    };
    write().map_err(|error| IdentityError::at(&path, error))
}
