//! A lab on whose hosts releases are installed and replaced, as their operators would.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
    process::{Command, Output},
    sync::LazyLock,
};

use gridspan_lab::{
    Host, Member,
    testing::{THREE_SITES, TestLab, site, wait_until},
};
use gridspan_model::{Peer, Role};
use tempfile::TempDir;

const BINARY: &str = env!("GRIDSPAN_PROGRAM");

/// A build of Gridspan.
#[derive(Clone, Copy, Debug)]
pub enum Release {
    Current,
    /// This code, numbered as the next release, so that it has a newer version of the protocol.
    Next,
}

static NEXT: LazyLock<PathBuf> = LazyLock::new(build_next);

fn build_next() -> PathBuf {
    let above = Path::new(env!("CARGO_MANIFEST_DIR")).ancestors();
    let mut scripts = above.map(|it| it.join("scripts/build-release"));
    let built = Command::new(scripts.find(|it| it.exists()).unwrap()).arg("next").output().unwrap();
    assert!(built.status.success(), "{}", said(&built));
    String::from_utf8(built.stdout).unwrap().trim().into()
}

impl Release {
    pub fn program(self) -> PathBuf {
        match self {
            Self::Current => BINARY.into(),
            Self::Next => NEXT.join("gridspan"),
        }
    }

    /// Such as `0.5.0`.
    pub fn number(self) -> String {
        let printed = said(&Command::new(self.program()).arg("--version").output().unwrap());
        printed.split_whitespace().last().unwrap().into()
    }

    /// Of the protocol.
    pub fn version(self) -> u8 {
        self.number().split('.').nth(1).unwrap().parse().unwrap()
    }

    /// Replaces the files as a package manager does, while the old ones may be running.
    fn install_in(self, folder: &Path) {
        fs::create_dir_all(folder).unwrap();
        for file in fs::read_dir(self.program().parent().unwrap()).unwrap().flatten() {
            let name = file.file_name().into_string().unwrap();
            if name == "gridspan" || name.starts_with("libgridspan") && name.ends_with(".so") {
                let draft = folder.join("draft");
                fs::hard_link(file.path(), &draft).unwrap();
                fs::rename(&draft, folder.join(name)).unwrap();
                // A rename leaves both names if they are one file already.
                let _ = fs::remove_file(draft);
            }
        }
    }
}

/// A lab, and the folder of programs that each of its hosts has.
pub struct Consortium {
    pub lab: TestLab,
    pub old: Release,
    pub new: Release,
    installations: TempDir,
}

impl Consortium {
    /// Three sites, founded by the `old` release, which the `new` one will replace.
    pub fn found(old: Release, new: Release) -> Self {
        let installations = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let lab = TestLab::up_with(BINARY, THREE_SITES, |options| {
            for host in options.all_hosts() {
                old.install_in(&installations.path().join(host.hostname()));
            }
            options.installations = Some(installations.path().into());
        });
        Self { lab, old, new, installations }
    }

    pub fn install(&self, at: &str, roles: &[Role], release: Release) {
        for host in roles.iter().flat_map(|&role| self.hosts(at, role)) {
            release.install_in(&self.installations.path().join(host.hostname()));
        }
    }

    /// The steps of docs/guide/upgrading.md for one site, which are also those of a rollback.
    pub fn replace(&self, at: &str, release: Release) {
        self.install(at, &Role::ALL, release);
        self.restart(at, "replica");
        self.operate(at, "upgrade wait --timeout 2m").unwrap();
        let mut restarted = BTreeSet::new();
        for gateway in ["gateway", "leader"].iter().cycle() {
            self.lab.wait_until_whole().unwrap();
            if restarted.len() == self.hosts(at, Role::Gateway).len() {
                break;
            }
            restarted.extend(self.restart(at, gateway));
        }
        self.restart(at, "nodes");
        self.lab.wait_until_whole().unwrap();
        let number = release.number();
        wait_until("all of the site's hosts run the release", || {
            let table = self.operate(at, "upgrade status").unwrap_or_default();
            let rows = Vec::from_iter(table.lines().filter(|row| row.contains(at)));
            rows.len() == 3 && rows.iter().all(|row| row.split(' ').any(|word| word == number))
        });
    }

    pub fn restart(&self, at: &str, what: &str) -> Vec<Peer> {
        let stopped = self.stop(at, what);
        self.start_again();
        stopped
    }

    pub fn stop(&self, at: &str, what: &str) -> Vec<Peer> {
        let all = if what == "nodes" { ", fraction = 1.0" } else { "" };
        self.lab.event(&format!(r#"{{ do = "kill", what = "{what}", site = "{at}"{all} }}"#))
    }

    pub fn start_again(&self) {
        self.lab.event(r#"{ do = "heal" }"#);
    }

    /// Runs a command of the new release from the home of the site's first gateway.
    pub fn operate(&self, at: &str, arguments: &str) -> Result<String, String> {
        let host = self.hosts(at, Role::Gateway)[0];
        let mut command = self.lab.exec_on(host.site, host.name, self.new.program());
        command.args(arguments.split(' ')).arg("--home").arg(self.lab.folder().home(&host));
        let output = command.output().unwrap();
        if output.status.success() { Ok(said(&output)) } else { Err(said(&output)) }
    }

    /// Runs a user's command line, in which `gridspan` is that of the release.
    #[track_caller]
    pub fn run(&self, at: &str, release: Release, script: &str) -> String {
        let folder = release.program().with_file_name("");
        self.lab.run(at, &format!("PATH={}:$PATH; {script}", folder.display()))
    }

    pub fn member(&self, at: &str, role: Role) -> Member {
        let mut members = self.lab.processes().unwrap().into_iter().map(|it| it.member);
        members.find(|it| (it.peer.site, it.peer.role) == (site(at), role)).unwrap()
    }

    pub fn log(&self, member: &Member) -> String {
        fs::read_to_string(self.lab.folder().log(member)).unwrap()
    }

    /// Every file in the member's data folder, with its bytes.
    pub fn disk(&self, member: &Member) -> BTreeMap<PathBuf, Vec<u8>> {
        let files = walkdir::WalkDir::new(self.lab.folder().data(member)).into_iter().flatten();
        files.map(|it| (it.path().into(), fs::read(it.path()).unwrap_or_default())).collect()
    }

    fn hosts(&self, at: &str, role: Role) -> Vec<Host> {
        self.lab.options().hosts_at(site(at)).into_iter().filter(|it| it.role == role).collect()
    }
}

fn said(output: &Output) -> String {
    [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes)).concat()
}
