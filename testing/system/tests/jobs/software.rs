//! A job brings its own software, since sites share none.

use std::{collections::BTreeSet, fs};

use gridspan_lab::testing::{THREE_SITES, TestLab, site};

use crate::{BINARY, EIGHT, Workstation};

/// Away from the user's site, which alone can see the user's files.
const FAR: &str = "--sites east,west";

/// A program that needs its folder's library, and prints its input in capitals.
const TOOL: &str = r#"mkdir -p tool/bin tool/lib
    echo 'int raise_it(int c) { return c - 32; }' | cc -shared -fPIC -xc -o tool/lib/libraise.so -
    echo 'int getchar(void), putchar(int), raise_it(int); int main(void) { putchar(raise_it(getchar())); }' |
        cc -xc -o tool/bin/shout - -Ltool/lib -lraise"#;

/// A root file system with the host's `sh` and `cat`, and no other program.
const ROOT: &str = r#"mkdir -p root/etc root/bin && printf X > root/etc/os-release
    cp -L /bin/sh /bin/cat root/bin
    cp -L --parents $(ldd /bin/sh /bin/cat | grep -o '/[^ ]*\.so[^ ]*' | sort -u) root"#;

fn lines(workstation: &Workstation, job: &str) -> BTreeSet<String> {
    workstation
        .run(&format!("gridspan run {EIGHT} -o lines {job} >&2 && cat lines"))
        .lines()
        .map(String::from)
        .collect()
}

/// Where and when the software's `table` was unpacked, as each kernel of a job finds it. No kernel
/// ends until both of west's hosts have had one.
fn copies_at_west(workstation: &Workstation, software: &str, id: &str) -> BTreeSet<String> {
    let notes = workstation.outside(id).display().to_string();
    let kernel = format!(
        "stat -c \"%n %w\" $GRIDSPAN_SOFTWARE/table >>{notes} || exit; touch {notes}-$(uname -n); \
         until [ -e {notes}-west-host0 -a -e {notes}-west-host1 ]; do sleep .05; done; cat"
    );
    workstation.run(&format!(
        "timeout 120 gridspan run {EIGHT} --sites west --software {software} -- sh -c '{kernel}'"
    ));
    fs::read_to_string(notes).unwrap().lines().map(String::from).collect()
}

#[test]
fn sites_share_no_software_so_a_folder_or_an_archive_of_it_travels() {
    let workstation = Workstation::new();
    workstation.run(TOOL);
    let installed =
        format!("-x LD_LIBRARY_PATH=$PWD/tool/lib {EIGHT} -o out -- env $PWD/tool/bin/shout");
    workstation.run(&format!("gridspan run --sites north {installed}"));
    workstation.fails(
        &format!("gridspan run --site-files {FAR} {installed}"),
        1,
        &["No such file"],
    );
    workstation.run(&format!("gridspan run {FAR} {installed} && grep -x ABCDEFGH out"));

    workstation.run(
        "tar czf tool.tgz tool; tar -C tool -cf tool.tar .; python3 -m zipfile -c tool.zip tool",
    );
    for software in ["tool", "tool.tgz", "tool.tar", "tool.zip"] {
        workstation.expect(&format!("{EIGHT} {FAR} --software {software} -- shout"), b"ABCDEFGH");
    }
    workstation.expect(&format!("{EIGHT} {FAR} --software tool -- tool/bin/shout"), b"ABCDEFGH");
    let script = "sh -c '$GRIDSPAN_SOFTWARE/bin/shout; ! touch {software}/bin/new'";
    workstation.run(&format!("gridspan run {EIGHT} {FAR} --software tool -o out -- {script}"));
}

#[test]
fn software_is_unpacked_once_a_host_even_for_a_later_job() {
    let topology = THREE_SITES.replace("nodes = 2", "nodes = 4");
    let workstation = Workstation::on(&topology);
    workstation.run("mkdir big; echo > big/table");
    let first = copies_at_west(&workstation, "big", "first");
    assert_eq!(first.len(), 2, "four nodes on two hosts: {first:?}");
    workstation.run("touch big/table; mv big moved; mv moved big");
    assert_eq!(copies_at_west(&workstation, "big", "second"), first);

    // A large one is packed once too, and neither a changed file nor a damaged archive is used.
    let run = |change: &str| {
        let job = "--local --tasks 1 --reduce concat --software big -o /dev/stdout";
        workstation.run(&format!(
            "{change}; touch -d @1 big/table; XDG_CACHE_HOME=$PWD/cache gridspan run {job} -- \
             cat {{software}}/table; stat -c ' %i %y' cache/gridspan/software/*/archive"
        ))
    };
    let packed = run("truncate -s 9M big/padding; printf a >big/table");
    assert!(packed.starts_with("a ") && run(":") == packed, "{packed}");
    assert!(run("truncate -s 20 cache/gridspan/software/*/archive").starts_with("a "));
    assert!(run("printf b >big/table").starts_with("b "));
}

#[test]
fn a_host_fetches_software_again_only_if_its_copy_has_changed() {
    let workstation = Workstation::on(&THREE_SITES.replace("nodes = 2", "nodes = 1"));
    workstation.run("mkdir tool; echo good > tool/table");
    let run = || {
        let kernel = "sh -c 'echo $(cat {software}/table) {software}/table'";
        let said = lines(&workstation, &format!("--sites west --software tool -- {kernel}"));
        let table =
            said.first().filter(|_| said.len() == 1).and_then(|line| line.strip_prefix("good "));
        table.unwrap_or_else(|| panic!("{said:?}")).to_owned()
    };
    let fetches = || {
        let ways = ["a file has arrived", "a file has come from the cache"];
        ways.iter().map(|message| workstation.lab.logged(message).len()).sum::<usize>()
    };
    let table = run();
    gridspan_lab::testing::wait_until("the first fetch is logged", || fetches() == 1);
    assert_eq!(run(), table);
    assert_eq!(fetches(), 1);

    fs::write(table, "evil\n").unwrap();
    run();
    gridspan_lab::testing::wait_until("it is fetched again", || fetches() > 1);
}

#[test]
fn a_virtual_environment_runs_away_from_where_it_was_made() {
    let workstation = Workstation::new();
    // The first has the system's Python, and the second one that only this site has.
    workstation.run(
        r#"/usr/bin/python3 -m venv --without-pip system
        real=$(realpath /usr/bin/python3); mkdir -p own/bin own/lib
        cp $real own/bin; cp -rL /usr/lib/$(basename $real) own/lib
        own/bin/python3* -m venv --without-pip private
        for it in system private; do
            echo 'def shout(): print(input().upper(), end="")' > $(echo $it/lib/*/site-packages)/loud.py
            $it/bin/python -m py_compile $it/lib/*/site-packages/loud.py
            printf '#!%s\nimport loud; loud.shout()\n' $PWD/$it/bin/python > $it/bin/shout
            chmod +x $it/bin/shout; tar czf $it.tgz $it
        done"#,
    );
    for software in ["system", "private", "private.tgz"] {
        workstation.expect(&format!("{EIGHT} {FAR} --software {software} -- shout"), b"ABCDEFGH");
    }
    let ask =
        "python -v -c 'import loud, os; print(os.__file__)' 2>&1 | grep -e 'loud.*matches' -e ^/";
    let said = Vec::from_iter(lines(
        &workstation,
        &format!("{FAR} --software private -- sh -c \"{ask}\""),
    ))
    .concat();
    assert!(said.contains("/.python/lib/") && said.contains("matches"), "{said}");
}

#[test]
fn a_job_is_resumed_and_attached_to_after_an_import_has_written_bytecode() {
    let workstation = Workstation::new();
    workstation.run(
        "/usr/bin/python3 -m venv --without-pip env; echo bad >shot
         for it in one two; do echo >$(echo env/lib/*/site-packages)/$it.py; done",
    );
    let import = |name| workstation.run(&format!("env/bin/python -E -c 'import {name}'"));
    let job = "gridspan run --id night -i shot --split file --reduce concat -o out --software env -- grep good";
    let ranks =
        "mkdir -p ranks; cd ranks; gridspan mpirun --id ranks -n 1 ../env/bin/python -c pass";
    workstation.fails(job, 1, &[]);
    workstation.run(ranks);
    import("one");
    workstation.run("echo good >shot; gridspan resume night; gridspan wait night");
    import("two");
    workstation.run(&format!("{job}; {ranks}"));
    workstation.run("echo pass >$(echo env/lib/*/site-packages)/two.py");
    workstation.fails(job, 2, &["different job"]);
}

#[test]
fn a_job_is_resumed_and_attached_to_after_an_import_in_its_broadcast_folder() {
    let workstation = Workstation::new();
    workstation.run("mkdir code; echo >code/one.py; echo >code/two.py; echo bad >shot");
    let import = |name| {
        workstation.run(&format!(
            "cd code; /usr/bin/python3 -E -c 'import {name}'; ls __pycache__/{name}.*"
        ))
    };
    let job = "gridspan run --id night -i shot --split file --reduce concat -o out -b code=code -- grep good";
    workstation.fails(job, 1, &[]);
    import("one");
    workstation.run("echo good >shot; gridspan resume night; gridspan wait night");
    import("two");
    workstation.run(job);
    workstation.fails(&format!("{job} -"), 2, &["different job"]);
    workstation.run("echo pass >code/two.py");
    workstation.fails(job, 2, &["different job"]);
    workstation.fails("gridspan resume night", 2, &["has changed"]);
}

/// The archive is laid out as conda-pack 0.9 does it.
#[test]
fn a_packed_conda_environment_is_given_its_new_prefix_and_activated() {
    let workstation = Workstation::new();
    let long = format!("/opt/{}", "placehold_".repeat(25));
    workstation.run(&format!(
        r#"mkdir -p env/bin env/share env/conda-meta env/etc/conda/activate.d
        printf 1 > env/share/one; echo 'export THREE=3' > env/etc/conda/activate.d/three.sh
        echo 'int system(const char *); int main(void) {{ return !!system("cat {long}/share/one"); }}' | cc -xc -o env/bin/one -
        printf '#!/bin/sh\n/opt/anaconda1anaconda2anaconda3/bin/one; printf $THREE\n' > env/bin/both; chmod +x env/bin/both
        cat > env/bin/conda-unpack <<END
_prefix_records = [
('bin/one', '{long}', 'binary'),
('bin/both', '/opt/anaconda1anaconda2anaconda3', 'text')
]
END
        tar -C env -czf env.tar.gz ."#
    ));
    workstation
        .expect(&format!("{EIGHT} {FAR} --software env.tar.gz -- both"), "13".repeat(8).as_bytes());
}

#[test]
fn software_that_nodes_refuse_fails_its_job_and_evicts_nobody_elses() {
    let workstation = Workstation::new();
    workstation.run(
        r#"mkdir -p sound env/bin; echo >sound/table; printf e >env/note
        (echo '_prefix_records = ['; seq 60 | sed "s/.*/('note', 'e', 'text'),/"; echo ]) >env/bin/conda-unpack"#,
    );
    let before = copies_at_west(&workstation, "sound", "before");
    let refused =
        format!("timeout 120 gridspan run {EIGHT} -o out --sites west --software env -- cat");
    workstation.fails(&refused, 1, &["into note too often"]);
    assert_eq!(copies_at_west(&workstation, "sound", "after"), before);
}

#[test]
fn a_user_is_told_which_keys_a_broadcast_folder_is_sent_without() {
    let said = Workstation::new().run(&format!(
        "mkdir -p model/.aws; touch model/vp model/.netrc; \
         gridspan run {EIGHT} -o out -b model=model -- cat 2>&1"
    ));
    assert!(said.contains("warning: --broadcast model is sent without .aws, .netrc"), "{said}");
}

#[test]
fn a_root_file_system_is_entered_and_hides_the_hosts_own() {
    let workstation = Workstation::new();
    workstation.run(&format!("{ROOT}; printf m > model; tar -C root -cf root.tar ."));
    let script =
        "/bin/sh -c 'cat - /etc/os-release $0 >kept && cat kept && ! [ -e /usr/bin/ls ]' {model}";
    let expected: Vec<u8> = b"abcdefgh".iter().flat_map(|&it| [it, b'X', b'm']).collect();
    for software in ["root", "root.tar"] {
        workstation.expect(
            &format!("{EIGHT} {FAR} -b model=model --software {software} -- {script}"),
            &expected,
        );
    }
    workstation.run(&format!("gridspan run {EIGHT} --software root -o out --allow-empty -- sh -c '! (echo >/etc/new || echo >/bin/cat)'"));
}

#[test]
fn an_image_file_runs_only_at_the_site_that_names_a_wrapper() {
    // Enters a SquashFS image with Debian's tools, as Apptainer would with its own.
    let enter = r#"image=$0; unsquashfs -q -n -d inside $image >&2 && exec unshare --user --root=inside "$@""#;
    let wrapper = ["sh", "-c", enter, "{image}"].map(String::from).to_vec();
    let lab = TestLab::up_with(BINARY, THREE_SITES, |options| {
        options.node_configs.entry(site("west")).or_default().wrapper = wrapper;
    });
    let workstation = Workstation { lab };
    workstation.run(&format!(
        "printf abcdefgh > eight; {ROOT}; mksquashfs root root.sqfs -quiet -no-progress"
    ));
    let job = "--software root.sqfs -- sh -c 'cat /etc/os-release; echo $GRIDSPAN_SITE'";
    assert_eq!(lines(&workstation, &format!("--id image {job}")), ["Xwest".to_owned()].into());
    assert!(
        workstation
            .run("gridspan logs image")
            .contains("2 nodes are left out: each has no wrapper")
    );
    workstation.run("head -c 5000 root.sqfs > short.sqfs");
    workstation.fails(
        &format!("gridspan run {EIGHT} -o out --software short.sqfs -- cat"),
        2,
        &["cut short"],
    );
}

#[test]
fn what_a_kernel_in_an_image_leaves_in_tmpdir_is_neither_collected_nor_warned_of() {
    let lab = TestLab::up_with(BINARY, THREE_SITES, |options| {
        options.node_configs.entry(site("west")).or_default().wrapper = vec!["env".into()];
    });
    let workstation = Workstation { lab };
    workstation.run(&format!("{ROOT}; mksquashfs root root.sqfs -quiet -no-progress; mkdir got"));
    let job = "gridspan run --tasks 8 --sites west --software root.sqfs";
    let kernel = "sh -ec 'test ! -e $TMPDIR/work; echo 1 >$TMPDIR/work; echo 2 >$GRIDSPAN_CHUNK'";
    for glob in ["[0-7]", "*"] {
        let command = format!("{job} --collect '{glob}' -o got -- {kernel}");
        let said = workstation.fails(&command, 0, &[]);
        assert!(!said.contains("not collected"), "{said}");
        assert_eq!(workstation.run("ls -A got | xargs; rm got/*"), "0 1 2 3 4 5 6 7\n");
    }
}

#[test]
fn software_that_is_missing_damaged_or_for_other_machines_makes_no_job() {
    let workstation = Workstation::new();
    workstation.run(&format!(
        r#"{TOOL}; tar czf tool.tgz tool; tar cf tool.tar tool; mkdir empty
        head -c 2000 tool.tgz > short.tgz; head -c 1024 tool.tar > short.tar
        cp -r tool newer; sed -i 's/GLIBC_2\.34/GLIBC_2.99/' newer/bin/shout
        cp -r tool arm; for it in arm/*/*; do printf '\267' | dd of=$it bs=1 seek=18 conv=notrunc; done
        mkdir -p old/bin; printf 'home = /usr/bin\nversion = 3.2.1\n' > old/pyvenv.cfg"#
    ));
    for (software, words) in [
        ("missing", "--software missing: No such file"),
        ("empty", "--software empty: it is empty"),
        ("short.tgz", "--software short.tgz: it is damaged"),
        ("short.tar", "--software short.tar: the archive is cut short"),
        ("eight", "neither a folder, an archive nor an image file"),
        ("newer", "the software needs 2.99"),
        ("arm", "is built for aarch64"),
        ("old", "lacks /usr/bin/python3.2"),
    ] {
        let said = workstation.fails(
            &format!("gridspan run {EIGHT} --id it -o out --software {software} -- shout"),
            2,
            &[words],
        );
        assert_eq!(said.lines().count(), 1, "{said}");
        workstation.fails("gridspan status it", 2, &["no job"]);
    }
}

#[test]
fn a_job_is_not_resumed_or_attached_to_with_other_software() {
    let workstation = Workstation::new();
    let kernel =
        format!("sh -c '[ -e {} ] && cat {{software}}/gain'", workstation.gate().display());
    let job = format!("gridspan run --id job {EIGHT} -o out --software tool -- {kernel}");
    workstation.fails(&format!("mkdir tool; printf 1 > tool/gain; {job}"), 1, &["failed"]);
    workstation.open_gate();
    workstation.fails("printf 2 > tool/gain; gridspan resume job", 2, &["tool: it has changed"]);
    workstation.fails(&job, 2, &["--id job"]);
    workstation.run(&format!("printf 1 > tool/gain; gridspan resume job && {job}"));
    assert_eq!(workstation.read("out"), b"11111111");
}

#[test]
fn a_folder_is_broadcast_with_what_its_links_lead_to() {
    let workstation = Workstation::new();
    workstation.run("mkdir -p grids/deep; printf 1 > grids/deep/a; printf 2 > b; ln -s ../b grids/b; ln -s $PWD/grids/deep grids/c");
    let job =
        format!("{EIGHT} {FAR} -b grids=grids -- cat {{grids}}/deep/a {{grids}}/b {{grids}}/c/a");
    workstation.expect(&job, "121".repeat(8).as_bytes());
    workstation.run("rm b");
    workstation.fails(
        &format!("gridspan run -o out {job}"),
        2,
        &["--broadcast grids: the link b leads nowhere"],
    );
}

#[test]
fn software_that_rots_on_a_host_spoils_no_chunk() {
    let no_memory = ("GRIDSPAN_HOST_MEMORY".into(), "/nowhere".into());
    let lab = TestLab::up_with(BINARY, THREE_SITES, |it| it.environment.push(no_memory));
    let workstation = Workstation { lab };
    workstation.write("eight", b"abcdefgh");
    survive_damage(&workstation, false);
}

#[test]
fn software_in_memory_cannot_be_changed_unnoticed() {
    survive_damage(&Workstation::new(), true);
}

fn survive_damage(workstation: &Workstation, is_in_memory: bool) {
    workstation.run("mkdir -p tool; printf good > tool/table");
    let (gate, places) = (workstation.gate().display().to_string(), workstation.outside("places"));
    let script = format!(
        "echo $GRIDSPAN_SOFTWARE >>{}; until [ -e {gate} ]; do sleep .05; done; cat $GRIDSPAN_SOFTWARE/table",
        places.display()
    );
    workstation
        .run(&format!("gridspan submit --id rot {EIGHT} --software tool -- sh -c '{script}'"));
    let read = || fs::read_to_string(&places).unwrap_or_default();
    gridspan_lab::testing::wait_until("kernels run", || read().ends_with('\n'));
    for place in read().lines() {
        assert_eq!(place.starts_with("/dev/shm/"), is_in_memory, "{place}");
        fs::write(format!("{place}/table"), "evil").unwrap();
    }
    workstation.open_gate();
    assert_eq!(
        workstation.run("gridspan wait rot >&2; gridspan fetch rot -o out; cat out"),
        "good".repeat(8)
    );
}
