//! The syntax of single options. An error says what would have been right.

use std::{num::NonZeroU64, path::PathBuf, time::Duration};

use gridspan_model::{
    ChunkSet, Site,
    job::{Cell, NamedResult, Operator, Output, STAGE_PREFIX, Split, TraceFormat, is_object},
};

/// A path or a glob at a site.
#[derive(Clone, Debug, PartialEq)]
pub struct Location {
    /// `None` for the user's own.
    pub site: Option<Site>,
    /// Relative only after a site, and then to that site's exports.
    pub path: PathBuf,
}

impl Location {
    /// The id in `job:ID` or `job:ID/RESULT`, which name what a job has made, and the result's name.
    /// The id of `stage:NAME` is all of that.
    pub fn job(&self) -> Option<(String, Option<&str>)> {
        let text = self.path.to_str()?;
        let (id, name) = text.split_once('/').map_or((text, None), |(id, name)| (id, Some(name)));
        match self.site?.0.as_str() {
            "job" => Some((id.into(), name)),
            "stage" => Some((format!("{STAGE_PREFIX}{id}"), name)),
            _ => None,
        }
    }

    /// From `[SITE:]PATH`. A file here whose name has a colon in it is still a file.
    pub fn parse(text: &str) -> Result<Self, String> {
        if is_object(text.as_ref()) {
            return Ok(Self { site: None, path: text.into() });
        }
        match site_prefix(text).filter(|_| !std::path::Path::new(text).exists()) {
            Some((site, path)) => Ok(Self { site: Some(site), path: path.into() }),
            None => {
                Ok(Self { site: None, path: std::path::absolute(text).map_err(|e| e.to_string())? })
            }
        }
    }
}

pub fn site_prefix(text: &str) -> Option<(Site, &str)> {
    let (site, path) = text.split_once(':').filter(|(_, path)| !path.is_empty())?;
    Some((site.parse().ok()?, path))
}

pub fn split(text: &str) -> Result<Split, String> {
    let gathers = |format, key: &str| match gridspan_seismic::By::key(key) {
        Ok(_) => Ok(Split::Gathers(format, key.into())),
        Err(error) => Err(error.to_string()),
    };
    match text.split_once(':').unwrap_or((text, "")) {
        ("file", "") => Ok(Split::File),
        ("bytes", size) => (parse_size::parse_size(size).ok().and_then(NonZeroU64::new))
            .map(Split::Bytes)
            .ok_or("give a size above zero, such as bytes:4000000 or bytes:4MB".into()),
        ("traces", count) => {
            count.parse().map(Split::Traces).map_err(|_| "give a count above zero".into())
        }
        ("segy", key) => gathers(TraceFormat::Segy, key),
        ("su", key) => gathers(TraceFormat::Su, key),
        ("zarr", axis) if !axis.is_empty() => Ok(Split::Zarr(axis.into())),
        _ => Err("use bytes:N, segy:KEY, su:KEY, traces:N, zarr:AXIS or file".into()),
    }
}

pub fn output(reduce: &str, cells: Option<u64>, windows: bool) -> Result<Output, String> {
    let without_cells = |output| match (cells, windows) {
        (None, false) => Ok(output),
        _ => Err("it takes neither --cells nor --windows".to_owned()),
    };
    let (operator, kind) = match reduce.split_once(':').unwrap_or((reduce, "")) {
        ("concat", "") => return without_cells(Output::Concat),
        ("concat", "su") => return without_cells(Output::ConcatTraces(TraceFormat::Su)),
        ("concat", "segy") => return without_cells(Output::ConcatTraces(TraceFormat::Segy)),
        ("sum", kind) => (Operator::Sum, kind),
        ("min", kind) => (Operator::Min, kind),
        ("max", kind) => (Operator::Max, kind),
        _ => {
            return Err("use sum:TYPE, min:TYPE, max:TYPE, concat, concat:su or concat:segy".into());
        }
    };
    let cell = match kind {
        "su" => return without_cells(Output::Traces { operator, format: TraceFormat::Su }),
        "segy" => return without_cells(Output::Traces { operator, format: TraceFormat::Segy }),
        "f32" => Cell::F32,
        "f64" => Cell::F64,
        "i32" => Cell::I32,
        "i64" => Cell::I64,
        "u32" => Cell::U32,
        "u64" => Cell::U64,
        "c64" | "c128" if operator != Operator::Sum => {
            return Err("complex cells have no order: use sum".into());
        }
        "c64" => Cell::C64,
        "c128" => Cell::C128,
        _ => {
            return Err(
                "the type must be f32, f64, i32, i64, u32, u64, c64, c128, su or segy".into()
            );
        }
    };
    match cells {
        None | Some(0) => {
            Err("it needs --cells, the result's length, above zero, or its --shape".into())
        }
        Some(cells) if cells > i64::MAX as u64 / cell.bytes() => {
            Err("no file holds so many --cells".into())
        }
        Some(cells) => Ok(Output::Cells { operator, cell, cells, windows }),
    }
}

pub fn regrouped(output: &Output, key: &str) -> Result<Output, String> {
    let &Output::ConcatTraces(format) = output else {
        return Err("it sorts traces, so use --reduce concat:segy or concat:su".into());
    };
    key.parse::<gridspan_seismic::Key>().map_err(|error| error.to_string())?;
    Ok(Output::SortedTraces(format, key.into()))
}

/// From `NAME=OP:TYPE[:SHAPE]`.
pub fn named_result(text: &str) -> Result<NamedResult, String> {
    const ADVICE: &str = "use NAME=OP:TYPE[:SHAPE] with sum, min or max of f32, f64, i32, i64, u32 \
                          or u64, or sum of c64 or c128, such as image=sum:f32:401x101";
    let (name, kind) = text.split_once('=').ok_or(ADVICE)?;
    if !NamedResult::is_name(name) {
        return Err("name it with 1 to 64 letters, digits or _".into());
    }
    let (reduce, shape) = match kind.match_indices(':').nth(1) {
        Some((at, _)) if at + 1 < kind.len() => {
            (&kind[..at], super::shape::sizes(&kind[at + 1..])?)
        }
        Some(_) => return Err("give the shape as sizes above zero, such as 401x101".into()),
        None => (kind, Vec::new()),
    };
    let Ok(Output::Cells { operator, cell, .. }) = output(reduce, Some(1), false) else {
        return Err(ADVICE.into());
    };
    Ok(NamedResult { name: name.into(), operator, cell, shape })
}

/// From a list such as `0-9,40`. A chunk counts once, so one that is named twice is a mistake.
pub fn chunks(text: &str) -> Result<ChunkSet, String> {
    let mut chosen = ChunkSet::default();
    for entry in text.split(',') {
        let (first, last) = entry.split_once('-').unwrap_or((entry, entry));
        let number = |text: &str| text.trim().parse::<u64>().ok().filter(|&it| it < u64::MAX);
        let range = number(first).zip(number(last)).map(|(first, last)| first..last + 1);
        let range = range.filter(|range| !range.is_empty()).ok_or_else(|| {
            format!("`{entry}` names no chunk: give numbers from 0 and ranges, such as 0-9,40")
        })?;
        if let Some(again) = chosen.within(range.clone()).next() {
            return Err(format!("chunk {} is named twice: name each once", again.start));
        }
        chosen.insert(range);
    }
    Ok(chosen)
}

pub fn duration(text: &str) -> Result<Duration, String> {
    let seconds = text.parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    (seconds.or_else(|| humantime::parse_duration(text).ok()).filter(|time| !time.is_zero()))
        .ok_or("give a time above zero: seconds, or such as 500ms, 90s or 10m".into())
}

pub fn variable(text: &str) -> Result<(String, String), String> {
    match text.split_once('=') {
        Some(("", _)) => Err("the variable has no name".into()),
        Some((name, value)) => Ok((name.into(), value.into())),
        None => Ok((text.into(), std::env::var(text).map_err(|error| error.to_string())?)),
    }
}

/// A name that is safe in a path and on a command line.
pub fn word(text: &str) -> Result<String, String> {
    const MAX_BYTES: usize = 128;
    let plain = text.chars().all(|c| c.is_ascii_alphanumeric() || "-_.+:@".contains(c));
    if !plain || text.is_empty() || text.len() > MAX_BYTES || text.starts_with(['-', '.']) {
        return Err(format!(
            "use 1 to {MAX_BYTES} letters, digits or any of -_.+:@, and start with neither - nor ."
        ));
    }
    Ok(text.into())
}
