//! `submit`, `status`, `wait`, `fetch`, `logs`, `cancel` and `remove`.

use std::time::Duration;

use gridspan_lab::testing::{site, wait_until};
use gridspan_transport::{Authority, Home};

use crate::{BINARY, EIGHT, Workstation, failure};

#[test]
fn a_submitted_job_is_followed_and_then_fetched_by_its_id() {
    let workstation = Workstation::new();
    let id = workstation.run(&format!("gridspan submit {EIGHT} {}", workstation.gated()));
    let id = id.strip_suffix('\n').unwrap();
    workstation.wait_until_computed(id, 1);
    assert_eq!(workstation.json(&format!("gridspan status {id} --json"))["state"], "running");
    workstation.fails(&format!("gridspan fetch {id} -o out"), 2, &["has not ended"]);
    assert!(!workstation.path("out").exists());

    workstation.open_gate();
    let done = workstation.json(&format!("gridspan wait {id} --json"));
    workstation.fails(&format!("gridspan wait {id} --json >/dev/full"), 1, &["standard output"]);
    assert_eq!(
        (&done["state"], &done["chunks"], &done["computed"]),
        (&"done".into(), &8.into(), &8.into())
    );
    assert_eq!(done["result_digest"], blake3::hash(b"abcdefgh").to_hex().as_str());
    workstation.run(&format!("gridspan fetch {id} -o out"));
    assert_eq!(workstation.read("out"), b"abcdefgh");
    assert_eq!(workstation.run(&format!("gridspan fetch {id} -o /dev/stdout | cat")), "abcdefgh");
    assert!(workstation.run("gridspan status").contains(id));
}

#[test]
fn results_go_when_their_time_has_passed_or_many_at_once() {
    let workstation = Workstation::new();
    let run = format!("gridspan run {EIGHT} -o out");
    workstation.fails(&format!("{run} --keep soon -- cat"), 2, &["--keep"]);
    workstation.run(&format!(
        "{run} --id first -- cat && {run} --id second --keep 30d -- cat &&
         gridspan submit {EIGHT} --id brief --keep 1s -- cat"
    ));
    wait_until("the brief result is gone", || {
        !workstation.run("gridspan status").contains("brief")
    });
    workstation.run("gridspan fetch first -o out && gridspan fetch second -o out");
    workstation.fails("gridspan remove first brief second first", 2, &["no job with the id brief"]);
    for id in ["first", "second"] {
        workstation.fails(&format!("gridspan status {id}"), 2, &["no job"]);
    }
}

#[test]
fn a_result_that_cannot_be_written_is_not_taken_for_a_job_that_was_never_submitted() {
    let workstation = Workstation::new();
    let run = format!("gridspan run {EIGHT} --id full -o /dev/full -- cat");
    workstation.fails(&run, 1, &["No space left", "`gridspan fetch full --output"]);
    workstation.run("gridspan fetch full --output out");
    assert_eq!(workstation.read("out"), b"abcdefgh");
}

#[test]
fn the_same_id_attaches_even_when_the_inputs_are_gone_until_the_job_is_removed() {
    let workstation = Workstation::new();
    let job = format!("{EIGHT} --id monday -- sh -c 'echo hello >&2; cat'");
    workstation.run(&format!(
        "for copy in 1 2 3; do gridspan submit {job} & done; wait; gridspan wait monday"
    ));
    assert!(workstation.run("gridspan logs monday").contains("hello"));
    workstation.run(&format!("rm eight; gridspan run -o out {job}"));
    assert_eq!(workstation.read("out"), b"abcdefgh");
    assert_eq!(workstation.json("gridspan status --json")["jobs"].as_array().unwrap().len(), 1);
    workstation.run("gridspan remove monday");
    workstation.fails(&format!("gridspan submit {job}"), 2, &["eight"]);
}

#[test]
fn only_its_owner_can_see_or_cancel_a_job() {
    let workstation = Workstation::new();
    workstation.run(&format!("gridspan submit --id long {EIGHT} {}", workstation.gated()));
    workstation.run(&format!("gridspan run --id short {EIGHT} -- cat"));
    let as_bob = |command: &str| {
        let mut lab = std::process::Command::new(BINARY);
        lab.env("GRIDSPAN_LAB", workstation.lab.folder().root());
        lab.args(["lab", "exec", "north", "--user", "bob", "--", "gridspan"]);
        lab.args(command.split(' ')).output().unwrap()
    };
    for command in [
        "status long",
        "logs long",
        "cancel long",
        "wait short",
        "fetch short -o out",
        "remove short",
    ] {
        failure(command, &as_bob(command), 2, &["you have no job"]);
    }
    assert!(!String::from_utf8(as_bob("status --json").stdout).unwrap().contains("long"));
    assert_eq!(workstation.json("gridspan status long --json")["state"], "running");
    assert_eq!(workstation.json("gridspan cancel long --json")["state"], "cancelled");
    workstation.fails("gridspan wait long", 1, &["cancelled"]);
    workstation.fails("gridspan fetch long -o out", 1, &["cancelled"]);
    assert_eq!(workstation.json("gridspan cancel short --json")["state"], "done");
}

#[test]
fn a_node_s_or_a_stranger_s_certificate_is_refused() {
    let workstation = Workstation::new();
    let stranger = workstation.outside("stranger");
    let mut home = Home::load(workstation.run("printf $GRIDSPAN_HOME").as_ref()).unwrap();
    let authority = Authority::create().unwrap();
    home.credentials = authority.issue(home.credentials.peer(), Duration::from_secs(3600)).unwrap();
    home.save(&stranger).unwrap();
    for command in [format!("submit {EIGHT} -- cat"), "wait job".into()] {
        let script = format!("GRIDSPAN_HOME={} gridspan {command}", stranger.display());
        workstation.fails(&script, 3, &["certificate"]);
    }
    let host = workstation.lab.options().host(site("north"), "host0".parse().ok()).unwrap();
    let mut node = workstation.lab.exec_on(host.site, host.name, BINARY);
    node.args(["status", "--home"]).arg(workstation.lab.folder().home(&host));
    failure("a node's status", &node.output().unwrap(), 3, &["not a user"]);
}

#[test]
fn help_has_examples_and_the_shell_can_complete_options() {
    let output = |arguments: [&str; 2]| {
        String::from_utf8(
            std::process::Command::new(BINARY).args(arguments).output().unwrap().stdout,
        )
    };
    assert!(output(["run", "--help"]).unwrap().contains("gridspan run --input survey.sgy"));
    let script = output(["completions", "bash"]).unwrap();
    let complete = "COMP_WORDS=(gridspan run --chunk-); COMP_CWORD=2; _gridspan gridspan --chunk- run; echo $COMPREPLY";
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, format!("{script}\n{complete}")).unwrap();
    let completed = std::process::Command::new("bash").arg(file.path()).output().unwrap();
    assert_eq!(completed.stdout, b"--chunk-timeout\n");
}

#[test]
fn a_different_job_under_a_used_id_is_refused() {
    let workstation = Workstation::new();
    workstation.run("printf one > model; cp eight other");
    let job = |input: &str, kernel: &str| {
        let options = "--id monday --split bytes:1 --reduce concat --broadcast m=model -o out";
        format!("gridspan run --input {input} {options} -- {kernel}")
    };
    workstation.run(&format!("{0} && {0} && rm out", job("eight", "cat")));
    workstation.fails(&job("eight", "tac"), 2, &["different job", "kernel"]);
    workstation.fails(&job("other", "cat"), 2, &["different job", "input"]);
    workstation.fails(&job("absent", "cat"), 2, &["absent"]);
    workstation.write("eight", "ABCDEFGH");
    workstation.fails(&job("eight", "cat"), 2, &["different job", "input"]);
    workstation.write("eight", "");
    workstation.fails(&job("eight", "cat"), 2, &["empty"]);
    workstation.run("rm eight; printf two > model");
    workstation.fails(&job("eight", "cat"), 2, &["different job", "`m`"]);
    assert!(!workstation.path("out").exists());
}

#[test]
fn a_used_id_is_refused_after_a_write_that_left_the_file_s_stamp_as_it_was() {
    let workstation = Workstation::in_memory();
    workstation.write("eight", "abcdefgh");
    workstation.write("model", [0; 5000]);
    for name in ["eight", "model"] {
        let mut bytes = workstation.map(name);
        bytes[0] = b'1';
        let job = format!("gridspan run --id {name} {EIGHT} -b m=model -- cat");
        workstation.run(&format!("{job} && {job}"));
        bytes[0] = b'2';
        workstation.fails(&job, 2, &["different job", "has changed"]);
    }
}

#[test]
fn an_interrupted_run_cancels_its_job_only_on_request() {
    let workstation = Workstation::new();
    for (id, option, state) in
        [("kept", "", "running"), ("gone", "--cancel-on-signal", "cancelled")]
    {
        let run = format!("gridspan run --id {id} {option} {EIGHT} {}", workstation.gated());
        let script = format!(
            "{run} 2>{id}.log & until grep -q 'is running' {id}.log; do sleep .05; done; kill $!; wait $!"
        );
        workstation.fails(&script, 128 + 15, &[]);
        assert_eq!(workstation.json(&format!("gridspan status {id} --json"))["state"], state);
    }
}
