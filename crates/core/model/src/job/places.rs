//! Where on the map each chunk of an input lies, and the curve through those places.
//!
//! The curve decides the bits of a floating-point sum, so it may never change. The guide to results
//! specifies it, and journal/leaves-in-the-order-of-their-places.md says what else was tried.

use super::Boxes;
use crate::typed;

/// The curve stops halving at blocks of which a job has at most so many. Finer ones save no bytes on
/// the links, and would lengthen the job's description.
const MOST_BLOCKS: usize = 1024;

/// The most coordinates on a line of `--place`.
const MOST_TYPED_AXES: usize = 3;

/// The mean midpoint of a chunk's traces: x, and then y.
pub type Midpoint = [f32; 2];

/// A point for each chunk of a whole input, by the chunks' numbers.
#[derive(Clone, Debug, PartialEq)]
pub struct Places {
    axes: usize,
    coordinates: Vec<f64>,
}

impl Places {
    /// From the file of `--place`, which has a line for each chunk, such as `4200.5, 17025`.
    pub fn parse(text: &[u8]) -> Result<Self, String> {
        let mut axes = None;
        let mut coordinates = Vec::new();
        for (line, number) in typed::lines(text)? {
            let fault = |why| format!("line {number}: `{line}` {why}");
            let point = parse_point(line).ok_or_else(|| {
                fault("is not a place: give one to three numbers, such as 4200.5, 17025".into())
            })?;
            let expected = *axes.get_or_insert(point.len());
            if point.len() != expected {
                let given = point.len();
                return Err(fault(format!(
                    "has {given} coordinates, and the first has {expected}"
                )));
            }
            coordinates.extend(point);
        }
        let axes = axes.ok_or("it has no places: give a line for each chunk")?;
        Ok(Self { axes, coordinates })
    }

    /// The boxes' centres. Each axis is measured in the longest side that a box has along it, so that
    /// equal distances mean equal overlaps.
    pub fn of_boxes(boxes: &Boxes) -> Self {
        let regions = || (0..boxes.count()).map(|number| boxes.of(number));
        let axes = regions().next().map_or(1, |region| region.len());
        let longest = |axis: usize| {
            let sides = regions().map(|region| region[axis].end - region[axis].start);
            sides.fold(1, u64::max) as f64
        };
        let units = Vec::from_iter((0..axes).map(longest));
        let ranges = regions().flat_map(|region| region.iter().zip(&units));
        let centres = ranges.map(|(range, unit)| (range.start + range.end) as f64 / 2.0 / unit);
        Self { axes, coordinates: centres.collect() }
    }

    pub fn of_midpoints(midpoints: &[Midpoint]) -> Self {
        Self { axes: 2, coordinates: midpoints.iter().flatten().copied().map(f64::from).collect() }
    }

    /// How many chunks have a place.
    pub fn count(&self) -> u64 {
        (self.coordinates.len() / self.axes) as u64
    }

    /// Sorts the chunks of these numbers along the curve, and returns their indices in `numbers`.
    pub(super) fn along_curve(&self, numbers: &[u64]) -> Vec<u64> {
        let mut indices = Vec::from_iter(0..numbers.len() as u64);
        let block = patch_chunks(numbers.len());
        let point = |index: u64| {
            &self.coordinates[numbers[index as usize] as usize * self.axes..][..self.axes]
        };
        let mut unsorted = vec![&mut indices[..]];
        while let Some(part) = unsorted.pop() {
            if part.len() <= block {
                part.sort_unstable();
                continue;
            }
            let axis = widest_axis(self.axes, part.iter().map(|&index| point(index)));
            // As many as the combine tree has on its left, so that each subtree is one patch of the map.
            let left = part.len().next_power_of_two() / 2;
            part.select_nth_unstable_by(left, |&one, &other| {
                // Adding zero makes -0 into 0, which `total_cmp` would tell apart.
                let coordinate = |index| point(index)[axis] + 0.0;
                coordinate(one).total_cmp(&coordinate(other)).then(one.cmp(&other))
            });
            unsorted.extend(<[_; 2]>::from(part.split_at_mut(left)));
        }
        indices
    }
}

/// The size of the blocks at which the curve through so many chunks stops halving.
pub(super) fn patch_chunks(chunks: usize) -> usize {
    chunks.div_ceil(MOST_BLOCKS).next_power_of_two()
}

/// Cells are parted by commas, semicolons or white space, and only by one kind of them in a line. That
/// refuses `1,5; 2,5`, whose commas are decimal points.
fn parse_point(line: &str) -> Option<Vec<f64>> {
    let cells = match line.chars().find(|letter| typed::SEPARATORS.contains(letter)) {
        Some(separator) => Vec::from_iter(line.split(separator)),
        None => line.split_whitespace().collect(),
    };
    let coordinate = |cell| typed::cell(cell).parse().ok().filter(|value: &f64| value.is_finite());
    let point: Vec<f64> = cells.into_iter().map(coordinate).collect::<Option<_>>()?;
    (point.len() <= MOST_TYPED_AXES).then_some(point)
}

/// The first of the axes along which the points spread furthest.
fn widest_axis<'a>(axes: usize, points: impl Iterator<Item = &'a [f64]>) -> usize {
    let mut bounds = vec![(f64::INFINITY, f64::NEG_INFINITY); axes];
    for point in points {
        for ((least, greatest), &coordinate) in bounds.iter_mut().zip(point) {
            *least = least.min(coordinate);
            *greatest = greatest.max(coordinate);
        }
    }
    let width = |axis: usize| bounds[axis].1 - bounds[axis].0;
    (1..axes).fold(0, |widest, axis| if width(axis) > width(widest) { axis } else { widest })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// The curve, as the guide words it.
    fn as_specified(points: &[[i8; 2]], mut chunks: Vec<u64>, block: usize) -> Vec<u64> {
        if chunks.len() <= block {
            chunks.sort();
            return chunks;
        }
        let width = |axis: usize| {
            let along = || chunks.iter().map(|&chunk| points[chunk as usize][axis]);
            along().max().unwrap() - along().min().unwrap()
        };
        let axis = usize::from(width(1) > width(0));
        chunks.sort_by_key(|&chunk| (points[chunk as usize][axis], chunk));
        let right = chunks.split_off(1 << (chunks.len() - 1).ilog2());
        [chunks, right].into_iter().flat_map(|half| as_specified(points, half, block)).collect()
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(32))]
        #[test]
        fn the_curve_is_the_one_that_the_guide_specifies(
            points in prop::collection::vec([-9..9i8, -9..9i8], 1..5000),
        ) {
            let text = String::from_iter(points.iter().map(|[x, y]| format!("{x} {y}\n")));
            let numbers = Vec::from_iter(0..points.len() as u64);
            let block = [1, 2, 4, 8].into_iter().find(|block| block * 1024 >= points.len()).unwrap();
            let found = Places::parse(text.as_bytes()).unwrap().along_curve(&numbers);
            prop_assert_eq!(found, as_specified(&points, numbers, block));
        }
    }

    #[test]
    fn a_place_may_be_typed_in_several_ways_and_a_decimal_comma_is_refused() {
        let plain = Places::parse(b"1.5 -2\n3 4e0\n").unwrap();
        for text in ["1.5,-2\n3,4", "# x;y\n1.5; -2\r\n\r\n\"3\";4;", "1.5\t-2\n 3   4 "] {
            assert_eq!(Places::parse(text.as_bytes()).unwrap(), plain, "{text}");
        }
        for text in ["", "1,5;2,5", "1,5 2,5", "1,,2", "1 2 3 4", "nan", "inf", "x,y", "1 2\n3"] {
            assert!(Places::parse(text.as_bytes()).is_err(), "{text}");
        }
    }

    #[test]
    fn boxes_are_parted_across_the_axis_on_which_they_overlap_least() {
        let boxes = Boxes::parse(b"0:2,0:50\n4:6,0:50\n0:2,10:60\n4:6,10:60", &[6, 60], 4).unwrap();
        assert_eq!(Places::of_boxes(&boxes).along_curve(&[0, 1, 2, 3]), [0, 2, 1, 3]);
    }
}
