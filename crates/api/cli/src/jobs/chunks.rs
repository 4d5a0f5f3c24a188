//! `chunks`: a row for each of a job's chunks, in which to find a slow shot or a spike.

use std::{collections::BTreeMap, path::PathBuf};

use gridspan_client::Error;
use gridspan_model::Site;
use gridspan_protocol::usage::{Attempt, Attempts};
use serde::{Serialize, Serializer};

use super::CommonOptions;
use crate::{rows::Format, terminal};

pub const EXAMPLES: &str = "\
Examples:
  gridspan chunks monday --sort seconds | head
  gridspan chunks monday --sort largest | head
  gridspan chunks monday --csv >monday.csv";

/// The arguments of `gridspan chunks`.
#[derive(clap::Args)]
pub struct Chunks {
    /// The job's id
    id: String,
    /// Put those first that have the most of this
    #[arg(long, value_name = "COLUMN")]
    sort: Option<Column>,
    /// The folder with gridspan.toml and your key and certificates
    #[arg(long, env = "GRIDSPAN_HOME", value_name = "DIR")]
    home: Option<PathBuf>,
    #[command(flatten)]
    format: Format,
}

#[derive(Clone, Copy, clap::ValueEnum)]
#[value(rename_all = "snake_case")]
enum Column {
    Attempts,
    Seconds,
    OutputBytes,
    Largest,
}

/// A chunk's last attempt that succeeded, or else its last.
#[derive(Default, Serialize)]
struct Row {
    chunk: u64,
    key: Option<serde_json::Value>,
    file: Option<String>,
    site: Option<Site>,
    host: Option<String>,
    attempts: usize,
    seconds: Option<f64>,
    output_bytes: Option<u64>,
    #[serde(serialize_with = "number_or_word")]
    largest: Option<f64>,
}

const FIELDS: [&str; 9] =
    ["chunk", "key", "file", "site", "host", "attempts", "seconds", "output_bytes", "largest"];

/// JSON has no NaN and no infinity, and `null` would hide just what is being looked for.
fn number_or_word<S: Serializer>(value: &Option<f64>, serializer: S) -> Result<S::Ok, S::Error> {
    match value {
        Some(value) if !value.is_finite() => serializer.collect_str(value),
        _ => value.serialize(serializer),
    }
}

impl Chunks {
    pub async fn run(self) -> Result<(), Error> {
        let client = CommonOptions { home: self.home, json: false }.client()?;
        let status = client.status(&self.id).await?;
        let no_chunks = || Error::Invalid(format!("job {} has ranks, and no chunks", self.id));
        let survey = &status.spec.work.divisible().ok_or_else(no_chunks)?.survey;
        let Attempts { sites, silent } = client.attempts(&self.id).await?;
        let numbers = survey.numbers_of(&(0..survey.chunks()).into());
        let mut rows = rows(numbers.ranges().flatten(), sites);
        if let Some(column) = self.sort {
            rows.sort_by(|first, second| second.value(column).total_cmp(&first.value(column)));
        }
        self.format.print(&FIELDS, &rows, table);
        let known = rows.iter().filter(|row| row.output_bytes.is_some()).count() as u64;
        let why = match silent.first() {
            Some(gateway) => format!("{} does not answer", gateway.site),
            None => {
                "their sites no longer have them, or a node died before it had told them".into()
            }
        };
        match status.job_record.progress.computed.saturating_sub(known) {
            0 => Ok(()),
            lacking => {
                Err(Error::incomplete(format!("{lacking} chunks lack their figures: {why}")))
            }
        }
    }
}

fn rows(numbers: impl Iterator<Item = u64>, sites: BTreeMap<Site, Vec<Attempt>>) -> Vec<Row> {
    let mut by_chunk = BTreeMap::<_, Vec<_>>::new();
    for (site, attempts) in sites {
        for attempt in attempts {
            by_chunk.entry(attempt.chunk).or_default().push((site, attempt));
        }
    }
    let row = |chunk| {
        let all = by_chunk.remove(&chunk).unwrap_or_default();
        let attempts = all.len();
        let best = all.into_iter().max_by_key(|(_, run)| (run.output_bytes.is_some(), run.ended));
        let Some((site, Attempt { host, took, file, key, output_bytes, largest, .. })) = best
        else {
            return Row { chunk, ..Row::default() };
        };
        Row {
            chunk,
            key: key.map(|key| key.parse().map_or_else(|_| key.into(), serde_json::Value::Number)),
            file,
            site: Some(site),
            host: Some(host),
            attempts,
            seconds: Some(took.as_micros() as f64 / 1e6),
            output_bytes,
            largest,
        }
    };
    numbers.map(row).collect()
}

impl Row {
    /// A NaN is the greatest, and a figure that is lacking the least.
    fn value(&self, column: Column) -> f64 {
        let value = match column {
            Column::Attempts => Some(self.attempts as f64),
            Column::Seconds => self.seconds,
            Column::OutputBytes => self.output_bytes.map(|bytes| bytes as f64),
            Column::Largest => self.largest,
        };
        value.map_or(-1.0, f64::abs)
    }
}

fn table(rows: &[Row]) -> String {
    fn text(value: Option<impl ToString>) -> String {
        value.map_or("-".into(), |value| value.to_string().replace(char::is_control, " "))
    }
    let cells = |row: &Row| {
        [
            row.chunk.to_string(),
            text(row.key.as_ref()).replace('"', ""),
            text(row.file.as_ref()),
            text(row.site),
            text(row.host.as_ref()),
            row.attempts.to_string(),
            text(row.seconds.map(|seconds| format!("{seconds:.3}"))),
            text(row.output_bytes),
            text(row.largest.map(|largest| format!("{largest:.3e}"))),
        ]
    };
    terminal::table(FIELDS, rows.iter().map(cells))
}
