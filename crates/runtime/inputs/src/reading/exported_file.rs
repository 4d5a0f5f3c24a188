//! Opens a file in an export, and finds the terms on which it may be read.

use std::{
    fs::File,
    io::ErrorKind,
    path::{Path, PathBuf},
};

use gridspan_daemon::get::Refusal;
use gridspan_model::{Site, job::SiteFile};
use gridspan_protocol::{
    cache::{Export, Terms},
    call::Read,
};
use gridspan_site::gateway::SourceFault;
use gridspan_storage::exports;

use super::{fatal, fault_of, out_of_reach};

/// Opens the file at `path`, which is `named` or is a part of it.
pub fn open_file(
    exports: &[PathBuf],
    hidden: &[PathBuf],
    path: &Path,
    named: &SiteFile,
) -> Result<File, Refusal> {
    exports::open_input(exports, hidden, path).map_err(|error| match error.kind() {
        ErrorKind::NotFound => Refusal::Missing,
        // This host merely mounts what another exports, and must not speak for that one.
        ErrorKind::PermissionDenied if !exports::names(exports, path) => Refusal::Missing,
        ErrorKind::PermissionDenied | ErrorKind::InvalidInput => fault_of(named, error).into(),
        _ => out_of_reach(named, error).into(),
    })
}

/// Every read and every use of a cached copy comes through here, so new rules apply at once.
pub fn terms(
    exports: &[PathBuf],
    here: Site,
    file: &File,
    request: &Read,
) -> Result<Terms, SourceFault> {
    let named = &request.file;
    let rules = exports::rules_for(exports, file).map_err(|error| fault_of(named, error))?;
    if let Some(why) = rules.refusal(&request.access, here) {
        return Err(fatal(named, why));
    }
    let folder = exports::folder_of(file).map_err(|error| fault_of(named, error))?;
    let export = Export { site: here, folder };
    // A file that is open for writing, or lies in memory, is not immutable, whatever its export's rules say.
    let is_immutable =
        rules.immutable && exports::has_writer(file) != Some(true) && !exports::is_in_memory(file);
    Ok(Terms { export, may_keep: rules.keep, is_immutable })
}
