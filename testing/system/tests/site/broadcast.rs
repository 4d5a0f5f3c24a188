//! A job's files, on their way to every host.

use std::{collections::BTreeSet, fs, path::Path};

use gridspan_lab::testing::{site, wait_until};
use gridspan_model::{Peer, Role, workload::Event};

use crate::{World, noise};

/// Two nodes a host, and links on which the model takes a few seconds.
pub const SLOW_LINKS: &str = r#"
site = [
  { name = "north", nodes = 4, replicas = 1 },
  { name = "east",  nodes = 4, replicas = 1 },
  { name = "west",  nodes = 4, replicas = 1 },
]
link = [
  { between = ["north", "east"], mbit = 30, rtt_ms = 4 },
  { between = ["north", "west"], mbit = 10, rtt_ms = 20 },
  { between = ["east", "west"],  mbit = 30, rtt_ms = 10 },
]
"#;

pub const MODEL_BYTES: u64 = 20_000_000;

/// Each kernel checks its model, says where it found it, and goes on until all six hosts have.
pub fn submit(world: &World) {
    fs::write(world.exported("model"), noise(MODEL_BYTES as usize)).unwrap();
    fs::write(world.exported("survey"), [0; 600]).unwrap();
    let kernel = "cksum < {m}; cd $OUTSIDE; echo {m} >> $(uname -n); \
                  [ $(ls | wc -l) = 6 ] || sleep 2";
    world.submit("job", "-i survey --split bytes:1 -b m=model --reduce concat", kernel);
}

pub fn require_every_host_to_have_had_the_model(world: &World) {
    let expected = world.lab.run("north", "cksum < model").repeat(600);
    assert_eq!(String::from_utf8(world.result("job")).unwrap(), expected);
    assert_eq!(fs::read_dir(world.lab.shared()).unwrap().count(), 6);
}

/// Bytes on the wire also have headers, heartbeats and probes, which grow with the time taken.
const PAYLOAD: &str = "gridspan_link_payload_received_bytes_total";

/// Not counting the folders that are kept for a user's compiled code, so long as they hold no file.
fn is_empty(folder: &Path) -> bool {
    let is_for_code =
        |path: &Path| path.file_name().unwrap().to_string_lossy().starts_with("compiled-");
    entries(folder).all(|path| is_for_code(&path) && holds_no_file(&path))
}

fn holds_no_file(path: &Path) -> bool {
    path.is_dir() && entries(path).all(|entry| holds_no_file(&entry))
}

fn entries(folder: &Path) -> impl Iterator<Item = std::path::PathBuf> {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path())
}

#[test]
fn the_model_enters_each_site_once_lies_once_on_each_host_and_goes_with_the_job() {
    let world = World::new(SLOW_LINKS);
    let before = ["east", "west"].map(|site| (site, world.lab.metric(site, PAYLOAD)));
    submit(&world);
    require_every_host_to_have_had_the_model(&world);
    for (site, before) in before {
        let copies = (world.lab.metric(site, PAYLOAD) - before) as f64 / MODEL_BYTES as f64;
        assert!((1.0..1.1).contains(&copies), "{copies} copies entered {site}");
    }
    for host in fs::read_dir(world.lab.shared()).unwrap() {
        let paths = fs::read_to_string(host.unwrap().path()).unwrap();
        assert_eq!(BTreeSet::from_iter(paths.lines()).len(), 1, "{paths}");
    }
    let folder = world.lab.folder();
    let members = world.lab.processes().unwrap().into_iter().map(|process| process.member);
    for node in members.filter(|member| member.peer.role == Role::Node) {
        let places =
            [folder.data(&node).join("scratch"), folder.host_data(&node.host).join("jobs")];
        wait_until("the job has left nothing", || places.iter().all(|place| is_empty(place)));
    }
}

#[test]
fn the_broadcast_outlasts_dead_and_frozen_leaders_and_a_cut_link() {
    let world = World::new(SLOW_LINKS);
    let before = world.lab.metric("east", PAYLOAD);
    submit(&world);
    let arrived = || (world.lab.metric("east", PAYLOAD) - before) as u64;
    wait_until("the model is on its way", || arrived() > MODEL_BYTES / 10);
    // Slowed, so that the faults find the broadcast under way however busy the machine is.
    world.lab.event(r#"{ do = "link", between = ["north", "east"], mbit = 1 }"#);
    world.lab.event(r#"{ do = "link", between = ["north", "west"], mbit = 0 }"#);
    world.lab.event(r#"{ do = "pause", what = "leader", site = "east" }"#);
    world.lab.event(r#"{ do = "kill", what = "leader", site = "north" }"#);
    let hosts = entries(&world.lab.shared())
        .map(|host| host.file_name().unwrap().to_owned())
        .collect::<Vec<_>>();
    let is_early = !hosts.iter().any(|host| host.to_string_lossy().starts_with("east"));
    assert!(is_early, "the faults came too late: {hosts:?} have the model");
    world.lab.event(r#"{ do = "link", between = ["north", "east"], mbit = 30 }"#);
    require_every_host_to_have_had_the_model(&world);
}

#[test]
fn a_new_leader_takes_the_model_s_pieces_back_from_its_hosts() {
    let world = World::new(SLOW_LINKS);
    let set_links = |mbit| {
        for other in ["north", "west"] {
            let between = format!(r#"between = ["east", "{other}"]"#);
            world.lab.event(&format!(r#"{{ do = "link", {between}, mbit = {mbit} }}"#));
        }
    };
    set_links(10);
    let before = world.lab.metric("east", PAYLOAD);
    submit(&world);
    let copies = |bytes: usize| bytes as f64 / MODEL_BYTES as f64;
    let entered = || copies(world.lab.metric("east", PAYLOAD) - before);
    wait_until("most of the model has entered east", || entered() > 0.7);
    set_links(1);
    let leaders = world.lab.status().unwrap();
    let leader = leaders.leader(site("east")).unwrap();
    let gateways =
        ["gateway0", "gateway1"].map(|name| Peer { name: name.parse().unwrap(), ..leader });
    let survivor = gateways.into_iter().find(|&gateway| gateway != leader).unwrap();
    let survivor_before = world.lab.metric_of(survivor, PAYLOAD);
    let at_fault = entered();
    let kill = r#"{ do = "kill", what = "leader", site = "east" }"#;
    let kill = Event::parse(kill, &world.lab.options().topology).unwrap();
    assert_eq!(world.lab.apply_knowing(&kill, Some(&leaders)).unwrap(), [leader]);
    let entered = || at_fault + copies(world.lab.metric_of(survivor, PAYLOAD) - survivor_before);
    assert!(entered() < 1.0, "the fault came too late, after {} copies", entered());
    set_links(10);
    require_every_host_to_have_had_the_model(&world);
    assert!(entered() < 1.2, "{} copies entered east, {at_fault} before the fault", entered());
}
