//! Jobs' files where room is short, or is taken away.

use std::fs;

use gridspan_lab::testing::{THREE_SITES, TestLab, site, wait_until};
use gridspan_model::Role;

use crate::{ONE_BUSY_SITE, World, noise};

/// On a disk of 128 MiB, a gateway's budget holds one of these and not two.
const MODEL_BYTES: usize = 36_000_000;

fn with_small_disks() -> World {
    World::with_disks(ONE_BUSY_SITE, Some(128))
}

#[test]
fn two_models_that_each_fit_a_gateways_budget_take_turns() {
    let world = with_small_disks();
    let submit = |at: &str| {
        fs::write(world.lab.dir(site(at)).join("model"), noise(MODEL_BYTES)).unwrap();
        let job = "--tasks 1 -b model=model --reduce concat -- sh -c 'wc -c <{model}'";
        format!("gridspan submit --id {at} {job}")
    };
    let submissions = ["east", "west"].map(|at| (at, submit(at)));
    std::thread::scope(|scope| {
        for (at, submission) in &submissions {
            scope.spawn(|| world.lab.run(at, submission));
        }
    });
    for at in ["east", "west"] {
        let script =
            format!("timeout 120 gridspan wait {at} >&2 && gridspan fetch {at} -o size >&2");
        assert_eq!(world.lab.run(at, &format!("{script} && cat size")), format!("{MODEL_BYTES}\n"));
    }
}

/// The first job's model fills both gateways, and the second's begins where the first computes.
#[test]
fn a_job_waits_with_the_sizes_while_anothers_model_fills_a_gateway_that_it_needs() {
    let world = World::with_disks(THREE_SITES, Some(128));
    let gate = world.outside("gate").display().to_string();
    for (at, computing) in [("north", "east"), ("east", "north")] {
        fs::write(world.lab.dir(site(at)).join("model"), noise(MODEL_BYTES)).unwrap();
        let kernel = format!("sh -c 'until [ -e {gate} ]; do sleep .05; done; wc -c <{{model}}'");
        let job = format!("--id {at} --sites {computing} --tasks 1 -b model=model --reduce concat");
        world.lab.run(at, &format!("gridspan submit {job} -- {kernel}"));
    }
    wait_until("the second job says why it waits", || {
        let status = world.lab.attempt("north", "gridspan status east --json").stdout;
        String::from_utf8_lossy(&status).contains("its files need 36000000 bytes at east")
    });
    fs::write(gate, "").unwrap();
    for id in ["north", "east"] {
        assert_eq!(world.result(id), format!("{MODEL_BYTES}\n").as_bytes());
    }
}

#[test]
fn a_model_that_no_gateway_could_ever_hold_is_refused_with_the_sizes() {
    let world = World::with(ONE_BUSY_SITE, |options| {
        options.disk_mib = Some(128);
        options.topology.gateways.count = 1;
    });
    fs::File::create(world.exported("model")).unwrap().set_len(200_000_000).unwrap();
    let model = world.exported("model").display().to_string();
    let job = format!("--tasks 1 -b model={model} --reduce concat -- sh -c 'wc -c <{{model}}'");
    let refused = world.lab.attempt("north", &format!("gridspan submit --id night {job}"));
    let why = String::from_utf8_lossy(&refused.stderr);
    assert_eq!(refused.status.code(), Some(2), "{why}");
    assert!(why.contains("200000000 bytes at north") && why.contains("room for more"), "{why}");
}

#[test]
fn a_model_that_another_job_has_yet_to_make_fails_its_job_if_it_fits_no_gateway() {
    let world = with_small_disks();
    let kernel = "until [ -e $OUTSIDE/gate ]; do sleep .05; done; head -c 10000000 /dev/zero";
    world.submit("model", "--tasks 1 --reduce concat", kernel);
    for (id, bytes) in [("large", 60_000_000), ("small", 2_000_000)] {
        fs::File::create(world.exported(id)).unwrap().set_len(bytes).unwrap();
        let options = format!("--tasks 1 -b model=job:model -b table={id} --reduce concat");
        world.submit(id, &options, "cat {model} {table} | wc -c");
    }
    fs::write(world.outside("gate"), "").unwrap();
    let why = world.failure("large");
    assert!(why.contains("70000000 bytes at north") && why.contains("room for more"), "{why}");
    assert_eq!(world.result("small"), b"12000000\n");
}

/// A chunk goes from its file straight to the nodes of its own site, and through a gateway to others.
#[test]
fn a_chunk_that_fits_no_gateway_runs_at_its_own_site_or_fails_with_the_sizes() {
    let world = World::with(THREE_SITES, |options| {
        (options.disk_mib, options.memory_mib) = (Some(128), Some(16));
    });
    fs::File::create(world.exported("large")).unwrap().set_len(100_000_000).unwrap();
    fs::write(world.exported("small"), "shot").unwrap();
    for (id, options) in [
        ("elsewhere", "-i large --sites east,west"),
        ("anywhere", "-i large"),
        ("small", "-i small --sites east,west"),
    ] {
        world.submit(id, &format!("{options} --split file --reduce concat"), "wc -c");
    }
    let why = world.failure("elsewhere");
    assert!(why.contains("fits no gateway at east, west: 100000000 bytes"), "{why}");
    assert_eq!(world.result("anywhere"), b"100000000\n");
    assert_eq!(world.result("small"), b"4\n");
}

#[test]
fn an_intermediate_output_that_fits_no_gateway_fails_its_job_with_the_sizes() {
    let world = World::with(ONE_BUSY_SITE, |options| {
        (options.disk_mib, options.memory_mib) = (Some(128), Some(16));
    });
    let job = "--tasks 1 --reduce concat --intermediate";
    world.submit("large", job, "head -c 90000000 /dev/zero");
    let why = world.failure("large");
    assert!(why.contains("90000000 bytes of an output would pass through a gateway"), "{why}");
    // This one would fit, but for its job's own model.
    fs::File::create(world.exported("model")).unwrap().set_len(MODEL_BYTES as u64).unwrap();
    world.submit("beside", &format!("{job} -b model=model"), "head -c 50000000 /dev/zero");
    let why = world.failure("beside");
    assert!(why.contains("50000000 bytes of an output") && why.contains("beside"), "{why}");
    world.submit("small", &format!("{job} -b model=model"), "echo shot");
    world.submit("reader", "-i job:small --split file --reduce concat", "cat");
    assert_eq!(world.result("reader"), b"shot\n");
}

#[test]
fn a_reader_gives_its_models_room_to_the_repair_for_which_it_waits() {
    let world = World::with(THREE_SITES, |options| {
        options.disk_mib = Some(128);
        options.topology.gateways.count = 1;
    });
    for name in ["filter", "velocity"] {
        fs::write(world.exported(name), noise(MODEL_BYTES)).unwrap();
    }
    world.submit(
        "clean",
        "--tasks 6 -b model=filter --reduce concat --intermediate",
        "touch $OUTSIDE/$GRIDSPAN_SITE; until [ -e $OUTSIDE/west ]; do sleep .05; done; echo $GRIDSPAN_CHUNK",
    );
    world.lab.run("north", "timeout 120 gridspan wait clean");
    world.lab.event(r#"{ do = "kill", what = "site", site = "west" }"#);
    wait_until("there is a scheduler", || {
        world.lab.attempt("north", "gridspan status clean").status.success()
    });
    world.submit("image", "-i job:clean --split file -b model=velocity --reduce concat", "cat");
    world.lab.run("north", "timeout 300 gridspan wait image");
    assert_eq!(world.result("image"), b"0\n1\n2\n3\n4\n5\n");
}

/// Each replica has room for two partials beside the result. Whether that will do depends on how the
/// chunks happen to be shared, and mostly it will not.
#[test]
fn a_job_whose_own_partials_fill_every_replica_ends() {
    let lab = TestLab::up_with(env!("GRIDSPAN_PROGRAM"), THREE_SITES, |options| {
        options.disk_mib = Some(128)
    });
    let begun = lab.shared().display().to_string();
    let kernel = format!(
        "sh -c 'touch {begun}/at-$GRIDSPAN_SITE; \
         until [ $(ls {begun}/at-* | wc -l) -ge 2 ]; do sleep .05; done; yes | head -c 36000000'"
    );
    lab.run(
        "north",
        &format!(
            "gridspan submit --id night --tasks 23 --reduce sum:u32 --cells 9000000 -- {kernel}"
        ),
    );
    let ended = lab.attempt("north", "timeout 300 gridspan wait night");
    let why = String::from_utf8_lossy(&ended.stderr);
    let is_refused = ended.status.code() == Some(1) && why.contains("too small for this job");
    assert!(ended.status.success() || is_refused, "{}: {why}", ended.status);
}

/// Submits a job of twelve chunks that each get a twelfth of the model, and returns its result.
fn submit_cropped(world: &World, model_bytes: usize, first: &str) -> Vec<u8> {
    let (model, columns) = (noise(model_bytes), model_bytes / 4 / 120);
    fs::write(world.exported("model"), &model).unwrap();
    let boxes = (0..12).map(|chunk| format!("{}:{},0:{columns}\n", 10 * chunk, 10 * chunk + 10));
    fs::write(world.exported("boxes"), String::from_iter(boxes)).unwrap();
    let job = format!("--tasks 12 -b model=model --crop model=f32:120x{columns}:boxes");
    world.submit(
        "night",
        &format!("{job} --reduce concat"),
        &format!("{first} tail -c 99 {{model}}"),
    );
    model.chunks(model_bytes / 12).flat_map(|part| &part[part.len() - 99..]).copied().collect()
}

#[test]
fn a_model_that_fits_a_gateways_budget_once_can_be_cropped() {
    let world = with_small_disks();
    let expected = submit_cropped(&world, MODEL_BYTES, "");
    assert_eq!(world.result("night"), expected);
}

#[test]
fn a_cropped_job_goes_on_when_its_hosts_memory_is_cleaned() {
    let world = World::new(ONE_BUSY_SITE);
    let gate = "touch $OUTSIDE/begun; until [ -e $OUTSIDE/gate ]; do sleep .05; done;";
    let expected = submit_cropped(&world, 480_000, gate);
    world.wait_for_word("begun");
    for folder in fs::read_dir(world.lab.folder().host_memory()).unwrap() {
        // The nodes may be writing there.
        wait_until("it is gone", || fs::remove_dir_all(folder.as_ref().unwrap().path()).is_ok());
    }
    fs::write(world.outside("gate"), "").unwrap();
    assert_eq!(world.result("night"), expected);
}

#[test]
fn a_gateway_that_started_on_a_full_disk_uses_the_room_that_is_freed() {
    let world = World::with(ONE_BUSY_SITE, |options| {
        options.disk_mib = Some(128);
        options.topology.gateways.count = 1;
    });
    let hosts = world.lab.options().hosts_at(site("north"));
    let host = hosts.iter().find(|host| host.role == Role::Gateway).unwrap();
    let on_its_disk = |script: &str| {
        let mut shell = world.lab.exec_on(host.site, host.name, "sh");
        let ballast = world.lab.folder().small_disk(host).join("ballast");
        assert!(shell.args(["-c", script]).arg(ballast).status().unwrap().success());
    };
    let answers = || world.lab.attempt("north", "gridspan status").status.success();
    on_its_disk("head -c 120M /dev/zero >$0");
    world.lab.event("{ do = 'kill', what = 'gateway', site = 'north', for_s = 1 }");
    wait_until("it has started again", answers);
    on_its_disk("rm $0");
    fs::write(world.exported("model"), noise(MODEL_BYTES)).unwrap();
    world.submit("night", "--tasks 1 -b model=model --reduce concat", "wc -c <{model}");
    assert_eq!(world.result("night"), format!("{MODEL_BYTES}\n").as_bytes());
}

#[test]
fn a_job_that_cannot_run_gives_its_models_room_to_another_and_goes_on_later() {
    let world = World::with(THREE_SITES, |options| {
        options.disk_mib = Some(128);
        options.topology.gateways.count = 1;
    });
    for name in ["first", "second"] {
        fs::write(world.exported(name), noise(MODEL_BYTES)).unwrap();
    }
    let options = |id| format!("--tasks 2 -b model={id} --reduce concat");
    let kernel =
        "touch $OUTSIDE/began; until [ -e $OUTSIDE/gate ]; do sleep .05; done; wc -c <{model}";
    world.submit("first", &format!("{} --sites east", options("first")), kernel);
    wait_until("it runs", || world.outside("began").exists());
    world.lab.event("{ do = 'kill', what = 'nodes', site = 'east', fraction = 1, for_s = 3600 }");
    world.submit("second", &options("second"), "wc -c <{model}");
    let sizes = format!("{MODEL_BYTES}\n").repeat(2);
    world.lab.run("north", "timeout 120 gridspan wait second");
    assert_eq!(world.result("second"), sizes.as_bytes());
    fs::write(world.outside("gate"), "").unwrap();
    world.lab.event("{ do = 'heal' }");
    assert_eq!(world.result("first"), sizes.as_bytes());
}
