//! What a user asks for. A job's description is fixed when it is submitted.

mod acceptance;
mod chain;
mod crop;
mod gather_keys;
mod growth;
mod headers;
mod listing;
mod matches;
mod order;
mod places;
mod release;
mod results;
mod runs;
mod slab;
mod survey;
mod task_array;

use std::{collections::BTreeMap, num::NonZeroU64, path::PathBuf, sync::Arc, time::Duration};

pub use acceptance::*;
pub use chain::*;
pub use crop::*;
pub use gather_keys::GatherKeys;
pub use growth::Growth;
pub use headers::Headers;
pub use listing::*;
pub use matches::{Glob, Globs};
pub use order::{Order, OrderedBy};
pub use places::{Midpoint, Places};
pub use results::*;
use serde::{Deserialize, Serialize};
pub use slab::*;
pub use survey::*;
pub use task_array::{Collecting, TaskArray};

pub use crate::ids::Blob;
use crate::{
    ChunkSet, Digest, FileId, JobId, Needs, Network, Peer, Site, SubmissionId, Tree,
    cost::{Costs, Measurements},
    folder::RawPath,
    mpi::Mpi,
    software::Software,
};

/// A job as it was submitted: who owns it, and what it is to do.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobSpec {
    /// The user's `--id`. One owner has one job of each name.
    pub name: String,
    pub owner: Peer,
    /// Each step up doubles the job's share of the nodes.
    pub priority: i8,
    /// Since the Unix epoch. Only ever shown: nothing is decided by a wall clock.
    pub submitted_at: Duration,
    /// The MPI job whose rank submitted it. It may run on the nodes that those ranks hold.
    pub parent: Option<JobId>,
    pub work: Work,
    /// Where on the user's machine each uploaded file came from, by its name in the job. A change
    /// there keeps the job from being resumed. It is no part of what makes two jobs the same.
    pub uploaded_from: Vec<(String, PathBuf)>,
    /// `None` if an older build has made the description, or passed it on.
    #[serde(default)]
    pub submission: Option<SubmissionId>,
    /// What its globs have matched. The catalog takes this out as it admits the job.
    #[serde(default)]
    pub globs: Globs,
    /// The digests that the installed programs in its command and scripts have on the user's
    /// machine, by name or by absolute path. A node that runs one must have the same.
    #[serde(default)]
    pub programs: BTreeMap<RawPath, Digest>,
    /// The job is removed once it has had a result for this long.
    #[serde(default)]
    pub keep: Option<Duration>,
    /// It computes nothing, and keeps a slot for each of its chunks while its owner renews it.
    #[serde(default)]
    pub is_lease: bool,
    /// The latest revocation of its owner that the gateway knew when it took the job. Any later one may
    /// be of the key that submitted it, and ends it. It is no part of what makes two jobs the same.
    #[serde(default)]
    pub owner_revoked_before: crate::Version,
    /// The lease whose unsaved step it is. A site that has evicted that evicts this too.
    #[serde(default)]
    pub step_of: Option<JobId>,
}

/// The two kinds of job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Work {
    Divisible(Arc<Divisible>),
    Mpi(Arc<Mpi>),
}

/// A job that runs a kernel on each chunk of a survey, and combines the outputs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Divisible {
    pub survey: Survey,
    /// Everything that a node needs before its first chunk.
    pub files: Vec<NamedFile>,
    pub kernel: Kernel,
    pub output: Output,
    /// How many condemned chunks may be left out before the job fails.
    pub skip_failed: u64,
    pub needs: Needs,
    /// What the user expects each chunk to cost. It steers the schedule, and never the result.
    pub costs: Option<Costs>,
    /// Those of its files of which each chunk reads only a box.
    #[serde(default)]
    pub crops: Vec<Crop>,
    /// The user's name for the `--incremental` series that it is in.
    #[serde(default)]
    pub series: Option<String>,
    /// Stands for what its software computes. A retry may bring another archive of the same essence.
    #[serde(default)]
    pub software_essence: Option<Digest>,
    #[serde(default)]
    pub acceptance: Acceptance,
    #[serde(default)]
    pub chain: Chain,
    /// The job fails once so many attempts have.
    #[serde(default)]
    pub max_failures: Option<NonZeroU64>,
    /// Of its single result, if the user has given one. It decides only how that is written to a file.
    #[serde(default)]
    pub shape: Option<Vec<u64>>,
}

/// A user's file under one of a site's exports, as it was when the job was submitted.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SiteFile {
    pub site: Site,
    pub path: PathBuf,
    pub bytes: u64,
    /// Stands for the file's inode and change times. A read that finds another has found a changed file.
    pub stamp: u64,
}

/// A file that every kernel of a job is given, such as a velocity model.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NamedFile {
    /// `{name}` in the kernel's arguments becomes the file's path on the node.
    pub name: String,
    pub origin: Origin,
    /// What an uploaded file is called on the user's machine, if that is not `name`.
    #[serde(default)]
    pub file_name: Option<String>,
}

/// Where the bytes of one of a job's files are.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Origin {
    Exported(SiteFile),
    /// Sent by the client, and on a majority of replicas before the job was proposed.
    Uploaded(Blob),
}

/// One input file, and the chunks in it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Input {
    pub file: SiteFile,
    /// The file's first bytes, which belong to no chunk and are put in front of each.
    pub header_bytes: u64,
    /// The chunks that follow the header, back to back.
    pub runs: Vec<Run>,
}

/// One file's chunks, and what was found in its traces' headers if those were read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Divided {
    pub input: Input,
    /// If it is split by a key that is sorted.
    pub keys: Option<GatherKeys>,
    /// Of each chunk, or of none.
    pub midpoints: Vec<Midpoint>,
}

/// Where an input's chunks begin and end.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Split {
    /// One chunk a file.
    File,
    /// The last chunk of each file may be shorter.
    Bytes(NonZeroU64),
    /// One chunk for each stretch of traces in which this header key keeps its value. A value may
    /// come back only if the key ends in `:unsorted`.
    Gathers(TraceFormat, String),
    /// So many SEG-Y or SU traces.
    Traces(NonZeroU64),
    /// One chunk for each stored block of a Zarr array, along the axis of this number or name.
    Zarr(String),
}

/// Consecutive chunks of one size.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Run {
    pub bytes: u64,
    pub repeat: u64,
}

/// The user's program that computes one chunk, and how it is run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Kernel {
    pub program: Program,
    pub arguments: Vec<String>,
    pub environment: Vec<(String, String)>,
    pub timeout: Option<Duration>,
    /// Whether it stays alive between chunks, through one of Gridspan's libraries.
    pub long_lived: bool,
    /// What the job's file named [`FILE_NAME`](crate::software::FILE_NAME) holds, if it brings software.
    pub software: Option<Software>,
    /// The names of the job's files that are packed folders. Kernels are given them unpacked.
    pub folders: Vec<String>,
    /// Whether a long-lived one may stay alive for its user's next job.
    #[serde(default)]
    pub warm: bool,
    /// Programs of the user's own that their shell would run for this command, and that are not
    /// sent. A node must have each on its `PATH`, or it would run another of the same name.
    #[serde(default)]
    pub expected: Vec<PathBuf>,
    #[serde(default)]
    pub array: Option<TaskArray>,
    #[serde(default)]
    pub collecting: Option<Collecting>,
    /// What it sees at every site, in place of that site's own folders. A job of an earlier release has
    /// none, and nor has one that is [allowed](Allowances::site_files) those folders.
    #[serde(default)]
    pub view: Option<ViewedExports>,
    #[serde(default)]
    pub checkpointing: Option<Checkpointing>,
    /// It writes boxes of this array, which its node turns into windows.
    #[serde(default)]
    pub boxes: Option<Boxed>,
    /// How many ranks it has on each of a chunk's nodes, if several. They divide the chunk's needs evenly.
    #[serde(default)]
    pub ranks_per_node: Option<std::num::NonZeroU32>,
}

/// How a kernel is asked to save its state within a chunk.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Checkpointing {
    /// Its number on Linux.
    pub signal: i32,
    /// It is sent when the node has notice, and also at these intervals.
    pub every: Option<Duration>,
}

/// The exports and `readable` folders of the site at which a job was submitted. That need not be its
/// owner's site.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ViewedExports {
    pub site: crate::Site,
    /// None lies within another. The log fills them in as it accepts the job.
    pub folders: Vec<PathBuf>,
}

impl Divisible {
    pub fn ranks_per_node(&self) -> u32 {
        self.kernel.ranks_per_node.map_or(1, Into::into)
    }

    /// How many processes run one chunk together. Several are an MPI program.
    pub fn ranks(&self) -> u32 {
        self.needs.nodes.get().saturating_mul(self.ranks_per_node())
    }

    /// What each of those takes of a node whose whole capacity is `node`.
    pub fn demand_of_rank(&self, node: crate::Capacity) -> crate::Capacity {
        let whole = self.needs.on(node);
        let ranks = self.ranks_per_node();
        crate::Capacity {
            cores: whole.cores / ranks,
            gpu_parts: whole.gpu_parts / ranks,
            memory_bytes: whole.memory_bytes / u64::from(ranks),
        }
    }

    /// Gives its kernels a view of `site`, unless they have one, or are allowed their own sites' files.
    pub fn choose_view(&mut self, site: crate::Site) {
        let view = self.kernel.view.take().unwrap_or(ViewedExports { site, folders: Vec::new() });
        self.needs.fuse = !self.acceptance.allowed.site_files;
        self.kernel.view = self.needs.fuse.then_some(view);
    }

    /// Makes it equal to `other` in all that [`Self::choose_view`] and the log decide.
    pub fn take_view_of(&mut self, other: &Self) {
        self.needs.fuse = other.needs.fuse;
        self.kernel.view.clone_from(&other.kernel.view);
    }
}

/// Where a kernel's executable is.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Program {
    /// Found on the kernel's `PATH`, or at a path that may begin with `{software}`.
    Installed(String),
    /// The job's file of this name.
    Sent(String),
}

/// What a kernel writes, and how the chunks' outputs are combined.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Output {
    Cells {
        operator: Operator,
        cell: Cell,
        cells: u64,
        windows: bool,
    },
    /// Seismic traces: their samples are combined as `f32`, and the first chunk's headers are kept.
    Traces {
        operator: Operator,
        format: TraceFormat,
    },
    Concat,
    /// Several arrays, end to end. A window lies within one, and its first cell counts through all.
    Named {
        /// Unused. It holds its place in stored jobs.
        since: (),
        results: Vec<NamedResult>,
        windows: bool,
    },
    /// The chunks' traces in order, as one file.
    ConcatTraces(TraceFormat),
    /// The same, sorted by these header words. Traces that agree in all of them keep their order.
    SortedTraces(TraceFormat, String),
}

/// The operation that combines two cells.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operator {
    Sum,
    Min,
    Max,
}

/// The numeric type of the cells of an output.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cell {
    F32,
    F64,
    I32,
    I64,
    U32,
    U64,
    /// Complex: a real and an imaginary `F32`.
    C64,
    /// Likewise, of two `F64`.
    C128,
}

impl Cell {
    pub fn bytes(self) -> u64 {
        match self {
            Self::F32 | Self::I32 | Self::U32 => 4,
            Self::F64 | Self::I64 | Self::U64 | Self::C64 => 8,
            Self::C128 => 16,
        }
    }
}

/// A file format for seismic traces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TraceFormat {
    Segy,
    Su,
}

/// The chunks that one site holds at the start.
#[derive(Clone, Debug, PartialEq)]
pub struct Source {
    pub site: Site,
    pub chunks: ChunkSet,
}

impl Work {
    pub fn divisible(&self) -> Option<&Arc<Divisible>> {
        if let Self::Divisible(work) = self { Some(work) } else { None }
    }

    /// What the replicas must keep for the job to run.
    pub fn uploads(&self) -> Vec<Blob> {
        match self {
            Self::Divisible(work) => work.stored_blobs().collect(),
            Self::Mpi(work) => work.files.values().map(|file| file.blob).collect(),
        }
    }
}

impl NamedFile {
    pub fn new(name: String, origin: Origin) -> Self {
        Self { name, origin, file_name: None }
    }

    /// The last part of the path that kernels are given. It is the user's own file's, wherever that
    /// lies, since programs go by extensions.
    pub fn given_as(&self) -> &std::ffi::OsStr {
        let original = match &self.origin {
            Origin::Exported(exported) => &*exported.path,
            Origin::Uploaded(_) => self.file_name.as_ref().unwrap_or(&self.name).as_ref(),
        };
        original.file_name().unwrap_or("file".as_ref())
    }
}

impl Origin {
    pub fn bytes(&self) -> u64 {
        match self {
            Self::Exported(file) => file.bytes,
            Self::Uploaded(blob) => blob.bytes,
        }
    }
}

impl Kernel {
    /// A program on the nodes' `PATH`, with no arguments, that is started for each chunk.
    pub fn installed(name: &str) -> Self {
        Self {
            program: Program::Installed(name.into()),
            arguments: Vec::new(),
            environment: Vec::new(),
            timeout: None,
            long_lived: false,
            software: None,
            folders: Vec::new(),
            warm: false,
            expected: Vec::new(),
            array: None,
            collecting: None,
            view: None,
            checkpointing: None,
            boxes: None,
            ranks_per_node: None,
        }
    }
}

impl From<Input> for Divided {
    fn from(input: Input) -> Self {
        Self { input, keys: None, midpoints: Vec::new() }
    }
}

impl Input {
    pub fn chunks(&self) -> u64 {
        self.runs.iter().map(|run| run.repeat).sum()
    }
}

impl Divisible {
    pub fn chunks(&self) -> u64 {
        self.survey.chunks()
    }

    /// Two jobs that agree in this take about as long over a chunk.
    pub fn program_digest(&self) -> Digest {
        // Each array has a number of its own.
        let kernel = Kernel { array: None, ..self.kernel.clone() };
        let bytes = match self.survey.has_no_input {
            // The files are all that tasks read, and may hold the program itself.
            true => postcard::to_stdvec(&(&kernel, &self.needs, &self.files)),
            false => postcard::to_stdvec(&(&kernel, &self.needs)),
        };
        Digest(blake3::hash(&bytes.expect("Gridspan's own types can all be encoded")).into())
    }

    /// The site that has the most bytes of the job's files, if any are in a site's exports.
    pub fn files_at(&self) -> Option<Site> {
        self.exported_files().max_by_key(|file| file.bytes).map(|file| file.site)
    }

    pub fn exported_files(&self) -> impl Iterator<Item = &SiteFile> {
        self.files.iter().filter_map(|file| match &file.origin {
            Origin::Exported(file) => Some(file),
            Origin::Uploaded(_) => None,
        })
    }

    pub fn tree(&self) -> Tree {
        Tree::new(self.chunks())
    }

    /// What its chunks are taken to cost before any of them has run. The user's word outweighs what an
    /// `earlier` job has measured, and that outweighs the chunks' sizes.
    pub fn first_costs<'a>(&'a self, earlier: Option<&'a Measurements>) -> &'a Costs {
        self.costs.as_ref().or(earlier.map(|earlier| &earlier.costs)).unwrap_or(&self.survey.sizes)
    }

    pub fn mean_chunk_bytes(&self) -> u64 {
        (self.survey.bytes() / self.chunks()).max(1)
    }

    /// Whether the rules of its exports let its input and files get to `site` over these links.
    pub fn may_reach(&self, network: &Network, site: Site) -> bool {
        let holders = self.survey.holders().chain(self.exported_files().map(|file| file.site));
        self.needs.may_relay || network.links_all(holders, site)
    }

    /// The site that reads the file from its source. Any site can read an uploaded file from the
    /// replicas, so it is the survey's first, which the job needs anyway.
    pub fn origin_of(&self, file: &NamedFile) -> Site {
        match &file.origin {
            Origin::Exported(exported) => exported.site,
            Origin::Uploaded(_) => self.survey.stretches[0].site,
        }
    }

    pub fn file_ids(&self) -> impl Iterator<Item = FileId> + use<> {
        (0..self.files.len()).map(FileId)
    }

    /// Panics unless it is one of `file_ids`.
    pub fn file(&self, id: FileId) -> &NamedFile {
        &self.files[id.0]
    }

    pub fn file_named(&self, name: &str) -> Option<FileId> {
        self.files.iter().position(|file| file.name == name).map(FileId)
    }

    pub fn crop_of(&self, name: &str) -> Option<&Crop> {
        self.crops.iter().find(|crop| crop.name == name)
    }

    /// Whether kernels get this file whole: it is neither cropped, nor a list of boxes.
    pub fn is_given_whole(&self, name: &str) -> bool {
        self.crops.iter().all(|crop| crop.name != name && Crop::boxes_file(&crop.name) != name)
    }

    /// How many chunks kernels are told that the input has. Those of a series are told nothing, so
    /// that their work can be reused once the input has grown.
    pub fn told_chunks(&self) -> Option<u64> {
        self.series.is_none().then(|| self.survey.input_chunks())
    }

    /// The length of a file in a host's copy of the job's files. A cropped one is empty there.
    pub fn copied_bytes(&self, file: &NamedFile) -> u64 {
        if self.crop_of(&file.name).is_some() { 0 } else { file.origin.bytes() }
    }

    /// What a host needs of the job's files before its first chunk.
    pub fn file_bytes(&self) -> u64 {
        let whole = self.files.iter().map(|file| self.copied_bytes(file));
        whole.chain([self.box_bytes()]).fold(0, u64::saturating_add)
    }

    /// What a site must fetch of the cropped files to begin a new stretch of chunks.
    pub fn box_bytes(&self) -> u64 {
        self.crops.iter().map(|crop| crop.box_bytes).fold(0, u64::saturating_add)
    }

    /// And for each further chunk of the stretch.
    pub fn step_bytes(&self) -> u64 {
        self.crops.iter().map(|crop| crop.step_bytes).fold(0, u64::saturating_add)
    }

    /// What the replicas must keep for the job to run.
    pub fn stored_blobs(&self) -> impl Iterator<Item = Blob> {
        let uploaded = self.files.iter().filter_map(|file| match file.origin {
            Origin::Uploaded(blob) => Some(blob),
            Origin::Exported(_) => None,
        });
        let uploaded = uploaded.filter(|&blob| !(self.chain.is_waiting && blob == Blob::STAND_IN));
        uploaded.chain(self.survey.manifest.stored()).chain(self.chained_blobs())
    }

    pub fn sources(&self) -> Vec<Source> {
        self.survey.sources()
    }
}
