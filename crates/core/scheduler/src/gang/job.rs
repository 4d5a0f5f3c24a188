//! What the scheduler decides about one MPI job.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use gridspan_catalog::{Command, Ending, View, tuning::SLOW_ROUND};
use gridspan_model::{
    JobId, Peer, Time,
    job::JobSpec,
    mpi::{Incarnation, MapBy, Mpi, MpiProgress, Part},
    status::{JobRecord, Note, NoteKind, Outcome},
};
use gridspan_protocol::gang::{
    EXPORT_CLOSED, FileSet, GangDirective, GangId, GangStatus, Launch, Leftovers, Record, Step,
    record,
};

use super::{
    advice::advice,
    availability::{AvailabilityTable, FRESHNESS, FreeSlots},
    balance::{Balance, Choice, Offer},
    incarnation::{LiveIncarnation, Verdict},
    pace, placement,
};
use crate::{scheduler::dismissals, stopwatch::Stopwatch};

/// Faults often come together. A restart waits this long, so that it is not placed on a node that
/// is about to fail too.
const RESTART_PAUSE: Duration = Duration::from_secs(2);
/// Outlasts a change of a site's leader, during which its nodes cannot be counted.
const COUNTING_TIME: Duration = Duration::from_secs(6);

/// Ends a program that takes a checkpoint and is killed at every start, and never gets further.
const MOST_RESTARTS: usize = 100;

/// Ends a program that always asks to be run again. Each run adds to the job's record in the log.
const MOST_RERUNS: usize = 1000;

/// A cancelled job whose ranks come no nearer to stopping for this long is disbanded. The
/// saving that follows takes as long as the links need.
const CANCELLING_TIME: Duration = Duration::from_secs(60);

/// A disbanded job ends after this long at the latest. Sites that are still saving go on with that.
const LEFTOVERS_TIME: Duration = Duration::from_secs(300);

/// One open MPI job, at the scheduler.
pub struct GangJob {
    id: JobId,
    spec: Arc<JobSpec>,
    work: Arc<Mpi>,
    run: Option<(Incarnation, LiveIncarnation)>,
    /// The incarnation that this scheduler has proposed to start.
    placed: Option<Incarnation>,
    waiting_since: Time,
    stopwatch: Stopwatch,
    /// When there was last a slot in reach for every rank, and whether there ever has been.
    fitted: Time,
    has_fitted: bool,
    /// The slots that it would take by speed of these, since that is too slow to work out in each round.
    balanced: Option<(Vec<Offer>, u32)>,
    /// It was accepted under an earlier scheduler, which may have seen it fit.
    is_inherited: bool,
    /// The gateways whose full disks have halted it, with the first and the latest such incarnation.
    full_gateways: BTreeMap<Peer, (Incarnation, Incarnation)>,
    /// Its restart cannot do without the site of one of those.
    needs_full_gateway: bool,
    /// It waits for sites or nodes to come back, and does not hold up the jobs behind it.
    stands_aside: bool,
    proposed: Option<(Time, Record)>,
    /// Since when it has been cancelled, with all its sites in reach.
    stopping_since: Option<Time>,
    cancellation_note: Option<Note>,
    /// Why its sites save their files apart.
    disbanded_for: Option<String>,
    disbanded_at: Option<Time>,
    pub job_record: JobRecord,
}

impl GangJob {
    pub fn new(
        now: Time,
        id: JobId,
        spec: Arc<JobSpec>,
        work: Arc<Mpi>,
        is_inherited: bool,
    ) -> Self {
        let (run, placed, proposed, stopping_since, job_record) = Default::default();
        Self {
            id,
            spec,
            work,
            run,
            placed,
            waiting_since: now,
            stopwatch: Stopwatch::default(),
            fitted: now,
            has_fitted: false,
            balanced: None,
            is_inherited,
            full_gateways: BTreeMap::new(),
            needs_full_gateway: false,
            stands_aside: false,
            proposed,
            stopping_since,
            cancellation_note: None,
            disbanded_for: None,
            disbanded_at: None,
            job_record,
        }
    }

    /// A job that has been placed before goes first, and then one of a higher priority.
    pub fn rank_in_queue(&self, view: View) -> impl Ord + use<> {
        let is_new = self.placed.is_none()
            && self.job_record.progress.mpi.as_ref().is_none_or(|it| it.incarnations.is_empty());
        (is_new, std::cmp::Reverse(self.priority(view)))
    }

    pub fn priority(&self, view: View) -> i8 {
        view.catalog.priority(&self.spec)
    }

    pub fn wants_turn(&self) -> bool {
        self.run.is_none() && !self.stands_aside
    }

    /// The gateways whose disks have been full, if it is about to restart behind one of them.
    pub fn full_gateways(&self) -> impl Iterator<Item = Peer> {
        self.full_gateways.keys().copied().filter(|_| self.run.is_none() && self.needs_full_gateway)
    }

    pub fn is_taking_slots(&self) -> bool {
        self.run.as_ref().is_some_and(|(_, run)| !run.is_placed())
    }

    pub fn handle_report(
        &mut self,
        now: Time,
        from: Peer,
        incarnation: Incarnation,
        status: GangStatus,
    ) {
        if let Some((_, run)) = self.run.as_mut().filter(|(live, _)| *live == incarnation) {
            if status.is_gateway_full {
                self.full_gateways.entry(from).or_insert((incarnation, incarnation)).1 =
                    incarnation;
            }
            run.handle_report(now, from, status);
        }
    }

    pub fn directive(&self, record: &Record, gateway: Peer) -> Option<GangDirective> {
        let ((incarnation, run), (_, live)) = (self.run.as_ref()?, record.live()?);
        live.parts.iter().find(|part| part.gateway == gateway)?;
        if record.leftovers.contains_key(&gateway) {
            return None;
        }
        let is_inherited = self.placed != Some(*incarnation);
        let has_run = record.draft.is_some() || record.checkpoint.number != live.from_checkpoint;
        let may_launch = !(is_inherited && has_run);
        let launch = (may_launch && !run.has_reported(gateway)).then(|| {
            let (work, checkpoint) = (self.work.clone(), record.checkpoint.clone());
            let (parts, first_parts) = (live.parts.clone(), record.incarnations[0].parts.clone());
            let JobSpec { name, owner, .. } = &*self.spec;
            Arc::new(Launch {
                name: name.clone(),
                owner: *owner,
                secret: self.spec.submission.map_or(0, |drawn| drawn.0),
                work,
                parts,
                checkpoint,
                first_parts,
            })
        });
        let gang = GangId { job: self.id, incarnation: *incarnation };
        let (command, is_cancelled) = (run.command_for(gateway), record.is_cancelled);
        Some(GangDirective { gang, launch, is_inherited, command, is_cancelled })
    }

    pub fn follow(&mut self, now: Time, wall_clock: Duration, record: &Record) {
        let live = record.live();
        if self.run.as_ref().map(|(number, _)| *number) != live.map(|(number, _)| number) {
            self.run = live.map(|(number, it)| {
                (number, LiveIncarnation::new(now, self.work.clone(), &it.parts))
            });
            self.waiting_since = now;
        }
        self.stopwatch.follow(now, wall_clock);
        let at_s = self.stopwatch.elapsed_s(self.spec.submitted_at, wall_clock);
        let faulted = record.incarnations.iter().filter(|it| !it.has_asked_for_rerun());
        let halts = faulted.filter_map(|it| it.halted.as_ref());
        let note = |text| Note { at_s, site: None, kind: NoteKind::Fault, text };
        let new = halts.skip(self.job_record.notes.len()).map(|why| note(format!("halted: {why}")));
        self.job_record.notes.extend(new);
        if self.cancellation_note.is_none() {
            self.cancellation_note = record.cancellation_note.clone().map(note);
        }
        self.job_record.progress.elapsed_s = at_s;
        self.job_record.progress.mpi = Some(MpiProgress {
            ranks: self.work.ranks,
            restarts: record.next().0.saturating_sub(1),
            checkpoint: record.checkpoint.number,
            incarnations: record.incarnations.clone(),
            exit_code: None,
            has_outputs: record.outputs.is_some(),
            shortfall: record.shortfall.clone(),
            advice: None,
            pace: None,
            leftovers: record.leftovers_status(),
        });
    }

    /// `is_next` says whether it may take free nodes.
    pub fn decide(
        &mut self,
        now: Time,
        view: View,
        availabilities: &AvailabilityTable,
        is_next: bool,
    ) -> Option<Command> {
        let record = &view.catalog.job(self.id)?.gang;
        let obstacle = record.is_cancelled.then(|| self.obstacle_to_saving(now, record)).flatten();
        if record.outputs.is_some() {
            self.note_pace(now, view, availabilities);
        }
        let command = match (&record.outputs, obstacle, &self.run) {
            (Some(outputs), ..) => match record.lost.clone() {
                Some(lost) => self.end(Outcome::Failed(lost), 1),
                None => self.end(
                    Outcome::Saved(record::summary(outputs)),
                    if record.shortfall.is_some() { 5 } else { 0 },
                ),
            },
            (None, _, Some(_)) if record.is_disbanded() => self.await_leftovers(now, record)?,
            (None, Some(obstacle), Some(_)) if self.work.folder.is_some() => {
                self.disband(record, obstacle)?
            }
            (None, Some(obstacle), _) => self.abandon(record, &obstacle),
            (None, None, Some(_)) => self.supervise(now, view, availabilities, record)?,
            (None, None, None) => self.start(now, view, availabilities, record, is_next)?,
        };
        let is_repeat = |(at, seen): &(Time, Record)| now - *at < SLOW_ROUND && seen == record;
        if self.proposed.as_ref().is_some_and(is_repeat) {
            return None;
        }
        self.proposed = Some((now, record.clone()));
        Some(command)
    }

    /// For when the ranks have finished.
    fn note_pace(
        &mut self,
        now: Time,
        view: View,
        availabilities: &AvailabilityTable,
    ) -> Option<()> {
        let sites = self.run.as_ref()?.1.waiting();
        let pace = pace::measure(self.work.ranks, &sites)?;
        let found = availabilities.free_slots(now, view, (self.id, self.spec.owner), &self.work);
        let waiting = sites.into_values().sum();
        let mpi = self.job_record.progress.mpi.get_or_insert_default();
        mpi.advice = Some(advice(&self.work, waiting, &pace, &found.capacities, view.network));
        mpi.pace = Some(pace);
        Some(())
    }

    /// How many slots its first start waits for. By speed, that may be fewer than its ranks.
    fn slots_wanted(&mut self, view: View, found: &FreeSlots) -> u32 {
        if self.work.map_by != MapBy::Speed {
            return self.work.ranks;
        }
        if self.balanced.as_ref().is_none_or(|(capacities, _)| *capacities != found.capacities) {
            let slots = self.balance(view, found, &found.capacities).map(|best| best.slots());
            self.balanced = Some((found.capacities.clone(), slots.unwrap_or(self.work.ranks)));
        }
        self.balanced.as_ref().map_or(self.work.ranks, |&(_, slots)| slots)
    }

    fn balance(&self, view: View, found: &FreeSlots, offers: &[Offer]) -> Option<Choice> {
        let pace = pace::recall(view, self.spec.owner, &self.work, &found.sites())?;
        Balance::new(&self.work, &pace, offers, view.network).best_for(self.work.ranks)
    }

    fn place(&self, view: View, found: FreeSlots) -> Vec<Part> {
        let Mpi { ranks, map_by, .. } = *self.work;
        if map_by == MapBy::Speed
            && let Some(best) = self.balance(view, &found, &found.free_offers())
        {
            return best.parts;
        }
        let offers = match map_by {
            MapBy::Nearest | MapBy::Speed => {
                placement::nearest(ranks, &found.offers, self.work.origin(), view.network)
            }
            MapBy::Site | MapBy::RoundRobin => found.offers,
        };
        placement::place(ranks, map_by, &offers)
    }

    /// Why a cancelled job cannot save its files as a whole, if it cannot. It waits for a silent site
    /// for as long as a running job would, but is never restarted.
    fn obstacle_to_saving(&mut self, now: Time, record: &Record) -> Option<String> {
        let Some((_, run)) = &mut self.run else {
            let halted = record.incarnations.last().and_then(|it| it.halted.clone());
            return Some(halted.unwrap_or_default());
        };
        if run.has_stopped() {
            return None;
        }
        if run.take_stopping_progress()
            || run.silences(now).any(|(_, silence)| silence >= COUNTING_TIME)
        {
            self.stopping_since = None;
        }
        let is_late = now - *self.stopping_since.get_or_insert(now) > CANCELLING_TIME;
        let is_listed = matches!(record.draft, Some((FileSet::Outputs | FileSet::Printed, _)));
        (is_late && !is_listed).then(|| "its ranks could not be stopped in time".into())
    }

    /// A cancelled job that cannot be saved as a whole has each site save its own files.
    fn disband(&mut self, record: &Record, why: String) -> Option<Command> {
        let (incarnation, live) = record.live()?;
        let awaited = live.parts.iter().map(|part| (part.gateway, Leftovers::Awaited));
        self.disbanded_for = Some(why);
        Some(Command::Gang(
            GangId { job: self.id, incarnation },
            Step::Leftovers(awaited.collect()),
        ))
    }

    /// A disbanded job ends once the sites in reach have saved their files. The others' come later.
    fn await_leftovers(&mut self, now: Time, record: &Record) -> Option<Command> {
        self.job_record.progress.waiting_for = Some("it is cancelled, and saves its files".into());
        let is_saving = |(gateway, silence): (Peer, Duration)| {
            silence < COUNTING_TIME && !record.leftovers[&gateway].is_settled()
        };
        let has_waited = now - *self.disbanded_at.get_or_insert(now) > LEFTOVERS_TIME;
        if !has_waited && self.run.as_ref()?.1.silences(now).any(is_saving) {
            return None;
        }
        let mut shortfall = match record.checkpoint.contents.changes.manifest {
            Some(_) => format!("its files are those of checkpoint {}", record.checkpoint.number),
            None => "its files could not be saved as a whole".into(),
        };
        shortfall.extend(self.disbanded_for.iter().map(|why| format!(": {why}")));
        self.job_record.progress.mpi.get_or_insert_default().shortfall = Some(shortfall);
        Some(self.end(Outcome::Cancelled, 1))
    }

    /// Ends a cancelled job that has been halted, and says what that loses.
    fn abandon(&mut self, record: &Record, obstacle: &str) -> Command {
        let has_run = self.work.folder.is_some() && !record.incarnations.is_empty();
        if has_run && record.changes.manifest.is_none() {
            let lost = match record.checkpoint.contents.changes.manifest {
                Some(_) => {
                    format!("its files are those of checkpoint {}", record.checkpoint.number)
                }
                None => "nothing that its ranks wrote has been saved".into(),
            };
            let mpi = self.job_record.progress.mpi.get_or_insert_default();
            mpi.shortfall = Some(format!("{lost}: {obstacle}"));
        }
        self.end(Outcome::Cancelled, 1)
    }

    fn supervise(
        &mut self,
        now: Time,
        view: View,
        availabilities: &AvailabilityTable,
        record: &Record,
    ) -> Option<Command> {
        let (incarnation, run) = self.run.as_mut()?;
        let gang = GangId { job: self.id, incarnation: *incarnation };
        let silent = run.silences(now).filter(|&(_, silence)| silence > FRESHNESS);
        let silent: Vec<Peer> = silent.map(|(gateway, _)| gateway).collect();
        self.job_record.progress.is_queued = false;
        self.job_record.progress.waiting_for = match silent.first() {
            Some(gateway) => Some(format!("{} is out of reach", gateway.site)),
            None if record.is_cancelled => Some("it is cancelled, and saves its files".into()),
            None => (!run.has_started()).then(|| "its nodes are getting ready".into()),
        };
        let dead = silent.iter().find(|&&gateway| {
            !record.leftovers.contains_key(&gateway)
                && availabilities.has_died(now, view, self.id, gateway)
        });
        let halt = dead.map(|gateway| Verdict::Commit(Step::Halt(format!("{gateway} died"))));
        let is_saving_folder = record.is_cancelled && self.work.folder.is_some();
        Some(match halt.or_else(|| run.next_verdict(now, record))? {
            Verdict::Commit(Step::Halt(why)) if is_saving_folder => self.disband(record, why)?,
            Verdict::Commit(step) => Command::Gang(gang, step),
            Verdict::Fail(_) if record.is_cancelled => self.end(Outcome::Cancelled, 1),
            // `MPI_Abort` may be given 0, or 256.
            Verdict::Fail(it) => self.end(Outcome::Failed(it.message), it.exit_code.max(1)),
        })
    }

    fn start(
        &mut self,
        now: Time,
        view: View,
        availabilities: &AvailabilityTable,
        record: &Record,
        is_next: bool,
    ) -> Option<Command> {
        let max_restarts = self.work.max_restarts;
        let halted = record.incarnations.last().and_then(|it| it.halted.as_ref());
        let is_rerun = record.incarnations.last().is_some_and(|it| it.has_asked_for_rerun());
        let limit = match is_rerun {
            true => (record.incarnations.len() > MOST_RERUNS)
                .then(|| format!("no job is started again more than {MOST_RERUNS} times")),
            false => (self.counted_halts(record) > max_restarts as usize)
                .then(|| format!("--max-restarts {max_restarts} allows no more")),
        };
        if let Some((why, limit)) = halted.zip(limit) {
            let mut why = format!("{why}, and {limit}");
            if record.checkpoint.contents.changes.manifest.is_some() {
                why += &format!(". Its files are those of checkpoint {}", record.checkpoint.number);
            }
            return Some(self.end(Outcome::Failed(why), 1));
        }
        if let Some(why) = dismissals::of_all(view, &self.work.sites) {
            return Some(self.end(Outcome::Failed(why), 1));
        }
        let mut found =
            availabilities.free_slots(now, view, (self.id, self.spec.owner), &self.work);
        let wanted = self.slots_wanted(view, &found);
        self.avoid_full_gateways(&mut found.offers);
        self.needs_full_gateway =
            found.offers.iter().any(|(leader, _)| self.full_gateways.contains_key(leader));
        // A site's hours may yet come, and so may the nodes that it asks for, however long that takes.
        let awaits_site = (found.slots + 1..=found.slots + found.promised).contains(&wanted);
        if awaits_site {
            // Or a moment in which that site is not heard from would seem an outage of all this time.
            self.fitted = now;
        }
        let needed = match halted {
            Some(_) => 1,
            None if awaits_site => wanted,
            None => match self.slots_needed(
                now,
                wanted,
                found.slots,
                availabilities.most_slots(view, &self.work),
            ) {
                Ok(needed) => needed,
                Err(too_many) => {
                    return Some(match availabilities.shortfall(view, &self.work) {
                        // The code with which it would have been refused.
                        Some(why) => self.end(Outcome::Failed(why), 2),
                        None => self.end(Outcome::Failed(too_many), 1),
                    });
                }
            },
        };
        let (is_short, waited) = (found.slots < needed, now - self.waiting_since);
        if halted.is_some() && !is_short {
            self.fitted = now;
        }
        let short_for = (now - self.fitted).min(waited);
        self.stands_aside = is_short && (short_for > COUNTING_TIME || found.promised > 0);
        self.job_record.progress.is_queued = !is_short;
        self.job_record.progress.waiting_for = Some(match () {
            _ if is_short => {
                let why = found.promise.as_ref().map(|why| format!(": {why}")).unwrap_or_default();
                format!("{} of the {needed} slots that it needs are in reach{why}", found.slots)
            }
            _ if !is_next => "other jobs are ahead of it".into(),
            _ if found.free < needed => {
                format!("{} of the {needed} slots that it needs are free", found.free)
            }
            _ if halted.is_some() && !is_rerun && waited < RESTART_PAUSE => {
                "it is about to restart".into()
            }
            _ if found.is_changing && waited < COUNTING_TIME => "nodes are being counted".into(),
            _ => {
                self.placed = Some(record.next());
                let step = Step::Start(self.place(view, found));
                return Some(Command::Gang(
                    GangId { job: self.id, incarnation: record.next() },
                    step,
                ));
            }
        });
        None
    }

    /// A disk that was full once may have room again, so its site is left out only if every rank has a
    /// slot elsewhere. After the second time, ranks share the slots that there are.
    fn avoid_full_gateways(&self, offers: &mut Vec<(Peer, u32)>) {
        for (&gateway, (first, latest)) in &self.full_gateways {
            let elsewhere: u32 = offers.iter().filter(|it| it.0 != gateway).map(|it| it.1).sum();
            if elsewhere >= if first == latest { self.work.ranks } else { 1 } {
                offers.retain(|it| it.0 != gateway);
            }
        }
    }

    /// The halts that count against `--max-restarts`. Unless the user has given that, they are only
    /// those since the last new checkpoint: a long job on many nodes meets any number of faults.
    fn counted_halts(&self, record: &Record) -> usize {
        let newest_first = record.incarnations.iter().rev().filter(|it| !it.has_asked_for_rerun());
        let all = newest_first.clone().count();
        // A program that is allowed no restart may not be able to make one.
        if all > MOST_RESTARTS || self.work.max_restarts == 0 {
            return all;
        }
        let faulted = newest_first.filter(|it| it.halted.as_deref() != Some(EXPORT_CLOSED));
        let halts = faulted.clone().count();
        if !self.work.counts_restarts_anew {
            return halts;
        }
        let futile = faulted.take_while(|it| it.from_checkpoint == record.checkpoint.number);
        // The halt of the start that saved the checkpoint came after it, too.
        halts.min(futile.count() + 1)
    }

    /// How many slots its first start needs, or why it fails. There are `slots` in reach, and at
    /// `most` so many with those that are away. These are awaited for as long as running ranks would
    /// await them. A job that has fitted then does without them, as it would in a restart.
    fn slots_needed(
        &mut self,
        now: Time,
        wanted: u32,
        slots: u32,
        most: Option<u64>,
    ) -> Result<u32, String> {
        let Mpi { ranks, outage_limit, .. } = *self.work;
        if slots >= wanted {
            (self.fitted, self.has_fitted) = (now, true);
        }
        let short_for = now - self.fitted;
        let too_many = |slots: u64| {
            format!("too many ranks: {ranks} were asked for, and there are {slots} slots")
        };
        let may_fit = self.has_fitted || most.is_none_or(|most| most >= wanted.into());
        match () {
            _ if short_for <= COUNTING_TIME => Ok(wanted),
            _ if !may_fit => Err(too_many(most.unwrap_or(slots.into()))),
            _ if short_for <= outage_limit => Ok(wanted),
            _ if self.has_fitted || self.is_inherited => Ok(1),
            _ => Err(too_many(slots.into())
                + " in reach. The rest did not come back within --outage-limit"),
        }
    }

    fn end(&self, outcome: Outcome, exit_code: u8) -> Command {
        let mut job_record = self.job_record.clone();
        job_record.notes.extend(self.cancellation_note.clone());
        let advice = job_record.progress.mpi.as_ref().and_then(|mpi| mpi.advice.clone());
        let at_s = job_record.progress.elapsed_s;
        job_record.notes.extend(advice.map(|text| Note {
            at_s,
            site: None,
            kind: NoteKind::Move,
            text,
        }));
        job_record.progress.waiting_for = None;
        job_record.progress.mpi.get_or_insert_default().exit_code = Some(exit_code);
        Command::End { job: self.id, ending: Ending { outcome, job_record: Arc::new(job_record) } }
    }
}
