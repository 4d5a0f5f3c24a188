//! Lets a program's filters finish, as `sort` in `solver > >(sort)`, for which no shell waits.

use std::{
    fs,
    os::{
        fd::OwnedFd,
        unix::fs::{FileTypeExt, MetadataExt},
    },
    time::{Duration, Instant},
};

use rustix::process::{self, Pid, Signal};

use super::usage;

const LOOK_EVERY: Duration = Duration::from_millis(20);

/// Any leftover may have inherited a pipe, as a watchdog in `list | while read` does. These are
/// known to read theirs, and to end when it does.
const FILTERS: [&str; 24] = [
    "awk", "bzip2", "cat", "cut", "dd", "gawk", "grep", "gzip", "lbzip2", "lz4", "mawk", "nl",
    "pbzip2", "pigz", "sed", "sort", "split", "tac", "tee", "tr", "uniq", "wc", "xz", "zstd",
];

/// Those that have `>(…)`.
const SHELLS: [&str; 3] = ["bash", "ksh93", "zsh"];

/// A filter that has only just been forked may take this long to start.
const SETTLING: Duration = Duration::from_secs(2);

/// Filters whose input has ended are done once they use less than `LEAST_WORK` in this time. So
/// goes one that waits for something else than its pipe.
const PATIENCE: Duration = Duration::from_secs(10);
const LEAST_WORK: Duration = Duration::from_millis(50);

/// Knows the filters in one program's process group: those that read another pipe than its own
/// standard input.
pub(super) struct Filters {
    own_input: Option<u64>,
    ended: Option<Instant>,
    /// Since when they have been watched, and the processor time that they had used by then.
    watched: Option<(Instant, Duration)>,
    due: Instant,
}

impl Filters {
    pub(super) fn new(input: Option<&OwnedFd>) -> Self {
        let own_input = input.and_then(|it| rustix::fs::fstat(it).ok()).map(|it| it.st_ino);
        Self { own_input, ended: None, watched: None, due: Instant::now() }
    }

    pub(super) fn due(&self) -> Instant {
        self.due
    }

    /// For after the group's first process has ended. Kills the rest of the group.
    pub(super) fn are_at_work(&mut self, group: Pid) -> bool {
        if process::test_kill_process_group(group).is_err() {
            return false;
        }
        let all = usage::descendants();
        let mut members = all.clone();
        let is_member = |id: &Pid| process::getpgid(Some(*id)) == Ok(group);
        members.retain(is_member);
        let busy = Vec::from_iter(
            members.iter().copied().filter(|&id| is_busy(id) && runs_one_of(id, &SHELLS)),
        );
        let mut filters = Vec::from_iter(members.iter().copied().filter(|&id| self.is_filter(id)));
        // One that a leftover feeds, as in `tail -f log | grep x &`, is a leftover too.
        while let Some(place) = filters
            .iter()
            .position(|&filter| all.iter().any(|id| !filters.contains(id) && feeds(*id, filter)))
        {
            filters.swap_remove(place);
        }
        filters.extend(filters.clone().into_iter().flat_map(usage::descendants_of));
        members.retain(|id| !filters.contains(id));
        let now = Instant::now();
        self.due = now + LOOK_EVERY;
        let ended = *self.ended.get_or_insert(now);
        if now < ended + SETTLING && !busy.is_empty() {
            return true;
        }
        // A process that was forked or handed over during this look has been missed.
        let has_missed = usage::descendants().iter().any(|id| !all.contains(id) && is_member(id));
        if has_missed && now < self.watched.map_or(ended, |it| it.0) + PATIENCE {
            return true;
        }
        if filters.is_empty() {
            return false;
        }
        for id in members {
            let _ = process::kill_process(id, Signal::KILL);
        }
        let used = filters.iter().copied().filter_map(usage::processor_time).sum();
        let (since, before) = self.watched.get_or_insert((now, used));
        if used.abs_diff(*before) >= LEAST_WORK {
            (*since, *before) = (now, used);
        }
        now < *since + PATIENCE
    }

    fn is_filter(&self, id: Pid) -> bool {
        let input = fs::metadata(format!("/proc/{}/fd/0", id.as_raw_nonzero()));
        // One may close its input before it has written the last of its output.
        input.ok().is_none_or(|it| it.file_type().is_fifo() && Some(it.ino()) != self.own_input)
            && runs_one_of(id, &FILTERS)
    }
}

/// Whether the process has the filter's standard input open for writing.
fn feeds(id: Pid, filter: Pid) -> bool {
    let pipe = fs::read_link(format!("/proc/{}/fd/0", filter.as_raw_nonzero())).ok();
    let open = fs::read_dir(format!("/proc/{}/fd", id.as_raw_nonzero())).into_iter().flatten();
    let is_feeding = open.flatten().any(|entry| {
        fs::read_link(entry.path()).is_ok_and(|it| Some(it) == pipe)
            && entry.metadata().is_ok_and(|it| it.mode() & libc::S_IWUSR != 0)
    });
    // One that is exiting loses its program before its files.
    is_feeding && fs::read_link(format!("/proc/{}/exe", id.as_raw_nonzero())).is_ok()
}

/// Whether it runs, or waits for a core or a disk.
fn is_busy(id: Pid) -> bool {
    let text = fs::read(format!("/proc/{}/stat", id.as_raw_nonzero())).unwrap_or_default();
    let after_name = text.rsplit(|&it| it == b')').next().unwrap_or_default();
    matches!(after_name, [b' ', b'R' | b'D', ..])
}

fn runs_one_of(id: Pid, names: &[&str]) -> bool {
    let program = fs::read_link(format!("/proc/{}/exe", id.as_raw_nonzero())).unwrap_or_default();
    program.file_name().is_some_and(|name| names.iter().any(|it| name == *it))
}
