//! Divides and hashes an input through any reader, wherever its bytes lie.

use std::io::{Read, Seek, SeekFrom};

use gridspan_model::{
    Digest,
    job::{Divided, GatherKeys, Input, Run, Segment, SiteFile, Split},
};
use gridspan_seismic::{By, Format, Scanned};

use super::divide_by_size;
use crate::seismic_format;

/// The chunks of a file with these bytes, and what its traces' headers say of them.
pub fn divide_bytes(
    file: SiteFile,
    bytes: impl Read + Seek,
    split: &Split,
) -> Result<Divided, String> {
    let (format, by) = match split {
        Split::File | Split::Bytes(_) | Split::Zarr(_) => {
            return Ok(divide_by_size(&file, split).expect("it is by size").into());
        }
        Split::Traces(count) => (Format::Detect, Ok(By::Traces(*count))),
        Split::Gathers(format, key) => (seismic_format(*format), By::key(key)),
    };
    let scanned = by.and_then(|by| gridspan_seismic::scan_fully(bytes, format, by));
    let Scanned { layout, values, midpoints } = scanned.map_err(|error| error.to_string())?;
    let runs = layout.chunks.iter().map(|run| Run { bytes: run.bytes, repeat: run.repeat });
    let input = Input { file, header_bytes: layout.header_bytes, runs: runs.collect() };
    let values = Vec::from_iter(values.iter().map(|value| value.numbers().collect()));
    Ok(Divided { input, keys: GatherKeys::of(&values), midpoints })
}

/// The digest of each chunk as a kernel gets it, from one pass over the bytes.
pub fn hash_bytes(
    segment: &Segment,
    mut bytes: impl Read + Seek,
) -> Result<Vec<Digest>, gridspan_seismic::Error> {
    let headers = gridspan_seismic::ChunkHeaders::read(&mut bytes, segment.input.header_bytes)?;
    let mut digests = Vec::new();
    for chunk in segment.chunks() {
        let headers = headers.before(&mut bytes, chunk.range.clone())?;
        bytes.seek(SeekFrom::Start(chunk.range.start))?;
        let own = (&mut bytes).take(chunk.range.end - chunk.range.start);
        let hash = blake3::Hasher::new().update(&headers).update_reader(own)?.finalize();
        digests.push(Digest(hash.into()));
    }
    Ok(digests)
}
