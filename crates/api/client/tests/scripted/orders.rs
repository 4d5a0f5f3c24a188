//! Jobs and series of a release that knew only the survey's order keep it.

use gridspan_client::JobOptions;
use gridspan_model::{
    Digest,
    job::{Input, JobSpec, Listing, Order, Run, SiteFile, Work},
};
use gridspan_protocol::{
    client_api::{ApiError, ApiRequest, Inspected},
    request::{Request, Response, different_job},
    series::Series,
};
use gridspan_transport::{Stream, heartbeat, wire};
use std::sync::{Arc, Mutex};
use tokio::io::AsyncWriteExt;

use crate::{new_status, with_gateway};

#[tokio::test]
async fn an_earlier_releases_job_or_series_keeps_its_order_unless_the_user_asks_for_another() {
    assert_eq!(leaves("--incremental new").await, Some(vec![1, 0]));
    assert_eq!(leaves("--incremental old").await, Some(vec![0, 1]));
    assert_eq!(leaves("--incremental old --order place").await, Some(vec![1, 0]));
    assert_eq!(leaves("--id old").await, Some(vec![0, 1]));
    assert_eq!(leaves("--id old --order place").await, None);
}

/// Of the job that the scheduler has accepted. The survey's two shots lie against their order.
async fn leaves(options: &str) -> Option<Vec<u64>> {
    let words =
        format!("-i a --split traces:1 --reduce sum:f32 --cells 1 --windows {options} -- cat");
    let job = JobOptions::from_words(words.split(' ').map(String::from)).unwrap().check().unwrap();
    let old_job = Mutex::new(None);
    let client_api = async |stream| answer(stream, &old_job).await;
    let submitted =
        with_gateway(client_api, async |client| client.submit(&job).await).await.ok()?;
    Some(submitted.status.spec.work.divisible()?.survey.leaf_numbers())
}

async fn answer(mut stream: Stream, old_job: &Mutex<Option<Arc<JobSpec>>>) -> std::io::Result<()> {
    match wire::read(&mut stream).await? {
        ApiRequest::Inspect(what) => {
            let file = SiteFile { site: what.site, path: what.pattern, bytes: 2, stamp: 0 };
            let input = Input { file, header_bytes: 0, runs: vec![Run { bytes: 1, repeat: 2 }] };
            let listing = Listing::from_iter([input]);
            let midpoints = vec![[9.0, 0.0], [1.0, 0.0]];
            let inspected = Inspected { listing, midpoints, ..Inspected::default() };
            heartbeat::answer_in_bulk(&mut stream, async { Ok::<_, ApiError>(inspected) }).await?;
        }
        ApiRequest::Scheduler(request) => {
            let response = respond(request, &mut old_job.lock().unwrap());
            heartbeat::answer(&mut stream, async { Ok::<_, ApiError>(response) }).await?;
        }
        other => panic!("the client asked {other:?}"),
    }
    stream.shutdown().await
}

/// The job `old` is the one that is submitted under that id, but for its order.
fn respond(request: Request, old_job: &mut Option<Arc<JobSpec>>) -> Response {
    match request {
        Request::Confirm => Response::Confirmed,
        Request::Series(name) => Response::Series(Series {
            jobs: Vec::new(),
            revocations: Digest([0; 32]),
            has_unstated_order: name == "old",
        }),
        Request::Submit(spec) if !spec.work.divisible().unwrap().survey.order.is_plain() => {
            let mut work = spec.work.divisible().unwrap().clone();
            Arc::make_mut(&mut work).survey.order = Order::default();
            *old_job =
                Some(Arc::new(JobSpec { work: Work::Divisible(work), ..JobSpec::clone(&spec) }));
            Response::Rejected(different_job("old", "its order differs"))
        }
        Request::Submit(spec) | Request::SubmitToSeries(spec, _) => {
            Response::Job(new_status(spec).into())
        }
        Request::Status(_) => Response::Job(new_status(old_job.clone().unwrap()).into()),
        other => panic!("the client asked {other:?}"),
    }
}
