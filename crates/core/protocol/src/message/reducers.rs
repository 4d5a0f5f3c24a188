//! Which replicas collect partials, and what each has collected.

use std::collections::BTreeMap;

use gridspan_model::{
    Chunk, ChunkSet, InputDigest, JobId, PartialId, Peer, Priority,
    job::Blob,
    tiles::{BLOCK_BYTES, PartialDigest, PartialVersion, TileName, TileSet},
};
use serde::{Deserialize, Serialize};

/// The replicas that collect partials.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Reducers {
    /// A majority: the save waits for each of them. A gateway gets them in the order in which to
    /// try them, and a replica with those first that can pass a partial on soonest.
    pub needed: Vec<Peer>,
    /// A standby that copies partials at low priority, so that it can quickly replace one of them.
    pub reserve: Option<Peer>,
    /// All the replicas that are in reach and sound. Any of them may own tiles. A gateway gets
    /// first the one that should have its partials of tiled jobs.
    pub able: Vec<Peer>,
    /// The one of the needed that keeps a second copy of the partials of tiled jobs.
    pub keeper: Option<Peer>,
    /// The proportions in which they own the tiles of dense results. Empty while there are none.
    pub stripes: BTreeMap<Peer, u32>,
}

/// What one replica has of each open job.
pub type Holdings = BTreeMap<JobId, Holding>;

/// The partials and the result that one replica has of one job.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Holding {
    pub partials: Vec<PartialId>,
    /// The same, with what tiles need to know of them. Empty unless the job [`is_tiled`].
    pub described: Vec<HeldPartial>,
    /// Large ones that it is being sent, and can already read. They count for nothing else.
    pub arriving: Vec<HeldPartial>,
    /// `None` unless it shares the making of tiles with the others.
    pub tiles: Option<HeldTiles>,
    /// How many slices and tiles it has written, which shows that a save is not stuck.
    pub tile_steps: u64,
    /// The size of the smallest that it has had.
    pub least_bytes: Option<u64>,
    /// The result, once it is synced to this replica's disk.
    pub result: Option<Blob>,
    /// The chunks that this result lacks.
    pub left_out: ChunkSet,
    /// The chunks that the log lets it do without. They count as held.
    pub skipped: ChunkSet,
    /// The lowest chunk of these partials whose output held a NaN.
    pub first_nan: Option<Chunk>,
    /// What the chunks held when they were computed: those of the result, which may have been
    /// copied, or until there is one, those of these partials.
    pub inputs: InputDigest,
    /// Why the partials cannot be combined.
    pub failure: Option<String>,
    /// Why this replica's disk did not take the result. It keeps trying.
    pub disk_trouble: Option<String>,
    /// The size of these partials, if no two can be combined, and the next would not fit beside them
    /// even if all else were removed from the disk.
    pub jammed_bytes: Option<u64>,
}

/// A partial that a replica has all of.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HeldPartial {
    pub id: PartialId,
    pub digest: PartialDigest,
    pub bytes: u64,
    /// Those in which it has written a cell.
    pub tiles: TileSet,
    pub inputs: InputDigest,
    /// It came from another replica, and so says nothing of where its neighbours will come.
    pub is_copy: bool,
}

impl HeldPartial {
    pub fn version(&self) -> PartialVersion {
        PartialVersion { id: self.id, digest: self.digest }
    }
}

/// What one replica has of each tile of a result.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HeldTiles {
    /// The capacity of the links into its site. It stays as it first was, so that owners do too.
    pub inbound_mbit: u32,
    /// `None` for a tile that has not been written whole.
    pub names: Vec<Option<TileName>>,
}

/// A smaller partial or result is made, and crosses any link, in a moment.
pub const LARGE_BYTES: u64 = 4 << 20;

/// Whether a partial touches most of a large result. If all of a job's do, then any two take twice
/// as long to copy as their sum, and the last one leaves no tile of the result as it was.
pub fn is_dense(partial_bytes: u64, result_bytes: Option<u64>) -> bool {
    result_bytes.is_some_and(|bytes| bytes >= LARGE_BYTES && partial_bytes > bytes / 2)
}

/// The most partials' widths that a tiled result has.
const MOST_WIDTHS: u64 = 32;

/// Whether a job whose smallest partial has these bytes makes its result in tiles. Narrower partials
/// overlap so little that their sum is hardly smaller, so every reducer may as well copy them.
pub fn is_tiled(partial_bytes: u64, result_bytes: Option<u64>) -> bool {
    result_bytes.is_some_and(|bytes| {
        bytes >= LARGE_BYTES && partial_bytes > BLOCK_BYTES.max(bytes / MOST_WIDTHS)
    })
}

/// Large partials rank with chunks, whose slots they would otherwise leave idle. Small ones overtake
/// them, so that a small job does not wait behind a night.
pub fn priority_of_partial(bytes: u64) -> Priority {
    if bytes < LARGE_BYTES && gridspan_model::xp("PRI") == 0.0 { Priority::Urgent } else { Priority::Normal }
}
