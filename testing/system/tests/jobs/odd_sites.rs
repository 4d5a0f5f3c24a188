//! Sites at which the kernel exits 0 without doing its work.

use super::*;

/// A job of 12 chunks that each print their number after two seconds, unless `shortcut` exits.
fn job(id: &str, shortcut: &str) -> String {
    let kernel = format!("{shortcut}; sleep 2; echo $GRIDSPAN_CHUNK");
    format!("gridspan run --id {id} --tasks 12 --reduce concat --output {id} -- sh -c '{kernel}'")
}

fn numbers(chunks: std::ops::Range<u32>) -> Vec<u8> {
    chunks.flat_map(|chunk| format!("{chunk}\n").into_bytes()).collect()
}

#[test]
fn an_empty_output_never_outvotes_a_full_one_and_rightly_empty_ones_are_kept() {
    let workstation = Workstation::new();
    workstation.run(&job("missing", "[ $GRIDSPAN_SITE = west ] || exit 0"));
    assert_eq!(workstation.read("missing"), numbers(0..12));
    let log = workstation.run("gridspan logs missing");
    assert!(log.contains("north is set aside, and its work is dropped"), "{log}");

    workstation.run(&job("stretch", "[ $GRIDSPAN_CHUNK -lt 8 ] && exit 0"));
    assert_eq!(workstation.read("stretch"), numbers(8..12));
    workstation.run(&job("nothing", "exit 0"));
    assert_eq!(workstation.read("nothing"), b"");
}

#[test]
#[ignore = "it shows an open bug, and runs from testing/known-bugs"]
fn a_quick_and_wrong_site_is_outvoted_or_else_fails_the_job_for_good() {
    let workstation = Workstation::new();
    let stub = "[ $GRIDSPAN_SITE = north ] && echo stub && exit 0; sleep 2";
    workstation.run(&job("outvoted", stub));
    assert_eq!(workstation.read("outvoted"), numbers(0..12));

    let at_two_sites = job("tied", stub).replace("--tasks", "--sites north,west --tasks");
    workstation.fails(&at_two_sites, 1, &["north and west give different outputs"]);
    workstation.fails("gridspan resume tied", 2, &["may have kept wrong work"]);
}
