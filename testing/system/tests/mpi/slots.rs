//! Ranks take slots, and leave the rest of their nodes to chunks.

use gridspan_lab::testing::{THREE_SITES, site, wait_until};
use gridspan_model::Role;

use crate::{MPIS, SOURCES, User, versions::environment};

fn one_node_of_four_cores_a_site() -> User {
    User::on(&THREE_SITES.replace("nodes = 2", "nodes = 1, slots = 4"), "north")
}

#[test]
fn each_rank_takes_what_it_asks_for() {
    let user = one_node_of_four_cores_a_site();
    let says = "sh -c 'echo $GRIDSPAN_SITE $GRIDSPAN_CPUS $OMP_NUM_THREADS'";
    let narrow = user.mpirun(&format!("-n 5 --sites north,east {says}"));
    assert_eq!(narrow, ["east 1 1", "north 1 1", "north 1 1", "north 1 1", "north 1 1"]);
    let wide = user.mpirun(&format!("-n 3 --cpus 2 --sites west,east {says}"));
    assert_eq!(wide, ["east 2 2", "west 2 2", "west 2 2"]);
    user.fails("-n 4 --cpus 3 true", 1, "4 were asked for, and there are 3 slots");
    user.fails("-n 1 --cpus 5 true", 2, "has 4 of the 5 cores that --cpus asks for");
}

#[test]
fn chunks_run_beside_ranks_on_the_slots_that_they_leave_and_never_preempt_them() {
    let user = one_node_of_four_cores_a_site();
    let waits = format!("sh -c 'touch $MARK; until [ -e {} ]; do sleep 0.05; done'", user.gate());
    let mut ranks = user.start("ranks", &format!("-n 3 --sites north {waits}"));
    wait_until("the ranks run", || user.lab.shared().join("ranks").exists());

    let job = "-i letters --split bytes:1 --reduce concat --sites north --priority 8";
    user.run(&format!("printf abcdefgh > letters; gridspan run --id narrow {job} -o out -- cat"));
    assert_eq!(user.read("out"), "abcdefgh");
    let slots = |id: &str| {
        let status = user.run(&format!("gridspan status {id} --json"));
        let sites = serde_json::from_str::<serde_json::Value>(&status).unwrap()["sites"].take();
        sites.as_array().unwrap().iter().flat_map(|it| it["slots"].as_u64()).sum::<u64>()
    };
    assert_eq!(slots("narrow"), 1);

    user.run(&format!("gridspan submit --id wide {job} --cpus 2 -- cat"));
    wait_until("it finds no slot", || user.run("gridspan status wide").contains("no site has"));
    user.open_gate();
    assert!(ranks.command.wait().unwrap().success());
    assert_eq!(ranks.status()["mpi"]["restarts"], 0);
    assert_eq!(user.run("gridspan wait wide >&2; gridspan fetch wide -o out; cat out"), "abcdefgh");
}

/// Ranks that hold every slot. Once the gate is open, one of them runs a job that needs a file.
fn ranks_that_run_a_job(user: &User) -> String {
    let shared = user.lab.shared().display().to_string();
    let job = "gridspan run --id inner --tasks 8 --reduce concat --allow-empty -o $TMPDIR/out";
    let script = format!(
        "echo up
         until [ -e {shared}/gate ]; do sleep .05; done
         if [ $GRIDSPAN_RANK = 0 ]; then
             {job} -- sh -c 'touch {shared}/begun; until [ -e {shared}/go ]; do sleep .05; done' >&2 || exit
             touch {shared}/done
         fi
         until [ -e {shared}/done ]; do sleep .05; done"
    );
    std::fs::write(user.path("rank"), script).unwrap();
    "-n 6 sh rank".into()
}

#[test]
fn a_ranks_job_does_not_queue_behind_jobs_that_wait_for_the_ranks() {
    let user = User::at("north");
    let mut ranks = user.start("ranks", &ranks_that_run_a_job(&user));
    ranks.wait_for_lines(6);
    user.run("for n in 1 2 3; do gridspan submit --id $n --tasks 20 --reduce concat --allow-empty -- true; done");
    std::fs::write(user.lab.shared().join("go"), "").unwrap();
    user.open_gate();
    ranks.expect_exit(0);
}

#[test]
fn ranks_lend_their_nodes_to_the_job_of_earlier_ranks_to_which_they_attach() {
    let user = User::at("north");
    let arguments = ranks_that_run_a_job(&user);
    user.open_gate();
    let mut first = user.start("first", &arguments);
    wait_until("the job has begun", || user.lab.shared().join("begun").exists());
    // Later ranks wait for running chunks, but for no others of a job of lower priority.
    let mut second = user.start("second", &format!("--priority 1 {arguments}"));
    wait_until("they are queued", || second.status()["waiting_for"].is_string());
    user.run("gridspan cancel first");
    first.command.wait().unwrap();
    second.wait_for_lines(6);
    std::fs::write(user.lab.shared().join("go"), "").unwrap();
    second.expect_exit(0);
}

#[test]
fn ranks_lend_their_nodes_to_the_jobs_that_they_only_wait_for_or_read() {
    let user = User::at("north");
    let shared = user.lab.shared().display().to_string();
    let script = format!(
        "echo up
         until [ -e {shared}/gate ]; do sleep .05; done
         if [ $GRIDSPAN_RANK = 0 ]; then
             timeout 100 gridspan wait awaited >&2 || exit
             timeout 100 gridspan run -i job:read --split file --reduce concat -o $TMPDIR/out -- cat >&2 || exit
             touch {shared}/done
         fi
         until [ -e {shared}/done ]; do sleep .05; done"
    );
    std::fs::write(user.path("rank"), script).unwrap();
    let mut ranks = user.start("ranks", "-n 6 sh rank");
    ranks.wait_for_lines(6);
    user.run(&format!(
        "for id in one two three; do
             gridspan submit --id $id --tasks 20 --reduce concat --allow-empty -- test -e {shared}/done
         done
         for id in awaited read; do gridspan submit --id $id --tasks 20 --reduce concat -- echo shot; done"
    ));
    user.open_gate();
    ranks.expect_exit(0);
    // These fail if they are given the ranks' nodes.
    user.run("for id in one two three; do timeout 100 gridspan wait $id || exit; done");
}

#[test]
fn a_drained_site_computes_the_job_for_which_its_ranks_wait() {
    let user = User::on(&THREE_SITES.replace("nodes = 2", "nodes = 2, slots = 3"), "north");
    let arguments = ranks_that_run_a_job(&user);
    user.run("sed -i 's/--id inner/& --sites north/' rank");
    let mut ranks = user.start("ranks", &format!("--sites north {arguments}"));
    ranks.wait_for_lines(6);
    let hosts = user.lab.options().hosts_at(site("north"));
    let gateway = hosts.iter().find(|host| host.role == Role::Gateway).unwrap();
    let home = user.lab.folder().home(gateway);
    let mut drain = user.lab.exec_on(gateway.site, gateway.name, "gridspan");
    drain.args(["drain", "north", "--no-wait", "--home"]).arg(home);
    assert!(drain.status().unwrap().success());
    wait_until("it is known", || {
        let said = user.lab.attempt("west", "gridspan doctor").stdout;
        String::from_utf8_lossy(&said).contains("north is drained")
    });
    std::fs::write(user.lab.shared().join("go"), "").unwrap();
    user.open_gate();
    ranks.expect_exit(0);
}

fn two_nodes_of_three_cores_a_site() -> User {
    User::on(&THREE_SITES.replace("nodes = 2", "nodes = 2, slots = 3"), "north")
}

#[test]
fn each_node_gets_as_many_ranks_as_were_asked_for_in_any_launchers_words() {
    let user = two_nodes_of_three_cores_a_site();
    let says = "sh -c 'echo $GRIDSPAN_SITE $OMPI_COMM_WORLD_LOCAL_SIZE$A$OMPI_MCA_b'";
    let pairs = user.mpirun(&format!("-n 5 -N 2 --sites north,east {says}"));
    assert_eq!(pairs, ["east 1", "north 2", "north 2", "north 2", "north 2"]);
    let options = "-np 3 -ppn 1 --bind-to core -genv A x --mca b y --sites north,east";
    assert_eq!(user.mpirun(&format!("{options} {says}")), ["east 1xy", "north 1xy", "north 1xy"]);
    user.fails("-n 4 -N 2 --cpus 2 true", 2, "has room for 1 of the 2 ranks that -N asks for");
    user.fails("-n 4 --hostfile hosts true", 2, "narrow its choice with --sites");
}

#[test]
fn the_ranks_of_a_node_share_memory_and_may_run_different_programs() {
    let user = two_nodes_of_three_cores_a_site();
    let compilers =
        MPIS.map(|mpi| [format!("mpicc.{mpi}"), format!("{}/bin/mpicc", environment(mpi))]);
    for compiler in compilers.as_flattened() {
        user.run(&format!("{compiler} -o trials {SOURCES}/trials.c"));
        let spread = "-n 7 --sites north,east --map-by round-robin";
        let nodes =
            ["0: 0 2 4", "1: 1 3 5", "2: 0 2 4", "3: 1 3 5", "4: 0 2 4", "5: 1 3 5", "6: 6"];
        assert_eq!(user.mpirun(&format!("{spread} ./trials node")), nodes, "{compiler}");
        user.mpirun(&format!("{spread} ./trials talk"));
        let megabytes = user.mpirun("-n 5 -N 2 --sites north,east ./trials tcp");
        assert_eq!(megabytes, ["0:4", "1:0", "2:4", "3:0", "4:4"], "{compiler}");

        user.run("cp trials other");
        let programs = "-x A=all -n 1 -env A first ./trials program a : -np 3 other program b \
                        : -n 1 -x A=last ./trials program c";
        let said =
            ["0: 0 5 a first", "1: 1 5 b all", "2: 1 5 b all", "3: 1 5 b all", "4: 2 5 c last"];
        assert_eq!(user.mpirun(&format!("--map-by round-robin {programs}")), said, "{compiler}");
    }
    user.fails("-n 1 true : -n 1 --cpus 2 true", 2, "go before the first");
    user.fails("-n 1 true : -n 0 true", 2, "an -n of at least 1");
}

/// Each rank stores to its byte before the checkpoint and after it, and never syncs.
#[test]
fn a_checkpoint_has_the_stores_that_ranks_of_one_node_made_before_it_and_no_later_one() {
    let user = two_nodes_of_three_cores_a_site();
    let program = r#"
import ctypes, mmap, os, sys, time
def wait(path):
    while not os.path.exists(path): time.sleep(0.02)
rank, is_first = os.environ["GRIDSPAN_RANK"], os.environ["GRIDSPAN_RESTARTS"] == "0"
file = open("counts", "r+b")
counts = mmap.mmap(file.fileno(), 0)
if is_first:
    counts[int(rank)] += 1
    ctypes.CDLL(None).gridspan_checkpoint()
counts[int(rank)] += 2
counts.flush()
if is_first:
    wait(sys.argv[1])
    os.kill(os.getpid(), 9)
"#;
    std::fs::write(user.path("count.py"), program).unwrap();
    user.run("head -c 2 /dev/zero >counts");
    let options = "-n 2 --sites east --mpi openmpi";
    let mut job =
        user.start("mapped", &format!("{options} /usr/bin/python3 count.py {}", user.gate()));
    wait_until("it is saved", || job.status()["mpi"]["checkpoint"] == 1);
    user.open_gate();
    job.expect_exit(0);
    assert_eq!(job.status()["mpi"]["incarnations"][1]["from_checkpoint"], 1);
    assert_eq!(user.read("counts"), "\x03\x03");
}
