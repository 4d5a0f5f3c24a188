//! Divides a walk over a large map among many events.

use std::ops::Bound;

/// A range of keys.
pub type Slice<K> = (Bound<K>, Bound<K>);

/// How many more entries the present event may look at.
pub struct Budget(pub usize);

/// How far a walk has come. The map may change between two slices.
pub struct Walk<K> {
    /// `None` at the end.
    next: Option<Bound<K>>,
}

impl<K> Default for Walk<K> {
    fn default() -> Self {
        Self { next: Some(Bound::Unbounded) }
    }
}

impl<K: Copy> Walk<K> {
    pub fn is_over(&self) -> bool {
        self.next.is_none()
    }

    /// As much as the budget allows. `entries` gives the keys in a range, each with its cost.
    pub fn next_slice<I: Iterator<Item = (K, usize)>>(
        &mut self,
        budget: &mut Budget,
        entries: impl FnOnce(Slice<K>) -> I,
    ) -> Option<Slice<K>> {
        let start = self.next.filter(|_| budget.0 > 0)?;
        let first_left = entries((start, Bound::Unbounded)).find_map(|(key, cost)| {
            let is_spent = budget.0 == 0;
            budget.0 = budget.0.saturating_sub(cost);
            is_spent.then_some(key)
        });
        self.next = first_left.map(Bound::Included);
        Some((start, first_left.map_or(Bound::Unbounded, Bound::Excluded)))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_walk_meets_each_lasting_key_once_while_others_come_and_go() {
        let (mut keys, mut walk) =
            (BTreeSet::from_iter((0..1000).map(|it| 2 * it)), Walk::default());
        let mut met = Vec::new();
        for turn in 0.. {
            let entries = |slice| keys.range::<u64, _>(slice).map(|&key| (key, 1));
            let Some(slice) = walk.next_slice(&mut Budget(7), entries) else { break };
            assert!(keys.range(slice).count() <= 7);
            met.extend(keys.range(slice).copied().filter(|key| key % 2 == 0));
            keys.insert(2 * (turn * 37 % 1000) + 1);
            keys.remove(&(2 * (turn / 2 * 37 % 1000) + 1));
        }
        assert!(walk.is_over() && met.into_iter().eq((0..1000).map(|it| 2 * it)));
    }
}
