//! Checkpoints within a chunk, on nodes that are taken away.

use std::fs;

use gridspan_lab::testing::wait_until;

use crate::Workstation;

const ONE_TASK: &str = "--id job --tasks 1 --reduce concat";

/// Writes `./kernel`, which takes a step whenever it is signalled, and then stops early as if it had
/// succeeded. It ends by itself after so many steps. Its state is a folder.
fn write_stepper(workstation: &Workstation, steps: u32) {
    let starts = workstation.outside("starts").display().to_string();
    let kernel = format!(
        r#"#!/bin/bash
        cd $GRIDSPAN_CHECKPOINT
        steps=$(cat state/steps 2>/dev/null || true)
        trap 'mkdir new; echo ${{steps}}x >new/steps; rm -rf state; mv new state; echo short; exit' USR2
        if [ ${{#steps}} = {steps} ]; then trap '' USR2; fi
        echo $GRIDSPAN_SITE ${{#steps}} >>{starts}
        while [ ${{#steps}} != {steps} ]; do sleep 600 >/dev/null 2>&1 & wait; done
        echo $steps; touch done"#
    );
    workstation.write("kernel", kernel);
    workstation.run("chmod +x kernel");
}

/// The sites at which an attempt has begun after so many steps.
fn sites_at(workstation: &Workstation, step: u32) -> Vec<String> {
    let starts = fs::read_to_string(workstation.outside("starts")).unwrap_or_default();
    let sites = starts.lines().filter_map(|line| line.strip_suffix(&format!(" {step}")));
    sites.map(String::from).collect()
}

#[test]
fn a_chunk_goes_on_from_site_to_site_and_an_attempt_that_stops_early_does_not_count() {
    let workstation = Workstation::new();
    write_stepper(&workstation, 3);
    workstation.run(&format!("gridspan submit {ONE_TASK} --checkpoint-signal SIGUSR2 -- ./kernel"));
    for step in 0..3 {
        wait_until("the chunk goes on", || !sites_at(&workstation, step).is_empty());
        let site = sites_at(&workstation, step).remove(0);
        // The last site's nodes are stopped, and the lab starts them again.
        let signal = if step < 2 { "USR1" } else { "TERM" };
        let nodes = workstation.lab.node_processes(&site);
        assert!(
            std::process::Command::new("kill")
                .args(["-s", signal])
                .args(nodes)
                .status()
                .unwrap()
                .success()
        );
    }
    workstation.run("gridspan wait job; gridspan fetch job -o out");
    assert_eq!(workstation.read("out"), b"xxx\n");
    assert_eq!(workstation.json("gridspan status job --json")["failed_attempts"], 0);
}

#[test]
fn verify_begins_its_second_attempt_from_nothing_at_one_site_or_two() {
    let workstation = Workstation::new();
    write_stepper(&workstation, 2);
    for (id, sites) in [("one", "north"), ("two", "north,east")] {
        workstation.run(&format!(
            "gridspan run --id {id} --tasks 1 --reduce concat --sites {sites} --verify all -o out \
             --checkpoint-signal USR2 --checkpoint-every 200ms -- ./kernel"
        ));
        assert_eq!(workstation.read("out"), b"xx\n");
        assert!(sites_at(&workstation, 0).len() >= 2, "{sites}");
        fs::remove_file(workstation.outside("starts")).unwrap();
    }
}

#[test]
fn a_state_that_makes_its_kernel_fail_costs_only_time() {
    let workstation = Workstation::new();
    let marks = workstation.outside("").display().to_string();
    let kernel = format!(
        "sh -c 'cd $GRIDSPAN_CHECKPOINT; if [ -e state ]; then touch {marks}/restored; exit 1; fi
         if [ ! -e {marks}/restored ]; then echo >new; mv new state; exit 1; fi; echo sound'"
    );
    workstation
        .run(&format!("gridspan run {ONE_TASK} --checkpoint-signal USR1 -o out -- {kernel}"));
    assert_eq!(workstation.read("out"), b"sound\n");
}

#[test]
fn a_kernel_that_neither_saves_nor_finishes_when_it_is_asked_fails_and_bad_options_are_refused() {
    let workstation = Workstation::new();
    let kernel = "bash -c 'trap \"echo short; exit\" USR1; sleep 600 >/dev/null 2>&1 & wait'";
    let run = |options: &str| format!("gridspan run {ONE_TASK} -o out {options} -- {kernel}");
    workstation.fails(&run("--checkpoint-signal KILL"), 2, &["USR1"]);
    workstation.fails(&run("--checkpoint-every 0"), 2, &["above zero"]);
    workstation.fails(&run("--checkpoint-every 1 --nodes 2"), 2, &["--nodes"]);
    workstation.fails(&run("--checkpoint-every 200ms"), 1, &["$GRIDSPAN_CHECKPOINT/done"]);

    workstation
        .write("job.toml", "checkpoint-signal = 'TERM'\ncheckpoint-every = 60\nmax-failures = 2\n");
    let empty = "job.toml --tasks 2 --reduce concat -- sh -c 'ls -A $GRIDSPAN_CHECKPOINT/ | wc -l'";
    workstation.expect(empty, b"0\n0\n");
}
