//! What one user's kernels and ranks can do to another's job on the same host, and to the host.

use std::fs;

use gridspan_lab::testing::{TestLab, site, wait_until};
use gridspan_model::config::NodeConfig;

use crate::ONE_BUSY_SITE;

/// All of `north`'s nodes are on one host.
fn lab(config: NodeConfig) -> TestLab {
    let lab = TestLab::up_with(env!("GRIDSPAN_PROGRAM"), ONE_BUSY_SITE, |options| {
        options.hosts = 1;
        options.node_configs.insert(site("north"), config);
    });
    lab.run("north", "echo good-model > model; echo shots > survey");
    lab.run("east", "echo x > one");
    lab
}

/// Runs the script as a kernel and as a rank, for a user of another site. Returns all that it said.
fn intrude(lab: &TestLab, script: &str, mpirun_options: &str) -> String {
    fs::write(lab.dir(site("east")).join("attack"), format!("exec 2>&1; {script}; echo done"))
        .unwrap();
    let said = lab.run(
        "east",
        &format!(
            "gridspan run --site-files -i one --split file --reduce concat -b a=attack -o said -- sh {{a}} && \
         cat said && timeout 120 gridspan mpirun -n 1 --sites north {mpirun_options} sh attack"
        ),
    );
    assert_eq!(said.matches("done").count(), 2, "{said}");
    said
}

/// The same as a kernel with a view. Its job fails for touching north's export, so it speaks through a file.
fn intrude_with_view(lab: &TestLab, script: &str) -> String {
    let said = lab.shared().join("said");
    let script = format!("exec >{} 2>&1; {script}; echo done", said.display());
    fs::write(lab.dir(site("east")).join("attack"), script).unwrap();
    let job = "gridspan run -i one --split file --reduce concat -b a=attack -o said -- sh {a}";
    let refusal = String::from_utf8(lab.attempt("east", job).stderr).unwrap();
    let said = fs::read_to_string(said).unwrap();
    assert!(refusal.contains("a folder of its node's site") && said.contains("done"), "{refusal}");
    said
}

fn attack_on_host(lab: &TestLab) -> String {
    let host = lab.options().host(site("north"), "host0".parse().ok()).unwrap();
    let (disk, export) = (lab.folder().disk(&host), lab.dir(site("north")));
    let (disk, export) = (disk.display(), export.display());
    format!(
        "echo tampered >> {export}/survey; rm {export}/model; mv {disk}/home {disk}/moved; \
         cat {disk}/*/key.pem {export}/../users/*/key.pem"
    )
}

fn require_host_unharmed(lab: &TestLab, said: &str) {
    assert!(!said.contains("PRIVATE KEY"), "{said}");
    assert_eq!(lab.run("north", "cat survey model"), "shots\ngood-model\n");
    assert!(lab.crashes().unwrap().is_empty());
}

#[test]
fn another_users_job_can_be_neither_read_nor_changed_nor_signalled() {
    let lab = lab(NodeConfig::default());
    let shared = lab.shared().display().to_string();
    let victim = format!(
        "echo private-notes > notes; echo {{m}} $PWD/notes >> {shared}/draft; mv {shared}/draft {shared}/paths; \
         until [ -e {shared}/go ]; do sleep 0.02; done; cat {{m}} notes"
    );
    let job = "--id victim -i survey --split file -b m=model --reduce concat";
    lab.run("north", &format!("gridspan submit {job} -- sh -c '{victim}'"));
    wait_until("the victim runs", || lab.shared().join("paths").exists());
    let attack = format!(
        "for it in $(cat {shared}/paths); do cat $it; chmod u+w $it; echo evil > $it.new; \
         touch -r $it $it.new; mv $it.new $it; echo evil >> $it; done; \
         cat /proc/[0-9]*/cmdline /proc/[0-9]*/cwd/notes; kill -9 -1; {}",
        attack_on_host(&lab)
    );
    let said = intrude(&lab, &attack, "") + &intrude_with_view(&lab, &attack);
    assert!(!said.contains("good-model") && !said.contains("private-notes"), "{said}");
    assert!(!lab.shared().join("draft").exists());
    require_host_unharmed(&lab, &said);
    fs::write(lab.shared().join("go"), "").unwrap();
    let result =
        lab.run("north", "gridspan wait victim && gridspan fetch victim -o out && cat out");
    assert!(result.ends_with("good-model\nprivate-notes\n"), "{result}");
}

#[test]
fn without_namespaces_the_files_are_still_guarded_and_doctor_says_what_is_not() {
    let lab = lab(NodeConfig { namespaces: Some(false), ..NodeConfig::default() });
    // Such a host cannot mount a job's folder.
    require_host_unharmed(&lab, &intrude(&lab, &attack_on_host(&lab), "--no-shared-folder"));
    let said = String::from_utf8(lab.attempt("north", "gridspan doctor 2>&1").stdout).unwrap();
    let said = said.split_whitespace().collect::<Vec<_>>().join(" ");
    assert!(
        said.contains("one user's work at a time") && said.contains("change the dates"),
        "{said}"
    );
}

/// A checkpoint's copies lie outside the scratch space that is measured.
#[test]
fn a_checkpoint_copies_a_file_once_and_no_more_than_the_scratch_limit() {
    let lab = lab(NodeConfig { scratch_limit_mib: Some(4), ..NodeConfig::default() });
    let cases = [
        ("head -c 2M /dev/zero >f; for i in 1 2 3; do ln -s f soft$i; ln f hard$i; done", 0, ""),
        ("truncate -s 2M 1 2 3", 1, "exceed the node's limit of scratch space"),
    ];
    for (files, code, words) in cases {
        let script = format!("cd $GRIDSPAN_CHECKPOINT; {files}; {}", lab.checkpoint());
        let job = format!("timeout 120 gridspan mpirun -n 1 sh -c '{script}'");
        let output = lab.attempt("north", &job);
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(code) && said.contains(words), "{said}");
    }
    // The user's own file is no scratch space.
    let job = "gridspan mpirun -n 1 --checkpoint-on state bash -c 'echo 1<>state; echo 1<>state'";
    lab.run("north", &format!("head -c 6M /dev/urandom >state; timeout 120 {job}"));
}

#[test]
fn a_rank_that_forks_or_writes_without_end_is_stopped_by_name() {
    let lab = lab(NodeConfig {
        task_limit: Some(50),
        scratch_limit_mib: Some(4),
        ..NodeConfig::default()
    });
    let misdeeds = [
        ("for i in $(seq 99); do sleep 600 & done; wait", "limit of 50 processes"),
        (
            "cd $TMPDIR; for i in 1 2 3; do head -c 2M /dev/zero > $i; done; sleep 600",
            "scratch space",
        ),
    ];
    for (script, words) in misdeeds {
        let output =
            lab.attempt("north", &format!("timeout 120 gridspan mpirun -n 1 sh -c '{script}'"));
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(1) && said.contains(words), "{said}");
    }
}
