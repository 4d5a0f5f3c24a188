//! `--incremental`: the bits of a fresh run, from only the chunks that differ.

use std::{collections::BTreeSet, fs};

use gridspan_lab::testing::site;
use gridspan_model::Role;

use crate::Workstation;

const CELLS: usize = 4;

/// Sums floats whose order matters. The kernel notes each chunk, and adds the model to it.
struct Series {
    workstation: Workstation,
}

impl Series {
    fn new() -> Self {
        let series = Self { workstation: Workstation::new() };
        series.workstation.write("model", floats(0, 40));
        series
    }

    /// A file of so many shots.
    fn write(&self, name: &str, seed: usize, shots: usize) {
        self.workstation.write(name, floats(seed, shots));
    }

    fn job(&self, options: &str, script: &str) -> String {
        format!(
            "-i 'line*' --split bytes:{} --reduce sum:f32 --cells {CELLS} --incremental north {options} \
             -- sh -c 'echo $GRIDSPAN_CHUNK >>{}; [ -z \"$GRIDSPAN_CHUNKS\" ] && {script}'",
            4 * CELLS,
            self.workstation.outside("runs").display()
        )
    }

    /// Runs the job, compares it with a fresh local run, and returns the chunks that kernels ran on.
    #[track_caller]
    fn run(&self, options: &str, script: &str) -> BTreeSet<u64> {
        let (workstation, runs) = (&self.workstation, self.workstation.outside("runs"));
        let job = self.job(options, script);
        workstation.run(&format!("gridspan run --local -o fresh {job}"));
        workstation.lab.wait_until_nodes_have_no_job();
        fs::write(&runs, "").unwrap();
        let status = workstation.json(&format!("gridspan run --json -o out {job}"));
        assert!(workstation.read("out") == workstation.read("fresh"), "the result is stale");
        let runs = fs::read_to_string(runs).unwrap();
        let computed: BTreeSet<u64> = runs.lines().map(|line| line.parse().unwrap()).collect();
        let reused = status["chunks"].as_u64().unwrap() - computed.len() as u64;
        assert_eq!(status["reused"], reused, "{status}");
        computed
    }
}

fn floats(seed: usize, shots: usize) -> Vec<u8> {
    let value = |cell: usize| (1.1 + seed as f32) * 1.7f32.powi((cell * 7 % 31) as i32);
    (0..shots * CELLS).flat_map(|cell| value(cell).to_le_bytes()).collect()
}

#[test]
fn only_shots_that_were_appended_or_replaced_are_computed() {
    let series = Series::new();
    series.write("line1", 1, 13);
    assert_eq!(series.run("", "cat").len(), 13);
    assert_eq!(series.run("", "cat").len(), 0);
    series.write("line2", 2, 6);
    assert_eq!(series.run("", "cat"), (13..19).collect());

    let mut line = floats(1, 13);
    line[4 * CELLS * 5] ^= 1;
    series.workstation.write("line1", line);
    assert_eq!(series.run("", "cat"), [5].into());
    series.write("line2", 2, 3);
    assert_eq!(series.run("", "cat").len(), 0);
    series.workstation.run("mv line2 line3");
    assert_eq!(series.run("--accept-lost-files", "cat"), (13..16).collect());
}

#[test]
fn an_edit_of_a_cropped_model_costs_its_own_chunks_and_any_other_change_costs_all() {
    let series = Series::new();
    series.write("line", 1, 20);
    let boxes = |shift| {
        String::from_iter(
            (0..20)
                .map(|n| format!("{}:{},0:{CELLS}\n", 2 * n, 2 * n + 1 + usize::from(n == shift))),
        )
    };
    series.workstation.write("boxes", boxes(99));
    series.workstation.write("table", "1");
    let own = series.workstation.outside("model");
    for (round, path) in [series.workstation.path("model"), own].iter().enumerate() {
        let options = format!("-b m={} --crop m=f32:40x{CELLS}:boxes -b t=table", path.display());
        let run = || series.run(&options, &format!("tail -c {} {{m}}", 4 * CELLS));
        let mut model = floats(round, 40);
        fs::write(path, &model).unwrap();
        assert_eq!(run().len(), 20);
        // No box has row 15.
        [14, 15].iter().for_each(|row| model[4 * CELLS * row + 2] ^= 1);
        fs::write(path, &model).unwrap();
        assert_eq!(run(), [7].into());
        series.workstation.write("boxes", boxes(round));
        assert_eq!(run(), (0..=round as u64).collect());
        series.workstation.write("table", format!("{round}{round}"));
        assert_eq!(run().len(), 20);
    }
    assert_eq!(series.run("-x GAIN=1", "cat").len(), 20);
    assert_eq!(series.run("-x GAIN=2", "cat").len(), 20);
    assert_eq!(series.run("-x GAIN=2", "exec cat").len(), 20);
}

/// A model that has been touched is read again, and only this digest shows if it has changed too.
#[test]
fn the_log_has_the_digest_of_a_cropped_model_before_any_site_has_read_it() {
    let series = Series::new();
    series.write("line", 1, 2);
    series.workstation.write("boxes", format!("0:1,0:{CELLS}\n1:2,0:{CELLS}\n"));
    let options = format!("-b m=model --crop m=f32:40x{CELLS}:boxes");
    let job = format!(
        "-i 'line*' --split bytes:16 --reduce sum:f32 --cells {CELLS} --incremental north {options}"
    );
    let status = series.workstation.json(&format!("gridspan submit --json {job} -- cat {{m}}"));
    assert!(status["made_from"]["files"]["m"].is_string(), "{status}");
}

#[test]
fn a_repaired_shot_is_computed_alone_whether_its_job_skipped_it_or_failed() {
    let series = Series::new();
    let workstation = &series.workstation;
    // The bad shot fails only once the others are done, so that its job does not end before them.
    let script = format!(
        "head -c 16 | tee copy && if grep -q BAD copy; then until [ -e {} ]; do sleep .05; done; false; fi",
        workstation.gate().display()
    );
    for (seed, flags, code) in [(1, "--skip-failed 1", 5), (2, "", 1)] {
        let mut line = floats(seed, 12);
        line[4 * CELLS * 11..][..3].copy_from_slice(b"BAD");
        workstation.write("line", line);
        let id = format!("bad{seed}");
        workstation.run(&format!("gridspan submit --id {id} {}", series.job(flags, &script)));
        workstation.wait_until_computed(&id, 11);
        workstation.open_gate();
        workstation.fails(&format!("gridspan wait {id}"), code, &["11"]);
        series.write("line", seed, 12);
        assert_eq!(series.run("", &script), [11].into(), "{flags}");
        fs::remove_file(workstation.gate()).unwrap();
    }
}

#[test]
fn blocks_that_are_damaged_or_may_not_be_kept_are_computed_again() {
    let series = Series::new();
    series.write("line", 1, 10);
    series.run("", "cat");
    let lab = &series.workstation.lab;
    for replica in lab.options().all_hosts().filter(|host| host.role == Role::Replica) {
        let script =
            "find \"$0\" -path '*/partials/*' -name 0-3 -exec sh -c 'printf X 1<>$0' {} \\;";
        let mut shell = lab.exec_on(replica.site, replica.name, "sh");
        assert!(shell.args(["-c", script]).arg(lab.folder().root()).status().unwrap().success());
    }
    assert_eq!(series.run("", "cat"), [3].into());

    fs::write(lab.dir(site("north")).join(gridspan_model::export::FILE_NAME), "keep = false")
        .unwrap();
    assert_eq!([series.run("", "cat").len(), series.run("", "cat").len()], [10, 10]);
}
