//! The state of each of a job's chunks. Every chunk has exactly one.
//!
//! ```text
//! Unassigned ──> Assigned ──> Started ──> Kept ──> Saved
//!                  ↑  ↓
//!                 Moving
//! ```
//!
//! A chunk goes back to `Assigned` if its site loses it, and to `Unassigned` if that site or the
//! replicas that had it are lost. Plans move only chunks that nobody has started, and whoever starts
//! a chunk first has it, wherever it was meant to go. An inherited chunk begins as `Awaited`, and
//! becomes `Kept` or else `Unassigned`.

use std::collections::{BTreeMap, BTreeSet};

use gridspan_model::{Chunk, ChunkSet, Site};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum State {
    /// Inherited from an earlier job, while the replicas check its partial.
    Awaited,
    Unassigned,
    Assigned(Site),
    /// Its new site is told only once the old one has reported giving it up, or both might start it.
    Moving {
        from: Site,
        to: Site,
    },
    /// Dispatched there, or computed and held by a node.
    Started(Site),
    /// On a replica, so nobody need compute it.
    Kept,
    /// On replicas at two sites, so the nodes may discard it.
    Saved,
}

/// One job's chunks, by state.
pub struct Ledger {
    chunks: u64,
    states: BTreeMap<State, ChunkSet>,
    /// The chunks that each site is to compute although another has them: speculative attempts and
    /// trials.
    copies: BTreeMap<Site, ChunkSet>,
    /// Those of the copies that are speculative.
    speculative: BTreeMap<Site, ChunkSet>,
    /// What each site that is in touch last said that it has started.
    started: BTreeMap<Site, ChunkSet>,
}

impl State {
    fn is_unstarted(self) -> bool {
        matches!(self, Self::Unassigned | Self::Assigned(_) | Self::Moving { .. })
    }

    fn owner(self) -> Option<Site> {
        match self {
            Self::Assigned(site) | Self::Moving { to: site, .. } | Self::Started(site) => {
                Some(site)
            }
            Self::Awaited | Self::Unassigned | Self::Kept | Self::Saved => None,
        }
    }
}

impl Ledger {
    pub fn new(chunks: u64) -> Self {
        let states = [(State::Unassigned, (0..chunks).into())].into();
        let (copies, speculative, started) = Default::default();
        Self { chunks, states, copies, speculative, started }
    }

    fn those(&self, holds: impl Fn(State) -> bool) -> ChunkSet {
        let sets = self.states.iter().filter(|(state, _)| holds(**state));
        sets.flat_map(|(_, chunks)| chunks.ranges()).collect()
    }

    fn is(&self, chunk: Chunk, holds: impl Fn(State) -> bool) -> bool {
        self.states.iter().any(|(&state, chunks)| holds(state) && chunks.contains(chunk))
    }

    pub fn unassigned(&self) -> ChunkSet {
        self.those(|state| state == State::Unassigned)
    }

    pub fn unstarted(&self) -> ChunkSet {
        self.those(State::is_unstarted)
    }

    /// Saved or not.
    pub fn kept(&self) -> ChunkSet {
        self.those(|state| state >= State::Kept)
    }

    pub fn is_kept(&self, chunk: Chunk) -> bool {
        self.is(chunk, |state| state >= State::Kept)
    }

    pub fn saved(&self) -> ChunkSet {
        self.those(|state| state == State::Saved)
    }

    /// All that the site is to compute, with its copies.
    pub fn share(&self, site: Site) -> ChunkSet {
        self.copies
            .get(&site)
            .into_iter()
            .fold(self.those(|it| it.owner() == Some(site)), ChunkSet::with)
    }

    pub fn is_in_share(&self, chunk: Chunk, site: Site) -> bool {
        self.is(chunk, |state| state.owner() == Some(site))
            || self.copies.get(&site).is_some_and(|copies| copies.contains(chunk))
    }

    /// The sites in whose shares the chunk is.
    pub fn sites_with(&self, chunk: Chunk) -> BTreeSet<Site> {
        let owned = self.states.iter().filter_map(|(state, chunks)| Some((state.owner()?, chunks)));
        let shares = owned.chain(self.copies.iter().map(|(&site, copies)| (site, copies)));
        shares.filter(|(_, chunks)| chunks.contains(chunk)).map(|(site, _)| site).collect()
    }

    pub fn has_started_first(&self, chunk: Chunk, site: Site) -> bool {
        self.is(chunk, |state| state == State::Started(site))
    }

    /// The part of its share that the site has yet to start.
    pub fn waiting(&self, site: Site) -> ChunkSet {
        self.started.get(&site).into_iter().fold(self.share(site), ChunkSet::without)
    }

    /// The part of its share that the site may be told of.
    pub fn directed(&self, site: Site) -> ChunkSet {
        self.share(site)
            .without(&self.those(|it| matches!(it, State::Moving { to, .. } if to == site)))
    }

    /// What the site has started after another had.
    pub fn backups(&self, site: Site) -> ChunkSet {
        let firsts = self.those(|state| matches!(state, State::Started(first) if first != site));
        self.started.get(&site).map(|started| firsts.shared_with(started)).unwrap_or_default()
    }

    /// How many of the chunks that the site has started first other sites are to compute too.
    pub fn copied_from(&self, site: Site) -> u64 {
        let Some(started) = self.states.get(&State::Started(site)) else { return 0 };
        self.copies.values().map(|copies| started.shared_with(copies).count()).sum()
    }

    /// Gives each of the `chunks` the state that `next` says, if it says one. Returns whether any
    /// has changed.
    fn change(&mut self, chunks: &ChunkSet, next: impl Fn(State) -> Option<State>) -> bool {
        let mut changes = Vec::new();
        for (&state, set) in &mut self.states {
            let Some(next) = next(state).filter(|&next| next != state) else { continue };
            let changed = set.shared_with(chunks);
            changed.ranges().for_each(|range| set.remove(range));
            changes.extend((!changed.is_empty()).then_some((next, changed)));
        }
        for (state, changed) in &changes {
            self.states.entry(*state).or_default().extend(changed.ranges());
        }
        self.states.retain(|_, set| !set.is_empty());
        !changes.is_empty()
    }

    fn all(&self) -> ChunkSet {
        (0..self.chunks).into()
    }

    /// Keeps these chunks out of all plans, until the replicas have them.
    pub fn await_inherited(&mut self, chunks: &ChunkSet) {
        self.change(chunks, |state| (state == State::Unassigned).then_some(State::Awaited));
    }

    /// Returns whether any chunk was still awaited.
    pub fn stop_awaiting(&mut self) -> bool {
        self.change(&self.all(), |state| (state == State::Awaited).then_some(State::Unassigned))
    }

    /// Follows a plan. Chunks that have started since it was asked for stay where they are.
    pub fn assign(&mut self, chunks: &ChunkSet, to: Site) {
        self.change(chunks, |state| match state {
            State::Unassigned => Some(State::Assigned(to)),
            State::Assigned(from) | State::Moving { from, .. } if from == to => {
                Some(State::Assigned(to))
            }
            State::Assigned(from) | State::Moving { from, .. } => Some(State::Moving { from, to }),
            _ => None,
        });
    }

    /// Has the site compute the chunk, whoever else does.
    pub fn add(&mut self, chunk: Chunk, site: Site) {
        let chunks = (chunk..chunk + 1).into();
        self.change(&chunks, |state| (state == State::Unassigned).then_some(State::Assigned(site)));
        if !self.is(chunk, |state| state.owner() == Some(site) || state >= State::Kept) {
            self.copies.entry(site).or_default().insert(chunk..chunk + 1);
        }
        self.speculative.entry(site).and_modify(|it| it.remove(chunk..chunk + 1));
    }

    /// Has the site try the chunk too. If it stops that attempt, the chunk leaves its share: it
    /// would count there as work that waits, and take the slot of another such attempt, for ever.
    pub fn speculate(&mut self, chunk: Chunk, site: Site) {
        self.add(chunk, site);
        self.speculative.entry(site).or_default().insert(chunk..chunk + 1);
    }

    /// Takes from the site those of the chunks that it has not started.
    pub fn withdraw(&mut self, chunks: &ChunkSet, site: Site) {
        let is_waiting = |state: State| state.is_unstarted() && state.owner() == Some(site);
        self.change(chunks, |state| is_waiting(state).then_some(State::Unassigned));
        self.copies
            .entry(site)
            .and_modify(|copies| *copies = std::mem::take(copies).without(chunks));
    }

    /// Leaves the site only what it has started.
    pub fn drain(&mut self, site: Site) {
        self.withdraw(&self.all(), site);
    }

    /// The site's work counts as lost. If it comes back with some, it has started those again.
    pub fn lose(&mut self, site: Site) {
        self.note_report(site, &ChunkSet::default(), &ChunkSet::default());
        self.drain(site);
        self.settle();
    }

    /// The site takes `believed` for its share. Returns whether it has given up chunks that move.
    pub fn note_report(&mut self, site: Site, started: &ChunkSet, believed: &ChunkSet) -> bool {
        let before = self.started.insert(site, started.clone()).unwrap_or_default();
        if let Some(speculative) = self.speculative.get_mut(&site) {
            for stopped in speculative.shared_with(&before).without(started).ranges() {
                self.copies.entry(site).and_modify(|copies| copies.remove(stopped.clone()));
                speculative.remove(stopped);
            }
        }
        let lost = self.all().without(started);
        self.change(&lost, |state| {
            (state == State::Started(site)).then_some(State::Assigned(site))
        });
        self.settle();
        self.change(&self.all().without(believed), |state| match state {
            State::Moving { from, to } if from == site => Some(State::Assigned(to)),
            _ => None,
        })
    }

    /// What is saved stays so for as long as one copy is in reach, since the reducers copy it again.
    pub fn note_replicas(&mut self, anywhere: &ChunkSet, at_two_sites: &ChunkSet) {
        let lost = self.all().without(anywhere);
        self.change(&lost, |state| (state >= State::Kept).then_some(State::Unassigned));
        self.change(anywhere, |state| (state < State::Kept).then_some(State::Kept));
        self.change(at_two_sites, |state| (state == State::Kept).then_some(State::Saved));
        self.settle();
        self.check();
    }

    /// Gives chunks to the sites that have started them, or that were to copy them.
    fn settle(&mut self) {
        let is_free = |state: State| state.is_unstarted() || state == State::Awaited;
        // This follows every report, and most sites have started nothing that is still free.
        let free = self.those(is_free);
        let taken = self.started.iter().map(|(&site, started)| (site, free.shared_with(started)));
        for (site, started) in Vec::from_iter(taken.filter(|(_, started)| !started.is_empty())) {
            self.change(&started, |state| is_free(state).then_some(State::Started(site)));
        }
        for (site, copies) in std::mem::take(&mut self.copies) {
            self.change(&copies, |state| {
                (state == State::Unassigned).then_some(State::Assigned(site))
            });
            let needless = self.states.iter();
            let needless =
                needless.filter(|(state, _)| state.owner() == Some(site) || **state >= State::Kept);
            let needless = Vec::from_iter(needless.map(|(_, chunks)| chunks.shared_with(&copies)));
            let copies = needless.iter().fold(copies, ChunkSet::without);
            self.copies.extend((!copies.is_empty()).then_some((site, copies)));
        }
    }

    fn check(&self) {
        let counted: u64 = self.states.values().map(ChunkSet::count).sum();
        assert!(
            counted == self.chunks && self.those(|_| true) == self.all(),
            "each chunk has one state"
        );
        for (state, chunks) in &self.states {
            if let State::Started(site) = state {
                assert_eq!(&chunks.shared_with(&self.started[site]), chunks, "{site} has said so");
            }
        }
        let unstarted = self.unstarted();
        let is_unknown = |started: &ChunkSet| !unstarted.shared_with(started).is_empty();
        assert!(
            !self.started.values().any(is_unknown),
            "no plan may move a chunk that has started"
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn set(start: Chunk, end: Chunk) -> ChunkSet {
        (start..end).into()
    }

    fn two_sites() -> (Ledger, [Site; 2]) {
        let sites = ["old", "new"].map(|name| name.parse::<Site>().unwrap());
        let mut ledger = Ledger::new(12);
        ledger.assign(&set(0, 10), sites[0]);
        ledger.assign(&set(10, 12), sites[1]);
        (ledger, sites)
    }

    #[test]
    fn a_chunk_reaches_its_new_site_only_once_the_old_one_has_given_it_up() {
        let (mut ledger, [old, new]) = two_sites();
        ledger.assign(&set(5, 10), new);
        assert_eq!([old, new].map(|site| ledger.directed(site)), [set(0, 5), set(10, 12)]);
        assert!(ledger.note_report(old, &set(0, 6), &set(0, 8)));
        assert_eq!([old, new].map(|site| ledger.directed(site)), [set(0, 6), set(8, 12)]);
        ledger.lose(old);
        assert_eq!((ledger.directed(new), ledger.unassigned()), (set(6, 12), set(0, 6)));
    }

    #[test]
    fn a_stopped_copy_leaves_its_site_only_if_it_is_speculative() {
        let (mut ledger, [old, new]) = two_sites();
        ledger.note_report(old, &set(0, 10), &set(0, 10));
        ledger.speculate(8, new);
        ledger.add(9, new);
        ledger.note_report(new, &set(8, 12), &set(8, 12));
        ledger.note_report(new, &set(10, 12), &set(8, 12));
        assert_eq!(ledger.directed(new), set(9, 12));
    }

    #[test]
    fn a_copy_takes_over_from_a_lost_site_and_a_lost_replicas_chunks_are_computed_again() {
        let (mut ledger, [old, new]) = two_sites();
        ledger.note_report(old, &set(0, 10), &set(0, 10));
        ledger.add(9, new);
        ledger.note_report(new, &set(9, 12), &set(9, 12));
        assert_eq!([old, new].map(|site| ledger.backups(site)), [set(0, 0), set(9, 10)]);
        ledger.note_replicas(&set(0, 8), &set(0, 4));
        ledger.lose(old);
        assert_eq!((ledger.backups(new), ledger.unstarted()), (set(0, 0), set(8, 9)));
        ledger.note_replicas(&set(0, 2), &set(0, 0));
        assert_eq!((ledger.saved(), ledger.unstarted()), (set(0, 2), set(2, 9)));
    }
}
