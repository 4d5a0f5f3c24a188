//! Certificates end, and are renewed, while a job runs.

use std::{fs, io::ErrorKind, process::Stdio, time::SystemTime};

use gridspan_lab::testing::wait_until;
use gridspan_model::membership::{Member, Revocation, SiteRecord, Version};
use gridspan_transport::{Credentials, Key, Subject, dial};

use crate::world::*;

const DAY: std::time::Duration = std::time::Duration::from_secs(24 * 3600);

fn is_refused(credentials: &Credentials, address: &str) -> bool {
    block_on(dial(credentials, address)).is_err_and(|it| it.kind() == ErrorKind::PermissionDenied)
}

#[test]
fn a_revocation_reaches_every_site_ends_connections_and_outlasts_restarts() {
    let mut world = World::whole("");
    world.add("c/node/n1");
    world.join("c/user/eve", &world.invite("c/user/eve"));
    world.add("b/gateway/g1");
    world.wait_for_nodes(4);
    world.begin_job("a");
    world.wait_for_work_at("c");

    let job = "--id eves --input a:input --split bytes:1000000 --reduce concat -- sleep 600";
    world.run("c/user/eve", &format!("gridspan submit {job}"));
    let mut waiting = world.shell("c/user/eve", "exec gridspan wait eves");
    let mut waiting = waiting.stderr(Stdio::null()).spawn().unwrap();
    // These keep the sessions that they begin here, and try to resume them later.
    let (thief, node) = (world.credentials("b/gateway/g1"), world.credentials("c/node/n1"));
    let doors = ["a/gateway/g0", "b/gateway/g0", "c/gateway/g0", "a/replica/r0", "b/node/n0"];
    let addresses = doors.map(|who| world.address(who));
    assert!(addresses.iter().all(|address| block_on(dial(&thief, address)).is_ok()));

    for whom in ["c/user/eve", "c/node/n1", "b/gateway/g1"] {
        world.run(AUTHORITY, &format!("gridspan revoke {whom}"));
    }
    let all_refuse = || {
        addresses.iter().all(|address| is_refused(&thief, address))
            && is_refused(&node, &addresses[2])
    };
    wait_until("every site refuses", all_refuse);
    wait_until("the user's wait is ended", || waiting.try_wait().unwrap().is_some());
    assert_eq!(waiting.wait().unwrap().code(), Some(3));
    // Both are still running.
    world.wait_for_nodes(3);
    wait_until("the gateway is cut off", || {
        let reachable = &world.status("")["network"]["reachable"];
        reachable.as_array().is_some_and(|all| all.iter().all(|peer| peer["name"] != "g1"))
    });

    // It comes back alone, so it knows only what is on its disk.
    doors[..3].iter().for_each(|gateway| world.kill(gateway));
    world.start("c/gateway/g0");
    let honest = world.credentials("c/node/n0");
    wait_until("it is back", || block_on(dial(&honest, &addresses[2])).is_ok());
    assert!(is_refused(&thief, &addresses[2]) && is_refused(&node, &addresses[2]));
    doors[..2].iter().for_each(|gateway| world.start(gateway));
    world.finish_job();
}

#[test]
fn daemons_and_active_users_renew_by_themselves_and_an_expired_user_is_shut_out() {
    let mut world = World::whole("--certificate-life 30s");
    world.join("b/user/idle", &world.invite("b/user/idle"));
    let last_to_expire = world.credentials("b/user/idle").expires();
    world.begin_job("a");
    wait_until("all the first certificates have expired", || {
        world.run(USER, "gridspan status || true; sleep 1");
        SystemTime::now() > last_to_expire
    });
    SITES.iter().for_each(|site| world.wait_for_work_at(site));
    world.fails("b/user/idle", "gridspan status", "expired");
    world.fails("b/user/idle", "gridspan renew", "expired");
    world.fails("b/user/idle", "gridspan doctor", "b/user/idle has expired");
    world.join("b/user/idle", &world.invite("b/user/idle --existing"));
    world.run("b/user/idle", "gridspan renew");

    let mut renewing = world.shell(USER, "while sleep 1; do gridspan status || true; done");
    let mut renewing = renewing.stdout(Stdio::null()).spawn().unwrap();
    world.finish_job();
    renewing.kill().unwrap();
    renewing.wait().unwrap();
}

#[test]
fn a_gateway_that_comes_back_with_an_old_disk_undoes_no_revocation() {
    let (mut world, other) = (World::founded(""), "b/gateway/g0");
    world.add(other);
    let users = ["a/user/eve", "a/user/mal"];
    users.iter().for_each(|user| world.join(user, &world.invite(user)));
    let holders = users.map(|user| world.credentials(user).holder());
    let membership = world.home(AUTHORITY).join("membership.toml");
    let old = fs::read(&membership).unwrap();
    world.run(AUTHORITY, "gridspan revoke a/user/mal");
    wait_until("the other has heard", || {
        world.credentials(other).check_holder(&holders[1]).is_err()
    });
    [AUTHORITY, other].iter().for_each(|gateway| world.kill(gateway));

    fs::write(membership, old).unwrap();
    world.start(AUTHORITY);
    world.run(AUTHORITY, "gridspan revoke a/user/eve");
    world.start(other);
    wait_until("both gateways know of both revocations", || {
        let homes = [AUTHORITY, other].map(|gateway| world.credentials(gateway));
        homes.iter().all(|home| holders.iter().all(|user| home.check_holder(user).is_err()))
    });
}

/// A certificate for `who`, signed with the key of `signer`.
fn forge(signer: &Credentials, who: &str) -> Option<Credentials> {
    let key = Key::generate().unwrap();
    let member = Member { peer: peer(who), joined: Version(1) };
    let subject = Subject { member, key: &key.public(), lifetime: DAY, sponsors: &[] };
    Credentials::new(signer.root_pem(), signer.certify(subject).unwrap(), key).ok()
}

/// Speaks TLS without this build's checks on the caller's own certificates, as a thief would.
fn gets_in_with(world: &World, signer: &str, who: &str, address: &str) -> bool {
    let (signer, key) = (world.credentials(signer), Key::generate().unwrap());
    let member = Member { peer: peer(who), joined: Version(1) };
    let subject = Subject { member, key: &key.public(), lifetime: DAY, sponsors: &[] };
    fs::write(world.path("forged.pem"), signer.certify(subject).unwrap()).unwrap();
    fs::write(world.path("forged-key.pem"), key.to_pem()).unwrap();
    let client = format!(
        "sed '1,/END/d' forged.pem >chain.pem
         timeout 2 openssl s_client -quiet -alpn gridspan/{} -connect {address} \
             -cert forged.pem -cert_chain chain.pem -key forged-key.pem </dev/null 2>/dev/null | od -An -tx1",
        gridspan_model::version::ProtocolVersion::NEWEST
    );
    let admitted = gridspan_transport::wire::encode(&Ok::<(), String>(()));
    let admitted = String::from_iter(admitted.iter().map(|byte| format!("{byte:02x}")));
    String::from_iter(world.run("", &client).split_whitespace()).ends_with(&admitted)
}

#[test]
fn a_gateway_can_name_only_its_own_sites_nodes_users_and_listed_replicas() {
    let (mut world, thief) = (World::founded(""), "b/gateway/g0");
    world.add(thief);
    world.join(USER, &world.invite(USER));
    world.join("b/user/bob", &world.run(thief, "gridspan invite b/user/bob"));
    let door = world.address(AUTHORITY);
    for (signer, who, is_admitted) in [
        (thief, "b/user/eve", true),
        (thief, "b/replica/r0", true),
        (thief, "a/user/ada", false),
        (thief, "a/node/n0", false),
        (thief, "a/gateway/g0", false),
        (thief, "b/gateway/g9", false),
        (thief, "b/replica/r9", false),
        ("b/user/bob", "b/user/eve", false),
    ] {
        assert_eq!(gets_in_with(&world, signer, who, &door), is_admitted, "{who} by {signer}");
    }

    // Nor does its record count for another site.
    world.kill(thief);
    let stolen = world.credentials(thief);
    let known = stolen.membership().unwrap();
    let mut record: SiteRecord = known.record(stolen.holder().member()).unwrap().clone();
    record.version = Version(known.latest(None).0 + 1_000_000);
    let revocation = |who| Revocation { whom: peer(who).into(), before: record.version };
    record.revocations.extend([USER, "b/user/bob"].map(revocation));
    stolen.publish(record).unwrap();
    world.start(thief);
    wait_until("its own user is revoked", || is_refused(&world.credentials("b/user/bob"), &door));
    assert!(!is_refused(&world.credentials(USER), &door));
}

#[test]
fn revoking_a_gateway_ends_all_that_it_issued() {
    let mut world = World::founded("");
    let [honest, stolen] = ["c/gateway/g0", "c/gateway/g1"];
    [honest, stolen].iter().for_each(|gateway| world.add(gateway));
    world.join("c/user/carol", &world.run(honest, "gridspan invite c/user/carol"));
    world.fails(stolen, "gridspan invite c/gateway/g9=c:7400", "only the holder of the root key");
    let invite = |world: &World, whom| world.run(stolen, &format!("gridspan invite {whom}"));
    let [spare, nodes, late] =
        ["c/user/spare", "c/node", "c/user/late"].map(|whom| invite(&world, whom));
    world.join("c/user/mallory", &invite(&world, "c/user/mallory"));
    world.join("c/node/evil", &nodes);
    let key = world.credentials(stolen);
    let door = world.address(AUTHORITY);
    wait_until("the others know it", || {
        world.credentials(honest).membership().unwrap().member(peer("c/user/mallory")).is_some()
    });

    // With the stolen gateway down, the honest one signs for these two.
    world.kill(stolen);
    world.join("c/user/late", &late);
    wait_until("it is renewed", || {
        world.shell("c/user/mallory", "gridspan renew").status().unwrap().success()
    });
    assert_eq!(world.credentials("c/user/mallory").holder().sponsors[0].peer, peer(honest));
    let mut users = Vec::from(["c/user/mallory", "c/user/late"].map(|who| world.credentials(who)));
    users.extend(forge(&key, "c/user/unlisted"));
    assert!(users.iter().all(|user| block_on(dial(user, &door)).is_ok()));

    world.run(honest, &format!("gridspan revoke {stolen}"));
    wait_until("all are refused", || users.iter().all(|user| is_refused(user, &door)));
    assert!(is_refused(&key, &door) && is_refused(&forge(&key, "c/user/new").unwrap(), &door));
    world.fails("c/node/evil", "gridspan renew", "revoked with c/gateway/g1");
    for invitation in [spare, nodes] {
        world.fails("nobody", &format!("gridspan join {invitation}"), "voided");
    }
    world.run("c/user/carol", "gridspan renew");
}

#[test]
fn a_membership_list_that_has_been_edited_is_refused() {
    let mut world = World::founded("");
    let list = world.home(AUTHORITY).join("membership.toml");
    wait_until("the gateway has written its site's record", || {
        fs::read_to_string(&list).is_ok_and(|text| text.contains("draining = ["))
    });
    // A running gateway could write the list again, over the edit.
    world.kill(AUTHORITY);
    let edit = "sed -i 's/draining = \\[/&\"b\"/' $GRIDSPAN_HOME/membership.toml";
    world.fails(AUTHORITY, &format!("{edit}; gridspan links"), "it has been changed");
}

#[test]
fn a_command_renews_its_users_certificate_while_it_waits() {
    let world = World::whole("--certificate-life 100s");
    let job = "exec gridspan run --tasks 1 --reduce concat -o out -- \
               sh -c 'touch $0/began; until test -e $0/gate; do sleep 0.1; done; echo' $PWD/open";
    let mut waiting = world.shell(USER, job).spawn().unwrap();
    wait_until("the job runs", || world.path("open/began").exists());
    let first = world.credentials(USER).expires();
    wait_until("it is renewed", || world.credentials(USER).expires() > first);
    world.run(USER, "touch open/gate");
    assert!(waiting.wait().unwrap().success());
}
