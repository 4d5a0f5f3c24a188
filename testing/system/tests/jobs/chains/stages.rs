//! Stages and kept outputs obey the rules of the exports that they come from.

use super::UPPER;
use crate::Workstation;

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
