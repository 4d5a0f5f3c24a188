//! `usage`: what jobs have used, for users and for operators.

use std::time::{Duration, SystemTime};

use gridspan_client::Error;
use gridspan_protocol::usage::Line;
use jiff::{Timestamp, civil::DateTime, tz::TimeZone};
use serde_json::{Value, json};

use super::CommonOptions;
use crate::terminal;

pub const EXAMPLES: &str = "\
Examples:
  gridspan usage --since 7days --by-job
  gridspan usage --since 2027-01-01 --until 2027-02-01 --json";

/// How long the last figures of a job that has just ended take to reach the log.
const DELAY: Duration = Duration::from_secs(1);

/// The arguments of `gridspan usage`.
#[derive(clap::Args)]
pub struct Usage {
    /// A local date or time, such as 2027-01-31 or 2027-01-31T18:00, or how long ago, such as 7days
    #[arg(long, value_name = "WHEN", value_parser = parse_time)]
    since: Option<Duration>,
    /// The same for the period's end [default: now]
    #[arg(long, value_name = "WHEN", value_parser = parse_time)]
    until: Option<Duration>,
    /// Show each job's own lines
    #[arg(long)]
    by_job: bool,
    #[command(flatten)]
    common: CommonOptions,
}

impl Usage {
    pub async fn run(self) -> Result<(), Error> {
        let period = self.since.unwrap_or_default()..self.until.unwrap_or(Duration::MAX);
        if period.is_empty() {
            return Err(Error::Invalid("--since must come before --until".into()));
        }
        tokio::time::sleep(DELAY).await;
        let lines = self.common.client()?.usage(period, self.by_job).await?;
        self.common.report(lines.iter().map(as_json).collect(), || as_text(&lines));
        Ok(())
    }
}

fn parse_time(text: &str) -> anyhow::Result<Duration> {
    if let Ok(ago) = humantime::parse_duration(text) {
        return Ok(SystemTime::UNIX_EPOCH.elapsed()?.saturating_sub(ago));
    }
    let time = match text.parse::<Timestamp>() {
        Ok(time) => time,
        Err(_) => TimeZone::system().to_timestamp(text.parse::<DateTime>()?)?,
    };
    Ok(time.as_duration().try_into().unwrap_or_default())
}

fn as_json(Line { user, site, job, amounts, stored_bytes }: &Line) -> Value {
    let mut line = json!({ "user": user.to_string(), "site": site, "stored_bytes": stored_bytes });
    amounts.named().into_iter().for_each(|(name, amount)| line[name] = amount.into());
    line["wide_area_bytes"] = (amounts.wide_area_bytes.round() as u64).into();
    job.iter().for_each(|job| line["job"] = job.as_str().into());
    line
}

fn as_text(lines: &[Line]) -> String {
    let size = |bytes| indicatif::DecimalBytes(bytes).to_string();
    let row = |Line { user, site, job, amounts, stored_bytes }: &Line| {
        [
            user.to_string(),
            job.clone().unwrap_or_else(|| "-".into()),
            site.to_string(),
            terminal::time(amounts.core_seconds),
            terminal::time(amounts.repeated_core_seconds),
            terminal::time(amounts.gpu_seconds),
            terminal::time(amounts.repeated_gpu_seconds),
            size(amounts.wide_area_bytes as u64),
            size(*stored_bytes),
        ]
    };
    let header =
        ["user", "job", "site", "cores", "repeated", "GPUs", "repeated", "wide area", "stored"];
    match lines {
        [] => "Nothing was used.\n".into(),
        _ => terminal::table(header, lines.iter().map(row)),
    }
}
