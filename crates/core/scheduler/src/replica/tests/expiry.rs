//! Results that are kept only for a time.

use gridspan_catalog::{Catalog, Command, Ending};
use gridspan_model::{Digest, JobId, job::Blob, status::Outcome};

use super::*;

#[test]
fn a_result_goes_once_its_time_has_passed_under_any_leader_and_nothing_else_does() {
    let mut cluster = Cluster::new();
    let result = Blob { digest: Digest([1; 32]), bytes: 1 };
    let jobs = [
        ("brief", Some(Duration::from_secs(10)), Outcome::Saved(result)),
        ("longer", Some(Duration::from_secs(30)), Outcome::Saved(result)),
        ("failed", Some(Duration::from_secs(10)), Outcome::Failed("it has".into())),
        ("endless", Some(Duration::MAX), Outcome::Saved(result)),
        ("ordinary", None, Outcome::Saved(result)),
    ];
    for &(name, keep, _) in &jobs {
        let spec = JobSpec { keep, ..JobSpec::clone(&spec(name, |_| {})) };
        cluster.call("ada", Request::Submit(Arc::new(spec)));
    }
    let retry = cluster.call("ada", Request::Submit(spec("brief", |_| {})));
    assert!(matches!(&retry, Response::Rejected(why) if why.contains("--keep")), "{retry:?}");
    // The time for which they run does not count.
    cluster.run(Duration::from_secs(20));
    for (job, (.., outcome)) in (1..).map(JobId).zip(jobs) {
        let ending = Ending { outcome, job_record: Arc::default() };
        cluster.replicas[cluster.leader].log.propose(&Command::End { job, ending });
    }
    let left_after = |cluster: &mut Cluster, seconds| {
        cluster.run(Duration::from_secs(seconds));
        let catalog = cluster.replicas[(cluster.leader + 1) % 3].catalog().unwrap();
        Vec::from_iter(catalog.jobs().map(|(_, entry)| entry.spec.name.clone())).join(" ")
    };
    assert_eq!(left_after(&mut cluster, 10), "brief longer failed endless ordinary");
    assert_eq!(left_after(&mut cluster, 3), "longer failed endless ordinary");
    cluster.leader_cut_off = true;
    assert_eq!(left_after(&mut cluster, 17), "longer failed endless ordinary");
    assert_eq!(left_after(&mut cluster, 20), "failed endless ordinary");
}

#[test]
fn a_result_is_not_dated_by_a_clock_that_was_read_before_its_job_had_ended() {
    let mut catalog = Catalog::default();
    let keep = Duration::from_secs(10);
    let end = |job| {
        let outcome = Outcome::Saved(Blob { digest: Digest([1; 32]), bytes: 1 });
        Command::End { job: JobId(job), ending: Ending { outcome, job_record: Arc::default() } }
    };
    for name in ["first", "second"] {
        let spec = JobSpec { keep: Some(keep), ..JobSpec::clone(&spec(name, |_| {})) };
        catalog.apply(Command::Submit(Arc::new(spec)));
    }
    catalog.apply(end(1));
    let read_at = Duration::from_secs(1);
    let passage = catalog.passage_to(read_at).unwrap();
    catalog.apply(end(2));
    catalog.apply(passage);
    catalog.apply(catalog.passage_to(read_at + keep).unwrap());
    assert_eq!(Vec::from_iter(catalog.jobs().map(|(job, _)| job)), [JobId(2)]);
}
