//! The slices and tiles that a replica is fetching, and those that wait their turn.

use std::collections::{BTreeMap, VecDeque};

use gridspan_catalog::tuning::{PULLS_PER_SOURCE, RETRY_DELAY};
use gridspan_model::{
    Network, Peer, Priority, Site, Time,
    tiles::{Slice, Tile, TileName},
};
use serde::{Deserialize, Serialize};

/// So much is asked of one replica at once, if tiles are small: ten gigabits for 50 ms.
const WINDOW_BYTES: u64 = 64 << 20;

/// Each takes a stream, and a thread at either end.
const MOST_PER_SOURCE: usize = 16;

/// The part of a busy source's links that tiles count on. So they come from there only if they must.
const LEFT_BY_CHUNKS: f64 = 0.01;

/// What one transfer brings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Wanted {
    Slice(Slice),
    Tile(Tile, TileName),
}

/// A queue for each source, of which the first few are under way.
pub struct Transfers {
    most_per_source: usize,
    under_way: BTreeMap<Wanted, (Peer, Priority)>,
    waiting: BTreeMap<Peer, VecDeque<Wanted>>,
    avoided_until: BTreeMap<Peer, Time>,
    /// One that was stopped may have just ended, and word of that must not pass for the next one's.
    resting_until: BTreeMap<Wanted, Time>,
}

impl Transfers {
    pub fn new(tile_bytes: u64) -> Self {
        let fitting = (WINDOW_BYTES / tile_bytes) as usize;
        Self {
            most_per_source: fitting.clamp(PULLS_PER_SOURCE, MOST_PER_SOURCE),
            under_way: BTreeMap::new(),
            waiting: BTreeMap::new(),
            avoided_until: BTreeMap::new(),
            resting_until: BTreeMap::new(),
        }
    }

    pub fn is_under_way(&self, wanted: Wanted) -> bool {
        self.under_way.contains_key(&wanted)
    }

    pub fn is_copying(&self, tile: Tile) -> bool {
        let next = self.under_way.range(Wanted::Tile(tile, TileName::default())..).next();
        matches!(next, Some((&Wanted::Tile(other, _), _)) if other == tile)
    }

    /// Empties the queues. Returns the transfers to stop.
    pub fn begin_anew(
        &mut self,
        now: Time,
        goes_on: impl Fn(Peer, Priority) -> bool,
    ) -> Vec<Wanted> {
        self.waiting.clear();
        self.avoided_until.retain(|_, until| now < *until);
        let stopped =
            self.under_way.extract_if(.., |_, (source, priority)| !goes_on(*source, *priority));
        let stopped = Vec::from_iter(stopped.map(|(wanted, _)| wanted));
        self.resting_until.retain(|_, until| now < *until);
        self.resting_until.extend(stopped.iter().map(|&wanted| (wanted, now + RETRY_DELAY)));
        stopped
    }

    /// Queues it at the source whose link to `here` would deliver it soonest.
    pub fn want(&mut self, wanted: Wanted, sources: &[Peer], ways: &Ways, here: Site) {
        if self.resting_until.contains_key(&wanted) {
            return;
        }
        let time = |source: &Peer| {
            let ahead = self.waiting.get(source).map_or(0, VecDeque::len) + self.asked_of(*source);
            (ahead + 1) as f64 / ways.width(source.site, here)
        };
        let usable = sources.iter().filter(|source| !self.avoided_until.contains_key(source));
        if let Some(&source) = usable.min_by(|one, other| time(one).total_cmp(&time(other))) {
            self.waiting.entry(source).or_default().push_back(wanted);
        }
    }

    fn asked_of(&self, source: Peer) -> usize {
        self.under_way.values().filter(|&&(asked, _)| asked == source).count()
    }

    /// The next transfer that there is room for. It is then under way.
    pub fn begin_next(&mut self, hosts: usize, priority: Priority) -> Option<(Wanted, Peer)> {
        let has_room = |&(&source, queue): &(&Peer, &VecDeque<_>)| {
            !queue.is_empty() && self.asked_of(source) < hosts * self.most_per_source
        };
        let (&source, _) = self.waiting.iter().find(has_room)?;
        let wanted = self.waiting.get_mut(&source)?.pop_front()?;
        self.under_way.insert(wanted, (source, priority));
        Some((wanted, source))
    }

    /// Returns whether it was still awaited.
    pub fn end(&mut self, now: Time, wanted: Wanted, has_arrived: bool) -> bool {
        let Some((source, _)) = self.under_way.remove(&wanted) else { return false };
        if !has_arrived {
            self.avoided_until.insert(source, now + RETRY_DELAY);
            self.waiting.remove(&source);
        }
        true
    }
}

/// The links between the replicas, as a result finds them.
pub struct Ways<'a> {
    pub network: &'a Network,
    /// The sites whose links out are busy with the job's chunks.
    pub busy_sources: Vec<Site>,
}

impl Ways<'_> {
    /// The bytes a second that the direct link has for tiles, or next to nothing if there is none.
    pub fn width(&self, from: Site, to: Site) -> f64 {
        let part = if self.busy_sources.contains(&from) { LEFT_BY_CHUNKS } else { 1.0 };
        match self.network.link(from, to) {
            _ if from == to => f64::MAX,
            link => link.map_or(0.0, |link| part * link.capacity.bytes_per_second).max(1.0),
        }
    }
}
