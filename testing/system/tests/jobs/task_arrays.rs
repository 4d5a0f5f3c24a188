//! `--array` and `--collect`: a batch script's tasks, and the files that they leave.

use std::{collections::BTreeMap, fs};

use gridspan_lab::testing::wait_until;

use crate::Workstation;

impl Workstation {
    fn write_script(&self, name: &str, body: &str) {
        self.write(name, format!("#!/bin/sh\nset -e\ntask=$SLURM_ARRAY_TASK_ID\n{body}\n"));
        self.run(&format!("chmod +x {name}"));
    }

    fn texts(&self, folder: &str) -> BTreeMap<String, String> {
        let entries = fs::read_dir(self.path(folder)).unwrap().map(Result::unwrap);
        let text = |path| fs::read_to_string(path).unwrap();
        entries
            .map(|entry| (entry.file_name().into_string().unwrap(), text(entry.path())))
            .collect()
    }
}

fn own_numbers(tasks: impl IntoIterator<Item = u64>) -> BTreeMap<String, String> {
    tasks.into_iter().map(|task| (task.to_string(), format!("{task}\n"))).collect()
}

#[test]
fn an_arrays_files_and_messages_are_the_same_on_the_cluster_and_alone() {
    let workstation = Workstation::new();
    let variables = "$SLURM_ARRAY_TASK_MIN $SLURM_ARRAY_TASK_MAX $SLURM_ARRAY_TASK_STEP $SLURM_ARRAY_TASK_COUNT";
    workstation.write_script(
        "array.sh",
        &format!("echo $task >results/$task; echo $task {variables} $(cat eight)"),
    );
    workstation.write("job.toml", "array = '2-9:3'\ncollect = 'results/*'\nkernel = ['./array.sh']\nbroadcast = { table = 'eight' }");
    let printed = "2 2 8 3 3 abcdefgh\n5 2 8 3 3 abcdefgh\n8 2 8 3 3 abcdefgh\n";
    for flags in ["", "--local", "--verify all --check 'grep -qx \"[0-9 ]*abcdefgh\"'"] {
        workstation.run("rm -rf results elsewhere; mkdir results elsewhere");
        assert_eq!(
            workstation.run(&format!("cd elsewhere; gridspan run ../job.toml {flags}")),
            printed
        );
        assert_eq!(workstation.texts("results"), own_numbers([2, 5, 8]), "{flags}");
    }

    // The first run makes `made`, and a retry is the same job all the same.
    let job = "gridspan run --id split -i eight --split bytes:4 --reduce concat -o joined --collect made \
               -- sh -c 'mkdir -p made; tee made/$GRIDSPAN_CHUNK'";
    for _ in 0..2 {
        workstation.run(&format!("rm -f joined made/0; {job}"));
        assert_eq!(workstation.read("joined"), b"abcdefgh");
        assert_eq!(Vec::from_iter(workstation.texts("made").into_values()), ["abcd", "efgh"]);
    }
    workstation.fails(
        "gridspan run -i job:split --split file --reduce concat -- cat",
        2,
        &["is files"],
    );
    workstation.expect("--array 3,1 --reduce concat -- printenv SLURM_ARRAY_TASK_ID", b"1\n3\n");
    assert_eq!(workstation.run("ls -A | grep -c gridspan- || true"), "0\n");
}

#[test]
fn files_come_from_one_attempt_of_each_task_through_retries_a_lost_site_skipping_and_resuming() {
    let workstation = Workstation::new();
    let marks = workstation.outside("marks");
    fs::create_dir(&marks).unwrap();
    // Task 11's first attempt fails, after it has left files. Every one of task 13 does.
    let body = format!(
        "mkdir -p out; echo $task >>out/$task
         if [ $task = 11 ] && mkdir {marks}/failed || [ $task = 13 ]; then touch out/spoilt-$task; exit 1; fi
         until [ $task != 15 -o -e {gate} ]; do sleep .05; done",
        marks = marks.display(),
        gate = workstation.gate().display(),
    );
    workstation.write_script("array.sh", &body);
    workstation.run(
        "gridspan submit --id night --array 10-17 --skip-failed 1 --collect out -- ./array.sh",
    );
    workstation.wait_until_computed("night", 3);
    workstation.lab.event(r#"{ do = "kill", what = "site", site = "west" }"#);
    workstation.run("gridspan cancel night");
    workstation.fails("gridspan fetch night --partial --output so-far", 5, &["lacks"]);
    let all = own_numbers([10, 11, 12, 14, 15, 16, 17]);
    if workstation.path("so-far/out").exists() {
        let so_far = workstation.texts("so-far/out");
        assert!(so_far.iter().all(|(name, text)| name != "15" && all.get(name) == Some(text)));
    }

    workstation.open_gate();
    workstation.run("gridspan resume night");
    workstation.fails("gridspan wait night", 5, &["skipped: 13"]);
    for _ in 0..2 {
        let said =
            workstation.fails("gridspan fetch night", 5, &["Collected 7 files", "skipped: 13"]);
        assert!(!said.contains("replaced"), "{said}");
        assert_eq!(workstation.texts("out"), all);
    }
}

#[test]
fn no_file_is_lost_in_silence() {
    let workstation = Workstation::new();
    workstation.write_script("silent.sh", "echo work >result-$GRIDSPAN_CHUNK");
    workstation.write_script("talking.sh", "echo work >result-$task; echo done; touch core");
    workstation.run("mkdir real; ln -s real linked");
    for flag in ["", "--local"] {
        let run = |job: &str, code, words: &[&str]| {
            workstation.fails(&format!("gridspan run {flag} {job}"), code, words)
        };
        run(
            "--tasks 1 --reduce concat --allow-empty -- ./silent.sh",
            1,
            &["\"result-0\"", "--collect"],
        );
        run("--array 0 -- ./silent.sh", 1, &["\"result-0\"", "--collect"]);
        run("--array 0-1 -- ./talking.sh", 5, &["brought no file", "2 of its chunks"]);
        run("--array 0-1 --collect 'typo*' -- true", 5, &["no file that --collect matches"]);
        run(
            "--array 0-1 --collect '*' -- ./talking.sh",
            1,
            &["chunks 0 and 1 have both left \"core\""],
        );
        run("--array 0-1 --collect 'linked/*' -- true", 2, &["linked", "is a link"]);
        run(
            "--array 0 --collect 'res*' --reduce concat -o result-0 -- ./talking.sh",
            1,
            &["--output names too"],
        );
        assert!(!workstation.path("result-0").exists() && !workstation.path("core").exists());

        workstation.write("result-1", "mine");
        run(
            "--array 0-1 --collect 'res*' -- ./talking.sh",
            0,
            &["\"core\" in chunk 0", "replaced 1"],
        );
        assert_eq!(
            workstation.run("cat result-? .gridspan-*/*; rm -r result-? .gridspan-*"),
            "work\nwork\nmine"
        );
    }
}

#[test]
fn tasks_that_print_and_leave_a_file_are_warned_of_it() {
    let workstation = Workstation::new();
    let script = format!(
        "echo done; touch result; until [ $GRIDSPAN_CHUNK = 0 -o -e {} ]; do sleep .05; done",
        workstation.gate().display()
    );
    let job = format!("--tasks 2 --reduce concat -- sh -c '{script}'");
    workstation.run(&format!("gridspan submit --id night {job}"));
    // A message that comes after its job's end is dropped.
    wait_until("a task has spoken", || workstation.run("gridspan logs night").contains("result"));
    workstation.open_gate();
    for command in
        ["wait night".into(), format!("run --id night {job}"), format!("run --local {job}")]
    {
        workstation.fails(
            &format!("gridspan {command}"),
            0,
            &["warning", "\"result\"", "--collect"],
        );
    }
}

#[test]
fn a_filter_finishes_its_file_and_a_broadcast_folder_is_never_replaced_by_an_empty_one() {
    let workstation = Workstation::new();
    workstation.run("mkdir data; touch data/one data/two");
    workstation.write_script(
        "late.sh",
        "exec 3>count; { sleep .5; ls data/ | wc -l >&3; } >/dev/null 2>&1 &",
    );
    for flag in ["", "--local"] {
        let job = format!("gridspan run {flag} --array 0 -b data=data");
        workstation.run(&format!("rm -f count; {job} --collect '*' -- ./late.sh"));
        assert_eq!(workstation.read("count"), b"2\n", "{flag}");
        workstation.fails(&format!("{job} --collect 'data/*.out' -- true"), 2, &["only read it"]);
    }
}

#[test]
fn a_file_is_warned_of_beside_a_sum_and_from_any_rank() {
    let workstation = Workstation::new();
    let run = "gridspan run --local --tasks 1 -o out";
    let sum = "--reduce sum:u32 --cells 1 -- sh -c 'touch image; printf 1234'";
    let ranks = "--reduce concat --nodes 2 -- sh -c '[ $GRIDSPAN_RANK = 0 ] || touch image; echo'";
    for job in [sum, ranks] {
        workstation.fails(&format!("{run} {job}"), 0, &["warning", "\"image\"", "--collect"]);
    }
}

#[test]
fn a_dead_shot_may_leave_a_log() {
    let workstation = Workstation::new();
    let job = "--tasks 2 --reduce sum:i32 --cells 2 --windows -o sum -- touch log";
    workstation.fails(&format!("gridspan run --local {job}"), 1, &["\"log\""]);
    workstation.fails(
        &format!("gridspan run --local --allow-empty {job}"),
        0,
        &["warning", "\"log\""],
    );
    assert_eq!(workstation.read("sum"), [0; 8]);
}
