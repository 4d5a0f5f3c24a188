//! The accounts of what jobs have used.

use gridspan_model::JobId;
use gridspan_protocol::usage::{Amounts, Batch, Line, Query, Use};

use super::*;
use crate::catalog::{Catalog, Command};

const HOUR: Duration = Duration::from_secs(3600);

/// Ten core-seconds for each chunk, in the first half of that hour.
fn used(
    catalog: &mut Catalog,
    site: &str,
    number: u64,
    job: u64,
    hour: u32,
    chunks: std::ops::Range<u64>,
) {
    let amounts =
        Amounts { core_seconds: 10.0 * (chunks.end - chunks.start) as f64, ..Amounts::default() };
    let period = HOUR * hour..HOUR * hour + HOUR / 2;
    let jobs = [(JobId(job), Use { period, amounts, chunks: chunks.into() })].into();
    catalog.apply(Command::Usage(site.parse().unwrap(), vec![Batch { meter: 7, number, jobs }]));
}

fn lines(
    catalog: &Catalog,
    asker: Peer,
    period: std::ops::Range<Duration>,
    by_job: bool,
) -> Vec<String> {
    let mut query = Query { period, by_job_from: by_job.then_some(JobId(0)) };
    let mut lines = Vec::new();
    loop {
        let statement = catalog.statement(asker, &query);
        lines.extend(statement.lines.into_iter().map(|Line { site, job, amounts, .. }| {
            let Amounts { core_seconds, repeated_core_seconds, .. } = amounts;
            format!("{}@{site} {core_seconds}+{repeated_core_seconds}", job.unwrap_or_default())
        }));
        let Some(next) = statement.next else { return lines };
        query.by_job_from = Some(next);
    }
}

#[test]
fn a_batch_counts_once_and_a_chunks_second_run_counts_apart() {
    let (mut catalog, ever) = (Catalog::default(), Duration::ZERO..Duration::MAX);
    catalog.apply(Command::Submit(spec("job", |_| {})));
    used(&mut catalog, "b", 1, 1, 0, 0..4);
    used(&mut catalog, "b", 2, 1, 5, 4..6);
    used(&mut catalog, "b", 1, 1, 0, 0..4);
    used(&mut catalog, "c", 1, 1, 5, 5..9);
    assert_eq!(lines(&catalog, user("ada"), ever.clone(), false), ["@b 60+0", "@c 30+10"]);
    assert_eq!(lines(&catalog, user("ada"), HOUR / 4..HOUR, false), ["@b 20+0"]);
    let seen_by = |asker| lines(&catalog, asker, ever.clone(), false).len();
    let operators = ["a", "b", "d"].map(|site| seen_by(peer(site, Role::Gateway, "g")));
    assert_eq!((operators, seen_by(user("bob"))), ([2, 1, 0], 0));
}

#[test]
fn accounts_outlive_their_jobs() {
    let mut catalog = Catalog::default();
    let result = gridspan_model::job::Blob { digest: gridspan_model::Digest([1; 32]), bytes: 100 };
    for job in 1..=5 {
        catalog.apply(Command::Submit(spec(&format!("job{job}"), |_| {})));
        let outcome = gridspan_model::status::Outcome::Saved(result);
        let ending = crate::catalog::Ending { outcome, job_record: Arc::default() };
        catalog.apply(Command::End { job: JobId(job), ending });
        used(&mut catalog, "b", job, job, 1, 0..1);
    }
    catalog
        .apply(Command::RemoveAll { jobs: [1, 2, 3, 5].map(JobId).into(), wall_clock: HOUR * 3 });
    used(&mut catalog, "c", 1, 5, 1, 1..2);
    let expected =
        ["@b 20+0", "job3@b 10+0", "job4@a 0+0", "job4@b 10+0", "job5@b 10+0", "job5@c 10+0"];
    assert_eq!(lines(&catalog, user("ada"), Duration::ZERO..Duration::MAX, true), expected);
    let stored_at = |hours| {
        let query = Query { period: Duration::ZERO..HOUR * hours, by_job_from: None };
        catalog.statement(user("ada"), &query).lines[0].stored_bytes
    };
    assert_eq!([2, 4].map(stored_at), [500, 100]);
}
