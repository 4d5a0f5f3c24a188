//! Bad chunks, and the work that is kept: `--skip-failed`, `resume`, `fetch --partial` and `job:ID`.

use std::{collections::BTreeSet, fs, os::unix::fs::FileExt, path::Path};

use gridspan_checkers::CheckedJob;
use gridspan_lab::testing::{THREE_SITES, TestLab, wait_until};
use serde_json::json;

use crate::{BINARY, Workstation};

const SHOTS: usize = 64;
const CELLS: usize = 256;
const SHOT_BYTES: usize = 8 * CELLS;
const DAMAGE: &[u8] = b"CORRUPT!";

/// One file of shots whose sum shows any change in the order of adding. The kernel copies a shot
/// unless it is damaged, and notes each run.
struct Night {
    workstation: Workstation,
    truth: CheckedJob,
}

impl Night {
    fn with_bad_shots(bad: &[usize]) -> Self {
        Self::showing(None, bad)
    }

    /// Kernels may read the folder, and not write to it.
    fn showing(folder: Option<&Path>, bad: &[usize]) -> Self {
        // A damaged shot holds its slot, and perhaps those of second attempts too.
        let topology = THREE_SITES.replace("nodes = 2", "nodes = 2, slots = 3");
        let lab = TestLab::up_with(BINARY, &topology, |options| {
            options.readable.extend(folder.map(Into::into))
        });
        let workstation = Workstation { lab };
        workstation.write("eight", b"abcdefgh");
        let night = Self { workstation, truth: CheckedJob::fragile("night", SHOTS, CELLS) };
        night.workstation.write("survey", night.truth.input_for_cat());
        bad.iter().for_each(|&shot| night.overwrite(shot, DAMAGE));
        fs::create_dir(night.workstation.outside("runs")).unwrap();
        night
    }

    fn overwrite(&self, shot: usize, bytes: &[u8]) {
        let survey = fs::File::options().write(true).open(self.workstation.path("survey")).unwrap();
        survey.write_all_at(bytes, (shot * SHOT_BYTES) as u64).unwrap();
    }

    fn repair(&self, shot: usize) {
        self.overwrite(shot, &self.truth.input_for_cat()[shot * SHOT_BYTES..][..SHOT_BYTES]);
    }

    /// While the gate is shut, a damaged shot waits before it fails. Any shot waits for `hold` to go.
    fn job(&self) -> String {
        let (runs, gate) = (self.workstation.outside("runs"), self.workstation.gate());
        let kernel = format!(
            "cat >shot; touch {}/$GRIDSPAN_CHUNK; while [ -e {} ]; do sleep .05; done; \
             grep -q CORRUPT shot || exec cat shot; \
             until [ -e {} ]; do sleep .05; done; echo bad trace >&2; exit 1",
            runs.display(),
            self.workstation.outside("hold").display(),
            gate.display()
        );
        format!(
            "-i survey --split bytes:{SHOT_BYTES} --reduce sum:f64 --cells {CELLS} -- sh -c '{kernel}'"
        )
    }

    /// Leaves the job running, with every shot done but a damaged one.
    fn start(&self, options: &str) {
        self.workstation.run(&format!("gridspan submit --id night {options} {}", self.job()));
        self.workstation.wait_until_computed("night", SHOTS as u64 - 1);
    }

    /// The shots on which the kernel has run since the last call.
    fn take_runs(&self) -> BTreeSet<usize> {
        let paths =
            fs::read_dir(self.workstation.outside("runs")).unwrap().map(|it| it.unwrap().path());
        let paths = paths.inspect(|path| fs::remove_file(path).unwrap());
        paths.map(|path| path.file_name().unwrap().to_str().unwrap().parse().unwrap()).collect()
    }

    fn resume_and_lose_the_scheduler(&self, options: &str) {
        let (workstation, hold) = (&self.workstation, self.workstation.outside("hold"));
        fs::write(&hold, "").unwrap();
        let id = workstation.run(&format!("gridspan resume {options}"));
        let state =
            workstation.json(&format!("gridspan status {} --json", id.trim()))["state"].clone();
        assert_eq!(state, "running", "the fault would miss the job");
        workstation.lab.event(r#"{ do = "kill", what = "scheduler", for_s = 1 }"#);
        fs::remove_file(hold).unwrap();
    }

    fn wait_until_salvaged(&self) {
        wait_until("the finished work is on the replicas", || {
            self.workstation.json("gridspan status night --json")["is_salvaging"] == false
        });
    }

    #[track_caller]
    fn expect_output_without(&self, shots: &[usize]) {
        assert!(
            self.workstation.read("out") == self.truth.reference_without(shots),
            "the bits differ"
        );
        fs::remove_file(self.workstation.path("out")).unwrap();
    }

    #[track_caller]
    fn resume_to_the_end(&self) {
        assert_eq!(self.workstation.run("gridspan resume night"), "night\n");
        self.workstation.run("gridspan wait night && gridspan fetch night -o out");
        self.expect_output_without(&[]);
    }
}

#[test]
fn a_cancel_keeps_what_was_shown_as_computed_although_the_sites_leader_is_killed_just_after() {
    let workstation = Workstation::new();
    // Chunk 1 is large, and waits on its node for chunk 0, with which it would be combined.
    workstation.run(
        "gridspan submit --id night --tasks 2 --sites east --reduce sum:u32 --cells 3000000 \
         -- sh -c '[ $GRIDSPAN_CHUNK = 1 ] || exec sleep 600; yes | head -c 12000000'",
    );
    workstation.wait_until_computed("night", 1);
    workstation.run("gridspan cancel night");
    workstation.lab.event(r#"{ do = "kill", what = "leader", site = "east" }"#);
    workstation.fails("gridspan fetch night --partial --output kept", 5, &[]);
    assert!(workstation.read("kept") == b"y\n".repeat(6_000_000));
}

#[test]
fn a_job_is_not_resumed_with_another_program_than_the_nodes_had_installed() {
    let apps = tempfile::tempdir().unwrap();
    let night = Night::showing(Some(apps.path()), &[41]);
    let (folder, installed) = (apps.path().join("bin"), "#!/bin/sh\nexec /bin/sh \"$@\"\n");
    let program = folder.join("migrate");
    fs::create_dir(&folder).unwrap();
    fs::write(&program, installed).unwrap();
    night.workstation.run(&format!("chmod +x {}", program.display()));
    let job = night.job().replace("-- sh", "-- migrate");
    let path = format!("--site-files -x PATH={}:$PATH", folder.display());
    night.workstation.run(&format!("gridspan submit --id night {path} {job}"));
    night.workstation.wait_until_computed("night", SHOTS as u64 - 1);
    night.workstation.open_gate();
    night.workstation.fails("gridspan wait night", 1, &["chunk 41"]);
    night.repair(41);
    fs::write(&program, format!("{installed}# version 2\n")).unwrap();
    night.workstation.fails("gridspan resume night", 2, &["migrate at ", "has changed"]);
    fs::write(&program, installed).unwrap();
    night.resume_to_the_end();
}

#[test]
fn a_shot_that_is_repaired_in_place_is_all_that_a_resumed_job_computes() {
    let night = Night::with_bad_shots(&[41]);
    night.start("");
    night.workstation.open_gate();
    night.workstation.fails(
        "gridspan wait night",
        1,
        &["chunk 41", "bad trace", "gridspan resume night"],
    );
    night.workstation.fails("gridspan fetch night -o out", 1, &["chunk 41"]);
    night.workstation.fails(
        "gridspan fetch night --partial -o out",
        5,
        &["lacks 1 of 64 chunks: 41"],
    );
    night.expect_output_without(&[41]);
    assert_eq!(night.workstation.json("gridspan status night --json")["saved"], 63);

    night.workstation.lab.wait_until_nodes_have_no_job();
    night.take_runs();
    night.workstation.fails("gridspan resume night && gridspan wait night", 1, &["chunk 41"]);
    night.repair(41);
    night.resume_to_the_end();
    assert_eq!(night.take_runs(), [41].into());
    night.workstation.run("gridspan resume night && gridspan fetch night --partial -o out");
    night.expect_output_without(&[]);
}

#[test]
fn kept_work_outlasts_a_restart_of_everything_and_a_lost_site() {
    let night = Night::with_bad_shots(&[5]);
    night.start("");
    night.workstation.run("gridspan cancel night");
    night.wait_until_salvaged();
    night.workstation.lab.event(r#"{ do = "kill", what = "all", for_s = 0.1 }"#);
    night.workstation.lab.wait_until_whole().unwrap();
    night.workstation.lab.event(r#"{ do = "kill", what = "site", site = "east" }"#);
    night.take_runs();
    night.repair(5);
    night.resume_to_the_end();
    assert_eq!(night.take_runs(), [5].into());
}

#[test]
fn a_finished_shot_that_has_changed_and_kept_work_that_has_rotted_are_computed_again() {
    let mut night = Night::with_bad_shots(&[5]);
    night.start("");
    night.workstation.run("gridspan cancel night");
    night.wait_until_salvaged();
    let lab = &night.workstation.lab;
    let partials =
        format!("partials/{}", night.workstation.json("gridspan status night --json")["number"]);
    for process in lab.processes().unwrap() {
        let folder = lab.folder().data(&process.member).join(&partials);
        let files = fs::read_dir(folder).into_iter().flatten().map(|it| it.unwrap().path());
        for path in files.filter(|path| path.to_str().unwrap().ends_with("-0")) {
            fs::File::options().write(true).open(path).unwrap().write_all_at(b"rot", 64).unwrap();
        }
    }
    night.truth.outputs[50].bits[0] += 1 << 40;
    [5, 50].into_iter().for_each(|shot| night.repair(shot));
    night.take_runs();
    night.resume_and_lose_the_scheduler("night");
    night.workstation.run("gridspan wait night && gridspan fetch night -o out");
    night.expect_output_without(&[]);
    assert!(night.take_runs().is_superset(&[0, 5, 50].into()));
}

#[test]
fn skipped_chunks_keep_their_numbers_and_never_end_in_exit_0() {
    let (night, bad) = (Night::with_bad_shots(&[0, 22, 63]), [0, 22, 63]);
    let (workstation, job) = (&night.workstation, night.job());
    workstation.open_gate();
    for flag in ["--local", "--id night"] {
        let run = format!("gridspan run {flag} --skip-failed 5 -o out {job}");
        workstation.fails(&run, 5, &["lacks 3 of 64 chunks", "0, 22, 63"]);
        night.expect_output_without(&bad);
    }
    workstation.lab.event(r#"{ do = "kill", what = "all", for_s = 0.1 }"#);
    workstation.lab.wait_until_whole().unwrap();
    let status = workstation.json("gridspan status night --json");
    assert_eq!([&status["skipped"], &status["saved"]], [&json!(bad), &json!(61)]);
    workstation.fails("gridspan wait night", 5, &["0, 22, 63"]);
    workstation.fails("gridspan fetch night -o out", 5, &["0, 22, 63"]);
    night.expect_output_without(&bad);
    workstation.fails(&format!("gridspan run -b m=job:night {job}"), 2, &["job:night", "skipped"]);
    workstation.fails("gridspan resume night", 2, &["never changes"]);

    for flag in ["--local", "--id strict"] {
        workstation.fails(
            &format!("gridspan run {flag} --skip-failed 2 {job}"),
            1,
            &["--skip-failed 2"],
        );
    }
    night.resume_and_lose_the_scheduler("strict --skip-failed 3");
    workstation.fails("gridspan wait strict; gridspan fetch strict -o out", 5, &["0, 22, 63"]);
    night.expect_output_without(&bad);

    bad.into_iter().for_each(|shot| night.repair(shot));
    workstation.expect(&format!("--skip-failed 1 {job}"), &night.truth.reference());
}

#[test]
fn a_running_job_can_be_previewed() {
    let night = Night::with_bad_shots(&[63]);
    night.start("");
    wait_until("the preview has all that is finished", || {
        let said = night.workstation.fails("gridspan fetch night --partial -o out", 5, &["63"]);
        said.contains("lacks 1 of")
    });
    night.expect_output_without(&[63]);
}

#[test]
fn a_job_is_not_resumed_with_another_kernel_model_or_set_of_files() {
    let workstation = Workstation::new();
    let (kernel, own) =
        (workstation.outside("kernel"), "#!/bin/sh\ntest $GRIDSPAN_CHUNK = 0 && cat\n");
    fs::write(&kernel, own).unwrap();
    workstation.run(&format!(
        "chmod +x {}; echo a >shot1; echo b >shot2; echo m >model",
        kernel.display()
    ));
    let job = format!("-i 'shot*' --split file --reduce concat -b m=model -- {}", kernel.display());
    workstation.fails(&format!("gridspan run --id job {job}"), 1, &["chunk 1"]);
    fs::write(&kernel, "#!/bin/sh\ncat\n").unwrap();
    workstation.fails("gridspan resume job", 2, &["kernel: it has changed"]);
    fs::write(&kernel, own).unwrap();
    workstation.fails("cp shot2 shot2.bak; gridspan resume job", 2, &["shot2.bak"]);
    workstation.fails("rm shot2*; gridspan resume job", 2, &["shot2: ", "gone"]);
    workstation.fails(
        "echo b >shot2; echo n >model; gridspan resume job",
        2,
        &["model: it has changed"],
    );
    workstation.fails("gridspan resume other", 2, &["no job"]);
    workstation.fails("echo m >model; gridspan resume job && gridspan wait job", 1, &["chunk 1"]);

    let partials = format!("partials/{}", workstation.json("gridspan status job --json")["number"]);
    workstation.run("gridspan remove job");
    wait_until("the kept work is gone", || {
        let members =
            workstation.lab.processes().unwrap().into_iter().map(|process| process.member);
        members.map(|it| workstation.lab.folder().data(&it).join(&partials)).all(|it| !it.exists())
    });
}

/// A page of a mapping that is dirty already takes more writes without a change to the file's times.
#[test]
fn a_model_that_is_changed_through_a_mapping_is_noticed() {
    let workstation = Workstation::new();
    workstation.write("model", "old");
    workstation.write(
        "script.py",
        format!(
            r#"import mmap, os, subprocess
file = open("model", "r+b")
model = mmap.mmap(file.fileno(), 0)
model[:] = b"old"
subprocess.run("gridspan run --id job {} -b m=model -- false", shell=True)
model[:] = b"new"
os.execvp("gridspan", ["gridspan", "resume", "job"])"#,
            crate::EIGHT
        ),
    );
    workstation.fails("python3 script.py", 2, &["model: it has changed"]);
}

#[test]
fn a_saved_result_is_the_next_jobs_broadcast_file() {
    let workstation = Workstation::new();
    workstation.run(&format!("gridspan run --id first {} -- tr a-z A-Z", crate::EIGHT));
    let job = "-i eight --split bytes:4 --reduce concat -b m=job:first -- cat - {m}";
    workstation.expect(job, b"abcdABCDEFGHefghABCDEFGH");
    // The second job keeps the bytes when the first is forgotten.
    let gated = format!(
        "sh -c 'until [ -e {} ]; do sleep .05; done; cat {{m}}'",
        workstation.gate().display()
    );
    workstation.run(&format!("gridspan submit --id second {}", job.replace("cat - {m}", &gated)));
    workstation.run("gridspan remove first");
    workstation.lab.event(r#"{ do = "kill", what = "all", for_s = 0.1 }"#);
    workstation.open_gate();
    assert_eq!(
        workstation.run("gridspan wait second && gridspan fetch second -o out; cat out"),
        "ABCDEFGH".repeat(2)
    );
    workstation.fails(&format!("gridspan run {job}"), 2, &["no job with the id first"]);
}
