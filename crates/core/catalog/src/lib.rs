//! The replicated state: which jobs exist, how they ended, who leads each site, and what its
//! hosts export.
//!
//! Shares are not here. The combine tree makes any share safe, so a new scheduler takes them back
//! from the sites, and consensus stays off the path of chunks.
//!
//! The public modules hold the rules and messages that the scheduler, the sites and the reducers share.

pub mod bounds;
mod chains;
mod collection;
pub mod copies;
mod drafts;
#[cfg(any(test, feature = "examples"))]
pub mod examples;
mod expiry;
pub mod files;
mod globs;
pub mod homes;
pub mod message;
mod numbers;
mod readers;
mod reads;
mod reopening;
pub mod room;
mod series;
pub mod shares;
mod table;
mod takeover;
pub mod tuning;
mod validate;
mod view;
pub mod ways;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use gridspan_model::{
    ChunkSet, Digest, FileId, JobId, Name, Peer, Site, SubmissionId, User,
    cost::Measurements,
    job::{Blob, Divisible, Glob, JobSpec, Work},
    mpi::{Incarnation, IncarnationRecord},
    policy::Edition,
    status::{JobRecord, Note, NoteKind, Outcome, Progress},
    version::ProtocolVersion,
};
use gridspan_protocol::message::{Leadership, TAINTED};
use serde::{Deserialize, Serialize};

pub use collection::Collection;
pub use drafts::DRAFT_TIME;
use gridspan_protocol::{
    allowance::{Allowance, AllowanceChange, Allowances},
    carried::Carried,
    exports::{Changes, ExportTable},
    gang::{self, GangId},
    lineage::{Lineage, Rollback},
    reads::Report,
    recovery::{self, Resumption},
    removed_sources::RemovedSources,
    series::Reuse,
};
pub use message::Ticket;
use reopening::Reopening;
pub use table::Class;
use table::JobTable;
pub use validate::{validate, validate_divisible, validate_reuse, validate_survey};
pub use view::View;

/// So many of the latest jobs keep their notes and measurements once they have ended. A snapshot holds
/// the whole catalog, so older ones keep only their figures.
const WHOLE_JOB_RECORDS: usize = 64;

/// `gridspan chunks` finds the attempts at a reused chunk through so many resumptions or nights of a series.
const MOST_FORERUNNERS: usize = 32;

/// A replica keeps the uploads of so many of each user's jobs, up to these bytes for all users:
/// room for a few environments and a model.
const REUSABLE_JOBS: u32 = 4;
const REUSABLE_BYTES: u64 = 4 << 30;

/// So many of the latest removed jobs are remembered, so that a late copy of a submission cannot
/// bring one back, and as many submissions that have attached. Each kind takes 40 kB in a snapshot.
const REMEMBERED_SUBMISSIONS: usize = 4096;

/// A refounded log passes over at least so many job numbers, which is more than the lost replicas can
/// have given out. It passes over up to nine times as many, at random, so that two refoundings of one
/// log do not meet either.
const REFOUNDING_GAP: u64 = 1_000_000_000;

/// An entry of the log. Applying one twice changes nothing, if it is of a kind that is proposed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    /// If the job is there already, the ranks that submit it may adopt it.
    Submit(Arc<JobSpec>),
    Elect(Leadership),
    End {
        job: JobId,
        ending: Ending,
    },
    /// The scheduler's verdicts on a job's chunks. Its result may do without these.
    Skip {
        job: JobId,
        chunks: ChunkSet,
    },
    /// The replicas have all that they will get of a stopped job: this many chunks, held or
    /// skipped.
    Salvaged {
        job: JobId,
        chunks: u64,
    },
    /// Notes what one of a job's exported files held when it was read.
    FileRead(JobId, FileId, Digest),
    /// Only release 0.3 wrote this.
    ProgramRun(JobId, Site, Digest),
    InputVerified(JobId, Site, Result<recovery::Verified, String>),
    /// Replaces a stopped job with one that carries it on.
    Resume(Resumption),
    /// Forgets a job that has ended.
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
    /// Only release 0.3 wrote this.
    RaiseVersion(ProtocolVersion),
    /// These sites have had more nodes at once than ever before.
    CountNodes(BTreeMap<Site, u64>),
    /// As `TakeOverAt`. Only release 0.4 wrote this.
    TakeOver(Vec<User>),
    /// Only release 0.4 wrote this.
    Installed(JobId, Site, recovery::Installation, Option<BTreeSet<Digest>>),
    /// As `AllowAfter`, whatever has come between. Only releases 0.4 and 0.5 wrote this.
    AllowUser(Option<User>, AllowanceChange),
    /// From now on the job verifies its input.
    InputTouched(JobId),
    /// As `Submit`, for an `--incremental` job.
    SubmitToSeries(Arc<JobSpec>, Reuse),
    /// Passes over so many job numbers. Only releases before 0.7 wrote this.
    SkipNumbers(u64),
    /// A release that talks to no earlier one takes over the log, whose unfinished jobs cannot go on.
    /// It lists the users that there are.
    TakeOverAt(ProtocolVersion, Vec<User>),
    /// A node of the site has used these outside the job.
    Read(JobId, Site, Report),
    /// As `Submit`, for a divisible job that is only a row here until it is started.
    Enqueue(Arc<JobSpec>),
    /// From now on the replicas collect these queued jobs' partials, and sites may be told of them.
    Start(Vec<JobId>),
    /// Moves the log's clock to this reading, and removes the results that have expired by it.
    PassTime(Duration),
    /// The log holds these blobs itself, for the entry that comes straight after this one.
    Carry(Carried),
    /// A majority's stores have these, so the log need not carry them, nor any that no job names.
    Release(BTreeSet<Blob>),
    Chain(gridspan_protocol::chain::ChainStep),
    /// Lets these users read the job, or no longer.
    Share {
        job: JobId,
        users: BTreeSet<User>,
        may_read: bool,
        /// Unless the job's `sharings` have passed this.
        #[serde(default)]
        after: Option<u64>,
    },
    /// As `PassTime`, but dates only these jobs' results.
    PassTimeAfter(Duration, Vec<JobId>),
    /// These sites' policies have reached these editions.
    NotePolicies(BTreeMap<Site, Edition>),
    /// This submission is answered with that job, if the job is still there.
    Attach(JobId, SubmissionId),
    /// Changes a user's allowance, or the default, if there have been just so many changes.
    AllowAfter(u64, Option<User>, AllowanceChange),
    /// A new scheduler passes over so many job numbers.
    BeginTenure(u64),
    /// A refounded log passes over so many, and answers for nothing that gateways have seen.
    Refound(u64),
    NoteRollback(Rollback),
    AcceptRollback,
    /// As `Submit`, for a job whose register the leader keeps as a draft, until one of the next two.
    SubmitShort(Arc<JobSpec>),
    /// These are all the reports that the leader has admitted to the job's draft.
    EnterDraft(JobId, Vec<(Site, Report)>),
    /// The draft has gone with an earlier leader, so the job starts again.
    LoseDraft(JobId),
}

impl Command {
    /// What a refounded log begins with. Disks and clients may still know the lost jobs by their numbers.
    pub fn for_refounding(random: u64) -> Self {
        Self::Refound(REFOUNDING_GAP + random % (8 * REFOUNDING_GAP))
    }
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
    /// No site has heard of it yet, and no replica has anything of it but its files.
    #[serde(default)]
    pub is_queued: bool,
    /// When its result is to be removed, by the log's clock.
    #[serde(default)]
    pub expiry: Option<Duration>,
    /// What it goes back to if its lost outputs cannot be computed again.
    #[serde(default)]
    pub before_repair: Option<Box<reopening::BeforeRepair>>,
    /// Why they could not be the last time, and the number of the first job to come after that.
    #[serde(default)]
    pub failed_repair: Option<(String, JobId)>,
    #[serde(default)]
    pub removed_sources: Arc<RemovedSources>,
    /// How often it has been shared or taken back.
    #[serde(default)]
    pub sharings: u64,
    /// Its kernels may have read more than its register says.
    #[serde(default)]
    pub has_draft: bool,
}

impl Entry {
    pub fn divisible(&self) -> Option<&Arc<Divisible>> {
        self.spec.work.divisible()
    }

    /// Its work, if it is divisible and has ended without a result.
    pub fn resumable(&self) -> Option<&Arc<Divisible>> {
        self.divisible()
            .filter(|_| !self.spec.is_lease)
            .filter(|_| self.ending.as_ref().is_some_and(|it| it.outcome.result().is_none()))
    }

    /// Whether it has ended with a result of all its chunks.
    pub fn is_whole(&self) -> bool {
        matches!(self.ending, Some(Ending { outcome: Outcome::Saved(_), .. }))
    }

    /// How many chunks the replicas held or had skipped when the stopped job's salvage ended.
    pub fn salvaged_chunks(&self) -> u64 {
        self.ending.as_ref().map_or(0, |ending| ending.job_record.progress.saved)
    }

    /// Whether it has failed because two outputs of one chunk differed, so that any of its work may be wrong.
    pub fn is_tainted(&self) -> bool {
        let outcome = self.ending.as_ref().map(|it| &it.outcome);
        matches!(outcome, Some(Outcome::Failed(why)) if why.ends_with(TAINTED))
    }

    /// The incarnation whose shared folder is to be saved before the job ends as cancelled.
    pub fn running_in_folder(&self) -> Option<Incarnation> {
        let has_folder = matches!(&self.spec.work, Work::Mpi(work) if work.folder.is_some());
        self.gang.live().filter(|_| has_folder).map(|(incarnation, _)| incarnation)
    }

    /// Brings an ended job's status up to date with the files that its sites save apart.
    fn show_leftovers(&mut self) {
        if let Some(ending) = self.ending.as_mut().filter(|_| !self.gang.leftovers.is_empty()) {
            let progress = &mut Arc::make_mut(&mut ending.job_record).progress;
            progress.mpi.get_or_insert_default().leftovers = self.gang.leftovers_status();
        }
    }

    /// What the replicas keep for it.
    pub fn blobs(&self) -> impl Iterator<Item = Blob> {
        let before = self.before_repair.iter().flat_map(|before| before.blobs());
        self.gang.saved().chain(before).chain(match &self.ending {
            // An MPI job's result is only a summary of its files, and is not stored.
            Some(ending) if self.resumable().is_none() => {
                // Kept outputs may have to be computed again.
                let uploads =
                    self.is_kept().then(|| self.spec.work.uploads()).into_iter().flatten();
                uploads.chain(self.divisible().and(ending.outcome.result())).collect()
            }
            _ => self.spec.work.uploads(),
        })
    }

    pub fn belongs_to(&self, user: Peer) -> bool {
        self.spec.owner == user
    }
}

/// The state that the replicas build from the log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Catalog {
    jobs: JobTable,
    leaderships: BTreeMap<Site, Leadership>,
    submitted: u64,
    exports: ExportTable,
    allowances: Allowances,
    /// Unused. It holds its place in the snapshots of releases before 0.7.
    version: ProtocolVersion,
    #[serde(default)]
    most_nodes: BTreeMap<Site, u64>,
    /// Unused. It holds its place in the snapshots of release 0.3.
    #[serde(default)]
    is_counted_late: bool,
    /// Whether the log is past the break of release 0.4.
    #[serde(default)]
    is_taken_over: bool,
    /// Those of the jobs that were removed last, oldest first.
    #[serde(default)]
    removed: VecDeque<SubmissionId>,
    /// What each user's globs matched last, the oldest first.
    #[serde(default)]
    globs: BTreeMap<User, VecDeque<Glob>>,
    #[serde(default)]
    shared_reads: reads::SharedReads,
    /// The version of the release that founded the log or last took it over, from 0.5 on.
    #[serde(default)]
    last_break: Option<ProtocolVersion>,
    /// By which results expire.
    #[serde(default)]
    clock: Duration,
    /// Small blobs that count as saved, and that the replicas' stores may still lack.
    #[serde(default)]
    carried: Carried,
    #[serde(default)]
    readers: readers::Readers,
    /// A gateway that is new, or was away, may have no partner to ask whether it has missed an edit.
    #[serde(default)]
    policy_editions: BTreeMap<Site, Edition>,
    /// The latest submissions that were answered with a job that was there already, oldest first.
    #[serde(default)]
    attached: VecDeque<SubmissionId>,
    #[serde(default)]
    allowance_changes: u64,
    #[serde(default)]
    lineage: Lineage,
    /// 0 unless the log has gone back.
    #[serde(default)]
    first_epoch: u64,
}

impl gridspan_consensus::Machine for Catalog {
    type Command = Command;

    fn apply(&mut self, command: Command) {
        Catalog::apply(self, command);
    }
}

impl Default for Catalog {
    fn default() -> Self {
        Self {
            jobs: JobTable::default(),
            leaderships: BTreeMap::new(),
            submitted: 0,
            exports: ExportTable::default(),
            allowances: Allowances::default(),
            version: ProtocolVersion::NEWEST,
            most_nodes: Default::default(),
            is_counted_late: false,
            is_taken_over: true,
            removed: Default::default(),
            globs: Default::default(),
            shared_reads: BTreeMap::new(),
            readers: BTreeMap::new(),
            policy_editions: BTreeMap::new(),
            attached: VecDeque::new(),
            allowance_changes: 0,
            last_break: Some(ProtocolVersion::NEWEST),
            lineage: Lineage::default(),
            first_epoch: 0,
            clock: Duration::ZERO,
            carried: Carried::default(),
        }
    }
}

impl Catalog {
    pub fn policy_edition(&self, site: Site) -> Option<Edition> {
        self.policy_editions.get(&site).copied()
    }

    pub fn apply(&mut self, command: Command) {
        let jobs_before = (self.submitted, self.count_open_jobs());
        // Counted in the tenure that it ends, it would make up for one that a rollback has lost.
        if !matches!(command, Command::BeginTenure(_)) {
            self.lineage.count_command();
        }
        match command {
            Command::Submit(spec) => {
                if self.named(spec.owner, &spec.name).is_none() {
                    self.admit(spec, recovery::Record::default());
                } else if let Some(entry) = self.adoptee(&spec).and_then(|job| self.open_mut(job)) {
                    Arc::make_mut(&mut entry.spec).parent = spec.parent;
                }
            }
            Command::Enqueue(spec) => self.enqueue(spec),
            Command::SubmitShort(spec) => self.submit_short(spec),
            Command::EnterDraft(job, reports) => self.enter_draft(job, reports),
            Command::LoseDraft(job) => self.lose_draft(job),
            Command::Start(jobs) => {
                jobs.into_iter().for_each(|job| self.change(job, |entry| entry.is_queued = false))
            }
            Command::Elect(leadership) => {
                let site = leadership.gateway.site;
                if self.leadership(site).is_none_or(|old| old.epoch < leadership.epoch) {
                    self.leaderships.insert(site, leadership);
                }
            }
            Command::Skip { job, chunks } => self.skip(job, &chunks),
            Command::FileRead(job, file, digest) => {
                self.change(job, |entry| _ = entry.kept.file_digests.insert((file, digest)));
            }
            Command::ProgramRun(job, site, digest) => {
                self.change(job, |entry| {
                    _ = entry.kept.programs.entry(site).or_default().insert(digest)
                });
            }
            Command::Installed(job, site, found, _) => {
                if let Some(Entry { kept, .. }) = self.jobs.get_mut(&job) {
                    kept.programs.entry(site).or_default().extend(found.build);
                    for (path, digest) in found.files {
                        kept.named_files.entry(path).or_insert((digest, site));
                    }
                }
            }
            Command::Read(job, site, report) => self.enter_reads(job, site, report),
            Command::InputTouched(job) => {
                self.change(job, |entry| entry.kept.is_input_touched = true);
                self.widen_doubtful_repair(job);
            }
            Command::InputVerified(job, site, verdict) => {
                self.change(job, |entry| _ = entry.kept.verified.entry(site).or_insert(verdict));
            }
            Command::Salvaged { job, chunks } => self.close_salvage(job, chunks),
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
            Command::Gang(gang, step @ gang::Step::Leftovers(_)) => {
                if let Some(entry) = self.jobs.get_mut(&gang.job) {
                    entry.gang.apply(gang.incarnation, step);
                    entry.show_leftovers();
                }
            }
            Command::Gang(gang, step) => {
                if let Some(entry) = self.open_mut(gang.job) {
                    entry.gang.apply(gang.incarnation, step);
                }
            }
            Command::AmendExports(site, changes) => self.exports.amend(site, changes),
            Command::Credit(jobs) => jobs.into_iter().for_each(|(job, new)| self.credit(job, new)),
            Command::RaiseVersion(_) => {}
            Command::TakeOver(users) => self.take_over(ProtocolVersion(4), &users),
            Command::TakeOverAt(version, users) => self.take_over(version, &users),
            Command::CountNodes(sites) => {
                for (site, nodes) in sites {
                    let most = nodes.max(self.most_nodes(site));
                    self.most_nodes.insert(site, most);
                }
            }
            Command::NotePolicies(sites) => {
                for (site, edition) in sites {
                    let last = self.policy_editions.entry(site).or_insert(edition);
                    *last = edition.max(*last);
                }
            }
            Command::PassTime(clock) => self.pass_time(clock, |_| true),
            Command::PassTimeAfter(clock, ended) => {
                self.pass_time(clock, |job| ended.contains(job))
            }
            Command::Carry(blobs) => self.carried.extend(blobs),
            Command::Release(stored) => {
                self.carried.retain(|blob| self.jobs.has_blob(blob) && !stored.contains(blob))
            }
            Command::Remove(job) => self.remove(job),
            Command::Share { job, users, may_read, after } => {
                self.share(job, &users, may_read, after)
            }
            Command::Attach(job, submission) => {
                if self.job(job).is_some() && !self.attached.contains(&submission) {
                    remember(&mut self.attached, Some(submission));
                }
            }
            Command::AllowAfter(changes, user, change) => {
                if changes == self.allowance_changes {
                    self.allowance_changes += 1;
                    self.allowances.change(user, change);
                }
            }
            Command::SkipNumbers(count) => self.submitted += count,
            Command::BeginTenure(count) => self.begin_tenure(count),
            Command::Refound(count) => {
                self.submitted += count;
                self.lineage = Lineage::default();
            }
            Command::NoteRollback(rollback) => self.lineage.note_rollback(rollback),
            Command::AcceptRollback => self.accept_rollback(),
            Command::Chain(step) => self.take_step(step),
        }
        self.jobs.reindex();
        if jobs_before != (self.submitted, self.count_open_jobs()) {
            self.settle_chains();
        }
    }

    fn change(&mut self, job: JobId, change: impl FnOnce(&mut Entry)) {
        self.jobs.get_mut(&job).map(change);
    }

    fn enqueue(&mut self, spec: Arc<JobSpec>) {
        if self.named(spec.owner, &spec.name).is_none() {
            let job = self.next_job();
            self.admit(spec, recovery::Record::default());
            self.change(job, |entry| entry.is_queued = entry.divisible().is_some());
        }
    }

    fn remove(&mut self, job: JobId) {
        let Some(entry) = self.jobs.get(&job).filter(|it| it.ending.is_some()) else { return };
        remember(&mut self.removed, entry.spec.submission);
        let Entry { spec, removed_sources, kept, .. } =
            self.jobs.remove(&job).expect("it was just found");
        self.jobs.reindex();
        for reader in self.jobs.made_from(spec.owner, &spec.name) {
            let reads = self.reads_of(&kept);
            self.change(reader, |entry| {
                Arc::make_mut(&mut entry.removed_sources).inherit(
                    &spec,
                    &removed_sources,
                    &kept.named_files,
                    &reads,
                )
            });
        }
    }

    /// What each replica keeps of each user's results, checkpoints and uploads. A file that several of
    /// a user's jobs name counts once.
    pub fn stored_bytes(&self) -> BTreeMap<User, u64> {
        let files = self
            .jobs()
            .flat_map(|(_, entry)| entry.blobs().map(|blob| (entry.spec.owner.user(), blob)));
        let mut totals = BTreeMap::<User, u64>::new();
        for (user, blob) in BTreeSet::from_iter(files) {
            let total = totals.entry(user).or_default();
            *total = total.saturating_add(blob.bytes);
        }
        totals
    }

    pub fn has_removed(&self, submission: SubmissionId) -> bool {
        self.removed.contains(&submission)
    }

    pub fn has_attached(&self, submission: SubmissionId) -> bool {
        self.attached.contains(&submission)
    }

    pub fn allowance_changes(&self) -> u64 {
        self.allowance_changes
    }

    /// What the replicas keep for the user's jobs that are done.
    pub fn saved_bytes(&self, owner: Peer) -> u64 {
        self.jobs.saved_bytes(owner)
    }

    fn open_mut(&mut self, job: JobId) -> Option<&mut Entry> {
        self.jobs.get_mut(&job).filter(|entry| entry.ending.is_none())
    }

    fn admit(&mut self, mut spec: Arc<JobSpec>, mut kept: recovery::Record) {
        if kept.began_as.is_none() {
            kept.reads.begin(&spec.programs);
        }
        kept.forerunners.extend(kept.inheritance.as_ref().map(|inheritance| inheritance.from));
        kept.forerunners.drain(..kept.forerunners.len().saturating_sub(MOST_FORERUNNERS));
        if !spec.globs.all.is_empty() {
            self.remember_globs(Arc::make_mut(&mut spec));
        }
        // What a rank's job sees must not depend on where that rank was placed.
        let ranks_home = spec.parent.map(|_| spec.owner.site);
        // Outputs that are computed again must fit those that are left.
        let is_repair = spec.work.divisible().is_some_and(|work| work.chain.whole.is_some());
        if spec.work.divisible().is_some_and(|work| work.kernel.view.is_some() && !is_repair)
            && let Work::Divisible(work) = &mut Arc::make_mut(&mut spec).work
            && let Some(view) = &mut Arc::make_mut(work).kernel.view
        {
            view.site = ranks_home.unwrap_or(view.site);
            view.folders = self.exports().viewed_at(view.site);
        }
        let is_queued = spec.work.divisible().is_some_and(|work| work.chain.is_waiting);
        let (gang, credits) = Default::default();
        let entry = Entry {
            spec,
            ending: None,
            gang,
            credits,
            kept,
            is_queued,
            expiry: None,
            before_repair: None,
            failed_repair: None,
            removed_sources: Arc::default(),
            sharings: 0,
            has_draft: false,
        };
        self.jobs.insert(self.next_job(), entry);
        self.submitted += 1;
    }

    fn resume(&mut self, resumption: Resumption) {
        let job = resumption.inheritance.from;
        if self.job(job).and_then(Entry::resumable).is_some() {
            self.reopen(job, Reopening::Resume(resumption));
        }
    }

    fn skip(&mut self, job: JobId, chunks: &ChunkSet) {
        let Some(entry) = self.open_mut(job) else { return };
        let skipped = entry.kept.skipped.clone().with(chunks);
        if entry.divisible().is_some_and(|work| skipped.count() <= work.skip_failed) {
            entry.kept.skipped = skipped;
        }
    }

    fn close_salvage(&mut self, job: JobId, chunks: u64) {
        if let Some(Entry { kept, ending: Some(ending), .. }) = self.jobs.get_mut(&job)
            && std::mem::take(&mut kept.is_salvaging)
        {
            let progress = &mut Arc::make_mut(&mut ending.job_record).progress;
            (progress.computed, progress.saved) = (chunks, chunks);
            kept.inheritance = None;
        }
    }

    /// A chunk that was computed again counts for the later site.
    fn credit(&mut self, job: JobId, credits: Credits) {
        let Some(entry) = self.open_mut(job) else { return };
        for (site, chunks) in credits {
            entry.credits.values_mut().for_each(|it| *it = std::mem::take(it).without(&chunks));
            entry.credits.entry(site).or_default().extend(chunks.ranges());
        }
    }

    fn end(&mut self, job: JobId, ending: Ending) {
        let Some(entry) = self.open_mut(job) else { return };
        entry.ending = Some(ending);
        entry.kept.is_discredited |= std::mem::take(&mut entry.has_draft);
        let was_queued = std::mem::take(&mut entry.is_queued);
        entry.kept.is_salvaging = entry.resumable().is_some() && !was_queued;
        let has_inherited =
            entry.kept.inheritance.as_ref().is_some_and(|it| !it.partials.is_empty());
        // The replicas may still be reading it.
        entry.kept.inheritance.take_if(|_| !entry.kept.is_salvaging);
        let may_have_inherited_taint = has_inherited && entry.is_tainted();
        entry.gang.close();
        entry.show_leftovers();
        if let Work::Mpi(work) = &mut Arc::make_mut(&mut entry.spec).work {
            Arc::make_mut(work).inherited.0.clear();
        }
        entry.credits.clear();
        if may_have_inherited_taint {
            self.discredit_series(job);
        }
        self.share_reads(job);
        self.end_repair(job);
        self.jobs.reindex();
        let ended = self.jobs.of_class(Class::Ended).rev();
        let last_old = ended.filter(|&other| other != job).nth(WHOLE_JOB_RECORDS);
        let old = self.jobs.of_class(Class::HasHistory).take_while(|&old| Some(old) <= last_old);
        let old = Vec::from_iter(old.filter(|&old| old != job));
        self.drop_superseded_blocks(job);
        for old in old {
            if let Some(Entry { ending: Some(ending), .. }) = self.jobs.get_mut(&old) {
                let progress = ending.job_record.progress.clone();
                ending.job_record = Arc::new(JobRecord { progress, ..JobRecord::default() });
            }
        }
        self.cancel_steps_of(job);
    }

    /// For when `job` has ended. If it was a lease, nobody waits for the steps that have become jobs.
    fn cancel_steps_of(&mut self, job: JobId) {
        let lease = self.job(job).filter(|entry| entry.spec.is_lease);
        let Some(owner) = lease.map(|entry| entry.spec.owner) else { return };
        self.jobs.reindex();
        let steps = self
            .of_class(Class::OpenOf(owner))
            .filter(|(_, entry)| entry.spec.step_of == Some(job));
        for step in Vec::from_iter(steps.map(|(step, _)| step)) {
            self.end(step, Ending { outcome: Outcome::Cancelled, job_record: Arc::default() });
        }
    }

    /// What every replica's blob store should hold: results, and the uploads of jobs that may yet
    /// run.
    pub fn blobs(&self) -> BTreeSet<Blob> {
        self.jobs.blobs().collect()
    }

    pub fn carried(&self) -> &Carried {
        &self.carried
    }

    pub fn has_blob(&self, blob: &Blob) -> bool {
        self.jobs.has_blob(blob)
    }

    /// The uploads of each user's latest jobs, which the next will probably offer again. Then the
    /// lists of all jobs' inputs, which keep `fetch --output` from replacing one.
    pub fn reusable_uploads(&self) -> BTreeSet<Blob> {
        let (mut blobs, mut room, mut jobs) = (BTreeSet::new(), REUSABLE_BYTES, BTreeMap::new());
        for (_, Entry { spec, .. }) in self.jobs().rev() {
            if *jobs.entry(spec.owner.user()).and_modify(|seen| *seen += 1).or_insert(1)
                > REUSABLE_JOBS
            {
                continue;
            }
            for blob in spec.work.uploads() {
                if blob.bytes <= room && blobs.insert(blob) {
                    room -= blob.bytes;
                }
            }
        }
        let manifests = self.jobs.values().rev().flat_map(|entry| {
            let own = entry.divisible().map(|work| &work.survey.manifest);
            own.into_iter().chain(&entry.removed_sources.inputs)
        });
        for blob in manifests.filter_map(|manifest| manifest.stored()) {
            if blob.bytes <= room && blobs.insert(blob) {
                room -= blob.bytes;
            }
        }
        blobs
    }

    pub fn job(&self, job: JobId) -> Option<&Entry> {
        self.jobs.get(&job)
    }

    /// What the latest saved job on the same survey found out.
    pub fn measurements(&self, work: &Divisible) -> Option<&Measurements> {
        let job_records = self
            .of_class(Class::Ended)
            .rev()
            .filter_map(|(_, entry)| Some(&entry.ending.as_ref()?.job_record));
        let mut all = job_records
            .take(WHOLE_JOB_RECORDS)
            .filter_map(|job_record| job_record.measurements.as_ref());
        all.find(|it| it.is_about(work))
    }

    pub fn named(&self, owner: Peer, name: &str) -> Option<JobId> {
        self.jobs.named(owner, name)
    }

    /// The job's parent, if that has ranks running.
    pub fn running_parent(&self, spec: &JobSpec) -> Option<(JobId, &IncarnationRecord)> {
        let parent = spec.parent?;
        Some((parent, self.running_ranks(parent)?))
    }

    pub fn running_ranks(&self, job: JobId) -> Option<&IncarnationRecord> {
        let entry = self.job(job).filter(|entry| entry.ending.is_none())?;
        Some(entry.gang.live()?.1)
    }

    /// The open job to which a rank's submission attaches, if no running ranks lend it their nodes.
    /// These ranks are to lend theirs, or they might wait for a job that waits for their slots.
    pub fn adoptee(&self, spec: &JobSpec) -> Option<JobId> {
        self.running_parent(spec)?;
        self.named(spec.owner, &spec.name).filter(|job| {
            let entry = &self.jobs[job];
            entry.ending.is_none()
                && entry.divisible().is_some()
                && self.running_parent(&entry.spec).is_none()
        })
    }

    pub fn jobs(&self) -> impl DoubleEndedIterator<Item = (JobId, &Entry)> {
        self.jobs.iter().map(|(&id, entry)| (id, entry))
    }

    /// The oldest first.
    pub fn of_class(&self, class: Class) -> impl DoubleEndedIterator<Item = (JobId, &Entry)> {
        self.jobs.of_class(class).map(|job| (job, &self.jobs[&job]))
    }

    pub fn count(&self, class: Class) -> usize {
        self.jobs.count(class)
    }

    /// The jobs that have not ended, oldest first. There may be a long queue of them.
    pub fn open_jobs(&self) -> impl Iterator<Item = (JobId, &Arc<JobSpec>)> {
        self.of_class(Class::Open).map(|(job, entry)| (job, &entry.spec))
    }

    pub fn count_open_jobs(&self) -> usize {
        self.count(Class::Open)
    }

    /// The queued jobs, in lines. None need be considered until the one before it in its line starts.
    pub fn lines(&self) -> impl Iterator<Item = &BTreeSet<JobId>> {
        self.jobs.lines()
    }

    /// The open divisible jobs that are not queued.
    pub fn divisible_jobs(&self) -> impl Iterator<Item = (JobId, &Arc<JobSpec>, &Arc<Divisible>)> {
        let started = self.of_class(Class::Started);
        started.filter_map(|(job, entry)| Some((job, &entry.spec, entry.divisible()?)))
    }

    pub fn salvaging_jobs(&self) -> impl Iterator<Item = JobId> {
        self.jobs.of_class(Class::Salvaging)
    }

    pub fn stopped_jobs(&self) -> impl Iterator<Item = JobId> {
        self.jobs.of_class(Class::Stopped)
    }

    /// The jobs of which sites may have something, in order.
    pub fn jobs_at_sites(&self) -> Vec<JobId> {
        self.of_classes(&[Class::Started, Class::Salvaging, Class::Gang])
    }

    /// The divisible jobs whose partials are being collected: those that have been started and are
    /// open, or are being salvaged.
    pub fn collected_jobs(&self) -> impl Iterator<Item = (JobId, &Entry, &Arc<Divisible>)> {
        let jobs = self.of_classes(&[Class::Started, Class::Salvaging]).into_iter();
        let entries = jobs.map(|job| (job, &self.jobs[&job]));
        entries.filter_map(|(job, entry)| Some((job, entry, entry.divisible()?)))
    }

    fn of_classes(&self, classes: &[Class]) -> Vec<JobId> {
        let mut jobs = Vec::from_iter(classes.iter().flat_map(|&class| self.jobs.of_class(class)));
        jobs.sort();
        jobs
    }

    pub fn next_job(&self) -> JobId {
        JobId(self.submitted + 1)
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
    pub fn most_nodes(&self, site: Site) -> u64 {
        self.most_nodes.get(&site).copied().unwrap_or(0)
    }

    pub fn leaderships(&self) -> impl Iterator<Item = Leadership> {
        self.leaderships.values().copied()
    }

    pub fn leadership(&self, site: Site) -> Option<Leadership> {
        self.leaderships.get(&site).copied()
    }
}

fn remember(latest: &mut VecDeque<SubmissionId>, submission: Option<SubmissionId>) {
    latest.extend(submission);
    if latest.len() > REMEMBERED_SUBMISSIONS {
        latest.pop_front();
    }
}

#[cfg(test)]
gridspan_schema::keep!(catalog, Free: Command, Catalog);
