//! Lays a [`Table`] out for people, as rows of text that a terminal and a page both show.

use std::{collections::BTreeSet, fmt};

use comfy_table::presets;
use gridspan_model::counters::Purpose;
use indicatif::DecimalBytes;
use serde::Serialize;

use crate::{RoleLoad, Table, roles::Figures, share};

/// A cause that has cost less than this part of the job's time is told with the rest.
const LEAST_SHOWN: f64 = 0.002;

/// Of more daemons of one role, only those are shown that have used the most processor time.
const MOST_DAEMONS: usize = 16;

/// A title, and rows under a header.
#[derive(Serialize)]
pub struct Section {
    pub title: String,
    pub header: Vec<String>,
    pub rows: Vec<Vec<String>>,
}

impl Section {
    pub(crate) fn new<const N: usize>(
        title: impl Into<String>,
        header: [&str; N],
        rows: impl IntoIterator<Item = [String; N]>,
    ) -> Self {
        Self {
            title: title.into(),
            header: header.map(String::from).into(),
            rows: rows.into_iter().map(Vec::from).collect(),
        }
    }
}

impl fmt::Display for Section {
    /// Nothing at all if there are no rows.
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        if self.rows.is_empty() {
            return Ok(());
        }
        let mut table = comfy_table::Table::new();
        table.load_preset(presets::NOTHING).set_header(&self.header).add_rows(&self.rows);
        writeln!(f, "{}\n{}\n", self.title, table.trim_fmt())
    }
}

impl fmt::Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.sections().iter().try_for_each(|section| section.fmt(f))
    }
}

impl Table {
    pub fn sections(&self) -> Vec<Section> {
        let last_hosts = self.last_hosts.iter().map(|last| {
            [format!("{}/{}", last.site, last.host), seconds(last.ended_s), last.why.clone()]
        });
        let missing = self.missing.iter().map(|name| [name.clone()]);
        let mut sections = vec![
            self.slots_section(),
            self.phases_section(),
            Section::new("The last hosts", ["host", "ended", "why"], last_hosts),
            self.sites_section(),
            self.progress_section(),
            self.daemons_section(),
            self.purposes_section(),
            self.waste_section(),
            Section::new("Left out, since they did not answer", ["who"], missing),
        ];
        sections.retain(|section| !section.rows.is_empty());
        sections
    }

    fn slots_section(&self) -> Section {
        let (shown, rest): (Vec<_>, Vec<_>) =
            self.slots.iter().partition(|used| used.seconds >= LEAST_SHOWN * self.elapsed_s);
        let row = |cause: &str, cost_s: f64, early: f64| {
            let whole = percent(share(cost_s, self.elapsed_s));
            [cause.to_owned(), seconds(cost_s), whole, percent(early)]
        };
        let others = (!rest.is_empty()).then(|| {
            let cost_s = rest.iter().map(|used| used.seconds).sum();
            row("all else", cost_s, rest.iter().map(|used| used.share_before_tail).sum())
        });
        let rows = shown.iter().map(|used| row(&used.cause, used.seconds, used.share_before_tail));
        Section::new(
            format!("The slots' time, of {} in all", seconds(self.elapsed_s)),
            ["spent on", "time", "share", "until 90% of the hosts had ended"],
            rows.chain(others),
        )
    }

    fn phases_section(&self) -> Section {
        let rows = self.phases.iter().map(|phase| {
            let [half, most, last] =
                [phase.half_s, phase.ninety_percent_s, phase.last_s].map(seconds);
            [phase.phase.clone(), half, most, last, phase.hosts.to_string()]
        });
        Section::new("Phases", ["", "half", "90%", "the last", "of hosts"], rows)
    }

    fn sites_section(&self) -> Section {
        let header = [
            "site",
            "slots",
            "chunks",
            "attempts",
            "first start",
            "last end",
            "kernels ran",
            "in vain",
            "a typical chunk",
            "the slowest 1%",
        ];
        let rows = self.sites.iter().map(|site| {
            let mut row =
                vec![site.site.to_string(), site.slots.to_string(), site.chunks.to_string()];
            if let Some(kernels) = &site.kernels {
                row.push(kernels.attempts.to_string());
                let span_s = [kernels.first_start_s, kernels.last_end_s];
                row.extend(span_s.map(|time_s| time_s.map(seconds).unwrap_or_default()));
                row.extend([kernels.running, kernels.repeated].map(percent));
                row.extend([kernels.median_s, kernels.slowest_percent_s].map(seconds));
            }
            row
        });
        Section { rows: rows.collect(), ..Section::new("Sites", header, []) }
    }

    fn progress_section(&self) -> Section {
        let of_job = |chunks: u64| percent(share(chunks as f64, self.chunks as f64));
        let row = |name: &str, cells: Vec<String>| [vec![name.to_owned()], cells].concat();
        let moments = || self.progress.iter();
        let rows = [
            row("computed", moments().map(|moment| of_job(moment.computed)).collect()),
            row("saved", moments().map(|moment| of_job(moment.saved)).collect()),
        ];
        Section {
            title: "Chunks over time".to_owned(),
            header: row("at", moments().map(|moment| seconds(moment.at_s)).collect()),
            rows: if self.progress.is_empty() { Vec::new() } else { rows.into() },
        }
    }

    fn daemons_section(&self) -> Section {
        let row = |name: String, figures: &Figures| {
            [
                name,
                format!("{:.2}", share(figures.processor_s, self.elapsed_s)),
                size(figures.peak_memory_bytes),
                size(figures.all_received_bytes()),
                size(figures.all_sent_bytes()),
                size(figures.disk_read_bytes),
                size(figures.disk_written_bytes),
                percent(figures.host_busy),
                percent(figures.host_waiting_for_disks),
                percent(figures.host_stolen),
            ]
        };
        let of_role = |role: &RoleLoad| {
            let mut each = Vec::from_iter(&role.each);
            if each.len() > MOST_DAEMONS {
                each.sort_by(|first, second| {
                    second.figures.processor_s.total_cmp(&first.figures.processor_s)
                });
                each.truncate(MOST_DAEMONS);
            }
            let each = each.into_iter().map(|one| row(format!("  {}", one.name), &one.figures));
            let all = row(format!("{} {}s", role.all.daemons, role.role), &role.all);
            Vec::from_iter([all].into_iter().chain(each))
        };
        Section::new(
            "Daemons and their hosts, for all jobs in that time",
            [
                "",
                "cores",
                "memory",
                "received",
                "sent",
                "disk read",
                "disk written",
                "host busy",
                "disk wait",
                "stolen",
            ],
            self.roles.iter().flat_map(of_role),
        )
    }

    fn purposes_section(&self) -> Section {
        let flows = Vec::from_iter(self.roles.iter().flat_map(|role| {
            [
                (format!("{}s received", role.role), &role.all.received_bytes),
                (format!("{}s sent", role.role), &role.all.sent_bytes),
                (format!("{}s wrote", role.role), &role.all.written_bytes),
            ]
        }));
        let purposes = BTreeSet::from_iter(flows.iter().flat_map(|(_, bytes)| bytes.keys()));
        let name = |purpose: &&Purpose| format!("{purpose:?}").to_lowercase();
        let rows = flows.iter().filter(|(_, bytes)| !bytes.is_empty()).map(|(flow, bytes)| {
            let cell = |purpose| bytes.get(purpose).copied().map(size).unwrap_or_default();
            [flow.clone()].into_iter().chain(purposes.iter().copied().map(cell)).collect()
        });
        Section {
            title: "Bytes by purpose".to_owned(),
            header: [String::new()].into_iter().chain(purposes.iter().map(name)).collect(),
            rows: rows.collect(),
        }
    }

    fn waste_section(&self) -> Section {
        let rows = self.roles.iter().filter_map(|RoleLoad { role, all, .. }| {
            let wasted = [
                all.dropped_bytes,
                all.resent_bytes,
                all.fetched_again_bytes,
                all.fetched_in_vain_bytes,
            ];
            let [dropped, resent, again, in_vain] = wasted.map(size);
            (wasted != [0; 4]).then(|| [format!("{role}s"), dropped, resent, again, in_vain])
        });
        Section::new(
            "Bytes that were wasted",
            ["", "dropped", "resent", "fetched again", "fetched in vain"],
            rows,
        )
    }
}

pub(crate) fn seconds(seconds: f64) -> String {
    if seconds.abs() < 10.0 { format!("{seconds:.2} s") } else { format!("{seconds:.1} s") }
}

fn percent(share: f64) -> String {
    // An empty sum is minus zero.
    format!("{:.1}%", 100.0 * share + 0.0)
}

pub(crate) fn size(bytes: u64) -> String {
    DecimalBytes(bytes).to_string()
}
