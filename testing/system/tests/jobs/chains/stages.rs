//! A named stage may be the only copy of a survey.

use gridspan_lab::testing::wait_until;
use serde_json::Value;

use super::{UPPER, empty_caches};
use crate::Workstation;

fn entries(workstation: &Workstation, site: &str, stage: &str) -> u64 {
    let caches = workstation.lab.attempt("north", "gridspan cache --json");
    let caches: Value = serde_json::from_slice(&caches.stdout).unwrap_or_default();
    let sites = caches["sites"].as_array().into_iter().flatten();
    let holder = sites.filter(|usage| usage["site"] == site);
    let datasets = holder.flat_map(|usage| usage["datasets"].as_array()).flatten();
    datasets
        .filter(|dataset| dataset["name"] == stage)
        .flat_map(|dataset| dataset["entries"].as_u64())
        .sum()
}

#[test]
fn a_holder_that_loses_its_disks_gets_a_stage_back_from_another() {
    let workstation = Workstation::new();
    workstation.run("gridspan stage -i eight --split bytes:1 --name s --sites east,west");
    workstation.write("eight", "replaced");
    workstation
        .lab
        .event(r#"{ do = "kill", what = "site", site = "east", for_s = 1, disk = "empty" }"#);
    wait_until("east has its copy again", || entries(&workstation, "east", "stage:s") >= 8);
    empty_caches(&workstation, &["west"]);
    workstation.expect(&format!("-i stage:s {UPPER}"), b"ABCDEFGH");
}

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
    workstation.write("gridspan-export.toml", "");
    workstation.open_gate();
    workstation.run("gridspan resume a && gridspan wait a");
}
