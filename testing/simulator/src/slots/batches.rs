//! Short jobs on a few equal shots, each on other shots than the last, as an inversion submits them.

use super::*;

#[test]
fn eight_equal_shots_take_two_rounds_of_four_slots() {
    for shot_s in [0.5, 2.0, 8.0] {
        let mut world = consortium(&[2, 1, 1], 1);
        for batch in 0..6 {
            let name = format!("ada.{batch}");
            drop(job(&name, 8, shot_s).enter(&mut world));
            let entered = world.jobs.last_mut().unwrap();
            Rc::get_mut(entered).unwrap().compute.spread = 0.02;
            let entered = entered.clone();
            world.submit_and_wait(0, entered);
            world.saves_within(&name, 2.1 * shot_s + 0.5);
        }
    }
}
