//! A job's files are damaged on a disk while the job runs.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::PathBuf,
};

use gridspan_lab::testing::{site, wait_until};
use gridspan_model::Role;

use crate::{ONE_BUSY_SITE, World, broadcast, noise};

fn submit(world: &World, kernel: &str) {
    fs::write(world.exported("model"), noise(1_000_000)).unwrap();
    world.submit("job", "-i letters --split bytes:1 -b m=model --reduce concat", kernel);
}

#[test]
fn a_host_s_copy_that_is_written_to_is_replaced_and_nothing_made_from_it_counts() {
    let world = World::new(ONE_BUSY_SITE);
    let kernel = "cd $OUTSIDE; if mkdir once; then echo {m} > draft; mv draft copy; \
                  until [ -e damaged ]; do sleep 0.02; done; fi; cksum < {m}";
    submit(&world, kernel);
    world.wait_for_word("copy");
    let copy = fs::read_to_string(world.outside("copy")).unwrap();
    File::options().write(true).open(copy.trim()).unwrap().write_all_at(b"damaged", 0).unwrap();
    fs::write(world.outside("damaged"), "").unwrap();
    let expected = world.lab.run("north", "cksum < model").repeat(16);
    assert_eq!(String::from_utf8(world.result("job")).unwrap(), expected);
}

#[test]
fn a_kernel_that_always_writes_to_the_model_fails_its_job() {
    let world = World::new(ONE_BUSY_SITE);
    submit(&world, "chmod u+w {m}; printf damaged | dd of={m} conv=notrunc");
    let failure = world.failure("job");
    assert!(failure.contains("Read-only file system"), "{failure}");
}

#[test]
fn a_gateway_whose_copy_rots_passes_none_of_the_damage_on() {
    let world = World::new(broadcast::SLOW_LINKS);
    let set_links = |mbit| {
        for other in ["east", "west"] {
            let between = format!(r#"between = ["north", "{other}"]"#);
            world.lab.event(&format!(r#"{{ do = "link", {between}, mbit = {mbit} }}"#));
        }
    };
    set_links(1);
    broadcast::submit(&world);
    let north_has_it = || fs::read_dir(world.lab.shared()).unwrap().next().is_some();
    wait_until("a host at the origin has the model", north_has_it);
    let copies = copies_at_north(&world);
    assert!(!copies.is_empty(), "no gateway at the origin has a copy");
    let zeros = vec![0; broadcast::MODEL_BYTES as usize];
    for copy in copies {
        File::options().write(true).open(copy).unwrap().write_all_at(&zeros, 0).unwrap();
    }
    set_links(30);
    broadcast::require_every_host_to_have_had_the_model(&world);
}

/// One host has the model while the other is frozen, and so must send it to the other later.
#[test]
fn a_host_whose_copy_rots_passes_none_of_the_damage_on() {
    let world = World::without_host_memory(ONE_BUSY_SITE);
    world.signal_nodes("host1", "STOP");
    // The first host's kernels have read their model before it rots, and then wait.
    let kernel = "cksum < {m}; cd $OUTSIDE; echo {m} >> $(uname -n); \
                  until [ -e north-host1 ]; do sleep 0.02; done";
    submit(&world, kernel);
    let said = || fs::read_to_string(world.outside("north-host0")).unwrap_or_default();
    wait_until("both nodes of the first host compute", || said().lines().count() >= 2);
    let copy = PathBuf::from(said().lines().next().unwrap());
    let (file, sealed) =
        (File::options().write(true).open(&copy).unwrap(), copy.metadata().unwrap());
    file.write_all_at(b"rotten", 0).unwrap();
    file.set_modified(sealed.modified().unwrap()).unwrap();
    // Started afresh by the lab, its nodes have no order but to ask the first host.
    world.signal_nodes("host1", "KILL");
    let expected = world.lab.run("north", "cksum < model").repeat(16);
    assert_eq!(String::from_utf8(world.result("job")).unwrap(), expected);
}

/// A gateway's copy has no name, so it is reached through the gateway's descriptors.
fn copies_at_north(world: &World) -> Vec<PathBuf> {
    let members = world.lab.processes().unwrap().into_iter().map(|process| process.member);
    let gateways =
        members.filter(|it| (it.peer.site, it.peer.role) == (site("north"), Role::Gateway));
    let folders: Vec<_> = gateways.map(|gateway| world.lab.folder().data(&gateway)).collect();
    let is_copy = |path: &PathBuf| {
        path.read_link().is_ok_and(|target| folders.iter().any(|it| target.starts_with(it)))
            && path.metadata().is_ok_and(|about| about.len() == broadcast::MODEL_BYTES)
    };
    let processes = fs::read_dir("/proc").unwrap().flatten();
    let open = processes.flat_map(|process| fs::read_dir(process.path().join("fd"))).flatten();
    open.flatten().map(|entry| entry.path()).filter(is_copy).collect()
}
