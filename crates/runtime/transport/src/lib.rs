//! Gridspan's network. Every connection is mutual TLS under the consortium's own authority.
//!
//! Inside a site, processes [`dial`] each other. Between sites, gateways and replicas form an
//! overlay that carries messages on the route of least delay, and streams on many routes at once.
//!
//! | module | job |
//! | --- | --- |
//! | `identity`, `tls`, `socket` | certificates, handshakes and socket options |
//! | `listener`, `handshakes`, `dialled` | the one port, and plain connections inside a site |
//! | `stream`, [`wire`], [`heartbeat`], [`rpc`] | the one stream type, values on it, answers that take long, and many calls at once |
//! | `frame` | what members of the overlay say to each other |
//! | `overlay` | the tasks that dial neighbours and move frames |
//! | `quic` | the connection that carries a session between two sites, where UDP gets through |
//! | `router` | one member's state: neighbours, queues, forwarding, and what to send next |
//! | `route` | who is linked to whom, how long the queues are, and which path to take; no I/O |
//! | `measure` | each link's congestion controller, capacities, shared uplinks and probes; no I/O |
//! | [`window_limits`] | what the host's settings let a fast link have in flight |
//! | `streams` | ordering, acknowledgement and flow control from end to end; no I/O |

mod addresses;
mod dialled;
mod fabric;
mod frame;
mod handshakes;
pub mod heartbeat;
mod identity;
mod listener;
mod measure;
mod overlay;
mod quic;
mod route;
mod router;
pub mod rpc;
mod socket;
mod stream;
mod streams;
mod tls;
pub mod window_limits;
pub mod wire;

pub use dialled::{dial, dial_as_applicant, inquire};
pub use fabric::{Fabric, Inbox};
pub use identity::{
    Authority, Chain, Credentials, Holder, Home, IdentityError, Key, PublicKey, SEPARATOR,
    SignedMembership, Subject, Trust, charter_in,
};
pub use listener::listen_within;
pub use overlay::StreamPriority;
pub use quic::udp_buffer_bytes;
pub use stream::Stream;

#[cfg(feature = "fuzzing")]
pub mod fuzzing {
    pub use crate::{
        frame::*,
        router::{Arrival, Channel, Router, Session},
        socket::TcpMonitor,
    };
}
