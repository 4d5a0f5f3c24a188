//! Absurd figures from a peer.

use gridspan_model::{Epoch, JobId};
use gridspan_protocol::message::{Directive, JobDirective, JobReport, Leadership, Report};
use gridspan_site::gateway::{self, Gateway};

use super::*;

/// Found by fuzzing: sums of a report's counts overflowed.
#[test]
fn a_report_of_absurd_counts_does_not_stop_the_scheduler() {
    let mut cluster = Cluster::new();
    cluster.call("ada", Request::Submit(spec("night", |_| {})));
    let from = peer("a", Role::Gateway, "g");
    let (nodes, dispatched) = (u64::MAX, u64::MAX);
    let job = JobReport {
        slots: nodes,
        dispatched,
        started: (0..1).into(),
        computed: (0..1).into(),
        ..JobReport::default()
    };
    for _ in 0..50 {
        let (serial, jobs) = (cluster.directed, [(JobId(1), job.clone())].into());
        let message =
            Message::Report(Report { serial, nodes, cores: nodes, jobs, ..Report::default() });
        cluster.handle(cluster.leader, Event::Message { from, message });
        cluster.run(2 * TICK);
    }
    let Response::Job(status) = cluster.call("ada", Request::Status("night".into())) else {
        panic!()
    };
    assert_eq!(status.job_record.progress.computed, 1, "the report was not heard");
}

/// Found by fuzzing: the gateway built the tree of a job with no chunks.
#[test]
fn an_order_for_an_impossible_job_does_not_stop_a_gateway() {
    let me = peer("a", Role::Gateway, "g");
    let order = JobDirective {
        job: JobId(1),
        spec: Some(spec("night", |work| work.survey.stretches.clear())),
        saving_interval: Duration::MAX,
        least_early_chunks: u64::MAX,
        ..JobDirective::default()
    };
    let message = Message::Directive(Directive {
        withdrawn: Vec::new(),
        lineage: Vec::new(),
        policy_facts: Default::default(),
        serial: Serial { term: 1, count: 1 },
        leadership: Some(Leadership { gateway: me, epoch: Epoch(1) }),
        leaders: <_>::default(),
        reducers: <_>::default(),
        next_job: JobId(2),
        open: vec![JobId(1)],
        jobs: vec![order],
        gangs: Vec::new(),
        voters: Vec::new(),
    });
    let (mut gateway, from) = (Gateway::new(me, 1 << 20), peer("a", Role::Replica, "r"));
    gateway.handle(Time::default(), gateway::Event::Message { from, message });
    assert!(matches!(gateway.poll(), Some(gateway::Effect::Leadership(Some(_)))));
}
