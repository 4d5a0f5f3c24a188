//! How every command prints: to a reader that may have gone, with times and tables for people.

use std::{
    io::{self, Write},
    sync::OnceLock,
};

use comfy_table::{Table, presets};

/// Why some output was lost. The command finishes its work first, and fails afterwards.
static LOST: OnceLock<io::Error> = OnceLock::new();

/// Prints to standard output. A reader that has gone, such as `head`, is no reason to fail.
pub fn print(text: &str) {
    let mut stdout = io::stdout();
    if let Err(error) = stdout.write_all(text.as_bytes()).and_then(|()| stdout.flush())
        && error.kind() != io::ErrorKind::BrokenPipe
    {
        let _ = LOST.set(error);
    }
}

/// Fails if anything that was printed has been lost, as on a full disk.
pub fn require_printed() -> anyhow::Result<()> {
    LOST.get().map_or(Ok(()), |error| anyhow::bail!("standard output cannot be written: {error}"))
}

pub fn time(seconds: f64) -> String {
    let seconds = seconds.max(0.0);
    match seconds as u64 {
        0..60 => format!("{seconds:.1} s"),
        whole @ 60..3600 => format!("{} min {:02} s", whole / 60, whole % 60),
        whole => format!("{} h {:02} min", whole / 3600, whole / 60 % 60),
    }
}

/// The local date and minute of a time since the Unix epoch.
pub fn date(time: std::time::Duration) -> String {
    let time = i64::try_from(time.as_secs())
        .ok()
        .and_then(|seconds| jiff::Timestamp::from_second(seconds).ok());
    let local = time.map(|time| time.to_zoned(jiff::tz::TimeZone::system()));
    local.map(|time| time.strftime("%Y-%m-%d %H:%M").to_string()).unwrap_or_default()
}

/// Nothing at all if there are no rows.
pub fn table<const N: usize>(header: [&str; N], rows: impl Iterator<Item = [String; N]>) -> String {
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).set_header(header).add_rows(rows);
    if table.is_empty() { String::new() } else { format!("{}\n", table.trim_fmt()) }
}

/// What a replica has to do before it has recovered.
pub fn debt(replica: &gridspan_protocol::request::ReplicaStatus) -> String {
    match replica.lacking_bytes {
        0 => "has yet to account for its copies of the saved data".into(),
        bytes => {
            format!("has yet to copy or check {} of saved data", indicatif::DecimalBytes(bytes))
        }
    }
}
