//! Separates a file's samples from its headers, and joins them again.
//!
//! The kept headers are one byte that names the samples' encoding, then records: a `u64` length,
//! that many bytes of the file, and the `u64` number of samples that followed them. So joining
//! needs to know nothing about either format.

use crate::order::{ByteOrder, Field};
use crate::traces::{IBM_FLOAT, IEEE_FLOAT, TRACE_HEADER_BYTES, Traces};
use crate::{Error, Format, ibm, segy};
use std::io::{self, BufReader, BufWriter, Read, Seek, Write};

/// Samples converted at a time: a usual trace in one step, on the stack.
const BLOCK_SAMPLES: usize = 2048;
/// A sample format and a byte order, by the byte that names them.
const ENCODINGS: [(u16, ByteOrder); 4] = [
    (IBM_FLOAT, ByteOrder::Big),
    (IBM_FLOAT, ByteOrder::Little),
    (IEEE_FLOAT, ByteOrder::Big),
    (IEEE_FLOAT, ByteOrder::Little),
];

/// trid, and its codes for a dead trace and a dummy, which programs pass over.
const TRACE_KIND: Field = Field::at(29, 2);
const DEAD: [u64; 2] = [2, 3];

/// A file's headers and its count of samples, as [`separate`] returns them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Separated {
    /// Every other byte of the file, in a form that only [`join`] reads.
    pub headers: Vec<u8>,
    /// How many samples were written.
    pub samples: u64,
}

/// Writes all of a file's samples, in order, as little-endian `f32`, and returns the rest. A length in
/// the binary header that every trace belies is corrected.
pub fn separate(
    mut file: impl Read + Seek,
    format: Format,
    samples: impl Write,
) -> Result<Separated, Error> {
    let mut traces = Traces::open(&mut file, format)?;
    let encoding @ (sample_format, order) = (traces.shape.sample_format, traces.shape.order);
    let name = ENCODINGS.iter().position(|known| *known == encoding);
    let name = name.ok_or(Error::NotFloats(sample_format))?;
    let mut kept = Separated { headers: vec![name as u8], samples: 0 };
    let mut output = BufWriter::new(samples);
    kept.record(traces.body(), 0)?;
    let shape = traces.shape;
    let mut all_traces = shape.first_trace..shape.first_trace;
    while let Some(trace) = traces.next()? {
        all_traces.end += trace.bytes;
        let count = trace.samples;
        kept.record(trace.headers, count)?;
        convert(traces.body(), &mut output, count, |bytes| match order.decode_word(bytes) {
            word if sample_format == IBM_FLOAT => ibm::decode(word).to_le_bytes(),
            word => word.to_le_bytes(),
        })?;
    }
    kept.record(traces.trailers(), 0)?;
    output.flush()?;
    let leading = &mut kept.headers[1 + size_of::<u64>()..];
    segy::state_sampling(file, &shape, all_traces, leading)?;
    Ok(kept)
}

/// Writes the file that `headers` came from, in its own encoding, with these samples in it.
pub fn join(headers: &[u8], samples: impl Read, file: impl Write) -> Result<(), Error> {
    let ((sample_format, order), mut records) = encoding(headers)?;
    let encode = |bytes| match sample_format {
        IBM_FLOAT => order.encode_word(ibm::encode(f32::from_le_bytes(bytes))),
        _ => order.encode_word(u32::from_le_bytes(bytes)),
    };
    let (mut input, mut output) = (BufReader::new(samples), BufWriter::new(file));
    while !records.is_empty() {
        let (bytes, count) = take_record(&mut records).ok_or(Error::DamagedHeaders)?;
        output.write_all(bytes)?;
        convert(&mut input, &mut output, count, encode).map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => Error::WrongSampleCount,
            _ => error.into(),
        })?;
    }
    if input.bytes().next().transpose()?.is_some() {
        return Err(Error::WrongSampleCount);
    }
    Ok(output.flush()?)
}

/// Whether these kept headers mark any trace as dead.
pub fn has_dead_traces(headers: &[u8]) -> Result<bool, Error> {
    Ok(trace_kinds(headers)?.1.iter().any(|(_, kind)| DEAD.contains(kind)))
}

/// Gives each dead trace in `headers` the kind that it has in `later`, if it is live there. Both
/// were kept from files with the same [`positions`](crate::positions).
pub fn revive(headers: &mut [u8], later: &[u8]) -> Result<(), Error> {
    let (order, kinds) = trace_kinds(headers)?;
    for ((offset, kind), (_, later_kind)) in kinds.into_iter().zip(trace_kinds(later)?.1) {
        if DEAD.contains(&kind) && !DEAD.contains(&later_kind) {
            order.put(&mut headers[offset..], TRACE_KIND, later_kind);
        }
    }
    Ok(())
}

/// The kept headers' byte order, and for each trace where its header is among them and its kind.
fn trace_kinds(headers: &[u8]) -> Result<(ByteOrder, Vec<(usize, u64)>), Error> {
    let ((_, order), mut records) = encoding(headers)?;
    let mut kinds = Vec::new();
    while !records.is_empty() {
        let offset = headers.len() - records.len() + size_of::<u64>();
        match take_record(&mut records).ok_or(Error::DamagedHeaders)? {
            (_leading_or_trailing, 0) => {}
            (header, _) if header.len() < TRACE_HEADER_BYTES => return Err(Error::DamagedHeaders),
            (header, _) => kinds.push((offset, order.unsigned(header, TRACE_KIND))),
        }
    }
    Ok((order, kinds))
}

/// The encoding that kept headers name, and their records.
fn encoding(headers: &[u8]) -> Result<((u16, ByteOrder), &[u8]), Error> {
    let (name, records) = headers.split_first().ok_or(Error::DamagedHeaders)?;
    Ok((*ENCODINGS.get(usize::from(*name)).ok_or(Error::DamagedHeaders)?, records))
}

impl Separated {
    fn record(&mut self, mut bytes: impl Read, samples: u64) -> io::Result<()> {
        let start = self.headers.len();
        self.headers.extend(0u64.to_le_bytes());
        let length = bytes.read_to_end(&mut self.headers)? as u64;
        self.headers[start..][..size_of::<u64>()].copy_from_slice(&length.to_le_bytes());
        self.headers.extend(samples.to_le_bytes());
        self.samples += samples;
        Ok(())
    }
}

fn take_record<'a>(records: &mut &'a [u8]) -> Option<(&'a [u8], u64)> {
    let (length, rest) = records.split_first_chunk()?;
    let (bytes, rest) = rest.split_at_checked(u64::from_le_bytes(*length).try_into().ok()?)?;
    let (samples, rest) = rest.split_first_chunk()?;
    *records = rest;
    Some((bytes, u64::from_le_bytes(*samples)))
}

fn convert(
    mut input: impl Read,
    mut output: impl Write,
    mut count: u64,
    convert_one: impl Fn([u8; 4]) -> [u8; 4],
) -> io::Result<()> {
    let mut block = [[0; 4]; BLOCK_SAMPLES];
    while count > 0 {
        let block = &mut block[..count.min(BLOCK_SAMPLES as u64) as usize];
        input.read_exact(block.as_flattened_mut())?;
        block.iter_mut().for_each(|sample| *sample = convert_one(*sample));
        output.write_all(block.as_flattened())?;
        count -= block.len() as u64;
    }
    Ok(())
}
