use std::{collections::VecDeque, sync::Arc, time::Duration};

use gridspan_model::{
    Digest, Epoch, JobId, Network, Peer, Role, Time,
    job::{
        Blob, Cell, Divisible, Input, JobSpec, Kernel, Operator, Output, Program, Run, SiteFile,
        Work,
    },
    status::Outcome,
};

use super::{
    Durable, Effect, Event, Replica, Start, Ticket,
    custodian::{self, Custodian},
};
use crate::{
    catalog::{Catalog, Command, Ending, Reign},
    gateway::{self, Gateway},
    message::{Directive, JobReport, Message, Order, Report, Serial},
    request::{Request, Response},
    scheduler::TICK,
};

fn peer(site: &str, role: Role, name: &str) -> Peer {
    Peer { site: site.parse().unwrap(), role, name: name.parse().unwrap() }
}

fn user(name: &str) -> Peer {
    peer("a", Role::User, name)
}

fn spec(name: &str, change: impl FnOnce(&mut Divisible)) -> Arc<JobSpec> {
    let file = SiteFile { site: user("ada").site, path: "/in".into(), bytes: 100, stamp: 0 };
    let mut work = Divisible {
        inputs: vec![Input { file, header_bytes: 0, runs: vec![Run { bytes: 10, repeat: 10 }] }],
        files: Vec::new(),
        kernel: Kernel::installed("cat"),
        output: Output::Concat,
    };
    change(&mut work);
    let (owner, work) = (user("ada"), Work::Divisible(Arc::new(work)));
    Arc::new(JobSpec {
        name: name.into(),
        owner,
        priority: 0,
        submitted_at: Duration::ZERO,
        parent: None,
        work,
    })
}

/// Three replicas with instant links and disks, and no sites.
struct Cluster {
    peers: [Peer; 3],
    replicas: Vec<Replica>,
    now: Time,
    leader: usize,
    leader_cut_off: bool,
    responses: Vec<(Ticket, Response)>,
    tickets: u64,
    /// Of the latest directive to any gateway.
    directed: Serial,
}

impl Cluster {
    fn new() -> Self {
        let (peers, now) =
            (["a", "b", "c"].map(|site| peer(site, Role::Replica, "r")), Time::default());
        let start = |(&me, seed)| {
            let disk = Durable::found(me, peers);
            Replica::new(now, Start { me, listed: peers.into(), disk, trust_disk: false, seed })
        };
        let (replicas, responses) = (peers.iter().zip(0..).map(start).collect(), Vec::new());
        let mut cluster = Self {
            peers,
            replicas,
            now,
            leader: 0,
            leader_cut_off: false,
            responses,
            tickets: 0,
            directed: Serial::default(),
        };
        cluster.run(Duration::from_secs(5));
        cluster.leader =
            cluster.replicas.iter().position(|replica| replica.lead.is_some()).unwrap();
        cluster
    }

    fn run(&mut self, time: Duration) {
        let (end, wall_clock) = (self.now + time, Duration::ZERO);
        let reachable = self.peers.into_iter().chain([peer("a", Role::Gateway, "g")]).collect();
        let network = Arc::new(Network { reachable, ..Network::default() });
        while self.now < end {
            self.now = self.now + TICK;
            (0..3)
                .for_each(|n| self.handle(n, Event::Tick { network: network.clone(), wall_clock }));
        }
    }

    fn handle(&mut self, at: usize, event: Event) {
        let mut events = VecDeque::from([(at, event)]);
        while let Some((at, event)) = events.pop_front() {
            self.replicas[at].handle(self.now, event);
            while let Some(effect) = self.replicas[at].poll() {
                match effect {
                    Effect::Send(_, Message::Directive(directive)) => {
                        self.directed = directive.serial
                    }
                    Effect::Send(to, message) => {
                        let to = self.peers.iter().position(|&peer| peer == to).unwrap();
                        if !(self.leader_cut_off && [at, to].contains(&self.leader)) {
                            events
                                .push_back((to, Event::Message { from: self.peers[at], message }));
                        }
                    }
                    Effect::Persist(number, _) => events.push_back((at, Event::Persisted(number))),
                    Effect::Respond { ticket, response, .. } => {
                        self.responses.push((ticket, response))
                    }
                    _ => {}
                }
            }
        }
    }

    fn send(&mut self, name: &str, request: Request) -> Ticket {
        self.tickets += 1;
        let ticket = Ticket(self.tickets);
        self.handle(self.leader, Event::Request { ticket, user: user(name), request });
        ticket
    }

    fn latest(&self, ticket: Ticket) -> Response {
        self.responses.iter().rfind(|(to, _)| *to == ticket).expect("no response").1.clone()
    }

    /// No time passes, so the answer cannot have waited for a tick.
    fn ask(&mut self, name: &str, request: Request) -> Response {
        let ticket = self.send(name, request);
        self.latest(ticket)
    }
}

#[track_caller]
fn job(response: Response) -> (u64, Option<Outcome>) {
    let Response::Job(status) = response else { panic!("{response:?}") };
    (status.job.0, status.outcome)
}

#[test]
fn one_name_is_one_job_until_it_is_removed() {
    let mut cluster = Cluster::new();
    let first = spec("night", |_| {});
    let retry = Arc::new(JobSpec { submitted_at: Duration::MAX, ..JobSpec::clone(&first) });
    let other = spec("night", |work| work.kernel.arguments.push("-n".into()));
    assert_eq!(job(cluster.ask("ada", Request::Submit(first))), (1, None));
    assert_eq!(job(cluster.ask("ada", Request::Submit(retry.clone()))), (1, None));
    assert!(matches!(cluster.ask("ada", Request::Submit(other.clone())), Response::Rejected(_)));
    assert!(matches!(cluster.ask("ada", Request::Remove("night".into())), Response::Rejected(_)));
    cluster.ask("ada", Request::Cancel("night".into()));
    assert_eq!(job(cluster.ask("ada", Request::Submit(retry))), (1, Some(Outcome::Cancelled)));
    assert!(matches!(cluster.ask("ada", Request::Remove("night".into())), Response::Removed));
    assert_eq!(job(cluster.ask("ada", Request::Submit(other))), (2, None));
}

#[test]
fn a_waiter_hears_of_the_end_at_once() {
    let mut cluster = Cluster::new();
    cluster.ask("ada", Request::Submit(spec("night", |_| {})));
    let waiter = cluster.send("ada", Request::Wait("night".into()));
    assert_eq!(job(cluster.latest(waiter)), (1, None));
    cluster.ask("ada", Request::Cancel("night".into()));
    assert_eq!(job(cluster.latest(waiter)), (1, Some(Outcome::Cancelled)));
}

#[test]
fn a_user_cannot_touch_another_s_job_or_the_replicas() {
    let mut cluster = Cluster::new();
    cluster.ask("ada", Request::Submit(spec("night", |_| {})));
    for request in
        [Request::Status, Request::Story, Request::Wait, Request::Cancel, Request::Remove]
    {
        assert!(matches!(cluster.ask("bob", request("night".into())), Response::NoSuchJob));
    }
    let Response::Cluster(status) = cluster.ask("bob", Request::Cluster) else { panic!() };
    assert_eq!((status.jobs.len(), status.open_jobs), (0, 1));
    let retire = Request::Retire { replica: cluster.peers[1], retired: true };
    for request in [Request::Submit(spec("forged", |_| {})), retire] {
        assert!(matches!(cluster.ask("bob", request), Response::Rejected(_)));
    }
}

#[test]
fn a_leader_without_a_majority_refuses_and_says_unknown_only_after_proposing() {
    let mut cluster = Cluster::new();
    cluster.leader_cut_off = true;
    let refused = cluster.send("ada", Request::Submit(spec("refused", |_| {})));
    cluster.run(Duration::from_secs(5));
    assert!(matches!(cluster.latest(refused), Response::Unavailable { .. }));

    let mut cluster = Cluster::new();
    assert!(matches!(cluster.ask("ada", Request::Confirm), Response::Confirmed));
    cluster.leader_cut_off = true;
    let proposed = cluster.send("ada", Request::Submit(spec("proposed", |_| {})));
    let read = cluster.send("ada", Request::Status("proposed".into()));
    cluster.run(Duration::from_secs(5));
    assert!(matches!(cluster.latest(proposed), Response::Unknown));
    assert!(matches!(cluster.latest(read), Response::Unavailable { .. }));
}

#[test]
fn absurd_jobs_are_rejected() {
    let changes: [fn(&mut Divisible); 7] = [
        |work| work.inputs.clear(),
        |work| work.inputs[0].runs[0].repeat = u64::MAX,
        |work| work.inputs[0].runs[0].bytes = 0,
        |work| work.inputs[0].header_bytes = u64::MAX,
        |work| work.inputs[0].file.bytes = u64::MAX,
        |work| work.kernel.program = Program::Sent("absent".into()),
        |work| {
            let (operator, cell) = (Operator::Sum, Cell::F64);
            work.output = Output::Cells { operator, cell, cells: u64::MAX, windows: false };
        },
    ];
    let mut cluster = Cluster::new();
    for change in changes {
        let response = cluster.ask("ada", Request::Submit(spec("bad", change)));
        assert!(matches!(response, Response::Rejected(_)), "{response:?}");
    }
}

const RESULT: Blob = Blob { digest: Digest([1; 32]), bytes: 1000 };

/// The custodian's effects over some seconds, without its scrubs, which all pass.
fn chores(
    custodian: &mut Custodian,
    now: &mut Time,
    seconds: u64,
    in_touch: bool,
) -> Vec<custodian::Effect> {
    let (end, mut chores) = (*now + Duration::from_secs(seconds), Vec::new());
    while *now < end {
        *now = *now + TICK;
        custodian.advance(*now, in_touch);
        while let Some(effect) = custodian.poll() {
            match effect {
                custodian::Effect::Scrub(blob) => {
                    custodian.handle(*now, custodian::Event::Scrubbed(blob))
                }
                other => chores.push(other),
            }
        }
    }
    chores
}

#[test]
fn a_result_is_kept_and_repaired_for_as_long_as_its_job_is() {
    let (mut custodian, mut catalog, mut now) =
        (Custodian::default(), Catalog::default(), Time::default());
    catalog.apply(Command::Submit(spec("night", |_| {})));
    custodian.follow(now, &catalog);
    custodian.made(now, JobId(1), RESULT);
    assert_eq!(chores(&mut custodian, &mut now, 3600, true), []);

    let ending = Ending { outcome: Outcome::Saved(RESULT), story: Arc::default() };
    catalog.apply(Command::End { job: JobId(1), ending });
    custodian.follow(now, &catalog);
    assert_eq!(chores(&mut custodian, &mut now, 3600, true), []);

    custodian.handle(now, custodian::Event::Lost(RESULT));
    for sound in [false, true] {
        assert_eq!(chores(&mut custodian, &mut now, 10, true), [custodian::Effect::Repair(RESULT)]);
        custodian.handle(now, custodian::Event::Repaired { blob: RESULT, sound });
    }

    catalog.apply(Command::Remove(JobId(1)));
    custodian.follow(now, &catalog);
    assert_eq!(chores(&mut custodian, &mut now, 3600, false), []);
    assert_eq!(chores(&mut custodian, &mut now, 10, true), [custodian::Effect::Drop(RESULT)]);
}

/// Found by fuzzing: sums of a report's counts overflowed.
#[test]
fn a_report_of_absurd_counts_does_not_stop_the_scheduler() {
    let mut cluster = Cluster::new();
    cluster.ask("ada", Request::Submit(spec("night", |_| {})));
    let from = peer("a", Role::Gateway, "g");
    let (nodes, granted) = (u64::MAX, u64::MAX);
    let job = JobReport {
        nodes,
        granted,
        started: (0..1).into(),
        computed: (0..1).into(),
        ..JobReport::default()
    };
    for _ in 0..50 {
        let (serial, jobs) = (cluster.directed, [(JobId(1), job.clone())].into());
        let message = Message::Report(Report { serial, nodes, jobs, ..Report::default() });
        cluster.handle(cluster.leader, Event::Message { from, message });
        cluster.run(2 * TICK);
    }
    let Response::Job(status) = cluster.ask("ada", Request::Status("night".into())) else {
        panic!()
    };
    assert_eq!(status.story.progress.computed, 1, "the report was not heard");
}

/// Found by fuzzing: the gateway built the tree of a job with no chunks.
#[test]
fn an_order_for_an_impossible_job_does_not_stop_a_gateway() {
    let me = peer("a", Role::Gateway, "g");
    let order = Order {
        job: JobId(1),
        spec: Some(spec("night", |work| work.inputs.clear())),
        weight: 1.0,
        share: None,
        mix: <_>::default(),
        finish_in: Duration::ZERO,
        saved: <_>::default(),
        computed: <_>::default(),
    };
    let message = Message::Directive(Directive {
        serial: Serial { term: 1, count: 1 },
        reign: Some(Reign { gateway: me, epoch: Epoch(1) }),
        leaders: <_>::default(),
        keepers: <_>::default(),
        next_job: JobId(2),
        open: vec![JobId(1)],
        orders: vec![order],
        gangs: Vec::new(),
    });
    let (mut gateway, from) = (Gateway::new(me, 1 << 20), peer("a", Role::Replica, "r"));
    gateway.handle(Time::default(), gateway::Event::Message { from, message });
    assert!(matches!(gateway.poll(), Some(gateway::Effect::Reign(Some(_)))));
}
