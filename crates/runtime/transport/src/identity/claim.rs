//! A new home or root takes the place of nobody's file.

use std::path::Path;

use gridspan_model::config;

use super::{
    AUTHORITY_FILE, Authority, Credentials, Home, IdentityError, Readers, credentials::KEY_FILE,
    membership::MEMBERSHIP_FILE, write_file,
};

impl Home {
    /// For a folder that is about to join. Fails if that would replace a file that is not a home's.
    pub fn claim(folder: &Path) -> Result<(), IdentityError> {
        let names = [KEY_FILE, AUTHORITY_FILE, MEMBERSHIP_FILE, config::FILE_NAME];
        if Credentials::is_in(folder) { Ok(()) } else { claim(folder, "home", &names) }
    }
}

impl Authority {
    /// The same, for the folder of a new consortium's root key.
    pub fn claim(folder: &Path) -> Result<(), IdentityError> {
        claim(folder, "root", &[AUTHORITY_FILE, MEMBERSHIP_FILE])
    }
}

/// The mark tells what an interrupted command has left from a user's files of the same names.
fn claim(folder: &Path, kind: &str, names: &[&str]) -> Result<(), IdentityError> {
    let mark = format!(".gridspan-owns-{kind}");
    match names.iter().map(|name| folder.join(name)).find(|path| path.exists()) {
        Some(path) if !folder.join(&mark).exists() => {
            Err(IdentityError::at(&path, "it would be replaced. Move it, or use another folder"))
        }
        _ => write_file(folder, &mark, "", Readers::Anyone),
    }
}
