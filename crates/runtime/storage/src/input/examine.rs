//! Divides and hashes one input, whether it is a file or a saved result.

use std::{
    error::Error,
    fs::File,
    io::{self, Read, Seek, SeekFrom},
    ops::Range,
    os::unix::fs::FileExt,
};

use gridspan_model::{
    Digest,
    job::{Examined, FileQuery, Hashing, Input, Run, Segment, SiteFile, Split, Tiling},
};
use gridspan_seismic::{By, Format};

use super::{MAX_THREADS, hashing, map_on_threads};
use crate::seismic_format;

/// A large file is hashed by several threads, as many as it takes to keep up with a fast file
/// system.
const BYTES_A_THREAD: u64 = 256 << 20;

/// The most chunks of one file that are hashed, so that their digests fit an answer. A job with
/// more is resumed from nothing.
const MAX_HASHED_CHUNKS: u64 = 1 << 23;

/// Bytes that can be read from any offset.
pub trait ReadAt: Sync {
    fn read_exact_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()>;

    /// Whether it is quick only when it is read in order, and so by one thread.
    fn is_a_stream(&self) -> bool {
        false
    }
}

impl ReadAt for File {
    fn read_exact_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        FileExt::read_exact_at(self, bytes, offset)
    }
}

/// Reads a [`ReadAt`] of a known length like a file.
pub struct Reader<'a, T> {
    source: &'a T,
    bytes: u64,
    offset: u64,
}

impl<'a, T> Reader<'a, T> {
    pub fn new(source: &'a T, bytes: u64) -> Self {
        Self { source, bytes, offset: 0 }
    }
}

impl<T: ReadAt> Read for Reader<'_, T> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.bytes.saturating_sub(self.offset).min(buffer.len() as u64);
        self.source.read_exact_at(&mut buffer[..length as usize], self.offset)?;
        self.offset += length;
        Ok(length as usize)
    }
}

impl<T> Seek for Reader<'_, T> {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        let offset = match to {
            SeekFrom::Start(offset) => Some(offset),
            SeekFrom::End(step) => self.bytes.checked_add_signed(step),
            SeekFrom::Current(step) => self.offset.checked_add_signed(step),
        };
        self.offset = offset.ok_or(io::ErrorKind::InvalidInput)?;
        Ok(self.offset)
    }
}

/// Answers a query from the bytes of its file.
pub fn examine(source: &impl ReadAt, query: &FileQuery) -> Result<Examined, String> {
    let answer = || -> Result<Examined, Box<dyn Error>> {
        match query {
            FileQuery::Hash { chunks, .. } => {
                let digests = hash_chunks(source, chunks)?;
                Ok(Examined { input: chunks.input.clone(), keys: None, digests })
            }
            FileQuery::Divide(file, split, hashing) => {
                let divided = divide(source, file, split)?;
                let input = divided.input.clone();
                let digests = match hashing {
                    Hashing::Chunks if input.chunks() <= MAX_HASHED_CHUNKS => {
                        hash_chunks(source, &Segment { offset: input.header_bytes, input })?
                    }
                    Hashing::Tiles(tiling) => hash_tiles(source, file, tiling)?,
                    _ => Vec::new(),
                };
                Ok(Examined { digests, ..divided })
            }
        }
    };
    answer().map_err(|error| format!("{}: {error}", query.file().path.display()))
}

/// The file's chunks, if they follow from its size alone.
pub fn divide_by_size(file: &SiteFile, split: &Split) -> Option<Examined> {
    let bytes = match split {
        Split::File => file.bytes.max(1),
        Split::Bytes(bytes) => bytes.get(),
        Split::Gathers(..) | Split::Traces(_) => return None,
    };
    let runs =
        [Run { bytes, repeat: file.bytes / bytes }, Run { bytes: file.bytes % bytes, repeat: 1 }];
    let runs = runs.into_iter().filter(|run| run.bytes > 0 && run.repeat > 0).collect();
    let input = Input { file: file.clone(), header_bytes: 0, runs };
    Some(Examined { input, keys: None, digests: Vec::new() })
}

fn divide(
    source: &impl ReadAt,
    file: &SiteFile,
    split: &Split,
) -> Result<Examined, gridspan_seismic::Error> {
    let (format, by) = match split {
        Split::File | Split::Bytes(_) => {
            return Ok(divide_by_size(file, split).expect("it is by size"));
        }
        Split::Traces(count) => (Format::Detect, By::Traces(*count)),
        Split::Gathers(format, key) => (seismic_format(*format), By::key(key)?),
    };
    let layout = gridspan_seismic::scan(Reader::new(source, file.bytes), format, by)?;
    let runs = layout.chunks.iter().map(|run| Run { bytes: run.bytes, repeat: run.repeat });
    Ok(Examined {
        input: Input {
            file: file.clone(),
            header_bytes: layout.header_bytes,
            runs: runs.collect(),
        },
        keys: matches!(by, By::Key(_)).then(|| layout.keys.into_iter().collect()),
        digests: Vec::new(),
    })
}

fn hash_chunks(source: &impl ReadAt, segment: &Segment) -> Result<Vec<Digest>, Box<dyn Error>> {
    let Input { ref file, header_bytes, .. } = segment.input;
    let ranges: Vec<_> = segment.chunks().map(|chunk| chunk.range).collect();
    if header_bytes == 0 && ranges.first() == Some(&(0..file.bytes)) {
        return Ok(vec![hashing::digest(source, file.bytes)?]);
    }
    let headers = match header_bytes {
        0 => Vec::new(),
        bytes => gridspan_seismic::chunk_headers(Reader::new(source, file.bytes), bytes)?,
    };
    let hash = |range: &Range<u64>| {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&headers);
        hashing::update(&mut hasher, source, range.clone()).map_err(|error| error.to_string())?;
        Ok(Digest(hasher.finalize().into()))
    };
    let threads = if source.is_a_stream() { 1 } else { segment.chunk_bytes() / BYTES_A_THREAD };
    Ok(map_on_threads(&ranges, threads as usize, hash)?)
}

fn hash_tiles(
    source: &impl ReadAt,
    file: &SiteFile,
    tiling: &Tiling,
) -> Result<Vec<Digest>, String> {
    if !tiling.is_sound() || tiling.bytes() != file.bytes {
        return Err("it does not have the shape of its --crop".into());
    }
    let hash = |&tile: &u64| {
        let bytes = tiling.gather(tile, |buffer, at| source.read_exact_at(buffer, at));
        Ok(Digest(blake3::hash(&bytes.map_err(|error| error.to_string())?).into()))
    };
    map_on_threads(&Vec::from_iter(0..tiling.tiles()), MAX_THREADS, hash)
}
