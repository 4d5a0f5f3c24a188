//! Partials as files: made from kernels' outputs, combined, and turned into the result.
//!
//! Everything here blocks, streams in bounded memory, and checks each byte that it reads. Nothing
//! is synced, since a lost partial is recomputed.

mod arrival;
mod cursor;
mod draft;
mod finish;
mod format;
mod guard;
mod largest;
mod leaf;
mod merge;
mod nan;
mod output;
mod packed;
mod pool;
mod resident;
mod set;
mod sorting;
mod source;
mod tiled;
mod trace_headers;
mod unfinished;
mod writer;

use std::{
    fs::{self, File},
    io::{self, Write},
    path::PathBuf,
    sync::Arc,
};

use gridspan_model::{
    Chunk, ChunkSet, Digest, Extent, InputDigest, JobId, PartialId, Tree,
    job::{Cell, Output, Sections},
};
use tempfile::NamedTempFile;

pub use self::largest::Largest;
pub use self::{
    arrival::Arrival,
    guard::Guard,
    nan::spoils,
    output::{KernelOutput, Outputs},
    pool::{MemoryBudget, Pool, Reservation},
    resident::{Layout, Resident},
    set::{Fetched, Outgoing, PartialSet},
    source::{Elsewhere, RemoteFile, Source},
    tiled::{TileWriter, TiledResult},
};
use self::{
    format::{Contents, Partial},
    merge::Merge,
    nan::NanScan,
    writer::Writer,
};
use crate::room::{Claim, Room};

/// Why a partial could not be made or read.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("partial {0} is missing or damaged")]
    Unreadable(PartialId),
    /// The parts are sound, and cannot be combined.
    #[error("{0}")]
    Mismatch(String),
    #[error("the kernel's output is malformed: {0}")]
    Malformed(String),
    #[error(transparent)]
    Disk(#[from] io::Error),
}

/// One job's partials, in a folder of their own.
#[derive(Clone, Debug)]
pub struct Partials {
    folder: PathBuf,
    job: JobId,
    tree: Tree,
    output: Output,
    /// How cells are combined, unless outputs are concatenated.
    sections: Option<Arc<Sections>>,
    /// `None` except on a replica.
    room: Option<Room>,
    elsewhere: Option<Arc<dyn Elsewhere>>,
    arrivals: arrival::Arrivals,
}

/// Pairs of places in a list of parts: the second is combined into the first, in this order.
type Steps = Vec<(usize, usize)>;

impl Partials {
    pub fn new(folder: PathBuf, job: JobId, tree: Tree, output: Output) -> io::Result<Self> {
        fs::create_dir_all(&folder)?;
        let sections = match output {
            // Only the chunks' outputs say how many samples there are.
            Output::Traces { operator, .. } => Some(Sections::one(operator, Cell::F32, u64::MAX)),
            _ => output.sections(),
        };
        Ok(Self {
            folder,
            job,
            tree,
            output,
            sections: sections.map(Arc::new),
            room: None,
            elsewhere: None,
            arrivals: <_>::default(),
        })
    }

    /// Whatever it writes from now on is first reserved there.
    pub fn within(self, room: &Room) -> Self {
        Self { room: Some(room.clone()), ..self }
    }

    /// Whatever it combines or cuts may then lie on the replica's other hosts.
    pub fn beside(self, elsewhere: &Arc<dyn Elsewhere>) -> Self {
        Self { elsewhere: Some(elsewhere.clone()), ..self }
    }

    pub fn path(&self, id: PartialId) -> PathBuf {
        self.folder.join(id.to_string())
    }

    /// An empty file that can be adopted without a copy.
    pub fn scratch(&self) -> io::Result<NamedTempFile> {
        NamedTempFile::new_in(&self.folder)
    }

    /// The same, with room reserved for so many bytes.
    fn scratch_for(&self, bytes: u64) -> io::Result<(NamedTempFile, Claim)> {
        let file = self.scratch()?;
        let claim = self.claim(file.as_file(), bytes)?;
        Ok((file, claim))
    }

    fn claim(&self, file: &File, bytes: u64) -> io::Result<Claim> {
        self.room.as_ref().map_or(Ok(Claim::default()), |room| room.claim(file, bytes))
    }

    /// The room that must stay free beside the partials, or they could never be combined. It is
    /// known only without windows, when each is as large as the result.
    pub fn working_bytes(&self) -> u64 {
        self.result_bytes().filter(|_| !self.output.has_windows()).unwrap_or(0)
    }

    /// The names in the folder. None has been checked.
    pub fn list(&self) -> io::Result<Vec<PartialId>> {
        Ok(list_folder(&self.folder)?.into_iter().filter(|&id| self.tree.has(id)).collect())
    }

    pub fn remove(&self, id: PartialId) {
        // What cannot be removed now goes with the folder.
        let _ = fs::remove_file(self.path(id));
    }

    pub fn check(&self, id: PartialId) -> Result<Extent, Error> {
        let partial = self.open_file(id, self.file(id)?)?;
        Ok(Extent { tiles: self.tiles_of(&partial)?, ..partial.verify()? })
    }

    /// Checks all of a file that came from elsewhere, and keeps it as `id`.
    pub fn adopt(&self, id: PartialId, file: NamedTempFile) -> Result<Extent, Error> {
        let extent = self.open_file(id, file.as_file().try_clone()?)?.verify()?;
        self.keep(id, file, extent)
    }

    /// Checks a kernel's output, and makes it the chunk's partial where it lies. `input` is the
    /// hash of what the kernel was given.
    pub fn adopt_leaf(
        &self,
        chunk: Chunk,
        input: Digest,
        output: NamedTempFile,
    ) -> Result<Extent, Error> {
        let id = PartialId::leaf(chunk);
        let (file, mut contents) = leaf::examine(self, chunk, output)?;
        let mut scan = self.sections.as_deref().map(|sections| NanScan::new(sections, &contents));
        let checksums = format::checksum_blocks(file.as_file(), |offset, block| {
            scan.as_mut().map_or(Ok(()), |scan| scan.inspect(file.as_file(), offset, block))
        })?;
        contents.inputs = InputDigest::of(chunk, input);
        contents.first_nan = scan.filter(|scan| scan.found).map(|_| chunk);
        let extent = format::seal(file.as_file(), self.job, id, contents, checksums)?;
        self.keep(id, file, extent)
    }

    /// Makes `target` in one pass over `parts`, which ascend, and which stay.
    pub fn combine(&self, target: PartialId, parts: &[PartialId]) -> Result<Extent, Error> {
        let (parts, steps) = self.open_parts(target, self.files(parts)?, &ChunkSet::default())?;
        self.combine_parts(target, &parts, &steps)
    }

    pub fn file(&self, id: PartialId) -> Result<File, Error> {
        File::open(self.path(id)).map_err(|_| Error::Unreadable(id))
    }

    fn combine_parts(
        &self,
        target: PartialId,
        parts: &[Partial],
        steps: &Steps,
    ) -> Result<Extent, Error> {
        let leading = leading_part(parts)?;
        let least_bytes = parts.iter().map(|part| part.data().end).max().unwrap_or(0);
        let (file, claim) = self.scratch_for(least_bytes)?;
        let mut writer = Writer::new(claim.writer(file.as_file()));
        let mut contents = match &self.sections {
            Some(sections) => {
                let append =
                    |first, run: &[u8]| writer.append_cells(first, sections.at(first), run);
                Merge::new(parts, steps, sections).run(0..u64::MAX, append)?;
                writer.end_cells()?
            }
            None => {
                for part in parts {
                    part.read(part.data(), |bytes| writer.append(bytes))?;
                }
                Contents::bare(writer.bytes(), self.tree.span(target))
            }
        };
        if let Some(part) = leading {
            match self.output {
                Output::Traces { .. } => writer.append(&trace_headers::of_sum(parts)?)?,
                _ => part.read(part.headers(), |bytes| writer.append(bytes))?,
            }
            let all = parts.iter().filter_map(|part| part.contents().likeness.as_deref());
            let leading = part.contents().likeness.clone();
            contents.likeness =
                leading.map(|words| all.fold(words, gridspan_seismic::with_traces_of));
        }
        contents.inputs = parts.iter().map(|part| part.contents().inputs).sum();
        contents.first_nan = parts.iter().find_map(|part| part.contents().first_nan);
        let checksums = writer.into_checksums();
        let extent = format::seal(file.as_file(), self.job, target, contents, checksums)?;
        self.keep(target, file, extent)
    }

    /// Combines `parts` into the root, and writes that as the job's result. Returns its length.
    pub fn finish(&self, parts: &[PartialId], result: impl Write) -> Result<u64, Error> {
        self.finish_without(parts, &ChunkSet::default(), result).map(|(bytes, _)| bytes)
    }

    /// The same for parts that hold all but the chunks `left_out`. Also returns the digest of the
    /// input of the files that it read, since another attempt's may replace a part at any time.
    pub fn finish_without(
        &self,
        parts: &[PartialId],
        left_out: &ChunkSet,
        result: impl Write,
    ) -> Result<(u64, InputDigest), Error> {
        let (parts, steps) = self.open_parts(self.tree.root(), self.files(parts)?, left_out)?;
        let inputs = parts.iter().map(|part| part.contents().inputs).sum();
        Ok((finish::write_result(self, &parts, &steps, result)?, inputs))
    }

    /// The result's length, if it is known before the parts are.
    pub fn result_bytes(&self) -> Option<u64> {
        self.cells().map(|sections| sections.bytes())
    }

    /// `None` unless the job's result is cells.
    fn cells(&self) -> Option<&Arc<Sections>> {
        self.sections.as_ref().filter(|_| !matches!(self.output, Output::Traces { .. }))
    }

    fn files(&self, ids: &[PartialId]) -> Result<Vec<(PartialId, Source)>, Error> {
        ids.iter().map(|&id| Ok((id, self.source(id)?))).collect()
    }

    fn source(&self, id: PartialId) -> Result<Source, Error> {
        self.file(id).map(Source::Here).or_else(|missing| {
            let remote = self.elsewhere.as_ref().and_then(|hosts| hosts.open(self.job, id).ok());
            remote.map(Source::Remote).ok_or(missing)
        })
    }

    fn open_file(&self, id: PartialId, file: impl Into<Source>) -> Result<Partial, Error> {
        let partial = Partial::open(file, self.job, id).filter(|_| self.tree.has(id));
        partial.ok_or(Error::Unreadable(id))
    }

    fn open_parts(
        &self,
        target: PartialId,
        files: Vec<(PartialId, Source)>,
        left_out: &ChunkSet,
    ) -> Result<(Vec<Partial>, Steps), Error> {
        let ids: Vec<_> = files.iter().map(|&(id, _)| id).collect();
        let steps = self.steps(target, &ids, left_out)?;
        let parts = files.into_iter().map(|(id, file)| self.open_file(id, file));
        let parts: Vec<_> = parts.collect::<Result<_, _>>()?;
        leading_part(&parts)?;
        Ok((parts, steps))
    }

    fn steps(
        &self,
        target: PartialId,
        ids: &[PartialId],
        left_out: &ChunkSet,
    ) -> Result<Steps, Error> {
        let mut steps = Steps::new();
        let note = |left, right| {
            steps.push((left, right));
            left
        };
        let folded = self.tree.fold_without(target, ids.iter().copied().zip(0..), left_out, note);
        folded
            .map(|_| steps)
            .ok_or_else(|| Error::Mismatch(format!("{ids:?} do not make {target}")))
    }

    fn keep(
        &self,
        id: PartialId,
        file: NamedTempFile,
        mut extent: Extent,
    ) -> Result<Extent, Error> {
        extent.tiles = self.tiles_of(&self.open_file(id, file.as_file().try_clone()?)?)?;
        file.persist(self.path(id)).map_err(|failure| failure.error)?;
        Ok(extent)
    }
}

/// Frees the scratch files that an earlier process has left in the folders of these jobs.
pub fn remove_scratch(jobs: &std::path::Path) {
    let entries = |folder| fs::read_dir(folder).into_iter().flatten().flatten();
    for entry in entries(jobs.to_owned()).flat_map(|job| entries(job.path())) {
        if entry.file_name().to_str().is_some_and(|name| name.starts_with(".tmp")) {
            // What cannot be removed now goes with the folder.
            _ = fs::remove_file(entry.path());
        }
    }
}

/// The names of the partials in a job's folder.
pub fn list_folder(folder: &std::path::Path) -> io::Result<Vec<PartialId>> {
    let parse = |entry: fs::DirEntry| {
        let name = entry.file_name();
        let (level, index) = name.to_str()?.split_once('-')?;
        Some(PartialId { level: level.parse().ok()?, index: index.parse().ok()? })
    };
    Ok(fs::read_dir(folder)?.flatten().filter_map(parse).collect())
}

/// The part whose seismic headers stand for all: the first with traces, or else the first with
/// headers. Traces that vary in length need their own. Fails unless the traces of all parts are alike.
fn leading_part(parts: &[Partial]) -> Result<Option<&Partial>, Error> {
    let mut with_traces =
        parts.iter().filter_map(|part| Some((part, part.contents().likeness.as_ref()?)));
    let is_wider = |later: &str, earlier: &str| {
        !gridspan_seismic::are_alike(later, earlier) && gridspan_seismic::are_alike(earlier, later)
    };
    let leading =
        with_traces.clone().reduce(|one, later| if is_wider(later.1, one.1) { later } else { one });
    let Some((first, expected)) = leading else {
        return Ok(parts.iter().find(|part| !part.headers().is_empty()));
    };
    let Some((other, found)) =
        with_traces.find(|&(_, likeness)| !gridspan_seismic::are_alike(likeness, expected))
    else {
        return Ok(Some(first));
    };
    let [one, other] = [first, other].map(|part| part.id().first_chunk());
    Err(Error::Mismatch(format!(
        "the chunks from {one} on wrote {expected}, but those from {other} on wrote {found}. To be \
         summed, every chunk must write the same traces. To be put one after another, with --reduce \
         concat:su or concat:segy, they must be written in the same way"
    )))
}
