//! A site's operator adds and removes store hosts.

use gridspan_lab::testing::wait_until;

use crate::{setup::Hosts, world::*};

#[test]
fn a_sites_operator_adds_a_store_host_hears_of_its_loss_and_dismisses_it() {
    let mut world = World::whole("");
    let operator = "b/gateway/g0";
    let store = "b/store/s0";
    world.fails(operator, "gridspan invite a/store/s0", "only the holder of the root key");
    world.fails(operator, "gridspan dismiss b/store/s0", "there is no b/store/s0");
    world.join(store, &world.run(operator, "gridspan invite b/store/s0"));
    let logs = |world: &World, words: &str, count: usize| {
        wait_until(words, || world.log("b/replica/r0").matches(words).count() >= count)
    };
    let in_use = "mkdir -p mine/shares && touch mine/shares/notes && gridspan store --data mine";
    world.fails(store, in_use, "holds what Gridspan did not put there");
    world.fails(store, "gridspan store --data empty --replica r7", "has no replica r7");
    world.run(
        store,
        "mkdir -p $GRIDSPAN_HOME.data; cd $GRIDSPAN_HOME.data; echo mine | tee probe replica.draft",
    );
    world.start(store);
    logs(&world, "a store host has joined", 1);

    world.kill(store);
    wait_until("doctor names it", || {
        let report = said(&world.shell(operator, "gridspan doctor").output().unwrap());
        report.contains("start `gridspan store` on its host")
    });
    world.run(operator, "gridspan upgrade status | grep 'store *no answer'");
    world.start(store);
    logs(&world, "a store host has joined", 2);

    world.run(operator, "gridspan dismiss b/store/s0");
    logs(&world, "a store host has left", 2);
    wait_until("the host is cut off", || {
        let log = world.log("b/replica/r0");
        log.matches("a store host has left").count()
            == log.matches("a store host has joined").count()
    });
    assert_eq!(world.run(store, "cd $GRIDSPAN_HOME.data; cat probe replica.draft"), "mine\nmine\n");
}

#[test]
fn a_store_hosts_folder_serves_its_successor_but_no_other_consortium() {
    let found = |mut world: World| {
        let addresses = SITES.map(|site| world.address(&format!("{site}/gateway/g0")));
        world.found("", addresses);
        world.fill();
        world
    };
    let mut world = World::empty();
    let sites = SITES
        .map(|site| describe_site(site, &world.address(&format!("{site}/gateway/g0")), &["r0"]));
    std::fs::write(world.path("draft.toml"), sites.concat()).unwrap();
    world.run(AUTHORITY, "gridspan init --folder draft draft.toml; cp -a offline unused-root");
    let mut world = found(world);
    let disk = world.path("disk");
    let run = format!("gridspan store --data {}", disk.display());
    let admit = |world: &mut World, store: &str| {
        world.join(store, &world.run("b/gateway/g0", &format!("gridspan invite {store}")))
    };
    for (earlier, store) in ["b/store/s0", "b/store/s1"].into_iter().enumerate() {
        admit(&mut world, store);
        world.adopt(store, world.shell(store, &format!("exec {run}")).spawn().unwrap());
        let joinings = || world.log("b/replica/r0").matches("a store host has joined").count();
        wait_until("the host has joined", || joinings() > earlier);
        world.kill(store);
    }
    for has_the_same_root in [false, true] {
        let other = World::empty();
        if has_the_same_root {
            other.run(USER, &format!("cp -a {} offline", world.path("unused-root").display()));
        }
        let mut other = found(other);
        admit(&mut other, "b/store/s0");
        other.fails("b/store/s0", &format!("timeout 60 {run}"), "the data of another consortium");
    }
}

#[test]
fn a_store_host_has_its_sites_ports_and_no_room_without_inodes_and_leaves_with_its_replica() {
    let mut world = World::whole("");
    let (operator, store) = ("b/gateway/g0", "b/store/s0");
    world.kill(operator);
    world.run(operator, "sed -i '1i ports = \"24000-24499\"' $GRIDSPAN_HOME/gridspan.toml");
    world.start(operator);
    world.join(store, &world.run(operator, "gridspan invite b/store/s0"));
    world.run(store, "grep 24000-24499 $GRIDSPAN_HOME/gridspan.toml");
    world.run(store, "sed -i s/24000-24499/24500-24999/ $GRIDSPAN_HOME/gridspan.toml");
    world.join(store, &world.run(operator, "gridspan invite b/store/s0"));
    world.run(store, "grep 24500-24999 $GRIDSPAN_HOME/gridspan.toml");

    let start = "mkdir disk; exec unshare -rm sh -ec 'mount -t tmpfs -o size=1g,nr_inodes=1000 none disk
        (cd disk; seq 920 | xargs touch); exec gridspan store --data disk/store' 2>$GRIDSPAN_HOME.log";
    world.adopt(store, world.shell(store, start).spawn().unwrap());
    wait_until("it joins", || world.log("b/replica/r0").contains("a store host has joined"));
    assert!(world.log("b/replica/r0").contains(r#""free_bytes":0,"#));

    world.add("b/replica/r1");
    wait_until("four replicas vote", || {
        let wait = world.shell(AUTHORITY, "gridspan upgrade wait").output().unwrap();
        said(&wait).contains("All 4 replicas")
    });
    world.run(AUTHORITY, "gridspan dismiss b/replica/r0; gridspan upgrade wait --timeout 60s");
}

#[test]
fn a_store_host_stays_one_under_a_secret_and_frees_old_scratch() {
    let mut hosts = Hosts::whole("");
    let folder = hosts.0.host("store");
    let world = &hosts.0;
    let join = format!(
        "{} | gridspan join --home {folder}/store -",
        hosts.order("b", "invite b/store/s0")
    );
    world.run("", &format!("{join}; {}; test ! -e {folder}/node", hosts.command("b", &folder)));
    let scratch = format!("{folder}/store-data/partials/999/.tmpAb3dEf");
    let restart = format!(
        "gridspan down --folder {folder}; install -D /dev/null {scratch}; gridspan up --folder {folder}"
    );
    // Its replica would have the whole folder of a job that is not open removed.
    world.run("", &format!("gridspan down --folder {}; {restart}", hosts.host("b")));
    wait_until("the scratch file is freed", || !world.path(&scratch).exists());
}
