//! A short job's reads wait for no write, and none of its work counts unless the log gets them.

use gridspan_catalog::{DRAFT_TIME, Entry};
use gridspan_model::{Digest, JobId, folder::RawPath};
use gridspan_protocol::reads::{Report, Rule, Use, Verdict};

use super::{carrying::small, *};

fn report(version: u8, has_changed: bool) -> Report {
    let used = Use::of_program(&RawPath::new("/usr/bin/python3"));
    let uses = [(used.clone(), (Digest([version; 32]).into(), Rule::Unchanged))].into();
    Report { uses, changed: has_changed.then_some(used).into_iter().collect(), ..Report::default() }
}

impl Cluster {
    fn begin(&mut self, name: &str) -> JobId {
        let response = self.call("ada", Request::Submit(spec(name, |_| {})));
        let Response::Job(status) = response else { panic!("{response:?}") };
        status.job
    }

    /// The verdict, and whether that took a write.
    fn report(&mut self, job: JobId, report: Report) -> (Verdict, bool) {
        let before = self.replicas[self.leader].log.last_entry();
        self.tickets += 1;
        let ticket = Ticket(self.tickets);
        let user = peer("a", Role::Gateway, "g");
        self.handle(
            self.leader,
            Event::Request { ticket, user, request: Request::Read(job, report) },
        );
        let Response::Verdict(verdict) = self.latest(ticket) else { panic!() };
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

    /// The job `second` follows a short one, and has had one report admitted.
    fn with_draft() -> (Self, JobId) {
        let mut cluster = Self::new();
        let first = cluster.begin("first");
        assert_eq!(cluster.report(first, report(1, false)), (Verdict::Admitted, true));
        cluster.finish(first);
        let second = cluster.begin("second");
        assert_eq!(cluster.report(second, report(1, false)), (Verdict::Admitted, false));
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
