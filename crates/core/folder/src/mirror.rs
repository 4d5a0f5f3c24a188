//! One site's copy of a folder's history: the present tree, and the tree of any checkpoint that may
//! yet be saved.
//!
//! A change's **epoch** is the number of checkpoints that its rank had taken. Checkpoint k is the
//! changes of epochs below k, in the log's order. The start of the log that every checkpoint to
//! come will hold is **settled**: it is applied to a second tree, and forgotten.

use std::collections::{BTreeSet, VecDeque};

use gridspan_model::mpi::Rank;

use crate::{Change, Entangled, Freed, InodeId, Logged, Tree, omissions::Omissions};

/// The log of one incarnation, as far as one site has heard it.
pub struct Mirror {
    head: Tree,
    settled: Tree,
    /// Each change with its epoch.
    unsettled: VecDeque<(u64, Logged)>,
    /// The latest checkpoint of each rank that takes any. If only rank 0 does, it counts for all.
    points: Vec<u64>,
    /// No earlier checkpoint will be asked for, nor this one.
    saved: u64,
    ended: BTreeSet<u16>,
}

impl Mirror {
    /// Starts from the tree of a checkpoint. The first `takers` ranks take checkpoints.
    pub fn new(tree: Tree, checkpoint: u64, takers: Rank) -> Self {
        let (unsettled, ended) = Default::default();
        let points = vec![checkpoint; takers.max(1) as usize];
        Self { head: tree.clone(), settled: tree, unsettled, points, saved: checkpoint, ended }
    }

    pub fn head(&self) -> &Tree {
        &self.head
    }

    /// Returns what neither the present nor any checkpoint can need again.
    pub fn apply(&mut self, logged: Logged) -> Vec<Freed> {
        self.head.apply(&logged, &mut Vec::new());
        let taker = (logged.rank as usize).min(self.points.len() - 1);
        match logged.change {
            Change::Point => self.points[taker] += 1,
            Change::Ended(site) => _ = self.ended.insert(site),
            // These are facts about the user's files, and every checkpoint holds them.
            Change::Listed { .. } | Change::Read(_) => self.unsettled.push_back((0, logged)),
            _ => self.unsettled.push_back((self.points[taker], logged)),
        }
        self.release(self.saved)
    }

    /// Gives up this checkpoint and the earlier ones, and returns what only they needed.
    pub fn release(&mut self, checkpoint: u64) -> Vec<Freed> {
        self.saved = self.saved.max(checkpoint);
        let mut freed = Vec::new();
        while let Some((_, logged)) = self.unsettled.pop_front_if(|(epoch, _)| *epoch <= self.saved)
        {
            self.settled.apply(&logged, &mut freed);
        }
        freed
    }

    /// The tree that the ranks have left, once all sites have said so.
    pub fn last(&self, sites: usize) -> Option<Tree> {
        (self.ended.len() >= sites).then(|| self.head.clone())
    }

    /// `None` until every rank's point is in the log, and again once it has been released.
    ///
    /// A rank may have written in a file or a folder that another made after its own point, as it
    /// would have made it itself. The checkpoint then holds that too, without what the other wrote
    /// to it. If a rank has relied on a late change in any other way, there is no such checkpoint.
    pub fn checkpoint(&self, number: u64) -> Option<Result<Tree, Entangled>> {
        if number <= self.saved || self.points.iter().any(|&taken| taken < number) {
            return None;
        }
        let mut used = BTreeSet::new();
        for (epoch, Logged { change, .. }) in self.unsettled.iter().rev() {
            if *epoch < number || is_needed(change, &used) {
                let (inode, _, given) = change.touches();
                used.extend(given.map(|it| it.folder).into_iter().chain(inode));
            }
        }
        let (mut tree, mut omissions) = (self.settled.clone(), Omissions::default());
        for (epoch, logged @ Logged { change, .. }) in &self.unsettled {
            let is_late = *epoch >= number;
            if is_late && !is_needed(change, &used) {
                omissions.leave_out(&tree, change);
            } else if omissions.admit(&tree, change, is_late) {
                tree.apply(logged, &mut Vec::new());
            } else {
                return Some(Err(Entangled::new(&tree, change)));
            }
        }
        Some(Ok(tree))
    }
}

fn is_needed(change: &Change, used: &BTreeSet<InodeId>) -> bool {
    matches!(change, Change::Make { inode, .. } if used.contains(inode))
}
