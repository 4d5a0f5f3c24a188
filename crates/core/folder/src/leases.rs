//! Which of a site's nodes may answer for a name or an inode without asking the site.
//!
//! A node that is told of a [`Subject`] has a **lease** on it, until the site **recalls** that. Messages
//! between a site's ranks pass no gateway, so a change must reach no rank while another could still
//! see the old state. Everything that the site says after a recall is therefore held back until the
//! node has confirmed it.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};

use gridspan_model::NodeId;
use serde::{Deserialize, Serialize};

use crate::{Change, InodeId, Place, Tree};

/// Each takes the gateway about 100 bytes. When there are more, all are recalled.
const MOST_LEASES: usize = 1 << 19;

/// What a lease is on.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Subject {
    /// Which inode has this name, if any.
    Name(Place),
    /// Its attributes, and where its bytes are.
    Inode(InodeId),
}

/// Takes a node's leases away. The node confirms it by its number.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recall {
    pub number: u64,
    /// `None` for all of them.
    pub subjects: Option<Vec<Subject>>,
}

/// One site's leases, and its messages `M` to the nodes.
pub struct Leases<M> {
    holders: HashMap<Subject, BTreeSet<NodeId>>,
    count: usize,
    recalls: u64,
    unconfirmed: BTreeMap<u64, NodeId>,
    /// In order for each node, each with the latest recall that must first be confirmed. Those are
    /// all earlier than any recall behind it, so no waits form a circle.
    unsent: BTreeMap<NodeId, VecDeque<(u64, M)>>,
}

impl<M> Default for Leases<M> {
    fn default() -> Self {
        let (holders, count, recalls, unconfirmed, unsent) = Default::default();
        Self { holders, count, recalls, unconfirmed, unsent }
    }
}

impl<M: From<Recall>> Leases<M> {
    /// Tells a node something, and with that gives it leases on these subjects.
    pub fn tell(&mut self, node: NodeId, message: M, leased: impl IntoIterator<Item = Subject>) {
        self.unsent.entry(node).or_default().push_back((self.recalls, message));
        for subject in leased {
            self.count += usize::from(self.holders.entry(subject).or_default().insert(node));
        }
        if self.count > MOST_LEASES {
            self.recall_all();
        }
    }

    /// The node has given the lease up by itself.
    pub fn release(&mut self, node: NodeId, subject: &Subject) {
        let Some(holders) = self.holders.get_mut(subject) else { return };
        self.count -= usize::from(holders.remove(&node));
        if holders.is_empty() {
            self.holders.remove(subject);
        }
    }

    pub fn recall(&mut self, subjects: Vec<Subject>) {
        let mut by_node = BTreeMap::<NodeId, Vec<Subject>>::new();
        for subject in subjects {
            for node in self.holders.remove(&subject).unwrap_or_default() {
                self.count -= 1;
                by_node.entry(node).or_default().push(subject.clone());
            }
        }
        by_node.into_iter().for_each(|(node, subjects)| self.send_recall(node, Some(subjects)));
    }

    pub fn recall_all(&mut self) {
        self.count = 0;
        let nodes = BTreeSet::from_iter(std::mem::take(&mut self.holders).into_values().flatten());
        nodes.into_iter().for_each(|node| self.send_recall(node, None));
    }

    pub fn confirm(&mut self, node: NodeId, recall: u64) {
        self.unconfirmed.extract_if(recall..=recall, |_, holder| *holder == node).for_each(drop);
    }

    /// The number of the latest recall.
    pub fn recalled(&self) -> u64 {
        self.recalls
    }

    /// All recalls up to this one have been confirmed.
    pub fn confirmed(&self) -> u64 {
        self.unconfirmed.keys().next().map_or(self.recalls, |oldest| oldest - 1)
    }

    /// Passes on the messages that may go now.
    pub fn transmit(&mut self, mut send: impl FnMut(NodeId, M)) {
        let confirmed = self.confirmed();
        self.unsent.retain(|&node, queue| {
            while let Some((_, message)) = queue.pop_front_if(|(after, _)| *after <= confirmed) {
                send(node, message);
            }
            !queue.is_empty()
        });
    }

    fn send_recall(&mut self, node: NodeId, subjects: Option<Vec<Subject>>) {
        self.recalls += 1;
        self.unconfirmed.insert(self.recalls, node);
        let recall = Recall { number: self.recalls, subjects };
        self.unsent.entry(node).or_default().push_back((0, recall.into()));
    }
}

impl Tree {
    /// All that the change may alter, if it is applied next.
    pub fn subjects_of(&self, change: &Change) -> Vec<Subject> {
        let (inode, taken, given) = change.touches();
        let places = || taken.into_iter().chain(given);
        let inodes =
            places().flat_map(|at| [Some(at.folder), self.at(at)]).chain([inode]).flatten();
        inodes.map(Subject::Inode).chain(places().cloned().map(Subject::Name)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq)]
    enum Message {
        Answer,
        Recall(u64),
    }

    impl From<Recall> for Message {
        fn from(recall: Recall) -> Self {
            Self::Recall(recall.number)
        }
    }

    #[test]
    fn nobody_hears_of_a_change_until_every_holder_has_confirmed_its_recall() {
        let ([writer, reader], file) = ([1, 2].map(NodeId), Subject::Inode(InodeId(7)));
        let mut leases = Leases::default();
        let sent = |leases: &mut Leases<Message>| {
            let mut sent = Vec::new();
            leases.transmit(|node, message| sent.push((node, message)));
            sent
        };
        leases.tell(writer, Message::Answer, [file.clone()]);
        leases.tell(reader, Message::Answer, [file.clone()]);
        assert_eq!(sent(&mut leases).len(), 2);
        leases.release(writer, &file);
        leases.recall(vec![file]);
        leases.tell(writer, Message::Answer, []);
        assert_eq!(sent(&mut leases), [(reader, Message::Recall(1))]);
        leases.confirm(writer, 1);
        assert_eq!(sent(&mut leases), []);
        leases.confirm(reader, 1);
        assert_eq!(sent(&mut leases), [(writer, Message::Answer)]);
    }
}
