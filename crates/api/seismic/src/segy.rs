//! A SEG-Y file's leading headers.

use crate::Error;
use crate::order::{ByteOrder, Field};
use crate::traces::{Shape, TRACE_HEADER_BYTES, read_at};
use std::io::{Read, Seek};

const TEXT_BYTES: u64 = 3200;
/// The textual and the binary header, which every SEG-Y file has.
const FIXED_BYTES: u64 = 3600;
/// Room for the most extended textual headers that the binary header can count.
const MAX_HEADER_BYTES: u64 = FIXED_BYTES + i16::MAX as u64 * TEXT_BYTES;

const INTERVAL: Field = Field::at(3217, 2);
const SAMPLES: Field = Field::at(3221, 2);
const SAMPLE_FORMAT: Field = Field::at(3225, 2);
const REVISION: Field = Field::at(3501, 2);
const FIXED_LENGTH: Field = Field::at(3503, 2);
const EXTENDED_TEXTS: Field = Field::at(3505, 2);
// Before revision 2 these bytes were unassigned, and may hold anything.
const EXTENDED_SAMPLES: Field = Field::at(3269, 4);
const ADDITIONAL_HEADERS_2_0: Field = Field::at(3507, 4);
const ADDITIONAL_HEADERS_2_1: Field = Field::at(3507, 2);
const TRACES: Field = Field::at(3513, 8);
const FIRST_TRACE: Field = Field::at(3521, 8);
const TRAILERS: Field = Field::at(3529, 4);

/// What ends a variable number of extended textual headers, in ASCII and EBCDIC, as [`squeeze`]d.
const END_TEXT: [&[u8]; 2] =
    [b"((SEG:ENDTEXT))", b"\x4d\x4d\xe2\xc5\xc7\x7a\xc5\xd5\xc4\xe3\xc5\xe7\xe3\x5d\x5d"];

/// The headers to put in front of any of a survey's chunks to make it a valid file: the survey's
/// first [`header_bytes`](crate::Layout::header_bytes), less revision 2's counts of traces and
/// trailers, which a chunk would belie. Empty for SU.
pub fn chunk_headers(mut file: impl Read + Seek, header_bytes: u64) -> Result<Vec<u8>, Error> {
    let mut headers = Vec::new();
    file.rewind()?;
    let file_bytes = file.take(header_bytes).read_to_end(&mut headers)? as u64;
    if file_bytes < header_bytes {
        return Err(Error::TruncatedHeaders { part: "headers", file_bytes });
    }
    if header_bytes >= FIXED_BYTES && revision(&headers).0 == 2 {
        headers[TRACES.range()].fill(0);
        headers[TRAILERS.range()].fill(0);
    }
    Ok(headers)
}

/// Whether the file starts with text, which an SU file, with its small integers, does not.
pub(crate) fn starts_with_text(file: &mut (impl Read + Seek)) -> bool {
    read_at::<TRACE_HEADER_BYTES>(file, 0).is_ok_and(|start| !start.contains(&0))
}

pub(crate) fn shape(file: &mut (impl Read + Seek), file_bytes: u64) -> Result<Shape, Error> {
    if file_bytes < FIXED_BYTES {
        return Err(Error::TruncatedHeaders { part: "headers", file_bytes });
    }
    let header = Header::new(read_at(file, 0)?)?;
    let first_trace = header.first_trace(file, file_bytes)?;
    let promised_traces = Some(header.since_2(TRACES)).filter(|traces| *traces != 0);
    let trailer_bytes = header.trailer_bytes()?;
    if trailer_bytes.is_none() && promised_traces.is_none() {
        return Err(invalid("it counts neither its traces nor its trailers"));
    }
    let end = file_bytes.checked_sub(trailer_bytes.unwrap_or(0)).filter(|end| *end >= first_trace);
    Ok(Shape {
        order: header.order,
        sample_format: header.get(SAMPLE_FORMAT) as u16,
        sample_bytes: header.sample_bytes,
        samples: header.samples(),
        fixed_length: header.fixed_length(),
        interval: header.get(INTERVAL),
        additional_headers: header.additional_headers()?,
        first_trace,
        end: end.ok_or(Error::TruncatedHeaders { part: "trailers", file_bytes })?,
        promised_traces,
        uncounted_trailers: trailer_bytes.is_none(),
    })
}

struct Header {
    bytes: [u8; FIXED_BYTES as usize],
    order: ByteOrder,
    sample_bytes: u64,
}

impl Header {
    /// A format code is valid in one byte order only, which finds the order in every revision.
    fn new(bytes: [u8; FIXED_BYTES as usize]) -> Result<Self, Error> {
        let code = |order: ByteOrder| order.unsigned(&bytes, SAMPLE_FORMAT);
        [ByteOrder::Big, ByteOrder::Little]
            .into_iter()
            .find_map(|order| Some(Self { bytes, order, sample_bytes: sample_bytes(code(order))? }))
            .ok_or_else(|| {
                invalid(format!("the sample format at byte 3225 is {}", code(ByteOrder::Big)))
            })
    }

    fn get(&self, field: Field) -> u64 {
        self.order.unsigned(&self.bytes, field)
    }

    fn since_2(&self, field: Field) -> u64 {
        if revision(&self.bytes).0 == 2 { self.get(field) } else { 0 }
    }

    fn samples(&self) -> u64 {
        match self.since_2(EXTENDED_SAMPLES) {
            0 => self.get(SAMPLES),
            samples => samples,
        }
    }

    /// Revision 0 has no flag, and its trace headers are often wrong, so they are not asked.
    fn fixed_length(&self) -> bool {
        self.samples() != 0 && (revision(&self.bytes).0 == 0 || self.get(FIXED_LENGTH) != 0)
    }

    fn additional_headers(&self) -> Result<u16, Error> {
        let count = self.since_2(match revision(&self.bytes) {
            (_, 0) => ADDITIONAL_HEADERS_2_0,
            _ => ADDITIONAL_HEADERS_2_1,
        });
        count.try_into().map_err(|_| invalid(format!("a trace has {count} additional headers")))
    }

    /// None if there are trailers, but the header does not say how many.
    fn trailer_bytes(&self) -> Result<Option<u64>, Error> {
        match (self.since_2(TRAILERS) as u32).cast_signed() {
            -1 => Ok(None),
            count @ 0.. => Ok(Some(count as u64 * TEXT_BYTES)),
            count => Err(invalid(format!("it has {count} trailers"))),
        }
    }

    fn first_trace(&self, file: &mut (impl Read + Seek), file_bytes: u64) -> Result<u64, Error> {
        let texts = self.order.signed(&self.bytes, EXTENDED_TEXTS);
        let offset = match (self.since_2(FIRST_TRACE), texts) {
            (0, -1) => end_of_texts(file, file_bytes)?,
            (0, 0..) => FIXED_BYTES + texts as u64 * TEXT_BYTES,
            (0, _) => return Err(invalid(format!("it has {texts} extended textual headers"))),
            (offset @ FIXED_BYTES..=MAX_HEADER_BYTES, _) => offset,
            (offset, _) => return Err(invalid(format!("its first trace is at byte {offset}"))),
        };
        if offset > file_bytes {
            return Err(Error::TruncatedHeaders { part: "extended textual headers", file_bytes });
        }
        Ok(offset)
    }
}

/// Major and minor. Writers disagree on which byte is which, but no minor yet exceeds its major.
fn revision(header: &[u8]) -> (u8, u8) {
    let bytes = &header[REVISION.range()];
    match (bytes[0].max(bytes[1]), bytes[0].min(bytes[1])) {
        (major @ 1..=2, minor) => (major, minor),
        _ => (0, 0),
    }
}

fn sample_bytes(format_code: u64) -> Option<u64> {
    match format_code {
        8 | 16 => Some(1),
        3 | 11 => Some(2),
        7 | 15 => Some(3),
        1 | 2 | 4 | 5 | 10 => Some(4),
        6 | 9 | 12 => Some(8),
        _ => None,
    }
}

fn end_of_texts(file: &mut (impl Read + Seek), file_bytes: u64) -> Result<u64, Error> {
    let mut end = FIXED_BYTES + TEXT_BYTES;
    while end <= file_bytes.min(MAX_HEADER_BYTES) {
        let text = read_at::<{ TEXT_BYTES as usize }>(file, end - TEXT_BYTES)?;
        let squeezed = [
            squeeze(&text, b' ', |byte| byte.to_ascii_uppercase()),
            squeeze(&text, 0x40, ebcdic_uppercase),
        ];
        if squeezed
            .iter()
            .zip(END_TEXT)
            .any(|(text, stanza)| text.windows(stanza.len()).any(|part| part == stanza))
        {
            return Ok(end);
        }
        end += TEXT_BYTES;
    }
    Err(invalid("no ((SEG: EndText)) ends its extended textual headers"))
}

/// Stanza names ignore case and spaces.
fn squeeze(text: &[u8], space: u8, uppercase: fn(u8) -> u8) -> Vec<u8> {
    text.iter().copied().filter(|byte| *byte != space).map(uppercase).collect()
}

fn ebcdic_uppercase(byte: u8) -> u8 {
    if (0x81..=0xa9).contains(&byte) { byte + 0x40 } else { byte }
}

fn invalid(reason: impl Into<String>) -> Error {
    Error::InvalidSegy(reason.into())
}
