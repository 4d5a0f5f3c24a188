//! Measures how fast each site ran a program's ranks, and finds that again for the program's next job.

use std::{collections::BTreeMap, path::Path, time::Duration};

use gridspan_catalog::{Class, View};
use gridspan_model::{
    Peer, Site,
    job::Work,
    mpi::{Mpi, Pace},
};
use gridspan_protocol::gang::Waiting;

/// Ranks that computed for less than this differ by chance more than by their nodes' speeds.
const LEAST_TELLING_TIME: Duration = Duration::from_secs(1);

/// If a site's quickest rank needed less than this part of its slowest one's time, the program does
/// not divide its work equally, and its times say nothing of speeds.
const LEAST_EVENNESS: f64 = 0.5;

/// A measurement is looked for among so many of the user's latest jobs, if they are no older than this.
const SEARCHED_JOBS: usize = 200;
const LIFETIME: Duration = Duration::from_secs(14 * 24 * 3600);

/// `None` unless the job had several sites, and each has timed its ranks.
pub fn measure(ranks: u32, sites: &BTreeMap<Site, Waiting>) -> Option<Pace> {
    if sites.len() < 2 || sites.values().any(|site| site.elapsed.is_zero()) {
        return None;
    }
    let all: Waiting = sites.values().copied().sum();
    let is_even = |site: &Waiting| site.least_busy >= site.most_busy.mul_f64(LEAST_EVENNESS);
    let has_grounds = all.most_busy >= LEAST_TELLING_TIME && sites.values().all(is_even);
    let busy = |site: &Waiting| if has_grounds { site.most_busy } else { all.most_busy };
    Some(Pace {
        ranks,
        busy: sites.iter().map(|(&name, site)| (name, busy(site))).collect(),
        communication: all.least_waited,
        rank_memory_bytes: all.most_memory_bytes,
    })
}

/// Of the user's recent jobs of this program, the one that measured the most of these sites, and of
/// those the latest. So a job that leaves a slow site out does not make the next one forget it.
pub fn recall(view: View, user: Peer, work: &Mpi, sites: &[Site]) -> Option<Pace> {
    let latest = view.catalog.of_class(Class::Of(user)).rev().take(SEARCHED_JOBS);
    let paces = Vec::from_iter(latest.filter_map(|(_, entry)| {
        let Work::Mpi(earlier) = &entry.spec.work else { return None };
        let pace = entry.ending.as_ref()?.job_record.progress.mpi.as_ref()?.pace.as_ref()?;
        let is_recent = view.wall_clock.saturating_sub(entry.spec.submitted_at) < LIFETIME;
        (is_recent && program(earlier) == program(work)).then_some(pace)
    }));
    let known = |pace: &Pace| sites.iter().filter(|site| pace.busy.contains_key(site)).count();
    let widest = paces.iter().rev().max_by_key(|pace| known(pace))?;
    let rank_memory_bytes = paces.iter().map(|pace| pace.memory_on(widest.ranks)).max()?;
    (known(widest) > 0).then(|| Pace { rank_memory_bytes, ..Pace::clone(widest) })
}

/// What two jobs of one program have in common: the folder, the first word, the first file that an
/// argument names, such as a script, and what each rank takes. Other arguments may differ.
fn program(work: &Mpi) -> impl PartialEq {
    let is_file = |word: &&String| {
        work.pins.contains_key(Path::new(word)) || work.files.contains_key(Path::new(word))
    };
    let script = work.command.iter().skip(1).find(is_file);
    (&work.directory, work.command.first(), script, work.needs.cpus, work.needs.gpus)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sites_count_as_unequal_only_if_their_ranks_were_busy_for_long_and_alike() {
        let measured = |milliseconds: [(u64, u64); 2]| {
            let waiting = |(least, most)| Waiting {
                elapsed: Duration::from_secs(10),
                least_busy: Duration::from_millis(least),
                most_busy: Duration::from_millis(most),
                ..Waiting::default()
            };
            let sites = ["a", "b"].map(|name| name.parse().unwrap()).into_iter();
            let pace = measure(4, &sites.zip(milliseconds.map(waiting)).collect()).unwrap();
            Vec::from_iter(pace.busy.values().map(Duration::as_millis))
        };
        assert_eq!(measured([(5900, 6000), (1900, 2000)]), [6000, 2000]);
        assert_eq!(measured([(59, 60), (19, 20)]), [60, 60]);
        // Rank 0 does more than the others.
        assert_eq!(measured([(2000, 6000), (1900, 2000)]), [6000, 6000]);
    }
}
