//! When a submission is refused and when its outcome is unknown.

use std::sync::Mutex;

use gridspan_client::{Error, JobOptions};
use gridspan_model::job::{Input, Listing, Run, SiteFile};
use gridspan_protocol::{
    client_api::{ApiError, ApiRequest, Inspected},
    request::{Request, Response},
};
use gridspan_transport::{Stream, heartbeat, wire};
use tokio::io::AsyncWriteExt;

use crate::with_gateway;

/// Given how many submissions came before this request. `None` hangs up without a word.
type Script = fn(&Request, usize) -> Option<Response>;

fn no_majority() -> Option<Response> {
    Some(Response::Unavailable { leader: None, why: "no majority".into() })
}

#[tokio::test]
async fn without_a_confirmation_nothing_is_proposed() {
    let (error, submissions) = submit(|_, _| no_majority()).await;
    assert_eq!((error.exit_code(), submissions), (3, 0));
}

#[tokio::test]
async fn a_proposal_that_surely_did_not_leave_is_a_refusal() {
    let (error, submissions) = submit(|request, earlier| match (request, earlier) {
        (Request::Confirm, 0) => Some(Response::Confirmed),
        _ => no_majority(),
    })
    .await;
    assert_eq!((error.exit_code(), submissions), (3, 1));
}

#[tokio::test]
async fn no_refusal_follows_a_proposal_that_may_have_left() {
    let (error, submissions) = submit(|request, earlier| match (request, earlier) {
        (Request::Confirm, 0) => Some(Response::Confirmed),
        (Request::Submit(_), 0) => None,
        _ => no_majority(),
    })
    .await;
    assert_eq!(error.exit_code(), 4);
    assert!(error.to_string().contains("retry with --id job-"), "{error}");
    assert!(submissions > 1);
}

async fn submit(script: Script) -> (Error, usize) {
    let submissions = Mutex::new(0);
    let client_api = async |stream| answer(stream, script, &submissions).await;
    let words = "--input survey --split file --reduce concat -- cat".split(' ').map(String::from);
    let job = JobOptions::from_words(words).unwrap().check().unwrap();
    let error =
        with_gateway(client_api, async |client| client.submit(&job).await).await.unwrap_err();
    (error, submissions.into_inner().unwrap())
}

async fn answer(
    mut stream: Stream,
    script: Script,
    submissions: &Mutex<usize>,
) -> std::io::Result<()> {
    match wire::read(&mut stream).await? {
        ApiRequest::Inspect(what) => {
            let file = SiteFile { site: what.site, path: what.pattern, bytes: 1, stamp: 0 };
            let input = Input { file, header_bytes: 0, runs: vec![Run { bytes: 1, repeat: 1 }] };
            heartbeat::answer_in_bulk(&mut stream, async {
                Ok::<_, ApiError>(Inspected {
                    listing: Listing::from_iter([input]),
                    ..Inspected::default()
                })
            })
            .await?;
        }
        ApiRequest::Scheduler(request) => {
            let earlier = *submissions.lock().unwrap();
            *submissions.lock().unwrap() += usize::from(matches!(request, Request::Submit(_)));
            let Some(response) = script(&request, earlier) else { return Ok(()) };
            heartbeat::answer(&mut stream, async { Ok::<_, ApiError>(response) }).await?;
        }
        other => panic!("the client asked {other:?}"),
    }
    stream.shutdown().await
}
