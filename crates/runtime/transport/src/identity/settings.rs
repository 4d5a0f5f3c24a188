//! The TLS settings that are made from a key and its certificate.

use std::{
    error::Error,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::SystemTime,
};

use parking_lot::RwLock;
use rustls::{
    CertificateError, ClientConfig, ConfigBuilder, DigitallySignedStruct, DistinguishedName,
    ServerConfig, SignatureScheme,
    client::{
        WantsClientCert,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{CryptoProvider, ring, verify_tls13_signature},
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime},
    server::{
        WebPkiClientVerifier,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    version::TLS13,
};

use super::{Chain, Trust};
use crate::tls::Protocol;

/// A member's TLS configurations, one for each kind of connection.
pub struct Settings {
    pub dialler: Arc<ClientConfig>,
    pub overlay_dialler: Arc<ClientConfig>,
    pub for_members: Arc<ServerConfig>,
    /// Asks for no certificate, speaks only `Joining`, and shares no session with the other.
    pub for_applicants: Arc<ServerConfig>,
}

/// Checks the other side's certificates in a handshake.
#[derive(Debug)]
pub struct Verifier {
    pub trust: RwLock<Trust>,
    /// Only the gateways that are known already, and those whom they have certified, are believed.
    pub doubts_root: AtomicBool,
}

/// Takes any certificate, for a connection on which nothing is believed.
#[derive(Debug)]
struct Anybody;

impl Settings {
    pub fn new(
        verifier: &Arc<Verifier>,
        chain: Vec<CertificateDer<'static>>,
        key: PrivateKeyDer<'static>,
    ) -> Result<Self, Box<dyn Error>> {
        let client =
            client(verifier.clone())?.with_client_auth_cert(chain.clone(), key.clone_key())?;
        let server = |verifier: Arc<dyn ClientCertVerifier>, protocols: &[Protocol]| {
            let mut server = ServerConfig::builder_with_provider(provider())
                .with_protocol_versions(&[&TLS13])?
                .with_client_cert_verifier(verifier)
                .with_single_cert(chain.clone(), key.clone_key())?;
            server.alpn_protocols = protocols.iter().map(|protocol| protocol.name()).collect();
            Ok::<_, rustls::Error>(Arc::new(server))
        };
        Ok(Self {
            dialler: speaking(client.clone(), Protocol::Dialled),
            overlay_dialler: speaking(client, Protocol::Overlay),
            for_members: server(verifier.clone(), &[Protocol::Dialled, Protocol::Overlay])?,
            for_applicants: server(WebPkiClientVerifier::no_client_auth(), &[Protocol::Joining])?,
        })
    }
}

impl Verifier {
    pub fn new(trust: Trust) -> Self {
        Self { trust: trust.into(), doubts_root: false.into() }
    }

    pub fn verify(&self, chain: &Chain) -> Result<(), String> {
        let trust = self.trust.read();
        trust.verify(chain)?;
        match self.doubts_root.load(SeqCst) && !trust.pins(&chain.holder) {
            true => Err(format!(
                "only the root vouches for {}, and may have been replaced",
                chain.holder.peer
            )),
            false => Ok(()),
        }
    }

    fn check(&self, first: &CertificateDer, rest: &[CertificateDer]) -> Result<(), rustls::Error> {
        let certificates = [std::slice::from_ref(first), rest].concat();
        let chain = Chain::of(&certificates).ok_or(CertificateError::BadEncoding)?;
        self.verify(&chain).map_err(|why| {
            tracing::debug!("refused a certificate: {why}");
            CertificateError::UnknownIssuer
        })?;
        if chain.holder.expires < SystemTime::now() {
            return Err(CertificateError::Expired.into());
        }
        Ok(())
    }
}

/// The methods that the two kinds of verifier have in common. Every key is on one curve.
macro_rules! verify_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            let algorithms = provider().signature_verification_algorithms;
            verify_tls13_signature(message, certificate, signature, &algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ECDSA_NISTP256_SHA256]
        }
    };
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        first: &CertificateDer,
        rest: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        self.check(first, rest).map(|()| ServerCertVerified::assertion())
    }

    verify_signatures!();
}

impl ServerCertVerifier for Anybody {
    fn verify_server_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    verify_signatures!();
}

impl ClientCertVerifier for Verifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        first: &CertificateDer,
        rest: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        self.check(first, rest).map(|()| ClientCertVerified::assertion())
    }

    verify_signatures!();
}

pub fn applicant_settings(trust: &Trust) -> Result<Arc<ClientConfig>, rustls::Error> {
    let verifier = Verifier::new(trust.clone());
    Ok(speaking(client(Arc::new(verifier))?.with_no_client_auth(), Protocol::Joining))
}

/// Shows the member's certificate, checks none, and shares no session with the other settings.
pub fn inquirer_settings(
    chain: Vec<CertificateDer<'static>>,
    key: PrivateKeyDer<'static>,
) -> Result<Arc<ClientConfig>, rustls::Error> {
    Ok(speaking(client(Arc::new(Anybody))?.with_client_auth_cert(chain, key)?, Protocol::Dialled))
}

fn client(
    verifier: Arc<dyn ServerCertVerifier>,
) -> Result<ConfigBuilder<ClientConfig, WantsClientCert>, rustls::Error> {
    let builder =
        ClientConfig::builder_with_provider(provider()).with_protocol_versions(&[&TLS13])?;
    Ok(builder.dangerous().with_custom_certificate_verifier(verifier))
}

fn speaking(mut client: ClientConfig, protocol: Protocol) -> Arc<ClientConfig> {
    client.alpn_protocols = vec![protocol.name()];
    Arc::new(client)
}

fn provider() -> Arc<CryptoProvider> {
    #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds without CMake")]
    Arc::new(CryptoProvider {
        cipher_suites: vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256],
        // The library prefers P-384, which is many times slower, and stronger than our keys and
        // cipher.
        kx_groups: vec![ring::kx_group::X25519],
        ..ring::default_provider()
    })
}
