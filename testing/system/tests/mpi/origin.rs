//! The user's end of a job's folder: what ranks read of it, and what comes back to it.

use std::fs;

use gridspan_lab::testing::{THREE_SITES, TestLab, site, wait_until};

use crate::{BINARY, Running, User};

const MB: u64 = 1_000_000;

/// The checks share one lab, in which the user is at `east` and rank 0 at `north`.
#[test]
fn the_users_files_are_read_on_demand_and_get_the_jobs_changes() {
    let lab = TestLab::up(BINARY, THREE_SITES);
    let user = &User { lab, at: "east" };
    a_file_enters_each_site_once_and_only_as_far_as_it_is_read(user);
    a_folder_outside_the_exports_is_shared_but_no_key(user);
    a_log_can_be_followed_and_the_users_edits_are_kept(user);
    a_file_that_changes_after_it_was_read_fails_the_job(user);
    unread_files_wait_for_a_command_and_a_gateway(user);
    a_failed_write_back_is_reported_and_can_be_repeated(user);
    a_job_does_not_inherit_what_a_removed_one_of_its_id_has_left(user);
    a_fetch_gives_a_linked_input_and_removes_only_copies(user);
    wait_clears_up_after_a_killed_command(user);
    what_takes_the_place_of_a_share_in_the_ranks_home_is_named(user);
    a_linked_or_moved_file_is_downloaded_only_if_it_goes_to_another_disk(user);
}

fn a_linked_or_moved_file_is_downloaded_only_if_it_goes_to_another_disk(user: &User) {
    user.run("mkdir disk; head -c 3000000 /dev/urandom | tee model mesh >kept-mesh");
    user.run(
        "trap '' XFSZ; ulimit -f 2000
         timeout 120 gridspan mpirun -n 1 sh -ec 'ln model run-model; mv mesh run-mesh'",
    );
    user.run("test model -ef run-model && test ! -e mesh && cmp run-mesh kept-mesh");
    user.run(
        "unshare -rm sh -ec 'mount -t tmpfs disk disk
         timeout 120 gridspan mpirun -n 1 mv run-mesh disk
         test ! -e run-mesh; cmp disk/run-mesh kept-mesh'",
    );
}

fn what_takes_the_place_of_a_share_in_the_ranks_home_is_named(user: &User) {
    let script = "rm -r ~/results; mkdir ~/results; echo >~/results/image; sed -i s/a/b/ ~/.notes";
    let line = format!(
        "export HOME=$PWD/own; mkdir -p ~/results ~/run; echo a >~/.notes; cd ~/run
         timeout 120 gridspan mpirun --share ~/results --share ~/.notes -n 1 sh -ec '{script}' 2>&1
         echo $?"
    );
    let said = user.run(&line);
    assert!(said.contains("~/.notes, ~/results/image") && said.ends_with("\n1\n"), "{said}");
}

fn a_job_does_not_inherit_what_a_removed_one_of_its_id_has_left(user: &User) {
    let line = "echo $$ >pid; exec gridspan mpirun --id night -n 1 sh -c 'echo 7 >restart; exec sleep 600'";
    let mut job =
        Running { user, id: "night", command: user.lab.shell("east", line).spawn().unwrap() };
    wait_until("the file is followed", || user.read("restart") == "7\n");
    user.run("kill -9 $(cat pid)");
    job.command.wait().unwrap();
    user.run("gridspan cancel night");
    wait_until("it is removed", || {
        user.lab.attempt("east", "gridspan remove night").status.success()
    });
    assert_eq!(user.mpirun("--id night -n 1 cat restart"), ["7"]);
    assert_eq!(user.read("restart"), "7\n");
}

fn a_fetch_gives_a_linked_input_and_removes_only_copies(user: &User) {
    user.run("mkdir other; echo own | tee linked copied >namesake; cp copied other; echo not >other/namesake");
    user.mpirun("--id tidy -n 1 sh -c 'ln linked staged; rm copied namesake'");
    let fetch = "test linked -ef staged && gridspan fetch tidy --output other; echo $?; grep -r . other | sort";
    assert_eq!(user.run(fetch), "5\nother/namesake:not\nother/staged:own\n");
}

fn wait_clears_up_after_a_killed_command(user: &User) {
    user.mpirun("--id here --in-place -n 1 true");
    user.run("ln -s ada .gridspan-job-here; mkdir .gridspan-job-tidy+files");
    user.run("gridspan wait here && gridspan wait tidy");
    assert_eq!(user.run("ls -A | grep gridspan-job || true"), "");
}

/// The bytes that enter `west` during the job, and what it prints.
fn into_west(user: &User, arguments: &str) -> (u64, Vec<String>) {
    let entered = || user.received_at(&["west"]);
    let (before, mut printed) = (entered(), user.mpirun(arguments));
    printed.dedup();
    (entered() - before, printed)
}

fn after_gate(user: &User, name: &str) -> String {
    format!("until [ -e {}-{name} ]; do sleep 0.05; done", user.gate())
}

fn open_gate(user: &User, name: &str) {
    fs::write(format!("{}-{name}", user.gate()), "").unwrap();
}

fn a_file_enters_each_site_once_and_only_as_far_as_it_is_read(user: &User) {
    let sum = |line: &str| vec![user.run(line).trim().to_owned()];
    user.run("head -c 20000000 /dev/urandom > model; head -c 100000000 /dev/urandom > survey");
    let (first, printed) = into_west(user, "-n 6 sh -c 'cksum < model'");
    assert!((20 * MB..26 * MB).contains(&first) && printed == sum("cksum < model"), "{first}");
    wait_until("it is cached", || user.run("gridspan cache").matches("model").count() == 2);
    user.run("echo new | dd of=model seek=9 conv=notrunc status=none");
    let (second, printed) = into_west(user, "-n 6 sh -c 'cksum < model'");
    assert!(second < 10 * MB && printed == sum("cksum < model"), "{second}");
    let tenth = "dd if=survey bs=1000000 skip=40 count=10 status=none | cksum";
    let (bytes, printed) = into_west(user, &format!("-n 1 --sites west sh -c '{tenth}'"));
    assert!(bytes < 20 * MB && printed == sum(tenth), "{bytes}");
    user.run("rm survey");
}

fn a_folder_outside_the_exports_is_shared_but_no_key(user: &User) {
    let host = user.lab.options().all_hosts().filter(|it| it.site == site("east")).last().unwrap();
    let (export, own) = (user.path(""), user.lab.folder().host_export(&host));
    fs::write(own.join("on-one-host"), "host\n").unwrap();
    let (export, own) = (export.display(), own.display());
    let ranks = format!(
        "cat mine {export}/exported {own}/on-one-host .ssh/id key harmless > seen; echo x > .ssh/new"
    );
    let output = user.lab.attempt(
        "east",
        &format!(
            "echo export > exported; cd $(mktemp -d); mkdir .ssh; echo mine > mine; echo PRIVATE > .ssh/id
             cp -r $GRIDSPAN_HOME keys; export GRIDSPAN_HOME=$PWD/keys; ln -s keys/key.pem key; ln keys/key.pem harmless
             timeout 120 gridspan mpirun -n 1 --sites west sh -c '{ranks}'; cat seen; ls .ssh; rm -r $PWD"
        ),
    );
    let said = String::from_utf8_lossy(&output.stderr);
    assert_eq!(String::from_utf8_lossy(&output.stdout), "mine\nexport\nhost\nid\n", "{said}");
    assert!(said.contains("keys are never given to a job"), "{said}");
}

fn a_log_can_be_followed_and_the_users_edits_are_kept(user: &User) {
    user.run("echo before > log; echo before > table");
    let (first, last) = (after_gate(user, "first"), after_gate(user, "last"));
    let script = format!(
        "mkdir logs; echo $GRIDSPAN_RESTARTS | tee logs/new >> log; echo up
         [ $GRIDSPAN_RESTARTS = 1 ] || {{ {first}; kill -9 $$; }}
         {last}; echo end >> log; printf \"job\\0\" > table"
    );
    let mut job = user.start("logs", &format!("-n 1 --sites west sh -ec '{script}'"));
    wait_until("the logs are followed", || {
        user.read("log") + &user.read("logs/new") == "before\n0\n0\n"
    });
    open_gate(user, "first");
    wait_until("the restart has found the folder as submitted", || {
        user.read("log") == "before\n1\n"
    });
    user.run("echo edited > table");
    open_gate(user, "last");
    job.expect_exit(5);
    let files = ["log", "logs/new", "table", "table.before-logs"].map(|name| user.read(name));
    assert_eq!(files, ["before\n1\nend\n", "1\n", "job\0", "edited\n"]);
    let elsewhere =
        user.lab.run("north", "gridspan fetch logs --output copy && cat copy/log copy/logs/new");
    assert_eq!(elsewhere, "before\n1\nend\n1\n");
}

fn a_file_that_changes_after_it_was_read_fails_the_job(user: &User) {
    for (id, then) in
        [("changed", "true"), ("restarted", "[ $GRIDSPAN_RESTARTS = 1 ] || kill -9 $$")]
    {
        user.run("echo one > input");
        let script = format!("cat input; {}; {then}", after_gate(user, id));
        let mut job = user.start(id, &format!("-n 1 --sites west sh -c '{script}'"));
        job.wait_for_lines(1);
        user.run("echo two > input");
        open_gate(user, id);
        job.expect_exit(1);
        assert!(user.read(&format!("{id}.err")).contains("input has changed"), "{id}");
    }
}

fn unread_files_wait_for_a_command_and_a_gateway(user: &User) {
    let home = user.run("cd $(mktemp -d); echo late > late; pwd");
    let script = format!("echo up; {}; cat late > copy; exit 7", after_gate(user, "late"));
    let line = format!(
        "exec > late.out; echo $$ > pid; cd {}; exec gridspan mpirun --id late -n 1 --sites west sh -c '{script}'",
        home.trim()
    );
    let mut job =
        Running { user, id: "late", command: user.lab.shell("east", &line).spawn().unwrap() };
    job.wait_for_lines(1);
    user.run("kill -9 $(cat pid)");
    job.command.wait().unwrap();
    user.lab.event(r#"{ do = "kill", what = "leader", site = "east" }"#);
    open_gate(user, "late");
    let waited = user.run(&format!(
        "timeout 120 gridspan wait late; echo $?; cd {home} ls -A; cat copy; rm -r $PWD"
    ));
    assert_eq!(waited, "1\ncopy\nlate\nlate\n");
    user.lab.event(r#"{ do = "heal" }"#);
}

fn a_failed_write_back_is_reported_and_can_be_repeated(user: &User) {
    user.run("echo old > image");
    let job = "-n 1 --sites north --id full sh -c 'head -c 3000000 /dev/zero > image'";
    let output = user.lab.attempt(
        "east",
        &format!("trap '' XFSZ; ulimit -f 2000; timeout 120 gridspan mpirun {job}"),
    );
    assert_eq!((output.status.code(), &*user.read("image")), (Some(5), "old\n"));
    let said = user.run("gridspan wait full 2>&1");
    assert!(!said.contains("gridspan fetch"), "{said}");
    assert_eq!(user.read("image").len(), 3_000_000);
    let ranks = format!("echo up; {}; :>out", after_gate(user, "moved"));
    let line = format!(
        "exec > moved.out; mkdir old; cd old; exec gridspan mpirun --id moved --sites north -n 1 sh -c '{ranks}'"
    );
    let mut job =
        Running { user, id: "moved", command: user.lab.shell("east", &line).spawn().unwrap() };
    job.wait_for_lines(1);
    user.run("mv old new; mkdir old");
    open_gate(user, "moved");
    job.expect_exit(5);
    let said = user.run("gridspan wait moved 2>&1");
    assert!(said.contains("gridspan fetch moved --output") && !said.contains("0 B"), "{said}");
    let said = user.run("rm image; gridspan wait full 2>&1; test ! -e image");
    assert!(said.contains("An earlier command") && !said.contains("not been brought"), "{said}");
    assert!(said.contains("gridspan fetch full --output"), "{said}");
    user.run("gridspan fetch full --output .");
    assert_eq!(user.read("image").len(), 3_000_000);
    assert_eq!(user.run("ls -A | grep gridspan-job || true"), "");
}
