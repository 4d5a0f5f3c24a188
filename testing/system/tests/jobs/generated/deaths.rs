//! Whichever of a kernel's processes is ended from outside, and by whatever signal, that job's result
//! and the next one's are those of an undisturbed run.

use std::fs;

use super::{one_of, try_all};
use crate::Workstation;

/// A worker makes a table in the cache, and writes it out. The first that finds `trap` is ended half
/// way by Linux, with the notice that a pipe has become readable. Nobody looks at its status.
const KERNEL: &str = r#"import fcntl, os, signal, socket, subprocess, sys, threading
name, place, trap = sys.argv[1:]
def work(output):
    table = os.environ['GRIDSPAN_CACHE'] + '/' + trap
    if not os.path.exists(table):
        with open(table, 'wb', 0) as file:
            file.write(b'half'); meet_trap(); file.write(b' and whole\n')
    os.write(output, open(table, 'rb').read())
def tidy_up(number, _):
    signal.signal(number, signal.SIG_DFL); signal.raise_signal(number)
def meet_trap():
    try: os.rmdir(os.environ['SHARED'] + '/' + trap)
    except FileNotFoundError: return
    number = getattr(signal, name)
    if number != signal.SIGKILL: signal.signal(number, signal.SIG_DFL)
    if name in ('SIGINT', 'SIGTERM'): signal.signal(number, tidy_up)
    wire, trigger = os.pipe()
    fcntl.fcntl(wire, fcntl.F_SETOWN, os.getpid()); fcntl.fcntl(wire, fcntl.F_SETSIG, number)
    fcntl.fcntl(wire, fcntl.F_SETFL, os.O_ASYNC); os.write(trigger, b'.')
    while True: pass
def start(action):
    if child := os.fork(): return child
    action(); os._exit(0)
def compute(output):
    def in_child(): os.waitpid(start(lambda: work(output)), 0)
    again = f'{sys.executable} -BS {sys.argv[0]} {name} helper {trap}'
    gone, alive = os.pipe()
    if place in ('first', 'helper'): work(output)
    if place == 'child': in_child()
    if place == 'grandchild': os.waitpid(start(in_child), 0)
    if place == 'thread': (thread := threading.Thread(target=in_child)).start(); thread.join()
    if place == 'unreaped': start(lambda: work(output))
    if place == 'orphan': os.waitpid(start(lambda: start(lambda: work(output))), 0)
    if place == 'pipeline': subprocess.run(again + ' | cat', shell=True, stdout=output)
    if place == 'session': subprocess.run(again.split(), stdout=output, start_new_session=True)
    if place == 'after-another':
        other = subprocess.Popen(['tail', '-f', '/dev/null'], start_new_session=True)
        os.killpg(other.pid, signal.SIGKILL); other.wait(); in_child()
    if place == 'left-behind' and not is_long_lived:
        return start(lambda: (os.close(alive), os.read(gone, 1), work(output)))
    if place == 'left-behind': in_child()
    os.close(alive); os.read(gone, 1); os.close(gone)
is_long_lived = 'GRIDSPAN_LONG_LIVED' in os.environ and place != 'helper'
if not is_long_lived: compute(1); sys.exit()
channel = socket.socket(fileno=0)
while (given := socket.recv_fds(channel, 8, 3))[0]:
    if files := given[1]: compute(files[1])
    for file in files: os.close(file)
    channel.send(b'\1')
"#;

const SIGNALS: [&str; 10] = [
    "SIGKILL", "SIGKILL", "SIGTERM", "SIGHUP", "SIGINT", "SIGUSR1", "SIGALRM", "SIGABRT",
    "SIGXFSZ", "SIGRTMIN",
];

const PLACES: [&str; 10] = [
    "first",
    "child",
    "grandchild",
    "thread",
    "unreaped",
    "orphan",
    "pipeline",
    "session",
    "after-another",
    "left-behind",
];

/// Each kind's options, and how many workers a chunk has.
const KINDS: [(&str, usize); 6] = [
    ("--sites north", 1),
    ("--sites north --long-lived", 1),
    ("--sites north --warm", 1),
    ("--nodes 2", 2),
    ("--local -j 1", 1),
    ("--local -j 1 --long-lived", 1),
];

#[test]
fn a_death_from_outside_changes_neither_the_result_nor_the_next_jobs() {
    let workstation = Workstation::new();
    workstation.write("kernel.py", KERNEL);
    try_all(
        0..16,
        |random| (one_of(random, &SIGNALS), one_of(random, &PLACES), one_of(random, &KINDS)),
        |id, (signal, place, (options, workers))| {
            let trap = workstation.outside(id);
            fs::create_dir(&trap).unwrap();
            // A local kernel may write only in the folder in which its user works.
            let job = format!(
                "kernel=$PWD/kernel.py; cd {0}; gridspan run {options} --tasks 3 --software none --reduce concat \
                 -b k=$kernel -x SHARED={0} -o /dev/stdout -- /usr/bin/python3 -BS {{k}} {signal} {place} {id}",
                workstation.lab.shared().display()
            );
            for run in ["disturbed", "next"] {
                let output = workstation.lab.attempt("north", &job);
                if output.stdout != b"half and whole\n".repeat(3 * workers) || trap.exists() {
                    return Err(format!("the {run} job: {output:?}"));
                }
            }
            Ok(())
        },
    );
}
