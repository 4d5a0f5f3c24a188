//! Each site governs itself, and the root key stays offline.

use std::{thread::sleep, time::Duration};

use gridspan_lab::testing::wait_until;

use crate::{setup::Hosts, world::*};

const BOB: &str = "b/user/bob";

#[test]
fn a_site_joins_nodes_drains_itself_and_revokes_its_user_with_every_other_site_down() {
    let hosts = Hosts::whole("");
    let world = &hosts.0;
    let down = |site| world.run("", &format!("gridspan down --folder {}", hosts.host(site)));
    let _ = ["a", "c"].map(down);
    hosts.admit(BOB);
    world.run("b/node/lent", "gridspan join --name lent - <secrets/b.secret; gridspan renew");
    world.run("", &hosts.order("b", "drain b --no-wait"));
    world.run(BOB, "gridspan renew");
    world.run("", &hosts.order("b", "revoke b/user/bob"));
    world.fails(BOB, "gridspan renew", "revoked");

    hosts.on_all(|_, host| format!("gridspan up --folder {host}"));
    wait_until("the others have heard", || {
        let said = said(&world.shell(BOB, "GRIDSPAN_SITE=a gridspan status").output().unwrap());
        said.contains("revoked")
    });
    world.run(USER, "gridspan doctor | grep 'b is drained'");
    world.run("", &hosts.order("b", "drain b --undo"));
    hosts.copy_input(USER, "job", "--sites b");
}

#[test]
fn a_drain_returns_without_a_scheduler_unless_its_site_has_unsaved_work() {
    let mut world = World::whole("");
    let job =
        "--id job --sites a --tasks 1 --reduce concat -- sh -c \"touch $PWD/open/up; sleep 600\"";
    world.run(USER, &format!("gridspan submit {job}"));
    wait_until("its chunk runs", || world.path("open/up").exists());
    ["a/replica/r0", "c/replica/r0"].into_iter().for_each(|replica| world.kill(replica));
    world.run("b/gateway/g0", "timeout 100 gridspan drain b");
    world.fails(AUTHORITY, "timeout 20 gridspan drain a", "");
}

#[test]
fn a_name_means_one_sites_user_in_export_rules_and_for_jobs() {
    let hosts = Hosts::whole("");
    let (world, namesake) = (&hosts.0, "c/user/ada");
    [BOB, namesake].into_iter().for_each(|user| hosts.admit(user));
    world.run("", "echo 'users = [\"ada\", \"bob@b\"]' >export/gridspan-export.toml");
    hosts.copy_input(USER, "hers", "");
    hosts.copy_input(BOB, "his", "");
    let read = "gridspan run -i a:input --split file --reduce concat -o stolen -- cat";
    world.fails(namesake, read, "does not let ada@c read it");
    let peek = "gridspan run --site-files --sites a --tasks 1 --reduce concat -o stolen -- cat $PWD/export/input";
    world.fails(namesake, peek, "input");
    world.fails(namesake, "gridspan fetch hers -o stolen", "no job");

    world.run("", &format!("gridspan down --folder {}", hosts.host("b")));
    world.run(BOB, "GRIDSPAN_SITE=c timeout 120 gridspan fetch his -o again; cmp again his");
}

#[test]
fn a_consortium_that_was_off_for_longer_than_its_certificates_last_starts_again() {
    let hosts = Hosts::whole("--certificate-life 10s");
    hosts.copy_input(USER, "before", "");
    hosts.on_all(|_, host| format!("gridspan down --folder {host}"));
    sleep(Duration::from_secs(11));
    hosts.on_all(|site, host| format!("{} --node", hosts.command(site, host)));
    hosts.0.fails(USER, "gridspan status", "expired");
    let invite = hosts.order("a", "invite a/user/ada --existing");
    hosts.0.run(USER, &format!("{invite} | gridspan join --again -"));
    hosts.wait_for_voters(3);
    hosts.0.run(USER, "gridspan fetch before -o again; cmp again export/input");
}

#[test]
fn the_root_is_replaced_site_by_site_and_the_old_key_is_then_worthless() {
    let mut hosts = Hosts::whole("");
    hosts.admit(BOB);
    hosts.copy_input(BOB, "before", "");
    let (first, door) = (hosts.host("a").to_owned(), format!("{}:7400", hosts.host("c")));
    let old_root = gridspan_transport::Authority::load(&hosts.0.path("offline/root")).unwrap();
    let forged = old_root.issue(peer(USER), Duration::from_secs(3600)).unwrap();
    let is_believed = || block_on(gridspan_transport::dial(&forged, &door)).is_ok();
    assert!(is_believed());

    let init = format!("gridspan init --folder {first} --root new-root --new-root consortium.toml");
    let said = hosts.0.run("", &format!("{init}; mv {first}/secrets/* secrets"));
    let fingerprint = said.split_whitespace().nth(3).unwrap().to_owned();
    hosts.0.fails("", &hosts.command("b", hosts.host("b")), &fingerprint);
    for site in SITES {
        hosts.0.run(
            "",
            &format!("{} --new-root {fingerprint}", hosts.command(site, hosts.host(site))),
        );
        hosts.copy_input(USER, &format!("after-{site}"), "");
    }
    assert!(!is_believed());
    let stolen = hosts.order("a", "revoke b/user/bob --root offline/root");
    hosts.0.fails("", &stolen, "trusts another root");

    // A user who did nothing follows, and the new root can add a site.
    hosts.0.run(BOB, "gridspan fetch before -o again; cmp again export/input; gridspan renew");
    let file = hosts.describe("d");
    let init = "gridspan init --folder offline --root new-root consortium.toml";
    hosts.0.run(
        "",
        &format!("cat >>consortium.toml <<'END'\n{file}END\n{init}; mv offline/secrets/* secrets"),
    );
    hosts.0.run("", &hosts.command("d", hosts.host("d")));
    hosts.wait_for_voters(4);
    hosts.0.run(BOB, "gridspan renew; GRIDSPAN_SITE=d gridspan fetch before -o at-d");
}

#[test]
fn a_gateway_that_has_started_alone_takes_no_user_on_the_roots_word_until_it_hears_another() {
    let hosts = Hosts::whole("");
    let world = &hosts.0;
    let eve = "b/user/eve";
    let invite = hosts.order("a", &format!("invite {eve} --root offline/root"));
    world.run("", &format!("{invite} >invitation"));
    let up = |site| world.run("", &format!("gridspan up --folder {}", hosts.host(site)));
    hosts.on_all(|_, host| format!("gridspan down --folder {host}"));
    up("b");
    hosts.admit(BOB);
    let mut joining = world.shell(eve, "exec gridspan join - <invitation").spawn().unwrap();
    let log = world.path(hosts.host("b")).join("gateway.log");
    wait_until("she is put off", || {
        assert!(joining.try_wait().unwrap().is_none_or(|status| !status.success()));
        std::fs::read_to_string(&log)
            .unwrap()
            .contains("refused to admit: b/gateway/g0 has heard no")
    });
    joining.kill().and_then(|()| joining.wait()).unwrap();
    up("a");
    world.run(eve, "gridspan join - <invitation");
}

#[test]
fn a_gateway_that_has_started_alone_believes_no_new_gateway_or_certificate_until_its_operator_does()
{
    let hosts = Hosts::whole("");
    let (world, host) = (&hosts.0, hosts.host("a"));
    let root = gridspan_transport::Authority::load(&world.path("offline/root")).unwrap();
    let direct = root.issue(peer(USER), Duration::from_secs(3600)).unwrap();
    let is_believed =
        || block_on(gridspan_transport::dial(&direct, &format!("{host}:7400"))).is_ok();
    assert!(is_believed());
    hosts.on_all(|_, host| format!("gridspan down --folder {host}"));
    world.run("", &format!("gridspan up --folder {host}"));

    let invite = "invite a/gateway/new=127.0.1.98:7400 --root offline/root";
    world.run("", &format!("{} >invitation", hosts.order("a", invite)));
    let join = "gridspan join --home new - <invitation";
    let is_listed = || {
        std::fs::read_to_string(world.path(host).join("gateway/membership.toml"))
            .unwrap()
            .contains("127.0.1.98")
    };
    world.fails("", join, "run `gridspan up` with the latest secret");
    assert!(!is_listed());
    assert!(!is_believed());
    world.run("", &hosts.command("a", host));
    world.run("", join);
    assert!(is_listed());
    assert!(is_believed());
}
