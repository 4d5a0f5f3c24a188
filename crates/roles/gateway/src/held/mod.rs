//! A gateway's part in inputs that other jobs have made.
//!
//! They travel like an exported file's chunks. Only the two ends differ: the reader chooses among
//! the sites that hold a file, and the holder reads it from a replica or from its site's cache.

mod counting;
mod hearing;
mod inputs;
mod keeping;
mod rules;
mod serving;
mod upkeep;

use std::time::Duration;

use gridspan_model::Peer;
use gridspan_protocol::client_api::ApiError;
use gridspan_site::gateway::SourceFault;

pub use self::{
    counting::{count_stage, count_stages, holding},
    inputs::{HeldInputs, chunks_at_home},
    keeping::{check_holders, keeping_order, place_output, take},
    rules::{keeping_of, present_keeping, require_released},
    serving::{divide, serve},
    upkeep::{Upkeep, keep_stages_whole},
};
use super::Context;

const REACH_POLL: Duration = Duration::from_millis(500);

/// A transfer may rightly stand still for minutes, so only this ends one whose other end has gone.
async fn until_gone(context: &Context, gateway: Peer) {
    while gateway == context.fabric.peer() || context.fabric.network().reachable.contains(&gateway)
    {
        tokio::time::sleep(REACH_POLL).await;
    }
}

fn fault_of(error: ApiError) -> SourceFault {
    match error {
        ApiError::Unavailable(why) => SourceFault::OutOfReach(why),
        ApiError::Invalid(why) | ApiError::Forbidden(why) => SourceFault::Fatal(why),
    }
}
