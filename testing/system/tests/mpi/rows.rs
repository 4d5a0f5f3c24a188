//! What ranks print comes out in whole lines, in each rank's order, and once.

use gridspan_lab::testing::wait_until;

use crate::{MPIS, User};

#[test]
fn long_lines_of_ranks_at_several_sites_stay_whole() {
    let user = User::at("north");
    let script = r#"line=$(head -c 300000 /dev/zero | tr "\0" $GRIDSPAN_RANK); for _ in 1 2 3 4 5; do echo $line; done"#;
    let lines = user.mpirun(&format!("-n 6 bash -c '{script}'"));
    assert!(lines == Vec::from_iter((0..30).map(|line| (line / 5).to_string().repeat(300_000))));
}

#[test]
fn rows_from_before_a_restart_come_first_for_a_slow_reader_and_for_one_that_comes_later() {
    let user = User::at("north");
    // No command attaches to a job that has read from the lab's writable folder.
    user.run(&format!("mkdir tools; cp {} tools/checkpoint", user.lab.checkpoint()));
    let first = "seq 500000; tools/checkpoint; exec sleep 600";
    let script = format!("[ $GRIDSPAN_RESTARTS != 0 ] || {{ {first}; }}; seq 500001 1000000");
    let arguments = format!("-n 1 --sites east sh -c '{script}'");
    // The reader of this pipe takes nothing until the job is done.
    let pipe = user.lab.shared().join("pipe").display().to_string();
    user.run(&format!("mkfifo {pipe} && ln -s {pipe} job.out"));
    let read =
        format!("{{ until [ -e {} ]; do sleep .05; done; cat; }} <job.out >slow", user.gate());
    let mut reader = user.lab.shell("north", &read).spawn().unwrap();
    let mut job = user.start("job", &arguments);
    wait_until("half is saved", || job.status()["mpi"]["checkpoint"] == 1);
    user.lab.event(r#"{ do = "kill", what = "leader", site = "east" }"#);
    wait_until("the job is done", || job.status()["state"] == "done");
    user.open_gate();
    assert!(job.command.wait().unwrap().success() && reader.wait().unwrap().success());
    let mark = user.lab.shared().join("job");
    let options = format!("--id job -x MARK={}", mark.display());
    user.run(&format!("gridspan mpirun {options} {arguments} >later </dev/null"));
    user.run("seq 1000000 | cmp - slow && cmp slow later");
}

#[test]
fn the_rows_of_all_ranks_are_cut_just_before_the_next_restart_file() {
    let user = User::at("north");
    for mpi in MPIS {
        user.compile("mpicc", mpi, "rows.c", "rows");
        let mut job = user.start(mpi, "-n 6 --checkpoint-on restart ./rows");
        job.wait_for_lines(6 * 7);
        wait_until("the checkpoint is saved", || job.status()["mpi"]["checkpoint"] == 1);
        job.kill_rank(3);
        job.expect_exit(5);
        let output = job.output();
        for rank in 0..6 {
            let rows = output.lines().filter_map(|it| it.strip_prefix(&format!("rank {rank} ")));
            let rows = Vec::from_iter(rows.map(|it| &it[..6])).join(", ");
            assert_eq!(
                rows,
                "starts, step 1, step 2, step 3, step 4, step 5, starts, step 4, step 5, step 6"
            );
        }
        assert!(user.read(&format!("{mpi}.err")).contains("rows twice: standard output"));
        user.run("rm restart");
    }
}
