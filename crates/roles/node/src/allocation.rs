//! When this node's allocation ends, as its operator or Slurm says, and when it is given back sooner.

use std::{env, process::Stdio, time::Duration};

use tokio::{
    process::Command,
    signal::unix::{SignalKind, signal},
    sync::watch,
    time::{Instant, sleep, timeout},
};

use super::Context;

/// A chunk that was dispatched just before its site was drained arrives within this time.
const DRAINED_PATIENCE: Duration = Duration::from_secs(2);

/// Slurm's controller serves a whole centre, so it is asked more often only as the end comes near.
const SHORTEST_PAUSE: Duration = Duration::from_secs(10);
const LONGEST_PAUSE: Duration = Duration::from_secs(600);
const SLURM_PATIENCE: Duration = Duration::from_secs(10);

/// A node that has been given notice is not told for how long. It promises its leader only this.
const ANY_MOMENT: Duration = Duration::from_millis(1);

/// What a node knows of the end of its allocation.
pub struct End {
    /// The time at which it is to leave, if there is one.
    at: watch::Receiver<Option<Instant>>,
    /// SIGUSR1 has said that it will soon be stopped.
    has_notice: watch::Receiver<bool>,
}

pub async fn follow(limit: Option<Duration>, early: Duration) -> End {
    let mut notices = signal(SignalKind::user_defined1()).expect("any process may catch SIGUSR1");
    let (sender, has_notice) = watch::channel(false);
    tokio::spawn(async move {
        notices.recv().await;
        tracing::info!(
            "has been given notice, so it takes no more work and hands over its partials"
        );
        sender.send_replace(true);
    });
    End { at: follow_limit(limit, early).await, has_notice }
}

/// `limit` is the operator's. Otherwise Slurm is asked, and asked again since limits can change.
/// The node leaves `early` before either.
async fn follow_limit(
    limit: Option<Duration>,
    early: Duration,
) -> watch::Receiver<Option<Instant>> {
    let end_after = move |left: Duration| Instant::now().checked_add(left.saturating_sub(early));
    let Some(job) = env::var("SLURM_JOB_ID").ok().filter(|_| limit.is_none()) else {
        return watch::channel(limit.and_then(end_after)).1;
    };
    let (sender, end) = watch::channel(ask_slurm(&job).await.flatten().and_then(end_after));
    tokio::spawn(async move {
        loop {
            let left = sender.borrow().map_or(Duration::MAX, |end| end - Instant::now());
            sleep((left / 4).clamp(SHORTEST_PAUSE, LONGEST_PAUSE)).await;
            if let Some(left) = ask_slurm(&job).await {
                sender.send_replace(left.and_then(end_after));
            }
        }
    });
    end
}

/// Why a node that has had no work for so long should give its allocation back, if it should.
pub fn reason_to_leave(context: &Context, idle: Duration) -> Option<&'static str> {
    let has_allocation =
        context.options.time_limit.is_some() || env::var_os("SLURM_JOB_ID").is_some();
    // Jobs may be reading files that only this host has.
    let serves_files = !context.exports.is_empty();
    if !has_allocation || serves_files {
        return None;
    }
    let membership = context.fabric.credentials().membership();
    if membership.is_some_and(|it| it.draining.contains(&context.fabric.peer().site))
        && idle > DRAINED_PATIENCE
    {
        return Some("its site is drained");
    }
    let limit = context.home.config.node.idle_limit_s?;
    (idle.as_secs() >= limit).then_some("it has been idle for as long as its site allows")
}

pub fn time_left(end: &End) -> Option<Duration> {
    let left = end.at.borrow().map(|end| end - Instant::now());
    left.into_iter().chain(end.has_notice.borrow().then_some(ANY_MOMENT)).min()
}

/// `None` without an answer, and `Some(None)` for an allocation with no limit.
async fn ask_slurm(job: &str) -> Option<Option<Duration>> {
    let mut squeue = Command::new("squeue");
    squeue
        .args(["--noheader", "--format=%A %L", "--jobs", job])
        .stdin(Stdio::null())
        .kill_on_drop(true);
    let output = timeout(SLURM_PATIENCE, squeue.output()).await.ok().and_then(Result::ok);
    let answer = output.and_then(|output| time_of(job, &String::from_utf8_lossy(&output.stdout)));
    if answer.is_none() {
        tracing::warn!(job, "squeue does not say when the allocation ends");
    }
    answer
}

/// One element of an array has the array's own number, for which Slurm lists all the elements.
fn time_of(job: &str, listing: &str) -> Option<Option<Duration>> {
    let mut lines = listing.lines().filter_map(|line| line.trim().split_once(' '));
    parse(lines.find(|(number, _)| *number == job)?.1.trim())
}

/// From `[[DAYS-]HOURS:]MINUTES:SECONDS`.
fn parse(text: &str) -> Option<Option<Duration>> {
    if text == "UNLIMITED" {
        return Some(None);
    }
    let fields = text.rsplit([':', '-']).zip([1, 60, 3600, 86_400]);
    let seconds = fields.map(|(field, unit)| Some(u64::from(field.parse::<u32>().ok()?) * unit));
    seconds.sum::<Option<u64>>().map(|seconds| Some(Duration::from_secs(seconds)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_element_of_an_array_takes_its_own_time_and_not_a_siblings() {
        let listing = "71 0:55\n7 29:58\n72 UNLIMITED\n";
        assert_eq!(time_of("7", listing), Some(Some(Duration::from_secs(1798))));
        assert_eq!(time_of("8", listing), None);
    }

    #[test]
    fn slurms_times_are_read() {
        let seconds = |text| parse(text).map(|time| time.map(|it| it.as_secs()));
        assert_eq!(seconds("1:05"), Some(Some(65)));
        assert_eq!(seconds("2-03:00:01"), Some(Some(183_601)));
        assert_eq!([seconds("UNLIMITED"), seconds("INVALID")], [Some(None), None]);
    }
}
