//! What users, gateways and replicas say, fed to a leading replica with a job of each kind open.
//!
//! Raft's own messages come only from gateways here, which have no say. Raft trusts its members.
#![no_main]

use std::{sync::Arc, time::Duration};

use gridspan_catalog::{Ticket, message::Message};
use gridspan_fuzz::{network, peer, spec, values, work};
use gridspan_model::{
    JobId, Role, Time,
    job::Work,
    mpi::{MapBy, Mpi, Trigger},
};
use gridspan_protocol::{
    gang::{self, Availability},
    message::{Holdings, JobReport, Report, Serial},
    request::Request,
};
use gridspan_scheduler::replica::{Durable, Effect, Event, Replica, Start};

#[derive(serde::Serialize, serde::Deserialize)]
enum Step {
    /// In a report that is otherwise sound.
    Job(u8, JobReport),
    Gangs(u8, gang::Report),
    Submit(Work),
    Request(Request),
    Holdings(Holdings),
    Message(u8, Message),
    Wait {
        tenths: u8,
    },
}

struct Lone {
    replica: Replica,
    now: Time,
    serial: Serial,
    tickets: u64,
}

impl Lone {
    fn handle(&mut self, event: Event) {
        self.replica.handle(self.now, event);
        while let Some(effect) = self.replica.poll() {
            match effect {
                Effect::Persist(number, _) => {
                    self.replica.handle(self.now, Event::Persisted(number))
                }
                Effect::Send(_, Message::Directive(directive)) => self.serial = directive.serial,
                _ => {}
            }
        }
    }

    fn report(&mut self, from: u8, report: Report) {
        let message = Message::Report(Report { serial: self.serial, nodes: 2, ..report });
        self.take(Step::Message(from, message));
    }

    fn take(&mut self, step: Step) {
        self.tickets += 1;
        match step {
            Step::Job(from, job) => {
                self.report(from, Report { jobs: [(JobId(1), job)].into(), ..Report::default() });
            }
            Step::Gangs(from, gangs) => self.report(from, Report { gangs, ..Report::default() }),
            Step::Submit(work) => {
                self.take(Step::Request(Request::Submit(spec(&self.tickets.to_string(), work))));
            }
            Step::Request(request) => {
                let (ticket, user) = (Ticket(self.tickets), peer(0, Role::User));
                self.handle(Event::Request { ticket, user, request });
            }
            Step::Holdings(holdings) => {
                let message = Message::Holdings(holdings);
                self.handle(Event::Message { from: peer(1, Role::Replica), message });
            }
            Step::Message(from, message) => {
                self.handle(Event::Message { from: peer(from, Role::Gateway), message });
            }
            Step::Wait { tenths } => {
                self.now = self.now + Duration::from_millis(100) * tenths.into();
                // With no wall clock, jobs are numbered from 1, as the reports need.
                self.handle(Event::Tick { network: network(), wall_clock: Duration::ZERO });
            }
        }
    }

    /// Every site says that all is well, and half a second passes.
    fn carry_on(&mut self) {
        for from in 0..3 {
            let resources = gridspan_model::Resources::with_cores(2).into();
            let groups = vec![gang::NodeGroup { resources, held_by: None, nodes: 1 }];
            let availability = Some(Availability { groups, ..Availability::default() });
            let gangs = gang::Report { availability, ..<_>::default() };
            let jobs = self.replica.catalog().into_iter().flat_map(|catalog| catalog.open_jobs());
            let jobs = jobs.map(|(id, _)| (id, JobReport { slots: 2, ..<_>::default() })).collect();
            self.report(from, Report { gangs, jobs, ..Report::default() });
        }
        self.take(Step::Wait { tenths: 5 });
    }
}

fn mpi() -> Work {
    Work::Mpi(Arc::new(Mpi {
        needs: <_>::default(),
        ranks: 3,
        sites: Vec::new(),
        map_by: MapBy::Site,
        reproducible: false,
        command: vec!["true".into()],
        environment: Vec::new(),
        directory: "/".into(),
        files: <_>::default(),
        abi: None,
        trigger: Trigger::Call,
        restart_files: Vec::new(),
        site_builds: false,
        mark: None,
        pins: Default::default(),
        output_dir: Some("out".into()),
        max_restarts: 1,
        outage_limit: Duration::from_secs(5),
        folder: Default::default(),
        programs: Default::default(),
        inherited: Default::default(),
        in_place: None,
        counts_restarts_anew: Default::default(),
        umask: Default::default(),
        stack_bytes: Default::default(),
        software_essence: Default::default(),
    }))
}

fn examples() -> Vec<Step> {
    let (share, started) = ((0..6).into(), (0..2).into());
    vec![
        Step::Submit(Work::Divisible(work())),
        Step::Submit(mpi()),
        Step::Job(0, JobReport { share, started, slots: 2, ..<_>::default() }),
        Step::Wait { tenths: 20 },
    ]
}

libfuzzer_sys::fuzz_mutator!(|data: &mut [u8], size: usize, max_size: usize, seed: u32| {
    gridspan_fuzz::mutate_script::<Step>((data, size, max_size, seed), examples)
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (me, now) = (peer(0, Role::Replica), Time::default());
    let disk = Durable::found(me, [me]);
    let start = Start {
        me,
        listed: [me].into(),
        disk,
        trust_disk: false,
        damaged: None, site: None, disk_current_at: None,
        clocks: <_>::default(),
        seed: 0,
    };
    let replica = Replica::new(now, start);
    let mut lone = Lone { replica, now, serial: Serial::default(), tickets: 0 };
    while lone.serial == Serial::default() {
        assert!(lone.now.0.as_secs() < 60, "the replica never came to lead");
        lone.carry_on();
    }
    [Work::Divisible(work()), mpi()].into_iter().for_each(|work| lone.take(Step::Submit(work)));
    (0..3).for_each(|_| lone.carry_on());
    assert_eq!(lone.replica.catalog().unwrap().open_jobs().count(), 2);
    values(input).take(32).for_each(|step| lone.take(step));
    lone.take(Step::Wait { tenths: 10 });
    lone.carry_on();
});
