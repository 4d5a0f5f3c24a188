//! What a chunk needs: `--cpus`, `--gpus`, `--mem`, `--sites` and `--require`.

use std::{collections::BTreeSet, fs, os::unix::fs::PermissionsExt, process::Command};

use gridspan_lab::testing::{THREE_SITES, TestLab, site, wait_until};
use gridspan_model::config::NodeConfig;

use crate::{BINARY, EIGHT, Workstation, failure};

const HOG: &str = "-- sh -c 'head -c 300M /dev/zero | tail -c 300M | sleep 600'";

/// Each site has one node of four cores. East's has two GPUs, and west's a tag.
fn workstation() -> Workstation {
    let topology = THREE_SITES.replace("nodes = 2", "nodes = 1, slots = 4");
    let lab = TestLab::up_with(BINARY, &topology, |options| {
        let tags = ["fast".parse().unwrap()].into();
        options
            .node_configs
            .insert(site("east"), NodeConfig { gpus: Some(2), ..Default::default() });
        options.node_configs.insert(site("west"), NodeConfig { tags, ..Default::default() });
    });
    let workstation = Workstation { lab };
    workstation.write("eight", b"abcdefgh");
    workstation
}

#[test]
fn chunks_run_only_where_they_fit_and_are_told_what_they_have() {
    let workstation = workstation();
    let tell = "sh -c 'echo $GRIDSPAN_SITE $GRIDSPAN_CPUS $OMP_NUM_THREADS $CUDA_VISIBLE_DEVICES'";
    let told = |options| {
        workstation.run(&format!("timeout 120 gridspan run {options} {EIGHT} -o out -- {tell}"));
        let said = String::from_utf8(workstation.read("out")).unwrap();
        Vec::from_iter(said.lines().map(String::from).collect::<BTreeSet<_>>())
    };
    assert_eq!(told("--gpus 2 --cpus 3"), ["east 3 3 0,1"]);
    // No node has more than four cores, so all its chunks fit on its first card.
    assert_eq!(told("--gpus 0.25"), ["east 1 1 0"]);
    assert_eq!(told("--require fast --cpus all"), ["west 4 4"]);
    assert_eq!(told("--sites east -x OMP_NUM_THREADS=7"), ["east 1 7"]);
    workstation.write(
        "job.toml",
        "cpus = 2\nmem = \"1GB\"\nsites = [\"west\", \"north\"]\nrequire = \"fast\"",
    );
    assert_eq!(told("job.toml"), ["west 2 2"]);
    // Otherwise the plan would take the costs that it has learnt from the chunks above.
    workstation.write("costs", "1 1 1 1 1 1 1 1");
    let plan = |options| {
        let job = format!("{EIGHT} {options} --costs costs --chunk-seconds 100");
        workstation.json(&format!("gridspan plan {job} --json -- cat"))
    };
    let [one_slot, two_slots] = ["--gpus 2", "--gpus 1"].map(plan);
    assert_eq!(one_slot["shares"], serde_json::json!({ "east": 8 }));
    let [slow, quick] = [one_slot, two_slots].map(|plan| plan["forecast_s"].as_f64().unwrap());
    assert!(slow > 1.5 * quick, "{slow} s on one slot, and {quick} s on two");
    workstation.fails(&format!("gridspan run {EIGHT} --cpus 5 -- cat"), 2, &["--cpus"]);
    workstation.fails(&format!("gridspan run {EIGHT} --sites south -- cat"), 2, &["south"]);
    workstation.fails(&format!("gridspan run {EIGHT} --mem 8 -- cat"), 2, &["--mem 8", "unit"]);
    let hog = format!("timeout 120 gridspan run {EIGHT} --mem 50MB {HOG}");
    workstation.fails(&hog, 1, &["exceeded its memory limit of 50 MB", "--mem"]);
}

#[test]
fn jobs_of_different_shapes_fill_one_node_together() {
    let workstation = workstation();
    let shared = workstation.lab.shared();
    for (id, options) in [("wide", "--cpus 2 --split file"), ("narrow", "--gpus 1 --split bytes:4")]
    {
        let kernel = format!(
            "cd {}; touch {id}-$CUDA_VISIBLE_DEVICES; until [ -e gate ]; do sleep .05; done; cat",
            shared.display()
        );
        let job = format!("--id {id} -i eight --reduce concat --sites east {options}");
        workstation.run(&format!("gridspan submit {job} -- sh -c '{kernel}'"));
    }
    let all_run = || ["wide-", "narrow-0", "narrow-1"].iter().all(|it| shared.join(it).exists());
    wait_until("three chunks run at once", all_run);
    workstation.open_gate();
    for id in ["wide", "narrow"] {
        workstation
            .run(&format!("gridspan wait {id} && gridspan fetch {id} -o {id} && cmp {id} eight"));
    }
}

/// A `gridspan` in `folder` that first runs this line of shell, if it is to be a node.
fn with_nodes_after(line: &str, folder: &std::path::Path) -> String {
    let wrapper = folder.join("gridspan");
    fs::write(&wrapper, format!("#!/bin/sh\n[ $1 != node ] || {line}; exec {BINARY} \"$@\""))
        .unwrap();
    fs::set_permissions(&wrapper, fs::Permissions::from_mode(0o755)).unwrap();
    wrapper.display().to_string()
}

#[test]
fn hosts_that_trace_nothing_run_only_jobs_that_need_no_comparison_of_sites() {
    let folder = tempfile::tempdir().unwrap();
    let old_linux = format!("exec setarch --uname-2.6 {BINARY} \"$@\"");
    let lab =
        TestLab::up_with(&with_nodes_after(&old_linux, folder.path()), THREE_SITES, |options| {
            for name in ["north", "east", "west"] {
                options.node_configs.entry(site(name)).or_default().uncontained = Some(true);
            }
        });
    let workstation = Workstation { lab };
    for job in ["run --tasks 2 --reduce concat -o /dev/stdout", "mpirun -n 2"] {
        let apart = if job.starts_with("run") { "" } else { "--map-by round-robin" };
        let refused = format!("gridspan {job} {apart} -- echo ran");
        workstation.fails(&refused, 1, &["`uncontained`", "--site-builds"]);
        for word in ["--sites east".into(), format!("{apart} --site-builds")] {
            assert_eq!(
                workstation.run(&format!("gridspan {job} {word} -- echo ran")),
                "ran\nran\n"
            );
        }
    }
}

#[test]
fn a_node_of_many_cores_is_not_held_to_the_usual_limit_on_open_files() {
    let folder = tempfile::tempdir().unwrap();
    let program = with_nodes_after("ulimit -Sn 64", folder.path());
    let topology = THREE_SITES.replacen("nodes = 2", "nodes = 1, slots = 24", 1);
    let workstation = Workstation { lab: TestLab::up(&program, &topology) };
    workstation.write("many", [7; 24]);
    let shared = workstation.lab.shared().display().to_string();
    let kernel = format!(
        "cd {shared}; touch $GRIDSPAN_CHUNK; until [ $(ls | wc -l) = 24 ]; do sleep .2; done; cat"
    );
    let job = "-i many --split bytes:1 --reduce concat --sites north -o out";
    workstation.run(&format!("timeout 120 gridspan run {job} -- sh -c '{kernel}' && cmp many out"));
}

#[test]
fn a_local_job_runs_as_many_kernels_at_once_as_it_is_told() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("eight"), "abcdefgh").unwrap();
    let run = |rest: &str| {
        let script = format!("timeout 120 {BINARY} run --local {EIGHT} -x HERE=$PWD -o out {rest}");
        Command::new("sh").args(["-c", &script]).current_dir(&folder).output().unwrap()
    };
    let together = "touch $HERE/$GRIDSPAN_CHUNK.up; until [ $(ls $HERE/*.up | wc -l) = 8 ]; do sleep .05; done";
    let alone = "mkdir $HERE/turn || touch $HERE/clash; sleep .05; rmdir $HERE/turn";
    for (options, kernel) in [("-j 8 --cpus 9", together), ("-j 1 --cpus 9", alone)] {
        assert!(
            run(&format!("{options} -- sh -c '{kernel}; printf $GRIDSPAN_CPUS'")).status.success()
        );
        assert_eq!(fs::read(folder.path().join("out")).unwrap(), b"99999999");
    }
    assert!(!folder.path().join("clash").exists());
    failure("a hog", &run(&format!("-j 1 --mem 50MB {HOG}")), 1, &["memory limit of 50 MB"]);
    failure("GPUs", &run("--gpus 99 -- cat"), 2, &["--gpus"]);
}
