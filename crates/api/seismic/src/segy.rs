//! A SEG-Y file's leading headers.

use crate::order::{ByteOrder, Field};
use crate::text::BLOCK_BYTES as TEXT_BYTES;
use crate::traces::{Sampling, Shape, TRACE_HEADER_BYTES, Traces, read_at};
use crate::{Error, reading, text};
use std::io::{Read, Seek, SeekFrom};
use std::ops::Range;

/// The textual and the binary header, which every SEG-Y file has.
const FIXED_BYTES: u64 = 3600;
/// Room for the most extended textual headers that the binary header can count.
const MAX_HEADER_BYTES: u64 = FIXED_BYTES + i16::MAX as u64 * TEXT_BYTES;

const INTERVAL: Field = Field::at(3217, 2);
const SAMPLES: Field = Field::at(3221, 2);
const SAMPLE_FORMAT: Field = Field::at(3225, 2);
const LENGTH_UNIT: Field = Field::at(3255, 2);
const REVISION: Field = Field::at(3501, 2);
const FIXED_LENGTH: Field = Field::at(3503, 2);
const EXTENDED_TEXTS: Field = Field::at(3505, 2);
// Before revision 2 these bytes were unassigned, and may hold anything.
const EXTENDED_SAMPLES: Field = Field::at(3269, 4);
const EXTENDED_INTERVAL: Field = Field::at(3273, 8);
const ORDER_MARK: Field = Field::at(3297, 4);
const ADDITIONAL_HEADERS_2_0: Field = Field::at(3507, 4);
const ADDITIONAL_HEADERS_2_1: Field = Field::at(3507, 2);
const TRACES: Field = Field::at(3513, 8);
const FIRST_TRACE: Field = Field::at(3521, 8);
const TRAILERS: Field = Field::at(3529, 4);

const FEET: u64 = 2;

/// The headers to put in front of the `chunk` of a survey to make it a valid file: the survey's
/// first [`header_bytes`](crate::Layout::header_bytes), less revision 2's counts of traces and
/// trailers, which a chunk would belie. Words that the survey or the chunk belies are corrected, or
/// a kernel's reader would believe them. Empty for SU.
pub fn chunk_headers(
    mut file: impl Read + Seek,
    header_bytes: u64,
    chunk: Range<u64>,
) -> Result<Vec<u8>, Error> {
    ChunkHeaders::read(&mut file, header_bytes)?.before(file, chunk)
}

/// Gives [`chunk_headers`] for many chunks of one survey.
pub struct ChunkHeaders {
    common: Vec<u8>,
    /// How the survey is read, if each of its traces states its own length.
    varying: Option<Shape>,
}

impl ChunkHeaders {
    pub fn read(mut file: impl Read + Seek, header_bytes: u64) -> Result<Self, Error> {
        let mut headers = Self { common: Vec::new(), varying: None };
        file.rewind()?;
        let file_bytes = file.by_ref().take(header_bytes).read_to_end(&mut headers.common)? as u64;
        if file_bytes < header_bytes {
            return Err(Error::TruncatedHeaders { part: "headers", file_bytes });
        }
        let Some(Ok(header)) = headers.common.first_chunk().copied().map(Header::new) else {
            return Ok(headers);
        };
        let file_bytes = file.seek(SeekFrom::End(0))?;
        match shape(&mut file, file_bytes) {
            Ok(shape) if shape.first_trace == header_bytes => {
                header.correct(&shape, &mut headers.common);
                headers.varying = Some(shape).filter(|shape| !shape.fixed_length);
            }
            Err(Error::Io(error)) => return Err(error.into()),
            _ => {}
        }
        if header.is_revision_2() {
            headers.common[TRACES.range()].fill(0);
            headers.common[TRAILERS.range()].fill(0);
        }
        Ok(headers)
    }

    pub fn before(&self, file: impl Read + Seek, chunk: Range<u64>) -> Result<Vec<u8>, Error> {
        let mut headers = self.common.clone();
        if let Some(shape) = &self.varying {
            state_sampling(file, shape, chunk, &mut headers)?;
        }
        Ok(headers)
    }
}

/// If all the traces in `bytes` have one length, and the leading `headers` state another, gives
/// these the traces' length and interval. Readers such as segyio ask only the binary header.
pub(crate) fn state_sampling(
    file: impl Read + Seek,
    whole: &Shape,
    bytes: Range<u64>,
    headers: &mut [u8],
) -> Result<(), Error> {
    // A header that states no length misleads no reader.
    let may_be_stale = !whole.is_su() && !whole.fixed_length && whole.samples != 0;
    if !may_be_stale || bytes.is_empty() || bytes.start < whole.first_trace {
        return Ok(());
    }
    let part = Shape { first_trace: bytes.start, end: bytes.end, promised_traces: None, ..*whole };
    let mut traces = Traces::of_shape(file, part, 2 * TRACE_HEADER_BYTES)?;
    let mut shared: Option<Sampling> = None;
    loop {
        let trace = match traces.next() {
            Ok(Some(trace)) => trace,
            Ok(None) => break,
            Err(Error::Io(error)) => return Err(error.into()),
            // A kernel that is given broken traces says so itself.
            Err(_) => return Ok(()),
        };
        let own = Sampling { samples: trace.samples, ..Sampling::of(whole.order, trace.headers) };
        let shared = shared.get_or_insert(own);
        if own.samples == whole.samples || own.samples != shared.samples {
            return Ok(());
        }
        if own.interval != shared.interval {
            shared.interval = 0;
        }
    }
    let Some(Sampling { samples, interval }) = shared else { return Ok(()) };
    let is_revision_2 = revision(headers).0 == 2;
    let mut state = |field, extended, value: u64| {
        let fits = u16::try_from(value).is_ok();
        whole.order.put(headers, field, if fits { value } else { 0 });
        if is_revision_2 {
            whole.order.put(headers, extended, if fits { 0 } else { value });
        }
    };
    state(SAMPLES, EXTENDED_SAMPLES, samples);
    // A trace's word has no room for a fraction.
    if interval != 0 && (interval as f64 - whole.interval).abs() >= 1.0 {
        state(INTERVAL, EXTENDED_INTERVAL, interval);
    }
    Ok(())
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
    let readings = header.readings(file, file_bytes)?;
    if let Some(shape) = reading::choose(file, &readings)? {
        return Ok(shape);
    }
    let in_trace = first_sampling(file, &readings[0])?.samples;
    let mut lengths = vec![
        (header.since_2(EXTENDED_SAMPLES), "at byte 3269"),
        (header.get(SAMPLES), "at byte 3221"),
        (in_trace, "in the first trace's header"),
    ];
    lengths.retain(|(samples, _)| *samples != 0);
    if lengths.iter().all(|(samples, _)| *samples == lengths[0].0) {
        return reading::despite_misfit(file, readings[0]);
    }
    let lengths = lengths.iter().map(|(samples, place)| format!("{samples} {place}"));
    Err(Error::UnknownLength(Vec::from_iter(lengths).join(", and ")))
}

fn first_sampling(file: &mut (impl Read + Seek), shape: &Shape) -> Result<Sampling, Error> {
    if shape.end - shape.first_trace < TRACE_HEADER_BYTES as u64 {
        return Ok(Sampling::BLANK);
    }
    Ok(Sampling::of(shape.order, &read_at::<TRACE_HEADER_BYTES>(file, shape.first_trace)?))
}

struct Header {
    bytes: [u8; FIXED_BYTES as usize],
    order: ByteOrder,
    sample_bytes: u64,
}

impl Header {
    /// A format code is valid in one byte order only, which finds the order in every revision.
    fn new(bytes: [u8; FIXED_BYTES as usize]) -> Result<Self, Error> {
        let marked = match ByteOrder::Big.unsigned(&bytes, ORDER_MARK) {
            0x0102_0304 => Some(ByteOrder::Big),
            0x0403_0201 => Some(ByteOrder::Little),
            0x0201_0403 | 0x0304_0102 => return Err(Error::SwappedPairs),
            _ => None,
        };
        let code = |order: ByteOrder| order.unsigned(&bytes, SAMPLE_FORMAT);
        let header = [ByteOrder::Big, ByteOrder::Little]
            .into_iter()
            .find_map(|order| Some(Self { bytes, order, sample_bytes: sample_bytes(code(order))? }))
            .ok_or_else(|| {
                invalid(format!("the sample format at byte 3225 is {}", code(ByteOrder::Big)))
            })?;
        match marked.filter(|marked| *marked != header.order) {
            None => Ok(header),
            Some(marked) => Err(Error::TwoReadings(
                format!("{marked}, by the constant at byte 3297"),
                format!("{}, by the sample format at byte 3225", header.order),
            )),
        }
    }

    /// Every way in which the headers say that the file can be read, and first the standard's.
    fn readings(
        &self,
        file: &mut (impl Read + Seek),
        file_bytes: u64,
    ) -> Result<Vec<Shape>, Error> {
        let starts = self.first_traces(file, file_bytes)?;
        let standard = self.standard_shape(file, file_bytes, starts[0])?;
        let mut readings = Vec::new();
        for first_trace in starts.into_iter().filter(|start| *start <= standard.end) {
            let own_samples = first_sampling(file, &Shape { first_trace, ..standard })?.samples;
            let others = [(self.samples(), true), (self.get(SAMPLES), true), (own_samples, false)];
            let mut lengths = vec![(standard.samples, standard.fixed_length)];
            for other in others {
                if other.0 != 0 && !lengths.contains(&other) {
                    lengths.push(other);
                }
            }
            for additional_headers in self.additional_headers() {
                readings.extend(lengths.iter().map(|&(samples, fixed_length)| Shape {
                    first_trace,
                    additional_headers,
                    samples,
                    fixed_length,
                    ..standard
                }));
            }
        }
        Ok(readings)
    }

    fn standard_shape(
        &self,
        file: &mut (impl Read + Seek),
        file_bytes: u64,
        first_trace: u64,
    ) -> Result<Shape, Error> {
        let promised_traces = Some(self.since_2(TRACES)).filter(|traces| *traces != 0);
        let trailer_bytes = self.trailer_bytes()?;
        if trailer_bytes.is_none() && promised_traces.is_none() {
            return Err(invalid("it counts neither its traces nor its trailers"));
        }
        let end = file_bytes.checked_sub(trailer_bytes.unwrap_or(0));
        let end = end.filter(|end| *end >= first_trace);
        let end = end.ok_or(Error::TruncatedHeaders { part: "trailers", file_bytes })?;
        // A count of the traces would show that some had been taken for trailers.
        if promised_traces.is_none() && text::end_within(file, end..file_bytes)? != file_bytes {
            return Err(Error::TwoReadings(
                format!("truncated, since byte 3529 counts trailers and byte {end} begins no text"),
                "whole, with no trailers".into(),
            ));
        }
        let exact_interval = f64::from_bits(self.since_2(EXTENDED_INTERVAL));
        Ok(Shape {
            order: self.order,
            sample_format: self.get(SAMPLE_FORMAT) as u16,
            sample_bytes: self.sample_bytes,
            samples: self.samples(),
            fixed_length: self.fixed_length(),
            interval: match exact_interval {
                interval if interval.is_normal() && interval > 0.0 => interval,
                _ => self.get(INTERVAL) as f64,
            },
            is_in_feet: self.get(LENGTH_UNIT) == FEET,
            first_sampling: None,
            additional_headers: self.additional_headers()[0],
            first_trace,
            end,
            promised_traces,
            uncounted_trailers: trailer_bytes.is_none(),
        })
    }

    /// Makes a copy of the leading headers say how the file was read, where they say otherwise.
    fn correct(&self, shape: &Shape, headers: &mut [u8]) {
        let mut put = |field, value| self.order.put(headers, field, value);
        if ![0, shape.first_trace].contains(&self.since_2(FIRST_TRACE)) {
            put(FIRST_TRACE, 0);
        }
        let texts = (shape.first_trace - FIXED_BYTES) / TEXT_BYTES;
        if texts == 0 || self.order.signed(&self.bytes, EXTENDED_TEXTS) != -1 {
            put(EXTENDED_TEXTS, texts);
        }
        if shape.samples != self.samples() {
            put(SAMPLES, shape.samples);
            if self.is_revision_2() {
                put(EXTENDED_SAMPLES, 0);
            }
        }
        if shape.fixed_length != self.fixed_length() {
            put(FIXED_LENGTH, shape.fixed_length.into());
        }
        if shape.additional_headers == 0 && self.additional_headers()[0] != 0 {
            put(ADDITIONAL_HEADERS_2_0, 0);
        }
    }

    fn is_revision_2(&self) -> bool {
        revision(&self.bytes).0 == 2
    }

    fn get(&self, field: Field) -> u64 {
        self.order.unsigned(&self.bytes, field)
    }

    fn since_2(&self, field: Field) -> u64 {
        if self.is_revision_2() { self.get(field) } else { 0 }
    }

    fn samples(&self) -> u64 {
        match self.since_2(EXTENDED_SAMPLES) {
            0 => self.get(SAMPLES),
            samples => samples,
        }
    }

    /// Revision 0 has no flag, and its trace headers are often wrong.
    fn fixed_length(&self) -> bool {
        self.samples() != 0 && (revision(&self.bytes).0 == 0 || self.get(FIXED_LENGTH) != 0)
    }

    /// Revision 2.1 narrowed the count to two bytes, and some write that in files marked 2.0.
    fn additional_headers(&self) -> Vec<u16> {
        let fields = match revision(&self.bytes) {
            (_, 0) => &[ADDITIONAL_HEADERS_2_0, ADDITIONAL_HEADERS_2_1][..],
            _ => &[ADDITIONAL_HEADERS_2_1],
        };
        let stated = fields.iter().flat_map(|field| u16::try_from(self.since_2(*field)));
        let mut counts = Vec::from_iter(stated.chain([0]));
        counts.dedup();
        counts
    }

    /// None if there are trailers, but the header does not say how many.
    fn trailer_bytes(&self) -> Result<Option<u64>, Error> {
        match (self.since_2(TRAILERS) as u32).cast_signed() {
            -1 => Ok(None),
            count @ 0.. => Ok(Some(count as u64 * TEXT_BYTES)),
            count => Err(invalid(format!("it has {count} trailers"))),
        }
    }

    /// Where the text after the binary header ends, and then where that header says so, if elsewhere.
    fn first_traces(
        &self,
        file: &mut (impl Read + Seek),
        file_bytes: u64,
    ) -> Result<Vec<u64>, Error> {
        let claimed =
            match (self.since_2(FIRST_TRACE), self.order.signed(&self.bytes, EXTENDED_TEXTS)) {
                (offset @ FIXED_BYTES..=MAX_HEADER_BYTES, _) => offset,
                (_, texts @ 0..) => FIXED_BYTES + texts as u64 * TEXT_BYTES,
                (_, -1)
                    if text::end_within(file, FIXED_BYTES..FIXED_BYTES + TEXT_BYTES)?
                        > FIXED_BYTES =>
                {
                    text::end_of_stanzas(file, FIXED_BYTES..file_bytes.min(MAX_HEADER_BYTES))?
                        .ok_or_else(|| {
                            invalid("no ((SEG: EndText)) ends its extended textual headers")
                        })?
                }
                _ => FIXED_BYTES,
            };
        let mut starts = vec![text::end_within(file, FIXED_BYTES..claimed)?, claimed];
        if starts[0] > file_bytes {
            return Err(Error::TruncatedHeaders { part: "extended textual headers", file_bytes });
        }
        starts.dedup();
        Ok(starts)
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

fn invalid(reason: impl Into<String>) -> Error {
    Error::InvalidSegy(reason.into())
}
