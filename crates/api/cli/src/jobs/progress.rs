//! A job's progress on standard error: a bar for each site on a terminal, and plain lines elsewhere.

use std::{
    collections::BTreeMap,
    io::{self, IsTerminal},
    time::{Duration, Instant},
};

use gridspan_model::{Site, status::Progress};
use indicatif::{MultiProgress, ProgressBar, ProgressFinish, ProgressStyle};

use super::text;

/// Lines come this often at first, and then ever more rarely, so that a night's log stays short.
const FIRST_LINE_GAP: Duration = Duration::from_secs(2);
const LAST_LINE_GAP: Duration = Duration::from_secs(60);

/// A display of one job's progress.
pub enum Display {
    Bars(Bars),
    Lines(Lines),
}

/// The display for a terminal: a bar for the job and one for each site.
pub struct Bars {
    all: MultiProgress,
    total: ProgressBar,
    sites: BTreeMap<Site, ProgressBar>,
    reason: ProgressBar,
}

/// The display for a log: plain lines, at growing intervals.
pub struct Lines {
    started: Instant,
    due: Instant,
}

impl Display {
    pub fn new() -> Self {
        if io::stderr().is_terminal() {
            return Self::Bars(Bars::new());
        }
        Self::Lines(Lines { started: Instant::now(), due: Instant::now() + FIRST_LINE_GAP / 2 })
    }

    /// For messages only.
    pub fn without_bars() -> Self {
        let display = Self::new();
        if let Self::Bars(bars) = &display {
            bars.all.remove(&bars.total);
        }
        display
    }

    pub fn show(&mut self, progress: &Progress) {
        match self {
            Self::Bars(bars) => bars.show(progress),
            Self::Lines(lines) => lines.print(&line(progress)),
        }
    }

    /// Prints a message that stays, above any bars.
    pub fn print(&self, message: &str) {
        match self {
            Self::Bars(bars) => bars.all.suspend(|| eprintln!("{message}")),
            Self::Lines(_) => eprintln!("{message}"),
        }
    }

    pub fn explain(&mut self, trouble: String) {
        match self {
            Self::Bars(bars) => bars.reason.set_message(trouble),
            Self::Lines(lines) => lines.print(&trouble),
        }
    }
}

impl Bars {
    fn new() -> Self {
        let all = MultiProgress::new();
        let (total, reason) = (all.add(bar("all", "green")), all.add(styled("{wide_msg:.dim}")));
        Self { all, total, sites: BTreeMap::new(), reason }
    }

    fn show(&mut self, progress: &Progress) {
        update(&self.total, progress.computed, progress.chunks, text::finishing(progress));
        for site in &progress.sites {
            let new = || self.all.insert_before(&self.reason, bar(site.site.0.as_str(), "cyan"));
            let slots = format!("{} of {} slots busy", site.busy_slots, site.slots);
            update(
                self.sites.entry(site.site).or_insert_with(new),
                site.chunks,
                site.planned,
                slots,
            );
        }
        self.reason.set_message(text::reason(progress).unwrap_or_default());
    }
}

impl Lines {
    fn print(&mut self, line: &str) {
        if Instant::now() >= self.due {
            eprintln!("{line}");
            self.due =
                Instant::now() + (self.started.elapsed() / 4).clamp(FIRST_LINE_GAP, LAST_LINE_GAP);
        }
    }
}

fn line(progress: &Progress) -> String {
    let sites: Vec<_> =
        progress.sites.iter().map(|it| format!("{} {}", it.site, it.chunks)).collect();
    let parts = [
        Some(format!("{} of {} chunks", progress.computed, progress.chunks)),
        Some(sites.join(", ")).filter(|sites| !sites.is_empty()),
        text::failed_attempts(progress),
        Some(text::finishing(progress)),
        text::reason(progress).filter(|_| {
            progress.waiting_for.is_some()
                || progress.stall.is_some()
                || !progress.arriving.is_empty()
        }),
    ];
    parts.into_iter().flatten().collect::<Vec<_>>().join("; ")
}

fn bar(name: &str, colour: &str) -> ProgressBar {
    let template = format!("{{prefix:>12}} {{bar:24.{colour}}} {{pos:>6}}/{{len:6}} {{wide_msg}}");
    styled(&template).with_prefix(name.to_owned())
}

fn styled(template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the templates here are sound");
    ProgressBar::new(0).with_style(style).with_finish(ProgressFinish::AndClear)
}

fn update(bar: &ProgressBar, done: u64, all: u64, message: String) {
    bar.set_length(all.max(done));
    bar.set_position(done);
    bar.set_message(message);
}
