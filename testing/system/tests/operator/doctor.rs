//! `doctor`, `links` and `/metrics`, with real troubles.

use std::{net::TcpListener, sync::Arc, thread};

use gridspan_lab::testing::{THREE_SITES, TestLab, site, wait_until};
use rustls::{
    ServerConfig, ServerConnection,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
};
use serde_json::Value;

use crate::{BINARY, world::*};

fn on(lab: &TestLab, host: &str, script: &str) -> std::process::Output {
    let mut shell = lab.exec_on(site("north"), host.parse().unwrap(), "bash");
    shell.args(["-euo", "pipefail", "-c", script]).output().unwrap()
}

#[test]
fn a_blocked_link_and_a_dead_site_are_named() {
    let lab = TestLab::up(BINARY, THREE_SITES);
    let doctor = || lab.attempt("east", "gridspan doctor");
    wait_until("all is well", || doctor().status.success());
    assert!(said(&doctor()).contains("and 15 running daemons"), "{}", said(&doctor()));
    assert!(!said(&doctor()).contains("cannot be mounted"), "{}", said(&doctor()));
    let host = lab.options().host(site("north"), Some("host0".parse().unwrap())).unwrap();
    let home = lab.folder().home(&host).display().to_string();
    let script = format!("mount --bind /dev/null /dev/fuse; gridspan doctor --home {home}");
    let without_fuse = said(&on(&lab, "host0", &format!("unshare -rm sh -c '{script}'")));
    assert!(without_fuse.contains("folder cannot be mounted at north/node"), "{without_fuse}");

    lab.event(r#"{ do = "link", between = ["north", "west"], mbit = 0 }"#);
    let findings = lab.attempt("east", "gridspan doctor --json");
    assert_eq!(findings.status.code(), Some(1));
    let findings: Vec<Value> = serde_json::from_slice(&findings.stdout).unwrap();
    let troubles = findings.iter().map(|it| it["trouble"].as_str().unwrap());
    let blocked = "blocked link: from north/gateway/gateway0, north/gateway/gateway1 to west/gateway/gateway0";
    assert!(troubles.clone().any(|it| it.starts_with(blocked)), "{findings:#?}");
    assert!(findings.iter().any(|it| it["remedy"].as_str().unwrap().contains("10.3.0.2:7400")));

    lab.event(r#"{ do = "kill", what = "site", site = "west" }"#);
    wait_until("it is missed", || {
        said(&doctor()).contains("west/replica/replica0 is out of reach")
    });
}

#[test]
fn sites_that_were_never_linked_are_no_problem() {
    let is_kept = |line: &&str| !line.contains(r#"["north", "west"]"#);
    let chain = Vec::from_iter(THREE_SITES.lines().filter(is_kept)).join("\n");
    let lab = TestLab::up(BINARY, &chain);
    let told = lab.run("east", "gridspan doctor --json");
    assert!(told.contains("no direct link from north") && !told.contains("blocked link"), "{told}");
}

#[test]
fn links_and_metrics_show_what_was_measured_and_metrics_stay_on_their_host() {
    let lab = TestLab::up(BINARY, THREE_SITES);
    let links: Vec<Value> =
        serde_json::from_str(&lab.run("east", "gridspan links --json")).unwrap();
    let link = links.iter().find(|it| it["from"] == "north" && it["to"] == "west").unwrap();
    assert_eq!(links.len(), 6);
    assert!(
        link["round_trip_ms"].as_f64() >= Some(19.0) && link["capacity_mbit"].as_f64() > Some(0.0)
    );
    assert_eq!(lab.run("east", "gridspan links | grep -v ^The").matches("north").count(), 4);

    lab.run(
        "north",
        "seq 999 >in; gridspan run -i in --split bytes:9 --reduce concat -o out -- cat",
    );
    for (host, port, line) in [
        ("gateway0", 7490, "gridspan_chunk_fetches_total{outcome=\"done\"}"),
        ("replica0", 7491, "gridspan_replica_caught_up 1"),
    ] {
        let fetch = format!("curl --silent --fail --noproxy '*' 127.0.0.1:{port}/metrics");
        let page = said(&on(&lab, host, &fetch));
        assert!(page.contains(line), "{page}");
        assert!(page.contains("gridspan_link_round_trip_seconds{from=\"north\",to=\"west\"} 0."));
        let checked = on(&lab, host, &format!("{fetch} | promtool check metrics"));
        assert!(checked.status.success(), "{}", said(&checked));
        let from_afar = on(&lab, "login", &fetch.replace("127.0.0.1", &format!("north-{host}")));
        assert_eq!(from_afar.status.code(), Some(7), "curl says 7 when it is refused");
    }
}

#[test]
fn a_gateway_of_another_version_is_named() {
    let mut world = World::founded("");
    world.join("b/gateway/g0", &world.invite("b/gateway/g0"));
    let home = world.home("b/gateway/g0");
    let certificate = CertificateDer::from_pem_file(home.join("certificate.pem")).unwrap();
    let key = PrivateKeyDer::from_pem_file(home.join("key.pem")).unwrap();
    #[allow(deprecated, reason = "ring is the provider that the fabric is built with")]
    let builder = ServerConfig::builder().with_no_client_auth();
    let mut future = builder.with_single_cert(vec![certificate], key).unwrap();
    future.alpn_protocols = vec![b"gridspan/999".into()];
    let (future, port) =
        (Arc::new(future), TcpListener::bind(world.address("b/gateway/g0")).unwrap());
    thread::spawn(move || {
        for mut stream in port.incoming().flatten() {
            let _ = ServerConnection::new(future.clone()).unwrap().complete_io(&mut stream);
        }
    });
    world.fails(
        AUTHORITY,
        "gridspan doctor",
        "version mismatch: from a/gateway/g0 to b/gateway/g0",
    );
    world.fails(AUTHORITY, "gridspan doctor", "nothing listens: from a/gateway/g0 to c/gateway/g0");
}

#[test]
fn a_full_disk_and_a_key_that_others_can_read_are_named() {
    let world = World::founded("");
    let fill = "mount -t tmpfs -o size=1m none small; cat /dev/zero >small/all; gridspan doctor --data small";
    world.fails(
        AUTHORITY,
        &format!("mkdir small; unshare -rm sh -c '{fill}'"),
        "PROBLEM: full disk",
    );
    world.fails(AUTHORITY, "chmod 644 $GRIDSPAN_HOME/key.pem; gridspan doctor", "chmod 600");
}

/// The user is on the same host as the stranger, which is the hardest case.
#[test]
fn thousands_of_silent_connections_shut_no_user_out_and_the_log_names_their_source() {
    let mut world = World::founded("");
    world.join(USER, &world.invite(USER));
    let port = format!("/dev/tcp/{}/7400", world.host(AUTHORITY));
    let flood = format!("ulimit -n 7000; for _ in $(seq 6500); do exec {{held}}<>{port}; done");
    // The connections would time out after ten seconds, so a later answer proves nothing.
    world.run(USER, &format!("timeout 9 bash -ec '{flood}; gridspan links'"));
    let log = world.log(AUTHORITY);
    assert!(log.contains("have not finished their handshake") && log.contains("are from 127."));
}
