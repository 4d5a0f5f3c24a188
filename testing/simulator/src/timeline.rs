//! A night as it unfolds: how busy each site's slots are, and what the links carry.

use std::{collections::BTreeMap, fmt, time::Duration};

use gridspan_model::{Priority, Site};

use crate::{process::Program, world::World};

/// Each row is the mean of this many snapshots.
const SNAPSHOTS_PER_ROW: usize = 10;

/// Snapshots of one run, at even intervals.
#[derive(Clone, Default)]
pub struct Timeline {
    sites: Vec<(Site, u64)>,
    snapshots: Vec<Snapshot>,
}

#[derive(Clone)]
struct Snapshot {
    at: Duration,
    /// By site.
    busy_slots: Vec<usize>,
    /// By site, since the world began: what has come in over its links, less what has left.
    net_inflow_bytes: Vec<f64>,
    wide_bytes: BTreeMap<Priority, f64>,
}

impl Timeline {
    pub fn len(&self) -> usize { self.snapshots.len() }
    pub(crate) fn record(world: &mut World) {
        let sites = &world.topology.sites;
        let (mut busy_slots, mut net_inflow_bytes) = (vec![0; sites.len()], vec![0.0; sites.len()]);
        for process in &world.processes {
            if let Program::Node(node) = &process.program {
                busy_slots[process.site] += node.busy_slots();
            }
        }
        for lane in &world.net.lanes {
            net_inflow_bytes[world.site_index(lane.spec.to)] += lane.carried_bytes;
            net_inflow_bytes[world.site_index(lane.spec.from)] -= lane.carried_bytes;
        }
        let (at, wide_bytes) = (world.now, world.totals.wide_bytes.clone());
        let timeline = &mut world.totals.timeline;
        timeline.sites = sites.iter().map(|site| (site.name, site.total_slots())).collect();
        timeline.snapshots.push(Snapshot { at, busy_slots, net_inflow_bytes, wide_bytes });
    }
}

impl fmt::Display for Timeline {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        const PRIORITIES: [Priority; 3] =
            [Priority::Urgent, Priority::Normal, Priority::Background];
        writeln!(f, "each site's busy slots and net inflow, and all links' traffic, in Mb/s")?;
        write!(f, " until_s")?;
        self.sites.iter().try_for_each(|(site, _)| write!(f, "{:>11}", site.to_string()))?;
        PRIORITIES.iter().try_for_each(|it| write!(f, "{:>7}", format!("{it:?}")))?;
        for start in (0..self.snapshots.len().saturating_sub(1)).step_by(SNAPSHOTS_PER_ROW) {
            let row =
                &self.snapshots[start..self.snapshots.len().min(start + SNAPSHOTS_PER_ROW + 1)];
            let (first, last) = (&row[0], &row[row.len() - 1]);
            let mbit = |bytes: f64| bytes / 125e3 / (last.at - first.at).as_secs_f64();
            write!(f, "\n{:8.1}", (last.at - self.snapshots[0].at).as_secs_f64())?;
            for (index, &(_, slots)) in self.sites.iter().enumerate() {
                let busy: usize = row[1..].iter().map(|it| it.busy_slots[index]).sum();
                let percent = 100.0 * busy as f64 / (slots * (row.len() as u64 - 1)).max(1) as f64;
                let inflow = mbit(last.net_inflow_bytes[index] - first.net_inflow_bytes[index]);
                write!(f, "{percent:4.0}%{inflow:6.0}")?;
            }
            for priority in PRIORITIES {
                let bytes = |it: &Snapshot| it.wide_bytes.get(&priority).copied().unwrap_or(0.0);
                write!(f, "{:7.0}", mbit(bytes(last) - bytes(first)))?;
            }
        }
        Ok(())
    }
}
