//! Walks from trace to trace, in either format.

use crate::order::{ByteOrder, Field};
use crate::{Error, segy, su};
use std::fmt;
use std::io::{self, BufReader, Read, Seek, SeekFrom};

pub(crate) const TRACE_HEADER_BYTES: usize = 240;
pub(crate) const TRACE_SAMPLES: Field = Field::at(115, 2);
pub(crate) const TRACE_INTERVAL: Field = Field::at(117, 2);
pub(crate) const IBM_FLOAT: u16 = 1;
pub(crate) const IEEE_FLOAT: u16 = 5;
/// In revision 2's first additional trace header. Zero leaves the earlier figure standing.
const EXTENDED_SAMPLES: Field = Field::at(TRACE_HEADER_BYTES + 137, 4);
const ADDITIONAL_HEADERS: Field = Field::at(TRACE_HEADER_BYTES + 157, 2);
/// What ends that header: nothing, or its name in ASCII or EBCDIC. Another name is a vendor's own.
const EXTENSION_NAMES: [&[u8]; 3] = [&[0; 8], b"SEG00001", b"\xe2\xc5\xc7\xf0\xf0\xf0\xf0\xf1"];
/// Dozens of usual traces to a system call, and still inside the processor's cache.
const BUFFER_BYTES: usize = 128 << 10;

/// A seismic file's format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Segy,
    Su,
    /// Whichever of the two the content shows.
    Detect,
}

/// Where a file's traces are, and how to find their lengths.
#[derive(Clone, Copy)]
pub(crate) struct Shape {
    pub order: ByteOrder,
    pub sample_format: u16,
    pub sample_bytes: u64,
    /// The length of a trace that does not state its own; of every trace, if `fixed_length`.
    pub samples: u64,
    pub fixed_length: bool,
    /// In microseconds, if the leading headers state it.
    pub interval: f64,
    pub is_in_feet: bool,
    /// What the first trace's header states, if later headers are to be recognised by it.
    pub first_sampling: Option<Sampling>,
    pub additional_headers: u16,
    pub first_trace: u64,
    pub end: u64,
    pub promised_traces: Option<u64>,
    /// Whatever follows the promised traces is trailers.
    pub uncounted_trailers: bool,
}

/// A trace header's own words for its length and interval. Zero states nothing.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Sampling {
    pub samples: u64,
    pub interval: u64,
}

impl Sampling {
    pub const BLANK: Self = Self { samples: 0, interval: 0 };

    pub fn of(order: ByteOrder, header: &[u8]) -> Self {
        let samples = order.unsigned(header, TRACE_SAMPLES);
        Self { samples, interval: order.unsigned(header, TRACE_INTERVAL) }
    }
}

impl fmt::Display for Shape {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { samples, additional_headers, first_trace, .. } = self;
        write!(formatter, "traces of {samples} samples from byte {first_trace}")?;
        if *additional_headers > 0 {
            write!(formatter, " with {additional_headers} additional headers")?;
        }
        Ok(())
    }
}

impl Shape {
    pub fn is_su(&self) -> bool {
        self.first_trace == 0
    }

    /// Whether bytes that give this sampling can be a trace header: they state nothing, or share a
    /// word with the binary header or with the `first` trace's.
    pub fn recognises(&self, own: Sampling, first: Sampling) -> bool {
        let is_shared = |word, known: [u64; 2]| word != 0 && known.contains(&word);
        own == Sampling::BLANK
            || is_shared(own.samples, [first.samples, self.samples])
            || is_shared(own.interval, [first.interval, self.interval as u64])
    }

    fn read(file: &mut (impl Read + Seek), format: Format) -> Result<Self, Error> {
        let file_bytes = file.seek(SeekFrom::End(0))?;
        match format {
            _ if file_bytes == 0 => Err(Error::NoTraces),
            Format::Segy => segy::shape(file, file_bytes).or_else(|error| {
                let is_su = !segy::starts_with_text(file) && {
                    let (su, is_borne_out) = su::shape(file, file_bytes)?;
                    is_borne_out && su.fits(file)
                };
                Err(if is_su { Error::OtherFormat { asked: "SEG-Y", found: "SU" } } else { error })
            }),
            Format::Su if segy::starts_with_text(file) && segy::shape(file, file_bytes).is_ok() => {
                Err(Error::OtherFormat { asked: "SU", found: "SEG-Y" })
            }
            Format::Su => Ok(su::shape(file, file_bytes)?.0),
            Format::Detect if segy::starts_with_text(file) => segy::shape(file, file_bytes),
            Format::Detect => match su::shape(file, file_bytes)? {
                // A header that agrees may be chance, so a file that fits both is read through.
                (su, true) => Ok(match segy::shape(file, file_bytes) {
                    Ok(segy) if !su.fits(file) && segy.fits(file) => segy,
                    _ => su,
                }),
                // Some writers leave the textual header blank.
                _ => segy::shape(file, file_bytes).map_err(|error| match error {
                    Error::InvalidSegy(_) | Error::TruncatedHeaders { .. } => Error::UnknownFormat,
                    _ => error,
                }),
            },
        }
    }

    /// Whether the whole file is traces of this shape.
    fn fits(self, file: &mut (impl Read + Seek)) -> bool {
        let walk = |mut traces: Traces<_>| {
            while traces.next()?.is_some() {}
            Ok(())
        };
        Traces::of_shape(file, self, BUFFER_BYTES).and_then(walk).is_ok()
    }
}

/// One trace, read as far as its samples.
pub(crate) struct Trace<'a> {
    /// Counted from 1.
    pub number: u64,
    pub offset: u64,
    pub headers: &'a [u8],
    pub samples: u64,
    /// Headers and samples together.
    pub bytes: u64,
}

pub(crate) struct Traces<R> {
    pub shape: Shape,
    file: BufReader<R>,
    headers: Vec<u8>,
    count: u64,
    next_offset: u64,
    unread_bytes: u64,
}

impl<R: Read + Seek> Traces<R> {
    pub fn open(mut file: R, format: Format) -> Result<Self, Error> {
        let shape = Shape::read(&mut file, format)?;
        Self::of_shape(file, shape, BUFFER_BYTES)
    }

    pub fn of_shape(mut file: R, shape: Shape, buffer_bytes: usize) -> Result<Self, Error> {
        file.rewind()?;
        Ok(Self {
            shape,
            file: BufReader::with_capacity(buffer_bytes, file),
            headers: Vec::new(),
            count: 0,
            next_offset: shape.first_trace,
            unread_bytes: shape.first_trace,
        })
    }

    /// The next trace, which is known to lie wholly within the file.
    pub fn next(&mut self) -> Result<Option<Trace<'_>>, Error> {
        if self.finished()? {
            return Ok(None);
        }
        self.file.seek_relative(self.unread_bytes.cast_signed())?;
        self.count += 1;
        let samples = self.read_headers()?;
        if samples == 0 {
            return Err(Error::NoSamples { trace: self.count, offset: self.next_offset });
        }
        self.unread_bytes = samples * self.shape.sample_bytes;
        let bytes = self.headers.len() as u64 + self.unread_bytes;
        self.require(bytes)?;
        let offset = self.next_offset;
        self.next_offset += bytes;
        Ok(Some(Trace { number: self.count, offset, headers: &self.headers, samples, bytes }))
    }

    /// Reads what the next trace would skip: the leading headers at first, then a trace's samples.
    pub fn body(&mut self) -> io::Take<impl Read> {
        let bytes = std::mem::take(&mut self.unread_bytes);
        self.file.by_ref().take(bytes)
    }

    /// Reads what follows the last trace's body.
    pub fn trailers(self) -> impl Read {
        self.file
    }

    fn finished(&self) -> Result<bool, Error> {
        let at_end = self.next_offset == self.shape.end;
        match self.shape.promised_traces {
            Some(promised) if promised == self.count && self.shape.uncounted_trailers => Ok(true),
            Some(promised) if promised != self.count && at_end => {
                Err(Error::WrongTraceCount { promised, found: self.count })
            }
            _ if at_end && self.count == 0 => Err(Error::NoTraces),
            _ => Ok(at_end),
        }
    }

    /// Returns the trace's number of samples.
    fn read_headers(&mut self) -> Result<u64, Error> {
        let Shape { additional_headers, samples, .. } = self.shape;
        self.headers.clear();
        self.extend_headers(1)?;
        let own = Sampling::of(self.shape.order, &self.headers);
        if self.shape.first_sampling.is_some_and(|first| !self.shape.recognises(own, first)) {
            let trace = self.count;
            let offset = self.next_offset;
            return Err(Error::NoTraceHeader { trace, offset, samples, stated: own.samples });
        }
        let mut samples = self.stated(TRACE_SAMPLES).unwrap_or(samples);
        if additional_headers > 0 {
            self.extend_headers(2)?;
            let stated = |field| extension(&self.headers).and(self.stated(field));
            samples = stated(EXTENDED_SAMPLES).unwrap_or(samples);
            let additional = stated(ADDITIONAL_HEADERS).unwrap_or(additional_headers.into());
            self.extend_headers(1 + additional as usize)?;
        }
        Ok(samples)
    }

    /// What the trace says about its own size, if it may and does.
    fn stated(&self, field: Field) -> Option<u64> {
        let value = self.shape.order.unsigned(&self.headers, field);
        (!self.shape.fixed_length && value != 0).then_some(value)
    }

    /// The count comes from a 16-bit field, which bounds the buffer at 15 MiB.
    fn extend_headers(&mut self, count: usize) -> Result<(), Error> {
        let (have, want) = (self.headers.len(), count * TRACE_HEADER_BYTES);
        self.require(want as u64)?;
        self.headers.resize(want, 0);
        Ok(self.file.read_exact(&mut self.headers[have..])?)
    }

    fn require(&self, needed: u64) -> Result<(), Error> {
        let (trace, offset) = (self.count, self.next_offset);
        let left = self.shape.end - offset;
        if needed > left {
            Err(Error::TruncatedTrace { trace, offset, needed, left })
        } else {
            Ok(())
        }
    }
}

/// Revision 2's standard extension, if it is among a trace's headers.
pub(crate) fn extension(headers: &[u8]) -> Option<&[u8]> {
    let second = headers.get(TRACE_HEADER_BYTES..2 * TRACE_HEADER_BYTES)?;
    EXTENSION_NAMES.iter().any(|name| second.ends_with(name)).then_some(second)
}

pub(crate) fn read_at<const BYTES: usize>(
    file: &mut (impl Read + Seek),
    offset: u64,
) -> io::Result<[u8; BYTES]> {
    let mut bytes = [0; BYTES];
    file.seek(SeekFrom::Start(offset))?;
    file.read_exact(&mut bytes)?;
    Ok(bytes)
}
