//! QUIC between the gateways of two sites, from quinn's state machine.
//!
//! A session begins over TCP, which says who the other gateway is and shows at once if it dies. The
//! dialler then tries QUIC to the same port. If that works, control and bulk each move to a
//! connection. Each connection has a socket and a task of its own, so links share neither a buffer
//! nor a core.

mod connection;
mod frames;
mod listener;
mod settings;
mod socket;
mod stamps;

pub use connection::Connection;
pub use listener::{InitialPacket, Listener};
pub use socket::udp_buffer_bytes;
