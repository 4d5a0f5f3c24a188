//! No output, and no local kernel, harms a file of the user's.

use std::process::Command;

use crate::{BINARY, EIGHT, Workstation};

const ONE: &str = "--tasks 1 --reduce concat";

#[test]
fn fetch_and_report_spare_every_file_of_their_job_under_any_name() {
    let workstation = Workstation::new();
    let sent = workstation.outside("sent").display().to_string();
    workstation.run(&format!(
        "mkdir tables; for name in line0 line1 other0 model far named tables/gain {sent}; do echo $name >$name; done
         printf '#!/bin/sh\\ncat' >kernel; chmod +x kernel; touch -d @1 line? other0 named tables/gain
         gridspan run --id done -i 'line*' -i 'north:other*' --split file --chunks 0 --reduce concat \
             -b m=model -b f=north:far -b t=tables -b s={sent} -- ./kernel v=$PWD/named &&
         ln -s line0 link && ln far twin"
    ));
    let names =
        ["model", "kernel", "line1", "other0", "tables/gain", "link", "twin", "named", &sent];
    for (name, command) in names.iter().flat_map(|name| [(name, "fetch"), (name, "report")]) {
        workstation.fails(&format!("gridspan {command} done -o {name}"), 2, &["would replace it"]);
    }
    workstation.fails("gridspan debug done 0 -o tables", 2, &["exists"]);
    workstation.fails("gridspan debug done 0 -o east:shot", 2, &["cannot be sent to east"]);
    workstation.run("mv line0 moved");
    workstation.fails("gridspan fetch done -o moved", 2, &["would replace it"]);
    // What an earlier `fetch` wrote is no file of the job's.
    for name in ["line9", "tables/result"] {
        let fetch = format!("gridspan fetch done -o {name}");
        assert_eq!(workstation.run(&format!("{fetch} && {fetch} && cat {name}")), "line0\n");
    }
}

#[test]
fn an_output_spares_the_files_behind_a_chain_and_those_of_its_options() {
    let workstation = Workstation::new();
    let each = "--split file --reduce concat";
    workstation.run(&format!(
        "echo raw | tee survey >staged; echo 1 >costs; : >job.toml
         gridspan stage --name kept -i staged --split file &&
         gridspan run job.toml --costs costs --id first -i survey {each} --intermediate -- cat &&
         gridspan run --id second -i job:first --split file --result sum=sum:u32 -- cat &&
         gridspan run --id third -i job:second/sum {each} -- cat"
    ));
    for command in [
        format!("run -i stage:kept {each} -o staged -- cat"),
        format!("run -i job:third {each} -o survey -- cat"),
        format!("run --local -b m=job:third {ONE} -o survey -- echo"),
        "fetch third -o survey".into(),
        "fetch third -o job.toml".into(),
        "report first -o costs".into(),
    ] {
        workstation.fails(&format!("gridspan {command}"), 2, &["would replace it"]);
    }
    assert_eq!(workstation.run("echo old >sum; gridspan fetch third -o sum && cat sum"), "raw\n");
}

#[test]
fn an_output_spares_the_files_behind_the_removed_jobs_of_a_chain() {
    let workstation = Workstation::new();
    let each = "--split file --reduce concat -- cat";
    // So many that the list is a file on the replicas.
    workstation.run(&format!(
        "for shot in $(seq 150); do echo $shot >shot$shot; done; echo fast | tee table >model; echo old >image
         gridspan run --id a -i 'shot*' -b m=model {each} && gridspan run --id b -i job:a {each} &&
         gridspan run --id c -i job:b {each} - $PWD/table && gridspan run --id d -i job:c {each}"
    ));
    for removed in ["b", "c", "a"] {
        workstation.run(&format!("gridspan remove {removed} && gridspan fetch d -o image"));
        for command in [
            "fetch d -o shot7",
            "fetch d -o model",
            "fetch d -o table",
            &format!("run -o shot7 -i job:d {each}"),
        ] {
            workstation.fails(&format!("gridspan {command}"), 2, &["would replace it"]);
        }
    }
}

#[test]
fn an_output_spares_what_removed_jobs_have_read_however_much_that_is() {
    let workstation = Workstation::new();
    let each = "--split file --reduce concat -- cat";
    workstation.run(&format!(
        "mkdir tables; for shot in $(seq 100 199); do echo $shot >tables/$shot; done; echo old >image
         gridspan run --id a {ONE} -- sh -c 'cat $0/*' $PWD/tables &&
         gridspan run --id b -i job:a {each} && gridspan run --id c -i job:b {each} &&
         gridspan remove a && gridspan remove b"
    ));
    for table in ["100", "199"] {
        workstation.fails(&format!("gridspan fetch c -o tables/{table}"), 2, &["would replace"]);
    }
    for name in ["image", "tables/result"] {
        workstation.run(&format!("gridspan fetch c -o {name} && gridspan fetch c -o {name}"));
    }
}

#[test]
fn an_output_spares_what_the_check_names_and_what_kernels_have_read() {
    let workstation = Workstation::new();
    workstation.run("mkdir models; echo fast >models/vp; echo old >models/image");
    let checked = format!("gridspan run {ONE} -o models/vp --check \"cmp $PWD/models/vp\" -- echo");
    workstation.fails(&checked, 2, &["would replace it"]);
    let run = |output| format!("gridspan run {output} {ONE} -- sh -c 'wc -l <$0/vp' $PWD/models");
    workstation.fails(&run("--id read -o models/vp"), 1, &["is done", "would replace it"]);
    workstation.fails("gridspan fetch read -o models/vp", 2, &["would replace it"]);
    workstation.fails(&run("--local -o models/vp"), 2, &["would replace it"]);
    workstation.run("gridspan share read bob");
    for (name, code) in [("models/vp", 2), ("models/image", 0)] {
        let mut colleague =
            workstation.lab.gridspan_as(gridspan_lab::testing::site("north"), "bob");
        colleague.args(["fetch", "user@north/read", "-o"]).arg(workstation.path(name));
        crate::failure("a colleague's fetch", &colleague.output().unwrap(), code, &[]);
    }
    workstation.run(&run("--local -o models/image"));
    workstation.run(&run("-o models/image"));
    assert_eq!(workstation.run("cat models/*"), "1\nfast\n");
}

#[test]
fn an_output_spares_what_is_read_after_its_submission_and_not_what_is_only_looked_at() {
    let workstation = Workstation::new();
    let gate = workstation.gate().display().to_string();
    workstation.run(&format!(
        "mkdir models; echo old >models/image; gridspan submit --id a {ONE} -- \
         sh -c 'until [ -e {gate} ]; do sleep .05; done; test -s $0/image; wc -l <$0/vp' $PWD/models"
    ));
    let reader = format!(
        "gridspan run --id b -i job:a --split file --reduce concat -o models/vp -- cat &
         until gridspan status b; do sleep .05; done; echo fast >models/vp; touch {gate}; wait $!"
    );
    workstation.fails(&reader, 1, &["would replace it"]);
    workstation.fails("gridspan fetch a -o models/vp", 2, &["would replace it"]);
    assert_eq!(workstation.run("gridspan fetch b -o models/image && cat models/*"), "1\nfast\n");
}

#[test]
fn a_ranks_job_spares_its_input_at_whichever_site_the_rank_runs() {
    let workstation = Workstation::new();
    workstation.run(&format!("mkdir work; cp {BINARY} eight work"));
    let night = |output| {
        format!(
            "cd work; gridspan mpirun -n 1 --sites east sh -c \
             \"./gridspan run -i 'north:$PWD/eig*' --split file --reduce concat -o {output} -- wc -c\""
        )
    };
    workstation.fails(&night("eight"), 2, &["would replace it"]);
    workstation.run(&night("count"));
    assert_eq!(workstation.run("cat work/eight work/count"), "abcdefgh8\n");
}

#[test]
fn the_name_of_a_new_folder_of_results_is_synced() {
    let workstation = Workstation::new();
    workstation.run(
        "gridspan run --id step --tasks 1 --result a=sum:u32 -- printf 1234 && mkdir above &&
         strace -f -y -e trace=fsync -o syncs gridspan fetch step -o above/step && grep '/above>' syncs",
    );
}

#[test]
fn fetch_replaces_no_file_once_the_list_of_its_jobs_inputs_is_lost() {
    let workstation = Workstation::new();
    // So many that the list is a file on the replicas.
    workstation.run(
        "for shot in $(seq 300); do echo $shot >shot$shot; done; : >empty
         gridspan run --id night -i 'shot*' --split file --reduce sum:u32 --cells 1 -- printf 1234",
    );
    let lose = "find . -path '*/blob_store/*' -type f -exec grep -qa shot {} ';' -print -delete";
    let mut losing = Command::new("sh");
    let lost = losing.args(["-c", lose]).current_dir(workstation.lab.folder().root()).output();
    assert!(!lost.as_ref().unwrap().stdout.is_empty(), "no replica had the list: {lost:?}");
    workstation.fails("gridspan fetch night -o shot7", 2, &["shot7: ", "--output would replace"]);
    assert_eq!(workstation.read("shot7"), b"7\n");
    workstation
        .run("gridspan fetch night -o new && gridspan fetch night -o empty && cmp new empty");
}

#[test]
fn a_broadcast_file_keeps_its_name_whether_it_is_exported_or_uploaded() {
    let workstation = Workstation::new();
    let [first, second] = ["salt.bin.gz", "salt.bin"].map(|name| workstation.outside(name));
    workstation.run(&format!("echo fast | tee {} {} >sand.npy", first.display(), second.display()));
    for model in [first, second, "sand.npy".into()] {
        let name = format!("{}\n", model.file_name().unwrap().display());
        let job = format!("{ONE} -b model={} -- basename {{model}}", model.display());
        workstation.expect(&job, name.as_bytes());
        workstation.run(&format!("gridspan run --incremental series -o out {job}"));
        assert_eq!(workstation.read("out"), name.as_bytes());
    }
}

#[test]
fn run_spares_a_broadcast_folder_a_file_named_with_its_site_and_the_job_file() {
    let workstation = Workstation::new();
    workstation.run("mkdir models; echo fast >models/salt; ln -s models/salt link; : >job.toml");
    for options in [
        "-b m=models -o models/salt",
        "-b m=models -o link --local",
        "-b m=north:models/salt -o link",
        "job.toml -o job.toml",
    ] {
        let run = format!("gridspan run {options} {ONE} -- echo");
        workstation.fails(&run, 2, &["would replace it"]);
    }
    workstation.run(&format!("gridspan run -b m=models -o models/new {ONE} -- echo"));
    assert_eq!(workstation.read("models/salt"), b"fast\n");
}

#[test]
fn an_output_is_added_to_a_redirected_stream_and_keeps_the_mode_of_a_file() {
    let workstation = Workstation::new();
    // A link of its own, so that a failure cannot harm `/dev/stdout`.
    workstation.run(&format!("ln -s /proc/self/fd/1 stdout; gridspan run --id a {EIGHT} -- cat"));
    let fetch = "gridspan fetch a -o stdout";
    workstation.run(&format!("printf 0 >all; {fetch} >>all; ({fetch}; {fetch}; printf 1) >both"));
    assert_eq!(workstation.read("all"), b"0abcdefgh");
    assert_eq!(workstation.read("both"), b"abcdefghabcdefgh1");
    let named = "--local --tasks 1 --result a=sum:u32 --result b=sum:u32";
    workstation.run(&format!("gridspan run {named} -o stdout -- printf 12345678 >>all"));
    assert_eq!(workstation.read("all"), b"0abcdefgh12345678");
    for mode in ["600", "775"] {
        let script = format!("chmod {mode} all; gridspan fetch a -o all && stat -c %a all");
        assert_eq!(workstation.run(&script).trim(), mode);
    }
}

#[test]
fn a_killed_fetch_never_leaves_named_results_of_two_jobs() {
    let workstation = Workstation::new();
    for step in ["1", "2"] {
        let (results, cells) = ("--result a=sum:u32 --result b=sum:u32", step.repeat(8));
        workstation
            .run(&format!("gridspan run --id s{step} --tasks 1 {results} -- printf {cells}"));
    }
    workstation.run("mkdir step; echo mine >step/notes");
    for (calls, count) in [("/^rename", 2), ("/^unlink", 2), ("fsync", 4)] {
        for turn in 1..=count {
            let left = workstation.run(&format!(
                "gridspan fetch s1 -o step || exit
                 strace -f -o /dev/null -e inject={calls}:signal=KILL:when={turn} gridspan fetch s2 -o step
                 test $? = 137 && cat step/*"
            ));
            let is_mixed = left.contains('1') && left.contains('2');
            assert!(!is_mixed && left.ends_with("mine\n"), "killed at {calls} {turn}: {left}");
        }
    }
}

#[test]
fn a_local_kernel_cannot_change_the_users_files() {
    let workstation = Workstation::new();
    workstation.write("model", "fast");
    workstation.run("ln -s model link");
    for (nodes, name) in [(1, "model"), (1, "link"), (2, "model")] {
        let kernel = "sh -c 'chmod u+w $0; echo slow >$0; rm -f $0; true' {model}";
        let job = format!("--local --nodes {nodes} {ONE} --allow-empty -b model={name}");
        workstation.run(&format!("gridspan run {job} -- {kernel}"));
        assert_eq!(workstation.read(name), b"fast");
    }
}

#[test]
fn a_local_job_fails_if_a_file_that_its_kernels_only_read_is_replaced_by_another() {
    let workstation = Workstation::new();
    let folder = workstation.outside("apps");
    let (folder, gate) = (folder.display(), workstation.gate());
    let (gate, begun) = (gate.display(), workstation.outside("begun"));
    let run = |change: &str, update: &str| {
        let begun = begun.display();
        format!(
            "rm -f {gate} {begun}; mkdir -p {folder}; echo old >{folder}/table
             (until [ -e {begun} ]; do sleep .05; done; {change}; : >{gate}) >/dev/null 2>&1 &
             gridspan run --local -j 1 --tasks 2 --reduce concat -o /dev/stdout -- sh -c \
                 'cat $0/table; {update}; : >{begun}; until [ -e {gate} ]; do sleep .05; done' {folder}"
        )
    };
    let replace = |text| format!("echo {text} >{folder}/next; mv {folder}/next {folder}/table");
    workstation.fails(
        &run(&replace("new"), ":"),
        1,
        &["table, which the kernel uses, has changed"],
    );
    assert_eq!(workstation.run(&run(&replace("new"), &replace("own"))).lines().count(), 2);
    let touch = run(&format!("chmod a+x {folder}/table"), ":");
    assert_eq!(workstation.run(&touch), "old\nold\n");
}

#[test]
fn a_local_job_s_kernels_may_link_a_large_file_and_add_to_their_own_by_another_way() {
    let workstation = Workstation::new();
    let folder = workstation.outside("apps");
    let folder = folder.display();
    let result = workstation.run(&format!(
        "mkdir -p {folder}/models {folder}/logs; truncate -s 20M {folder}/models/velocity
         echo first >{folder}/logs/done; ln -s logs {folder}/link
         gridspan run --local -j 1 --tasks 2 --reduce concat -o /dev/stdout -- sh -ec \
             'model=$0/models/velocity; : <$model; [ $GRIDSPAN_CHUNK = 0 ] || ln $model $0/shot; : <$model
              head -n 1 $0/link/done; echo shot >>$0/logs/done' {folder}"
    ));
    assert_eq!(result, "first\nfirst\n");
}

#[test]
fn a_local_job_outlasts_an_input_that_is_archived_once_it_has_been_read() {
    let workstation = Workstation::new();
    let (gate, begun) = (workstation.gate(), workstation.outside("begun"));
    let (gate, begun) = (gate.display(), begun.display());
    let result = workstation.run(&format!(
        "echo shot >shot; (until [ -e {begun} ]; do sleep .05; done; mv shot archived; : >{gate}) >/dev/null 2>&1 &
         gridspan run --local -i shot --split file --reduce concat -o /dev/stdout -- \
             sh -c ': >{begun}; until [ -e {gate} ]; do sleep .05; done; cat'"
    ));
    assert_eq!(result, "shot\n");
}

#[test]
fn local_kernels_that_run_at_once_have_temporary_folders_of_their_own() {
    let workstation = Workstation::new();
    let (met, name) = (workstation.outside("met"), format!("scratch-{}", std::process::id()));
    let (met, files) = (met.display(), format!("/tmp/{name} /dev/shm/{name}"));
    let kernel = format!(
        "tee {files} >{met}$GRIDSPAN_CHUNK
         until [ -s {met}0 -a -s {met}1 ]; do sleep .05; done; cat {files}"
    );
    let job = "-i eight --split bytes:4 --reduce concat";
    for nodes in [1, 2] {
        workstation.run(&format!(
            "rm -f {met}?; gridspan run --local -j 2 --nodes {nodes} {job} -o out \
                 -- sh -c '[ ${{GRIDSPAN_RANK:-0}} = 0 ] || exit 0; {kernel}'"
        ));
        assert_eq!(workstation.read("out"), b"abcdabcdefghefgh");
    }
}

#[test]
fn a_full_disk_cuts_no_output_of_a_local_chunks_ranks() {
    let kernel = "[ $GRIDSPAN_RANK = 1 ] || exit 0; cat /dev/zero >$HOME/all; \
                  head -c 1000000 /dev/zero; rm $HOME/all";
    let script = format!(
        "mkdir /mnt/small; mount -t tmpfs -o size=8m tmpfs /mnt/small
         TMPDIR=/mnt/small run --tasks 1 --nodes 2 -o out -- sh -c '{kernel}'; wc -c <out"
    );
    assert_eq!(alone(&script), "1000000\n");
}

/// Runs a script as a user without a cluster, in `/tmp/project`. It has a `/tmp` and a `/mnt` of its
/// own, since its kernels may delete all that they find there.
#[track_caller]
pub fn alone(script: &str) -> String {
    let script = format!(
        "set -e; exec 3<{BINARY}; mount -t tmpfs tmpfs /tmp; mount -t tmpfs tmpfs /mnt
         cat <&3 >/mnt/gridspan; chmod +x /mnt/gridspan; unset TMPDIR; mkdir /tmp/project; cd /tmp/project
         run() {{ timeout 120 /mnt/gridspan run --local --reduce concat \"$@\"; }}
         {script}"
    );
    let output = Command::new("unshare").args(["-rm", "sh", "-c", &script]).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn a_local_kernel_may_empty_its_temporary_folders() {
    let printed = alone(
        "echo survey >in; echo notes >notes
         run --tasks 2 -o out -- sh -ec 'echo 1 >$TMPDIR/part; cat $TMPDIR/part; rm -rf $TMPDIR/*'
         run -i in --split bytes:2 -o copy -- sh -c 'cat; rm -rf /tmp/*; true'
         cat out copy in notes",
    );
    assert_eq!(printed, "1\n1\nsurvey\nsurvey\nnotes\n");
}

#[test]
fn a_local_kernel_that_empties_its_temporary_folders_spares_a_folder_that_it_may_write_to() {
    let printed = alone(
        "mount -t tmpfs tmpfs /dev/shm; mkdir /dev/shm/project
         for top in /tmp /dev/shm; do
             cd $top/project; mkdir results; echo old >results/monday
             run -j 1 --tasks 2 -o out -- sh -ec 'test ! -e /tmp/part; rm -rf $1/* || :
                 find $1 -mindepth 1 -delete || :; : >/tmp/part; cd $0
                 echo $GRIDSPAN_CHUNK >part; mv part shot$GRIDSPAN_CHUNK; pwd -P' $PWD/results $top
             cat results/*; uniq out
         done",
    );
    assert_eq!(printed, "old\n0\n1\n/tmp/project/results\nold\n0\n1\n/dev/shm/project/results\n");
}

#[test]
fn a_local_kernel_cannot_change_an_input_or_a_broadcast_folder_by_its_path() {
    let printed = alone(
        "for folder in /mnt /tmp/project; do
             cd $folder; mkdir tables; echo a >in; echo b >tables/times
             run -i in --split file -b t=tables -o out \
                 -- sh -c \"echo c | tee $PWD/in $PWD/tables/times $PWD/log; true\"
             cat in tables/times log
         done",
    );
    assert_eq!(printed, "a\nb\nc\n".repeat(2));
}

#[test]
fn a_local_kernel_cannot_write_through_a_link_in_a_broadcast_folder() {
    let printed = alone(
        "cd /mnt; mkdir tables far; echo a >near; echo b >farthest
         ln -s ../near ../far tables; ln -s ../farthest far/times
         run --tasks 1 -b t=tables -o out \
             -- sh -c 'echo c | tee /mnt/tables/near /mnt/tables/far/times /mnt/log; true'
         cat near farthest log",
    );
    assert_eq!(printed, "a\nb\nc\n");
}

#[test]
fn a_local_kernel_finds_its_interpreter_its_neighbours_and_named_files_in_tmp() {
    let printed = alone(
        "mkdir -p /tmp/venv/bin /tmp/code /tmp/a/b; cp /bin/sh /tmp/venv/bin
         echo 1 >/tmp/code/near; echo 2 >/tmp/vel; echo 3 >/tmp/a/m
         printf '#!/tmp/venv/bin/sh\\ncat ${0%%/*}/near ${1#*=} $2' >/tmp/code/k; chmod +x /tmp/code/k
         run --tasks 1 -b m=/tmp/a/b/../m -o /dev/stdout -- /tmp/code/k v=/tmp/vel {m}",
    );
    assert_eq!(printed, "1\n2\n3\n");
}

#[test]
fn a_local_kernel_can_write_to_a_scratch_file_that_a_trial_by_hand_has_left() {
    let printed = alone(
        "echo trial >/tmp/scratch; printf 'a\\nb\\n' >in
         run -i in --split bytes:2 -o out -- sh -c 'cat >$0; cat $0' /tmp/scratch
         cat out /tmp/scratch",
    );
    assert_eq!(printed, "a\nb\ntrial\n");

    let printed = alone(
        "echo N >/tmp/par
         run -j 1 --tasks 3 -o /dev/stdout -- sh -c 'sed -i s/N/$GRIDSPAN_CHUNK/ $0; cat $0' /tmp/par",
    );
    assert_eq!(printed, "0\n1\n2\n");
}

#[test]
fn a_local_job_on_several_nodes_makes_no_copy_of_its_model() {
    alone(
        "mkdir /mnt/small; mount -t tmpfs -o size=64m tmpfs /mnt/small; truncate -s 128M model
         export TMPDIR=/mnt/small; run --nodes 2 --tasks 1 -b m=model -o out --allow-empty -- test -s {m}",
    );
}

#[test]
fn run_spares_files_behind_links_and_in_arguments_but_not_the_one_that_the_shell_has_made() {
    let printed = alone(
        "mkdir model v3; ln -s ../v3 model/current; echo fast >v3/vp
         for rest in '-b m=model -- echo' \"-- echo if=$PWD/v3/vp\" \"-x V=$PWD/v3/vp -- echo\"; do
             run --tasks 1 -o model/current/vp $rest || echo $?
         done
         run --tasks 1 --software . -o /dev/stdout -- echo image >image; cat v3/vp image",
    );
    assert_eq!(printed, "2\n2\n2\nfast\nimage\n");
}

#[test]
fn a_command_does_its_work_although_its_messages_cannot_be_written() {
    let workstation = Workstation::new();
    workstation.run(&format!("gridspan run --id night {EIGHT} -o out -- cat 2>/dev/full"));
    assert_eq!(workstation.read("out"), b"abcdefgh");
    workstation.run("gridspan wait night 2>/dev/full");
    workstation.fails("gridspan status absent 2>/dev/full", 2, &[]);
    workstation.fails("gridspan completions bash >/dev/full", 1, &["cannot be written"]);
}

#[test]
fn the_command_line_can_choose_another_kind_of_input_or_result_than_the_job_file() {
    let printed = alone(
        "echo \"tasks = 2\nreduce = 'sum:f32'\ncells = 1\nkernel = ['printf', '1234']\" >job.toml
         echo x >survey; run job.toml -o both; run job.toml -i survey --split file -o one; cat both one
         /mnt/gridspan run --local job.toml --result a=max:u32 -o named; cat named/a*",
    );
    assert_eq!(printed, "1234".repeat(4));
}

#[test]
fn files_are_read_as_editors_and_spreadsheets_save_them() {
    let printed = alone(
        r#"export HOME=/mnt; echo abcdef >/mnt/model
           printf '\357\273\277"1.5",\r\n\r\n2\r\n' >/mnt/costs
           printf '\357\273\277# by shot\r"0:2";\r,\r3:7\r' >/mnt/boxes
           printf 'tasks = 2\ncosts = "~/costs"\noutput = "~/out"\nkernel = ["cat", "{m}"]
                   broadcast = { m = "~/model" }\ncrop = { m = "u8:7:~/boxes" }' >JOB.TOML
           run JOB.TOML; cat /mnt/out"#,
    );
    assert_eq!(printed, "abdef\n");
}

#[test]
fn a_typed_file_that_could_mean_something_else_is_refused_with_the_cause() {
    let cases = [
        (r"printf '1,5\n2\n' >costs", "--tasks 2 --costs costs -- echo", "line 1: `1,5`"),
        (r"printf '#!/bin/sh\r\necho\r\n' >k", "--tasks 1 -- ./k", "Windows line ends"),
        (r"printf '#!/usr/bin/env sh\r\necho' >k", "--tasks 1 -- ./k", "Windows line ends"),
        (r"printf '\357\273\277#!/bin/sh\necho' >k", "--tasks 1 -- ./k", "byte-order mark"),
        (
            r#"printf '[env]\nA = "1"\nchunks = "0"' >j.toml"#,
            "j.toml",
            "j.toml:3: `chunks` is below [env]",
        ),
        (r"printf '[broadcast]\ncpus = 4' >j.toml", "j.toml", "`cpus` is below [broadcast]"),
    ];
    for (write, job, cause) in cases {
        let said = alone(&format!("{write}; chmod +x *; run {job} 2>&1 || echo exit $?"));
        assert!(said.contains(cause) && said.ends_with("exit 2\n"), "{write}: {said}");
    }
    let meant = r#"printf 'env = { chunks = "7" }' >j.toml"#;
    let job = "j.toml --tasks 1 -o /dev/stdout -- printenv chunks";
    assert_eq!(alone(&format!("{meant}; run {job}")), "7\n");
}

#[test]
fn a_followed_file_that_cannot_be_synced_is_replaced_by_its_durable_draft() {
    let table = Workstation::new().run(
        "mkdir work; cd work; echo mine >table
         { until grep -q step table; do sleep 0.1; done; echo; } |
             strace -f -o /dev/null -P $PWD/table -e trace=fsync -e inject=fsync:error=EIO \
             gridspan mpirun -n 1 sh -c 'echo step >>table; read line' && cat table",
    );
    assert_eq!(table, "mine\nstep\n");
}
