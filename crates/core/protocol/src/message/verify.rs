//! What sites and the scheduler say about the chunks that `--verify` has computed twice.

use std::{collections::BTreeMap, net::IpAddr};

use gridspan_model::{Chunk, ChunkSet, Digest, HostId};
use serde::{Deserialize, Serialize};

/// Ends the reason why a job failed, if its saved partials may be wrong. No other job inherits them.
pub const TAINTED: &str = "run the job again under another id, with --sites or once that is mended";

/// What one host has written for a chunk.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct OutputDigest {
    pub digest: Digest,
    pub host: HostId,
    pub address: IpAddr,
}

/// Where the comparisons stand, for one site.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Comparisons {
    /// The chunks that have one output, and need a second.
    pub open: ChunkSet,
    /// Those of them that no other site can run, so that another of this site's hosts must.
    pub on_another_host: ChunkSet,
    /// Of the chunks that the site has reported, those on which two have agreed.
    pub agreed: BTreeMap<Chunk, Digest>,
    /// One of the site's outputs has been agreed on, so those that are not chosen count.
    pub is_site_verified: bool,
    /// All that it has agreed on so far is this one output, so each further one like it is compared too.
    #[serde(default)]
    pub only_output: Option<Digest>,
}
