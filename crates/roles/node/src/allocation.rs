//! When this node's allocation ends, as its operator or Slurm says, and when it is given back sooner.

use std::{env, ffi::OsString, process::Stdio, time::Duration};

use tokio::{
    process::Command,
    sync::watch,
    time::{Instant, sleep, timeout},
};

use super::{
    Context, Options,
    notice::{self, Notice},
};

/// A chunk that was dispatched just before its site was drained arrives within this time.
const DRAINED_PATIENCE: Duration = Duration::from_secs(2);

/// Slurm's controller serves a whole centre, so it is asked more often only as the end comes near.
const SHORTEST_PAUSE: Duration = Duration::from_secs(10);
const LONGEST_PAUSE: Duration = Duration::from_secs(600);
const SLURM_PATIENCE: Duration = Duration::from_secs(10);

/// A node that has been given notice is not told for how long. It promises its leader only this.
const ANY_MOMENT: Duration = Duration::from_millis(1);

/// A node leaves so long before Slurm's grace time ends, to remove its key and its files.
const TIDYING_TIME: Duration = Duration::from_secs(5);

/// When the node is to leave at the latest, if there is such a time.
pub type End = watch::Receiver<Option<Instant>>;

/// The time limit is the operator's. Otherwise Slurm is asked, and asked again since limits can
/// change. A node that is stopped leaves when its grace is over.
pub async fn follow(options: &Options, mut notice: watch::Receiver<Notice>) -> End {
    let Options { time_limit, leave_early, grace, .. } = *options;
    let end_after =
        move |left: Duration| Instant::now().checked_add(left.saturating_sub(leave_early));
    let job = env::var("SLURM_JOB_ID").ok();
    let limited_job = job.clone().filter(|_| time_limit.is_none());
    let left = match &limited_job {
        Some(job) => ask_slurm(job, "all").await.flatten(),
        None => time_limit,
    };
    let (sender, end) = watch::channel(left.and_then(end_after));
    tokio::spawn(async move {
        let follow_limit = async {
            while let Some(job) = &limited_job {
                let left = sender.borrow().map_or(Duration::MAX, |end| end - Instant::now());
                sleep((left / 4).clamp(SHORTEST_PAUSE, LONGEST_PAUSE)).await;
                if let Some(left) = ask_slurm(job, "all").await {
                    sender.send_replace(left.and_then(end_after));
                }
            }
            std::future::pending().await
        };
        tokio::select! {
            () = follow_limit => {}
            _ = notice.wait_for(|&level| level == Notice::Stopping) => {}
        }
        let (stopped_at, limit) = (Instant::now(), *sender.borrow());
        let allow =
            |time| sender.send_replace(limit.into_iter().chain(stopped_at.checked_add(time)).min());
        allow(grace);
        // A job that is being preempted runs on until its grace time is over. A cancelled one does not.
        if let Some(job) = job
            && let Some(Some(left)) = ask_slurm(&job, "running").await
        {
            tracing::info!(?left, "Slurm gives it time to finish its chunks");
            allow(grace.max(left.saturating_sub(TIDYING_TIME)));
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
    end.borrow().map(|end| end - Instant::now())
}

/// The time on which the node's leader may count.
pub fn promised_time(context: &Context, end: &End) -> Option<Duration> {
    time_left(end).into_iter().chain(notice::is_given(context).then_some(ANY_MOMENT)).min()
}

/// `None` without an answer for a job in these `states`, and `Some(None)` for an allocation with no limit.
async fn ask_slurm(job: &str, states: &str) -> Option<Option<Duration>> {
    let mut squeue = squeue(env::vars_os());
    squeue.args(["--noheader", "--format=%A %L", "--states", states, "--jobs", job]);
    let output = timeout(SLURM_PATIENCE, squeue.output()).await.ok().and_then(Result::ok);
    let answer = output.and_then(|output| time_of(job, &String::from_utf8_lossy(&output.stdout)));
    if answer.is_none() {
        tracing::warn!(job, "squeue does not say when the allocation ends");
    }
    answer
}

/// An allocation inherits its submitter's variables, whose filters for `squeue` may hide this very job.
fn squeue(variables: impl Iterator<Item = (OsString, OsString)>) -> Command {
    let kept = variables.filter(|(name, _)| !name.as_encoded_bytes().starts_with(b"SQUEUE_"));
    let mut squeue = Command::new("squeue");
    squeue.env_clear().envs(kept).stdin(Stdio::null()).kill_on_drop(true);
    squeue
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
    fn squeue_gets_none_of_the_submitters_filters() {
        let variables = ["SQUEUE_PARTITION", "SLURM_CONF"].map(|name| (name.into(), "x".into()));
        let squeue = squeue(variables.into_iter());
        assert_eq!(
            Vec::from_iter(squeue.as_std().get_envs().map(|(name, _)| name)),
            ["SLURM_CONF"]
        );
    }

    #[test]
    fn slurms_times_are_read() {
        let seconds = |text| parse(text).map(|time| time.map(|it| it.as_secs()));
        assert_eq!(seconds("1:05"), Some(Some(65)));
        assert_eq!(seconds("2-03:00:01"), Some(Some(183_601)));
        assert_eq!([seconds("UNLIMITED"), seconds("INVALID")], [Some(None), None]);
    }
}
