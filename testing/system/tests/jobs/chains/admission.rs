//! An input gets the verdict of a plain `run` on its files, by whichever way it comes.

use super::{UPPER, result};
use crate::{EIGHT, Workstation};

/// An SU file with a trace for each of these values, as its shot and as its cdp.
fn traces(values: &[u32]) -> Vec<u8> {
    let trace = |value: &u32| {
        let mut trace = [0; 244];
        trace[8..12].copy_from_slice(&value.to_le_bytes());
        trace[20..24].copy_from_slice(&value.to_le_bytes());
        trace[114..116].copy_from_slice(&1u16.to_le_bytes());
        trace[116..118].copy_from_slice(&4000u16.to_le_bytes());
        trace
    };
    values.iter().flat_map(trace).collect()
}

#[test]
fn every_kind_of_input_gets_the_verdict_of_its_files() {
    let workstation = Workstation::new();
    let cases: [(_, [&[u32]; 2], _, _); 6] = [
        ("sound", [&[1, 2], &[3, 4]], "su:cdp", None),
        ("anew", [&[1, 2], &[1, 2]], "su:fldr", None),
        ("unset", [&[0, 0], &[0, 0]], "su:cdp", Some("never set")),
        ("shared", [&[1, 2], &[1, 3]], "su:cdp", Some("a chunk in each")),
        ("cut", [&[1, 2], &[2, 3]], "su:fldr", Some("a chunk in each")),
        ("short", [&[1, 2], &[3, 4]], "su:cdp --expect-chunks 5", Some("the input has 4")),
    ];
    let check = |(name, files, split, refusal): (&str, [&[u32]; 2], &str, Option<&str>)| {
        let mut inputs = vec![format!("{name}0 {name}1")];
        let key = split.split(' ').next().filter(|_| name != "unset").unwrap_or("file");
        for (number, values) in files.into_iter().enumerate() {
            let file = format!("{name}{number}");
            workstation.write(&file, traces(values));
            workstation.run(&format!(
                "gridspan run --id {file} -i {file} --split file --reduce concat -- cat &&
                 gridspan stage --name {file} -i {file} --split {key}"
            ));
        }
        workstation.run(&format!(
            "gridspan run --id {name} --intermediate -i {} --split file --reduce concat:su -- cat",
            inputs[0]
        ));
        inputs.extend(["job", "stage"].map(|kind| format!("{kind}:{name}0 {kind}:{name}1")));
        inputs.push(format!("job:{name}"));
        for (input, way) in inputs.iter().flat_map(|input| [(input, ""), (input, "--local")]) {
            let job = format!(
                "gridspan run {way} -i {input} --split {split} --reduce concat -o /dev/stdout -- wc -c"
            );
            // Nothing tells a job's shots that are numbered anew from shots that it has spread.
            let may_be_spread = name == "anew" && input.starts_with("job:");
            match refusal.or(may_be_spread.then_some("a chunk in each")) {
                None => assert_eq!(workstation.run(&job), "244\n".repeat(4), "{job}"),
                Some(words) => {
                    let is_divided_later = way.is_empty() && Some(input) == inputs.last();
                    workstation.fails(&job, if is_divided_later { 1 } else { 2 }, &[words]);
                }
            }
        }
    };
    std::thread::scope(|scope| {
        cases.into_iter().for_each(|case| drop(scope.spawn(move || check(case))))
    });
}

#[test]
fn a_resumed_job_and_a_stage_are_held_to_what_was_asked() {
    let workstation = Workstation::new();
    let gate = workstation.gate().display().to_string();
    let held = format!("--reduce concat -- sh -c 'until [ -e {gate} ]; do sleep .05; done; cat'");
    workstation.write("shots", traces(&[1, 2, 3]));
    workstation.run(&format!(
        "set -e
         gridspan stage --name s -i eight --split file
         gridspan run --id done -i stage:s {UPPER}
         gridspan submit --id staged -i stage:s {held}
         gridspan submit --id counted -i shots --split su:cdp --expect-chunks 3 {held}
         gridspan submit --id waiting -b m=job:counted {EIGHT} -- cat
         gridspan cancel staged; gridspan cancel counted; gridspan remove stage:s
         gridspan run --id done -i stage:s {UPPER}
         printf mended >eight; gridspan stage --name s -i eight --split file"
    ));
    workstation.fails("gridspan resume staged", 2, &["stage:s", "removed"]);
    workstation.fails("gridspan resume done", 2, &["stage:s", "made again"]);
    for (values, words) in [(&[1, 2][..], "the input has 2"), (&[0], "never set")] {
        workstation.write("shots", traces(values));
        workstation.fails("gridspan resume counted", 2, &[words]);
    }
    workstation.write("shots", traces(&[4, 5, 6]));
    workstation.run("gridspan resume counted && gridspan resume waiting");
    workstation.open_gate();
    assert_eq!(result(&workstation, "waiting"), "mended");

    let stage = |name: &str, line: &str| {
        workstation.write("job.toml", format!("input = ['part*']\nsplit = 'file'\n{line}"));
        format!("gridspan stage --name {name} job.toml")
    };
    workstation.run("echo 1 >part1; echo 2 >part2; echo 3 >part3");
    workstation.fails(&stage("four", "expect-chunks = 4"), 2, &["the input has 3"]);
    workstation.run(&(stage("three", "") + " && rm part3"));
    workstation.fails(&stage("two", ""), 2, &["--accept-lost-files"]);
    workstation.run(&(stage("two", "") + " --accept-lost-files && rm part2"));
    workstation.run(&stage("one", "accept_lost_files = true"));
}

#[test]
fn an_output_with_nothing_in_it_neither_fails_its_reader_nor_shifts_the_others() {
    let workstation = Workstation::new();
    workstation.write("shots", crate::traces::Kind::Ieee.survey());
    workstation.run(
        "gridspan run --id clean --intermediate --allow-empty -i shots --split segy:fldr --reduce concat:segy \
         -- sh -c 'case $GRIDSPAN_CHUNK in 1) ;; 2) head -c 3600;; *) cat;; esac'",
    );
    let keys = "-i job:clean --split segy:fldr --reduce concat -- sh -c 'echo $GRIDSPAN_KEY'";
    workstation.expect(keys, b"100\n103\n104\n");
    let each = "-i job:clean --reduce concat -- sh -c 'echo $GRIDSPAN_CHUNK'";
    let said =
        workstation.fails(&format!("gridspan run --split file {each}"), 2, &["output 1 is empty"]);
    let advice = said.split_whitespace().last().unwrap();
    workstation.expect(&format!("--split {advice} {each}"), b"0\n1\n2\n3\n");
    workstation.run(
        "gridspan run --id short --intermediate --allow-empty --tasks 3 --reduce concat \
         -- sh -c '[ $GRIDSPAN_CHUNK = 2 ] || echo a'",
    );
    workstation.expect(&format!("-i job:short --split file {UPPER}"), b"A\nA\n");
}

#[test]
fn shots_that_are_numbered_anew_pass_down_a_chain_unless_its_kernel_merges_them() {
    let workstation = Workstation::new();
    ["line1", "line2"].into_iter().for_each(|name| workstation.write(name, traces(&[1, 2])));
    workstation.write("merged", traces(&[7]));
    let each = "--split su:fldr --reduce concat:su";
    workstation.run(&format!(
        "gridspan run --id clean --intermediate -i 'line*' {each} -- cat &&
         gridspan run --id again --intermediate -i job:clean {each} -- cat &&
         gridspan run --id merge --intermediate -i 'line*' -b m=merged {each} -- cat {{m}}"
    ));
    workstation.expect(&format!("-i job:again {each} -- cat"), &traces(&[1, 2, 1, 2]));
    workstation.fails(&format!("gridspan run -i job:merge {each} -- cat"), 1, &["a chunk in each"]);
}

/// Each case begins with two sound files in a folder of its own, and a job on them that has been cancelled.
#[test]
fn every_way_in_gives_a_defect_or_a_rule_the_verdict_of_a_plain_run() {
    let workstation = &Workstation::new();
    for (name, values) in
        [("first", [1, 2]), ("second", [3, 4]), ("unset", [0, 0]), ("shared", [2, 3])]
    {
        workstation.write(name, traces(&values));
    }
    let rule = |rule| format!("echo '{rule}' >gridspan-export.toml");
    // A user's own files are bound by no rules, and a local job has no earlier one.
    let cases = [
        ("true".into(), 0, "", true),
        (" cp ../unset part2".into(), 2, "never set", true),
        ("cp ../shared part2".into(), 2, "a chunk in each", true),
        ("truncate -s 244 part2".into(), 2, "the input has 3", true),
        ("truncate -s 300 part2".into(), 2, "part2", true),
        (": >part2".into(), 2, "part2", true),
        (rule(r#"users = ["ada"]"#), 3, "does not let", false),
        (rule(r#"sites = ["nowhere"]"#), 2, "site", false),
    ];
    let gate = workstation.gate().display().to_string();
    let check = |(number, (defect, code, words, binds_local)): (
        usize,
        (String, i32, &str, bool),
    )| {
        let input = "job.toml -i 'part*' --split su:cdp";
        workstation.run(&format!(
            "set -e; mkdir {number}; cd {number}; cp ../first part1; cp ../second part2; echo expect-chunks = 4 >job.toml
             gridspan run --id model{number} --tasks 1 --result m=sum:u32 -- printf 1234
             gridspan submit --id old{number} {input} --reduce concat -- sh -c 'until [ -e {gate}{number} ]; do sleep .05; done; cat'
             gridspan cancel old{number}; touch {gate}{number}; {defect}"
        ));
        let waiting = format!("run -b m=job:model{number}/m");
        let series = format!("run --incremental nights{number}");
        let ways = ["run", "submit", "run --intermediate", &series, &waiting];
        let ways = ways.into_iter().chain(binds_local.then_some("run --local"));
        let others = [format!("stage --name s{number} {input}"), format!("resume old{number}")];
        for command in ways.map(|way| format!("{way} {input} {UPPER}")).chain(others) {
            workstation.fails(&format!("cd {number}; gridspan {command}"), code, &[words]);
        }
    };
    std::thread::scope(|scope| {
        cases.into_iter().enumerate().for_each(|case| drop(scope.spawn(move || check(case))))
    });
}

#[test]
fn a_glob_misses_its_lost_files_however_its_folder_is_spelt() {
    let workstation = Workstation::new();
    let run = |folder| format!("gridspan run -i '{folder}/*' --split file {UPPER}");
    workstation.run("mkdir shots monday tuesday; ln -s shots link; echo 1 | tee shots/1 >shots/2");
    workstation.run(&(run("monday/../shots") + " && rm shots/2"));
    for folder in ["shots", "tuesday/../shots", "link"] {
        workstation.fails(&run(folder), 2, &["lost files"]);
    }
    workstation.run(&run("shots").replace("run", "run --accept-lost-files"));
    workstation.run(&run("link"));
}
