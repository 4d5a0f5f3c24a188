//! Debian's real Slurm, started for one test.

use std::{
    fs,
    process::{Child, Stdio},
};

use gridspan_lab::testing::wait_until;

use crate::{ROOT, world::*};

/// A controller and two compute hosts, with their own key, ports and folders.
pub struct Slurm<'a> {
    world: &'a World,
    daemons: Vec<Child>,
}

impl<'a> Slurm<'a> {
    pub fn start(world: &'a World) -> Self {
        let mut slurm = Self { world, daemons: Vec::new() };
        slurm.run("chmod 755 .; mkdir state scratch; mungekey --create --keyfile=munge.key");
        fs::write(world.path("slurm.conf"), configuration(world)).unwrap();
        slurm.spawn(
            "munged --foreground --force --socket=$PWD/munge --key-file=$PWD/munge.key \
             --pid-file=$PWD/munge.pid --seed-file=$PWD/munge.seed --log-file=$PWD/munge.log",
        );
        wait_until("munge listens", || world.path("munge").exists());
        ["slurmctld -D", "slurmd -D -N one", "slurmd -D -N two"]
            .iter()
            .for_each(|it| slurm.spawn(it));
        wait_until("Slurm is up", || slurm.run("sinfo -h -p all -o '%D %t' || true") == "2 idle\n");
        slurm
    }

    fn spawn(&mut self, command: &str) {
        let mut shell = self.world.shell("", &format!("exec {command} 2>>slurm.log"));
        shell.env("SLURM_CONF", self.world.path("slurm.conf")).stdout(Stdio::null());
        self.daemons.push(shell.spawn().unwrap());
    }

    pub fn run(&self, script: &str) -> String {
        let settings = "export SLURM_CONF=$PWD/slurm.conf GRIDSPAN_SCRATCH=$PWD/scratch \
                        GRIDSPAN_NODE_OPTIONS=--writable=$PWD/open";
        self.world.run("", &format!("{settings}; {script}"))
    }

    /// Returns the allocation's number.
    pub fn lend_nodes(&self, invitation: &str) -> String {
        let sbatch =
            format!("sbatch --parsable -N 2 -t 10 {ROOT}/packaging/services/gridspan-nodes.sbatch");
        let number =
            self.run(&format!("GRIDSPAN_INVITATION={invitation} {sbatch} --listen 127.0.0.1:0"));
        self.world.wait_for_nodes(5);
        self.world.wait_for_work_at("b");
        number.trim().into()
    }

    pub fn assert_left_cleanly(&self, number: &str) {
        wait_until("the allocation ends", || self.run("squeue -h").is_empty());
        self.world.wait_for_nodes(3);
        let log = fs::read_to_string(self.world.path(&format!("slurm-{number}.out"))).unwrap();
        assert_eq!(log.matches("\"leaving\"").count(), 2, "{log}");
        assert_eq!(self.run("ls -A scratch"), "");
        assert_eq!(self.run("ls -l /proc/*/cwd 2>&1 | grep $PWD/scratch || true"), "");
    }
}

impl Drop for Slurm<'_> {
    fn drop(&mut self) {
        // A step's daemon would outlive the others, trying to tell them that its step has ended. It
        // has a socket for as long as it lives.
        let script = "scontrol update PartitionName=all State=INACTIVE; scancel --me
            while [[ $(squeue -h; find spool-* -type s) ]]; do sleep 0.1; done";
        let mut cancel = self.world.shell("", &format!("timeout 60 bash -c '{script}'"));
        let _ = cancel.env("SLURM_CONF", self.world.path("slurm.conf")).output();
        for daemon in &mut self.daemons {
            let _ = (daemon.kill(), daemon.wait());
        }
    }
}

fn configuration(world: &World) -> String {
    let [controller, one, two] = [(); 3].map(|()| reserve_port());
    let (user, host) = (world.run("", "id -un"), world.run("", "uname -n | cut -d. -f1"));
    let (user, host, folder) = (user.trim(), host.trim(), world.path(""));
    let folder = folder.display();
    format!(
        "ClusterName=test
         SlurmctldHost={host}(127.0.0.1)
         SlurmctldPort={controller}
         SlurmUser={user}
         SlurmdUser={user}
         AuthInfo=socket={folder}munge
         StateSaveLocation={folder}state
         SlurmdSpoolDir={folder}spool-%n
         SlurmctldPidFile={folder}controller.pid
         SlurmdPidFile={folder}%n.pid
         ProctrackType=proctrack/linuxproc
         TaskPlugin=task/none
         MpiDefault=none
         MailProg=/bin/true
         MessageTimeout=30
         ReturnToService=2
         NodeName=one NodeHostname={host} NodeAddr=127.0.0.1 Port={one} CPUs=1
         NodeName=two NodeHostname={host} NodeAddr=127.0.0.1 Port={two} CPUs=1
         PreemptType=preempt/partition_prio
         PreemptMode=CANCEL
         PartitionName=owner Nodes=one,two PriorityTier=2 PreemptMode=OFF
         PartitionName=all Nodes=one,two Default=YES State=UP GraceTime=300\n"
    )
}
