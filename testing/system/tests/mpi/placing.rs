//! Where a job's ranks go, and which of the user's files they get there.

use std::fs;

use gridspan_lab::testing::site;

use crate::{User, files::at_first};

/// The checks share one lab.
#[test]
fn a_job_stays_at_home_if_it_can_and_gets_the_folders_that_its_user_names() {
    let user = &User::at("west");
    assert_eq!(user.mpirun("-n 2 printenv GRIDSPAN_SITE"), ["west"; 2]);
    a_spread_job_says_what_that_cost_it(user);
    a_job_in_place_works_in_the_sites_own_file_system(user);
    a_refused_job_leaves_the_marks_of_another_of_its_id(user);
    shares_are_read_and_written_but_show_nothing_beside_them(user);
}

fn a_spread_job_says_what_that_cost_it(user: &User) {
    let program = "from mpi4py import MPI\nfor step in range(50): MPI.COMM_WORLD.Barrier()";
    fs::write(user.path("steps.py"), program).unwrap();
    let said = user.run(
        "gridspan mpirun --id spread -n 2 --sites north,west --map-by round-robin /usr/bin/python3 steps.py 2>&1",
    );
    assert!(said.contains("% of the time. `--sites west` would probably be faster"), "{said}");
    user.run("gridspan report spread && grep -q 'probably be faster' spread.html");
}

fn a_job_in_place_works_in_the_sites_own_file_system(user: &User) {
    let left =
        || ["north", "east"].map(|to| user.lab.bytes_between("west", to)).iter().sum::<u64>();
    let (before, inode) = (left(), user.run("mkdir job data; stat -c %i job"));
    let in_place = "cd job; timeout 120 gridspan mpirun --in-place";
    let script = "head -c 50000000 /dev/urandom >../data/$GRIDSPAN_RANK; stat -c %i .";
    assert_eq!(
        user.run(&format!("{in_place} --share ../data -n 2 sh -ec '{script}'")),
        inode.repeat(2)
    );
    assert_eq!(user.run("cat data/* | wc -c; rm data/*; find job data -mindepth 1"), "100000000\n");
    assert!(left() - before < 50_000_000);
    let code = |arguments: &str| user.run(&format!("{in_place} -n 1 {arguments} || echo $?"));
    assert_eq!(code("touch ../data/unshared"), "1\n");
    assert_eq!(code(&format!("sh -c '{}'", at_first("true"))), "1\n");
    assert_eq!(
        code(&format!("--max-restarts 1 sh -c '{}; cat kept'", at_first("echo kept >kept"))),
        "kept\n"
    );

    let host = user.lab.options().all_hosts().filter(|it| it.site == site("west")).last().unwrap();
    // Beside its disk, which is hidden from jobs.
    let seen_by_it_alone = user.lab.folder().disk(&host).with_file_name("own");
    let on_one_host = |ranks| {
        let mut shell = user.lab.exec_on(host.site, host.name, "sh");
        let script = format!(
            "mkdir -p $0; cd $0; timeout 120 gridspan mpirun --in-place -n {ranks} hostname"
        );
        shell.args(["-c", &script]).arg(&seen_by_it_alone).output().unwrap()
    };
    assert_eq!(String::from_utf8_lossy(&on_one_host(1).stdout).trim(), host.hostname());
    assert_eq!(on_one_host(2).status.code(), Some(2));
}

fn a_refused_job_leaves_the_marks_of_another_of_its_id(user: &User) {
    let wait = format!("echo up; until [ -e {} ]; do sleep 0.05; done", user.gate());
    let script = format!("{}; cat data/model", at_first(&wait));
    let options = "--in-place --max-restarts 1 -n 1";
    user.run("echo model >data/model");
    let mut job = user.start("twin", &format!("{options} --share data sh -c '{script}'"));
    job.wait_for_lines(1);
    let twin = format!("cd job; gridspan mpirun --id twin {options} --share .. true || echo $?");
    assert_eq!(user.run(&twin), "2\n");
    user.open_gate();
    job.expect_exit(0);
    assert_eq!(job.output(), "model\n");
    assert_eq!(user.run("find . -name '.gridspan-job-*'"), "");
}

fn shares_are_read_and_written_but_show_nothing_beside_them(user: &User) {
    let ranks = "cat ~/.solverrc ~/data/in; ls -A $0 | xargs; echo again >>~/.solverrc
                 mkdir ../data/new; echo out >../data/new/out; rm ../data/in; ! cat $0/diary ../data/.ssh/id";
    let said = user.run(&format!(
        "set -e; export HOME=$(mktemp -d); cd; mkdir -p job data/.ssh
         echo tight >.solverrc; echo in >data/in; echo private | tee diary >data/.ssh/id; cd job
         timeout 120 gridspan mpirun -n 1 --sites east --share ~/.solverrc --share ../data sh -ec '{ranks}' ~
         cd; cat .solverrc data/new/out; ls -A data | xargs; rm -r ~"
    ));
    assert_eq!(said, "tight\nin\n.solverrc data job\ntight\nagain\nout\n.ssh new\n");
}

#[test]
fn an_urgent_job_for_a_drained_site_holds_up_no_ranks() {
    let user = User::at("north");
    let gateway = user.lab.options().hosts_at("west".parse().unwrap()).remove(0);
    let mut drain = user.lab.exec_on(gateway.site, gateway.name, "gridspan");
    drain.args(["drain", "west", "--home"]).arg(user.lab.folder().home(&gateway));
    assert!(drain.status().unwrap().success());
    user.run("gridspan submit --sites west --priority 1 --tasks 4 --reduce concat -- echo shot");
    user.run("timeout 60 gridspan mpirun -n 2 --sites north true");
}

#[test]
fn a_program_that_has_been_measured_gets_more_ranks_where_it_ran_faster() {
    let topology = r#"
        site = [
          { name = "slow", nodes = 1, speed = 0.25, replicas = 1 },
          { name = "fast", nodes = 1, speed = 8.0, replicas = 1 },
          { name = "side", nodes = 0, replicas = 1 },
        ]
        link = [
          { between = ["slow", "fast"], mbit = 200, rtt_ms = 10 },
          { between = ["slow", "side"], mbit = 200, rtt_ms = 10 },
        ]"#;
    let user = User::on(topology, "slow");
    let program = "import os, sys, time\nfrom mpi4py import MPI\n\
                   speed = float(os.environ['GRIDSPAN_LAB_SPEED'])\n\
                   time.sleep(float(sys.argv[1]) / speed)\n\
                   MPI.COMM_WORLD.Barrier()\n\
                   print(os.environ['GRIDSPAN_SITE'], speed)";
    fs::write(user.path("shots.py"), program).unwrap();
    let ranks = |options: &str, seconds| {
        user.mpirun(&format!("{options} /usr/bin/python3 shots.py {seconds}"))
    };
    assert_eq!(ranks("--id first -n auto", 1.5), ["fast 8.0", "slow 0.25"]);
    // The same command attaches, although it would now get another number of ranks.
    assert_eq!(ranks("--id first -n auto", 1.5), ["fast 8.0", "slow 0.25"]);
    let second = ranks("-n auto", 0.0);
    assert!(2 * second.iter().filter(|it| it.starts_with("fast")).count() > second.len());
    assert_eq!(ranks("-n 2 --map-by speed", 0.0), ["fast 4.0"; 2]);
    assert_eq!(ranks("-n 2", 0.0), ["fast 8.0", "slow 0.25"]);
    user.fails("-n auto --map-by site true", 2, "leave --map-by out");
}
