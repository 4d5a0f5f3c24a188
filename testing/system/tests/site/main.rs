//! Gateways and nodes on a lab: kernels that misbehave, files that move, and the broadcast.

mod broadcast;
mod cache;
mod covers;
mod damage;
mod exports;
mod gateways;
mod holders;
mod kernels;
mod memory;
mod neighbours;
mod room;
mod rot;
mod rules;
mod sick;
mod stores;
mod tiles;
mod uploads;

use std::{fs, path::PathBuf};

use gridspan_lab::{
    Host,
    testing::{TestLab, site, wait_until},
};
use rand::RngCore;

/// Only `north` computes, on two hosts.
const ONE_BUSY_SITE: &str = r#"
site = [
  { name = "north", nodes = 4, replicas = 1 },
  { name = "east",  nodes = 0, replicas = 1 },
  { name = "west",  nodes = 0, replicas = 1 },
]
link = [
  { between = ["north", "east"], mbit = 200, rtt_ms = 4 },
  { between = ["north", "west"], mbit = 200, rtt_ms = 4 },
  { between = ["east", "west"],  mbit = 200, rtt_ms = 4 },
]
"#;

struct World {
    lab: TestLab,
}

impl World {
    fn new(topology: &str) -> Self {
        Self::with_disks(topology, None)
    }

    fn with_disks(topology: &str, mib: Option<u32>) -> Self {
        Self::with(topology, |options| options.disk_mib = mib)
    }

    /// Hosts keep a job's files on their disks, where they can rot.
    fn without_host_memory(topology: &str) -> Self {
        let no_memory = ("GRIDSPAN_HOST_MEMORY".into(), "/nowhere".into());
        Self::with(topology, |options| options.environment.push(no_memory))
    }

    fn with(topology: &str, adjust: impl FnOnce(&mut gridspan_lab::Options)) -> Self {
        let lab = TestLab::up_with(env!("GRIDSPAN_PROGRAM"), topology, |options| {
            options.environment.push(("OPERATORS_SECRET".into(), "1".into()));
            adjust(options);
        });
        let world = Self { lab };
        fs::write(world.exported("letters"), "abcdefghijklmnop").unwrap();
        world
    }

    fn exported(&self, name: &str) -> PathBuf {
        self.lab.dir(site("north")).join(name)
    }

    /// Kernels and tests leave word for each other here.
    fn outside(&self, name: &str) -> PathBuf {
        self.lab.shared().join(name)
    }

    fn host(&self, name: &str) -> Host {
        self.lab.options().host(site("north"), Some(name.parse().unwrap())).unwrap()
    }

    /// Sends each of the signals, such as `TERM CONT`, to every node of one host.
    fn signal_nodes(&self, host: &str, signals: &str) {
        let script = r#"cd /proc; for pid in [0-9]*; do
            if grep -qszx node $pid/cmdline && grep -qx gridspan $pid/comm; then
                for signal in $0; do kill -$signal $pid; done
            fi
        done"#;
        let host = self.host(host);
        let mut shell = self.lab.exec_on(host.site, host.name, "sh");
        assert!(shell.args(["-c", script, signals]).status().unwrap().success());
    }

    /// Submits a job whose kernel is a shell script, which knows the outside folder as `$OUTSIDE`.
    fn submit(&self, id: &str, options: &str, kernel: &str) {
        let outside = self.lab.shared().display().to_string();
        let job = format!("--id {id} -x OUTSIDE={outside} {options} -- sh -c '{kernel}'");
        self.lab.run("north", &format!("gridspan submit {job}"));
    }

    #[track_caller]
    fn result(&self, id: &str) -> Vec<u8> {
        let script = format!("timeout 120 gridspan wait {id} && gridspan fetch {id} -o {id}.out");
        self.lab.run("north", &script);
        fs::read(self.exported(&format!("{id}.out"))).unwrap()
    }

    #[track_caller]
    fn failure(&self, id: &str) -> String {
        let output = self.lab.attempt("north", &format!("timeout 120 gridspan wait {id}"));
        let stderr = String::from_utf8_lossy(&output.stderr).into_owned();
        assert_eq!(output.status.code(), Some(1), "{stderr}");
        stderr
    }

    fn wait_for_word(&self, name: &str) {
        wait_until(&format!("a kernel leaves `{name}`"), || self.outside(name).exists());
    }
}

fn noise(bytes: usize) -> Vec<u8> {
    let mut noise = vec![0; bytes];
    rand::rng().fill_bytes(&mut noise);
    noise
}
