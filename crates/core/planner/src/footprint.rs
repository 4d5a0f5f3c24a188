//! How many bytes the sum of some neighbouring leaves has.
//!
//! Along a line, each chunk adds its own part of the result to the sum. On a map, a patch of shots
//! writes a margin on every side, so sums grow quickly at first, and overlap each other much more.
//! Lines that lie side by side are between the two: their sums share a margin as long as a line, which
//! only the sites' combines reveal.
//! journal/leaves-in-the-order-of-their-places.md has what each of these prices gains.

use gridspan_model::job::Divisible;

/// On a map, a block that moves between sites is about such a part of the job.
const MOVED_BLOCKS: f64 = 64.0;

/// And the partials that leave the sites are about as large as so many equal ones would be.
const RETURNED_BLOCKS: f64 = 16.0;

/// The sizes of one job's partials, as far as they can be told from that of one output.
#[derive(Clone, Copy, Debug)]
pub struct Footprint {
    output_bytes: f64,
    /// Each chunk's own part of the result.
    own_bytes: u64,
    chunks: f64,
    is_on_map: bool,
    /// What two long stretches of the survey's own order share, in outputs. At least one.
    margin: f64,
}

impl Footprint {
    /// A job whose leaves had to be put in order is taken to lie on a map.
    pub fn of(work: &Divisible, output_bytes: u64) -> Self {
        Self {
            output_bytes: output_bytes.max(1) as f64,
            own_bytes: work.output.returned_bytes(output_bytes, work.chunks()),
            chunks: work.chunks() as f64,
            is_on_map: !work.survey.order.is_plain(),
            margin: 1.0,
        }
    }

    /// Neighbouring sums have been seen to share so many bytes. A map's prices allow for that already.
    pub fn with_overlap(self, bytes: u64) -> Self {
        let margin = if self.is_on_map { 1.0 } else { (bytes as f64 / self.output_bytes).max(1.0) };
        Self { margin, ..self }
    }

    /// How many times as much as one output a cut between two stretches of the survey has been seen to cost.
    pub fn margin(&self) -> f64 {
        self.margin
    }

    /// How many times as large as one output the sum of so many `chunks` is.
    pub fn growth(&self, chunks: f64) -> f64 {
        let ground = |chunks: f64| chunks * self.own_bytes as f64 / self.output_bytes;
        if !self.is_on_map {
            return self.margin.min(chunks).max(1.0) + ground(chunks);
        }
        let square = (1.0 + ground(chunks).sqrt()).powi(2);
        square.min(chunks).min(ground(self.chunks)).max(1.0)
    }

    /// What one more partial adds to the traffic, in outputs. On a map the cut has a length.
    pub fn outputs_a_split(&self) -> f64 {
        if self.is_on_map { self.growth(self.chunks / MOVED_BLOCKS) } else { self.margin }
    }

    /// What each chunk adds to the partials that leave its site.
    pub fn returned_bytes(&self) -> u64 {
        if !self.is_on_map {
            return self.own_bytes;
        }
        let block = (self.chunks / RETURNED_BLOCKS).max(1.0);
        (self.growth(block) * self.output_bytes / block) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Boxes of 20 by 20 cells, with one shot to each cell of a map of 128 by 128.
    #[test]
    fn a_square_of_shots_writes_its_ground_and_a_margin_on_every_side() {
        let map = Footprint {
            output_bytes: 400.0,
            own_bytes: 1,
            chunks: 16_384.0,
            is_on_map: true,
            margin: 1.0,
        };
        let cells = |footprint: Footprint, chunks| (400.0 * footprint.growth(chunks)).round();
        assert_eq!([1.0, 1024.0, 16_384.0].map(|n| cells(map, n)), [400.0, 52.0 * 52.0, 16_384.0]);
        assert_eq!(map.returned_bytes(), 2);

        let line = Footprint { is_on_map: false, ..map };
        assert_eq!(cells(line, 1024.0), 1424.0);
        assert_eq!((line.returned_bytes(), line.outputs_a_split()), (1, 1.0));

        // Lines of 128 shots lie side by side, so eight of them write 27 rows and share 19 with the next.
        let lines = line.with_overlap(19 * 128);
        assert_eq!([1.0, 1024.0].map(|n| cells(lines, n)), [401.0, 27.0 * 128.0]);
        assert_eq!(lines.outputs_a_split(), 19.0 * 128.0 / 400.0);
        assert_eq!(line.with_overlap(399).outputs_a_split(), 1.0);
        assert_eq!(map.with_overlap(19 * 128).outputs_a_split(), map.outputs_a_split());
    }
}
