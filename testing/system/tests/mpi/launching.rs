//! Where ranks run, what they are given, and how they reach each other.

use std::{fs, iter::successors};

use gridspan_lab::testing::{site, wait_until};

use crate::{MPIS, SOURCES, User, signal};

/// Without this, a site that is silent for a moment at the submission rightly gives way to another.
const TWO_SITES: &str = "--sites north,east";

fn hellos(sites: [&str; 4]) -> Vec<String> {
    sites.iter().enumerate().map(|(rank, site)| format!("rank {rank} of 4 at {site}")).collect()
}

#[test]
fn both_mpis_make_one_world_of_three_sites() {
    let user = User::at("north");
    for mpi in MPIS {
        user.compile("mpicc", mpi, "trials.c", "trials");
        let plain = format!("-n 4 {TWO_SITES} ./trials hello");
        assert_eq!(user.mpirun(&plain), hellos(["north", "north", "east", "east"]));
        // It needs every site, so none can give way, and their order is the scheduler's own.
        let sites = user.mpirun("-n 6 sh -c 'echo $GRIDSPAN_RANK $GRIDSPAN_SITE'");
        assert_eq!(sites, ["0 north", "1 north", "2 east", "3 east", "4 west", "5 west"]);
        // Behind a shell, which MPI it needs cannot be known beforehand.
        let wrapped = user
            .mpirun("-np 4 --sites north,east,west --map-by round-robin sh -c './trials hello'");
        assert_eq!(wrapped, hellos(["north", "east", "west", "north"]));
        // Its node knows a rank by descent, whatever group or session a wrapper has moved it to.
        let moved =
            &format!("-n 4 {TWO_SITES} sh -c 'timeout 200 setsid -w ./trials hello; exit $?'");
        assert_eq!(user.mpirun(moved), hellos(["north", "north", "east", "east"]));
        let orphaned =
            &format!("-n 4 {TWO_SITES} sh -c '( (sleep 0.2; exec ./trials hello) &) | cat'");
        assert_eq!(user.mpirun(orphaned), hellos(["north", "north", "east", "east"]));

        let crossed = || ["north", "west"].map(|from| user.lab.bytes_between(from, "east"));
        let before: u64 = crossed().iter().sum();
        user.mpirun("-n 6 --map-by round-robin ./trials talk");
        let bytes = crossed().iter().sum::<u64>() - before;
        assert!(bytes > 8 << 20, "{mpi}: two ranks took 4 MiB each, over only {bytes} bytes");

        user.mpirun("-n 3 ./trials eager");

        for used in user.mpirun("-n 4 --map-by round-robin ./trials idle") {
            assert!(used.parse::<u32>().unwrap() < 150, "{mpi}: {used} ms of a core spent waiting");
        }
    }
}

#[test]
fn cpp_fortran_and_python_run_unchanged() {
    let user = User::at("east");
    for mpi in MPIS {
        for (compiler, source) in [("mpicxx", "ring.cpp"), ("mpif90", "ring.f90")] {
            user.compile(compiler, mpi, source, "ring");
            assert_eq!(user.mpirun("-n 6 ./ring"), ["5 15"], "{source} with {mpi}");
        }
    }
    user.run(&format!("cp {SOURCES}/ring.py ."));
    assert_eq!(user.mpirun("-n 6 --map-by round-robin /usr/bin/python3 ring.py"), ["5 15"]);
}

#[test]
fn ranks_get_input_variables_and_the_working_directory() {
    let user = User::at("east");
    let counts =
        user.run("seq 400000 | gridspan mpirun -n 3 sh -c 'echo $GRIDSPAN_RANK $(wc -l)' | sort");
    assert_eq!(counts, "0 400000\n1 0\n2 0\n");
    let script =
        "A=1 B=2 gridspan mpirun -n 1 -x A -x C=3 sh -c 'echo $A$B$C; echo oops >&2' 2>errors";
    assert_eq!((user.run(script), user.read("errors").ends_with("oops\n")), ("123\n".into(), true));

    user.run("mkdir job; echo here > job/unsent");
    let script = "cd job; gridspan mpirun --map-by site -n 3 --sites north,east sh -c 'echo $GRIDSPAN_SITE $(cat unsent)' | sort";
    assert_eq!(user.run(script), "east here\nnorth here\nnorth here\n");

    let lines = user.mpirun("-n 6 sh -c 'seq -f $GRIDSPAN_RANK-%g 20000'");
    let expected = (0..6).flat_map(|rank| (1..=20000).map(move |line| format!("{rank}-{line}")));
    let mut expected: Vec<_> = expected.collect();
    expected.sort();
    assert!(lines == expected, "lines were lost or cut");
}

#[test]
fn a_path_through_a_link_to_the_working_directory_leads_into_the_shared_folder() {
    let user = User::at("east");
    user.run("mkdir job; echo coarse >job/mesh");
    let script = "link=$(mktemp -u); ln -s $PWD/job $link; cd $link; MESH_PATH=$PWD/mesh gridspan mpirun -n 1 \
                  sh -c 'echo fine >mesh; cat $0 $MESH_PATH' $PWD/mesh";
    assert_eq!(user.run(script), "fine\nfine\n");

    // These links are not the shell's way to the folder, and one leads to a share.
    user.run("mkdir shared; echo coarse >job/mesh; echo coarse >shared/mesh");
    let script = "links=$(mktemp -d); ln -s $PWD/job $PWD/shared/mesh $links; cd job; \
                  gridspan mpirun -n 1 --share ../shared \
                  sh -c 'echo fine | tee mesh >../shared/mesh; cat $0 $1' $links/job/mesh $links/mesh";
    assert_eq!(user.run(script), "fine\nfine\n");
}

#[test]
fn a_lock_on_a_folder_that_other_nodes_would_not_see_fails_the_job() {
    let user = User::at("east");
    user.run("mkdir results");
    let job = |options: &str, locked: &str| {
        let script = format!("env -u LD_PRELOAD flock {locked} true || true");
        user.run(&format!("gridspan mpirun {options} sh -c '{script}' 2>&1; echo exit $?"))
    };
    let said = job("-n 2 --map-by round-robin", "results");
    assert!(said.contains("lock a file in that folder") && said.ends_with("exit 1\n"), "{said}");
    let others = "results/lock flock /tmp";
    for said in [job("-n 2 --map-by round-robin", others), job("-n 1", "results")] {
        assert!(!said.contains("flock") && said.ends_with("exit 0\n"), "{said}");
    }
}

#[test]
fn ctrl_c_ends_every_rank_at_every_site() {
    let user = User::at("north");
    user.compile("mpicc", "mpich", "steps.c", "steps");
    // Under `timeout` the program has a process group of its own.
    let script = "sleep 600 & timeout 600 ./steps call 2 /never; true";
    let mut job = user.start("long", &format!("-n 6 sh -c '{script}'"));
    job.wait_for_lines(6);
    assert!(job.processes("GRIDSPAN_RESTARTS=0").len() >= 6);
    signal(job.command.id() as i32, libc::SIGINT);
    job.expect_exit(130);
    wait_until("no rank is left", || job.processes("GRIDSPAN_RESTARTS=0").is_empty());
    assert_eq!(job.status()["state"], "cancelled");
}

#[test]
fn a_node_keeps_no_files_of_pmix_that_its_death_would_leave_behind() {
    let user = User::at("north");
    user.compile("mpicc", "openmpi", "steps.c", "steps");
    let job = user.start("long", "-n 2 ./steps call 2 /never");
    job.wait_for_lines(2);
    let read = |process: &i32, file| fs::read_to_string(format!("/proc/{process}/{file}")).ok();
    let parent = |process: &i32| {
        read(process, "status")?.lines().find_map(|it| it.strip_prefix("PPid:\t"))?.parse().ok()
    };
    let has_pmix = |process: &i32| read(process, "maps").is_some_and(|it| it.contains("libpmix"));
    let mut ancestors = successors(parent(&job.rank(0)), parent);
    let node = ancestors.find(has_pmix).unwrap();
    let all = procfs::process::all_processes().unwrap().flatten().map(|it| it.pid);
    let family = Vec::from_iter(all.filter(|it| *it == node || parent(it) == Some(node)));
    assert!(family.iter().any(|it| read(it, "comm").is_some_and(|it| it == "gridspan-helper\n")));
    assert!(!family.iter().flat_map(|it| read(it, "maps")).any(|it| it.contains("/pmix_dstor")));
}

#[test]
fn jobs_of_both_kinds_wait_for_nodes_that_ranks_hold_unless_those_ranks_submitted_them() {
    let user = User::at("north");
    let divisible =
        format!("--input north:{} --split bytes:1 --reduce concat", user.path("in").display());
    user.run("printf abcdefgh > in");
    let inner = format!("[ $GRIDSPAN_RANK = 5 ] && gridspan run --id inner {divisible} -- cat");
    let wait = format!("echo up; until [ -e {} ]; do sleep .05; done", user.gate());
    let mut holder = user.start("holder", &format!("-n 6 sh -c '{inner}; {wait}'"));
    holder.wait_for_lines(6);
    assert_eq!(user.run("gridspan fetch inner -o inner.bin; cat inner.bin"), "abcdefgh");

    let mut next = user.start("next", "-n 1 true");
    user.run(&format!("gridspan submit --id outer {divisible} -- cat"));
    wait_until("the next job waits", || next.status()["elapsed_s"].as_f64() > Some(3.0));
    // Neither could say so again, once it had run.
    wait_until("it says why", || {
        next.status()["waiting_for"] == "0 of the 1 slots that it needs are free"
    });
    wait_until("so does the other", || {
        user.run("gridspan status outer").contains("running, 0 of 8 chunks")
    });
    user.open_gate();
    holder.expect_exit(0);
    next.expect_exit(0);
    user.run("gridspan wait outer");
}

#[test]
fn ranks_start_only_once_their_nodes_have_finished_their_chunks() {
    let user = User::at("north");
    let busy = user.lab.shared().join("busy").display().to_string();
    let kernel = format!(
        "touch {busy}; until [ -e {} ]; do sleep .05; done; rm -f {busy}; cat",
        user.gate()
    );
    user.run(&format!("printf a > in; gridspan submit --input in --split bytes:1 --reduce concat -- sh -c '{kernel}'"));
    wait_until("the chunk is running", || std::path::Path::new(&busy).exists());
    let mut job = user.start("all", &format!("-n 6 sh -c '! [ -e {busy} ]'"));
    let ready_at_s = || {
        let status = job.status();
        status["elapsed_s"]
            .as_f64()
            .filter(|_| status["waiting_for"] == "its nodes are getting ready")
    };
    let mut placed_s = None;
    wait_until("the job has been placed, and has waited", || {
        ready_at_s().is_some_and(|now_s| now_s > *placed_s.get_or_insert(now_s) + 2.0)
    });
    user.open_gate();
    job.expect_exit(0);
}

#[test]
fn the_tunnel_joins_only_the_ranks_of_one_job() {
    let user = User::at("north");
    let knock =
        format!("-n 2 {TWO_SITES} --map-by round-robin /usr/bin/python3 {SOURCES}/knock.py");
    let mut first = user.start("first", &format!("{knock} {}", user.gate()));
    first.wait_for_lines(1);
    let output = first.output();
    let ["welcome", address, socket] = output.split_whitespace().collect::<Vec<_>>()[..] else {
        panic!("a rank could not reach another of its job: {output}");
    };
    let second = user.mpirun(&format!("{knock} / {address}"));
    assert!(second[0].starts_with("refused welcome"), "{second:?}");

    // On the rank's own host, a process that is not the rank asks its node for the world.
    let ask = format!(
        "import socket; s = socket.socket(socket.AF_UNIX); s.connect('\\0{socket}'); print('found')\n\
         s.sendall(bytes([1, 0, 0, 0, 0])); s.recv(1) and print('answered')"
    );
    let hosts = ["host0", "host1"].map(|host| {
        let mut stranger =
            user.lab.exec_on(site("north"), host.parse().unwrap(), "/usr/bin/python3");
        String::from_utf8(stranger.args(["-c", &ask]).output().unwrap().stdout).unwrap()
    });
    assert_eq!(hosts.concat(), "found\n");
    user.open_gate();
    first.expect_exit(0);
}

#[test]
fn within_a_site_a_rank_reaches_its_own_job_and_not_another() {
    let user = User::at("north");
    let knock = format!("/usr/bin/python3 {SOURCES}/knock.py");
    let mut first = user
        .start("first", &format!("-n 2 {TWO_SITES} --map-by round-robin {knock} {}", user.gate()));
    first.wait_for_lines(1);
    let output = first.output();
    let address = output.split_whitespace().nth(1).unwrap();
    // The first job's listener is at `east`, and so is one rank of the second.
    let second =
        user.mpirun(&format!("-n 2 --sites east,west --map-by round-robin {knock} / {address}"));
    assert!(second[0].starts_with("refused welcome"), "{second:?}");
    user.open_gate();
    first.expect_exit(0);
}

#[test]
fn ranks_bring_their_own_software() {
    let user = User::at("north");
    user.run(&format!(
        "mkdir -p app/bin app/lib; mpicc.mpich -shared -fPIC -o app/lib/libtrials.so {SOURCES}/trials.c
         mpicc.mpich -o app/bin/trials -Lapp/lib -ltrials"
    ));
    for program in ["trials", "app/bin/trials"] {
        let said = user.mpirun(&format!("-n 4 {TWO_SITES} --software app {program} hello"));
        assert_eq!(said, hellos(["north", "north", "east", "east"]));
    }
    user.run("sed -i 's/GLIBC_2\\.34/GLIBC_2.99/' app/bin/trials");
    user.fails("-n 4 --software app trials hello", 2, "the software needs 2.99");
}

#[test]
fn a_job_that_a_rank_submits_has_the_files_that_the_rank_sees_and_obeys_their_export() {
    let user = User::at("north");
    let rank = r#"
        job() { gridspan run --input "$1" --split file --reduce concat -o out -- cat >/dev/null 2>&1; }
        try() { job "$1" && echo "$1 $(cat out)" || echo "$1 exit $?"; }
        # Text would be copied to the site's disks after a while, as a log is.
        printf 'ne\0' >changed; printf 'new\0' >added2; rm removed2; printf old >rewritten; mv other moved
        for input in same changed 'added*' 'removed*' rewritten moved; do try "$input"; done
        gridspan run --tasks 24 -b model=../model --reduce concat -o out -- \
            sh -c 'sleep .2; echo $GRIDSPAN_SITE' >/dev/null && sort -u out
    "#;
    user.run("mkdir work; echo secret >model; echo 'sites = [\"north\"]' >gridspan-export.toml");
    for name in ["same", "changed", "added1", "removed1", "removed2", "rewritten", "moved"] {
        fs::write(user.path("work").join(name), "old").unwrap();
    }
    fs::write(user.path("work/other"), "new").unwrap();
    fs::write(user.path("work/rank"), rank).unwrap();
    let said = user.run("cd work; timeout 300 gridspan mpirun -n 1 --sites north sh rank");
    let refused =
        ["changed", "added*", "removed*"].map(|input| format!("{input} exit 2\n")).concat();
    assert_eq!(said, format!("same old\n{refused}rewritten old\nmoved exit 2\nnorth\n"));
    user.run("echo 'sites = [\"north\", \"east\"]' >gridspan-export.toml");
    let job = "gridspan run --tasks 1 -b model=../model --reduce concat -o out --sites";
    let rank = format!("for site in west east; do {job} $site -- cat {{model}} >&2; echo $?; done");
    let said =
        user.run(&format!("cd work; timeout 300 gridspan mpirun -n 1 --sites east sh -c '{rank}'"));
    assert_eq!(said, "3\n0\n");
    user.run("echo 'sites = [\"north\"]' >gridspan-export.toml");

    let rank = r#"
        job="--split file --reduce concat"
        try() { name=$1; shift; gridspan "$@" >/dev/null 2>&1; echo "$name $?"; }
        for id in same shot; do
            gridspan submit --id $id --input $id $job -- sleep 600 >&2 && gridspan cancel $id >&2
        done
        printf 'ne\0' >shot; mv model earlier; rm $1/bad
        try unchanged resume same; gridspan cancel same >&2
        try corrected resume shot
        try model run --tasks 1 -b model=model --reduce concat -o out -- cat {model}
        try pattern run --tasks 1 -b 'model=sam*' --reduce concat -o out -- cat {model}
        try share run --input "$1/*" $job -o out -- cat
    "#;
    fs::write(user.path("work/rank"), rank).unwrap();
    user.run("mkdir survey; for name in survey/good survey/bad work/shot work/model; do printf old >$name; done");
    let job = "timeout 300 gridspan mpirun -n 1 --sites north --share $survey sh rank $survey";
    let said = user.run(&format!("survey=$PWD/survey; cd work; {job}"));
    assert_eq!(said, "unchanged 0\ncorrected 2\nmodel 2\npattern 0\nshare 2\n");
}

#[test]
fn a_ranks_job_reads_no_older_model_than_the_rank_has_wherever_the_rank_runs() {
    let user = User::at("north");
    let rank = r#"
        job() { gridspan run --sites north --tasks 1 -b par=par --reduce concat -o out -- \
            sh -c 'head -c 1 $(cat {par})' >/dev/null 2>&1 && cat out || printf refused; }
        job; printf '1\0' >model; job
    "#;
    fs::write(user.path("rank"), rank).unwrap();
    for site in ["north", "east"] {
        user.run(r"printf '0\0' >model; echo $PWD/model >par");
        assert_eq!(user.mpirun(&format!("-n 1 --sites {site} sh rank")), ["0refused"], "{site}");
    }
}

#[test]
fn a_ranks_job_attaches_to_one_whose_input_is_gone_unless_the_ranks_have_made_that_anew() {
    let user = User::at("north");
    let job = "gridspan run --id image --input shots --split file --reduce concat -o image -- cat";
    user.run(&format!("echo monday >shots; {job}; rm shots image"));
    let rank = format!("{job} >&2 && cat image; echo tuesday >shots; {job} >&2 || echo refused");
    fs::write(user.path("rank"), rank).unwrap();
    assert_eq!(user.mpirun("-n 1 --sites north sh rank"), ["monday", "refused"]);
}

#[test]
fn an_id_knows_the_inputs_of_the_jobs_that_its_ranks_have_submitted() {
    let user = User::at("north");
    user.lab.run("east", "mkdir shots; echo monday >shots/1");
    let shots = user.lab.run("east", "printf %s $PWD/shots");
    let rank = format!(
        "gridspan run --input 'east:{shots}/*' --split file --reduce concat -o image -- cat >&2; cat image"
    );
    fs::write(user.path("rank"), rank).unwrap();
    let job = "--id night -n 1 --sites north sh rank";
    assert_eq!([user.mpirun(job), user.mpirun(job)], [["monday"]; 2]);
    user.lab.run("east", "echo tuesday >shots/2");
    user.fails(job, 2, "shots/*");
    user.lab.run("east", "rm shots/2");
    assert_eq!(user.mpirun(job), ["monday"]);
    user.lab.run("east", "echo wednesday >shots/1");
    user.fails(job, 2, "shots/*");
}
