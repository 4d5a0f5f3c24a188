//! Who can get a certificate, and who cannot.

use std::{fs, os::unix::fs::PermissionsExt, thread::sleep, time::Duration};

use gridspan_identity::{Amendment, Invitation, Invitee, request_amendment};

use crate::world::*;

fn refused(world: &World, invitation: impl std::fmt::Display, words: &str) {
    world.fails("nobody", &format!("gridspan join {invitation}"), words);
    assert!(!world.home("nobody").join("certificate.pem").exists());
}

#[test]
fn an_expired_changed_spent_or_foreign_invitation_gets_nothing() {
    let mut world = World::founded("");
    let brief = world.invite("a/node --expires 1s");
    sleep(Duration::from_millis(1100));
    refused(&world, &brief, "has expired");

    let mut prolonged: Invitation = brief.parse().unwrap();
    prolonged.terms.expires += Duration::from_secs(3600);
    refused(&world, prolonged, "has been changed");
    let good = world.invite("a/user/ada");
    let mut promoted: Invitation = good.parse().unwrap();
    promoted.terms.invitee = Invitee::Replica("r0".parse().unwrap());
    refused(&world, promoted, "has been changed");
    refused(&world, &good[..good.len() - 4], "not a whole invitation");

    let other = World::founded("");
    let foreign: Invitation = other.invite("a/user/ada").parse().unwrap();
    let Invitation { trust, gateway_addresses, .. } = good.parse().unwrap();
    let mut misled = foreign.clone();
    misled.gateway_addresses = gateway_addresses;
    refused(&world, &misled, "invalid peer certificate");
    misled.trust = trust;
    refused(&world, misled, "did not make that invitation");

    world.join("a/user/ada", &good);
    refused(&world, good, "has been used");
    let key = world.home("a/user/ada").join("key.pem");
    assert_eq!(fs::metadata(key).unwrap().permissions().mode() & 0o777, 0o600);
}

#[test]
fn an_invitation_for_nodes_serves_many_hosts_until_one_is_revoked() {
    let mut world = World::founded("");
    let invitation = world.invite("a/node");
    for node in ["a/node/one", "a/node/two"] {
        world.join(node, &invitation);
        assert_eq!(world.credentials(node).peer().to_string(), node);
    }
    world.run(AUTHORITY, "gridspan revoke a/node/one");
    refused(&world, invitation, "voided");
    world.fails("a/node/one", "gridspan renew", "revoked");
    world.run("a/node/two", "gridspan renew");
}

#[test]
fn a_node_gets_its_sites_settings_and_joins_only_from_its_networks() {
    let mut world = World::founded("");
    let invitation = world.invite("a/node");
    let restart_with = |world: &mut World, networks: &str| {
        world.kill(AUTHORITY);
        let mut home = gridspan_transport::Home::load(&world.home(AUTHORITY)).unwrap();
        home.config.networks = Some(vec![networks.parse().unwrap()]);
        home.config.ports = Some("31000-31099".parse().unwrap());
        home.config.node.hidden = vec!["/srv/secret".into()];
        home.save_settings(&world.home(AUTHORITY)).unwrap();
        world.start(AUTHORITY);
    };
    restart_with(&mut world, "127.0.0.0/8");
    world.join("a/node/one", &invitation);
    world.run(
        "a/node/one",
        "cd $GRIDSPAN_HOME; grep 31000-31099 gridspan.toml; grep /srv/secret gridspan.toml",
    );
    world.run("a/node/one", "gridspan renew");

    restart_with(&mut world, "10.1.0.0/16");
    refused(&world, invitation, "is outside the networks of a");
    assert!(
        block_on(gridspan_identity::refresh_membership(&world.credentials("a/node/one"))).is_err()
    );
    let log = world.log(AUTHORITY);
    let is_logged =
        |words: &str| log.lines().any(|line| line.contains(words) && line.contains("a/node/"));
    assert!(
        ["\"admitted\"", "refused to admit", "turned away"].into_iter().all(is_logged),
        "{log}"
    );
}

#[test]
fn revoking_a_user_who_is_no_member_gives_a_warning() {
    let mut world = World::founded("");
    world.join("a/user/ada", &world.invite("a/user/ada"));
    for (whom, warns) in [("a/user/adda", true), ("a/user/ada", false), ("a/node/one", false)] {
        let said = world.run(AUTHORITY, &format!("gridspan revoke {whom} 2>&1"));
        assert_eq!(said.contains("knew of no member"), warns, "{said}");
    }
}

#[test]
fn a_sites_operator_has_a_say_over_that_site_alone_and_no_name_is_given_twice() {
    let (mut world, operator) = (World::founded(""), "b/gateway/g0");
    world.add(operator);
    let early = world.run(operator, "gridspan invite b/user/ada");
    world.join("b/user/ada", &world.run(operator, "gridspan invite b/user/ada"));
    refused(&world, early, "has been used");
    world.fails(operator, "gridspan invite b/user/ada", "is taken");
    world.join(USER, &world.invite(USER));
    for order in [
        "invite a/user/ada --existing",
        "invite a/node",
        "invite b/replica/r1",
        "invite b/gateway/g1=b:7400",
        "invite d/gateway/g0=d:7400",
        "revoke a/user/ada",
        "drain a",
        "dismiss c",
    ] {
        world.fails(operator, &format!("gridspan {order}"), "only the holder of the root key");
    }
    // The gateway checks too, whatever the command does.
    let home = gridspan_transport::Home::load(&world.home(operator)).unwrap();
    let order = Amendment::Revoke(peer(USER).into());
    let refusal = block_on(request_amendment(&home, order, Duration::ZERO)).unwrap_err();
    assert!(refusal.to_string().contains("only the holder of the root key"), "{refusal}");
    world.fails(USER, "gridspan invite a/user/eve", "from a gateway's");

    // A user who has lost their key needs only their own site's operator.
    world.join("b/user/bob", &world.run(operator, "gridspan invite b/user/bob"));
    world.join("b/user/bob", &world.run(operator, "gridspan invite b/user/bob --existing"));
}

#[test]
fn nobody_can_shut_themselves_out() {
    let (mut world, operator) = (World::founded(""), "b/gateway/g0");
    world.add(operator);
    for order in ["revoke b/gateway/g0", "revoke b/gateway", "dismiss b/gateway/g0"] {
        world.fails(operator, &format!("gridspan {order}"), "would shut out b/gateway/g0");
    }
    world.join(USER, &world.invite(USER));
    let join = format!("gridspan join --again {}", world.invite("a/user/bob"));
    for who in [USER, operator, AUTHORITY] {
        world.fails(who, &join, &format!("has the only key of {who}"));
        world.run(who, "gridspan renew");
    }
}

#[test]
fn no_site_may_hold_a_majority_of_the_replicas() {
    let world = World::founded("");
    let crowded = describe_site("a", "a:1", &["r0", "r1"]) + &describe_site("b", "b:1", &["r0"]);
    fs::write(world.path("crowded.toml"), crowded).unwrap();
    world.fails("other", "gridspan init --folder other crowded.toml", "a would hold a majority");

    let mut world = world;
    world.join("a/replica/r1", &world.invite("a/replica/r1"));
    world.fails(AUTHORITY, "gridspan invite a/replica/r2", "a would hold a majority");
    world.fails(AUTHORITY, "gridspan doctor", "a holds half");

    let site = |name, replicas| {
        format!("[[site]]\nname = '{name}'\nreplicas = {replicas}\ngateways = []\n")
    };
    let (home, by_hand) =
        (world.home("a/replica/r1"), site("a", "['r0', 'r1']") + &site("b", "['r0']"));
    fs::remove_file(home.join("membership.toml")).unwrap();
    fs::write(home.join("gridspan.toml"), by_hand).unwrap();
    world.fails("a/replica/r1", "gridspan replica --data data", "a holds a majority");
    world.fails("a/replica/r1", "gridspan doctor", "unsafe replica placement: a holds a majority");
}
