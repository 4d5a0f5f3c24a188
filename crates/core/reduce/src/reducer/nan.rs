//! The warning of a NaN, which must last for as long as the result that has it.

use gridspan_model::{Chunk, Peer};

use super::Inventory;

/// The lowest chunk with a NaN, given the one that was `known`. Tiles and a result outlast the partials that
/// have gone into them.
pub fn first_nan(known: Option<Chunk>, inventories: &[(Peer, &Inventory)]) -> Option<Chunk> {
    let holdings = || inventories.iter().map(|(_, inventory)| &inventory.holding);
    let is_combined = holdings().any(|holding| holding.result.is_some() || holding.tile_steps > 0);
    holdings().filter_map(|holding| holding.first_nan).chain(known.filter(|_| is_combined)).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_nan_is_forgotten_with_its_partial_only_until_that_has_been_combined() {
        let replica = gridspan_catalog::examples::peer("a", gridspan_model::Role::Replica, "r");
        let mut left = Inventory { chunks: <_>::default(), holding: <_>::default() };
        assert_eq!(first_nan(Some(3), &[(replica, &left)]), None);
        left.holding.result = Some(gridspan_model::job::Blob::STAND_IN);
        assert_eq!(first_nan(Some(3), &[(replica, &left)]), Some(3));
    }
}
