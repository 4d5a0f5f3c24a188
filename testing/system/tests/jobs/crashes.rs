//! An attempt counts only if none of its processes has died in a way that the kernel did not mean.
//! Nodes and `--local` share the code that judges this.

use std::process::{Command, Output};

use crate::{BINARY, Workstation, failure};

/// Has a process die at some place among the kernel's, and then writes `done`. A signal from
/// `outside` is sent by Linux, as the notice that a pipe has become readable.
const KERNEL: &str = "import fcntl, os, signal, socket, sys
name, sender, place, kind = sys.argv[1:]
number = getattr(signal, name)
def start(prepare=lambda: None):
    ready, alive = os.pipe()
    if not (child := os.fork()):
        prepare(); os.write(alive, b'.')
        while True: signal.pause()
    os.close(alive); os.read(ready, 1)
    return child, ready
def lose_one(is_reaped):
    wire, trigger = os.pipe()
    def expose():
        if number != signal.SIGKILL: signal.signal(number, signal.SIG_DFL)
        fcntl.fcntl(wire, fcntl.F_SETOWN, os.getpid()); fcntl.fcntl(wire, fcntl.F_SETSIG, number)
        fcntl.fcntl(wire, fcntl.F_SETFL, os.O_ASYNC)
    child, alive = start(expose)
    os.write(trigger, b'.') if sender == 'outside' else os.kill(child, number)
    os.waitpid(child, 0) if is_reaped else os.read(alive, 1)
def work():
    crowd = []
    for _ in range(300 * (place == 'crowd')): other, alive = start(); os.close(alive); crowd.append(other)
    if place == 'after-a-group':
        helper = start(os.setpgrp)[0]; os.killpg(helper, number); os.waitpid(helper, 0)
    if place != 'grandchild': lose_one(place != 'unreaped')
    elif child := os.fork(): os.waitpid(child, 0)
    else: lose_one(True); os._exit(0)
    for other in crowd: os.kill(other, signal.SIGTERM); os.waitpid(other, 0)
    return b'done'
if kind != '--long-lived': os.write(1, work()); sys.exit()
channel = socket.socket(fileno=0)
while files := socket.recv_fds(channel, 8, 3)[1]:
    os.write(files[1], work())
    for file in files: os.close(file)
    channel.send(b'\\1')
";

fn run_locally(script: &str, option: &str, arguments: &[&str]) -> Output {
    let mut command = Command::new(BINARY);
    command.args("run --local --tasks 1 --software none --reduce concat -o /dev/stdout".split(' '));
    command.args([option, "--", "/usr/bin/python3", "-BSc", script]).args(arguments);
    command.output().unwrap()
}

#[test]
fn only_a_death_that_the_kernel_has_meant_is_harmless_wherever_it_happens() {
    // Whether each is harmless from another of the kernel's processes, and from outside.
    let signals = [
        ("SIGKILL", [true, false]),
        ("SIGTERM", [true, false]),
        ("SIGUSR1", [true, false]),
        ("SIGXFSZ", [false, false]),
        ("SIGABRT", [false, false]),
        ("SIGPIPE", [true, true]),
    ];
    let mut misjudged = Vec::new();
    for kind in ["-j1", "--long-lived"] {
        for (place, count) in
            [("child", 6), ("unreaped", 6), ("grandchild", 2), ("crowd", 1), ("after-a-group", 1)]
        {
            for &(signal, harmless) in &signals[..count] {
                for (sender, is_harmless) in ["inside", "outside"].into_iter().zip(harmless) {
                    let case = [signal, sender, place, kind];
                    let output = run_locally(KERNEL, kind, &case);
                    let said = String::from_utf8_lossy(&output.stderr);
                    let is_right = match is_harmless {
                        true => output.stdout == b"done",
                        false => output.status.code() == Some(1) && said.contains(signal),
                    };
                    misjudged.extend((!is_right).then(|| format!("{case:?}: {said}")));
                }
            }
        }
    }
    assert!(misjudged.is_empty(), "{misjudged:#?}");
}

#[test]
fn a_process_of_a_rank_that_is_killed_from_outside_fails_the_attempt() {
    let workstation = Workstation::new();
    workstation.write("kernel.py", KERNEL);
    let job = "gridspan run --nodes 2 --sites north --tasks 1 --software none --reduce concat -o out \
               -b k=kernel.py -- /usr/bin/python3 -BS {k} SIGKILL outside child plain";
    failure(job, &workstation.lab.attempt("north", job), 1, &["SIGKILL, perhaps"]);
}

#[test]
fn no_signal_that_a_kernel_handles_makes_a_file_seem_absent() {
    let script = "import os, signal, time
signal.signal(signal.SIGHUP, lambda *_: None)
if not (child := os.fork()):
    while True: os.kill(os.getppid(), signal.SIGHUP); time.sleep(.0002)
signal.pause()
print(sum(not os.path.exists('/usr') for _ in range(50000)))
os.kill(child, signal.SIGTERM); os.wait()";
    let output = run_locally(script, "-j1", &[]);
    assert_eq!(output.stdout, b"0\n", "{output:?}");
}

#[test]
fn an_attempt_that_could_not_be_watched_for_want_of_descriptors_does_not_count() {
    let job = r#"ulimit -n 200; exec "$0" run --local --tasks 1 --software none --reduce concat \
                 -o /dev/stdout -- /usr/bin/python3 -BSc "$1" SIGABRT inside crowd plain"#;
    let output = Command::new("sh").args(["-c", job, BINARY, KERNEL]).output().unwrap();
    failure(job, &output, 1, &["could not be watched"]);
}

#[test]
fn a_helper_may_ask_to_be_killed_with_its_parent_and_that_excuses_no_earlier_death() {
    let script = "import ctypes, os, signal, sys
gone, alive = os.pipe()
if not os.fork():
    ready, told = os.pipe()
    if not os.fork():
        ctypes.CDLL(None).prctl(1, signal.SIGKILL)
        if sys.argv[1] == 'early': os.kill(os.getpid(), signal.SIGKILL)
        os.close(told); signal.pause()
    os.close(told); os.read(ready, 1); os._exit(0)
os.close(alive); os.read(gone, 1); print('done')";
    let output = run_locally(script, "-j1", &["with its parent"]);
    assert_eq!(output.stdout, b"done\n", "{output:?}");
    failure("early", &run_locally(script, "-j1", &["early"]), 1, &["SIGKILL"]);
}

#[test]
fn a_death_is_seen_after_tidying_up_and_after_the_first_process_has_ended() {
    let tidy = "import os, signal
if not os.fork(): signal.raise_signal(signal.SIGTERM)
os.wait(); print('half')";
    failure(tidy, &run_locally(tidy, "-j1", &[]), 1, &["SIGTERM"]);
    let late = "import os, signal, subprocess, sys
subprocess.Popen('while :; do sleep .001; done >/dev/null', shell=True, stdout=subprocess.DEVNULL)
gone, alive = os.pipe()
if not os.fork():
    os.close(alive); os.read(gone, 1); os.write(1, b'row')
    if sys.argv[1:]: os.kill(os.getpid(), signal.SIGKILL)";
    failure(late, &run_locally(late, "-j1", &["killed"]), 1, &["SIGKILL"]);
    assert_eq!(run_locally(late, "-j1", &[]).stdout, b"row");
}

#[test]
fn a_program_that_find_or_perl_cannot_start_is_missed() {
    let script = "import os, sys; os.system(sys.argv[1]); print('done')";
    for line in [r"find . -maxdepth 0 -exec NAME {} \;", r#"perl -e 'system("NAME shot")'"#] {
        let run = |name| run_locally(script, "-j1", &[&line.replace("NAME", name)]);
        failure(line, &run("no-solver"), 1, &["`no-solver`", "--allow-missing-programs"]);
        assert_eq!(run("false").stdout, b"done\n", "{line}");
    }
}
