//! The report, for people.

use std::fmt::{Display, Formatter, Result};

use crate::{Contender, Report, Settings};

const MB: f64 = 1e6;

impl Display for Report {
    fn fmt(&self, f: &mut Formatter) -> Result {
        self.table.iter().try_for_each(|table| table.fmt(f))?;
        self.write_sites(f)?;
        self.write_links(f)?;
        self.write_servers(f)?;
        self.write_events(f)?;
        self.write_runs(f)?;
        self.write_summary(f)
    }
}

impl Report {
    fn write_sites(&self, f: &mut Formatter) -> Result {
        writeln!(
            f,
            "site          nodes   chunks   share  first start   last end   finished   busy"
        )?;
        for (name, site) in &self.sites {
            let share = 100.0 * site.chunks as f64 / self.chunks as f64;
            write!(f, "{name:<12} {:>6} {:>8} {share:>6.1}%", site.nodes, site.chunks)?;
            write!(f, " {:>10.2} s {:>8.2} s", site.first_started_s, site.last_ended_s)?;
            writeln!(f, " {:>8.2} s {:>5.1}%", site.finished_s, 100.0 * site.utilisation)?;
        }
        Ok(())
    }

    fn write_links(&self, f: &mut Formatter) -> Result {
        writeln!(
            f,
            "\nlink                        Mb/s        MB    use  | back: Mb/s        MB    use"
        )?;
        for forth in self.links.iter().filter(|link| link.from < link.to) {
            let back = self.links.iter().filter(|it| (it.to, it.from) == (forth.from, forth.to));
            write!(f, "{:<25}", format!("{} > {}", forth.from, forth.to))?;
            for (link, end) in [forth].into_iter().chain(back).zip(["  |    ", "\n"]) {
                let (mb, used) = (link.bytes as f64 / MB, 100.0 * link.used);
                write!(f, "{:>7.0} {mb:>9.1} {used:>5.1}%{end}", link.mbit)?;
            }
        }
        let (mb, ratio) = (self.wide_area_bytes as f64 / MB, self.wide_area_over_survey);
        write!(f, "{mb:.1} MB in all, {ratio:.3} times the survey; ")?;
        writeln!(f, "the emulator was {:.2} ms late with the mean packet", self.emulator_late_ms)
    }

    fn write_servers(&self, f: &mut Formatter) -> Result {
        if self.servers.is_empty() {
            return Ok(());
        }
        writeln!(f, "\nprocess                         cores   peak MB")?;
        let servers =
            self.servers.iter().map(|it| (it.peer.as_str(), it.cores, it.peak_memory_bytes));
        let nodes = ("all nodes (the largest)", self.node_cores, self.node_peak_memory_bytes);
        for (name, cores, memory) in servers.chain([nodes]) {
            writeln!(f, "{name:<30} {cores:>6.2} {:>9.1}", memory as f64 / MB)?;
        }
        Ok(())
    }

    fn write_events(&self, f: &mut Formatter) -> Result {
        for firing in &self.events {
            match firing.fired_s {
                Some(time) => write!(f, "\nat {time:.2} s: {}", firing.event)?,
                None => write!(f, "\nNEVER FIRED, so this run does not count: {}", firing.event)?,
            }
            match firing.victims.as_slice() {
                [] => {}
                [one] => write!(f, " hit {one}")?,
                many => write!(f, " hit {} processes", many.len())?,
            }
        }
        if self.events.is_empty() { Ok(()) } else { writeln!(f) }
    }

    fn write_runs(&self, f: &mut Formatter) -> Result {
        if self.runs.len() < 2 {
            return Ok(());
        }
        writeln!(f, "\nrun   makespan   over the floor   over the warm floor   wide-area MB")?;
        for (number, run) in (1..).zip(&self.runs) {
            let Settings { floor_s, warm_floor_s, .. } = self.settings;
            let (time, mb) = (run.makespan_s, run.wide_area_bytes as f64 / MB);
            write!(
                f,
                "{number:>3} {time:>8.2} s {:>16.3} {:>21.3}",
                time / floor_s,
                time / warm_floor_s
            )?;
            writeln!(f, " {mb:>14.1}{}", if run.correct { "" } else { "  WRONG" })?;
        }
        Ok(())
    }

    fn write_summary(&self, f: &mut Formatter) -> Result {
        let Self { seed, mtu, hosts, chunks, makespan_s, floor_s, ratio, verdict, .. } = self;
        let Settings { workload, shrink, thin, scale, contender, .. } = &self.settings;
        let (system, tolerance) = match contender {
            Contender::Gridspan => ("Gridspan", "bit for bit"),
            Contender::StockMpi => ("stock Open MPI", "rounding aside"),
        };
        let medium = if self.lab_in_memory { "in memory" } else { "on disk" };
        writeln!(
            f,
            "\n{workload} on {system}: paced, shrink {shrink}, thin {thin}, scale {scale}, \
             mtu {mtu}, seed {seed}"
        )?;
        writeln!(f, "emulated with {hosts} hosts a site, {medium} ({})", self.lab.display())?;
        write!(f, "{chunks} chunks, {} computed twice, ", self.chunks_computed_twice)?;
        write!(f, "{:.3} kernels a chunk; ", self.kernels_per_chunk)?;
        write!(f, "nodes {:.1}% busy; ", 100.0 * self.node_utilisation)?;
        writeln!(f, "kernels took {:.3} times their cost", self.kernel_time_over_cost)?;
        if self.crashes > 0 {
            writeln!(f, "{} DAEMONS CRASHED and were started again", self.crashes)?;
        }
        writeln!(f, "{verdict}, {tolerance}; digest {}", self.result_digest)?;
        writeln!(
            f,
            "limit {:.2} s; makespan over it {:.3}",
            self.limit_s,
            makespan_s / self.limit_s
        )?;
        write!(f, "makespan {makespan_s:.2} s, floor {floor_s:.2} s, ratio {ratio:.3}")
    }
}
