//! Old keys and secrets stop serving, and a change of key or of address strands nobody.

use std::{fs, time::Duration};

use gridspan_lab::testing::wait_until;
use gridspan_transport::{Authority, Credentials, PublicKey, dial};

use crate::{clocks::DAY_S, setup::Hosts, world::*};

const BOB: &str = "b/user/bob";
const DAY: Duration = Duration::from_secs(24 * 3600);

/// By then every secret and invitation has expired.
const LATER_S: i64 = 8 * DAY_S;

const INIT: &str = "gridspan init --folder offline consortium.toml; mv offline/secrets/* secrets";

impl Hosts {
    fn gateway(&self, site: &str) -> Credentials {
        Credentials::load(&self.0.path(self.host(site)).join("gateway")).unwrap()
    }

    /// Returns the new key's fingerprint, and all that the command said.
    fn make_new_root(&self, options: &str) -> (String, String) {
        let first = self.host("a");
        let init = format!("gridspan init --folder {first} --root new-root --new-root {options}");
        let said =
            self.0.run("", &format!("{init} consortium.toml 2>&1; mv {first}/secrets/* secrets"));
        (Authority::load(&self.0.path("new-root")).unwrap().key().public().fingerprint(), said)
    }

    fn change_root(&self, site: &str, options: &str) {
        self.0.run("", &format!("{} --new-root {options}", self.command(site, self.host(site))));
    }

    fn wait_until_all_know(&self, who: &str) {
        let knows = |site| self.gateway(site).membership().unwrap().member(peer(who)).is_some();
        wait_until(&format!("all know {who}"), || SITES.into_iter().all(knows));
    }

    /// Gives the site's gateway a new key, as on a new host.
    fn replace_gateway(&self, site: &str, options: &str) {
        let host = self.host(site);
        let invite = format!("invite {site}/gateway/g0 --risk-stages {options}");
        let join = format!("gridspan join --again --home {host}/gateway -");
        let script =
            format!("gridspan down --folder {host}; {} | {join}", self.order("a", &invite));
        self.0.run("", &script);
    }
}

/// A user's certificate that somebody makes with a gateway's key, with no daemon and no network.
fn forge(world: &World, key: &Credentials, who: &str) -> Credentials {
    let forged = key.issue(peer(who), DAY).unwrap();
    forged.adopt_membership(world.credentials(AUTHORITY).membership().unwrap().text()).unwrap();
    forged
}

#[test]
fn a_secret_makes_nobody_through_a_place_that_an_invitation_has_filled() {
    let (mut world, second) = (World::founded(""), "a/gateway/g1");
    world.add(second);
    wait_until("it has joined", || {
        world.credentials(AUTHORITY).membership().unwrap().member(peer(second)).is_some()
    });
    let (host, address) = (world.host(second), world.address(second));
    let list =
        format!("sed -i \"0,/^gateways.*/s//&\\ngateways.g1 = '{address}'/\" consortium.toml");
    world.run(AUTHORITY, &format!("{list}; gridspan init --folder laptop consortium.toml"));
    // Nobody answers the thief, so nobody objects.
    world.kill(AUTHORITY);
    world.kill(second);
    let up =
        format!("gridspan up --folder stolen --no-start --host {host} laptop/secrets/a.secret");
    world.run("", &up);
    let forged = forge(&world, &Credentials::load(&world.path("stolen/gateway")).unwrap(), USER);
    world.start(AUTHORITY);
    // Until it hears another gateway, it refuses all that only the root vouches for.
    world.start(second);
    let address = world.address(AUTHORITY);
    wait_until("the refusal names the spare invitation", || {
        let refusal = block_on(dial(&forged, &address)).map(drop).unwrap_err();
        refusal.to_string().contains("never served")
    });
}

#[test]
fn whatever_a_dismissed_gateways_key_makes_ends_with_its_revocation_although_it_has_renewed() {
    let (mut world, old) = (World::founded(""), "a/gateway/g1");
    world.add(old);
    wait_until("it has joined", || {
        world.credentials(AUTHORITY).membership().unwrap().member(peer(old)).is_some()
    });
    world.kill(old);
    world.run(AUTHORITY, &format!("gridspan dismiss {old}"));
    let forged = [USER, "a/node/evil"].map(|who| forge(&world, &world.credentials(old), who));
    for member in &forged {
        block_on(gridspan_identity::renew(member, Duration::ZERO)).unwrap();
    }
    world.run(AUTHORITY, &format!("gridspan revoke {old}"));
    for member in &forged {
        let verdict = world.credentials(AUTHORITY).check_holder(&member.holder());
        assert!(verdict.is_err(), "{} is let in", member.peer());
    }
}

#[test]
fn users_who_came_in_on_the_roots_word_are_named_and_leave_with_it_unless_they_are_kept() {
    let hosts = Hosts::whole("");
    let world = &hosts.0;
    let invite = hosts.order("a", "invite b/user/bob --root offline/root");
    world.run(BOB, &format!("{invite} | gridspan join -"));
    // A certificate that the root has signed itself becomes a gateway's by renewal.
    let root = Authority::load(&world.path("offline/root")).unwrap();
    let forged = root.issue(peer("a/user/eve"), DAY).unwrap();
    forged.adopt_membership(hosts.gateway("a").membership().unwrap().text()).unwrap();
    block_on(gridspan_identity::renew(&forged, Duration::ZERO)).unwrap();
    hosts.wait_until_all_know(BOB);

    let doctor = || world.run("", &format!("{} || true", hosts.order("a", "doctor")));
    let init = format!("gridspan init --folder {} --root new-root --new-root", hosts.host("a"));
    for said in [doctor(), world.run("", &format!("! {init} consortium.toml 2>&1"))] {
        assert!(
            said.contains(BOB) && said.contains("a/user/eve") && !said.contains(USER),
            "{said}"
        );
    }
    world.run("", &hosts.order("a", "revoke a/user/eve"));
    assert!(!doctor().contains("a/user/eve"));

    let (early, late) = ("a/user/early", "c/user/late");
    let admit = |user: &str| {
        let invite = hosts.order("b", &format!("invite {user} --root offline/root"));
        world.run(user, &format!("{invite} | gridspan join -"));
    };
    admit(early);
    let (fingerprint, _) = hosts.make_new_root(&format!("--keep-users {BOB} --abandon-members"));
    admit(late);
    SITES.iter().for_each(|site| hosts.change_root(site, &fingerprint));
    let refusals = |user| {
        let holder = world.credentials(user).holder();
        SITES.iter().filter(|site| hosts.gateway(site).check_holder(&holder).is_err()).count()
    };
    assert_eq!(refusals(early), 3);
    wait_until("all have heard of the late one", || refusals(late) == 3);
    assert_eq!([BOB, USER].map(refusals), [0, 0]);
}

#[test]
fn what_the_old_root_orders_after_the_new_one_is_made_is_not_forgotten() {
    let mut hosts = Hosts::whole("");
    hosts.admit(BOB);
    let bob = hosts.0.credentials(BOB).holder();
    let is_refused = |hosts: &Hosts, site| hosts.gateway(site).check_holder(&bob).is_err();
    let (fingerprint, _) = hosts.make_new_root("");
    hosts.0.run("", &hosts.order("a", "revoke b/user/bob --root offline/root"));
    wait_until("all have heard", || SITES.iter().all(|site| is_refused(&hosts, site)));
    for site in ["a", "b"] {
        hosts.change_root(site, &fingerprint);
        assert!(SITES.iter().all(|site| is_refused(&hosts, site)), "after {site} has changed");
    }

    let spare = hosts.0.address("spare");
    for order in [&format!("invite c/gateway/g1={spare}"), "dismiss c/gateway/g1"] {
        hosts.0.run("", &hosts.order("c", &format!("{order} --root offline/root")));
    }
    let up = format!("{} --new-root {fingerprint}", hosts.command("c", hosts.host("c")));
    hosts.0.fails("", &up, "has been dismissed since");
    // The refusal has left the gateway running, and a thief's orders can be overruled.
    hosts.0.run("", &hosts.order("c", "invite c/node"));
    hosts.0.run("", &format!("{up} --abandon-changes"));
}

#[test]
fn a_new_root_is_refused_if_a_gateway_has_been_replaced_since_it_was_made() {
    let hosts = Hosts::whole("");
    let (fingerprint, _) = hosts.make_new_root("");
    hosts.replace_gateway("b", "--root offline/root");
    hosts.0.run("", &format!("gridspan up --folder {}", hosts.host("b")));
    let successor = hosts.gateway("b").holder().member();
    wait_until("a has heard", || hosts.gateway("a").membership().unwrap().has_heard_of(successor));
    let up = format!("{} --new-root {fingerprint}", hosts.command("a", hosts.host("a")));
    hosts.0.fails("", &up, "b/gateway/g0 has come since");
}

#[test]
fn a_user_who_has_missed_a_new_root_can_be_invited_again() {
    let hosts = Hosts::whole("");
    hosts.admit(BOB);
    hosts.wait_until_all_know(BOB);
    let (fingerprint, _) = hosts.make_new_root("");
    SITES.iter().for_each(|site| hosts.change_root(site, &fingerprint));
    hosts.0.run("", &hosts.order("b", "revoke b/user/bob"));
    let invite = hosts.order("b", "invite b/user/bob --existing");
    hosts.0.run(BOB, &format!("{invite} | gridspan join --again -; gridspan renew"));
}

#[test]
fn a_copy_of_the_root_that_has_missed_a_new_replica_is_refused() {
    let hosts = Hosts::whole("");
    let invite = hosts.order("a", "invite b/replica/r1 --root first-copy");
    let join = "gridspan join --home added -";
    hosts.0.run("", &format!("cp -r offline/root first-copy; {invite} | {join}"));
    wait_until("a lists it", || hosts.gateway("a").membership().unwrap().replicas().len() == 4);
    hosts.0.run("", INIT);
    hosts.0.fails("", &hosts.command("a", hosts.host("a")), "the addition of b/replica/r1");
}

#[test]
fn an_order_with_a_copy_of_the_root_that_has_missed_a_new_replica_keeps_it() {
    let hosts = Hosts::whole("");
    let invite = hosts.order("a", "invite b/replica/r1 --root first-copy");
    let join = "gridspan join --home added -";
    hosts.0.run("", &format!("cp -r offline/root first-copy; {invite} | {join}"));
    let replicas = || hosts.gateway("a").membership().unwrap().replicas().len();
    wait_until("a lists it", || replicas() == 4);
    hosts.0.run("", INIT);
    hosts.0.run("", &hosts.order("a", "drain b --no-wait --root offline/root"));
    assert_eq!(replicas(), 4);
}

#[test]
fn a_member_that_dials_a_revoked_gateway_takes_no_order_from_it() {
    let (mut world, stolen) = (World::founded(""), "a/gateway/g1");
    world.add(stolen);
    wait_until("it has joined", || {
        world.credentials(AUTHORITY).membership().unwrap().member(peer(stolen)).is_some()
    });
    world.kill(stolen);
    world.run(AUTHORITY, &format!("gridspan revoke {stolen}"));
    world.join(USER, &world.invite(USER));
    let replica = "a/replica/r0";
    world.add(replica);
    world.start(stolen);
    world.run(stolen, &format!("gridspan revoke {USER}"));
    // A replica dials each gateway that it misses every 4 s.
    std::thread::sleep(Duration::from_secs(10));
    assert!(!world.credentials(replica).membership().unwrap().is_revoked(peer(USER)));
}

#[test]
fn a_gateway_keeps_to_the_new_root_under_systemd_and_after_a_restore() {
    let mut hosts = Hosts::whole("");
    let (host, unit) = (hosts.host("b").to_owned(), "b/gateway/unit");
    let home = hosts.0.home(unit);
    hosts.0.run("", &format!("gridspan down --folder {host}; ln -s {host}/gateway {home:?}"));
    hosts.0.start(unit);
    let old_root = Authority::load(&hosts.0.path("offline/root")).unwrap();
    let forged = old_root.issue(peer(USER), DAY).unwrap();
    let is_believed = || block_on(dial(&forged, &format!("{host}:7400"))).is_ok();
    wait_until("the old root is believed", is_believed);
    let backup = fs::read(home.join("membership.toml")).unwrap();

    let (fingerprint, _) = hosts.make_new_root("");
    hosts.change_root("b", &format!("{fingerprint} --no-start"));
    assert!(!is_believed());

    hosts.change_root("a", &fingerprint);
    wait_until("a has heard of b's choice", || {
        let known = hosts.gateway("a").membership().unwrap();
        known.record(hosts.gateway("b").holder().member()).is_some_and(|it| it.root.is_some())
    });
    hosts.0.kill(unit);
    fs::write(home.join("membership.toml"), backup).unwrap();
    hosts.0.start(unit);
    wait_until("it has the new root again", || {
        PublicKey::of(&hosts.gateway("b").root_pem()).unwrap().fingerprint() == fingerprint
    });
}

#[test]
fn a_new_root_waits_for_the_users_of_0_3_or_names_those_whom_it_abandons() {
    let hosts = Hosts::recorded("0.3.0", "users");
    let (world, first) = (&hosts.0, hosts.host("a"));
    let init = format!("gridspan init --folder {first} consortium.toml");
    let idle = "a/user/idle";
    world.run("", &format!("gridspan up --folder {first}"));
    world.fails("", &format!("{init} --root new-root --new-root"), USER);

    world.run(USER, "gridspan renew");
    let (fingerprint, said) =
        hosts.make_new_root(&format!("--keep-users {USER} --abandon-members"));
    let abandoned = said.lines().find(|line| line.starts_with("Invite these again")).unwrap();
    assert!(abandoned.contains(idle) && !abandoned.contains(USER), "{said}");
    hosts.change_root("a", &fingerprint);
    world.run(USER, "gridspan renew");
}

#[test]
fn a_user_who_has_missed_both_a_new_root_and_a_new_gateway_follows() {
    let hosts = Hosts::whole("");
    hosts.admit(BOB);
    hosts.copy_input(BOB, "before", "");
    let (fingerprint, _) = hosts.make_new_root("");
    SITES.iter().for_each(|site| hosts.change_root(site, &fingerprint));
    wait_until("a has heard of b's choice", || {
        let known = hosts.gateway("a").membership().unwrap();
        known.record(hosts.gateway("b").holder().member()).is_some_and(|it| it.root.is_some())
    });
    hosts.replace_gateway("b", "--root new-root");
    hosts.0.run("", &format!("gridspan up --folder {}", hosts.host("b")));
    hosts.wait_for_voters(3);
    hosts.0.run(BOB, "timeout 100 gridspan fetch before -o again; cmp again export/input");
}

#[test]
fn a_copy_of_the_root_that_has_missed_a_revocation_is_refused_and_catches_up() {
    let mut hosts = Hosts::whole("");
    hosts.admit(BOB);
    let revoke = hosts.order("a", "revoke b/user/bob --root first-copy");
    hosts.0.run("", &format!("cp -r offline/root first-copy; {revoke}"));
    let file = hosts.describe("d");
    hosts.0.run("", &format!("cat >>consortium.toml <<'END'\n{file}END\n{INIT}"));
    for site in ["a", "d"] {
        hosts.0.fails("", &hosts.command(site, hosts.host(site)), "has missed a revocation");
    }

    let first = hosts.host("a");
    let init = format!("gridspan init --folder {first} --root offline/root consortium.toml");
    hosts.0.run("", &format!("{init}; mv {first}/secrets/* secrets"));
    hosts.0.run("", &hosts.command("d", hosts.host("d")));
    hosts.wait_for_voters(4);
    assert!(hosts.gateway("d").check_holder(&hosts.0.credentials(BOB).holder()).is_err());
    hosts.0.run("", &hosts.order("a", "drain b --no-wait --root offline/root"));
}

#[test]
fn a_replica_follows_its_gateway_to_a_new_address_also_if_it_was_down() {
    let hosts = Hosts::whole("");
    let (world, host) = (&hosts.0, hosts.host("b"));
    let move_to = |port| format!("sed -i 's/{host}:[0-9]*/{host}:{port}/' consortium.toml; {INIT}");
    let knows = |port: u16| {
        let replica = Credentials::load(&world.path("replica/replica")).unwrap();
        replica.membership().unwrap().sites[1].gateways[0].inside == format!("{host}:{port}")
    };
    // The replica gets a host of its own, so that `up` on the gateway's cannot tell it.
    let apart = format!("mkdir replica; mv {host}/replica* replica; gridspan up --folder replica");
    world.run("", &format!("gridspan down --folder {host}; {apart}; gridspan up --folder {host}"));
    world.run("", &format!("sed -i \"s/r0 = '{host}'/r0 = 'replica'/\" consortium.toml"));
    hosts.wait_for_voters(3);
    world.run("", &format!("{}; {}", move_to(7401), hosts.command("b", host)));
    wait_until("the replica has heard", || knows(7401));
    hosts.wait_for_voters(3);

    world.run("", &format!("gridspan down --folder {host}"));
    hosts.wait_for_voters(2);
    world.run("", &format!("{}; {}", move_to(7402), hosts.command("b", host)));
    world.run("", &hosts.command("b", "replica"));
    hosts.wait_for_voters(3);
}

#[test]
fn a_running_replica_takes_up_its_new_key() {
    let hosts = Hosts::whole("");
    let (world, host) = (&hosts.0, hosts.host("b"));
    let invite = hosts.order("b", "invite b/replica/r0");
    let join = format!("{invite} | gridspan join --again --home {host}/replica -");
    let process = || world.run("", &format!("cat {host}/replica.pid"));
    let before = process();
    world.run("", &format!("{join}; gridspan up --folder {host}"));
    assert_ne!(process(), before);
    hosts.wait_for_voters(3);

    // One that systemd runs ends, to be started again.
    let unit = format!("gridspan replica --home {host}/replica --data {host}/replica-data");
    let script = format!(
        "kill $(cat {host}/replica.pid); flock {host}/replica.pid true
         timeout 100 {unit} 2>unit.log & until grep -q 'read the log' unit.log; do kill -0 $!; sleep 0.1; done
         {join}; wait $! || grep 'has a new key' unit.log"
    );
    world.run("", &script);
}

#[test]
fn a_replica_that_was_off_until_its_new_gateways_invitation_expired_comes_back() {
    let hosts = Hosts::whole("");
    let (world, host, later) = (&hosts.0, hosts.host("b"), hosts.clock(LATER_S));
    hosts.wait_until_all_know("b/replica/r0");
    hosts.replace_gateway("b", "--root offline/root");
    let aside = format!("mkdir off; mv {host}/replica* {host}/node* off");
    world.run("", &format!("{aside}; gridspan up --folder {host}"));
    let successor = hosts.gateway("b").holder().member();
    wait_until("the others have heard from it", || {
        SITES.iter().all(|site| hosts.gateway(site).membership().unwrap().has_heard_of(successor))
    });
    hosts.on_all(|_, host| format!("gridspan down --folder {host}"));
    hosts.on_all(|_, host| format!("{later} gridspan up --folder {host}"));
    world.run("", &format!("{later} gridspan up --folder off"));
    hosts.wait_for_voters(3);
    world.wait_for_nodes(3);
}

#[test]
fn sites_that_first_meet_after_their_secrets_have_expired_do_so_with_new_ones() {
    let mut hosts = Hosts(World::empty(), Vec::new());
    let file = String::from_iter(["a", "b", "c", "d"].map(|site| hosts.describe(site)));
    let (world, later) = (&hosts.0, hosts.clock(LATER_S));
    fs::write(world.path("consortium.toml"), file).unwrap();
    world.run("", &format!("mkdir secrets; {INIT}"));
    let knows = |site, other: &str| {
        let known = hosts.gateway(site).membership().unwrap();
        known.member(peer(&format!("{other}/gateway/g0"))).is_some()
    };
    // Each pair meets in time, while the other is down.
    for pair @ [one, other] in [["a", "b"], ["c", "d"]] {
        let _ = pair.map(|site| world.run("", &hosts.command(site, hosts.host(site))));
        wait_until("they have met", || knows(one, other) && knows(other, one));
        let _ =
            pair.map(|site| world.run("", &format!("gridspan down --folder {}", hosts.host(site))));
    }
    hosts.on_all(|_, host| format!("{later} gridspan up --folder {host}"));
    // An order waits until the gateway listens.
    for site in ["a", "b", "c", "d"] {
        let invite = hosts.order(site, &format!("invite {site}/node"));
        world.run("", &format!("{later} {invite}"));
    }
    assert!(!knows("a", "c") && !knows("c", "a"), "an expired invitation has served");
    world.run("", &format!("{later} {INIT}"));
    hosts.on_all(|site, host| format!("{later} {}", hosts.command(site, host)));
    wait_until("all have met", || knows("a", "c") && knows("d", "b"));
}

#[test]
fn a_new_sites_gateways_that_meet_each_other_first_still_believe_the_old_sites() {
    let mut hosts = Hosts::whole("");
    hosts.on_all(|_, host| format!("gridspan down --folder {host}"));
    let (file, second) = (hosts.describe("d"), hosts.0.host("second"));
    let file = file + &format!("gateways.g1 = '{second}:7400'\n");
    let (world, later) = (&hosts.0, hosts.clock(LATER_S));
    world.run("", &format!("cat >>consortium.toml <<'END'\n{file}END\n{later} {INIT}"));
    for host in [hosts.host("d"), &second] {
        world.run("", &format!("{later} {} --listen {host}:7400", hosts.command("d", host)));
    }
    let knows = |who| hosts.gateway("d").membership().unwrap().member(peer(who)).is_some();
    wait_until("they have met", || knows("d/gateway/g1"));
    // A gateway that has started alone would believe no new one.
    for site in ["a", "b"] {
        world.run("", &format!("{later} gridspan up --folder {}", hosts.host(site)));
    }
    wait_until("d has met a", || knows(AUTHORITY));
}

#[test]
fn a_revoked_gateways_drain_stands_and_a_new_root_shuts_out_a_dismissed_sites_user() {
    let hosts = Hosts::whole("");
    let world = &hosts.0;
    let by_root = |order: &str| hosts.order("a", &format!("{order} --root offline/root"));
    let (kept, abandoned) = ("c/user/kept", "c/user/abandoned");
    for user in [kept, abandoned] {
        world.run(user, &format!("{} | gridspan join -", by_root(&format!("invite {user}"))));
    }
    for site in ["b", "c"] {
        world.run("", &hosts.order(site, &format!("drain {site} --no-wait")));
    }
    let known = || hosts.gateway("a").membership().unwrap();
    wait_until("a has heard of the drains", || known().draining.len() == 2);
    for order in ["dismiss c/replica/r0", "dismiss c", "revoke b/gateway/g0"] {
        world.run("", &by_root(order));
    }
    assert!(known().draining.contains(&peer(BOB).site));

    world.run("", &format!("{} >invitation", hosts.order("a", "invite a/user/late")));
    let file = fs::read_to_string(world.path("consortium.toml")).unwrap();
    fs::write(world.path("consortium.toml"), file.rsplit_once("[[site]]").unwrap().0).unwrap();
    let (fingerprint, _) = hosts.make_new_root(&format!("--keep-users {kept} --abandon-members"));
    hosts.change_root("a", &fingerprint);
    let is_welcome = |user| hosts.gateway("a").check_holder(&world.credentials(user).holder());
    assert_eq!([kept, abandoned].map(|user| is_welcome(user).is_ok()), [true, false]);
    // A gateway's own invitation outlasts the root.
    world.run("a/user/late", "gridspan join - <invitation");
}
