//! The replicated state: which jobs exist, how they ended, who leads each site, and what its
//! hosts export.
//!
//! Shares are not here. The combine tree makes any share safe, so a new scheduler takes them back
//! from the sites, and consensus stays off the path of chunks.
//!
//! No event may cost more as the queue or the history grows. So jobs are found through `index`, and
//! only a few of each user's are **active**: the rest wait in line here, where nothing looks at them.

mod expiry;
mod index;
mod series;
mod usage;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use gridspan_model::{
    ChunkSet, Digest, FileId, JobId, Name, Peer, Site, User,
    cost::Measurements,
    job::{Blob, Divisible, JobSpec, Work},
    mpi::Incarnation,
    status::{JobRecord, Note, NoteKind, Outcome, Progress},
    version::{InForce, ProtocolVersion, Requires, Since},
};
use gridspan_protocol::message::Leadership;
use index::Index;
pub(crate) use index::{Cursor, Line};
use serde::{Deserialize, Serialize};

use gridspan_protocol::{
    allowance::{Allowance, AllowanceChange, Allowances},
    exports::{Changes, ExportTable},
    gang::{self, GangId},
    recovery::{self, Resumption},
    series::Reuse,
    usage::Batch,
};

/// So many of the latest jobs keep their samples and notes once they have ended. A snapshot holds
/// the whole catalog, so older ones keep only their figures.
const WHOLE_JOB_RECORDS: usize = 64;

/// A new job is active at once if its user has fewer unfinished ones than this.
const ACTIVE_AT_ONCE: usize = 32;

/// Bounds the work of one entry. The rest is left to the next.
pub(crate) const JOBS_AT_ONCE: usize = 256;

/// A replica keeps the uploads of so many of each user's jobs, up to these bytes for all users:
/// room for a few environments and a model.
const REUSABLE_JOBS: usize = 4;
const REUSABLE_BYTES: u64 = 4 << 30;

const DROPPED_BY_UPGRADE: &str = "the consortium was upgraded to Gridspan 0.4 before the job ended: remove it, and submit it again";

static NO_JOBS: BTreeSet<JobId> = BTreeSet::new();

/// An entry of the log. Applying one twice changes nothing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    Submit(Arc<JobSpec>),
    Elect(Leadership),
    End {
        job: JobId,
        ending: Ending,
    },
    /// Lets the job's result do without these chunks.
    Skip {
        job: JobId,
        chunks: ChunkSet,
    },
    /// The replicas have all that they will get of a stopped job: this many chunks, held or
    /// skipped.
    Salvaged {
        job: JobId,
        chunks: u64,
        /// Of the partials, on the replica that has most.
        #[serde(default)]
        bytes: u64,
    },
    /// Notes what one of a job's exported files held when it was read.
    FileRead(JobId, FileId, Digest),
    /// Only release 0.3 wrote this.
    ProgramRun(JobId, Site, Digest),
    InputVerified(JobId, Site, Result<recovery::Verified, String>),
    /// Replaces a stopped job with one that carries it on.
    Resume(Resumption),
    /// As `RemoveAll`, in release 0.3.
    Remove(JobId),
    Gang(GangId, gang::Step),
    AmendExports(Site, Changes),
    /// Ends those of the jobs that are still open, at an operator's request. `why` goes in their
    /// notes.
    Cancel {
        jobs: BTreeMap<JobId, Progress>,
        why: String,
    },
    /// As `AllowUser`, in release 0.3, whose names had no site.
    Allow(Option<Name>, AllowanceChange),
    /// Who has computed what since the last such entry. Only users' reports depend on it.
    Credit(BTreeMap<JobId, Credits>),
    /// Lets the log hold what this version has added. Older builds cannot read the entry.
    RaiseVersion(InForce),
    /// These sites have had more nodes at once than ever before.
    CountNodes(Requires<3>, BTreeMap<Site, u64>),
    /// Release 0.4 takes over the log of an earlier one, whose unfinished jobs cannot go on.
    /// It lists the users that there are.
    TakeOver(Requires<4>, Vec<User>),
    /// A node of the site has found this for the job's kernel, while the site also has those builds.
    Installed(JobId, Site, recovery::Installation, Option<BTreeSet<Digest>>),
    /// Changes a user's allowance, or the default.
    AllowUser(Option<User>, AllowanceChange),
    /// From now on the job verifies its input.
    InputTouched(JobId),
    /// As `Submit`, for an `--incremental` job.
    SubmitToSeries(Arc<JobSpec>, Reuse),
    /// These jobs leave their lines.
    Activate(Vec<JobId>),
    /// The site's operator has put these jobs off its nodes.
    Evict(Site, Vec<JobId>),
    /// Forgets those of the jobs that have ended. The leader's wall clock is for the accounts.
    RemoveAll {
        jobs: Vec<JobId>,
        wall_clock: Duration,
    },
    /// Its user asks that the job be kept this long after it ends.
    KeepFor(JobId, Duration),
    /// Moves the catalog's clock to this, and removes the first few of the jobs that have expired.
    Clock {
        time: Duration,
        wall_clock: Duration,
    },
    /// What the site's daemons have measured.
    Usage(Site, Vec<Batch>),
}

/// The chunks of one job that each site has computed.
pub type Credits = BTreeMap<Site, ChunkSet>;

/// How a job ended, with its record at that time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ending {
    pub outcome: Outcome,
    pub job_record: Arc<JobRecord>,
}

/// All that the log holds about one job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub spec: Arc<JobSpec>,
    pub ending: Option<Ending>,
    /// Empty but for an MPI job.
    pub gang: gang::Record,
    /// Empty once the job has ended, since its job record has the counts.
    pub credits: Credits,
    /// Empty for an MPI job.
    pub kept: recovery::Record,
    /// It is not active yet, so no site has heard of it.
    #[serde(default)]
    pub is_in_line: bool,
    #[serde(default)]
    pub evicted_from: BTreeSet<Site>,
    /// For how long after its end its user has asked for it to be kept.
    #[serde(default)]
    pub keep_for: Option<Duration>,
    /// On the catalog's clock. Set soon after it has ended, if it expires.
    #[serde(default)]
    pub expires_at: Option<Duration>,
    #[serde(default)]
    usage: usage::Account,
    /// What the replicas have salvaged of a stopped job.
    #[serde(default)]
    partial_bytes: u64,
}

impl Ending {
    fn has_whole_record(&self) -> bool {
        let JobRecord { samples, notes, measurements, .. } = &*self.job_record;
        !samples.is_empty() || !notes.is_empty() || measurements.is_some()
    }
}

impl Entry {
    /// What every replica's blob store should hold for it: its result, or its uploads while it may
    /// yet run.
    fn blobs(&self) -> BTreeSet<Blob> {
        let mut blobs = BTreeSet::from_iter(self.gang.saved());
        match &self.ending {
            Some(ending) if self.resumable().is_none() => {
                // An MPI job's result is only a summary of its files, and is not stored.
                blobs.extend(self.divisible().and(ending.outcome.result()))
            }
            _ => blobs.extend(self.spec.work.uploads()),
        }
        blobs
    }

    /// What it takes on a replica. While partials still arrive, they are taken to be as large as the result.
    pub(crate) fn stored_bytes(&self) -> u64 {
        let is_growing = self.ending.is_none() || self.kept.is_salvaging;
        let partials =
            if is_growing { declared_bytes(&self.spec.work) } else { self.partial_bytes };
        self.blobs().iter().fold(partials, |sum, blob| sum.saturating_add(blob.bytes))
    }

    /// How many slots its running ranks hold at the site.
    pub(crate) fn ranks_at(&self, site: Site) -> u64 {
        let parts = self.gang.live().into_iter().flat_map(|(_, incarnation)| &incarnation.parts);
        parts.filter(|part| part.gateway.site == site).map(|part| u64::from(part.slots)).sum()
    }

    pub(crate) fn divisible(&self) -> Option<&Arc<Divisible>> {
        self.spec.work.divisible()
    }

    /// Its work, if it is divisible and has ended without a result.
    pub(crate) fn resumable(&self) -> Option<&Arc<Divisible>> {
        self.divisible()
            .filter(|_| self.ending.as_ref().is_some_and(|it| it.outcome.result().is_none()))
    }

    /// The incarnation whose shared folder is to be saved before the job ends as cancelled.
    pub(crate) fn running_in_folder(&self) -> Option<Incarnation> {
        let has_folder = matches!(&self.spec.work, Work::Mpi(work) if work.folder.is_some());
        self.gang.live().filter(|_| has_folder).map(|(incarnation, _)| incarnation)
    }
}

/// The size of the job's result, if that is known beforehand, and otherwise 0.
pub(crate) fn declared_bytes(work: &Work) -> u64 {
    work.divisible().and_then(|work| work.output.sections()).map_or(0, |sections| sections.bytes())
}

/// The state that the replicas build from the log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Catalog {
    /// Shared, so that a copy for a snapshot costs little.
    jobs: BTreeMap<JobId, Arc<Entry>>,
    leaderships: BTreeMap<Site, Leadership>,
    submitted: u64,
    exports: ExportTable,
    allowances: Allowances,
    version: InForce,
    #[serde(default)]
    most_nodes: Since<3, BTreeMap<Site, u64>>,
    /// Unused. It holds its place in the snapshots of release 0.3.
    #[serde(default)]
    is_counted_late: Since<3, bool>,
    /// False in the log of a release before 0.4, until [`Command::TakeOver`].
    #[serde(default)]
    is_taken_over: bool,
    /// How much time has surely passed while jobs waited to expire.
    #[serde(default)]
    clock: Duration,
    #[serde(default)]
    accounts: usage::Accounts,
    #[serde(skip)]
    index: Index,
}

impl Default for Catalog {
    fn default() -> Self {
        Self::founded_at(ProtocolVersion::NEWEST)
    }
}

impl gridspan_consensus::Machine for Catalog {
    type Command = Command;

    fn apply(&mut self, command: Command) {
        Catalog::apply(self, command);
    }

    fn restored(&mut self) {
        self.index = Index::default();
        for (&job, entry) in &self.jobs {
            self.index.set(job, entry, true);
            self.index.exchange_blobs(&BTreeSet::new(), &entry.blobs());
        }
    }

    fn for_snapshot(&self) -> Self {
        Self {
            jobs: self.jobs.clone(),
            leaderships: self.leaderships.clone(),
            exports: self.exports.clone(),
            allowances: self.allowances.clone(),
            most_nodes: self.most_nodes.clone(),
            accounts: self.accounts.clone(),
            index: Index::default(),
            ..*self
        }
    }

    fn admits(&self, command: &Command, needed: ProtocolVersion) -> bool {
        needed <= self.version()
            || matches!(command, Command::RaiseVersion(_) | Command::TakeOver(..))
    }
}

impl Catalog {
    /// A new consortium's, as the release with that version founds it.
    pub fn founded_at(version: ProtocolVersion) -> Self {
        Self {
            jobs: BTreeMap::new(),
            leaderships: BTreeMap::new(),
            submitted: 0,
            exports: ExportTable::default(),
            allowances: Allowances::default(),
            version: InForce(version),
            most_nodes: Since::default(),
            is_counted_late: Since(false),
            is_taken_over: true,
            clock: Duration::ZERO,
            accounts: usage::Accounts::default(),
            index: Index::default(),
        }
    }

    fn note_lost_reader(&mut self, site: Site) {
        if !self.leaderships.contains_key(&site) {
            return;
        }
        let readers = self
            .divisible_jobs()
            .filter(|(.., work)| work.exported_files().any(|file| file.site == site));
        for job in Vec::from_iter(readers.map(|(job, ..)| job)) {
            self.edit(job, |entry| entry.kept.has_lost_a_reader = true);
        }
    }

    pub(crate) fn apply(&mut self, command: Command) {
        match command {
            Command::Submit(spec) => {
                if self.named(spec.owner, &spec.name).is_none() {
                    self.admit(spec, recovery::Record::default());
                }
            }
            Command::Elect(leadership) => {
                let site = leadership.gateway.site;
                if self.leadership(site).is_none_or(|old| old.epoch < leadership.epoch) {
                    self.note_lost_reader(site);
                    self.leaderships.insert(site, leadership);
                }
            }
            Command::Skip { job, chunks } => self.skip(job, &chunks),
            Command::FileRead(job, file, digest) => {
                self.edit(job, |it| _ = it.kept.file_digests.insert((file, digest)));
            }
            Command::ProgramRun(job, site, digest) => {
                self.edit(job, |it| _ = it.kept.programs.entry(site).or_default().insert(digest));
            }
            Command::Installed(job, site, found, beside) => {
                self.edit(job, |it| it.kept.admit(site, found, beside.as_ref()));
            }
            Command::InputTouched(job) => {
                self.edit(job, |it| it.kept.is_input_touched = true);
            }
            Command::InputVerified(job, site, verdict) => {
                self.edit(job, |it| _ = it.kept.verified.entry(site).or_insert(verdict));
            }
            Command::Salvaged { job, chunks, bytes } => self.close_salvage(job, chunks, bytes),
            Command::SubmitToSeries(spec, reuse) => self.submit_to_series(spec, reuse),
            Command::Resume(resumption) => self.resume(resumption),
            Command::End { job, ending } => self.end(job, ending),
            Command::Cancel { jobs, why } => {
                for (job, progress) in jobs {
                    let (at_s, text) = (progress.elapsed_s, why.clone());
                    let notes = vec![Note { at_s, site: None, kind: NoteKind::Fault, text }];
                    let job_record =
                        Arc::new(JobRecord { progress, notes, ..JobRecord::default() });
                    self.end(job, Ending { outcome: Outcome::Cancelled, job_record });
                }
            }
            Command::Allow(name, change) => self.allowances.change_by_name(name, change),
            Command::AllowUser(user, change) => self.allowances.change(user, change),
            Command::Gang(gang, step) => {
                self.edit_open(gang.job, |entry| entry.gang.apply(gang.incarnation, step));
            }
            Command::AmendExports(site, changes) => self.exports.amend(site, changes),
            Command::Credit(jobs) => jobs.into_iter().for_each(|(job, new)| self.credit(job, new)),
            Command::RaiseVersion(version) => self.version = self.version.max(version),
            Command::TakeOver(_, users) => self.take_over(&users),
            Command::CountNodes(_, sites) => {
                for (site, nodes) in sites {
                    let most = nodes.max(self.most_nodes(site));
                    self.most_nodes.insert(site, most);
                }
            }
            Command::Remove(job) => self.remove_ended(vec![job], Duration::ZERO),
            Command::RemoveAll { jobs, wall_clock } => self.remove_ended(jobs, wall_clock),
            Command::Evict(site, jobs) => {
                jobs.into_iter().for_each(|job| {
                    self.edit_open(job, |entry| _ = entry.evicted_from.insert(site))
                });
            }
            Command::KeepFor(job, time) => self.edit(job, |entry| {
                if entry.keep_for.replace(time) != Some(time) {
                    entry.expires_at = None;
                }
            }),
            Command::Clock { time, wall_clock } => self.move_clock(time, wall_clock),
            Command::Usage(site, batches) => {
                batches.into_iter().for_each(|batch| self.record_usage(site, batch))
            }
            Command::Activate(jobs) => {
                jobs.into_iter()
                    .for_each(|job| self.edit_open(job, |entry| entry.is_in_line = false));
            }
        }
    }

    fn take_over(&mut self, users: &[User]) {
        if std::mem::replace(&mut self.is_taken_over, true) {
            return;
        }
        self.version = InForce(ProtocolVersion::OLDEST_PEER);
        let outcome = Outcome::Failed(DROPPED_BY_UPGRADE.into());
        for job in Vec::from_iter(self.open_jobs().map(|(job, _)| job)) {
            self.end(job, Ending { outcome: outcome.clone(), job_record: Arc::default() });
        }
        self.allowances.give_names_sites(users);
        for entry in self.jobs.values_mut().map(Arc::make_mut) {
            entry.kept.is_salvaging = false;
            // A name used to hold at every site, so its owner may have moved since.
            let owner = entry.spec.owner.user();
            let namesake = users.iter().find(|user| user.name == owner.name);
            if let Some(namesake) = namesake.filter(|_| !users.contains(&owner)) {
                Arc::make_mut(&mut entry.spec).owner = namesake.peer();
            }
        }
        gridspan_consensus::Machine::restored(self);
    }

    pub(crate) fn is_taken_over(&self) -> bool {
        self.is_taken_over
    }

    /// Every change to an entry comes through here, which keeps the index right.
    fn edit(&mut self, job: JobId, change: impl FnOnce(&mut Entry)) {
        let Some(entry) = self.jobs.get_mut(&job).map(Arc::make_mut) else { return };
        let blobs = entry.blobs();
        self.index.set(job, entry, false);
        change(entry);
        self.index.set(job, entry, true);
        self.index.exchange_blobs(&blobs, &entry.blobs());
    }

    fn edit_open(&mut self, job: JobId, change: impl FnOnce(&mut Entry)) {
        if self.job(job).is_some_and(|entry| entry.ending.is_none()) {
            self.edit(job, change);
        }
    }

    fn admit(&mut self, spec: Arc<JobSpec>, kept: recovery::Record) {
        // A resumed job must take over its partials before they are swept away. And an earlier
        // release, whose log may be replayed here, knew no lines.
        let is_in_line = self.unfinished_jobs_of(spec.owner).len() >= ACTIVE_AT_ONCE
            && kept.inheritance.is_none()
            && self.is_taken_over;
        let (gang, credits) = Default::default();
        let entry = Entry {
            spec,
            ending: None,
            gang,
            credits,
            kept,
            is_in_line,
            evicted_from: BTreeSet::new(),
            keep_for: None,
            expires_at: None,
            usage: usage::Account::default(),
            partial_bytes: 0,
        };
        let job = self.next_job();
        self.index.set(job, &entry, true);
        self.index.exchange_blobs(&BTreeSet::new(), &entry.blobs());
        self.jobs.insert(job, entry.into());
        self.submitted += 1;
    }

    /// A blob stays for as long as another job names it.
    fn remove_ended(&mut self, jobs: Vec<JobId>, wall_clock: Duration) {
        for job in jobs {
            if self.has_ended(job) {
                self.remove(job, wall_clock);
            }
        }
    }

    fn remove(&mut self, job: JobId, wall_clock: Duration) -> Option<Arc<Entry>> {
        let entry = self.jobs.remove(&job)?;
        self.index.set(job, &entry, false);
        self.index.exchange_blobs(&entry.blobs(), &BTreeSet::new());
        self.accounts.keep(job, &entry, wall_clock);
        Some(entry)
    }

    fn resume(&mut self, Resumption { spec, inheritance }: Resumption) {
        if self.job(inheritance.from).and_then(Entry::resumable).is_none() {
            return;
        }
        let earlier = self.remove(inheritance.from, spec.submitted_at);
        let keys = earlier.as_ref().and_then(|earlier| earlier.keys_for_resumption(&spec));
        let earlier = earlier.filter(|_| !inheritance.partials.is_empty());
        let earlier_core_seconds = earlier.as_ref().map_or(0, |earlier| earlier.core_seconds());
        let kept = earlier.map(|it| it.kept.clone().for_successor()).unwrap_or_default();
        let kept = recovery::Record { earlier_core_seconds, ..kept };
        self.admit(spec, recovery::Record { inheritance: Some(inheritance), keys, ..kept });
    }

    fn skip(&mut self, job: JobId, chunks: &ChunkSet) {
        self.edit_open(job, |entry| {
            let skipped = entry.kept.skipped.clone().with(chunks);
            if entry.divisible().is_some_and(|work| skipped.count() <= work.skip_failed) {
                entry.kept.skipped = skipped;
            }
        });
    }

    fn close_salvage(&mut self, job: JobId, chunks: u64, bytes: u64) {
        self.edit(job, |Entry { kept, ending, partial_bytes, .. }| {
            if let Some(ending) = ending
                && std::mem::take(&mut kept.is_salvaging)
            {
                let progress = &mut Arc::make_mut(&mut ending.job_record).progress;
                (progress.computed, progress.saved) = (chunks, chunks);
                *partial_bytes = bytes;
            }
        });
    }

    /// A chunk that was computed again counts for the later site.
    fn credit(&mut self, job: JobId, credits: Credits) {
        self.edit_open(job, |entry| {
            for (site, chunks) in credits {
                entry.credits.values_mut().for_each(|it| *it = std::mem::take(it).without(&chunks));
                entry.credits.entry(site).or_default().extend(chunks.ranges());
            }
        });
    }

    fn end(&mut self, job: JobId, ending: Ending) {
        self.edit_open(job, |entry| {
            entry.ending = Some(ending);
            entry.kept.is_salvaging = entry.resumable().is_some() && !entry.is_in_line;
            entry.kept.inheritance = None;
            entry.gang.close();
            if let Work::Mpi(work) = &mut Arc::make_mut(&mut entry.spec).work {
                Arc::make_mut(work).inherited.0.clear();
            }
            entry.credits.clear();
        });
        self.drop_superseded_blocks(job);
        let others = self.index.with_whole_record.iter().rev().filter(|&&other| other != job);
        for old in Vec::from_iter(others.skip(WHOLE_JOB_RECORDS).copied()) {
            self.edit(old, |entry| {
                let record = &mut entry.ending.as_mut().expect("it has a record").job_record;
                *record = Arc::new(JobRecord {
                    progress: record.progress.clone(),
                    ..JobRecord::default()
                });
            });
        }
    }

    /// What every replica's blob store should hold.
    pub fn blobs(&self) -> impl Iterator<Item = Blob> {
        self.index.blobs.keys().copied()
    }

    pub(crate) fn names(&self, blob: &Blob) -> bool {
        self.index.blobs.contains_key(blob)
    }

    /// The blobs that may have come or gone since the cursor was last moved. `None` is any of them.
    pub(crate) fn blobs_changed_since(&self, cursor: &mut Cursor) -> Option<Vec<Blob>> {
        self.index.blobs_changed_since(cursor)
    }

    /// The uploads of each user's latest jobs, which the next will probably offer again.
    pub(crate) fn reusable_uploads(&self) -> BTreeSet<Blob> {
        let latest =
            self.index.by_owner.values().flat_map(|jobs| jobs.iter().rev().take(REUSABLE_JOBS));
        let mut blobs = BTreeSet::new();
        let mut room = REUSABLE_BYTES;
        for job in BTreeSet::from_iter(latest).into_iter().rev() {
            for blob in self.jobs[job].spec.work.uploads() {
                if blob.bytes <= room && blobs.insert(blob) {
                    room -= blob.bytes;
                }
            }
        }
        blobs
    }

    pub fn job(&self, job: JobId) -> Option<&Entry> {
        self.jobs.get(&job).map(Arc::as_ref)
    }

    /// What the latest saved job on the same survey found out.
    pub(crate) fn measurements(&self, work: &Divisible) -> Option<&Measurements> {
        let latest = self.entries(&self.index.with_whole_record).rev();
        let mut all =
            latest.filter_map(|(_, entry)| entry.ending.as_ref()?.job_record.measurements.as_ref());
        all.find(|it| it.is_about(work))
    }

    pub(crate) fn named(&self, owner: Peer, name: &str) -> Option<JobId> {
        self.index.by_name.get(&(owner, name.into())).copied()
    }

    fn entries<'a>(
        &'a self,
        jobs: &'a BTreeSet<JobId>,
    ) -> impl DoubleEndedIterator<Item = (JobId, &'a Entry)> + ExactSizeIterator {
        jobs.iter().map(|&job| (job, &*self.jobs[&job]))
    }

    /// One user's jobs, oldest first.
    pub(crate) fn jobs_of(&self, owner: Peer) -> impl DoubleEndedIterator<Item = (JobId, &Entry)> {
        self.entries(self.index.by_owner.get(&owner).unwrap_or(&NO_JOBS))
    }

    pub(crate) fn unfinished_jobs_of(
        &self,
        owner: Peer,
    ) -> impl ExactSizeIterator<Item = (JobId, &Entry)> {
        self.entries(self.index.unfinished.get(&owner).unwrap_or(&NO_JOBS))
    }

    /// What each user's jobs take on a replica.
    pub fn stored_bytes(&self) -> impl Iterator<Item = (Peer, u64)> {
        self.index.by_owner.keys().map(|&owner| (owner, self.stored_by(owner)))
    }

    pub fn stored_by(&self, owner: Peer) -> u64 {
        self.bytes_of(owner, false).saturating_add(self.saved_by(owner))
    }

    /// The part of that which belongs to jobs that have ended.
    pub(crate) fn saved_by(&self, owner: Peer) -> u64 {
        self.bytes_of(owner, true)
    }

    fn bytes_of(&self, owner: Peer, has_ended: bool) -> u64 {
        let bytes = self.index.stored_bytes.get(&(owner, has_ended));
        bytes.map_or(0, |&bytes| bytes.try_into().unwrap_or(u64::MAX))
    }

    /// The users who have unfinished jobs.
    pub(crate) fn busy_users(&self) -> impl Iterator<Item = Peer> {
        self.index.unfinished.keys().copied()
    }

    /// How many jobs are active or in line.
    pub fn unfinished_count(&self) -> u64 {
        self.index.unfinished.values().map(|jobs| jobs.len() as u64).sum()
    }

    /// The jobs that wait in one user's lines, by falling priority.
    pub(crate) fn lines_of(&self, owner: Peer) -> impl Iterator<Item = (&Line, &BTreeSet<JobId>)> {
        self.index.lines.get(&owner).into_iter().flatten()
    }

    pub(crate) fn active_entries(&self) -> impl Iterator<Item = (JobId, &Entry)> {
        self.entries(&self.index.active)
    }

    /// The jobs that may be resumed.
    pub(crate) fn stopped_jobs(&self) -> &Arc<BTreeSet<JobId>> {
        &self.index.stopped
    }

    /// The active jobs, oldest first.
    pub fn open_jobs(&self) -> impl Iterator<Item = (JobId, &Arc<JobSpec>)> {
        self.active_entries().map(|(job, entry)| (job, &entry.spec))
    }

    /// Those of them that are divisible.
    pub(crate) fn divisible_jobs(
        &self,
    ) -> impl Iterator<Item = (JobId, &Arc<JobSpec>, &Arc<Divisible>)> {
        self.open_jobs().filter_map(|(id, spec)| Some((id, spec, spec.work.divisible()?)))
    }

    pub(crate) fn salvaging_jobs(&self) -> impl Iterator<Item = JobId> {
        self.index.salvaging.iter().copied()
    }

    /// The divisible jobs whose partials are still being collected: those that are open or being
    /// salvaged.
    pub(crate) fn collected_jobs(&self) -> impl Iterator<Item = (JobId, &Entry, &Arc<Divisible>)> {
        let live = self.active_entries().chain(self.entries(&self.index.salvaging));
        live.filter_map(|(id, entry)| Some((id, entry, entry.divisible()?)))
    }

    pub(crate) fn has_ended(&self, job: JobId) -> bool {
        job < self.next_job() && self.job(job).is_none_or(|entry| entry.ending.is_some())
    }

    pub(crate) fn next_job(&self) -> JobId {
        JobId(self.submitted + 1)
    }

    /// The consortium's version. Nothing that needs a newer one is written.
    pub fn version(&self) -> ProtocolVersion {
        self.version.0
    }

    pub fn allowances(&self) -> &Allowances {
        &self.allowances
    }

    pub fn allowance(&self, owner: Peer) -> Allowance {
        self.allowances.of(Some(owner.user()))
    }

    /// The priority at which a job runs: its own, up to its owner's cap.
    pub fn priority(&self, spec: &JobSpec) -> i8 {
        spec.priority.min(self.allowance(spec.owner).max_priority)
    }

    pub fn exports(&self) -> &ExportTable {
        &self.exports
    }

    /// The most nodes that the site has had at once.
    pub(crate) fn most_nodes(&self, site: Site) -> u64 {
        self.most_nodes.get(&site).copied().unwrap_or(0)
    }

    pub(crate) fn leaderships(&self) -> impl Iterator<Item = Leadership> {
        self.leaderships.values().copied()
    }

    pub(crate) fn leadership(&self, site: Site) -> Option<Leadership> {
        self.leaderships.get(&site).copied()
    }
}

#[cfg(test)]
gridspan_schema::keep!(catalog, Versioned: Command, Catalog);
