//! Measures whether an image has its reflectors where the earth has them.

use crate::earth::Reflector;
use crate::grid::Grid;

const STEP_M: f32 = 40.0;
/// A reflector's ends are lit from one side only, and fade.
const MARGIN_M: f32 = 320.0;
/// How far above and below the truth to look for the peak: more than half a wavelength.
const SEARCH_M: i16 = 100;
/// One cell of the image, and about a tenth of a wavelength.
pub const TOLERANCE_M: f32 = 10.0;

/// The worst of the picks along one reflector.
pub struct Fit {
    /// Between the truth and the strongest peak near it.
    pub error_m: f32,
    /// That peak, over the whole image's root mean square.
    pub contrast: f32,
}

impl Fit {
    pub fn measure(image: &Grid, reflector: &Reflector) -> Self {
        let mut fit = Self { error_m: 0.0, contrast: f32::MAX };
        for (x, z) in reflector.points(STEP_M, MARGIN_M) {
            let (error_m, peak) = (-SEARCH_M..=SEARCH_M)
                .map(|shift| (f32::from(shift).abs(), image.at(x, z + f32::from(shift))))
                .max_by(|one, other| one.1.total_cmp(&other.1))
                .expect("the search is not empty");
            fit = Self { error_m: fit.error_m.max(error_m), contrast: fit.contrast.min(peak) };
        }
        Self { contrast: fit.contrast / image.root_mean_square(), ..fit }
    }

    pub fn is_good(&self) -> bool {
        self.error_m <= TOLERANCE_M && self.contrast > 1.0
    }
}
