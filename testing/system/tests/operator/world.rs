//! A consortium on loopback, made only with an operator's commands. Members are named as on the
//! command line, such as `a/gateway/g0`.

use std::{
    collections::BTreeMap,
    fmt::Display,
    fs::{self, File},
    net::TcpListener,
    os::{
        linux::net::SocketAddrExt,
        unix::net::{SocketAddr, UnixListener},
    },
    path::{Path, PathBuf},
    process::{Child, Command, Output},
    thread,
};

use gridspan_lab::testing::wait_until;
use gridspan_model::{Peer, membership::MemberPattern};
use gridspan_transport::Credentials;
use serde_json::Value;
use tempfile::TempDir;

use crate::{
    BINARY,
    recordings::{self, Namespaces},
};

/// Its operator also has the root key.
pub const AUTHORITY: &str = "a/gateway/g0";
pub const USER: &str = "a/user/ada";
pub const SITES: [&str; 3] = ["a", "b", "c"];

/// Enough to last a minute or more while the job is held back.
const CHUNKS: usize = 1500;

/// Notes each run in `held.runs`, crawls while the file `held` exists, and fails without its model.
const KERNEL: &str = "sh -c 'echo $GRIDSPAN_SITE $GRIDSPAN_CHUNK >>$0.runs; \
                      test ! -e $0 || sleep 0.3; test -s $1 && cat' $PWD/open/held {model}";

pub struct World {
    /// Only a recording has its own. They end before its folder is removed.
    namespaces: Option<Namespaces>,
    root: TempDir,
    /// Tests that run at once each have their own loopback addresses, and so need no free ports.
    network: String,
    hosts: Vec<String>,
    running: BTreeMap<String, Child>,
    /// Ranks need an address that an interface has, so all the nodes then take the first of loopback.
    runs_ranks: bool,
}

impl World {
    pub fn empty() -> Self {
        let root = TempDir::with_prefix("gridspan-operator-").unwrap();
        ["export", "open"].iter().for_each(|it| fs::create_dir(root.path().join(it)).unwrap());
        // Tunnels between ranks take their addresses from 127.64.0.0/10.
        let network =
            reserve(|| format!("127.{}.{}", rand::random_range(128..255), rand::random::<u8>()));
        Self {
            namespaces: None,
            root,
            network,
            hosts: Vec::new(),
            running: BTreeMap::new(),
            runs_ranks: false,
        }
    }

    /// From now on its commands run in these, and its hosts have addresses in that network.
    pub fn move_into(&mut self, namespaces: Namespaces, network: &str) {
        self.namespaces = Some(namespaces);
        self.network = network.into();
    }

    /// Three sites are listed, and only the first gateway runs.
    pub fn founded(options: &str) -> Self {
        let mut world = Self::empty();
        let addresses = SITES.map(|site| world.address(&format!("{site}/gateway/g0")));
        world.found(options, addresses);
        world
    }

    /// Each site has a replica, and a gateway with those addresses.
    pub fn found(&mut self, options: &str, addresses: [String; 3]) {
        let sites = SITES.iter().zip(addresses).map(|(site, at)| describe_site(site, &at, &["r0"]));
        fs::write(self.path("consortium.toml"), String::from_iter(sites)).unwrap();
        let settings = self.settings(AUTHORITY);
        let init = format!("gridspan init --folder first {options} consortium.toml");
        let host = self.host(AUTHORITY);
        let up = format!("gridspan up --folder first --no-start --host {host} {settings}");
        let script =
            format!("{init}; {up} first/secrets/a.secret; mv first/gateway $GRIDSPAN_HOME");
        self.run(AUTHORITY, &script);
        self.start(AUTHORITY);
    }

    /// A gateway, a replica and a node at each of three sites, and a user.
    pub fn whole(options: &str) -> Self {
        let mut world = Self::founded(options);
        world.fill();
        world
    }

    /// As [`whole`](Self::whole), for MPI jobs too.
    pub fn for_ranks() -> Self {
        let mut world = Self::founded("");
        world.runs_ranks = true;
        world.fill();
        world
    }

    pub fn fill(&mut self) {
        self.add("b/gateway/g0");
        self.add("c/gateway/g0");
        for site in SITES {
            let replica = format!("{site}/replica/r0");
            self.join(&replica, &self.invite(&replica));
            self.run(&replica, "gridspan replica --found --data $GRIDSPAN_HOME.data");
            self.start(&replica);
            self.add(&format!("{site}/node/n0"));
        }
        self.join(USER, &self.invite(USER));
        self.wait_for_nodes(3);
    }

    /// Invites, joins and starts a daemon.
    pub fn add(&mut self, who: &str) {
        let invitee = match who.split('/').collect::<Vec<_>>()[..] {
            [site, "node", _] => format!("{site}/node"),
            [_, "gateway", _] if !self.hosts.iter().any(|host| host == who) => {
                format!("{who}={}", self.address(who))
            }
            _ => who.to_owned(),
        };
        self.join(who, &self.invite(&invitee));
        self.start(who);
    }

    pub fn invite(&self, arguments: &str) -> String {
        self.run(AUTHORITY, &format!("gridspan invite {arguments}")).trim().to_owned()
    }

    pub fn join(&mut self, who: &str, invitation: &str) {
        let (settings, name) = (self.settings(who), who.rsplit('/').next().unwrap());
        self.run(who, &format!("gridspan join --again --name {name} {settings} {invitation}"));
    }

    fn settings(&mut self, who: &str) -> String {
        let (listen, host) = (self.address(who), self.host(who));
        let listen =
            if self.runs_ranks && who.contains("/node/") { "127.0.0.1:0" } else { &listen };
        format!("--export export --listen {listen} --metrics {host}:7490")
    }

    pub fn host(&mut self, who: &str) -> String {
        if !self.hosts.iter().any(|host| host == who) {
            self.hosts.push(who.into());
        }
        format!("{}.{}", self.network, 1 + self.hosts.iter().position(|host| host == who).unwrap())
    }

    pub fn address(&mut self, who: &str) -> String {
        format!("{}:7400", self.host(who))
    }

    pub fn start(&mut self, who: &str) {
        let log = File::options().create(true).append(true).open(self.log_path(who)).unwrap();
        let role = who.split('/').nth(1).unwrap();
        let options = if role == "node" { "--cores 1 --writable open" } else { "" };
        let mut daemon =
            self.shell(who, &format!("exec gridspan {role} --data $GRIDSPAN_HOME.data {options}"));
        self.running.insert(who.into(), daemon.stderr(log).spawn().unwrap());
    }

    /// For a daemon that a test has started in its own way.
    pub fn adopt(&mut self, who: &str, daemon: Child) {
        self.running.insert(who.into(), daemon);
    }

    pub fn kill(&mut self, who: &str) {
        let mut child = self.running.remove(who).unwrap();
        child.kill().unwrap();
        child.wait().unwrap();
    }

    /// For good: it can still be killed.
    pub fn pause(&self, who: &str) {
        self.run(who, &format!("kill -STOP {}", self.running[who].id()));
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    pub fn home(&self, who: &str) -> PathBuf {
        self.path(&who.replace('/', "-"))
    }

    pub fn credentials(&self, who: &str) -> Credentials {
        Credentials::load(&self.home(who)).unwrap()
    }

    fn log_path(&self, who: &str) -> PathBuf {
        self.home(who).with_extension("log")
    }

    pub fn log(&self, who: &str) -> String {
        fs::read_to_string(self.log_path(who)).unwrap()
    }

    /// A command line with that member's home, in the world's folder.
    pub fn shell(&self, who: &str, script: &str) -> Command {
        let programs = PathBuf::from(BINARY).with_file_name("");
        let (mut command, folder) = match &self.namespaces {
            Some(namespaces) => (namespaces.command("bash"), Path::new(recordings::FOLDER)),
            None => (Command::new("bash"), self.root.path()),
        };
        command.args(["-ec", script]).current_dir(self.root.path());
        command.env("PATH", format!("{}:/usr/sbin:{}", programs.display(), env!("PATH")));
        command.env("GRIDSPAN_HOME", folder.join(who.replace('/', "-")));
        command.envs((who == AUTHORITY).then(|| ("GRIDSPAN_ROOT", folder.join("offline"))));
        command
    }

    #[track_caller]
    pub fn run(&self, who: &str, script: &str) -> String {
        let output = self.shell(who, script).output().unwrap();
        assert!(output.status.success(), "`{script}` as {who}: {}", said(&output));
        String::from_utf8(output.stdout).unwrap()
    }

    #[track_caller]
    pub fn fails(&self, who: &str, script: &str, words: &str) {
        let output = self.shell(who, script).output().unwrap();
        let refused = !output.status.success() && said(&output).contains(words);
        assert!(refused, "`{script}` as {who} should fail with `{words}`: {}", said(&output));
    }

    /// `Null` while there is no scheduler.
    pub fn status(&self, job: &str) -> Value {
        let output = self.shell(USER, &format!("gridspan status --json {job}")).output().unwrap();
        serde_json::from_slice(&output.stdout).unwrap_or_default()
    }

    pub fn wait_for_nodes(&self, count: u64) {
        wait_until(&format!("there are {count} nodes"), || {
            let status = self.status("");
            let nodes = |sites: &Vec<Value>| sites.iter().flat_map(|it| it["nodes"].as_u64()).sum();
            status["sites"].as_array().map(nodes) == Some(count)
        });
    }

    /// Submits a job that crawls until `finish_job`. Its input and its model are at `source`.
    pub fn begin_job(&self, source: &str) {
        let bytes: Vec<u8> = (0..CHUNKS * 64).map(|_| rand::random()).collect();
        fs::write(self.path("export/input"), bytes).unwrap();
        let files = format!("--input {source}:input --broadcast model=$PWD/export/model");
        let job = format!("--id job {files} --split bytes:64 --reduce concat -- {KERNEL}");
        self.run(
            USER,
            &format!("touch open/held; seq 500000 >export/model; gridspan submit {job}"),
        );
    }

    /// The chunk of every run of the kernel at the site, by the kernels' own word.
    pub fn runs_at(&self, site: &str) -> Vec<String> {
        let runs = fs::read_to_string(self.path("open/held.runs")).unwrap();
        let chunk = |line: &str| Some(line.strip_prefix(&format!("{site} "))?.to_owned());
        runs.lines().filter_map(chunk).collect()
    }

    pub fn chunks_at(&self, site: &str) -> u64 {
        let status = self.status("job");
        let mut sites = status["sites"].as_array().into_iter().flatten();
        sites.find(|it| it["site"] == site).and_then(|it| it["chunks"].as_u64()).unwrap_or(0)
    }

    pub fn wait_for_work_at(&self, site: &str) {
        let before = self.chunks_at(site);
        wait_until(&format!("{site} computes"), || self.chunks_at(site) > before + 1);
    }

    /// Demands that the job is still running, lets it end, and checks every byte.
    pub fn finish_job(&self) {
        wait_until("the job is seen running", || self.status("job")["state"] == "running");
        self.run(USER, "rm open/held; timeout 120 gridspan wait job");
        self.run(USER, "gridspan fetch job --output result; cmp result export/input");
    }
}

impl Drop for World {
    fn drop(&mut self) {
        self.running.keys().cloned().collect::<Vec<_>>().iter().for_each(|who| self.kill(who));
        if thread::panicking() {
            self.root.disable_cleanup(true);
            eprintln!("the homes and logs are in {}", self.root.path().display());
        }
    }
}

/// Draws until it has a value that no other test on this machine holds, and holds it for good.
fn reserve<T: Display>(draw: impl Fn() -> T) -> T {
    let is_taken_now = |value: &T| {
        let name = SocketAddr::from_abstract_name(format!("gridspan-test-{value}")).unwrap();
        UnixListener::bind_addr(&name).map(std::mem::forget).is_ok()
    };
    std::iter::repeat_with(draw).take(1000).find(is_taken_now).expect("all are taken")
}

/// A port on the loopback addresses that all tests share. It is below those that the system gives
/// out and those that nodes give to ranks.
pub fn reserve_port() -> u16 {
    let ports = std::iter::repeat_with(|| reserve(|| rand::random_range(10_000..20_000)));
    ports.take(1000).find(|&port| TcpListener::bind(("::", port)).is_ok()).expect("all are in use")
}

/// A site's part of the consortium's file. Each replica's host has the replica's name.
pub fn describe_site(name: &str, gateway: &str, replicas: &[&str]) -> String {
    let replicas = String::from_iter(replicas.iter().map(|it| format!("replicas.{it} = '{it}'\n")));
    format!("[[site]]\nname = '{name}'\ngateways.g0 = '{gateway}'\n{replicas}")
}

pub fn peer(who: &str) -> Peer {
    who.parse::<MemberPattern>().unwrap().peer().unwrap()
}

pub fn said(output: &Output) -> String {
    String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat()).into_owned()
}

pub fn block_on<T>(work: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(work)
}
