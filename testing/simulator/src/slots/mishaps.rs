//! Faults in pairs and at many moments, for jobs whose results are checked cell by cell.

use gridspan_model::{PartialId, workload::Victim};
use gridspan_protocol::recovery::{Inheritance, Resumption};
use rayon::prelude::*;

use super::*;

pub(super) fn counting(chunks: u64, chunk_s: f64) -> Submission {
    let exact = Some(CheckedJob::counting("job", chunks as usize));
    Submission { exact, ..job("job", chunks, chunk_s) }
}

/// What may befall a job while it runs.
#[derive(Clone, Copy, Debug)]
pub(super) enum Mishap {
    Loss(Victim, Option<usize>),
    Silence(usize),
    CancelAndResume,
}

impl World {
    /// Whether the job has ended with the right result. Panics if it has saved another.
    #[track_caller]
    pub(super) fn is_right_within(&mut self, limit_s: f64) -> Result<(), Outcome> {
        let outcome = self.outcome_within("job", limit_s);
        let Outcome::Saved(result) = outcome else { return Err(outcome) };
        let job = &self.jobs[0];
        let leaves = (0..job.work.chunks()).map(|at| (PartialId::leaf(at), Some(job.leaf(at, 0))));
        assert_eq!(result, job.blob(&job.combine(job.tree().root(), leaves.collect()).unwrap()));
        Ok(())
    }

    pub(super) fn suffer(&mut self, mishap: Mishap) {
        match mishap {
            Mishap::Loss(what, site) => {
                let victims = self.victims(what, site.map(|it| self.topology.sites[it].name), None);
                self.kill_all(victims, Death::Killed, None, Some(seconds(2.0)));
            }
            Mishap::Silence(site) => {
                let victims = [Role::Gateway, Role::Node].map(|role| self.at(site, role));
                self.pause_all(victims.concat(), Some(seconds(6.0)));
            }
            Mishap::CancelAndResume => {
                let earlier = self.jobs[0].clone();
                self.ask(0, Request::Cancel("job".into()), |_, _| {});
                self.run_for(seconds(12.0));
                let Response::Job(status) = self.answer(Request::Status("job".into())) else {
                    panic!()
                };
                if status.outcome != Some(Outcome::Cancelled) {
                    return;
                }
                let on_disks = self.disks.values().flat_map(|disk| &disk.partials);
                let kept = on_disks.filter(|((owner, _), _)| *owner == status.job);
                let partials = kept.map(|(&(_, id), (_, it))| (id, it.inputs)).collect();
                let digests =
                    Vec::from_iter((0..earlier.work.chunks()).map(|it| earlier.input(it)));
                let inheritance =
                    Arc::new(Inheritance::new(status.job, partials, earlier.tree(), &digests));
                self.answer(Request::Resume(Resumption::new(status.spec, inheritance)));
            }
        }
    }
}

/// Plays every pair of mishaps, at five distances. `play` is given what inflicts them.
pub(super) fn under_every_pair(
    play: impl Fn(&dyn Fn(&mut World)) + Sync + std::panic::RefUnwindSafe,
) {
    use Mishap::*;
    let mishaps = [
        Loss(Victim::Scheduler, None),
        Loss(Victim::Leader, Some(1)),
        Loss(Victim::Leader, Some(2)),
        Loss(Victim::Nodes, Some(1)),
        Silence(1),
        Silence(2),
        CancelAndResume,
    ];
    let pairs = mishaps.into_iter().flat_map(|first| mishaps.map(|second| [first, second]));
    let cases = Vec::from_iter(pairs.flat_map(|pair| (1..6).map(move |halves| (pair, halves))));
    let failures = cases.into_par_iter().filter_map(|(pair, halves)| {
        let inflict = |world: &mut World| {
            for mishap in pair {
                world.run_for(seconds(0.5 * f64::from(halves)));
                world.suffer(mishap);
            }
            world.submit_and_wait(0, world.jobs[0].clone());
        };
        let case = format!("{pair:?}, {halves} half seconds apart");
        std::panic::catch_unwind(|| play(&inflict)).is_err().then_some(case)
    });
    assert_eq!(failures.collect::<Vec<_>>(), [""; 0]);
}

#[test]
fn no_two_mishaps_let_a_site_whose_attempts_fail_spoil_or_fail_a_job() {
    for breaks_at_s in [0.0, 4.0] {
        under_every_pair(|inflict| {
            let mut world = consortium(&[2; 3], 1);
            counting(60, 2.0).leave(&mut world);
            world.run_for(seconds(breaks_at_s));
            world.alter(2, |machine| machine.kernels_fail = true);
            inflict(&mut world);
            assert_eq!(world.is_right_within(120.0), Ok(()));
        });
    }
}
