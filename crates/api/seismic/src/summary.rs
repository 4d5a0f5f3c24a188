//! Sums up the trace headers of each chunk.

use crate::traces::Traces;
use crate::{Error, Format, Key};
use std::io::{Read, Seek};

/// What one chunk's traces have in some words of their headers.
#[derive(Clone, Debug, PartialEq)]
pub struct Summary {
    pub traces: u64,
    /// For each word: its value in the first trace, its least and its greatest.
    pub words: Vec<[f64; 3]>,
}

/// One summary for each chunk, from one pass over the headers. `ends` has the offset at which each
/// chunk ends. Of each key the first word counts, with its scalar applied.
pub fn summarise(
    file: impl Read + Seek,
    format: Format,
    ends: &[u64],
    keys: &[Key],
) -> Result<Vec<Summary>, Error> {
    let mut traces = Traces::open(file, format)?;
    let order = traces.shape.order;
    let mut summaries = vec![Summary { traces: 0, words: vec![[0.0; 3]; keys.len()] }; ends.len()];
    while let Some(trace) = traces.next()? {
        let chunk = ends.partition_point(|&end| end <= trace.offset);
        let Some(summary) = summaries.get_mut(chunk) else { break };
        for (key, seen) in keys.iter().zip(&mut summary.words) {
            let header_bytes = trace.headers.len();
            let beyond = || Error::KeyBeyondHeaders { trace: trace.number, header_bytes };
            let value = key.quantity(order, trace.headers).ok_or_else(beyond)?;
            let [first, least, greatest] = if summary.traces == 0 { [value; 3] } else { *seen };
            *seen = [first, least.min(value), greatest.max(value)];
        }
        summary.traces += 1;
    }
    Ok(summaries)
}
