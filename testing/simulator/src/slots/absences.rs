//! Sites that are cut off and nodes that crawl cost a job little more than what they take away.

use gridspan_model::workload::Action;

use super::*;

#[test]
fn the_others_leave_a_cut_off_sites_chunks_until_last() {
    let mut world = consortium(&[20; 3], 1);
    mishaps::counting(1200, 4.0).follow(&mut world);
    world.run_for(seconds(12.0));
    let sites = vec![world.topology.sites[2].name];
    world.apply(Action::Partition { sites, one_way: None }, Some(seconds(40.0)));
    let during = world.observe(0.0, 40.0);
    world.is_right_within(100.0).unwrap();
    let cut_off = world.at(2, Role::Node);
    let chunks = |is_cut_off| {
        let runs = world.kernels("job").filter(|run| cut_off.contains(&run.node) == is_cut_off);
        BTreeSet::from_iter(runs.filter(|run| during.contains(&run.began)).map(|run| run.chunk))
    };
    let (theirs, repeated) =
        (chunks(true).len(), chunks(true).intersection(&chunks(false)).count());
    assert!(theirs > 150 && repeated < 10, "{repeated} of {theirs} were computed twice");
}

#[test]
fn a_node_that_has_been_beaten_gets_none_of_the_last_chunks() {
    let late = (3..6).filter(|&extra| {
        let mut world = consortium(&[4; 3], 5);
        mishaps::counting(600 + 10 * extra, 4.0).follow(&mut world);
        world.run_for(seconds(12.0));
        let slow = world.at(1, Role::Node)[0];
        world.processes[slow].machine.slowness = Some(10.0);
        world.is_right_within(100.0).unwrap();
        let starts = |is_slow| {
            let runs = world.kernels("job").filter(move |run| (run.node == slow) == is_slow);
            runs.map(|run| run.began).max().unwrap()
        };
        starts(true) + seconds(8.0) > starts(false)
    });
    assert_eq!(Vec::from_iter(late), [0; 0]);
}
