//! Debian's own applications on six sites, for `make apps`.

use std::{path::Path, thread};

use gridspan_checkers::folder::Tree;
use gridspan_lab::testing::{TestLab, wait_until};
use serde_json::Value;

use crate::{BINARY, HOME, across_sites, on_one_machine};

/// These programs wait for tens of thousands of round trips, so the links are short.
fn six_sites() -> TestLab {
    let names = ["north", "east", "south", "west", "up", "down"];
    let mut topology = String::new();
    for (place, name) in names.iter().enumerate() {
        let replicas = usize::from(place < 5);
        topology += &format!("[[site]]\nname = '{name}'\nnodes = 2\nreplicas = {replicas}\n");
        for other in &names[..place] {
            topology += &format!("[[link]]\nbetween = ['{other}', '{name}']\n");
            topology += "mbit = 200\nrtt_ms = 1\n";
        }
    }
    TestLab::up(BINARY, &topology)
}

/// Sums are rounded differently across sites, so a number may differ in its last printed digits.
fn has_the_same_numbers(ours: &str, theirs: &str) -> bool {
    let words = |text| str::split(text, |it: char| it.is_whitespace() || "();".contains(it));
    let [ours, theirs] =
        [ours, theirs].map(|it| Vec::from_iter(words(it).filter(|it| !it.is_empty())));
    let is_close = |(ours, theirs): (&&str, &&str)| match [ours, theirs].map(|it| it.parse::<f64>())
    {
        [Ok(ours), Ok(theirs)] => (ours - theirs).abs() <= 1e-5 * theirs.abs() + 1e-8,
        _ => ours == theirs,
    };
    ours.len() == theirs.len() && ours.iter().zip(&theirs).all(is_close)
}

/// `dated` are the files that hold times or hosts' names. `binary` are those with floating-point
/// numbers or unused bytes, and the script has the application's own tools read them.
#[track_caller]
fn expect_as_on_one_machine(tree: Tree, name: &str, dated: &[&str], binary: &[&str]) {
    let reference = on_one_machine(name);
    let differences = tree.differences_unless(&reference, |path: &Path, ours, theirs| {
        let name = path.file_name().unwrap().to_string_lossy();
        let is_among = |parts: &[&str]| parts.iter().any(|part| name.contains(part));
        match [ours, theirs].map(str::from_utf8) {
            _ if is_among(dated) => !ours.is_empty(),
            [Ok(ours), Ok(theirs)] => has_the_same_numbers(ours, theirs),
            _ => is_among(binary) && ours.len() == theirs.len(),
        }
    });
    assert!(differences.is_empty(), "{differences:#?}");
    let inexact = tree.differences(&reference).len();
    println!("{name}: {} files and folders, all but {inexact} bit for bit", reference.count());
}

#[test]
#[ignore = "for `make apps`"]
fn openfoam() {
    let name = "apps/openfoam";
    expect_as_on_one_machine(across_sites(&six_sites(), name, ""), name, &["log."], &[]);
}

#[test]
#[ignore = "for `make apps`"]
fn quantum_espresso_and_pp_x() {
    let name = "apps/espresso";
    let tree = across_sites(&six_sites(), name, "");
    expect_as_on_one_machine(tree, name, &[".out", ".xml"], &["wfc", "charge-density"]);
}

#[test]
#[ignore = "for `make apps`"]
fn parallel_hdf5() {
    let name = "apps/hdf5";
    expect_as_on_one_machine(across_sites(&six_sites(), name, ""), name, &[], &[]);
}

#[track_caller]
fn expect_gromacs(tree: Tree) {
    let dated = ["log", "mdout.mdp", ".cpt"];
    expect_as_on_one_machine(tree, "apps/gromacs", &dated, &[".edr", ".tpr"]);
}

#[test]
#[ignore = "for `make apps`"]
fn gromacs() {
    expect_gromacs(across_sites(&six_sites(), "apps/gromacs", ""));
}

/// GROMACS compares its other files with the checksums in its checkpoint before it appends to them.
#[test]
#[ignore = "for `make apps`"]
fn gromacs_loses_the_site_that_writes_its_files() {
    let lab = six_sites();
    let status = || {
        let said = lab.attempt(HOME, "gridspan status md --json").stdout;
        serde_json::from_slice::<Value>(&said).unwrap_or_default()["mpi"].take()
    };
    let tree = thread::scope(|scope| {
        scope.spawn(|| {
            wait_until("a checkpoint is saved", || status()["checkpoint"].as_u64() > Some(0));
            lab.event(r#"{ do = "kill", what = "site", site = "north" }"#);
        });
        across_sites(
            &lab,
            "apps/gromacs",
            "--id md --checkpoint-on md.cpt --restart-files 'md_*.cpt' --outage-limit 10",
        )
    });
    assert!(status()["incarnations"][1]["from_checkpoint"].as_u64() > Some(0), "{}", status());
    lab.run(HOME, "grep 'Restarting from checkpoint, appending' apps/gromacs/md.log");
    expect_gromacs(tree);
}
