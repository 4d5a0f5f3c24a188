//! A lease keeps slots free, within its user's fair share, for as long as it is renewed.

use gridspan_model::{JobId, workload::Victim};

use super::*;

pub(super) fn lease(world: &mut World, name: &'static str, slots: u64) -> JobId {
    let work = Work::Divisible(job(name, slots, 1.0).enter(world).work.clone());
    let spec = JobSpec { is_lease: true, ..world.spec(name, work) };
    let Response::Job(status) = world.answer(Request::Submit(spec.into())) else { panic!() };
    status.job
}

/// Renews it for ten seconds. Returns how many of Bob's kernels ran at once in the last five.
pub(super) fn hold(world: &mut World, lease: JobId) -> f64 {
    for _ in 0..10 {
        world.ask(0, Request::Renew(lease), |_, _| {});
        world.run_for(seconds(1.0));
    }
    world.mean_running("bob", &(world.now - seconds(5.0)..world.now))
}

#[test]
fn a_lease_keeps_its_slots_through_an_election_but_no_more_than_its_share_and_ends_unrenewed() {
    for (slots, left) in [(3, 9.0), (12, 6.0)] {
        let mut world = consortium(&[2; 3], 2);
        let lease = lease(&mut world, "ada.lease", slots);
        job("bob.night", ENDLESS, 0.5).leave(&mut world);
        let running = hold(&mut world, lease);
        assert!((left - 0.5..=left).contains(&running), "{running} beside a lease of {slots}");

        let scheduler = world.victims(Victim::Scheduler, None, None);
        world.kill_all(scheduler, Death::Killed, None, None);
        let running = hold(&mut world, lease);
        assert!((left - 0.5..=left).contains(&running), "{running} beside a lease of {slots}");
        let Response::Grant(Some(grant)) = world.answer(Request::Renew(lease)) else { panic!() };
        assert_eq!(grant[0], (world.topology.sites[0].name, 2));
        assert_eq!(grant.iter().map(|&(_, slots)| slots as f64).sum::<f64>(), 12.0 - left);

        let during = world.observe(17.0, 3.0);
        assert!(world.mean_running("bob", &during) > 11.0);
        assert!(matches!(world.answer(Request::Renew(lease)), Response::Rejected(_)));
        assert_eq!(world.kernels("ada").count(), 0);
    }
}
