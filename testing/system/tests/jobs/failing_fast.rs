//! What a user is told of a kernel that fails, and when its job stops.

use std::fs;

use gridspan_lab::testing::wait_until;

use crate::{EIGHT, Workstation};

#[test]
fn the_first_failure_is_printed_while_the_job_runs_on() {
    let workstation = Workstation::new();
    let once = workstation.outside("once").display().to_string();
    let gate = workstation.gate().display().to_string();
    let kernel = format!(
        "sh -c 'if mkdir {once} 2>/dev/null; then echo a typo >&2; exit 3; fi
         until [ -e {gate} ]; do sleep .05; done; cat'"
    );
    let run = format!("gridspan run --id job -o out {EIGHT} -- {kernel} 2>said");
    let mut client = workstation.lab.shell("north", &run).spawn().unwrap();
    let said = || fs::read_to_string(workstation.path("said")).unwrap_or_default();
    wait_until("the failure is printed", || said().contains("a typo"));
    assert_eq!(workstation.json("gridspan status job --json")["failed_attempts"], 1);
    workstation.open_gate();
    assert!(client.wait().unwrap().success());
    assert_eq!(said().matches("exited with code 3").count(), 1, "{}", said());
    assert_eq!(workstation.read("out"), b"abcdefgh");
}

#[test]
fn max_failures_stops_a_job_that_retries_would_have_saved_and_keeps_its_work() {
    let workstation = Workstation::new();
    let once = workstation.outside("once").display().to_string();
    let gate = workstation.gate().display().to_string();
    // Chunk 7 fails once, and its retry lasts until the job has stopped.
    let kernel = format!(
        "sh -c 'if [ $GRIDSPAN_CHUNK = 7 ]; then until [ -e {gate} ]; do sleep .05; done
         if mkdir {once} 2>/dev/null; then echo flaky >&2; exit 1; fi
         until [ -e {once}/mended ]; do sleep .05; done; fi; cat'"
    );
    workstation.fails(
        &format!("gridspan submit --max-failures 0 {EIGHT} -- cat"),
        2,
        &["--max-failures"],
    );
    workstation.run(&format!("gridspan submit --id job --max-failures 1 {EIGHT} -- {kernel}"));
    workstation.wait_until_computed("job", 7);
    workstation.open_gate();
    workstation.fails("gridspan wait job", 1, &["--max-failures 1", "chunk 7", "flaky"]);
    fs::write(workstation.outside("once/mended"), "").unwrap();
    workstation
        .run("gridspan resume job --max-failures 5; gridspan wait job; gridspan fetch job -o out");
    assert_eq!(workstation.read("out"), b"abcdefgh");
    assert_eq!(workstation.json("gridspan status job --json")["reused"], 7);
}
