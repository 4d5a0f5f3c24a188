//! Sites that have other versions of what a kernel uses under `--site-files`. The user is at north.

use std::{
    fs,
    os::unix::fs::{PermissionsExt, symlink},
    process::Command,
};

use gridspan_lab::testing::{THREE_SITES, site, wait_until};
use serde_json::Value;

use crate::{Workstation, reads::Sites};

const CHUNKS: usize = 9;

/// A job of which a site finishes a chunk only when it is given a turn.
pub struct Job<'a> {
    sites: &'a Sites,
    id: &'a str,
}

impl Sites {
    /// Gives the site a folder of its own at this path, with these files.
    pub fn at(&self, site: &str, name: &str, files: &[(&str, &str)]) {
        let own = format!("{site}-{name}");
        [name, &own].iter().for_each(|folder| fs::create_dir_all(self.path(folder)).unwrap());
        files.iter().for_each(|(file, text)| self.install(&format!("{own}/{file}"), text));
        self.workstation.lab.mount_on_nodes(site, &self.path(&own), &self.path(name));
    }

    pub fn submit<'a>(&'a self, id: &'a str, options: &str, script: &str) -> Job<'a> {
        self.submit_as_given(id, &format!("--site-files {options}"), script)
    }

    pub fn submit_as_given<'a>(&'a self, id: &'a str, options: &str, script: &str) -> Job<'a> {
        self.kernel(&format!(
            "until [ -e $shared/{id} ] || rm $shared/{id}-$GRIDSPAN_SITE 2>/dev/null; do sleep .05; done
             {script}"
        ));
        self.workstation.run(&format!(
            "gridspan submit --id {id} --tasks {CHUNKS} --reduce concat {options} -- ./kernel"
        ));
        Job { sites: self, id }
    }

    fn search_path(&self) -> String {
        let [first, second] = ["apps/a", "apps/b"].map(|name| self.path(name));
        format!("-x PATH={}:{}:/usr/bin:/bin", first.display(), second.display())
    }
}

impl Job<'_> {
    pub fn status(&self) -> Value {
        self.sites.workstation.json(&format!("gridspan status {} --json", self.id))
    }

    fn give_turn(&self, site: &str) {
        fs::write(self.sites.workstation.outside(&format!("{}-{site}", self.id)), "").unwrap();
    }

    /// Each of the sites finishes a chunk that counts.
    pub fn compute_at(&self, sites: &[&str]) {
        sites.iter().for_each(|site| self.give_turn(site));
        self.sites.workstation.wait_until_computed(self.id, sites.len() as u64);
    }

    /// The `winner` finishes a chunk, after the job has used another version.
    fn start_again_for(&self, winner: &str) {
        let first = self.status()["number"].clone();
        self.give_turn(winner);
        wait_until("the job has started again", || self.status()["number"] != first);
    }

    /// The site finishes chunks until it has been left out for this file.
    pub fn leave_out(&self, site: &str, file: &str) {
        wait_until("a site is left out", || {
            self.give_turn(site);
            self.status()["left_out"][0].is_object()
        });
        let left_out = &self.status()["left_out"][0];
        let is_named = left_out["site"] == site && left_out["hosts"][0].is_string();
        assert!(is_named && left_out["file"].as_str().unwrap().ends_with(file), "{left_out}");
    }

    /// Lets all sites go on. Returns what `wait` has said.
    pub fn expect(&self, line: &str) -> String {
        let (workstation, id) = (&self.sites.workstation, self.id);
        fs::write(workstation.outside(id), "").unwrap();
        let said =
            workstation.run(&format!("gridspan wait {id} 2>&1 && gridspan fetch {id} -o out"));
        let output = String::from_utf8(workstation.read("out")).unwrap();
        assert_eq!(output, format!("{line}\n").repeat(CHUNKS), "{id}: {said}");
        said
    }
}

fn program(version: &str) -> String {
    format!("#!/bin/sh\necho {version}\n")
}

#[test]
fn a_site_with_another_version_costs_only_time_whichever_computes_first() {
    let sites = Sites::new();
    let (new, old) = (program("new"), program("old"));
    for (name, text) in [("a/migrate", &*new), ("v2/vel", "new\n"), ("statics", "new\n")] {
        sites.install(&format!("apps/{name}"), text);
    }
    ["plot.py", "new.well"]
        .iter()
        .for_each(|name| sites.install(&format!("apps/wells/{name}"), ""));
    sites.at("east", "apps", &[("b/migrate", &old), ("v1/vel", "old\n"), ("wells/plot.py", "")]);
    symlink("v2", sites.path("apps/models")).unwrap();
    symlink("v1", sites.path("east-apps/models")).unwrap();
    let options = format!("--sites north,east {}", sites.search_path());
    for (id, first, file, script) in [
        ("program", "north", "migrate", "migrate"),
        ("late-program", "east", "migrate", "migrate"),
        ("link", "north", "models/vel", "cd $apps/apps/models; cat vel"),
        ("late-link", "east", "models/vel", "cat $(readlink -f $apps/apps/models/vel)"),
        ("folder", "north", "v2", "[ -d $apps/apps/v2 ] && echo new || echo old"),
        ("names", "north", "wells", "ls $apps/apps/wells | grep -o new || echo old"),
        ("late-absence", "east", "statics", "cat $apps/apps/statics || echo old"),
    ] {
        let job = sites.submit(id, &options, script);
        job.compute_at(&[first]);
        if first == "east" {
            job.start_again_for("north");
        }
        job.leave_out("east", file);
        let said = job.expect("new");
        assert!(said.contains("left out at east") && said.contains(file), "{id}: {said}");
    }
}

#[test]
fn the_submitters_site_settles_a_conflict_if_it_has_one_version_and_its_client_comes_first() {
    let sites = Sites::new();
    sites.install("apps/migrate", &program("own"));
    sites.at("north", "apps", &[("model", "new\n"), ("migrate", &program("old"))]);
    let files =
        |model, table| [("model", model), ("table", table), ("migrate", "#!/bin/sh\necho own\n")];
    sites.at("east", "apps", &files("old\n", "east\n"));
    sites.at("west", "apps", &files("new\n", "west\n"));

    // North computes nothing, and is asked. A client that waits meanwhile follows the new start.
    let job = sites.submit("asked", "--sites east,west", "cat $apps/apps/model");
    std::thread::scope(|scope| {
        scope.spawn(|| sites.workstation.run("timeout 280 gridspan wait asked"));
        job.compute_at(&["east"]);
        job.start_again_for("west");
        job.leave_out("east", "model");
        job.expect("new");
    });

    let job = sites.submit("tie", "--sites east,west", "cat $apps/apps/table");
    job.compute_at(&["east"]);
    job.give_turn("west");
    sites.workstation.fails("gridspan wait tie", 1, &["/table differs between east and west"]);
    fs::write(sites.workstation.outside("tie"), "").unwrap();

    let job = sites.submit("absent", "--sites north,east", "cat $apps/apps/table || echo none");
    job.compute_at(&["north"]);
    job.start_again_for("east");
    job.leave_out("north", "table");
    job.expect("east");

    let migrate = sites.path("apps/migrate").display().to_string();
    let job = sites.submit("client", "--sites north,east", &migrate);
    job.leave_out("north", "migrate");
    job.expect("own");

    // With no other site the job fails, and the user's word lets it go on.
    let alone = format!("--id alone --tasks 1 --reduce concat --sites north -- sh -c {migrate}");
    let words = ["migrate differs between the submitting machine and north", "--site-builds"];
    sites.workstation.fails(&format!("gridspan run --site-files -o out {alone}"), 1, &words);
    sites.workstation.run("gridspan resume alone --site-builds && gridspan wait alone");
}

#[test]
fn an_ordinary_job_uses_sites_with_other_mounts_licences_and_mpis() {
    let sites = Sites::new();
    let same = program("same");
    let files = |site: &str, programs, disk| {
        [
            (format!("{programs}/migrate"), same.clone()),
            (format!("{disk}/models/vel"), "model".into()),
            (format!("{disk}/python/solver.py"), String::new()),
            (format!("{disk}/python/only_{site}.py"), String::new()),
            ("lib/libmpi.so.40".into(), site.to_owned()),
            ("build/bin/solve".into(), format!("{same}# for {site}")),
            ("build/bin/activate".into(), format!("PREFIX={site}")),
        ]
    };
    for (site, programs, disk) in [("north", "a", "lustre"), ("east", "b", "gpfs")] {
        let files = files(site, programs, disk);
        sites.at(site, "apps", &files.each_ref().map(|(name, text)| (&**name, &**text)));
        sites.at(site, "licences", &[("key", site)]);
        symlink(disk, sites.path(&format!("{site}-apps/work"))).unwrap();
    }
    let ordinary = "cd $apps/apps; [ -d work ] || exit 1
        cat $apps/licences/key lib/libmpi.so.40 work/models/vel >/dev/null || exit 1
        cd work/python; /usr/bin/python3 -BSc 'import solver' && migrate";
    let own_builds = ". $apps/apps/build/bin/activate; $apps/apps/build/bin/solve";
    for (id, option, script) in [("ordinary", "", ordinary), ("own", "--site-builds", own_builds)] {
        let options = format!("--sites north,east {option} {}", sites.search_path());
        let job = sites.submit(id, &options, script);
        job.compute_at(&["north", "east"]);
        job.expect("same");
        let status = job.status();
        assert_eq!(status["left_out"], serde_json::json!([]), "{status}");
        assert_eq!(status["made_from"]["sites"].as_array().unwrap().len(), 2, "{status}");
    }
}

#[test]
fn a_kernel_that_cannot_be_traced_runs_only_on_the_users_word() {
    let sites = Sites::traced();
    let workstation = &sites.workstation;
    let script = "import os, signal, sys
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
is_sound = all(os.access('/usr', os.F_OK) for _ in range(int(sys.argv[1])))
signal.setitimer(signal.ITIMER_REAL, 0)
print(is_sound)";
    workstation.write("timed.py", script);
    let run = |options, calls: u64| {
        format!(
            "gridspan run --tasks 1 --reduce concat -o out -b script=timed.py {options} -- \
             /usr/bin/python3 -BS {{script}} {calls}"
        )
    };
    for options in ["--sites north,east", "--sites east"] {
        workstation.fails(&run(options, 100_000), 1, &["cannot be traced", "--site-builds"]);
    }
    for options in ["--sites north,east --site-builds", "--site-files", "--local"] {
        workstation.run(&format!("rm -f out; {}", run(options, 100_000)));
        assert_eq!(workstation.read("out"), b"True\n", "{options}");
    }
}

/// The guard cannot judge such calls, and every node of a lab has one for its listed folders.
#[test]
fn a_32_bit_kernel_is_stopped_where_its_sandbox_has_a_guard() {
    let workstation = Workstation::new();
    // A call in the 32-bit manner is all that marks a 32-bit program. Not every machine allows one.
    let source = r#"#include <stdio.h>
        int main(void) { long id = 20; __asm__ volatile("int $0x80" : "+a"(id)); puts("ran"); }"#;
    workstation.write("old.c", source);
    if workstation.run("cc -o old old.c 2>/dev/null && ./old; true").trim() == "ran" {
        for options in ["", "--site-files"] {
            let run = format!("gridspan run --tasks 1 --reduce concat {options} -o out -- ./old");
            workstation.fails(&run, 1, &["SIGSYS"]);
        }
    }
}

#[test]
fn a_job_that_turns_untraced_keeps_the_order_of_a_folders_names() {
    let workstation = Workstation::new();
    let script = "import os, signal, sys
names = os.listdir(sys.argv[1])
if os.environ['GRIDSPAN_CHUNK'] == '1':
    signal.signal(signal.SIGALRM, lambda *_: None)
    signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
    all(os.access('/usr', os.F_OK) for _ in range(100_000))
    signal.setitimer(signal.ITIMER_REAL, 0)
print(*names, sep='')";
    workstation.write("timed.py", script);
    workstation.run("mkdir tables; for name in q b x a m z c k; do echo >tables/$name; done");
    let job = "--tasks 3 --reduce concat --site-files -b script=timed.py -b tables=tables";
    let kernel = "/usr/bin/python3 -BS {script} {tables}";
    workstation.expect(&format!("{job} -- {kernel}"), "abckmqxz\n".repeat(3).as_bytes());
}

#[test]
fn an_untraced_kernel_may_list_a_folder_while_its_timer_runs() {
    let workstation = Workstation::new();
    let script = "import os, signal, sys
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
names = sum(len(os.listdir(sys.argv[1])) for _ in range(20_000))
signal.setitimer(signal.ITIMER_REAL, 0)
print(names)";
    workstation.write("timed.py", script);
    workstation.run("mkdir tables; echo >tables/gain");
    let job = "--tasks 1 --reduce concat --site-files -b script=timed.py -b tables=tables";
    workstation.expect(&format!("{job} -- /usr/bin/python3 -BS {{script}} {{tables}}"), b"20000\n");
}

#[test]
fn the_tables_and_libraries_of_installations_under_different_prefixes_are_compared() {
    let sites = Sites::new();
    let files = ["share/solver/table", "lib/solver/libwave.so.1"];
    for (site, prefix, version) in [("north", "a", "new\n"), ("east", "b", "old\n")] {
        let paths = files.map(|file| format!("{prefix}/{file}"));
        sites.at(site, "apps", &paths.each_ref().map(|path| (&**path, version)));
    }
    let [first, second] = ["apps/a/bin", "apps/b/bin"].map(|name| sites.path(name));
    let (first, second) = (first.display(), second.display());
    let options = format!("--sites north,east -x PATH={first}:{second}:/usr/bin:/bin");
    for (id, file) in ["table", "library"].into_iter().zip(files) {
        let script =
            format!("[ $GRIDSPAN_SITE = north ] && own=a || own=b; cat $apps/apps/$own/{file}");
        let job = sites.submit(id, &options, &script);
        job.compute_at(&["north"]);
        job.leave_out("east", &format!("prefix/{file}"));
        job.expect("new");
    }
}

#[test]
fn an_optional_module_or_program_and_the_newest_of_several_folders_are_the_same_everywhere() {
    let sites = Sites::new();
    let files = [
        ("other.py", ""),
        ("tool", &*program("new")),
        ("days/a/table", "new\n"),
        ("days/b/table", "old\n"),
    ];
    for (site, older) in [("north", "b"), ("east", "a")] {
        sites.at(site, "apps", &files);
        let table = fs::File::open(sites.path(&format!("{site}-apps/days/{older}/table"))).unwrap();
        table.set_modified(std::time::UNIX_EPOCH).unwrap();
    }
    sites.install("north-apps/fast.py", "NAME = 'new'");
    fs::set_permissions(sites.path("east-apps/tool"), fs::Permissions::from_mode(0o644)).unwrap();
    let import = "PYTHONPATH=$apps/apps /usr/bin/python3 -BSc 'import other
try: from fast import NAME
except ImportError: NAME = \"old\"
print(NAME)'";
    let only_import = import.replace("import other", "");
    let on_the_path = format!("-x PYTHONPATH={}", sites.path("apps").display());
    for (id, option, file, script) in [
        ("module", "", "apps", import),
        ("only", &*on_the_path, "apps", &*only_import),
        ("late", &*on_the_path, "apps", import),
        ("tool", "", "tool", "[ -x $apps/apps/tool ] && $apps/apps/tool || echo old"),
        ("newest", "", "table", "cat $(ls -t $apps/apps/days/*/table | head -1)"),
    ] {
        let job = sites.submit(id, &format!("--sites north,east {option}"), script);
        if id == "late" {
            job.compute_at(&["east"]);
            job.start_again_for("north");
        } else {
            job.compute_at(&["north"]);
        }
        job.leave_out("east", file);
        let said = job.expect("new");
        assert!(file != "apps" || said.contains("fast.py is missing"), "{said}");
    }
}

#[test]
fn a_job_fails_if_the_nodes_variables_change_under_it() {
    let sites = Sites::new();
    let job = sites.submit("job", "--sites north", "echo ${SOLVER:-old}");
    job.compute_at(&["north"]);
    let lab = &sites.workstation.lab;
    let hosts = lab.folder().logs().with_file_name("sites/north/hosts");
    let edit = "for file in \"$0\"/*/node*.env; do printf '\\nSOLVER=new\\n' >>\"$file\"; done";
    assert!(Command::new("sh").args(["-c", edit]).arg(hosts).status().unwrap().success());
    fs::write(sites.workstation.outside("job"), "").unwrap();
    sites.workstation.fails("gridspan wait job", 1, &["--kernel-env", "has changed at north"]);
}

#[test]
fn dates_a_links_text_a_module_under_another_prefix_and_another_commands_cache_entry_are_compared()
{
    let sites = Sites::new();
    for (site, prefix, version) in [("north", "a", "new"), ("east", "b", "old")] {
        let module = (&*format!("{prefix}/solver.py"), &*format!("print('{version}')"));
        sites.at(site, "apps", &[module, ("table", &format!("{version}\n"))]);
        for name in ["old", "new"] {
            let path = format!("{site}-apps/dated/{name}");
            sites.install(&path, &format!("{name}\n"));
            if name != version {
                fs::File::open(sites.path(&path))
                    .unwrap()
                    .set_modified(std::time::UNIX_EPOCH)
                    .unwrap();
            }
        }
        symlink(version, sites.path(&format!("{site}-apps/current"))).unwrap();
    }
    let cache = "$GRIDSPAN_CACHE/table";
    let fill = format!("cp $apps/apps/table {cache}; echo filled");
    sites.submit("fill", "--sites east -x OTHER=1", &fill).expect("filled");
    let [first, second] = ["apps/a", "apps/b"].map(|name| sites.path(name));
    let options =
        format!("--sites north,east -x PYTHONPATH={}:{}", first.display(), second.display());
    // As if each site's own variables named its prefix.
    let import = "[ $GRIDSPAN_SITE = north ] && own=a || own=b
        PYTHONPATH=$apps/apps/$own /usr/bin/python3 -BSc 'import solver'";
    for (id, file, script) in [
        ("cached", "table", &*format!("cat {cache} || cat $apps/apps/table")),
        ("newest", "dated", "cd $apps/apps/dated; cat $(ls -t | head -1)"),
        ("text", "current", "readlink $apps/apps/current"),
        ("module", "modules/solver.py", import),
    ] {
        let job = sites.submit(id, &options, script);
        job.compute_at(&["north"]);
        job.leave_out("east", file);
        job.expect("new");
    }
}

#[test]
fn a_file_that_only_one_chunk_reads_is_compared_before_the_job_is_saved() {
    let sites = Sites::new();
    let names = Vec::from_iter((0..CHUNKS).map(|chunk| chunk.to_string()));
    let tables = |text| Vec::from_iter(names.iter().map(|name| (&**name, text)));
    for (folder, at_east) in
        [("stale", tables("old\n")), ("absent", Vec::new()), ("same", tables("new\n"))]
    {
        sites.at("north", folder, &tables("new\n"));
        sites.at("east", folder, &at_east);
        let script = format!("cat $apps/{folder}/$GRIDSPAN_CHUNK || echo none");
        let job = sites.submit(folder, "--sites north,east", &script);
        job.compute_at(&["north", "east"]);
        let first = job.status()["number"].clone();
        job.expect("new");
        assert_eq!(job.status()["number"] == first, folder == "same", "{folder}");
    }

    // Without the submitter's site, those that compute are compared with each other.
    for site in ["east", "west"] {
        sites.at(site, "foreign", &tables(site));
    }
    let job = sites.submit("tie", "--sites east,west", "cat $apps/foreign/$GRIDSPAN_CHUNK");
    job.compute_at(&["east", "west"]);
    fs::write(sites.workstation.outside("tie"), "").unwrap();
    sites.workstation.fails("gridspan wait tie", 1, &["/foreign/", "differs between"]);
}

#[test]
fn a_file_of_data_that_the_command_names_is_the_submitting_machines() {
    let sites = Sites::new();
    sites.install("apps/velocity", "new\n");
    sites.at("north", "apps", &[("velocity", "old\n")]);
    let velocity = sites.path("apps/velocity").display().to_string();
    let run = |site| {
        format!(
            "gridspan run --site-files --tasks 1 --sites {site} --reduce concat -o /dev/stdout -- cat {velocity}"
        )
    };
    sites.workstation.fails(&run("north"), 1, &["velocity differs between the submitting machine"]);
    assert_eq!(sites.workstation.run(&run("north,east")), "new\n");
    let climbing = sites.path("apps/../apps/velocity").display().to_string();
    for command in [
        format!("--site-builds -- cat {velocity}"),
        format!("-- cat {climbing}"),
        format!("-- grep -v -f{velocity} /proc/version"),
    ] {
        let run = format!(
            "gridspan run --site-files --tasks 1 --sites north --reduce concat -o out {command}"
        );
        sites.workstation.fails(&run, 1, &["velocity differs between the submitting machine"]);
    }
}

#[test]
fn so_is_one_that_the_kernel_finds_by_itself() {
    let sites = Sites::new();
    sites.install("apps/lib/table", "new\n");
    sites.install("apps/same", "same\n");
    for site in ["north", "east", "west"] {
        sites.at(
            site,
            "apps",
            &[("lib/table", "old\n"), ("same", "same\n"), ("theirs", "theirs\n")],
        );
    }
    let run = "gridspan run --site-files --tasks 1 --reduce concat -o /dev/stdout";
    sites.kernel("cat $apps/apps/$1");
    let words = ["apps/lib/table on the nodes, and this machine has another version"];
    sites.workstation.fails(&format!("{run} --id stale -- ./kernel lib/table"), 1, &words);
    sites.workstation.fails("gridspan wait stale", 1, &words);
    assert_eq!(sites.workstation.run("gridspan fetch stale -o /dev/stdout"), "old\n");
    for name in ["same", "theirs"] {
        let said = sites.workstation.run(&format!("{run} --id {name} -- ./kernel {name}"));
        assert_eq!(said.trim(), name);
    }
    let chained = format!("{run} -i job:stale --split file -- cat").replace("--tasks 1", "");
    sites.workstation.fails(&chained, 1, &words);
    let again = format!("{run} --id same -- ./kernel same");
    assert_eq!(sites.workstation.run(&again), "same\n");
    sites.install("apps/same", "edited afterwards\n");
    sites.workstation.run("gridspan wait same");
    sites.workstation.fails(&again, 2, &["apps/same on this machine"]);
}

#[test]
fn modes_and_dates_are_compared_for_a_kernel_that_asks_for_them_and_for_no_other() {
    let sites = Sites::new();
    for (site, mode, dates) in [("north", 0o444, [1, 2, 3]), ("east", 0o664, [20, 10, 30])] {
        let files = [("old", "old\n"), ("new", "new\n"), ("last", "new\n")];
        sites.at(site, "apps", &files);
        for ((name, _), seconds) in files.into_iter().zip(dates) {
            let file = fs::File::open(sites.path(&format!("{site}-apps/{name}"))).unwrap();
            file.set_modified(std::time::UNIX_EPOCH + std::time::Duration::from_secs(seconds))
                .unwrap();
            file.set_permissions(fs::Permissions::from_mode(mode)).unwrap();
        }
    }
    let submit =
        |id, script| sites.submit(id, "--sites north,east", &format!("cd $apps/apps; {script}"));
    let newest = "cat $(/usr/bin/python3 -ISc 'import os; print(max(\"old\", \"new\", key=os.path.getmtime))')";
    for (id, file, script) in [
        ("mode", "apps/new", "[ $(stat -c %a new) = 444 ] && cat new || cat old"),
        ("shell", "apps/new/../old", "[ new -nt old ] && cat new || cat old"),
        ("python", "apps/new/../old", newest),
        (
            "find",
            "apps/new/../old",
            "cd; cat $(find $apps/apps/old $apps/apps/new -printf '%T@ %p\\n' | sort -n | tail -1 | cut -d' ' -f2)",
        ),
    ] {
        let job = submit(id, script);
        job.compute_at(&["north"]);
        job.leave_out("east", file);
        job.expect("new");
    }
    for (id, script) in [
        ("plain", "date +%T >&2; [ -f old ] && [ -s new ] && cat new"),
        ("both", "[ ~ -nt /tmp ]; [ -f old ] && [ -f new ] && cat old >&2 && cat new"),
        ("agreed", "[ last -nt old ] && cat last"),
    ] {
        let job = submit(id, script);
        job.compute_at(&["north", "east"]);
        assert!(!job.expect("new").contains("left out"), "{id}");
    }
}

#[test]
fn a_file_that_only_one_rank_reads_is_held_against_the_users() {
    let sites = Sites::new();
    (0..2).for_each(|rank| sites.install(&format!("parts/{rank}"), "new\n"));
    sites.at("east", "parts", &[("0", "old\n"), ("1", "old\n")]);
    let run = |other: &str| {
        let parts = sites.path("parts").display().to_string();
        format!("gridspan mpirun --sites north,{other} -n 2 -- sh -c 'cat {parts}/$GRIDSPAN_RANK'")
    };
    sites.workstation.fails(&run("east"), 1, &["parts/1 on the nodes"]);
    assert_eq!(sites.workstation.run(&run("west")), "new\nnew\n");
}

#[test]
fn an_optional_file_that_only_the_submitting_machine_has_is_missed_in_a_folder_that_nodes_have() {
    let sites = Sites::new();
    sites.install("apps/lib/gain", "2\n");
    sites.install("apps/build/gain", "2\n");
    for site in ["north", "east", "west"] {
        sites.at(site, "apps", &[("lib/other", "")]);
    }
    sites.kernel("if [ -e $apps/apps/$1 ]; then cat $apps/apps/$1; else echo 1; fi");
    let words = ["apps/lib/gain on the nodes, and this machine has that file"];
    for options in ["", "--site-files"] {
        let run =
            format!("gridspan run {options} --tasks 1 --reduce concat -o /dev/stdout -- ./kernel");
        sites.workstation.fails(&format!("{run} lib/gain"), 1, &words);
        for name in ["absent", "build/gain"] {
            assert_eq!(sites.workstation.run(&format!("{run} {name}")), "1\n");
        }
    }
}

#[test]
fn a_preview_is_refused_if_its_chunks_have_read_two_sites_versions_of_their_own_tables() {
    let sites = Sites::new();
    let names = Vec::from_iter((0..CHUNKS).map(|chunk| chunk.to_string()));
    let tables = |text| Vec::from_iter(names.iter().map(|name| (&**name, text)));
    for (folder, at_east, code, words) in
        [("stale", "old\n", 1, "would mix two sites' files"), ("same", "new\n", 5, "lacks")]
    {
        sites.at("north", folder, &tables("new\n"));
        sites.at("east", folder, &tables(at_east));
        let script = format!("cat $apps/{folder}/$GRIDSPAN_CHUNK");
        sites.submit(folder, "--sites north,east", &script).compute_at(&["north", "east"]);
        let preview =
            format!("gridspan cancel {folder}; gridspan fetch {folder} --partial -o preview");
        sites.workstation.fails(&preview, code, &[words]);
    }
}

#[test]
fn the_closing_check_waits_for_the_users_nodes_while_they_restart() {
    let sites = Sites::new();
    let names = Vec::from_iter((0..CHUNKS).map(|chunk| chunk.to_string()));
    for (site, text) in [("north", "new\n"), ("east", "old\n")] {
        sites.at(site, "tables", &Vec::from_iter(names.iter().map(|name| (&**name, text))));
    }
    let job = sites.submit("job", "--sites north,east", "cat $apps/tables/$GRIDSPAN_CHUNK");
    job.compute_at(&["north", "east"]);
    sites
        .workstation
        .lab
        .event(r#"{ do = "kill", what = "nodes", site = "north", fraction = 1, for_s = 6 }"#);
    job.expect("new");
}

#[test]
fn two_sites_tables_are_compared_although_the_users_site_lists_them_as_its_own() {
    // The job's chunks are too wide for the user's own nodes.
    let topology = THREE_SITES.replace("nodes = 2", "nodes = 1, slots = 2").replacen(
        "slots = 2",
        "slots = 1",
        1,
    );
    let sites = Sites::adjusted(&topology, |options, folder| {
        options.node_configs.entry(site("north")).or_default().per_site.push(folder.join("tables"));
    });
    let names = Vec::from_iter((0..CHUNKS).map(|chunk| chunk.to_string()));
    for (site, text) in [("north", "own\n"), ("east", "new\n"), ("west", "old\n")] {
        sites.at(site, "tables", &Vec::from_iter(names.iter().map(|name| (&**name, text))));
    }
    let job = sites.submit("job", "--cpus 2", "cat $apps/tables/$GRIDSPAN_CHUNK");
    job.compute_at(&["east", "west"]);
    fs::write(sites.workstation.outside("job"), "").unwrap();
    sites.workstation.fails("timeout 200 gridspan wait job", 1, &["/tables/"]);
}
