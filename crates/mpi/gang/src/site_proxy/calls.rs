//! Compares the collective calls that ranks have made within this site. They report them when they
//! have made none for a while, as when they wait for each other in different calls.

use std::collections::BTreeMap;

use gridspan_model::mpi::Rank;
use gridspan_rank::protocol::{RECENT_CALLS, RecentCall};
use rangemap::RangeMap;

/// Bounds the memory to a few megabytes. A rank that keeps waiting reports again.
const MAX_CALLS: usize = 1 << 14;

/// Longer than any description of a communicator or of a call.
const MAX_WORDS_BYTES: usize = 200;

/// The first report of each call, by its communicator and its number.
#[derive(Default)]
pub struct Calls(BTreeMap<String, RangeMap<u64, (Rank, String)>>);

impl Calls {
    /// Describes the first of this rank's calls on which another rank disagrees.
    pub fn compare(&mut self, rank: Rank, calls: Vec<RecentCall>) -> Option<String> {
        if self.0.values().map(RangeMap::len).sum::<usize>() > MAX_CALLS {
            self.0.clear();
        }
        calls.into_iter().take(RECENT_CALLS).find_map(|call| self.add(rank, call))
    }

    fn add(
        &mut self,
        rank: Rank,
        RecentCall { communicator, numbers, what }: RecentCall,
    ) -> Option<String> {
        (communicator.len() + what.len() <= MAX_WORDS_BYTES && !numbers.is_empty()).then_some(())?;
        let own = (rank, what);
        let known = self.0.entry(communicator.clone()).or_default();
        let news = Vec::from_iter(known.gaps(&numbers).map(|gap| (gap, own.clone())));
        known.extend(news);
        let (others, other) = known.overlapping(&numbers).find(|(_, other)| other.1 != own.1)?;
        let number = numbers.start.max(others.start);
        let [(first, one), (second, two)] = [(&own).min(other), (&own).max(other)];
        Some(format!(
            "ranks disagree on collective call {number} on {communicator}: rank {first} called \
             {one}, but rank {second} called {two}"
        ))
    }
}
