//! What is said about MPI jobs, whose ranks must all run at once: a gang.

mod call;
mod contents;
pub mod record;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

pub use call::*;
pub use contents::{
    Contents, FileGroup, FolderId, Layout, Leftovers, Loss, MAX_FILES, STANDARD_OUTPUT, Shape,
};
use gridspan_model::{
    JobId, Needs, Peer, Resources,
    mpi::{Incarnation, Mpi, Part},
};
pub use record::{Record, Step};
use serde::{Deserialize, Serialize};

/// Added to a job's outage limit: the time that links and an election need to recover, so that an
/// outage just short of the limit still costs only time.
pub const RECOVERY_TIME: Duration = Duration::from_secs(4);

/// Why ranks halt whose sandbox shows too much. It is no fault, and spends none of the job's restarts.
pub const EXPORT_CLOSED: &str = "an export that its nodes show was closed to its user, or replaced";

/// One incarnation of one job. Every directive, report and stream names its gang.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GangId {
    pub job: JobId,
    pub incarnation: Incarnation,
}

/// A gateway's part in a gang. A gang for which it is sent no directive is over.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GangDirective {
    pub gang: GangId,
    /// Until the gateway has reported on the gang to this scheduler.
    pub launch: Option<Arc<Launch>>,
    /// An earlier scheduler has placed the gang. A gateway that has restarted since may have launched
    /// it already, and never starts the same incarnation again.
    pub is_inherited: bool,
    pub command: Option<GangCommand>,
    /// The job has been cancelled, so its saving does without files of the user's that are out of reach.
    #[serde(default)]
    pub is_cancelled: bool,
}

/// What a gateway needs to start its site's ranks of one incarnation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Launch {
    /// The job's id, for the site's operator.
    pub name: String,
    pub owner: Peer,
    /// The same at all the job's sites, and unknown to other users.
    pub secret: u64,
    pub work: Arc<Mpi>,
    pub parts: Vec<Part>,
    pub checkpoint: Checkpoint,
    /// Those of the job's first incarnation, which fix the order of its reductions.
    #[serde(default)]
    pub first_parts: Vec<Part>,
}

/// A saved state from which a job can restart. The default is the job's beginning.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub number: u64,
    pub contents: Arc<Contents>,
}

/// Which of a gang's files are to be saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FileSet {
    Checkpoint(u64),
    Outputs,
    /// Only what the ranks printed, since one has failed.
    Printed,
}

/// What the scheduler tells a running gang to do. The log lists a file set's files before they are
/// stored, so the blob store never takes them for garbage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GangCommand {
    /// Name and hash the files. Earlier checkpoints are no longer needed.
    List(FileSet),
    /// Put the listed files on a majority of replicas.
    Store(FileSet),
    /// A rank has failed: end all of them, and say whether anything was lost.
    Stop,
    /// As `List` of [`FileSet::Printed`], for a cancelled job that does without these sites.
    ListWithout(PartSet),
    /// End the ranks, and name the site's [`Leftovers`]: what they wrote since this saved checkpoint.
    ListLeftovers(u64),
    StoreLeftovers,
}

impl GangCommand {
    pub fn lists(self) -> Option<FileSet> {
        match self {
            Self::List(file_set) => Some(file_set),
            Self::ListWithout(_) => Some(FileSet::Printed),
            Self::Store(_) | Self::Stop | Self::ListLeftovers(_) | Self::StoreLeftovers => None,
        }
    }
}

/// Some of the first 64 parts of an incarnation, by their places.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartSet(u64);

impl PartSet {
    pub fn of(places: &[u16]) -> Option<Self> {
        let add = |set: u64, &place: &u16| Some(set | 1u64.checked_shl(place.into())?);
        places.iter().try_fold(0, add).map(Self)
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn iter(self) -> impl Iterator<Item = u16> {
        (0..64).filter(move |place| self.0 >> place & 1 == 1)
    }
}

/// What a gateway reports about gangs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// `None` unless the gateway leads, and has heard from its nodes.
    pub availability: Option<Availability>,
    pub gangs: BTreeMap<GangId, GangStatus>,
}

/// A site's nodes, by their resources and by the gang that holds them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Availability {
    pub groups: Vec<NodeGroup>,
    pub tenancy: Arc<crate::site::Tenancy>,
}

/// Nodes that are alike to a gang. A node has the ranks of one job at a time, beside any chunks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeGroup {
    pub resources: Arc<Resources>,
    pub held_by: Option<JobId>,
    pub nodes: u32,
}

impl Availability {
    /// How many ranks fit on the nodes whose holder, if any, `is_counted`.
    pub fn slots(&self, needs: &Needs, is_counted: impl Fn(Option<JobId>) -> bool) -> u32 {
        /// A thousand sites' worth still add up within 32 bits.
        const MOST_SLOTS: u32 = 1 << 20;
        let groups = self.groups.iter().filter(|group| is_counted(group.held_by));
        let slots = groups.map(|group| group.resources.slots(needs).saturating_mul(group.nodes));
        slots.fold(0, u32::saturating_add).min(MOST_SLOTS)
    }

    pub fn holders(&self) -> impl Iterator<Item = JobId> {
        self.groups.iter().filter_map(|group| group.held_by)
    }
}

/// How a gang is doing at one site.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct GangStatus {
    /// Every site's nodes are drained, and the ranks have been started.
    pub started: bool,
    /// The latest checkpoint that every node here has taken.
    pub taken: Option<u64>,
    pub listed: Option<(FileSet, Arc<Contents>)>,
    pub stored: Option<FileSet>,
    /// Every rank here has exited with success.
    pub finished: bool,
    /// Every node here has obeyed [`GangCommand::Stop`].
    pub stopped: bool,
    pub failure: Option<Failure>,
    /// A rank, a node or a path is gone, through no fault of the program.
    pub loss: Option<String>,
    /// Of the ranks that have finished.
    pub waiting: Waiting,
    /// The gateway's own disk has had no room for the gang.
    #[serde(default)]
    pub is_gateway_full: bool,
    /// Grows while nodes here still take in what their stopped ranks had stored through mappings.
    #[serde(default)]
    pub stopping_progress: u32,
    /// How far the site has come in saving its own files, once it has been told to.
    pub leftovers: Option<Leftovers>,
    /// All the job's ranks have exited, and are to be run again once this checkpoint is saved.
    pub rerun_from: Option<u64>,
}

/// How some ranks have spent their time between `MPI_Init` and `MPI_Finalize`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Waiting {
    /// In MPI calls that lasted longer than a message takes within a site, added up.
    pub waited: Duration,
    /// Added up too.
    pub elapsed: Duration,
    pub least_waited: Duration,
    /// The rest of one rank's time, over the number of ranks that shared its slot.
    pub least_busy: Duration,
    pub most_busy: Duration,
    pub most_memory_bytes: u64,
}

impl Waiting {
    /// For a rank that is one of `sharers` on its slot.
    pub fn of_rank(waited: Duration, elapsed: Duration, sharers: u32, memory_bytes: u64) -> Self {
        let busy = elapsed.saturating_sub(waited) / sharers.max(1);
        Self {
            waited,
            elapsed,
            least_waited: waited,
            least_busy: busy,
            most_busy: busy,
            most_memory_bytes: memory_bytes,
        }
    }
}

impl std::iter::Sum for Waiting {
    fn sum<T: Iterator<Item = Self>>(parts: T) -> Self {
        let timed = parts.filter(|part| !part.elapsed.is_zero());
        let sum = timed.reduce(|sum, part| Self {
            waited: sum.waited.saturating_add(part.waited),
            elapsed: sum.elapsed.saturating_add(part.elapsed),
            least_waited: sum.least_waited.min(part.least_waited),
            least_busy: sum.least_busy.min(part.least_busy),
            most_busy: sum.most_busy.max(part.most_busy),
            most_memory_bytes: sum.most_memory_bytes.max(part.most_memory_bytes),
        });
        sum.unwrap_or_default()
    }
}

/// The program's own failure, or one that a restart would only repeat.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Failure {
    /// Since the Unix epoch. It only chooses which of several failures the user is shown.
    pub at: Duration,
    pub exit_code: u8,
    pub message: String,
}
