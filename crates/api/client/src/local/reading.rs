//! Reads a local job's chunks and boxes, and at its end holds what was read against the files.

use std::{
    collections::HashMap,
    fs::File,
    io::{self, Read, Seek, SeekFrom, Write},
    os::unix::fs::FileExt,
};

use gridspan_executor::Task;
use gridspan_model::{Chunk, ChunkSet, Digest, InputDigest, job::SiteFile};

use super::{BOX_FOLDER, Hashing, LocalJob, is_assembled, scratch_failed, steady::require_same};
use crate::{Error, objects::OWN_DISKS};

/// Large enough for the hash to use wide registers.
const STEP_BYTES: usize = 256 << 10;

/// The digests of all that has gone into the result.
#[derive(Default)]
pub struct Used {
    chunks: HashMap<SiteFile, InputDigest>,
    /// By crop and tile.
    tiles: HashMap<(usize, u64), blake3::Hash>,
}

impl LocalJob {
    /// The kernel's standard input, and its digest.
    pub(super) fn load(&self, chunk: Chunk) -> Result<(File, InputDigest), Error> {
        let mut copy = tempfile::tempfile_in(self.scratch.path()).map_err(scratch_failed)?;
        let digest = self.copy_chunk(chunk, &mut copy)?;
        copy.rewind().map_err(scratch_failed)?;
        Ok((copy, digest))
    }

    fn copy_chunk(&self, chunk: Chunk, sink: impl Write) -> Result<InputDigest, Error> {
        if self.work.survey.has_no_input {
            return Ok(InputDigest::default());
        }
        let input = self.locate(chunk);
        let range = &input.range;
        let mut sink = Hashing { sink, hasher: blake3::Hasher::new() };
        if is_assembled(&input.file) {
            let mut copy = || {
                let (headers, source) = self.sources.open_chunk(&input, OWN_DISKS)?;
                sink.write_all(&headers)?;
                let bytes = source.take(range.end - range.start);
                io::copy(&mut io::BufReader::with_capacity(STEP_BYTES, bytes), &mut sink)
            };
            copy().map_err(|why| Error::Failed(format!("{}: {why}", input.file.path.display())))?;
            return Ok(InputDigest::of(chunk, Digest(sink.hasher.finalize().into())));
        }
        let mut source = self.open(&input.file)?;
        let mut copy = || {
            if input.header_bytes > 0 {
                let headers =
                    gridspan_seismic::chunk_headers(&source, input.header_bytes, range.clone());
                sink.write_all(&headers.map_err(io::Error::other)?)?;
            }
            source.seek(SeekFrom::Start(range.start))?;
            let bytes = (&source).take(range.end - range.start);
            io::copy(&mut io::BufReader::with_capacity(STEP_BYTES, bytes), &mut sink)
        };
        let copied = copy();
        self.originals.note_read(&self.file_source, &input.file)?;
        copied.map_err(scratch_failed)?;
        Ok(InputDigest::of(chunk, Digest(sink.hasher.finalize().into())))
    }

    pub(super) fn note_counted(&self, chunk: Chunk, digest: InputDigest) {
        add(
            &mut self.used.lock().expect("no holder panics").chunks,
            self.locate(chunk).file,
            digest,
        );
    }

    pub(super) fn task(&self, number: u64) -> Result<Task, Error> {
        let mut task = Task::from(number);
        for (index, (crop, (file, boxes))) in self.work.crops.iter().zip(&self.crops).enumerate() {
            let array = self.open(file)?;
            let is_same = std::cell::Cell::new(true);
            let tile = |tile| {
                let bytes = crop.tiling.gather(tile, |bytes, at| array.read_exact_at(bytes, at))?;
                let digest = blake3::hash(&bytes);
                let tiles = &mut self.used.lock().expect("no holder panics").tiles;
                is_same
                    .set(is_same.get() && *tiles.entry((index, tile)).or_insert(digest) == digest);
                Ok(bytes)
            };
            let cut =
                task.add_box(crop, boxes.of(number), &self.scratch.path().join(BOX_FOLDER), tile);
            self.originals.note_read(&self.file_source, file)?;
            require_same(file, is_same.get())?;
            cut.map_err(scratch_failed)?;
        }
        Ok(task)
    }

    /// Fails if the file's time or length has changed.
    fn open(&self, file: &SiteFile) -> Result<File, Error> {
        self.file_source.open_even_if_touched(file).map_err(Error::Failed)
    }

    /// Fails unless all that was read of each file is of one state of it.
    pub(super) fn require_one_state(&self) -> Result<(), Error> {
        let used = self.used.lock().expect("no holder panics");
        let doubtful = self.originals.doubtful(&self.file_source)?;
        if doubtful.is_empty() {
            return Ok(());
        }
        let mut again = HashMap::new();
        for chunk in ChunkSet::from(0..self.chunks()).without(&self.left_out()).ranges().flatten() {
            let file = self.locate(chunk).file;
            if doubtful.contains(&file) {
                add(&mut again, file, self.copy_chunk(chunk, io::sink())?);
            }
        }
        again
            .iter()
            .try_for_each(|(file, digest)| require_same(file, used.chunks[file] == *digest))?;
        for input in self
            .inputs
            .iter()
            .filter(|input| doubtful.contains(&input.file) && !is_assembled(&input.file))
        {
            let divided = self.file_source.divide(input.file.clone(), &self.split);
            require_same(&input.file, divided.map_err(Error::Failed)?.input == *input)?;
        }
        for (&(index, tile), digest) in &used.tiles {
            let (file, _) = &self.crops[index];
            if doubtful.contains(file) {
                let array = self.open(file)?;
                let bytes = self.work.crops[index]
                    .tiling
                    .gather(tile, |bytes, at| array.read_exact_at(bytes, at));
                require_same(
                    file,
                    blake3::hash(&bytes.map_err(|error| Error::in_file(&file.path, error))?)
                        == *digest,
                )?;
            }
        }
        Ok(())
    }
}

fn add(sums: &mut HashMap<SiteFile, InputDigest>, file: SiteFile, digest: InputDigest) {
    let sum = sums.entry(file).or_default();
    *sum = [*sum, digest].into_iter().sum();
}
