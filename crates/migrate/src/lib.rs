//! Brings the files that earlier releases have left in a daemon's data folder up to date, once as it starts.
//! The daemon itself then knows only today's formats.
//!
//! No stamp says which release a folder is from, since a crash or a restored backup would make it lie.
//! Each migration tells old files from new by the files themselves, and replaces each in one rename.
//!
//! The replicated log is not migrated here: replicas must all change at the same entry, which is the catalog's
//! takeover. `docs/design/changing-the-protocol.md` says how to add a migration of either kind.

mod accounts;

use std::{io, path::Path};

use anyhow::Context;
use gridspan_model::Role;

/// One change of one role's files.
struct Migration {
    role: Role,
    /// Completes "cannot migrate".
    subject: &'static str,
    /// Takes the data folder, which may be missing. It changes nothing that is up to date.
    apply: fn(&Path) -> io::Result<()>,
}

/// The oldest first, so that each finds what the one before has written.
const MIGRATIONS: &[Migration] = &[Migration {
    role: Role::Gateway,
    subject: "the accounts of release 0.5",
    apply: accounts::add_totals,
}];

/// After an error the daemon must not start. Nothing is lost, and the next start carries on.
pub fn run(role: Role, data: &Path) -> anyhow::Result<()> {
    for migration in MIGRATIONS.iter().filter(|migration| migration.role == role) {
        (migration.apply)(data).with_context(|| {
            format!("cannot migrate {} in {}", migration.subject, data.display())
        })?;
    }
    Ok(())
}
