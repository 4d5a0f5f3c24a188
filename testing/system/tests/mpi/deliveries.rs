//! A job's files come home whatever befalls its command, and only where its user may write.

use std::fs;

use crate::{User, signal};

/// Root ignores modes. A command after these words does not.
const ORDINARY: &str = "setpriv --bounding-set=-all --inh-caps=-all";

/// The checks share one lab.
#[test]
fn files_come_home_after_a_signal_an_unwritable_log_or_a_failure() {
    let user = &User::at("north");
    a_command_that_cancels_goes_on_serving_the_folder(user);
    output_that_cannot_be_written_costs_nothing_else(user);
    wait_reports_a_failure_beside_a_conflict(user);
    the_working_directory_gets_its_mode_and_may_be_write_protected(user);
    new_files_follow_their_folders_rules(user);
    a_folder_takes_no_rules_from_the_one_that_it_replaces(user);
}

/// The folder is in no export, so only the user's commands can give the moved file.
fn a_command_that_cancels_goes_on_serving_the_folder(user: &User) {
    let rank = r#"mv survey done; printf "\0" >image; echo up; exec sleep 600"#;
    fs::write(user.path("rank"), rank).unwrap();
    let (hidden, up) = (user.lab.shared().display().to_string(), user.path("up"));
    for (id, stop) in [
        ("signalled", "kill $!; wait"),
        ("killed", "kill -9 $!; gridspan cancel killed >&2; gridspan wait killed"),
    ] {
        let script = format!(
            "mount -t tmpfs mine {hidden} && cp rank {hidden} && cd {hidden} && echo shots >survey
             gridspan mpirun --id {id} -n 1 --sites east sh rank >{up}-{id} &
             until [ -s {up}-{id} ]; do sleep .05; done; {stop}; cat done image; ls",
            up = up.display()
        );
        let left = user.run(&format!("timeout 300 unshare -rm sh -c '{script}'"));
        assert_eq!(left, "shots\n\0done\nimage\nrank\n", "{id}");
    }
}

fn output_that_cannot_be_written_costs_nothing_else(user: &User) {
    let solve = r#"-n 1 sh -c 'echo solved; printf "\0" >image'"#;
    user.fails(&format!("{solve} >/dev/full"), 1, "could not be written here");
    assert_eq!(user.read("image"), "\0");
    // Over one buffer of warnings, so that the first has arrived before the rows are printed.
    user.fails("-n 1 sh -c 'seq 100000 >&2; seq 3' >rows 2>/dev/full", 1, "");
    assert_eq!(user.read("rows"), "1\n2\n3\n");
}

fn wait_reports_a_failure_beside_a_conflict(user: &User) {
    let wait = format!("until [ -e {} ]; do sleep .05; done", user.gate());
    let rank = format!(r#"printf "\0" >notes; echo up; {wait}; exit 7"#);
    let mut job = user.start("night", &format!("-n 1 sh -c '{rank}'"));
    job.wait_for_lines(1);
    signal(job.command.id() as i32, libc::SIGKILL);
    job.command.wait().unwrap();
    user.run("echo mine >notes");
    user.open_gate();
    let said = user.run("timeout 300 gridspan wait night 2>&1; echo $?");
    assert!(said.contains("notes.before-night") && said.contains("night failed"), "{said}");
    assert!(said.ends_with("\n1\n"), "{said}");
}

fn the_working_directory_gets_its_mode_and_may_be_write_protected(user: &User) {
    user.run("mkdir -m 755 inputs results; echo shot >inputs/survey; : >inputs/log");
    let mpirun =
        format!("cd inputs; {ORDINARY} timeout 300 gridspan mpirun -n 1 --share ../results");
    let modes = "stat -c %a . ../results; ls -A . ../results | grep -c gridspan";
    let close = "sh -c ': >new; chmod 555 .; chmod 700 ../results'";
    assert_eq!(user.run(&format!("{mpirun} {close} && {modes}; :")), "555\n700\n0\n");
    let write = "sh -c 'cp survey ../results; echo done >log'";
    let left = user.run(&format!("{mpirun} {write} && cat log ../results/survey; {modes}; :"));
    assert_eq!(left, "done\nshot\n555\n700\n0\n");
    let copied = "gridspan mpirun -n 1 --no-shared-folder sh -c ': >last; chmod 550 .'";
    assert_eq!(user.run(&format!("cd inputs; {copied} && ls last && stat -c %a .")), "last\n550\n");
    user.run("chmod 755 inputs");
}

/// The folder's default access list lets one colleague write, and others do nothing.
fn new_files_follow_their_folders_rules(user: &User) {
    let rules = "import os, struct
entries = [(1, 7, -1), (2, 7, os.getuid()), (4, 5, -1), (16, 7, -1), (32, 0, -1)]
rules = struct.pack('<I', 2) + b''.join(struct.pack('<HHi', *it) for it in entries)
for folder in 'own', 'jobs':
    os.mkdir(folder); os.chmod(folder, 0o2775); os.setxattr(folder, 'system.posix_acl_default', rules)";
    fs::write(user.path("rules.py"), rules).unwrap();
    let make = "cd $0; mkdir step; : >table; : >step/table; : >key; chmod 600 key; \
                mkdir closed; : >notes; chmod 755 closed; chmod 644 notes";
    let by_job = format!("timeout 300 gridspan mpirun -n 1 sh -c '{make}' jobs");
    user.run(&format!("umask 022; python3 rules.py && sh -c '{make}' own && {by_job}"));
    // `ls` puts a plus behind the mode of a file that has a list.
    let modes = |folder| user.run(&format!("cd {folder}; ls -ld * step/* | cut -d' ' -f1"));
    assert_eq!(modes("jobs"), modes("own"));

    let make = "mkdir $0/later; : >$0/later/table; mv $0 $0.done";
    let by_job = format!("timeout 300 gridspan mpirun -n 1 sh -c '{make}' jobs");
    user.run(&format!("umask 022; sh -c '{make}' own && {by_job}"));
    let modes = |folder| user.run(&format!("cd {folder}; ls -ld later later/* | cut -d' ' -f1"));
    assert_eq!(modes("jobs.done"), modes("own.done"));
}

/// `new` is made again, `swapped` gives way to a plain folder, and another is moved into `shared`.
fn a_folder_takes_no_rules_from_the_one_that_it_replaces(user: &User) {
    let rules = "import os, struct
entries = [(1, 7, -1), (2, 7, os.getuid()), (4, 5, -1), (16, 7, -1), (32, 0, -1)]
rules = struct.pack('<I', 2) + b''.join(struct.pack('<HHi', *it) for it in entries)
for name in 'plain', 'private': os.mkdir(name)
for name in 'new', 'swapped', 'shared':
    os.mkdir(name); os.chmod(name, 0o2775)
    for kind in 'access', 'default': os.setxattr(name, 'system.posix_acl_' + kind, rules)";
    fs::write(user.path("replaced.py"), rules).unwrap();
    let make = "mv new earlier; mkdir -p new/step; : >new/table; : >new/step/table; : >earlier/table; \
                rmdir swapped; mv plain swapped; : >swapped/table; mv private shared";
    let left_by = |folder: &str, launcher: &str, make: &str| {
        user.run(&format!(
            "umask 027; mkdir {folder}; cd {folder}; python3 ../replaced.py && {launcher} sh -c '{make}' &&
             ls -ld * */* */*/* | awk '{{ print $1, $4, $NF }}'"
        ))
    };
    let mpirun = "timeout 300 gridspan mpirun -n 1";
    assert_eq!(left_by("by-job", mpirun, make), left_by("by-hand", "", make));

    let make = "mv new earlier; mkdir new; : >new/table";
    let of_new = |listing: String| {
        Vec::from_iter(listing.lines().filter(|line| line.contains(" new")).map(String::from))
    };
    let in_copy = left_by("by-copy", &format!("{mpirun} --no-shared-folder"), make);
    assert_eq!(of_new(in_copy), of_new(left_by("by-hand-again", "", make)));
}

#[test]
fn the_copy_of_a_log_is_private_while_it_lies_in_a_folder_that_the_job_has_replaced() {
    let logs = "moved/log moved/step/log removed/log kept/log";
    let rank = format!(
        "mv moved earlier; rmdir removed; mkdir -p moved/step removed; echo row | tee {logs}; exec sleep 600"
    );
    let modes = User::at("north").run(&format!(
        "umask 027; mkdir moved removed kept
         timeout 300 gridspan mpirun --id job -n 1 sh -c '{rank}' >&2 &
         for log in {logs}; do until [ -s $log ]; do kill -0 $! || exit; sleep .05; done; done
         echo $(stat -c %a {logs} moved/step); gridspan cancel job >&2; wait
         echo $(stat -c %a {logs} moved/step)"
    ));
    assert_eq!(modes, "600 600 600 640 700\n640 640 640 640 750\n");
}
