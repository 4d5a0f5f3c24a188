//! A client never takes another job of the same id for its own.

use std::{io, pin::pin, sync::Mutex};

use gridspan_client::{Client, Error, JobOptions, JobStatus, Outcome, ValidJob};
use gridspan_model::{JobId, SubmissionId, job::JobSpec};
use gridspan_protocol::{
    client_api::{ApiError, ApiRequest},
    request::{Request, Response},
};
use gridspan_transport::{Stream, heartbeat, wire};
use tokio::{io::AsyncWriteExt, sync::Notify};

use crate::{new_status, with_gateway};

/// A consortium with room for one job.
#[derive(Default)]
struct Scheduler {
    job: Mutex<Option<JobStatus>>,
    /// The answer to the first submission is lost.
    hangs_up: bool,
    /// The job is resumed just before a removal arrives.
    resumes: bool,
    submitted: Notify,
}

#[tokio::test]
async fn a_later_job_of_the_same_id_is_not_awaited_cancelled_or_removed() {
    let scheduler = Scheduler::default();
    let call = async |client: Client| {
        let own = client.submit(&job()).await.unwrap().status;
        let spec = JobSpec { submission: Some(SubmissionId(0)), ..JobSpec::clone(&own.spec) };
        let later = JobStatus { job: JobId(2), began_as: JobId(2), spec: spec.into(), ..own };
        *scheduler.job.lock().unwrap() = Some(later.clone());
        assert!(matches!(client.cancel_submitted("night").await, Err(Error::Failed(_))));
        assert_eq!(scheduler.outcome(), None);
        *scheduler.job.lock().unwrap() =
            Some(JobStatus { outcome: Some(Outcome::Cancelled), ..later });
        assert!(matches!(client.watch("night", |_| {}).await, Err(Error::Failed(_))));
        assert!(matches!(client.remove("night").await, Err(Error::Failed(_))));
    };
    with_gateway(async |stream| scheduler.answer(stream).await, call).await;
}

#[tokio::test]
async fn a_removal_fails_if_the_job_is_resumed_meanwhile() {
    let scheduler = Scheduler { resumes: true, ..Scheduler::default() };
    let call = async |client: Client| {
        client.submit(&job()).await.unwrap();
        client.remove("night").await
    };
    let outcome = with_gateway(async |stream| scheduler.answer(stream).await, call).await;
    assert!(matches!(outcome, Err(Error::Failed(_))), "{outcome:?}");
}

#[tokio::test]
async fn a_client_that_has_submitted_nothing_cancels_nothing() {
    let scheduler = Scheduler::default();
    let client_api = async |stream| scheduler.answer(stream).await;
    with_gateway(client_api, async |client| client.submit(&job()).await).await.unwrap();
    let call = async |client: Client| {
        client.stop_submitting().await;
        client.cancel_submitted("night").await
    };
    assert_eq!(with_gateway(client_api, call).await, Ok(false));
    assert_eq!(scheduler.outcome(), None);
}

#[tokio::test]
async fn a_submission_that_is_on_its_way_is_followed_up_and_cancelled() {
    let scheduler = Scheduler { hangs_up: true, ..Scheduler::default() };
    let call = async |client: Client| {
        let job = job();
        let mut submitting = pin!(client.submit(&job));
        let stop = async {
            scheduler.submitted.notified().await;
            client.stop_submitting().await;
        };
        tokio::select! {
            () = stop => {}
            _ = &mut submitting => {}
        }
        client.cancel_submitted("night").await
    };
    assert_eq!(with_gateway(async |stream| scheduler.answer(stream).await, call).await, Ok(true));
    assert_eq!(scheduler.outcome(), Some(Outcome::Cancelled));
}

fn job() -> ValidJob {
    let words = "--id night --tasks 1 --reduce concat -- cat".split(' ').map(String::from);
    JobOptions::from_words(words).unwrap().check().unwrap()
}

impl Scheduler {
    fn outcome(&self) -> Option<Outcome> {
        self.job.lock().unwrap().clone()?.outcome
    }

    async fn answer(&self, mut stream: Stream) -> io::Result<()> {
        let ApiRequest::Scheduler(request) = wire::read(&mut stream).await? else {
            panic!("not for the scheduler")
        };
        let Some(response) = self.respond(request) else { return Ok(()) };
        heartbeat::answer(&mut stream, async { Ok::<_, ApiError>(response) }).await?;
        stream.shutdown().await
    }

    fn respond(&self, request: Request) -> Option<Response> {
        let mut job = self.job.lock().unwrap();
        match (request, &mut *job) {
            (Request::Confirm, _) => return Some(Response::Confirmed),
            (Request::Submit(spec), None) => {
                *job = Some(new_status(spec));
                self.submitted.notify_one();
                if self.hangs_up {
                    return None;
                }
            }
            (Request::CancelJob(_, meant), Some(job)) if meant == job.job => {
                job.outcome = Some(Outcome::Cancelled);
            }
            (Request::RemoveJob(..), Some(job)) if self.resumes => {
                job.job = JobId(2);
                job.began_as = JobId(2);
                return Some(Response::Removed);
            }
            (Request::RemoveJob(..), _) => return Some(Response::Removed),
            _ => {}
        }
        Some(job.clone().map_or(Response::NoSuchJob, |it| Response::Job(it.into())))
    }
}
