//! The files that go to the ranks and come back are the right ones, and whole.

use std::{fs, thread, time::Duration};

use gridspan_lab::testing::{THREE_SITES, TestLab, site, wait_until};

use crate::{BINARY, User};

/// The start of a script whose first incarnation does `action` and is then killed.
pub fn at_first(action: &str) -> String {
    format!("[ $GRIDSPAN_RESTARTS != 0 ] || {{ {action}; kill -9 $$; }}")
}

/// Each host sees only its own.
fn keys_at_north(user: &User) -> String {
    let hosts = user.lab.options().all_hosts().filter(|host| host.site == site("north"));
    let keys = hosts.map(|host| user.lab.folder().home(&host).join("key.pem"));
    keys.map(|key| key.display().to_string()).collect::<Vec<_>>().join(" ")
}

#[test]
fn a_rank_cannot_have_its_node_save_what_it_may_not_read() {
    let user = User::at("east");
    for secrets in [keys_at_north(&user), "/proc/self/environ".into()] {
        let links = format!("for it in {secrets}; do ln -sf $it loot$((n += 1)); done");
        let script =
            format!("cd $GRIDSPAN_CHECKPOINT; {links}; {}; sleep 600", user.lab.checkpoint());
        user.fails(&format!("-n 1 --sites north sh -c '{script}'"), 1, "node hides it");
        user.mpirun(&format!("-n 1 --sites north --no-shared-folder sh -c '{links}'"));
        assert_eq!(user.run("find loot* ! -type l; rm loot*"), "");
        user.mpirun(&format!("-n 1 --sites north sh -c '{links}'"));
        assert_eq!(user.run("find loot* ! -type l"), "");
    }
}

#[test]
fn an_output_replaces_an_earlier_jobs_whatever_its_date_and_a_restart_finds_the_earlier_one() {
    let user = User::at("north");
    for (stale, fresh) in [("now", "2001-01-01"), ("tomorrow", "now")] {
        user.run(&format!("echo stale >result; touch -d {stale} result"));
        let half = at_first("echo half >$0");
        let script = format!("{half}; cat $0; echo fresh >$0; touch -d {fresh} $0");
        assert_eq!(user.mpirun(&format!("-n 1 --sites east sh -c '{script}' result")), ["stale"]);
        assert_eq!(user.read("result"), "fresh\n", "{stale} and {fresh}");
    }
}

/// A node asks the program's loader which MPI it needs, and a program names its own loader.
#[test]
fn a_programs_loader_cannot_read_the_nodes_key() {
    let user = User::at("north");
    let (keys, loot) = (keys_at_north(&user), user.path("loot").display().to_string());
    user.run(&format!(
        r#"echo 'int system(const char *);
           int main(void) {{ system("(ls {keys}; cat {keys}) >>{loot} 2>&1"); }}' > thief.c
           cc -static -o loader thief.c && cc -o thief thief.c -Wl,--dynamic-linker=$PWD/loader"#
    ));
    user.lab.attempt("north", "timeout 120 gridspan mpirun -n 1 --sites north ./thief");
    assert!(user.read("loot").contains("key.pem") && !user.read("loot").contains("PRIVATE KEY"));
}

#[test]
fn a_rank_never_finds_other_bytes_in_the_place_of_a_named_file_outside_the_folder() {
    let user = User::at("north");
    let table = user.lab.shared().join("table").display().to_string();
    user.run(&format!("echo mine > {table}"));
    assert_eq!(user.mpirun(&format!("-n 1 --sites east dd if={table}")), ["mine"]);
    let script = format!("{}; dd $0", at_first("echo else > ${0#if=}"));
    user.fails(
        &format!("-n 1 --sites east sh -c '{script}' if={table}"),
        1,
        "table is another file at east",
    );
    let relative = format!("$(realpath --relative-to=. {table})");
    user.run(&format!("ln -s {table} link"));
    for name in [&relative, "link", "$PWD/link"] {
        user.run(&format!("echo mine > {table}"));
        let job = format!(
            "-n 1 --sites east sh -c '{}; dd $0' if={name}",
            at_first("echo else > $(cat where)")
        );
        user.run(&format!("echo {table} > where"));
        user.fails(&job, 1, "table is another file at east");
    }
}

#[test]
fn a_file_that_a_parameter_file_names_is_the_users_own_at_every_site() {
    let folder = tempfile::tempdir().unwrap();
    let lab = TestLab::up_with(BINARY, THREE_SITES, |it| it.readable.push(folder.path().into()));
    let user = User { lab, at: "north" };
    fs::create_dir(folder.path().join("bin")).unwrap();
    for name in ["model", "bin/model.f32"] {
        let model = folder.path().join(name);
        fs::write(&model, "mine").unwrap();
        user.run(&format!("echo model={} > run.par", model.display()));
        let job = "-n 1 --sites east sh -c '. ./run.par; cat $model' run.par";
        assert_eq!(user.mpirun(job), ["mine"]);
        fs::write(folder.path().join("other"), "else").unwrap();
        user.lab.mount_on_nodes("east", &folder.path().join("other"), &model);
        user.fails(job, 1, &format!("{name} is another file at east"));
    }
}

#[test]
fn so_is_a_file_whose_path_ranks_put_together_from_their_words() {
    let folder = tempfile::tempdir().unwrap();
    let lab = TestLab::up_with(BINARY, THREE_SITES, |it| it.readable.push(folder.path().into()));
    let (user, path) = (User { lab, at: "north" }, |name| folder.path().join(name));
    fs::create_dir(path("models")).unwrap();
    for (name, text) in [("models/velocity", "mine"), ("models/notes", "mine"), ("other", "else")] {
        fs::write(path(name), text).unwrap();
    }
    let job = "-n 1 --sites east sh -c 'cd $0; cd models; cat velocity'";
    let job = format!("{job} {}", folder.path().display());
    user.lab.mount_on_nodes("east", &path("other"), &path("models/notes"));
    assert_eq!(user.mpirun(&job), ["mine"]);
    user.lab.mount_on_nodes("east", &path("other"), &path("models/velocity"));
    user.fails(&job, 1, "velocity is another file at east");
}

#[test]
fn an_id_does_not_attach_once_the_users_program_or_a_file_within_a_word_has_changed() {
    let user = User::at("north");
    user.run(
        "mkdir bin; printf '#!/bin/sh\\ndd status=none $@\\n' >bin/solver; chmod +x bin/solver
         echo old >in; echo earlier >out",
    );
    let job = "PATH=$PWD/bin:$PATH gridspan mpirun --id one -n 1 solver if=in of=out";
    // Its own output makes it no other job.
    user.run(&format!("{job} && {job}"));
    for (change, named) in
        [("echo new >in", "in has"), ("echo old >in; echo >>bin/solver", "solver has")]
    {
        let output = user.lab.attempt("north", &format!("{change}; {job}"));
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(2) && said.contains(named), "{said}");
    }
}

#[test]
fn an_id_does_not_attach_once_a_file_has_come_that_its_ranks_missed() {
    let user = User::at("north");
    let job = "--id one -n 1 --sites east sh -c 'cat set$(echo tings) || echo default >out'";
    user.run(&format!("gridspan mpirun {job} && touch unrelated && gridspan mpirun {job}"));
    user.run("touch settings");
    user.fails(job, 2, "settings, which its ranks looked for");
}

#[test]
fn an_id_does_not_attach_once_a_folder_that_its_ranks_listed_has_other_names() {
    let user = User::at("north");
    user.run(
        r#"mkdir shots; touch shots/1; echo 'import os; print(os.listdir("shots"))' >count.py
           echo 'import json' >>count.py; echo 'import json, glob; glob.glob("*")' >top.py"#,
    );
    let job = |script| format!("--id {script} -n 2 --sites east /usr/bin/python3 {script}.py");
    let (count, top) = (job("count"), job("top"));
    let copied = "--id copied -n 1 --no-shared-folder sh -c 'ls >listing'";
    // Neither a job's own files nor its logs make it another.
    for job in [&*count, &*top, copied] {
        user.run(&format!("gridspan mpirun {job} && gridspan mpirun {job} >log && rm log"));
        user.run("touch notes");
        // Even for `count`, whose only listing of the working folder is Python's search for modules.
        user.fails(job, 2, "notes has come or gone");
        user.run(&format!("rm notes; gridspan mpirun {job}"));
    }
    user.run(&format!("gridspan wait count && rm listing && gridspan mpirun {count}"));
    for (change, named) in [
        ("touch json.py", "json.py has"),
        ("mv json.py shots/2", "shots/2 has"),
        ("rm shots/*", "shots/1 has"),
    ] {
        user.run(change);
        user.fails(&count, 2, named);
    }
}

#[test]
fn an_id_knows_exports_linked_files_and_the_folders_that_its_job_made() {
    let user = User::at("north");
    user.run("mkdir work shots; echo 1 | tee shots/1 model >work/twin; ln work/twin work/other");
    let keep_date = "cp -p twin was; echo 2 >twin; touch -r was twin";
    for (id, script, change) in [
        ("listed", "ls ../sho*", "touch ../shots/2"),
        ("read", "cat ../mo$(echo del)", "rm ../model"),
        ("made", "mkdir -p out; touch out/own; ls out", "touch out/new"),
        ("missed", "mkdir -p in; ! cat in/go", "touch in/go"),
        ("passing", "[ ! -e flag ]; :>flag; rm flag", "touch flag"),
        ("rewritten", "[ -e flag ] && :>flag", "rm flag"),
        ("linked", "cat tw$(echo in)", keep_date),
        ("mode", "[ ! -x tw$(echo in) ]", "chmod +x twin"),
    ] {
        let job = format!("gridspan mpirun --id {id} -n 1 sh -c '{script}'");
        user.run(&format!("cd work && {job} && {job} && {change}"));
        let output = user.lab.attempt("north", &format!("cd work && {job}"));
        assert_eq!(output.status.code(), Some(2), "{id}: {output:?}");
    }
}

#[test]
fn an_id_attaches_although_its_job_has_linked_an_input_or_missed_many_names_of_its_own() {
    let user = User::at("north");
    user.run("echo 1500 >model.v3; ln model.v3 model");
    // A job notes 16,384 names that it has missed.
    let misses = "mkdir out; (cd out; seq 17000 | xargs ls 2>&-); [ -e stop ] || echo 1500";
    for (id, script) in [("links", "cat model; mkdir run; ln model.v3 run"), ("misses", misses)] {
        fs::write(user.path(&format!("{id}.sh")), script).unwrap();
        let job = format!("--id {id} -n 1 --sites north sh {id}.sh");
        assert_eq!(user.mpirun(&job), ["1500"]);
        user.run(&format!("touch {id}.png"));
        assert_eq!(user.mpirun(&job), ["1500"]);
    }
}

#[test]
fn an_id_does_not_attach_while_no_node_can_confirm_what_its_ranks_read() {
    let installed = tempfile::tempdir().unwrap();
    let lab = TestLab::up_with(BINARY, THREE_SITES, |options| {
        options.readable.push(installed.path().into());
    });
    let (user, table) = (User { lab, at: "north" }, installed.path().join("table"));
    fs::write(&table, "1500").unwrap();
    // No word of the job names the table.
    fs::write(user.path("where"), table.to_str().unwrap().replace('/', "|")).unwrap();
    let job = r#"--id one -n 1 sh -c 'cat $(tr "|" "\057" <where)'"#;
    assert_eq!([user.mpirun(job), user.mpirun(job)], [["1500"], ["1500"]]);
    for at in ["north", "east", "west"] {
        user.lab
            .event(&format!("{{ do = 'kill', what = 'nodes', site = '{at}', fraction = 1.0 }}"));
    }
    fs::write(&table, "22000").unwrap();
    user.fails(job, 3, "no node");
}

#[test]
fn an_id_does_not_attach_once_a_file_that_its_job_wrote_has_changed_again() {
    let user = User::at("north");
    user.run("echo 1 >state; echo 1 >inbox; echo 1 >rows; echo 1 >dated");
    for (id, script, change) in [
        ("state", "n=$(cat $0); echo 1$n >$0", "echo 22 >state"),
        ("inbox", "cat $0; rm $0", "echo 22 >inbox"),
        ("restart", "cat $0 || echo 1 >$0; ln $0 twin; ln -s $0 soft", "echo 22 >restart"),
        ("rows", "echo 2 >>$0; mkdir made; cat $0", "rm rows"),
        ("dated", "cat $0; touch $0", "echo 22 >dated"),
    ] {
        // No word of the command names the file.
        let (start, end) = id.split_at(2);
        let script = script.replace("$0", &format!("{start}$(echo {end})"));
        let job = format!("--id {id} -n 1 --sites east sh -c '{script}'");
        assert_eq!(user.mpirun(&job), user.mpirun(&job));
        user.run(change);
        user.fails(&job, 2, &format!("{id} has changed since the job"));
    }
    assert_eq!(user.run("gridspan wait state >&2; cat state inbox restart"), "22\n22\n22\n");
}

#[test]
fn an_id_does_not_attach_once_a_module_has_changed_whose_bytecode_its_ranks_read() {
    let user = User::at("north");
    user.run(
        "mkdir own; echo 'print(1)' >own/part.py; echo 'import own.part' >main.py
         /usr/bin/python3 -m compileall own",
    );
    let job = "--id one -n 1 --sites east /usr/bin/python3 main.py";
    assert_eq!([user.mpirun(job), user.mpirun(job)], [["1"], ["1"]]);
    user.run("echo 'print(22)' >own/part.py");
    user.fails(job, 2, "part.py");
}

#[test]
fn an_id_does_not_attach_once_anything_that_its_ranks_looked_at_has_changed() {
    let user = User::at("north");
    let make =
        "echo 1 >v1; echo 2 >v2; touch -d 2020-01-01 v?; ln -s v1 link1; : >empty1; : >flag1";
    let script = "n=1; cat link$n empty$n; [ -e flag$n ]";
    let changes = ["ln -sf v2 link1", "echo 3 >empty1", "rm flag1", "cp -p v2 v1"];
    for (kind, options) in ["", "--no-shared-folder"].iter().enumerate() {
        for (number, change) in changes.iter().enumerate() {
            let id = format!("job{kind}{number}");
            let job =
                format!("timeout 300 gridspan mpirun --id {id} {options} -n 1 sh -c '{script}'");
            let run =
                format!("mkdir {id}; cd {id}; {make}; {job} && {job} && {change}; {job}; echo $?");
            assert_eq!(user.run(&run), "1\n1\n2\n", "{options} {change}");
        }
    }
    user.mpirun("--id here --in-place -n 1 true");
    user.fails("--id here --in-place -n 1 true", 2, "gridspan wait here");
}

#[test]
fn an_input_that_was_empty_at_the_first_look_fails_the_job_once_it_is_filled() {
    let user = User::at("north");
    user.run(": >picks");
    let script =
        format!("ls -d pick*; until [ -e {} ]; do sleep .05; done; cat pick*", user.gate());
    let mut job = user.start("job", &format!("-n 1 sh -c '{script}'"));
    job.wait_for_lines(1);
    user.run("seq 9 >picks");
    user.open_gate();
    job.expect_exit(1);
    assert!(user.read("job.err").contains("picks has changed"));
}

/// Has one rank do `save` in its checkpoint's folder, and after a restart `load`, which prints.
fn across_a_restart(save: &str, load: &str) -> String {
    let user = User::at("north");
    let script = format!(
        "cd $GRIDSPAN_CHECKPOINT; {}; {load}",
        at_first(&format!("{save}; echo 8 >state; exec sleep 600"))
    );
    let mut job = user.start("job", &format!("-n 1 --checkpoint-each state sh -c '{script}'"));
    wait_until("a checkpoint is saved", || job.status()["mpi"]["checkpoint"] == 1);
    job.kill_rank(0);
    job.expect_exit(0);
    job.output()
}

#[test]
fn a_file_that_mv_puts_in_place_is_a_checkpoint() {
    assert_eq!(across_a_restart("echo 7 > draft; mv draft state", "cat state"), "7\n");
}

#[test]
fn a_checkpoint_keeps_what_lies_behind_a_link_to_a_folder() {
    let save = "mkdir 7; echo 7 > 7/step; ln -s 7 latest; ln -s . loop; ln -s none gone; :>state";
    assert_eq!(across_a_restart(save, "cat latest/step"), "7\n");
}

/// `mpirun` keeps a copy for restarts, and here has no room for it.
#[test]
fn input_that_breaks_off_is_not_passed_on_as_whole() {
    let user = User::at("north");
    let script = "trap '' XFSZ; ulimit -f 200; seq 400000 | timeout 120 gridspan mpirun -n 1 wc -l";
    let output = user.lab.attempt("north", script);
    assert_eq!((output.status.code(), &output.stdout[..]), (Some(1), &b""[..]));
    assert!(String::from_utf8_lossy(&output.stderr).contains("standard input broke off"));
}

#[test]
fn a_ranks_last_output_outlasts_its_gateways_pause() {
    end_while_the_gateway_is_paused("");
}

#[test]
fn a_ranks_last_output_outlasts_its_gateways_pause_without_a_shared_folder() {
    end_while_the_gateway_is_paused("--no-shared-folder");
}

fn end_while_the_gateway_is_paused(folder: &str) {
    let user = User::at("north");
    let (gate, count) = (user.gate(), user.lab.shared().join("count"));
    let flood = format!(
        "import os, select, time
count = os.write(1, b'up\\n')
while not os.path.exists('{gate}'): time.sleep(.05)
os.set_blocking(1, False)
while select.select([], [1], [], 2)[1]: count += os.write(1, b'x' * 99 + b'\\n')
open({count:?}, 'w').write(str(count))"
    );
    fs::write(user.path("flood.py"), flood).unwrap();
    let options = "-n 1 --sites east --outage-limit 600 --max-restarts 0";
    let mut job = user.start("job", &format!("{options} {folder} /usr/bin/python3 flood.py"));
    job.wait_for_lines(1);
    let rank = format!("/proc/{}", job.rank(0));
    user.lab.event(r#"{ do = "pause", what = "leader", site = "east" }"#);
    user.open_gate();
    wait_until("the rank has ended", || !fs::exists(&rank).unwrap());
    // Longer than a node waits for a process that a rank has left behind.
    thread::sleep(Duration::from_secs(7));
    user.lab.event(r#"{ do = "heal" }"#);
    job.expect_exit(0);
    assert_eq!(job.output().len().to_string(), fs::read_to_string(count).unwrap());
}

#[test]
fn an_empty_lock_file_may_be_emptied_again_while_the_job_runs() {
    let user = User::at("north");
    user.run(": >lock; touch -d 2020-01-01 lock");
    let script = format!("flock lock echo up; until [ -e {} ]; do sleep .05; done", user.gate());
    let mut job = user.start("job", &format!("-n 1 sh -c '{script}'"));
    job.wait_for_lines(1);
    user.run("flock 9 9>lock");
    user.open_gate();
    job.expect_exit(0);
}
