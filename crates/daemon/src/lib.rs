//! The three roles. Each drives a state machine of `gridspan-schedule` with real sockets and files.

pub mod gateway;
pub mod node;
pub mod replica;
pub mod transfer;
pub mod vault;
