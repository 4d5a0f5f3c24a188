//! MPI jobs' checkpoints while only some hosts have been upgraded.

use std::fs;

use gridspan_lab::testing::{site, wait_until};
use gridspan_model::Role;
use serde_json::Value;

use crate::consortium::{Consortium, Release::*};

#[test]
fn a_checkpoint_is_right_or_skipped_on_hosts_of_two_releases() {
    let consortium = &Consortium::found(Previous, Current);
    consortium.install("east", &[Role::Node], Current);
    consortium.restart("east", "nodes");
    wait_until("the new nodes run ranks", || {
        let trial = "gridspan mpirun -n 1 --sites east --mpi mpich true";
        consortium.lab.attempt("north", trial).status.success()
    });
    the_names_of_links_outlast_an_earlier_scheduler(consortium);
    an_earlier_gateway_is_not_told_of_a_skip(consortium);
    ranks_that_count_differently_are_not_paired(consortium);
}

/// A job whose ranks are a script, which finds the gate at `$1`.
struct Job<'a> {
    consortium: &'a Consortium,
    id: &'a str,
}

impl<'a> Job<'a> {
    fn start(consortium: &'a Consortium, id: &'a str, options: &str, script: &str) -> Self {
        let script = format!("cd $GRIDSPAN_CHECKPOINT\n{script}");
        fs::write(consortium.lab.dir(site("north")).join(format!("{id}.sh")), script).unwrap();
        let gate = consortium.lab.shared().join(id);
        let mpirun = format!(
            "timeout 300 gridspan mpirun --id {id} --mpi mpich --checkpoint-each state {options} \
             bash {id}.sh {}",
            gate.display()
        );
        let logs = gate.display();
        let start = format!("({mpirun}; echo status=$?) </dev/null >{logs}.log 2>&1 &");
        consortium.run("north", Current, &start);
        Self { consortium, id }
    }

    fn log(&self) -> String {
        let log = self.consortium.lab.shared().join(self.id).with_extension("log");
        fs::read_to_string(log).unwrap_or_default()
    }

    fn checkpoint(&self) -> u64 {
        let command = format!("gridspan status {} --json", self.id);
        let status = self.consortium.lab.attempt("north", &command).stdout;
        let status = serde_json::from_slice::<Value>(&status).unwrap_or_default();
        status["mpi"]["checkpoint"].as_u64().unwrap_or(0)
    }

    /// Opens the gate, and returns all that `mpirun` has said.
    fn finish(self) -> String {
        fs::write(self.consortium.lab.shared().join(self.id), "").unwrap();
        wait_until("the job ends", || self.log().contains("status="));
        assert!(self.log().ends_with("status=0\n"), "{}", self.log());
        self.log()
    }
}

const AWAIT_GATE: &str = "until [ -e $1 ]; do sleep 0.05; done";

fn the_names_of_links_outlast_an_earlier_scheduler(consortium: &Consortium) {
    let script = format!(
        "[ $GRIDSPAN_RESTARTS = 0 ] || exec cat soft hard latest/a in/a
         mkdir in; printf 7 >in/a; ln -s in/a soft; ln in/a hard; ln -s in latest; ln -s .. in/up
         :>state; {AWAIT_GATE}; kill -9 $$"
    );
    let job = Job::start(consortium, "links", "-n 1 --sites east", &script);
    wait_until("it is saved", || job.checkpoint() == 1);
    assert!(job.finish().contains("7777"));
}

/// Rank 0 gets so far ahead that it no longer has its first checkpoint.
fn an_earlier_gateway_is_not_told_of_a_skip(consortium: &Consortium) {
    let script = format!(
        "if [ $GRIDSPAN_RANK = 0 ]; then for step in $(seq 70); do :>state; done; :>$OLDPWD/over
         else until [ -e $OLDPWD/over ]; do sleep 0.05; done; :>state; fi; {AWAIT_GATE}"
    );
    let job = Job::start(consortium, "ahead", "-n 2 --sites east", &script);
    wait_until("it is skipped", || job.log().contains("skipped") || job.log().contains("halted"));
    let log = job.finish();
    assert!(!log.contains("halted"), "{log}");
}

/// The earlier node takes the look for a checkpoint.
fn ranks_that_count_differently_are_not_paired(consortium: &Consortium) {
    let script =
        format!("echo 0 >first; ln first state; true 3<>state; echo 1 >state; {AWAIT_GATE}");
    let job =
        Job::start(consortium, "looks", "-n 2 --sites east,west --map-by round-robin", &script);
    wait_until("it is skipped or saved", || job.log().contains("skipped") || job.checkpoint() > 0);
    assert_eq!(job.checkpoint(), 0);
    job.finish();
}
