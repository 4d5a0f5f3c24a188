//! How gateways read inputs, and what they refuse.

use std::{fs, os::unix::fs::symlink, path::Path};

use gridspan_lab::testing::wait_until;
use gridspan_model::Role;

use crate::{ONE_BUSY_SITE, World, noise};

#[test]
fn files_that_only_one_host_sees_are_read_through_it() {
    let world = World::new(ONE_BUSY_SITE);
    let (survey, model) = (noise(3_000_001), noise(700_001));
    let folder = world.lab.folder().host_export(&world.host("host1"));
    fs::write(folder.join("survey"), &survey).unwrap();
    fs::write(folder.join("model"), &model).unwrap();
    let expected = survey.chunks(1_000_000).flat_map(|chunk| [chunk, &model]).collect::<Vec<_>>();
    let folder = folder.display();
    let options = format!(
        "-i {folder}/survey -b m=north:{folder}/model --split bytes:1000000 --reduce concat"
    );
    world.submit("job", &options, "cat - {m}");
    assert!(world.result("job") == expected.concat());
}

#[test]
fn no_gateway_searches_for_the_files_that_a_glob_has_found_on_hosts_own_disks() {
    let topology = ONE_BUSY_SITE.replace("nodes = 0", "nodes = 2");
    let world = World::with(&topology, |options| {
        options
            .environment
            .push(("GRIDSPAN_LOG".into(), "info,gridspan_gateway::exports=debug".into()));
    });
    let shots = Vec::from_iter((0..40).map(|_| noise(1000)));
    for (number, shot) in shots.iter().enumerate() {
        let folder = world.lab.folder().host_export(&world.host(["host0", "host1"][number % 2]));
        fs::write(folder.join(format!("shot-{number:02}")), shot).unwrap();
    }
    let searches = || world.lab.logged("searching the site for a file").len();
    let run = |input: &str| {
        let job = format!("gridspan run -i '{input}' --split file --reduce concat -o out -- cat");
        world.lab.attempt("east", &format!("{job} >/dev/null && cat out")).stdout
    };
    let result = run("north:shot-*");
    let mut parts = Vec::from_iter(result.chunks(1000));
    parts.sort_by_key(|part| shots.iter().position(|shot| shot == part));
    assert!(parts == shots);
    assert_eq!(searches(), 0);
    fs::write(world.lab.folder().host_export(&world.host("host1")).join("alone"), "a").unwrap();
    assert_eq!(run("north:alone"), b"a");
    assert!(searches() > 0, "the log shows searches");
}

/// Changes the input once the job has started. It is far longer than any site reads ahead.
fn failure_after(world: &World, id: &str, change: impl FnOnce(&Path)) -> String {
    let survey = world.exported(id);
    fs::File::create(&survey).unwrap().set_len(100 << 30).unwrap();
    let kernel = format!("cd $OUTSIDE; touch {id}; until [ -e {id}.go ]; do sleep 0.02; done");
    world.submit(
        id,
        &format!("-i {id} --split bytes:10000 --reduce concat --allow-empty"),
        &kernel,
    );
    world.wait_for_word(id);
    change(&survey);
    fs::write(world.outside(&format!("{id}.go")), "").unwrap();
    world.failure(id)
}

#[test]
fn an_input_that_is_removed_cut_short_or_turned_into_a_link_fails_the_job() {
    let world = World::new(ONE_BUSY_SITE);
    let message = failure_after(&world, "first", |path| fs::remove_file(path).unwrap());
    assert!(message.contains("first: it has been removed"), "{message}");
    let message = failure_after(&world, "second", |path| fs::write(path, "short").unwrap());
    assert!(message.contains("second: it has changed"), "{message}");
    let message = failure_after(&world, "third", |path| {
        symlink(world.outside("third"), world.exported("link")).unwrap();
        fs::rename(world.exported("link"), path).unwrap();
    });
    // A read that had the old file open sees only that it has changed.
    let reasons = ["third: it is not under a folder", "third: it has changed"];
    assert!(reasons.iter().any(|reason| message.contains(reason)), "{message}");
}

/// Starts a job on far more chunks than a site reads ahead, and runs the script beside its input.
fn meanwhile(world: &World, id: &str, script: &str) {
    fs::write(world.exported(id), vec![b'o'; 300 << 20]).unwrap();
    let kernel = format!(
        "cd $OUTSIDE; echo $GRIDSPAN_CHUNK >>{id}.read; touch {id}; \
         until [ -e {id}.go ]; do sleep 0.02; done; head -c 1"
    );
    world.submit(id, &format!("-i {id} --split bytes:1048576 --reduce concat"), &kernel);
    world.wait_for_word(id);
    world.lab.run("north", script);
    fs::write(world.outside(&format!("{id}.go")), "").unwrap();
}

#[test]
fn an_input_whose_stamp_moves_is_hashed_and_fails_its_job_only_if_its_bytes_have_changed() {
    let world = World::new(ONE_BUSY_SITE);
    meanwhile(&world, "same", "chmod g+w same; ln same backup");
    assert_eq!(world.result("same"), [b'o'; 300]);
    world.lab.run("north", "rm same backup");
    // One chunk that has been read, which need not be the first, and one that has not.
    let write = format!(
        "touch -r other date; for at in $(head -n 1 {}) 299; do \
         printf n | dd of=other bs=1M seek=$at conv=notrunc; done; touch -r date other",
        world.outside("other.read").display()
    );
    meanwhile(&world, "other", &write);
    let message = world.failure("other");
    assert!(message.contains("other: it has changed"), "{message}");
}

/// Two earlier jobs keep it in the queue, so that its model is not read before the `chmod`.
#[test]
fn a_broadcast_file_whose_stamp_moves_is_hashed_and_its_job_goes_on() {
    let world = World::new(ONE_BUSY_SITE);
    let job = "--tasks 50 --reduce concat";
    ["first", "second"].into_iter().for_each(|id| world.submit(id, job, "sleep 600"));
    fs::write(world.exported("model"), noise(3_000_000)).unwrap();
    world.submit("job", &format!("{job} -b m=model"), "cksum <{m}");
    world.lab.run("north", "chmod g+w model; gridspan cancel first; gridspan cancel second");
    let expected = world.lab.run("north", "cksum <model").repeat(50);
    assert_eq!(String::from_utf8(world.result("job")).unwrap(), expected);
}

#[test]
fn chunks_larger_than_a_gateways_memory_pass_through_its_disk() {
    const MEMORY_BYTES: u64 = 96 << 20;
    let world = World::new(ONE_BUSY_SITE);
    for gateway in ["gateway0", "gateway1"] {
        let path = world.lab.folder().home(&world.host(gateway)).join("gridspan.toml");
        let config = fs::read_to_string(&path).unwrap();
        fs::write(path, format!("memory_mib = {}\n{config}", MEMORY_BYTES >> 20)).unwrap();
    }
    world.lab.event(r#"{ do = "kill", what = "site", site = "north", for_s = 0.1 }"#);
    wait_until("the site is back", || {
        world.lab.attempt("north", "gridspan status").status.success()
    });
    fs::write(world.exported("survey"), noise(1_000_003).repeat(210)).unwrap();
    world.submit("job", "-i survey --split bytes:105000000 --reduce concat", "cksum");
    let expected = world.lab.run("north", "split -b 105000000 --filter cksum survey");
    assert_eq!(String::from_utf8(world.result("job")).unwrap(), expected);
    let processes = world.lab.processes().unwrap();
    for gateway in processes.iter().filter(|process| process.member.peer.role == Role::Gateway) {
        assert!(gateway.usage.peak_memory_bytes < MEMORY_BYTES, "{}", gateway.member.peer);
    }
}
