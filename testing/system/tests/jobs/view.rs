//! Kernels at every site see the exports and `readable` folders of the user's site, which is north.

use gridspan_lab::testing::{THREE_SITES, TestLab, site, wait_until};

use crate::{BINARY, Workstation, prefixes::use_own_prefix, reads::Sites};

impl Workstation {
    /// Two chunks that each read `table`. The second waits for the gate, and then reads `later` too.
    fn submit_with_view(&self, id: &str, later: &str) {
        let folder = self.path("").display().to_string();
        let gate = self.outside(id).display().to_string();
        let script = format!(
            "cd {folder}; cat table; [ $GRIDSPAN_CHUNK = 0 ] && exit
             until [ -e {gate} ]; do sleep .05; done; cat {later} || true"
        );
        let job = "--sites east --tasks 2 --reduce concat --skip-failed 1";
        self.run(&format!("gridspan submit --id {id} {job} -- sh -c '{script}'"));
        self.wait_until_computed(id, 1);
    }

    fn let_go_on(&self, id: &str) {
        std::fs::write(self.outside(id), "").unwrap();
    }
}

#[test]
fn every_site_computes_with_files_that_only_the_users_site_has_and_keeps_its_own_licences() {
    let sites = Sites::new();
    let workstation = &sites.workstation;
    sites.at("north", "licences", &[("key", "north's\n")]);
    sites.at("east", "licences", &[("key", "east's\n")]);
    workstation
        .run("mkdir tables; seq 200000 >tables/long; echo 7 >tables/short; cp /bin/cat tool");
    let folder = workstation.path("").display().to_string();
    let script = format!("cd {folder}; ./tool tables/* | cksum; ls tables; test ! -e optional");
    let expected = workstation.run(&script).repeat(3);
    for chosen in ["north", "east"] {
        let job = format!("--sites {chosen} --tasks 3 --reduce concat -- sh -c '{script}'");
        workstation.expect(&job, expected.as_bytes());
    }
    let key = sites.path("licences/key").display().to_string();
    let job = "gridspan run --sites east --tasks 1 --reduce concat -o /dev/stdout";
    assert_eq!(workstation.run(&format!("{job} -- cat {key}")), "east's\n");
    // The cache of compiled code would hand the old table to the next job.
    let cached =
        format!("cd $GRIDSPAN_CACHE; [ -e short ] || cp {folder}/tables/short .; cat short");
    let job = format!("--sites east --tasks 1 --reduce concat -o /dev/stdout -- sh -c '{cached}'");
    for version in ["8\n", "9\n"] {
        workstation.write("tables/short", version);
        assert_eq!(workstation.run(&format!("gridspan run {job}")), version);
    }
}

#[test]
fn a_job_with_a_view_keeps_the_version_that_it_has_read_or_fails_and_names_the_file() {
    let sites = Sites::new();
    let workstation = &sites.workstation;
    let update = |text: &str| workstation.run(&format!("echo {text} | tee table >other"));
    update("old");
    workstation.submit_with_view("kept", "table");
    update("newer");
    workstation.let_go_on("kept");
    assert_eq!(
        workstation.run("gridspan wait kept >&2; gridspan fetch kept -o /dev/stdout"),
        "old\n".repeat(3)
    );

    workstation.submit_with_view("gone", "other");
    update("the newest");
    workstation.let_go_on("gone");
    workstation.fails("gridspan wait gone", 1, &["other has changed at your site"]);
    let resumed = workstation.run(
        "gridspan resume gone >&2; gridspan wait gone >&2; gridspan fetch gone -o /dev/stdout",
    );
    assert_eq!(resumed, "the newest\n".repeat(3));

    workstation.submit_with_view("closed", "table");
    workstation.write("gridspan-export.toml", "users = ['nobody']");
    workstation.fails("gridspan wait closed", 1, &["its export does not let"]);
}

#[test]
fn a_site_with_a_view_goes_on_while_the_users_site_is_away() {
    let sites = Sites::new();
    let workstation = &sites.workstation;
    workstation.run("echo read >table; echo unread >other");
    workstation.submit_with_view("waits", "other");
    workstation.lab.event(r#"{ do = "partition", sites = ["north"] }"#);
    workstation.let_go_on("waits");
    std::thread::sleep(std::time::Duration::from_secs(1));
    workstation.lab.event(r#"{ do = "heal" }"#);
    let fetch = |id| {
        workstation.run(&format!("gridspan wait {id} >&2; gridspan fetch {id} -o /dev/stdout"))
    };
    assert_eq!(fetch("waits"), "read\nread\nunread\n");

    let done = workstation.outside("done");
    workstation.submit_with_view("cached", &format!("table && touch {}", done.display()));
    workstation.lab.event(r#"{ do = "partition", sites = ["north"] }"#);
    workstation.let_go_on("cached");
    wait_until("the kernel has read the table", || done.exists());
    workstation.lab.event(r#"{ do = "heal" }"#);
    assert_eq!(fetch("cached"), "read\n".repeat(3));
}

#[test]
fn work_with_a_view_is_reused_exactly_while_all_that_it_was_served_is_the_same() {
    let sites = Sites::new();
    let workstation = &sites.workstation;
    workstation.run("mkdir shots; echo 1 | tee shots/1 shots/2 table");
    let folder = workstation.path("").display().to_string();
    let job = format!(
        "--sites east --input 'shots/*' --split file --reduce concat -o out \
         -- sh -c 'cd {folder}; cat table; test ! -e optional || cat optional'"
    );
    let next = |change: &str| {
        workstation.run(change);
        let status = workstation.json(&format!("gridspan run --json --incremental night {job}"));
        (status["reused"].as_u64().unwrap_or(0), workstation.run("tr -d '\\n' <out"))
    };
    for (change, reused, output) in [
        ("true", 0, "11"),
        ("touch unused", 2, "11"),
        // No kernel of the last job has run, so the pins are those that it has taken over.
        ("echo 2 >table", 0, "22"),
        ("echo 3 >optional", 0, "2323"),
    ] {
        assert_eq!(next(change), (reused, output.into()), "{change}");
    }
    let named = format!("gridspan run --id monday {job}");
    workstation.run(&format!("{named} && {named} && rm optional"));
    workstation.fails(&named, 2, &["optional has changed"]);
}

#[test]
fn no_change_that_a_kernel_could_see_through_its_view_is_outlasted_by_a_series_or_an_id() {
    let sites = Sites::new();
    let workstation = &sites.workstation;
    workstation.run(
        "mkdir -p survey/v1 survey/v2 survey/wells survey/a survey/b; cd survey; ln -s v1 current
         echo 1 >v1/table; echo 2 >v2/table; touch tool; touch -d @1 a; touch -d @2 b",
    );
    let script = format!(
        "cd {}; cat current/table; ls wells; [ -x tool ]; echo $?; [ a -nt b ]; echo $?",
        workstation.path("survey").display()
    );
    let run = |id: usize| {
        format!(
            "gridspan run --json --id night{id} --incremental night --sites east --tasks 1 \
             --reduce concat -o survey/out -- sh -c '{script}'"
        )
    };
    workstation.run(&run(0));
    // The output has moved the date of a folder on the kernel's way.
    assert_eq!(workstation.json(&run(1))["reused"], 1);
    let changes = [
        ("ln -sfn v2 current", "current"),
        ("cp -p v2/table dated; echo 3 >v2/table; touch -r dated v2/table", "table"),
        ("touch wells/new", "wells"),
        ("chmod +x tool", "tool"),
        ("touch a", "a"),
    ];
    for (last, (change, name)) in (1..).zip(changes) {
        workstation.run(&format!("cd survey; {change}"));
        workstation.fails(&run(last), 2, &[&format!("/{name} has changed")]);
        workstation.run(&run(last + 1));
        assert_eq!(workstation.run("cat survey/out"), workstation.run(&script), "{change}");
    }
}

#[test]
fn work_is_not_reused_once_its_site_lists_another_folder_or_a_listed_file_has_changed() {
    let aside = tempfile::tempdir().unwrap();
    let [folder, file] = ["later", "gain"].map(|name| aside.path().join(name));
    std::fs::write(&file, "old\n").unwrap();
    let lab = TestLab::up_with(BINARY, THREE_SITES, |options| {
        options.node_configs.entry(site("north")).or_default().readable.push(folder.clone());
        options.node_configs.entry(site("east")).or_default().readable.push(file.clone());
    });
    let run = |site: &str, name: &str| {
        let job = format!("--incremental {site} --sites {site} --tasks 1 --reduce concat");
        let script = format!("cd {}; cat {name} || echo none", aside.path().display());
        lab.run("north", &format!("gridspan run {job} -o /dev/stdout -- sh -c '{script}'"))
    };
    assert_eq!(run("east", "gain"), "old\n");
    std::fs::write(&file, "new\n").unwrap();
    assert_eq!(run("east", "gain"), "new\n");

    assert_eq!(run("west", "later/statics"), "none\n");
    std::fs::create_dir(&folder).unwrap();
    std::fs::write(folder.join("statics"), "corrected\n").unwrap();
    lab.event(r#"{ do = "kill", what = "nodes", site = "north", fraction = 1, for_s = 1 }"#);
    let probe = format!(
        "gridspan run --sites west --tasks 1 --reduce concat -o /dev/stdout -- sh -c 'ls {}; echo'",
        folder.display()
    );
    wait_until("the site lists the folder", || lab.run("north", &probe).contains("statics"));
    assert_eq!(run("west", "later/statics"), "corrected\n");
}

/// No view serves a node's search paths, so this takes the tracer and the closing check.
#[test]
fn installations_on_the_nodes_search_paths_are_compared_with_no_option() {
    let sites = Sites::new();
    for (site, version) in [("north", "new\n"), ("east", "old\n")] {
        sites.at(site, "apps", &[]);
        let prefix = format!("{site}-apps/{site}/env");
        sites.install(&format!("{prefix}/bin/solve"), "#!/bin/sh\ncat ${0%/bin/*}/share/$1\n");
        (0..9).for_each(|chunk| sites.install(&format!("{prefix}/share/{chunk}"), version));
        use_own_prefix(&sites, site);
    }
    let job = sites.submit_as_given("job", "--sites north,east", "solve $GRIDSPAN_CHUNK");
    job.compute_at(&["north", "east"]);
    job.expect("new");
}

#[test]
fn a_warm_kernel_with_a_view_serves_the_next_job_only_while_all_that_it_was_served_is_the_same() {
    let sites = Sites::new();
    let workstation = &sites.workstation;
    workstation.write("kernel.py", crate::long_lived::KERNEL);
    let folder = workstation.path("").display().to_string();
    // The kernel counts its chunks, and keeps the table that it has read for the first.
    let line = format!(
        "[ -e table ] || cp {folder}/table .; echo >>count; (cat table; wc -l <count) >$OUT"
    );
    let run = format!(
        "gridspan run --warm --sites east --tasks 1 --software none -b k=kernel.py \
         --reduce concat -o /dev/stdout -- /usr/bin/python3 -BS {{k}} '{line}'"
    );
    for (change, expected) in [
        ("echo old >table", "old\n1\n"),
        ("touch unused", "old\n2\n"),
        // The last job has not read the table itself.
        ("echo newer >table", "newer\n1\n"),
    ] {
        workstation.lab.wait_until_nodes_have_no_job();
        assert_eq!(workstation.run(&format!("{change}; {run}")), expected, "{change}");
    }
}

/// Each is a way in which a kernel would tell north's folder from east's. It prints `new` for north's.
const WAYS: [&str; 14] = [
    "migrate",
    "cat parts/$GRIDSPAN_CHUNK",
    "cd models; cat vel",
    "cat $(readlink -f models/vel)",
    "readlink current",
    "[ -d v2 ] && echo new",
    "ls wells | grep -o new",
    "cat statics",
    "[ -e obsolete ] || echo new",
    "[ -x tool ] && ./tool",
    "[ $(stat -c %a tool) = 755 ] && echo new",
    "cat $(ls -t days/*/table | head -1)",
    "cat days/$(ls -t days | head -1)/table",
    "PYTHONPATH=. /usr/bin/python3 -BSc 'import solver'",
];

#[test]
fn however_a_kernel_comes_to_a_readable_file_all_sites_compute_with_the_users_sites_version() {
    let sites = Sites::new();
    for (site, version) in [("north", "new"), ("east", "old")] {
        sites.at(site, "apps", &[("days/a/table", "new\n"), ("days/b/table", "old\n")]);
        sites.workstation.run(&format!(
            "cd {}; V={version}; mkdir a parts wells v1; ln -s $V current; touch wells/$V.well
             for chunk in $(seq 0 8); do echo $V >parts/$chunk; done; echo \"print('$V')\" >solver.py
             printf '#!/bin/sh\\necho %s\\n' $V | tee a/migrate >tool; chmod 755 a/migrate
             if [ $V = new ]; then mkdir v2; ln -s v2 models; echo new >statics; chmod 755 tool; older=b
             else ln -s v1 models; touch obsolete; older=a; fi
             echo $V >models/vel; touch -d @1 days/$older/table days/$older",
            sites.path(&format!("{site}-apps")).display()
        ));
    }
    let script = WAYS.map(|way| format!("$({way})")).join(" ");
    let options =
        format!("--sites north,east -x PATH={}:/usr/bin:/bin", sites.path("apps/a").display());
    let job = sites.submit_as_given("job", &options, &format!("cd $apps/apps; echo {script}"));
    job.compute_at(&["north", "east"]);
    job.expect(&["new"; WAYS.len()].join(" "));
    let status = job.status();
    assert!(
        status["left_out"][0].is_null() && status["made_from"]["sites"][1].is_string(),
        "{status}"
    );
}

#[test]
fn a_job_fails_by_name_rather_than_miss_a_file_that_lies_beyond_its_view() {
    let workstation = Workstation::new();
    let theirs = workstation.lab.dir(site("east")).join("gain");
    std::fs::write(&theirs, "2\n").unwrap();
    let aside = tempfile::tempdir().unwrap();
    let own = aside.path().join("gain");
    std::fs::write(&own, "3\n").unwrap();
    std::os::unix::fs::symlink(own, workstation.path("linked")).unwrap();
    let run = |options: &str, path: &std::path::Path| {
        format!(
            "gridspan run --sites east --tasks 1 --reduce concat -o /dev/stdout {options} -- \
             sh -c 'cat {} || echo 1'",
            path.display()
        )
    };
    workstation.fails(&run("", &theirs), 1, &["/gain, which lies in a folder of its node's site"]);
    assert_eq!(workstation.run(&run("", &theirs.with_file_name("absent"))), "1\n");
    assert_eq!(workstation.run(&run("--site-files", &theirs)), "2\n");
    workstation.fails(&run("", &workstation.path("linked")), 1, &["linked is a link to"]);
    workstation.run("ln -s /dev/shm/gain in-memory; ln -s .. above");
    for (link, path) in [("in-memory", "in-memory"), ("above", "above/gain")] {
        workstation.fails(&run("", &workstation.path(path)), 1, &[&format!("{link} is a link to")]);
    }
}

/// No node has to open the script to learn of its interpreter, so no shortage can hide that.
#[test]
fn an_interpreter_that_is_upgraded_under_a_job_is_not_mixed() {
    let sites = Sites::new();
    let upgrade = |to| sites.install("interpreter", &format!("#!/bin/sh\necho {to}\n"));
    upgrade("old");
    sites.install("solver", &format!("#!{}\n", sites.path("interpreter").display()));
    let job = sites.submit_as_given("job", "--sites north,east", "$apps/solver");
    job.compute_at(&["north"]);
    upgrade("newer");
    job.expect("old");
}

#[test]
fn the_user_is_told_if_their_machine_has_another_version_of_a_file_that_was_served() {
    let sites = Sites::new();
    sites.install("apps/table", "new\n");
    sites.install("apps/same", "same\n");
    sites.at("north", "apps", &[("table", "old\n"), ("same", "same\n")]);
    sites.kernel("cat $apps/apps/$1");
    let run = "gridspan run --tasks 1 --reduce concat -o /dev/stdout";
    assert_eq!(sites.workstation.run(&format!("{run} -- ./kernel same")), "same\n");
    let words = ["apps/table on the nodes, and this machine has another version"];
    sites.workstation.fails(&format!("{run} --id stale -- ./kernel table"), 1, &words);
    assert_eq!(sites.workstation.run("gridspan fetch stale -o /dev/stdout"), "old\n");
}

#[test]
fn a_repeated_id_is_refused_once_the_users_copy_of_a_served_file_is_edited() {
    let sites = Sites::new();
    sites.install("apps/same", "same\n");
    sites.at("north", "apps", &[("same", "same\n")]);
    sites.kernel("cat $apps/apps/same");
    let run = "gridspan run --id same --tasks 1 --reduce concat -o /dev/stdout -- ./kernel";
    assert_eq!(sites.workstation.run(&format!("{run}; {run}")), "same\nsame\n");
    sites.install("apps/same", "edited afterwards\n");
    sites.workstation.fails(run, 2, &["apps/same on this machine"]);
}
