//! Carries out a random schedule of overlapping faults on a lab. The seed fixes the faults, and not
//! the processes' timing.

use std::{
    path::Path,
    sync::atomic::Ordering::Relaxed,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, bail};
use gridspan_lab::{IoFault, Options, Status};
use gridspan_model::{
    Role,
    workload::{Action, Disk, Event, Victim},
};
use gridspan_nemesis::{Fault, Generator, Injection, Profile, Step, Trigger};
use rand::{Rng, seq::IndexedRandom};

use crate::{
    campaign::{self, Outcome, five_sites},
    phase::{PHASES, WatchedJob},
    profile::{OTHER_FAULTS, PARTITIONS, PROCESS_FAULTS},
    trial::Trial,
};

/// After the first one.
const FAULTS: usize = 6;
/// They then come about a second apart.
const WINDOW: Duration = Duration::from_secs(7);
/// One partition in four is joined at once by another, with its own sides, direction and end.
const SECOND_PARTITION: [bool; 4] = [true, false, false, false];

/// The first fault hits a phase of a watched job, and the rest come while users keep jobs running.
pub fn run(binary: &Path, seed: u64) -> Outcome {
    let options = options(binary, seed);
    let mut generator = Generator::new(seed, &options.topology);
    let first = generator.draw(PROCESS_FAULTS);
    let choices = &[PROCESS_FAULTS, PARTITIONS, OTHER_FAULTS].concat();
    let profile =
        Profile { choices, swarm: None, faults: FAULTS..=FAULTS, share_in_phases: 0.0, backups: 1 };
    let rest = generator.schedule(&profile, WINDOW);
    campaign::trial(options, |trial| {
        let mut injector = Injector {
            trial,
            has_lost_a_log: false,
            returning: Returning::Nobody,
            ends: Instant::now(),
        };
        let phase = PHASES[seed as usize % PHASES.len()];
        WatchedJob::inject_in(trial, phase, |leaders| injector.inject(&first, Some(leaders)))?;
        // Some steps take a while, so the schedule keeps its gaps and not its times.
        let mut previous = Duration::ZERO;
        for (trigger, step) in rest {
            let Trigger::At(time) = trigger else { bail!("only a watched job has phases") };
            thread::sleep(time - std::mem::replace(&mut previous, time));
            match step {
                Step::Inject(injection) => {
                    injector.inject(&injection, None)?;
                    match injection.fault {
                        Fault::Partition(_) if generator.one_of(&SECOND_PARTITION) => {
                            injector.inject(&generator.draw(PARTITIONS), None)
                        }
                        _ => Ok(()),
                    }
                }
                Step::BackUp => trial.lab.snapshot(),
            }?;
        }
        injector.outlast_faults();
        Ok(())
    })
}

/// A third of the labs have three replicas, and in a fifth a site's nodes share one host.
fn options(binary: &Path, seed: u64) -> Options {
    let mut options = Options { seed, ..five_sites(binary) };
    if seed % 3 == 2 {
        options.topology.sites.iter_mut().skip(1).step_by(2).for_each(|site| site.replicas = 0);
    }
    if seed % 5 == 4 {
        options.hosts = 1;
    }
    options
}

/// Injects what the generator has drawn, and keeps it within the fault model.
struct Injector<'a> {
    trial: &'a Trial,
    /// The fault model allows one such replica at a time.
    has_lost_a_log: bool,
    returning: Returning,
    /// When the last fault so far is undone.
    ends: Instant,
}

/// Which replicas may have yet to vote again.
#[derive(Clone, Copy, PartialEq)]
enum Returning {
    Nobody,
    WithLogs,
    WithoutLog,
}

impl Injector<'_> {
    fn inject(&mut self, injection: &Injection, leaders: Option<&Status>) -> Result<()> {
        match injection.fault {
            Fault::Kill(_) | Fault::Pause(_) => return self.hit_processes(injection, leaders),
            Fault::JumpClocks => self.jump_clocks(injection)?,
            Fault::FailSyncs => self.fail_syncs(injection)?,
            fault if injection.events.is_empty() => bail!("a lab cannot schedule `{fault}`"),
            _ => {
                let start = Instant::now();
                for event in &injection.events {
                    let due = Duration::from_secs_f64(event.at_s.unwrap_or(0.0));
                    thread::sleep(due.saturating_sub(start.elapsed()));
                    self.apply(event, None)?;
                }
            }
        }
        self.trial.count(injection.fault);
        Ok(())
    }

    fn hit_processes(&mut self, injection: &Injection, leaders: Option<&Status>) -> Result<()> {
        // Faults that are in force may have left no leader to be found.
        let looked_up = leaders.is_none().then(|| self.trial.lab.status().ok()).flatten();
        let leaders = leaders.or(looked_up.as_ref());
        let mut event = injection.events[0].clone();
        if let Action::Kill { what, site, .. } | Action::Pause { what, site, .. } =
            &mut event.action
        {
            let needs_leaders =
                matches!(what, Victim::Leader | Victim::Gateway | Victim::Scheduler);
            if needs_leaders && leaders.is_none() {
                (*what, *site) = (Victim::Replica, Some(injection.site));
            }
            let replicas = self.trial.hosts(Role::Replica);
            if *what == Victim::Replica && replicas.iter().all(|it| it.site != injection.site) {
                *what = Victim::Site;
            }
        }
        let mut has_waited = false;
        if let Action::Kill { what, disk, .. } = &mut event.action
            && matches!(what, Victim::Scheduler | Victim::Replica | Victim::Site | Victim::All)
        {
            disk.take_if(|_| self.has_lost_a_log);
            self.has_lost_a_log |= disk.is_some();
            // An old disk still has its log. Only one is spoilt in a trial, so its identity is alive.
            has_waited = self.make_way_for(match disk {
                None | Some(Disk::Old) => Returning::WithLogs,
                Some(Disk::Empty | Disk::Corrupt) => Returning::WithoutLog,
            })?;
        }
        self.apply(&event, leaders.filter(|_| !has_waited))?;
        self.trial.counts().add_action(&event.action);
        Ok(())
    }

    /// Of three replicas, one that restarts while another has lost its log rightly waits for an
    /// operator. So those two faults, and no others, are kept apart. Says whether that took a wait.
    fn make_way_for(&mut self, next: Returning) -> Result<bool> {
        let before = std::mem::replace(&mut self.returning, next);
        let clash = before != Returning::Nobody
            && [before, next].contains(&Returning::WithoutLog)
            && self.trial.hosts(Role::Replica).len() == 3;
        if clash {
            self.outlast_faults();
            self.trial.heal()?;
        }
        Ok(clash)
    }

    fn outlast_faults(&self) {
        let left = self.ends.saturating_duration_since(Instant::now());
        thread::sleep(left.max(Duration::from_secs(1)));
    }

    fn jump_clocks(&self, injection: &Injection) -> Result<()> {
        let mut random = injection.random();
        let role = *[Role::Replica, Role::Gateway, Role::Node].choose(&mut random).unwrap();
        let mut hosts = self.trial.hosts(role);
        hosts.retain(|_| random.random_bool(0.5));
        let seconds = *[-86_400, -600, 600, 86_400].choose(&mut random).unwrap();
        self.trial.fault_injection.offset_clocks(&hosts, seconds)
    }

    fn fail_syncs(&mut self, injection: &Injection) -> Result<()> {
        let replica = [*self.trial.hosts(Role::Replica).choose(&mut injection.random()).unwrap()];
        self.make_way_for(Returning::WithLogs)?;
        self.trial.may_crash.store(true, Relaxed);
        self.trial.fault_injection.start(&replica, IoFault::FailSyncs, "/", 0)?;
        thread::sleep(injection.lasting.unwrap_or_default());
        self.trial.fault_injection.stop(&replica)
    }

    fn apply(&mut self, event: &Event, leaders: Option<&Status>) -> Result<()> {
        self.trial.apply(event, leaders)?;
        let lasting = Duration::from_secs_f64(event.for_s.unwrap_or(0.0));
        self.ends = self.ends.max(Instant::now() + lasting);
        Ok(())
    }
}
