//! The synthetic earth: the truth that the image must recover.

use crate::grid::Grid;

pub const WIDTH_M: f32 = 8000.0;
const DEPTH_M: f32 = 2800.0;
const SPACING_M: f32 = 10.0;
const FAULT_THROW_M: f32 = 170.0;

/// One unbroken stretch of a reflecting boundary.
pub struct Reflector {
    pub name: &'static str,
    pub from_m: f32,
    pub to_m: f32,
    /// Its depth at a distance along the line.
    pub depth_m: fn(f32) -> f32,
}

pub const REFLECTORS: [Reflector; 6] = [
    Reflector { name: "dipping bed", from_m: 0.0, to_m: WIDTH_M, depth_m: |x| 380.0 + 0.045 * x },
    Reflector {
        name: "syncline",
        from_m: 0.0,
        to_m: WIDTH_M,
        depth_m: |x| 860.0 + 0.02 * x + 340.0 * bell(x, 2300.0, 750.0),
    },
    Reflector { name: "fault, upthrown", from_m: 0.0, to_m: 3800.0, depth_m: faulted_bed },
    Reflector {
        name: "fault, downthrown",
        from_m: 3900.0,
        to_m: WIDTH_M,
        depth_m: |x| faulted_bed(x) + FAULT_THROW_M,
    },
    Reflector {
        name: "dome",
        from_m: 0.0,
        to_m: WIDTH_M,
        depth_m: |x| 2250.0 - 480.0 * bell(x, 5400.0, 1000.0),
    },
    Reflector { name: "flat basement", from_m: 0.0, to_m: WIDTH_M, depth_m: |_| 2560.0 },
];

impl Reflector {
    /// Points `(x, z)` at every `step_m` along the line, keeping `margin_m` away from both ends.
    pub fn points(&self, step_m: f32, margin_m: f32) -> impl Iterator<Item = (f32, f32)> {
        (0..)
            .map(move |index| self.from_m + margin_m + index as f32 * step_m)
            .take_while(move |x| *x <= self.to_m - margin_m)
            .map(|x| (x, (self.depth_m)(x)))
    }
}

/// Metres a second: faster with depth and to the right, with a slow lens above the dome.
pub fn velocity() -> Grid {
    let nodes = |length_m: f32| (length_m / SPACING_M) as usize + 1;
    Grid::new(nodes(WIDTH_M), nodes(DEPTH_M), SPACING_M, |x, z| {
        1700.0 + 0.55 * z + 0.04 * x - 300.0 * bell(x, 5000.0, 1100.0) * bell(z, 1100.0, 400.0)
    })
}

fn faulted_bed(x: f32) -> f32 {
    1720.0 - 0.075 * x
}

fn bell(position: f32, centre: f32, width: f32) -> f32 {
    (-((position - centre) / width).powi(2)).exp()
}
