//! A consortium in one process. Each member has a runtime of its own, so that it can be killed.

use std::{
    collections::HashMap,
    net::Ipv4Addr,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use gridspan_model::{
    Peer, Priority, Role, Route,
    config::{Config, GatewayConfig, SiteConfig},
};
use gridspan_transport::{Authority, Credentials, Fabric, Home, Inbox, Stream};
use rand::RngCore;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    runtime::{Builder, Runtime},
    time::{sleep, timeout},
};

/// Only a hang takes this long.
const TIMEOUT: Duration = Duration::from_secs(60);

pub const DAY: Duration = Duration::from_secs(24 * 3600);

/// From `site/role/name`.
pub fn peer(text: &str) -> Peer {
    let [site, role, name] = text.split('/').collect::<Vec<_>>()[..] else { panic!("{text}") };
    let role = Role::ALL.into_iter().find(|known| known.as_str() == role).unwrap();
    Peer { site: site.parse().unwrap(), role, name: name.parse().unwrap() }
}

pub async fn soon<T>(future: impl Future<Output = T>) -> T {
    timeout(TIMEOUT, future).await.expect("it hangs")
}

pub async fn until(mut condition: impl FnMut() -> bool) {
    soon(async {
        while !condition() {
            sleep(Duration::from_millis(5)).await;
        }
    })
    .await;
}

pub fn random_bytes(count: usize) -> Vec<u8> {
    let mut bytes = vec![0; count];
    rand::rng().fill_bytes(&mut bytes);
    bytes
}

/// Writes the bytes in the background, shuts the stream down and drops it.
pub fn send_all(mut stream: Stream, bytes: &[u8]) {
    let bytes = bytes.to_vec();
    tokio::spawn(async move {
        stream.write_all(&bytes).await?;
        stream.shutdown().await
    });
}

pub async fn drain(stream: &mut Stream) -> std::io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    soon(stream.read_to_end(&mut bytes)).await.map(|_| bytes)
}

/// A TCP proxy between two sites, which counts its bytes and can be cut.
#[derive(Default)]
pub struct Wire {
    pub cut: AtomicBool,
    pub bytes: AtomicU64,
}

impl Wire {
    /// Each connection carries at most 32 MB/s, so that transfers last long enough to be hit.
    async fn carry(
        &self,
        mut from: impl AsyncRead + Unpin,
        mut to: impl AsyncWrite + Unpin,
    ) -> std::io::Result<()> {
        let mut buffer = vec![0; 64 << 10];
        loop {
            let count = from.read(&mut buffer).await;
            while self.cut.load(SeqCst) {
                sleep(Duration::from_millis(10)).await;
            }
            let count = count?;
            if count == 0 {
                return Err(std::io::ErrorKind::UnexpectedEof.into());
            }
            self.bytes.fetch_add(count as u64, SeqCst);
            to.write_all(&buffer[..count]).await?;
            if count == buffer.len() {
                sleep(Duration::from_millis(2)).await;
            }
        }
    }

    /// Returns an address that leads to `target` over this wire.
    async fn lead_to(self: &Arc<Self>, target: String) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, wire) = (listener.local_addr().unwrap().to_string(), self.clone());
        tokio::spawn(async move {
            while let Ok((mut local, _)) = listener.accept().await {
                let (wire, target) = (wire.clone(), target.clone());
                tokio::spawn(async move {
                    let mut remote = TcpStream::connect(target).await?;
                    local.set_nodelay(true).and(remote.set_nodelay(true))?;
                    let ((local_in, local_out), (remote_in, remote_out)) =
                        (local.split(), remote.split());
                    tokio::try_join!(
                        wire.carry(local_in, remote_out),
                        wire.carry(remote_in, local_out)
                    )
                });
            }
        });
        address
    }
}

/// A test consortium's authority, configurations and wires.
pub struct World {
    pub authority: Authority,
    /// Each site has its own, since it reaches the others by its own wires.
    pub configs: HashMap<String, Config>,
    wires: HashMap<String, Arc<Wire>>,
}

impl World {
    /// Sites are named by one letter, and each has the gateways `g0` and `g1`. The link `ab` lets
    /// `a` dial `b`, and not the other way round.
    pub async fn new(sites: &str, links: &[&str]) -> Self {
        let network: [u8; 2] = [rand::random_range(1..255), rand::random()];
        let inside = |site: char, gateway: u8| {
            format!("{}:7400", Ipv4Addr::new(127, network[0], network[1], site as u8 * 2 + gateway))
        };
        let wires: HashMap<String, Arc<Wire>> =
            links.iter().map(|link| (link.to_string(), Arc::default())).collect();
        let mut configs = HashMap::new();
        for here in sites.chars() {
            let mut config = Config::default();
            for there in sites.chars() {
                let mut gateways = Vec::new();
                for number in 0..2 {
                    let outside = match wires.get(&format!("{here}{there}")) {
                        Some(wire) => Some(wire.lead_to(inside(there, number)).await),
                        None => None,
                    };
                    let name = format!("g{number}").parse().unwrap();
                    gateways.push(GatewayConfig { name, inside: inside(there, number), outside });
                }
                let name = there.to_string().parse().unwrap();
                config.sites.push(SiteConfig { name, gateways, replicas: Vec::new() });
            }
            configs.insert(here.to_string(), config);
        }
        Self { authority: Authority::create().unwrap(), configs, wires }
    }

    pub fn wire(&self, link: &str) -> &Wire {
        &self.wires[link]
    }

    pub fn credentials(&self, who: &str) -> Credentials {
        self.authority.issue(peer(who), DAY).unwrap()
    }

    pub fn home(&self, who: &str) -> Home {
        let peer = peer(who);
        let mut config = self.configs[peer.site.0.as_str()].clone();
        let gateways = &config.site(peer.site).unwrap().gateways;
        let own = gateways.iter().find(|gateway| gateway.name == peer.name);
        config.listen = Some(own.map_or("127.0.0.1:0".into(), |gateway| gateway.inside.clone()));
        Home { config, credentials: self.credentials(who) }
    }

    pub async fn start(&self, who: &str) -> Member {
        Member::start(self.home(who)).await
    }

    /// Starts them all, and waits until they see each other.
    pub async fn start_all<const N: usize>(&self, names: [&str; N]) -> [Member; N] {
        let mut members = Vec::new();
        for name in names {
            members.push(self.start(name).await);
        }
        until(|| members.iter().all(|member| member.fabric.network().reachable.len() == N)).await;
        members.try_into().ok().unwrap()
    }
}

/// A running member. Dropping it is a kill: its sockets close, and it says nothing first.
pub struct Member {
    _runtime: Killable,
    pub fabric: Fabric,
    pub inbox: Inbox,
}

struct Killable(Option<Runtime>);

impl Drop for Killable {
    fn drop(&mut self) {
        let runtime = self.0.take();
        std::thread::spawn(move || drop(runtime)).join().unwrap();
    }
}

impl Member {
    pub async fn start(home: Home) -> Self {
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
        let started = runtime.spawn(async move { Fabric::start(&home).await });
        let runtime = Killable(Some(runtime));
        let (fabric, inbox) = started.await.unwrap().unwrap();
        Self { _runtime: runtime, fabric, inbox }
    }

    pub fn peer(&self) -> Peer {
        self.fabric.peer()
    }

    pub fn reaches(&self, other: Peer) -> bool {
        self.fabric.network().reachable.contains(&other)
    }

    /// Both ends of a new stream.
    pub async fn open_to(&self, other: &mut Member, route: Route) -> (Stream, Stream) {
        let local = self.fabric.open(other.peer(), Priority::Normal, route).unwrap();
        let (opener, remote) = soon(other.inbox.streams.recv()).await.unwrap();
        assert_eq!(opener, self.peer());
        (local, remote)
    }
}
