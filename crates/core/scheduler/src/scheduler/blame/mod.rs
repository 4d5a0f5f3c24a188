//! The table of blame: from evidence to a verdict, with no clock and no state.
//!
//! A fault is blamed on the smallest thing that explains it. Each site's leader has ruled out its
//! single nodes, which leaves the site and the chunk. `failures` gathers the evidence,
//! keeps the deadlines and carries the verdicts out. The tests go through every small case.

mod chunks;

pub use chunks::*;

#[cfg(test)]
fn site(place: usize) -> gridspan_model::Site {
    format!("s{place}").parse().unwrap()
}

/// Every way to choose one of `choices` for each of `places`.
#[cfg(test)]
fn all_rows<T: Copy>(choices: &[T], places: u32) -> impl Iterator<Item = Vec<T>> {
    let pick = move |row: usize, place| choices[row / choices.len().pow(place) % choices.len()];
    (0..choices.len().pow(places)).map(move |row| (0..places).map(|it| pick(row, it)).collect())
}
