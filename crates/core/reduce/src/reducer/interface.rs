//! What a replica's driver tells its reducer, and does for it.

use gridspan_catalog::message::Message;
use gridspan_model::{
    ChunkSet, Extent, InputDigest, JobId, PartialId, Peer, Priority,
    job::Blob,
    tiles::{Ingredient, Slice, Tile, TileName},
};
use gridspan_protocol::message::CombineFault;
use serde::{Deserialize, Serialize};

pub use super::tiles::Wanted;

/// What a replica's driver tells its reducer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Event {
    /// Due at each of the replica's ticks, and whenever the catalog has changed.
    Tick,
    Message {
        from: Peer,
        message: Message,
    },
    /// A sound partial is on this replica's disk: a site uploaded it, a `Pull` brought it, or it
    /// was found and checked after a restart.
    Stored {
        job: JobId,
        partial: PartialId,
        extent: Extent,
    },
    /// A site is sending this partial, and reads of it wait for their bytes. `None` if that has broken
    /// off. Otherwise `Stored` follows.
    Arriving {
        job: JobId,
        partial: PartialId,
        extent: Option<Extent>,
    },
    PullFailed {
        job: JobId,
        partial: PartialId,
    },
    /// The disk had no room for a partial that was sent or pulled.
    Refused {
        job: JobId,
        why: String,
        /// The most that the job's other partials may take, for this one to fit an otherwise empty disk.
        most_held_bytes: u64,
    },
    /// A partial failed its checksum while being served.
    Damaged {
        job: JobId,
        partial: PartialId,
    },
    Combined {
        job: JobId,
        target: PartialId,
        outcome: Result<Extent, CombineFault>,
    },
    /// The job is spread over so many of this replica's hosts. Without this, the log host has all.
    Hosts {
        job: JobId,
        count: usize,
    },
    /// These tiles and their slices have gone with their host. Its orders have been ended first.
    TilesLost {
        job: JobId,
        tiles: Vec<Tile>,
    },
    /// Ends a [`TileOrder::Fetch`].
    Fetched {
        job: JobId,
        wanted: Wanted,
        outcome: Result<(), TileFault>,
    },
    /// Ends a [`TileOrder::Make`].
    Made {
        job: JobId,
        tile: Tile,
        outcome: Result<(), TileFault>,
    },
    /// Ends a `Finish`, a `Seal` or a `Copy`: the blob is in the blob store, synced.
    /// With it comes the digest of the input of the parts that were read, or that of the `Copy`.
    Finished {
        job: JobId,
        outcome: Result<(Blob, InputDigest), CombineFault>,
    },
}

/// What a reducer hands to its replica, which sends the messages along with its own.
pub enum Output {
    Send(Peer, Message),
    Effect(Effect),
}

/// What a reducer asks its driver to do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Effect {
    /// Copy a partial from another replica. Replaces a pull of it that is under way.
    Pull {
        job: JobId,
        partial: PartialId,
        from: Peer,
        priority: Priority,
    },
    /// Make `target` from `parts`, which are ascending, and which stay.
    Combine {
        job: JobId,
        target: PartialId,
        parts: Vec<PartialId>,
    },
    /// Combine `parts` into the root, and write that to the blob store as the job's result.
    /// They hold all the chunks but those `left_out`.
    Finish {
        job: JobId,
        parts: Vec<PartialId>,
        left_out: ChunkSet,
    },
    /// Take another replica's result: a kernel that is not repeatable has made two.
    Copy {
        job: JobId,
        result: Blob,
        inputs: InputDigest,
        from: Peer,
    },
    /// Remove a partial, and stop any pull of it.
    Discard {
        job: JobId,
        partial: PartialId,
    },
    Tiles {
        job: JobId,
        order: TileOrder,
    },
}

/// What a reducer asks its driver to do for a result that is made in tiles.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TileOrder {
    Fetch {
        wanted: Wanted,
        from: Peer,
        priority: Priority,
    },
    /// Stop a fetch.
    Abandon(Wanted),
    Discard(Slice),
    /// Write the tile from these, which ascend, and which stay.
    Make {
        tile: Tile,
        ingredients: Vec<Ingredient>,
    },
    /// Put the tiles in the blob store as the job's result, provided that they have these names.
    /// Other replicas can still fetch them afterwards.
    Seal {
        names: Vec<TileName>,
        inputs: InputDigest,
    },
    /// Stop all fetches, and remove all slices and tiles. No order follows it.
    DiscardAll,
}

/// Why a slice or a tile was not written.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TileFault {
    /// The other replica is out of reach or no longer has it, or an abandoned fetch is still writing.
    Passing,
    /// It is missing, damaged or another attempt's. What has become of a whole partial is reported
    /// apart, as `Damaged` or `Stored`.
    Unreadable(Ingredient),
    Disk(String),
}
