//! All of a site's gateways carry its bulk, and its own files pass through none.

use gridspan_model::workload::GatewaySpec;

use super::*;

const GATEWAYS: [&str; 3] = ["gateway0", "gateway1", "gateway2"];
const INPUT_BYTES: usize = 60_000_000;
const JOB: &str = "--split bytes:500000 --reduce concat";

/// The gateways are far slower than the links.
fn with_slow_gateways() -> World {
    let gateways = GatewaySpec { count: 3, mbit: Some(30.0) };
    let world = World::with(ONE_BUSY_SITE, |options| options.topology.gateways = gateways);
    let links = || world.lab.run("north", "gridspan links");
    wait_until("all are measured", || links().matches("The gateways of").count() == 3);
    world
}

/// Writes the input, and returns what `sha256sum` makes of its chunks.
fn write_input(world: &World, folder: PathBuf) -> Vec<u8> {
    let input = noise(INPUT_BYTES);
    fs::write(folder.join("input"), &input).unwrap();
    fs::write(world.outside("copy"), &input).unwrap();
    let sums = format!("split -b 500000 --filter sha256sum {}", world.outside("copy").display());
    world.lab.run("north", &sums).into_bytes()
}

/// By the host's own count.
fn received_bytes(world: &World, host: &str) -> usize {
    let host = world.host(host);
    let mut awk = world.lab.exec_on(host.site, host.name, "awk");
    let output = awk.args(["/eth0/ { print $2 }", "/proc/net/dev"]).output().unwrap();
    String::from_utf8_lossy(&output.stdout).trim().parse().unwrap()
}

fn received_during(world: &World, work: impl FnOnce()) -> [usize; 3] {
    let before = GATEWAYS.map(|host| received_bytes(world, host));
    work();
    [0, 1, 2].map(|index| received_bytes(world, GATEWAYS[index]) - before[index])
}

#[test]
fn every_gateway_brings_in_its_part_of_a_survey_and_they_are_named_as_the_limit() {
    let world = with_slow_gateways();
    let sums = write_input(&world, world.lab.dir(site("east")));
    let received = received_during(&world, || {
        world.submit("sums", &format!("--input east:input {JOB}"), "sha256sum");
        // At these rates the job lasts five seconds or more.
        let status = || world.lab.run("north", "gridspan status sums");
        wait_until("the limit is named", || status().contains("bottleneck: the gateways of"));
        assert!(world.result("sums") == sums);
    });
    assert!(received.iter().all(|&bytes| bytes > INPUT_BYTES / 5), "{received:?}");
    assert!(received.iter().sum::<usize>() < INPUT_BYTES * 3 / 2, "{received:?}");
}

/// East has the model, which all of its gateways see or only one, and north computes.
#[test]
fn a_model_is_striped_over_the_gateways_at_both_ends() {
    const MODEL_BYTES: usize = 12_000_000;
    let world = with_slow_gateways();
    let host = world.lab.options().host(site("east"), "gateway1".parse().ok()).unwrap();
    let folders = [world.lab.dir(site("east")), world.lab.folder().host_export(&host)];
    fs::write(world.exported("input"), [0]).unwrap();
    for (number, folder) in folders.iter().enumerate() {
        let (id, model) = (format!("job{number}"), noise(MODEL_BYTES + number));
        let path = folder.join(format!("model{number}"));
        fs::write(&path, &model).unwrap();
        fs::write(world.outside("copy"), &model).unwrap();
        let job = format!("--input input {JOB} -b m=east:{}", path.display());
        let received = received_during(&world, || {
            world.submit(&id, &job, "cmp {m} $OUTSIDE/copy && echo same");
            assert_eq!(world.result(&id), b"same\n");
        });
        // The leader is handed all of it, whichever way it comes.
        let through_others = received.iter().sum::<usize>() - received.iter().max().unwrap();
        assert!(through_others > MODEL_BYTES * 2 / 5, "{received:?}");
    }
}

/// The gateways of north stand in for their leader, and the host that has the model passes none on.
#[test]
fn a_striped_model_that_one_compute_host_holds_reaches_every_host_of_its_own_site() {
    let world = with_slow_gateways();
    let model = noise(INPUT_BYTES / 3);
    let path = world.lab.folder().host_export(&world.host("host0")).join("model");
    fs::write(&path, &model).unwrap();
    fs::write(world.outside("copy"), &model).unwrap();
    let kernel = "cmp {m} $OUTSIDE/copy || exit 1; cd $OUTSIDE; touch $(uname -n); \
                  until [ -e north-host0 -a -e north-host1 ]; do sleep 0.1; done; echo same";
    let job = format!("--tasks 40 --sites north,east --reduce concat -b m={}", path.display());
    let received = received_during(&world, || {
        world.submit("job", &job, kernel);
        assert_eq!(world.result("job"), b"same\n".repeat(40));
    });
    let carriers = received.iter().filter(|&&bytes| bytes > 1 << 20);
    assert!(carriers.count() >= 2, "{received:?}");
}

#[test]
fn a_model_arrives_although_gateways_that_carry_it_die_or_freeze() {
    let world = with_slow_gateways();
    let model = noise(INPUT_BYTES / 3);
    fs::write(world.lab.dir(site("east")).join("model"), &model).unwrap();
    fs::write(world.outside("copy"), &model).unwrap();
    fs::write(world.exported("input"), [0]).unwrap();
    let before = world.lab.bytes_between("east", "north");
    let job = format!("--input input {JOB} -b m=east:model");
    world.submit("job", &job, "cmp {m} $OUTSIDE/copy && echo same");
    wait_until("it is on its way", || {
        world.lab.bytes_between("east", "north") > before + 2_000_000
    });
    world.lab.event("{ do = 'pause', what = 'gateway', site = 'north' }");
    world.lab.event("{ do = 'kill', what = 'gateway', site = 'east' }");
    assert_eq!(world.result("job"), b"same\n");
}

#[test]
fn a_gateway_that_dies_or_freezes_at_either_end_costs_only_its_chunks() {
    let world = with_slow_gateways();
    let sums = write_input(&world, world.lab.dir(site("east")));
    let kernel = "touch $OUTSIDE/began; until test -e $OUTSIDE/go; do sleep 0.1; done; sha256sum";
    let received = received_during(&world, || {
        let before = received_bytes(&world, GATEWAYS[2]);
        world.submit("sums", &format!("--input east:input {JOB}"), kernel);
        world.wait_for_word("began");
        wait_until("chunks wait there", || {
            received_bytes(&world, GATEWAYS[2]) > before + 1_000_000
        });
        world.lab.event("{ do = 'pause', what = 'gateway', site = 'north' }");
        world.lab.event("{ do = 'kill', what = 'gateway', site = 'east' }");
        fs::write(world.outside("go"), "").unwrap();
        assert!(world.result("sums") == sums);
    });
    assert!(received.iter().sum::<usize>() < INPUT_BYTES * 3 / 2, "{received:?}");
}

#[test]
fn nodes_read_their_own_sites_files_from_the_host_that_has_them() {
    let world = with_slow_gateways();
    let folder = world.lab.folder().host_export(&world.host("host0"));
    let sums = write_input(&world, folder.clone());
    let before = received_bytes(&world, "host1");
    // The other host is to compute a quarter of the chunks, however slowly it starts.
    fs::write(world.outside("north-host1"), "").unwrap();
    let kernel = "cd $OUTSIDE; host=$(uname -n); echo >>$host; \
                  until [ $host = north-host1 -o $(wc -l <north-host1) -ge 30 ]; do sleep .05; done; \
                  sleep 0.02; sha256sum";
    let received = received_during(&world, || {
        let input = format!("--input {} {JOB}", folder.join("input").display());
        world.submit("sums", &input, kernel);
        assert!(world.result("sums") == sums);
    });
    let at_host = received_bytes(&world, "host1") - before;
    assert!(at_host > INPUT_BYTES / 5, "{at_host} bytes");
    assert!(received.iter().sum::<usize>() < INPUT_BYTES / 4, "{received:?}");
}

#[test]
fn samples_are_compressed_on_their_way_over_a_full_link_and_arrive_unchanged() {
    let world = World::new(&ONE_BUSY_SITE.replace("200", "20"));
    // As from a recorder of 16 bits. Only one gateway sees them, so the other relays.
    let mut input = noise(INPUT_BYTES / 2 + 3);
    input.chunks_mut(4).for_each(|sample| sample[2..].fill(0));
    let host = world.lab.options().host(site("east"), "gateway1".parse().ok()).unwrap();
    let path = world.lab.folder().host_export(&host).join("input");
    fs::write(&path, &input).unwrap();
    fs::write(world.outside("copy"), &input).unwrap();
    let sums = format!("split -b 500001 --filter sha256sum {}", world.outside("copy").display());
    let sent = || ["east", "west"].map(|from| world.lab.bytes_between(from, "north")).iter().sum();
    let before: u64 = sent();
    let job = format!("--input east:{} --split bytes:500001 --reduce concat", path.display());
    world.submit("sums", &job, "sha256sum");
    assert!(world.result("sums") == world.lab.run("north", &sums).into_bytes());
    assert!(sent() - before < input.len() as u64 * 9 / 10, "{} bytes", sent() - before);
}

/// A chunk takes seconds to cross, and the slots catch up with those that are being read ahead.
#[test]
#[ignore = "it shows an open bug, and runs from testing/known-bugs"]
fn a_chunk_that_the_slots_catch_up_with_crosses_a_thin_link_once() {
    const BYTES: u64 = 24_000_000;
    let thin = ONE_BUSY_SITE.replace("200", "8");
    let world = World::new(&thin);
    let sent = || ["east", "west"].map(|from| world.lab.bytes_between(from, "north")).iter().sum();
    let padding = || world.lab.metric("north", "gridspan_link_padding_received_bytes_total") as u64;
    fs::write(world.lab.dir(site("east")).join("input"), noise(BYTES as usize)).unwrap();
    let sums = world.lab.run("east", "split -b 2000000 --filter sha256sum input");
    // In this order, no padding is subtracted that the links have not counted.
    let before: u64 = sent();
    let padding_before = padding();
    world.submit("sums", "--input east:input --split bytes:2000000 --reduce concat", "sha256sum");
    assert!(world.result("sums") == sums.into_bytes());
    let padded = padding() - padding_before;
    let copies = (sent() - before - padded) as f64 / BYTES as f64;
    assert!((1.0..1.1).contains(&copies), "{copies} copies crossed, and {padded} bytes of padding");
}

/// Only a site's first gateway probes, and its links fall short together at that gateway's limit.
#[test]
fn one_gateway_s_limit_is_not_taken_for_an_uplink() {
    let world = with_slow_gateways();
    let links = world.lab.run("north", "gridspan links");
    assert!(!links.contains(" share "), "{links}");
}

#[test]
fn an_uplink_is_found_through_a_gateway_that_could_carry_far_more() {
    let world = World::new(&ONE_BUSY_SITE.replace("nodes = 4,", "nodes = 4, uplink_mbit = 30,"));
    let links = || world.lab.run("north", "gridspan links");
    wait_until("the gateways are measured", || links().contains("The gateways of north"));
    for holder in ["east", "west"] {
        fs::write(world.lab.dir(site(holder)).join("input"), noise(8_000_000)).unwrap();
    }
    world.submit("job", &format!("-i east:input -i west:input {JOB}"), "cksum");
    world.result("job");
    let links = links();
    assert!(links.contains("north share"), "{links}");
}

#[test]
fn a_long_command_line_reaches_a_site_behind_thin_links() {
    let far = ONE_BUSY_SITE.replace("nodes = 4, replicas = 1", "nodes = 4, replicas = 0");
    let far = far.replace(
        "0, replicas = 1 },\n]",
        "0, replicas = 1 },\n{ name = 'south', nodes = 0, replicas = 1 }]",
    );
    let far = far
        .replace("link = [", "link = [{ between = ['south', 'east'], mbit = 1000, rtt_ms = 4 },");
    let world = World::new(&far.replacen("mbit = 200", "mbit = 8", 2));
    let words = "$(for _ in $(seq 9); do printf '%0100000d ' 0; done)";
    let job = format!("--tasks 1 --reduce concat -o out -- sh -c 'echo $#' sh {words}");
    assert_eq!(
        world.lab.run("east", &format!("timeout 100 gridspan run {job} >&2; cat out")),
        "9\n"
    );
}
