//! One file, one secret a site, and one command a host.

use std::{fs, thread};

use gridspan_lab::testing::wait_until;

use crate::world::*;

/// Stops the daemons, which outlive the commands that started them.
pub struct Hosts(pub World, pub Vec<(&'static str, String)>);

impl Hosts {
    /// Every loopback address is this machine's, so each host is told its own.
    pub fn command(&self, site: &str, host: &str) -> String {
        format!("gridspan up --folder {host} --host {host} secrets/{site}.secret")
    }

    /// A site whose one listed host has a gateway and a replica.
    pub fn describe(&mut self, site: &'static str) -> String {
        let host = self.0.host(site);
        self.1.push((site, host.clone()));
        let export = self.0.path("export");
        describe_site(site, &format!("{host}:7400"), &[])
            + &format!("replicas.r0 = '{host}'\nexports = [{export:?}]\nlisten = '{host}:7400'\n")
            + "node.cores = 1\n"
    }

    pub fn init(&self, file: &str) {
        fs::write(self.0.path("consortium.toml"), file).unwrap();
        let first = &self.1[0].1;
        let init = format!("gridspan init --folder {first} consortium.toml");
        self.0.run("", &format!("{init}; mkdir -p secrets; mv {first}/secrets/* secrets"));
    }

    /// Three sites, each with one host that has every role, and a user. The root key is offline.
    pub fn whole(options: &str) -> Self {
        let mut hosts = Self(World::empty(), Vec::new());
        let file = String::from_iter(SITES.map(|site| hosts.describe(site)));
        fs::write(hosts.0.path("consortium.toml"), file).unwrap();
        let init = format!("gridspan init --folder offline {options} consortium.toml");
        hosts.0.run("", &format!("{init}; mv offline/secrets .; seq 999 >export/input"));
        hosts.on_all(|site, host| format!("{} --node", hosts.command(site, host)));
        hosts.admit(USER);
        hosts.wait_for_voters(3);
        hosts
    }

    pub fn on_all(&self, script: impl Fn(&str, &str) -> String) {
        thread::scope(|scope| {
            for (site, host) in &self.1 {
                let script = script(site, host);
                scope.spawn(move || self.0.run("", &script));
            }
        });
    }

    pub fn host(&self, site: &str) -> &str {
        &self.1.iter().find(|(at, _)| *at == site).unwrap().1
    }

    /// The command with which the site's operator gives an order.
    pub fn order(&self, site: &str, order: &str) -> String {
        format!("gridspan {order} --home {}/gateway", self.host(site))
    }

    pub fn admit(&self, user: &str) {
        let invite = self.order(&user[..1], &format!("invite {user}"));
        self.0.run(user, &format!("{invite} | gridspan join -"));
    }

    pub fn copy_input(&self, user: &str, id: &str, options: &str) {
        let job =
            format!("--id {id} {options} -i a:input --split bytes:999 --reduce concat -o {id}");
        self.0.run(user, &format!("timeout 120 gridspan run {job} -- cat; cmp {id} export/input"));
    }

    pub fn wait_for_voters(&self, count: usize) {
        wait_until(&format!("{count} replicas vote"), || {
            let status = self.0.status("");
            let replicas = status["replicas"].as_array().into_iter().flatten();
            replicas.filter(|it| it["voting"] == true).count() == count
        });
    }
}

impl Drop for Hosts {
    fn drop(&mut self) {
        let down = "for it in */hostname; do gridspan down --folder ${it%/*} & done; wait";
        let _ = self.0.shell("", down).output();
    }
}

#[test]
fn hosts_start_in_any_order_and_a_secret_serves_each_listed_place_once() {
    let mut hosts = Hosts(World::empty(), Vec::new());
    let mut file = String::from_iter(SITES.map(|site| hosts.describe(site)));
    hosts.init(&file);
    hosts.1.push(("c", "compute".into()));
    let (world, [first, _, third, _]) = (&hosts.0, [0, 1, 2, 3].map(|at| hosts.1[at].1.clone()));
    thread::scope(|scope| {
        for (site, host) in hosts.1.iter().rev() {
            let command = hosts.command(site, host);
            scope.spawn(move || world.run("", &command));
        }
    });
    let operate = |order: &str| format!("gridspan {order} --home {first}/gateway");
    world.run(USER, &format!("{} | gridspan join -", operate(&format!("invite {USER}"))));

    // A kernel can read neither the secret nor the folder of keys.
    let peek = "sh -c 'cat; cat $0/secrets/c.secret $0/compute/hostname; true' $PWD";
    let job = "--id job --input a:input --split bytes:99 --reduce concat";
    hosts.wait_for_voters(3);
    let show = |folder: &str| {
        format!(
            "gridspan down --folder compute; sed -i \"s|^readable.*|readable = ['{folder}']|\" compute/node/gridspan.toml
             gridspan up --folder compute"
        )
    };
    world.fails(USER, &show("$PWD"), "`readable` would show");
    world.run(USER, &show("$PWD/secrets"));
    world.run(
        USER,
        &format!(
            "seq 99 >export/input; gridspan run {job} -o copy -- {peek}; cmp copy export/input"
        ),
    );
    let again = world.run("", &format!("cat {third}/*.pid; {} >&2", hosts.command("c", &third)));
    assert_eq!(again, world.run("", &format!("cat {third}/*.pid")), "a daemon was started twice");

    // A host that has lost its disk looks like a thief of the secret.
    world.run("", &format!("gridspan down --folder {third}; rm -r {third}/replica{{,-data}}"));
    world.fails("", &hosts.command("c", &third), "has been used");
    let thief = format!("gridspan up --folder thief --host {third} secrets/c.secret");
    world.fails("", &thief, "has been used");
    hosts.init(&file);
    world.fails("", &hosts.command("c", &third), "`gridspan revoke c/replica/r0`");

    world.run("", &operate("revoke c/replica/r0"));
    file += &hosts.describe("d");
    hosts.init(&file);
    hosts.0.run("", &hosts.command("c", &third));
    hosts.wait_for_voters(3);
    hosts.0.run("", &hosts.command("d", &hosts.1[4].1));
    hosts.wait_for_voters(4);
    for host in [&third, &hosts.1[4].1] {
        hosts.0.run("", &format!("grep 'will join as a new one' {host}/replica.log"));
    }
    hosts.0.run(USER, "gridspan renew");
    hosts.0.run(USER, "GRIDSPAN_SITE=d gridspan fetch job -o again; cmp again copy");
}

#[test]
fn a_first_replica_founds_the_log_on_a_disk_of_its_own_and_after_an_interrupted_joining() {
    let mut hosts = Hosts(World::empty(), Vec::new());
    let file = String::from_iter(SITES.map(|site| hosts.describe(site)));
    hosts.init(&file);
    let [second, third] = ["b", "c"].map(|site| hosts.host(site));
    // The third is admitted, and then cannot save what it has been given.
    let obstacle = format!("{third}/replica.joining/gridspan.toml");
    hosts.0.run("", &format!("mkdir -p {second}/replica-data/lost+found {obstacle}/in-the-way"));
    hosts.0.fails("", &hosts.command("c", third), "replica.joining");
    hosts.0.run("", &format!("rm -r {obstacle}"));
    hosts.on_all(|site, host| hosts.command(site, host));
    hosts.admit(USER);
    hosts.wait_for_voters(3);
}

#[test]
fn a_rebuilt_site_founds_no_log_although_its_gateway_has_heard_from_no_other() {
    assert_rebuilt_site_founds_no_log(|hosts| {
        let init = "gridspan init --folder offline consortium.toml; mv offline/secrets/* secrets";
        hosts.0.run("", &hosts.order("a", "revoke c/gateway/g0 --root offline/root"));
        hosts.0.run("", init);
    });
}

#[test]
fn a_site_that_is_rebuilt_by_invitation_founds_no_log_with_its_first_secret() {
    assert_rebuilt_site_founds_no_log(|hosts| {
        let invite = hosts.order("a", "invite c/gateway/g0 --risk-stages --root offline/root");
        hosts.0.run("", &format!("{invite} | gridspan join --home {}/gateway -", hosts.host("c")));
    });
}

#[test]
fn a_log_that_was_founded_by_a_site_rebuilt_while_cut_off_is_dropped_when_it_joins_again() {
    let hosts = Hosts::whole("");
    let (world, lost) = (&hosts.0, hosts.host("c"));
    wait_until("a has heard of every replica", || {
        let home = world.path(hosts.host("a")).join("gateway");
        let known = gridspan_transport::Credentials::load(&home).unwrap().membership().unwrap();
        known.member(peer("c/replica/r0")).is_some()
    });
    hosts.on_all(|_, host| format!("gridspan down --folder {host}"));
    world.run(
        "",
        &format!("rm -r {lost}; {}; gridspan down --folder {lost}", hosts.command("c", lost)),
    );
    world.run("", &format!("gridspan up --folder {}", hosts.host("a")));
    let invite = hosts.order("a", "invite c/gateway/g0 --risk-stages --root offline/root");
    world.run("", &format!("{invite} | gridspan join --again --home {lost}/gateway -"));
    world.run("", &format!("mv {lost}/replica aside; gridspan up --folder {lost}"));
    let invite = hosts.order("c", "invite c/replica/r0");
    world.run("", &format!("{invite} | gridspan join --again --home aside -"));
    world.run("", &format!("mv aside {lost}/replica; gridspan up --folder {lost}"));
    let log = || fs::read_to_string(world.path(lost).join("replica.log")).unwrap();
    wait_until("it drops its log", || log().contains("has had another host"));
    world.run("", &format!("gridspan up --folder {}", hosts.host("b")));
    hosts.wait_for_voters(3);
}

/// Destroys site c, has a place made for its gateway, and starts it while the others are down.
fn assert_rebuilt_site_founds_no_log(make_place: impl FnOnce(&Hosts)) {
    let hosts = Hosts::whole("");
    let (world, lost) = (&hosts.0, hosts.host("c"));
    wait_until("a has heard of every replica", || {
        let known = fs::read_to_string(world.path(hosts.host("a")).join("gateway/membership.toml"));
        let known = gridspan_transport::SignedMembership::open_own(&known.unwrap(), "").unwrap();
        known.member(peer("c/replica/r0")).is_some()
    });
    world.run("", &format!("gridspan down --folder {lost}; rm -r {lost}"));
    make_place(&hosts);
    let others = [hosts.host("a"), hosts.host("b")];
    others.iter().for_each(|host| _ = world.run("", &format!("gridspan down --folder {host}")));
    world.run("", &hosts.command("c", lost));
    others.iter().for_each(|host| _ = world.run("", &format!("gridspan up --folder {host}")));
    let log = || fs::read_to_string(world.path(lost).join("replica.log")).unwrap();
    wait_until("it has read its disk", || {
        log().contains("as a new one") || log().contains("read the log")
    });
    assert!(log().contains("will join as a new one"), "{}", log());
}

#[test]
fn a_cache_folder_goes_to_the_gateway_of_a_host_that_computes_too() {
    let hosts = Hosts::whole("");
    let (world, host) = (&hosts.0, hosts.host("b"));
    world.run("", &format!("gridspan up --folder {host} --cache $PWD/disk"));
    let has_it = |role| {
        let home = gridspan_transport::Home::load(&world.path(host).join(role)).unwrap();
        home.config.cache.iter().flatten().any(|disk| disk.folder == Some(world.path("disk")))
    };
    assert_eq!(["gateway", "node"].map(has_it), [true, false]);
}

#[test]
fn a_mistake_in_the_file_is_named() {
    let (world, good) = (World::empty(), describe_site("a", "a:1", &["r0"]));
    for (file, words) in [
        (good.clone() + "export = []", "unknown field `export`"),
        (good.clone() + "ports = '80-90'", "not a range of ports"),
        (good.clone(), "a consortium of one could save none"),
        (good.repeat(2), "a is described twice"),
        (describe_site("a", "a", &["r0"]), "`a` is not HOST:PORT"),
        (["a", "b"].map(|at| describe_site(at, "b:1,dial-out", &[])).concat(), "must reach one"),
    ] {
        fs::write(world.path("file"), file).unwrap();
        world.fails("", "gridspan init --folder first file", words);
    }
    world.fails("", "gridspan up --folder first", "give its site's secret");
    // As a power cut may leave it.
    world.fails("", ": >first/hostname; gridspan up --folder first", "give its site's secret");
    world.fails(
        "",
        "echo other >first/hostname; gridspan up --folder first",
        "belongs to the host",
    );
}

#[test]
fn ranks_run_on_one_node_that_uses_ipv6_and_on_several_say_why_they_cannot() {
    let world = &mut World::whole("");
    for node in ["b/node/n1", "b/node/n2"] {
        let port = reserve_port();
        let (invitation, name) = (world.invite("b/node"), &node["b/node/".len()..]);
        world.run(node, &format!("gridspan join --name {name} --listen [::1]:{port} {invitation}"));
        world.start(node);
    }
    world.kill("b/node/n0");
    world.wait_for_nodes(4);
    let mpirun = "mkdir -p job; cd job; timeout 100 gridspan mpirun --sites b";
    assert_eq!(world.run(USER, &format!("{mpirun} -n 1 echo ran")), "ran\n");
    world.fails(USER, &format!("{mpirun} -n 2 true"), "need IPv4");
}

#[test]
fn ranks_reach_each_other_between_sites_that_are_all_on_one_loopback_address() {
    let world = &mut World::whole("");
    for site in SITES {
        let (node, address) = (format!("{site}/node/n1"), format!("127.0.0.1:{}", reserve_port()));
        let invitation = world.invite(&format!("{site}/node"));
        world.run(&node, &format!("gridspan join --name n1 --listen {address} {invitation}"));
        world.start(&node);
    }
    world.wait_for_nodes(6);
    SITES.iter().for_each(|site| world.kill(&format!("{site}/node/n0")));
    world.wait_for_nodes(3);
    let ring = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/mpi/ring.cpp");
    for mpi in ["mpich", "openmpi"] {
        let build = format!("mkdir -p job; cd job; mpicxx.{mpi} -o ring {ring}");
        let script = format!("{build}; timeout 100 gridspan mpirun -n 3 ./ring");
        assert_eq!(world.run(USER, &script), "2 3\n", "{mpi}");
    }
}

#[test]
fn a_line_that_is_deleted_from_the_file_goes_back_to_its_default() {
    let hosts = Hosts::whole("");
    let host = hosts.host("a");
    let exports = format!("grep -c /export {host}/gateway/gridspan.toml || true");
    assert_eq!(hosts.0.run("", &exports).trim(), "1");
    let init = "gridspan init --folder offline consortium.toml; mv offline/secrets/* secrets";
    hosts.0.run("", &format!("sed -i /^exports/d consortium.toml; {init}"));
    let names = format!("{host}/gateway/settings-of-the-secret");
    hosts.0.run("", &format!("mv {names} names; touch {names}"));
    hosts.0.fails("", &hosts.command("a", host), "settings-of-the-secret is damaged");
    hosts.0.run("", &format!("mv names {names}"));
    hosts.0.run("", &hosts.command("a", host));
    assert_eq!(hosts.0.run("", &exports).trim(), "0");
}
