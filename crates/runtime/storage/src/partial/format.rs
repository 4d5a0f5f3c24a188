//! A partial's file: data, trace headers if any, an index, and a trailer that finds the index.
//!
//! The data is in the form in which kernels write it, and all that describes it comes afterwards.
//! So a kernel's output becomes a partial without being copied.

use std::{fs::File, io, ops::Range, os::unix::fs::FileExt, thread};

use gridspan_model::{Chunk, Extent, InputDigest, JobId, PartialId, codec, tiles::PartialDigest};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3Default;

use super::{Error, source::Source};

/// Each block has one checksum. A combine holds one block of each part, and a dozen fit in a core's
/// cache.
pub const BLOCK_BYTES: u64 = 64 << 10;

/// A window's first cell and its count.
pub const WINDOW_HEADER_BYTES: u64 = 16;

/// A save waits for its last partial's check, so a large one has a thread for each so many bytes.
const BYTES_PER_THREAD: u64 = 16 << 20;
const MOST_THREADS: u64 = 8;

const MAGIC: [u8; 4] = *b"GSP2";

/// The index's length, its checksum, and the magic.
const TRAILER_BYTES: u64 = 12;

#[derive(Serialize, Deserialize)]
struct Index {
    job: JobId,
    id: PartialId,
    contents: Contents,
    /// One for each block of the data and headers.
    checksums: Vec<u32>,
    /// Of the same bytes, to tell attempts apart. The checksums cannot: they are linear, so records
    /// that end with their own CRCs give the same ones whatever they hold. Zero before release 0.6.
    #[serde(default)]
    hash: u64,
}

impl Index {
    fn new(job: JobId, id: PartialId, contents: Contents, sums: BlockChecksums) -> Self {
        Self { job, id, contents, checksums: sums.checksums, hash: sums.hasher.digest() }
    }

    fn append_to(&self, file: &File) -> io::Result<Extent> {
        let body_bytes = file.metadata()?.len();
        let end = self.encode()?;
        file.write_all_at(&end, body_bytes)?;
        Ok(self.extent(body_bytes + end.len() as u64))
    }

    /// It leaves out the job, since a partial stays the same when another job inherits it.
    fn digest(&self) -> PartialDigest {
        PartialDigest::of(&codec::encode(&(self.id, &self.contents, &self.checksums, self.hash)))
    }

    fn extent(&self, file_bytes: u64) -> Extent {
        Extent {
            bytes: file_bytes,
            cells: self.contents.cells.clone(),
            first_nan: self.contents.first_nan,
            inputs: self.contents.inputs,
            digest: self.digest(),
            ..Extent::default()
        }
    }

    /// With the trailer.
    fn encode(&self) -> io::Result<Vec<u8>> {
        let mut end = codec::encode(self);
        let length = u32::try_from(end.len()).map_err(|_| io::ErrorKind::FileTooLarge)?;
        end.extend(
            [length.to_le_bytes(), crc32fast::hash(&end).to_le_bytes(), MAGIC].as_flattened(),
        );
        Ok(end)
    }
}

/// The part of a partial's index that describes its data.
#[derive(Default, Serialize, Deserialize)]
pub struct Contents {
    pub data_bytes: u64,
    pub cells: Range<u64>,
    /// `None` if the data is bare: one array from cell 0, or bytes to concatenate.
    pub marks: Option<Vec<Mark>>,
    pub first_nan: Option<Chunk>,
    pub inputs: InputDigest,
    /// For seismic traces: what they are like, in words. Parts that differ in it cannot be combined.
    #[serde(default)]
    pub likeness: Option<String>,
}

/// The first window that begins in a block, so that a reader can skip to a cell.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Mark {
    pub first_cell: u64,
    pub offset: u64,
}

impl Contents {
    pub fn bare(data_bytes: u64, cells: Range<u64>) -> Self {
        Self { data_bytes, cells, ..Self::default() }
    }

    pub fn windows() -> Self {
        Self { marks: Some(Vec::new()), ..Self::default() }
    }

    /// Takes note of a window that is not empty, and whose header lies at `offset`.
    pub fn add_window(&mut self, cells: Range<u64>, offset: u64) {
        let marks = self.marks.get_or_insert_default();
        if marks.is_empty() {
            self.cells.start = cells.start;
        }
        self.cells.end = cells.end;
        if marks.last().is_none_or(|last| last.offset / BLOCK_BYTES < offset / BLOCK_BYTES) {
            marks.push(Mark { first_cell: cells.start, offset });
        }
    }
}

/// The checksums of the bytes that have passed so far.
#[derive(Default)]
pub struct BlockChecksums {
    bytes: u64,
    checksums: Vec<u32>,
    hasher: Xxh3Default,
}

impl BlockChecksums {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn append(&mut self, mut bytes: &[u8]) {
        self.hasher.update(bytes);
        while !bytes.is_empty() {
            let used = self.bytes % BLOCK_BYTES;
            let (block, rest) = bytes.split_at(bytes.len().min((BLOCK_BYTES - used) as usize));
            let so_far = self.checksums.pop_if(|_| used > 0).unwrap_or(0);
            let mut hasher = crc32fast::Hasher::new_with_initial(so_far);
            hasher.update(block);
            self.checksums.push(hasher.finalize());
            self.bytes += block.len() as u64;
            bytes = rest;
        }
    }
}

/// An open partial whose index has been checked.
pub struct Partial {
    file: Source,
    index: Index,
    /// The data and the headers.
    body_bytes: u64,
    file_bytes: u64,
}

impl Partial {
    pub fn open(file: impl Into<Source>, job: JobId, id: PartialId) -> Option<Self> {
        let file = file.into();
        let file_bytes = file.bytes().ok()?;
        let index_end = file_bytes.checked_sub(TRAILER_BYTES)?;
        let mut trailer = [[0; 4]; 3];
        file.read_exact_at(trailer.as_flattened_mut(), index_end).ok()?;
        let [length, checksum, magic] = trailer;
        let length = u64::from(u32::from_le_bytes(length));
        // An index takes some 25 bytes a block, so a damaged length cannot cost much memory.
        (magic == MAGIC && length <= 528 + file_bytes / 1024).then_some(())?;
        let body_bytes = index_end.checked_sub(length)?;
        let mut encoded = vec![0; length as usize];
        file.read_exact_at(&mut encoded, body_bytes).ok()?;
        (crc32fast::hash(&encoded).to_le_bytes() == checksum).then_some(())?;
        let index: Index = codec::decode(&encoded).ok()?;
        let sound = (index.job, index.id) == (job, id)
            && index.contents.data_bytes <= body_bytes
            && index.checksums.len() as u64 == body_bytes.div_ceil(BLOCK_BYTES);
        sound.then_some(Self { file, index, body_bytes, file_bytes })
    }

    /// Makes it another job's, in place.
    pub fn reseal(self, job: JobId) -> io::Result<()> {
        let Source::Here(file) = self.file else { return Err(io::ErrorKind::Unsupported.into()) };
        file.set_len(self.body_bytes)?;
        Index { job, ..self.index }.append_to(&file).map(drop)
    }

    pub fn id(&self) -> PartialId {
        self.index.id
    }

    pub fn digest(&self) -> PartialDigest {
        self.index.digest()
    }

    pub fn contents(&self) -> &Contents {
        &self.index.contents
    }

    pub fn data(&self) -> Range<u64> {
        0..self.contents().data_bytes
    }

    pub fn headers(&self) -> Range<u64> {
        self.contents().data_bytes..self.body_bytes
    }

    pub fn damaged(&self) -> Error {
        Error::Unreadable(self.id())
    }

    pub fn verify(&self) -> Result<Extent, Error> {
        let threads = (self.body_bytes / BYTES_PER_THREAD).clamp(1, MOST_THREADS);
        let check = |turn: u64| {
            let share = self.body_bytes.div_ceil(threads);
            self.read(turn * share..self.body_bytes.min((turn + 1) * share), |_| Ok(()))
        };
        thread::scope(|scope| {
            let others = Vec::from_iter((1..threads).map(|turn| scope.spawn(move || check(turn))));
            check(0)?;
            others.into_iter().try_for_each(|other| other.join().expect("a panic ends the process"))
        })?;
        Ok(self.extent())
    }

    /// As its index has it.
    pub fn extent(&self) -> Extent {
        self.index.extent(self.file_bytes)
    }

    /// The bytes that follow its body.
    pub fn encoded_index(&self) -> io::Result<Vec<u8>> {
        let mut index = vec![0; (self.file_bytes - self.body_bytes) as usize];
        self.file.read_exact_at(&mut index, self.body_bytes).map(|()| index)
    }

    pub fn read(
        &self,
        mut range: Range<u64>,
        mut take: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> Result<(), Error> {
        let mut block = Vec::new();
        while !range.is_empty() {
            self.read_block(range.start / BLOCK_BYTES, &mut block)?;
            let bytes = &block[(range.start % BLOCK_BYTES) as usize..];
            let count = (range.end - range.start).min(bytes.len() as u64);
            take(&bytes[..count as usize])?;
            range.start += count;
        }
        Ok(())
    }

    pub fn read_block(&self, number: u64, block: &mut Vec<u8>) -> Result<(), Error> {
        let &checksum = self.index.checksums.get(number as usize).ok_or(self.damaged())?;
        let start = number * BLOCK_BYTES;
        block.resize(BLOCK_BYTES.min(self.body_bytes - start) as usize, 0);
        let read = self.file.read_exact_at(block, start);
        if read.is_ok() && crc32fast::hash(block) == checksum {
            Ok(())
        } else {
            Err(self.damaged())
        }
    }
}

/// Also shows each block to `inspect`, with its offset, so that the file is read only once.
pub fn checksum_blocks(
    file: &File,
    mut inspect: impl FnMut(u64, &[u8]) -> io::Result<()>,
) -> io::Result<BlockChecksums> {
    let bytes = file.metadata()?.len();
    let mut block = vec![0; BLOCK_BYTES.min(bytes) as usize];
    let mut checksums = BlockChecksums::default();
    for start in (0..bytes).step_by(BLOCK_BYTES as usize) {
        let block = &mut block[..BLOCK_BYTES.min(bytes - start) as usize];
        file.read_exact_at(block, start)?;
        inspect(start, block)?;
        checksums.append(block);
    }
    Ok(checksums)
}

/// Appends the index and the trailer.
pub fn seal(
    file: &File,
    job: JobId,
    id: PartialId,
    contents: Contents,
    checksums: BlockChecksums,
) -> io::Result<Extent> {
    Index::new(job, id, contents, checksums).append_to(file)
}

/// With the trailer.
pub fn encode_index(
    job: JobId,
    id: PartialId,
    contents: Contents,
    checksums: BlockChecksums,
) -> io::Result<Vec<u8>> {
    Index::new(job, id, contents, checksums).encode()
}

#[cfg(test)]
gridspan_schema::keep!(partial_index, Free: Index);
