//! The C library, installed as `make install` does it, and the examples that are built on it.

use std::{path::Path, process::Command};

use crate::{BINARY, Desk};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// Leaves the program in the exported folder.
fn build(desk: &Desk, compiler: &str, source: &str, program: &str) {
    let library = Path::new(BINARY).with_file_name("libgridspan.so");
    assert!(library.exists(), "run `make build` first");
    let script = format!(
        "set -e; {ROOT}/scripts/install-c-library $PREFIX; ln -sf {} $PREFIX/lib
         export PKG_CONFIG_PATH=$PREFIX/lib/pkgconfig
         {compiler} -Wall -Wextra -Werror {ROOT}/{source} -o {} $(pkg-config --cflags --libs gridspan)",
        library.display(),
        desk.path(program).display(),
    );
    let built =
        Command::new("sh").args(["-c", &script]).env("PREFIX", desk.outside("prefix")).status();
    assert!(built.unwrap().success());
}

#[test]
fn a_c_kernel_gives_the_same_counts_whether_or_not_it_stays_alive() {
    let desk = Desk::new();
    build(&desk, "cc", "examples/c-kernel/histogram.c", "histogram");
    desk.write("bytes", (0..=255u8).flat_map(|byte| vec![byte; byte.into()]).collect::<Vec<_>>());
    let expected: Vec<_> = (0..256u64).flat_map(u64::to_le_bytes).collect();
    for flag in ["--long-lived", ""] {
        let job = format!(
            "-i bytes --split bytes:1000 --reduce sum:u64 --cells 256 {flag} -- ./histogram"
        );
        desk.expect(&job, &expected);
    }
}

#[test]
fn a_c_program_submits_waits_fetches_and_cancels() {
    let desk = Desk::new();
    build(&desk, "cc", "crates/gridspan/tests/jobs/calls.c", "calls");
    desk.run("./calls");
}
