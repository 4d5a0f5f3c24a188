//! The log's record of bad chunks, and of work that is kept when a divisible job stops.
//!
//! A job that fails or is cancelled is first **salvaged**: its sites start nothing more, and send the
//! replicas what they have finished. The replicas then keep those partials until the job is removed.
//! **Resuming** it makes a new job under the same name, which inherits the partials whose input is
//! unchanged. It has a new number, so whatever the old job's nodes still send is ignored.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    sync::Arc,
};

use gridspan_model::{
    ChunkSet, Digest, FileId, InputDigest, JobId, PartialId, Site, Tree,
    job::{Divisible, JobSpec, SiteFile},
    planted::Bug,
};
use serde::{Deserialize, Serialize};

use crate::{block_keys::Keys, reads::Reads};

/// For each site, digests of the installed software that a job has used.
pub type Programs = BTreeMap<Site, BTreeSet<Digest>>;

/// What a node of release 0.4 found of a kernel outside its job.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Installation {
    /// The digest of the installed programs and their libraries. Each site may have its own.
    pub build: Option<Digest>,
    /// The other files that the kernel's arguments and variables name. All sites must have the same.
    pub files: BTreeMap<PathBuf, Digest>,
}

/// The digest of each file outside the job that its kernel names, and the first site to read it.
pub type NamedFiles = BTreeMap<PathBuf, (Digest, Site)>;

/// Follows the name of a file whose bytes were found to differ from an earlier reading.
pub const CHANGED_UNSEEN: &str =
    "it has changed while the job ran, although its times do not show it";

/// Follows the name of an input whose read waits for the job to verify its input.
pub const TOUCHED: &str = "its stamp has moved, so its bytes are to be checked";

/// What a site found in its part of a job's input, in two passes that agreed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Verified {
    pub inputs: InputDigest,
    /// For the message, if the result turns out to be of other bytes.
    pub first_file: PathBuf,
    pub has_more_files: bool,
}

impl Verified {
    /// Before the first chunk is added.
    pub fn of_nothing_in(file: &SiteFile) -> Self {
        Self { inputs: <_>::default(), first_file: file.path.clone(), has_more_files: false }
    }
}

/// The log's state of one divisible job: its skipped chunks, and what its partials were computed
/// from.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// Condemned chunks that the result need not wait for.
    pub skipped: ChunkSet,
    pub is_salvaging: bool,
    /// What the exported files held when they were read for broadcast. A stamp would not do: it misses
    /// writes through a mapping, and changes when a file is restored from a copy.
    pub file_digests: BTreeSet<(FileId, Digest)>,
    /// For a job that verifies its input: what each site that holds some has found, or why it could not.
    pub verified: BTreeMap<Site, Result<Verified, String>>,
    /// A summary of `reads` for the user, made as the job ends.
    pub programs: Programs,
    /// Only release 0.3 used this.
    pub inherited_programs: Programs,
    /// The partials that it took over from a stopped job. Dropped when the job has ended and been salvaged.
    pub inheritance: Option<Arc<Inheritance>>,
    /// Likewise, the files in `reads` that its command names.
    #[serde(default)]
    pub named_files: NamedFiles,
    /// Why the job must fail, once a node has read what does not fit with `reads`.
    #[serde(default)]
    pub misfit: Option<String>,
    /// An input has been touched, so the job verifies its input although it did not set out to.
    #[serde(default)]
    pub is_input_touched: bool,
    /// For a job in a series, for as long as the replicas keep its partials for later ones.
    #[serde(default)]
    pub keys: Option<Arc<Keys>>,
    /// What its kernels have used outside it. Once it has ended, less its `shared_reads`.
    #[serde(default)]
    pub reads: Reads,
    /// For each site, the number of the catalog's list of the software that was used there.
    #[serde(default)]
    pub shared_reads: BTreeMap<Site, u64>,
    /// Its first number, if it has started again because work had used the wrong version of a file.
    #[serde(default)]
    pub began_as: Option<JobId>,
    /// A later job of its series has failed for wrong work, which it may have taken from this one.
    /// Or an earlier release did its work.
    #[serde(default)]
    pub is_discredited: bool,
    /// The latest of the jobs whose work has been handed down to it.
    #[serde(default)]
    pub forerunners: Vec<JobId>,
}

impl Record {
    /// Whether the job is saved only if hashing its input twice gives the bytes that it has used.
    pub fn verifies_input(&self, work: &Divisible) -> bool {
        work.needs.verifies_input || self.is_input_touched
    }

    /// For the job that takes over this one's partials. It remembers the files that
    /// those were computed with, and fails if it finds others.
    pub fn for_successor(self) -> Self {
        Self { file_digests: self.file_digests, ..Self::default() }
    }

    /// If sites have different builds of a program on their `PATH`: those sites, grouped by build.
    pub fn differing_builds(&self) -> Vec<Vec<Site>> {
        self.reads.differing_builds()
    }
}

/// The partials that a job takes over from the one that it resumes, or from an earlier one in its
/// series. Any that no replica has are computed again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Inheritance {
    pub from: JobId,
    /// They may overlap, since replicas combine at different times.
    pub partials: Vec<(PartialId, InputDigest)>,
}

/// A user's request to carry on a job that has failed or was cancelled.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Resumption {
    /// It has the stopped job's kernel, files and kind of result.
    pub spec: Arc<JobSpec>,
    pub inheritance: Arc<Inheritance>,
    /// What its exported files hold, which are as they were for those partials. The stopped job may have
    /// read only a part of one, and so have no digest of it.
    #[serde(default)]
    pub file_digests: BTreeSet<(FileId, Digest)>,
}

impl Resumption {
    /// For a job that has no exported files, or keeps no work.
    pub fn new(spec: Arc<JobSpec>, inheritance: Arc<Inheritance>) -> Self {
        Self { spec, inheritance, file_digests: BTreeSet::new() }
    }
}

impl Inheritance {
    /// Keeps the log's entry under 2 MB. A job that leaves more loses its smallest partials.
    pub const MAX_PARTIALS: usize = 1 << 16;

    /// Those of the `kept` partials that were computed from exactly the bytes that their chunks have
    /// now. `digests` has the hash of each chunk.
    pub fn new(
        from: JobId,
        kept: BTreeSet<(PartialId, InputDigest)>,
        tree: Tree,
        digests: &[Digest],
    ) -> Self {
        let now = |chunk| digests.get(chunk as usize).copied();
        let is_valid = |&(id, inputs): &(PartialId, InputDigest)| {
            tree.has(id) && InputDigest::of_span(tree.span(id), now) == Some(inputs)
                || Bug::StalePartialInherited.is_planted()
        };
        Self::of(from, kept.into_iter().filter(is_valid))
    }

    /// `partials` ascend, so that the largest come last.
    pub(crate) fn of(
        from: JobId,
        partials: impl DoubleEndedIterator<Item = (PartialId, InputDigest)>,
    ) -> Self {
        Self { from, partials: partials.rev().take(Self::MAX_PARTIALS).collect() }
    }

    pub fn chunks(&self, tree: Tree) -> ChunkSet {
        let sound = self.partials.iter().filter(|&&(id, _)| tree.has(id));
        sound.map(|&(id, _)| tree.span(id)).collect()
    }

    /// Whether a job of `work` may take over these partials of one that did `earlier`.
    pub fn fits(&self, earlier: &Divisible, work: &Divisible) -> bool {
        let files = |work: &Divisible| {
            Vec::from_iter(work.files.iter().map(|it| (it.name.clone(), it.origin.bytes())))
        };
        let numbering = |work: &Divisible| (work.chunks(), work.survey.subset.clone());
        // A job may give up its view, and one of an earlier release gets one.
        let kernel =
            |work: &Divisible| gridspan_model::job::Kernel { view: None, ..work.kernel.clone() };
        (kernel(work), &work.output, &work.crops, files(work))
            == (kernel(earlier), &earlier.output, &earlier.crops, files(earlier))
            && self.partials.len() <= Self::MAX_PARTIALS
            && (self.partials.is_empty()
                || numbering(earlier) == numbering(work)
                    && earlier.survey.order.agrees_with(&work.survey.order))
    }
}
