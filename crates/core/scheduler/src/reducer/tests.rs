use gridspan_model::{
    Digest, Extent, InputDigest, JobId, Network, PartialId, Peer, Role, Time, Tree, job::Blob,
};

use super::{Context, Effect, Inventory, partial_set::PartialSet};
use gridspan_protocol::message::{Holding, Reducers};

fn replica(site: &str) -> Peer {
    Peer { site: site.parse().unwrap(), role: Role::Replica, name: "replica".parse().unwrap() }
}

/// Two readers may each report the damage, and a discard stops the pull that the first one caused.
#[test]
fn a_pull_that_a_discard_has_stopped_is_made_again() {
    let (me, other, tree, partial) = (replica("a"), replica("b"), Tree::new(2), PartialId::leaf(0));
    let (now, network) = (Time::default(), &Network::default());
    let reducers = Reducers { needed: vec![me, other], ..Reducers::default() };
    let inventory = Inventory::new(tree, Holding { partials: vec![partial], ..Holding::default() });
    let mut partial_set = PartialSet::new(me, JobId(1), tree, None);
    for _ in 0..2 {
        partial_set.damaged(partial);
        let inventories = &[(other, &inventory)];
        let effects =
            partial_set.advance(Context { now, network, reducers: &reducers, inventories });
        assert!(
            matches!(effects[..], [Effect::Discard { .. }, Effect::Pull { .. }]),
            "{effects:?}"
        );
    }
}

/// The first replica's result is of a stale cached chunk, and the second's own of the fresh one.
/// If the first dies, the second's word is all that the scheduler has to verify.
#[test]
fn a_copied_result_is_reported_with_the_input_that_it_was_computed_from() {
    let (first, me, tree, partial) = (replica("a"), replica("b"), Tree::new(1), PartialId::leaf(0));
    let (now, network, reducers) = (Time::default(), &Network::default(), &Reducers::default());
    let context = Context { now, network, reducers, inventories: &[] };
    let [stale, mut fresh] = [(first, 0), (me, 1)].map(|(replica, byte)| {
        let (mut set, digest) =
            (PartialSet::new(replica, JobId(1), tree, None), Digest([byte; 32]));
        let inputs = InputDigest::of(0, digest);
        set.store(partial, Extent { bytes: 1, cells: 0..1, first_nan: None, inputs });
        assert!(matches!(set.advance(context)[..], [Effect::Finish { .. }]));
        set.finished(now, Ok((Blob { digest, bytes: 1 }, inputs)));
        set
    });
    let (own, inventory) = (fresh.holding(), Inventory::new(tree, stale.holding()));
    let effects = fresh.advance(Context { inventories: &[(first, &inventory)], ..context });
    let [Effect::Copy { result, inputs, .. }] = effects[..] else { panic!("{effects:?}") };
    assert_eq!(fresh.holding(), own);
    fresh.finished(now, Ok((result, inputs)));
    assert_eq!(fresh.holding(), stale.holding());
}

/// Another attempt's partial replaces the file, and word of that comes after the result.
#[test]
fn a_result_is_reported_with_the_input_of_the_files_that_were_read() {
    let [known, read] = [0, 1].map(|byte| InputDigest::of(0, Digest([byte; 32])));
    let mut set = PartialSet::new(replica("a"), JobId(1), Tree::new(1), None);
    set.store(PartialId::leaf(0), Extent { bytes: 1, cells: 0..1, first_nan: None, inputs: known });
    set.finished(Time::default(), Ok((Blob { digest: Digest([1; 32]), bytes: 1 }, read)));
    assert_eq!(set.holding().inputs, read);
}

#[test]
fn a_result_that_is_found_damaged_before_its_job_ends_stops_counting_and_is_made_again() {
    let (now, network, reducers) = (Time::default(), &Network::default(), &Reducers::default());
    let result = Blob { digest: Digest([1; 32]), bytes: 1 };
    let inputs = InputDigest::of(0, result.digest);
    let mut set = PartialSet::new(replica("a"), JobId(1), Tree::new(1), None);
    set.store(PartialId::leaf(0), Extent { bytes: 1, cells: 0..1, first_nan: None, inputs });
    set.finished(now, Ok((result, inputs)));
    set.forget_result(result);
    assert_eq!(set.holding().result, None);
    let effects = set.advance(Context { now, network, reducers, inventories: &[] });
    assert!(matches!(effects[..], [Effect::Finish { .. }]), "{effects:?}");
}

#[cfg(feature = "planted")]
#[test]
#[should_panic(expected = "[Discard")]
fn a_stopped_pull_is_awaited_without_its_fix() {
    gridspan_model::planted::Bug::StoppedPullAwaited.plant();
    a_pull_that_a_discard_has_stopped_is_made_again();
}
