//! A cropped model's tiles, on their way from the gateways to a site's hosts.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::PathBuf,
};

use gridspan_lab::testing::wait_until;
use walkdir::WalkDir;

use crate::{ONE_BUSY_SITE, World, noise};

const HOSTS: usize = 6;
const NODES: usize = 2 * HOSTS;
const TILES: usize = 64;
const TILE_BYTES: usize = 64 << 10;
const MODEL_BYTES: usize = TILES * TILE_BYTES;

/// A site of several hosts, with a model.
fn world(is_in_memory: bool) -> World {
    let topology = ONE_BUSY_SITE.replace("nodes = 4", &format!("nodes = {NODES}"));
    let world = World::with(&topology, |options| {
        options.hosts = HOSTS as u32;
        options.in_memory = is_in_memory;
    });
    fs::write(world.exported("model"), noise(MODEL_BYTES)).unwrap();
    world
}

/// Starts a job whose chunks each read the model up to one of these tiles. Returns the right result, once
/// every node has a kernel that waits for the word `go`.
fn start(world: &World, last_tiles: &[usize]) -> Vec<u8> {
    let ends = Vec::from_iter(last_tiles.iter().map(|tile| (tile * TILE_BYTES).to_string()));
    let boxes = String::from_iter(ends.iter().map(|end| format!("0:{end}\n")));
    fs::write(world.exported("boxes"), boxes).unwrap();
    let crop = format!("-b m=model --crop m=u8:{MODEL_BYTES}:boxes");
    let kernel = "touch $OUTSIDE/$GRIDSPAN_CHUNK; \
                  until [ -e $OUTSIDE/go ]; do sleep .05; done; cksum <{m}";
    world.submit("job", &format!("--tasks {} {crop} --reduce concat", ends.len()), kernel);
    wait_until("every node runs a kernel", || {
        fs::read_dir(world.lab.shared()).unwrap().count() >= NODES
    });
    let reference = format!("for end in {}; do head -c $end model | cksum; done", ends.join(" "));
    world.lab.run("north", &reference).into_bytes()
}

/// Those of all hosts.
fn tile_files(world: &World) -> Vec<PathBuf> {
    let entries = WalkDir::new(world.lab.folder().host_memory()).into_iter().flatten();
    let tiles = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with("tile-"));
    tiles.map(|entry| entry.into_path()).collect()
}

#[test]
fn hosts_get_tiles_from_each_other_and_hold_them_once_in_memory_until_the_job_ends() {
    let world = world(false);
    let expected = start(&world, &[TILES; NODES]);
    assert_eq!(tile_files(&world).len(), HOSTS * TILES);
    fs::write(world.outside("go"), "").unwrap();
    assert_eq!(world.result("job"), expected);
    // A host whose parent stalls for seconds asks a gateway too, so the bound is not one model.
    let sent = world.lab.metric("north", "gridspan_tile_bytes_sent_to_hosts_total");
    assert!((MODEL_BYTES..=HOSTS / 2 * MODEL_BYTES).contains(&sent), "{sent} bytes");
    wait_until("the job has left no tile", || tile_files(&world).is_empty());
}

#[test]
fn damaged_tiles_and_frozen_or_dead_hosts_cost_a_cropped_job_only_time() {
    let world = world(false);
    let expected = start(&world, &Vec::from_iter(1..=TILES));
    let tiles = tile_files(&world);
    assert!(tiles.len() >= HOSTS);
    for tile in tiles {
        File::options().write(true).open(tile).unwrap().write_all_at(b"rotten", 9).unwrap();
    }
    for (host, signal) in [("host0", "STOP"), ("host1", "STOP"), ("host2", "KILL")] {
        world.signal_nodes(host, signal);
    }
    fs::write(world.outside("go"), "").unwrap();
    assert_eq!(world.result("job"), expected);
}

#[test]
fn gateways_share_the_reading_and_none_that_stands_in_gives_tiles_of_another_version() {
    // No write through a mapping changes a file's stamp there.
    let world = world(true);
    let file = File::options().read(true).write(true).open(world.exported("model")).unwrap();
    // SAFETY: nothing changes the file's length while it is mapped.
    let mut model = unsafe { memmap2::MmapMut::map_mut(&file) }.unwrap();
    model.reverse();
    let expected = start(&world, &Vec::from_iter(1..=TILES));
    wait_until("each gateway has read its half", || {
        let gateways = ["gateway0", "gateway1"].map(|name| world.host(name).peer());
        let read_by = |gateway| world.lab.metric_of(gateway, "gridspan_file_bytes_read_total");
        gateways.into_iter().all(|gateway| read_by(gateway) >= MODEL_BYTES / 2)
    });
    model.reverse();
    world.lab.event(r#"{ do = "kill", what = "gateway", site = "north" }"#);
    fs::write(world.outside("go"), "").unwrap();
    // The leader may have had all the tiles that the other gateway was to cut.
    match world.lab.attempt("north", "timeout 120 gridspan wait job").status.success() {
        true => assert_eq!(world.result("job"), expected),
        false => {
            let failure = world.failure("job");
            assert!(failure.contains("the file `m`: it has changed"), "{failure}");
        }
    }
}

#[test]
fn a_cropped_job_outlasts_the_gateway_that_has_half_of_its_model() {
    let world = world(false);
    let expected = start(&world, &Vec::from_iter(1..=TILES));
    world.lab.event(r#"{ do = "pause", what = "gateway", site = "north" }"#);
    fs::write(world.outside("go"), "").unwrap();
    assert_eq!(world.result("job"), expected);
}
