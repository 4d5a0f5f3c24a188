//! The counters that Linux keeps for this process and its host.

use std::fs;

use gridspan_model::counters::{Counter, HostCounter};
use procfs::{CurrentSI, KernelStats, process::Process};

/// Tells `note` each total that can be read, and returns the process's resident bytes.
pub fn read(mut note: impl FnMut(Counter, u64)) -> u64 {
    let milliseconds = |ticks: u64| ticks * 1000 / procfs::ticks_per_second();
    if let Ok(KernelStats { total, .. }) = KernelStats::current() {
        let interrupts = total.irq.unwrap_or(0) + total.softirq.unwrap_or(0);
        for (counter, ticks) in [
            (HostCounter::Busy, total.user + total.nice + total.system + interrupts),
            (HostCounter::Idle, total.idle),
            (HostCounter::WaitingForDisks, total.iowait.unwrap_or(0)),
            (HostCounter::Stolen, total.steal.unwrap_or(0)),
        ] {
            note(Counter::Host(counter), milliseconds(ticks));
        }
    }
    let [received, sent] = interface_bytes();
    note(Counter::Host(HostCounter::Received), received);
    note(Counter::Host(HostCounter::Sent), sent);
    let Ok(process) = Process::myself() else { return 0 };
    if let Ok(io) = process.io() {
        note(Counter::DiskRead, io.read_bytes);
        note(Counter::DiskWritten, io.write_bytes);
    }
    let Ok(stat) = process.stat() else { return 0 };
    note(Counter::Processor, milliseconds(stat.utime + stat.stime));
    stat.rss * procfs::page_size()
}

/// The bytes that the host's busiest interface has received and sent. A sum would count a bond
/// and its members twice.
pub fn interface_bytes() -> [u64; 2] {
    let table = fs::read_to_string("/proc/net/dev").unwrap_or_default();
    let interfaces = table.lines().filter_map(|line| line.split_once(':'));
    let counters = interfaces.filter(|(name, _)| name.trim() != "lo").filter_map(|(_, columns)| {
        let column = |index| columns.split_whitespace().nth(index)?.parse::<u64>().ok();
        Some([column(0)?, column(8)?])
    });
    counters.fold([0; 2], |most, bytes| [most[0].max(bytes[0]), most[1].max(bytes[1])])
}
