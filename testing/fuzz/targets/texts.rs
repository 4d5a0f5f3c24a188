//! Text: workloads, job files, configuration, export rules, a consortium's description, sites'
//! secrets, memberships, invitations and certificates.
#![no_main]

use std::{convert::Infallible, sync::LazyLock, time::Duration};

use gridspan_client::JobOptions;
use gridspan_identity::{Consortium, Invitation, SiteSecret, first_charter};
use gridspan_model::{
    Needs, Role,
    config::Config,
    export::Rules,
    membership::{MemberPattern, Membership},
    workload::{Topology, Workload},
};
use gridspan_transport::{Authority, Chain, PublicKey, SignedMembership};

const TOPOLOGY: &str = include_str!("../../../workloads/halvard.toml");

static KNOWN: LazyLock<SignedMembership> = LazyLock::new(|| {
    let gateway = "a/gateway/g0".parse::<MemberPattern>().unwrap().peer().unwrap();
    Authority::create().unwrap().sign(first_charter(gateway, Vec::new(), Duration::ZERO)).unwrap()
});

fn found(consortium: &Consortium) {
    let (home, day) = (tempfile::tempdir().unwrap(), Duration::from_secs(86_400));
    let founded = consortium.found(home.path(), day);
    for (_, secret) in
        founded.and_then(|mut root| consortium.secrets(&mut root, day)).unwrap_or_default()
    {
        use_secret(&secret.to_string().parse().expect("a secret that was written can be read"));
    }
}

fn use_secret(secret: &SiteSecret) {
    let _ = secret.for_nodes();
    secret.members.iter().for_each(|member| drop(member.invitation()));
    for role in [Role::Gateway, Role::Replica, Role::Node] {
        let _ = secret.configure(role, &Config::default()).map(|config| config.memory());
    }
}

libfuzzer_sys::fuzz_target!(|text: &str| {
    let _ = Topology::parse("topology", text);
    let _ = Workload::parse("workload", text, |_| Ok::<_, Infallible>(TOPOLOGY.into()));
    let _ = toml::from_str::<Config>(text).map(|config| config.memory());
    let _ = toml::from_str::<Membership>(text).map(|membership| membership.replicas());
    let _ = (SignedMembership::open_own(text, KNOWN.root_pem()), KNOWN.merge(text));
    let _ = toml::from_str::<Rules>(text).map(|rules| rules.confine(&mut Needs::default()));
    let _ = text.parse::<Invitation>();
    if let Ok(consortium) = text.parse::<Consortium>() {
        found(&consortium);
    }
    if let Ok(secret) = text.parse() {
        use_secret(&secret);
    }
    let _ = text.parse::<gridspan_seismic::Key>();
    let _ = (PublicKey::of(text), Chain::from_pem(text).map(|chain| KNOWN.trust().verify(&chain)));

    let file = tempfile::Builder::new().suffix(".toml").tempfile().unwrap();
    std::fs::write(&file, text).unwrap();
    let _ = JobOptions::from_file(file.path()).and_then(JobOptions::check);
});
