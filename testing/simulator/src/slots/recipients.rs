//! A large result is saved at its user's site, unless the links into that are plainly thinner.

use gridspan_model::{
    job::{Cell, Operator, Output},
    workload::Action,
};

use super::*;

/// Whether the user's own replica has a dense result of 10 MB when its job is done. The links into
/// that site have this rate, and all others 200 Mb/s.
fn is_saved_at_the_users_site(inward_mbit: f64) -> bool {
    let mut world = unstarted_consortium(&[1; 4], 2, |_, _| true);
    let sites = Vec::from_iter(world.topology.sites.iter().map(|site| site.name));
    for &other in &sites[1..] {
        let between = [other, sites[0]];
        world.apply(Action::Link { between, mbit: inward_mbit, mbit_back: Some(200.0) }, None);
    }
    world.run_for(seconds(3.0));
    let image = Image { gb: 0.01, dtype: Dtype::F32, aperture: 1.0 };
    drop(Submission { image: Some(image), ..job("step", 16, 1.0) }.enter(&mut world));
    let entered = world.jobs.last_mut().unwrap();
    Arc::make_mut(&mut Rc::get_mut(entered).unwrap().work).output = Output::Cells {
        operator: Operator::Sum,
        cell: Cell::F32,
        cells: image.geometry(None, 1).cells(),
        windows: false,
    };
    let entered = entered.clone();
    world.submit_and_wait(0, entered);
    let result = world.outcome_within("step", 20.0).result().unwrap();
    world.disks[&world.at(0, Role::Replica)[0]].has_sound(result)
}

#[test]
fn a_result_is_saved_at_its_users_site_although_the_others_are_a_little_faster() {
    assert!(is_saved_at_the_users_site(160.0));
}

#[test]
fn a_save_does_not_wait_for_a_users_site_behind_thin_links() {
    assert!(!is_saved_at_the_users_site(20.0));
}
