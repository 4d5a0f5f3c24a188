//! Keys, and the certificates that they sign.

use std::time::{Duration, SystemTime};

use gridspan_model::{Peer, membership::Member};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PublicKeyData, SanType, SignatureAlgorithm, SigningKey,
};
use ring::signature::{ECDSA_P256_SHA256_ASN1, UnparsedPublicKey};
use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};
use x509_parser::parse_x509_certificate;

use super::{DOMAIN, IdentityError, SPONSOR_SCHEME, URI_SCHEME, parse_pem};

/// A new certificate is valid this far back, for members whose clocks are behind.
pub(super) const BACKDATING: Duration = Duration::from_secs(24 * 3600);

/// Keeps every expiry within the years that a certificate can express.
pub(super) const LONGEST_LIFETIME: Duration = Duration::from_secs(100 * 365 * 24 * 3600);

const ROOT_NAME: &str = "Gridspan consortium";

/// A private key.
pub struct Key(KeyPair);

/// A point on the curve P-256.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PublicKey(pub(super) Vec<u8>);

/// What a new certificate is to say.
pub struct Subject<'a> {
    pub member: Member,
    pub key: &'a PublicKey,
    pub lifetime: Duration,
    /// The gateways, besides the signer, on whose word the member is what it is.
    pub sponsors: &'a [Member],
}

impl Key {
    pub fn generate() -> Result<Self, IdentityError> {
        Ok(Self(KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?))
    }

    pub fn from_pem(pem: &str) -> Result<Self, IdentityError> {
        Ok(Self(KeyPair::from_pem(pem).map_err(|error| IdentityError::invalid("a key", error))?))
    }

    pub fn from_der(der: &[u8]) -> Result<Self, IdentityError> {
        Ok(Self(der.try_into().map_err(|error| IdentityError::invalid("a key", error))?))
    }

    pub fn public(&self) -> PublicKey {
        PublicKey(self.0.der_bytes().to_vec())
    }

    pub fn to_pem(&self) -> String {
        self.0.serialize_pem()
    }

    pub fn to_der(&self) -> Vec<u8> {
        self.0.serialize_der()
    }

    /// `purpose` keeps a signature on one kind of thing from passing for one on another.
    pub fn sign(&self, purpose: &str, message: &[u8]) -> Result<Vec<u8>, IdentityError> {
        Ok(self.0.sign(&[purpose.as_bytes(), message].concat())?)
    }

    /// Signs a member's certificate, as `signer` or else as the root.
    pub fn certify(&self, signer: Option<Peer>, subject: Subject) -> Result<String, IdentityError> {
        let name = signer.map_or(ROOT_NAME.into(), |peer| peer.to_string());
        let issuer = Issuer::new(signer_parameters(name), &self.0);
        Ok(subject.parameters()?.signed_by(subject.key, &issuer)?.pem())
    }

    /// Signs, as the root, the certificate with which a gateway will certify its own key.
    pub(super) fn certify_ticket(&self, subject: Subject) -> Result<String, IdentityError> {
        let mut parameters = subject.parameters()?;
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        let issuer = Issuer::new(signer_parameters(ROOT_NAME.into()), &self.0);
        Ok(parameters.signed_by(subject.key, &issuer)?.pem())
    }

    pub(super) fn certify_as_root(&self) -> Result<String, IdentityError> {
        Ok(signer_parameters(ROOT_NAME.into()).self_signed(&self.0)?.pem())
    }
}

impl PublicKey {
    pub fn of(certificate_pem: &str) -> Result<Self, IdentityError> {
        let certificate: CertificateDer = parse_pem("a certificate", certificate_pem)?;
        let (_, parsed) = parse_x509_certificate(&certificate)
            .map_err(|error| IdentityError::invalid("a certificate", error))?;
        Ok(Self(parsed.public_key().subject_public_key.data.to_vec()))
    }

    pub fn has_signed(&self, purpose: &str, message: &[u8], signature: &[u8]) -> bool {
        let key = UnparsedPublicKey::new(&ECDSA_P256_SHA256_ASN1, &self.0);
        key.verify(&[purpose.as_bytes(), message].concat(), signature).is_ok()
    }

    /// Short enough for two operators to compare on the telephone.
    pub fn fingerprint(&self) -> String {
        hex::encode(&blake3::hash(&self.0).as_bytes()[..16])
    }
}

impl PublicKeyData for PublicKey {
    fn der_bytes(&self) -> &[u8] {
        &self.0
    }

    fn algorithm(&self) -> &'static SignatureAlgorithm {
        &rcgen::PKCS_ECDSA_P256_SHA256
    }
}

impl Subject<'_> {
    fn parameters(&self) -> Result<CertificateParams, rcgen::Error> {
        let Member { peer, joined } = self.member;
        let mut parameters = CertificateParams::new([format!("*.{DOMAIN}")])?;
        let sponsor =
            |gateway: &Member| format!("{SPONSOR_SCHEME}{}#{}", gateway.peer, gateway.joined.0);
        for uri in self.sponsors.iter().map(sponsor).chain([format!("{URI_SCHEME}{peer}")]) {
            parameters.subject_alt_names.push(SanType::URI(uri.try_into()?));
        }
        parameters.distinguished_name.push(DnType::CommonName, peer.to_string());
        parameters.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ClientAuth, ExtendedKeyUsagePurpose::ServerAuth];
        let now = SystemTime::now();
        parameters.not_before = (now - BACKDATING).into();
        parameters.not_after = (now + self.lifetime.min(LONGEST_LIFETIME)).into();
        // The byte 1, so that no leading zero is dropped; then the version; then random bytes,
        // which make the number unique.
        let serial = [&[1][..], &joined.0.to_be_bytes(), &rand::random::<[u8; 8]>()].concat();
        parameters.serial_number = Some(serial.into());
        Ok(parameters)
    }
}

fn signer_parameters(name: String) -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(DnType::CommonName, name);
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    parameters
}
