//! The scheduler's side of every gang: it queues, places, halts, restarts and ends them.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc, time::Duration};

use gridspan_model::{
    JobId, Peer, Role, Site, Time,
    job::{JobSpec, Work},
    mpi::{Folder, Incarnation, Mpi, MpiProgress},
    status::{Note, NoteKind, Outcome, Story},
};

use super::{
    GangId, Launch, Order, Record, Report, Seating, Step, placement, record,
    run::{Run, Verdict},
};
use crate::{
    View,
    catalog::{Catalog, Command, Ending},
};

/// A site whose leader has been silent for ten reports is offered no ranks.
const FRESHNESS: Duration = Duration::from_millis(1500);
/// Faults come in bunches. A restart waits this long, so as not to be placed on the next victim.
const RESTART_PAUSE: Duration = Duration::from_secs(2);
/// Outlasts a change of a site's leader, during which its nodes cannot be counted.
const COUNTING_TIME: Duration = Duration::from_secs(6);
/// A proposal that has not been applied by now is made again.
const PROPOSAL_RETRY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Conductor {
    seatings: BTreeMap<Peer, (Time, Seating)>,
    jobs: BTreeMap<JobId, Job>,
}

struct Job {
    spec: Arc<JobSpec>,
    work: Arc<Mpi>,
    run: Option<(Incarnation, Run)>,
    /// The incarnation that this scheduler has proposed to start.
    placed: Option<Incarnation>,
    waiting_since: Time,
    proposed: Option<(Time, Record)>,
    story: Story,
}

impl Conductor {
    pub fn hear(&mut self, now: Time, from: Peer, report: Report) {
        match report.seating {
            Some(seating) => self.seatings.insert(from, (now, seating)),
            None => self.seatings.remove(&from),
        };
        for (gang, standing) in report.gangs {
            let run = self.jobs.get_mut(&gang.job).and_then(|job| job.run.as_mut());
            if let Some((_, run)) = run.filter(|(live, _)| *live == gang.incarnation) {
                run.hear(now, from, standing);
            }
        }
    }

    pub fn story(&self, job: JobId) -> Option<&Story> {
        self.jobs.get(&job).map(|job| &job.story)
    }

    /// To be called after [`advance`](Self::advance) has seen this catalog.
    pub fn orders(&self, catalog: &Catalog, gateway: Peer) -> Vec<Order> {
        let order = |(&id, job): (&JobId, &Job)| {
            let ((incarnation, run), record) = (job.run.as_ref()?, &catalog.job(id)?.gang);
            let parts = &record.live()?.1.parts;
            parts.iter().find(|part| part.gateway == gateway)?;
            let launch = (job.placed == Some(*incarnation) && !run.has_heard(gateway)).then(|| {
                let (work, checkpoint) = (job.work.clone(), record.checkpoint.clone());
                Arc::new(Launch { owner: job.spec.owner, work, parts: parts.clone(), checkpoint })
            });
            let gang = GangId { job: id, incarnation: *incarnation };
            Some(Order { gang, launch, errand: run.errand_for(gateway) })
        };
        self.jobs.iter().filter_map(order).collect()
    }

    /// Returns the commands to propose.
    pub fn advance(&mut self, now: Time, view: View) -> Vec<Command> {
        self.follow(now, view);
        let mut queue: Vec<JobId> = self.jobs.keys().copied().collect();
        queue.sort_by_key(|id| {
            (self.jobs[id].placed.is_none(), Reverse(self.jobs[id].spec.priority))
        });
        // Nodes cannot be counted while a gang is taking its seats.
        let mut runs = self.jobs.values().filter_map(|job| job.run.as_ref());
        let mut is_next = runs.all(|(_, run)| run.is_seated());
        let mut commands = Vec::new();
        for id in queue {
            let Some(record) = view.catalog.job(id).map(|entry| &entry.gang) else { continue };
            let mut job = self.jobs.remove(&id).expect("the queue lists the jobs");
            let command = match job.run {
                Some(_) => self.supervise(now, view, id, &mut job, record),
                None => self.start(now, view, id, &mut job, record, std::mem::take(&mut is_next)),
            };
            let is_repeat =
                |(at, seen): &(Time, Record)| now - *at < PROPOSAL_RETRY && seen == record;
            if let Some(command) = command.filter(|_| !job.proposed.as_ref().is_some_and(is_repeat))
            {
                job.proposed = Some((now, record.clone()));
                commands.push(command);
            }
            self.jobs.insert(id, job);
        }
        commands
    }

    fn follow(&mut self, now: Time, view: View) {
        self.jobs.retain(|&id, _| view.catalog.job(id).is_some_and(|entry| entry.ending.is_none()));
        for (id, spec) in view.catalog.open_jobs() {
            let (Work::Mpi(work), Some(entry)) = (&spec.work, view.catalog.job(id)) else {
                continue;
            };
            let job = self.jobs.entry(id).or_insert_with(|| Job {
                spec: spec.clone(),
                work: work.clone(),
                run: None,
                placed: None,
                waiting_since: now,
                proposed: None,
                story: Story::default(),
            });
            let live = entry.gang.live();
            if job.run.as_ref().map(|(number, _)| *number) != live.map(|(number, _)| number) {
                job.run =
                    live.map(|(number, life)| (number, Run::new(now, work.clone(), &life.parts)));
                job.waiting_since = now;
            }
            job.narrate(view.wall_clock, &entry.gang);
        }
    }

    fn supervise(
        &self,
        now: Time,
        view: View,
        id: JobId,
        job: &mut Job,
        record: &Record,
    ) -> Option<Command> {
        if let Some(outputs) = &record.outputs {
            return Some(job.end(id, Outcome::Saved(record::summary(outputs)), 0));
        }
        let (incarnation, run) = job.run.as_mut()?;
        let gang = GangId { job: id, incarnation: *incarnation };
        let mut silent =
            run.silences(now).filter(|&(_, silence)| silence > FRESHNESS).map(|(at, _)| at);
        let first_silent = silent.next();
        let dead =
            first_silent.into_iter().chain(silent).find(|&at| self.has_died(now, view, id, at));
        job.story.progress.waiting_for = match first_silent {
            Some(gateway) => Some(format!("{} is out of reach", gateway.site)),
            None => (!run.has_started()).then(|| "nodes are finishing their chunks".into()),
        };
        let halt = dead.map(|gateway| Verdict::Commit(Step::Halt(format!("{gateway} died"))));
        Some(match halt.or_else(|| run.judge(now, record))? {
            Verdict::Commit(step) => Command::Gang(gang, step),
            Verdict::Fail(failure) => {
                job.end(id, Outcome::Failed(failure.message), failure.exit_code)
            }
            Verdict::Done => job.end(id, Outcome::Saved(record::summary(&Folder::new())), 0),
        })
    }

    /// Nodes leave their seats at once when their gateway dies, and stay while it is only silent.
    fn has_died(&self, now: Time, view: View, job: JobId, gateway: Peer) -> bool {
        self.seating(now, view, gateway.site).is_some_and(|(leader, seating)| {
            leader != gateway && seating.free > 0 && !seating.held.contains_key(&job)
        })
    }

    fn start(
        &self,
        now: Time,
        view: View,
        id: JobId,
        job: &mut Job,
        record: &Record,
        is_next: bool,
    ) -> Option<Command> {
        let (work, waited) = (job.work.clone(), now - job.waiting_since);
        let halted = record.lives.last().and_then(|life| life.halted.as_ref());
        if let Some(why) = halted.filter(|_| record.next().0 > work.max_restarts) {
            let why = format!("{why}, and --max-restarts {} allows no more", work.max_restarts);
            return Some(job.end(id, Outcome::Failed(why), 1));
        }
        let (seatings, is_complete) = self.survey(now, view, &work);
        let nodes: u32 = seatings.iter().map(|(_, s)| s.free + s.held.values().sum::<u32>()).sum();
        let offer =
            |&(leader, s): &(Peer, &Seating)| (leader, s.free + s.held.get(&id).unwrap_or(&0));
        let offers: Vec<_> = seatings.iter().map(offer).collect();
        let free: u32 = offers.iter().map(|(_, nodes)| nodes).sum();
        let needed = if halted.is_some() { 1 } else { work.ranks };
        if halted.is_none()
            && nodes < needed
            && waited > if is_complete { RESTART_PAUSE } else { COUNTING_TIME }
        {
            let why =
                format!("too many ranks: {needed} were asked for, and there are {nodes} nodes");
            return Some(job.end(id, Outcome::Failed(why), 1));
        }
        let outranked = view.catalog.open_jobs().any(|(_, other)| {
            matches!(other.work, Work::Divisible(_)) && other.priority > job.spec.priority
        });
        job.story.progress.waiting_for = Some(match () {
            _ if !is_next || outranked => "jobs ahead of it in the queue".into(),
            _ if free < needed => format!("{needed} free nodes; there are {free}"),
            _ if halted.is_some() && waited < RESTART_PAUSE => "the restart".into(),
            _ if !is_complete && waited < COUNTING_TIME => "every site's count of its nodes".into(),
            _ => {
                job.placed = Some(record.next());
                let step = Step::Start(placement::place(work.ranks, work.map_by, &offers));
                return Some(Command::Gang(GangId { job: id, incarnation: record.next() }, step));
            }
        });
        None
    }

    /// The job's sites that can be counted, in its order, and whether those are all within reach.
    fn survey(&self, now: Time, view: View, work: &Mpi) -> (Vec<(Peer, &Seating)>, bool) {
        let gateways = view.network.reachable.iter().filter(|peer| peer.role == Role::Gateway);
        let mut reachable: Vec<Site> = gateways.map(|gateway| gateway.site).collect();
        reachable.dedup();
        let sites = if work.sites.is_empty() { &reachable } else { &work.sites };
        let sites = sites.iter().filter(|site| reachable.contains(site));
        let seatings: Vec<_> = sites.map(|&site| self.seating(now, view, site)).collect();
        // The nodes of a job that has just ended are about to be free.
        let is_settled = |seating: &Seating| {
            seating
                .held
                .keys()
                .all(|&job| view.catalog.job(job).is_some_and(|entry| entry.ending.is_none()))
        };
        let is_complete = seatings.iter().all(|it| it.is_some_and(|(_, it)| is_settled(it)));
        (seatings.into_iter().flatten().collect(), is_complete)
    }

    fn seating(&self, now: Time, view: View, site: Site) -> Option<(Peer, &Seating)> {
        let leader = view.catalog.reign(site)?.gateway;
        let (at, seating) = self.seatings.get(&leader)?;
        (now - *at < FRESHNESS).then_some((leader, seating))
    }
}

impl Job {
    fn narrate(&mut self, wall_clock: Duration, record: &Record) {
        let at_s = wall_clock.saturating_sub(self.spec.submitted_at).as_secs_f64();
        let halts = record.lives.iter().filter_map(|life| life.halted.as_ref());
        for why in halts.skip(self.story.notes.len()) {
            let text = format!("halted: {why}");
            self.story.notes.push(Note { at_s, site: None, kind: NoteKind::Fault, text });
        }
        self.story.progress.elapsed_s = at_s;
        self.story.progress.mpi = Some(MpiProgress {
            ranks: self.work.ranks,
            restarts: record.next().0.saturating_sub(1),
            checkpoint: record.checkpoint.number,
            incarnations: record.lives.clone(),
            exit_code: None,
        });
    }

    fn end(&self, job: JobId, outcome: Outcome, exit_code: u8) -> Command {
        let mut story = self.story.clone();
        story.progress.waiting_for = None;
        story.progress.mpi.get_or_insert_default().exit_code = Some(exit_code);
        Command::End { job, ending: Ending { outcome, story: Arc::new(story) } }
    }
}
