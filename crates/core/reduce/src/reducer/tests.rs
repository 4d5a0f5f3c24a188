use gridspan_model::{
    Digest, Extent, InputDigest, JobId, Network, PartialId, Peer, Role, Time, Tree,
    job::{Blob, Cell, Operator, Sections},
    tiles::ResultTiles,
};
use gridspan_protocol::message::{Holding, Reducers};

use super::{Context, Effect, Inventory, TileOrder, partial_set::PartialSet};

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
        set.store(partial, Extent { bytes: 1, cells: 0..1, inputs, ..Extent::default() });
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
    set.store(
        PartialId::leaf(0),
        Extent { bytes: 1, cells: 0..1, inputs: known, ..Extent::default() },
    );
    set.finished(Time::default(), Ok((Blob { digest: Digest([1; 32]), bytes: 1 }, read)));
    assert_eq!(set.holding().inputs, read);
}

#[test]
fn a_result_that_is_found_damaged_before_its_job_ends_stops_counting_and_is_made_again() {
    let (now, network, reducers) = (Time::default(), &Network::default(), &Reducers::default());
    let result = Blob { digest: Digest([1; 32]), bytes: 1 };
    let inputs = InputDigest::of(0, result.digest);
    let mut set = PartialSet::new(replica("a"), JobId(1), Tree::new(1), None);
    set.store(PartialId::leaf(0), Extent { bytes: 1, cells: 0..1, inputs, ..Extent::default() });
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

#[test]
fn a_replica_is_jammed_only_by_the_jobs_own_partials_that_cannot_be_combined() {
    let jammed_bytes = |chunks: [u64; 2], most_held_bytes| {
        let mut set = PartialSet::new(replica("a"), JobId(1), Tree::new(4), None);
        for chunk in chunks {
            set.store(PartialId::leaf(chunk), Extent { bytes: 40, ..Extent::default() });
        }
        set.refused(Time::default(), "no room".into(), most_held_bytes);
        assert_eq!(set.holding().jammed_bytes, None);
        set.refused(
            Time::default() + gridspan_catalog::tuning::ABSENCE,
            "no room".into(),
            most_held_bytes,
        );
        set.holding().jammed_bytes
    };
    assert_eq!(jammed_bytes([0, 2], 79), Some(80));
    assert_eq!(jammed_bytes([0, 2], 80), None);
    assert_eq!(jammed_bytes([0, 1], 79), None);
}

#[test]
fn a_reducer_without_room_holds_up_no_combine_and_copies_the_result() {
    let [full, roomy] = ["a", "b"].map(replica);
    let tree = Tree::new(4);
    let now = Time::default() + gridspan_catalog::tuning::ABSENCE;
    let reducers = &Reducers { needed: vec![full, roomy], ..Reducers::default() };
    let advance = |set: &mut PartialSet, other: Peer, holding: Holding| {
        let inventories = &[(other, &Inventory::new(tree, holding))];
        set.advance(Context { now, network: &Network::default(), reducers, inventories })
    };
    let [mut at_full, mut at_roomy] =
        [full, roomy].map(|me| PartialSet::new(me, JobId(1), tree, None));
    for when in [Time::default(), now] {
        at_full.refused(when, "no room".into(), u64::MAX);
    }
    for chunk in [0, 1] {
        at_roomy
            .store(PartialId::leaf(chunk), Extent { bytes: 40, cells: 0..10, ..Extent::default() });
    }
    let effects = advance(&mut at_roomy, full, at_full.holding());
    assert!(matches!(effects[..], [Effect::Combine { .. }]), "{effects:?}");
    at_roomy.finished(now, Ok((Blob { digest: Digest([1; 32]), bytes: 40 }, <_>::default())));
    let effects = advance(&mut at_full, roomy, at_roomy.holding());
    assert!(matches!(effects[..], [Effect::Copy { .. }]), "{effects:?}");
}

#[test]
fn a_jam_fails_a_job_only_if_all_reducers_have_it_and_no_voter_is_away() {
    let voters = ["a", "b", "c", "d", "e"].map(replica);
    let reducers =
        Reducers { needed: voters[..3].into(), reserve: Some(voters[3]), ..Reducers::default() };
    let inventory =
        |jammed_bytes| Inventory::new(Tree::new(4), Holding { jammed_bytes, ..Holding::default() });
    let [jammed, free] = &[Some(80), None].map(inventory);
    let fails = |said: &[&Inventory]| {
        let inventories = Vec::from_iter(voters.into_iter().zip(said.iter().copied()));
        super::jam(&voters, &reducers, &inventories).is_some()
    };
    assert!(fails(&[jammed, jammed, jammed, jammed, free]));
    assert!(!fails(&[jammed, jammed, jammed, free, free]));
    assert!(!fails(&[jammed, jammed, jammed, jammed]));
}

#[test]
fn tiles_are_made_while_a_combine_runs_and_a_duplicate_waits_to_be_removed() {
    let layout = ResultTiles::new(Sections::one(Operator::Sum, Cell::F32, 1 << 20));
    let me = replica("a");
    let mut set = PartialSet::new(me, JobId(1), Tree::new(8), Some(layout));
    let reducers = &Reducers { needed: vec![me], ..Reducers::default() };
    let now = Time::default() + gridspan_catalog::tuning::ABSENCE;
    let context = Context { now, network: &Network::default(), reducers, inventories: &[] };
    set.advance(Context { now: Time::default(), ..context });
    let own = Inventory::new(Tree::new(8), set.holding());
    let context = Context { inventories: &[(me, &own)], ..context };
    let pair = |index| PartialId { level: 1, index };
    // With no cells, any two are worth combining.
    let in_tile =
        |tile| Extent { bytes: 40, tiles: [tile].into_iter().collect(), ..Extent::default() };
    set.store(pair(0), in_tile(0));
    // A tile waits while it lies beside chunks that are still to come.
    set.store(pair(1), in_tile(1));
    let effects = set.advance(context);
    assert!(matches!(effects[..], [Effect::Combine { .. }, Effect::Tiles { .. }]), "{effects:?}");
    set.made(now, 0, Ok(()));
    set.store(PartialId::leaf(0), in_tile(0));
    set.store(pair(2), in_tile(2));
    let effects = set.advance(Context { now: now + gridspan_catalog::tuning::ABSENCE, ..context });
    let is_made =
        matches!(effects[..], [Effect::Tiles { order: TileOrder::Make { tile: 1, .. }, .. }]);
    assert!(is_made, "{effects:?}");
}

#[test]
fn a_replica_whose_save_is_stuck_drops_its_tiles_and_copies_whole_partials() {
    let layout = ResultTiles::new(Sections::one(Operator::Sum, Cell::F32, 1 << 20));
    let [me, other] = ["a", "b"].map(replica);
    let tree = Tree::new(1);
    let reducers = &Reducers { needed: vec![me, other], ..Reducers::default() };
    let network = &Network::default();
    let [mut mine, mut theirs] =
        [me, other].map(|peer| PartialSet::new(peer, JobId(1), tree, Some(layout.clone())));
    theirs.store(
        PartialId::leaf(0),
        Extent { bytes: 40, tiles: (0..4).collect(), ..Extent::default() },
    );
    theirs.advance(Context { now: Time::default(), network, reducers, inventories: &[] });
    let inventories = &[(other, &Inventory::new(tree, theirs.holding()))];
    let mut advance = |seconds| {
        let now = Time::default() + std::time::Duration::from_secs(seconds);
        mine.advance(Context { now, network, reducers, inventories })
    };
    assert!([1, 10, 100].into_iter().all(|seconds| advance(seconds).is_empty()));
    let effects = advance(101);
    assert!(
        matches!(
            effects[..],
            [Effect::Tiles { order: TileOrder::DiscardAll, .. }, Effect::Pull { .. }]
        ),
        "{effects:?}"
    );
}

/// A new scheduler has only the word of the replicas that are left.
#[test]
fn a_replica_tells_of_a_nan_in_its_result_although_the_partial_lay_on_another() {
    let (me, other, tree) = (replica("a"), replica("b"), Tree::new(2));
    let (now, network, reducers) = (Time::default(), &Network::default(), &Reducers::default());
    let holding =
        Holding { partials: vec![PartialId::leaf(1)], first_nan: Some(1), ..Holding::default() };
    let inventories = &[(other, &Inventory::new(tree, holding))];
    let mut set = PartialSet::new(me, JobId(1), tree, None);
    set.advance(Context { now, network, reducers, inventories });
    assert_eq!(set.holding().first_nan, None);
    set.finished(now, Ok((Blob { digest: Digest([1; 32]), bytes: 1 }, <_>::default())));
    let own = &[(me, &Inventory::new(tree, set.holding()))];
    set.advance(Context { now, network, reducers, inventories: own });
    assert_eq!(set.holding().first_nan, Some(1));
}
