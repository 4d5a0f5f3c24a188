//! The names and inodes that a node has [leases](gridspan_folder::Leases) on, and so answers for itself.
//!
//! Linux is told nothing of them. It could drop a name only under its folder's lock, which a rank may
//! hold while it waits for another node to heed a recall.

use std::collections::HashMap;

use gridspan_folder::{InodeId, Operation, Place, Refusal, Stretch, Subject};
use gridspan_model::folder::Kind;

use crate::folder_protocol::{Answer, Attributes, Reply, Request, Submission};

/// About 30 MB. When there are more, all are forgotten.
const MOST_SUBJECTS: usize = 1 << 17;

/// What one node has leases on.
#[derive(Default)]
pub struct Leased {
    /// `None` for a name that is missing. The attributes are those of the time of the look-up.
    names: HashMap<Place, Option<Attributes>>,
    /// Each with the first of its stretches.
    inodes: HashMap<InodeId, (Attributes, Vec<Stretch>)>,
    /// The unanswered requests that may bring leases, by their numbers.
    expected: HashMap<u64, Expected>,
}

struct Expected {
    place: Option<Place>,
    /// What this node has changed since it asked.
    outdated: Vec<Subject>,
}

impl Leased {
    /// A folder's time changes with every entry. So its name is answered with the attributes that it
    /// once had, which is right only if Linux does not keep those.
    pub fn answer(&self, request: &Request, is_kept_by_linux: bool) -> Option<Answer> {
        let (id, wanted) = match request {
            Request::LookUp(at) => match self.names.get(at)? {
                None => return Some(Err(Refusal::Missing)),
                Some(folder) if folder.kind == Kind::Directory && !is_kept_by_linux => {
                    return Some(Ok(Reply::Inode(folder.clone(), Vec::new())));
                }
                Some(found) => (found.id, 0),
            },
            &Request::Describe { inode, from: 0, stretches } => (inode, stretches),
            _ => return None,
        };
        let (attributes, stretches) = self.inodes.get(&id)?;
        let is_enough = stretches.len() >= wanted
            || stretches.last().is_some_and(|(range, _)| range.end == u64::MAX);
        let stretches = stretches.iter().take(wanted).cloned();
        is_enough.then(|| Ok(Reply::Inode(attributes.clone(), stretches.collect())))
    }

    /// Notes a request that goes to the site. Returns the leases that it makes this node give up.
    pub fn note(&mut self, number: u64, request: &Request) -> Vec<Subject> {
        let mut changed = self.changed_by(request);
        for expected in self.expected.values_mut() {
            expected.outdated.extend_from_slice(&changed);
        }
        let place = request.place().cloned();
        if place.is_some() || matches!(request, Request::Describe { from: 0, .. }) {
            self.expected.insert(number, Expected { place, outdated: Vec::new() });
        }
        changed.retain(|subject| self.forget(subject));
        changed
    }

    /// Takes in the answer to a request, if that came with leases.
    pub fn learn(&mut self, number: u64, leased: Option<&Answer>) {
        let (Some(Expected { place, outdated }), Some(answer)) =
            (self.expected.remove(&number), leased)
        else {
            return;
        };
        if self.names.len() + self.inodes.len() > MOST_SUBJECTS {
            self.recall(None);
        }
        let mut found = None;
        if let Ok(Reply::Inode(attributes, stretches)) = answer {
            let is_leased = place.is_none() || attributes.kind != Kind::Directory;
            if is_leased && !outdated.contains(&Subject::Inode(attributes.id)) {
                self.inodes.insert(attributes.id, (attributes.clone(), stretches.clone()));
            }
            found = Some(attributes.clone());
        }
        let place = place.filter(|at| !outdated.contains(&Subject::Name(at.clone())));
        self.names.extend(place.map(|at| (at, found)));
    }

    pub fn recall(&mut self, subjects: Option<Vec<Subject>>) {
        match subjects {
            Some(subjects) => subjects.iter().for_each(|subject| _ = self.forget(subject)),
            None => (self.names, self.inodes) = Default::default(),
        }
    }

    fn forget(&mut self, subject: &Subject) -> bool {
        match subject {
            Subject::Name(at) => self.names.remove(at).is_some(),
            Subject::Inode(id) => self.inodes.remove(id).is_some(),
        }
    }

    /// A write is not waited for, so this is how the node's next question follows it. For the rest it
    /// only saves a recall.
    fn changed_by(&self, request: &Request) -> Vec<Subject> {
        let Request::Submit(_, submission) = request else { return Vec::new() };
        let (inode, taken, given) = match submission {
            Submission::Record(change) => change.touches(),
            Submission::Operate(Operation::Make { at, .. }) => (None, None, Some(at)),
            Submission::Operate(Operation::Link { inode, at }) => (Some(*inode), None, Some(at)),
            Submission::Operate(Operation::Remove { at, .. }) => (None, Some(at), None),
            Submission::Operate(Operation::Move { from, to, .. }) => (None, Some(from), Some(to)),
            _ => return Vec::new(),
        };
        let places = || taken.into_iter().chain(given);
        let named = |at: &Place| Some(self.names.get(at)?.as_ref()?.id);
        let inodes = places().flat_map(|at| [Some(at.folder), named(at)]).chain([inode]).flatten();
        inodes.map(Subject::Inode).chain(places().cloned().map(Subject::Name)).collect()
    }
}
