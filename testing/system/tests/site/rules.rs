//! An export's rules: who reads it, where it is computed on, and who may relay or keep it.

use std::{fs, process::Output};

use gridspan_lab::testing::{THREE_SITES, site, wait_until};
use serde_json::Value;

use crate::{World, noise};

/// `east` has a thin link of its own, and a wide way round. `far` has no link to `north`.
const WITH_DETOURS: &str = r#"
site = [
  { name = "north", nodes = 0, replicas = 1 },
  { name = "east",  nodes = 2, replicas = 1 },
  { name = "west",  nodes = 0, replicas = 1 },
  { name = "far",   nodes = 2 },
]
link = [
  { between = ["north", "east"], mbit = 40,  rtt_ms = 4 },
  { between = ["north", "west"], mbit = 200, rtt_ms = 4 },
  { between = ["east", "west"],  mbit = 200, rtt_ms = 4 },
  { between = ["far", "west"],   mbit = 200, rtt_ms = 4 },
]
"#;

const SURVEY_BYTES: usize = 16 << 20;
const JOB: &str = "-i survey --split bytes:262144 --reduce concat";

impl World {
    fn with_survey(topology: &str, rules: &str) -> Self {
        let world = Self::new(topology);
        fs::write(world.exported("survey"), noise(SURVEY_BYTES)).unwrap();
        world.set_rules(rules);
        world
    }

    fn set_rules(&self, rules: &str) {
        fs::write(self.exported("gridspan-export.toml"), format!("# Rules:\n{rules}")).unwrap();
    }

    fn as_bob(&self, at: &str, script: &str) -> Output {
        let mut lab = std::process::Command::new(env!("GRIDSPAN_PROGRAM"));
        lab.env("GRIDSPAN_LAB", self.lab.folder().root());
        lab.args(["lab", "exec", at, "--user", "bob", "--", "sh", "-c", script]).output().unwrap()
    }

    /// The sites at which the chunks of a job on the survey were computed.
    fn sites_used(&self, id: &str, options: &str) -> Vec<String> {
        self.submit(id, &format!("{JOB} {options}"), "sleep .1; echo $GRIDSPAN_SITE");
        self.sites_in_result(id)
    }

    fn sites_in_result(&self, id: &str) -> Vec<String> {
        let result = String::from_utf8(self.result(id)).unwrap();
        let sites = std::collections::BTreeSet::from_iter(result.lines().map(String::from));
        sites.into_iter().collect()
    }

    fn cached_bytes(&self) -> u64 {
        let all: Value =
            serde_json::from_str(&self.lab.run("west", "gridspan cache --json")).unwrap();
        all["sites"].as_array().unwrap().iter().filter_map(|site| site["bytes"].as_u64()).sum()
    }
}

#[track_caller]
fn expect(output: &Output, code: i32, words: &str) {
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(code) && stderr.contains(words), "{output:?}");
}

#[test]
fn only_the_named_users_read_an_export_even_once_it_is_cached() {
    let world = World::with_survey(THREE_SITES, "users = ['user']");
    assert_eq!(world.sites_used("warm", "--sites east"), ["east"]);
    wait_until("east has cached some", || world.cached_bytes() > 0);
    let (survey, own) = (world.exported("survey"), "-i own --split file --reduce concat");
    for command in [
        "run -i north:survey --split bytes:262144 --reduce concat -- cat".into(),
        "stage -i north:survey --split bytes:262144".into(),
        format!("run {own} -b m=north:survey -- cat {{m}}"),
    ] {
        let output = world.as_bob("east", &format!("echo > own; gridspan {command}"));
        expect(&output, 3, "does not let bob@north read it");
    }
    let peek =
        format!("gridspan run --site-files {own} --sites north -- head -c 1 {}", survey.display());
    expect(&world.as_bob("east", &peek), 1, "head");
    expect(&world.lab.attempt("east", &peek), 0, "Done");
}

#[test]
fn a_node_saves_nothing_for_a_rank_from_an_export_that_is_closed_to_its_user() {
    let world = World::with_survey(THREE_SITES, "users = ['user']");
    let (survey, export) = (world.exported("survey"), world.exported(""));
    let (survey, export) = (survey.display(), export.display());
    let mpirun = "timeout 120 gridspan mpirun -n 1 --sites north";
    let checkpoint = format!("{}; sleep 600", world.lab.checkpoint());
    let attack = format!("sh -c 'ln -s {export} $GRIDSPAN_CHECKPOINT; {checkpoint}'");
    expect(&world.as_bob("east", &format!("{mpirun} {attack}")), 1, "the node hides it");
    // A copy's links come back as links, also one that has taken the copy's own place.
    let links = format!("ln -s {survey} file; ln -s {export} folder");
    expect(&world.as_bob("east", &format!("{mpirun} --no-shared-folder sh -c '{links}'")), 0, "");
    let swap = format!("cd ..; rm -r $OLDPWD; ln -s {export} $OLDPWD");
    world.as_bob("east", &format!("mkdir job; cd job; {mpirun} --no-shared-folder sh -c '{swap}'"));
    assert_eq!(world.lab.run("east", "find file folder job -type f"), "");
    expect(&world.as_bob("east", &format!("{mpirun} cp {survey} loot")), 1, "cp: ");
    expect(&world.as_bob("east", &format!("{mpirun} ln -s {survey} link")), 0, "");
    assert!(world.lab.dir(site("east")).join("link").is_symlink());
    world.lab.run("east", &format!("{mpirun} cp {survey} loot"));
    let fetched = fs::read(world.lab.dir(site("east")).join("loot")).unwrap();
    assert!(fetched == fs::read(world.exported("survey")).unwrap(), "its owner may have it");
}

#[test]
fn a_job_that_is_running_stops_when_its_user_loses_the_right() {
    let world = World::with_survey(THREE_SITES, "");
    world.lab.event(r#"{ do = "link", between = ["north", "east"], mbit = 2 }"#);
    world.lab.event(r#"{ do = "link", between = ["north", "west"], mbit = 2 }"#);
    world.submit("night", &format!("{JOB} --sites east"), "touch $OUTSIDE/began; cksum");
    world.wait_for_word("began");
    world.set_rules("users = ['ada']");
    assert!(world.failure("night").contains("does not let user@north read it"));
}

#[test]
fn a_kernel_does_not_see_an_export_within_one_that_is_closed_to_its_user() {
    let outer = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let inner = outer.path().join("raw");
    fs::create_dir(&inner).unwrap();
    fs::write(inner.join("shots"), "shots").unwrap();
    fs::write(outer.path().join("gridspan-export.toml"), "users = ['user']").unwrap();
    let world = World::with(THREE_SITES, |options| {
        options.exports = vec![outer.path().into(), inner.clone()]
    });
    let shots = inner.join("shots").display().to_string();
    let peek = format!(
        "gridspan run --site-files --tasks 1 --sites north --reduce concat -o out -- cat {shots}"
    );
    expect(&world.as_bob("east", &peek), 1, "cat: ");
    expect(&world.lab.attempt("east", &peek), 0, "Done");
}

#[test]
fn a_view_gives_no_key_and_nothing_of_a_closed_export_at_either_site() {
    let world = World::with_survey(THREE_SITES, "users = ['user']");
    world.lab.run("north", "mkdir .ssh; echo key >.ssh/id; echo plain >table");
    let peek = |site: &str| {
        format!(
            "gridspan run --tasks 1 --sites {site} --reduce concat -o /dev/stdout -- \
             sh -c 'cd {} && cat table .ssh/id; echo end'",
            world.exported("").display()
        )
    };
    for site in ["north", "east"] {
        assert_eq!(world.lab.run("north", &peek(site)), "plain\nend\n");
        // At east the export is not in his view, and a failure by name would tell him what it holds.
        for submitted_at in ["north", "east"] {
            let output = world.as_bob(submitted_at, &peek(site));
            assert_eq!(output.stdout, b"end\n", "from {submitted_at}, at {site}: {output:?}");
        }
    }
}

#[test]
fn a_user_who_may_not_read_a_file_is_not_told_why_it_cannot_be_divided() {
    let world = World::with_survey(THREE_SITES, "users = ['user']");
    let job = "gridspan run -i north:survey --split su:gx --reduce concat -o out -- cat";
    expect(&world.lab.attempt("east", job), 2, "survey");
    expect(&world.as_bob("east", job), 3, "does not let bob@north read it");
}

#[test]
fn kernels_that_start_after_an_export_is_closed_do_not_see_it() {
    let world = World::with_survey(THREE_SITES, "");
    // A job fails if a file that it has seen goes, so kernels look for it only once the mount has gone.
    let kernel = format!(
        "file={}; if grep -qF \" $(dirname $file) \" /proc/self/mountinfo || [ -e $file ]; \
         then touch $OUTSIDE/began; else touch $OUTSIDE/blind; fi; sleep .2",
        world.exported("letters").display()
    );
    let options = "--site-files --tasks 100000 --sites north --reduce concat --allow-empty";
    world.submit("long", options, &kernel);
    world.wait_for_word("began");
    world.set_rules("users = ['ada']");
    world.wait_for_word("blind");
    wait_until("no kernel sees the export any more", || {
        let _ = fs::remove_file(world.outside("began"));
        for _ in 0..10 {
            let _ = fs::remove_file(world.outside("blind"));
            world.wait_for_word("blind");
        }
        !world.outside("began").exists()
    });
}

#[test]
fn kernels_that_start_after_a_closed_export_is_replaced_do_not_see_it() {
    let outer = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let at = |name: &str| outer.path().join(name);
    for name in ["private", "next"] {
        fs::create_dir(at(name)).unwrap();
        fs::write(at(name).join("shots"), "shots").unwrap();
        fs::write(at(name).join("gridspan-export.toml"), "users = ['ada']").unwrap();
    }
    let world = World::with(THREE_SITES, |options| {
        options.exports = vec![outer.path().into(), at("private")]
    });
    let kernel = format!(
        "cd {}; if [ ! -e $OUTSIDE/replaced ]; then touch $OUTSIDE/began; \
         elif [ -e private/shots ]; then touch $OUTSIDE/saw; else touch $OUTSIDE/blind; fi; sleep .2",
        outer.path().display()
    );
    let options = "--site-files --tasks 100000 --sites north --reduce concat --allow-empty";
    world.submit("long", options, &kernel);
    world.wait_for_word("began");
    fs::rename(at("private"), at("earlier")).unwrap();
    fs::rename(at("next"), at("private")).unwrap();
    fs::write(world.outside("replaced"), "").unwrap();
    wait_until("no kernel sees the export", || {
        let _ = fs::remove_file(world.outside("saw"));
        for _ in 0..10 {
            let _ = fs::remove_file(world.outside("blind"));
            world.wait_for_word("blind");
        }
        !world.outside("saw").exists()
    });
}

#[test]
fn only_the_named_sites_compute_on_an_export() {
    let world = World::with_survey(THREE_SITES, "sites = ['east']");
    assert_eq!(world.sites_used("night", ""), ["east"]);
    let elsewhere = world.lab.attempt("north", &format!("gridspan run {JOB} --sites west -- cat"));
    expect(&elsewhere, 3, "allow only the sites");
}

#[test]
fn an_export_that_may_not_be_relayed_takes_only_direct_links() {
    let world = World::with_survey(WITH_DETOURS, "relay = false\nkeep = false");
    let before = world.lab.bytes_between("north", "east");
    assert_eq!(world.sites_used("direct", ""), ["east"]);
    assert!(world.lab.bytes_between("north", "east") - before >= SURVEY_BYTES as u64);
    world.set_rules("");
    // Otherwise one site could do all of it before the other has its first chunk.
    let kernel = "cd $OUTSIDE; touch $GRIDSPAN_SITE; \
                  until [ -e east -a -e far ]; do sleep .05; done; sleep .1; echo $GRIDSPAN_SITE";
    world.submit("relayed", JOB, kernel);
    assert_eq!(world.sites_in_result("relayed"), ["east", "far"]);
}

#[test]
fn withdrawing_an_export_clears_the_caches_even_of_a_site_that_was_cut_off() {
    let world = World::with_survey(THREE_SITES, "");
    world.lab.run("north", "gridspan stage -i survey --split bytes:262144");
    assert!(world.cached_bytes() > 0);
    world.lab.event(r#"{ do = "partition", sites = ["east"], for_s = 20 }"#);
    world.set_rules("keep = false");
    wait_until("every site answers, and has nothing", || {
        let all = world.lab.run("west", "gridspan cache --json");
        let all: Value = serde_json::from_str(&all).unwrap();
        all["sites"].as_array().unwrap().iter().all(|site| site["bytes"] == 0)
    });
}
