//! However a kernel comes to a file, a site with another version is left out, and one with the same
//! version under another prefix is used.

use std::{fs, os::unix::fs::symlink, process::Command};

use crate::reads::Sites;

const OPTIONS: &str = "--sites north,east --software none";
const NEW: &str = "#!/bin/sh\necho new\n";

/// Runs the program `../lib/wave` beside its real path, which it learns as the loader does.
const FINDER: &str = r#"#include <string.h>
#include <unistd.h>
int main() {
    char path[4096] = "";
    if (readlink("/proc/self/exe", path, 4000) > 0) strcpy(strrchr(path, '/'), "/../lib/wave");
    return execl(path, path, NULL);
}"#;

/// Each way's command, and the file of the installation that it leads to.
const WAYS: [(&str, &str); 16] = [
    ("launch data/table", "env/data/table"),
    ("launch at-the-top", "env/at-the-top"),
    ("launch etc/namesake", "env/etc/namesake"),
    ("launch libexec/openmpi/solver", "env/libexec/openmpi/solver"),
    ("[ -e $(prefix)/etc/marker-optional ] && echo new || echo old", "env/etc/marker-optional"),
    ("ls $(prefix)/etc/optional | grep -q . && echo new || echo old", "env/etc/optional/optional"),
    ("launch libexec/solver/core", "env/libexec/solver/core"),
    ("launch lib/solver/step", "env/lib/solver/step"),
    ("launch lib/libpsmig.so", "env/lib/libpsmig.so"),
    ("launch share/solver/optional", "env/share/solver/optional"),
    ("command -v optional >/dev/null && optional || echo old", "env/bin/optional"),
    ("from-pip", "env/bin/from-pip"),
    (". $(prefix)/etc/solver; $SOLVER", "solver-2.0/bin/solver"),
    ("echo old | tac", "env/bin/tac"),
    ("$apps/apps/current/bin/finder", "release/lib/wave"),
    ("$apps/apps/linked", "tool/core"),
];

/// Gives the site an installation under `top`, in folders that bear its name.
fn install(sites: &Sites, site: &str, top: &str) -> String {
    sites.at(site, top, &[]);
    let (own, prefix) = (format!("{site}-{top}/{site}"), sites.path(top).join(site));
    WAYS.iter().for_each(|(_, file)| sites.install(&format!("{own}/{file}"), NEW));
    for file in ["env/libexec/solver/core", "tool/core"] {
        sites.install(&format!("{own}/{file}"), &format!("{NEW}PREFIX={}\n", prefix.display()));
    }
    let interpreter = prefix.join("env/bin/shell");
    sites.install(
        &format!("{own}/env/bin/from-pip"),
        &NEW.replace("/bin/sh", interpreter.to_str().unwrap()),
    );
    symlink("/bin/sh", sites.path(&own).join("env/bin/shell")).unwrap();
    let solver = prefix.join("solver-2.0/bin/solver");
    sites.install(&format!("{own}/env/etc/solver"), &format!("SOLVER={}\n", solver.display()));
    let launch = "#!/bin/sh\npart=${0%/bin/*}/$1\n[ -e $part ] && exec $part; echo old\n";
    sites.install(&format!("{own}/env/bin/launch"), launch);
    sites.install(&format!("{own}/env/bin/prefix"), "#!/bin/sh\necho ${0%/bin/*}\n");
    sites.install(&format!("{own}/earlier/etc/namesake"), "");
    sites
        .install(&format!("{own}/tool/run"), "#!/bin/sh\nexec $(dirname $(readlink -f $0))/core\n");
    fs::create_dir(sites.path(&own).join("release/bin")).unwrap();
    fs::copy(sites.path("finder"), sites.path(&own).join("release/bin/finder")).unwrap();
    for (link, target) in [("current", "release"), ("linked", "tool/run")] {
        symlink(format!("{site}/{target}"), sites.path(&format!("{site}-{top}/{link}"))).unwrap();
    }
    own
}

/// Puts `apps/SITE/env/bin` on the `PATH` of the site's kernels.
pub fn use_own_prefix(sites: &Sites, site: &str) {
    let own = sites.path(&format!("apps/{site}"));
    let hosts = sites.workstation.lab.folder().logs().with_file_name(format!("sites/{site}/hosts"));
    let edit = r#"for file in "$0"/*/node*.env; do printf '\nPATH=%s:/usr/bin:/bin\n' "$1/earlier/bin:$1/env/bin" >>"$file"; done"#;
    assert!(Command::new("sh").args(["-c", edit]).args([hosts, own]).status().unwrap().success());
}

/// North and east have equal installations. Returns east's folder too.
fn two_installations() -> (Sites, String) {
    let sites = Sites::new();
    sites.install("finder.c", FINDER);
    let mut compiler = Command::new("cc");
    compiler.args(["-o", "finder", "finder.c"]).current_dir(sites.path(""));
    assert!(compiler.status().unwrap().success());
    let [_, at_east] = ["north", "east"].map(|site| {
        use_own_prefix(&sites, site);
        install(&sites, site, "apps")
    });
    (sites, at_east)
}

#[test]
fn equal_installations_under_different_prefixes_use_every_site() {
    let (sites, _) = two_installations();
    let script = WAYS.map(|(command, _)| format!("$({command})")).join(" ");
    let job = sites.submit("all", OPTIONS, &format!("echo {script}"));
    job.compute_at(&["north", "east"]);
    let first = job.status()["number"].clone();
    job.expect(&["new"; WAYS.len()].join(" "));
    let status = job.status();
    assert!(status["left_out"][0].is_null() && status["number"] == first, "{status}");
}

#[test]
fn the_size_of_a_table_is_compared_unless_it_holds_its_prefix() {
    let (sites, at_east) = two_installations();
    for (own, layers) in [(&at_east.replace("east", "north"), "1234"), (&at_east, "123456")] {
        sites.install(&format!("{own}/env/share/layers"), layers);
        sites.install(&format!("{own}/env/share/paths"), &format!("/opt/{own}/env"));
    }
    let job = sites.submit("same", OPTIONS, "[ -s $(prefix)/share/paths ] && echo new");
    job.compute_at(&["north", "east"]);
    job.expect("new");
    assert!(job.status()["left_out"][0].is_null(), "{}", job.status());
    let job = sites.submit("longer", OPTIONS, "stat -c %s $(prefix)/share/layers");
    job.compute_at(&["north"]);
    job.leave_out("east", "layers");
    job.expect("4");
}

#[test]
fn a_plug_in_that_one_site_lacks_in_a_listed_lib_is_noticed() {
    let (sites, at_east) = two_installations();
    sites.install(&format!("{}/env/lib/tti.plugin", at_east.replace("east", "north")), "");
    let job = sites.submit("listed", OPTIONS, "ls $(prefix)/lib | grep -c plugin || true");
    job.compute_at(&["north"]);
    job.leave_out("east", "lib");
    job.expect("1");
}

#[test]
fn a_prefix_is_known_by_its_program_whatever_other_packages_have() {
    let (sites, at_east) = two_installations();
    let at_north = at_east.replace("east", "north");
    sites.install(&format!("{at_east}/earlier/data/table"), "of another package");
    sites.install(&format!("{at_north}/earlier/etc/marker-optional"), "");
    for own in [&at_north, &at_east] {
        sites.install(&format!("{own}/env/statics"), "1");
    }
    let job = sites.submit("same", OPTIONS, "launch data/table");
    job.compute_at(&["north", "east"]);
    job.expect("new");
    assert!(job.status()["left_out"][0].is_null(), "{}", job.status());

    for (id, test, name, at_east_instead) in [
        ("stale", "[ $(launch data/table) = new ]", "data/table", Some("#!/bin/sh\necho old\n")),
        ("empty", "[ -s $(prefix)/statics ]", "statics", Some("")),
        ("plug-in", "[ -e $(prefix)/lib/libpsmig.so ]", "lib/libpsmig.so", None),
        ("listed", "ls $(prefix)/etc | grep -q marker", "etc/marker-optional", None),
    ] {
        let path = format!("{at_east}/env/{name}");
        match at_east_instead {
            Some(text) => sites.install(&path, text),
            None => fs::remove_file(sites.path(&path)).unwrap(),
        }
        let job =
            sites.submit(id, OPTIONS, &format!("if {test}; then echo new; else echo old; fi"));
        job.compute_at(&["north"]);
        job.leave_out("east", if id == "listed" { "etc" } else { name });
        job.expect("new");
    }
}

#[test]
fn a_file_that_differs_or_is_missing_under_another_prefix_is_found_whichever_way_leads_to_it() {
    let (sites, at_east) = two_installations();
    for (number, (command, file)) in WAYS.into_iter().enumerate() {
        let (id, path) = (format!("way{number}"), format!("{at_east}/{file}"));
        match file.ends_with("optional") || file.ends_with("tac") {
            true => fs::remove_file(sites.path(&path)).unwrap(),
            false => sites.install(&path, &NEW.replace("new", "old")),
        }
        let job = sites.submit(&id, OPTIONS, command);
        job.compute_at(&["north"]);
        job.leave_out("east", file.rsplit('/').next().unwrap());
        job.expect("new");
    }
}
