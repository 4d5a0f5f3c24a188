//! Who gets in, and who does not.

use std::{io::ErrorKind, path::Path, sync::Arc, time::Duration};

use gridspan_model::version::ProtocolVersion;
use gridspan_transport::{Authority, Credentials, Home, dial};
use rustls::{
    ClientConfig, RootCertStore,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::sleep,
};

use crate::world::*;

async fn assert_refused(credentials: &Credentials, gateway: &mut Member) {
    let error = dial(credentials, &gateway.fabric.local_address()).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::PermissionDenied, "{error}");
    assert!(gateway.inbox.streams.is_empty());
}

/// Speaks TLS by hand with the files in `home`.
async fn shake_hands(
    home: &Path,
    shows_certificate: bool,
    protocol: String,
    address: &str,
) -> std::io::Result<tokio_rustls::client::TlsStream<TcpStream>> {
    let certificate = |name| CertificateDer::from_pem_file(home.join(name)).unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(certificate("authority.pem")).unwrap();
    #[allow(deprecated, reason = "ring is the provider that the fabric is built with")]
    let builder = ClientConfig::builder().with_root_certificates(roots);
    let mut config = if shows_certificate {
        let key = PrivateKeyDer::from_pem_file(home.join("key.pem")).unwrap();
        builder.with_client_auth_cert(vec![certificate("certificate.pem")], key).unwrap()
    } else {
        builder.with_no_client_auth()
    };
    config.alpn_protocols = vec![protocol.into()];
    let (name, stream) =
        ("any.gridspan.internal".try_into().unwrap(), TcpStream::connect(address).await);
    let connector = tokio_rustls::TlsConnector::from(Arc::new(config));
    connector.connect(name, stream.unwrap()).await
}

/// Says a valid hello, and tells whether any answer came.
async fn gets_an_answer(
    home: &Path,
    shows_certificate: bool,
    protocol: &str,
    address: &str,
) -> bool {
    let protocol = format!("{protocol}/{}", ProtocolVersion::NEWEST);
    let mut tls = shake_hands(home, shows_certificate, protocol, address).await.unwrap();
    let _ = gridspan_transport::wire::write(
        &mut tls,
        &Hello { incarnation: 1, session: 1, lane: false, address: "" },
    )
    .await;
    soon(tls.read_u8()).await.is_ok()
}

/// The overlay's first message.
#[derive(serde::Serialize)]
struct Hello {
    incarnation: u64,
    session: u64,
    lane: bool,
    address: &'static str,
}

#[tokio::test]
async fn the_sites_own_users_get_in_and_are_named() {
    let world = World::new("a", &[]).await;
    let mut gateway = world.start("a/gateway/g0").await;
    let folder = tempfile::tempdir().unwrap();
    world.home("a/user/ada").save(folder.path()).unwrap();
    let user = Home::load(folder.path()).unwrap().credentials;
    // The second time round, the session is resumed.
    for _ in 0..2 {
        let (found, mut local) = dial(&user, &gateway.fabric.local_address()).await.unwrap();
        local.shutdown().await.unwrap();
        let (caller, mut remote) = soon(gateway.inbox.streams.recv()).await.unwrap();
        assert_eq!((found, caller), (gateway.peer(), peer("a/user/ada")));
        assert_eq!(drain(&mut remote).await.unwrap(), b"");
    }
}

#[tokio::test]
async fn other_sites_nodes_are_refused_and_their_users_reach_only_gateways() {
    let world = World::new("ab", &[]).await;
    let mut gateway = world.start("a/gateway/g0").await;
    let (mut node, user) = (world.start("a/node/n").await, world.credentials("b/user/ada"));
    assert_refused(&user, &mut node).await;
    assert_refused(&world.credentials("b/node/n"), &mut gateway).await;
    dial(&user, &gateway.fabric.local_address()).await.unwrap();
}

#[tokio::test]
async fn a_certificate_from_another_authority_is_refused() {
    let world = World::new("a", &[]).await;
    let mut gateway = world.start("a/gateway/g0").await;
    let folder = tempfile::tempdir().unwrap();
    let foreign = Authority::create().unwrap().issue(peer("a/user/ada"), DAY).unwrap();
    assert_refused(&foreign, &mut gateway).await;
    // Now the caller trusts the gateway, so only the gateway's own check is left.
    foreign.save(folder.path()).unwrap();
    world.authority.save(folder.path()).unwrap();
    assert_refused(&Credentials::load(folder.path()).unwrap(), &mut gateway).await;
}

#[tokio::test]
async fn an_expired_certificate_is_refused_even_with_a_session_to_resume() {
    let world = World::new("a", &[]).await;
    let mut gateway = world.start("a/gateway/g0").await;
    let user = world.authority.issue(peer("a/user/ada"), Duration::from_secs(5)).unwrap();
    dial(&user, &gateway.fabric.local_address()).await.unwrap();
    soon(gateway.inbox.streams.recv()).await.unwrap();
    sleep(Duration::from_secs(7)).await;
    for _ in 0..4 {
        assert_refused(&user, &mut gateway).await;
    }
}

#[tokio::test]
async fn a_caller_needs_a_certificate_and_for_the_overlay_the_right_role() {
    let world = World::new("ab", &[]).await;
    let gateway = world.start("a/gateway/g0").await;
    let (address, folder) = (gateway.fabric.local_address(), tempfile::tempdir().unwrap());
    for (who, shows_certificate, protocol, admitted) in [
        ("a/user/ada", true, "gridspan", true),
        ("a/user/ada", false, "gridspan", false),
        ("b/gateway/g0", true, "gridspan-overlay", true),
        ("b/gateway/g0", false, "gridspan-overlay", false),
        ("a/user/ada", true, "gridspan-overlay", false),
        ("a/node/n", true, "gridspan-overlay", false),
        ("b/replica/r", true, "gridspan-overlay", false),
    ] {
        world.credentials(who).save(folder.path()).unwrap();
        let answered = gets_an_answer(folder.path(), shows_certificate, protocol, &address).await;
        assert_eq!(answered, admitted, "{who} on {protocol}, certificate: {shows_certificate}");
    }
}

/// Every release explains this alert as "no version of the protocol in common".
#[tokio::test]
async fn every_other_release_is_refused_in_the_handshake() {
    let world = World::new("a", &[]).await;
    let gateway = world.start("a/gateway/g0").await;
    let address = gateway.fabric.local_address();
    let folder = tempfile::tempdir().unwrap();
    world.home("a/user/ada").save(folder.path()).unwrap();
    for protocol in ["gridspan", "gridspan-overlay", "gridspan-join"] {
        for version in ProtocolVersion::FIRST.0..=ProtocolVersion::NEWEST.0 + 1 {
            let name = format!("{protocol}/{version}");
            let refusal = shake_hands(folder.path(), true, name, &address).await.err();
            let is_told_why =
                refusal.is_some_and(|why| why.to_string().contains("NoApplicationProtocol"));
            assert_eq!(is_told_why, version != ProtocolVersion::NEWEST.0, "{protocol}/{version}");
        }
    }
}
