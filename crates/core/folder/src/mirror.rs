//! One site's copy of a folder's history: the present tree, and the tree of any checkpoint that may
//! yet be saved.
//!
//! Checkpoint k is the log up to its k-th [cut](Change::Cut). The start of the log that every
//! checkpoint to come will hold is **settled**: it is applied to a second tree, and forgotten.

use std::collections::{BTreeSet, VecDeque};

use crate::{Change, Freed, Logged, Tree};

/// The log of one incarnation, as far as one site has heard it.
pub struct Mirror {
    head: Tree,
    settled: Tree,
    /// Each change with the number of the last cut before it.
    unsettled: VecDeque<(u64, Logged)>,
    cuts: u64,
    /// No earlier checkpoint will be asked for, nor this one.
    saved: u64,
    ended: BTreeSet<u16>,
}

impl Mirror {
    /// Starts from the tree of a checkpoint.
    pub fn new(tree: Tree, checkpoint: u64) -> Self {
        let (unsettled, ended) = Default::default();
        let (head, settled) = (tree.clone(), tree);
        Self { head, settled, unsettled, cuts: checkpoint, saved: checkpoint, ended }
    }

    pub fn head(&self) -> &Tree {
        &self.head
    }

    /// Returns what neither the present nor any checkpoint can need again.
    pub fn apply(&mut self, logged: Logged) -> Vec<Freed> {
        self.head.apply(&logged, &mut Vec::new());
        match logged.change {
            Change::Cut { .. } => self.cuts += 1,
            Change::Ended(site) => _ = self.ended.insert(site),
            _ => {}
        }
        // A cut itself stays until its checkpoint is released.
        self.unsettled.push_back((self.cuts, logged));
        self.release(self.saved)
    }

    /// Gives up this checkpoint and the earlier ones, and returns what only they needed.
    pub fn release(&mut self, checkpoint: u64) -> Vec<Freed> {
        self.saved = self.saved.max(checkpoint);
        let mut freed = Vec::new();
        while let Some((_, logged)) = self.unsettled.pop_front_if(|(cuts, _)| *cuts <= self.saved) {
            self.settled.apply(&logged, &mut freed);
        }
        freed
    }

    /// The tree that the ranks have left, once all sites have said so.
    pub fn last(&self, sites: usize) -> Option<Tree> {
        (self.ended.len() >= sites).then(|| self.head.clone())
    }

    /// `None` until its cut is in the log, and again once it has been released.
    pub fn checkpoint(&self, number: u64) -> Option<Tree> {
        if number <= self.saved || number > self.cuts {
            return None;
        }
        let mut tree = self.settled.clone();
        for (cuts, logged) in &self.unsettled {
            if let (true, Change::Cut { grown }) = (*cuts == number, &logged.change) {
                tree.overrun.extend(grown);
                break;
            }
            tree.apply(logged, &mut Vec::new());
        }
        Some(tree)
    }
}
