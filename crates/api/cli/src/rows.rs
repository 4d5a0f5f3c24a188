//! Prints rows for people, for programs or for spreadsheets.

use serde::Serialize;

use crate::terminal;

/// The options that choose how rows are printed.
#[derive(clap::Args)]
pub struct Format {
    /// Print JSON
    #[arg(long)]
    json: bool,
    /// Print CSV, with a header
    #[arg(long, conflicts_with = "json")]
    csv: bool,
}

impl Format {
    /// `fields` names a row's, so that CSV has its header even without rows.
    pub fn print<T: Serialize>(&self, fields: &[&str], rows: &[T], table: fn(&[T]) -> String) {
        terminal::print(&match self {
            Self { json: true, .. } => serde_json::to_string(rows).expect("rows are flat") + "\n",
            Self { csv: true, .. } => {
                as_csv(fields, rows).expect("rows are flat, with those fields")
            }
            _ => table(rows),
        });
    }
}

fn as_csv(fields: &[&str], rows: &[impl Serialize]) -> anyhow::Result<String> {
    let mut writer = csv::WriterBuilder::new().has_headers(false).from_writer(Vec::new());
    writer.write_record(fields)?;
    rows.iter().try_for_each(|row| writer.serialize(row))?;
    Ok(String::from_utf8(writer.into_inner()?)?)
}
