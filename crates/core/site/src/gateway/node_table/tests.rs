//! The account of the nodes' slots.

use gridspan_model::{Needs, Resources};

use super::*;

/// A node of four cores. Two share each host.
pub fn hello(node: u64, isolates_users: bool) -> Hello {
    let resources = Resources { isolates_users, ..Resources::with_cores(4) }.into();
    Hello {
        node: NodeId(node),
        host: HostId(node / 2),
        address: ([10, 0, 0, 1], 1).into(),
        resources,
    }
}

fn node_table(nodes: u64, isolates_users: bool) -> NodeTable {
    let mut node_table = NodeTable::default();
    (0..nodes).for_each(|node| node_table.admit(hello(node, isolates_users), BTreeSet::new()));
    node_table
}

fn request(job: u64, user: &str, cpus: &str) -> ResourceRequest {
    let needs = Needs { cpus: cpus.parse().unwrap(), ..Needs::default() };
    ResourceRequest {
        job: JobId(job),
        user: format!("{user}@a").parse().unwrap(),
        parent: None,
        needs,
        is_allowed_here: true,
    }
}

fn access(node_table: &NodeTable, node: u64, request: &ResourceRequest) -> Access {
    node_table.check();
    node_table.access(node_table.get(NodeId(node)).unwrap(), request)
}

#[test]
fn a_reserved_node_takes_no_narrow_chunks_until_the_wide_one_has_started() {
    let (mut node_table, node) = (node_table(1, true), NodeId(0));
    let (narrow, wide) = (request(1, "ada", "1"), request(2, "bob", "3"));
    (0..2).for_each(|chunk| node_table.assign(node, &narrow, chunk));
    assert_eq!(access(&node_table, 0, &wide), Access::Later(3));
    node_table.reserve(node, &wide, 3);
    assert_eq!(access(&node_table, 0, &narrow), Access::No);
    node_table.end(node, narrow.job, 0);
    assert_eq!(access(&node_table, 0, &wide), Access::Now);
    node_table.assign(node, &wide, 0);
    node_table.end(node, narrow.job, 1);
    assert_eq!(node_table.usage_of_job(wide.job), Usage { running: 3, reserved: 0 });
    // A second wide chunk could never fit, so the last core is not kept for one.
    assert_eq!([&wide, &narrow].map(|it| access(&node_table, 0, it)), [Access::No, Access::Now]);
}

#[test]
fn a_host_that_cannot_isolate_users_changes_hands_only_when_it_is_empty() {
    let mut node_table = node_table(2, false);
    let (ada, bob) = (request(1, "ada", "1"), request(2, "bob", "1"));
    node_table.assign(NodeId(0), &ada, 0);
    assert_eq!(access(&node_table, 1, &request(3, "ada", "1")), Access::Now);
    assert_eq!(access(&node_table, 1, &bob), Access::Later(8));
    node_table.reserve(NodeId(1), &bob, 8);
    assert_eq!(access(&node_table, 0, &ada), Access::No);
    node_table.end(NodeId(0), ada.job, 0);
    assert_eq!(access(&node_table, 0, &bob), Access::Now);
}

#[test]
fn a_queued_chunk_starts_when_a_slot_comes_free_and_counts_only_then() {
    let (mut node_table, ada) = (node_table(1, true), request(1, "ada", "2"));
    (0..3).for_each(|chunk| node_table.assign(NodeId(0), &ada, chunk));
    assert_eq!(
        (node_table.take_started().len(), node_table.usage_of_user(ada.user).running),
        (2, 4)
    );
    node_table.end(NodeId(0), ada.job, 1);
    assert_eq!(node_table.take_started()[0].1.chunk, 2);
    assert_eq!(node_table.remove(NodeId(0)).unwrap().1.len(), 2);
    assert_eq!((node_table.check(), node_table.usage_of_user(ada.user)), (0, Usage::default()));
}

#[test]
fn a_job_is_shown_only_the_nodes_that_have_changed_however_many_are_idle() {
    let (mut node_table, ada, mut cursor) = (node_table(1000, true), request(1, "ada", "4"), 0);
    assert_eq!(node_table.vacancies_since(&mut cursor).count(), 1000);
    node_table.assign(NodeId(7), &ada, 0);
    assert!(!node_table.has_vacancies_since(cursor));
    node_table.end(NodeId(7), ada.job, 0);
    let changed: Vec<_> = node_table.vacancies_since(&mut cursor).map(|it| it.hello.node).collect();
    assert_eq!(changed, [NodeId(7)]);
}

#[test]
fn a_leader_whose_own_ticks_are_late_waits_longer_for_its_nodes() {
    let silent_after = |tick: Duration| {
        let mut node_table = node_table(1, true);
        let hosts = node_table.next_hosts(&mut Walk::default(), &mut Budget(9)).unwrap();
        let mut waited = Duration::ZERO;
        while node_table.silent(hosts).is_empty() {
            node_table.pass_time(tick);
            waited += tick;
        }
        waited.as_secs()
    };
    assert_eq!([50, 200, 1000].map(Duration::from_millis).map(silent_after), [4, 4, 21]);
}

#[test]
fn nodes_are_sent_for_chunks_only_as_fast_as_loads_end() {
    use gridspan_catalog::tuning::{LEAST_LOADS, LOADING_BACKLOG};
    let (mut node_table, ada) = (node_table(8000, true), request(1, "ada", "1"));
    let mut idle = (0..8000).map(NodeId);
    let mut fill = |node_table: &mut NodeTable, now| {
        let mut sent = Vec::new();
        while node_table.loads.have_room(now) {
            let node = idle.next().unwrap();
            node_table.assign(node, &ada, node.0);
            node_table.loads.begin(node, ada.job, node.0);
            sent.push(node);
        }
        sent
    };
    let now = Time::default();
    let mut loading = fill(&mut node_table, now);
    assert_eq!(loading.len(), LEAST_LOADS);
    for times in [1, 2, 4] {
        loading.iter().for_each(|&node| node_table.loads.complete(now, node, ada.job, node.0));
        loading = fill(&mut node_table, now);
        assert_eq!(loading.len(), times * LEAST_LOADS);
    }

    // A load that fails, or whose node goes, gives up its place and earns no other.
    let later = now + 2 * LOADING_BACKLOG;
    let (failing, lost) = loading.split_at(LEAST_LOADS);
    lost.iter().for_each(|&node| drop(node_table.remove(node)));
    assert!(!node_table.loads.have_room(later));
    failing.iter().for_each(|&node| node_table.end(node, ada.job, node.0));
    assert_eq!(fill(&mut node_table, later).len(), LEAST_LOADS);
}

#[test]
fn a_chunk_counts_for_its_dominant_resource() {
    let (node_table, mut ada) = (node_table(1, true), request(1, "ada", "1"));
    let node = node_table.get(NodeId(0)).unwrap();
    ada.needs.memory_bytes = node.capacity().memory_bytes / 2;
    assert_eq!((node.slots(&ada), node.charge(&ada)), (2, 2));
}

#[test]
fn a_job_that_ranks_submit_shares_their_part_of_a_cap_only_on_their_nodes() {
    use gridspan_model::policy::{Permit, Terms};
    use gridspan_protocol::{gang::GangId, site::Tenancy};
    let child = ResourceRequest { parent: Some(JobId(1)), ..request(2, "ada", "1") };
    let gang = GangId { job: JobId(1), incarnation: gridspan_model::mpi::Incarnation(1) };
    let holds = Resources::with_cores(4).capacity;
    for (cap, elsewhere) in [(4, Access::No), (5, Access::Now)] {
        let mut node_table = node_table(2, true);
        node_table.set_ranks(NodeId(0), Some(Ranks { gang, holds, since: Time::default() }));
        let permits = vec![Permit { cores: Some(cap), ..Permit::default() }];
        let terms = Terms { permits, ..Terms::default() }.into();
        let ranks = [(gang.job, (child.user, holds))].into();
        node_table.quotas.tenancy = Tenancy { terms, ranks }.into();
        assert_eq!([0, 1].map(|node| access(&node_table, node, &child)), [Access::Now, elsewhere]);
    }
}
