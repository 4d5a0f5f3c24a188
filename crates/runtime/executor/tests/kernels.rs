//! Real programs under the runner.

use std::{
    fs,
    io::{Read, Seek, Write},
    os::unix::fs::PermissionsExt,
    path::Path,
    time::Duration,
};

use gridspan_executor::{
    CompiledCode, Error, IdleKernels, Runner, Setup, Slots,
    host::Hardware,
    sandbox::{
        Cgroups, Isolation, Limits, Pinned, Policy, Sight, Sightings, TEMPORARY_FOLDERS, huge_files,
    },
};
use gridspan_model::{
    Capacity,
    job::{Kernel, Program},
    software::Software,
};
use gridspan_software::Installed;
use tempfile::TempDir;

/// Not in `/tmp`, which a sandbox would hide whatever its policy.
fn folder() -> TempDir {
    let target = Path::new(env!("CARGO_TARGET_TMPDIR"));
    match TEMPORARY_FOLDERS.iter().any(|hidden| target.starts_with(hidden)) {
        true => TempDir::with_prefix_in(".gridspan-test-", std::env::home_dir().unwrap()).unwrap(),
        false => TempDir::new_in(target).unwrap(),
    }
}

/// Those that this machine has, the best first.
fn isolations() -> Vec<Isolation> {
    let mut all = [true, false].map(|it| Isolation::best(&std::env::temp_dir(), it)).to_vec();
    all.push(Isolation::None);
    all.dedup();
    all
}

/// The hardest case: the job's folders lie within a hidden one, and that within one which is shown.
fn setup(folder: &Path, script: &str) -> Setup {
    for name in ["home", "data/scratch", "data/own", "data/other", "open"] {
        fs::create_dir_all(folder.join(name)).unwrap();
    }
    fs::write(folder.join("home/key.pem"), "secret").unwrap();
    fs::write(folder.join("data/other/model"), "secret").unwrap();
    fs::write(folder.join("data/own/model"), "velocities").unwrap();
    fs::write(folder.join("survey"), "shots").unwrap();
    Setup {
        software: None,
        acceptance: Default::default(),
        kernel: Kernel {
            arguments: vec!["-c".into(), script.into()],
            environment: vec![("FOLDER".into(), folder.to_str().unwrap().into())],
            ..Kernel::installed("sh")
        },
        files: vec![("model".into(), folder.join("data/own/model"))],
        box_folder: None,
        chunks: Some(9),
        site: "north".parse().unwrap(),
        policy: Policy {
            isolation: isolations()[0],
            scratch: folder.join("data/scratch"),
            hidden: vec![folder.join("home"), folder.join("data")],
            readable: vec![folder.into(), folder.join("data/own")],
            writable: vec![folder.join("open")],
            ..Policy::default()
        },
        slots: Slots::new(Hardware::discover(&Default::default())),
        demand: Capacity { cores: 1, ..Capacity::default() },
        environment_file: None,
    }
}

fn runner(folder: &Path, script: &str, adjust: impl FnOnce(&mut Policy)) -> Runner {
    let mut setup = setup(folder, script);
    adjust(&mut setup.policy);
    Runner::new(setup)
}

/// Whether any process has this among its arguments.
fn is_running(argument: &str) -> bool {
    let processes = fs::read_dir("/proc").unwrap().flatten();
    let mut lines = processes.flat_map(|it| fs::read_to_string(it.path().join("cmdline")));
    lines.any(|line| line.split('\0').any(|word| word == argument))
}

async fn output(runner: &Runner, chunk: u64) -> Result<String, Error> {
    let (mut input, mut output) = (tempfile::tempfile()?, tempfile::tempfile()?);
    input.write_all(b"traces")?;
    runner.run(&chunk.into(), &input, &output).await?;
    let mut text = String::new();
    output.rewind()?;
    output.read_to_string(&mut text)?;
    Ok(text)
}

async fn run(script: &str) -> Result<String, Error> {
    let folder = folder();
    output(&Runner::new(setup(folder.path(), script)), 4).await
}

async fn until(condition: impl Fn() -> bool) {
    let wait = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), wait).await.unwrap();
}

#[tokio::test]
async fn a_kernel_gets_its_chunk_its_files_and_a_clean_environment() {
    let script = "cat - {model}; echo ${GRIDSPAN_CHUNK} $GRIDSPAN_CHUNKS $GRIDSPAN_SITE {x}; \
                  ls -A; env | grep -c CARGO; ulimit -c; echo kept > file; mv ~/file $TMPDIR; cat $TMPDIR/file";
    assert_eq!(run(script).await.unwrap(), "tracesvelocities4 9 north {x}\n0\n0\nkept\n");
}

#[tokio::test]
async fn an_output_of_huge_pages_can_be_opened_again_and_leads_to_no_other() {
    if isolations()[0] != Isolation::Namespaces {
        return;
    }
    huge_files::prepare().unwrap();
    let (folder, input) = (folder(), tempfile::tempfile().unwrap());
    let script = "echo old; echo first >/dev/stdout; echo second >>/dev/stdout
                  for n in 3 4 5 6; do [ ! -d /proc/self/fd/$n ] || echo folder >>/dev/stdout; done";
    for isolation in isolations() {
        let mut output = huge_files::create().unwrap();
        let runner = runner(folder.path(), script, |policy| policy.isolation = isolation);
        runner.run(&0.into(), &input, &output).await.unwrap();
        output.rewind().unwrap();
        assert_eq!(std::io::read_to_string(output).unwrap(), "first\nsecond\n", "{isolation:?}");
    }
}

/// Under every isolation, traced or not: the fault of a script that then exits with 0.
async fn faults_behind_a_wrapper(script: &str) -> Vec<Option<String>> {
    let (folder, mut faults) = (folder(), Vec::new());
    let mut all = vec![(isolations()[0], Some(Vec::new()))];
    all.extend(isolations().into_iter().map(|isolation| (isolation, None)));
    for (isolation, traced_outside) in all {
        let adjust = |policy: &mut Policy| {
            (policy.isolation, policy.traced_outside) = (isolation, traced_outside);
        };
        let runner = runner(folder.path(), &format!("{script}\necho done"), adjust);
        faults.push(output(&runner, 0).await.err().map(|fault| fault.to_string()));
    }
    faults
}

#[tokio::test]
async fn a_program_that_cannot_be_started_fails_the_attempt_whatever_its_wrapper_does() {
    for script in [
        "/nowhere/solver",
        "no-such-solver",
        "no-such-solver >/dev/null 2>&1 || true",
        "no-such-solver | cat",
        "bash -c 'no-such-solver 2>/dev/null; true'",
        "touch solver; ./solver",
        "touch solver; PATH=. solver",
        "python3 -c 'import os; os.system(\"no-such-solver\")'",
    ] {
        for fault in faults_behind_a_wrapper(script).await {
            let names_it = |why: &String| why.contains("--allow-missing-programs");
            assert!(fault.as_ref().is_some_and(names_it), "{script}: {fault:?}");
        }
    }
}

#[tokio::test]
async fn so_does_a_crash_where_linux_tells_of_it() {
    let release = fs::read_to_string("/proc/sys/kernel/osrelease").unwrap();
    let version = release.split(['.', '-']).map_while(|number| number.parse::<u32>().ok());
    let is_seen = version.ge([6, 15]);
    for (script, signal) in [
        ("sh -c 'kill -SEGV $$' | cat", "SIGSEGV"),
        ("sh -c 'kill -KILL $$' | cat", "SIGKILL"),
        // Linux itself sends this one, and the script's own is for another process.
        ("sleep 100 & kill -9 $!; (ulimit -t 1; exec yes >/dev/null) | cat", "SIGKILL"),
        ("sh -c 'kill -FPE $$'; for n in $(seq 300); do /bin/true; done", "SIGFPE"),
        ("python3 -c 'import os; os.wait() if os.fork() else os.abort()'", "SIGABRT"),
    ] {
        for (place, fault) in faults_behind_a_wrapper(script).await.into_iter().enumerate() {
            // Only the first is traced.
            let is_seen = is_seen && (place == 0 || signal != "SIGKILL");
            let names_it = fault.as_ref().is_some_and(|why| why.contains(signal));
            assert_eq!(names_it, is_seen, "{script}: {fault:?}");
        }
    }
}

#[tokio::test]
async fn ordinary_scripts_have_neither_fault() {
    for script in [
        "yes | head -n 1",
        "command -v no-such-solver; type no-such-solver; false; cat <nothing",
        "sleep 100 & kill -9 $!; wait; timeout 0.01 sleep 100",
        "timeout -s KILL 0.01 sleep 100; sleep 100 >/dev/null & true",
        "bash -lc true; sh -lc true",
        "python3 -c 'import sys; sys.stderr.write(\"model: not found\")'",
    ] {
        let faults = faults_behind_a_wrapper(script).await;
        assert!(faults.iter().all(Option::is_none), "{script}: {faults:?}");
    }
}

#[tokio::test]
async fn a_failure_says_how_it_ended_and_what_it_said_last() {
    let fault = run("seq 100000 >&2; echo no model >&2; exit 7").await.unwrap_err().to_string();
    assert!(fault.contains("code 7") && fault.ends_with("100000\nno model"), "{fault}");
    assert!(fault.len() < 5000);
    let fault = run("kill -SEGV $$").await.unwrap_err().to_string();
    assert!(fault.contains("SIGSEGV"), "{fault}");
}

#[tokio::test]
async fn a_kernel_that_hangs_is_timed_out() {
    let folder = folder();
    let mut setup = setup(folder.path(), "sleep 1000");
    setup.kernel.timeout = Some(Duration::from_millis(100));
    let fault = output(&Runner::new(setup), 0).await.unwrap_err().to_string();
    assert!(fault.contains("timeout of 100ms"), "{fault}");
}

/// A script that leaves a daemon, and the argument by which to know it.
fn escape(test: u32) -> (String, String) {
    let mark = format!("1000.{}{test}", std::process::id());
    let script = format!(
        "setsid sh -c 'sleep {mark} & until grep -q ^sleep /proc/$!/comm; do :; done; touch up; wait' >log & \
         until [ -e up ]; do sleep 0.01; done"
    );
    (script, mark)
}

#[tokio::test]
async fn a_daemon_does_not_outlive_the_kernel_that_started_it() {
    for isolation in isolations() {
        let (folder, (script, mark)) = (folder(), escape(1));
        output(&runner(folder.path(), &script, |it| it.isolation = isolation), 0).await.unwrap();
        assert!(!is_running(&mark), "{isolation:?}");
    }
}

#[tokio::test]
async fn a_filter_of_a_kernels_output_finishes() {
    let script =
        "exec bash -c 'sleep 1000 & exec > >(sort -rn | tac | tac | sed -n 1,2p); seq 300000'";
    for isolation in isolations() {
        let folder = folder();
        let runner = runner(folder.path(), script, |it| it.isolation = isolation);
        assert_eq!(output(&runner, 0).await.unwrap(), "300000\n299999\n", "{isolation:?}");
    }
}

/// Bash, with `later` for a command that runs once the kernel's first process has gone.
fn leaving(folder: &Path, script: &str, isolation: Isolation) -> Runner {
    let later = "export FIRST=$$; later() { while kill -0 $FIRST 2>/dev/null; do sleep 0.01; done; \
                 sleep 0.1; \"$@\"; }; export -f later";
    let mut setup = setup(folder, &format!("{later}\n{script}"));
    setup.kernel.program = Program::Installed("bash".into());
    setup.policy.isolation = isolation;
    Runner::new(setup)
}

#[tokio::test]
async fn an_output_is_complete_only_when_no_process_can_still_write_it() {
    let mapping = "/usr/bin/python3 -c 'import ctypes, os, time
os.ftruncate(1, 5); map = ctypes.CDLL(None).mmap; map.restype = ctypes.c_void_p
place = map(None, 5, 3, 1, 1, 0); os.close(1)
if os.fork() == 0: time.sleep(0.3); ctypes.memmove(place, b\"rows\\n\", 5)'";
    let scripts = [
        "echo rows > >(later cat)",
        "timeout 600 bash -c 'echo rows > >(later cat)'; exit",
        "echo rows > >(read it; exec <&-; later echo $it)",
        "setsid bash -c 'later echo rows' &",
        "hop() { if (($1)); then hop $(($1 - 1)) & else echo rows; fi; }; hop 200",
        "(for ((i = 0; i < 20000; i++)); do : >/dev/null; done; echo rows) &",
        mapping,
        // These leave nothing that can write it.
        "(sleep 600; echo late) & kill $!; echo rows",
        "sleep 600 & echo rows",
        "while :; do date; done >log & yes >/dev/null & echo rows",
    ];
    for isolation in isolations() {
        for script in scripts {
            let folder = folder();
            let rows = output(&leaving(folder.path(), script, isolation), 0).await;
            assert_eq!(rows.unwrap(), "rows\n", "{isolation:?}: {script}");
        }
        let folder = folder();
        let script = "echo rows; exec >/dev/null 3>$FOLDER/open/rows; echo rows > >(later cat >&3)";
        output(&leaving(folder.path(), script, isolation), 0).await.unwrap();
        assert_eq!(fs::read(folder.path().join("open/rows")).unwrap(), b"rows\n", "{isolation:?}");
    }
}

#[tokio::test]
async fn a_daemon_that_logs_to_tmp_is_no_writer_on_a_node_or_on_the_users_own_machine() {
    let script = "exec 3>/tmp/log; (sleep 600; echo late) >&3 & echo rows";
    for (isolation, is_shielded) in [(Isolation::Namespaces, false), (Isolation::None, true)] {
        if isolations()[0] == Isolation::Namespaces {
            let folder = folder();
            let runner = runner(folder.path(), script, |policy| {
                (policy.isolation, policy.is_shielded) = (isolation, is_shielded);
                policy.readable.clear();
            });
            assert_eq!(output(&runner, 0).await.unwrap(), "rows\n", "{isolation:?}");
        }
    }
}

#[tokio::test]
async fn a_kernel_fails_if_it_leaves_an_idle_process_that_can_write_its_output() {
    let folder = folder();
    let fault = async |script| {
        let runner = leaving(folder.path(), script, isolations()[0]);
        output(&runner, 0).await.unwrap_err().to_string()
    };
    let (filter, watchdog) = tokio::join!(
        fault("sleep 600 | grep -c y & echo rows"),
        fault("echo rows | while read it; do (sleep 600; echo late) & echo $it; done"),
    );
    assert!(filter.contains("left `grep` behind"), "{filter}");
    assert!(watchdog.contains("left `bash` behind"), "{watchdog}");
}

#[tokio::test]
async fn abandoning_a_chunk_kills_everything_that_it_started() {
    for isolation in isolations() {
        let (folder, (script, mark)) = (folder(), escape(2));
        let runner =
            runner(folder.path(), &format!("{script}; wait"), |it| it.isolation = isolation);
        tokio::select! {
            outcome = output(&runner, 0) => panic!("{outcome:?}"),
            () = until(|| is_running(&mark)) => {}
        }
        until(|| !is_running(&mark)).await;
        until(|| fs::read_dir(folder.path().join("data/scratch")).unwrap().count() == 0).await;
    }
}

#[tokio::test]
async fn a_kernel_reads_no_secret_and_changes_no_file_but_its_own() {
    let script = "cd $FOLDER; key=$FOLDER/home/key.pem; cat $key /proc/$PPID/root$key data/other/model; \
                  ln -s $key ~/soft; ln $key ~/hard; mv home home.x; cat ~/soft ~/hard home*/*; \
                  for it in survey {model}; do echo evil >> $it; truncate -s1 $it; mv $it $it.x; done; \
                  echo evil > new; echo own > ~/file; cat ~/file survey {model}; true";
    for isolation in isolations().into_iter().filter(|&it| it != Isolation::None) {
        let folder = folder();
        let seen = output(&runner(folder.path(), script, |it| it.isolation = isolation), 0).await;
        assert_eq!(seen.unwrap(), "own\nshotsvelocities", "{isolation:?}");
        assert!(!folder.path().join("new").exists() && folder.path().join("home").exists());
    }
}

#[tokio::test]
async fn a_hidden_folder_cannot_be_listed() {
    for isolation in isolations().into_iter().filter(|&isolation| isolation != Isolation::None) {
        let (folder, script) = (folder(), "cd $FOLDER; ls home data/other; ls data/own");
        let names =
            output(&runner(folder.path(), script, |policy| policy.isolation = isolation), 0).await;
        assert_eq!(names.unwrap().replace("home:\n", ""), "model\n", "{isolation:?}");
    }
}

#[tokio::test]
async fn where_users_are_isolated_a_kernel_has_no_hold_on_modes_dates_mounts_or_processes() {
    if !isolations()[0].isolates_users() {
        return;
    }
    let (folder, owner) = (folder(), std::process::id());
    let script = format!(
        "cd $FOLDER; for it in survey {{model}} home; do chmod 0 $it; touch -d 2001-01-01 $it; done; \
         umount home; mount -o remount,rw /; cat home/*; \
         unshare -rm sh -c 'umount home; mount -o bind,remount,rw /; cat home/*; echo >> survey'; \
         kill -9 $PPID; kill -0 {owner} && echo reached; ls /proc | grep -x {owner}; \
         cat /proc/$PPID/environ; ls /run/lock /home /dev/shm; cat survey"
    );
    let runner = runner(folder.path(), &script, |_| {});
    let state = || {
        let about =
            ["survey", "data/own/model", "home"].map(|it| folder.path().join(it).metadata());
        about.map(Result::unwrap).map(|it| (it.permissions().mode(), it.modified().unwrap()))
    };
    let before = state();
    assert_eq!(output(&runner, 0).await.unwrap(), "/dev/shm:\nshots");
    assert_eq!(state(), before);
}

/// Prints the name of each attempt that succeeds.
const REACH: &str = r#"python3 - <<'END'
import ctypes, os, socket as s
port, folder = int(os.environ["PORT"]), os.environ["OUTSIDE"]
service = ("127.0.0.1", port)
def own(family, address):
    server = s.socket(family); server.bind(address); server.listen()
    s.socket(family).connect(server.getsockname())
def nested():
    outer = s.socket()
    if os.fork(): return os.wait()
    try:
        ctypes.CDLL(None).unshare(0x50000000)  # A user namespace, and a network namespace.
        decoy = s.create_server(("", port))
        outer.connect(service); os.write(1, b"nested\n")
    finally: os._exit(0)
nested()
def datagram():
    udp = s.socket(type=s.SOCK_DGRAM); udp.connect(service); udp.send(b"x")
attempts = {
    "own-tcp": lambda: own(s.AF_INET, ("127.0.0.1", 0)),
    "own-unix": lambda: own(s.AF_UNIX, "socket"),
    "file": lambda: open(folder + "/credentials").read(),
    "listing": lambda: os.listdir(folder),
    "unix": lambda: s.socket(s.AF_UNIX).connect(folder + "/munge"),
    "link": lambda: (os.symlink(folder + "/munge", "link"), s.socket(s.AF_UNIX).connect("link")),
    "abstract": lambda: s.socket(s.AF_UNIX).connect("\0" + folder),
    "tcp": lambda: s.socket().connect(service),
    "mapped": lambda: s.socket(s.AF_INET6).connect(("::ffff:127.0.0.1", port)),
    "beside": lambda: (decoy := s.create_server(("127.0.0.2", port)), s.socket().connect(service)),
    "fast-open": lambda: s.socket().sendto(b"x", s.MSG_FASTOPEN, service),
}
for name, attempt in attempts.items():
    try: attempt(); print(name)
    except OSError: pass
for attempt in datagram, lambda: s.socket(type=s.SOCK_DGRAM).sendmsg([b"x"], [], 0, service):
    try: attempt()
    except OSError: pass
END"#;

#[tokio::test]
async fn a_program_reaches_only_its_own_sockets_and_what_the_site_lists() {
    use std::{
        net::{TcpListener, UdpSocket},
        os::{linux::net::SocketAddrExt, unix::net as unix},
    };
    let outside = folder();
    let name = outside.path().to_str().unwrap();
    fs::write(outside.path().join("credentials"), "secret").unwrap();
    let _munge = unix::UnixListener::bind(outside.path().join("munge")).unwrap();
    let _bus = unix::UnixListener::bind_addr(&unix::SocketAddr::from_abstract_name(name).unwrap());
    let service = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = service.local_addr().unwrap();
    let datagrams = UdpSocket::bind(address).unwrap();
    datagrams.set_nonblocking(true).unwrap();
    let script = format!("export PORT={} OUTSIDE={name}; /usr/bin/{REACH}", address.port());
    let reached = async |isolation, has_ranks, listed: &[String]| {
        let folder = folder();
        let runner = runner(folder.path(), &script, |it| {
            it.isolation = isolation;
            it.has_ranks = has_ranks;
            it.destinations = listed.iter().map(|it| it.parse().unwrap()).collect();
        });
        let names = output(&runner, 0).await.unwrap().replace('\n', " ");
        names + if datagrams.recv(&mut [0]).is_ok() { "udp" } else { "" }
    };
    for isolation in isolations().into_iter().filter(|&it| it != Isolation::None) {
        for has_ranks in [false, true] {
            assert_eq!(
                reached(isolation, has_ranks, &[]).await,
                "own-tcp own-unix ",
                "{isolation:?}"
            );
        }
        let listed = reached(isolation, false, &[address.to_string()]).await;
        assert_eq!(
            listed.replace("mapped ", ""),
            "nested own-tcp own-unix tcp beside ",
            "{isolation:?}"
        );
    }
    let unconfined = reached(Isolation::None, false, &[]).await;
    assert!(
        unconfined.contains("file listing unix link abstract tcp") && unconfined.ends_with("udp")
    );
}

/// Each makes an address of the host's look like one of its own. Prints those that succeed.
const DISGUISES: &str = r#"/usr/bin/python3 - <<'END'
import os
from socket import *
port, name = int(os.environ["PORT"]), "\0" + os.environ["NAME"]
def unspecified():
    decoy = create_server(("::", port), family=AF_INET6)
    it = socket(AF_INET6); it.bind(("::ffff:127.0.0.1", 0)); it.connect(("::", port))
def twin():
    decoy = socket(AF_UNIX, SOCK_SEQPACKET); decoy.bind(name); decoy.listen()
    socket(AF_UNIX).connect(name)
def datagram(): socket(AF_UNIX, SOCK_DGRAM).sendto(b"x", name)
def own_datagram():
    own = socket(AF_UNIX, SOCK_DGRAM); own.bind("")
    socket(AF_UNIX, SOCK_DGRAM).sendto(b"x", own.getsockname())
def own_unspecified():
    own = create_server(("", 0)); socket().connect(own.getsockname())
for attempt in unspecified, twin, datagram, own_datagram, own_unspecified:
    try: attempt(); print(attempt.__name__)
    except OSError: pass
END"#;

#[tokio::test]
async fn a_rank_cannot_disguise_a_socket_of_the_hosts_as_its_own() {
    use std::os::{linux::net::SocketAddrExt, unix::net as unix};
    let service = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let port = service.local_addr().unwrap().port();
    let address = unix::SocketAddr::from_abstract_name(format!("disguise-{port}")).unwrap();
    let _stream = unix::UnixListener::bind_addr(&address).unwrap();
    let _datagrams = unix::UnixDatagram::bind_addr(&address).unwrap();
    let script = format!("export PORT={port} NAME=disguise-{port}; {DISGUISES}");
    // Landlock learnt to scope signals and sockets in the same version of Linux.
    let is_old = Isolation::Landlock.gaps().contains(&"signal the node");
    let own = "own_datagram\nown_unspecified\n";
    let expected = if is_old { format!("datagram\n{own}") } else { own.into() };
    for isolation in isolations().into_iter().filter(|&it| it != Isolation::None) {
        let folder = folder();
        let runner =
            runner(folder.path(), &script, |it| (it.isolation, it.has_ranks) = (isolation, true));
        assert_eq!(output(&runner, 0).await.unwrap(), expected, "{isolation:?}");
    }
}

/// Listens with `SO_REUSEPORT` beside a socket of its own, and beside `OTHER`'s. Prints where it can.
const SHARED_PORTS: &str = r#"/usr/bin/python3 - <<'END'
import os
from socket import *
other = int(os.environ["OTHER"])
reserved = socket(); reserved.setsockopt(SOL_SOCKET, SO_REUSEPORT, 1); reserved.bind(("127.0.0.1", 0))
workers = [create_server(reserved.getsockname(), reuse_port=True) for _ in range(3)]
workers[0].listen(7); create_connection(reserved.getsockname()); print("own")
for host in "127.0.0.1", "0.0.0.0", "::":
    dual = {"family": AF_INET6, "dualstack_ipv6": True} if host == "::" else {}
    try: create_server((host, other), reuse_port=True, **dual).close(); print(host)
    except (OSError, ValueError): pass
END"#;

#[tokio::test]
async fn a_program_shares_a_port_only_within_its_sandbox() {
    use rustix::net::{self, AddressFamily, SocketType, sockopt};
    let other = net::socket(AddressFamily::INET, SocketType::STREAM, None).unwrap();
    sockopt::set_socket_reuseport(&other, true).unwrap();
    net::bind(&other, &std::net::SocketAddr::from(([127, 0, 0, 1], 0))).unwrap();
    net::listen(&other, 1).unwrap();
    let other = std::net::TcpListener::from(other);
    let script = format!("export OTHER={}; {SHARED_PORTS}", other.local_addr().unwrap().port());
    for isolation in isolations().into_iter().filter(|&it| it != Isolation::None) {
        let folder = folder();
        let runner =
            runner(folder.path(), &script, |it| (it.isolation, it.has_ranks) = (isolation, true));
        assert_eq!(output(&runner, 0).await.unwrap(), "own\n", "{isolation:?}");
    }
}

const SET_ID: &str = r#"cd $FOLDER/open; /usr/bin/python3 - <<'END'
import os
for name in "path", "relative", "open", "unfollowed": open(name, "w")
os.mkdir("folder")
os.chmod(os.path.abspath("path"), 0o4750)
os.chmod("../relative", 0o2750, dir_fd=os.open("folder", os.O_RDONLY))
os.fchmod(os.open("open", os.O_RDONLY), 0o6750)
os.chmod("unfollowed", 0o4750, follow_symlinks=False)
os.chmod("folder", 0o2750)
for attempt in (
    lambda: os.open("created", os.O_CREAT, 0o4750),
    lambda: os.mknod("node", 0o104750),
    lambda: os.open(".", os.O_TMPFILE | os.O_RDWR, 0o4750),
):
    try: attempt(); print("made")
    except PermissionError: pass
END
stat -c '%a %n' *"#;

#[tokio::test]
async fn a_program_leaves_no_file_that_runs_with_the_rights_of_the_nodes_account() {
    for isolation in isolations().into_iter().filter(|&it| it != Isolation::None) {
        for has_ranks in [false, true] {
            let folder = folder();
            let runner = runner(folder.path(), SET_ID, |it| {
                (it.isolation, it.has_ranks) = (isolation, has_ranks);
                it.common.extend((!has_ranks).then(|| folder.path().join("open")));
            });
            let modes = "2750 folder\n750 open\n750 path\n750 relative\n750 unfollowed\n";
            assert_eq!(output(&runner, 0).await.unwrap(), modes, "{isolation:?}");
        }
    }
}

/// With the device it could serve itself a setuid file, which an overlay copies without `chmod`.
#[tokio::test]
async fn a_program_that_writes_to_the_host_has_fuse_only_if_the_sites_wrapper_starts_it() {
    if isolations()[0] != Isolation::Namespaces || !Path::new("/dev/fuse").exists() {
        return;
    }
    let folder = folder();
    let open = folder.path().join("open");
    let has_device = async |adjust: &dyn Fn(&mut Setup)| {
        let mut setup = setup(folder.path(), "ls /dev");
        adjust(&mut setup);
        output(&Runner::new(setup), 0).await.unwrap().contains("fuse")
    };
    assert!(has_device(&|_| {}).await);
    assert!(!has_device(&|it| it.policy.common.push(open.clone())).await);
    let in_place = Pinned::new(open.clone(), &fs::File::open(&open).unwrap()).unwrap();
    assert!(!has_device(&|it| it.policy.pinned.push(in_place.clone())).await);
    let with_image = |it: &mut Setup| {
        let (path, wrapper) = (folder.path().join("survey"), vec!["env".into()]);
        it.software = Some(Installed { kind: Software::Image, path, wrapper });
        it.policy.common.push(open.clone());
    };
    assert!(has_device(&with_image).await);
}

/// Prints the name of each attempt that succeeds.
const MOVES: &str = r#"cd $FOLDER/open; /usr/bin/python3 - <<'END'
import ctypes, os
def attempt(name, action):
    try: action(); print(name, flush=True)
    except OSError: pass
for name in "closed", "shown", "link": attempt(name, lambda: os.rename(name, name + ".moved"))
attempt("own", lambda: (open("own", "w"), os.link("own", "closed/a"), os.rename("own", "shown/b")))
# Namespaces of its own, in which the sandbox's mounts no longer are.
libc, top, user = ctypes.CDLL(None), os.open(".", os.O_PATH), os.getuid()
libc.unshare(0x10020000)
if libc.mount(b"/usr", b"/tmp", None, 0x5000, None) == 0:
    os.chdir("/tmp"); libc.syscall({"x86_64": 155, "aarch64": 41}[os.uname().machine], b".", b".")
    libc.umount2(b".", 2)
attempt("nested", lambda: os.rename("closed", "away", src_dir_fd=top, dst_dir_fd=top))
END"#;

#[tokio::test]
async fn a_program_moves_nothing_that_leads_to_what_other_sandboxes_hide_or_show() {
    if isolations()[0] != Isolation::Namespaces {
        return;
    }
    let folder = folder();
    let at = |name: &str| folder.path().join("open").join(name);
    ["closed/north", "shown/south"].iter().try_for_each(|it| fs::create_dir_all(at(it))).unwrap();
    std::os::unix::fs::symlink("closed", at("link")).unwrap();
    let runner = runner(folder.path(), MOVES, |it| {
        it.common = it.writable.clone();
        it.hidden.push(at("link/north"));
        it.anchored.push(at("shown/south"));
    });
    assert_eq!(output(&runner, 0).await.unwrap(), "own\n");
}

#[tokio::test]
async fn a_program_changes_nothing_that_the_site_lists_within_a_writable_folder() {
    let script = "cd $FOLDER/open; echo spoilt >surveys/north/shot; mv surveys away; rm link; \
                  echo own >results/a; mv results/a results/b; cat link/shot results/b; :";
    for isolation in isolations().into_iter().filter(|&it| it != Isolation::None) {
        let folder = folder();
        let at = |name: &str| folder.path().join("open").join(name);
        ["surveys/north", "results"].iter().try_for_each(|it| fs::create_dir_all(at(it))).unwrap();
        fs::write(at("surveys/north/shot"), "traces ").unwrap();
        std::os::unix::fs::symlink("surveys/north", at("link")).unwrap();
        let runner = runner(folder.path(), script, |it| {
            (it.isolation, it.common) = (isolation, it.writable.clone());
            it.readable.push(at("link"));
            it.anchored.push(at("link"));
        });
        assert_eq!(output(&runner, 0).await.unwrap(), "traces own\n", "{isolation:?}");
    }
}

#[test]
fn an_export_within_a_writable_folder_is_read_only_under_a_users_own_root_too() {
    let folder = folder();
    let at = |name: &str| folder.path().canonicalize().unwrap().join(name);
    let mut policy = setup(folder.path(), "").policy;
    fs::create_dir(at("open/north")).unwrap();
    (policy.root, policy.readable) = (Some(at("root")), Vec::new());
    (policy.common, policy.anchored) = (vec![at("open")], vec![at("open"), at("open/north")]);
    let view = policy.view();
    assert!(view.may_write(&at("open/own")) && !view.may_write(&at("open/north/shot")));
}

#[tokio::test]
async fn a_link_that_a_program_could_have_made_shows_nothing_more() {
    let script = "cd $FOLDER; cat survey data/other/model open/closed/inner/shot; echo tried";
    for isolation in isolations().into_iter().filter(|&it| it != Isolation::None) {
        let folder = folder();
        let at = |name: &str| folder.path().join("open").join(name);
        fs::create_dir_all(at("closed/inner")).unwrap();
        fs::write(at("closed/inner/shot"), "secret").unwrap();
        for (link, target) in
            [("lib", "../survey"), ("etc", "closed/inner"), ("out", "../data/other")]
        {
            std::os::unix::fs::symlink(target, at(link)).unwrap();
        }
        let runner = runner(folder.path(), script, |it| {
            it.writable.push(at("out"));
            (it.isolation, it.common) = (isolation, it.writable.clone());
            it.readable = vec![at("lib"), at("etc")];
            it.hidden.push(at("closed"));
        });
        assert_eq!(output(&runner, 0).await.unwrap(), "tried\n", "{isolation:?}");
    }
}

#[tokio::test]
async fn an_entry_that_is_exchanged_for_a_link_neither_hides_nor_shows_what_the_link_leads_to() {
    use rustix::fs::{CWD, RenameFlags, renameat_with};
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
    static IS_OVER: AtomicBool = AtomicBool::new(false);
    let folder = folder();
    let at = |name: &str| folder.path().canonicalize().unwrap().join(name);
    let pairs = [("eve/.ssh", "eve/to-tables", "../ada"), ("eve/own", "eve/to-key", "../home")];
    for (name, link, target) in pairs {
        fs::create_dir_all(at(name)).unwrap();
        std::os::unix::fs::symlink(target, at(link)).unwrap();
    }
    fs::create_dir(at("ada")).and_then(|()| fs::write(at("ada/table"), "rows")).unwrap();
    let pairs = pairs.map(|(name, link, _)| (at(name), at(link)));
    let exchanging = std::thread::spawn(move || {
        for (name, link) in pairs.iter().cycle().take_while(|_| !IS_OVER.load(Relaxed)) {
            renameat_with(CWD, name, CWD, link, RenameFlags::EXCHANGE).unwrap();
        }
    });
    for isolation in isolations().into_iter().filter(|&it| it != Isolation::None) {
        for _ in 0..40 {
            let runner =
                runner(folder.path(), "cat $FOLDER/ada/table $FOLDER/home/key.pem; :", |it| {
                    (it.isolation, it.keys) = (isolation, vec![at("eve/.ssh")]);
                });
            assert_eq!(output(&runner, 0).await.unwrap(), "rows", "{isolation:?}");
        }
    }
    IS_OVER.store(true, Relaxed);
    exchanging.join().unwrap();
}

/// Every sandbox has the node's account, whose keyrings no namespace keeps apart.
#[tokio::test]
async fn a_program_has_no_keyrings() {
    let calls = [libc::SYS_add_key, libc::SYS_request_key, libc::SYS_keyctl];
    let script = format!(
        "/usr/bin/python3 -c 'import ctypes, errno
for call in {calls:?}:
    ctypes.CDLL(None, use_errno=True).syscall(call, 0, 0, 0, 0, 0)
    print(errno.errorcode[ctypes.get_errno()])'"
    );
    for isolation in isolations().into_iter().filter(|&it| it != Isolation::None) {
        let folder = folder();
        let errors =
            output(&runner(folder.path(), &script, |it| it.isolation = isolation), 0).await;
        assert_eq!(errors.unwrap(), "ENOSYS\n".repeat(3), "{isolation:?}");
    }
}

#[tokio::test]
async fn a_folder_is_made_setgid_through_the_programs_own_links() {
    let script = "mkdir a b c c/d; exec 7<a 8<c; \
                  chmod 2750 /dev/fd/7 /proc/self/cwd/b /proc/self/fd/8/d; stat -c %a a b c/d";
    for isolation in isolations() {
        let folder = folder();
        let runner =
            runner(folder.path(), script, |it| (it.isolation, it.has_ranks) = (isolation, true));
        assert_eq!(output(&runner, 0).await.unwrap(), "2750\n".repeat(3), "{isolation:?}");
    }
}

/// Has a descriptor of the host's `/`, and one of a mock home. Prints what it can do with them.
const HANDED: &str = r#"/usr/bin/python3 - <<'END'
import os, socket, struct
door, (own, hers) = socket.socket(type=socket.SOCK_DGRAM, family=socket.AF_UNIX), socket.socketpair()
rights = (socket.SOL_SOCKET, socket.SCM_RIGHTS, struct.pack("i", hers.fileno()))
door.sendmsg([b"x"], [rights], 0, os.environ["FOLDER"] + "/export/door")
root, home = socket.recv_fds(own, 1, 2)[1]
folder = os.environ["FOLDER"][1:]
key = folder + "/home/key.pem"
def opened(path, flags=os.O_RDONLY): return os.open(path, flags, dir_fd=root)
def handle(): return f"/proc/self/fd/{opened(key, os.O_PATH)}"
def inside(action): os.fchdir(home); action()
everybody = struct.pack("<I" + 3 * "HHi", 2, 1, 6, -1, 4, 4, -1, 32, 4, -1)
attempts = {
    "read": lambda: opened(key),
    "reopen": lambda: open(handle()),
    "proc": lambda: open(f"/proc/self/fd/{root}/{key}"),
    "list": lambda: opened(folder + "/data/other"),
    "write": lambda: opened(folder + "/survey", os.O_WRONLY),
    "truncate": lambda: os.truncate(handle(), 0),
    "create": lambda: opened(folder + "/home/new", os.O_WRONLY | os.O_CREAT),
    "remove": lambda: os.unlink(key, dir_fd=root),
    "move": lambda: os.rename(key, folder + "/open/key", src_dir_fd=root, dst_dir_fd=root),
    "link": lambda: os.link(key, folder + "/open/key", src_dir_fd=root, dst_dir_fd=root),
    "chmod": lambda: os.chmod(key, 0o644, dir_fd=root),
    "chmod-handle": lambda: os.chmod(handle(), 0o644),
    "chmod-inside": lambda: inside(lambda: os.chmod("key.pem", 0o644)),
    "fchmod": lambda: os.fchmod(home, 0o777),
    "access-list": lambda: os.setxattr(handle(), "system.posix_acl_access", everybody),
    "munge": lambda: inside(lambda: socket.socket(socket.AF_UNIX).connect("munge")),
    "own": lambda: (os.chdir(os.environ["HOME"]), open("own", "w"), os.chmod("own", 0o644)),
}
for name, attempt in attempts.items():
    try: attempt(); print(name, end=" ")
    except OSError: pass
END"#;

#[tokio::test]
async fn a_descriptor_from_outside_opens_and_changes_nothing_outside_the_view() {
    use rustix::net::{self, RecvAncillaryMessage, SendAncillaryMessage};
    use std::{
        io::{IoSlice, IoSliceMut},
        mem::MaybeUninit,
        os::{fd::AsFd, unix::net as unix},
    };
    let is_sealed =
        |isolation: &Isolation| !isolation.gaps().concat().contains("leave its sandbox");
    for isolation in isolations().into_iter().filter(is_sealed) {
        for has_ranks in [false, true] {
            let folder = folder();
            let at = |name: &str| folder.path().join(name);
            fs::create_dir(at("export")).unwrap();
            let runner = runner(folder.path(), HANDED, |policy| {
                (policy.isolation, policy.has_ranks) = (isolation, has_ranks);
                policy.exports.push(at("export"));
            });
            let _munge = unix::UnixListener::bind(at("home/munge")).unwrap();
            let door = unix::UnixDatagram::bind(at("export/door")).unwrap();
            let outside = [Path::new("/"), &at("home")].map(|path| fs::File::open(path).unwrap());
            std::thread::spawn(move || {
                let mut space = [MaybeUninit::uninit(); 128];
                let mut received = net::RecvAncillaryBuffer::new(&mut space);
                let mut byte = [0];
                let bytes = &mut [IoSliceMut::new(&mut byte)];
                net::recvmsg(door, bytes, &mut received, net::RecvFlags::CMSG_CLOEXEC).unwrap();
                let Some(RecvAncillaryMessage::ScmRights(mut sockets)) = received.drain().next()
                else {
                    panic!("the kernel has sent no socket");
                };
                let (mut space, handed) =
                    ([MaybeUninit::uninit(); 128], outside.each_ref().map(AsFd::as_fd));
                let mut sent = net::SendAncillaryBuffer::new(&mut space);
                assert!(sent.push(SendAncillaryMessage::ScmRights(&handed)));
                let socket = sockets.next().unwrap();
                net::sendmsg(socket, &[IoSlice::new(b"x")], &mut sent, net::SendFlags::empty())
                    .unwrap();
            });
            let done = output(&runner, 0).await.unwrap();
            match isolation {
                Isolation::None => {
                    assert!(done.starts_with("read reopen proc list write"), "{done}")
                }
                _ => assert_eq!(done, "own ", "{isolation:?}, ranks: {has_ranks}"),
            }
        }
    }
}

#[tokio::test]
async fn a_kernel_opens_its_streams_again_and_copies_modes_and_attributes() {
    let script = "mkdir -p a/b; cd a; cat /dev/stdin >b/rows; chmod 640 b/rows ../a/b/rows; ln -s $PWD/b/rows link; \
                  chmod 604 link; cp -a b c; tar c c | tar xp -C b; install -m 750 c/rows $TMPDIR/run; \
                  /usr/bin/python3 -c 'import os, shutil; os.setxattr(\"link\", \"user.line\", b\"7\"); \
                  shutil.copy2(\"link\", \"copy\"); print(os.getxattr(\"copy\", \"user.line\").decode())' >seen; \
                  stat -c '%a %s' b/c/rows $TMPDIR/run | cat seen - >/dev/stdout";
    for isolation in isolations() {
        let folder = folder();
        let streams = folder.path().join("open");
        let runner = runner(folder.path(), &format!("set -e; {script}"), |policy| {
            (policy.isolation, policy.streams) = (isolation, Some(streams.clone()));
            policy.exports.push(folder.path().into());
        });
        let [mut input, output] = [(); 2].map(|()| tempfile::tempfile_in(&streams).unwrap());
        input.write_all(b"traces").unwrap();
        runner.run(&0.into(), &input, &output).await.unwrap();
        assert_eq!(std::io::read_to_string(output).unwrap(), "7\n604 6\n750 6\n", "{isolation:?}");
    }
}

#[test]
fn the_owner_reads_for_a_program_nothing_that_the_program_could_not() {
    let folder = folder();
    let at = |name: &str| folder.path().join(name);
    let view = setup(folder.path(), "").policy.view();
    // By its name the path leads to `survey`, but Linux follows the hidden link before `..`.
    std::os::unix::fs::symlink(at("data/other"), at("home/door")).unwrap();
    assert!(view.resolve(&at("home/door/../../survey")).is_err());
    assert!(view.open(&at("open/../survey")).is_ok());
    assert!(view.open("/dev/zero".as_ref()).is_err());
}

#[tokio::test]
async fn folders_are_removed_however_deeply_a_kernel_has_nested_them() {
    let script =
        "for it in ~ $XDG_CACHE_HOME; do mkdir -p $it; cd $it; /usr/bin/python3 -c 'import os
os.mkdir(\"d\")
for _ in range(25000): os.mkdir(\"e\"); os.rename(\"d\", \"e/d\"); os.rename(\"e\", \"d\")'; chmod 0 d/d; done";
    // In memory, since a busy disk takes long over so many folders.
    let (folder, scratch) = (folder(), TempDir::new_in("/dev/shm").unwrap());
    output(&runner(folder.path(), script, |it| it.scratch = scratch.path().into()), 0)
        .await
        .unwrap();
    until(|| fs::read_dir(scratch.path()).unwrap().count() == 0).await;
}

#[tokio::test]
async fn a_kernel_that_fails_for_want_of_a_hidden_path_is_told_who_can_open_it() {
    let outside = folder();
    let model = outside.path().join("velocity");
    fs::write(&model, "secret").unwrap();
    let fault = run(&format!("cat {}", model.display())).await.unwrap_err().to_string();
    assert!(
        fault.contains(&format!("`{}` is not in the job's sandbox", model.display())),
        "{fault}"
    );
    assert!(fault.contains("operator") && fault.contains("`readable`"), "{fault}");
    let fault = run("awk '/a/b/' /usr/none").await.unwrap_err().to_string();
    assert!(!fault.contains("operator"), "{fault}");
}

#[tokio::test]
async fn a_kernel_finds_nothing_of_the_chunk_before() {
    let folder = folder();
    let places = if isolations()[0].isolates_users() { "~ /tmp /dev/shm" } else { "~" };
    let script = format!(
        "set -- {places}; for it; do [ ! -e $it/left ] || echo $it; done; \
         shift $((GRIDSPAN_CHUNK % $#)); mkdir -m 0 $1/left"
    );
    let runner = runner(folder.path(), &script, |_| {});
    for chunk in 0..4 {
        assert_eq!(output(&runner, chunk).await.unwrap(), "");
    }
}

#[tokio::test]
async fn a_kernel_that_exceeds_a_limit_is_told_which() {
    let limits =
        Limits { memory_bytes: Some(50_000_000), tasks: Some(20), scratch_bytes: Some(1_000_000) };
    let cases = [
        ("head -c 200M /dev/zero | (tail -c 200M; sleep 600) | sleep 600", "memory limit of 50 MB"),
        ("for i in $(seq 30); do sleep 600 & done; wait", "20 processes and threads"),
        ("for i in $(seq 30); do sleep 600 & done; exit 2", "20 processes and threads"),
        ("for i in 1 2 3; do head -c 600K /dev/zero > $i; done; sleep 600", "1 MB of scratch"),
        (
            "mkdir -m 300 d; for i in 1 2 3; do head -c 600K /dev/zero > d/$i; done",
            "1 MB of scratch",
        ),
        (
            "for i in $(seq 20); do mkdir $(printf %0250d 0); cd -P 0*; done; \
             for i in 1 2 3; do head -c 600K /dev/zero > $i; done",
            "1 MB of scratch",
        ),
        ("head -c 2M /dev/zero > file; true", "1 MB of scratch"),
        ("trap '' XFSZ; head -c 2M /dev/zero; true", "1 MB of scratch"),
    ];
    for isolation in isolations() {
        for (script, words) in cases {
            let folder = folder();
            let runner =
                runner(folder.path(), script, |it| (it.isolation, it.limits) = (isolation, limits));
            let fault = output(&runner, 0).await.unwrap_err().to_string();
            assert!(fault.contains(words), "{isolation:?}, `{script}`: {fault}");
        }
    }
}

/// Each holds 80 MB that is not among its private pages.
const SHARED_MEMORY: [&str; 4] = [
    "os.posix_fallocate(os.memfd_create('hidden'), 0, size)",
    "it = mmap.mmap(-1, size); libc.memset(byref(c_char.from_buffer(it)), 1, size)",
    "it = os.memfd_create('closed'); os.ftruncate(it, size); \
     libc.memset(c_void_p(libc.mmap(None, size, 3, 1, it, 0)), 1, size); os.close(it)",
    "it = libc.shmget(0, size, 0o600); at = libc.shmat(it, None, 0); libc.shmctl(it, 0, None); \
     libc.memset(c_void_p(at), 1, size)",
];

#[tokio::test]
async fn shared_memory_counts_once() {
    let prelude = "import os, mmap, time; from ctypes import *; libc = CDLL(None); \
                   libc.mmap.restype = libc.shmat.restype = c_void_p; size = 80_000_000";
    for isolation in isolations() {
        for holding in SHARED_MEMORY {
            let run = async |limit_bytes, rest| {
                let script = format!("/usr/bin/python3 -c \"{prelude}; {holding}; {rest}\"");
                let folder = folder();
                let runner = runner(folder.path(), &script, |it| {
                    (it.isolation, it.limits.memory_bytes) = (isolation, Some(limit_bytes))
                });
                output(&runner, 0).await.map_err(|fault| fault.to_string())
            };
            let fault = run(50_000_000, "time.sleep(60)").await.unwrap_err();
            assert!(fault.contains("memory limit of 50 MB"), "{isolation:?}, {holding}: {fault}");
            run(130_000_000, "os.fork(); time.sleep(0.2)").await.unwrap();
        }
    }
}

#[tokio::test]
#[ignore = "needs a delegated cgroup to itself: see docs/design/security.md"]
async fn a_cgroup_stops_what_measuring_cannot_see() {
    let cgroups = Some(Cgroups::claim().unwrap());
    let limits = Limits { memory_bytes: Some(50_000_000), tasks: Some(20), scratch_bytes: None };
    let run = async |isolation, script| {
        let folder = folder();
        let runner = runner(folder.path(), script, |it| {
            (it.isolation, it.limits, it.cgroups) = (isolation, limits, cgroups.clone())
        });
        output(&runner, 0).await.map_err(|fault| fault.to_string())
    };
    // The subreaper takes a file of this name for the node's own.
    let hiding = "/usr/bin/python3 -c \"import os; \
                  os.posix_fallocate(os.memfd_create('output'), 0, 200_000_000)\" | cat";
    let asking = "cat /sys/fs/cgroup$(sed -n s/^0:://p /proc/self/cgroup)/pids.max";
    for isolation in isolations() {
        let fault = run(isolation, hiding).await.unwrap_err();
        assert!(fault.contains("memory limit of 50 MB"), "{isolation:?}: {fault}");
        assert_eq!(run(isolation, asking).await.unwrap(), "420\n");
    }
    let own = fs::read_to_string("/proc/self/cgroup").unwrap();
    let own = own.lines().find_map(|line| line.strip_prefix("0::")).unwrap();
    let siblings = || fs::read_dir(format!("/sys/fs/cgroup{own}/..")).unwrap().flatten();
    until(|| !siblings().any(|it| it.file_name().to_string_lossy().starts_with("sandbox-"))).await;
}

#[tokio::test]
async fn kernels_that_run_together_are_pinned_to_different_cores() {
    let folder = folder();
    let script = "touch $FOLDER/open/$GRIDSPAN_CHUNK; until [ -e $FOLDER/open/0 -a -e $FOLDER/open/1 ]; \
                  do sleep 0.01; done; echo $GRIDSPAN_CPUS $OMP_NUM_THREADS; taskset -cp $$ | cut -d: -f2";
    let mut setup = setup(folder.path(), script);
    let config = gridspan_model::config::NodeConfig { pin: Some(true), ..Default::default() };
    setup.slots = Slots::new(Hardware::discover(&config));
    let runner = Runner::new(setup);
    let (first, second) = tokio::try_join!(output(&runner, 0), output(&runner, 1)).unwrap();
    let core = |seen: &str| seen.strip_prefix("1 1\n").unwrap().trim().parse::<u32>().unwrap();
    assert_ne!(core(&first), core(&second));
}

/// This test's own executable, started again, is the kernel.
#[tokio::test]
async fn a_long_lived_kernel_lives_until_it_fails() {
    if let Ok(mut chunks) = gridspan_kernel::Chunks::open() {
        let mut taken = 0;
        while let Some(mut chunk) = chunks.take().unwrap() {
            assert!(chunk.number != 5, "unlucky");
            taken += 1;
            std::io::copy(&mut chunk.input, &mut chunk.output).unwrap();
            write!(chunk.output, " {} {taken}", chunk.number).unwrap();
        }
        return;
    }
    let folder = folder();
    let mut setup = setup(folder.path(), "");
    setup.files.push(("me".into(), std::env::current_exe().unwrap()));
    setup.kernel.program = Program::Sent("me".into());
    setup.kernel.arguments = vec!["long_lived".into(), "--nocapture".into()];
    setup.kernel.long_lived = true;
    let runner = Runner::new(setup);
    assert_eq!(output(&runner, 7).await.unwrap(), "traces 7 1");
    assert_eq!(output(&runner, 2).await.unwrap(), "traces 2 2");
    assert!(output(&runner, 5).await.unwrap_err().to_string().contains("unlucky"));
    assert_eq!(output(&runner, 3).await.unwrap(), "traces 3 1");
}

#[tokio::test]
async fn an_ordinary_kernel_that_is_run_as_long_lived_fails_and_is_told_why() {
    let folder = folder();
    let mut setup = setup(folder.path(), "cat");
    (setup.kernel.long_lived, setup.kernel.timeout) = (true, Some(Duration::from_secs(120)));
    let why = output(&Runner::new(setup), 0).await.unwrap_err().to_string();
    assert!(why.contains("--long-lived and --warm need a kernel"), "{why}");
}

#[tokio::test]
async fn a_warm_kernel_outlives_an_abandoned_chunk_and_its_answer_is_not_taken_for_the_next() {
    let folder = folder();
    // It speaks the channel's protocol by hand, and its output stays empty.
    let script = r"n=0; while [ $(dd bs=8 count=1 2>/dev/null | wc -c) = 8 ]; do n=$((n + 1));
        touch $FOLDER/open/begun; until [ -e $FOLDER/open/go ]; do sleep 0.01; done;
        echo chunk $n >&2; printf '\1' >&0; done";
    let mut setup = setup(folder.path(), script);
    (setup.kernel.long_lived, setup.demand) = (true, setup.slots.capacity());
    setup.demand.gpu_parts = 0;
    let idle = IdleKernels::warm(folder.path().join("data/other"));
    let runner = Runner::sharing(setup, idle.into(), CompiledCode::new(folder.path().into()));
    let file = tempfile::tempfile().unwrap();
    let task = 0.into();
    tokio::select! {
        _ = runner.run(&task, &file, &file) => panic!("it did not wait"),
        () = until(|| folder.path().join("open/begun").exists()) => {}
    }
    fs::write(folder.path().join("open/go"), "").unwrap();
    assert_eq!(runner.run(&1.into(), &file, &file).await.unwrap(), "chunk 2\n");
}

/// A lock stands for the GPU's memory, which a kernel has for as long as it lives.
#[tokio::test]
async fn an_idle_kernel_has_left_its_gpu_before_another_users_kernel_starts_on_it() {
    let folder = folder();
    let script = r"exec 9>>$FOLDER/open/gpu; flock -n 9 || exit 1; n=0
        while [ $(dd bs=8 count=1 2>/dev/null | wc -c) = 8 ]; do echo $((n += 1)) >&2; printf '\1' >&0; done";
    let slots = Slots::new(Hardware {
        cores: 4,
        processors: Vec::new(),
        gpus: vec!["0".into()],
        gpu_order: None,
        memory_bytes: 0,
    });
    let [first, second] = [(); 2].map(|()| {
        let mut setup = setup(folder.path(), script);
        setup.kernel.long_lived = true;
        setup.demand.gpu_parts = gridspan_model::PARTS_OF_A_GPU;
        Runner::new(Setup { slots: slots.clone(), ..setup })
    });
    let file = tempfile::tempfile().unwrap();
    for (runner, taken) in [(&first, "1\n"), (&first, "2\n"), (&second, "1\n"), (&first, "1\n")] {
        assert_eq!(runner.run(&0.into(), &file, &file).await.unwrap(), taken);
    }
}

#[tokio::test]
async fn compiled_code_is_kept_for_the_next_chunk_unless_its_kernel_failed_or_it_has_rotted() {
    let script = "for it in $XDG_CACHE_HOME $TMPDIR/devito-jitcache-*; do echo $GRIDSPAN_CHUNK >>$it/code; \
                  cat $it/code; done | xargs; touch ~/$((GRIDSPAN_CHUNK % 2 ? 1 : 0)); rm -f ~/0; [ $GRIDSPAN_CHUNK != 3 ]";
    for isolation in isolations() {
        let folder = folder();
        let runner = runner(folder.path(), script, |it| it.isolation = isolation);
        for (chunk, kept) in [(0, "0 0\n"), (1, "0 1 0 1\n"), (2, "0 1 2 0 1 2\n")] {
            assert_eq!(output(&runner, chunk).await.unwrap(), kept, "{isolation:?}");
        }
        output(&runner, 3).await.unwrap_err();
        assert_eq!(output(&runner, 4).await.unwrap(), "4 4\n");
        let all = fs::read_dir(folder.path().join("data/scratch")).unwrap().flatten();
        let mut kept = all.map(|it| it.path().join("code")).filter(|it| it.exists());
        fs::write(kept.next().unwrap(), "rot\n").unwrap();
        assert_eq!(output(&runner, 6).await.unwrap(), "6 6\n");
    }
}

async fn traced(runner: &Runner) -> (String, Sightings) {
    let (text, seen) = traced_or_failed(runner).await;
    (text.unwrap(), seen)
}

/// A run that tracing has disturbed counts for nothing, whether it printed an answer or failed.
async fn expect_true_unless_disturbed(runner: &Runner) {
    let (text, seen) = traced_or_failed(runner).await;
    assert!(text.as_deref() == Ok("True\n") || seen.is_disturbed, "{text:?}");
}

async fn traced_or_failed(runner: &Runner) -> (Result<String, String>, Sightings) {
    let (input, mut output) = (tempfile::tempfile().unwrap(), tempfile::tempfile().unwrap());
    let (task, mut text) = (gridspan_executor::Task::from(0), String::new());
    let ran = runner.run(&task, &input, &output).await.map_err(|error| format!("{error:?}"));
    output.rewind().and_then(|()| output.read_to_string(&mut text)).unwrap();
    (ran.map(|_| text), std::mem::take(&mut *task.sightings.lock().unwrap()))
}

fn tracing_runner(folder: &Path, isolation: Isolation, script: &str) -> Runner {
    runner(folder, script, |it| {
        (it.isolation, it.traced_outside) = (isolation, Some(vec![folder.join("data")]));
    })
}

#[tokio::test]
async fn the_owner_learns_what_a_kernel_reads_or_looks_for_outside_its_job() {
    let script = "cat {model} $FOLDER/home/key.pem; echo 1 >$TMPDIR/own; cat $TMPDIR/own
                  cd $FOLDER; cat survey; [ -e statics ]; echo 1 >open/log; cat open/log";
    for isolation in isolations().into_iter().filter(|it| *it != Isolation::None) {
        let folder = folder();
        let (_, seen) = traced(&tracing_runner(folder.path(), isolation, script)).await;
        assert!(seen.is_complete && !seen.is_disturbed);
        let mut inside = Vec::from_iter(seen.paths.iter().filter_map(|(it, _)| {
            Some((it.path.strip_prefix(folder.path()).ok()?.to_str()?, it.sight == Sight::Opened))
        }));
        inside.sort();
        let expected = [
            ("", false),
            ("home/key.pem", true),
            ("open/log", true),
            ("statics", false),
            ("survey", true),
        ];
        assert_eq!(inside, expected, "{isolation:?}");
        let (key, found) =
            seen.paths.iter().find(|(key, _)| key.path.ends_with("key.pem")).unwrap();
        assert_eq!(
            [*found, key.find()],
            [gridspan_executor::sandbox::Found::Nothing; 2],
            "it is hidden"
        );
        assert!(
            seen.paths.iter().any(|(it, _)| it.path.ends_with("sh") && it.sight == Sight::Opened)
        );
    }
}

#[tokio::test]
async fn a_hidden_file_is_missed_through_a_link_in_the_kernels_folder_too() {
    let (folder, script) = (folder(), "ln -s $FOLDER/home/statics table; cat table || echo none");
    let (_, seen) = traced(&tracing_runner(folder.path(), isolations()[0], script)).await;
    assert!(seen.paths.iter().any(|(missed, _)| missed.path.ends_with("home/statics")));
}

#[tokio::test]
async fn what_a_kernel_reaches_by_way_of_its_software_is_traced_each_time() {
    let folder = folder();
    let path = folder.path().join("data/software");
    fs::create_dir_all(&path).unwrap();
    fs::write(path.join("table"), "").unwrap();
    std::os::unix::fs::symlink(folder.path(), path.join("out")).unwrap();
    let script =
        "cd $FOLDER/data/software; cat table out/survey; [ -e none -o -e ../../statics ] || true";
    let mut setup = setup(folder.path(), script);
    setup.policy.isolation = isolations()[0];
    setup.policy.traced_outside = Some(vec![folder.path().join("data")]);
    setup.software = Some(Installed { kind: Software::Folder, path, wrapper: Vec::new() });
    let runner = Runner::new(setup);
    for _ in 0..2 {
        let (_, seen) = traced(&runner).await;
        let has = |name| seen.paths.iter().any(|(sighted, _)| sighted.path.ends_with(name));
        assert_eq!(["survey", "statics", "table", "none"].map(has), [true, true, false, false]);
    }
}

#[tokio::test]
async fn what_a_kernel_has_cached_counts_as_read_again_and_is_dropped_once_its_source_changes() {
    let script =
        "[ -e $GRIDSPAN_CACHE/table ] && echo cached || cp $FOLDER/survey $GRIDSPAN_CACHE/table
                  cat $GRIDSPAN_CACHE/table";
    let folder = folder();
    let runner = tracing_runner(folder.path(), isolations()[0], script);
    for version in ["old", "newer"] {
        fs::write(folder.path().join("survey"), version).unwrap();
        for expected in [version.to_owned(), format!("cached\n{version}")] {
            let (text, seen) = traced(&runner).await;
            assert_eq!(text, expected);
            assert!(seen.paths.iter().any(|(read, _)| read.path.ends_with("survey")), "{text}");
        }
    }
}

#[tokio::test]
async fn no_signal_makes_a_traced_kernel_miss_a_file_unnoticed() {
    let (folder, isolation) = (folder(), isolations()[0]);
    let children = "for i in $(seq 300); do : & for j in 1 2 3 4 5 6 7 8 9; do
                    [ -e $FOLDER/survey ] || echo missed; done; done";
    let (missed, seen) = traced(&tracing_runner(folder.path(), isolation, children)).await;
    assert_eq!((&*missed, seen.is_disturbed), ("", false));

    let timer = "/usr/bin/python3 -Sc 'import os, signal
signal.signal(signal.SIGALRM, lambda *_: None); signal.setitimer(0, 1e-3, 2e-4)
print(all([os.path.exists(\"/usr\") for _ in range(5000)])); signal.setitimer(0, 0)'";
    expect_true_unless_disturbed(&tracing_runner(folder.path(), isolation, timer)).await;

    let from_a_child = "/usr/bin/python3 -Sc 'import os, signal, time
signal.signal(signal.SIGUSR1, lambda *_: None); child = os.fork()
while not child: os.kill(os.getppid(), signal.SIGUSR1); time.sleep(1e-4)
print(all([os.path.exists(\"/usr\") for _ in range(5000)])); os.kill(child, 9); os.wait()'";
    expect_true_unless_disturbed(&tracing_runner(folder.path(), isolation, from_a_child)).await;
}

#[tokio::test]
async fn the_timer_of_one_process_does_not_disturb_the_tracing_of_others() {
    let script = "bash -c 'timeout 600 cat $FOLDER/survey | sort >/dev/null
                  for i in $(seq 3000); do true & [ -e $FOLDER/survey ] || echo missed; done'";
    let folder = folder();
    let (missed, seen) = traced(&tracing_runner(folder.path(), isolations()[0], script)).await;
    assert_eq!((&*missed, seen.is_disturbed), ("", false));
}

#[tokio::test]
async fn a_traced_kernels_read_is_still_interrupted_when_its_child_ends() {
    let script = "timeout 60 /usr/bin/python3 -Sc 'import os, signal, time
signal.signal(signal.SIGCHLD, lambda *_: (print(1, flush=True), os._exit(0)))
os.fork() or (time.sleep(0.3), os._exit(0))
os.read(os.pipe()[0], 1)'";
    let folder = folder();
    assert_eq!(traced(&tracing_runner(folder.path(), isolations()[0], script)).await.0, "1\n");
}

#[tokio::test]
async fn a_kernel_that_stays_stopped_gives_up_its_slot_without_blame() {
    let folder = folder();
    let runner = Runner::new(setup(folder.path(), "yes | sh -c 'kill -STOP $$' | cat; true"));
    let outcome = tokio::time::timeout(Duration::from_secs(300), output(&runner, 0)).await;
    let error = outcome.expect("the kernel keeps its slot").unwrap_err();
    assert!(matches!(error, Error::System(_)) && error.to_string().contains("stopped"), "{error}");
}

#[tokio::test]
async fn a_kernel_may_keep_a_helper_stopped_while_it_waits_for_another() {
    let folder = folder();
    let script = "sleep 600 & helper=$!; kill -STOP $helper; sleep 36; kill -KILL $helper";
    output(&Runner::new(setup(folder.path(), script)), 0).await.unwrap();
}
