//! What one site tells another.

use fixedbitset::FixedBitSet;
use serde::{Deserialize, Serialize};

use super::Piece;

/// One site's announcement of the pieces that it holds, and its requests for others.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message {
    pub(super) holding: Holding,
    pub(super) wanted: Vec<Piece>,
    /// Pieces that the origin has sent unrequested, and which may still be on their way.
    pub(super) coming: Vec<Piece>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Holding {
    /// Gained since the last message.
    Gained(Vec<Piece>),
    All,
}

impl Holding {
    pub(super) fn update(&self, held: &mut FixedBitSet) {
        let count = held.len();
        match self {
            Self::Gained(pieces) => {
                held.extend(pieces.iter().map(|piece| piece.index()).filter(|&at| at < count));
            }
            Self::All => held.insert_range(..),
        }
    }
}
