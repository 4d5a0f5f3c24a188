//! Who a process is: keys, certificates, the signed membership, and home folders.

mod authority;
mod certificate;
mod claim;
mod connections;
mod credentials;
mod home;
mod key;
mod membership;
mod settings;

use std::{
    fs,
    io::{self, Write},
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use rustls::pki_types::pem::PemObject;

pub use authority::Authority;
pub use certificate::{Chain, Holder, Trust};
pub(crate) use connections::{Connections, Socket};
pub use credentials::Credentials;
pub use home::Home;
pub use key::{Key, PublicKey, Subject};
pub use membership::{SEPARATOR, SignedMembership, charter_in};
pub(crate) use settings::applicant_settings;

const AUTHORITY_FILE: &str = "authority.pem";

/// A certificate names its holder by the URI `gridspan://SITE/ROLE/NAME`.
const URI_SCHEME: &str = "gridspan://";

/// And each of its sponsors by `gridspan-sponsor://SITE/gateway/NAME#VERSION`.
const SPONSOR_SCHEME: &str = "gridspan-sponsor://";

/// Every certificate covers all hosts of this domain, since members are told apart by URI and may
/// move between addresses.
pub(crate) const DOMAIN: &str = "gridspan.internal";

/// Why a key, a certificate or a home could not be made or read.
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

fn parse_pem<T: PemObject>(what: &str, text: &str) -> Result<T, IdentityError> {
    T::from_pem_slice(text.as_bytes()).map_err(|error| IdentityError::invalid(what, error))
}

fn read_file(folder: &Path, name: &str) -> Result<String, IdentityError> {
    let path = folder.join(name);
    fs::read_to_string(&path).map_err(|error| IdentityError::at(&path, error))
}

/// Replaces the file in one step, so that neither a crash nor the other nodes that share a home
/// leave half of it.
fn write_file(
    folder: &Path,
    name: &str,
    text: &str,
    readers: Readers,
) -> Result<(), IdentityError> {
    let draft = folder.join(format!(".{name}.{:x}", rand::random::<u64>()));
    let path = folder.join(name);
    let write = || -> io::Result<()> {
        fs::create_dir_all(folder)?;
        let mut options = fs::OpenOptions::new();
        options.write(true).create(true).truncate(true).mode(readers as u32);
        let mut file = options.open(&draft)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        fs::rename(&draft, &path)?;
        // Any folder on the way may be new. One that cannot be read, or is on another disk, is not.
        let disk = folder.metadata()?.dev();
        let real = folder.canonicalize()?;
        let above = real.ancestors().skip(1).map_while(|above| fs::File::open(above).ok());
        let above =
            above.take_while(|above| above.metadata().is_ok_and(|about| about.dev() == disk));
        [fs::File::open(folder)?].into_iter().chain(above).try_for_each(|folder| folder.sync_all())
    };
    write().inspect_err(|_| drop(fs::remove_file(&draft))).map_err(|e| IdentityError::at(&path, e))
}
