//! A site's policy and its evictions bind whichever gateway leads, and whatever a lease submits.

use gridspan_model::policy::{Basis, Terms};
use gridspan_protocol::site::Tenant;

use super::{
    leases::{hold, lease},
    *,
};
use crate::process::Program;

/// At the first site.
fn set_terms(world: &mut World, terms: Terms) {
    for pid in world.at(0, gridspan_model::Role::Gateway) {
        let Program::Gateway(driver) = &mut world.processes[pid].program else { panic!() };
        driver.gateway.set_terms(&terms.clone().into());
    }
}

fn tenant(world: &World, site: usize, name: &str) -> Tenant {
    let listed = |pid: usize| match &world.processes[pid].program {
        Program::Gateway(driver) => driver.gateway.occupancy().tenants,
        _ => Vec::new(),
    };
    let mut all = world.at(site, gridspan_model::Role::Gateway).into_iter().flat_map(listed);
    all.find(|tenant| tenant.name == name).unwrap()
}

#[test]
fn a_gateway_that_has_missed_an_edit_of_the_policy_lets_nobody_run() {
    let edition = |number| Terms { basis: Basis::Policy(number), ..Terms::default() };
    let mut world = consortium(&[2; 3], 2);
    set_terms(&mut world, edition(2));
    job("bob.night", ENDLESS, 0.5).leave(&mut world);
    world.run_for(seconds(10.0));
    let gateways = world.at(0, gridspan_model::Role::Gateway);
    world.kill_all(gateways, Death::Killed, None, Some(seconds(0.1)));
    world.run_for(seconds(1.0));
    for (number, cores) in [(1, 0), (2, 4)] {
        set_terms(&mut world, edition(number));
        world.run_for(seconds(20.0));
        assert_eq!(tenant(&world, 0, "bob.night").holds.cores, cores);
    }
}

#[test]
fn a_lease_is_listed_and_its_eviction_binds_a_step_that_has_become_a_job() {
    let mut world = consortium(&[2; 3], 2);
    let lease = lease(&mut world, 3);
    hold(&mut world, lease);
    assert_eq!(tenant(&world, 0, "ada.lease").leased_cores, 3);

    set_terms(&mut world, Terms { evicted: [lease].into(), ..Terms::default() });
    let work = Work::Divisible(job("ada.step", ENDLESS, 0.5).enter(&mut world).work.clone());
    let spec = JobSpec { step_of: Some(lease), ..world.spec("ada.step", work) };
    world.answer(Request::Submit(spec.into()));
    hold(&mut world, lease);
    assert_eq!(tenant(&world, 0, "ada.lease").leased_cores, 0);
    assert_eq!([0, 1].map(|site| tenant(&world, site, "ada.step").holds.cores), [0, 4]);
}
