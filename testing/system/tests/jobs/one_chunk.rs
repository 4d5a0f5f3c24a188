//! Following one shot: its name, its log, and a copy of it to debug.

use gridspan_lab::testing::wait_until;

use crate::{EIGHT, Workstation, traces::Kind};

#[test]
fn a_kernel_and_its_messages_know_the_file_and_the_gather() {
    let workstation = Workstation::new();
    for (kind, format) in [(Kind::Su, "su"), (Kind::Ibm, "segy")] {
        workstation.write("line7", kind.survey());
        let job = format!("-i line7 --split {format}:fldr --chunks 1,3 --reduce concat");
        let told = format!("{job} -- sh -c 'echo $GRIDSPAN_FILE $GRIDSPAN_KEY'");
        workstation.expect(&told, b"line7 101\nline7 103\n");
        for flag in ["", "--local"] {
            let bad = format!("gridspan run {flag} {job} -- sh -c 'echo; [ $GRIDSPAN_CHUNK = 1 ]'");
            workstation.fails(&bad, 1, &["chunk 3 failed", "line7, fldr 103: the kernel exited"]);
        }
    }
}

#[test]
fn any_chunks_log_is_shown_while_it_runs_and_afterwards() {
    let workstation = Workstation::new();
    let gate = workstation.gate().display().to_string();
    let kernel = format!(
        "echo I am $GRIDSPAN_CHUNK >&2; [ $GRIDSPAN_CHUNK = 5 ] && seq 20000 >&2; \
         while [ $GRIDSPAN_CHUNK = 7 -a ! -e {gate} ]; do sleep .05; done; echo done >&2; cat"
    );
    workstation.run(&format!(
        "gridspan submit --id job {EIGHT} --chunks 2-7 --sites east -- sh -c '{kernel}'"
    ));
    let log = |chunk| workstation.run(&format!("gridspan logs job --chunk {chunk}"));
    wait_until("the running chunk's log is shown", || log(7).contains("at east\nI am 7"));
    assert!(!log(7).contains("done"));
    workstation.open_gate();
    workstation.run("gridspan wait job");
    for chunk in [2, 3, 4, 6, 7] {
        assert!(log(chunk).contains(&format!("I am {chunk}\ndone\n")), "{}", log(chunk));
    }
    // It printed 108,906 bytes, of which 32 KiB are kept.
    assert!(log(5).contains("its first 76138 bytes are cut") && log(5).contains("20000\ndone"));
    workstation.fails("gridspan logs job --chunk 1", 2, &["has no chunk 1"]);
}

#[test]
fn a_chunk_that_is_brought_here_gives_the_output_that_it_gave_there() {
    let workstation = Workstation::new();
    workstation.write("line7", Kind::Ibm.survey());
    workstation.write("model", Vec::from_iter(0..30));
    workstation.write("boxes", String::from_iter((0..5).map(|n| format!("{n}:{},1:4\n", n + 2))));
    let kernel = "#!/bin/sh\necho $GRIDSPAN_CHUNK $GRIDSPAN_KEY $GRIDSPAN_CROP_model $WORD \"$3\"; \
                  helper; cat $1 $2 -";
    workstation.write("kernel", kernel);
    workstation.run(
        "mkdir -p tools/bin; printf '#!/bin/sh\\necho helped' >tools/bin/helper; \
         chmod +x kernel tools/bin/helper; \
         gridspan run --id job -o there -i line7 --split segy:fldr --chunks 3 --reduce concat \
         --software tools -b model=model -b whole=eight --crop model=u8:6x5:boxes -x WORD=yes \
         -- ./kernel {model} {whole} \"it's two\"",
    );
    let folder = workstation.outside("shot").display().to_string();
    workstation.lab.run("east", &format!("gridspan debug job 3 -o {folder} && {folder}/run"));
    let there = workstation.read("there");
    assert!(
        there.starts_with(b"3 103 3:5,1:4 yes it's two\nhelped\n\x10\x11\x12\x15\x16\x17abcdefgh")
    );
    assert!(std::fs::read(format!("{folder}/output")).unwrap() == there);

    for (rule, words) in [("keep = false", "no copy"), ("sites = ['north']", "only the sites")] {
        workstation.write("gridspan-export.toml", rule);
        let script = format!("gridspan debug job 3 -o {folder}2");
        crate::failure(&script, &workstation.lab.attempt("east", &script), 3, &[words]);
        assert!(!workstation.outside("shot2").exists());
    }
}

#[test]
fn a_result_says_what_it_was_made_from() {
    let workstation = Workstation::new();
    let run = |id, model| {
        workstation.write("model", model);
        let job =
            format!("{EIGHT} -b model=model --sites east -x KEY=secret -- sh -c 'sleep 0.5; cat'");
        workstation.run(&format!("gridspan run --id {id} -o out {job}"));
        workstation.json(&format!("gridspan status {id} --json"))["made_from"].clone()
    };
    let (first, edited) = (run("first", "slow"), run("edited", "fast"));
    assert_eq!(first["command"], serde_json::json!(["sh", "-c", "sleep 0.5; cat"]));
    assert_eq!((&first["sites"][0], &first["variables"][0]), (&"east".into(), &"KEY".into()));
    assert_eq!(first["files"]["model"], blake3::hash(b"slow").to_string());
    assert_eq!(edited["files"]["model"], blake3::hash(b"fast").to_string());
    assert!(first["builds"]["east"][0].is_string() && !first.to_string().contains("secret"));
    assert!(first["core_hours"].as_f64().unwrap() * 3600.0 > 2.0, "{first}");
    assert!(first["input"].is_string() && first["input"] == edited["input"], "{first}");
    workstation.write("eight", "abcdefgX");
    assert_ne!(run("other", "fast")["input"], first["input"]);
}

#[test]
fn debug_tells_a_chmod_from_a_rewrite_that_keeps_the_date() {
    let workstation = Workstation::new();
    workstation.run(
        "echo old | tee old survey >model; echo new >new; touch -d @1 old new survey model
         gridspan run --id monday -i survey -b m=model --split file --reduce concat -- cat",
    );
    for file in ["survey", "model"] {
        let debug = |source| format!("cp -p {source} {file}; gridspan debug monday 0 -o of-{file}");
        workstation.fails(&debug("new"), 2, &[file, "has changed"]);
        workstation.run(&debug("old"));
    }
}

#[test]
fn debug_judges_a_touched_file_whatever_has_become_of_the_rest_of_its_glob() {
    let workstation = Workstation::new();
    workstation.run(
        "for shot in 1 3 4; do echo $shot >shot$shot; done; echo 9 >other; touch -d @1 shot? other
         gridspan run --id monday -i 'shot*' --split file --chunks 1-2 --reduce concat -- cat
         echo 2 >shot2; chmod a+x shot?",
    );
    let debug = |folder| format!("gridspan debug monday 1 -o {folder} 2>&1 && cat {folder}/input");
    let said = workstation.run(&debug("grown"));
    assert!(said.ends_with("3\n") && !said.contains("shot3"), "{said}");
    let said = workstation.run(&format!("mv shot4 archived; {}", debug("shrunk")));
    assert!(said.ends_with("3\n") && said.contains("shot3"), "{said}");
    let rewritten = "mv archived shot4; cp -p other shot3; gridspan debug monday 1 -o rewritten";
    workstation.fails(rewritten, 2, &["shot3", "has changed"]);
}

#[test]
fn a_chunk_can_be_debugged_after_a_chmod_of_its_file() {
    let workstation = Workstation::new();
    workstation.run(
        "echo shot >shot.txt
         ! gridspan run --id monday -i shot.txt --split file --reduce concat -- false
         chmod a-w shot.txt; gridspan debug monday 0 --output shot; cmp shot.txt shot/input",
    );
}
