//! The one way to try again: after a pause that grows ([`Backoff`]), or at the next provider
//! ([`hedge`]).

use std::{io, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::{sleep, timeout};

/// Most failures are races that are over at once, such as a peer that has yet to hear of a job.
const FIRST_PAUSE: Duration = Duration::from_millis(4);
/// Well under an election, so that what waits for one goes on soon after it.
const LONGEST_PAUSE: Duration = Duration::from_millis(400);

/// The pauses between the attempts at one thing. Each is twice the last, up to a limit.
pub struct Backoff {
    next: Duration,
    longest: Duration,
}

impl Default for Backoff {
    fn default() -> Self {
        Self::between(FIRST_PAUSE, LONGEST_PAUSE)
    }
}

impl Backoff {
    /// For attempts that cost too much to be made as often as the default would.
    pub fn between(first: Duration, longest: Duration) -> Self {
        Self { next: first, longest }
    }

    /// A pause is shortened at random, so that a site's hosts do not all try at the same moment.
    pub async fn pause(&mut self) {
        sleep(self.next.mul_f64(rand::random_range(0.5..1.0))).await;
        self.next = self.longest.min(self.next * 2);
    }

    /// Tries until an attempt succeeds, or fails with an error that is not transient.
    pub async fn retry_if<T, E, F: Future<Output = Result<T, E>>>(
        mut self,
        mut attempt: impl FnMut() -> F,
        mut is_transient: impl FnMut(&E) -> bool,
    ) -> Result<T, E> {
        loop {
            match attempt().await {
                Err(error) if is_transient(&error) => {}
                outcome => return outcome,
            }
            self.pause().await;
        }
    }
}

/// [`Backoff::retry_if`] with the default pauses.
pub async fn retry_if<T, E, F: Future<Output = Result<T, E>>>(
    attempt: impl FnMut() -> F,
    is_transient: impl FnMut(&E) -> bool,
) -> Result<T, E> {
    Backoff::default().retry_if(attempt, is_transient).await
}

/// Tries until an attempt succeeds.
pub async fn retry<T, E, F: Future<Output = Result<T, E>>>(attempt: impl FnMut() -> F) -> T {
    retry_if(attempt, |_| true).await.ok().expect("every error is transient")
}

/// Asks as few of the `providers` as it can, in their order, until those that have answered are
/// enough. It brings in the next one whenever one fails, or none has answered for `patience`. The
/// error is the last provider's.
pub async fn hedge<P: Copy + PartialEq, T, F: Future<Output = io::Result<T>>>(
    providers: impl IntoIterator<Item = P>,
    patience: Duration,
    is_enough: impl Fn(&[P]) -> bool,
    ask: impl Fn(P) -> F,
) -> io::Result<Vec<T>> {
    let (mut untried, mut requests) = (providers.into_iter(), FuturesUnordered::new());
    // The candidates are those that have answered, or still may.
    let (mut candidates, mut answered, mut answers) = (Vec::new(), Vec::new(), Vec::new());
    let (mut trouble, mut is_overdue) = (io::Error::other("there is nobody to ask"), false);
    while !is_enough(&answered) {
        while (std::mem::take(&mut is_overdue) || !is_enough(&candidates))
            && let Some(provider) = untried.next()
        {
            candidates.push(provider);
            let request = ask(provider);
            requests.push(async move { (provider, request.await) });
        }
        if !is_enough(&candidates) {
            return Err(trouble);
        }
        match timeout(patience, requests.next()).await {
            Ok(Some((provider, Ok(answer)))) => {
                answered.push(provider);
                answers.push(answer);
            }
            Ok(Some((provider, Err(error)))) => {
                candidates.retain(|&other| other != provider);
                trouble = error;
            }
            Ok(None) => unreachable!("the candidates are enough, and not all have answered"),
            Err(_) => is_overdue = true,
        }
    }
    Ok(answers)
}

/// [`hedge`] for one answer.
pub async fn first<P: Copy + PartialEq, T, F: Future<Output = io::Result<T>>>(
    providers: impl IntoIterator<Item = P>,
    patience: Duration,
    ask: impl Fn(P) -> F,
) -> io::Result<T> {
    Ok(hedge(providers, patience, |some| !some.is_empty(), ask).await?.remove(0))
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    #[tokio::test]
    async fn a_provider_that_fails_or_is_silent_brings_in_one_more_and_no_others_are_asked() {
        let asked = RefCell::new(Vec::new());
        let ask = |provider| {
            asked.borrow_mut().push(provider);
            async move {
                match provider {
                    0 => std::future::pending().await,
                    1 => Err(io::Error::other("down")),
                    _ => Ok(provider),
                }
            }
        };
        let patience = Duration::from_millis(10);
        assert_eq!(hedge(0..9, patience, |some| some.len() >= 2, ask).await.unwrap(), [2, 3]);
        assert_eq!(*asked.borrow(), [0, 1, 2, 3]);
        assert_eq!(first([1], patience, ask).await.unwrap_err().to_string(), "down");
    }
}
