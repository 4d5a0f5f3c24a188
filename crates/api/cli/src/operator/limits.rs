//! Finds what in a gateway's host would keep it from filling its links. No I/O.

use std::time::Duration;

use gridspan_model::{Link, Network, Peer, Rate, Role};
use gridspan_protocol::health::{GatewayHealth, Health};

/// A socket should hold what arrives while its process waits this long for a core.
const BUFFERED: Duration = Duration::from_millis(10);
const ADVISED_BUFFER_BYTES: u64 = 8 << 20;

/// A link is measured at what its window allows, so a window this full is taken to be its limit.
const FULL_WINDOW: f64 = 0.75;
const DOUBLE_SYSCTL: &str =
    "as root, double the last of that setting's three sizes with `sysctl -w`";
const DOUBLE_MEMORY: &str = "double it in gridspan.toml, and restart the gateway";

/// What a gateway needs for each Gb/s on the wide area, with AES instructions and without.
const CORES_PER_GBIT: f64 = 0.4;
const CORES_PER_GBIT_WITHOUT_AES: f64 = 2.0;

/// A link shorter than this joins processes of one machine or one room, and is as fast as they are.
const WIDE_AREA: Duration = Duration::from_millis(1);

/// A trouble, in which `{who}` stands for the gateways that have it, and its remedy.
pub type Limit = (String, String);

pub fn of(member: &Health, network: &Network) -> Vec<Limit> {
    let Some(host) = &member.gateway else { return Vec::new() };
    let mut network = network.clone();
    network.links.retain(|link| link.round_trip >= WIDE_AREA);
    let checks = [transport, buffers, windows, processor, machines];
    checks.iter().filter_map(|check| check(member, host, &network)).collect()
}

fn transport(member: &Health, host: &GatewayHealth, network: &Network) -> Option<Limit> {
    let is_wide = |to| network.link(member.peer.site, to).is_some();
    let over_tcp = || host.links.iter().filter(|(to, link)| link.uses_tcp && is_wide(**to));
    let sites: Vec<String> = over_tcp().map(|(to, _)| to.to_string()).collect();
    let mut trouble = format!("UDP does not get through from {{who}} to {}", sites.join(", "));
    let mut remedy = "let UDP through to the gateways' TCP port, at both ends, and take out any \
                      `udp = false` in gridspan.toml"
        .to_owned();
    if over_tcp().any(|(_, link)| link.lacks_bbr) {
        trouble += ", and TCP may not use BBR there, so any loss slows those links severely";
        remedy += "; or as root, `modprobe tcp_bbr` and add bbr to \
                   net.ipv4.tcp_allowed_congestion_control";
    } else {
        trouble += ", so TCP carries those links, and resends more";
    }
    (!sites.is_empty()).then_some((trouble, remedy))
}

fn buffers(member: &Health, host: &GatewayHealth, network: &Network) -> Option<Limit> {
    let inbound = network.links.iter().filter(|link| link.to == member.peer.site);
    let fastest = inbound.max_by_key(|link| link.capacity.bytes_in(BUFFERED))?;
    (host.udp_buffer_bytes < fastest.capacity.bytes_in(BUFFERED).min(ADVISED_BUFFER_BYTES / 2))
        .then(|| {
            let trouble = format!(
                "small socket buffers at {{who}}: {} kB will drop packets from {} at {}",
                host.udp_buffer_bytes / 1000,
                fastest.from,
                fastest.capacity
            );
            let setting = |name| format!("net.core.{name}={ADVISED_BUFFER_BYTES}");
            let (receive, send) = (setting("rmem_max"), setting("wmem_max"));
            (trouble, format!("as root, `sysctl -w {receive} {send}`, and restart the gateway"))
        })
}

/// Names the setting that allows the least in flight, if a link has about reached it.
fn windows(member: &Health, host: &GatewayHealth, network: &Network) -> Option<Limit> {
    let site = member.peer.site;
    let gateways = gateway_count(member, network) as u64;
    let in_flight_bytes = |link: &Link| link.capacity.bytes_in(link.round_trip) / gateways;
    let links = || network.links.iter();
    let outbound =
        links().filter(|link| link.from == site).max_by_key(|link| in_flight_bytes(link));
    let inbound = links().filter(|link| link.to == site).max_by_key(|link| in_flight_bytes(link));
    let limits = [
        (outbound, host.tcp_send_window_bytes, "net.ipv4.tcp_wmem", DOUBLE_SYSCTL),
        (inbound, host.tcp_receive_window_bytes, "net.ipv4.tcp_rmem", DOUBLE_SYSCTL),
        (outbound, host.memory_window_bytes, "memory_mib", DOUBLE_MEMORY),
    ];
    let reached = limits.into_iter().filter_map(|(link, window_bytes, setting, remedy)| {
        let link =
            link.filter(|link| in_flight_bytes(link) as f64 >= FULL_WINDOW * window_bytes as f64)?;
        Some((window_bytes, link, setting, remedy))
    });
    let (window_bytes, link, setting, remedy) = reached.min_by_key(|(bytes, ..)| *bytes)?;
    let trouble = format!(
        "a small window at {{who}}: `{setting}` allows {} MB in flight, which may hold the link from {} to {} at {}",
        window_bytes / 1_000_000,
        link.from,
        link.to,
        link.capacity
    );
    Some((trouble, remedy.into()))
}

fn gateway_count(member: &Health, network: &Network) -> usize {
    let is_gateway = |peer: &&Peer| (peer.site, peer.role) == (member.peer.site, Role::Gateway);
    network.reachable.iter().filter(is_gateway).count().max(1)
}

/// What a site's links carry in and out, whatever its gateways can.
fn links_rate(member: &Health, network: &Network) -> [Rate; 2] {
    let (site, mut network) = (member.peer.site, network.clone());
    network.uplinks.values_mut().for_each(|it| (it.gateways_in, it.gateways_out) = (None, None));
    [network.inbound(site), network.outbound(site)]
}

fn processor(member: &Health, host: &GatewayHealth, network: &Network) -> Option<Limit> {
    let gateways = gateway_count(member, network);
    let [inbound, outbound] = links_rate(member, network).map(Rate::mbit);
    let share = Rate::from_mbit(inbound.max(outbound) / gateways as f64);
    let cost = if host.has_aes { CORES_PER_GBIT } else { CORES_PER_GBIT_WITHOUT_AES };
    let cores = (cost * share.mbit() / 1000.0).ceil() as u32;
    let lack = if host.has_aes { "" } else { " without AES instructions" };
    (host.cores < cores).then(|| {
        let trouble = format!(
            "too little processor at {{who}}: {share} of links need {cores} cores{lack}, and it may use {}",
            host.cores
        );
        (trouble, "give it more cores or a newer processor, or add a gateway to the site".into())
    })
}

fn machines(member: &Health, _: &GatewayHealth, network: &Network) -> Option<Limit> {
    let measured = network.uplinks.get(&member.peer.site)?;
    let ways = [("receive", measured.gateways_in?), ("send", measured.gateways_out?)];
    let mut ways = ways.into_iter().zip(links_rate(member, network));
    let ((way, can), links) = ways.rfind(|((_, can), links)| can < links)?;
    let trouble = format!("slow machines: {{who}} can {way} {can} in all, on links of {links}");
    Some((
        trouble,
        "add a gateway to the site, or move them to faster interfaces or processors".into(),
    ))
}

#[cfg(test)]
mod tests {
    use gridspan_model::Uplink;

    use super::*;

    /// Of the only gateway of a site with one link of 4 Gb/s.
    fn troubles(change: impl Fn(&mut GatewayHealth, &mut Uplink)) -> Vec<String> {
        let [here, there] = ["oslo", "delft"].map(|name| name.parse().unwrap());
        let mut host = GatewayHealth {
            standing: <_>::default(),
            links: Default::default(),
            udp_buffer_bytes: 4 << 20,
            tcp_send_window_bytes: 200_000_000,
            tcp_receive_window_bytes: 200_000_000,
            memory_window_bytes: 256 << 20,
            cores: 2,
            has_aes: true,
            nodes: None,
        };
        let fast = Some(Rate::from_mbit(9000.0));
        let mut uplink = Uplink { gateways_in: fast, gateways_out: fast, ..Uplink::default() };
        change(&mut host, &mut uplink);
        let (capacity, round_trip) = (Rate::from_mbit(4000.0), Duration::from_millis(20));
        let link = |(from, to)| Link { from, to, capacity, used: Rate::default(), round_trip };
        let network = Network {
            links: [(here, there), (there, here)].map(link).into(),
            uplinks: [(here, uplink)].into(),
            ..Network::default()
        };
        let member = Health {
            peer: Peer { site: here, role: Role::Gateway, name: "g0".parse().unwrap() },
            host: String::new(),
            version: String::new(),
            waiting: None,
            certificate_validity: Duration::ZERO,
            certificate_left: Duration::ZERO,
            disk: None,
            unenforced: Vec::new(),
            mount_failure: None,
            own_gateways: Vec::new(),
            is_site_busy: None,
            serves: None,
            copies: None,
            cgroup: None,
            dial_failures: Vec::new(),
            gateway: Some(host),
        };
        of(&member, &network).into_iter().map(|(trouble, _)| trouble).collect()
    }

    #[test]
    fn each_limit_is_named_alone() {
        let told = |change: fn(&mut GatewayHealth, &mut Uplink), words| match &troubles(change)[..]
        {
            [only] => assert!(only.contains(words), "{only}"),
            other => panic!("{other:?}"),
        };
        assert!(troubles(|_, _| {}).is_empty());
        told(|host, _| host.udp_buffer_bytes = 212_992, "212 kB will drop packets from delft");
        told(|host, _| host.tcp_send_window_bytes = 11_000_000, "tcp_wmem` allows 11 MB");
        told(|host, _| host.tcp_receive_window_bytes = 11_000_000, "from delft to oslo at 4");
        told(|host, _| host.memory_window_bytes = 11_000_000, "`memory_mib` allows 11 MB");
        told(|host, _| host.cores = 1, "need 2 cores, and it may use 1");
        told(|host, _| host.has_aes = false, "need 8 cores without AES");
        told(|_, uplink| uplink.gateways_out = Some(Rate::from_mbit(900.0)), "can send 900 Mb/s");
    }
}
