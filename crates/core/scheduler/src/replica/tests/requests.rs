//! What users are answered.

use gridspan_catalog::{Catalog, Command, Ending};
use gridspan_model::{
    Digest, FileId, JobId, PartialId, SubmissionId,
    cost::Measurements,
    job::{Cell, NamedFile, Operator, Origin, Program},
    membership::{Member, Revocation, Version},
    status::{JobRecord, Outcome},
};
use gridspan_protocol::{
    recovery::{Inheritance, Resumption},
    request::Operation,
};

use super::*;

#[track_caller]
fn job(response: Response) -> (u64, Option<Outcome>) {
    let Response::Job(status) = response else { panic!("{response:?}") };
    (status.job.0, status.outcome)
}

/// Her gateway may not have heard of the revocation.
#[test]
fn a_revoked_user_is_refused_until_she_has_joined_again() {
    let mut cluster = Cluster::new();
    let mut submit_after_joining_at = |version| {
        let membership = Arc::new(Membership {
            members: vec![Member { peer: user("ada"), joined: Version(version) }],
            revocations: vec![Revocation { whom: user("ada").into(), before: Version(2) }],
            ..empty_membership()
        });
        (0..3).for_each(|at| cluster.handle(at, Event::Membership(membership.clone())));
        cluster.call("ada", Request::Submit(spec("night", |_| {})))
    };
    let refusal = submit_after_joining_at(1);
    assert!(matches!(&refusal, Response::Unavailable { why, .. } if why.contains("revoked")));
    assert_eq!(job(submit_after_joining_at(3)), (1, None));
}

#[test]
fn one_name_is_one_job_until_it_is_removed() {
    let mut cluster = Cluster::new();
    let first = spec("night", |_| {});
    let retry = Arc::new(JobSpec { submitted_at: Duration::MAX, ..JobSpec::clone(&first) });
    let other = spec("night", |work| work.kernel.arguments.push("-n".into()));
    assert_eq!(job(cluster.call("ada", Request::Submit(first))), (1, None));
    assert_eq!(job(cluster.call("ada", Request::Submit(retry.clone()))), (1, None));
    assert!(matches!(cluster.call("ada", Request::Submit(other.clone())), Response::Rejected(_)));
    assert!(matches!(cluster.call("ada", Request::Remove("night".into())), Response::Rejected(_)));
    cluster.call("ada", Request::Cancel("night".into()));
    assert_eq!(job(cluster.call("ada", Request::Submit(retry))), (1, Some(Outcome::Cancelled)));
    assert!(matches!(cluster.call("ada", Request::Remove("night".into())), Response::Removed));
    assert_eq!(job(cluster.call("ada", Request::Submit(other))), (2, None));
}

/// A gateway that was paused passes on an attempt which its client has long since repeated.
#[test]
fn a_late_cancellation_or_removal_spares_the_next_job_of_that_name() {
    let mut cluster = Cluster::new();
    let submit = || Request::Submit(spec("night", |_| {}));
    let Response::Job(first) = cluster.call("ada", submit()) else { panic!() };
    let [cancel, remove] = [Request::cancel, Request::remove].map(|it| it(&first));
    assert_eq!(job(cluster.call("ada", cancel.clone())), (1, Some(Outcome::Cancelled)));
    assert!(matches!(cluster.call("ada", remove.clone()), Response::Removed));
    assert_eq!(job(cluster.call("ada", submit())), (2, None));
    assert_eq!(job(cluster.call("ada", cancel)), (2, None));
    cluster.call("ada", Request::Cancel("night".into()));
    assert!(matches!(cluster.call("ada", remove), Response::Removed));
    assert_eq!(job(cluster.call("ada", Request::Status("night".into()))).0, 2);
}

#[test]
fn a_job_with_another_priority_does_not_attach() {
    let mut cluster = Cluster::new();
    let first = spec("night", |_| {});
    let urgent = Arc::new(JobSpec { priority: 8, ..JobSpec::clone(&first) });
    cluster.call("ada", Request::Submit(first));
    let response = cluster.call("ada", Request::Submit(urgent));
    assert!(matches!(response, Response::Rejected(why) if why.contains("--priority")));
}

#[test]
fn a_late_copy_of_a_submission_does_not_bring_back_a_removed_job() {
    let mut cluster = Cluster::new();
    let [first, attaching, next] = [1, 2, 3].map(|it| {
        let submission = Some(SubmissionId(it));
        Request::Submit(Arc::new(JobSpec { submission, ..JobSpec::clone(&spec("night", |_| {})) }))
    });
    assert_eq!(job(cluster.call("ada", first.clone())), (1, None));
    assert_eq!(job(cluster.call("ada", attaching.clone())), (1, None));
    cluster.call("ada", Request::Cancel("night".into()));
    cluster.call("ada", Request::Remove("night".into()));
    cluster.change_leader();
    for late in [first, attaching] {
        assert!(matches!(cluster.call("ada", late), Response::Rejected(_)));
    }
    assert_eq!(job(cluster.call("ada", next)), (2, None));
}

fn share_with_bob(may_read: bool, after: u64) -> Request {
    Request::Share { job: JobId(1), users: [user("bob").user()].into(), may_read, after }
}

#[test]
fn taking_a_share_back_ends_a_wait_and_outlasts_a_late_copy() {
    let mut cluster = Cluster::new();
    cluster.call("ada", Request::Submit(spec("night", |_| {})));
    cluster.call("ada", share_with_bob(true, 0));
    let waiting = cluster.send("bob", Request::Wait("ada@a/night".into()));
    cluster.run(Duration::from_secs(1));
    assert_eq!(job(cluster.latest(waiting)), (1, None));
    cluster.call("ada", share_with_bob(false, 1));
    cluster.run(Duration::from_secs(1));
    assert!(matches!(cluster.latest(waiting), Response::NoSuchJob));
    // The second late order has been overtaken by one that had nothing to take back.
    for order in [share_with_bob(true, 0), share_with_bob(false, 2), share_with_bob(true, 2)] {
        cluster.call("ada", order);
        let seen = cluster.call("bob", Request::Status("ada@a/night".into()));
        assert!(matches!(seen, Response::NoSuchJob));
    }
}

#[test]
fn a_late_copy_of_an_allowance_does_not_undo_a_later_one() {
    use gridspan_protocol::allowance::{AllowanceChange, Settings};

    let cap = |after, most| {
        let settings = Settings { weight: None, max_priority: Some(most) };
        Command::AllowAfter(after, None, AllowanceChange::Set(settings))
    };
    let mut catalog = Catalog::default();
    [cap(0, 2), cap(1, 1), cap(0, 2)].into_iter().for_each(|order| catalog.apply(order));
    assert_eq!(catalog.allowance(user("ada")).max_priority, 1);
}

#[test]
fn a_digest_is_not_enough_to_name_a_file_that_no_job_has() {
    let unknown = Request::MayName(vec![gridspan_model::Digest([7; 32])]);
    assert!(matches!(Cluster::new().call("bob", unknown), Response::Rejected(_)));
}

#[test]
fn an_operators_late_cancellation_spares_a_job_that_was_resumed_since() {
    let mut cluster = Cluster::new();
    let operate = |cluster: &mut Cluster, operation| {
        let (user, request) = (peer("a", Role::Gateway, "g"), Request::Operate(operation));
        cluster.handle(cluster.leader, Event::Request { ticket: Ticket(100), user, request });
        let Response::Queue(queue) = cluster.latest(Ticket(100)) else { panic!() };
        queue
    };
    let spec = spec("night", |_| {});
    cluster.call("ada", Request::Submit(spec.clone()));
    let before = operate(&mut cluster, Operation::List(None)).next_job;
    let cancel = Operation::Cancel { user: user("ada").user(), job: None, before };
    operate(&mut cluster, cancel.clone());
    let inheritance = Arc::new(Inheritance { from: JobId(1), partials: Vec::new() });
    let resume = Request::Resume(Resumption::new(spec, inheritance));
    assert_eq!(job(cluster.call("ada", resume)), (2, None));
    assert_eq!(operate(&mut cluster, cancel).open_jobs, 0);
    assert_eq!(job(cluster.call("ada", Request::Status("night".into()))), (2, None));
}

#[test]
fn a_refounded_log_gives_out_no_number_that_a_lost_replica_may_know() {
    let numbers = [0, 12_345, u64::MAX].map(|random| {
        let mut catalog = Catalog::default();
        catalog.apply(Command::for_refounding(random));
        catalog.apply(Command::Submit(spec("night", |_| {})));
        catalog.named(user("ada"), "night").unwrap().0
    });
    assert!(numbers[0] > 1_000_000 && numbers.is_sorted_by(|a, b| a < b), "{numbers:?}");
}

#[test]
fn a_log_that_has_gone_back_gives_out_other_numbers_whichever_way_the_clock_has_gone() {
    let number_after = |elections_s: &[u64]| {
        let mut catalog = Catalog::default();
        for &at_s in elections_s {
            catalog.apply(catalog.fresh_numbers(Duration::from_secs(at_s)).unwrap());
        }
        catalog.next_job().0
    };
    let forgotten = number_after(&[1_800_000_000]);
    for restored_s in [1_800_000_001, 1_799_999_999, 7] {
        assert!(number_after(&[1_800_000_000, restored_s]) >= forgotten + 1_000_000);
    }
}

#[test]
fn a_waiter_hears_of_the_end_at_once() {
    let mut cluster = Cluster::new();
    cluster.call("ada", Request::Submit(spec("night", |_| {})));
    let waiter = cluster.send("ada", Request::Wait("night".into()));
    assert_eq!(job(cluster.latest(waiter)), (1, None));
    cluster.call("ada", Request::Cancel("night".into()));
    assert_eq!(job(cluster.latest(waiter)), (1, Some(Outcome::Cancelled)));
}

#[test]
fn a_user_cannot_touch_another_s_job() {
    let mut cluster = Cluster::new();
    cluster.call("ada", Request::Submit(spec("night", |_| {})));
    for request in
        [Request::Status, Request::JobRecord, Request::Wait, Request::Cancel, Request::Remove]
    {
        assert!(matches!(cluster.call("bob", request("night".into())), Response::NoSuchJob));
    }
    let Response::Cluster(status) = cluster.call("bob", Request::Cluster) else { panic!() };
    assert_eq!((status.jobs.len(), status.open_jobs), (0, 1));
    let cancel =
        Request::Operate(Operation::Cancel { user: user("ada").user(), job: None, before: None });
    for request in [Request::Submit(spec("forged", |_| {})), cancel] {
        assert!(matches!(cluster.call("bob", request), Response::Rejected(_)));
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
    assert!(matches!(cluster.call("ada", Request::Confirm), Response::Confirmed));
    cluster.leader_cut_off = true;
    let proposed = cluster.send("ada", Request::Submit(spec("proposed", |_| {})));
    let read = cluster.send("ada", Request::Status("proposed".into()));
    cluster.run(Duration::from_secs(5));
    assert!(matches!(cluster.latest(proposed), Response::Unknown));
    assert!(matches!(cluster.latest(read), Response::Unavailable { .. }));
}

#[test]
fn a_files_digest_is_proposed_at_once_and_confirmed_only_by_a_majority() {
    let gateway = peer("a", Role::Gateway, "g");
    let file = SiteFile { site: gateway.site, path: "/model".into(), bytes: 1, stamp: 0 };
    let model = NamedFile::new("model".into(), Origin::Exported(file));
    let mut cluster = Cluster::new();
    cluster.call("ada", Request::Submit(spec("night", |work| work.files.push(model))));
    let report = |cluster: &mut Cluster, job, byte: u8| {
        let ticket = Ticket(100 + u64::from(byte));
        let request = Request::FileRead(JobId(job), FileId(0), Digest([byte; 32]));
        cluster.handle(cluster.leader, Event::Request { ticket, user: gateway, request });
        ticket
    };
    let committed = report(&mut cluster, 1, 1);
    assert!(matches!(cluster.latest(committed), Response::Confirmed));
    cluster.leader_cut_off = true;
    let (proposed, of_a_later_job) = (report(&mut cluster, 1, 2), report(&mut cluster, 2, 3));
    cluster.run(Duration::from_secs(5));
    assert!(matches!(cluster.latest(proposed), Response::Unknown));
    assert!(matches!(cluster.latest(of_a_later_job), Response::Unavailable { .. }));
}

#[test]
fn a_resumed_job_fails_if_it_reads_another_model_than_its_kept_work_was_computed_with() {
    let gateway = peer("a", Role::Gateway, "g");
    let file = SiteFile { site: gateway.site, path: "/model".into(), bytes: 1, stamp: 0 };
    let model = NamedFile::new("model".into(), Origin::Exported(file));
    let spec = spec("night", |work| work.files.push(model));
    let mut cluster = Cluster::new();
    let read = |cluster: &mut Cluster, job, byte| {
        let request = Request::FileRead(JobId(job), FileId(0), Digest([byte; 32]));
        cluster.handle(
            cluster.leader,
            Event::Request { ticket: Ticket(100 + job), user: gateway, request },
        );
        self::job(cluster.call("ada", Request::Status("night".into())))
    };
    cluster.call("ada", Request::Submit(spec.clone()));
    read(&mut cluster, 1, 1);
    // The second job is stopped before it has read the model.
    for from in [1, 2].map(JobId) {
        cluster.call("ada", Request::Cancel("night".into()));
        let partials = vec![(PartialId::leaf(0), Default::default())];
        let inheritance = Arc::new(Inheritance { from, partials });
        cluster.call("ada", Request::Resume(Resumption::new(spec.clone(), inheritance)));
    }
    let (job, outcome) = read(&mut cluster, 3, 2);
    assert!(
        matches!(&outcome, Some(Outcome::Failed(why)) if job == 3 && why.contains("`model`")),
        "{outcome:?}"
    );
}

#[test]
fn a_sum_is_refused_only_if_its_partials_fit_no_host_of_any_replica() {
    for (windows, rooms, is_refused) in [
        (false, &[799, 799, 799][..], true),
        (false, &[799, 799, 800], false),
        (false, &[799, 799], false),
        (true, &[799, 799, 799], false),
    ] {
        let output =
            Output::Cells { operator: Operator::Sum, cell: Cell::F64, cells: 100, windows };
        let mut cluster = Cluster::new();
        for (replica, &room) in rooms.iter().enumerate() {
            cluster.handle(replica, Event::HostRoom(room));
        }
        cluster.run(Duration::from_secs(1));
        let response =
            cluster.call("ada", Request::Submit(spec("night", |work| work.output = output)));
        match response {
            Response::Rejected(why) => {
                assert!(is_refused && why.contains("800 bytes on one host"), "{why}")
            }
            other => assert!(!is_refused && job(other) == (1, None), "{windows}, {rooms:?}"),
        }
    }
}

#[test]
fn a_resumed_job_must_fit_as_a_new_one_must() {
    let (operator, cell) = (Operator::Sum, Cell::F64);
    let output = Output::Cells { operator, cell, cells: 100, windows: false };
    let mut cluster = Cluster::new();
    cluster.call("ada", Request::Submit(spec("night", |work| work.output = output.clone())));
    cluster.call("ada", Request::Cancel("night".into()));
    let mut resume = |site: &str, room| {
        (0..3).for_each(|replica| cluster.handle(replica, Event::Room(room)));
        let spec = spec("night", |work| {
            work.output = output.clone();
            work.needs.sites.extend([site.parse::<gridspan_model::Site>().unwrap()]);
        });
        let partials = vec![(PartialId::leaf(0), Default::default())];
        let inheritance = Arc::new(Inheritance { from: JobId(1), partials });
        let ticket = cluster.send("ada", Request::Resume(Resumption::new(spec, inheritance)));
        cluster.run(Duration::from_secs(2));
        cluster.latest(ticket)
    };
    for (site, room, reason) in [("gone", 800, "no site gone"), ("a", 799, "no room")] {
        let response = resume(site, room);
        assert!(
            matches!(&response, Response::Rejected(why) if why.contains(reason)),
            "{response:?}"
        );
    }
    assert_eq!(job(resume("a", 800)), (2, None));
}

#[test]
fn learnt_costs_follow_a_survey_to_any_program_but_tasks_only_to_their_own() {
    for are_tasks in [false, true] {
        let with = |change: fn(&mut Divisible)| {
            spec("night", |work| {
                work.survey.has_no_input = are_tasks;
                change(work);
            })
        };
        let (first, mut catalog) = (with(|_| {}), Catalog::default());
        let work = first.work.divisible().unwrap();
        let measurements = Some(Measurements {
            has_each_cost: false,
            timed_at: Default::default(),
            survey: work.survey.manifest.blob.digest,
            program: work.program_digest(),
            costs: Default::default(),
            paces: Default::default(),
            cached: Default::default(),
            output_bytes: 0,
            overhead_s: 0.0,
        });
        let job_record = Arc::new(JobRecord { measurements, ..JobRecord::default() });
        let outcome = Outcome::Saved(work.survey.manifest.blob);
        catalog.apply(Command::Submit(first.clone()));
        catalog.apply(Command::End { job: JobId(1), ending: Ending { outcome, job_record } });
        let is_known =
            |change| catalog.measurements(with(change).work.divisible().unwrap()).is_some();
        assert!(is_known(|_| {}));
        assert_eq!(is_known(|work| work.kernel.arguments.push("-n".into())), !are_tasks);
        let send_function = |work: &mut Divisible| {
            let origin = Origin::Uploaded(work.survey.manifest.blob);
            work.files.push(NamedFile::new("function".into(), origin));
        };
        assert_eq!(is_known(send_function), !are_tasks);
    }
}

#[test]
fn absurd_jobs_are_rejected() {
    let changes: [fn(&mut Divisible); 7] = [
        |work| work.survey.stretches.clear(),
        |work| work.survey.stretches[0].chunks = u64::MAX,
        |work| work.survey.stretches[0].bytes = 0,
        |work| work.survey.stretches[0].bytes = u64::MAX,
        |work| work.survey.manifest.table.end = u64::MAX,
        |work| work.kernel.program = Program::Sent("absent".into()),
        |work| {
            let (operator, cell) = (Operator::Sum, Cell::F64);
            work.output = Output::Cells { operator, cell, cells: u64::MAX, windows: false };
        },
    ];
    let mut cluster = Cluster::new();
    for change in changes {
        let response = cluster.call("ada", Request::Submit(spec("bad", change)));
        assert!(matches!(response, Response::Rejected(_)), "{response:?}");
    }
}

#[test]
fn replicas_that_are_all_at_one_site_refuse_a_job_that_they_could_never_save() {
    let mut cluster = Cluster::of(["r0", "r1", "r2"].map(|name| peer("a", Role::Replica, name)));
    let response = cluster.call("ada", Request::Submit(spec("night", |_| {})));
    assert!(
        matches!(&response, Response::Rejected(why) if why.contains("two sites")),
        "{response:?}"
    );
}

#[test]
fn a_sum_is_refused_if_two_sites_partials_would_leave_no_room_to_combine_them() {
    let (operator, cell) = (Operator::Sum, Cell::F64);
    let output = Output::Cells { operator, cell, cells: 100, windows: false };
    let mut cluster = Cluster::new();
    for (room, is_refused) in [(2399, true), (2400, false)] {
        (0..3).for_each(|replica| cluster.handle(replica, Event::Room(room)));
        let response =
            cluster.call("ada", Request::Submit(spec("night", |it| it.output = output.clone())));
        assert_eq!(matches!(response, Response::Rejected(_)), is_refused, "{response:?}");
    }
}
