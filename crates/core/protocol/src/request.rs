//! What users ask the scheduler, by way of a gateway, and what they are told.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use gridspan_model::{
    Digest, FileId, JobId, Needs, Network, Peer, Resources, Site, User,
    job::{Blob, Glob, JobSpec},
    mpi::{Folder, Mpi, Transcript},
    status::{JobRecord, Outcome, Progress, Stall},
};
use serde::{Deserialize, Serialize};

use crate::{
    allowance::{AllowanceChange, Allowances},
    carried::Carried,
    exports::{Changes, Exports},
    recovery::{Resumption, Verified},
    series::{Reuse, Series},
};

/// Why a job is not accepted yet, although it will be if its client keeps asking.
pub const STILL_COPYING: &str = "the replicas are still copying or checking the job's files";

/// Follows a site's name in the refusal of a job that fits on none of the nodes that are there.
pub const NODES_ARE_AWAY: &str = "lacks nodes that may be restarting: try again in a few minutes";

/// Why a submission is refused whose client must send the job's files again.
pub const NOT_SENT: &str = "one of the job's files is not yours, and no gateway remembers that you \
                            have sent it: submit the job again";

/// Why a submission is refused if every replica lacks one of its files.
pub const FILE_IS_GONE: &str = "the replicas no longer have one of the job's files: if it is another \
                                job's result, that job has been removed, and otherwise submit the job again";

/// One [`Request::KeepUploads`] renews no more leases than this.
pub const MOST_KEPT_UPLOADS: usize = 1000;

/// A request to the scheduler. Every request may be repeated, at any replica. A job is named as its
/// owner named it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Is there a leader with a majority? Changes nothing.
    Confirm,
    /// Proposed once a majority is confirmed. The spec's owner must be the user who asks.
    Submit(Arc<JobSpec>),
    /// Answered like `Submit`, with the job that has the name afterwards.
    Resume(Resumption),
    /// As `Submit`, for an `--incremental` job.
    SubmitToSeries(Arc<JobSpec>, Reuse),
    /// The jobs in the user's series of this name whose work can be reused.
    Series(String),
    Cluster,
    /// The job, with its progress alone.
    Status(String),
    /// The job, with its samples and notes too.
    JobRecord(String),
    /// As `Status`, again and again, and for the last time at the moment the job ends.
    Wait(String),
    /// Answered with the job as it ended, which may have been in another way.
    Cancel(String),
    /// The files that an MPI job has left, once it is done.
    Outputs(String),
    /// What an MPI job's ranks have printed, as far as it is saved.
    Printed(String),
    /// Forgets a job that has ended, frees its name, and drops its result.
    Remove(String),
    /// Lets these users read one of the asker's jobs, or no longer. Answered with `Readers`.
    Share {
        job: JobId,
        users: BTreeSet<User>,
        may_read: bool,
        /// The [`JobStatus::sharings`] that the owner saw. After any other, this changes nothing.
        after: u64,
    },
    /// Only a gateway may ask, on behalf of its operator.
    Operate(Operation),
    /// What the hosts of the asking gateway's site export.
    Exports,
    /// Answered with `Confirmed` once the log has it. Only a gateway may ask, for its own site.
    AmendExports(Changes),
    /// The same, from the gateway that has read one of a job's exported files and found this in it.
    FileRead(JobId, FileId, Digest),
    /// A gateway asks whether a job may use what a node has computed from these.
    Read(JobId, crate::reads::Report),
    /// A gateway says what its site's part of a job's input holds, or that it has changed.
    InputVerified(JobId, Result<Verified, String>),
    /// What an MPI job has done to its shared folder, once it has ended.
    Changes(String),
    /// As `Cancel`, unless the name has passed to a job with another number: the answer is then
    /// that job, untouched. An attempt that arrives late thus cannot stop a resumed job.
    CancelJob(String, JobId),
    /// As `Remove`, unless the name has passed to a job with another number, which is left alone.
    RemoveJob(String, JobId),
    /// Renews the leases of files that were uploaded for a job which is still being prepared.
    KeepUploads(Vec<Blob>),
    /// Whether the user may name these files in a job without having sent them. Answered with
    /// `Confirmed` if each belongs to one of this user's jobs.
    MayName(Vec<Digest>),
    /// What the job's kernels have used outside it. Only for one that [`JobStatus::has_reads`].
    Reads(String),
    /// What the glob of this name matched in the user's last job on it. Only after a [`Glob::DOUBT`].
    LastGlob(String),
    /// As `Submit`, with those of the job's uploads that have not been sent to the replicas.
    SubmitWithFiles(Arc<JobSpec>, Carried),
    Chain(crate::chain::ChainRequest),
    /// Keeps the user's lease of this number from ending. Answered with its `Grant`.
    Renew(JobId),
    /// A gateway asks what its site is to hold against its nodes, in a job's closing check.
    Expected(JobId),
    /// It answers the question of this number. Answered with `Confirmed`.
    Compared(JobId, u64, crate::reads::Finding),
    /// As `Reads`, for these paths alone. A colleague may ask this.
    ReadsAmong(String, BTreeSet<std::path::PathBuf>),
    /// A `Wait` by a rank of this MPI job, which then lends its nodes to the job that is awaited.
    WaitAmongRanks(String, JobId),
    /// How many ranks should end this job soonest, whatever number it has. Answered with `Ranks`.
    SuggestRanks(Arc<Mpi>),
}

/// What an operator asks about all users' jobs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Operation {
    /// Answered with the open jobs, of one user or of all.
    List(Option<User>),
    /// Cancels one job of a user, or all. Answered with those of them that are still open, which
    /// are the ones over which this operator has no say.
    Cancel {
        user: User,
        job: Option<String>,
        /// The [`Queue::next_job`] that the operator saw. It and later jobs are left alone, so an
        /// attempt that arrives late cannot stop a job that was resumed or submitted since.
        #[serde(default)]
        before: Option<JobId>,
    },
    /// Changes a user's allowance, or the default, unless [`Queue::allowance_changes`] has passed `after`.
    Allow { user: Option<User>, change: AllowanceChange, after: u64 },
    /// As `List`, for the jobs that have ended.
    ListEnded(Option<User>),
    /// Answered with `Stored`.
    Stored,
    /// Answered with the `Backlog` that the operator's site could help with.
    Backlog,
    /// As `Cancel`, but removes jobs that have ended, with all that is saved of them.
    Remove { user: User, job: Option<String>, before: Option<JobId> },
    /// Goes on from a log that has gone back in time. Answered with `Confirmed`.
    AcceptRollback,
}

/// The scheduler's answer to a [`Request`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Response {
    Confirmed,
    Cluster(Box<ClusterStatus>),
    /// Answers `Submit`, `Status`, `JobRecord`, `Wait` and `Cancel`.
    Job(Box<JobStatus>),
    Outputs(Arc<Folder>),
    Printed(Arc<Transcript>),
    /// Answers `Remove`.
    Removed,
    Readers(BTreeSet<User>),
    /// This replica does not lead, or has no majority. The request changed nothing.
    Unavailable {
        leader: Option<Peer>,
        why: String,
    },
    /// The request was proposed, and then this replica stopped leading. Ask again.
    Unknown,
    /// The user has no job of this name. Other users' jobs cannot be named at all.
    NoSuchJob,
    /// The request is wrong, and changed nothing.
    Rejected(String),
    Exports(Exports),
    Series(Series),
    Queue(Box<Queue>),
    /// How many bytes each replica keeps for each user.
    Stored(BTreeMap<User, u64>),
    Backlog(Vec<crate::site::Backlog>),
    Changes(gridspan_model::folder::SavedChanges),
    Reads(JobId, crate::reads::Reads),
    LastGlob(Option<Glob>),
    /// Answers `Read`.
    Verdict(crate::reads::Verdict),
    /// `None` until the sites have said what they can give.
    Grant(Option<crate::lease::Grant>),
    /// The number may yet change unless the nodes of all sites in reach have been counted.
    Ranks {
        count: u32,
        are_counted: bool,
    },
    Expected(Vec<crate::reads::Expected>),
}

/// The open jobs, or those that have ended, as an operator sees them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Queue {
    /// Oldest first. A very long queue is cut short.
    pub jobs: Vec<QueuedJob>,
    /// How many there are in all.
    pub open_jobs: u64,
    pub allowances: Allowances,
    /// The number that the next job will get.
    #[serde(default)]
    pub next_job: Option<JobId>,
    /// How often an allowance has been set.
    pub allowance_changes: u64,
}

/// One line of a [`Queue`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct QueuedJob {
    pub owner: Peer,
    pub name: String,
    /// After its owner's cap.
    pub priority: i8,
    pub submitted_at: Duration,
    pub chunks: u64,
    pub computed: u64,
    /// What each replica keeps of its result, checkpoints and uploads.
    #[serde(default)]
    pub saved_bytes: u64,
    /// It has stopped, so the replicas also keep the outputs of its computed chunks.
    #[serde(default)]
    pub has_kept_work: bool,
}

/// All that a user is told about one job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobStatus {
    pub job: JobId,
    pub spec: Arc<JobSpec>,
    /// `None` until the job ends.
    pub outcome: Option<Outcome>,
    /// It has stopped, and its sites are still sending the replicas what they had finished.
    pub is_salvaging: bool,
    /// What its exported files held when they were read.
    pub file_digests: Vec<(FileId, Digest)>,
    pub programs: crate::recovery::Programs,
    pub named_files: crate::recovery::NamedFiles,
    pub job_record: JobRecord,
    /// Whether [`Request::Reads`] has anything to tell.
    #[serde(default)]
    pub has_reads: bool,
    /// Whether that includes files which must be the same everywhere.
    #[serde(default)]
    pub has_compared_reads: bool,
    pub exclusions: Vec<crate::reads::Exclusion>,
    /// Its first number. It gets another when it starts again with the right version of a file.
    pub began_as: JobId,
    /// The jobs whose work it may have taken over, by `resume`, `--incremental` or a repair.
    pub forerunners: Vec<JobId>,
    /// Its result, if that is small and has only just been saved.
    pub carried: Carried,
    pub removed_sources: Arc<crate::removed_sources::RemovedSources>,
    /// How often it has been shared or taken back, under this number.
    pub sharings: u64,
    /// No replica has what it saved.
    #[serde(default)]
    pub is_result_lost: bool,
    /// In the last answer to its owner's wait, if she must compare them and they are few.
    pub reads: Option<crate::reads::Reads>,
}

/// The scheduler's view of the replicas, the sites, the links and the jobs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterStatus {
    pub scheduler: Peer,
    pub replicas: Vec<ReplicaStatus>,
    /// The sites that have a leader.
    pub sites: Vec<SiteStatus>,
    /// Those sites' kinds of node, and how many there are of each.
    pub node_counts: BTreeMap<Site, Vec<(Arc<Resources>, u32)>>,
    pub network: Network,
    /// The latest jobs of the user who asks, oldest first.
    pub jobs: Vec<JobSummary>,
    /// How many jobs are open, whoever owns them.
    pub open_jobs: u64,
    pub stalled: Vec<StalledJob>,
    /// How many saved files no replica has any more.
    #[serde(default)]
    pub lost_files: u64,
    /// The index of the log's last entry, which may not be committed yet.
    #[serde(default)]
    pub last_entry: u64,
}

impl ClusterStatus {
    /// How many chunks with these needs the site can run at once.
    pub fn slots(&self, site: Site, needs: &Needs) -> u64 {
        let kinds = self.node_counts.get(&site).filter(|_| needs.allows_site(site));
        let slots = |(kind, nodes): &(Arc<Resources>, u32)| {
            u64::from(kind.slots(needs)) * u64::from(*nodes)
        };
        kinds.into_iter().flatten().map(slots).fold(0, u64::saturating_add)
            / u64::from(needs.nodes.get())
    }
}

/// A job that has shown no progress for a minute, for `doctor`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StalledJob {
    pub owner: Peer,
    pub name: String,
    pub stall: Stall,
}

/// One replica, in a [`ClusterStatus`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub peer: Peer,
    /// It is a voter, has caught up, and has lately answered the leader.
    pub voting: bool,
    /// It has recovered: it has verified its copy of every result, checkpoint and job's file that was
    /// saved before a replica last restarted, or the voters or their leader changed.
    pub has_results: bool,
    /// How much saved data it has yet to copy or to verify, as far as the scheduler has heard.
    #[serde(default)]
    pub lacking_bytes: u64,
}

/// One site, in a [`ClusterStatus`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SiteStatus {
    pub site: Site,
    pub leader: Peer,
    pub nodes: u64,
    /// For chunks of one core.
    pub slots: u64,
    /// It has chunks that are not saved yet, or ranks.
    pub busy: bool,
    /// It is not drained, and its policy lets the user who asks run there now.
    pub is_open: bool,
    /// The same, but at any hour of the week.
    pub opens: bool,
}

/// One job, in a [`ClusterStatus`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobSummary {
    pub job: JobId,
    pub name: String,
    pub submitted_at: Duration,
    pub outcome: Option<Outcome>,
    pub progress: Progress,
    /// No replica has one of the files that were saved for it.
    #[serde(default)]
    pub has_lost_files: bool,
}

impl Request {
    /// Cancels the job that was looked up, and no later one of its name.
    pub fn cancel(status: &JobStatus) -> Self {
        Self::CancelJob(status.spec.name.clone(), status.job)
    }

    /// Likewise removes it.
    pub fn remove(status: &JobStatus) -> Self {
        Self::RemoveJob(status.spec.name.clone(), status.job)
    }
}

/// Whether [`different_job`] has given this reason.
pub fn is_different_job(why: &str) -> bool {
    why.starts_with("--id ") && why.contains(" already names a different job (")
}

/// Why a job is refused under an id that is in use.
pub fn different_job(id: &str, difference: &str) -> String {
    format!(
        "--id {id} already names a different job ({difference}): use another id, or `gridspan remove {id}`"
    )
}
