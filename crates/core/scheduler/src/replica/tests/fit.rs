//! Whether a job that fits on none of the present nodes is accepted, put off or refused.

use gridspan_model::{
    Needs, PARTS_OF_A_GPU, Resources,
    membership::{Member, Revocation, Version},
};
use gridspan_protocol::{message::Report, request::NODES_ARE_AWAY};

use super::*;

impl Cluster {
    /// Site `a` reports nodes with so many GPUs, for so many seconds.
    fn report_nodes(&mut self, gpus: &[u32], seconds: u64) {
        let mut best = Resources::with_cores(1);
        best.capacity.gpu_parts = gpus.iter().max().unwrap() * PARTS_OF_A_GPU;
        let (from, kinds) = (peer("a", Role::Gateway, "g"), vec![Arc::new(best)]);
        for _ in 0..5 * seconds {
            let (serial, nodes) = (self.directed, gpus.len() as u64);
            let report =
                Report { serial, nodes, node_kinds: Some(kinds.clone()), ..Report::default() };
            self.handle(self.leader, Event::Message { from, message: Message::Report(report) });
            self.run(Duration::from_millis(200));
        }
    }

    fn hear(&mut self, membership: Membership) {
        let membership = Arc::new(membership);
        (0..3).for_each(|at| self.handle(at, Event::Membership(membership.clone())));
    }

    /// What becomes of a job with these needs, while `a` has those nodes.
    fn verdict(&mut self, gpus: &[u32], change: impl FnOnce(&mut Needs)) -> &'static str {
        self.report_nodes(gpus, 5);
        let spec = spec(&format!("job{}", self.tickets), |work| change(&mut work.needs));
        let ticket = self.send("ada", Request::Submit(spec));
        self.report_nodes(gpus, 2);
        match self.latest(ticket) {
            Response::Job(_) => "accepted",
            Response::Unavailable { why, .. } if why.ends_with(NODES_ARE_AWAY) => "put off",
            Response::Rejected(_) => "refused",
            other => panic!("{other:?}"),
        }
    }
}

fn a_gpu(needs: &mut Needs) {
    needs.gpus = 1;
}

fn two_nodes(needs: &mut Needs) {
    needs.nodes = 2.try_into().unwrap();
}

#[test]
fn nobody_waits_for_the_nodes_of_a_site_that_was_dismissed() {
    let (mut cluster, gone) = (Cluster::new(), peer("d", Role::Gateway, "g"));
    let members = vec![Member { peer: gone, joined: Version(1) }];
    cluster.hear(Membership { members: members.clone(), ..empty_membership() });
    assert_eq!(cluster.verdict(&[0], a_gpu), "accepted");
    let retirements = vec![Revocation { whom: gone.into(), before: Version(2) }];
    cluster.hear(Membership { members, retirements, ..empty_membership() });
    assert_eq!(cluster.verdict(&[0], a_gpu), "refused");
    assert_eq!(cluster.verdict(&[0], |needs| needs.sites = [gone.site].into()), "refused");
}

#[test]
fn a_node_that_was_revoked_is_not_awaited_but_its_successor_is() {
    for whom in ["a/node/old", "a/node"] {
        let mut cluster = Cluster::new();
        cluster.report_nodes(&[0, 0], 3);
        assert_eq!(cluster.verdict(&[0], two_nodes), "accepted");
        let revocations = vec![Revocation { whom: whom.parse().unwrap(), before: Version(2) }];
        cluster.hear(Membership { revocations, ..empty_membership() });
        assert_eq!(cluster.verdict(&[0], two_nodes), "refused");
        cluster.report_nodes(&[0, 0], 1);
        assert_eq!(cluster.verdict(&[0], two_nodes), "accepted");
    }
}

#[test]
fn a_job_is_only_put_off_while_the_node_that_fits_it_may_be_restarting() {
    let mut cluster = Cluster::new();
    assert_eq!(cluster.verdict(&[0, 1], a_gpu), "accepted");
    assert_eq!(cluster.verdict(&[0], a_gpu), "put off");
    assert_eq!(cluster.verdict(&[0], |needs| needs.gpus = 2), "refused");
    assert_eq!(cluster.verdict(&[0, 0], a_gpu), "refused", "it is back, without its GPU");
    cluster.report_nodes(&[0], 300);
    assert_eq!(cluster.verdict(&[0], a_gpu), "refused");
}

#[test]
fn so_it_is_by_a_new_scheduler_that_has_not_seen_that_node() {
    let mut cluster = Cluster::new();
    cluster.report_nodes(&[0, 1], 3);
    cluster.leader_cut_off = true;
    cluster.run(Duration::from_secs(10));
    cluster.leader_cut_off = false;
    cluster.run(Duration::from_secs(5));
    cluster.leader = cluster.replicas.iter().position(|it| it.lead.is_some()).unwrap();
    assert_eq!(cluster.verdict(&[0], a_gpu), "put off");
    cluster.report_nodes(&[0], 300);
    assert_eq!(cluster.verdict(&[0], a_gpu), "refused");
}
