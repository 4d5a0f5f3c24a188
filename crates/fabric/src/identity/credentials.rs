//! A member's key and certificate, and the TLS settings made from them.

use std::{
    fmt,
    path::Path,
    sync::Arc,
    time::{Duration, SystemTime},
};

use gridspan_model::{Peer, Role};
use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    crypto::{CryptoProvider, ring},
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    server::WebPkiClientVerifier,
};
use x509_parser::{extensions::GeneralName, parse_x509_certificate};

use super::{AUTHORITY_FILE, IdentityError, Readers, URI_SCHEME, read_file, write_file};
use crate::tls::Protocol;

const CERTIFICATE_FILE: &str = "certificate.pem";
const KEY_FILE: &str = "key.pem";

#[derive(Clone)]
pub struct Credentials {
    holder: Holder,
    authority_pem: String,
    certificate_pem: String,
    key_pem: String,
    client: Arc<ClientConfig>,
    overlay_client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
}

/// What a certificate says.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Holder {
    pub peer: Peer,
    pub expires: SystemTime,
}

impl Credentials {
    pub fn from_pem(
        authority_pem: String,
        certificate_pem: String,
        key_pem: String,
    ) -> Result<Self, IdentityError> {
        let authority = parse_pem(AUTHORITY_FILE, &authority_pem)?;
        let certificate: CertificateDer = parse_pem(CERTIFICATE_FILE, &certificate_pem)?;
        let key = parse_pem(KEY_FILE, &key_pem)?;
        let holder = Holder::of(&certificate)
            .ok_or_else(|| IdentityError::invalid(CERTIFICATE_FILE, "it names no member"))?;
        let (client, mut server) = tls_settings(authority, certificate, key).map_err(|error| {
            IdentityError::invalid("the key and certificates do not fit", error)
        })?;
        server.alpn_protocols = vec![Protocol::Dialled.name(), Protocol::Overlay.name()];
        let speaking = |protocol: Protocol| {
            let mut client = client.clone();
            client.alpn_protocols = vec![protocol.name()];
            Arc::new(client)
        };
        Ok(Self {
            holder,
            authority_pem,
            certificate_pem,
            key_pem,
            client: speaking(Protocol::Dialled),
            overlay_client: speaking(Protocol::Overlay),
            server: Arc::new(server),
        })
    }

    pub fn load(home: &Path) -> Result<Self, IdentityError> {
        let authority = read_file(home, AUTHORITY_FILE)?;
        Self::from_pem(authority, read_file(home, CERTIFICATE_FILE)?, read_file(home, KEY_FILE)?)
            .map_err(|error| IdentityError::at(home, error))
    }

    pub fn save(&self, home: &Path) -> Result<(), IdentityError> {
        write_file(home, AUTHORITY_FILE, &self.authority_pem, Readers::Anyone)?;
        write_file(home, KEY_FILE, &self.key_pem, Readers::Owner)?;
        write_file(home, CERTIFICATE_FILE, &self.certificate_pem, Readers::Anyone)
    }

    pub fn peer(&self) -> Peer {
        self.holder.peer
    }

    pub fn expires(&self) -> SystemTime {
        self.holder.expires
    }

    pub(crate) fn client(&self, protocol: Protocol) -> Arc<ClientConfig> {
        match protocol {
            Protocol::Dialled => self.client.clone(),
            Protocol::Overlay => self.overlay_client.clone(),
        }
    }

    pub(crate) fn server(&self) -> Arc<ServerConfig> {
        self.server.clone()
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.holder.fmt(f)
    }
}

impl Holder {
    /// Asked on every connection, since a resumed session skips the checks of a full handshake.
    pub fn in_good_standing(self) -> Result<Peer, String> {
        if self.expires < SystemTime::now() {
            return Err(format!("the certificate of {} has expired", self.peer));
        }
        Ok(self.peer)
    }

    pub fn of(certificate: &CertificateDer) -> Option<Self> {
        let (_, parsed) = parse_x509_certificate(certificate).ok()?;
        let names = &parsed.subject_alternative_name().ok()??.value.general_names;
        let peer = names.iter().find_map(|name| match name {
            GeneralName::URI(uri) => parse_uri(uri),
            _ => None,
        })?;
        let seconds = u64::try_from(parsed.validity().not_after.timestamp()).ok()?;
        Some(Self { peer, expires: SystemTime::UNIX_EPOCH + Duration::from_secs(seconds) })
    }
}

fn parse_uri(uri: &str) -> Option<Peer> {
    let (site, rest) = uri.strip_prefix(URI_SCHEME)?.split_once('/')?;
    let (role, name) = rest.split_once('/')?;
    let role = Role::ALL.into_iter().find(|known| known.as_str() == role)?;
    Some(Peer { site: site.parse().ok()?, role, name: name.parse().ok()? })
}

fn parse_pem<T: PemObject>(file: &str, text: &str) -> Result<T, IdentityError> {
    T::from_pem_slice(text.as_bytes()).map_err(|error| IdentityError::invalid(file, error))
}

fn tls_settings(
    authority: CertificateDer<'static>,
    certificate: CertificateDer<'static>,
    key: PrivateKeyDer<'static>,
) -> Result<(ClientConfig, ServerConfig), Box<dyn std::error::Error>> {
    #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds without CMake")]
    let provider = Arc::new(CryptoProvider {
        cipher_suites: vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256],
        ..ring::default_provider()
    });
    let mut roots = RootCertStore::empty();
    roots.add(authority)?;
    let roots = Arc::new(roots);
    let client = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_root_certificates(roots.clone())
        .with_client_auth_cert(vec![certificate.clone()], key.clone_key())?;
    let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build()?;
    let server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(verifier)
        .with_single_cert(vec![certificate], key)?;
    Ok((client, server))
}
