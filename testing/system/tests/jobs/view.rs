//! Under `--view`, kernels at every site see the exports of the user's site, which is north.

use gridspan_lab::testing::{THREE_SITES, site, wait_until};

use crate::{Workstation, reads::Sites};

impl Workstation {
    /// Two chunks that each read `table`. The second waits for the gate, and then reads `later` too.
    fn submit_with_view(&self, id: &str, later: &str) {
        let folder = self.path("").display().to_string();
        let gate = self.outside(id).display().to_string();
        let script = format!(
            "cd {folder}; cat table; [ $GRIDSPAN_CHUNK = 0 ] && exit
             until [ -e {gate} ]; do sleep .05; done; cat {later} || true"
        );
        let job = "--view --sites east --tasks 2 --reduce concat --skip-failed 1";
        self.run(&format!("gridspan submit --id {id} {job} -- sh -c '{script}'"));
        self.wait_until_computed(id, 1);
    }

    fn let_go_on(&self, id: &str) {
        std::fs::write(self.outside(id), "").unwrap();
    }
}

#[test]
fn every_site_computes_with_files_that_only_the_users_site_has_and_sees_none_of_its_own() {
    let sites = Sites::new();
    let workstation = &sites.workstation;
    sites.install("statics", "a site's own\n");
    sites.install("licences/key", "licensed\n");
    workstation
        .run("mkdir tables; seq 200000 >tables/long; echo 7 >tables/short; cp /bin/cat tool");
    let folder = workstation.path("").display().to_string();
    let script = format!("cd {folder}; ./tool tables/* | cksum; ls tables; test ! -e optional");
    let expected = workstation.run(&script).repeat(3);
    for chosen in ["north", "east"] {
        let job = format!("--view --sites {chosen} --tasks 3 --reduce concat -- sh -c '{script}'");
        workstation.expect(&job, expected.as_bytes());
    }
    let own = format!("cd {}; cat licences/key; cat statics || true", sites.path("").display());
    let job =
        format!("gridspan run --view --tasks 1 --reduce concat -o /dev/stdout -- sh -c '{own}'");
    assert_eq!(workstation.run(&job), "licensed\n");
    // The cache of compiled code would hand the old table to the next job.
    let cached =
        format!("cd $GRIDSPAN_CACHE; [ -e short ] || cp {folder}/tables/short .; cat short");
    let job =
        format!("--view --sites east --tasks 1 --reduce concat -o /dev/stdout -- sh -c '{cached}'");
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

/// A site with a wrapper has no `writable` folder, from which a kernel could read unseen.
fn with_nothing_writable_at_east() -> Sites {
    Sites::adjusted(&THREE_SITES.replace("nodes = 2", "nodes = 1"), |options, _| {
        options.node_configs.entry(site("east")).or_default().wrapper = vec!["env".into()]
    })
}

#[test]
fn work_with_a_view_is_reused_exactly_while_all_that_it_was_served_is_the_same() {
    let sites = with_nothing_writable_at_east();
    let workstation = &sites.workstation;
    workstation.run("mkdir shots; echo 1 | tee shots/1 shots/2 table");
    let folder = workstation.path("").display().to_string();
    let job = format!(
        "--view --sites east --input 'shots/*' --split file --reduce concat -o out \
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
fn a_warm_kernel_with_a_view_serves_the_next_job_only_while_all_that_it_was_served_is_the_same() {
    let sites = with_nothing_writable_at_east();
    let workstation = &sites.workstation;
    workstation.write("kernel.py", crate::long_lived::KERNEL);
    let folder = workstation.path("").display().to_string();
    // The kernel counts its chunks, and keeps the table that it has read for the first.
    let line = format!(
        "[ -e table ] || cp {folder}/table .; echo >>count; (cat table; wc -l <count) >$OUT"
    );
    let run = format!(
        "gridspan run --view --warm --sites east --tasks 1 --software none -b k=kernel.py \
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
