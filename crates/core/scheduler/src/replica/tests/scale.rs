//! A long queue and a long history cost an event nothing.

use std::time::Instant;

use gridspan_consensus::Machine;
use gridspan_model::{JobId, codec, status::Outcome};

use super::*;
use crate::catalog::{Catalog, Command, Ending};

fn submit(cluster: &mut Cluster, name: &str) -> Response {
    cluster.call("ada", Request::Submit(spec(name, |_| {})))
}

fn catalog(cluster: &Cluster) -> &Catalog {
    cluster.replicas[cluster.leader].catalog().unwrap()
}

#[test]
fn a_long_queue_stays_out_of_the_scheduler_and_can_be_seen_cancelled_and_drained() {
    let mut cluster = Cluster::new();
    (0..2000).for_each(|number| drop(submit(&mut cluster, &format!("job{number}"))));
    cluster.run(Duration::from_secs(1));
    let active = catalog(&cluster).open_jobs().count();
    assert!(active < 64, "{active} jobs are active");
    assert_eq!(catalog(&cluster).unfinished_count(), 2000);
    let Response::Job(last) = cluster.call("ada", Request::Status("job1999".into())) else {
        panic!()
    };
    assert!(last.outcome.is_none() && last.job_record.progress.is_queued);

    // An urgent job does not wait behind the others.
    let urgent = JobSpec { priority: 1, ..JobSpec::clone(&spec("urgent", |_| {})) };
    cluster.call("ada", Request::Submit(urgent.into()));
    cluster.run(TICK);
    assert!(catalog(&cluster).open_jobs().any(|(_, spec)| spec.name == "urgent"));

    cluster.call("ada", Request::Cancel("job1999".into()));
    assert_eq!(catalog(&cluster).salvaging_jobs().count(), 0);
    for number in 0..100 {
        let name = format!("job{number}");
        assert!(catalog(&cluster).open_jobs().any(|(_, spec)| spec.name == name), "{name}");
        cluster.call("ada", Request::Cancel(name));
        cluster.run(TICK);
    }
}

#[test]
fn a_restored_catalog_finds_the_same_jobs() {
    let mut cluster = Cluster::new();
    (0..40).for_each(|number| drop(submit(&mut cluster, &format!("job{number}"))));
    for request in [Request::Cancel, Request::Remove].map(|it| it("job1".into())) {
        cluster.call("ada", request);
    }
    cluster.call("ada", Request::Cancel("job2".into()));
    let mut restored: Catalog = codec::decode(&codec::encode(catalog(&cluster))).unwrap();
    restored.restored();
    let summary = |catalog: &Catalog| {
        let active = Vec::from_iter(catalog.open_jobs().map(|(job, _)| job));
        let named = ["job1", "job2", "job39"].map(|name| catalog.named(user("ada"), name));
        (active, named, catalog.unfinished_count(), catalog.stopped_jobs().clone())
    };
    assert_eq!(summary(&restored), summary(catalog(&cluster)));
    assert_eq!(summary(&restored).1, [None, Some(JobId(3)), Some(JobId(40))]);
}

/// Prints the leader's and both followers' time together. The longest step includes their snapshots, which
/// a daemon makes on another thread.
#[test]
#[ignore = "a measurement"]
fn measure_ten_thousand_queued_and_a_hundred_thousand_finished() {
    let mut cluster = Cluster::new();
    let mut longest = Duration::ZERO;
    for thousand in 0..110 {
        let began = Instant::now();
        for number in thousand * 1000..(thousand + 1) * 1000u64 {
            let step = Instant::now();
            submit(&mut cluster, &format!("job{number}"));
            if thousand < 100 {
                let digest = gridspan_model::Digest(blake3::hash(&number.to_le_bytes()).into());
                let outcome = Outcome::Saved(gridspan_model::job::Blob { digest, bytes: 8 });
                let ending = Ending { outcome, job_record: Arc::default() };
                cluster.replicas[cluster.leader]
                    .log
                    .propose(&Command::End { job: JobId(number + 1), ending });
            }
            cluster.call("bob", Request::Cluster);
            cluster.responses.clear();
            longest = longest.max(step.elapsed());
        }
        let jobs = began.elapsed();
        cluster.run(Duration::from_secs(1));
        if thousand % 10 == 9 || thousand == 0 {
            let idle = began.elapsed() - jobs;
            println!(
                "{}k: {:?} a job, {idle:?} for an idle second, longest step {longest:?}",
                thousand + 1,
                jobs / 1000
            );
        }
    }
    println!("the snapshot has {} bytes", codec::encode(catalog(&cluster)).len());
}

#[test]
fn a_job_expires_by_the_time_that_has_passed_however_the_clocks_jump() {
    let seconds = Duration::from_secs;
    let mut cluster = Cluster::new();
    for name in ["stopped", "brief"] {
        submit(&mut cluster, name);
        cluster.call("ada", Request::Cancel(name.into()));
    }
    cluster.run(seconds(100));
    cluster.call("ada", Request::Expire("brief".into(), Some(seconds(60))));
    for (time, expected) in [(seconds(59), [true, true]), (seconds(4), [true, false])] {
        cluster.run(time);
        let is_kept = |name| catalog(&cluster).named(user("ada"), name).is_some();
        assert_eq!(["stopped", "brief"].map(is_kept), expected);
        cluster.clocks = [seconds(4_000_000_000); 3];
    }
}

#[test]
fn jobs_that_are_submitted_at_once_share_one_quota() {
    use gridspan_model::job::{Blob, NamedFile, Origin};
    use gridspan_protocol::allowance::{AllowanceChange, Settings};
    let mut cluster = Cluster::new();
    let quota =
        AllowanceChange::Set(Settings { quota_bytes: Some(10_000_000), ..Settings::default() });
    cluster.replicas[cluster.leader].log.propose(&Command::AllowUser(None, quota));
    cluster.run(TICK);
    cluster.call("ada", Request::Confirm);
    // So that none is committed before the last is judged.
    cluster.leader_cut_off = true;
    let origin =
        Origin::Uploaded(Blob { digest: gridspan_model::Digest([1; 32]), bytes: 4_000_000 });
    let file = NamedFile { name: "model".into(), origin };
    let tickets = ["one", "two", "three", "four"].map(|name| {
        cluster.send("ada", Request::Submit(spec(name, |work| work.files.push(file.clone()))))
    });
    cluster.leader_cut_off = false;
    cluster.run(Duration::from_secs(2));
    let is_refused =
        |ticket| matches!(cluster.latest(ticket), Response::Rejected(why) if why.contains("quota"));
    assert_eq!(tickets.map(is_refused), [false, false, true, true]);
    assert_eq!(catalog(&cluster).unfinished_count(), 2);
}
