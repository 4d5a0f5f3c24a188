//! When to cut the log of a program that writes restart files, and whether that cut may be saved.
//!
//! Finishing the restart files **arms** a cut. It **fires** just before the next ones are begun, so
//! it has all that was written in between, as after a crash at that instant. It is **spoiled** if
//! anything else that was there when it was armed has been overwritten or removed: a restart would
//! then pair old restart files with newer state.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    ops::Range,
    path::PathBuf,
};

use gridspan_model::mpi::Rank;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use crate::{
    Change, InodeId, Logged, Operation, Place, RestartFiles, Role, Tree,
    doubts::{Doubt, Evidence},
    restart_files::is_of_mpi_io,
    steps::StepName,
};

/// A change to a file that has a [`Role`]. Its rank waits until the sequencer has heard of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Intent {
    Operate(Operation),
    Write(InodeId, Range<u64>),
    Truncate(InodeId, u64),
    /// An append, or a change through a descriptor of which the rank has only closed a duplicate.
    Continue(InodeId),
}

/// How far a rank has come in its program, as MPI shows it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Calls {
    /// Its blocking collective calls of all ranks.
    pub collective: u64,
    /// Its sends and receives since the last of those.
    pub messages: u64,
}

/// The sequencer's view of the restart files since the last cut.
pub struct Arming {
    files: RestartFiles,
    ranks: Rank,
    writers: BTreeMap<Rank, Writer>,
    /// For the ranks that have finished no restart file themselves.
    others: Option<Aftermath>,
    history: History,
    /// Two files of one rank whose steps the pattern does not tell, until the user hears of them.
    unmarked: Option<[String; 2]>,
    /// The present step began with a change of [`Role::State`], and so not with a restart file.
    was_begun_by_state: bool,
    /// The files that a step begins by emptying. To write over one only completes it, as with a header.
    emptied: BTreeSet<InodeId>,
    evidence: Evidence,
    /// Why the next cut must be skipped, and the file that is in doubt.
    doubt: Option<(Doubt, PathBuf)>,
}

/// One rank that changes restart files.
#[derive(Default)]
struct Writer {
    /// How many of its announced changes have not ended.
    unfinished: u32,
    finished: BTreeSet<InodeId>,
    /// The paths under which it has finished those.
    names: BTreeSet<StepName>,
    /// Those may be of several steps.
    is_unclear: bool,
    /// It has ever finished two that differ in a number, of which the pattern says nothing.
    is_numbering: bool,
    /// What it has written to restart files since it began the present ones.
    written: BTreeMap<InodeId, RangeSet<u64>>,
    /// The first that it finished since the ranks started. A step of several files begins with that one.
    first: Option<PathBuf>,
    /// Its latest change only gives an earlier step's file the name of a backup.
    is_backing_up: bool,
    /// Since it last finished a file it has made a change that may have begun the next step.
    may_have_begun: bool,
    /// How many files it finished in the last step that is known to have ended.
    usual_files: Option<usize>,
    aftermath: Option<Aftermath>,
    /// It has begun its next restart file before the other ranks had finished theirs.
    is_ahead: bool,
    /// How many sets of restart files it has finished since the last cut.
    steps: u64,
    /// Those before its latest set, and before the one before.
    calls: Calls,
    earlier_calls: Calls,
}

impl Writer {
    fn is_whole(&self) -> bool {
        self.usual_files.is_some_and(|usual| self.finished.len() >= usual)
    }

    fn note_end_of_step(&mut self) {
        self.usual_files =
            Some(self.finished.len()).filter(|&files| files > 0).or(self.usual_files);
    }
}

/// What has been done to other files since a restart file was finished.
#[derive(Default)]
struct Aftermath {
    position: u64,
    spoiled_by: Option<PathBuf>,
    grown: BTreeSet<InodeId>,
}

/// Tells what existed at a position of the log.
#[derive(Default)]
struct History {
    position: u64,
    /// Where the latest [`Aftermath`] began. No earlier position than the first will be asked about.
    latest_mark: Option<u64>,
    made: HashMap<InodeId, u64>,
    /// The position at which a file first grew after each mark, with its length before that.
    lengths: HashMap<InodeId, Vec<(u64, u64)>>,
}

impl History {
    fn mark(&mut self) -> Aftermath {
        self.latest_mark = Some(self.position);
        Aftermath { position: self.position, ..Aftermath::default() }
    }

    /// `tree` does not have the change yet.
    fn record(&mut self, tree: &Tree, change: &Change) {
        let position = self.position;
        self.position += 1;
        let (Some(mark), (Some(inode), ..)) = (self.latest_mark, change.touches()) else { return };
        let (length, links) = tree.inode(inode).map_or((0, 0), |file| (file.bytes, file.links));
        match change {
            Change::Make { .. } => _ = self.made.insert(inode, position),
            Change::Remove { .. } if links == 1 => {
                self.made.remove(&inode);
                self.lengths.remove(&inode);
            }
            _ if change.span(length).is_some_and(|span| span.end > length) => {
                let lengths = self.lengths.entry(inode).or_default();
                if lengths.last().is_none_or(|&(grew, _)| grew < mark) {
                    lengths.push((position, length));
                }
            }
            _ => {}
        }
    }

    fn existed(&self, inode: InodeId, position: u64) -> bool {
        self.made.get(&inode).is_none_or(|&made| made < position)
    }

    fn length_at(&self, inode: InodeId, position: u64) -> Option<u64> {
        let lengths = self.lengths.get(&inode)?;
        Some(lengths.get(lengths.partition_point(|&(changed, _)| changed < position))?.1)
    }
}

impl Arming {
    pub fn new(files: RestartFiles, ranks: Rank) -> Self {
        Self {
            files,
            ranks,
            writers: BTreeMap::new(),
            others: None,
            history: History::default(),
            unmarked: None,
            was_begun_by_state: false,
            emptied: BTreeSet::new(),
            evidence: Evidence::default(),
            doubt: None,
        }
    }

    /// Whether a cut may be made just before this change.
    pub fn may_fire(&self, tree: &Tree, rank: Rank, role: Role, intent: &Intent) -> bool {
        let writers = || self.writers.values();
        // To remove an earlier step's file just after a later one is the worst instant of all.
        let may_be_tidying =
            || self.takes_away(tree, intent) && writers().any(|writer| writer.is_unclear);
        // A numbered file may have begun the step already, unless this is the one that all begin with.
        let may_be_late = || {
            let path = self.path_in(tree, intent);
            writers().any(|writer| writer.is_numbering)
                && writers().all(|writer| writer.first != path)
        };
        self.is_armed()
            && !self.may_lag(rank, role)
            && self.finishers().all(|writer| !writer.may_have_begun)
            && (!self.is_ambiguous(tree, rank, role, intent)
                || self.finishers().all(Writer::is_whole))
            && (role == Role::State
                || self.begins(tree, rank, intent) && !may_be_tidying() && !may_be_late())
    }

    /// Whether a change to the restart state may be a slower rank's part of the finished step.
    fn may_lag(&self, rank: Rank, role: Role) -> bool {
        role == Role::State
            && self.is_armed()
            && self.writers.get(&rank).is_none_or(|writer| writer.finished.is_empty())
            && self.evidence.may_be_late(rank)
    }

    fn note_doubts(&mut self, tree: &Tree, rank: Rank, role: Role, intent: &Intent, fires: bool) {
        let moves_finished = matches!(intent, Intent::Operate(Operation::Move { from, to, .. })
            if self.files.role_at(tree, to) == Some(Role::Restart)
                && self.finishers().any(|it| tree.at(from).is_some_and(|id| it.finished.contains(&id))));
        let is_unmarked = role == Role::Restart && !self.files.is_marked();
        let may_lag = self.may_lag(rank, role);
        let doubt = if may_lag {
            Some(Doubt::LateRank(rank))
        } else if is_unmarked && fires && self.evidence.may_be_header(intent) {
            Some(Doubt::Header)
        } else {
            (is_unmarked && self.evidence.note_renaming(intent) && moves_finished)
                .then_some(Doubt::Renamed)
        };
        if let Some(doubt) = doubt {
            self.doubt = Some((doubt, self.path_in(tree, intent).unwrap_or_default()));
        }
        if fires {
            self.evidence.begin_step();
        }
        // A late rank's second change may be as late as its first.
        if role == Role::State && !may_lag {
            self.evidence.note_changer(rank);
        }
    }

    /// Why the cut that is about to be concluded will be skipped, if it may lie within a step.
    pub fn doubt(&self) -> Option<Doubt> {
        self.doubt.as_ref().map(|&(doubt, _)| doubt)
    }

    /// Whether a change that seems to begin a marked step names no later one, and so may come
    /// between two parts. It is believed once the step has as many files as the one before.
    fn is_ambiguous(&self, tree: &Tree, rank: Rank, role: Role, intent: &Intent) -> bool {
        let is_later = |place| {
            let names = self.writers.get(&rank).map(|writer| &writer.names);
            let found = self.files.step_at(tree, place).zip(names);
            found.is_some_and(|(name, names)| {
                names.iter().all(|other| name.is_of_another_step(other))
            })
        };
        self.are_steps_known()
            && match intent {
                _ if role == Role::State => true,
                Intent::Operate(Operation::Remove { .. }) => true,
                Intent::Operate(
                    Operation::Make { at, .. }
                    | Operation::Link { at, .. }
                    | Operation::Move { to: at, .. },
                ) => !is_later(at),
                _ => false,
            }
    }

    /// If the change `fires` a cut, that must be concluded before the change is made. One that has
    /// [`Role::Restart`] is unfinished until its rank [ends](Self::end) it.
    pub fn announce(&mut self, tree: &Tree, rank: Rank, role: Role, intent: &Intent, fires: bool) {
        let mut begins = role == Role::State || self.begins(tree, rank, intent);
        let is_backing_up = self.evidence.is_backup(intent);
        self.note_doubts(tree, rank, role, intent, fires);
        if begins && self.is_ambiguous(tree, rank, role, intent) && !fires {
            let writer = self.writers.entry(rank).or_default();
            begins = writer.is_whole();
            writer.may_have_begun = true;
            // The files at stake are then other ranks'.
            if writer.finished.is_empty() {
                self.writers.values_mut().for_each(|writer| writer.may_have_begun = true);
            }
        }
        if begins {
            self.was_begun_by_state = role == Role::State;
            if let &Intent::Truncate(inode, 0) = intent {
                self.emptied.insert(inode);
            }
        }
        let writer = self.writers.entry(rank).or_default();
        writer.is_backing_up = is_backing_up;
        writer.unfinished += u32::from(role == Role::Restart);
        if begins && !fires && !writer.finished.is_empty() {
            (writer.is_ahead, writer.aftermath) = (true, None);
            writer.note_end_of_step();
            writer.finished.clear();
            writer.names.clear();
            writer.written.clear();
            writer.is_unclear = false;
        }
    }

    /// The path of the restart file that a change is about.
    fn path_in(&self, tree: &Tree, intent: &Intent) -> Option<PathBuf> {
        let place =
            match intent {
                Intent::Write(inode, _) | Intent::Truncate(inode, _) | Intent::Continue(inode) => {
                    return tree.path_of(*inode);
                }
                Intent::Operate(Operation::Move { from, to, .. }) => {
                    if self.takes_away(tree, intent) { from } else { to }
                }
                Intent::Operate(
                    Operation::Make { at, .. }
                    | Operation::Link { at, .. }
                    | Operation::Remove { at, .. },
                ) => at,
            };
        Some(tree.path_of(place.folder)?.join(&*place.name))
    }

    fn takes_away(&self, tree: &Tree, intent: &Intent) -> bool {
        match intent {
            Intent::Operate(Operation::Remove { .. }) => true,
            Intent::Operate(Operation::Move { to, .. }) => {
                self.files.role_at(tree, to) != Some(Role::Restart)
            }
            _ => false,
        }
    }

    /// Two restart files between which no cut was made, since the pattern has no [`crate::STEP_MARK`].
    pub fn take_unmarked(&mut self) -> Option<[String; 2]> {
        self.unmarked.take()
    }

    /// Whether a change to a restart file begins the next one. Otherwise it adds a part to the
    /// present one, or removes an earlier one.
    fn begins(&self, tree: &Tree, rank: Rank, intent: &Intent) -> bool {
        let own = self.writers.get(&rank).filter(|writer| !writer.finished.is_empty());
        let is_present = |inode| self.writers.values().any(|it| it.finished.contains(&inode));
        let is_first = |inode| {
            !self.was_begun_by_state
                && own.is_some_and(|writer| writer.first == tree.path_of(inode))
        };
        let is_restart = |place| self.files.role_at(tree, place) == Some(Role::Restart);
        let is_next = |place: &Place| {
            let name = self.files.step_at(tree, place);
            own.zip(name).is_some_and(|(writer, name)| name.follows(&writer.names))
        };
        match intent {
            Intent::Continue(_) => false,
            &Intent::Write(inode, _) | &Intent::Truncate(inode, _) if self.files.is_marked() => {
                !is_present(inode) && tree.place_of(inode).is_some_and(|place| is_next(&place))
            }
            Intent::Write(inode, _) if self.emptied.contains(inode) => false,
            // To write other bytes of the file, after opening it again, adds to the present step.
            Intent::Write(inode, range)
                if own.is_some_and(|writer| writer.finished.contains(inode)) =>
            {
                let mut written =
                    self.writers.values().filter_map(|writer| writer.written.get(inode));
                written.any(|written| written.overlaps(range))
            }
            Intent::Write(inode, range) => {
                let stretches = tree.inode(*inode).map(|file| file.stretches(range.clone()));
                is_first(*inode)
                    && stretches.into_iter().flatten().any(|(_, source)| source.is_some())
            }
            &Intent::Truncate(inode, bytes) => {
                (is_present(inode) || is_first(inode))
                    && tree.inode(inode).is_some_and(|file| bytes < file.bytes.max(1))
            }
            Intent::Operate(operation) => match &tree.decide(operation.clone()) {
                Ok((_, Some(Change::Make { at, .. } | Change::Link { at, .. }))) => is_next(at),
                Ok((_, Some(Change::Move { from, to, .. })))
                    if is_restart(to) && !self.evidence.is_backup(intent) =>
                {
                    match tree.at(to) {
                        Some(old) => is_present(old) || is_first(old) && !is_restart(from),
                        None => is_next(to) && !is_restart(from),
                    }
                }
                Ok((inode, Some(_))) => is_present(*inode),
                _ => false,
            },
        }
    }

    /// Ends an announced change, which may have `finished` a file after so many `calls`.
    pub fn end(&mut self, tree: &Tree, rank: Rank, finished: Option<InodeId>, calls: Calls) {
        let name = finished.and_then(|inode| self.files.step_at(tree, &tree.place_of(inode)?));
        let writer = self.writers.entry(rank).or_default();
        writer.unfinished = writer.unfinished.saturating_sub(1);
        let Some(inode) = finished.filter(|_| !std::mem::take(&mut writer.is_backing_up)) else {
            return;
        };
        if writer.finished.is_empty() {
            writer.steps += 1;
            writer.earlier_calls = writer.calls;
        }
        writer.finished.insert(inode);
        self.evidence.note_finished(inode, writer.written.get(&inode));
        writer.may_have_begun = false;
        writer.first = writer.first.take().or_else(|| tree.path_of(inode));
        if let Some(name) = name {
            if let Some(other) = writer.names.iter().find(|other| name.is_unclear_beside(other)) {
                writer.is_unclear = true;
                if !name.is_known() {
                    writer.is_numbering = true;
                    self.unmarked = Some([other, &name].map(|name| name.path().into()));
                }
            }
            writer.names.insert(name);
        }
        (writer.calls, writer.is_ahead) = (calls, false);
        writer.aftermath = Some(self.history.mark());
        self.others = None;
    }

    /// Whether all nodes must now publish what they hold, so that [`arm`](Self::arm) knows what exists.
    pub fn awaits_others(&self) -> bool {
        !self.files.is_for_each && self.others.is_none() && self.is_armed()
    }

    pub fn arm(&mut self) {
        self.others = Some(self.history.mark());
    }

    fn is_armed(&self) -> bool {
        self.are_all_finished() && (!self.files.is_for_each || self.are_in_step())
    }

    /// Every rank has finished its restart file, but nothing shows that they are of one step.
    pub fn is_in_doubt(&self) -> bool {
        self.are_all_finished() && !self.is_armed()
    }

    fn finishers(&self) -> impl Iterator<Item = &Writer> {
        self.writers.values().filter(|writer| !writer.finished.is_empty())
    }

    fn are_steps_known(&self) -> bool {
        self.files.is_marked()
            && self.finishers().all(|writer| writer.names.iter().any(StepName::is_known))
    }

    fn are_all_finished(&self) -> bool {
        self.writers.values().all(|writer| writer.unfinished == 0 && !writer.is_ahead)
            && self.finishers().count()
                >= if self.files.is_for_each { self.ranks as usize } else { 1 }
    }

    /// To count the ranks' files is not enough, since one may have had nothing to write at a step.
    fn are_in_step(&self) -> bool {
        let Some(first) = self.finishers().next() else { return false };
        let all = |holds: &dyn Fn(&Writer) -> bool| self.finishers().all(holds);
        let is_of_another_step =
            |name: &StepName| first.names.iter().all(|other| name.is_of_another_step(other));
        if self.are_steps_known() {
            return all(&|writer| !writer.names.iter().any(is_of_another_step));
        }
        all(&|writer| writer.calls.collective == first.calls.collective)
            && (all(&|writer| writer.calls.collective > writer.earlier_calls.collective)
                || all(&|writer| (writer.steps, writer.calls) == (first.steps, first.calls)))
    }

    /// Must be shown each change of the log before `tree` has it.
    pub fn observe(&mut self, tree: &Tree, Logged { rank, change, .. }: &Logged) {
        self.judge(tree, *rank, change);
        self.note_written(tree, *rank, change);
        if let Change::Make { inode, .. } | Change::Set { inode, bytes: Some(0), .. } = change
            && self.writers.get(rank).is_some_and(|writer| writer.unfinished > 0)
        {
            self.evidence.note_renewed(*inode);
        }
        self.history.record(tree, change);
    }

    fn note_written(&mut self, tree: &Tree, rank: Rank, change: &Change) {
        let (Change::Write { inode, .. } | Change::Append { inode, .. }) = change else { return };
        let writer = self.writers.get_mut(&rank).filter(|writer| writer.unfinished > 0);
        if let Some((writer, file)) = writer.zip(tree.inode(*inode))
            && self.files.role_of(tree, *inode) == Some(Role::Restart)
        {
            let written = writer.written.entry(*inode).or_default();
            match change {
                Change::Write { stretches, .. } => written.extend(
                    stretches
                        .iter()
                        .map(|(range, _)| range.clone())
                        .filter(|range| !range.is_empty()),
                ),
                _ => written.extend(change.span(file.bytes)),
            }
        }
    }

    fn judge(&mut self, tree: &Tree, rank: Rank, change: &Change) {
        let Self { files, writers, others, history, .. } = self;
        let (Some(inode), taken, given) = change.touches() else { return };
        let length = tree.inode(inode).map_or(0, |file| file.bytes);
        let span = change.span(length);
        let own = writers.get_mut(&rank).and_then(|writer| writer.aftermath.as_mut());
        let Some(aftermath) = own.or(others.as_mut()) else { return };
        let is_other = |place: &Place| {
            !is_of_mpi_io(&place.name) && files.role_at(tree, place) != Some(Role::Restart)
        };
        let existed = |place: &&Place| {
            tree.at(place).is_some_and(|inode| history.existed(inode, aftermath.position))
        };
        let mut destroyed = taken.into_iter().chain(given).filter(existed).find(|it| is_other(it));
        let written = span.zip(tree.place_of(inode)).filter(|(_, place)| is_other(place));
        if let Some((span, place)) = &written {
            if span.start < history.length_at(inode, aftermath.position).unwrap_or(length) {
                destroyed = Some(place);
            } else if span.end > length {
                aftermath.grown.insert(inode);
            }
        }
        if let Some(place) = destroyed {
            aftermath.spoiled_by.get_or_insert_with(|| files.name_of(tree, place));
        }
    }

    /// Ends the round at a cut. Returns the files that have grown since it was armed, or the name of
    /// one that spoils it.
    pub fn conclude(&mut self) -> Result<BTreeSet<InodeId>, PathBuf> {
        let mut aftermaths = Vec::from_iter(self.others.take());
        for writer in self.writers.values_mut() {
            aftermaths.extend(writer.aftermath.take());
            writer.note_end_of_step();
            let Writer { unfinished, calls, first, is_numbering, usual_files, .. } =
                std::mem::take(writer);
            *writer =
                Writer { unfinished, calls, first, is_numbering, usual_files, ..Writer::default() };
        }
        self.history = History::default();
        let doubted = self.doubt.take().map(|(_, path)| path);
        match doubted.or(aftermaths.iter_mut().find_map(|aftermath| aftermath.spoiled_by.take())) {
            Some(name) => Err(name),
            None => Ok(aftermaths.into_iter().flat_map(|aftermath| aftermath.grown).collect()),
        }
    }
}
