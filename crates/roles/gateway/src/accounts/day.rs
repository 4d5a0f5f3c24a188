//! One day of a site's accounts.
//!
//! Every figure only grows, so of two copies the greater is the later. A node states its own totals, so
//! gateways that have each missed some statements still add up to all. Each gateway writes that sum in a
//! column of its own, beside the bytes that it has carried, and the nodes' figures are dropped once the
//! gateways have compared them. The site's time is the greatest of the columns, and its bytes are their sum.

use std::{collections::BTreeMap, ops::Range};

use gridspan_model::{NodeId, User, codec};
use gridspan_protocol::usage::{Amounts, Quarter, Tally};
use serde::{Deserialize, Serialize};

/// Tallies, each under a number that its writer drew.
type Columns = BTreeMap<u64, Tally>;

/// All that a gateway knows of one day. It is one file.
#[derive(Clone, Serialize, Deserialize)]
pub struct Day {
    /// A gateway that loses the file begins another column, since its partners have the first.
    own: u64,
    columns: Columns,
    /// Unused. It holds its place in the files of earlier releases.
    heard: BTreeMap<NodeId, u64>,
    #[serde(default)]
    by_node: BTreeMap<(Quarter, User), BTreeMap<NodeId, Amounts>>,
}

impl Default for Day {
    fn default() -> Self {
        Self {
            own: rand::random(),
            columns: Columns::new(),
            heard: BTreeMap::new(),
            by_node: BTreeMap::new(),
        }
    }
}

pub fn cells(tally: &Tally) -> impl Iterator<Item = (User, Quarter, Amounts)> {
    tally.iter().flat_map(|(&user, quarters)| {
        quarters.iter().map(move |(&quarter, &amounts)| (user, quarter, amounts))
    })
}

impl Day {
    fn cell(&mut self, column: u64, user: User, quarter: Quarter) -> &mut Amounts {
        self.columns.entry(column).or_default().entry(user).or_default().entry(quarter).or_default()
    }

    pub fn add(&mut self, (user, quarter, amounts): (User, Quarter, Amounts)) {
        *self.cell(self.own, user, quarter) += amounts;
    }

    /// Takes over some nodes' totals for one user and quarter.
    pub fn enter(&mut self, (quarter, user): (Quarter, User), totals: &BTreeMap<NodeId, Amounts>) {
        let nodes = self.by_node.entry((quarter, user)).or_default();
        for (&node, &total) in totals {
            let known = nodes.entry(node).or_default();
            *known = known.zip(total, u64::max);
        }
    }

    /// The site's time, in the quarters for which the nodes' figures are still kept.
    fn sums(&self) -> impl Iterator<Item = (User, Quarter, Amounts)> {
        self.by_node.iter().map(|(&(quarter, user), nodes)| {
            let add = |sum: Amounts, total: &Amounts| sum.zip(*total, u64::saturating_add);
            (user, quarter, nodes.values().fold(Amounts::default(), add))
        })
    }

    pub fn has_nodes_figures_before(&self, end: Quarter) -> bool {
        self.by_node.keys().next().is_some_and(|&(quarter, _)| quarter < end)
    }

    /// Keeps only the sums of the quarters before `end`.
    pub fn settle_before(&mut self, end: Quarter) {
        for (user, quarter, sum) in Vec::from_iter(self.sums().take_while(|cell| cell.1 < end)) {
            let cell = self.cell(self.own, user, quarter);
            *cell = cell.zip(sum, u64::max);
        }
        self.by_node.retain(|&(quarter, _), _| quarter >= end);
    }

    pub fn merge(&mut self, other: &Self) {
        other.by_node.iter().for_each(|(&cell, totals)| self.enter(cell, totals));
        for (&column, tally) in &other.columns {
            for (user, quarter, amounts) in cells(tally) {
                let cell = self.cell(column, user, quarter);
                *cell = cell.zip(amounts, u64::max);
            }
        }
    }

    /// The same at two gateways that have nothing to tell each other.
    pub fn checksum(&self) -> u32 {
        crc32fast::hash(&codec::encode(&(&self.columns, &self.by_node)))
    }

    pub fn add_to(&self, totals: &mut BTreeMap<User, Amounts>, period: &Range<Quarter>) {
        let mut of_site = BTreeMap::<_, Amounts>::new();
        for (user, quarter, amounts) in self.columns.values().flat_map(cells).chain(self.sums()) {
            if period.contains(&quarter) {
                let cell = of_site.entry((user, quarter)).or_default();
                let wide_area_bytes = cell.wide_area_bytes.saturating_add(amounts.wide_area_bytes);
                *cell = Amounts { wide_area_bytes, ..cell.zip(amounts, u64::max) };
            }
        }
        for ((user, _), amounts) in of_site {
            *totals.entry(user).or_default() += amounts;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    gridspan_schema::keep!(accounts, Free: Day, gridspan_protocol::usage::Attempt);

    fn used(quarter: u32, time: u64, bytes: u64) -> (User, Quarter, Amounts) {
        let amounts =
            Amounts { core_microseconds: time, gpu_microseconds: 0, wide_area_bytes: bytes };
        ("ada@oslo".parse().unwrap(), Quarter(quarter), amounts)
    }

    fn hear(day: &mut Day, numbers: Range<u64>) {
        for number in numbers {
            let (user, quarter, total) = used(number as u32 / 10, number % 10 + 1, 0);
            day.enter((quarter, user), &[(NodeId(1), total)].into());
        }
    }

    fn total(day: &Day, quarters: Range<u32>) -> (u64, u64) {
        let mut totals = BTreeMap::new();
        day.add_to(&mut totals, &(Quarter(quarters.start)..Quarter(quarters.end)));
        let amounts = totals.into_values().next().unwrap_or_default();
        (amounts.core_microseconds, amounts.wide_area_bytes)
    }

    #[test]
    fn gateways_that_have_each_heard_other_nodes_add_up_to_all() {
        let (user, quarter, total) = used(0, 10, 0);
        let [mut first, mut second] = [1, 2].map(|node| {
            // As the migration leaves a day of release 0.5.
            let mut day = Day::default();
            day.add(used(0, 3, 100));
            day.enter((quarter, user), &[(NodeId(0), used(0, 3, 0).2)].into());
            day.enter((quarter, user), &[(NodeId(node), total)].into());
            day
        });
        for _ in 0..2 {
            first.merge(&second);
            first.settle_before(Quarter(1));
            second.merge(&first);
            assert_eq!([&first, &second].map(|day| self::total(day, 0..9)), [(23, 200); 2]);
        }
        assert!(first.by_node.is_empty());
    }

    #[test]
    fn nothing_counts_twice_or_is_lost_through_repeats_copies_and_a_lost_disk() {
        let [mut first, mut second, mut replaced] = [(); 3].map(|()| Day::default());
        hear(&mut first, 0..15);
        hear(&mut first, 5..20);
        hear(&mut second, 0..12);
        first.add(used(0, 0, 100));
        second.add(used(0, 0, 30));
        for _ in 0..2 {
            second.merge(&first);
            first.merge(&second);
            assert_eq!([total(&first, 0..9), total(&second, 0..9)], [(20, 130); 2]);
            assert_eq!(first.checksum(), second.checksum());
            hear(&mut second, 0..20);
        }
        hear(&mut replaced, 18..30);
        hear(&mut second, 20..30);
        replaced.add(used(2, 0, 5));
        replaced.merge(&second);
        assert_eq!([total(&replaced, 0..1), total(&replaced, 1..9)], [(10, 130), (20, 5)]);
    }
}
