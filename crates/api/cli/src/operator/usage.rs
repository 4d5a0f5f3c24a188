//! `usage`: what each user's jobs have used at each site.

use std::{
    collections::BTreeMap,
    ops::Range,
    process::ExitCode,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::Result;
use gridspan_model::{Site, User};
use gridspan_protocol::{
    call::Call,
    usage::{self, Amounts, Quarter},
};
use gridspan_transport::{Home, heartbeat};
use indicatif::DecimalBytes;
use jiff::{Timestamp, civil::DateTime, tz::TimeZone};
use serde::Serialize;

use super::HomeOption;
use crate::{rows::Format, terminal};

pub const EXAMPLES: &str = "\
A user sees their own. In a gateway's home it shows everybody at that site, and that site's users everywhere.

Examples:
  gridspan usage --since 7days
  gridspan usage --since 2027-01-01 --until 2027-02-01 --csv --home ~/gridspan/gateway";

/// The arguments of `gridspan usage`.
#[derive(clap::Args)]
pub struct Usage {
    #[command(flatten)]
    at: HomeOption,
    /// A local date or time, such as 2027-01-31 or 2027-01-31T18:00, or how long ago, such as 7days.
    /// It is rounded down to a quarter of an hour
    #[arg(long, value_name = "WHEN", value_parser = parse_time)]
    since: Option<Quarter>,
    /// The same for the period's end
    #[arg(long, value_name = "WHEN", value_parser = parse_time)]
    until: Option<Quarter>,
    #[command(flatten)]
    format: Format,
}

#[derive(Serialize)]
struct Line {
    user: String,
    site: Site,
    core_seconds: f64,
    gpu_seconds: f64,
    wide_area_bytes: u64,
    stored_bytes: u64,
}

const FIELDS: [&str; 6] =
    ["user", "site", "core_seconds", "gpu_seconds", "wide_area_bytes", "stored_bytes"];

impl Usage {
    /// Exits with 5 if it may have left something out.
    pub async fn run(self) -> Result<ExitCode> {
        let period = self.since.unwrap_or(Quarter(0))..self.until.unwrap_or(Quarter(u32::MAX));
        if period.is_empty() {
            eprintln!("gridspan: --since must lie in an earlier quarter of an hour than --until");
            return Ok(ExitCode::from(2));
        }
        let usage = ask(&self.at.load()?, period).await?;
        self.format.print(&FIELDS, &lines(&usage), table);
        let gaps = usage.sites.iter().filter_map(|(site, totals)| {
            let part = if totals.users.is_empty() { "" } else { "some of " };
            Some(format!("{part}what was used at {site}: {}", totals.gap.as_ref()?))
        });
        let unknown = usage.stored_bytes.as_ref().err().map(|why| format!("stored bytes: {why}"));
        let gaps = Vec::from_iter(gaps.chain(unknown));
        gaps.iter().for_each(|gap| eprintln!("gridspan: this leaves out {gap}"));
        Ok(ExitCode::from(if gaps.is_empty() { 0 } else { 5 }))
    }
}

async fn ask(home: &Home, period: Range<Quarter>) -> Result<usage::Usage> {
    let mut stream =
        gridspan_identity::call_gateway(&home.credentials, &Call::Usage(period)).await?;
    Ok(heartbeat::listen_in_bulk(&mut stream).await?)
}

/// A gateway that is asked copies and saves its partners' accounts. One that is down can still be dismissed.
pub async fn have_accounts_copied(home: &Home) {
    let _ = tokio::time::timeout(super::TIMEOUT, ask(home, Quarter(0)..Quarter(0))).await;
}

fn parse_time(text: &str) -> Result<Quarter, &'static str> {
    if let Ok(ago) = humantime::parse_duration(text) {
        return Ok(Quarter::at(UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(ago)));
    }
    let local = |_| TimeZone::system().to_timestamp(text.parse::<DateTime>()?);
    let time = text.parse::<Timestamp>().or_else(local);
    let time = time.or(Err("expected the likes of 2027-01-31, 2027-01-31T18:00 or 7days"))?;
    Ok(Quarter::at(Duration::try_from(time.as_duration()).unwrap_or_default()))
}

/// Stored bytes are on every replica alike, so they are shown at the user's own site.
fn lines(usage: &usage::Usage) -> Vec<Line> {
    let mut lines = BTreeMap::<(User, Site), (Amounts, u64)>::new();
    for (&site, totals) in &usage.sites {
        lines.extend(totals.users.iter().map(|(&user, &used)| ((user, site), (used, 0))));
    }
    for (&user, &bytes) in usage.stored_bytes.iter().flatten() {
        lines.entry((user, user.site)).or_default().1 = bytes;
    }
    let lines = lines.into_iter().map(|((user, site), (used, stored_bytes))| Line {
        user: user.to_string(),
        site,
        core_seconds: used.core_microseconds as f64 / 1e6,
        gpu_seconds: used.gpu_microseconds as f64 / 1e6,
        wide_area_bytes: used.wide_area_bytes,
        stored_bytes,
    });
    lines.collect()
}

fn table(lines: &[Line]) -> String {
    if lines.is_empty() {
        return "Nothing was used.\n".into();
    }
    let row = |line: &Line| {
        [
            line.user.clone(),
            line.site.to_string(),
            terminal::time(line.core_seconds),
            terminal::time(line.gpu_seconds),
            DecimalBytes(line.wide_area_bytes).to_string(),
            DecimalBytes(line.stored_bytes).to_string(),
        ]
    };
    let header = ["user", "site", "core time", "GPU time", "wide area", "stored now"];
    terminal::table(header, lines.iter().map(row))
}
