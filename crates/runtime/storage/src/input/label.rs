//! Names a chunk as its user knows it.

use std::{fmt, fs::File, path::Path};

use gridspan_model::job::{Divisible, Slab, TraceFormat};
use gridspan_seismic::{By, Value};

use crate::seismic_format;

/// The name of a chunk's file, and its gather. A task with no input has neither.
#[derive(Default)]
pub struct Label {
    file: String,
    /// The key's name and value.
    gather: Option<(String, Value)>,
    slab: Option<Slab>,
}

impl Label {
    /// `chunk` has the bytes that the kernel gets. Its offset is moved.
    pub fn read(work: &Divisible, path: &Path, chunk: &File) -> Self {
        let read = |(format, key): &(TraceFormat, String)| {
            let value =
                gridspan_seismic::first_key(chunk, seismic_format(*format), By::key(key).ok()?)?;
            Some((key.trim_end_matches(":unsorted").to_owned(), value))
        };
        let slab = Slab::at(path);
        let path = slab.as_ref().map_or(path, |slab| &slab.array);
        let file = path.file_name().unwrap_or_default().to_string_lossy().into();
        Self { file, gather: work.survey.gathers.as_ref().and_then(read), slab }
    }

    /// For the kernel. One with several ranks gets none, since only its first node has the chunk.
    pub fn variables(&self, work: &Divisible) -> Vec<(String, String)> {
        if self.file.is_empty() || work.ranks() > 1 {
            return Vec::new();
        }
        let key = self.key().map(|key| ("GRIDSPAN_KEY".into(), key));
        let place = self.slab.iter().map(|slab| ("GRIDSPAN_BOX".into(), slab.place()));
        key.into_iter().chain(place).chain([("GRIDSPAN_FILE".into(), self.file.clone())]).collect()
    }

    pub fn file(&self) -> Option<String> {
        (!self.file.is_empty()).then(|| self.file.clone())
    }

    /// The value of its gather's key, or where its slab begins.
    pub fn key(&self) -> Option<String> {
        let start = self.slab.as_ref().map(|slab| slab.cells[slab.axis].start.to_string());
        self.gather.as_ref().map(|(_, value)| value.to_string()).or(start)
    }

    /// Puts the label in front of a message, unless that is empty.
    pub fn mark(&self, message: impl fmt::Display) -> String {
        match (message.to_string(), &self.gather) {
            (message, _) if message.is_empty() || self.file.is_empty() => message,
            (message, Some((key, value))) => format!("{}, {key} {value}: {message}", self.file),
            (message, None) => format!("{}: {message}", self.file),
        }
    }
}
