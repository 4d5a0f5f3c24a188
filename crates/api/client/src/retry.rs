//! Retries: which requests are repeated, for how long, and whether giving up is a refusal or an
//! unknown outcome.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use gridspan_protocol::{
    client_api::ApiRequest,
    request::{NODES_ARE_AWAY, Request, Response, STILL_COPYING},
};
use gridspan_transport::heartbeat;
use tokio::time::{Instant, sleep, timeout_at};

use crate::{Client, Error};

/// Outlasts the death of every leader at once (6 s), and still gives a refusal within 10 s.
pub(crate) const RETRY_TIMEOUT: Duration = Duration::from_secs(8);

/// An attempt that begins this early is left to its gateway. That gives up in 5 s if the scheduler is
/// out of reach, so the refusal still comes in time, and otherwise waits for a slow answer.
const EARLY_ATTEMPT: Duration = Duration::from_secs(3);

/// Between attempts, so that a dead gateway is not hammered.
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// An attempt that lasted this long was being served: a dead or frozen gateway is given up after at
/// most three silences (dialling, sending and listening).
const LONG_ATTEMPT: Duration = heartbeat::SILENCE.saturating_mul(3);

/// Limits the retries of work that always fails at its end, as it does on full disks.
const MAX_LONG_ATTEMPTS: u32 = 4;

/// How long a submission waits while the replicas copy its files from each other. It is less than an
/// upload's lease.
const COPYING_TIMEOUT: Duration = Duration::from_secs(10 * 60);

impl Client {
    pub(crate) async fn confirm(&self) -> Result<(), Error> {
        self.read(Request::Confirm).await.map(drop)
    }

    pub(crate) async fn read(&self, request: Request) -> Result<Response, Error> {
        self.retry_with_deadline(|| self.request(request.clone())).await.map_err(
            |error| match error {
                Error::Unavailable(why) | Error::Unknown(why) => refused(&why),
                other => other,
            },
        )
    }

    /// Makes a request that changes the log. Once one attempt may have been proposed, a later
    /// refusal is reported as an unknown outcome.
    pub(crate) async fn change(&self, request: Request) -> Result<Response, Error> {
        let mut deadline = Instant::now() + RETRY_TIMEOUT;
        let copying_deadline = Instant::now() + COPYING_TIMEOUT;
        let mut may_have_committed = false;
        loop {
            let attempt = timeout_at(deadline + RETRY_TIMEOUT, self.request(request.clone())).await;
            let error = match attempt.unwrap_or(Err(Error::Unknown("no answer came".into()))) {
                Ok(response) => return Ok(response),
                Err(error) => error,
            };
            if !may_have_committed && matches!(error, Error::Unknown(_)) {
                (may_have_committed, deadline) = (true, deadline + RETRY_TIMEOUT);
            }
            if matches!(&error, Error::Unavailable(why) if why == STILL_COPYING) {
                deadline = deadline.max(copying_deadline.min(Instant::now() + RETRY_TIMEOUT));
            }
            let is_given_up =
                error.wants_files_again() || !may_have_committed && self.is_stopping.load(Relaxed);
            if !error.is_transient() || is_given_up || Instant::now() >= deadline {
                return Err(match error {
                    _ if may_have_committed => {
                        Error::Unknown(format!("the outcome is unknown: {error}"))
                    }
                    Error::Unavailable(why) if !why.ends_with(NODES_ARE_AWAY) => refused(&why),
                    other => other,
                });
            }
            self.back_off().await;
            if !may_have_committed {
                let confirmed = timeout_at(deadline, self.confirm()).await;
                confirmed.unwrap_or_else(|_| match error.to_string() {
                    why if why.ends_with(NODES_ARE_AWAY) => Err(error),
                    why => Err(refused(&why)),
                })?;
            }
        }
    }

    /// Repeats an attempt that changes nothing. The time for that begins again after one that
    /// outlasted it, since the scheduler was in reach until then.
    async fn retry_with_deadline<T, F>(&self, attempt: impl Fn() -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let mut since = Instant::now();
        let mut starts = 0..MAX_LONG_ATTEMPTS;
        let mut last = Error::Unavailable("the scheduler does not answer".into());
        while since.elapsed() < RETRY_TIMEOUT {
            let outcome = match since.elapsed() < EARLY_ATTEMPT {
                true => Ok(attempt().await),
                false => timeout_at(since + RETRY_TIMEOUT, attempt()).await,
            };
            match outcome {
                Ok(Err(error)) if error.is_transient() => last = error,
                Ok(other) => return other,
                Err(_) => break,
            }
            if since.elapsed() > EARLY_ATTEMPT + LONG_ATTEMPT && starts.next().is_some() {
                since = Instant::now();
            }
            self.back_off().await;
        }
        Err(last)
    }

    /// Repeats long work that changes nothing, and that begins afresh each time.
    pub(crate) async fn retry_from_start<T, F>(&self, attempt: impl Fn() -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let mut starts = 0..MAX_LONG_ATTEMPTS;
        self.retry_while_progressing(attempt, |lasted| {
            lasted > LONG_ATTEMPT && starts.next().is_some()
        })
        .await
    }

    /// Repeats long work that carries on where it broke off, for as long as its `progress` changes.
    pub(crate) async fn retry_while_changing<T, F, P: PartialEq>(
        &self,
        attempt: impl Fn() -> F,
        progress: impl Fn() -> P,
    ) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let mut last = progress();
        self.retry_while_progressing(attempt, |_| std::mem::replace(&mut last, progress()) != last)
            .await
    }

    /// Repeats long work that changes nothing, until it has been failing for too long. That time
    /// begins again whenever an attempt `made_progress`, which is told how long it lasted.
    async fn retry_while_progressing<T, F>(
        &self,
        attempt: impl Fn() -> F,
        mut made_progress: impl FnMut(Duration) -> bool,
    ) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let mut failing_since = None;
        loop {
            let began = Instant::now();
            let why = match attempt().await {
                Err(Error::Unavailable(why) | Error::Unknown(why)) => why,
                other => return other,
            };
            if made_progress(began.elapsed()) {
                failing_since = None;
            }
            if failing_since.get_or_insert_with(Instant::now).elapsed() >= RETRY_TIMEOUT {
                return Err(Error::Unavailable(why));
            }
            self.back_off().await;
        }
    }

    pub(crate) async fn back_off(&self) {
        self.gateways.rotate();
        sleep(RETRY_PAUSE).await;
    }

    async fn request(&self, request: Request) -> Result<Response, Error> {
        reject_errors(self.gateways.call(&ApiRequest::Scheduler(request)).await?)
    }
}

pub(crate) fn reject_errors(response: Response) -> Result<Response, Error> {
    match response {
        Response::Unavailable { why, .. } => Err(Error::Unavailable(why)),
        Response::Unknown => Err(Error::Unknown("the scheduler stopped answering".into())),
        Response::Rejected(why) => Err(Error::Invalid(why)),
        response => Ok(response),
    }
}

fn refused(why: &str) -> Error {
    Error::Unavailable(format!(
        "refused, for want of a majority of the scheduler's replicas: {why}"
    ))
}
