//! What a simulated job's kernel costs and writes, and how its partials combine.

use std::{collections::BTreeSet, ops::Range, rc::Rc, sync::Arc, time::Duration};

use gridspan_model::{
    Chunk, ChunkSet, Digest, Extent, InputDigest, PartialId, Site, Tree,
    job::*,
    tiles::{PartialDigest, ResultTiles},
    workload::{Compute, Geometry, Image, Map},
};
use gridspan_protocol::message::CombineFault;

use crate::world::World;

/// A job's description, with what its kernel costs and writes.
pub struct SimulatedJob {
    pub name: String,
    pub priority: i8,
    pub work: Arc<Divisible>,
    pub compute: Compute,
    /// What each chunk reads of a cropped model.
    pub crop: Option<Geometry>,
    pub outputs: Outputs,
    /// Its kernel fails on these chunks, everywhere.
    pub doomed: BTreeSet<Chunk>,
}

/// How a simulated kernel's outputs are represented.
pub enum Outputs {
    /// Real values, each of whose cells stands for this many bytes on links and disks.
    Exact { job: gridspan_checkers::CheckedJob, cell_bytes: u64 },
    /// Sizes alone, which is all that a night's speed depends on.
    Sized(Image, Option<Map>),
}

/// The contents of a file.
#[derive(Clone)]
pub struct Partial {
    /// From the first to the last.
    pub cells: Range<u64>,
    /// The places of the map that it has written. Without a map it has all its `cells`, since the
    /// outputs of neighbouring chunks touch or overlap.
    pub places: Option<Rc<ChunkSet>>,
    /// Eight for each cell, or none at all.
    pub values: Rc<[u8]>,
    /// Whether it would pass its checksum.
    pub sound: bool,
    pub inputs: InputDigest,
}

impl Partial {
    pub fn digest(&self, id: PartialId) -> PartialDigest {
        let values = blake3::hash(&self.values);
        PartialDigest::of(&gridspan_model::codec::encode(&(
            id,
            &self.cells,
            self.inputs,
            values.as_bytes(),
        )))
    }
}

/// The description of the world's `index`th job. Each holding is a file of so many chunks.
pub fn describe(
    index: usize,
    holdings: impl IntoIterator<Item = (Site, u64)>,
    chunk_bytes: u64,
    model: Option<(Site, u64)>,
    timeout: Option<Duration>,
) -> Arc<Divisible> {
    let file = |site, bytes| SiteFile {
        site,
        path: format!("/export/{index}/{site}-{bytes}").into(),
        bytes,
        stamp: 0,
    };
    let inputs = holdings.into_iter().map(|(site, repeat)| Input {
        file: file(site, repeat * chunk_bytes),
        header_bytes: 0,
        runs: vec![Run { bytes: chunk_bytes, repeat }],
    });
    let model = model.map(|(site, bytes)| Origin::Exported(file(site, bytes)));
    Arc::new(Divisible {
        costs: None,
        crops: Vec::new(),
        series: None,
        software_essence: Default::default(),
        chain: Default::default(),
        acceptance: Default::default(),
        needs: Default::default(),
        survey: Survey::of(&Vec::from_iter(inputs)),
        files: Vec::from_iter(model.map(|origin| NamedFile::new("model".into(), origin))),
        kernel: Kernel { timeout, ..Kernel::installed(&index.to_string()) },
        output: Output::Concat,
        skip_failed: 0,
        max_failures: None,
        shape: None,
    })
}

/// A survey's chunks as `--chunks` and `--order` give them. Their own manifest is too long to ride in the
/// description, which is the simulator's only way to the sites. So they have the whole survey's,
/// under their own digest.
pub fn arranged(whole: &Survey, chosen: Option<&ChunkSet>, order: Order) -> Survey {
    let bytes = whole.manifest.inline.as_ref().expect("a simulated survey has few files");
    let (listing, selection) = whole.manifest.parse(bytes).expect("it is sound");
    let (batch, _) =
        Survey::choosing(&listing, &selection, chosen, order).expect("it has these chunks");
    let mut manifest = whole.manifest.clone();
    manifest.blob.digest = batch.manifest.blob.digest;
    Survey { manifest, ..batch }
}

/// Lets each chunk read only its box of the job's model.
pub fn crop(work: &mut Divisible, model: Geometry) {
    let array = work.files[0].clone();
    let tiling = Tiling::new(1, model.shape());
    let crop = Crop::new(array.name, tiling, &model.boxes(), &work.survey.leaf_numbers());
    // The list of boxes is too small to matter. Its stamp changes when they do.
    let Origin::Exported(file) = array.origin else { panic!("simulated jobs upload nothing") };
    let list = SiteFile { bytes: 1, stamp: model.windows(0).cells(), ..file };
    work.files.push(NamedFile::new(Crop::boxes_file(&crop.name), Origin::Exported(list)));
    work.crops.push(crop);
}

impl World {
    pub fn job_of(&self, work: &Divisible) -> Rc<SimulatedJob> {
        let (Program::Installed(index) | Program::Sent(index)) = &work.kernel.program;
        let since = &self.jobs[index.parse::<usize>().expect("`describe` wrote it")..];
        // A job that is resumed keeps its kernel.
        let is_it = |job: &&Rc<SimulatedJob>| {
            (&job.work.kernel, &job.work.survey) == (&work.kernel, &work.survey)
        };
        since.iter().find(is_it).expect("some user has described it").clone()
    }
}

impl SimulatedJob {
    pub fn tree(&self) -> Tree {
        self.work.tree()
    }

    /// On a reference node. The same wherever and however often the chunk is computed, and
    /// for jobs whose names differ only after a slash.
    pub fn seconds(&self, chunk: Chunk) -> f64 {
        let (chunk, chunks) = (self.work.survey.number_of(chunk), self.work.survey.input_chunks());
        let survey = self.name.split('/').next().unwrap_or_default();
        let hash =
            blake3::Hasher::new().update(survey.as_bytes()).update(&chunk.to_le_bytes()).finalize();
        let draw = f64::from(u32::from_le_bytes(hash.as_bytes().as_chunks().0[0])) / 2f64.powi(32);
        self.compute.seconds(chunk, chunks, self.work.mean_chunk_bytes(), draw)
    }

    /// The box of a cropped model that the chunk reads.
    pub fn region(&self, chunk: Chunk) -> Option<Vec<Range<u64>>> {
        Some(self.crop?.region(self.work.survey.number_of(chunk)))
    }

    /// The image, if it lies on a map.
    fn mapped_image(&self) -> Option<Geometry> {
        let Outputs::Sized(image, map @ Some(_)) = self.outputs else { return None };
        Some(image.geometry(map, self.work.survey.input_chunks()))
    }

    /// The stretches of these cells that a partial has written.
    pub fn written(&self, partial: &Partial, cells: Range<u64>) -> Vec<Range<u64>> {
        let cells = cells.start.max(partial.cells.start)..cells.end.min(partial.cells.end);
        match self.mapped_image().zip(partial.places.as_ref()) {
            _ if cells.is_empty() => Vec::new(),
            Some((image, places)) => image.cells_of(places, cells),
            None => vec![cells],
        }
    }

    /// `run` differs each time that a chunk is computed.
    pub fn leaf(&self, chunk: Chunk, run: u64) -> Partial {
        let number = self.work.survey.number_of(chunk);
        let (cells, values) = match &self.outputs {
            Outputs::Sized(image, map) => {
                let image = image.geometry(*map, self.work.survey.input_chunks());
                (image.windows(number).span(), Rc::default())
            }
            Outputs::Exact { job, .. } => {
                let window = &job.outputs[chunk as usize];
                let cells = window.first as u64..(window.first + window.bits.len()) as u64;
                let wobble = if job.is_repeatable { 0 } else { run };
                (cells, window.bits.iter().flat_map(|bits| (bits ^ wobble).to_le_bytes()).collect())
            }
        };
        let places = self.mapped_image().map(|image| Rc::new(image.places(number)));
        let inputs = InputDigest::of(chunk, self.input(chunk));
        Partial { cells, places, values, sound: true, inputs }
    }

    pub fn output_bytes(&self, chunk: Chunk) -> u64 {
        self.extent(&self.leaf(chunk, 0)).bytes
    }

    /// The hash of a chunk's input, for which its output stands.
    pub fn input(&self, chunk: Chunk) -> Digest {
        let Outputs::Exact { job, .. } = &self.outputs else { return Digest([0; 32]) };
        Digest(blake3::hash(&job.outputs[chunk as usize].bits[0].to_le_bytes()).into())
    }

    /// Half of the bad chunks of a job that may skip them fail only most of the time, so that an
    /// output may come after its chunk was skipped.
    pub fn is_flaky(&self, chunk: Chunk) -> bool {
        self.work.skip_failed > 0 && chunk % 2 == 1 && self.doomed.contains(&chunk)
    }

    pub fn cell_bytes(&self) -> u64 {
        match &self.outputs {
            Outputs::Exact { cell_bytes, .. } => *cell_bytes,
            Outputs::Sized(image, _) => image.dtype.bytes(),
        }
    }

    pub fn extent(&self, partial: &Partial) -> Extent {
        let cells = partial.cells.clone();
        let count = match self.mapped_image().zip(partial.places.as_ref()) {
            Some((image, places)) => places.count() * image.place_cells(),
            None => cells.end - cells.start,
        };
        Extent { bytes: count * self.cell_bytes(), cells, ..Extent::default() }
    }

    /// As a replica knows it: with its digests and its tiles.
    pub fn file_extent(&self, id: PartialId, partial: &Partial) -> Extent {
        let mut extent =
            Extent { digest: partial.digest(id), inputs: partial.inputs, ..self.extent(partial) };
        if let Some(sections) = self.work.output.sections() {
            let described = |cell| sections.cell_at(cell * self.saved_cell_bytes());
            let written = self.written(partial, partial.cells.clone()).into_iter();
            let written =
                Vec::from_iter(written.map(|cells| described(cells.start)..described(cells.end)));
            let tiles = ResultTiles::new(sections);
            extent.tiles = written.iter().flat_map(|cells| tiles.touched_by(cells)).collect();
        }
        extent
    }

    /// How much of the result that the job describes each of its cells stands for.
    pub fn saved_cell_bytes(&self) -> u64 {
        match (&self.outputs, self.work.output.sections()) {
            (Outputs::Exact { job, .. }, Some(sections)) => sections.bytes() / job.cells as u64,
            _ => self.cell_bytes(),
        }
    }

    /// A part is `None` if it could not be had.
    pub fn combine(
        &self,
        target: PartialId,
        parts: Vec<(PartialId, Option<Partial>)>,
    ) -> Result<Partial, CombineFault> {
        self.combine_without(target, parts, &ChunkSet::default())
    }

    pub fn combine_without(
        &self,
        target: PartialId,
        parts: Vec<(PartialId, Option<Partial>)>,
        left_out: &ChunkSet,
    ) -> Result<Partial, CombineFault> {
        let sound = parts.into_iter().map(|(id, part)| {
            Ok((id, part.filter(|part| part.sound).ok_or(CombineFault::Unreadable(id))?))
        });
        let parts = sound.collect::<Result<Vec<_>, _>>()?;
        let folded = self
            .tree()
            .fold_without(target, parts, left_out, |left, right| self.add(&left, &right));
        let folded = folded
            .ok_or_else(|| CombineFault::Mismatch(format!("the parts do not make {target}")))?;
        let blank = || {
            let Outputs::Exact { job, .. } = &self.outputs else { unreachable!("no night skips") };
            let (cells, values) = (0..job.cells as u64, vec![0; 8 * job.cells].into());
            Partial { cells, places: None, values, sound: true, inputs: InputDigest::default() }
        };
        Ok(match folded {
            Some(whole) if left_out.is_empty() => whole,
            Some(part) => self.add(&blank(), &part),
            None => blank(),
        })
    }

    /// Cells that one side lacks are added to zero, which changes no bit of these jobs' values.
    fn add(&self, left: &Partial, right: &Partial) -> Partial {
        let cells = left.cells.start.min(right.cells.start)..left.cells.end.max(right.cells.end);
        let Outputs::Exact { job, .. } = &self.outputs else {
            let both = left.places.as_deref().zip(right.places.as_deref());
            return Partial {
                cells,
                places: both.map(|(left, right)| Rc::new(left.clone().with(right))),
                inputs: [left.inputs, right.inputs].into_iter().sum(),
                ..left.clone()
            };
        };
        let cell = if job.cell == gridspan_checkers::Cell::F64 { Cell::F64 } else { Cell::I64 };
        let mut values = vec![0; 8 * (cells.end - cells.start) as usize];
        for part in [left, right] {
            let place = &mut values[8 * (part.cells.start - cells.start) as usize..];
            Operator::Sum.apply(cell, &mut place[..part.values.len()], &part.values);
        }
        Partial {
            cells,
            places: None,
            values: values.into(),
            sound: true,
            inputs: [left.inputs, right.inputs].into_iter().sum(),
        }
    }

    pub fn blob(&self, result: &Partial) -> Blob {
        let digest = Digest(blake3::hash(&result.values).into());
        let cells = self.mapped_image().map(|image| image.cells());
        Blob {
            digest,
            bytes: cells.map_or(self.extent(result).bytes, |cells| cells * self.cell_bytes()),
        }
    }
}
