//! What a job's files and output would lack, or hold twice, never goes with exit 0.

use std::fs;

use gridspan_lab::testing::wait_until;

use crate::{User, files::at_first};

/// The checks share one lab.
#[test]
fn conflicts_repeats_and_doubts_are_mended_or_exit_with_5() {
    let user = &User::at("north");
    of_two_jobs_in_one_folder_the_second_reports_the_conflict(user);
    a_restart_repeats_no_row(user);
    let image = "sh -c 'echo cells >/var/tmp/image.rsf@; echo in >image.rsf'";
    user.fails(&format!("--id left -n 1 {image}"), 5, "/tmp/image.rsf@");
    assert_eq!(user.run("cat image.rsf; gridspan wait left || echo $?"), "in\n5\n");
    an_input_that_cannot_be_checked_is_named(user);
}

fn after_gate(user: &User, name: &str) -> String {
    format!("echo up; until [ -e {}-{name} ]; do sleep 0.05; done", user.gate())
}

fn open_gate(user: &User, name: &str) {
    fs::write(format!("{}-{name}", user.gate()), "").unwrap();
}

fn of_two_jobs_in_one_folder_the_second_reports_the_conflict(user: &User) {
    user.run("echo header >table; echo 0 >count");
    for (ids, look, action) in [
        (["lock1", "lock2"], "test -e lock", "mkdir lock"),
        (["row1", "row2"], "test -e table", "echo row >>table"),
        (["count1", "count2"], "read count <count", "echo $((count + 1)) >count"),
    ] {
        let mut jobs = ids.map(|id| {
            user.start(id, &format!("-n 1 sh -c '{look}; {}; {action}'", after_gate(user, id)))
        });
        jobs.iter().for_each(|job| job.wait_for_lines(1));
        for (job, code) in jobs.iter_mut().zip([0, 5]) {
            open_gate(user, job.id);
            job.expect_exit(code);
        }
    }
    assert_eq!(user.run("cat table* | grep -c row; cat count count.before-count2"), "2\n1\n1\n");
}

fn a_restart_repeats_no_row(user: &User) {
    let rows = format!("sh -c 'seq 3; {}; echo 4'", at_first("true"));
    let job = format!("gridspan mpirun -n 1 {rows}");
    assert_eq!(user.run(&format!("echo 0 >rows; {job} >>rows && cat rows")), "0\n1\n2\n3\n4\n");
    assert_eq!(user.run(&job), "1\n2\n3\n4\n");
    user.fails(
        &format!("-n 1 sh -c 'echo $GRIDSPAN_RESTARTS; {}'", at_first("true")),
        5,
        "is a pipe",
    );

    let first =
        at_first(&format!("echo 1; {}; echo 2 slowly; exec sleep 600", user.lab.checkpoint()));
    let mut job = user.start("marked", &format!("-n 1 sh -c '{first}; echo 2'"));
    job.wait_for_lines(2);
    wait_until("a checkpoint is saved", || job.status()["mpi"]["checkpoint"] == 1);
    job.kill_rank(0);
    job.expect_exit(0);
    assert_eq!(job.output(), "1\n2\n");
}

fn an_input_that_cannot_be_checked_is_named(user: &User) {
    user.run("echo one >input");
    let script = format!("cat input; {}", after_gate(user, "silent"));
    let mut job =
        user.start("silent", &format!("-n 1 --sites east --outage-limit 5 sh -c '{script}'"));
    job.wait_for_lines(2);
    user.lab.event(r#"{ do = "partition", sites = ["north"] }"#);
    user.run("echo two >input");
    open_gate(user, "silent");
    let wait = "timeout 120 gridspan wait silent 2>&1; echo $?";
    let said = user.lab.run("west", wait);
    assert!(said.contains("could not confirm") && said.ends_with("/input\n5\n"), "{said}");
    user.lab.event(r#"{ do = "heal" }"#);
    job.expect_exit(5);
}
