//! The order in which a reduce-scatter takes its stripes.
//!
//! From front to back, all ranks and all sites would send to one taker at a time, whose cable and links
//! would be the only busy ones.

/// Stripe `s` lies at place `s * stride % stripes`. That visits each place once, and any run of stripes
/// is spread about evenly over the buffer, since the stride is near the golden section.
pub fn interleaving_stride(stripes: usize) -> usize {
    let golden = (stripes * 618 / 1000).max(1);
    let is_coprime = |&stride: &usize| {
        let (mut larger, mut smaller) = (stripes, stride);
        while smaller > 0 {
            (larger, smaller) = (smaller, larger % smaller);
        }
        larger == 1
    };
    (golden..).find(is_coprime).expect("neighbours have no common factor")
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn each_place_comes_once_and_the_first_third_of_a_long_call_has_every_taker() {
        const TAKERS: usize = 8;
        for stripes in 1..2000 {
            let stride = interleaving_stride(stripes);
            let places = || (0..stripes).map(|stripe| stripe * stride % stripes);
            assert_eq!(BTreeSet::from_iter(places()).len(), stripes);
            let takers = places().take(stripes / 3).map(|place| place * TAKERS / stripes);
            assert!(stripes < 128 || BTreeSet::from_iter(takers).len() == TAKERS, "{stripes}");
        }
    }
}
