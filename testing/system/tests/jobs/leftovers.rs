//! What kernels make of their job's own files, and what of that a later kernel may find.

use crate::Workstation;

#[test]
fn a_kernel_can_write_to_its_copy_of_a_broadcast_file_or_a_box() {
    let workstation = Workstation::new();
    workstation.run("printf a >open; printf b >protected; chmod 444 protected; echo 2:3 >boxes");
    let copy =
        "for file; do cp $file own; test -n \"$(find own -perm -200)\"; cat own; rm own; done";
    let files = "-b a=open -b b=protected -b c=eight --crop c=u8:8:boxes";
    let job = format!("--tasks 1 --reduce concat {files} -- sh -ec '{copy}' sh {{a}} {{b}} {{c}}");
    workstation.expect(&job, b"abc");
}

#[test]
fn a_cache_keeps_only_what_attempts_that_counted_have_made_from_the_same_files() {
    let topology = gridspan_lab::testing::THREE_SITES.replace("nodes = 2", "nodes = 1");
    let workstation = Workstation::on(&topology);
    for folder in [".", "cuda", "$NUMBA_CACHE_DIR"] {
        let run = || {
            workstation.lab.wait_until_nodes_have_no_job();
            workstation.run(&format!(
                "gridspan run --tasks 1 --sites north --reduce concat -b model=model -o /dev/stdout -- \
                 sh -c 'cd $GRIDSPAN_CACHE; mkdir -p {folder}; cd {folder}; \
                 [ -e table ] && echo kept || cat $0 >table; cat table' {{model}}"
            ))
        };
        workstation.write("model", "old\n");
        assert_eq!([run(), run()], ["old\n", "kept\nold\n"]);
        workstation.write("model", "new\n");
        assert_eq!(run(), "new\n");
    }

    // Only an attempt that finds what a failed one has left writes anything.
    let script = "cat $GRIDSPAN_CACHE/half 2>/dev/null; echo half >$GRIDSPAN_CACHE/half";
    for place in ["--sites north", "--local"] {
        let job =
            format!("gridspan run --tasks 1 {place} --reduce concat -o out -- sh -c '{script}'");
        workstation.fails(&job, 1, &["wrote nothing"]);
    }
}

#[test]
fn a_warm_kernel_is_replaced_once_its_zipped_library_has_changed() {
    const SCRIPT: &str = "import os, socket, sys
sys.path.append(sys.argv[1]); import solver
channel = socket.socket(fileno=0)
while True:
    _, files, _, _ = socket.recv_fds(channel, 8, 3)
    if files: os.write(files[1], solver.VERSION)
    for file in files: os.close(file)
    channel.send(b'\\1')
";
    let topology = gridspan_lab::testing::THREE_SITES.replace("nodes = 2", "nodes = 1");
    let workstation = Workstation::on(&topology);
    workstation.write("script", SCRIPT);
    for version in ["old", "new"] {
        workstation.write("solver.py", format!("VERSION = b'{version}'"));
        let said = workstation.run(
            "/usr/bin/python3 -m zipfile -c solver.whl solver.py
             gridspan run --tasks 1 --sites west --warm --software none -b script=script -b wheel=solver.whl \
                 --reduce concat -o /dev/stdout -- /usr/bin/python3 -BS {script} {wheel}",
        );
        assert_eq!(said, version);
    }
}

#[test]
fn a_shell_finds_a_broadcast_file_whatever_the_users_folder_is_called() {
    let printed = crate::own_files::alone(
        "mkdir '/mnt/North Sea'; cd '/mnt/North Sea'; echo fast >model
         run --tasks 1 -b m=model -o /dev/stdout -- sh -c 'cat {m}'",
    );
    assert_eq!(printed, "fast\n");
}

#[test]
fn a_shells_variable_may_have_the_name_of_a_broadcast_file() {
    let script =
        "echo fast >model; run --tasks 1 -b m=model -o /dev/stdout -- sh -c 'm={m}; cat ${m}'";
    assert_eq!(crate::own_files::alone(script), "fast\n");
}

#[test]
fn every_folder_is_listed_in_the_order_of_its_names() {
    let workstation = Workstation::new();
    workstation.run("mkdir shots; cd shots; seq -w 3000 | shuf | xargs touch");
    let script = "seq -w 3000 >sorted; cp -r {shots} own
        for folder in {shots} own; do ls -U $folder | cmp - sorted; done
        find own -delete; own=/dev/shm/own; mkdir -p $own/b $own/c $own/a; echo $(ls -U $own) $(ls -f)";
    let job = format!("--tasks 1 --reduce concat -b shots=shots -- sh -ec '{script}'");
    workstation.expect(&job, b"a b c . .. sorted\n");
}

#[test]
fn a_cache_keeps_nothing_of_an_attempt_that_verify_has_rejected() {
    let topology = gridspan_lab::testing::THREE_SITES.replace("nodes = 2", "nodes = 1");
    let workstation = Workstation::on(&topology);
    let job = |options: &str| {
        format!(
            "gridspan run --tasks 1 --reduce concat -o /dev/stdout {options} -- \
             sh -c 'cd $GRIDSPAN_CACHE; [ -e table ] || echo ${{RIGHT:-$GRIDSPAN_SITE}} >table; cat table'"
        )
    };
    workstation.fails(&job("--sites north,west --verify all"), 1, &["different outputs"]);
    workstation.lab.wait_until_nodes_have_no_job();
    assert_eq!(workstation.run(&job("--sites west -x RIGHT=right")), "right\n");
}
