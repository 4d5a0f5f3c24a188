//! Each site's network: a bridge with a port for every host, and a router to the wide area.

use std::{
    fs::{self, File},
    io::Write,
    os::fd::AsRawFd,
    path::Path,
    process::{Command, Stdio},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use gridspan_model::{Rate, Role, Site};
use nix::{
    sched::{CloneFlags, setns, unshare},
    unistd::Pid,
};

use super::search_path;
use crate::{
    Host, Options,
    layout::{ALL_SITES_PREFIX, ROUTER, SITE_PREFIX_BITS, address, site_index},
    wan::Tun,
};

/// 10 Gb/s at each end of a host's cable. The burst outlasts a late timer, and the queue is deep
/// enough that senders are slowed by back-pressure before they lose packets, as on a real switch.
const CABLE: &str = "root tbf rate 10gbit burst 1mb limit 64mb";
const CABLE_MBIT: f64 = 10_000.0;
/// Packets that may wait for the site's forwarder: 70 ms at 10 Gb/s.
const TUN_QUEUE_PACKETS: u32 = 10_000;

/// A hardware address that no host has.
const NOBODY: &str = "02:00:00:00:00:02";

/// A network namespace. It lasts as long as this handle, or any thread in it.
pub(super) struct Namespace(File);

impl Namespace {
    /// Moves the calling thread into a new one.
    pub(super) fn enter_new() -> Result<Self> {
        unshare(CloneFlags::CLONE_NEWNET)?;
        // Only IPv4 is routed, and programs should not find addresses that lead nowhere.
        set_if_present("ipv6/conf/default/disable_ipv6", "1")?;
        Ok(Self(File::open("/proc/thread-self/ns/net")?))
    }

    pub(super) fn of(process: Pid) -> Result<Self> {
        Ok(Self(File::open(format!("/proc/{process}/ns/net"))?))
    }

    fn run(&self, tool: &str, script: &str) -> Result<()> {
        on_another_thread(|| {
            setns(&self.0, CloneFlags::CLONE_NEWNET)?;
            batch(tool, script)
        })
    }

    /// While they are lost, packets go to a hardware address that nobody has, so no sender is told.
    pub(super) fn lose_packets_to_nodes(
        &self,
        site: Site,
        options: &Options,
        are_lost: bool,
    ) -> Result<()> {
        let command = |Host { address, .. }| match are_lost {
            true => format!("neighbour replace {address} dev eth0 lladdr {NOBODY} nud permanent\n"),
            false => format!("neighbour delete {address} dev eth0\n"),
        };
        let hosts = options.hosts_at(site).into_iter().filter(|host| host.role == Role::Node);
        self.run("ip", &hosts.map(command).collect::<String>())
    }

    fn path(&self) -> String {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd())
    }
}

pub(super) struct Router {
    namespace: Namespace,
}

impl Router {
    pub(super) fn build(options: &Options, site_index: usize) -> Result<(Self, Tun)> {
        let (mtu, wan, own) = (options.mtu, Tun::NAME, address(site_index, ROUTER));
        on_another_thread(|| {
            let namespace = Namespace::enter_new()?;
            let tun = Tun::create()?;
            fs::write("/proc/sys/net/ipv4/ip_forward", "1")?;
            set_if_present("bridge/bridge-nf-call-iptables", "0")?;
            // A bridge with no address of its own changes it as ports join.
            let script = format!(
                "link add lan address 02:00:00:00:00:01 mtu {mtu} up type bridge
                 address add {own}/{SITE_PREFIX_BITS} dev lan
                 link set {wan} mtu {mtu} txqueuelen {TUN_QUEUE_PACKETS} up
                 route add {ALL_SITES_PREFIX} dev {wan}"
            );
            batch("ip", &script)?;
            batch("tc", &format!("qdisc replace dev {wan} root pfifo"))?;
            Ok((Self { namespace }, tun))
        })
    }

    /// Gives the calling thread a network of its own, as `host`, with a cable to this router.
    pub(super) fn plug_in(&self, host: &Host, options: &Options) -> Result<()> {
        let namespace = Namespace::enter_new()?;
        let (mtu, own, far_end) = (options.mtu, host.address, namespace.path());
        let port = format!("to-{}", host.name);
        let peer = format!("peer name eth0 mtu {mtu} netns {far_end}");
        let cable = format!("link add {port} mtu {mtu} master lan up type veth {peer}");
        self.namespace.run("ip", &cable)?;
        // The kernel refuses to change the congestion control of a connection on a locked route.
        let lock =
            options.tcp.as_ref().map_or(String::new(), |name| format!("congctl lock {name}"));
        let subnet = address(site_index(own).expect("a host's address"), 0);
        let mut script = format!(
            "link set lo up
             link set eth0 up
             address add {own}/{SITE_PREFIX_BITS} broadcast + dev eth0 noprefixroute
             route add {subnet}/{SITE_PREFIX_BITS} dev eth0 {lock}\n"
        );
        if options.open || host.role == Role::Gateway {
            let router = address(site_index(own).expect("a host's address"), ROUTER);
            script += &format!("route add {ALL_SITES_PREFIX} via {router} {lock}");
        }
        batch("ip", &script)?;
        self.set_cable(host, &namespace, options, None)
    }

    /// Shapes both ends of the host's cable to `mbit`, or else to its usual rate.
    pub(super) fn set_cable(
        &self,
        host: &Host,
        namespace: &Namespace,
        options: &Options,
        mbit: Option<f64>,
    ) -> Result<()> {
        let usual = options.topology.gateways.mbit.filter(|_| host.role == Role::Gateway);
        let speed = options.topology.host_speed;
        let scaled = (speed != 1.0).then_some(CABLE_MBIT * speed);
        let cable = mbit.or(usual).or(scaled).map_or(CABLE.into(), slow_cable);
        self.namespace.run("tc", &format!("qdisc replace dev to-{} {cable}", host.name))?;
        namespace.run("tc", &format!("qdisc replace dev eth0 {cable}"))
    }
}

/// A slower cable is full for minutes on end, so its queue is as short as a switch's.
fn slow_cable(mbit: f64) -> String {
    let burst_bytes = Rate::from_mbit(mbit).bytes_in(Duration::from_millis(4)).max(70_000);
    format!("root tbf rate {mbit}mbit burst {burst_bytes} latency 20ms")
}

/// Namespaces belong to threads, so this leaves the caller's as they are.
fn on_another_thread<T: Send>(work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
    thread::scope(|scope| scope.spawn(work).join().expect("a panic ends the process"))
}

fn set_if_present(setting: &str, value: &str) -> Result<()> {
    let path = Path::new("/proc/sys/net").join(setting);
    if path.exists() {
        fs::write(path, value)?;
    }
    Ok(())
}

fn batch(tool: &str, script: &str) -> Result<()> {
    let mut child = Command::new(tool)
        .args(["-batch", "-"])
        .env("PATH", search_path(Path::new("/usr/sbin/ip"))?)
        .stdin(Stdio::piped())
        .stdout(Stdio::null())
        .stderr(Stdio::piped())
        .spawn()
        .with_context(|| format!("the lab needs `{tool}`, from the package iproute2"))?;
    writeln!(child.stdin.take().expect("piped"), "{script}")?;
    let output = child.wait_with_output()?;
    ensure!(
        output.status.success(),
        "the lab needs the kernel modules bridge, veth and sch_tbf; `{tool}` failed on `{script}`: {}",
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(())
}
