//! Divides a survey into chunks of whole traces.

use crate::key::SHOT_WORDS;
use crate::midpoints::Midpoints;
use crate::order::ByteOrder;
use crate::scalars::Scalars;
use crate::traces::{Trace, Traces};
use crate::{Error, Format, Key, Value};
use std::collections::HashSet;
use std::io::{Read, Seek};
use std::num::NonZeroU64;

/// Bounds a layout at 64 MiB. A night has some ten thousand chunks; this many means a wrong key.
const MAX_RUNS: usize = 1 << 22;

/// Where one chunk ends and the next begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum By {
    /// Wherever the key's value changes: one chunk a gather. No value may come back.
    Key(Key),
    /// The same, though a value may come back and begin another chunk.
    UnsortedKey(Key),
    /// After this many traces; the last chunk may have fewer.
    Traces(NonZeroU64),
}

impl By {
    /// From a [`Key`], which may be followed by `:unsorted`.
    pub fn key(text: &str) -> Result<Self, Error> {
        match text.strip_suffix(":unsorted") {
            Some(key) => key.parse().map(Self::UnsortedKey),
            None => text.parse().map(Self::Key),
        }
    }
}

/// A file's chunks, which lie end to end after its leading headers. Trailers belong to no chunk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Layout {
    /// The textual, binary and extended textual headers together; zero for SU.
    pub header_bytes: u64,
    /// Never empty.
    pub chunks: Vec<Run>,
}

/// All that one pass over a file's trace headers finds.
#[derive(Clone, Debug, PartialEq)]
pub struct Scanned {
    pub layout: Layout,
    /// Under [`By::Key`], each gather's value, in the file's order.
    pub values: Vec<Value>,
    /// For each chunk, the mean x and y of the points halfway between its traces' sources and
    /// receivers. Empty if there are millions of chunks.
    pub midpoints: Vec<[f32; 2]>,
}

/// `repeat` consecutive chunks of `bytes` each.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Run {
    pub bytes: u64,
    pub repeat: u64,
}

impl Layout {
    fn push(&mut self, bytes: u64) -> Result<(), Error> {
        let full = self.chunks.len() == MAX_RUNS;
        match self.chunks.last_mut() {
            Some(run) if run.bytes == bytes => run.repeat += 1,
            _ if full => return Err(Error::TooManyRuns(MAX_RUNS)),
            _ => self.chunks.push(Run { bytes, repeat: 1 }),
        }
        Ok(())
    }
}

/// The key's value in a file's first trace. `None` if it has no such trace or key.
pub fn first_key(file: impl Read + Seek, format: Format, by: By) -> Option<Value> {
    let (By::Key(key) | By::UnsortedKey(key)) = by else { return None };
    let mut traces = Traces::open(file, format).ok()?;
    let order = traces.shape.order;
    key.value(order, traces.next().ok()??.headers)
}

/// Shows `visit` a value by which each trace is sorted for the key, and all its bytes. A file may have no traces.
pub fn each_trace(
    file: impl Read + Seek,
    format: Format,
    key: Key,
    mut visit: impl FnMut(Value, &[u8]) -> std::io::Result<()>,
) -> Result<(), Error> {
    let walk = || {
        let mut traces = Traces::open(file, format)?;
        let order = traces.shape.order;
        let mut bytes = Vec::new();
        while let Some(trace) = traces.next()? {
            let header_bytes = trace.headers.len();
            let beyond = Error::KeyBeyondHeaders { trace: trace.number, header_bytes };
            let value = key.rank(order, trace.headers).ok_or(beyond)?;
            trace.headers.clone_into(&mut bytes);
            traces.body().read_to_end(&mut bytes)?;
            visit(value, &bytes)?;
        }
        Ok(())
    };
    match walk() {
        Err(Error::NoTraces) => Ok(()),
        walked => walked,
    }
}

/// Finds a file's chunks in one pass over its trace headers. The file needs no buffer of its own.
pub fn scan(file: impl Read + Seek, format: Format, by: By) -> Result<Layout, Error> {
    Ok(scan_fully(file, format, by)?.layout)
}

/// As [`scan`], with what else the headers say of each chunk.
pub fn scan_fully(file: impl Read + Seek, format: Format, by: By) -> Result<Scanned, Error> {
    let mut traces = Traces::open(file, format)?;
    let mut layout = Layout { header_bytes: traces.shape.first_trace, chunks: Vec::new() };
    let order = traces.shape.order;
    let mut gather = None;
    let mut scalars = Scalars::default();
    let mut seen = HashSet::new();
    let mut values = Vec::new();
    let mut chunk_bytes = 0;
    let mut midpoints = Midpoints::new();
    let mut unset_key = UnsetKey::watch(by, traces.shape.is_su());
    while let Some(trace) = traces.next()? {
        let starts_chunk = match by {
            By::Traces(count) => (trace.number - 1) % count == 0,
            By::Key(key) | By::UnsortedKey(key) => {
                let value = scalars.value(&trace, key, order)?;
                unset_key.take_if(|_| value.numbers().any(|number| number != 0));
                unset_key.iter_mut().for_each(|watch| watch.note(order, &trace));
                let changed = gather.replace(value) != Some(value);
                if changed && by == By::Key(key) {
                    if !seen.insert(value) {
                        return Err(Error::KeyComesBack { value, trace: trace.number });
                    }
                    values.push(value);
                }
                changed
            }
        };
        if starts_chunk && chunk_bytes > 0 {
            layout.push(std::mem::take(&mut chunk_bytes))?;
            midpoints.end_chunk();
        }
        midpoints.add_trace(order, trace.headers);
        chunk_bytes += trace.bytes;
    }
    layout.push(chunk_bytes)?;
    midpoints.end_chunk();
    let scanned = Scanned { layout, values, midpoints: midpoints.finish() };
    unset_key.and_then(|watch| watch.refusal).map_or(Ok(scanned), Err)
}

/// Tells a file of many shots, whose key is 0 throughout, from a file of the one shot numbered 0.
struct UnsetKey {
    /// Each word that tells shots apart, and its value in the first trace.
    words: Vec<(&'static str, Key, Option<Value>)>,
    refusal: Option<Error>,
}

impl UnsetKey {
    fn watch(by: By, is_su: bool) -> Option<Self> {
        let (By::Key(key) | By::UnsortedKey(key)) = by else { return None };
        // SU has another use for the bytes of `sp`.
        let names = SHOT_WORDS.into_iter().filter(|name| !is_su || *name != "sp");
        let words = names.map(|name| (name, name.parse().expect("it is a key's name"), None));
        key.names_shots().then(|| Self { words: words.collect(), refusal: None })
    }

    fn note(&mut self, order: ByteOrder, trace: &Trace) {
        for (other, word, first) in &mut self.words {
            let value = word.value(order, trace.headers).expect("it is in the standard header");
            if *first.get_or_insert(value) != value {
                self.refusal.get_or_insert(Error::KeyNeverSet { other, trace: trace.number });
            }
        }
    }
}
