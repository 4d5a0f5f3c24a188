//! The consortium's root key. No daemon ever needs it.

use std::{path::Path, time::Duration};

use gridspan_model::{
    Peer,
    membership::{Member, Membership, Version},
};

use super::{
    AUTHORITY_FILE, Credentials, IdentityError, Key, Readers, SignedMembership, Subject,
    membership::{self, MEMBERSHIP_FILE},
    read_file, write_file,
};

const KEY_FILE: &str = "root-key.pem";

/// The root's key and certificate. It signs the charter and the gateways' tickets.
pub struct Authority {
    certificate_pem: String,
    key: Key,
}

impl Authority {
    pub fn create() -> Result<Self, IdentityError> {
        Self::with_key(Key::generate()?)
    }

    fn with_key(key: Key) -> Result<Self, IdentityError> {
        Ok(Self { certificate_pem: key.certify_as_root()?, key })
    }

    pub fn save(&self, folder: &Path) -> Result<(), IdentityError> {
        write_file(folder, KEY_FILE, &self.key.to_pem(), Readers::Owner)?;
        write_file(folder, AUTHORITY_FILE, &self.certificate_pem, Readers::Anyone)
    }

    pub fn load(folder: &Path) -> Result<Self, IdentityError> {
        let key = Key::from_pem(&read_file(folder, KEY_FILE)?);
        Self::with_key(key.map_err(|error| IdentityError::at(&folder.join(KEY_FILE), error))?)
    }

    pub fn is_in(folder: &Path) -> bool {
        folder.join(KEY_FILE).exists()
    }

    pub fn certificate_pem(&self) -> &str {
        &self.certificate_pem
    }

    pub fn key(&self) -> &Key {
        &self.key
    }

    /// Certifies a member directly, as release 0.3 did, for a consortium that is put together by hand.
    pub fn issue(&self, peer: Peer, lifetime: Duration) -> Result<Credentials, IdentityError> {
        let key = Key::generate()?;
        let member = Member { peer, joined: Version::default() };
        let subject = Subject { member, key: &key.public(), lifetime, sponsors: &[] };
        Credentials::new(self.certificate_pem.clone(), self.key.certify(None, subject)?, key)
    }

    /// The certificate with which the holder of `key` can become this gateway.
    pub fn ticket(
        &self,
        gateway: Member,
        key: &Key,
        lifetime: Duration,
    ) -> Result<String, IdentityError> {
        let subject = Subject { member: gateway, key: &key.public(), lifetime, sponsors: &[] };
        self.key.certify_ticket(subject)
    }

    pub fn sign(&self, charter: Membership) -> Result<SignedMembership, IdentityError> {
        let charter = Membership { root: Some(self.certificate_pem.clone()), ..charter };
        SignedMembership::open(
            &membership::sign_charter(&self.key, &charter)?,
            &self.certificate_pem,
        )
    }

    /// The membership as it was last known in the root's folder.
    pub fn load_membership(folder: &Path) -> Result<Option<SignedMembership>, IdentityError> {
        if !folder.join(MEMBERSHIP_FILE).exists() {
            return Ok(None);
        }
        SignedMembership::open_own(&read_file(folder, MEMBERSHIP_FILE)?, "").map(Some)
    }

    pub fn save_membership(folder: &Path, known: &SignedMembership) -> Result<(), IdentityError> {
        write_file(folder, MEMBERSHIP_FILE, known.text(), Readers::Anyone)
    }
}
