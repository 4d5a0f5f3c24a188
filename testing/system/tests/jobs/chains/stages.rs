//! Stages and kept outputs obey the rules of the exports that they come from.

use gridspan_lab::testing::wait_until;

use super::UPPER;
use crate::{EIGHT, Workstation};

#[test]
fn held_bytes_reach_only_their_owner_and_only_where_their_export_allows() {
    let workstation = Workstation::new();
    workstation.write("gridspan-export.toml", "sites = ['north', 'east']");
    workstation.run(&format!(
        "set -e
         gridspan stage -i eight --split file --name s
         gridspan run --id first -i stage:s {UPPER}
         gridspan run --id second -i job:first --split file --reduce concat -- wc -c
         gridspan share second bob
         gridspan debug first 0 -o staged; gridspan debug second 0 -o saved"
    ));
    assert_eq!(workstation.read("saved/input"), b"ABCDEFGH");
    let debug = "gridspan debug first 0 -o chunk";
    crate::failure(debug, &workstation.lab.attempt("west", debug), 3, &["only the sites"]);
    let mut colleague = workstation.lab.gridspan_as(gridspan_lab::testing::site("north"), "bob");
    let refused =
        colleague.args(["debug", "user@north/second", "0", "-o", "chunk"]).output().unwrap();
    crate::failure("a colleague's debug", &refused, 2, &["only for reading"]);
}

#[test]
fn a_resumed_job_keeps_outputs_only_by_its_exports_present_rules() {
    let workstation = Workstation::new();
    let gate = workstation.gate().display().to_string();
    workstation.run(&format!(
        "gridspan submit --id a --intermediate -i eight --split file --reduce concat \
         -- sh -c 'until [ -e {gate} ]; do sleep .05; done; cat' && gridspan cancel a"
    ));
    workstation.write("gridspan-export.toml", "keep = false");
    workstation.fails("gridspan resume a", 3, &["lets nothing be kept"]);
    workstation.write("gridspan-export.toml", "# No rules.\n");
    workstation.open_gate();
    workstation.run("gridspan resume a && gridspan wait a");
}

#[test]
fn kept_bytes_obey_their_exports_present_rules_also_once_it_is_out_of_reach() {
    let workstation = Workstation::new();
    let at_east = |script: &str| workstation.lab.attempt("east", script);
    // The link leads into a folder that has no rules yet.
    workstation.run("mkdir inner; mv eight inner; ln -s inner/eight link");
    workstation.lab.run(
        "east",
        "gridspan stage -i north:link --split bytes:1 --name s &&
         gridspan run --id made -i stage:s --intermediate --reduce concat -- cat",
    );
    let expect = |code, words: &[&str]| {
        for input in
            ["stage:s", "job:made --split file", "stage:s --local", "job:made --split file --local"]
        {
            let job = format!("gridspan run -i {input} {UPPER}");
            crate::failure(&job, &at_east(&job), code, words);
        }
    };
    for (rules, code, words) in [
        ("users = ['ada']", 3, "does not let user@north"),
        ("users = ['user']", 0, ""),
        ("users = ['user@west']", 3, "does not let user@north"),
    ] {
        workstation.write("inner/gridspan-export.toml", rules);
        expect(code, &[words]);
    }
    workstation.lab.event(r#"{ do = "kill", what = "site", site = "north" }"#);
    wait_until("a scheduler answers", || at_east("gridspan status made").status.success());
    expect(3, &["does not let user@north"]);
}

#[test]
fn a_withdrawal_reaches_stages_caches_and_jobs_that_have_been_accepted() {
    let workstation = Workstation::new();
    let gated = workstation.gated();
    workstation.run(&format!(
        "set -e; mkdir inner other; head -c 20000 /dev/urandom | tee other/shots >inner/cached
         gridspan stage -i inner/cached --split bytes:5000 --name withdrawn
         gridspan stage -i other/shots --split bytes:5000 --name narrowed
         gridspan stage -i inner/cached --split bytes:5000 --sites east
         gridspan submit --id first {EIGHT} {gated}
         gridspan submit --id reader -b m=job:first -i stage:withdrawn {UPPER}
         gridspan submit --id keeper -b m=job:first -i inner/cached --split file --intermediate {UPPER}"
    ));
    let holds = |site: &str, name: &str| {
        workstation
            .run("gridspan cache")
            .lines()
            .any(|line| line.trim_start().starts_with(site) && line.contains(name))
    };
    let copies =
        [("east", "cached"), ("east", "withdrawn"), ("west", "withdrawn"), ("west", "narrowed")];
    wait_until("the copies are listed", || copies.iter().all(|(site, name)| holds(site, name)));
    workstation.write("inner/gridspan-export.toml", "keep = false");
    workstation.write("other/gridspan-export.toml", "sites = ['north', 'east']");
    workstation.open_gate();
    for id in ["reader", "keeper"] {
        workstation.fails(&format!("gridspan wait {id}"), 1, &["lets nothing be kept"]);
    }
    wait_until("the copies are cleared", || !copies.iter().any(|(site, name)| holds(site, name)));
    workstation.fails(
        &format!("gridspan run -i stage:withdrawn {UPPER}"),
        2,
        &["has withdrawn it"],
    );
    workstation
        .expect("-i stage:narrowed --reduce concat -- cat", &workstation.read("other/shots"));
}

#[test]
fn another_folder_at_a_surveys_path_neither_opens_nor_destroys_its_stage() {
    let workstation = Workstation::new();
    workstation
        .run("mkdir disk; mv eight disk; gridspan stage -i disk/eight --split file --name s");
    let job = format!("-i stage:s {UPPER}");
    for change in [
        "echo 'users = []' >disk/gridspan-export.toml",
        "mv disk away; mkdir disk",
        "echo 'keep = false' >disk/gridspan-export.toml",
    ] {
        workstation.fails(&format!("{change}; gridspan run {job}"), 3, &["does not let"]);
    }
    workstation.run("echo 'keep = true' >away/gridspan-export.toml; mv disk other; mv away disk");
    workstation.expect(&job, b"ABCDEFGH");
}

#[test]
fn unreadable_rules_close_a_stage_until_they_are_mended_and_a_copys_rules_bind_its_readers() {
    let workstation = Workstation::new();
    workstation
        .run("mkdir disk; mv eight disk; gridspan stage -i disk/eight --split file --name s");
    let job = format!("-i stage:s {UPPER}");
    for (change, words) in [
        ("echo 'verify = True' >disk/gridspan-export.toml", "gridspan-export.toml"),
        ("mv disk old; mkdir disk; echo 'keep = false' >disk/gridspan-export.toml", "be kept"),
    ] {
        workstation.fails(&format!("{change}; gridspan run {job}"), 3, &[words]);
        workstation.write("disk/gridspan-export.toml", "verify = true");
        workstation.expect(&job, b"ABCDEFGH");
    }
}

#[test]
fn the_rules_of_a_folder_that_is_closed_and_moved_at_once_bind_its_stage() {
    let workstation = Workstation::new();
    workstation
        .run("mkdir line; mv eight line; gridspan stage -i line/eight --split file --name s");
    let job = format!("-i stage:s {UPPER}");
    workstation.expect(&job, b"ABCDEFGH");
    // The rules come last, so that no sweep can have seen them in the old place.
    let close = "mkdir -p archive/2027; mv line archive/2027/old
        echo 'users = []' >archive/2027/old/gridspan-export.toml";
    workstation.fails(&format!("{close}; gridspan run {job}"), 3, &["does not let"]);
    workstation.write("archive/2027/old/gridspan-export.toml", "verify = true");
    workstation.expect(&job, b"ABCDEFGH");
}

#[test]
fn a_stage_of_very_many_folders_obeys_each_of_them_and_none_of_their_neighbours() {
    let workstation = Workstation::new();
    // Eight files lie under over 1,024 folders.
    let way = "d/".repeat(130);
    workstation.run(&format!(
        "set -e; for n in $(seq 8); do mkdir -p $n/{way}shot $n/{way}private; printf a >$n/{way}shot/traces; done
         gridspan stage -i '*/{way}shot/traces' --split file --name s"
    ));
    let job = format!("-i stage:s {UPPER}");
    workstation.write(&format!("1/{way}private/gridspan-export.toml"), "users = []\nkeep = false");
    workstation.expect(&job, b"AAAAAAAA");
    for change in ["echo 'users = []' >shot/gridspan-export.toml", "mv shot away"] {
        let script = format!("(cd 7/{way}; {change}); gridspan run {job}");
        workstation.fails(&script, 3, &["does not let"]);
    }
    workstation
        .run(&format!("cd 7/{way}; echo 'keep = true' >away/gridspan-export.toml; mv away shot"));
    workstation.expect(&job, b"AAAAAAAA");
    workstation.write(&format!("2/{way}shot/gridspan-export.toml"), "keep = false");
    wait_until("the stage is withdrawn", || {
        let reading = workstation.lab.attempt("north", &format!("gridspan run {job}"));
        assert!(!reading.status.success());
        String::from_utf8_lossy(&reading.stderr).contains("has withdrawn it")
    });
}

#[test]
fn loosened_rules_open_a_stage_whose_folders_have_gone_and_change_no_jobs_identity() {
    let workstation = Workstation::new();
    let rules = "gridspan-export.toml";
    let night = format!("gridspan run --id night -i eight --split file {UPPER}");
    workstation.run(&format!(
        "set -e; mkdir line1 line2; printf abcd >line1/shots; printf efgh >line2/shots
         echo \"sites = ['north', 'east']\" >{rules}; {night}
         gridspan stage -i 'line*/shots' --split file --name s"
    ));
    let job = format!("-i stage:s {UPPER}");
    workstation.write(rules, "keep = true");
    workstation.expect(&job, b"ABCDEFGH");
    workstation.run(&night);
    for (change, folder) in [("rm -r line1", "."), ("true", "line2")] {
        let bar = format!("{change}; echo 'users = []' >{folder}/{rules}; gridspan run {job}");
        workstation.fails(&bar, 3, &["does not let"]);
        let copy = format!("cp -r line2 copy; rm -r line2; mv copy line2; gridspan run {job}");
        workstation.fails(&copy, 3, &["does not let"]);
        workstation.write(&format!("{folder}/{rules}"), "keep = true");
        workstation.expect(&job, b"ABCDEFGH");
    }
}

#[test]
fn a_stages_bytes_come_in_through_every_gateway_of_its_holder() {
    let workstation = Workstation::new();
    let letters = String::from_iter((0..48).map(|number| format!("{number:02}x")));
    workstation.write("letters", &letters);
    workstation.run("gridspan stage -i letters --split bytes:3 --name s --sites east --copies 1");
    for gateway in ["gateway0", "gateway1"] {
        let gateway = workstation
            .lab
            .options()
            .host(gridspan_lab::testing::site("east"), gateway.parse().ok())
            .unwrap()
            .peer();
        let taken = workstation.lab.metric_of(gateway, "gridspan_kept_output_bytes_taken_total");
        assert!(taken > 0, "{gateway} took nothing");
    }
    workstation.expect(&format!("-i stage:s {UPPER}"), letters.to_uppercase().as_bytes());
}
