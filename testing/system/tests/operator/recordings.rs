//! Stopped consortia of earlier releases, as `scripts/record-release` has left them.

use std::{
    io::{BufRead, BufReader},
    process::{Child, Command, Stdio},
};

use crate::{setup::Hosts, world::*};

/// A recording holds this path, these addresses and this host's name.
pub const FOLDER: &str = "/tmp/gridspan-recording";
const NETWORK: &str = "127.200.0";
const HOST_NAME: &str = "recorded";

/// In which a recording finds its folder, its addresses and its host's name, however many are open.
/// All processes in them end when this is dropped, or the test is killed.
pub struct Namespaces(Child);

impl Namespaces {
    fn around(world: &World) -> Self {
        let script = format!(
            "mkdir -p {FOLDER}; mount --bind . {FOLDER}; mount -t tmpfs none /dev/shm
             PATH=/usr/sbin:$PATH ip link set lo up; hostname {HOST_NAME}; echo ready; read -r end"
        );
        let mut unshare = Command::new("unshare");
        unshare.args(needs_user_namespace().then_some("--map-root-user"));
        unshare.args(["--mount", "--net", "--uts", "--pid", "--fork", "--mount-proc"]);
        unshare.args(["bash", "-ec", &script]).current_dir(world.path(""));
        let mut holder = unshare.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let said = BufReader::new(holder.stdout.take().unwrap()).lines().next();
        assert_eq!(said.expect("the namespaces cannot be made").unwrap(), "ready");
        Self(holder)
    }

    /// The program runs in [`FOLDER`].
    pub fn command(&self, program: &str) -> Command {
        let holder = self.0.id().to_string();
        let mut nsenter = Command::new("nsenter");
        if needs_user_namespace() {
            nsenter.args(["--user", "--preserve-credentials"]);
        }
        nsenter.args(["--target", &holder, "--mount", "--net", "--uts"]);
        nsenter.arg(format!("--pid=/proc/{holder}/ns/pid_for_children"));
        nsenter.args(["env", "--chdir", FOLDER, program]);
        nsenter
    }
}

impl Drop for Namespaces {
    fn drop(&mut self) {
        // This closes the input for which their first process waits.
        self.0.wait().unwrap();
    }
}

fn needs_user_namespace() -> bool {
    !rustix::process::geteuid().is_root()
}

impl Hosts {
    /// One host for each of the three sites. Nothing runs on them yet.
    pub fn recorded(release: &str, scene: &str) -> Self {
        let mut world = World::empty();
        let recordings = concat!(env!("CARGO_MANIFEST_DIR"), "/recordings");
        world.run(
            "",
            &format!("tar -xp --no-same-owner -f '{recordings}/{release}-{scene}.tar.xz'"),
        );
        world.move_into(Namespaces::around(&world), NETWORK);
        // A job knows its user's folder by its inode, which a new tmpfs gives out as it did then.
        world.run("", "mount -t tmpfs none export; mkdir export/case; cp -a exported/. export");
        let hosts = SITES.map(|site| (site, world.host(site)));
        Self(world, hosts.into())
    }
}
