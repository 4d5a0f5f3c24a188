//! Lets a replica's joining be interrupted, and given again.
//!
//! An invitation serves once, and only a first joining may found the log. So a replica saves its key
//! before it applies, and the gateway notes which key it admits. If the answer is lost, the same key is
//! certified again. That is of use to nobody but its holder.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use anyhow::Result;
use gridspan_model::membership::Member;
use gridspan_transport::{Credentials, Key, PublicKey};

use crate::{Invitation, Invitee};

/// The key with which to redeem the invitation.
pub fn key_for(home: &Path, invitation: &Invitation) -> Result<Key> {
    if !matches!(invitation.terms.invitee, Invitee::Replica(_)) {
        return Ok(Key::generate()?);
    }
    let path = key_file(home, invitation)?;
    if let Some(key) = fs::read_to_string(&path).ok().and_then(|pem| Key::from_pem(&pem).ok()) {
        return Ok(key);
    }
    let key = Key::generate()?;
    write_synced(&path, &key.to_pem())?;
    Ok(key)
}

/// For when the home has been saved.
pub fn forget_key(home: &Path, invitation: &Invitation) -> Result<()> {
    let _ = fs::remove_file(key_file(home, invitation)?);
    Ok(())
}

/// For a gateway, before it records the joining.
pub fn note(gateway: &Credentials, replica: Member, key: &PublicKey) -> io::Result<()> {
    note_file(gateway, replica).map_or(Ok(()), |path| write_synced(&path, &describe(replica, key)))
}

pub fn is_noted(gateway: &Credentials, replica: Member, key: &PublicKey) -> bool {
    let noted = note_file(gateway, replica).and_then(|path| fs::read_to_string(path).ok());
    noted == Some(describe(replica, key))
}

/// Each invitation has its own, since a later one may be meant to replace the key.
fn key_file(home: &Path, invitation: &Invitation) -> Result<PathBuf> {
    let fingerprint = Key::from_der(&invitation.key)?.public().fingerprint();
    Ok(home.join(format!("joining-{fingerprint}.pem")))
}

fn note_file(gateway: &Credentials, replica: Member) -> Option<PathBuf> {
    Some(gateway.home()?.join(format!("admitted-{}", replica.peer.name)))
}

fn describe(replica: Member, key: &PublicKey) -> String {
    format!("{} {} {}\n", replica.peer, replica.joined.0, key.fingerprint())
}

fn write_synced(path: &Path, text: &str) -> io::Result<()> {
    let mut file =
        File::options().write(true).create(true).truncate(true).mode(0o600).open(path)?;
    file.write_all(text.as_bytes())?;
    file.sync_all()?;
    File::open(path.with_file_name(".")).and_then(|folder| folder.sync_all())
}
