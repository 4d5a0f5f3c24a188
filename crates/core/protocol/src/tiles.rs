//! How a site's hosts and gateways ask for the tiles of a job's cropped files.

use std::{net::SocketAddr, sync::Arc};

use gridspan_model::{
    FileId, JobId, Peer, Site,
    blocks::Block,
    export::Access,
    job::{Origin, Tiling},
};
use serde::{Deserialize, Serialize};

/// Some tiles of one cropped file, in the order in which they are needed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TileList {
    pub job: JobId,
    pub file: FileId,
    pub tiles: Vec<Block>,
}

/// Where one host gets a job's tiles, as its site's leader sees the site just now.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TileSources {
    /// The node that fetches them for all the nodes of this host.
    pub keeper: Option<SocketAddr>,
    /// For each stripe of the tiles: the keepers above this host in that stripe's tree, its parent
    /// first.
    pub ancestors: Vec<Vec<SocketAddr>>,
    /// The gateway of each of the site's rails. They are above every tree.
    pub gateways: Vec<Peer>,
}

/// What a gateway needs to know to read a cropped file and cut its tiles.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ArraySource {
    pub tiling: Tiling,
    pub origin: Origin,
    /// The site where it begins.
    pub site: Site,
    pub access: Arc<Access>,
}
