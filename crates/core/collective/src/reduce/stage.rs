//! Combining in the tree's order, wherever the leaves happen to be.

use gridspan_model::{ChunkSet, PartialId, Tree};

/// One level of a reduction. Each contributor supplies the values of the fewest subtrees that hold
/// its leaves, concatenated. The stage yields the same for all of their leaves together.
#[derive(Clone, Debug)]
pub struct Stage {
    tree: Tree,
    /// For each contributor, the subtrees that it brings.
    inputs: Vec<Vec<PartialId>>,
    /// Each with those of its leaves that no input holds.
    outputs: Vec<(PartialId, ChunkSet)>,
}

/// One tree that combines each group's ranks in the combine order, and then the groups in that order.
/// So the order is the same wherever those ranks are now.
pub struct GroupedTree {
    pub tree: Tree,
    /// The leaves that fill each group up to one power of two.
    pub gaps: ChunkSet,
    /// Each rank's leaf.
    pub leaves: Vec<u64>,
}

impl GroupedTree {
    /// Takes a name for each rank's group. The groups are in the order of their lowest ranks.
    pub fn new(group_of: &[u16]) -> Self {
        let (mut names, mut sizes, mut places) = (Vec::new(), Vec::<u64>::new(), Vec::new());
        for name in group_of {
            let group = names.iter().position(|it| it == name).unwrap_or_else(|| {
                names.push(*name);
                sizes.push(0);
                sizes.len() - 1
            });
            places.push((group as u64, sizes[group]));
            sizes[group] += 1;
        }
        let stride = sizes.iter().max().expect("there are ranks").next_power_of_two();
        let gaps =
            (0..).zip(&sizes).map(|(group, size)| group * stride + size..(group + 1) * stride);
        Self {
            tree: Tree::new(sizes.len() as u64 * stride),
            gaps: gaps.filter(|gap| !gap.is_empty()).collect(),
            leaves: places.iter().map(|(group, index)| group * stride + index).collect(),
        }
    }
}

/// The error for a contribution of the wrong size.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("contributor {contributor} brought {found} bytes where {expected} were due")]
pub struct WrongLength {
    pub contributor: usize,
    pub found: usize,
    pub expected: usize,
}

impl Stage {
    /// No leaf may belong to two contributors.
    pub fn new(tree: Tree, leaves: &[ChunkSet]) -> Self {
        Self::with_gaps(tree, leaves, &ChunkSet::default())
    }

    /// The tree's leaves in `gaps` have no values, so whatever they would be combined with moves up
    /// unchanged.
    pub fn with_gaps(tree: Tree, leaves: &[ChunkSet], gaps: &ChunkSet) -> Self {
        let subtrees = |set: &ChunkSet| {
            let mut found = tree.subtrees(&set.ranges().chain(gaps.ranges()).collect());
            found.retain(|&id| set.touches(&tree.span(id)));
            found
        };
        let inputs: Vec<Vec<PartialId>> = leaves.iter().map(subtrees).collect();
        let held: ChunkSet = inputs.iter().flatten().map(|&id| tree.span(id)).collect();
        let unheld = |id| ChunkSet::from(tree.span(id)).without(&held);
        let outputs = subtrees(&leaves.iter().flat_map(ChunkSet::ranges).collect());
        Self { tree, inputs, outputs: outputs.into_iter().map(|id| (id, unheld(id))).collect() }
    }

    /// How many values each contributor brings.
    pub fn widths(&self) -> impl Iterator<Item = usize> {
        self.inputs.iter().map(Vec::len)
    }

    /// `operator` takes the left value and then the right.
    pub fn combine(
        &self,
        contributions: Vec<Vec<u8>>,
        value_bytes: usize,
        mut operator: impl FnMut(Vec<u8>, Vec<u8>) -> Vec<u8>,
    ) -> Result<Vec<u8>, WrongLength> {
        let mut parts = self.split(contributions, value_bytes)?.into_iter().peekable();
        let values = self.outputs.iter().map(|(output, gaps)| {
            let span = self.tree.span(*output);
            let inside =
                std::iter::from_fn(|| parts.next_if(|(id, _)| span.contains(&id.first_chunk())));
            let value = self.tree.fold_without(*output, inside, gaps, &mut operator);
            value.flatten().expect("the inputs and the gaps tile the outputs")
        });
        let joined = values.reduce(|mut joined, value| {
            joined.extend(value);
            joined
        });
        Ok(joined.unwrap_or_default())
    }

    fn split(
        &self,
        contributions: Vec<Vec<u8>>,
        value_bytes: usize,
    ) -> Result<Vec<(PartialId, Vec<u8>)>, WrongLength> {
        assert_eq!(contributions.len(), self.inputs.len());
        let mut parts = Vec::new();
        for (contributor, (ids, mut bytes)) in self.inputs.iter().zip(contributions).enumerate() {
            let (found, expected) = (bytes.len(), ids.len() * value_bytes);
            if found != expected {
                return Err(WrongLength { contributor, found, expected });
            }
            for (at, &id) in ids.iter().enumerate().skip(1).rev() {
                parts.push((id, bytes.split_off(at * value_bytes)));
            }
            parts.extend(ids.first().map(|&id| (id, bytes)));
        }
        parts.sort_by_key(|(id, _)| id.first_chunk());
        Ok(parts)
    }
}
