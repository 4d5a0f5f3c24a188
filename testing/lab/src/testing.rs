//! A lab for a test, in one line. Everything here panics instead of returning an error.

use std::{
    fs,
    ops::Deref,
    path::{Path, PathBuf},
    process::{Command, Output},
    thread,
    time::{Duration, Instant},
};

use gridspan_model::{
    Peer, Site,
    workload::{Event, Topology},
};
use tempfile::TempDir;

use crate::{Folder, Lab, Options};

/// The smallest consortium that survives the loss of a site: `north`, `east` and `west`.
pub const THREE_SITES: &str = r#"
site = [
  { name = "north", nodes = 2, replicas = 1 },
  { name = "east",  nodes = 2, replicas = 1 },
  { name = "west",  nodes = 2, replicas = 1 },
]
link = [
  { between = ["north", "east"], mbit = 200, rtt_ms = 4 },
  { between = ["north", "west"], mbit = 100, rtt_ms = 20 },
  { between = ["east", "west"],  mbit = 100, rtt_ms = 10 },
]
"#;

/// Open MPI's own launcher, for more ranks than this machine may have cores.
pub const STOCK_MPIRUN: &str =
    "mpirun.openmpi --allow-run-as-root --oversubscribe --bind-to none --mca mpi_yield_when_idle 1";

/// Only a hang takes this long, even on two busy cores.
const PATIENCE: Duration = Duration::from_secs(120);

/// A lab that belongs to one test, and goes down when dropped. If the test is failing, the logs are
/// kept and their place is printed.
pub struct TestLab {
    lab: Lab,
    _root: TempDir,
}

impl TestLab {
    /// `binary` is `env!("GRIDSPAN_PROGRAM")`, and `topology` the text of a topology file.
    pub fn up(binary: &str, topology: &str) -> Self {
        Self::up_with(binary, topology, |_| {})
    }

    pub fn up_with(binary: &str, topology: &str, adjust: impl FnOnce(&mut Options)) -> Self {
        let topology = Topology::parse("the test's topology", topology).unwrap();
        let mut options = Options { hosts: 2, stores: Some(0), ..Options::new(binary, topology) };
        // Every site has the MPIs that `scripts/install-mpis` installs.
        let mpis = std::path::Path::new(binary).with_file_name("../mpis");
        options.readable.push(mpis.clone());
        options.per_site.push(mpis);
        adjust(&mut options);
        let root = options.temporary_root("gridspan-test-").unwrap();
        let lab = Lab::start(Folder::new(root.path()).unwrap(), options).unwrap();
        let lab = Self { lab, _root: root };
        if !lab.options().bare {
            lab.wait_until_whole().unwrap();
            lab.snapshot().unwrap();
        }
        lab
    }

    /// Applies an event such as `{ do = "kill", what = "scheduler" }`, and returns whom it hit.
    pub fn event(&self, text: &str) -> Vec<Peer> {
        self.apply(&Event::parse(text, &self.options().topology).unwrap()).unwrap()
    }

    /// A shell command line at the site, with `gridspan` on its path.
    pub fn shell(&self, at: &str, script: &str) -> Command {
        let mut command = self.exec(site(at), "sh");
        command.args(["-c", script]);
        command
    }

    /// Runs a shell command line at the site, whatever its exit code.
    pub fn attempt(&self, at: &str, script: &str) -> Output {
        self.shell(at, script).output().unwrap()
    }

    /// Runs a shell command line at the site, demands success, and returns its standard output.
    #[track_caller]
    pub fn run(&self, at: &str, script: &str) -> String {
        let Output { status, stdout, stderr } = self.attempt(at, script);
        let [stdout, stderr] = [&stdout, &stderr].map(|bytes| String::from_utf8_lossy(bytes));
        assert!(status.success(), "`{script}` at {at}: {status}\n{stdout}{stderr}");
        stdout.into_owned()
    }

    /// The number by which the daemons know a job, and name its folders.
    #[track_caller]
    pub fn job_number(&self, at: &str, id: &str) -> u64 {
        let status = self.run(at, &format!("gridspan status {id} --json"));
        serde_json::from_str::<serde_json::Value>(&status).unwrap()["number"].as_u64().unwrap()
    }

    /// The entries with this message, in all the daemons' logs.
    pub fn logged(&self, message: &str) -> Vec<serde_json::Value> {
        let logs = fs::read_dir(self.folder().logs()).unwrap().flatten();
        let logs = Vec::from_iter(logs.flat_map(|log| fs::read_to_string(log.path())));
        let entries = logs.iter().flat_map(|log| log.lines()).flat_map(serde_json::from_str);
        entries.filter(|entry: &serde_json::Value| entry["message"] == message).collect()
    }

    /// A user hears of a job's end before its nodes do. Until they have, a needless attempt may still
    /// start, and a test that counts kernels would take it for one of the next job's.
    #[track_caller]
    pub fn wait_until_nodes_have_no_job(&self) {
        let members = self.processes().unwrap().into_iter().map(|process| process.member);
        for node in members.filter(|member| member.peer.role == gridspan_model::Role::Node) {
            let scratch = self.folder().data(&node).join("scratch");
            wait_until(&format!("{} holds no job", scratch.display()), || {
                let mut entries = fs::read_dir(&scratch).unwrap().flatten();
                entries.all(|entry| !entry.file_name().as_encoded_bytes().starts_with(b"job-"))
            });
        }
    }

    /// The path of a program that calls `gridspan_checkpoint()`, for ranks that are scripts.
    pub fn checkpoint(&self) -> String {
        let program = self.shared().join("take-checkpoint");
        let source = "int gridspan_checkpoint(void) __attribute__((weak)); \
                      int main(void) { return gridspan_checkpoint(); }";
        let script = format!("[ -e $0 ] || echo '{source}' | cc -x c -o $0 -");
        let compiled =
            std::process::Command::new("sh").args(["-c", &script]).arg(&program).status();
        assert!(compiled.is_ok_and(|status| status.success()));
        program.display().to_string()
    }

    /// Gives the site's nodes a file or a folder of their own at `path`, by mounting `own` there.
    pub fn mount_on_nodes(&self, at: &str, own: &Path, path: &Path) {
        self.mount_on_each_node(at, |_| own.into(), path);
    }

    /// The same, with a folder for each of the hosts, which count from 0.
    pub fn mount_on_each_node(&self, at: &str, own: impl Fn(usize) -> PathBuf, path: &Path) {
        for (number, node) in self.node_processes(at).into_iter().enumerate() {
            let mut mount = Command::new("nsenter");
            mount.args(["-t", &node, "--all", "--preserve-credentials", "mount", "--bind"]);
            assert!(mount.arg(own(number)).arg(path).status().unwrap().success());
        }
    }

    /// The process id of a node on each of the site's hosts.
    pub fn node_processes(&self, at: &str) -> Vec<String> {
        let mut found = Vec::new();
        let hosts = self.options().hosts_at(site(at));
        for host in hosts.iter().filter(|host| host.role == gridspan_model::Role::Node) {
            let home = self.folder().home(host);
            let is_node = |process: &PathBuf| {
                let line = fs::read_to_string(process.join("cmdline")).unwrap_or_default();
                let words = Vec::from_iter(line.split('\0'));
                fs::read_to_string(process.join("comm")).is_ok_and(|it| it == "gridspan\n")
                    && words.get(1) == Some(&"node")
                    && words.iter().any(|word| Path::new(word) == home)
            };
            let mut processes = fs::read_dir("/proc").unwrap().flatten().map(|it| it.path());
            // A site may have more hosts than nodes.
            let Some(node) = processes.find(is_node) else { continue };
            found.push(node.file_name().unwrap().to_string_lossy().into());
        }
        found
    }

    /// The sum over a site's gateways, and over the metric's labels.
    pub fn metric(&self, at: &str, name: &str) -> usize {
        let hosts = self.options().hosts_at(site(at));
        let gateways = hosts.iter().filter(|host| host.role == gridspan_model::Role::Gateway);
        gateways.map(|host| self.metric_of(host.peer(), name)).sum()
    }

    /// As [`metric`](Self::metric), for one gateway.
    pub fn metric_of(&self, gateway: Peer, name: &str) -> usize {
        let mut curl = self.exec_on(gateway.site, gateway.name, "curl");
        curl.args(["-s", "--noproxy", "*", "127.0.0.1:7490/metrics"]);
        let page = String::from_utf8(curl.output().unwrap().stdout).unwrap();
        let lines = page.lines().filter(|line| line.starts_with(name));
        let values = lines.map(|line| line.rsplit(' ').next().unwrap().parse::<usize>().unwrap());
        values.reduce(|sum, value| sum + value).expect("the gateway is up")
    }

    pub fn bytes_between(&self, from: &str, to: &str) -> u64 {
        let links = self.bytes().unwrap();
        let link = links.iter().find(|link| (link.from, link.to) == (site(from), site(to)));
        link.expect("no such link").bytes
    }
}

impl Deref for TestLab {
    type Target = Lab;

    fn deref(&self) -> &Lab {
        &self.lab
    }
}

impl Drop for TestLab {
    fn drop(&mut self) {
        if thread::panicking()
            && let Ok(kept) = TempDir::with_prefix("gridspan-logs-").map(TempDir::keep)
            && self.save_logs(&kept).is_ok()
        {
            eprintln!("the lab's logs are in {}", kept.display());
        }
    }
}

pub fn site(name: &str) -> Site {
    name.parse().unwrap()
}

#[track_caller]
pub fn wait_until(what: &str, mut holds: impl FnMut() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < PATIENCE, "waited {PATIENCE:?} in vain until {what}");
        thread::sleep(Duration::from_millis(50));
    }
}
