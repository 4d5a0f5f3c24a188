//! Reads what users ask to know of a file's trace headers.

use std::io::{Read, Seek};

use gridspan_model::job::{Headers, Input, Segment, Split};
use gridspan_seismic::{Format, Key};

use super::FileSource;
use crate::seismic_format;

impl FileSource {
    /// What these words hold in each chunk of a file that was divided by `split`.
    pub fn headers(
        &self,
        input: &Input,
        split: &Split,
        words: &[String],
    ) -> Result<Headers, String> {
        let headers = headers_of_bytes(input, self.open(&input.file)?, split, words);
        // The chunks' ends are those of the listed state, so the file must have kept it throughout.
        self.open(&input.file).and(headers)
    }
}

/// As [`FileSource::headers`], for an input with these bytes.
pub fn headers_of_bytes(
    input: &Input,
    bytes: impl Read + Seek,
    split: &Split,
    words: &[String],
) -> Result<Headers, String> {
    let failed = |why: &dyn std::fmt::Display| format!("{}: {why}", input.file.path.display());
    let format = match split {
        Split::Gathers(format, _) => seismic_format(*format),
        Split::File | Split::Traces(_) => Format::Detect,
        _ => return Err(failed(&"its chunks are not whole traces, so they have no headers")),
    };
    Headers::require_room(input.chunks(), words.len().max(1)).map_err(|why| failed(&why))?;
    let key_of = |word: &String| match word.contains(',') {
        true => Err(format!("`{word}` is several words of a header: give each by itself")),
        false => word.parse::<Key>().map_err(|error| error.to_string()),
    };
    let keys = words.iter().map(key_of).collect::<Result<Vec<_>, _>>()?;
    let whole = Segment { offset: input.header_bytes, input: input.clone() };
    let ends = Vec::from_iter(whole.chunks().map(|chunk| chunk.range.end));
    let summaries = gridspan_seismic::summarise(bytes, format, &ends, &keys);
    let summaries = summaries.map_err(|error| failed(&error))?;
    let column = |place: usize| summaries.iter().map(|chunk| chunk.words[place]).collect();
    Ok(Headers {
        traces: summaries.iter().map(|chunk| chunk.traces).collect(),
        words: words.iter().cloned().zip((0..).map(column)).collect(),
    })
}
