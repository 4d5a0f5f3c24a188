//! What traced kernels really read outside their jobs, whether their command names it or not.

use std::{
    fs,
    io::Write,
    os::unix::fs::{PermissionsExt, symlink},
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::{Duration, SystemTime},
};

use gridspan_lab::{
    Options,
    testing::{THREE_SITES, TestLab, wait_until},
};
use tempfile::TempDir;

use crate::{BINARY, Workstation};

/// A lab with one node a site, whose kernels may read one more folder.
pub struct Sites {
    pub workstation: Workstation,
    folder: TempDir,
}

impl Sites {
    pub fn new() -> Self {
        Self::on(&THREE_SITES.replace("nodes = 2", "nodes = 1"))
    }

    /// Its nodes have a `writable` folder that is not `per_site`.
    pub fn traced() -> Self {
        let topology = THREE_SITES.replace("nodes = 2", "nodes = 1");
        Self::adjusted(&topology, |options, _| options.traces_shared = true)
    }

    pub fn on(topology: &str) -> Self {
        Self::adjusted(topology, |_, _| {})
    }

    /// `adjust` is also given the folder.
    pub fn adjusted(topology: &str, adjust: impl FnOnce(&mut Options, &Path)) -> Self {
        let folder = TempDir::new().unwrap();
        let lab = TestLab::up_with(BINARY, topology, |options| {
            options.readable.push(folder.path().into());
            options.per_site.push(folder.path().join("licences"));
            adjust(options, folder.path());
        });
        Self { workstation: Workstation { lab }, folder }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn install(&self, name: &str, text: &str) {
        fs::create_dir_all(self.path(name).parent().unwrap()).unwrap();
        fs::write(self.path("draft"), text).unwrap();
        fs::set_permissions(self.path("draft"), fs::Permissions::from_mode(0o755)).unwrap();
        fs::rename(self.path("draft"), self.path(name)).unwrap();
    }

    /// Sends a script that finds the folder in `$apps`, though no word of the job spells it out.
    pub fn kernel(&self, script: &str) {
        let backwards = String::from_iter(self.folder.path().to_str().unwrap().chars().rev());
        let (gate, shared) = (self.workstation.gate(), self.workstation.lab.shared());
        let (gate, shared) = (gate.display(), shared.display());
        self.workstation.write(
            "kernel",
            format!(
                "#!/bin/sh\napps=$(echo {backwards}x | rev | cut -c2-) shared={shared}\n\
                 hold() {{ while [ $GRIDSPAN_CHUNK = 3 ] && [ ! -e {gate} ]; do touch $shared/held; sleep .05; done; }}\n{script}\n"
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
        self.workstation.lab.wait_until_nodes_have_no_job();
        let _ = [self.workstation.gate(), held.clone()].map(fs::remove_file);
        self.workstation
            .run(&format!("gridspan submit --id {id} {FOUR} --sites west -- ./kernel {arguments}"));
        // `status` leaves out an output that waits for a check, and that would wait for the one slot.
        wait_until("the last chunk has begun", || held.exists());
        action();
        self.workstation.open_gate();
    }
}

const FOUR: &str = "--site-files --tasks 4 --reduce concat";

const IMPORT: &str = "/usr/bin/python3 -BSc \"import sys; sys.path.append('$apps/python'); \
                      import solver; print(solver.VERSION)\"";

#[test]
fn work_is_reused_if_its_kernel_has_followed_a_link_in_a_folder_that_is_hidden() {
    let it = Sites::new();
    // On most systems `/lib` is such a link. A compiler follows it like this.
    it.kernel("realpath /lib/. >/dev/null; echo done");
    assert_eq!([0, 1].map(|_| it.run("--incremental night --sites west").1), [0, 4]);
}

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
fn the_names_that_python_lists_for_itself_are_data_even_beside_modules() {
    let sites = Sites::new();
    sites.install("wells/plot.py", "");
    // The second looks at the folder as often as Python's own search does.
    let beginnings = ["sys.path.append(wells); import plot", "[os.stat(wells) for _ in range(3)]"];
    for (number, beginning) in beginnings.into_iter().enumerate() {
        sites.kernel(&format!(
            "hold; /usr/bin/python3 -BSc \"import os, sys; wells = '$apps/wells'; {beginning}; \
             print(len(os.listdir(wells)))\""
        ));
        let id = format!("job{number}");
        sites.meanwhile(&id, "", || sites.install(&format!("wells/{number}.well"), ""));
        sites.workstation.fails(&format!("gridspan wait {id}"), 1, &["wells", "has changed"]);
    }
}

#[test]
fn whatever_changes_under_a_job_fails_it() {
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
    fails("comes", "/statics, which the kernel uses");

    for release in ["1", "2"] {
        it.install(&format!("{release}/table"), release);
    }
    let switch =
        |to: &str| it.workstation.run(&format!("ln -sfn {to} {}", it.path("current").display()));
    switch("1");
    it.kernel("hold; cd $apps/current; cat table");
    it.meanwhile("link", "", || drop(switch("2")));
    fails("link", "/current, which the kernel uses");
}

#[test]
fn an_attempt_does_not_count_if_its_file_is_written_meanwhile_even_with_the_same_bytes() {
    let it = Sites::new();
    it.install("model", "0123456789");
    let pause = "touch $shared/read; until [ -e $shared/whole ]; do sleep .05; done";
    it.kernel(&format!(
        "exec <$apps/model; hold; wc -c; [ $GRIDSPAN_CHUNK != 3 ] || {{ {pause}; }}"
    ));
    let mut copy = None;
    it.meanwhile("copied", "", || {
        copy.insert(fs::File::create(it.path("model")).unwrap()).write_all(b"012").unwrap()
    });
    wait_until("the kernel has read a part", || it.workstation.outside("read").exists());
    copy.unwrap().write_all(b"3456789").unwrap();
    fs::write(it.workstation.outside("whole"), "").unwrap();
    it.workstation.run("gridspan wait copied && gridspan fetch copied -o out");
    assert_eq!(String::from_utf8(it.workstation.read("out")).unwrap(), "10\n".repeat(4));

    // If that happens under every attempt, the job fails and says so.
    let is_over = AtomicBool::new(false);
    it.kernel(
        r#"cat $apps/model; time() { stat -c %y $apps/model; }; first=$(time)
           while [ "$first" = "$(time)" ]; do sleep .02; done"#,
    );
    let job = format!("timeout 200 gridspan run -o out {FOUR} --sites west -- ./kernel");
    let output = thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(Relaxed) {
                fs::File::open(it.path("model")).unwrap().set_modified(SystemTime::now()).unwrap();
                thread::sleep(Duration::from_millis(20));
            }
        });
        let output = it.workstation.lab.attempt("north", &job);
        is_over.store(true, Relaxed);
        output
    });
    crate::failure(&job, &output, 1, &["/model keeps being written or touched", "--broadcast"]);
}

/// Runs `$READ` once, and gives each chunk what that said, and a mark of its own.
const WARM: &str = "import os, socket, subprocess
channel, said = socket.socket(fileno=0), subprocess.check_output(['sh', '-c', os.environ['READ']])
born = os.urandom(8).hex().encode()
while True:
    _, files, _, _ = socket.recv_fds(channel, 8, 3)
    if files: os.write(files[1], said + born)
    for file in files: os.close(file)
    channel.send(b'\\1')
";

#[test]
fn a_warm_kernel_is_replaced_after_a_store_through_a_mapping() {
    const STORE: &str = "import mmap, subprocess, sys
with open(sys.argv[1], 'r+b') as file, mmap.mmap(file.fileno(), 0) as cells:
    for cells[:3] in b'old', b'new', b'new':
        print(*subprocess.check_output(sys.argv[2:], text=True).split())
";
    let it = Sites::new();
    it.install("table", "...\n");
    it.workstation.write("warm", WARM);
    it.workstation.write("store", STORE);
    let table = it.path("table").display().to_string();
    let said = it.workstation.run(&format!(
        "/usr/bin/python3 store {table} gridspan run --site-files --tasks 1 --sites west --warm --software none \
         -b script=warm --reduce concat -x 'READ=cat {table}' -o /dev/stdout -- \
         /usr/bin/python3 -BS {{script}}"
    ));
    let [old, new, again] = Vec::from_iter(said.lines())[..] else { panic!("{said}") };
    assert!(old.starts_with("old") && new.starts_with("new") && again == new, "{said}");
}

#[test]
fn no_kind_of_reuse_outlasts_a_change_to_any_file_that_the_kernel_reads() {
    // Each file, its text, and how the kernel comes to it.
    let files = [
        ("bin/migrate", "#!/bin/sh\necho VALUE", "migrate"),
        ("settings", "echo VALUE", ". $apps/settings"),
        ("python/solver.py", "VERSION = 'VALUE'", IMPORT),
        ("v1/table", "VALUE", "cd $apps/current; cat table"),
        ("v1/model", "VALUE", "ln -sf $apps/current/model $TMPDIR/m; cat $TMPDIR/m"),
        ("licences/key", "VALUE", "cat $apps/licences/*"),
    ];
    let it = Sites::new();
    let install =
        |(name, text, _): (&str, &str, &str), to| it.install(name, &text.replace("VALUE", to));
    files.into_iter().for_each(|file| install(file, "old"));
    symlink("v1", it.path("current")).unwrap();
    let apps = it.folder.path().display();
    let read = format!("echo {}", files.map(|(.., how)| format!("$({how})")).join(" "));
    it.workstation.write("read", format!("apps={apps}; {read}"));
    it.workstation.write("warm", WARM);
    it.kernel(&format!("hold; {read}"));
    let options = format!("--sites west -x PATH={apps}/bin:/usr/bin:/bin");
    it.workstation.run(&format!("gridspan submit --id stopped {FOUR} {options} -- ./kernel"));
    it.workstation.wait_until_computed("stopped", 3);
    it.workstation.run("gridspan cancel stopped");
    it.workstation.open_gate();
    let warm = || {
        it.workstation.run(&format!(
            "gridspan run --site-files --tasks 1 {options} --warm --software none -b script=warm --reduce concat \
             -x READ=\"$(cat read)\" -o /dev/stdout -- /usr/bin/python3 -BS {{script}}"
        ))
    };
    let (done, series) = (format!("--id done {options}"), format!("--incremental night {options}"));
    let mut values = ["old"; 6];
    assert_eq!(it.run(&done), it.run(&done));
    assert_eq!([it.run(&series), it.run(&series)].map(|(_, reused)| reused), [0, 4]);

    for file in files {
        install(file, "new");
        let name = file.0.rsplit('/').next().unwrap();
        let again = format!("gridspan run -o out {FOUR} {done} -- ./kernel");
        it.workstation.fails(&again, 2, &["different job", &format!("{name} at west")]);
        it.workstation.fails("gridspan resume stopped", 2, &[name, "has changed"]);
        install(file, "old");
    }
    let resumed =
        it.workstation.json("gridspan resume stopped >&2 && gridspan wait stopped --json");
    assert!(resumed["reused"].as_u64() >= Some(3), "{resumed}");
    for (place, file) in files.into_iter().enumerate() {
        install(file, "new");
        values[place] = "new";
        assert_eq!(it.run(&series), (values.join(" "), 0), "{file:?}");
    }
    assert_eq!(warm(), warm());
    for (place, file) in files.into_iter().enumerate() {
        install(file, "end");
        values[place] = "end";
        assert_eq!(warm().lines().next(), Some(&*values.join(" ")), "{file:?}");
    }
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
            "gridspan run --site-files --tasks 1 --sites west --warm --software none -b script=script --reduce concat \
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
fn what_a_kernel_reads_where_it_may_write_is_its_own_affair_and_that_work_is_not_reused() {
    let it = Sites::new();
    let model = it.workstation.outside("model");
    // A model that is rewritten there is mixed, just as on one machine.
    it.kernel("hold; cat <>$shared/model; touch $shared/model $shared/read$GRIDSPAN_CHUNK");
    for place in ["--local", "--sites west"] {
        fs::write(&model, "old\n").unwrap();
        let [first, gate] = ["read0", "gate"].map(|name| it.workstation.outside(name));
        let _ = [&first, &gate].map(fs::remove_file);
        let job = format!("gridspan run -o out {FOUR} {place} -- ./kernel");
        thread::scope(|scope| {
            scope.spawn(|| it.workstation.run(&job));
            wait_until("a kernel has read the model", || first.exists());
            fs::write(&model, "new\n").unwrap();
            it.workstation.open_gate();
        });
        let output = String::from_utf8(it.workstation.read("out")).unwrap();
        assert!(output.starts_with("old") && output.ends_with("new\n"), "{place}: {output}");
    }

    it.install("model", "new\n");
    let own = "own=$(mktemp -d -p $shared)";
    for (series, (script, reused)) in [
        ("cat $shared/model", 0),
        ("cat <>$shared/model", 0),
        ("ln -s $shared/model /dev/shm/vel; cat /dev/shm/vel; rm /dev/shm/vel", 0),
        (&format!("{own}; ln -s $apps/model $own; cat $own/model; rm -r $own"), 0),
        (&format!("{own}; ln $shared/model $own; : >>$own/model; echo new; rm -r $own"), 0),
        ("echo done >>$shared/log; hold; cat $apps/model", 4),
    ]
    .into_iter()
    .enumerate()
    {
        it.kernel(script);
        let options = format!("--incremental s{series} --id s{series}-DAY --sites west");
        let run = |day| it.run(&options.replace("DAY", day));
        assert_eq!([run("1"), run("2")], [("new".into(), 0), ("new".into(), reused)], "{script}");
    }
    it.kernel("cat $shared/model");
    it.workstation.fails("gridspan resume s0-2", 3, &["writable folder", "gridspan fetch s0-2"]);
}

#[test]
fn a_model_that_kernels_only_read_must_not_change_in_a_writable_folder_either() {
    let sites = Sites::new();
    let model = sites.workstation.outside("models/velocity");
    fs::create_dir(model.parent().unwrap()).unwrap();
    let named = model.display().to_string();
    for (id, argument, script, is_input) in [
        ("found", "", "cat $shared/models/velocity", true),
        ("named", &*named, "cat $1; echo >>$shared/models/log", true),
        ("own", &*named, "cat $1; echo >>$1", false),
        ("grown", "", "cat $shared/models/velocity", false),
        ("replaced", "", "cd $shared/models; cat velocity; sed -i s/$/./ velocity", false),
    ] {
        fs::write(&model, "old\n").unwrap();
        // Whichever chunk comes last is held.
        let hold = format!(
            "echo >>$shared/{id}; [ $(wc -l <$shared/{id}) -lt 4 ] || GRIDSPAN_CHUNK=3 hold"
        );
        sites.kernel(&format!("{hold}; {script}"));
        let text = if id == "grown" { "old\nmore\n" } else { "new\n" };
        sites.meanwhile(id, argument, || fs::write(&model, text).unwrap());
        let wait = format!("gridspan wait {id}");
        match is_input {
            true => sites.workstation.fails(&wait, 1, &["models/velocity"]),
            false => sites.workstation.run(&wait),
        };
    }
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
fn a_large_file_is_known_by_samples_only_if_it_is_a_sites_own_and_cannot_change_unnoticed() {
    use std::os::unix::fs::FileExt;

    let it = Sites::new();
    it.install("licences/velocity", "");
    let write = |salt: &str| {
        let model = fs::File::create(it.path("licences/velocity")).unwrap();
        model.set_len((16 << 30) + 1).unwrap();
        model.write_all_at(salt.as_bytes(), 100_000).unwrap();
        model.set_modified(SystemTime::UNIX_EPOCH).unwrap();
    };
    let (read, models) = ("dd if=$1/velocity bs=1 skip=100000 count=1", it.path("licences"));
    it.kernel(read);
    for salt in ["1", "2"] {
        write(salt);
        let said = it.workstation.run(&format!(
            "gridspan run --site-files --incremental night --sites west --tasks 1 --reduce concat \
             -o /dev/stdout -- ./kernel {}",
            models.display()
        ));
        assert_eq!(said, salt);
    }
    fs::rename(it.path("licences/velocity"), it.path("velocity")).unwrap();
    it.kernel("head -c 1 $apps/velocity");
    let job = "gridspan run --site-files --sites west --tasks 1 --reduce concat -o out -- ./kernel";
    it.workstation.fails(job, 1, &["velocity has over 16 GiB"]);
}

#[test]
fn work_is_not_reused_after_a_change_of_a_mode_a_date_a_sites_variable_or_what_the_check_reads() {
    let sites = Sites::new();
    ["hook", "limits", "one/model", "two/model"].iter().for_each(|name| sites.install(name, "1"));
    sites.kernel(
        "[ $apps/one/model -nt $apps/two/model ]; [ -x $apps/hook ] && echo on || echo off",
    );
    let options = format!(
        "--incremental night --sites west --check 'cat {}'",
        sites.path("limits").display()
    );
    assert_eq!(sites.run(&options), ("on".into(), 0));
    assert_eq!(sites.run(&options), ("on".into(), 4));
    fs::set_permissions(sites.path("hook"), fs::Permissions::from_mode(0o644)).unwrap();
    assert_eq!(sites.run(&options), ("off".into(), 0));
    sites.install("one/model", "1");
    assert_eq!(sites.run(&options), ("off".into(), 0));
    let lab = &sites.workstation.lab;
    for host in lab.options().all_hosts() {
        for entry in lab.folder().disk(&host).read_dir().into_iter().flatten().flatten() {
            if entry.path().extension().is_some_and(|end| end == "env") {
                fs::write(entry.path(), "MODEL=new\n").unwrap();
            }
        }
    }
    assert_eq!(sites.run(&options), ("off".into(), 0));
    sites.install("limits", "2");
    assert_eq!(sites.run(&options), ("off".into(), 0));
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
fn a_job_fails_if_a_file_changes_that_only_an_earlier_chunk_has_read() {
    let sites = Sites::new();
    let install = |text| (0..4).for_each(|chunk| sites.install(&chunk.to_string(), text));
    // Whichever chunk comes last is held.
    sites.kernel(
        "chunk=$GRIDSPAN_CHUNK; echo >>$shared/$1; [ $(wc -l <$shared/$1) -lt 4 ] || GRIDSPAN_CHUNK=3 hold
         cat $apps/$chunk || echo none",
    );
    let remove =
        || (0..4).for_each(|chunk| fs::remove_file(sites.path(&chunk.to_string())).unwrap());
    for (id, change) in [("written", &(|| install("new")) as &dyn Fn()), ("removed", &remove)] {
        install("old");
        sites.meanwhile(id, id, change);
        sites.workstation.fails(&format!("gridspan wait {id}"), 1, &["has changed at west"]);
    }
}

#[test]
fn an_attempt_does_not_count_if_it_misses_a_late_mount_or_meets_an_upgrade_that_is_undone() {
    let sites = Sites::new();
    let result = |id: &str| {
        let fetch = format!("gridspan wait {id} >&2 && gridspan fetch {id} -o /dev/stdout");
        sites.workstation.run(&fetch)
    };
    sites.install("good/table", "good\n");
    sites.install("bad/table", "bad\n");
    sites.install("point/table", "bad\n");
    sites.kernel("hold; [ $GRIDSPAN_CHUNK = 3 ] && cat $apps/point/table || echo good");
    let lab = &sites.workstation.lab;
    sites.meanwhile("mount", "", || {
        lab.mount_on_nodes("west", &sites.path("good"), &sites.path("point"))
    });
    let after_mount = result("mount");

    let switch =
        |to| sites.workstation.run(&format!("ln -sfn {to} {}", sites.path("current").display()));
    switch("good");
    sites.kernel(
        "[ $GRIDSPAN_CHUNK = 3 ] || exec echo good
         cat $apps/current/table >/dev/null; hold; cat $apps/current/table
         touch $shared/read; until [ -e $shared/undone ]; do sleep .05; done",
    );
    sites.meanwhile("undone", "", || drop(switch("bad")));
    wait_until("the kernel has read it again", || sites.workstation.outside("read").exists());
    switch("good");
    fs::write(sites.workstation.outside("undone"), "").unwrap();
    assert_eq!(after_mount + &result("undone"), "good\n".repeat(8));
}
