//! What one job can do to another on the same node, through the services that the node runs for it.

use crate::{SOURCES, User};

/// Every chunk that takes two nodes shares one with any other job.
const TWO_NODES: &str = r#"
site = [
  { name = "north", nodes = 2, slots = 2, replicas = 1 },
  { name = "east",  nodes = 0, replicas = 1 },
  { name = "west",  nodes = 0, replicas = 1 },
]
link = [
  { between = ["north", "east"], mbit = 200, rtt_ms = 4 },
  { between = ["north", "west"], mbit = 200, rtt_ms = 4 },
  { between = ["east", "west"],  mbit = 200, rtt_ms = 4 },
]
"#;

const VICTIM: &str = r#"
import os, sys, time
from mpi4py import MPI
print(os.environ["PMIX_NAMESPACE"], os.environ["GRIDSPAN_RANK_SOCKET"], flush=True)
while not os.path.exists(sys.argv[1]): time.sleep(0.05)
"#;

/// Listens on the name of a rank's socket with another type, and asks that socket for the world.
const TWIN: &str = r#"
import socket, sys
name, twin, caller = "\0" + sys.argv[1], socket.socket(1, socket.SOCK_SEQPACKET), socket.socket(1)
try:
    twin.bind(name); twin.listen(); caller.connect(name)
    caller.sendall(bytes([1, 0, 0, 0, 0])); print("answered" if caller.recv(1) else "refused")
except OSError: print("refused")
"#;

#[test]
fn a_job_reaches_neither_the_socket_nor_the_pmix_server_of_another() {
    let user = User::on(TWO_NODES, "north");
    for (name, text) in [("victim.py", VICTIM), ("twin.py", TWIN)] {
        std::fs::write(user.path(name), text).unwrap();
    }
    let mut victim =
        user.start("victim", &format!("-n 1 /usr/bin/python3 victim.py {}", user.gate()));
    victim.wait_for_lines(1);
    let output = victim.output();
    let (namespace, socket) = output.trim().split_once(' ').unwrap();
    // The two nodes may share a host, where only one kernel at a time can have the twin's name.
    let beside = |file: &str, words: &str| {
        user.run(&format!(
            "timeout 120 gridspan run --nodes 2 --tasks 1 -b k={file} --reduce concat -o got -- \
             flock {} /usr/bin/python3 {{k}} {words} >&2 && cat got",
            user.lab.shared().join("lock").display()
        ))
    };
    assert_eq!(beside("twin.py", socket), "refused\nrefused\n");
    let pmix = format!("{SOURCES}/pmix.py");
    assert_eq!(beside(&pmix, &format!("abort {namespace}")), "calling\ncalling\n");
    assert_eq!(beside(&pmix, "greet"), "greeting\ngreeting\n");
    user.open_gate();
    victim.expect_exit(0);
    assert_eq!(
        user.mpirun(&format!("-n 2 -N 1 /usr/bin/python3 victim.py {}", user.gate())).len(),
        2
    );
}

#[test]
fn a_node_does_not_wait_for_a_pipe_that_a_programs_loader_lists_as_a_library() {
    let user = User::on(TWO_NODES, "north");
    user.run(
        r#"printf '#!/bin/sh\nmkfifo $TMPDIR/lib; echo "libx.so => $TMPDIR/lib (0x0)"' >loader
           chmod +x loader; echo 'int main(void) {}' | cc -xc - -o piped -Wl,--dynamic-linker=./loader"#,
    );
    // Linux takes no script for a loader, so the job fails once the node tries to start it.
    user.fails("-n 2 -N 1 --no-shared-folder ./piped", 1, "could not be started");
    assert_eq!(user.mpirun("-n 2 -N 1 echo ok"), ["ok", "ok"]);
}

#[test]
fn a_rank_has_not_ended_while_its_filter_can_still_write() {
    let user = User::at("north");
    let script = "first=$$; later() { while kill -0 $first 2>/dev/null; do sleep .02; done; cat; }
        sleep 600 &
        yes >/dev/null 2>&1 &
        [ $GRIDSPAN_RANK = 0 ] || exec >rows-$GRIDSPAN_RANK 2>&1
        seq 3 > >(later >/dev/stdout)";
    std::fs::write(user.path("rank.sh"), script).unwrap();
    for (flag, last) in [("", 2), ("--no-shared-folder", 0)] {
        assert_eq!(user.mpirun(&format!("{flag} -n {} bash rank.sh", last + 1)), ["1", "2", "3"]);
        for rank in 1..=last {
            assert_eq!(user.read(&format!("rows-{rank}")), "1\n2\n3\n", "rank {rank}");
        }
    }
}

#[test]
fn a_jobs_number_is_not_enough_to_be_let_in_by_its_pmix_server() {
    let user = User::on(TWO_NODES, "north");
    let size_under = |name: &str| {
        user.run(&format!(
            "timeout 120 gridspan mpirun -n 2 sh -c 'PMIX_NAMESPACE={name} exec /usr/bin/python3 -c \"$0\"' \
             'from mpi4py import MPI; print(MPI.COMM_WORLD.size)' || true"
        ))
    };
    assert_eq!(size_under("$PMIX_NAMESPACE"), "2\n2\n");
    assert!(!size_under("$(echo $PMIX_NAMESPACE | cut -d- -f1-3)").contains('2'));
}
