//! Jobs that read other jobs' results, kept outputs and named stages.

mod admission;
mod random;
mod repairs;
mod retries;
mod stages;

use std::fs;

use gridspan_lab::testing::wait_until;

use crate::{EIGHT, Workstation, failure, traces::Kind};

const UPPER: &str = "--reduce concat -- tr a-z A-Z";

fn empty_caches(workstation: &Workstation, sites: &[&str]) {
    let members = workstation.lab.processes().unwrap().into_iter().map(|process| process.member);
    for member in members.filter(|member| sites.contains(&&*member.host.site.to_string())) {
        let objects = fs::read_dir(workstation.lab.folder().data(&member).join("cache/objects"));
        objects
            .into_iter()
            .flatten()
            .flatten()
            .for_each(|object| _ = fs::remove_file(object.path()));
    }
}

fn result_at(workstation: &Workstation, site: &str, id: &str) -> String {
    let script = format!("timeout 200 gridspan wait {id} && gridspan fetch {id} -o /dev/stdout");
    workstation.lab.run(site, &script)
}

fn result(workstation: &Workstation, id: &str) -> String {
    result_at(workstation, "north", id)
}

#[test]
fn a_saved_result_is_another_jobs_input() {
    let workstation = Workstation::new();
    workstation.run(&format!("gridspan run --id a {EIGHT} -- cat"));
    workstation.run(
        "gridspan run --id n -i eight --split file --result x=max:u32 --result y=max:u32 -- cat",
    );
    let tell = "--reduce concat -- sh -c 'cat; echo \" $GRIDSPAN_FILE\"'";
    workstation
        .expect(&format!("-i job:a job:n/y --split bytes:5 {tell}"), b"abcde a\nfgh a\nefgh y\n");

    workstation.write("shots.sgy", Kind::Ibm.survey());
    workstation
        .run("gridspan run --id s -i shots.sgy --split traces:4 --reduce concat:segy -- cat");
    workstation.expect("-i job:s --split segy:fldr --reduce sum:segy -- cat", &Kind::Ibm.stack());

    for (options, words) in [
        ("-i job:none --split file", "no job with the id none"),
        ("-i stage:none", "no such stage"),
        ("--id me -i job:me --split file", "cycle"),
        ("-i job:a job:a --split file", "named twice"),
        ("--local -i job:a job:a --split file", "named twice"),
        ("-i job:a eight --split file", "either files"),
        ("-i job:a --split file --incremental nights", "compares files"),
        ("-i job:n --split file", "job:n/x"),
        ("-i job:n/x --split segy:fldr", "has no traces"),
        ("-i job:s --split su:fldr", "use --split segy:fldr"),
        ("-i job:a --split segy:fldr", "job:a: "),
        ("-i job:a --split file --expect-chunks 2", "the input has 1"),
        ("--tasks 1 --intermediate -o out", "leave out --output"),
        ("--tasks 1 --intermediate --local", "keeps nothing"),
    ] {
        workstation.fails(&format!("gridspan run {options} {UPPER}"), 2, &[words]);
    }
}

#[test]
fn a_chain_waits_through_a_failure_a_resume_and_a_lost_site() {
    let workstation = Workstation::new();
    let gate = workstation.gate().display().to_string();
    let first = format!("until [ -e {gate} ]; do sleep .05; done; printf ab$GRIDSPAN_CHUNK");
    let chain = format!(
        "set -e
         gridspan submit --id a --sites east,west --tasks 3 --reduce concat -- sh -c '{first}'
         gridspan submit --id b --sites east,west -i job:a --split bytes:2 --chunks 0-3 {UPPER}
         gridspan submit --id c --sites east,west -i job:b --split file -b m=job:a --reduce concat -- cat - {{m}}"
    );
    workstation.run(&chain);
    workstation.run(&chain);
    assert_eq!(workstation.json("gridspan status c --json")["waiting_for"], "job:b has not ended");
    let other =
        format!("gridspan submit --id b --sites east,west -i job:a --split bytes:3 {UPPER}");
    workstation.fails(&other, 2, &["different job"]);

    let other_model = chain.lines().last().unwrap().replace("m=job:a", "m=job:b");
    workstation.fails(&other_model, 2, &["different job", "`m`"]);

    workstation.fails("gridspan fetch b --partial -o preview", 2, &["no chunks until job:a"]);
    workstation.run("gridspan cancel a");
    workstation.fails("gridspan wait c", 1, &["job:a: that job was cancelled"]);
    workstation.fails("gridspan resume b", 2, &["job:a"]);
    workstation.run("gridspan resume a && gridspan resume b && gridspan resume c");
    workstation.run(&format!("gridspan submit --id d -i job:a --split segy:fldr {UPPER}"));

    workstation.lab.event(r#"{ do = "kill", what = "site", site = "north" }"#);
    workstation.open_gate();
    assert_eq!(result_at(&workstation, "east", "c"), "AB0AB1ABab0ab1ab2");
    workstation.lab.run("east", &chain);
    failure("wait d", &workstation.lab.attempt("east", "gridspan wait d"), 1, &["job:a: "]);
}

#[test]
fn a_job_on_a_stage_outlasts_the_exporting_site() {
    let workstation = Workstation::new();
    workstation.write("shots.sgy", Kind::Ieee.survey());
    let stage = "gridspan stage --name shots -i shots.sgy --split segy:fldr";
    workstation.run(&format!("{stage} && {stage}"));
    assert_eq!(workstation.json("gridspan status stage:shots --json")["state"], "kept");
    workstation.fails(&format!("{stage} --copies 4"), 2, &["--copies 4: only"]);
    workstation.write("shots.sgy", "rewritten");
    workstation.expect("-i stage:shots --reduce sum:segy -- cat", &Kind::Ieee.stack());
    let tell = "--chunks 1 --reduce concat -- sh -c 'echo $GRIDSPAN_FILE $GRIDSPAN_KEY'";
    workstation.expect(&format!("-i stage:shots --split segy:fldr {tell}"), b"shots.sgy 101\n");
    workstation.fails(
        &format!("gridspan run -i stage:shots --split file {UPPER}"),
        2,
        &["another --split"],
    );
    workstation.fails("gridspan fetch stage:shots -o out", 2, &["saves no result"]);
    assert!(workstation.run("gridspan cache --json").contains("stage:shots"));
    workstation.run("gridspan remove stage:shots");
    wait_until("the stage is cleared", || {
        !workstation.run("gridspan cache --json").contains("stage:shots")
    });

    // The exporting site is a holder too, and the plan expects half of the chunks from it.
    workstation.run("gridspan stage --name eight --sites north,east -i eight --split bytes:1");
    workstation.run(&format!(
        "gridspan submit --id during --sites east,west -i stage:eight --reduce concat {}",
        workstation.gated()
    ));
    workstation.lab.event(r#"{ do = "kill", what = "site", site = "north" }"#);
    workstation.open_gate();
    assert_eq!(result_at(&workstation, "west", "during"), "abcdefgh");
    workstation
        .lab
        .run("west", &format!("gridspan submit --id after --sites west -i stage:eight {UPPER}"));
    assert_eq!(result_at(&workstation, "west", "after"), "ABCDEFGH");
}

#[test]
fn intermediate_outputs_stay_at_their_site_and_are_computed_again_if_lost() {
    let workstation = Workstation::new();
    workstation.write("shots.su", Kind::Su.survey());
    let keep = "gridspan run --intermediate --sites east";
    workstation
        .run(&format!("{keep} --id big --tasks 8 --reduce concat -- head -c 4000000 /dev/urandom"));
    let count = "gridspan run --sites east -i job:big --split bytes:2500000 --reduce concat -o /dev/stdout -- wc -c";
    assert_eq!(workstation.run(count), "2500000\n1500000\n".repeat(8));
    for site in ["north", "east", "west"] {
        assert_eq!(workstation.lab.metric(site, "gridspan_imported_bytes"), 0, "{site}");
    }
    let status = workstation.json("gridspan status big --json");
    assert!(status["state"] == "kept" && status["result_digest"].is_null(), "{status}");
    workstation.fails(
        &format!("gridspan run --tasks 1 -b m=job:big {UPPER}"),
        2,
        &["saves no result"],
    );

    workstation.run(&format!("{keep} --id same {EIGHT} -- cat"));
    workstation
        .run(&format!("{keep} --id traces -i shots.su --split su:fldr --reduce concat:su -- cat"));
    workstation.run(&format!(
        "{keep} --id dated --tasks 4 --reduce concat -- cat /proc/sys/kernel/random/uuid"
    ));
    workstation.write("gone", "x");
    workstation.run(&format!("{keep} --id orphan -i gone --split file --reduce concat -- cat"));
    let before = workstation
        .run("gridspan run -i job:dated --split file --reduce concat -o /dev/stdout -- cat");
    workstation.run("gridspan run --id copy -i job:dated --split file --reduce concat -- cat");
    workstation.write("gone", "changed");

    empty_caches(&workstation, &["north", "east", "west"]);
    workstation.run(&format!(
        "set -e
         gridspan submit --id of-same -i job:same --split file {UPPER}
         gridspan submit --id of-traces -i job:traces --split su:fldr --reduce sum:su -- cat
         gridspan submit --id of-dated -i job:dated --split file --reduce concat -- cat
         gridspan submit --id of-orphan -i job:orphan --split file {UPPER}"
    ));
    assert_eq!(result(&workstation, "of-same"), "ABCDEFGH");
    workstation.run("gridspan wait of-traces && gridspan fetch of-traces -o stack.su");
    assert!(workstation.read("stack.su") == Kind::Su.stack());
    let after = result(&workstation, "of-dated");
    assert!(
        after.lines().count() == 4 && !after.lines().any(|line| before.contains(line)),
        "{after}"
    );
    workstation.expect("-i job:dated --split file --reduce concat -- cat", after.as_bytes());
    for both in ["-i job:dated job:copy", "-i job:of-dated -b m=job:copy"] {
        workstation.fails(
            &format!("gridspan run {both} --split file {UPPER}"),
            2,
            &["two versions of job:dated"],
        );
    }
    workstation.run(&format!(
        "gridspan run -i job:dated job:of-dated job:same job:of-same --split file {UPPER}"
    ));
    workstation.fails(
        "timeout 200 gridspan wait of-orphan",
        1,
        &["cannot be computed again", "has changed"],
    );
}

#[test]
fn only_the_outputs_of_a_lost_site_are_computed_again() {
    let workstation = Workstation::new();
    let gate = workstation.gate().display().to_string();
    let kernel = format!(
        "until [ -e {gate} ]; do sleep .05; done; echo $GRIDSPAN_CHUNK/$GRIDSPAN_CHUNKS $GRIDSPAN_SITE $(cat /proc/sys/kernel/random/uuid)"
    );
    let first = format!(
        "gridspan submit --id a --intermediate --sites north,east --tasks 12 --reduce concat -- sh -c '{kernel}'"
    );
    workstation.run(&first);
    wait_until("both sites run chunks", || {
        let status = workstation.json("gridspan status a --json");
        let sites = status["sites"].as_array().unwrap().iter();
        sites.filter(|site| site["busy_slots"].as_u64() > Some(0)).count() == 2
    });
    workstation.open_gate();
    let read = "timeout 200 gridspan run --sites north -i job:a --split file --reduce concat -o /dev/stdout -- cat";
    let before = workstation.run(read);
    workstation.lab.event(r#"{ do = "kill", what = "site", site = "east" }"#);
    // East may have had the scheduler, and a submission is refused until there is another.
    let again = "gridspan submit --id b --sites north -i job:a --split file --reduce concat -- cat";
    wait_until("a scheduler answers", || {
        !matches!(workstation.lab.attempt("north", again).status.code(), Some(3 | 4))
    });
    let after = result(&workstation, "b");
    assert_eq!((before.lines().count(), after.lines().count()), (12, 12), "{before}{after}");
    for (number, (old, new)) in before.lines().zip(after.lines()).enumerate() {
        assert!(new.starts_with(&format!("{number}/12 north ")), "{after}");
        assert_eq!(old == new, old.contains("north"), "{before}{after}");
    }
    workstation.run(&first);
}

#[test]
fn a_job_whose_chunks_are_cached_ends_without_the_exporting_site() {
    let workstation = Workstation::new();
    workstation.write("survey", Vec::from_iter((0..100u8).flat_map(|chunk| [chunk; 5000])));
    let job = "--sites east -i survey --split bytes:5000";
    workstation.run(&format!("gridspan stage {job}"));
    wait_until("east has every chunk", || {
        let table = workstation.run("gridspan cache");
        table.lines().any(|line| line.split_whitespace().take(3).eq(["east", "survey", "100"]))
    });
    let gate = workstation.gate().display().to_string();
    let kernel = format!("until [ -e {gate} ]; do sleep .05; done; head -c 1");
    workstation.run(&format!("gridspan submit --id j {job} --reduce concat -- sh -c '{kernel}'"));
    wait_until("east has confirmed its chunks", || {
        !workstation.lab.logged("the cached chunks have been confirmed").is_empty()
    });
    workstation.lab.event(r#"{ do = "kill", what = "site", site = "north" }"#);
    workstation.open_gate();
    assert_eq!(result_at(&workstation, "east", "j").into_bytes(), Vec::from_iter(0..100u8));
}
