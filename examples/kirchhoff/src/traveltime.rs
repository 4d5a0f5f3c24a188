//! Times of the downgoing first arrival, from the eikonal equation.
//!
//! Upwind differences are poor near a source, where the wavefront is sharply curved. So the time is
//! split into a straight ray at the source's slowness, which is known exactly, and a smooth delay,
//! and only the delay is differenced (the additive form of the factored eikonal equation).

use crate::grid::Grid;

/// A velocity model, prepared for finding traveltimes on a coarser grid.
pub struct Solver {
    /// Seconds a metre, half a step above each node, where the vertical difference is centred.
    slowness: Grid,
}

impl Solver {
    /// Times will be found at every `stride`-th node of the model, each way.
    pub fn new(velocity: &Grid, stride: usize) -> Self {
        let coarse = |nodes: usize| (nodes - 1).div_ceil(stride) + 1;
        let step_m = velocity.spacing_m * stride as f32;
        let slowness =
            Grid::new(coarse(velocity.columns), coarse(velocity.rows), step_m, |x, z| {
                velocity.at(x, z - step_m / 2.0).recip()
            });
        Self { slowness }
    }

    /// Seconds from a point on the surface to every node.
    pub fn times_from(&self, source_m: f32) -> Grid {
        let ray = StraightRay { source_m, slowness: self.slowness.at(source_m, 0.0) };
        let mut times = self.slowness.like(|x, z| ray.slowness * length(x - source_m, z));
        let mut delays = self.surface_delays(&ray);
        for row in 0..times.rows {
            if row > 0 {
                self.descend(&ray, row, &mut delays);
            }
            for (column, delay) in delays.iter().enumerate() {
                times.column_mut(column)[row] += delay;
            }
        }
        times
    }

    /// Along the surface the wave travels straight outwards.
    fn surface_delays(&self, ray: &StraightRay) -> Vec<f32> {
        let Grid { columns, spacing_m, .. } = self.slowness;
        let excess = |column| (self.slowness.column(column)[0] - ray.slowness) * spacing_m;
        let start = ((ray.source_m / spacing_m).round() as usize).min(columns - 1);
        let mut delays = vec![0.0; columns];
        for column in start + 1..columns {
            delays[column] = delays[column - 1] + excess(column);
        }
        for column in (0..start).rev() {
            delays[column] = delays[column + 1] + excess(column);
        }
        delays
    }

    /// Turns the delays of the row above into this row's, with one sweep in each direction.
    fn descend(&self, ray: &StraightRay, row: usize, delays: &mut [f32]) {
        let step_m = self.slowness.spacing_m;
        let node = |(column, delay): (usize, &f32)| {
            let (x, z) = (column as f32 * step_m - ray.source_m, row as f32 * step_m);
            let scale = ray.slowness * step_m / length(x, z);
            let crossing = self.slowness.column(column)[row] * step_m;
            Node { above: delay - scale * z, rightwards: scale * x, crossing }
        };
        let nodes: Vec<Node> = delays.iter().enumerate().map(node).collect();
        let mut previous = f32::INFINITY;
        for (delay, node) in delays.iter_mut().zip(&nodes) {
            *delay = node.solve(previous - node.rightwards);
            previous = *delay;
        }
        previous = f32::INFINITY;
        for (delay, node) in delays.iter_mut().zip(&nodes).rev() {
            *delay = delay.min(node.solve(previous + node.rightwards));
            previous = *delay;
        }
    }
}

struct StraightRay {
    source_m: f32,
    slowness: f32,
}

/// One node's difference equation, all in seconds.
struct Node {
    /// The delay at which the wave would arrive here just when it arrives above.
    above: f32,
    /// What the straight ray's time gains in one step to the right.
    rightwards: f32,
    /// The time to cross one cell here.
    crossing: f32,
}

impl Node {
    /// Godunov's upwind rule. `beside` is to a neighbour in the row what `above` is to that above.
    fn solve(&self, beside: f32) -> f32 {
        let gap = beside - self.above;
        if gap.abs() >= self.crossing {
            return beside.min(self.above) + self.crossing;
        }
        (beside + self.above + (2.0 * self.crossing * self.crossing - gap * gap).sqrt()) / 2.0
    }
}

pub(crate) fn length(x: f32, z: f32) -> f32 {
    (x * x + z * z).sqrt()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In a constant gradient, rays are arcs of circles and their times have a closed form.
    #[test]
    fn times_match_the_closed_form_for_a_slanted_gradient() {
        let velocity = |x: f32, z: f32| 1700.0 + 0.1 * x + 0.55 * z;
        let (gradient, source_m) = (length(0.1, 0.55), 3010.0);
        let times = Solver::new(&Grid::new(601, 281, 10.0, velocity), 4).times_from(source_m);
        let errors = times.like(|x, z| {
            let stretch = (gradient * length(x - source_m, z)).powi(2) / 2.0;
            let exact = (1.0 + stretch / (velocity(source_m, 0.0) * velocity(x, z))).acosh();
            let imaged = (x - source_m).abs() < 1.5 * z;
            if imaged { (times.at(x, z) - exact / gradient).abs() } else { 0.0 }
        });
        let worst = errors.values.into_iter().fold(0.0, f32::max);
        assert!(worst < 0.004, "{worst} s is more than one sample");
    }
}
