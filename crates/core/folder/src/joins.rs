//! Lets a node record many scattered stores through a mapping as a few long stretches.
//!
//! A **joined** stretch also holds the unchanged bytes between the stores, as the node last read
//! them. That is right unless another node has changed them since, which only the sequencer can tell.

use std::{collections::BTreeMap, ops::Range, path::PathBuf};

use rangemap::RangeSet;

use crate::{InodeId, Stretch, Tree};

/// A node records this many separate runs of a file's changed bytes between two syncs, which takes
/// a few seconds. It joins the rest.
pub const MOST_SEPARATE_STORES: usize = 1 << 17;

/// Joined stretches and their gaps are on average at least this long.
const BYTES_FOR_A_STRETCH: u64 = 2048;

/// Closes the gaps between ascending runs. Short ones go first, since a long one is more often
/// another node's part of the file.
pub fn join(mut runs: Vec<Range<u64>>) -> Vec<Range<u64>> {
    let bytes = runs.first().zip(runs.last()).map_or(0, |(first, last)| last.end - first.start);
    let mut longest_gap = 8;
    while runs.len() as u64 > bytes / BYTES_FOR_A_STRETCH + 1 {
        runs.dedup_by(|run, before| {
            let is_near = run.start - before.end <= longest_gap;
            before.end = if is_near { run.end } else { before.end };
            is_near
        });
        longest_gap *= 2;
    }
    runs
}

/// The sequencer's record of where stores have been joined. Its errors name the file in which two
/// nodes' bytes can no longer be told apart.
#[derive(Default)]
pub struct Joins(BTreeMap<InodeId, RangeSet<u64>>);

impl Joins {
    /// A node is about to write joined stretches over these, which are what it has read.
    pub fn admit(&mut self, tree: &Tree, id: InodeId, read: &[Stretch]) -> Result<(), PathBuf> {
        let Some(file) = tree.inode(id) else {
            self.0.remove(&id);
            return Ok(());
        };
        let ranges = read.iter().map(|(range, _)| range.clone());
        self.0.entry(id).or_default().extend(ranges.filter(|range| !range.is_empty()));
        let is_current = |(range, source): &Stretch| {
            file.stretches(range.clone()).all(|(_, present)| present == *source)
        };
        if read.iter().all(is_current) { Ok(()) } else { Err(name(tree, id)) }
    }

    /// A node has left out this part of a page, since all that it had read there has been overwritten.
    /// If the other node had joined its stores, the first one's may have lain between them.
    pub fn admit_skip(&self, tree: &Tree, id: InodeId, range: &Range<u64>) -> Result<(), PathBuf> {
        let is_joined = self.0.get(&id).is_some_and(|joined| joined.overlaps(range));
        if is_joined && tree.inode(id).is_some() { Err(name(tree, id)) } else { Ok(()) }
    }
}

fn name(tree: &Tree, id: InodeId) -> PathBuf {
    tree.path_of(id).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use gridspan_model::folder::{Kind, RawPath};
    use proptest::prelude::*;

    use super::*;
    use crate::{Change, Logged, PieceId, Place, Source, Store};

    proptest! {
        #[test]
        fn joined_runs_are_few_and_hold_every_store(
            steps in prop::collection::vec((1..5000_u64, 1..9_u64), 0..200),
        ) {
            let runs = Vec::from_iter(steps.iter().scan(0, |end, (gap, bytes)| {
                *end += gap + bytes;
                Some(*end - bytes..*end)
            }));
            let joined = join(runs.clone());
            let bytes = runs.last().map_or(0, |run| run.end);
            prop_assert!(joined.len() as u64 <= bytes / BYTES_FOR_A_STRETCH + 1);
            prop_assert!(joined.windows(2).all(|pair| pair[0].end < pair[1].start));
            let holds = |run: &Range<u64>, long: &Range<u64>| {
                long.start <= run.start && run.end <= long.end
            };
            prop_assert!(runs.iter().all(|run| joined.iter().any(|long| holds(run, long))));
        }
    }

    #[test]
    fn the_rows_that_another_node_fills_are_left_out() {
        let cells = |row: u64| (0..1024).map(move |cell| row * 8192 + cell * 4);
        let runs = (0..3).flat_map(cells).map(|start| start..start + 1);
        assert_eq!(join(runs.collect()), [0..4093, 8192..12285, 16384..20477]);
    }

    #[test]
    fn joined_stores_are_refused_only_where_another_node_has_a_part() {
        let (mut tree, mut joins) = (Tree::new("/job".as_ref(), &[], Vec::new()), Joins::default());
        let (inode, at) = (InodeId(9), Place { folder: InodeId(2), name: RawPath::new("cells") });
        let source = Some(Source::new(Store::Piece(PieceId { rank: 1, number: 0 }), 10, 0));
        let make = Change::Make { inode, at, kind: Kind::File, mode: 0o644 };
        for change in [make, Change::Write { inode, stretches: vec![(10..20, source)] }] {
            tree.apply(&Logged { rank: 1, time: 0, change }, &mut Vec::new());
        }
        let refused = Err(PathBuf::from("/job/cells"));

        assert_eq!(joins.admit_skip(&tree, inode, &(0..99)), Ok(()));
        assert_eq!(joins.admit(&tree, inode, &[(0..10, None), (10..15, source)]), Ok(()));
        assert_eq!(joins.admit_skip(&tree, inode, &(15..99)), Ok(()));
        assert_eq!(joins.admit_skip(&tree, inode, &(14..99)), refused);
        assert_eq!(joins.admit(&tree, inode, &[(20..30, None)]), Ok(()));
        assert_eq!(joins.admit(&tree, inode, &[(19..30, None)]), refused);
    }
}
