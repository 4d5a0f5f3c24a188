//! Inputs that other jobs have made: where they lie, and which chunks are in them.

mod listing;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::future::join_all;
use gridspan_daemon::calls;
use gridspan_model::{
    Peer, Priority, Role, Site, User,
    job::{Blob, Earlier, Held, Keeping, Listing, Made, Malformed, Manifest, Receipt, Selection},
};
use gridspan_protocol::{call::Call, client_api::ApiError};
use gridspan_transport::Fabric;
use rand::seq::IteratorRandom;
use tokio::io::AsyncReadExt;

pub use self::listing::{Trouble, list};
use crate::blob_store;

/// An intermediate output that cannot be had for so long is computed again. A gateway that restarts
/// is back sooner.
pub const LOST_AFTER: Duration = Duration::from_secs(15);

/// The receipts of a job are read into memory. This is room for a few million.
const MOST_LIST_BYTES: u64 = 256 << 20;

/// A saved result, or one kept output.
#[derive(Clone)]
pub struct HeldFile {
    pub held: Held,
    pub path: String,
    /// The sites that should have it.
    pub sites: Vec<Site>,
}

/// Which file of which earlier job a listing means. It takes the place of a stamp.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Place {
    pub earlier: usize,
    pub file: usize,
}

impl Place {
    pub fn of_stamp(stamp: u64) -> Self {
        Self { earlier: (stamp >> 32) as usize, file: stamp as u32 as usize }
    }

    fn stamp(self) -> u64 {
        (self.earlier as u64) << 32 | self.file as u64
    }
}

impl HeldFile {
    pub fn bytes(&self) -> u64 {
        match &self.held {
            Held::Saved { range, .. } => range.end - range.start,
            Held::Kept { output, .. } => output.bytes,
        }
    }
}

/// The files that a job has made, in order.
pub async fn files_of(fabric: &Fabric, earlier: &Earlier) -> Result<Vec<HeldFile>, ApiError> {
    let malformed = || ApiError::Invalid(format!("{earlier}: {Malformed}"));
    let Made { blob, range, keeping, .. } = earlier.made.clone().ok_or_else(malformed)?;
    if range.start > range.end || range.end > blob.bytes {
        return Err(malformed());
    }
    let everywhere = Vec::from_iter(whole_at(fabric, earlier));
    let Some(keeping) = keeping else {
        let path = earlier.result.clone().unwrap_or_else(|| earlier.job.clone());
        return Ok(vec![HeldFile { held: Held::Saved { blob, range }, path, sites: everywhere }]);
    };
    let receipts = latest_receipts(fabric, &keeping, Some(blob)).await?;
    let file = |Receipt { output, site, path, .. }| HeldFile {
        held: Held::Kept { dataset: keeping.dataset, output },
        path,
        sites: if everywhere.is_empty() { vec![site] } else { everywhere.clone() },
    };
    Ok(receipts.into_iter().map(file).collect())
}

/// A receipt for each chunk of a job, in order, from its earlier results and its `last`.
pub async fn latest_receipts(
    fabric: &Fabric,
    keeping: &Keeping,
    last: Option<Blob>,
) -> Result<Vec<Receipt>, ApiError> {
    let mut latest = BTreeMap::new();
    for blob in
        Vec::from_iter(keeping.repair.iter().flat_map(|repair| repair.receipts.clone()).chain(last))
    {
        let receipts = Receipt::decode_all(&load_all(fabric, blob).await?);
        let receipts = receipts.map_err(|error| ApiError::Invalid(error.to_string()))?;
        latest.extend(receipts.into_iter().map(|receipt| (receipt.number, receipt)));
    }
    Ok(latest.into_values().collect())
}

pub async fn load_manifest(
    fabric: &Fabric,
    manifest: &Manifest,
) -> Result<(Listing, Selection), ApiError> {
    let bytes = match manifest.inline.clone() {
        Some(bytes) => bytes,
        None => load_all(fabric, manifest.blob).await?,
    };
    manifest.parse(&bytes).map_err(|error| ApiError::Invalid(error.to_string()))
}

/// A list of receipts or of files, in memory.
pub async fn load_all(fabric: &Fabric, blob: Blob) -> Result<Vec<u8>, ApiError> {
    if blob.bytes > MOST_LIST_BYTES {
        return Err(ApiError::Invalid("too many outputs are kept: use larger chunks".into()));
    }
    let mut bytes = Vec::new();
    let loaded = blob_store::load(fabric, blob, 0..blob.bytes, Priority::Normal)
        .read_to_end(&mut bytes)
        .await;
    loaded.map(|_| bytes).map_err(|error| ApiError::Unavailable(error.to_string()))
}

/// The sites that should each have all that the job has made.
pub fn whole_at(fabric: &Fabric, earlier: &Earlier) -> BTreeSet<Site> {
    match earlier.keeping() {
        None => fabric.config().replicas().map(|replica| replica.site).collect(),
        Some(keeping) => holders_of(fabric, keeping),
    }
}

/// The sites that should now have a finished stage.
pub fn holders_of(fabric: &Fabric, keeping: &Keeping) -> BTreeSet<Site> {
    let stage = keeping.stage.as_ref();
    let known = fabric.credentials().membership();
    // A name is used again only after its whole site has been revoked.
    let may_be_namesake = |site| {
        let whole = gridspan_model::membership::MemberPattern { site, role: None, name: None };
        known.iter().flat_map(|known| &known.revocations).any(|record| record.whom == whole)
    };
    let is_dismissed = |site| is_dismissed(fabric, site);
    stage.map(|stage| stage.present_holders(is_dismissed, may_be_namesake)).unwrap_or_default()
}

pub fn is_dismissed(fabric: &Fabric, site: Site) -> bool {
    fabric.credentials().membership().is_some_and(|known| known.has_dismissed(site))
}

/// Whether this is an output of a stage, and each of its holders is dismissed or sure to lack it.
pub async fn is_lost(fabric: &Fabric, user: User, keeping: &Keeping, output: Blob) -> bool {
    let Some(stage) = &keeping.stage else { return false };
    let call = &Call::Lacks { user, dataset: keeping.dataset, output };
    let lacks = |site| async move {
        let gateway = any_gateway(fabric, site).filter(|_| !stage.may_be_on_nodes_at(site))?;
        calls::ask::<bool>(fabric, gateway, call).await.ok()
    };
    let members =
        holders_of(fabric, keeping).into_iter().filter(|&site| !is_dismissed(fabric, site));
    join_all(Vec::from_iter(members.map(lacks))).await.iter().all(|&lacks| lacks == Some(true))
}

fn any_gateway(fabric: &Fabric, site: Site) -> Option<Peer> {
    let network = fabric.network();
    let is_there = |peer: &&Peer| peer.site == site && peer.role == Role::Gateway;
    network.reachable.iter().filter(is_there).choose(&mut rand::rng()).copied()
}
