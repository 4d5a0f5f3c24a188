//! One message that names what is wrong, the right exit code, and nothing left half made.

use std::fs;

use crate::{EIGHT, Workstation, traces::Kind};

#[test]
fn bad_arguments_and_files_get_one_line_and_leave_no_job_or_output() {
    let workstation = Workstation::new();
    let survey = Kind::Ieee.survey();
    workstation.write("cut.sgy", &survey[..survey.len() - 7]);
    workstation.write("eight.sgy", &survey);
    workstation.write("bare.sgy", &survey[..3600]);
    workstation.write("empty", "");
    workstation.write("job.toml", "input = 'eight'\n\ncels = 3\n");
    workstation.run("ln -s eight link");
    let cases = [
        ("-i gone --split file --reduce concat -- cat", "gone: no such file"),
        ("-i 'gone*' --split file --reduce concat -- cat", "gone*: no file matches"),
        ("-i empty --split bytes:1 --reduce concat -- cat", "empty: it is empty"),
        ("-i 'e*' --split file --reduce concat -- cat", "empty: it is empty"),
        ("-i eight -i empty --split bytes:1 --reduce concat -- cat", "empty: it is empty"),
        ("-i eight.sgy -i bare.sgy --split segy:fldr --reduce concat -- cat", "bare.sgy: "),
        ("-i cut.sgy --split segy:fldr --reduce concat -- cat", "cut.sgy: it is truncated"),
        ("-i eight --split segy:nokey --reduce concat -- cat", "--split segy:nokey"),
        ("-i eight --split bytes:0 --reduce concat -- cat", "--split bytes:0"),
        ("-i eight --split file --reduce sum:f16 --cells 1 -- cat", "--reduce sum:f16"),
        ("-i eight --split file --reduce sum:f32 -- cat", "--cells"),
        ("-i eight --reduce concat -- cat", "--split"),
        (&format!("{EIGHT} -b model=lost -- cat"), "lost: "),
        (&format!("{EIGHT} --chunk-timeout soon -- cat"), "--chunk-timeout soon"),
        (&format!("{EIGHT} --id 'a b' -- cat"), "--id a b"),
        (&format!("{EIGHT} -- ./absent"), "absent: "),
        (&format!("{EIGHT} -- ./eight"), "eight: the kernel is not executable"),
        (&format!("-i 'eigh[t]' {EIGHT} -- cat"), "eight: --input names it twice"),
        (&format!("-i link {EIGHT} -- cat"), "eight: --input names it twice (also as "),
        (EIGHT, "no kernel"),
        ("job.toml", "job.toml:3: unknown field `cels`"),
    ];
    let files = workstation.run("ls -A");
    for ((job, words), flag) in cases.iter().flat_map(|case| [(case, ""), (case, "--local")]) {
        let message = workstation.fails(&format!("gridspan run {flag} -o out {job}"), 2, &[words]);
        assert_eq!(message.lines().count(), 1, "{message}");
    }
    workstation.fails(&format!("gridspan run -o no/folder {EIGHT} -- cat"), 2, &["no/folder"]);
    workstation.fails(
        &format!("gridspan run -i mars:x {EIGHT} -- cat"),
        2,
        &["no site named mars"],
    );
    workstation.fails(
        &format!("gridspan run -i east:x {EIGHT} -- cat"),
        2,
        &["east:x: no such file"],
    );
    assert_eq!(workstation.run("ls -A"), files);
    assert_eq!(workstation.json("gridspan status --json")["jobs"], serde_json::json!([]));
}

#[test]
fn inputs_outside_the_exports_are_refused_alike_whether_or_not_they_exist() {
    let workstation = Workstation::new();
    fs::write(workstation.outside("secret"), "secret").unwrap();
    workstation.run(&format!(
        "ln -s {} door && ln -s door/secret link",
        workstation.outside("").display()
    ));
    let outside = workstation.outside("secret").display().to_string();
    for path in
        [&outside, "link", "door/secret", "door/nothing", "d*/*", "east:../../../etc/passwd"]
    {
        let job = format!("gridspan run -i '{path}' --split file --reduce concat -- cat");
        let message = workstation.fails(&job, 2, &["not under a folder that"]);
        assert_eq!(message.contains("secret"), path.contains("secret"), "{message}");
    }
}

#[test]
fn a_glob_is_refused_while_a_link_on_its_way_leads_nowhere() {
    let workstation = Workstation::new();
    workstation.run("mkdir -p lines/1 && echo one >lines/1/shot && ln -s ../disk lines/2");
    let job = "gridspan run -i 'lines/*/shot' --split file --reduce concat -o out -- cat";
    workstation.fails(job, 2, &["the link /", "/lines/2, which leads nowhere"]);
    let mounted = format!("mkdir disk && echo two >disk/shot && {job} >&2 && cat out");
    assert_eq!(workstation.run(&mounted), "one\ntwo\n");
}

#[test]
fn a_kernel_that_crashes_hangs_or_writes_nonsense_fails_the_job_with_its_chunk_and_words() {
    let workstation = Workstation::new();
    workstation.write("out", "yesterday's");
    for (flag, (misdeed, timeout)) in ["", "--local"].into_iter().flat_map(|flag| {
        [("exit 9", 600), ("sleep 600", 2), ("printf x", 600)].map(|it| (flag, it))
    }) {
        let kernel = format!("if [ $GRIDSPAN_CHUNK = 1 ]; then echo oh no >&2; {misdeed}; fi; cat");
        let job = format!(
            "-i eight --split bytes:4 --reduce sum:u32 --cells 1 --chunk-timeout {timeout}"
        );
        let script = format!("gridspan run {flag} -o out {job} -- sh -c '{kernel}'");
        workstation.fails(&script, 1, &["chunk 1", "oh no"]);
    }
    assert_eq!(workstation.read("out"), b"yesterday's");
    assert_eq!(workstation.run("ls -A"), "eight\nout\n");
}

#[test]
fn an_input_that_changes_during_the_run_fails_the_job() {
    let workstation = Workstation::new();
    for flag in ["", "--local"] {
        // Far more than any site reads ahead, and all of it a hole.
        workstation.run("truncate -s 100G survey");
        let (started, gate) = (
            workstation.outside(&format!("started{flag}")),
            workstation.outside(&format!("go{flag}")),
        );
        let (started, gate) = (started.display(), gate.display());
        let kernel = format!("touch {started}; until [ -e {gate} ]; do sleep .05; done");
        let change =
            format!("until [ -e {started} ]; do sleep .05; done; echo >>survey; touch {gate}");
        let job = format!(
            "-i survey --split bytes:100kB --reduce concat --allow-empty -o out -- sh -c '{kernel}'"
        );
        workstation.fails(
            &format!("({change}) & gridspan run {flag} {job}"),
            1,
            &["survey", "changed"],
        );
        assert!(!workstation.path("out").exists());
    }
}

#[test]
fn no_command_writes_over_an_input_or_takes_another_sites_path_for_its_own() {
    let workstation = Workstation::new();
    workstation.run("ln -s eight link; echo fast >model");
    workstation.run(&format!("gridspan run --id done {EIGHT} -- cat"));
    let files = workstation.run("ls -A; cat *");
    for (output, words) in [
        ("eight", "would replace it"),
        ("link", "would replace it"),
        ("east:out", "cannot be sent to east"),
    ] {
        for flag in ["", "--local"] {
            workstation.fails(
                &format!("gridspan run {flag} -o {output} {EIGHT} -- echo"),
                2,
                &[words],
            );
        }
        workstation.fails(&format!("gridspan fetch done -o {output}"), 2, &[words]);
    }
    for job in [
        "-o eight -i north:eight --split file --reduce concat",
        &format!("-o model -b m=model {EIGHT}"),
    ] {
        workstation.fails(&format!("gridspan run {job} -- echo"), 2, &["would replace it"]);
    }
    for job in ["-i east:eight --split file --reduce concat", &format!("-b m=east:model {EIGHT}")] {
        workstation.fails(
            &format!("gridspan run --local -o out {job} -- cat"),
            2,
            &["without `east:`"],
        );
    }
    assert_eq!(workstation.run("ls -A; cat *"), files);
}

#[test]
fn a_job_that_is_done_is_not_resumed_once_its_input_has_changed() {
    let workstation = Workstation::new();
    // So many that their list is not in the job's description.
    workstation
        .run("mkdir shots; for n in $(seq 150); do echo $n >shots/$n-$n.su; done; echo 1 >model");
    let options = "--split file --reduce concat -b m=model -- cat";
    for (id, input, file) in [
        ("many", "shots/*", "shots/7-7.su"),
        ("one", "eight", "eight"),
        ("model", "eight", "model"),
    ] {
        workstation.run(&format!("gridspan run --id {id} -i '{input}' {options}"));
        workstation.run(&format!("touch {file}; gridspan resume {id}; sed -i 's/^./x/' {file}"));
        workstation.fails(
            &format!("gridspan resume {id}"),
            2,
            &["has changed since", "another id"],
        );
    }
}

#[test]
fn a_glob_that_has_lost_files_since_the_last_job_is_refused_from_any_home() {
    let workstation = Workstation::new();
    let run = |change: &str, options: &str| {
        let job = format!("gridspan run -i 'shot*' --split file --reduce concat {options} -- cat");
        workstation.run(&format!("{change}; {job} 2>&1 && echo exit 0 || echo exit $?"))
    };
    let other_home = "export GRIDSPAN_HOME=$PWD/laptop";
    workstation.run("cp -r $GRIDSPAN_HOME laptop");
    assert!(run("echo 1 | tee shot1 shot2 shot3", "").contains("exit 0"));
    assert!(run("echo 4 >shot4", "").contains("exit 0"));
    let said = run("rm shot2 shot4; echo 5 | tee shot5 shot6", "");
    assert!(["exit 2", "/shot2", "/shot4"].iter().all(|it| said.contains(it)), "{said}");
    let said = run(other_home, "");
    assert!(["exit 2", "at least 2", "--accept-lost-files"].iter().all(|it| said.contains(it)));
    assert!(run("true", "--accept-lost-files").contains("exit 0"));
    assert!(run("true", "").contains("exit 0"));
    assert!(run(other_home, "").contains("exit 0"));
    for place in ["", "--local"] {
        let said = run("rm -f shot6", &format!("--expect-chunks 4 {place}"));
        assert!(said.contains("--expect-chunks 4: the input has 3\nexit 2"), "{said}");
    }
    assert!(run("true", "--expect-chunks 3").contains("exit 0"));
}

#[test]
fn a_large_glob_cannot_hide_a_lost_file_among_new_ones() {
    let workstation = Workstation::new();
    let shots = |last| {
        (1..=last).for_each(|shot| workstation.write(&format!("shot{shot}"), "1"));
    };
    let job = "gridspan submit -i 'shot*' --split file --reduce concat -- cat";
    workstation.run("cp -r $GRIDSPAN_HOME laptop");
    shots(100);
    workstation.run(job);
    shots(10_000);
    let from_laptop = format!("GRIDSPAN_HOME=$PWD/laptop {job}");
    workstation.fails(&format!("rm shot7; {from_laptop}"), 2, &["lost files", "at least 1"]);
    workstation.run(&format!("echo 1 >shot7; {from_laptop}"));
}
