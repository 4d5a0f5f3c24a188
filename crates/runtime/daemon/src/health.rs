//! A member's examination of itself, for `gridspan doctor`.

use std::{fs, io, path::Path, time::SystemTime};

use futures::future::join_all;
use gridspan_io::transfer::{INTRA_SITE_STALL, within};
use gridspan_model::{Peer, Role, config::Config};
use gridspan_protocol::health::{DialFailure, DialFailureKind, Disk, GatewayHealth, Health};
pub use gridspan_recorder::interface_bytes;
use gridspan_transport::{Credentials, Fabric, window_limits};

pub async fn of(fabric: &Fabric, data: &Path) -> Health {
    let gateway = (fabric.peer().role == Role::Gateway).then(|| GatewayHealth {
        standing: <_>::default(),
        links: fabric.traffic(),
        udp_buffer_bytes: gridspan_transport::udp_buffer_bytes().unwrap_or(u64::MAX),
        tcp_send_window_bytes: window_limits::by_tcp_send_buffers().unwrap_or(u64::MAX),
        tcp_receive_window_bytes: window_limits::by_tcp_receive_buffers().unwrap_or(u64::MAX),
        memory_window_bytes: window_limits::by_memory(fabric.config().memory()),
        cores: std::thread::available_parallelism().map_or(u32::MAX, |cores| cores.get() as u32),
        has_aes: has_aes(),
        nodes: None,
    });
    Health { gateway, ..examine(fabric.credentials(), &fabric.config(), data).await }
}

/// x86 lists it among its flags and Arm among its features. Other processors are taken to have it.
fn has_aes() -> bool {
    let text = fs::read_to_string("/proc/cpuinfo").unwrap_or_default();
    let list = text.lines().find(|line| line.starts_with("flags") || line.starts_with("Features"));
    list.is_none_or(|list| list.split_whitespace().any(|flag| flag == "aes"))
}

pub async fn examine(credentials: &Credentials, config: &Config, data: &Path) -> Health {
    let (holder, me) = (credentials.holder(), credentials.peer());
    // A user may be working at another site.
    let here = gridspan_identity::local_site(credentials, &config.sites).await.unwrap_or(me.site);
    let dialled = config.gateways().filter_map(|(gateway, _)| {
        let is_due = me.role == Role::Gateway || gateway.site == here;
        let address = config.address(here, gateway).filter(|_| is_due)?;
        Some(try_dialling(credentials, gateway, address))
    });
    Health {
        peer: me,
        host: host_name(),
        version: env!("CARGO_PKG_VERSION").into(),
        waiting: None,
        certificate_validity: holder.expires.duration_since(holder.issued).unwrap_or_default(),
        certificate_left: holder.expires.duration_since(SystemTime::now()).unwrap_or_default(),
        disk: disk(data),
        unenforced: Vec::new(),
        cgroup: None,
        gateway: None,
        mount_failure: None,
        is_site_busy: None,
        serves: None,
        copies: None,
        own_gateways: own_gateways(credentials),
        dial_failures: join_all(dialled.collect::<Vec<_>>()).await.into_iter().flatten().collect(),
    }
}

fn own_gateways(credentials: &Credentials) -> Vec<Peer> {
    let Some(known) = credentials.membership() else { return Vec::new() };
    let gateways = known.gateways().map(|(gateway, _)| gateway);
    gateways.filter(|gateway| gateway.site == credentials.peer().site).collect()
}

/// `None` if the file system does not say.
pub fn free_bytes(folder: &Path) -> Option<u64> {
    disk(folder).filter(|disk| disk.bytes > 0).map(|disk| disk.free_bytes)
}

pub fn host_name() -> String {
    fs::read_to_string("/proc/sys/kernel/hostname").unwrap_or_default().trim().into()
}

/// The same for all processes on one machine.
pub fn machine() -> u64 {
    crc32fast::hash(host_name().as_bytes()).into()
}

pub fn disk(folder: &Path) -> Option<Disk> {
    let found = rustix::fs::statvfs(folder).ok()?;
    Some(Disk {
        folder: folder.display().to_string(),
        bytes: found.f_blocks.saturating_mul(found.f_frsize),
        free_bytes: found.f_bavail.saturating_mul(found.f_frsize),
    })
}

async fn try_dialling(
    credentials: &Credentials,
    gateway: Peer,
    address: &str,
) -> Option<DialFailure> {
    let (kind, detail) =
        match within(INTRA_SITE_STALL, gridspan_transport::dial(credentials, address)).await {
            Ok((found, _)) if found == gateway => return None,
            Ok((found, _)) => (DialFailureKind::Impostor, format!("{found} answers there")),
            Err(error) => (classify(&error), error.to_string()),
        };
    Some(DialFailure { gateway, address: address.into(), kind, detail })
}

fn classify(error: &io::Error) -> DialFailureKind {
    match error.kind() {
        io::ErrorKind::ConnectionRefused => DialFailureKind::Closed,
        io::ErrorKind::PermissionDenied => DialFailureKind::Certificate,
        io::ErrorKind::Unsupported => DialFailureKind::Version,
        _ => DialFailureKind::Blocked,
    }
}
