//! What a kernel uses from outside its job: installed programs, and files that its arguments name.

use std::{fs, os::unix::fs::PermissionsExt, path::PathBuf};

use gridspan_lab::testing::{THREE_SITES, TestLab};
use tempfile::TempDir;

use crate::{BINARY, EIGHT, Workstation};

/// A lab whose sites let programs read one more folder, which has the program `migrate` and the
/// file `velocity`.
struct Installed {
    workstation: Workstation,
    folder: TempDir,
}

impl Installed {
    fn new() -> Self {
        let folder = TempDir::new().unwrap();
        let lab =
            TestLab::up_with(BINARY, THREE_SITES, |it| it.readable.push(folder.path().into()));
        let installed = Self { workstation: Workstation { lab }, folder };
        installed.workstation.write("eight", b"abcdefgh");
        installed.install("old");
        fs::write(installed.path("velocity"), "old").unwrap();
        installed
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// Its last chunk waits for the gate.
    fn install(&self, build: &str) {
        let gate = self.workstation.gate().display().to_string();
        let script = format!(
            "#!/bin/sh\nwhile [ $GRIDSPAN_CHUNK = 7 ] && [ ! -e {gate} ]; do sleep .05; done\n\
             echo {build} $(cat ${{1#*=}})\n"
        );
        fs::write(self.path("draft"), script).unwrap();
        fs::set_permissions(self.path("draft"), fs::Permissions::from_mode(0o755)).unwrap();
        fs::rename(self.path("draft"), self.path("migrate")).unwrap();
    }

    fn job(&self) -> String {
        let folder = self.folder.path().display();
        format!(
            "--site-files --id job {EIGHT} --sites north -x PATH={folder}:/usr/bin:/bin -- migrate vfile={folder}/velocity"
        )
    }

    /// Starts the job, does this while its last chunk runs, and lets that go on.
    fn meanwhile(&self, action: impl FnOnce()) {
        self.workstation.run(&format!("gridspan submit {}", self.job()));
        self.workstation.wait_until_computed("job", 7);
        action();
        self.workstation.open_gate();
    }

    fn expect_only_the_old(&self) {
        self.workstation.run("gridspan wait job && gridspan fetch job -o out");
        assert_eq!(self.workstation.read("out"), b"old old\n".repeat(8));
    }
}

#[test]
fn a_program_that_is_replaced_in_mid_job_fails_it_until_it_is_put_back() {
    let it = Installed::new();
    it.meanwhile(|| it.install("new"));
    it.workstation.fails("gridspan wait job", 1, &["migrate, which the kernel uses, has changed"]);
    it.workstation.fails("gridspan resume job", 2, &["migrate at ", "has changed"]);
    it.install("old");
    it.workstation.run("gridspan resume job");
    it.expect_only_the_old();

    let again = format!("gridspan run -o out {}", it.job());
    it.workstation.run(&again);
    it.install("new");
    it.workstation.fails(&again, 2, &["different job", "migrate at "]);
}

#[test]
fn a_file_that_an_argument_names_must_be_the_same_for_every_chunk() {
    let it = Installed::new();
    it.meanwhile(|| fs::write(it.path("velocity"), "new").unwrap());
    it.workstation.fails(
        "gridspan wait job",
        1,
        &["/velocity, which the kernel uses, has changed"],
    );
    it.workstation.fails("gridspan resume job", 2, &["/velocity at ", "has changed"]);
    fs::write(it.path("velocity"), "old").unwrap();
    it.workstation.run("gridspan resume job");
    it.expect_only_the_old();
}

#[test]
fn installed_files_whose_stamps_move_and_whose_bytes_stay_fail_nothing() {
    let it = Installed::new();
    it.meanwhile(|| {
        it.install("old");
        fs::hard_link(it.path("velocity"), it.path("backup")).unwrap();
    });
    it.expect_only_the_old();
}

#[test]
fn one_environment_can_be_submitted_many_times_at_once() {
    let workstation = Workstation::new();
    workstation.run(
        "mkdir env; head -c 9M /dev/zero >env/data; export XDG_CACHE_HOME=$PWD/cache
         submit() { gridspan submit --tasks 1 --reduce concat --software env --allow-empty -- true; }
         submit || exit; for it in $(seq 8); do (submit || touch refused) & done; wait; test ! -e refused",
    );
}
