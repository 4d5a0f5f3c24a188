//! The wide area. Each site's router hands its packets to a TUN device, and one thread a site holds
//! each packet back until the links would have delivered it:
//!
//! ```text
//! source's uplink ─▶ link ─▶ delay and loss ─▶ destination's uplink
//! ```

mod batch;
mod forwarder;
mod jitter;
mod pipe;
mod tun;

use std::{
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use anyhow::Result;
use forwarder::Forwarder;
use gridspan_model::{
    Rate,
    workload::{DirectedLink, Topology},
};
use pipe::Pipe;
pub(crate) use tun::Tun;

use crate::{Lateness, LinkBytes, Options};

pub(crate) struct Wan {
    /// In the topology's order.
    sites: Vec<Edge>,
    open: bool,
    /// At each site.
    gateways: u32,
    block_udp: bool,
    udp_limit: Option<Rate>,
    /// The most in each direction.
    jitter: Duration,
}

/// Where one site meets the wide area.
struct Edge {
    tun: Tun,
    uplink: Option<Rate>,
    /// Shared by the threads of all the sites that send here.
    inbound: Mutex<Pipe>,
    /// By the index of the destination.
    wires: Vec<Option<Wire>>,
}

/// One direction of a link.
struct Wire {
    lane: DirectedLink,
    delay: Duration,
    /// The bits of an `f64`, which events change while packets flow.
    mbit: AtomicU64,
    delivered_bytes: AtomicU64,
    delivered_packets: AtomicU64,
    late_microseconds: AtomicU64,
}

impl Wire {
    fn new(lane: DirectedLink) -> Self {
        let delay = Duration::from_secs_f64(lane.rtt_ms / 2e3);
        let (delivered_bytes, delivered_packets, late_microseconds) = Default::default();
        let mbit = lane.mbit.to_bits().into();
        Self { lane, delay, mbit, delivered_bytes, delivered_packets, late_microseconds }
    }

    fn count(&self, bytes: u64, packets: u64, late: Duration) {
        self.delivered_bytes.fetch_add(bytes, Relaxed);
        self.delivered_packets.fetch_add(packets, Relaxed);
        self.late_microseconds.fetch_add(late.as_micros() as u64 * packets, Relaxed);
    }

    /// None while it is cut.
    fn rate(&self) -> Option<Rate> {
        Some(f64::from_bits(self.mbit.load(Relaxed)))
            .filter(|&mbit| mbit > 0.0)
            .map(Rate::from_mbit)
    }
}

impl Wan {
    /// `tuns` has one device a site, in the topology's order.
    pub(crate) fn start(options: &Options, tuns: Vec<Tun>) -> Result<Arc<Self>> {
        let Topology { sites, .. } = &options.topology;
        let wire = |from, to| {
            options
                .topology
                .directed_links()
                .find(|lane| (lane.from, lane.to) == (from, to))
                .map(Wire::new)
        };
        let edges = sites.iter().zip(tuns).map(|(site, tun)| Edge {
            tun,
            uplink: site.uplink_mbit.map(Rate::from_mbit),
            inbound: Mutex::default(),
            wires: sites.iter().map(|other| wire(site.name, other.name)).collect(),
        });
        let wan = Arc::new(Self {
            sites: edges.collect(),
            open: options.open,
            gateways: options.topology.gateways.count,
            block_udp: options.block_udp,
            udp_limit: options.udp_mbit.map(Rate::from_mbit),
            jitter: Duration::from_millis(options.jitter_ms.into()) / 2,
        });
        for (index, site) in sites.iter().enumerate() {
            let wan = wan.clone();
            let forward = move || Forwarder::new(&wan, index).run();
            thread::Builder::new().name(format!("wan-{}", site.name)).spawn(forward)?;
        }
        Ok(wan)
    }

    fn wires(&self) -> impl Iterator<Item = &Wire> {
        self.sites.iter().flat_map(|site| site.wires.iter().flatten())
    }

    pub(crate) fn set_rates(&self, mbit_of: impl Fn(&DirectedLink) -> f64) {
        self.wires().for_each(|wire| wire.mbit.store(mbit_of(&wire.lane).to_bits(), Relaxed));
    }

    pub(crate) fn lateness(&self) -> Lateness {
        Lateness {
            packets: self.wires().map(|wire| wire.delivered_packets.load(Relaxed)).sum(),
            microseconds: self.wires().map(|wire| wire.late_microseconds.load(Relaxed)).sum(),
        }
    }

    pub(crate) fn bytes(&self) -> Vec<LinkBytes> {
        let count = |Wire { lane, delivered_bytes, .. }: &Wire| LinkBytes {
            from: lane.from,
            to: lane.to,
            bytes: delivered_bytes.load(Relaxed),
        };
        self.wires().map(count).collect()
    }
}
