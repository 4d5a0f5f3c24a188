//! What kernels really read outside their jobs, whether their command names it or not.

use std::{
    fs,
    path::PathBuf,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::{Duration, SystemTime},
};

use gridspan_lab::testing::{THREE_SITES, TestLab, wait_until};
use tempfile::TempDir;

use crate::{BINARY, Workstation};

/// A lab with one node a site, whose kernels may read one more folder.
struct Sites {
    workstation: Workstation,
    folder: TempDir,
}

impl Sites {
    fn new() -> Self {
        let (folder, topology) =
            (TempDir::new().unwrap(), THREE_SITES.replace("nodes = 2", "nodes = 1"));
        let lab = TestLab::up_with(BINARY, &topology, |it| it.readable.push(folder.path().into()));
        Self { workstation: Workstation { lab }, folder }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn install(&self, name: &str, text: &str) {
        fs::create_dir_all(self.path(name).parent().unwrap()).unwrap();
        fs::write(self.path("draft"), text).unwrap();
        fs::rename(self.path("draft"), self.path(name)).unwrap();
    }

    /// Gives east a folder of its own at this path, with these files.
    fn at_east(&self, name: &str, files: &[(&str, &str)]) {
        let own = format!("east-{name}");
        files.iter().for_each(|(file, text)| self.install(&format!("{own}/{file}"), text));
        self.workstation.lab.mount_on_nodes("east", &self.path(&own), &self.path(name));
    }

    /// Sends a script that finds the folder in `$apps`, though no word of the job spells it out.
    fn kernel(&self, script: &str) {
        let backwards = String::from_iter(self.folder.path().to_str().unwrap().chars().rev());
        let (gate, shared) = (self.workstation.gate(), self.workstation.lab.shared());
        let (gate, shared) = (gate.display(), shared.display());
        self.workstation.write(
            "kernel",
            format!(
                "#!/bin/sh\napps=$(echo {backwards}x | rev | cut -c2-) shared={shared}\n\
                 hold() {{ while [ $GRIDSPAN_CHUNK = 3 -a ! -e {gate} ]; do touch $shared/held; sleep .05; done; }}\n{script}\n"
            ),
        );
        self.workstation.run("chmod +x kernel");
    }

    /// What the first chunk wrote, and how many of the four were reused.
    #[track_caller]
    fn run(&self, options: &str) -> (String, u64) {
        let status = self
            .workstation
            .json(&format!("gridspan run --json -o out {FOUR} {options} -- ./kernel"));
        let output = String::from_utf8(self.workstation.read("out")).unwrap();
        let first = output.lines().next().unwrap_or_default().to_owned();
        assert_eq!(output, format!("{first}\n").repeat(4));
        (first, status["reused"].as_u64().unwrap_or(0))
    }

    /// Starts the job, and does this while its last chunk is held.
    fn meanwhile(&self, id: &str, arguments: &str, action: impl FnOnce()) {
        let held = self.workstation.outside("held");
        let _ = [self.workstation.gate(), held.clone()].map(fs::remove_file);
        self.workstation
            .run(&format!("gridspan submit --id {id} {FOUR} --sites west -- ./kernel {arguments}"));
        // `status` leaves out an output that waits for a check, and that would wait for the one slot.
        wait_until("the last chunk has begun", || held.exists());
        action();
        self.workstation.open_gate();
    }

    /// A job whose chunks all wait until north and east have each begun one.
    fn at_both(&self, id: &str, script: &str, arguments: &str) -> String {
        self.kernel(&format!(
            "touch $shared/{id}-$GRIDSPAN_SITE
             until [ -e $shared/{id}-north -a -e $shared/{id}-east ]; do sleep .05; done; {script}"
        ));
        format!(
            "gridspan run --id {id} -o out --tasks 12 --reduce concat --sites north,east {arguments}"
        )
    }
}

const FOUR: &str = "--tasks 4 --reduce concat";

const IMPORT: &str = "/usr/bin/python3 -BSc \"import sys; sys.path.append('$apps/python'); \
                      import solver; print(solver.VERSION)\"";

#[test]
fn work_is_reused_only_while_all_that_its_kernels_read_or_looked_for_is_the_same() {
    let it = Sites::new();
    it.install("python/solver.py", "VERSION = 'old'");
    it.kernel(&format!("echo $({IMPORT}) $([ -e $apps/statics ] && cat $apps/statics)"));
    let series = || it.run("--incremental night --sites west");
    assert_eq!(series(), ("old".into(), 0));
    it.install("unused", "anything");
    assert_eq!(series(), ("old".into(), 4));
    it.run("--id monday --sites west");
    it.run("--id monday --sites west");

    it.install("python/solver.py", "VERSION = 'new'");
    let monday = format!("gridspan run --id monday --sites west -o out {FOUR} -- ./kernel");
    it.workstation.fails(&monday, 2, &["different job", "solver.py at west"]);
    it.workstation.fails("gridspan resume monday", 2, &["solver.py at west"]);
    assert_eq!(series(), ("new".into(), 0));
    it.install("statics", "corrected");
    assert_eq!(series(), ("new corrected".into(), 0));
    fs::remove_file(it.path("statics")).unwrap();
    assert_eq!(series(), ("new".into(), 0));

    it.run("--id tuesday --sites west");

    // Other sites stand in for one that has no nodes, but only if they have what it had.
    it.workstation.lab.event(r#"{ do = "kill", what = "nodes", site = "west", fraction = 1 }"#);
    it.run("--id tuesday --sites west");
    it.workstation.fails(&monday, 3, &["cannot be told", "solver.py", "gridspan fetch monday"]);
}

#[test]
fn whatever_changes_under_a_job_fails_it_unless_its_own_kernels_write_it() {
    let it = Sites::new();
    let fails = |id: &str, name: &str| {
        it.workstation.fails(&format!("gridspan wait {id}"), 1, &[name]);
    };
    it.install("python/solver.py", "VERSION = 'old'");
    it.kernel(&format!("hold; {IMPORT}"));
    it.meanwhile("module", "", || it.install("python/solver.py", "VERSION = 'new'"));
    fails("module", "solver.py, which the kernel uses, has changed");
    it.install("python/solver.py", "VERSION = 'old'");
    it.workstation
        .run("gridspan resume module && gridspan wait module && gridspan fetch module -o out");
    assert_eq!(it.workstation.read("out"), b"old\n".repeat(4));
    it.meanwhile("unrelated", "", || it.install("python/other.py", ""));
    it.workstation.run("gridspan wait unrelated");

    it.kernel("hold; cat ${1#-s} || echo uncorrected");
    let joined = format!("-s{}", it.path("statics").display());
    it.meanwhile("comes", &joined, || it.install("statics", "corrected"));
    fails("comes", "/statics ");

    for release in ["1", "2"] {
        it.install(&format!("{release}/table"), release);
    }
    let switch =
        |to: &str| it.workstation.run(&format!("ln -sfn {to} {}", it.path("current").display()));
    switch("1");
    it.kernel("hold; cd $apps/current; cat table");
    it.meanwhile("link", "", || drop(switch("2")));
    fails("link", "/current, which the kernel uses");

    // The user replaces a model where kernels may write, before any chunk has ended.
    let model = it.workstation.outside("model");
    fs::write(&model, "old\n").unwrap();
    it.kernel("echo >own; mv own $shared; cat $1; touch $shared/begun; until [ -e $shared/go ]; do sleep .05; done");
    it.workstation.run(&format!(
        "gridspan submit --id model {FOUR} --sites west -- ./kernel {}",
        model.display()
    ));
    wait_until("a kernel has read the model", || it.workstation.outside("begun").exists());
    fs::write(&model, "new\n").unwrap();
    fs::write(it.workstation.outside("go"), "").unwrap();
    it.workstation.run("gridspan wait model && gridspan fetch model -o out");
    assert_eq!(it.workstation.read("out"), b"new\n".repeat(4));

    // A file that is touched all the time, and never changes, holds nothing up.
    let is_over = AtomicBool::new(false);
    it.kernel("sleep .1; cat $apps/statics; echo; sleep .1");
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(Relaxed) {
                let file = fs::File::open(it.path("statics")).unwrap();
                file.set_modified(SystemTime::now()).unwrap();
                thread::sleep(Duration::from_millis(20));
            }
        });
        let job = format!("timeout 200 gridspan run -o out {FOUR} --sites west -- ./kernel");
        let output = it.workstation.lab.attempt("north", &job);
        is_over.store(true, Relaxed);
        assert!(output.status.success(), "{output:?}");
    });

    // Only north writes the log, and both read it.
    let script =
        "[ $GRIDSPAN_SITE = east ] || echo $GRIDSPAN_CHUNK >>$1; cat $1 >/dev/null; echo done";
    let log = format!("-- ./kernel {}", it.workstation.outside("log").display());
    it.workstation.run(&it.at_both("log", script, &log));
}

#[test]
fn data_that_a_job_points_to_is_the_same_at_every_site_and_software_is_each_sites_own() {
    let it = Sites::new();
    let compiler = |version: u8| format!("#!/bin/sh\n# version {version}\necho 42\n");
    it.install("models/velocity", "new");
    it.at_east("models", &[("velocity", "old")]);
    it.install("tools/cc", &compiler(12));
    it.install("tools/settings", "12");
    it.at_east("tools", &[("cc", &compiler(13)), ("settings", "13")]);
    it.workstation
        .run(&format!("chmod +x {0}/tools/cc {0}/east-tools/cc", it.folder.path().display()));
    let (models, tools) = (it.path("models"), it.path("tools"));
    let (models, tools) = (models.display(), tools.display());
    it.workstation.write("run.par", format!("model={models}/velocity\n"));

    let many =
        String::from_iter((0..300).map(|number| format!("{}{number} ", it.path("a").display())));
    for (id, arguments) in [
        ("folder", format!("-- ./kernel dir={models}")),
        ("late", format!("-- ./kernel {many} {models}/velocity")),
        ("behind", "-b par=run.par -- ./kernel {par}".into()),
    ] {
        let job = it.at_both(id, "cat $apps/models/velocity >/dev/null; echo same", &arguments);
        it.workstation.fails(&job, 1, &["/velocity differs between"]);
    }

    it.workstation.run("mkdir -p own/bin; touch own/bin/tool");
    let arguments =
        format!("--software own -x CC={tools}/cc -- ./kernel {{software}}{tools}/settings");
    it.workstation.run(&it.at_both(
        "builds",
        "cat $apps/tools/settings >/dev/null; $CC",
        &arguments,
    ));
}

#[test]
fn a_warm_kernel_is_replaced_once_its_script_or_a_module_has_changed() {
    const SCRIPT: &str = "import os, socket, sys
sys.path.append(sys.argv[1]); import solver
channel, born = socket.socket(fileno=0), os.urandom(8).hex()
while True:
    _, files, _, _ = socket.recv_fds(channel, 8, 3)
    if files: os.write(files[1], f'{born} {solver.VERSION} EDITION'.encode())
    for file in files: os.close(file)
    channel.send(b'\\1')
";
    let it = Sites::new();
    let run = |edition: &str| {
        it.workstation.write("script", SCRIPT.replace("EDITION", edition));
        let said = it.workstation.run(&format!(
            "gridspan run --tasks 1 --sites west --warm --software none -b script=script --reduce concat \
             -o /dev/stdout -- /usr/bin/python3 -BS {{script}} {}",
            it.path("python").display()
        ));
        let (born, rest) = said.split_once(' ').unwrap();
        (born.to_owned(), rest.to_owned())
    };
    it.install("python/solver.py", "VERSION = 'old'");
    assert_eq!(run("first"), run("first"));
    assert_eq!(run("second").1, "old second");
    it.install("python/solver.py", "VERSION = 'new'");
    assert_eq!(run("second").1, "new second");
}

#[test]
fn the_names_that_kernels_see_and_an_environment_that_was_sent_unasked_are_part_of_the_work() {
    let workstation = Workstation::new();
    for name in ["model.f32", "model.i32"] {
        workstation.write(name, "abcd");
        let said = workstation.run(&format!(
            "gridspan run --tasks 1 -b model={name} --incremental models --reduce concat -o /dev/stdout \
             -- basename {{model}}"
        ));
        assert_eq!(said.trim(), name);
    }

    workstation.run("printf abc >line1; printf 'd!' >line2");
    let job = "--id night --incremental lines -i 'line?' --split bytes:1 --reduce concat \
               -- sh -c 'x=$(cat); [ $x != ! ] && echo $GRIDSPAN_FILE $x'";
    workstation.fails(&format!("gridspan run -o out {job}"), 1, &[]);
    workstation.run("printf ab >line1; printf cde >line2");
    workstation.run("gridspan resume night && gridspan wait night && gridspan fetch night -o out");
    assert_eq!(workstation.read("out"), b"line1 a\nline1 b\nline2 c\nline2 d\nline2 e\n");

    workstation.run(
        "/usr/bin/python3 -m venv --without-pip env && echo 1 >env/gain &&
         gridspan run --id own --tasks 1 --reduce concat -o out -- env/bin/python -c 'print(1)' &&
         gridspan resume own && echo 2 >env/gain",
    );
    workstation.fails("gridspan resume own", 2, &["/env: it has changed"]);
}

#[test]
fn a_named_file_counts_however_the_kernel_comes_to_it() {
    let it = Sites::new();
    let model = it.path("current/model");
    let options =
        |series| format!("--incremental {series} --sites west -x MODEL={}", model.display());
    for version in ["1", "2"] {
        it.install(&format!("v{version}/model"), &format!("{version}\n"));
        let _ = fs::remove_file(it.path("current"));
        std::os::unix::fs::symlink(format!("v{version}"), it.path("current")).unwrap();
        it.kernel("ln -s $MODEL $TMPDIR/model; cat $TMPDIR/model");
        assert_eq!(it.run(&options("linked")), (version.into(), 0));
        it.kernel("[ -s $MODEL ] && echo looked");
        assert_eq!(it.run(&options("looked")), ("looked".into(), 0));
    }

    it.install("models/velocity", "new");
    it.at_east("models", &[("velocity", "old")]);
    std::os::unix::fs::symlink("models", it.path("data")).unwrap();
    let named = format!("-- ./kernel {}", it.path("data/velocity").display());
    let job = it.at_both("resolved", "cat $(readlink -f $1) >/dev/null; echo same", &named);
    it.workstation.fails(&job, 1, &["/velocity differs between"]);

    let model = it.workstation.outside("model");
    fs::write(&model, "old\n").unwrap();
    it.kernel("hold; cat <>$1");
    it.meanwhile("update", &model.display().to_string(), || fs::write(&model, "new\n").unwrap());
    it.workstation.fails(
        "gridspan wait update",
        1,
        &["/model, which the kernel uses, has changed"],
    );
}

#[test]
fn a_script_may_take_in_each_sites_own_installation() {
    let it = Sites::new();
    it.install("venv/bin/activate", "A=1");
    it.at_east("venv", &[("bin/activate", "A=2")]);
    let script = format!(". {}; echo same", it.path("venv/bin/activate").display());
    it.workstation.run(&it.at_both("own", &script, "-- ./kernel"));

    it.install("venv/pyvenv.cfg", "1");
    it.install("east-venv/pyvenv.cfg", "2");
    let script =
        format!("site={}; cat $site/venv/*.cfg >/dev/null; echo same", it.folder.path().display());
    it.workstation.run(&it.at_both("above", &script, "-- ./kernel"));
}

#[test]
fn a_link_that_is_switched_fails_the_job_although_its_kernels_write_through_it() {
    let it = Sites::new();
    for version in ["1", "2"] {
        fs::create_dir(it.workstation.outside(version)).unwrap();
        fs::write(it.workstation.outside(version).join("model"), version).unwrap();
    }
    let [current, next] = ["current", "next"].map(|name| it.workstation.outside(name));
    std::os::unix::fs::symlink("1", &current).unwrap();
    std::os::unix::fs::symlink("2", &next).unwrap();
    it.kernel("hold; cd $1; cat model; echo done >$1/log.$GRIDSPAN_CHUNK");
    it.meanwhile("job", current.to_str().unwrap(), || fs::rename(&next, &current).unwrap());
    it.workstation.fails("gridspan wait job", 1, &["which the kernel uses, has changed"]);
}

#[test]
fn a_kernel_may_make_and_remove_folders_and_links_where_it_can_write() {
    let it = Sites::new();
    let model = it.workstation.outside("model");
    let own = "cd $shared; own=own$GRIDSPAN_CHUNK";
    for version in ["1", "2"] {
        it.install("model", &format!("{version}\n"));
        fs::write(&model, format!("{version}\n")).unwrap();
        for (series, script) in [
            ("folder", "mkdir $own; cp $apps/model $own; cat $own/*; rm -r $own"),
            ("link", "ln -s $apps/model $own; cat $own; rm $own"),
            ("climb", "mkdir $own; cd $own; cat ../model; cd ..; rmdir $own"),
            ("target", "ln -s $shared/model $TMPDIR/vel; cat $TMPDIR/vel; rm $TMPDIR/vel"),
        ] {
            it.kernel(&format!("{own}; {script}"));
            let options = format!("--incremental {series} --sites west");
            assert_eq!(it.run(&options), (version.into(), 0), "{series}");
            assert_eq!(it.run(&options), (version.into(), 4), "{series}");
        }
    }
}

#[test]
fn a_named_folder_where_kernels_may_write_keeps_its_names_unless_they_fill_it_themselves() {
    let it = Sites::new();
    let parts = it.workstation.outside("parts");
    fs::create_dir(&parts).unwrap();
    let named = parts.display().to_string();
    it.kernel("hold; ls $1 | wc -l");
    it.meanwhile("comes", &named, || fs::write(parts.join("second"), "2").unwrap());
    it.workstation.fails("gridspan wait comes", 1, &["/parts, which the kernel uses, has changed"]);

    for (id, fill) in
        [("files", "echo >$own"), ("locks", "flock $own true"), ("deep", "mkdir -p $own/a")]
    {
        let script = format!(
            "own=$1/{id}$GRIDSPAN_CHUNK; [ $GRIDSPAN_SITE = east ] || {fill}; ls $1 >/dev/null; echo done"
        );
        it.workstation.run(&it.at_both(id, &script, &format!("-- ./kernel {named}")));
    }
}

#[test]
fn the_names_in_a_folder_of_data_count_only_if_python_lists_them_for_more_than_its_modules() {
    let it = Sites::new();
    it.install("data/model", "1");
    it.at_east("data", &[("model", "1"), ("README", "notes")]);
    let job = |id, code: &str| {
        let script = format!("cd $1; /usr/bin/python3 -BSc 'import json, os; {code}'; echo same");
        it.at_both(id, &script, &format!("-- ./kernel {}", it.path("data").display()))
    };
    it.workstation.run(&job("imports", r#"open("model").read()"#));
    let lists = job("lists", "os.stat(os.getcwd()); os.listdir(os.getcwd())");
    it.workstation.fails(&lists, 1, &["/data differs between"]);
}

#[test]
fn what_a_warm_kernel_has_read_only_in_its_last_job_may_go() {
    const SCRIPT: &str = "import os, socket, sys, time
channel = socket.socket(fileno=0)
while True:
    _, files, _, _ = socket.recv_fds(channel, 8, 3)
    if files:
        shot = open(sys.argv[1]).read()
        os.write(files[1], open(shot, 'rb').read())
        if shot.endswith('tuesday'):
            with open(sys.argv[2], 'a') as log: log.write('.')
            while os.path.getsize(sys.argv[2]) > 2 and not os.path.exists(sys.argv[3]): time.sleep(.05)
    for file in files: os.close(file)
    channel.send(b'\\1')
";
    let it = Sites::new();
    let log = it.workstation.outside("log");
    it.workstation.write("script", SCRIPT);
    let submit = |day: &str| {
        it.install(day, day);
        it.workstation.write("settings", it.path(day).display().to_string());
        it.workstation.run(&format!(
            "gridspan submit --id {day} {FOUR} --sites west --warm --software none -b script=script \
             -b settings=settings -- /usr/bin/python3 -BS {{script}} {{settings}} {} {}",
            log.display(),
            it.workstation.gate().display()
        ));
    };
    submit("monday");
    it.workstation.run("gridspan wait monday");
    submit("tuesday");
    wait_until("a third chunk has begun", || log.metadata().is_ok_and(|it| it.len() > 2));
    fs::remove_file(it.path("monday")).unwrap();
    it.workstation.open_gate();
    it.workstation.run("gridspan wait tuesday && gridspan fetch tuesday -o out");
    assert_eq!(it.workstation.read("out"), b"tuesday".repeat(4));
}

#[test]
fn a_file_is_still_the_jobs_own_once_the_node_that_wrote_it_has_left() {
    let it = Sites::new();
    let gate = it.workstation.gate();
    // North has had an output admitted without the table by the time that east makes it.
    it.kernel(&format!(
        "cd $shared; await() {{ until [ -e $1 ]; do sleep .05; done; }}; cat table >&2
         if [ $GRIDSPAN_SITE = east ]; then await second; seq 9 >table; sleep 5; touch made; await never; fi
         if [ -e first ]; then touch second; await {}; fi; touch first; echo done",
        gate.display()
    ));
    it.workstation.run(
        "gridspan submit --id night --tasks 12 --reduce concat --sites north,east -- ./kernel",
    );
    wait_until("east has made the table", || it.workstation.outside("made").exists());
    it.workstation.lab.event(r#"{ do = "kill", what = "nodes", site = "east", fraction = 1 }"#);
    it.workstation.open_gate();
    it.workstation.run("gridspan wait night");
}

#[test]
fn a_model_behind_a_link_is_watched_however_the_kernel_reaches_it() {
    let it = Sites::new();
    let scripts = [
        "mkdir -p $1/logs; cat $1/model",
        "echo >log$$; mv log$$ $1; cat $1/model",
        "cat $1/bin/../model",
        "ln -s $1/model fort.10; cat fort.10",
        "own=$(mktemp -d -p $shared); ln $1/model $own; cat $own/model; rm -r $own",
        "touch $1/model; cat $1/model",
        "ln -s $1/model /dev/shm/vel; cat /dev/shm/vel; rm /dev/shm/vel",
    ];
    let current = it.workstation.outside("current");
    for version in ["1", "2"] {
        let release = it.workstation.outside(version);
        fs::create_dir_all(release.join("bin")).unwrap();
        fs::write(release.join("model"), format!("{version}\n")).unwrap();
        let _ = fs::remove_file(&current);
        std::os::unix::fs::symlink(version, &current).unwrap();
        for (series, script) in scripts.iter().enumerate() {
            it.kernel(&script.replace("$1", "$MODELS"));
            let options =
                format!("--incremental s{series} --sites west -x MODELS={}", current.display());
            assert_eq!(it.run(&options), (version.into(), 0), "{script}");
        }
    }
}

#[test]
fn data_is_the_same_at_every_site_behind_a_link_in_a_folder_of_scripts_and_beside_code() {
    let it = Sites::new();
    let code = [("__init__.py", ""), ("bin/tool", "")];
    let files =
        |version| [("models/vel", version), ("share/models/vel", version), code[0], code[1]];
    files("new").iter().for_each(|(name, text)| it.install(&format!("project/{name}"), text));
    it.at_east("project", &files("old"));
    std::os::unix::fs::symlink("project", it.path("link")).unwrap();
    let top = it.folder.path().display();
    it.install("run.sh", &format!("cat {top}/project/models/vel"));
    it.workstation.run(&format!("mkdir scripts; cp {top}/run.sh scripts"));
    for (id, script, arguments) in [
        ("link", "cd $1; cat vel", format!("-- ./kernel {top}/link/models")),
        ("dots", "cat $1/vel", format!("-- ./kernel {top}/project/bin/../models")),
        ("sent", "sh $1", "-b s=scripts -- ./kernel {s}/run.sh".into()),
        ("installed", "sh $1", format!("-- ./kernel {top}/run.sh")),
        ("module", "cat $1/models/vel", format!("-- ./kernel {top}/project")),
        ("share", "cat $1/vel", format!("-- ./kernel {top}/project/share/models")),
    ] {
        let job = it.at_both(id, &format!("{script} >/dev/null; echo same"), &arguments);
        it.workstation.fails(&job, 1, &["/vel differs between"]);
    }
}

#[test]
fn a_sandbox_is_given_up_once_a_folder_that_it_shows_has_been_replaced() {
    let it = Sites::new();
    (0..4).for_each(|chunk| it.install(&chunk.to_string(), "old\n"));
    it.kernel("hold; cat $apps/$GRIDSPAN_CHUNK");
    let aside = TempDir::new().unwrap();
    it.meanwhile("swap", "", || {
        fs::rename(it.folder.path(), aside.path().join("old")).unwrap();
        (0..4).for_each(|chunk| {
            it.install(&chunk.to_string(), if chunk < 3 { "old\n" } else { "new\n" })
        });
    });
    it.workstation.run("gridspan wait swap && gridspan fetch swap -o out");
    assert_eq!(it.workstation.read("out"), b"old\nold\nold\nnew\n");
}

#[test]
fn all_of_a_large_model_is_compared_if_a_parameter_file_names_it() {
    use std::os::unix::fs::FileExt;

    let it = Sites::new();
    it.install("models/velocity", "");
    it.at_east("models", &[("velocity", "")]);
    for (folder, salt) in [("models", b"1"), ("east-models", b"2")] {
        let model = fs::File::create(it.path(folder).join("velocity")).unwrap();
        model.set_len((1 << 30) + 1).unwrap();
        model.write_all_at(salt, 100_000).unwrap();
    }
    it.workstation.write("run.par", format!("model={}\n", it.path("models/velocity").display()));
    let script = "head -c 9 $apps/models/velocity >/dev/null; echo same";
    let job = it.at_both("large", script, "-b par=run.par -- ./kernel {par}");
    it.workstation.fails(&job, 1, &["/velocity differs between"]);
}

#[test]
fn a_large_file_in_a_named_folder_cannot_change_between_its_samples_unnoticed() {
    use std::os::unix::fs::FileExt;

    let it = Sites::new();
    it.install("models/velocity", "");
    it.at_east("models", &[("velocity", "")]);
    let write = |folder, salt: &str| {
        let model = fs::File::create(it.path(folder).join("velocity")).unwrap();
        model.set_len((1 << 30) + 1).unwrap();
        model.write_all_at(salt.as_bytes(), 100_000).unwrap();
        model.set_modified(SystemTime::UNIX_EPOCH).unwrap();
    };
    let (read, models) = ("dd if=$1/velocity bs=1 skip=100000 count=1", it.path("models"));
    it.kernel(read);
    for salt in ["1", "2"] {
        write("models", salt);
        let said = it.workstation.run(&format!(
            "gridspan run --incremental night --sites west --tasks 1 --reduce concat \
             -o /dev/stdout -- ./kernel {}",
            models.display()
        ));
        assert_eq!(said, salt);
    }

    // A node's second chunk shows that the file is a model, and none ends a third.
    write("east-models", "3");
    let script = format!(
        "{read} >/dev/null; echo same; echo >>$shared/$GRIDSPAN_SITE
         while [ $(wc -l <$shared/$GRIDSPAN_SITE) -gt 2 ]; do sleep .05; done"
    );
    let job = it.at_both("large", &script, &format!("-- ./kernel {}", models.display()));
    it.workstation.fails(&format!("timeout 200 {job}"), 1, &["/velocity differs between"]);
}

#[test]
fn work_is_not_reused_once_another_file_of_a_listed_folder_is_the_newest() {
    let it = Sites::new();
    let date = |name: &str, seconds| {
        let file = fs::File::open(it.path("models").join(name)).unwrap();
        file.set_modified(SystemTime::UNIX_EPOCH + Duration::from_secs(seconds)).unwrap();
    };
    for (name, seconds) in [("even", 1), ("odd", 2)] {
        it.install(&format!("models/{name}"), &format!("{name}\n"));
        date(name, seconds);
    }
    it.kernel("cat $(ls -t $MODELS/* | head -1)");
    let options =
        format!("--incremental night --sites west -x MODELS={}", it.path("models").display());
    assert_eq!(it.run(&options), ("odd".into(), 0));
    date("odd", 3);
    assert_eq!(it.run(&options), ("odd".into(), 4));
    date("even", 4);
    assert_eq!(it.run(&options), ("even".into(), 0));
}

#[test]
fn others_may_not_change_the_data_in_a_folder_that_kernels_fill() {
    let it = Sites::new();
    let parts = it.workstation.outside("parts");
    let named = parts.display().to_string();
    fs::create_dir(&parts).unwrap();
    fs::write(parts.join("part1"), "1").unwrap();
    let fails = |id: &str, name: &str| {
        it.workstation.fails(&format!("gridspan wait {id}"), 1, &[name, "has changed"]);
    };
    // A kernel that has run before would begin with its slowest chunk, which is the held one.
    let meanwhile = |id: &str, action: &dyn Fn()| {
        let log = format!("echo begun >$1/log-{id}$GRIDSPAN_CHUNK");
        it.kernel(&format!("{log}; hold; cat $1/part* $1/log* >/dev/null; echo same"));
        it.meanwhile(id, &named, action);
    };
    meanwhile("other", &|| fs::write(parts.join("notes"), "unread").unwrap());
    it.workstation.run("gridspan wait other");
    meanwhile("comes", &|| fs::write(parts.join("part2"), "2").unwrap());
    fails("comes", "part2");
    meanwhile("goes", &|| fs::remove_file(parts.join("part2")).unwrap());
    fails("goes", "part2");

    it.kernel("hold; cat <>$1/part1");
    it.meanwhile("update", &named, || {
        fs::write(parts.join("draft"), "3").unwrap();
        fs::rename(parts.join("draft"), parts.join("part1")).unwrap();
    });
    fails("update", "part1");

    // Each site reads what the other's kernels have made.
    let script = "echo 1 >$1/own$GRIDSPAN_CHUNK; cat $1/own* >/dev/null; echo done";
    it.workstation.run(&it.at_both("own", script, &format!("-- ./kernel {named}")));
}
