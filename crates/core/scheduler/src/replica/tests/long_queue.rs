//! What a long queue may cost.

use gridspan_catalog::{Catalog, Class, Command};
use gridspan_model::{Extent, JobId, PartialId, codec};
use gridspan_reduce::reducer;

use super::*;
use crate::replica::requests::{MOST_OPEN_JOBS, MOST_OPEN_JOBS_A_USER, STARTED_AT_ONCE};

fn with_queue(jobs: usize, accept: fn(Arc<JobSpec>) -> Command) -> Cluster {
    let mut cluster = Cluster::new();
    for number in 0..jobs {
        let command = accept(spec(&format!("job{number}"), |_| {}));
        while cluster.replicas[cluster.leader].log.propose(&command).is_none() {
            cluster.run(TICK);
        }
    }
    cluster.run(Duration::from_secs(1));
    cluster
}

#[test]
fn a_burst_of_partials_is_announced_once_and_without_the_whole_queue() {
    let mut cluster = with_queue(1000, Command::Submit);
    let replica = &mut cluster.replicas[cluster.leader];
    for job in (901..=1000).map(JobId) {
        let (partial, extent) = (PartialId::leaf(0), Extent::default());
        let stored = reducer::Event::Stored { job, partial, extent };
        replica.handle_one_of_many(cluster.now, Event::Reducer(stored));
    }
    replica.settle(cluster.now);
    let effects = std::iter::from_fn(|| replica.poll());
    let announced = Vec::from_iter(effects.filter_map(|effect| match effect {
        Effect::Send(_, Message::Holdings(holdings) | Message::ChangedHoldings(holdings)) => {
            Some(holdings)
        }
        _ => None,
    }));
    assert_eq!(announced.len(), 2, "one for each other replica");
    assert_eq!(announced[0].values().filter(|it| !it.partials.is_empty()).count(), 100);
    assert!(announced[0].len() < 200);
}

#[test]
fn a_user_with_the_most_open_jobs_is_refused_more_and_others_are_not() {
    let mut cluster = with_queue(MOST_OPEN_JOBS_A_USER, Command::Enqueue);
    let more = spec("more", |_| {});
    let response = cluster.call("ada", Request::Submit(more.clone()));
    assert!(matches!(&response, Response::Rejected(why) if why.contains("open jobs")));
    let again = cluster.call("ada", Request::Submit(spec("job0", |_| {})));
    let others = Arc::new(JobSpec { owner: user("bob"), ..JobSpec::clone(&more) });
    for response in [again, cluster.call("bob", Request::Submit(others))] {
        assert!(matches!(response, Response::Job(_)), "{response:?}");
    }
}

#[test]
fn a_full_consortium_refuses_all_but_a_newcomer_until_a_job_ends() {
    let of_user = |name: &str, job: &str| {
        Arc::new(JobSpec { owner: user(name), ..JobSpec::clone(&spec(job, |_| {})) })
    };
    let mut cluster = Cluster::new();
    for number in 0..MOST_OPEN_JOBS {
        let owner = ["ada", "bob", "eve"][number % 3];
        let command = Command::Enqueue(of_user(owner, &format!("job{number}")));
        while cluster.replicas[cluster.leader].log.propose(&command).is_none() {
            cluster.run(TICK);
        }
    }
    cluster.run(Duration::from_secs(1));
    let response = cluster.call("ada", Request::Submit(of_user("ada", "more")));
    assert!(matches!(&response, Response::Rejected(why) if why.contains("50000 open jobs")));
    let response = cluster.call("ian", Request::Submit(of_user("ian", "first")));
    assert!(matches!(response, Response::Job(_)), "{response:?}");

    for job in ["job49995", "job49998"] {
        cluster.call("ada", Request::Cancel(job.into()));
    }
    let response = cluster.call("ada", Request::Submit(of_user("ada", "more")));
    assert!(matches!(response, Response::Job(_)), "{response:?}");
}

#[test]
fn a_queued_job_has_a_status_and_is_cancelled_without_a_salvage() {
    let mut cluster = with_queue(STARTED_AT_ONCE, Command::Submit);
    for name in ["next", "last"] {
        let response = cluster.call("ada", Request::Submit(spec(name, |_| {})));
        let Response::Job(status) = &response else { panic!("{response:?}") };
        let progress = &status.job_record.progress;
        assert!(progress.is_queued && progress.waiting_for.is_some() && progress.chunks == 10);
    }
    let response = cluster.call("ada", Request::Cancel("next".into()));
    assert!(matches!(&response, Response::Job(job) if job.outcome.is_some() && !job.is_salvaging));

    let catalog = cluster.replicas[cluster.leader].catalog().unwrap();
    assert_eq!(catalog.count(Class::QueuedOf(user("ada"))), 1);
    assert_eq!(catalog.collected_jobs().count(), STARTED_AT_ONCE);
    let restored: Catalog = codec::decode(&codec::encode(catalog)).unwrap();
    assert!(restored == *catalog, "the indexes are not those of the jobs");
}
