//! A short job's reads wait for no write, and none of its work counts unless the log gets them.

use gridspan_catalog::{DRAFT_TIME, Entry};
use gridspan_model::{
    Digest, JobId, SubmissionId,
    folder::RawPath,
    volume::{MountState, Volume},
};
use gridspan_protocol::{
    exports::{Change, HostFolder},
    pins::{Aspect, Pin},
    reads::{Report, Rule, Use, Verdict},
};

use super::{carrying::small, *};

fn report(version: u8, has_changed: bool) -> Report {
    let used = Use::of_program(&RawPath::new("/usr/bin/python3"));
    let uses = [(used.clone(), (Digest([version; 32]).into(), Rule::Unchanged))].into();
    Report { uses, changed: has_changed.then_some(used).into_iter().collect(), ..Report::default() }
}

fn pinned(version: u8) -> Report {
    let pin = Pin { path: RawPath::new("/export/table"), aspect: Aspect::Extent(0) };
    Report { pins: [(pin, Digest([version; 32]))].into(), ..Report::default() }
}

impl Cluster {
    fn begin(&mut self, name: &str) -> JobId {
        let spec = spec(name, |work| work.choose_view(user("ada").site));
        let response = self.call("ada", Request::Submit(spec));
        let Response::Job(status) = response else { panic!("{response:?}") };
        status.job
    }

    fn ask_as_gateway(&mut self, request: Request) -> Response {
        self.tickets += 1;
        let ticket = Ticket(self.tickets);
        let user = peer("a", Role::Gateway, "g");
        self.handle(self.leader, Event::Request { ticket, user, request });
        self.latest(ticket)
    }

    fn announce_export(&mut self) {
        let volume = Volume {
            identity: Digest([0; 32]),
            mount_state: MountState::Plain,
            has_files: true,
            stamp: 0,
            mount_depth: 0,
        };
        let changes = [(HostFolder::readable("/export".into()), Change::Announce(volume))];
        self.ask_as_gateway(Request::AmendExports(changes.into()));
    }

    /// The verdict, and whether that took a write.
    fn report(&mut self, job: JobId, report: Report) -> (Verdict, bool) {
        let before = self.replicas[self.leader].log.last_entry();
        let response = self.ask_as_gateway(Request::Read(job, report));
        let Response::Verdict(verdict) = response else { panic!("{response:?}") };
        (verdict, self.replicas[self.leader].log.last_entry() > before)
    }

    fn finish(&mut self, job: JobId) {
        let (result, offer) = small(b"result");
        self.make_for(job, self.leader, result, offer);
    }

    /// As a follower has it.
    fn entry(&self, name: &str) -> (JobId, &Entry) {
        let catalog = self.replicas[(self.leader + 1) % 3].catalog().unwrap();
        let job = catalog.named(user("ada"), name).unwrap();
        (job, catalog.job(job).unwrap())
    }

    /// The job `second` follows a short one, and has had one report admitted. Their site has an export.
    fn with_draft() -> (Self, JobId) {
        let mut cluster = Self::new();
        cluster.announce_export();
        let first = cluster.begin("first");
        assert_eq!(cluster.report(first, report(1, false)), (Verdict::Admitted, true));
        cluster.finish(first);
        let second = cluster.begin("second");
        assert_eq!(cluster.report(second, report(1, false)), (Verdict::Admitted, false));
        let work = cluster.entry("second").1.spec.work.divisible().unwrap();
        assert_eq!(work.kernel.view.as_ref().unwrap().folders.len(), 1);
        (cluster, second)
    }
}

#[test]
fn a_short_jobs_reads_are_written_with_its_end_or_its_cancellation() {
    for is_cancelled in [false, true] {
        let (mut cluster, job) = Cluster::with_draft();
        match is_cancelled {
            true => drop(cluster.call("ada", Request::Cancel("second".into()))),
            false => cluster.finish(job),
        }
        let (_, entry) = cluster.entry("second");
        assert!(entry.ending.is_some() && entry.is_whole() != is_cancelled);
        assert!(!entry.kept.reads.sites.is_empty() && !entry.kept.is_discredited);
    }
}

#[test]
fn a_submission_that_attaches_to_a_job_is_told_of_what_its_draft_has_read() {
    let (mut cluster, job) = Cluster::with_draft();
    let mut again = spec("second", |work| work.choose_view(user("ada").site));
    Arc::make_mut(&mut again).submission = Some(SubmissionId(7));
    let Response::Job(status) = cluster.call("ada", Request::Submit(again)) else { panic!() };
    assert_eq!((status.job, status.has_reads), (job, true));
}

#[test]
fn a_report_is_held_against_the_draft() {
    let (mut cluster, job) = Cluster::with_draft();
    assert!(matches!(cluster.report(job, report(2, false)), (Verdict::Ask(_), true)));
    assert_eq!(cluster.report(job, report(2, true)), (Verdict::Void, true));
}

#[test]
fn a_new_leader_starts_a_job_again_unless_it_had_lasted_long_enough_to_have_its_draft_entered() {
    for has_lasted in [false, true] {
        let (mut cluster, job) = Cluster::with_draft();
        cluster.run(if has_lasted { DRAFT_TIME + TICK } else { TICK });
        cluster.change_leader();
        let (number, entry) = cluster.entry("second");
        assert_eq!((number == job, entry.kept.reads.sites.len()), (has_lasted, has_lasted.into()));
        assert!(entry.ending.is_none() && !entry.has_draft);
        let expected = if has_lasted { Verdict::Admitted } else { Verdict::Void };
        assert_eq!(cluster.report(job, report(1, false)), (expected, false));
    }
}

#[test]
fn a_drafts_pins_are_written_with_the_jobs_end() {
    let (mut cluster, job) = Cluster::with_draft();
    assert_eq!(cluster.report(job, pinned(1)), (Verdict::Admitted, false));
    cluster.finish(job);
    let (_, entry) = cluster.entry("second");
    assert!(entry.is_whole() && entry.kept.reads.pins == pinned(1).pins);
}

#[test]
fn a_second_version_of_what_a_draft_has_pinned_fails_the_job() {
    let (mut cluster, job) = Cluster::with_draft();
    assert_eq!(cluster.report(job, pinned(1)), (Verdict::Admitted, false));
    assert_eq!(cluster.report(job, pinned(2)), (Verdict::Void, true));
    assert!(cluster.entry("second").1.kept.misfit.as_ref().unwrap().contains("/export/table"));
}

#[test]
fn no_work_outlasts_a_leader_whose_draft_had_its_only_pins() {
    for has_lasted in [false, true] {
        let (mut cluster, job) = Cluster::with_draft();
        assert_eq!(cluster.report(job, pinned(1)), (Verdict::Admitted, false));
        cluster.run(if has_lasted { DRAFT_TIME + TICK } else { TICK });
        cluster.change_leader();
        let (number, entry) = cluster.entry("second");
        assert_eq!(number == job, has_lasted);
        assert!(entry.kept.inheritance.is_none());
        // Only a job that has begun again from nothing may find another version.
        let expected = if has_lasted { Verdict::Void } else { Verdict::Admitted };
        assert_eq!(cluster.report(number, pinned(2)).0, expected);
        assert_eq!(cluster.report(job, pinned(2)).0, Verdict::Void);
    }
}
