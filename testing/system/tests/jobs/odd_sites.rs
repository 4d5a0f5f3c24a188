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
fn a_quick_and_wrong_site_is_outvoted_or_else_fails_the_job_for_good() {
    let workstation = Workstation::new();
    let stub = "[ $GRIDSPAN_SITE = north ] && echo stub && exit 0; sleep 2";
    workstation.run(&job("outvoted", stub));
    assert_eq!(workstation.read("outvoted"), numbers(0..12));

    let at_two_sites = job("tied", stub).replace("--tasks", "--sites north,west --tasks");
    workstation.fails(&at_two_sites, 1, &["north and west give different outputs"]);
    workstation.fails("gridspan resume tied", 2, &["may have kept wrong work"]);
}

/// Only north has nodes at first, and it writes nothing. Returns once some of that is saved.
fn begin_at_a_lone_wrong_site() -> Workstation {
    let workstation = Workstation::new();
    for site in ["east", "west"] {
        let event =
            format!(r#"{{ do = "kill", what = "nodes", site = "{site}", fraction = 1.0 }}"#);
        workstation.lab.event(&event);
    }
    workstation.run(
        "gridspan submit --id night --tasks 400 --reduce concat \
             -- sh -c 'sleep 1; [ $GRIDSPAN_SITE = north ] || echo $GRIDSPAN_CHUNK'",
    );
    wait_until("empty outputs are saved", || {
        workstation.json("gridspan status night --json")["saved"].as_u64() >= Some(4)
    });
    workstation
}

#[test]
fn a_resumed_job_fails_if_it_finds_the_site_wrong_whose_work_it_has_taken_over() {
    let workstation = begin_at_a_lone_wrong_site();
    workstation.run("gridspan cancel night");
    workstation.lab.event(r#"{ do = "heal" }"#);
    workstation.lab.wait_until_whole().unwrap();
    workstation.run("gridspan resume night");
    workstation.fails("gridspan wait night", 1, &["north computes wrongly"]);
}

#[test]
fn so_does_one_whose_wrong_site_has_another_leader_by_then() {
    let workstation = begin_at_a_lone_wrong_site();
    workstation.lab.event(r#"{ do = "kill", what = "leader", site = "north" }"#);
    for site in ["east", "west"] {
        workstation.lab.event(&format!(r#"{{ do = "add", site = "{site}", nodes = 2 }}"#));
    }
    workstation.fails("gridspan wait night", 1, &["north computes wrongly"]);
}
