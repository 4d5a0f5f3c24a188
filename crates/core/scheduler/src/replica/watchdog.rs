//! Says why a job shows no progress. It reads only what users are told, and decides nothing, so it
//! also notices a job that the scheduler itself believes to be well.

use std::{collections::BTreeMap, time::Duration};

use gridspan_model::{
    JobId, Network, Time,
    status::{Progress, Stall},
};

/// How long a job may show no progress before it is explained.
const STALL_TIME: Duration = Duration::from_secs(60);
/// A chunk is taken for hung after this many times the usual time. Costly stretches of a survey
/// reach twenty times the mean.
const HUNG_FACTOR: f64 = 30.0;
/// A link that is this full carries bulk data, and not just heartbeats.
const BUSY_LINK: f64 = 0.25;

/// When each open job last moved.
#[derive(Default)]
pub struct Watchdog {
    jobs: BTreeMap<JobId, Watch>,
    /// When any job last had a chunk or a rank running.
    last_computing: Time,
    /// When a link last carried bulk data.
    last_transfer: Time,
}

struct Watch {
    /// The chunks computed and saved. Only a new best counts, since lost work is computed again.
    best: (u64, u64),
    since: Time,
    /// A chunk's time at the slowest site, before the stall could raise the estimates.
    usual_s: Option<f64>,
}

impl Watchdog {
    pub fn observe<'a>(
        &mut self,
        now: Time,
        network: &Network,
        open: impl Iterator<Item = (JobId, &'a Progress)>,
    ) {
        let mut links = network.links.iter();
        if links.any(|it| it.used.bytes_per_second > BUSY_LINK * it.capacity.bytes_per_second) {
            self.last_transfer = now;
        }
        let mut earlier = std::mem::take(&mut self.jobs);
        for (job, progress) in open {
            let mut watch =
                earlier.remove(&job).unwrap_or(Watch { best: (0, 0), since: now, usual_s: None });
            // Outputs that wait for evidence are progress too, though they do not count as computed.
            let outputs = progress.sites.iter().map(|site| site.chunks).sum();
            let computed = progress.computed.max(outputs);
            let best = (watch.best.0.max(computed), watch.best.1.max(progress.saved));
            // Nothing shows how far a running MPI program has come.
            let has_ranks = progress.mpi.is_some() && progress.waiting_for.is_none();
            if best != watch.best || has_ranks {
                watch = Watch { best, since: now, usual_s: None };
            }
            let timed = progress.sites.iter().filter(|site| site.chunks > 0);
            watch.usual_s =
                watch.usual_s.or(timed.filter_map(|site| site.chunk_s).reduce(f64::max));
            if has_ranks || running(progress) > 0 {
                self.last_computing = now;
            }
            self.jobs.insert(job, watch);
        }
    }

    pub fn stall(&self, now: Time, job: JobId, progress: &Progress) -> Option<Stall> {
        let &Watch { since, usual_s, .. } = self.jobs.get(&job)?;
        let lasted = Some(now - since).filter(|&it| it >= STALL_TIME)?;
        let for_s = lasted.as_secs_f64();
        let is_recent = |at: Time| now - at < STALL_TIME / 2;
        let (running, unsaved) =
            (running(progress), progress.chunks.saturating_sub(progress.saved));
        let (is_alarm, why) = match (&progress.waiting_for, usual_s) {
            (Some(why), _) => (!progress.is_queued, why.clone()),
            (_, Some(usual_s)) if running > 0 && for_s > HUNG_FACTOR * usual_s => (
                true,
                format!(
                    "chunks are still running at {}, and earlier ones took {usual_s:.1} s: \
                     the kernel may hang; see `gridspan logs`, and --chunk-timeout",
                    busy_sites(progress)
                ),
            ),
            _ if running > 0 => {
                (false, format!("chunks are still running at {}", busy_sites(progress)))
            }
            _ if progress.computed == progress.chunks && unsaved == 0 => {
                (false, "the replicas are writing the result".into())
            }
            _ if progress.computed == progress.chunks => (
                !is_recent(self.last_transfer),
                format!("the outputs of {unsaved} chunks have yet to reach the replicas"),
            ),
            _ if is_recent(self.last_computing) => (false, "other jobs have the nodes".into()),
            _ if is_recent(self.last_transfer) => {
                (false, "its files or chunks are still crossing the links".into())
            }
            _ => (true, "no site has started a chunk, though nodes and links are idle".into()),
        };
        Some(Stall { for_s, why, is_alarm })
    }
}

fn running(progress: &Progress) -> u64 {
    progress.sites.iter().map(|site| site.busy_slots).sum()
}

fn busy_sites(progress: &Progress) -> String {
    let busy = progress.sites.iter().filter(|site| site.busy_slots > 0);
    busy.map(|site| site.site.to_string()).collect::<Vec<_>>().join(", ")
}

#[cfg(test)]
mod tests {
    use gridspan_model::status::SiteProgress;

    use super::*;

    /// What is said of a job that has stood like this for so many seconds.
    fn verdict(seconds: u64, change: impl Fn(&mut Progress)) -> Option<(bool, String)> {
        let site = SiteProgress {
            site: "oslo".parse().unwrap(),
            slots: 3,
            set_aside: None,
            busy_slots: 0,
            chunks: 1,
            unsaved: 0,
            planned: 9,
            chunk_s: None,
            started_s: None,
            finished_s: None,
            forecast_s: None,
        };
        let mut progress = Progress { chunks: 9, sites: vec![site], ..Progress::default() };
        change(&mut progress);
        let (mut watchdog, end) = (Watchdog::default(), Time(Duration::from_secs(seconds)));
        for now in [Time::default(), end] {
            watchdog.observe(now, &Network::default(), [(JobId(1), &progress)].into_iter());
        }
        watchdog.stall(end, JobId(1), &progress).map(|stall| (stall.is_alarm, stall.why))
    }

    #[test]
    fn every_standstill_is_explained_after_a_minute_and_only_a_fault_is_an_alarm() {
        let is_alarm = |seconds, change: fn(&mut Progress)| verdict(seconds, change).unwrap().0;
        assert_eq!(verdict(59, |_| {}), None);
        assert!(is_alarm(60, |_| {}));
        assert!(is_alarm(60, |it| it.waiting_for = Some("the input is out of reach".into())));
        assert!(!is_alarm(60, |it| (it.waiting_for, it.is_queued) = (Some("others".into()), true)));
        assert!(!is_alarm(3600, |it| it.sites[0].busy_slots = 3));
        let paced: fn(&mut Progress) =
            |it| (it.sites[0].busy_slots, it.sites[0].chunk_s) = (3, Some(10.0));
        assert!(!is_alarm(200, paced));
        assert!(is_alarm(400, paced));
        assert!(is_alarm(60, |it| it.computed = 9));
        assert_eq!(verdict(3600, |it| it.mpi = Some(Default::default())), None);
    }
}
