//! The consortium's certificate authority.

use std::{
    path::Path,
    time::{Duration, SystemTime},
};

use gridspan_model::Peer;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, SanType,
};

use super::{
    AUTHORITY_FILE, Credentials, DOMAIN, IdentityError, Readers, URI_SCHEME, read_file, write_file,
};

const KEY_FILE: &str = "authority-key.pem";

/// A new certificate is valid this far back, for members whose clocks are behind.
const BACKDATING: Duration = Duration::from_secs(24 * 3600);

/// Keeps every expiry within the years that a certificate can express.
const LONGEST_LIFETIME: Duration = Duration::from_secs(100 * 365 * 24 * 3600);

pub struct Authority {
    certificate_pem: String,
    key: KeyPair,
}

impl Authority {
    pub fn create() -> Result<Self, IdentityError> {
        let key = KeyPair::generate()?;
        Ok(Self { certificate_pem: own_parameters().self_signed(&key)?.pem(), key })
    }

    pub fn save(&self, folder: &Path) -> Result<(), IdentityError> {
        write_file(folder, KEY_FILE, &self.key.serialize_pem(), Readers::Owner)?;
        write_file(folder, AUTHORITY_FILE, &self.certificate_pem, Readers::Anyone)
    }

    pub fn load(folder: &Path) -> Result<Self, IdentityError> {
        let key = KeyPair::from_pem(&read_file(folder, KEY_FILE)?)
            .map_err(|error| IdentityError::at(&folder.join(KEY_FILE), error))?;
        Ok(Self { certificate_pem: read_file(folder, AUTHORITY_FILE)?, key })
    }

    pub fn issue(&self, peer: Peer, lifetime: Duration) -> Result<Credentials, IdentityError> {
        let key = KeyPair::generate()?;
        let issuer = Issuer::new(own_parameters(), &self.key);
        let certificate = member_parameters(peer, lifetime)?.signed_by(&key, &issuer)?;
        Credentials::from_pem(self.certificate_pem.clone(), certificate.pem(), key.serialize_pem())
    }
}

fn own_parameters() -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(DnType::CommonName, "Gridspan consortium");
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    parameters
}

fn member_parameters(peer: Peer, lifetime: Duration) -> Result<CertificateParams, rcgen::Error> {
    let mut parameters = CertificateParams::new([format!("*.{DOMAIN}")])?;
    parameters.subject_alt_names.push(SanType::URI(format!("{URI_SCHEME}{peer}").try_into()?));
    parameters.distinguished_name.push(DnType::CommonName, peer.to_string());
    parameters.extended_key_usages =
        vec![ExtendedKeyUsagePurpose::ClientAuth, ExtendedKeyUsagePurpose::ServerAuth];
    let now = SystemTime::now();
    parameters.not_before = (now - BACKDATING).into();
    parameters.not_after = (now + lifetime.min(LONGEST_LIFETIME)).into();
    Ok(parameters)
}
