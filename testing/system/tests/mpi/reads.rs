//! All of a job's ranks find the same bytes in what they read outside their folder.

use std::{fs, os::unix::fs::PermissionsExt, path::PathBuf};

use gridspan_lab::testing::{THREE_SITES, TestLab};

use crate::{BINARY, User};

const SPREAD: &str = "-n 2 --sites north,east --map-by round-robin";

/// A folder that every node shows. No word of a job names it: scripts begin with `. ./where`, which
/// works out `$D`.
struct Installed {
    user: User,
    folder: tempfile::TempDir,
}

impl Installed {
    fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let lab =
            TestLab::up_with(BINARY, THREE_SITES, |lab| lab.readable.push(folder.path().into()));
        let user = User { lab, at: "north" };
        let backwards = String::from_iter(folder.path().display().to_string().chars().rev());
        fs::write(user.path("where"), format!("D=$(echo {backwards} | rev)/common")).unwrap();
        for name in ["common", "east"] {
            fs::create_dir(folder.path().join(name)).unwrap();
        }
        user.lab.mount_on_nodes("east", &folder.path().join("east"), &folder.path().join("common"));
        Self { user, folder }
    }

    /// Gives east one version and the other sites another. Returns its path on the nodes.
    fn install(&self, name: &str, [common, east]: [&[u8]; 2]) -> PathBuf {
        for (folder, bytes) in [("common", common), ("east", east)] {
            let path = self.folder.path().join(folder).join(name);
            fs::write(&path, bytes).unwrap();
            fs::set_permissions(path, fs::Permissions::from_mode(0o755)).unwrap();
        }
        self.folder.path().join("common").join(name)
    }
}

#[test]
fn a_job_fails_if_its_ranks_find_two_versions_of_anything_but_what_rightly_differs() {
    let installed = Installed::new();
    let user = &installed.user;
    let shell = fs::read("/bin/dash").unwrap();
    let interpreter = installed.install("shell", [&shell, &[&shell[..], b"other"].concat()]);
    installed.install("same", [b"1\n"; 2]);
    installed.install("model", [b"1\n", b"2\n"]);
    installed.install("libmpi.so.40", [b"1\n", b"2\n"]);
    installed.install("solver", [b"#!/bin/sh\necho 1", b"#!/bin/sh\necho 2"]);
    fs::remove_file(installed.install("statics", [b"1\n"; 2])).unwrap();
    user.run(&format!(
        ". ./where; ln -s $D linked; printf '#!{}\\necho 1' >script; chmod +x script",
        interpreter.display()
    ));
    let job = |options, script| format!("{SPREAD} {options} sh -c '. ./where; {script}'");
    for (script, words) in [
        ("cat $D/model", "model differs between"),
        ("cat link*d/$(echo ledom | rev)", "model differs between"),
        (
            "ln -s $PWD/* $TMPDIR; cd $TMPDIR; cat link*d/$(echo ledom | rev)",
            "model differs between",
        ),
        ("cd /dev/shm; ln -s $D data; cat data/model", "model differs between"),
        ("$D/solver", "solver differs between"),
        ("./script", "shell differs between"),
        ("cat $D/statics || true", "statics is missing at north, and east has it"),
    ] {
        user.fails(&job("", script), 1, words);
    }
    let ordinary = job(
        "--id ordinary",
        "cat $(realpath --relative-to=. $D)/same $D/libmpi.so.40; ls -l >/dev/null",
    );
    assert_eq!(user.mpirun(&ordinary), ["1", "1", "1", "2"]);
    user.mpirun(&ordinary);
    installed.install("same", [b"2\n"; 2]);
    user.fails(&ordinary, 2, "common/same at ");
    assert_eq!(user.mpirun(&job("--site-builds", "$D/solver")), ["1", "2"]);
}

#[test]
fn a_file_that_is_touched_under_a_rank_costs_a_restart_and_one_that_is_changed_fails_the_job() {
    let installed = Installed::new();
    let user = &installed.user;
    for (id, later, code) in [("touched", "old\n", 0), ("changed", "new\n", 1)] {
        let model = installed.install("model", [b"old\n"; 2]);
        let checkpoint = user.lab.checkpoint();
        let gate = format!("{}-{id}", user.gate());
        let script = format!(
            ". ./where; cat $D/model >/dev/null; {checkpoint}; echo saved
             until [ -e {gate} ]; do sleep .05; done
             echo $GRIDSPAN_RESTARTS $(cat $D/model) >{id}"
        );
        let mut job = user.start(id, &format!("-n 1 --sites north sh -c '{script}'"));
        job.wait_for_lines(1);
        fs::write(model.with_extension("next"), later).unwrap();
        fs::rename(model.with_extension("next"), model).unwrap();
        fs::write(gate, "").unwrap();
        job.expect_exit(code);
    }
    assert_eq!(user.read("touched"), "1 old\n");
    let said = user.read("changed.err");
    assert!(said.contains("model has changed at north"), "{said}");
}

#[test]
fn a_further_name_for_one_of_the_systems_files_costs_no_restart() {
    let Installed { user, folder } = &Installed::new();
    let table = folder.path().join("common/table");
    fs::write(&table, "rows").unwrap();
    user.lab.mount_on_nodes("north", table.parent().unwrap(), "/usr/share/doc".as_ref());
    let script = format!(
        "cat /usr/share/doc/tab* >/dev/null; {}; echo saved
         until [ -e {} ]; do sleep .05; done; echo $GRIDSPAN_RESTARTS $(cat /usr/share/doc/tab*) >seen",
        user.lab.checkpoint(),
        user.gate()
    );
    let mut job = user.start("linked", &format!("-n 1 --sites north sh -c '{script}'"));
    job.wait_for_lines(1);
    fs::hard_link(&table, folder.path().join("profile")).unwrap();
    user.open_gate();
    job.expect_exit(0);
    assert_eq!(user.read("seen"), "0 rows\n");
}

/// Linux fails a call that is being traced if a signal comes whose handler lacks `SA_RESTART`.
#[test]
fn a_timer_ends_a_wait_for_a_lock_and_fails_no_call_once_its_handler_is_put_back() {
    let user = User::at("north");
    let source = r#"#include <errno.h>
        #include <fcntl.h>
        #include <signal.h>
        #include <sys/file.h>
        #include <unistd.h>
        static void tick(int signal) {}
        int main(int count, char **words) {
            struct sigaction saved;
            sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, 0);
            if (count > 1) {
                int holder = creat("lock", 0666), waiter = open("lock", O_RDWR);
                flock(holder, LOCK_EX);
                ualarm(1000, 1000);
                return !flock(waiter, LOCK_EX) || errno != EINTR;
            }
            ualarm(1000, 1000);
            sigaction(SIGALRM, &(struct sigaction){.sa_handler = SIG_IGN}, &saved);
            sigaction(SIGALRM, &saved, 0);
            for (int call = 0; call < 2000; call++)
                if (access("/usr", F_OK)) return 2;
        }"#;
    fs::write(user.path("timed.c"), source).unwrap();
    user.run("cc -o timed timed.c");
    for way in ["", "lock"] {
        user.mpirun(&format!("-n 1 --sites north --max-restarts 0 ./timed {way}"));
    }
}

#[test]
fn no_result_comes_from_a_call_that_the_tracing_has_made_fail() {
    let user = User::on(&THREE_SITES.replace("nodes = 2", "nodes = 1"), "north");
    let source = r#"#include <errno.h>
        #include <signal.h>
        #include <stdio.h>
        #include <stdlib.h>
        #include <unistd.h>
        static void ignore(int signal) {}
        int main(void) {
            sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore}, 0);
            ualarm(1000, 1000);
            int has_failed = 0;
            for (long call = 0; !has_failed && call < 2000; call++)
                has_failed = access("/usr", F_OK);
            int ends[2];
            struct sigaction now;
            has_failed |= pipe(ends) || read(ends[0], ends, 1) != -1 || errno != EINTR;
            has_failed |= sigaction(SIGALRM, 0, &now) || now.sa_handler != ignore;
            ualarm(0, 0);
            fputs(has_failed ? "failed" : "sound", fopen("result", "w"));
        }"#;
    fs::write(user.path("timed.c"), source).unwrap();
    user.run("cc -o timed timed.c");
    user.mpirun("-n 1 --sites north --max-restarts 0 ./timed");
    assert_eq!(user.read("result"), "sound");

    let wait = "exec 9>$TMPDIR/lock; flock 9; flock -w 0.1 $TMPDIR/lock true || echo busy >result";
    user.mpirun(&format!("-n 1 --sites north sh -c '{wait}'"));
    assert_eq!(user.read("result"), "busy\n");

    let script = "import os, signal
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
while os.environ['GRIDSPAN_RESTARTS'] == '0' and os.access('/usr', os.F_OK): pass
is_sound = all(os.access('/usr', os.F_OK) for _ in range(100000))
signal.setitimer(signal.ITIMER_REAL, 0)
print(os.environ['GRIDSPAN_RESTARTS'], is_sound, file=open('result', 'w'), flush=True)";
    fs::write(user.path("timed.py"), script).unwrap();
    user.mpirun("-n 1 --sites north /usr/bin/python3 timed.py");
    assert_eq!(user.read("result"), "1 True\n");

    let endless = script.replace("os.environ['GRIDSPAN_RESTARTS'] == '0' and ", "");
    fs::write(user.path("endless.py"), endless.replace("'result'", "os.devnull")).unwrap();
    let said = user.run(
        "timeout 240 gridspan mpirun -n 2 --sites north,east --max-restarts 1 /usr/bin/python3 \
         endless.py 2>&1; echo exit $?",
    );
    assert!(said.contains("--site-builds") && said.trim().ends_with("exit 1"), "{said}");
}
