//! What nodes and the scheduler say, fed to a gateway that leads its site in mid-job.
#![no_main]

use std::time::Duration;

use gridspan_catalog::message::Message;
use gridspan_fuzz::{CHUNKS, network, peer, site, spec, values, work};
use gridspan_model::{
    ChunkSet, Epoch, HostId, JobId, NodeId, Role, Time, job::Work,
};
use gridspan_protocol::message::{
    Computed, Directive, FromNode, Hello, JobDirective, Leadership, Reducers, Serial,
};
use gridspan_site::gateway::{Effect, Event, Gateway};

const JOB: JobId = JobId(1);

#[derive(serde::Serialize, serde::Deserialize)]
enum Step {
    Said(bool, FromNode),
    /// In the next directive, which is otherwise sound.
    Order(JobDirective),
    Message(Message),
    Joined(Hello),
    Left(bool),
    Wait {
        tenths: u8,
    },
}

fn direct(count: u64, order: JobDirective) -> Event {
    let directive = Directive {
            lineage: Vec::new(),
        policy_facts: Default::default(),
        serial: Serial { term: 1, count },
        leadership: Some(Leadership { gateway: peer(0, Role::Gateway), epoch: Epoch(1) }),
        leaders: (0..3).map(|n| (site(n), peer(n, Role::Gateway))).collect(),
        reducers: Reducers {
            needed: [0, 1].map(|n| peer(n, Role::Replica)).into(),
            ..Reducers::default()
        },
        next_job: JobId(2),
        open: vec![JOB],
        withdrawn: Vec::new(),
        jobs: vec![order],
        gangs: Vec::new(),
        voters: Vec::new(),
    };
    Event::Message { from: peer(0, Role::Replica), message: Message::Directive(directive) }
}

fn opening() -> Vec<Step> {
    let order = JobDirective {
        finale: Default::default(),
        leased_slots: Default::default(),
        left_out: Default::default(),
        is_stopped: false,
        is_input_touched: false,
        parent: None,
        closing_check: None,
        job: JOB,
        spec: Some(spec("a", Work::Divisible(work()))),
        entitlement: <_>::default(),
        preempted: <_>::default(),
        condemned: <_>::default(),
        to_cache: <_>::default(),
        delivered: <_>::default(),
        backups: <_>::default(),
        deferred: <_>::default(),
        share: Some((0..CHUNKS).into()),
        estimate: None,
        saving_interval: <_>::default(),
        least_early_chunks: 0,
        finish_in: Duration::from_secs(60),
        saved: ChunkSet::default(),
        computed: ChunkSet::default(),
        comparisons: <_>::default(),
    };
    let hello = |n| Hello {
        node: NodeId(n),
        host: HostId(n),
        address: ([10, 0, 0, 1], 1).into(),
        resources: gridspan_model::Resources::with_cores(n as u32 + 1).into(),
    };
    let both = |said: FromNode| [false, true].map(|node| Step::Said(node, said.clone()));
    let mut steps = vec![Step::Joined(hello(0)), Step::Joined(hello(1))];
    steps.extend([Step::Wait { tenths: 1 }, Step::Order(order.clone())]);
    steps.extend(both(FromNode::Inventory(<_>::default(), None)));
    steps.extend([Step::Order(order), Step::Wait { tenths: 1 }]);
    steps.extend(both(FromNode::Prepared { job: JOB, outcome: Ok(()) }));
    steps.push(Step::Wait { tenths: 1 });
    steps
}

fn examples() -> Vec<Step> {
    let computed = |chunk| {
        let (extent, took, stderr, digest) = Default::default();
        let outcome = Ok(Computed { extent, took, stderr, digest });
        Step::Said(chunk % 2 == 1, FromNode::Computed { job: JOB, chunk, outcome })
    };
    opening().into_iter().chain((0..CHUNKS).map(computed)).collect()
}

libfuzzer_sys::fuzz_mutator!(|data: &mut [u8], size: usize, max_size: usize, seed: u32| {
    gridspan_fuzz::mutate_script::<Step>((data, size, max_size, seed), examples)
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (mut gateway, mut now) = (Gateway::new(peer(0, Role::Gateway), 1 << 20), Time::default());
    let steps = opening().into_iter().chain(values(input).take(64));
    for (step, count) in steps.chain([Step::Wait { tenths: 5 }]).zip(1..) {
        let event = match step {
            Step::Said(node, said) => Event::NodeSaid(NodeId(node.into()), said),
            Step::Order(order) => direct(count, order),
            Step::Message(message) => Event::Message { from: peer(0, Role::Replica), message },
            Step::Joined(hello) => Event::NodeJoined(hello),
            Step::Left(node) => Event::NodeLeft(NodeId(node.into())),
            Step::Wait { tenths } => {
                now = now + Duration::from_millis(100) * tenths.into();
                Event::Tick(network())
            }
        };
        gateway.handle(now, event);
        while let Some(effect) = gateway.poll() {
            let outcome = match effect {
                Effect::Open { job, .. } => Event::Cached { job, chunks: (0..2).into() },
                Effect::Fetch { job, chunk, .. } => Event::Fetched { job, chunk, outcome: Ok(()) },
                Effect::Upload { job, partial, .. } => {
                    Event::Uploaded { job, partial, outcome: Ok(()) }
                }
                _ => continue,
            };
            gateway.handle(now, outcome);
        }
    }
});
