//! A site's policy and its evictions bind whichever gateway leads, and whatever a lease submits.

use gridspan_model::policy::{Permit, Terms};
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
fn a_lease_is_listed_with_its_cores_until_it_is_evicted() {
    let mut world = consortium(&[2; 3], 2);
    let lease = lease(&mut world, "ada.lease", 3);
    hold(&mut world, lease);
    assert_eq!(tenant(&world, 0, "ada.lease").leased_cores, 3);

    set_terms(&mut world, Terms { evicted: [lease].into(), ..Terms::default() });
    hold(&mut world, lease);
    assert_eq!(tenant(&world, 0, "ada.lease").leased_cores, 0);
}

#[test]
fn the_leases_under_one_rule_keep_no_more_than_its_cores_between_them() {
    let mut world = consortium(&[6, 0, 0], 2);
    let permits = vec![Permit { cores: Some(3), ..Permit::default() }];
    set_terms(&mut world, Terms { permits, ..Terms::default() });
    let names = ["ada.first", "eve.lease", "ada.second"];
    for name in names {
        lease(&mut world, name, 2);
    }
    world.run_for(seconds(5.0));
    assert_eq!(names.map(|name| tenant(&world, 0, name).leased_cores), [2, 1, 0]);
}

#[test]
fn a_leases_eviction_binds_a_step_that_has_become_a_job() {
    let mut world = consortium(&[2; 3], 2);
    let lease = lease(&mut world, "ada.lease", 3);
    set_terms(&mut world, Terms { evicted: [lease].into(), ..Terms::default() });
    let work = Work::Divisible(job("ada.step", ENDLESS, 0.5).enter(&mut world).work.clone());
    let spec = JobSpec { step_of: Some(lease), ..world.spec("ada.step", work) };
    world.answer(Request::Submit(spec.into()));
    hold(&mut world, lease);
    assert_eq!([0, 1].map(|site| tenant(&world, site, "ada.step").holds.cores), [0, 4]);
}
