//! Sites and replicas come and go while a job runs, and gateways have odd addresses.

use std::{
    fs,
    io::{BufRead, BufReader, copy},
    net::{Shutdown, TcpListener, TcpStream},
    process::Stdio,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::Instant,
};

use gridspan_lab::testing::{THREE_SITES, TestLab, site, wait_until};
use serde_json::{Value, json};

use crate::{BINARY, world::*};

fn wait_for_voters(world: &World, sites: Value) {
    wait_until(&format!("the replicas at {sites} vote"), || {
        let status = world.status("");
        let replicas = status["replicas"].as_array().into_iter().flatten();
        let voting = replicas.map(|it| if it["voting"] == true { &it["peer"]["site"] } else { it });
        json!(voting.collect::<Vec<_>>()) == sites
    });
}

#[test]
fn a_site_and_its_replica_take_the_place_of_others_in_mid_job() {
    let mut world = World::whole("");
    world.begin_job("a");
    world.wait_for_work_at("c");
    for newcomer in ["d/gateway/g0", "d/node/n0", "d/replica/r0"] {
        world.add(newcomer);
    }
    world.wait_for_work_at("d");
    wait_for_voters(&world, json!(["a", "b", "c", "d"]));
    let done_again = |world: &World| {
        let elsewhere = ["a", "b", "d"].map(|site| world.runs_at(site)).concat();
        Vec::from_iter(world.runs_at("c").into_iter().filter(|chunk| elsewhere.contains(chunk)))
    };
    // A site may start a chunk just as that moves to a newcomer.
    let raced = done_again(&world);

    world.run("c/gateway/g0", "timeout 100 gridspan drain c");
    let drained_at = (world.runs_at("c"), world.chunks_at("c"));
    (0..3).for_each(|_| world.wait_for_work_at("d"));
    assert_eq!((world.runs_at("c"), world.chunks_at("c")), drained_at);
    world.run("c/gateway/g0", "gridspan drain c --undo");
    world.wait_for_work_at("c");
    world.run(AUTHORITY, "timeout 100 gridspan drain c");
    let (drained_at, credited) = (world.runs_at("c"), world.chunks_at("c"));

    world.fails(AUTHORITY, "gridspan dismiss c", "dismiss c/replica/r0 first");
    world.run(AUTHORITY, "gridspan dismiss c/replica/r0");
    assert_eq!(world.status("")["replicas"].as_array().unwrap().len(), 3, "it still counts");
    world.run(AUTHORITY, "gridspan dismiss c");
    wait_for_voters(&world, json!(["a", "b", "d"]));
    world.wait_for_nodes(3);
    // From here on there is no majority, for the log or for an upload, without the new replica.
    world.kill("b/replica/r0");
    world.fails(AUTHORITY, "gridspan dismiss d/replica/r0", "");
    world.finish_job();
    assert_eq!(world.chunks_at("c"), credited);
    assert_eq!(world.runs_at("c"), drained_at);
    assert_eq!(done_again(&world), raced, "its work was done again");
    // `result` is outside the exports, so it is uploaded to the replicas.
    let upload = "--input a:input --split bytes:1000000 --broadcast copy=result --reduce concat";
    world.run(USER, &format!("gridspan run {upload} -o again -- cat {{copy}}; cmp again result"));
}

#[test]
fn a_replica_that_is_listed_and_has_not_joined_holds_up_no_upload() {
    let mut world = World::whole("");
    world.add("d/gateway/g0");
    world.invite("d/replica/r0");
    // The gateways hear of the new charter with the root's next order.
    world.run(AUTHORITY, "gridspan drain d --no-wait");
    wait_for_voters(&world, json!(["a", "b", "c"]));
    world.kill("c/replica/r0");
    wait_until("the other two have a leader", || {
        let status = world.status("");
        let replicas = status["replicas"].as_array().into_iter().flatten();
        replicas.filter(|it| it["voting"] == true).count() == 2
    });
    let job = "--tasks 1 --broadcast copy=model --reduce concat -o again -- cat {copy}";
    world.run(USER, &format!("seq 9 >model && timeout 100 gridspan run {job} && cmp again model"));
    let stop = "gridspan submit --id stopped --tasks 1 --reduce concat -- sleep 600; gridspan cancel stopped";
    world.run(USER, &format!("{stop}; timeout 100 gridspan resume stopped"));
}

#[test]
fn a_dismissed_sites_user_keeps_her_results_until_the_site_is_revoked() {
    let (mut world, dora) = (World::whole(""), "d/user/dora");
    world.add("d/gateway/g0");
    world.join(dora, &world.invite(dora));
    let as_dora = |command: &str| format!("GRIDSPAN_SITE=a timeout 100 gridspan {command}");
    let fetches = |world: &World| {
        let output = world.shell(dora, &as_dora("fetch done -o again")).output().unwrap();
        output.status.success()
    };
    wait_until("a has heard of d", || {
        world.shell(dora, &as_dora("status")).output().unwrap().status.success()
    });
    world.run(dora, &as_dora("run --id done --tasks 1 --reduce concat -o done -- echo image"));
    world.run(AUTHORITY, "gridspan dismiss d");
    world.kill("d/gateway/g0");
    world.run(dora, &as_dora("fetch done -o again; cmp again done"));
    world.run(AUTHORITY, "gridspan revoke d");
    wait_until("she is shut out", || !fetches(&world));
}

#[test]
fn a_dismissed_site_keeps_a_user_of_whom_the_others_had_not_heard() {
    let (mut world, gateway, dora) = (World::founded(""), "d/gateway/g0", "d/user/dora");
    world.kill(AUTHORITY);
    world.add(gateway);
    world.join(dora, world.run(gateway, &format!("gridspan invite {dora}")).trim());
    let mut dismissal = world.shell(AUTHORITY, "gridspan dismiss d").spawn().unwrap();
    world.start(AUTHORITY);
    assert!(dismissal.wait().unwrap().success());
    let holder = world.credentials(dora).holder();
    assert_eq!(world.credentials(AUTHORITY).check_holder(&holder), Ok(peer(dora)));
}

#[test]
fn a_site_does_not_inherit_the_drain_of_a_dismissed_namesake() {
    let mut world = World::founded("");
    let gateway = "d/gateway/g0";
    let known = |world: &World| world.credentials(AUTHORITY).membership().unwrap();
    let is_drained = |world: &World| known(world).draining.contains(&peer(gateway).site);
    world.add(gateway);
    world.run(gateway, "gridspan drain d --no-wait");
    wait_until("a has heard of the drain", || is_drained(&world));
    world.run(AUTHORITY, "gridspan dismiss d; gridspan revoke d");
    world.kill(gateway);
    world.run(gateway, "rm -r $GRIDSPAN_HOME $GRIDSPAN_HOME.data");
    let address = world.address(gateway);
    world.join(gateway, &world.invite(&format!("{gateway}={address}")));
    world.start(gateway);
    wait_until("a has heard of the new site", || {
        let known = known(&world);
        known.site(peer(gateway).site).is_some() && known.member(peer(gateway)).is_some()
    });
    assert!(!is_drained(&world));
}

/// The gateway of d is never told of its dismissal, as that of a thief would not be.
#[test]
fn a_dismissed_sites_keys_admit_nobody_revoke_nobody_and_serve_no_later_site() {
    let (mut world, gateway) = (World::founded(""), "d/gateway/g0");
    let [dora, fred, eve] = ["d/user/dora", "d/user/fred", "d/user/eve"];
    world.add(gateway);
    let admit = |world: &mut World, user: &str, options: &str| {
        let invitation = world.run(gateway, &format!("gridspan invite {user} {options}"));
        world.join(user, invitation.trim());
        world.credentials(user).holder()
    };
    let [first_dora, revoked] = [dora, fred].map(|user| admit(&mut world, user, ""));
    world.run(gateway, &format!("gridspan revoke {fred}"));
    wait_until("a has heard all of that", || {
        world.credentials(AUTHORITY).check_holder(&revoked).is_err()
    });
    world.kill(gateway);
    world.run(AUTHORITY, "gridspan dismiss d");
    let invite_successor =
        format!("gridspan invite d/gateway/g1={}", world.address("d/gateway/g1"));
    world.fails(AUTHORITY, &invite_successor, "`gridspan revoke d`");

    world.kill(AUTHORITY);
    world.start(gateway);
    world.run(gateway, &format!("gridspan revoke {dora}"));
    let latecomers = [admit(&mut world, eve, ""), admit(&mut world, dora, "--existing")];
    world.kill(gateway);
    let at_a = world.credentials(AUTHORITY);
    at_a.adopt_membership(world.credentials(gateway).membership().unwrap().text()).unwrap();
    assert_eq!(at_a.check_holder(&first_dora), Ok(peer(dora)));
    for holder in latecomers.iter().chain([&revoked]) {
        assert!(at_a.check_holder(holder).is_err(), "{} is let in", holder.peer);
    }

    world.start(AUTHORITY);
    world.run(AUTHORITY, &format!("gridspan revoke d; {invite_successor}"));
    assert!(world.credentials(AUTHORITY).check_holder(&first_dora).is_err());
}

#[test]
fn nodes_follow_their_site_to_a_new_gateway() {
    let mut world = World::whole("");
    world.begin_job("a");
    world.add("b/gateway/g1");
    wait_until("the node has heard", || world.log("b/node/n0").contains("b/gateway/g1"));
    world.run(AUTHORITY, "gridspan dismiss b/gateway/g0");
    world.kill("b/gateway/g0");
    wait_until("the other gateway has certified its members", || {
        let signer = |who| world.credentials(who).holder().sponsors[0].peer;
        ["b/node/n0", "b/replica/r0"].map(signer) == [peer("b/gateway/g1"); 2]
    });
    world.run("b/gateway/g1", "gridspan revoke b/gateway/g0");
    wait_until("it leads", || world.status("")["sites"][1]["leader"]["name"] == "g1");
    world.wait_for_work_at("b");
    world.finish_job();
}

#[test]
fn a_gateway_is_dismissed_only_once_its_nodes_have_joined_its_successor() {
    let (mut world, new) = (World::whole(""), "b/gateway/g1");
    let address = world.address(new);
    world.join(new, &world.invite(&format!("{new}={address}")));
    let mut dismissal = world.shell(AUTHORITY, "gridspan dismiss b/gateway/g0").spawn().unwrap();
    thread::sleep(std::time::Duration::from_secs(3));
    world.start(new);
    assert!(dismissal.wait().unwrap().success());
    world.kill("b/gateway/g0");
    let sponsors = || world.credentials("b/node/n0").holder().sponsors;
    wait_until("the node has renewed", || sponsors()[0].peer == peer(new));
    assert_eq!(sponsors().len(), 1, "a revocation of the old gateway would end the node");
}

#[test]
fn a_gateway_is_dismissed_only_once_its_replicas_have_heard_of_its_successor() {
    let (mut world, replica, new) = (World::whole(""), "b/replica/r0", "b/gateway/g1");
    world.kill(replica);
    world.add(new);
    let mut dismissal = world.shell(AUTHORITY, "gridspan dismiss b/gateway/g0");
    let mut dismissal = dismissal.stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(dismissal.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(said.any(|line| line.contains("Waiting until b/replica/r0")), "it did not wait");
    world.start(replica);
    assert_eq!(Vec::from_iter(said), [""; 0]);
    assert!(dismissal.wait().unwrap().success());
    world.kill("b/gateway/g0");
    wait_until("the replica has renewed", || {
        world.credentials(replica).holder().sponsors[0].peer == peer(new)
    });
}

#[test]
fn a_node_that_hears_of_a_dismissal_before_the_successor_does_is_freed_of_the_old_gateway() {
    let (mut world, node) = (World::founded(""), "b/node/n0");
    let [old, new] = ["b/gateway/g0", "b/gateway/g1"];
    [old, node, new].into_iter().for_each(|who| world.add(who));
    let joinings =
        |world: &World| world.log(node).matches(&format!(r#""joined","gateway":"{new}""#)).count();
    wait_until("the node has joined the successor", || joinings(&world) > 0);
    [node, new].into_iter().for_each(|who| world.kill(who));
    world.run(AUTHORITY, &format!("gridspan dismiss {old}"));
    [old, AUTHORITY].into_iter().for_each(|who| world.kill(who));
    let dismissal = world.credentials(AUTHORITY).membership().unwrap();
    world.credentials(node).adopt_membership(dismissal.text()).unwrap();

    let earlier = joinings(&world);
    [new, node].into_iter().for_each(|who| world.start(who));
    let sponsors = |world: &World| {
        Vec::from_iter(world.credentials(node).holder().sponsors.iter().map(|member| member.peer))
    };
    wait_until("the node has asked the successor", || {
        let has_asked =
            world.log(node).contains("not yet heard") || sponsors(&world)[0] == peer(new);
        has_asked && joinings(&world) > earlier
    });
    world.start(AUTHORITY);
    wait_until("it has renewed", || sponsors(&world)[0] == peer(new));
    assert!(!sponsors(&world).contains(&peer(old)), "its revocation would end the node");
}

/// As a router that forwards a port does. Returns the count of connections.
fn forward(from: &str, to: String) -> Arc<AtomicUsize> {
    let (listener, count) = (TcpListener::bind(from).unwrap(), Arc::new(AtomicUsize::new(0)));
    let counted = count.clone();
    let pour = |mut from: TcpStream, mut to: TcpStream| {
        to.set_nodelay(true).unwrap();
        thread::spawn(move || (copy(&mut from, &mut to).ok(), to.shutdown(Shutdown::Write).ok()));
    };
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let Ok(far) = TcpStream::connect(&to) else { continue };
            counted.fetch_add(1, Relaxed);
            pour(near.try_clone().unwrap(), far.try_clone().unwrap());
            pour(far, near);
        }
    });
    count
}

#[test]
fn a_gateway_behind_a_forwarded_port_joins_two_sites_that_can_only_dial_out() {
    let mut world = World::empty();
    let [a, b, c] = SITES.map(|site| world.address(&format!("{site}/gateway/g0")));
    let outside = format!("{}:7443", world.host("router"));
    let forwarded = forward(&outside, a.clone());
    world.found("", [format!("{a},{outside}"), format!("{b},dial-out"), format!("{c},dial-out")]);
    world.fill();
    world.begin_job("b");
    world.wait_for_work_at("c");
    world.finish_job();
    let links: Vec<Value> =
        serde_json::from_str(&world.run(USER, "gridspan links --json")).unwrap();
    let ends = links.iter().map(|it| format!("{}{}", it["from"], it["to"]).replace('"', ""));
    assert_eq!(ends.collect::<Vec<_>>(), ["ab", "ac", "ba", "ca"]);
    assert!(forwarded.load(Relaxed) >= 4);
    wait_until("the doctor is content", || {
        world.shell(USER, "gridspan doctor").output().unwrap().status.success()
    });
}

#[test]
fn a_cap_holds_by_the_emulators_count() {
    const CAP_MBIT: f64 = 16.0;
    let lab = TestLab::up(BINARY, THREE_SITES);
    for gateway in ["gateway0", "gateway1"] {
        let host = lab.options().host(site("north"), gateway.parse().ok()).unwrap();
        let path = lab.folder().home(&host).join("gridspan.toml");
        let cap = |to| format!("[[cap]]\nto = '{to}'\nmbit = {CAP_MBIT}\n");
        let hours = lab.run("north", "echo $(date -d -5min +%R)-$(date -d +30min +%R)");
        let caps = format!("{}{}hours = '{}'\n", cap("east"), cap("west"), hours.trim());
        fs::write(&path, fs::read_to_string(&path).unwrap() + &caps).unwrap();
    }
    lab.event(r#"{ do = "kill", what = "site", site = "north", for_s = 0.1 }"#);
    wait_until("the site is back", || lab.attempt("north", "gridspan status").status.success());
    lab.run("north", "head -c 20000000 /dev/urandom >input");
    let sent = || ["east", "west"].map(|to| lab.bytes_between("north", to) as f64);
    let (began, before) = (Instant::now(), sent());
    // However the job is shared out, every byte must leave the site to be saved.
    lab.run("north", "gridspan run -i input --split bytes:500000 --reduce concat -o copy -- cat");
    let (after, seconds) = (sent(), began.elapsed().as_secs_f64());
    let bytes = [after[0] - before[0], after[1] - before[1]];
    assert!(bytes[0] + bytes[1] > 20e6, "{bytes:?}");
    for mbit in bytes.map(|bytes| bytes * 8.0 / seconds / 1e6) {
        // The emulator also counts IP and TCP headers.
        assert!(mbit < CAP_MBIT * 1.1, "{mbit} Mb/s on a link of 100 or more");
    }
}

#[test]
fn a_replica_refuses_anothers_log_and_joins_without_it() {
    let (mut world, replica) = (World::whole(""), "b/replica/r0");
    world.run(USER, "gridspan run --id night --tasks 1 --reduce concat -o out -- echo image");
    ["a/replica/r0", replica].into_iter().for_each(|who| world.kill(who));
    let other = world.home("a/replica/r0");
    let copy =
        format!("rm -r $GRIDSPAN_HOME.data; cp -a {}.data $GRIDSPAN_HOME.data", other.display());
    world.run(replica, &copy);
    world.start("a/replica/r0");
    let start = "timeout 60 gridspan replica --data $GRIDSPAN_HOME.data";
    world.fails(replica, start, "holds the log of a/replica/r0");
    world.run(replica, "rm $GRIDSPAN_HOME.data/log");
    world.start(replica);
    wait_for_voters(&world, json!(["a", "b", "c"]));
    assert_eq!(world.run(USER, "gridspan fetch night -o again >&2; cat again"), "image\n");
}
