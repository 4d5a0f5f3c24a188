//! The least of an array that some chunks can touch between them.

use std::collections::BTreeMap;

use gridspan_model::workload::Geometry;

/// Each chunk owns an equal part of every place with the others whose boxes hold that place. So any
/// set of chunks touches at least what its members own, however they were chosen.
pub(crate) struct Ground {
    /// The share of the array that the poorest chunk owns.
    pub(crate) least_owned: f64,
    /// The share that the smallest box has.
    pub(crate) least_box: f64,
}

impl Ground {
    pub(crate) fn of(geometry: &Geometry, chunks: u64) -> Self {
        let mut steps = BTreeMap::<u64, i64>::new();
        for chunk in 0..chunks {
            for places in geometry.places(chunk).ranges() {
                *steps.entry(places.start).or_default() += 1;
                *steps.entry(places.end).or_default() -= 1;
            }
        }
        let owned_before = owned_before(&steps);
        let all_places = (geometry.cells() / geometry.place_cells()) as f64;
        let mut least = Self { least_owned: 1.0, least_box: 1.0 };
        for chunk in 0..chunks {
            let places = geometry.places(chunk);
            let owned =
                places.ranges().map(|run| owned_before[&run.end] - owned_before[&run.start]);
            least.least_owned = least.least_owned.min(owned.sum::<f64>() / all_places);
            least.least_box = least.least_box.min(places.count() as f64 / all_places);
        }
        least
    }
}

/// At each edge of a box: the places before it, each divided by the number of boxes that hold it.
fn owned_before(steps: &BTreeMap<u64, i64>) -> BTreeMap<u64, f64> {
    let (mut previous, mut boxes, mut owned) = (0, 0, 0.0);
    let at_edge = |(&edge, &step): (&u64, &i64)| {
        if boxes > 0 {
            owned += (edge - previous) as f64 / boxes as f64;
        }
        previous = edge;
        boxes += step;
        (edge, owned)
    };
    steps.iter().map(at_edge).collect()
}
