//! `gridspan fetch` for a part of a result.

use std::path::Path;

use gridspan_client::{Client, Error, NamedResult, Output, ResultFiles, find_range, output_kind};

use super::{JobArguments, json};

/// Which part of a result to fetch.
#[derive(clap::Args)]
pub struct Part {
    /// Fetch only the result of this name, into one file
    #[arg(long, value_name = "NAME", conflicts_with = "partial")]
    result: Option<String>,
    /// Fetch only these bytes, such as 0:4096, or 4096: for the rest. END is not included
    #[arg(long, value_name = "START:END", value_parser = range, conflicts_with = "partial")]
    range: Option<(u64, Option<u64>)>,
}

fn range(text: &str) -> Result<(u64, Option<u64>), String> {
    let number = |text: &str| (!text.is_empty()).then(|| text.parse()).transpose().ok();
    let bounds = text.split_once(':').and_then(|(start, end)| number(start).zip(number(end)));
    let (start, end) = bounds.ok_or("write two numbers of bytes, such as 0:4096")?;
    Ok((start.unwrap_or(0), end))
}

impl Part {
    pub fn is_given(&self) -> bool {
        self.result.is_some() || self.range.is_some()
    }

    pub async fn fetch(self, job: &JobArguments, path: &Path) -> Result<(), Error> {
        let client = job.common.client()?;
        let status = client.status(&job.id).await?;
        client.check_result_path(&status, path).await?;
        let (start, end) = self.range.unwrap_or_default();
        let bytes = find_range(&status, self.result.as_deref(), start, end)?;
        let result = Client::output_of(&status)?;
        let named = output_kind(&status).named().into_iter().map(|(result, _)| result);
        let mut whole = named
            .filter(|result| self.range.is_none() && self.result.as_ref() == Some(&result.name));
        let mut output = match whole.next() {
            Some(array @ &NamedResult { operator, cell, .. }) => {
                let cells = Output::Cells { operator, cell, cells: array.cells(), windows: false };
                ResultFiles::with_shape(path, &cells, Some(&array.shape))?
            }
            None => ResultFiles::create(path, &Output::Concat)?,
        };
        client.fetch_files(&job.id, result, bytes.clone(), &mut output).await?;
        output.keep()?;
        let mut report = json::fetched(&job.id, result, &status.job_record.progress.skipped);
        report["range"] = serde_json::json!([bytes.start, bytes.end]);
        job.common.report(report, String::new);
        Client::result_of(&status).map(drop)
    }
}
