//! Loads of many short jobs, which measure the scheduler and not the links.
//!
//! This half starts a lab and watches its daemons. The users are threads of one process inside it.

mod users;

use std::{env, fs, process::Stdio, thread, time::Duration};

use anyhow::{Context, Result, ensure};
use gridspan_lab::{Folder, Lab, Options};
use gridspan_model::{Role, Site, UserName, workload::Topology};
use serde::{Deserialize, Serialize};

const SITES: [&str; 6] = ["a", "b", "c", "d", "e", "f"];
const SLOTS_A_SITE: usize = 8;
const NEWCOMER: &str = "newcomer";
const WATCH_INTERVAL: Duration = Duration::from_millis(500);

/// What the users do. Every job's result is checked.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Load {
    /// Users submit jobs of one chunk all at once, in shares that fall as one over their rank. A
    /// newcomer runs tiny jobs meanwhile.
    Burst { users: usize, jobs: usize, chunk_s: f64 },
    /// Each thread of one user runs one tiny job after another.
    Rate { threads: usize, seconds: f64 },
    /// One user runs tiny jobs of eight chunks, at a site that exports so many empty folders.
    Folders { folders: usize, jobs: usize },
}

/// Six sites of one node each, with 100 Mb/s and 40 ms between any two.
fn mesh() -> Result<Topology> {
    let mut text = String::new();
    for (place, name) in SITES.iter().enumerate() {
        let replicas = u8::from(place < 5);
        text += &format!(
            "[[site]]\nname = '{name}'\nnodes = 1\nslots = {SLOTS_A_SITE}\nreplicas = {replicas}\n"
        );
        for other in &SITES[..place] {
            text +=
                &format!("[[link]]\nbetween = ['{name}', '{other}']\nmbit = 100\nrtt_ms = 40\n");
        }
    }
    Ok(Topology::parse("the mesh", &text)?)
}

fn home_site() -> Site {
    SITES[0].parse().expect("it is a site's name")
}

fn user_name(rank: usize) -> String {
    format!("user{rank}")
}

impl Load {
    /// Prints the figures. `inside` are the arguments that make this program call [`Self::offer`]
    /// with the two that follow them.
    pub fn measure(self, binary: std::path::PathBuf, inside: &[&str]) -> Result<()> {
        let options = Options { hosts: 1, ..Options::new(binary, mesh()?) };
        let root = options.temporary_root("gridspan-bench-")?;
        let folder = Folder::new(Folder::chosen().unwrap_or(root.path().join("lab")))?;
        let lab = Lab::up(folder, options)?;
        self.prepare(&lab)?;
        let scheduler = lab.status()?.scheduler.context("no replica leads")?;
        println!("the users are at {}, and the scheduler is {scheduler}", home_site());

        let homes = lab.folder().user_home(home_site(), NEWCOMER.parse::<UserName>()?);
        let mut command = lab.exec(home_site(), env::current_exe()?);
        command.args(inside).arg(serde_json::to_string(&self)?).arg(homes.with_file_name(""));
        let mut users = command.stdin(Stdio::null()).spawn()?;
        let mut most_bytes = 0;
        let ending = loop {
            let replicas = lab.processes()?.into_iter();
            let replicas = replicas.filter(|process| process.member.peer.role == Role::Replica);
            most_bytes =
                replicas.map(|replica| replica.usage.peak_memory_bytes).fold(most_bytes, u64::max);
            match users.try_wait()? {
                Some(ending) => break ending,
                None => thread::sleep(WATCH_INTERVAL),
            }
        };
        println!("the largest replica took {:.0} MB at most", most_bytes as f64 / 1e6);
        for role in [Role::Replica, Role::Gateway, Role::Node] {
            let daemons =
                lab.processes()?.into_iter().filter(|process| process.member.peer.role == role);
            let most_s = daemons.map(|daemon| daemon.usage.cpu_s).fold(0.0, f64::max);
            println!("the busiest {} took {most_s:.1} core-seconds", role.as_str());
        }
        ensure!(ending.success(), "not every job gave the right result");
        crate::load::require_no_crash(&lab)
    }

    fn prepare(self, lab: &Lab) -> Result<()> {
        let users = if let Self::Burst { users, .. } = self { users } else { 0 };
        for user in (0..users).map(user_name).chain([NEWCOMER.into()]) {
            let admitted = lab.gridspan_as(home_site(), &user).arg("--version").output()?;
            ensure!(admitted.status.success(), "the lab cannot admit {user}");
        }
        if let Self::Folders { folders, .. } = self {
            let archive = lab.dir(home_site()).join("archive");
            for shot in 0..folders {
                fs::create_dir_all(archive.join(format!("line{}/shot{shot}", shot / 100)))?;
            }
        }
        Ok(())
    }
}
