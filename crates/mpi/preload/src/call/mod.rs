//! One collective call at one rank.
//!
//! Every call begins in the same way: each rank's claim is checked by its parent in the site, and
//! each leader's by all other leaders. So any disagreement between ranks is detected.

pub mod balance;
mod signature;
pub mod within_site;

use gridspan_model::codec;
use gridspan_rank::Rank;

pub use self::signature::{CallId, Claim, Kind, Signature};
use crate::{
    communicator::Communicator, inter_site::InterSite, intra_site::IntraSite, process,
    requests::background,
};

/// A collective call in progress at this rank, with its two tiers.
pub struct Call<'a> {
    pub communicator: &'a Communicator,
    pub intra_site: IntraSite<'a>,
    /// At a site's leader, and nowhere else.
    pub inter_site: Option<InterSite<'a>>,
    pub claim: Claim,
}

impl<'a> Call<'a> {
    /// At a leader it returns once the whole site is in the call.
    pub fn open(communicator: &'a Communicator, number: u64, signature: Signature) -> Self {
        let world = &communicator.process.world;
        let call =
            CallId { incarnation: world.incarnation, communicator: communicator.id(), number };
        let claim = Claim { call, rank: world.rank, signature };
        let intra_site = match background::is_this_thread() {
            true => IntraSite::in_background(communicator, claim),
            false => IntraSite::new(communicator),
        };
        for ranks in intra_site.subtrees() {
            match codec::decode(&intra_site.receive(ranks.start)) {
                Ok(child) => claim.check_against(&child),
                Err(_) => claim.garbled(),
            }
        }
        if let Some(parent) = intra_site.parent() {
            intra_site.send(parent, &codec::encode(&claim));
        }
        let inter_site =
            intra_site.parent().is_none().then(|| InterSite::open(communicator, claim));
        Self { communicator, intra_site, inter_site, claim }
    }

    /// Stops the job unless `from` sent as many bytes as this rank was told to receive.
    pub fn check_length(&self, from: Rank, sent: u64, expected: usize) {
        if sent != expected as u64 {
            let Claim { call, rank, signature } = self.claim;
            let from = self.communicator.in_world[from as usize];
            process::stop(&format!(
                "ranks disagree on {call}, {signature}: rank {from} sent {sent} bytes, but rank \
                 {rank} expected {expected}"
            ));
        }
    }
}

impl Claim {
    /// Stops the job for a malformed message.
    pub fn garbled(&self) -> ! {
        let Self { call, rank, signature } = self;
        process::stop(&format!("rank {rank} received a garbled message in {call}, {signature}"))
    }
}
