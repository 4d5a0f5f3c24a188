//! One day of a site's accounts.
//!
//! Each gateway writes a column of its own, and keeps copies of its partners'. A column only grows, so
//! of two copies the greater is the later. Every gateway hears every node, so the site's computing time
//! is the greatest of the columns. Each carries other bytes, so those are their sum.

use std::{collections::BTreeMap, ops::Range};

use gridspan_model::{NodeId, User, codec};
use gridspan_protocol::usage::{Amounts, Quarter, Tally};
use serde::{Deserialize, Serialize};

/// Tallies, each under a number that its writer drew.
pub type Columns = BTreeMap<u64, Tally>;

/// All that a gateway knows of one day. It is one file.
#[derive(Clone, Serialize, Deserialize)]
pub struct Day {
    /// A gateway that loses the file begins another column, since its partners have the first.
    own: u64,
    pub columns: Columns,
    /// Each node's last statement that is in this gateway's column.
    heard: BTreeMap<NodeId, u64>,
}

impl Default for Day {
    fn default() -> Self {
        Self { own: rand::random(), columns: Columns::new(), heard: BTreeMap::new() }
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

    /// Adds this day's part of a node's statement, unless that has been done.
    pub fn enter(
        &mut self,
        (node, number): (NodeId, u64),
        used: impl Iterator<Item = (User, Quarter, Amounts)>,
    ) {
        if self.heard.get(&node).is_none_or(|&heard| heard < number) {
            self.heard.insert(node, number);
            used.for_each(|cell| self.add(cell));
        }
    }

    pub fn merge(&mut self, columns: &Columns) {
        for (&column, tally) in columns {
            for (user, quarter, amounts) in cells(tally) {
                let cell = self.cell(column, user, quarter);
                *cell = cell.zip(amounts, u64::max);
            }
        }
    }

    /// The same at two gateways that have nothing to tell each other.
    pub fn checksum(&self) -> u32 {
        crc32fast::hash(&codec::encode(&self.columns))
    }

    pub fn add_to(&self, totals: &mut BTreeMap<User, Amounts>, period: &Range<Quarter>) {
        let mut of_site = BTreeMap::<_, Amounts>::new();
        for (user, quarter, amounts) in self.columns.values().flat_map(cells) {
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
            day.enter((NodeId(1), number), [used(number as u32 / 10, 1, 0)].into_iter());
        }
    }

    fn total(day: &Day, quarters: Range<u32>) -> (u64, u64) {
        let mut totals = BTreeMap::new();
        day.add_to(&mut totals, &(Quarter(quarters.start)..Quarter(quarters.end)));
        let amounts = totals.into_values().next().unwrap_or_default();
        (amounts.core_microseconds, amounts.wide_area_bytes)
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
            second.merge(&first.columns);
            first.merge(&second.columns);
            assert_eq!([total(&first, 0..9), total(&second, 0..9)], [(20, 130); 2]);
            assert_eq!(first.checksum(), second.checksum());
            hear(&mut second, 0..20);
        }
        hear(&mut replaced, 18..30);
        hear(&mut second, 20..30);
        replaced.add(used(2, 0, 5));
        replaced.merge(&second.columns);
        assert_eq!([total(&replaced, 0..1), total(&replaced, 1..9)], [(10, 130), (20, 5)]);
    }
}
