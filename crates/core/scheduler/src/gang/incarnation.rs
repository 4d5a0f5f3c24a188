//! The scheduler's view of one live incarnation, and what to do about it next.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use gridspan_model::{
    Peer, Site, Time,
    mpi::{Mpi, Part, RERUN},
    planted::Bug,
};

use gridspan_protocol::gang::{
    Contents, Failure, FileSet, GangCommand, GangStatus, Leftovers, PartSet, RECOVERY_TIME, Record,
    Step, Waiting,
};

/// What the sites report of one incarnation's ranks, and the command that they are to carry out.
pub struct LiveIncarnation {
    work: Arc<Mpi>,
    sites: BTreeMap<Peer, Member>,
    command: Option<GangCommand>,
    /// A site has come nearer to stopping its ranks since this was last asked.
    has_progressed: bool,
    /// The sites that a cancelled job saves its files without. They are no longer among `sites`.
    left_out: PartSet,
}

struct Member {
    reported_at: Time,
    status: Option<GangStatus>,
    /// Kept here, since a site stops sending it once it has arrived.
    listed: Option<(FileSet, Arc<Contents>)>,
}

/// What the sites' reports call for: a step for the log, or the job's failure.
pub enum Verdict {
    Commit(Step),
    Fail(Failure),
}

impl LiveIncarnation {
    pub fn new(now: Time, work: Arc<Mpi>, parts: &[Part]) -> Self {
        let member =
            |part: &Part| (part.gateway, Member { reported_at: now, status: None, listed: None });
        Self {
            work,
            sites: parts.iter().map(member).collect(),
            command: None,
            has_progressed: false,
            left_out: PartSet::default(),
        }
    }

    pub fn handle_report(&mut self, now: Time, gateway: Peer, mut status: GangStatus) {
        if let Some(member) = self.sites.get_mut(&gateway) {
            member.reported_at = now;
            member.listed = status.listed.take().or(member.listed.take());
            let earlier = member.status.as_ref().map_or(0, |status| status.stopping_progress);
            self.has_progressed |= status.stopping_progress > earlier;
            member.status = Some(status);
        }
    }

    pub fn take_stopping_progress(&mut self) -> bool {
        std::mem::take(&mut self.has_progressed)
    }

    pub fn has_reported(&self, gateway: Peer) -> bool {
        self.sites.get(&gateway).is_some_and(|member| member.status.is_some())
    }

    pub fn is_placed(&self) -> bool {
        self.all(|_| true)
    }

    pub fn has_started(&self) -> bool {
        self.all(|status| status.started)
    }

    pub fn has_stopped(&self) -> bool {
        self.all(|status| status.stopped)
    }

    pub fn waiting(&self) -> BTreeMap<Site, Waiting> {
        let waiting = |member: &Member| member.status.as_ref().map(|status| status.waiting);
        self.sites
            .iter()
            .map(|(at, member)| (at.site, waiting(member).unwrap_or_default()))
            .collect()
    }

    /// Each gateway, and for how long it has not reported.
    pub fn silences(&self, now: Time) -> impl Iterator<Item = (Peer, Duration)> {
        self.sites.iter().map(move |(&gateway, member)| (gateway, now - member.reported_at))
    }

    pub fn command_for(&self, gateway: Peer) -> Option<GangCommand> {
        let listed = self.sites.get(&gateway)?.listed.as_ref();
        self.command.filter(|command| match command.lists() {
            Some(wanted) => listed.is_none_or(|(file_set, _)| *file_set != wanted),
            None => true,
        })
    }

    /// A lost node takes precedence over a program's failure, since ranks fail when their peers
    /// vanish. So a failure counts only once every node has stopped its ranks and has found none of
    /// them lost.
    pub fn next_verdict(&mut self, now: Time, record: &Record) -> Option<Verdict> {
        let finished = self.all(|status| status.finished && status.failure.is_none());
        // To cancel is to fail, unless the result is being stored already.
        let is_ending = matches!(record.draft, Some((FileSet::Outputs, _)));
        let cancelled = Failure { at: Duration::MAX, exit_code: 1, message: String::new() };
        let failures = self.statuses().filter_map(|status| status.failure.clone());
        let first = failures.chain((record.is_cancelled && !is_ending).then_some(cancelled)).min();
        if record.failed.is_some_and(|failed| record.live().is_some_and(|(it, _)| it == failed)) {
            // A new scheduler waits until it has heard every site, unless one is gone.
            if let Some(first) = first.clone().filter(|_| self.is_placed()) {
                return Some(Verdict::Fail(first));
            }
        }
        self.leave_out(record);
        if let Some(silent) = self.sites_to_leave_out(now, record) {
            let awaited = silent.into_iter().map(|gateway| (gateway, Leftovers::Awaited));
            return Some(Verdict::Commit(Step::Leftovers(awaited.collect())));
        }
        if let Some(why) = self.loss(now) {
            return Some(Verdict::Commit(Step::Halt(why)));
        }
        if first.is_none() && self.all(|it| it.rerun_from == Some(record.checkpoint.number)) {
            return Some(Verdict::Commit(Step::Halt(RERUN.into())));
        }
        let is_stopped = self.has_stopped();
        self.command = match (first, record.draft.as_ref()) {
            (Some(_), Some((FileSet::Printed, _))) => Some(GangCommand::Store(FileSet::Printed)),
            (Some(_), _) if !self.left_out.is_empty() => {
                Some(GangCommand::ListWithout(self.left_out))
            }
            (Some(_), _) if is_stopped => Some(GangCommand::List(FileSet::Printed)),
            (Some(_), _) => Some(GangCommand::Stop),
            (None, _) => self.next_command(record, finished),
        };
        match self.command? {
            GangCommand::List(file_set) => self.draft(file_set),
            GangCommand::ListWithout(_) => self.draft(FileSet::Printed),
            GangCommand::Store(file_set) if self.is_stored(file_set) => {
                Some(Verdict::Commit(Step::Seal(file_set)))
            }
            GangCommand::Store(_)
            | GangCommand::Stop
            | GangCommand::ListLeftovers(_)
            | GangCommand::StoreLeftovers => None,
        }
    }

    /// A cancelled job gets no restart, so what the sites in reach have written is saved without the
    /// rest. That needs the first site, which has the folder's log. A checkpoint is preferred, since
    /// it is of one instant and a program can go on from it.
    fn sites_to_leave_out(&self, now: Time, record: &Record) -> Option<Vec<Peer>> {
        let is_due = record.is_cancelled
            && self.work.folder.is_some()
            && record.checkpoint.contents.changes.manifest.is_none()
            && self.command == Some(GangCommand::Stop);
        let (_, live) = record.live().filter(|_| is_due && record.leftovers.is_empty())?;
        let limit = self.work.outage_limit.saturating_add(RECOVERY_TIME);
        let silence = |part: &Part| self.sites.get(&part.gateway).map(|it| now - it.reported_at);
        // Sites that were cut off together have last reported within a round of each other.
        let is_away = |part: &Part| silence(part).is_some_and(|it| it > self.work.outage_limit);
        let has_stopped = |part: &Part| {
            let status = self.sites.get(&part.gateway).and_then(|it| it.status.as_ref());
            status.is_some_and(|status| status.stopped)
        };
        let away = (0..).zip(&live.parts).filter(|(_, part)| is_away(part));
        let (places, gateways): (Vec<u16>, Vec<Peer>) =
            away.map(|(at, it)| (at, it.gateway)).unzip();
        let may_leave_out = live.parts.iter().any(|part| silence(part) > Some(limit))
            && !places.contains(&0)
            && live.parts.iter().all(|part| is_away(part) || has_stopped(part))
            && PartSet::of(&places).is_some();
        may_leave_out.then_some(gateways)
    }

    /// Does without the sites that the log has told to save their files apart.
    fn leave_out(&mut self, record: &Record) {
        let parts = record.live().into_iter().flat_map(|(_, live)| (0..).zip(&live.parts));
        let apart = parts.filter(|(_, part)| record.leftovers.contains_key(&part.gateway));
        let places = Vec::from_iter(apart.map(|(place, _)| place));
        self.left_out = PartSet::of(&places).unwrap_or_default();
        self.sites.retain(|gateway, _| !record.leftovers.contains_key(gateway));
    }

    fn is_stored(&self, file_set: FileSet) -> bool {
        let has_stored = |status: &GangStatus| status.stored == Some(file_set);
        self.all(has_stored)
            || Bug::CheckpointSealedEarly.is_planted() && self.statuses().any(has_stored)
    }

    fn loss(&self, now: Time) -> Option<String> {
        let limit = self.work.outage_limit;
        let mut silent =
            self.silences(now).filter(|&(_, t)| t > limit.saturating_add(RECOVERY_TIME));
        let silent =
            silent.next().map(|(at, _)| format!("{} was out of reach for over {limit:?}", at.site));
        silent.or_else(|| self.statuses().find_map(|status| status.loss.clone()))
    }

    /// One file set is saved at a time. Checkpoints taken meanwhile are passed over for the latest.
    fn next_command(&self, record: &Record, finished: bool) -> Option<GangCommand> {
        let is_new = |&number: &u64| number > record.checkpoint.number;
        match (record.draft.as_ref().map(|&(file_set, _)| file_set), self.command) {
            (Some(FileSet::Outputs), _) => Some(GangCommand::Store(FileSet::Outputs)),
            _ if finished => Some(GangCommand::List(FileSet::Outputs)),
            (Some(file_set), _) => Some(GangCommand::Store(file_set)),
            (None, Some(GangCommand::List(FileSet::Checkpoint(number)))) if is_new(&number) => {
                self.command
            }
            (None, _) if self.has_started() => {
                let taken = self.statuses().filter_map(|status| status.taken).min();
                taken.filter(is_new).map(|number| GangCommand::List(FileSet::Checkpoint(number)))
            }
            (None, _) => None,
        }
    }

    fn draft(&self, file_set: FileSet) -> Option<Verdict> {
        let lists =
            self.sites.values().map(|site| site.listed.as_ref().filter(|(c, _)| *c == file_set));
        let lists = lists.filter(|list| list.is_some() || !Bug::CheckpointOfSomeSites.is_planted());
        let lists: Vec<_> = lists.collect::<Option<_>>()?;
        lists.first()?;
        let mut all = Contents::default();
        lists.into_iter().for_each(|(_, list)| all.extend(Contents::clone(list)));
        if let Some(message) = all.excess() {
            return Some(Verdict::Fail(Failure { at: Duration::ZERO, exit_code: 1, message }));
        }
        Some(Verdict::Commit(Step::Draft(file_set, Arc::new(all))))
    }

    fn statuses(&self) -> impl Iterator<Item = &GangStatus> {
        self.sites.values().filter_map(|member| member.status.as_ref())
    }

    fn all(&self, holds: impl Fn(&GangStatus) -> bool) -> bool {
        self.sites.values().all(|member| member.status.as_ref().is_some_and(&holds))
    }
}
