//! What a client makes of dead and frozen gateways, partitions, and its own death.

use std::process::Stdio;

use gridspan_lab::{
    State,
    testing::{THREE_SITES, wait_until},
};

use crate::{EIGHT, Workstation};

#[test]
fn a_minority_refuses_and_submits_nothing_while_a_waiting_client_rides_it_out() {
    let workstation = Workstation::new();
    let early = format!("gridspan run --id early -o out {EIGHT} {}", workstation.gated());
    let mut waiting = workstation.lab.shell("north", &early).spawn().unwrap();
    workstation.wait_until_computed("early", 1);
    workstation.lab.event(r#"{ do = "partition", sites = ["north"] }"#);
    workstation.fails(&format!("gridspan submit --id late {EIGHT} -- cat"), 3, &["majority"]);
    workstation.lab.event(r#"{ do = "heal" }"#);
    workstation.open_gate();
    assert!(waiting.wait().unwrap().success());
    assert_eq!(workstation.read("out"), b"abcdefgh");
    workstation.fails("gridspan status late", 2, &["no job"]);
}

#[test]
fn a_client_gets_past_a_frozen_gateway_and_a_dead_scheduler() {
    let workstation = Workstation::new();
    let job = format!("gridspan run --id job -o out {EIGHT} {}", workstation.gated());
    let mut waiting = workstation.lab.shell("north", &job).spawn().unwrap();
    workstation.wait_until_computed("job", 1);
    workstation.lab.event(r#"{ do = "pause", what = "leader", site = "north" }"#);
    workstation.lab.event(r#"{ do = "kill", what = "scheduler" }"#);
    workstation.open_gate();
    assert!(waiting.wait().unwrap().success());
    assert_eq!(workstation.read("out"), b"abcdefgh");
    workstation.expect(&format!("{EIGHT} -- cat"), b"abcdefgh");
}

#[test]
fn a_killed_client_leaves_its_job_running_and_no_file() {
    let workstation = Workstation::new();
    let job = format!(
        "gridspan run --id job -o out {EIGHT} {} & read line; kill -9 $!; wait",
        workstation.gated()
    );
    let mut client = workstation.lab.shell("north", &job).stdin(Stdio::piped()).spawn().unwrap();
    workstation.wait_until_computed("job", 1);
    client.wait().unwrap();
    workstation.open_gate();
    workstation.run("gridspan wait job");
    assert_eq!(workstation.run("ls -A"), "eight\n");
    assert_eq!(workstation.run("gridspan fetch job -o out; cat out"), "abcdefgh");
}

#[test]
fn a_misconfigured_site_is_set_aside_by_name_and_a_kernel_that_fails_everywhere_fails() {
    let workstation = Workstation::on(&THREE_SITES.replace("nodes = 2", "nodes = 4"));
    workstation.write("survey", [7; 96]);
    let job = "-i survey --split bytes:1 --reduce concat -o out -- sh -c";
    // The others wait for north, which could otherwise come too late to be tried.
    let kernel = format!(
        "if [ $GRIDSPAN_SITE = north ]; then touch {tried}; echo no libfoo >&2; exit 127; fi; \
         until [ -e {tried} ]; do sleep .05; done; sleep 0.2; cat",
        tried = workstation.gate().display()
    );
    workstation.run(&format!("gridspan run --id night {job} '{kernel}'"));
    assert_eq!(workstation.read("out"), [7; 96]);
    for command in ["status", "logs"] {
        let said = workstation.run(&format!("gridspan {command} night"));
        assert!(said.contains("north is set aside") && said.contains("no libfoo"), "{said}");
    }
    let everywhere = format!("gridspan run {job} 'echo no libfoo >&2; exit 127'");
    workstation.fails(&everywhere, 1, &["at east, north, west", "no libfoo"]);
}

/// The outputs are too large to be saved one by one, so partials wait on the nodes for the last chunk.
#[test]
fn nodes_that_are_given_notice_and_then_taken_leave_the_right_sum() {
    let workstation = Workstation::on(&THREE_SITES.replace("nodes = 2", "nodes = 4"));
    let job = "--sites north --input eight --split bytes:1 --reduce sum:u32 --cells 1000000";
    let kernel =
        workstation.gated().replace("cat'", r#"head -c 4000000 /dev/zero | tr "\0" "\1"'"#);
    workstation.run(&format!("gridspan submit --id job {job} {kernel}"));
    workstation.wait_until_computed("job", 4);
    let lab = &workstation.lab;
    let taken = lab.event(r#"{ do = "reclaim", site = "north", fraction = 0.5, notice_s = 3600 }"#);
    wait_until("the nodes have their notice", || {
        let said = "has been given notice, so it takes no more work and hands over its partials";
        lab.logged(said).len() == taken.len()
    });
    lab.event(r#"{ do = "reclaim", site = "north", fraction = 0.5, notice_s = 2 }"#);
    wait_until("two nodes have been taken", || {
        lab.processes().unwrap().iter().filter(|process| process.state == State::Dead).count() == 2
    });
    lab.event(r#"{ do = "add", site = "north", nodes = 1 }"#);
    workstation.open_gate();
    workstation.run("gridspan wait job && gridspan fetch job -o out");
    let sum = workstation.read("out");
    assert!(sum == vec![8; 4_000_000], "{} bytes, which begin with {:?}", sum.len(), &sum[..8]);
}
