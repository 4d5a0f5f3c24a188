//! However a kernel comes to a file that differs somewhere, the result has one version of it, or the
//! job fails by its name. Under `--site-files`, north and east have their installations under different prefixes.

use std::{fs, os::unix::fs::symlink};

use gridspan_lab::testing::{THREE_SITES, wait_until};

use super::{one_of, try_all};
use crate::{prefixes::use_own_prefix, reads::Sites};

const CHUNKS: usize = 8;
const HOSTS: [(&str, usize); 4] = [("north", 0), ("north", 1), ("east", 0), ("east", 1)];

/// Where the files lie in a host's `apps`, and how a kernel comes to have that folder in `$at`.
const WAYS: [(&str, &str); 10] = [
    ("tables", "at=$apps/apps/tables"),
    ("tables", "cd $apps/apps; at=./tables"),
    ("tables", "at=$apps/apps/tables/../tables"),
    ("tables", "ln -s $apps/apps/tables $TMPDIR/own; at=$TMPDIR/own"),
    ("SITE/release", "at=$apps/apps/current"),
    ("SITE/release", "cd $apps/apps/current; at=."),
    ("SITE/release", "at=$(readlink -f $apps/apps/current)"),
    ("SITE/tool", "at=$($apps/apps/linked)"),
    ("SITE/env/share/solver", "at=$(prefix)/share/solver"),
    ("SITE/env/libexec/solver", "at=$(prefix)/libexec/solver"),
];

/// The later ways need a prefix of the site's own.
const VIEWED_WAYS: usize = 8;

/// The end of a file's name, its text, and how a kernel has it print its version.
const KINDS: [(&str, &str, &str); 6] = [
    ("", "VERSION\n", "cat $at/$name"),
    ("", "VERSION\n", "[ -f $at/$name ] && cp $at/$name ~/copy && cat ~/copy"),
    ("", "#!/bin/sh\necho VERSION\n", "[ -x $at/$name ] && $at/$name"),
    (".awk", "/VERSION/\n", "printf 'old\\nnew\\n' | awk -f $at/$name.awk"),
    (".conf", "model=/models/VERSION\n", "(. $at/$name.conf && basename $model)"),
    (".py", "print('VERSION')\n", "PYTHONPATH=$at /usr/bin/python3 -BSc \"import $name\""),
];

#[derive(Debug)]
struct Case {
    way: (&'static str, &'static str),
    kind: (&'static str, &'static str, &'static str),
    odd_hosts: &'static [(&'static str, usize)],
    /// What those have in place of `new`.
    odd_version: Option<&'static str>,
    /// They get it once every host has finished a chunk.
    is_late: bool,
    has_file_for_each_chunk: bool,
    options: &'static str,
}

fn installations(has_site_files: bool) -> Sites {
    let sites = Sites::on(THREE_SITES);
    for (site, number) in HOSTS {
        let own = format!("apps-{site}{number}");
        sites.install(&format!("licences-{site}{number}/host"), &own);
        sites.install(&format!("{own}/{site}/env/bin/prefix"), "#!/bin/sh\necho ${0%/bin/*}\n");
        sites.install(&format!("{own}/{site}/tool/run"), "#!/bin/sh\ndirname $(readlink -f $0)\n");
        for (folder, _) in WAYS {
            fs::create_dir_all(sites.path(&own).join(folder.replace("SITE", site))).unwrap();
        }
        for (link, target) in [("current", "release"), ("linked", "tool/run")] {
            symlink(format!("{site}/{target}"), sites.path(&own).join(link)).unwrap();
        }
    }
    for site in ["north", "east"] {
        if has_site_files {
            use_own_prefix(&sites, site);
        }
        for top in ["apps", "licences"] {
            fs::create_dir_all(sites.path(top)).unwrap();
            let own = |number| sites.path(&format!("{top}-{site}{number}"));
            sites.workstation.lab.mount_on_each_node(site, own, &sites.path(top));
        }
    }
    sites
}

impl Case {
    fn install(&self, sites: &Sites, id: &str, hosts: &[(&str, usize)], version: Option<&str>) {
        let (end, text, _) = self.kind;
        for (site, number) in hosts {
            let folder = format!("apps-{site}{number}/{}", self.way.0.replace("SITE", site));
            for path in (0..CHUNKS).map(|chunk| format!("{folder}/{id}_{chunk}{end}")) {
                match version {
                    Some(version) => sites.install(&path, &text.replace("VERSION", version)),
                    None => fs::remove_file(sites.path(&path)).unwrap(),
                }
            }
        }
    }

    fn run(&self, sites: &Sites, id: &str) -> Result<(), String> {
        let workstation = &sites.workstation;
        self.install(sites, id, &HOSTS, Some("new"));
        let make_odd = || self.install(sites, id, self.odd_hosts, self.odd_version);
        if !self.is_late {
            make_odd();
        }
        let marks = workstation.outside(id);
        ["begun", "done"].iter().for_each(|step| fs::create_dir_all(marks.join(step)).unwrap());
        let chunk = if self.has_file_for_each_chunk { "$GRIDSPAN_CHUNK" } else { "0" };
        sites.kernel(&format!(
            "marks=$shared/{id} host=$(cat $apps/licences/host) name={id}_{chunk}
             : >$marks/begun/$host
             until [ $(ls $marks/begun | wc -l) = 4 ]; do sleep .05; done
             while [ -e $marks/done/$host ] && [ ! -e $marks/open ]; do sleep .05; done
             {}; {} || echo none
             : >$marks/done/$host",
            self.way.1, self.kind.2
        ));
        workstation.lab.wait_until_nodes_have_no_job();
        workstation.run(&format!(
            "gridspan submit --id {id} --tasks {CHUNKS} --reduce concat --sites north,east \
             --software none {} -- ./kernel",
            self.options
        ));
        if self.is_late {
            let done = || marks.join("done").read_dir().unwrap().count();
            wait_until("every host has finished a chunk", || done() == HOSTS.len());
            make_odd();
        }
        fs::write(marks.join("open"), "").unwrap();
        let fetch =
            format!("timeout 100 gridspan wait {id} >&2 && gridspan fetch {id} -o /dev/stdout");
        let output = workstation.lab.attempt("north", &fetch);
        let [rows, said] =
            [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
        let has_only = |version: &str| rows == format!("{version}\n").repeat(CHUNKS);
        let status = || workstation.json(&format!("gridspan status {id} --json"));
        let is_right = match (self.odd_hosts, output.status.code()) {
            ([], _) => {
                has_only("new")
                    && !said.contains("left out")
                    && status()["made_from"]["sites"][1].is_string()
            }
            (_, Some(0)) => has_only("new") || has_only(self.odd_version.unwrap_or("none")),
            (_, code) => code == Some(1) && said.contains(&format!("/{id}_")),
        };
        workstation.lab.attempt("north", &format!("gridspan cancel {id}"));
        self.install(sites, id, &HOSTS, Some("new"));
        is_right.then_some(()).ok_or_else(|| format!("{rows:?} {said}"))
    }
}

#[test]
fn a_result_has_one_version_or_the_job_fails_by_name_and_equal_installations_are_all_used() {
    try_cases(false);
}

#[test]
fn so_it_is_with_the_sites_own_files() {
    try_cases(true);
}

fn try_cases(has_site_files: bool) {
    let sites = installations(has_site_files);
    let (ways, options) =
        if has_site_files { (&WAYS[..], "--site-files") } else { (&WAYS[..VIEWED_WAYS], "") };
    try_all(
        0..12,
        |random| Case {
            way: one_of(random, ways),
            kind: one_of(random, &KINDS),
            odd_hosts: one_of(
                random,
                &[&HOSTS[..0], &HOSTS[..1], &HOSTS[..2], &HOSTS[2..], &HOSTS[3..], &HOSTS],
            ),
            odd_version: one_of(random, &[Some("old"), None]),
            is_late: one_of(random, &[false, false, true]),
            has_file_for_each_chunk: one_of(random, &[false, true]),
            options,
        },
        |id, case| case.run(&sites, id),
    );
}
