//! The C library, installed as `make install` does it, and the examples that are built on it.

use std::{
    fs,
    path::Path,
    process::{Child, Command},
};

use gridspan_lab::testing::{THREE_SITES, site, wait_until};

use crate::{BINARY, Workstation};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// Leaves the program in the exported folder.
fn build(workstation: &Workstation, compiler: &str, source: &str, program: &str) {
    let library = Path::new(BINARY).with_file_name("libgridspan.so");
    assert!(library.exists(), "run `make build` first");
    let script = format!(
        "set -e; {ROOT}/scripts/install-c-library $PREFIX; ln -sf {} $PREFIX/lib
         export PKG_CONFIG_PATH=$PREFIX/lib/pkgconfig
         {compiler} -Wall -Wextra -Werror {ROOT}/{source} -o {} $(pkg-config --cflags --libs gridspan)",
        library.display(),
        workstation.path(program).display(),
    );
    let built = Command::new("sh")
        .args(["-c", &script])
        .env("PREFIX", workstation.outside("prefix"))
        .status();
    assert!(built.unwrap().success());
}

#[test]
fn a_c_kernel_gives_the_same_counts_whether_or_not_it_stays_alive() {
    let workstation = Workstation::new();
    build(&workstation, "cc", "examples/c-kernel/histogram.c", "histogram");
    workstation
        .write("bytes", (0..=255u8).flat_map(|byte| vec![byte; byte.into()]).collect::<Vec<_>>());
    let expected: Vec<_> = (0..256u64).flat_map(u64::to_le_bytes).collect();
    for flag in ["--long-lived", ""] {
        let job = format!(
            "-i bytes --split bytes:1000 --reduce sum:u64 --cells 256 {flag} -- ./histogram"
        );
        workstation.expect(&job, &expected);
    }
}

#[test]
fn a_kernel_that_returns_nothing_through_the_library_needs_no_allowance() {
    let workstation = Workstation::new();
    build(&workstation, "cc", "testing/system/tests/jobs/quiet.c", "quiet");
    for flags in ["", "--long-lived", "--long-lived --check '! grep a'"] {
        workstation.expect(&format!("{} {flags} -- ./quiet", crate::EIGHT), b"bdfh");
    }
}

#[test]
fn a_c_kernel_finds_its_own_chunks_state_whether_or_not_it_stays_alive() {
    let workstation = Workstation::new();
    build(&workstation, "cc", "testing/system/tests/jobs/stateful.c", "stateful");
    for flag in ["--long-lived", ""] {
        let job = "--input eight --split bytes:4 --reduce concat --checkpoint-every 100ms";
        workstation.run(&format!("gridspan run {job} {flag} -o out -- ./stateful"));
        assert_eq!(workstation.read("out"), b"abcdefgh");
    }
}

#[test]
fn a_program_may_fork_and_is_not_killed_by_a_broken_pipe() {
    let workstation = Workstation::new();
    build(&workstation, "cc", "testing/system/tests/jobs/host.c", "host");
    let status = |trial| workstation.lab.attempt("north", &format!("./host {trial}")).status.code();
    assert_eq!(["fork", "pipe"].map(status), [Some(0); 2]);
}

#[test]
fn a_write_that_fails_unnoticed_does_not_lose_its_chunk() {
    let workstation = Workstation::new();
    build(&workstation, "cc", "testing/system/tests/jobs/careless.c", "careless");
    workstation.write("letters", b"abcdefgh");
    let program = workstation.outside("careless");
    fs::copy(workstation.path("careless"), &program).unwrap();
    for (turn, flag) in ["--long-lived", ""].into_iter().enumerate() {
        let once = workstation.outside(&format!("once{turn}"));
        let kernel = format!(
            "if mkdir {}; then trap \"\" XFSZ; ulimit -f 0; fi; exec {}",
            once.display(),
            program.display()
        );
        let job = format!("-i letters --split bytes:2 --reduce concat {flag} -- sh -c '{kernel}'");
        workstation.run(&format!("gridspan run --output copy{turn} {job}"));
        assert_eq!(fs::read(workstation.path(&format!("copy{turn}"))).unwrap(), b"abcdefgh");
        assert!(once.exists());
    }
}

#[test]
fn a_warm_kernel_serves_only_its_own_users_next_job_and_only_if_it_asks_for_it() {
    let workstation = Workstation::on(&THREE_SITES.replace("nodes = 2", "nodes = 1"));
    let source = "testing/system/tests/jobs/warm.c";
    build(&workstation, "cc", source, "warm");
    let run = |user: &str, model: &str, extra: &str| {
        workstation.write("model", model);
        let [path, program] =
            ["model", "warm"].map(|it| workstation.path(it).display().to_string());
        let tasks = model.len();
        let job = format!(
            "run --tasks {tasks} --chunks 0 --sites west --warm --reduce concat -b m={path} \
             -o /dev/stdout -- {program} {{m}} {extra}"
        );
        let mut command = workstation.lab.gridspan_as(site("north"), user);
        let output = command.args(job.split_whitespace()).output().unwrap();
        let said = String::from_utf8_lossy(&output.stdout).into_owned();
        let born = said.strip_suffix(&format!(" {model} {tasks} contained\n"));
        born.unwrap_or_else(|| panic!("{output:?}")).to_owned()
    };
    let first = run("ann", "salt", "");
    assert_eq!(run("ann", "sandstone", ""), first);
    assert_ne!(run("eve", "salt", ""), first);
    assert_eq!(run("ann", "salt", ""), first);

    build(&workstation, "cc -O1", source, "warm");
    assert_ne!(run("ann", "salt", ""), first);
    assert_ne!(run("ann", "salt", "unaware"), run("ann", "shale", "unaware"));
}

#[test]
fn a_c_program_submits_waits_fetches_and_cancels() {
    let workstation = Workstation::new();
    build(&workstation, "cc", "testing/system/tests/jobs/calls.c", "calls");
    workstation.run("./calls");
    assert_eq!(workstation.run("cat ran/task? fetched/task? task?"), "4\n5\n".repeat(3));
}

/// Six ranks on all six nodes. The model is all twos, and the survey counts up from zero.
fn night(workstation: &Workstation, compiler: &str) -> Child {
    build(workstation, compiler, "examples/night-mpi/night.c", "night");
    let floats = |values: &[f32]| values.iter().flat_map(|it| it.to_le_bytes()).collect::<Vec<_>>();
    let (model, image) = (workstation.outside("model"), workstation.outside("image"));
    fs::write(&model, floats(&[&[5.0, 2.0, 1.0][..], &[2.0; 10]].concat())).unwrap();
    workstation.write("survey", floats(&(0..80).map(|cell| cell as f32).collect::<Vec<_>>()));
    let job = format!("--id inner -i north:survey --split bytes:40 {}", workstation.gated());
    let script =
        format!("gridspan mpirun -n 6 ./night {} {} {job}", model.display(), image.display());
    workstation.lab.shell("north", &script).spawn().unwrap()
}

fn assert_night_ends_well(workstation: &Workstation, mut program: Child) {
    workstation.open_gate();
    assert!(program.wait().unwrap().success());
    let sums = (0..10).map(|cell| (0..8).map(|chunk| 10 * chunk + cell).sum::<i32>());
    let expected: Vec<_> = sums.flat_map(|sum| (2.0 * sum as f32).to_le_bytes()).collect();
    assert_eq!(fs::read(workstation.outside("image")).unwrap(), expected);
}

#[test]
fn ranks_that_hold_every_node_get_their_job_done() {
    let workstation = Workstation::new();
    assert_night_ends_well(&workstation, night(&workstation, "mpicc.mpich"));
}

#[test]
fn a_program_whose_rank_is_killed_restarts_and_attaches_to_its_job() {
    let workstation = Workstation::new();
    let program = night(&workstation, "mpicc.openmpi");
    workstation.wait_until_computed("inner", 7);
    let submitted = || workstation.json("gridspan status inner --json")["submitted_at"].clone();
    let first = submitted();
    let ranks = || processes_with_argument(&workstation.outside("image"));
    let doomed = ranks();
    assert_eq!(doomed.len(), 6);
    assert!(
        Command::new("sh")
            .args(["-c", &format!("kill -9 {}", doomed[0])])
            .status()
            .unwrap()
            .success()
    );
    wait_until("the program has restarted", || {
        ranks().iter().filter(|it| !doomed.contains(it)).count() == 6
    });
    assert_night_ends_well(&workstation, program);
    assert_eq!(submitted(), first);
}

/// The ranks of this test's `night`: its second argument is this test's own path.
fn processes_with_argument(image: &Path) -> Vec<u32> {
    let matches = |pid: &u32| {
        let line = fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap_or_default();
        line.split('\0').nth(2) == image.to_str()
    };
    let names = fs::read_dir("/proc").unwrap().flatten().map(|entry| entry.file_name());
    names.filter_map(|name| name.to_str()?.parse().ok()).filter(matches).collect()
}

#[test]
fn a_result_that_waits_in_the_buffer_of_standard_output_fails_the_attempt() {
    let workstation = Workstation::new();
    build(&workstation, "cc", "testing/system/tests/jobs/stray.c", "stray");
    let run = "gridspan run --long-lived --tasks 2 --reduce sum:f32 --cells 1 --windows -o out -- ./stray";
    workstation.fails(run, 1, &["wrote to its standard output"]);
}
