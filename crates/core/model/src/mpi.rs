//! An MPI program as a job: what the user asks for, and the files that its ranks leave.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    ops::Range,
    path::{Component, Path, PathBuf},
    time::Duration,
};

use serde::{Deserialize, Serialize};

use crate::{Blob, Digest, HostId, Needs, Peer, Site, folder::SharedFolder};

/// The name among an MPI job's files of its packed software, if it brings any. No host has this path.
pub const SOFTWARE_PATH: &str = "/proc/gridspan/software";

/// Why ranks halt that have asked for another run. It is no fault, and spends none of the job's restarts.
pub const RERUN: &str = "its ranks asked to be run again";

/// A rank of `MPI_COMM_WORLD`.
pub type Rank = u32;

/// One start of a job's ranks. It counts the restarts, so the first is 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation(pub u32);

/// An MPI job: its command, its ranks, its files and how it is checkpointed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mpi {
    pub ranks: u32,
    /// What each rank takes.
    pub needs: Needs,
    /// Where ranks may run, in the order in which to fill the sites. Empty for anywhere.
    pub sites: Vec<Site>,
    pub map_by: MapBy,
    pub reproducible: bool,
    /// The program, then its arguments. Those of several [`programs`](Self::programs) follow each other.
    pub command: Vec<String>,
    /// The variables that `-x` gives.
    pub environment: Vec<(String, String)>,
    /// The user's working directory.
    pub directory: PathBuf,
    /// The name of a link in that directory, which leads to the user's name. By it a node tells the
    /// directory from another with the same path. `None` if the user cannot write there.
    pub mark: Option<String>,
    /// The user's files that every rank needs, by the paths that the user gave.
    pub files: Folder,
    /// Files that the command names, and that are not sent. No rank may find other bytes in their place.
    pub pins: BTreeMap<PathBuf, Pin>,
    /// `None` leaves it to the libraries that the program loads.
    pub abi: Option<Abi>,
    pub trigger: Trigger,
    /// Only in jobs of release 0.3, whose result was the files in this folder.
    pub output_dir: Option<PathBuf>,
    pub max_restarts: u32,
    /// For how long a site, a node or a rank may be silent before it is given up.
    pub outage_limit: Duration,
    /// The user's files that are served to the ranks, unless they work in place.
    #[serde(default)]
    pub folder: Option<SharedFolder>,
    /// Empty unless the world has several.
    #[serde(default)]
    pub programs: Vec<AppContext>,
    #[serde(default)]
    pub inherited: Inherited,
    #[serde(default)]
    pub in_place: Option<InPlace>,
    /// Whether `max_restarts` counts only the restarts since the last new checkpoint.
    #[serde(default)]
    pub counts_restarts_anew: bool,
    /// The user's. Without one, ranks have their node's.
    #[serde(default)]
    pub umask: Option<u32>,
    /// The user's `ulimit -s`, with `u64::MAX` for unlimited. Without one, ranks have their node's.
    #[serde(default)]
    pub stack_bytes: Option<u64>,
    /// Stands for what its software computes. A retry may bring another archive of the same essence.
    #[serde(default)]
    pub software_essence: Option<Digest>,
    /// The patterns of `--restart-files`.
    #[serde(default)]
    pub restart_files: Vec<String>,
    /// The sites' own builds of the programs and libraries that ranks use are equivalent.
    #[serde(default)]
    pub site_builds: bool,
    /// The exit code by which a rank asks for the job's folder to be saved, and for another run.
    #[serde(default)]
    pub rerun_code: Option<u8>,
}

/// The terms of a job whose ranks work directly in their site's own file system.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct InPlace {
    /// The working directory and the folders of `--share`. Each holds `mark`, as do `readable`.
    pub writable: Vec<PathBuf>,
    /// The user's own software.
    pub readable: Vec<PathBuf>,
    pub blind: BlindHosts,
    /// The user's home. A rank's own has links to whatever is writable there.
    #[serde(default)]
    pub home: Option<PathBuf>,
    /// The name of the link in each of those folders. Earlier releases' jobs use [`Mpi::mark`].
    #[serde(default)]
    pub mark: Option<String>,
}

/// The hosts of a site that cannot see a job's folders, and so get none of its ranks.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BlindHosts {
    pub hosts: BTreeSet<HostId>,
    /// How many of the job's ranks would have fitted on them.
    pub slots: u32,
}

/// The user's variables that ranks get without `-x`. They are no part of a job's identity, are never
/// shown, and are forgotten when the job ends.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Inherited(pub BTreeMap<String, String>);

impl fmt::Debug for Inherited {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_set().entries(self.0.keys()).finish()
    }
}

/// One of several programs in a world. Its place among them is its ranks' `MPI_APPNUM`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AppContext {
    pub ranks: u32,
    /// How many words of the job's command are its own.
    pub words: u32,
    /// Variables for its ranks alone.
    pub environment: Vec<(String, String)>,
}

impl Mpi {
    /// The site at which it was submitted.
    pub fn origin(&self) -> Option<Site> {
        self.folder.as_ref().map(|folder| folder.site)
    }

    /// The place of the program that this rank runs.
    pub fn program_of(&self, rank: Rank) -> usize {
        let ends = self.programs.iter().scan(0, |end, program| {
            *end += program.ranks;
            Some(*end)
        });
        ends.take_while(|&end| end <= rank).count()
    }

    /// Where a program's own words are in the command.
    pub fn words_of(&self, program: usize) -> Range<usize> {
        let start = self.programs.iter().take(program).map(|it| it.words as usize).sum();
        start..self.programs.get(program).map_or(self.command.len(), |it| start + it.words as usize)
    }
}

/// How ranks are placed on sites.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MapBy {
    /// Fills the sites in the topology's order.
    Site,
    /// Assigns the ranks to the sites in turn.
    RoundRobin,
    /// Takes one site if the job fits, the user's own first, and else the nearest set of sites.
    Nearest,
    /// By the program's [`Pace`], with several ranks on a fast slot. Without one, as `Nearest`.
    Speed,
}

/// A family of MPI libraries that share one binary interface.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Abi {
    OpenMpi,
    Mpich,
    /// That of the MPI 5 standard, which any vendor may offer beside its own.
    Standard,
}

/// What takes a job's checkpoints.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Trigger {
    /// All ranks call `gridspan_checkpoint()`.
    Call,
    /// Every rank has finished a file that matches this pattern, and one begins its next.
    Each(String),
    /// A file that matches this pattern has been finished, and the next is begun.
    On(String),
}

/// Files whose bytes are in the replicas' blob store.
pub type Folder = BTreeMap<PathBuf, File>;

/// One file of a [`Folder`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct File {
    pub blob: Blob,
    pub executable: bool,
}

/// One of the user's files, as it was when the job was submitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pin {
    pub blob: Blob,
    /// By these a node that shares the user's storage knows the file without reading it.
    pub inode: u64,
    pub stamp: u64,
    /// Only a script or a parameter file names it, perhaps as an output.
    #[serde(default)]
    pub is_indirect: bool,
}

/// The ranks of one site in one incarnation. What they print makes one stream of records.
pub type Printer = (Incarnation, Site);

/// A stretch of one [`Printer`]'s records, whose bytes are in the replicas' blob store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    pub offset: u64,
    pub blob: Blob,
}

impl Segment {
    pub fn end(self) -> u64 {
        self.offset.saturating_add(self.blob.bytes)
    }
}

/// What ranks have printed: each stream from its start, in consecutive segments.
pub type Transcript = BTreeMap<Printer, Vec<Segment>>;

/// One site's part in an incarnation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// It carries the site's tunnels for as long as the incarnation lasts, whether or not it leads.
    pub gateway: Peer,
    /// One for each rank, unless they were placed by speed or a restart has found too few.
    pub slots: u32,
    pub ranks: u32,
}

/// What the log records of one incarnation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct IncarnationRecord {
    pub parts: Vec<Part>,
    /// The checkpoint that it began from, or 0 for none.
    pub from_checkpoint: u64,
    /// Why it was halted, if it was.
    pub halted: Option<String>,
}

/// What the scheduler tells users about an MPI job.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MpiProgress {
    pub ranks: u32,
    pub restarts: u32,
    /// The latest that is saved, or 0 for none. Numbers carry on across restarts.
    pub checkpoint: u64,
    pub incarnations: Vec<IncarnationRecord>,
    /// That of the first rank to fail.
    pub exit_code: Option<u8>,
    /// Whether its result was saved. A job that fails for losing other files still has one.
    pub has_outputs: bool,
    /// What is missing from a done job's result, or in doubt. Its commands then exit with 5. For a
    /// cancelled job: what could not be saved.
    #[serde(default)]
    pub shortfall: Option<String>,
    /// For a job on several sites: how long its ranks waited, and where it might run faster.
    #[serde(default)]
    pub advice: Option<String>,
    /// For a cancelled job: the sites whose ranks' files could not be saved with the others'.
    #[serde(default)]
    pub leftovers: BTreeMap<Site, LeftoversStatus>,
    /// For a job that is done, and had several sites.
    #[serde(default)]
    pub pace: Option<Pace>,
}

/// How fast a job's ranks went at each site, between `MPI_Init` and `MPI_Finalize`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pace {
    pub ranks: u32,
    /// The time that each site's slowest rank would have spent outside MPI with a slot to itself.
    /// They are all the longest one's, unless they are evidence of the sites' speeds.
    pub busy: BTreeMap<Site, Duration>,
    /// The least time that any rank spent in MPI, which was therefore no wait for a slower one.
    pub communication: Duration,
    /// The most that any rank had at once.
    pub rank_memory_bytes: u64,
}

impl Pace {
    /// What each of so many ranks may need. Fewer may have to divide the same data, and more may
    /// each have all of it.
    pub fn memory_on(&self, ranks: u32) -> u64 {
        let in_all = self.rank_memory_bytes.saturating_mul(self.ranks.into());
        self.rank_memory_bytes.max(in_all / u64::from(ranks.max(1)))
    }
}

/// What has become of the files that one site saves apart.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LeftoversStatus {
    Awaited,
    /// The blob is an encoded [`SiteFiles`](crate::folder::SiteFiles).
    Saved(Blob),
    Lost(String),
}

/// Whether a folder may have a file of this name.
pub fn stays_inside(path: &Path) -> bool {
    path.components().all(|part| matches!(part, Component::Normal(_) | Component::CurDir))
}

impl IncarnationRecord {
    pub fn has_asked_for_rerun(&self) -> bool {
        self.halted.as_deref() == Some(RERUN)
    }
}

impl MapBy {
    /// For each rank, the index of its part.
    pub fn assign(self, parts: &[Part]) -> Vec<u16> {
        let slots =
            (0..).zip(parts).flat_map(|(site, part)| (0..part.ranks).map(move |n| (n, site)));
        let mut slots: Vec<(u32, u16)> = slots.collect();
        if self == Self::RoundRobin {
            slots.sort_unstable();
        }
        slots.into_iter().map(|(_, site)| site).collect()
    }
}

impl Abi {
    pub const STANDARD: Self = Self::Standard;
    pub const ALL: [Self; 3] = [Self::OpenMpi, Self::Mpich, Self::STANDARD];

    /// The names by which programs ask the loader for an MPI. Debian gives MPICH a name of its own.
    pub fn libraries() -> impl Iterator<Item = (Self, &'static str)> {
        let mpich = ["libmpich.so.12", "libmpi.so.12"].map(|name| (Self::Mpich, name));
        [(Self::OpenMpi, "libmpi.so.40")]
            .into_iter()
            .chain(mpich)
            .chain([(Self::STANDARD, "libmpi_abi.so.1")])
    }

    /// The family of the library at `path`, by its name, which may end in a longer version.
    pub fn of_library(path: &Path) -> Option<Self> {
        let file = path.file_name()?.to_str()?;
        Self::libraries().find(|(_, name)| file.starts_with(name)).map(|(abi, _)| abi)
    }

    /// The library that Gridspan puts between a program and this MPI.
    pub fn preload(self) -> &'static str {
        match self {
            Self::OpenMpi => "libgridspan_openmpi.so",
            Self::Mpich => "libgridspan_mpich.so",
            Self::Standard => "libgridspan_standard_abi.so",
        }
    }
}

impl fmt::Display for Abi {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(match self {
            Self::OpenMpi => "Open MPI",
            Self::Mpich => "MPICH",
            Self::Standard => "the MPI 5 standard ABI",
        })
    }
}

impl fmt::Display for Incarnation {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}
