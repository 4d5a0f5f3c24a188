//! Three replicas, and a small job to give them.

mod blob_store;
mod bounds;
mod carrying;
mod copies;
mod expiry;
mod fit;
mod long_queue;
mod requests;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use gridspan_catalog::{
    examples::{peer, spec, user},
    message::Message,
};
use gridspan_model::{
    Network, Peer, Role, Time,
    job::{Divisible, JobSpec, Output, SiteFile},
    membership::Membership,
};
use gridspan_protocol::{
    message::Serial,
    request::{Request, Response},
};

use super::{Durable, Effect, Event, Replica, Start, Ticket, scrubber};
use crate::scheduler::TICK;

fn empty_membership() -> Membership {
    Membership {
        version: Default::default(),
        certificate_life_s: 0,
        draining: Default::default(),
        authority: peer("a", Role::Gateway, "g"),
        founders: Vec::new(),
        dismissed: Default::default(),
        sites: Vec::new(),
        members: Vec::new(),
        revocations: Vec::new(),
        root: None,
        pins: Vec::new(),
        retirements: Vec::new(),
        founder_joinings: Default::default(),
        leaving: Default::default(),
        succession: None,
        replacements: Vec::new(),
    }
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
    /// What each replica has told its blob store to do.
    blob_store: Vec<(usize, scrubber::Effect)>,
    /// Of the latest directive to any gateway.
    directed: Serial,
}

impl Cluster {
    fn new() -> Self {
        Self::of(["a", "b", "c"].map(|site| peer(site, Role::Replica, "r")))
    }

    fn of(peers: [Peer; 3]) -> Self {
        let now = Time::default();
        let start = |(&me, seed)| {
            let disk = Durable::found(me, peers);
            Replica::new(
                now,
                Start {
                    me,
                    listed: peers.into(),
                    disk,
                    trust_disk: false,
                    damaged: None,
                    site: None,
                    disk_current_at: None,
                    clocks: <_>::default(),
                    seed,
                },
            )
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
            blob_store: Vec::new(),
            directed: Serial::default(),
        };
        cluster.run(Duration::from_secs(5));
        cluster.leader =
            cluster.replicas.iter().position(|replica| replica.lead.is_some()).unwrap();
        cluster
    }

    fn change_leader(&mut self) {
        self.leader_cut_off = true;
        self.run(Duration::from_secs(10));
        self.leader_cut_off = false;
        self.run(Duration::from_secs(1));
        let old = self.leader;
        self.leader = self.replicas.iter().position(|replica| replica.lead.is_some()).unwrap();
        assert_ne!(self.leader, old);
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
                    Effect::Plan(questions) => {
                        events.push_back((at, Event::Planned(questions.answer())))
                    }
                    Effect::Persist(number, _) => events.push_back((at, Event::Persisted(number))),
                    Effect::Respond { ticket, response, .. } => {
                        self.responses.push((ticket, response))
                    }
                    Effect::BlobStore(effect) => self.blob_store.push((at, effect)),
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
    fn call(&mut self, name: &str, request: Request) -> Response {
        let ticket = self.send(name, request);
        self.latest(ticket)
    }
}

#[test]
fn work_that_was_found_wrong_is_not_offered_to_its_series() {
    use gridspan_catalog::{Catalog, Command, Ending};
    use gridspan_model::status::Outcome;
    use gridspan_protocol::{
        message::TAINTED,
        series::{Keys, Reuse},
    };

    for (why, offered) in [("a chunk has failed", 1), (TAINTED, 0)] {
        let mut catalog = Catalog::default();
        let job = catalog.next_job();
        let keys = Some(Arc::new(Keys { chunks: 10, blocks: Vec::new(), trusts_stamps: true }));
        let reuse = Reuse { keys, inheritance: None, file_digests: Default::default() };
        let spec = spec("monday", |work| work.series = Some("night".into()));
        catalog.apply(Command::SubmitToSeries(spec, reuse));
        let ending = Ending { outcome: Outcome::Failed(why.into()), job_record: Arc::default() };
        catalog.apply(Command::End { job, ending });
        assert_eq!(catalog.series(user("ada"), "night").len(), offered);
    }
}

#[test]
fn nor_is_the_work_of_the_job_from_which_it_was_taken_over() {
    use gridspan_catalog::{Catalog, Command, Ending};
    use gridspan_model::{PartialId, status::Outcome};
    use gridspan_protocol::{
        message::TAINTED,
        recovery::{Inheritance, Resumption},
        series::{Keys, Reuse},
    };

    let spec = |name| spec(name, |work| work.series = Some("night".into()));
    for (why, offered, resumed) in [("a chunk has failed", 2, 1), (TAINTED, 0, 0)] {
        let mut catalog = Catalog::default();
        let partials = vec![(PartialId::leaf(0), Default::default())];
        let inheritance = Arc::new(Inheritance { from: catalog.next_job(), partials });
        for (name, inheritance, outcome) in [
            ("monday", None, Outcome::Cancelled),
            ("tuesday", Some(inheritance.clone()), Outcome::Failed(why.into())),
        ] {
            let job = catalog.next_job();
            let keys = Some(Arc::new(Keys { chunks: 10, blocks: Vec::new(), trusts_stamps: true }));
            let reuse = Reuse { keys, inheritance, file_digests: Default::default() };
            catalog.apply(Command::SubmitToSeries(spec(name), reuse));
            let ending = Ending { outcome, job_record: Arc::default() };
            catalog.apply(Command::End { job, ending });
        }
        assert_eq!(catalog.series(user("ada"), "night").len(), offered);

        let job = catalog.next_job();
        catalog.apply(Command::Resume(Resumption::new(spec("monday"), inheritance)));
        let inherited = catalog.job(job).and_then(|it| it.kept.inheritance.as_ref());
        assert_eq!(inherited.map(|it| it.partials.len()), Some(resumed));
    }
}
