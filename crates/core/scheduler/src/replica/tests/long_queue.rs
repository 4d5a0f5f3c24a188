//! What a long queue may cost.

use gridspan_model::{Extent, JobId, PartialId, codec};

use super::*;
use crate::{
    catalog::{Catalog, Class, Command},
    reducer,
    replica::requests::{MOST_OPEN_JOBS_A_USER, STARTED_AT_ONCE},
};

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
        Effect::Send(_, Message::Holdings(holdings)) => Some(holdings),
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

fn submit(cluster: &mut Cluster, owner: &str, name: &str, change: impl FnOnce(&mut Divisible)) {
    let spec = Arc::new(JobSpec { owner: user(owner), ..JobSpec::clone(&spec(name, change)) });
    let response = cluster.call(owner, Request::Submit(spec));
    assert!(matches!(response, Response::Job(_)), "{response:?}");
}

fn catalog(cluster: &Cluster) -> &Catalog {
    cluster.replicas[cluster.leader].catalog().unwrap()
}

fn is_queued(cluster: &Cluster, owner: &str, name: &str) -> bool {
    let catalog = catalog(cluster);
    catalog.job(catalog.named(user(owner), name).unwrap()).unwrap().is_queued
}

#[test]
fn queued_jobs_start_in_turn_and_keep_no_unlike_job_waiting() {
    let mut cluster = Cluster::new();
    let tasks = |work: &mut Divisible| *work.survey.has_no_input = true;
    let names = Vec::from_iter((0..STARTED_AT_ONCE + 10).map(|number| format!("job{number}")));
    names.iter().for_each(|name| submit(&mut cluster, "ada", name, tasks));
    submit(&mut cluster, "bob", "out-of-reach", |work| {
        work.survey.stretches[0].site = "c".parse().unwrap()
    });
    submit(&mut cluster, "bob", "first", tasks);
    submit(&mut cluster, "ada", "other-needs", |work| {
        tasks(work);
        work.needs.sites = [user("ada").site].into();
    });
    cluster.run(Duration::from_secs(1));
    assert_eq!(catalog(&cluster).count(Class::Started), STARTED_AT_ONCE + 2);
    assert!(!is_queued(&cluster, "bob", "first") && !is_queued(&cluster, "ada", "other-needs"));

    let (started, queued) = names.split_at(STARTED_AT_ONCE);
    let Response::Job(status) = cluster.call("ada", Request::Status(queued[0].clone())) else {
        panic!("a queued job has no status")
    };
    let progress = &status.job_record.progress;
    assert!(progress.is_queued && progress.waiting_for.is_some() && progress.chunks == 10);
    for name in queued[..1].iter().chain(started) {
        cluster.call("ada", Request::Cancel(name.clone()));
    }
    cluster.run(Duration::from_secs(1));
    let have_started = queued[1..].iter().filter(|name| !is_queued(&cluster, "ada", name));
    assert_eq!(Vec::from_iter(have_started), [&queued[1], &queued[2]]);

    let restored: Catalog = codec::decode(&codec::encode(catalog(&cluster))).unwrap();
    assert!(restored == *catalog(&cluster), "the indexes are not those of the jobs");
}
